//! Sends the manifest's bulk transfers, and counts what arrives.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::Context;
use flatwire_client::{Bytes, RelayAddress, RelayChannel};
use flatwire_flow::api::{ClientRequest, PROTOCOL_VERSION, Priority, RelayEvent};
use flatwire_model::{EndpointId, NS_PER_MS, NS_PER_S};
use flatwire_scenario::{Scenario, Transfer};
use serde::Serialize;

use crate::clock::{read_clock_ns, sleep_until};
use crate::load::LoadOptions;
use crate::threads::ThreadGroup;

/// An IP packet of 1,500 bytes, with a gateway's header.
const PACKET: Bytes = Bytes::from_static(&[0; 1_505]);
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// The bytes of this host's endpoints.
#[derive(Default, Serialize)]
pub(crate) struct TransferCounts {
    offered_bytes: AtomicU64,
    delivered_bytes: AtomicU64,
}

/// One endpoint at one of its homes, with its transfers and their destinations.
struct Attachment {
    endpoint: String,
    address: RelayAddress,
    transfers: Vec<(Transfer, String)>,
}

pub(crate) struct TransferDriver {
    counts: Arc<TransferCounts>,
    threads: ThreadGroup<()>,
}

impl TransferDriver {
    /// Starts a thread, if a local endpoint has a transfer. The scenario's time 0 is at `start_ns`.
    pub(crate) fn start(
        scenario: &Scenario,
        options: &LoadOptions,
        start_ns: u64,
    ) -> anyhow::Result<Self> {
        let (network, mut endpoints) = (&scenario.network, BTreeMap::<EndpointId, Vec<_>>::new());
        for transfer in &scenario.manifest.transfers {
            let flow = scenario.flows.iter().find(|flow| flow.name == transfer.flow);
            let spec = &flow
                .with_context(|| format!("a transfer names the unknown flow {:?}", transfer.flow))?
                .spec;
            let destination = network.get_endpoint(spec.destinations[0]).name.clone();
            endpoints.entry(spec.source).or_default().push((transfer.clone(), destination));
            endpoints.entry(spec.destinations[0]).or_default();
        }
        endpoints.retain(|endpoint, _| options.is_local_endpoint[endpoint.to_index()]);
        let attachments = Vec::from_iter(endpoints.iter().flat_map(|(&id, transfers)| {
            network.get_endpoint(id).home_relays.iter().map(move |relay| Attachment {
                endpoint: network.get_endpoint(id).name.clone(),
                address: options.relay_addresses[relay.to_index()].clone(),
                transfers: transfers.clone(),
            })
        }));
        let mut driver = Self { counts: Arc::default(), threads: ThreadGroup::new() };
        if !attachments.is_empty() {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            for attachment in attachments {
                runtime.spawn(attachment.exchange_packets(start_ns, driver.counts.clone()));
            }
            driver.threads.spawn_thread("transfers", move |stop_flag| {
                while !stop_flag.is_set() {
                    runtime.block_on(async { tokio::time::sleep(STOP_CHECK_INTERVAL).await });
                }
            })?;
        }
        Ok(driver)
    }

    pub(crate) fn finish(self) -> Arc<TransferCounts> {
        self.counts
    }
}

impl Attachment {
    /// Returns when the stream has ended. The counts then show that.
    async fn exchange_packets(self, start_ns: u64, counts: Arc<TransferCounts>) -> Option<()> {
        let (requests, mut events) =
            RelayChannel::new(self.address).ok()?.open_stream().await.ok()?;
        let attach = ClientRequest::Attach {
            protocol_version: PROTOCOL_VERSION,
            endpoint: self.endpoint,
            client_ns: 0,
            confirms_pauses: false,
            is_gateway: false,
        };
        requests.send_item(attach, Priority::Normal).ok()?;
        requests.send_item(ClientRequest::SubscribeBulk, Priority::Normal).ok()?;
        let requests = Arc::new(requests);
        for (transfer, destination) in self.transfers {
            let (requests, counts) = (requests.clone(), counts.clone());
            tokio::spawn(async move {
                for time_ns in iter_send_times_ns(&transfer, start_ns) {
                    if time_ns > read_clock_ns() + NS_PER_MS {
                        sleep_until(time_ns).await;
                    }
                    let (flow_name, destination) = (transfer.flow.clone(), destination.clone());
                    let request =
                        ClientRequest::SendBulk { flow_name, destination, payload: PACKET };
                    requests.send_item(request, Priority::Bulk).ok()?;
                    counts.offered_bytes.fetch_add(PACKET.len() as u64, Ordering::Relaxed);
                }
                Some(())
            });
        }
        loop {
            for event in events.receive_batch().await.ok()? {
                if let RelayEvent::DeliverBulk { payload, .. } = event {
                    counts.delivered_bytes.fetch_add(payload.len() as u64, Ordering::Relaxed);
                }
            }
        }
    }
}

fn iter_send_times_ns(transfer: &Transfer, start_ns: u64) -> impl Iterator<Item = u64> {
    let step_ns = PACKET.len() as u64 * NS_PER_S / u64::from(transfer.bytes_per_second.max(1));
    transfer.intervals_s.iter().flat_map(move |interval_s| {
        let [from_ns, to_ns] = interval_s.map(|time_s| start_ns + (time_s * 1e9) as u64);
        (from_ns..to_ns).step_by(step_ns as usize)
    })
}
