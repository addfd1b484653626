//! The clients, and the long-lived flows between substations.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::ensure;
use flatwire_client::{Client, FlowClass, FlowId, FlowInfo, FlowOptions, OperationError, Refusal};
use flatwire_lab::Cluster;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::admission::network::{CONTENDED_ENDPOINT, SUBSTATION_COUNT, format_substation};
use crate::admission::samples::Sample;

const OVERLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// One client for each endpoint that opens flows.
#[derive(Clone)]
pub(crate) struct Clients {
    substations: Vec<Client>,
    pub contended: Client,
}

impl Clients {
    /// Connects the clients. Those of substations confirm every message that they receive.
    pub(crate) async fn connect(cluster: &Cluster) -> anyhow::Result<Self> {
        let mut substations = Vec::new();
        for index in 0..SUBSTATION_COUNT {
            let client = cluster.connect_receiver(&format_substation(index)).await?;
            substations.push(client.clone());
            tokio::spawn(async move { while client.receive().await.is_some() {} });
        }
        Ok(Self { substations, contended: cluster.connect_sender(CONTENDED_ENDPOINT).await? })
    }

    /// Returns the source and options of a protected flow. Indices cycle through all pairs.
    pub(crate) fn select_request(&self, index: usize) -> (Client, FlowOptions) {
        let offset = 1 + index / SUBSTATION_COUNT % (SUBSTATION_COUNT - 1);
        let options = FlowOptions {
            deadline: Duration::from_secs(1),
            max_message_bytes: 32,
            burst_messages: 1,
            peak_messages_per_second: 0.1,
            ..FlowOptions::new(FlowClass::Telemetry, [format_substation(index + offset)])
        };
        (self.substations[index % SUBSTATION_COUNT].clone(), options)
    }

    /// Opens a long-lived flow for each of `indices`, all at once.
    pub(crate) async fn open_flows(
        &self,
        indices: Range<usize>,
    ) -> anyhow::Result<(Vec<Sample>, Vec<Arc<FlowInfo>>)> {
        let concurrency = indices.len();
        let opens = stream::iter(indices).map(|index| {
            let (client, options) = self.select_request(index);
            tokio::spawn(async move {
                let start = Instant::now();
                let result = client.reserve_flow(&format!("live-{index}"), options).await;
                (Sample::new(&result, start.elapsed()), result.ok())
            })
        });
        let (samples, grants): (Vec<_>, Vec<_>) =
            opens.buffer_unordered(concurrency).try_collect().await?;
        Ok((samples, grants.into_iter().flatten().collect()))
    }

    /// Opens `flow_count` long-lived flows, and repeats the opens that are refused as overloaded.
    pub(crate) async fn fill_ledger(
        &self,
        flow_count: usize,
        concurrency: usize,
    ) -> anyhow::Result<Vec<Arc<FlowInfo>>> {
        let opens = stream::iter(0..flow_count).map(|index| {
            let (client, options) = self.select_request(index);
            tokio::spawn(async move {
                loop {
                    match client.reserve_flow(&format!("live-{index}"), options.clone()).await {
                        Err(OperationError::Refused(Refusal::Overloaded)) => {
                            tokio::time::sleep(OVERLOAD_RETRY_INTERVAL).await
                        }
                        result => return result,
                    }
                }
            })
        });
        opens.buffer_unordered(concurrency).map(|result| Ok(result??)).try_collect().await
    }

    /// Fails unless the ledger lists each of `grants` once, and no other flow.
    pub(crate) async fn check_ledger(&self, grants: &[Arc<FlowInfo>]) -> anyhow::Result<()> {
        let mut missing: BTreeSet<FlowId> = grants.iter().map(|grant| grant.flow).collect();
        ensure!(missing.len() == grants.len(), "two grants have the same flow identifier");
        for client in self.substations.iter().chain([&self.contended]) {
            for listed in client.list_flows().await? {
                ensure!(
                    missing.remove(&listed.flow),
                    "the ledger lists {:?}, which is not an open grant",
                    listed.name
                );
            }
        }
        ensure!(missing.is_empty(), "the ledger lacks {} granted flows", missing.len());
        Ok(())
    }
}
