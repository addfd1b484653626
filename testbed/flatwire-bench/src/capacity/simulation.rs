//! Sends the flows that each baseline admits through a model of its queues, and checks their delay.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::capacity::instance::{CoverModel, Instance, Request};
use crate::capacity::links::CellLinks;
use crate::capacity::wfq::Wfq;

/// One route of an admitted flow. Fixed delays are left out, so its deadline is its slack.
struct Stream {
    /// The direction of each hop, and the time in which WFQ serves a message there (0 for FIFO).
    hops: Vec<(usize, u64)>,
    cell_count: f64,
    send_times_ns: Vec<u64>,
    slack_ns: u64,
}

fn create_streams(
    links: &CellLinks,
    request: &Request,
    mut shares: impl Iterator<Item = f64>,
) -> Vec<Stream> {
    let cell_count = links.count_message_cells(request);
    let mut send_times_ns = Vec::new();
    for time_ns in (0..200).map(|step| step * 250_000) {
        send_times_ns.resize(request.traffic.count_records(time_ns) as usize, time_ns);
    }
    Vec::from_iter(request.candidates[0].routes.iter().map(|route| {
        let hops = route.iter_hops().map(|hop| hop.direction.to_index()).zip(&mut shares);
        Stream {
            hops: hops
                .map(|(index, share)| {
                    (index, (cell_count / share / links.cell_rates[index]) as u64)
                })
                .collect(),
            cell_count,
            send_times_ns: send_times_ns.clone(),
            slack_ns: links.fixed_delays.compute_slack_ns(request, route),
        }
    }))
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Message {
    stream_index: usize,
    hop_index: usize,
    send_time_ns: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrival(Message),
    Service { link_index: usize },
}

/// Returns the largest ratio of delay to slack when all senders are greedy from time zero. Links
/// serve by virtual clock, which has the bound of WFQ and equals FIFO for service times of zero.
fn simulate_streams(links: &CellLinks, streams: &[Stream]) -> f64 {
    let mut events = BinaryHeap::new();
    for (stream_index, stream) in streams.iter().enumerate() {
        events.extend(stream.send_times_ns.iter().map(|&send_time_ns| {
            Reverse((
                send_time_ns,
                Event::Arrival(Message { stream_index, hop_index: 0, send_time_ns }),
            ))
        }));
    }
    let mut clocks_ns = Vec::from_iter(streams.iter().map(|stream| vec![0; stream.hops.len()]));
    let mut queues = vec![BinaryHeap::new(); links.cell_rates.len()];
    let mut idle_times_ns = vec![0; queues.len()];
    let mut max_ratio = 0.0_f64;
    while let Some(Reverse((now_ns, event))) = events.pop() {
        match event {
            Event::Arrival(message) => {
                let stream = &streams[message.stream_index];
                let Some(&(link_index, service_ns)) = stream.hops.get(message.hop_index) else {
                    max_ratio = max_ratio
                        .max((now_ns - message.send_time_ns) as f64 / stream.slack_ns as f64);
                    continue;
                };
                let clock_ns = &mut clocks_ns[message.stream_index][message.hop_index];
                *clock_ns = now_ns.max(*clock_ns) + service_ns;
                queues[link_index].push(Reverse((*clock_ns, message)));
                events.push(Reverse((now_ns, Event::Service { link_index })));
            }
            Event::Service { link_index } if idle_times_ns[link_index] <= now_ns => {
                let Some(Reverse((_, message))) = queues[link_index].pop() else { continue };
                let end_ns = now_ns
                    + (streams[message.stream_index].cell_count / links.cell_rates[link_index])
                        as u64;
                idle_times_ns[link_index] = end_ns;
                let arrival =
                    Event::Arrival(Message { hop_index: message.hop_index + 1, ..message });
                events.extend([arrival, event].map(|event| Reverse((end_ns, event))));
            }
            Event::Service { .. } => {}
        }
    }
    max_ratio
}

#[test]
fn admitted_flows_keep_their_bounds_and_miss_them_on_slower_links() {
    let mut instance = Instance::generate(40, flatwire_scenario::generate::Shape::Mesh, 1).unwrap();
    instance.assign_cover(CoverModel::Uneven, 3_000_000, 1);
    let mut links = CellLinks::new(&instance, 192, false);
    let caps_ns = crate::capacity::fifo::fit_caps_ns(&instance, &links, 0.75, 0.5, 16.0);
    let fifo_streams = (crate::capacity::fifo::admit_flows(&instance, &links, &caps_ns)
        .into_iter())
    .flat_map(|request| create_streams(&links, request, std::iter::repeat(f64::INFINITY)));
    let mut wfq = Wfq::new(&instance, &links, 0.5, 0.25);
    let wfq_streams = instance.requests.iter().filter_map(|request| {
        let shares = wfq.admit_flow(request, 1)?.into_iter().map(|(_, share)| share);
        Some(create_streams(&links, request, shares))
    });
    let stream_sets: [Vec<_>; 2] = [fifo_streams.collect(), wfq_streams.flatten().collect()];
    let ratios = stream_sets.each_ref().map(|streams| simulate_streams(&links, streams));
    assert!(ratios.iter().all(|&ratio| ratio <= 1.0), "{ratios:?}");

    links.cell_rates.iter_mut().for_each(|cell_rate| *cell_rate /= 2.1);
    let ratios = stream_sets.map(|streams| simulate_streams(&links, &streams));
    assert!(ratios.iter().all(|&ratio| ratio > 1.0), "{ratios:?}");
}
