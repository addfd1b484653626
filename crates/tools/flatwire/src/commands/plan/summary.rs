//! The printed summary of a plan, and the files that hold its details.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use flatwire_admission::{
    Bottleneck, HostLoad, HostPool, HostResource, Plan, SMALL_HOST_CORE_COUNT, Upgrades,
    count_bottlenecks, estimate_host_loads, is_leased,
};
use flatwire_inventory::table::write_table;
use flatwire_inventory::{FileError, Flow};
use flatwire_model::{HostLimits, Network, Protection, Relay};

const MAX_PRINTED_ROW_COUNT: usize = 10;
const FAST_LINE_BPS: u64 = 100_000_000;
const UPGRADE_FILES: [&str; 2] = ["upgrades.csv", "host_upgrades.csv"];

/// Returns the slots and the bytes a second of `relay`, in the order of [`HostLimits::NAMES`].
fn compute_host_loads(network: &Network, relay: &Relay) -> [u64; 4] {
    HostResource::DECLARED.map(|resource| resource.compute_load(network, relay))
}

pub(crate) fn print_cover(plan: &Plan) {
    let network = &plan.network;
    let (mut leased_bps, mut site_bps, mut fast_links) = (0, 0, BTreeSet::new());
    for id in network.iter_directions() {
        let (wire_bps, is_leased) = (network.get_schedule(id).wire_bps(), is_leased(network, id));
        *(if is_leased { &mut leased_bps } else { &mut site_bps }) += wire_bps;
        fast_links.extend((is_leased && wire_bps > FAST_LINE_BPS).then(|| id.to_link()));
    }
    println!(
        "cover: {} between sites, {} within sites; {} leased lines carry over 100 Mbit/s",
        format_rate(leased_bps),
        format_rate(site_bps),
        fast_links.len()
    );
    print_large_hosts(plan);
}

/// Names the relays that need more than a small host, and those that need more than their host in the plan's pool.
fn print_large_hosts(Plan { network, host_pool, .. }: &Plan) {
    let loads = estimate_host_loads(network);
    let core_counts = host_pool.assign_core_counts(&loads);
    let mut indices = Vec::from_iter(0..loads.len());
    indices.sort_by(|&left, &right| loads[right].busy_cores.total_cmp(&loads[left].busy_cores));
    let print_hosts = |is_listed: &dyn Fn(usize) -> bool, text: &str| {
        let names =
            Vec::from_iter(indices.iter().filter(|&&index| is_listed(index)).map(|&index| {
                let HostLoad { busy_cores, pacer_share } = loads[index];
                format!("{} ({busy_cores:.1}, {pacer_share:.2})", network.relays[index].name)
            }));
        if !names.is_empty() {
            let (count, relay_count) = (names.len(), loads.len());
            let names = format_first_items(names);
            println!(
                "{count} of {relay_count} hosts {text} (busy cores, the pacer's part): {names}"
            );
        }
    };
    let is_overloaded = |index: usize| !loads[index].is_within(core_counts[index]);
    if *host_pool == HostPool::Unknown {
        print_hosts(
            &is_overloaded,
            "would stall with two virtual cores, which --size-hosts plans for",
        );
    } else {
        let is_large = |index| core_counts[index] > SMALL_HOST_CORE_COUNT;
        print_hosts(&is_large, "have more than two cores");
        print_hosts(&is_overloaded, "may stall");
    }
}

fn format_first_items(mut items: Vec<String>) -> String {
    if items.len() > MAX_PRINTED_ROW_COUNT {
        items.truncate(MAX_PRINTED_ROW_COUNT);
        items.push("...".to_owned());
    }
    items.join(", ")
}

/// Writes the load of each host, and the cores that the plan's pool gives it.
pub(crate) fn report_hosts(output_directory: &Path, plan: &Plan) -> Result<(), FileError> {
    let loads = estimate_host_loads(&plan.network);
    let core_counts = plan.host_pool.assign_core_counts(&loads);
    let rows = plan.network.relays.iter().enumerate().map(|(index, relay)| {
        let core_count = (plan.host_pool != HostPool::Unknown).then_some(core_counts[index]);
        let load =
            [loads[index].busy_cores, loads[index].pacer_share].map(|cores| format!("{cores:.2}"));
        (&relay.name, compute_host_loads(&plan.network, relay), load, core_count)
    });
    let header =
        [&["relay"][..], &HostLimits::NAMES, &["busy_cores", "pacer_share", "cores"]].concat();
    write_table(&output_directory.join("host_loads.csv"), &header, rows)
}

pub(crate) fn report_bottlenecks(output_directory: &Path, plan: &Plan) -> Result<(), FileError> {
    let network = &plan.network;
    let rows =
        count_bottlenecks(plan).into_iter().map(|(bottleneck, flow_count)| match bottleneck {
            Bottleneck::Host(relay, resource) => {
                (network.get_relay(relay).name.clone(), resource.get_column_name(), flow_count)
            }
            Bottleneck::Line(link) => {
                let [a, b] =
                    network.links[link.to_index()].relays.map(|id| &network.get_relay(id).name);
                (format!("{a} - {b}"), "capacity_bps", flow_count)
            }
        });
    let rows = Vec::from_iter(rows);
    if !rows.is_empty() {
        let items =
            rows.iter().map(|(name, column, count)| format!("{column} of {name} ({count})"));
        println!(
            "flows are refused for (bottlenecks.csv): {}",
            format_first_items(items.collect())
        );
    }
    let header = ["relay_or_line", "limit", "refused_flows"];
    write_table(&output_directory.join("bottlenecks.csv"), &header, rows)
}

