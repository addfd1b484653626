//! The printed summary of a plan, and the files that hold its details.

use std::collections::BTreeMap;
use std::path::Path;

use flatwire_admission::{Plan, is_leased};
use flatwire_model::Link;
use flatwire_scenario::table::write_table;
use flatwire_scenario::{FileError, Flow};

const MAX_PRINTED_ROW_COUNT: usize = 10;

pub fn print_admissions(plan: &Plan, flows: &[Flow], least_cover_bps: u64) {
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
    println!(
        "lower bound between sites: {} on these routes and their repairs, {} on any routes",
        format_rate(plan.least_route_cover_bps),
        format_rate(least_cover_bps)
    );
    let mut class_counts: BTreeMap<_, (usize, usize)> = BTreeMap::new();
    for (flow, outcome) in flows.iter().zip(&plan.outcomes) {
        let (admitted_count, flow_count) = class_counts.entry(flow.spec.class).or_default();
        *admitted_count += usize::from(outcome.is_ok());
        *flow_count += 1;
    }
    for (class, (admitted_count, flow_count)) in class_counts {
        println!("{class}: {admitted_count} of {flow_count} flows admitted");
    }
}

pub fn report_restoration_gaps(output_directory: &Path, plan: &Plan) -> Result<(), FileError> {
    let rows = (plan.restoration_gaps.iter()).map(|gap| {
        (&plan.network.get_relay(gap.relay).name, gap.flow_count, gap.capacity_limited_count)
    });
    if let Some((relay, flow_count, limited_count)) = rows.clone().max_by_key(|row| row.1) {
        println!(
            "{} relay failures leave flows on one route; the worst is {relay} with {flow_count} \
             flows, {limited_count} of them for lack of capacity (restoration_gaps.csv)",
            rows.len()
        );
    }
    let header = ["failed_relay", "degraded_flows", "for_lack_of_capacity"];
    write_table(&output_directory.join("restoration_gaps.csv"), &header, rows)
}

pub fn report_upgrades(
    output_directory: &Path,
    plan: &Plan,
    upgraded_plan: Option<&Plan>,
) -> Result<(), FileError> {
    let upgraded_plan = upgraded_plan.unwrap_or(plan);
    let create_row = |(old, new): (&Link, &Link)| {
        let [a, b] = old.relays.map(|relay| &plan.network.get_relay(relay).name);
        (new.capacity_bps > old.capacity_bps).then_some((a, b, old.capacity_bps, new.capacity_bps))
    };
    let links = plan.network.links.iter().zip(&upgraded_plan.network.links);
    let mut rows: Vec<_> = links.filter_map(create_row).collect();
    rows.sort_by_key(|&(_, _, old_bps, new_bps)| std::cmp::Reverse(new_bps - old_bps));
    if !rows.is_empty() {
        println!(
            "{} link upgrades would admit {} of {} flows (upgrades.csv):",
            rows.len(),
            upgraded_plan.outcomes.iter().flatten().count(),
            plan.outcomes.len()
        );
    }
    for &(a, b, old_bps, new_bps) in rows.iter().take(MAX_PRINTED_ROW_COUNT) {
        println!("  {a} - {b}: from {} to {}", format_rate(old_bps), format_rate(new_bps));
    }
    let header = ["a", "b", "capacity_bps", "required_capacity_bps"];
    write_table(&output_directory.join("upgrades.csv"), &header, rows)
}

fn format_rate(rate_bps: u64) -> String {
    format!("{:.1} Mbit/s", rate_bps as f64 / 1e6)
}
