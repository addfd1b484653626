//! `flatwire publish`, and the commands that sign and publish one change.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use flatwire_client::ConnectError;
use flatwire_config::SignedNetwork;
use flatwire_management::describe_changes;
use flatwire_model::{AdminState, Network};
use flatwire_relay::{ManagementClient, UpdateProgress};
use flatwire_setup::{clear_refusal, read_accepted_version, record_refusal};
use indicatif::ProgressBar;

use super::changes::{list_cut_off_endpoints, list_new_circuits, list_uncovered_flows};
use super::link_check::LinkCheck;
use crate::commands::endpoint::connection::RelayArguments;
use crate::commands::key::PassphraseArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
struct UpdateArguments {
    /// Print the changes and the endpoints that they cut off, and have the leader check the version without committing it
    #[arg(long)]
    dry_run: bool,
    /// Seconds to wait for the version to reach every relay, for changed links to work, and for flows to leave draining relays
    #[arg(long, default_value_t = 60)]
    wait_s: u32,
    #[command(flatten)]
    relay: RelayArguments,
}

#[derive(clap::Args)]
pub(crate) struct PublishArguments {
    /// The signed network file
    network_file: PathBuf,
    /// Remove relays, links and endpoints that flows still use, and revoke keys of running relays
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    update: UpdateArguments,
}

#[derive(clap::Args)]
pub(crate) struct DrainArguments {
    /// The relay to drain
    name: String,
    /// Return the relay to service
    #[arg(long)]
    undo: bool,
    #[command(flatten)]
    edit: EditArguments,
}

#[derive(clap::Args)]
pub(crate) struct EditArguments {
    /// The signed network file in effect, which is replaced by the next version
    #[arg(long, value_name = "FILE")]
    network_file: PathBuf,
    /// The key that signs the next version
    #[arg(long, value_name = "FILE")]
    authority_key: PathBuf,
    #[command(flatten)]
    passphrase: PassphraseArguments,
    #[command(flatten)]
    update: UpdateArguments,
}

pub(crate) async fn publish_file(arguments: PublishArguments) -> anyhow::Result<ExitCode> {
    let next = SignedNetwork::read(&arguments.network_file)?;
    let client = arguments.update.relay.to_management_client()?;
    let current = client.get_network().await?;
    let mut link_check = LinkCheck::default();
    let submit_network = async {
        review_changes(&client, &current, &next).await?;
        if arguments.update.dry_run {
            return Ok(client.check_network(&next, arguments.force).await?);
        }
        link_check =
            LinkCheck::new(&client, &current, next.get_network(), &arguments.network_file).await;
        // The version may be committed although this process is killed, or gets no answer.
        store_link_check(&link_check, &arguments.network_file, false);
        commit_version(&client, &next, arguments.force).await
    };
    if let Err(error) = submit_network.await {
        discard_version(&client, &arguments.network_file, &next).await;
        return Err(error);
    }
    if arguments.update.dry_run {
        clear_refusal(&arguments.network_file)?;
        // A circuit that is put back after this dry run must keep its identifier.
        let circuits = &next.get_network().circuits;
        if current
            .circuits
            .get_entries()
            .iter()
            .any(|entry| circuits.find_entry(entry.flow).is_none())
        {
            discard_version(&client, &arguments.network_file, &next).await;
        }
        writeln!(io::stdout(), "version {} passes the checks", next.get_network().version)?;
        return Ok(ExitCode::SUCCESS);
    }
    let version = next.get_network().version;
    let completion = async {
        clear_refusal(&arguments.network_file)?;
        wait_for_completion(&client, version, &mut link_check, arguments.update.wait_s).await
    };
    let exit_code = report_completion(version, completion.await);
    store_link_check(&link_check, &arguments.network_file, exit_code == ExitCode::SUCCESS);
    Ok(exit_code)
}

fn store_link_check(link_check: &LinkCheck, network_file: &Path, is_in_effect: bool) {
    if let Err(cause) = link_check.store_result(network_file, is_in_effect) {
        eprintln!("warning: a repeated `publish` will check every link: {cause:#}");
    }
}

/// Has the leader commit `next`. The error says if the outcome is unknown.
async fn commit_version(
    client: &ManagementClient,
    next: &SignedNetwork,
    is_forced: bool,
) -> anyhow::Result<()> {
    match client.publish_network(next, is_forced).await {
        result @ Err(ConnectError::Unreachable { .. }) => result.context(
            "no planner leader answered; the command may still take effect and is safe to repeat",
        ),
        result => Ok(result?),
    }
}

