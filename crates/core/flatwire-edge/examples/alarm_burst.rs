//! Measures the CPU time per message of each stage when 12,000 flows send one alarm at once, and
//! the same for trips, each of which also has a spare copy.
#![expect(clippy::disallowed_methods, reason = "the benchmark times the state machine")]

use std::sync::Arc;
use std::time::Instant;

use flatwire_control::messages::Instruction;
use flatwire_control::{EdgeInput, KeyEvent, PeerBody};
use flatwire_edge::{ConnectionId, Edge, EdgeOutput};
use flatwire_flow::{Bytes, EndpointConfig, EndpointCore, EndpointEvent, EndpointOutput, Outcome};
use flatwire_model::{FlowClass, FlowId, Grant, NS_PER_MS, NS_PER_S, OutboundRecord, RelayId};

#[allow(dead_code, reason = "shared with the tests")]
#[path = "../tests/delivery/harness/topology.rs"]
mod topology;

const FLOW_COUNT: u64 = 12_000;
const BURST_COUNT: u64 = 20;
const RELAYS: [RelayId; 2] = [RelayId(0), RelayId(2)];

/// A client with its home relay.
struct Side {
    core: EndpointCore,
    edge: Edge,
    network_outputs: Vec<EdgeOutput>,
}

impl Side {
    fn new(relay: RelayId, class: FlowClass, config: EndpointConfig, key: KeyEvent) -> Self {
        let mut edge = Edge::new(0, relay, Arc::new(topology::build_network()));
        let mut template = topology::build_single_homed_grant();
        template.spec.class = class;
        for index in 0..FLOW_COUNT {
            let grant = Arc::new(Grant {
                flow: FlowId(index),
                name: index.to_string(),
                ..template.clone()
            });
            edge.handle_control(
                0,
                EdgeInput::Instruction(Instruction::Install { grant, is_ingress_enabled: true }),
            );
        }
        edge.handle_control(0, EdgeInput::Registered { incarnation: 1 });
        edge.handle_control(0, EdgeInput::Key(key));
        // The flows requested the key when they were installed.
        while edge.poll_output().is_some() {}
        let mut core = EndpointCore::new(NS_PER_S, config, [0; 32]);
        core.handle_connected(NS_PER_S, 0);
        Self { core, edge, network_outputs: Vec::new() }
    }

    /// Processes the `peer`'s outputs, and runs client and relay until neither has work.
    fn run_until_idle(&mut self, now_ns: u64, peer: &mut Self) {
        for output in peer.network_outputs.drain(..) {
            match output {
                EdgeOutput::Record(
                    OutboundRecord::Guaranteed { origin_ns, body, .. }
                    | OutboundRecord::Copy { origin_ns, body, .. },
                ) => self.edge.handle_record(
                    now_ns,
                    origin_ns,
                    flatwire_model::AgeExcess::NONE,
                    &body,
                ),
                EdgeOutput::PeerMessage { body: PeerBody::Message(body), .. } => self
                    .edge
                    .handle_control(now_ns, EdgeInput::PeerMessage { peer: RELAYS[1], body }),
                output => panic!("unexpected output {output:?}"),
            }
        }
        self.core.handle_timeout(now_ns);
        self.edge.handle_timeout(now_ns);
        let mut has_work = true;
        while std::mem::take(&mut has_work) {
            while self.core.take_delivery(now_ns).is_some() {}
            while let Some(EndpointOutput::Request { request, .. }) = self.core.poll_output() {
                self.edge.handle_request(now_ns, ConnectionId(0), request);
            }
            while let Some(output) = self.edge.poll_output() {
                has_work = true;
                match output {
                    EdgeOutput::Event { event, .. } => {
                        self.core.handle_relay_event(now_ns, 0, event)
                    }
                    output => self.network_outputs.push(output),
                }
            }
        }
    }
}

fn measure_ns(work: impl FnOnce()) -> u64 {
    let start = Instant::now();
    work();
    start.elapsed().as_nanos() as u64
}

fn main() {
    [FlowClass::Alarm, FlowClass::Trip].into_iter().for_each(measure_bursts);
}

fn measure_bursts(class: FlowClass) {
    let (key_id, key) = (0, [1; 32]);
    let mut source = Side::new(
        RELAYS[0],
        class,
        EndpointConfig::new("source", 1, false),
        KeyEvent::SendKeySelected { peer: RELAYS[1], key_id, key },
    );
    let mut sink = Side::new(
        RELAYS[1],
        class,
        EndpointConfig::new("sink", 1, true),
        KeyEvent::ReceiveKeyAdded { peer: RELAYS[0], key_id, key },
    );
    for index in 0..FLOW_COUNT {
        source.core.attach_flow(NS_PER_S, index.to_string());
    }
    source.run_until_idle(NS_PER_S, &mut sink);
    sink.run_until_idle(NS_PER_S, &mut source);
    let mut totals_ns = [0; 3];
    for now_ns in (0..BURST_COUNT).map(|index| (index + 2) * NS_PER_S) {
        totals_ns[0] += measure_ns(|| {
            for flow in (0..FLOW_COUNT).map(FlowId) {
                source
                    .core
                    .send(now_ns, flow, Bytes::from_static(&[0; 140]))
                    .expect("the message conforms");
            }
            source.run_until_idle(now_ns, &mut sink);
        });
        let receipt_ns = now_ns + 10 * NS_PER_MS;
        totals_ns[1] += measure_ns(|| {
            sink.run_until_idle(now_ns, &mut source);
            sink.run_until_idle(receipt_ns, &mut source);
        });
        totals_ns[2] += measure_ns(|| source.run_until_idle(receipt_ns, &mut sink));
        let events = std::iter::from_fn(|| source.core.poll_event());
        let confirmed = events.filter(|event| {
            matches!(event, EndpointEvent::Outcome { outcome: Outcome::Confirmed, .. })
        });
        assert_eq!(confirmed.count() as u64, FLOW_COUNT);
    }
    let message_count = BURST_COUNT * FLOW_COUNT;
    let [send_ns, deliver_ns, confirm_ns] = totals_ns.map(|total_ns| total_ns / message_count);
    let receipt_bytes = sink.edge.get_status().counters.sent_receipt_bytes / message_count;
    println!(
        "per {class}: send {send_ns} ns, deliver {deliver_ns} ns, confirm {confirm_ns} ns, receipt {receipt_bytes} bytes"
    );
}
