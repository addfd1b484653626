//! `flatwire plan`.

mod dry_run;
pub(super) mod summary;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use flatwire_admission::{
    LARGE_FLOW_COUNT, PlanOptions, Progress, choose_schedules, compute_least_cover_bps,
    find_upgrades,
};

use flatwire_inventory::{
    Inventory, PlanArguments, create_forecast, read_previous_plan, resolve_protection, write_plan,
};
use indicatif::{ProgressBar, ProgressStyle};

#[derive(clap::Subcommand)]
pub(crate) enum Command {
    /// Choose schedules for a forecast of flows, and admit the flows offline
    Plan(Arguments),
}

#[derive(clap::Args)]
pub(crate) struct Arguments {
    /// Directory with sites.csv, relays.csv, links.csv, endpoints.csv, and flows.csv or services.csv
    scenario: PathBuf,
    /// Directory that receives schedule.csv, circuits.csv, admissions.csv and the other tables of the plan
    #[arg(
        long,
        value_name = "DIR",
        required_unless_present = "dry_run",
        conflicts_with = "dry_run"
    )]
    output_directory: Option<PathBuf>,
    #[command(flatten)]
    limits: PlanArguments,
    /// Output directory of an earlier plan, whose circuits and schedules are kept where possible
    #[arg(long, value_name = "DIR")]
    previous: Option<PathBuf>,
    /// Find the line rates and host limits to buy, also for a forecast of 3,000 flows or more
    #[arg(long, conflicts_with = "dry_run")]
    advise: bool,
    #[command(flatten)]
    request: dry_run::Request,
}

pub(crate) fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    let Command::Plan(arguments) = command;
    let mut network = Inventory::read(&arguments.scenario)?.network;
    let mut flows = flatwire_setup::read_forecast(&arguments.scenario, &network)?;
    for table in ["schedule.csv", "policy.csv"] {
        if arguments.scenario.join(table).exists() {
            eprintln!(
                "note: the plan is for new schedules and any policy; `configure` also applies the inventory's {table}"
            );
        }
    }
    resolve_protection(&network, &mut flows);
    let forecast = create_forecast(&flows);

    let mut options = arguments.limits.to_options();
    if let Some(directory) = &arguments.previous {
        read_previous_plan(directory, &mut network, &flows, &mut options)?;
    }
    let progress_bar = attach_progress_bar(&mut options)?;
    let plan = choose_schedules(&network, &forecast, &options)?;
    let Some(output_directory) = arguments.output_directory else {
        progress_bar.finish_and_clear();
        return dry_run::run_request(&arguments.request, plan, &flows);
    };
    write_plan(&output_directory, &plan, &flows)?;
    progress_bar.suspend(|| {
        summary::print_cover(&plan);
        summary::print_lower_bound(compute_least_cover_bps(&plan, &forecast));
        summary::print_admissions(&plan, &flows);
        summary::report_hosts(&output_directory, &plan)?;
        summary::report_bottlenecks(&output_directory, &plan)?;
        summary::report_restoration_gaps(&output_directory, &plan)
    })?;
    if forecast.len() >= LARGE_FLOW_COUNT && !arguments.advise {
        progress_bar.finish_and_clear();
        summary::skip_upgrades(&output_directory, &plan)?;
        return Ok(ExitCode::SUCCESS);
    }
    progress_bar.set_prefix("trying faster lines: ");
    let upgrades = find_upgrades(&network, &forecast, &options, &plan)?;
    progress_bar.finish_and_clear();
    summary::report_upgrades(&output_directory, &plan, upgrades.as_ref())?;
    Ok(ExitCode::SUCCESS)
}

/// Returns a progress bar that follows the planning done with `options`.
pub(super) fn attach_progress_bar(options: &mut PlanOptions) -> anyhow::Result<ProgressBar> {
    let style =
        ProgressStyle::with_template("{elapsed:>4} {prefix}{msg:16} {wide_bar} {pos}/{len}")?;
    let progress_bar = ProgressBar::no_length().with_style(style);
    let shared_bar = progress_bar.clone();
    options.on_progress = Some(Arc::new(move |progress: Progress| {
        shared_bar.set_message(progress.stage);
        shared_bar.set_length(progress.total_count as u64);
        shared_bar.set_position(progress.completed_count as u64);
    }));
    Ok(progress_bar)
}