/// Gives an error after the commit of `version` exit status 1, since 2 means that nothing changed.
fn report_completion(version: u64, result: anyhow::Result<ExitCode>) -> ExitCode {
    result.unwrap_or_else(|error| {
        eprintln!("error: version {version} is committed, but its progress is unknown: {error:#}");
        ExitCode::FAILURE
    })
}

/// Makes the next `configure` continue from the version in effect, and not from `unpublished`.
async fn discard_version(
    client: &ManagementClient,
    network_file: &Path,
    unpublished: &SignedNetwork,
) {
    if let Err(cause) = record_version_in_effect(client, network_file, unpublished).await {
        eprintln!(
            "warning: `configure` may continue from this version; run `flatwire fetch` first: {cause:#}"
        );
    }
}

async fn record_version_in_effect(
    client: &ManagementClient,
    network_file: &Path,
    refused: &SignedNetwork,
) -> anyhow::Result<()> {
    // Without a leader the outcome is unknown, and the version may still take effect.
    let ledger_version = client.get_update_progress().await?.version;
    let in_effect = client.fetch_committed_network().await?;
    ensure!(
        in_effect.get_network().version == ledger_version,
        "the relay lacks version {ledger_version}"
    );
    if in_effect.get_network() != refused.get_network() {
        record_refusal(network_file, &in_effect)?;
    }
    Ok(())
}

pub(crate) async fn drain_relay(arguments: DrainArguments) -> anyhow::Result<ExitCode> {
    let DrainArguments { name, undo, edit } = arguments;
    let set_state = |network: &mut Network| {
        let mut relays = network.relays.iter_mut();
        let relay = relays.find(|relay| relay.name == name && relay.state != AdminState::Removed);
        let relay = relay.with_context(|| format!("the network has no relay {name:?}"))?;
        relay.state = if undo { AdminState::Active } else { AdminState::Draining };
        Ok(())
    };
    publish_edit(edit, false, set_state).await
}

/// Signs and publishes the version that `edit_network` makes of the one in effect, unless that changes nothing.
pub(crate) async fn publish_edit(
    EditArguments { network_file, authority_key, passphrase, update }: EditArguments,
    is_forced: bool,
    edit_network: impl FnOnce(&mut Network) -> anyhow::Result<()>,
) -> anyhow::Result<ExitCode> {
    let authority_key = passphrase.open_signer(&authority_key)?;
    let stored = read_accepted_version(&network_file)?;
    let client = update.relay.to_management_client()?;
    let current = client.get_network().await?;
    let mut network = Network::clone(stored.get_network());
    edit_network(&mut network)?;
    let next = if network == **stored.get_network() {
        stored.clone()
    } else {
        network.version += 1;
        stored.sign_successor(&network, &authority_key)?
    };
    // `next` is already in effect if an earlier run was interrupted before it wrote the file.
    ensure!(
        [&stored, &next].iter().any(|signed| **signed.get_network() == current),
        "{} differs from version {}, which is in effect",
        network_file.display(),
        current.version
    );
    review_changes(&client, &current, &next).await?;
    if update.dry_run {
        client.check_network(&next, is_forced).await?;
        return Ok(ExitCode::SUCCESS);
    }
    // Even if the relay runs `next`, only the leader knows that no later version is committed.
    commit_version(&client, &next, is_forced).await?;
    let version = next.get_network().version;
    let completion = async {
        next.write(&network_file)?;
        clear_refusal(&network_file)?;
        // An edit changes no line, so a later `publish` of this version has no link to check.
        if version != stored.get_network().version {
            let link_check = LinkCheck::from_change(&current, next.get_network());
            store_link_check(&link_check, &network_file, true);
        }
        wait_for_completion(&client, version, &mut LinkCheck::default(), update.wait_s).await
    };
    Ok(report_completion(version, completion.await))
}

