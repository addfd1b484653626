//! Fills relays to their admission limit, and has every flow send its full burst at one instant.

mod cases;

use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use flatwire_audit::Quantiles;
use flatwire_client::{Bytes, Client, FlowClass, FlowSender, OperationError, Outcome, Refusal};
use flatwire_lab::Cluster;
use flatwire_model::{NodeId, RelayId};
use futures_util::future::{join_all, try_join_all};
use serde::Serialize;
use tokio::time::sleep_until;

pub use self::cases::Case;
use self::cases::{FlowGroup, Load, format_receiver};
use crate::api::cores::Cores;
use crate::api::network::format_device;
use crate::api::receiver::Receiver;
use crate::api::{BURST_INTERVAL, open_flow};

/// The flows that are requested together. Endpoints connect just before their first flow.
const OPEN_BATCH_SIZE: usize = 32;

/// The result of one [`Case`].
#[derive(Debug, Serialize)]
pub struct LimitReport {
    /// The case that was run.
    pub case: Case,
    /// What the network states for every relay.
    pub speed_percent: u16,
    /// The relay that refused the next flow.
    pub limiting_relay: String,
    /// The flows that were admitted.
    pub flow_count: usize,
    /// The messages of one burst.
    pub burst_message_count: usize,
    /// The time from the instant at which a burst was due to its last delivery.
    pub burst_duration: Quantiles,
    /// Over all bursts: the messages that were not delivered within their bound of that instant, or
    /// not confirmed.
    pub missed_count: usize,
    /// The CPU time of the first ingress's event loop for a burst and its receipts.
    pub ingress_cpu_time: Quantiles,
    /// The processor time of the egress relay for one burst.
    pub egress_cpu_time: Quantiles,
}

#[derive(Default)]
struct Endpoints {
    senders: Vec<Client>,
    receivers: Vec<Receiver>,
    /// Each flow with its contract, in the order of admission.
    flows: Vec<(FlowSender, FlowGroup)>,
    /// The index in `senders` of each of `flows`.
    sender_indices: Vec<usize>,
}

impl Endpoints {
    /// Connects the endpoints of the first `flow_count` flows.
    async fn connect_endpoints(
        &mut self,
        cluster: &Cluster,
        cores: &Cores,
        load: &Load,
        flow_count: usize,
    ) -> anyhow::Result<()> {
        for index in self.senders.len()..flow_count.min(load.sender_count) {
            self.senders.push(cluster.connect_sender(&format_device(index)).await?);
        }
        for index in self.receivers.len()..flow_count.min(load.receiver_count) {
            let cores = if index == 0 { &cores.alarm_receiver } else { &cores.devices };
            self.receivers.push(Receiver::start(cluster, format_receiver(index), 1, cores).await?);
        }
        Ok(())
    }

    /// Opens flows until one is refused. Returns the relay that the refusal names.
    async fn fill_relays(
        &mut self,
        cluster: &Cluster,
        cores: &Cores,
        load: &Load,
    ) -> anyhow::Result<String> {
        let (mut limiting_relay, mut request_count) = (None, 0);
        for group in &load.groups {
            let end_count = group.max_flow_count.saturating_add(request_count);
            while limiting_relay.is_none() && request_count < end_count {
                let indices = request_count..end_count.min(request_count + OPEN_BATCH_SIZE);
                request_count = indices.end;
                self.connect_endpoints(cluster, cores, load, request_count).await?;
                let opens = indices.clone().map(async |index| {
                    let options =
                        group.create_options(&format_receiver(index % load.receiver_count));
                    let sender = &self.senders[index % load.sender_count];
                    open_flow(sender, &format!("flow-{index}"), options).await
                });
                for (index, result) in indices.zip(join_all(opens).await) {
                    match result {
                        Ok(flow) => {
                            self.flows.push((flow, *group));
                            self.sender_indices.push(index % load.sender_count);
                        }
                        Err(OperationError::Refused(Refusal::RelayCapacity { relay })) => {
                            limiting_relay = Some(relay)
                        }
                        Err(error) => bail!("flow {index} failed before a relay was full: {error}"),
                    }
                }
            }
        }
        limiting_relay.context("no relay refused a flow")
    }

