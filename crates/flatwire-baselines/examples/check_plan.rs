//! Plans a scenario, admits its permanent flows in a random order, and repairs its trips after each
//! relay failure. Arguments: the scenario directory, then optionally a cap on the relay cell rate.

use std::path::PathBuf;

use flatwire_admission::{
    Ledger, Outages, PlanOptions, Purpose, find_placement, find_repair, fit_schedule, needs_repair,
};
use flatwire_model::{FlowClass, FlowId, Grant, Network, RelayId};
use flatwire_scenario::{Scenario, plan_schedules};
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rayon::prelude::*;

/// Returns an idle ledger with the shortest period and 100 Mbit/s of cover on gigabit links.
fn create_fast_ledger(mut network: Network) -> Ledger {
    let schedule = fit_schedule(250, 100_000_000).expect("a cell fits this rate");
    for link in &mut network.links {
        (link.schedules, link.capacity_bps) = ([schedule; 2], 1_000_000_000);
    }
    Ledger::new(network.into())
}

/// Returns whether `grant` is protected again after at most three repairs.
fn restore_flow(ledger: &mut Ledger, outages: &Outages, mut grant: Grant) -> bool {
    for _ in 0..3 {
        let Some(repair) = find_repair(ledger, outages, &grant) else { break };
        ledger
            .book_routes(&grant.spec, &repair.added, Purpose::Restoration)
            .expect("a repair fits");
        grant.legs = repair.legs;
    }
    !needs_repair(ledger.network(), outages, &grant)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = PathBuf::from(arguments.next().ok_or("the scenario directory is missing")?);
    let max_relay_cells_per_second = arguments.next().map(|text| text.parse()).transpose()?;
    let mut scenario = Scenario::read(&directory)?;
    plan_schedules(
        &mut scenario,
        &PlanOptions { max_relay_cells_per_second, ..Default::default() },
    )?;
    let Scenario { network, mut flows, .. } = scenario;
    let schedules = network.links.iter().flat_map(|link| link.schedules);
    let slot_rate: u32 = schedules.map(|schedule| 1_000_000 / schedule.period_us).sum();
    println!("{slot_rate} slots a second");

    flows.retain(|flow| flow.close_time_ns.is_none());
    flows.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut ledger = Ledger::new(network.clone().into());
    let (mut trips, mut refusal_count) = (Vec::new(), 0);
    for flow in flows {
        let Ok(placement) = find_placement(&ledger, &Outages::default(), &flow.spec) else {
            refusal_count += 1;
            continue;
        };
        ledger.book_routes(&flow.spec, placement.iter_routes(), Purpose::Setup)?;
        if flow.spec.class == FlowClass::Trip {
            trips.push(placement.into_grant(FlowId(0), flow.name, flow.spec));
        }
    }
    println!("{} trip flows admitted, {refusal_count} flows refused", trips.len());

    let fast_ledger = create_fast_ledger(network);
    let gaps = (0..ledger.network().relays.len()).into_par_iter().flat_map(|index| {
        let outages = Outages { relays: [RelayId::from_index(index)].into(), ..Default::default() };
        let mut ledger = ledger.clone();
        (trips.iter())
            .filter(|grant| needs_repair(fast_ledger.network(), &outages, grant))
            .filter(|&grant| !restore_flow(&mut ledger, &outages, grant.clone()))
            .map(|grant| find_placement(&fast_ledger, &outages, &grant.spec).is_err())
            .collect::<Vec<_>>()
    });
    let is_infeasible: Vec<bool> = gaps.collect();
    println!(
        "{} trip flows not restored; {} of them miss their deadline even on idle, fast links",
        is_infeasible.len(),
        is_infeasible.iter().filter(|&&is_infeasible| is_infeasible).count()
    );
    Ok(())
}