/// Removes the advice for an earlier plan from `output_directory`.
pub(crate) fn skip_upgrades(output_directory: &Path, plan: &Plan) -> Result<(), FileError> {
    if plan.outcomes.iter().any(Result::is_err)
        || plan.restoration_gaps.iter().any(|gap| gap.capacity_limited_count > 0)
    {
        println!("--advise finds the line rates and host limits to buy");
    }
    let paths = UPGRADE_FILES.map(|name| output_directory.join(name));
    (paths.iter().filter(|path| path.exists())).try_for_each(|path| {
        std::fs::remove_file(path).map_err(|error| FileError::new(path, error))
    })
}

pub(crate) fn print_lower_bound(least_cover_bps: u64) {
    if least_cover_bps > 0 {
        println!("lower bound between sites for the circuits: {}", format_rate(least_cover_bps));
    }
}

pub(crate) fn print_admissions(plan: &Plan, flows: &[Flow]) {
    let mut classes: BTreeMap<_, Vec<Option<Protection>>> = BTreeMap::new();
    for (flow, outcome) in flows.iter().zip(&plan.outcomes) {
        let protection = outcome.is_ok().then_some(flow.spec.protection);
        classes.entry(flow.spec.class).or_default().push(protection);
    }
    for (class, protections) in classes {
        let count_flows =
            |protection| protections.iter().filter(|&&own| own == Some(protection)).count();
        let weaker =
            [(Protection::Relay, "despite a shared risk"), (Protection::None, "on one route")];
        let weaker = weaker.map(|(protection, text)| match count_flows(protection) {
            0 => String::new(),
            count => format!(", {count} {text}"),
        });
        let (full_count, flow_count) = (count_flows(Protection::Full), protections.len());
        println!(
            "{class}: {full_count} of {flow_count} flows admitted with full protection{}",
            weaker.concat()
        );
    }
    let permanent =
        flows.iter().filter(|flow| flow.open_time_ns == 0 && flow.close_time_ns.is_none());
    let online_count = permanent.filter(|flow| !flow.is_standing).count();
    if online_count > 0 {
        println!(
            "{online_count} permanent flows are not standing: they need a planner, and up to \
             twice the cover"
        );
    }
}

pub(crate) fn report_restoration_gaps(
    output_directory: &Path,
    plan: &Plan,
) -> Result<(), FileError> {
    let rows = (plan.restoration_gaps.iter()).map(|gap| {
        (&plan.network.get_relay(gap.relay).name, gap.flow_count, gap.capacity_limited_count)
    });
    if let Some((relay, flow_count, limited_count)) = rows.clone().max_by_key(|row| row.1) {
        println!(
            "{} relay failures have no replacement route for some flows; the worst is {relay} with \
             {flow_count}, {limited_count} of them for lack of capacity (restoration_gaps.csv)",
            rows.len()
        );
    }
    let header = ["failed_relay", "degraded_flows", "for_lack_of_capacity"];
    write_table(&output_directory.join("restoration_gaps.csv"), &header, rows)
}

pub(crate) fn report_upgrades(
    output_directory: &Path,
    plan: &Plan,
    upgrades: Option<&Upgrades>,
) -> Result<(), FileError> {
    let rates_bps = upgrades.iter().flat_map(|all| all.required_bps.iter().zip(&all.headroom_bps));
    let mut rows = Vec::new();
    for (link, (&required_bps, &headroom_bps)) in plan.network.links.iter().zip(rates_bps) {
        let [a, b] = link.relays.map(|relay| &plan.network.get_relay(relay).name);
        if headroom_bps > link.capacity_bps {
            rows.push((a, b, link.capacity_bps, required_bps, headroom_bps));
        }
    }
    rows.sort_by_key(|row| Reverse((row.3 - row.2, row.4 - row.2)));
    if let Some(upgrades) = upgrades {
        println!(
            "the required rates would admit {} of {} flows; those with headroom also hold the \
             replacement routes (upgrades.csv):",
            upgrades.admitted_count,
            plan.outcomes.len()
        );
        let print_rates = |name: &str, rates_bps: [u64; 3]| {
            let [present, required, headroom] = rates_bps.map(format_rate);
            println!("  {name}: now {present}, required {required}, with headroom {headroom}");
        };
        let mut totals_bps = [0; 3];
        for (index, &(a, b, present_bps, required_bps, headroom_bps)) in rows.iter().enumerate() {
            let rates_bps = [present_bps, required_bps, headroom_bps];
            totals_bps.iter_mut().zip(rates_bps).for_each(|(total, bps)| *total += bps);
            if index < MAX_PRINTED_ROW_COUNT {
                print_rates(&format!("{a} - {b}"), rates_bps);
            }
        }
        print_rates(&format!("total of {} lines", rows.len()), totals_bps);
    }
    let header = ["a", "b", "capacity_bps", "required_capacity_bps", "headroom_capacity_bps"];
    write_table(&output_directory.join(UPGRADE_FILES[0]), &header, rows)?;
    let limits = upgrades.iter().flat_map(|upgrades| &upgrades.host_limits);
    let hosts = plan.network.relays.iter().zip(limits).filter(|(relay, new)| relay.limits != **new);
    let hosts = Vec::from_iter(hosts.map(|(relay, new)| (relay.name.clone(), new.to_array())));
    if !hosts.is_empty() {
        let names = format_first_items(hosts.iter().map(|(name, _)| name.clone()).collect());
        println!(
            "both assume larger hosts for {} relays (host_upgrades.csv): {names}",
            hosts.len()
        );
    }
    let header = [&["relay"][..], &HostLimits::NAMES].concat();
    write_table(&output_directory.join(UPGRADE_FILES[1]), &header, hosts)
}

fn format_rate(rate_bps: u64) -> String {
    format!("{:.1} Mbit/s", rate_bps as f64 / 1e6)
}
