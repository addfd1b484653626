//! Pacer threads on loopback sockets. The assertions hold under any host stall.
#![allow(unsafe_code, reason = "counting allocations needs a global allocator")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::net::{SocketAddr, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use flatwire_crypto::PrivateKey;
use flatwire_model::*;
use flatwire_pacer::*;
use flatwire_proto::*;

thread_local!(static IS_TEST_THREAD: Cell<bool> = const { Cell::new(false) });
static PACER_ALLOCATOR_CALLS: AtomicU64 = AtomicU64::new(0);

/// Counts the calls of all threads but the test's own. This file therefore has only one test.
struct CountingAllocator;

// SAFETY: every call is forwarded unchanged to the system allocator.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        PACER_ALLOCATOR_CALLS.fetch_add((!IS_TEST_THREAD.get()).into(), Ordering::Relaxed);
        // SAFETY: the caller upholds the contract of `alloc`.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        PACER_ALLOCATOR_CALLS.fetch_add((!IS_TEST_THREAD.get()).into(), Ordering::Relaxed);
        // SAFETY: the caller upholds the contract of `dealloc`.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

struct Node {
    pacer: PacerHandle,
    exchange: LinkKeyExchange,
    statistics: LinkStatistics,
    record_count: u64,
}

impl Node {
    /// Sends a record that holds its own origin time, and handles all pending events.
    fn run_step(&mut self) {
        let now_ns = RelayClock::new().now_ns();
        let record = OutboundRecord::Guaranteed {
            path: [HopEntry { port: PortIndex(0), budget: BudgetIndex(20) }].into_iter().collect(),
            origin_ns: now_ns,
            included_pause_ns: 0,
            nominal_start_ns: now_ns,
            body: now_ns.to_be_bytes().into_iter().collect(),
        };
        let commands = std::iter::from_fn(|| self.exchange.poll_command());
        for command in
            commands.chain([ForwarderCommand::Send(record), ForwarderCommand::ReportStatistics])
        {
            let _ = self.pacer.send_command(command);
        }
        while let Some(event) = self.pacer.poll_event() {
            match event {
                ForwarderEvent::KeyExchange(event) => self.exchange.handle_event(event),
                ForwarderEvent::Statistics { statistics, .. } => self.statistics = statistics,
                ForwarderEvent::Record(InboundRecord::Guaranteed { origin_ns, body, .. }) => {
                    assert!(origin_ns <= u64::from_be_bytes(body[..].try_into().unwrap()));
                    self.record_count += 1;
                }
                _ => {}
            }
        }
    }
}

fn find_free_addresses() -> [SocketAddr; 2] {
    // An address that other tests do not use, so that none of them takes the port in between.
    let sockets = [(); 2].map(|()| UdpSocket::bind("127.0.0.77:0").unwrap());
    sockets.map(|socket| socket.local_addr().unwrap())
}

fn get_port_address(addresses: [SocketAddr; 2], side: usize) -> [PortAddress; 1] {
    [PortAddress { port: PortIndex(0), local: addresses[side], peer: addresses[1 - side], dscp: 0 }]
}

fn start_pair(addresses: [SocketAddr; 2]) -> [Node; 2] {
    let private_keys = [PrivateKey::generate(), PrivateKey::generate()];
    let mut network = Network::default();
    let relays = ["a", "b"].map(|name| network.add_relay(name, SiteId(0)).unwrap());
    let schedules = [Schedule { cells_per_slot: 4, period_us: 2_000, ..Schedule::default() }; 2];
    network.add_link(Link { schedules, ..Link::new(relays, NS_PER_MS, 100_000_000) }).unwrap();
    for (relay, private_key) in network.relays.iter_mut().zip(&private_keys) {
        relay.public_key = private_key.to_public_key();
    }
    let network = Arc::new(network);
    [0, 1].map(|side| {
        let (clock, options) = (RelayClock::new(), PacerOptions::default());
        let forwarder = Forwarder::new(clock.now_ns(), &network, relays[side]);
        Node {
            pacer: start_pacer(forwarder, clock, &get_port_address(addresses, side), options)
                .unwrap(),
            exchange: LinkKeyExchange::new(
                network.clone(),
                relays[side],
                private_keys[side].clone(),
            ),
            statistics: LinkStatistics::default(),
            record_count: 0,
        }
    })
}

#[track_caller]
fn run_until(nodes: &mut [Node; 2], mut condition: impl FnMut(&[Node; 2]) -> bool) {
    let start = Instant::now();
    while !condition(nodes) {
        assert!(start.elapsed() < Duration::from_secs(50), "timeout: {:?}", nodes[0].statistics);
        nodes.iter_mut().for_each(Node::run_step);
        std::thread::sleep(Duration::from_millis(1));
    }
}

#[track_caller]
fn exchange_records(nodes: &mut [Node; 2]) {
    nodes.iter_mut().for_each(|node| node.record_count = 0);
    let is_done = |node: &Node| node.record_count >= 100 && node.statistics.state.is_in_service();
    run_until(nodes, |nodes| nodes.iter().all(is_done));
}

#[test]
fn the_pacer_forwards_without_allocating_and_survives_junk_and_new_addresses() {
    IS_TEST_THREAD.set(true);
    let addresses = find_free_addresses();
    let mut nodes = start_pair(addresses);
    for cpu in nodes.iter().filter_map(|node| node.pacer.status().cpu) {
        flatwire_sys::thread::avoid_cpu(cpu).unwrap();
    }
    exchange_records(&mut nodes);

    let allocator_calls = PACER_ALLOCATOR_CALLS.load(Ordering::Relaxed);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    run_until(&mut nodes, |nodes| {
        for length in [0, 7, 512, 9_000] {
            socket.send_to(&vec![1; length], addresses[0]).unwrap();
        }
        nodes[0].statistics.rejected_cells >= 1_000
    });
    exchange_records(&mut nodes);
    assert_eq!(PACER_ALLOCATOR_CALLS.load(Ordering::Relaxed), allocator_calls);

    let addresses = find_free_addresses();
    for (side, node) in nodes.iter_mut().enumerate() {
        node.pacer.set_addresses(&get_port_address(addresses, side)).unwrap();
    }
    exchange_records(&mut nodes);
}
