//! The printed summary of a plan, and the files that hold its details.

use std::collections::BTreeMap;
use std::path::Path;

use flatwire_admission::{Plan, Upgrades, is_leased};
use flatwire_inventory::table::write_table;
use flatwire_inventory::{FileError, Flow};
use flatwire_model::Protection;

const MAX_PRINTED_ROW_COUNT: usize = 10;

pub(crate) fn print_cover(plan: &Plan) {
    let network = &plan.network;
    let (mut leased_bps, mut site_bps, mut max_cell_rate) = (0, 0, 0.0_f64);
    for relay in &network.relays {
        let mut cell_rate = 0.0;
        for &port in &relay.ports {
            let sum_bps = if is_leased(network, port) { &mut leased_bps } else { &mut site_bps };
            *sum_bps += network.get_schedule(port).wire_bps();
            cell_rate += network.get_schedule(port).cells_per_second();
        }
        max_cell_rate = max_cell_rate.max(cell_rate);
    }
    println!(
        "cover: {} between sites, {} within sites; at most {max_cell_rate:.0} cells/s per relay",
        format_rate(leased_bps),
        format_rate(site_bps)
    );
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
    rows.sort_by_key(|row| std::cmp::Reverse((row.3 - row.2, row.4 - row.2)));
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
    write_table(&output_directory.join("upgrades.csv"), &header, rows)
}

fn format_rate(rate_bps: u64) -> String {
    format!("{:.1} Mbit/s", rate_bps as f64 / 1e6)
}