/// Checks that `next` may follow `current`, and prints its effects.
async fn review_changes(
    client: &ManagementClient,
    current: &Network,
    next: &SignedNetwork,
) -> anyhow::Result<()> {
    if **next.get_network() != *current {
        next.check_successor(current)?;
    }
    print_list("changes", &describe_changes(current, next.get_network()))?;
    let circuits = list_new_circuits(current, next.get_network());
    if !circuits.is_empty() {
        let heading = "open flows whose sender ends, since their new circuit does not cover them";
        match client.list_flows().await {
            Ok(flows) => print_list(heading, &list_uncovered_flows(&circuits, &flows))?,
            Err(cause) => eprintln!("warning: new circuits were not compared with flows: {cause}"),
        }
    }
    let heading = "endpoints that are cut off while the draining relays and links are stopped";
    let down_links = client.get_status().await?.control.down_links;
    Ok(print_list(heading, &list_cut_off_endpoints(next.get_network(), &down_links))?)
}

async fn wait_for_completion(
    client: &ManagementClient,
    version: u64,
    link_check: &mut LinkCheck,
    wait_s: u32,
) -> anyhow::Result<ExitCode> {
    writeln!(io::stdout(), "version {version} is committed")?;
    let deadline = Instant::now() + Duration::from_secs(wait_s.into());
    let spinner = ProgressBar::new_spinner();
    let progress = loop {
        let progress = client.get_update_progress().await;
        if let Ok(status) = client.get_status().await {
            let unreachable_relays =
                progress.as_ref().map_or(&[][..], |progress| &progress.unreachable_relays);
            link_check.record_down_links(&status.control.down_links, unreachable_relays);
        }
        if let Ok(UpdateProgress { version: later_version, .. }) = progress
            && later_version > version
        {
            spinner.finish_and_clear();
            writeln!(
                io::stdout(),
                "version {later_version} has replaced version {version}; run `flatwire fetch`, and check that it has this change"
            )?;
            return Ok(ExitCode::FAILURE);
        }
        let is_complete = progress.as_ref().is_ok_and(|progress| is_complete(progress, version));
        // A link's failure takes time to show, so the deadline does not shorten its check.
        if link_check.poll_completion(is_complete)
            || (Instant::now() >= deadline && !link_check.is_healthy())
        {
            break progress;
        }
        if let Ok(UpdateProgress { outdated_relays, undrained_flow_count, .. }) = progress {
            spinner.set_message(format!(
                "{} relays to update, {undrained_flow_count} flows to move",
                outdated_relays.len()
            ));
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    spinner.finish_and_clear();
    let down_links = link_check.list_down_links();
    let subject = match link_check.lacks_previous_version {
        true => "links that this version may have changed, and",
        false => "changed links",
    };
    let heading =
        format!("{subject} that are out of service; `flatwire status` at each end gives the cause");
    print_list(&heading, &down_links)?;
    let progress = progress?;
    print_list(
        "unreachable relays, which update when they reconnect",
        &progress.unreachable_relays,
    )?;
    print_list(
        "relays that have not confirmed the version; see `flatwire logs`",
        &progress.outdated_relays,
    )?;
    let heading =
        format!("{} flows still use draining relays or links", progress.undrained_flow_count);
    print_list(&heading, &progress.undrained_flows)?;
    if is_complete(&progress, version) && down_links.is_empty() {
        writeln!(io::stdout(), "version {version} is in effect")?;
        return Ok(ExitCode::SUCCESS);
    }
    writeln!(
        io::stdout(),
        "version {version} is incomplete after {wait_s} s; the update continues"
    )?;
    Ok(ExitCode::FAILURE)
}

fn is_complete(progress: &UpdateProgress, version: u64) -> bool {
    progress.version == version
        && !progress.is_transitional
        && progress.outdated_relays.is_empty()
        && progress.undrained_flow_count == 0
}

/// Prints `items` under `heading`, unless there are none.
fn print_list(heading: &str, items: &[impl AsRef<str>]) -> io::Result<()> {
    if !items.is_empty() {
        writeln!(io::stdout(), "{heading}:")?;
    }
    items.iter().try_for_each(|item| writeln!(io::stdout(), "  {}", item.as_ref()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn later_version_does_not_complete_an_earlier_one() {
        let progress = UpdateProgress {
            version: 3,
            is_transitional: false,
            outdated_relays: Vec::new(),
            unreachable_relays: Vec::new(),
            undrained_flow_count: 0,
            undrained_flows: Vec::new(),
        };
        assert_eq!([2, 3, 4].map(|version| is_complete(&progress, version)), [false, true, false]);
    }
}
