//! Times route search and booking on one thread, for 100,000 flows on 1,000 relays.

use std::time::{Duration, Instant};

use flatwire_admission::{CellLimit, Ledger, Outages, Purpose, find_placement};
use flatwire_scenario::generate::{GenerateOptions, generate_unsized_grid};

fn time_call<T>(call: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (call(), start.elapsed())
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let options = GenerateOptions { relay_count: 1_000, flow_scale: 2.5, ..Default::default() };
    let (mut network, flows) = generate_unsized_grid(&options)?;
    let schedule = CellLimit::default().fit_schedule(500, 500_000_000).ok_or("no schedule fits")?;
    network.links.iter_mut().for_each(|link| link.schedules = [schedule; 2]);
    let mut ledger = Ledger::new(network.into());
    let (mut searches, mut bookings, mut refusals) = (Vec::new(), Vec::new(), Vec::new());
    for spec in flows.iter().map(|flow| &flow.spec) {
        let (outcome, duration) = time_call(|| find_placement(&ledger, &Outages::default(), spec));
        let Ok(placement) = outcome else {
            refusals.push(duration);
            continue;
        };
        searches.push(duration);
        let (result, duration) =
            time_call(|| ledger.book_routes(spec, placement.iter_routes(), Purpose::Setup));
        bookings.push(duration);
        result?;
    }
    for (name, durations) in
        [("searches", searches), ("bookings", bookings), ("refusals", refusals)]
    {
        let mean = durations.iter().sum::<Duration>() / durations.len().max(1) as u32;
        println!("{} {name}, mean {mean:.1?}", durations.len());
    }
    Ok(())
}
