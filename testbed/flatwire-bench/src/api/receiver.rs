//! A receiving application, on a thread and a runtime that it shares with no sender.

use std::path::PathBuf;
use std::sync::mpsc;
use std::time::Instant;

use flatwire_client::{Client, ConnectOptions, FlowClass};
use flatwire_lab::Cluster;
use flatwire_sys::thread::set_affinity;
use tokio::sync::oneshot;

/// Records the time at which the application takes each message. Dropping it ends the thread.
pub(crate) struct Receiver {
    pub client: Client,
    delivery_times: mpsc::Receiver<Instant>,
    /// The sequence number and delivery time of each trip.
    pub trip_times: mpsc::Receiver<(u64, Instant)>,
    _stop: oneshot::Sender<()>,
}

impl Receiver {
    pub(crate) async fn start(
        cluster: &Cluster,
        endpoint: String,
        home_count: usize,
        cores: &[usize],
    ) -> anyhow::Result<Self> {
        let sockets: Vec<_> = cluster
            .get_home_sockets(&endpoint)?
            .into_iter()
            .take(home_count)
            .map(PathBuf::from)
            .collect();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (time_sender, delivery_times) = mpsc::channel();
        let (trip_sender, trip_times) = mpsc::channel();
        let connected = runtime.spawn(async move {
            let options = ConnectOptions::new(&endpoint, sockets)?.enable_receiving();
            let client = Client::connect(options).await?;
            let receiver = client.clone();
            tokio::spawn(async move {
                while let Some(delivery) = receiver.receive().await {
                    if delivery.flow.class == FlowClass::Trip {
                        trip_sender.send((delivery.sequence, Instant::now())).ok();
                    } else {
                        time_sender.send(Instant::now()).ok();
                    }
                }
            });
            anyhow::Ok(client)
        });

        let cores = cores.to_vec();
        let (stop, stopped) = oneshot::channel();
        std::thread::Builder::new().name("receiver".into()).spawn(move || {
            set_affinity(&cores).ok();
            runtime.block_on(stopped)
        })?;
        Ok(Self { client: connected.await??, delivery_times, trip_times, _stop: stop })
    }

    /// Returns the time from `start` to each delivery of a trip since the last call.
    pub(crate) fn take_trip_latencies_ns(&self, start: Instant) -> Vec<u64> {
        self.trip_times.try_iter().map(|(_, time)| (time - start).as_nanos() as u64).collect()
    }

    /// Returns the time from `start` to each other delivery since the last call.
    pub(crate) fn take_latencies_ns(&self, start: Instant) -> Vec<u64> {
        self.delivery_times.try_iter().map(|time| (time - start).as_nanos() as u64).collect()
    }
}
