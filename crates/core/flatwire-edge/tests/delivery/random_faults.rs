//! The safety half of the delivery promise under seeded random faults of every kind at once.

use std::collections::BTreeMap;

use flatwire_flow::{EndpointEvent, Outcome};
use flatwire_model::NS_PER_MS;
use rand::RngExt;

use crate::harness::*;

/// The longest pause of a client, which is short enough for outcomes to be on time.
const MAX_PAUSE_MS: u64 = 60;

struct SentMessage {
    client: usize,
    sequence: u64,
    sent_ns: u64,
    payload: Vec<u8>,
}

/// `clients` holds the current sender and receiver.
fn apply_random_fault(harness: &mut Harness, clients: &mut [usize; 2]) {
    let rng = &mut harness.rng;
    let (relay, role, duration_ms) =
        (rng.random_range(0..4), rng.random_range(0..2), rng.random_range(1..MAX_PAUSE_MS));
    let client = clients[role];
    let home_index = rng.random_range(0..harness.clients[client].homes.len());
    match rng.random_range(0..15) {
        0 => harness.restart_relay(relay),
        1 | 2 => harness.pause_relay(relay, duration_ms),
        3 | 4 if harness.clients[client].resume_ns < harness.now_ns => {
            harness.pause_client(client, duration_ms)
        }
        5 => harness.disconnect(client, home_index),
        6..=8 => harness.reconnect(client, home_index),
        9 => {
            if rng.random() {
                harness.crash_client(client);
            }
            clients[role] =
                if role == SENDER { harness.start_sender() } else { harness.start_receiver() };
        }
        10 => {
            harness.copy_condition = Condition {
                delay_ms: [1, 5, 30, 1_100][rng.random_range(0..4)],
                jitter_ms: rng.random_range(0..20),
                age_error_ms: rng.random_range(0..30),
                loss_percent: rng.random_range(0..40),
            };
        }
        _ => {
            harness.conditions[relay % 2][rng.random_range(2..5)] = Condition {
                delay_ms: [1, 10, 30, 1_100][rng.random_range(0..4)],
                jitter_ms: rng.random_range(0..20),
                age_error_ms: rng.random_range(0..5),
                loss_percent: rng.random_range(0..40),
            };
        }
    }
}

fn run_workload(harness: &mut Harness) -> Vec<SentMessage> {
    let (mut clients, mut senders, mut messages) = ([SENDER, RECEIVER], vec![SENDER], Vec::new());
    for _ in 0..1_500 {
        if harness.rng.random_ratio(1, 30) {
            apply_random_fault(harness, &mut clients);
            senders.push(clients[SENDER]);
            senders.dedup();
        }
        for &client in &senders {
            if harness.clients[client].resume_ns <= harness.now_ns && harness.rng.random_ratio(1, 8)
            {
                let payload = vec![messages.len() as u8; harness.rng.random_range(1..600)];
                if let Ok(sequence) = harness.send(client, payload.clone()) {
                    messages.push(SentMessage {
                        client,
                        sequence,
                        sent_ns: harness.now_ns,
                        payload,
                    });
                }
            }
        }
        harness.run_ms(1);
    }
    harness.run_ms(1_300);
    messages
}

/// Returns the number of confirmed messages.
fn check_history(harness: &Harness, messages: &[SentMessage], seed: u64) -> usize {
    let mut deliveries = BTreeMap::new();
    for client in &harness.clients {
        let mut previous_index = None;
        for (time_ns, delivery) in &client.deliveries {
            let index =
                messages.iter().position(|message| message.sequence == delivery.sequence).unwrap();
            let age_ns = time_ns - messages[index].sent_ns;
            assert!(
                deliveries.insert(delivery.sequence, *time_ns).is_none(),
                "seed {seed}: duplicate"
            );
            assert!(previous_index.replace(index) < Some(index), "seed {seed}: reordering");
            assert_eq!(delivery.payload, messages[index].payload, "seed {seed}: corruption");
            assert!(
                age_ns <= delivery.age_ns && delivery.age_ns <= BOUND_MS * NS_PER_MS,
                "seed {seed}: late"
            );
        }
    }
    let delivery_times = messages.iter().filter_map(|message| deliveries.get(&message.sequence));
    assert!(delivery_times.is_sorted(), "seed {seed}: reordering across receivers");
    let check_message = |message: &&SentMessage| {
        let client = &harness.clients[message.client];
        let outcomes: Vec<_> = client
            .events
            .iter()
            .filter_map(|(time_ns, event)| match *event {
                EndpointEvent::Outcome { sequence, outcome, .. }
                    if sequence == message.sequence =>
                {
                    Some((*time_ns, outcome))
                }
                EndpointEvent::Rejected { sequence, .. } if sequence == message.sequence => {
                    Some((*time_ns, Outcome::NotDelivered))
                }
                _ => None,
            })
            .collect();
        let [(time_ns, outcome)] = outcomes[..] else {
            assert!(
                outcomes.is_empty() && client.resume_ns == u64::MAX,
                "seed {seed}: outcomes {outcomes:?}"
            );
            return false;
        };
        assert!(
            time_ns - message.sent_ns <= (BOUND_MS + 1_000) * NS_PER_MS,
            "seed {seed}: late outcome"
        );
        let wrong_outcome = if deliveries.contains_key(&message.sequence) {
            Outcome::NotDelivered
        } else {
            Outcome::Confirmed
        };
        assert_ne!(outcome, wrong_outcome, "seed {seed}");
        outcome == Outcome::Confirmed
    };
    messages.iter().filter(check_message).count()
}

/// `FLATWIRE_SEED_COUNT` sets the number of seeds.
#[test]
fn no_fault_causes_a_wrong_delivery_or_outcome() {
    let seed_count =
        std::env::var("FLATWIRE_SEED_COUNT").map_or(300, |count| count.parse().unwrap());
    let (mut sent_count, mut confirmed_count) = (0, 0);
    for seed in 0..seed_count {
        let grant = match seed % 4 {
            0 => build_single_homed_grant(),
            1 => build_dual_homed_grant(),
            2 => build_grant(
                "source",
                vec![(
                    "dual_sink",
                    vec![build_route(&[&[0, 2], &[0, 4, 2]]), build_route(&[&[0, 3]])],
                )],
            ),
            _ => build_grant(
                "dual_source",
                vec![("sink", vec![build_route(&[&[0, 2]]), build_route(&[&[1, 2]])])],
            ),
        };
        let mut harness = Harness::start_with_seed(grant, seed);
        // An egress passes on no copy while the receiver's session is new.
        if seed % 8 >= 4 {
            harness.copy_condition = Condition { delay_ms: 2, ..Condition::default() };
            harness.run_ms(900);
        }
        let messages = run_workload(&mut harness);
        sent_count += messages.len();
        confirmed_count += check_history(&harness, &messages, seed);
    }
    println!("{confirmed_count} of {sent_count} messages confirmed");
    assert!(confirmed_count > sent_count / 3, "the faults leave too little traffic to check");
}