    /// Sends every flow's burst at `start`. Returns the number of confirmed messages.
    async fn send_bursts(&self, start: Instant) -> anyhow::Result<usize> {
        let mut messages_by_sender = vec![Vec::new(); self.senders.len()];
        for ((flow, group), &index) in self.flows.iter().zip(&self.sender_indices) {
            let payload = Bytes::from(vec![0; group.message_bytes as usize]);
            messages_by_sender[index].push((flow.clone(), payload, group.burst_messages as usize));
        }
        let tasks = messages_by_sender.into_iter().map(|messages| {
            tokio::spawn(async move {
                sleep_until(start.into()).await;
                let pending = messages.iter().flat_map(|(flow, payload, count)| {
                    (0..*count).flat_map(|_| flow.send_tracked(payload.clone()))
                });
                let outcomes = join_all(Vec::from_iter(pending)).await.into_iter().flatten();
                // Dropping the senders here would compete with the burst.
                (outcomes.filter(|outcome| *outcome == [Outcome::Confirmed]).count(), messages)
            })
        });
        Ok(try_join_all(tasks).await?.iter().map(|(count, _)| count).sum())
    }

    /// Returns the latency and the bound of each delivery since the last call.
    fn take_deliveries(&self, load: &Load, start: Instant) -> Vec<(u64, Duration)> {
        let mut deliveries = Vec::new();
        for (receiver, group) in self
            .receivers
            .iter()
            .flat_map(|receiver| load.groups.iter().map(move |group| (receiver, group)))
        {
            let latencies_ns = match group.class {
                FlowClass::Trip => receiver.take_trip_latencies_ns(start),
                _ => receiver.take_latencies_ns(start),
            };
            deliveries.extend(latencies_ns.into_iter().map(|latency| (latency, group.deadline)));
        }
        deliveries
    }
}

/// Returns the CPU time of the main thread of the relay at `index`, which runs its event loop.
fn read_event_loop_ns(cluster: &Cluster, index: usize) -> anyhow::Result<u64> {
    let pid = cluster.get_pid(NodeId::Relay(RelayId::from_index(index)));
    let text =
        std::fs::read_to_string(format!("/proc/{}/schedstat", pid.context("a relay exited")?))?;
    Ok(text.split(' ').next().unwrap_or_default().parse()?)
}

pub(crate) async fn measure_limit(
    cluster: Cluster,
    cores: &Cores,
    case: Case,
    burst_count: usize,
) -> anyhow::Result<LimitReport> {
    let (load, mut endpoints) = (case.create_load(), Endpoints::default());
    let limiting_relay = endpoints.fill_relays(&cluster, cores, &load).await?;
    let burst_message_count =
        endpoints.flows.iter().map(|(_, group)| group.burst_messages as usize).sum();
    let (mut durations_ns, mut cpu_times_ns, mut missed_count) = (Vec::new(), [vec![], vec![]], 0);
    for _ in 0..burst_count {
        let start = Instant::now() + BURST_INTERVAL;
        let read_start_times = async {
            sleep_until((start - BURST_INTERVAL / 50).into()).await;
            anyhow::Ok([read_event_loop_ns(&cluster, 0)?, read_event_loop_ns(&cluster, 1)?])
        };
        let (confirmed_count, start_times_ns) =
            tokio::try_join!(endpoints.send_bursts(start), read_start_times)?;
        for (index, times_ns) in cpu_times_ns.iter_mut().enumerate() {
            times_ns.push(read_event_loop_ns(&cluster, index)? - start_times_ns[index]);
        }
        let deliveries = endpoints.take_deliveries(&load, start);
        let on_time = deliveries.iter().filter(|(ns, bound)| Duration::from_nanos(*ns) <= *bound);
        missed_count += burst_message_count - on_time.count().min(confirmed_count);
        durations_ns.extend(deliveries.iter().map(|(latency_ns, _)| *latency_ns).max());
    }
    cluster.check_processes()?;
    let [egress_cpu_time, ingress_cpu_time] = cpu_times_ns.map(Quantiles::from_iter);
    Ok(LimitReport {
        case,
        speed_percent: cluster.get_network().relays[0].speed_percent,
        limiting_relay,
        flow_count: endpoints.flows.len(),
        burst_message_count,
        burst_duration: durations_ns.into_iter().collect(),
        missed_count,
        ingress_cpu_time,
        egress_cpu_time,
    })
}
