//! Trips that cross the alarms' ingress, links and egresses during each burst.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use flatwire_client::{Client, FlowClass, FlowOptions, FlowSender};
use flatwire_lab::Cluster;
use flatwire_sys::thread::set_affinity;

use crate::api::network::{ALARM_RECEIVER, TRIP_RECEIVER};
use crate::api::receiver::Receiver;
use crate::api::{BurstReport, PAYLOAD};

const TRIPS_PER_BURST: u32 = 40;
const TRIP_INTERVAL: Duration = Duration::from_millis(1);

/// One trip flow to both receivers.
pub(crate) struct TripProbe {
    flow: FlowSender,
    receiver: Receiver,
    cores: Vec<usize>,
    /// By sequence number.
    send_times: HashMap<u64, Instant>,
}

impl TripProbe {
    pub(crate) async fn open(
        cluster: &Cluster,
        sender: &Client,
        cores: &[usize],
    ) -> anyhow::Result<Self> {
        let receiver = Receiver::start(cluster, TRIP_RECEIVER.into(), 2, cores).await?;
        let options = FlowOptions {
            burst_messages: TRIPS_PER_BURST,
            peak_messages_per_second: 1.0 / TRIP_INTERVAL.as_secs_f64(),
            ..FlowOptions::new(FlowClass::Trip, [ALARM_RECEIVER, TRIP_RECEIVER])
        };
        Ok(Self {
            flow: sender.open_flow("trip", options).await?,
            receiver,
            cores: cores.to_vec(),
            send_times: HashMap::new(),
        })
    }

    /// Sends one burst's trips from `start` on, and waits for their outcomes.
    pub(crate) async fn send_trips(&mut self, start: Instant) -> anyhow::Result<()> {
        let flow = self.flow.clone();
        let send_trip = move |index| {
            let due_time: Instant = start + TRIP_INTERVAL * index;
            std::thread::sleep(due_time.saturating_duration_since(Instant::now()));
            anyhow::Ok((Instant::now(), flow.send_tracked(PAYLOAD)?))
        };
        let cores = self.cores.clone();
        let trips = tokio::task::spawn_blocking(move || {
            set_affinity(&cores)?;
            (0..TRIPS_PER_BURST).map(send_trip).collect()
        });
        let trips: anyhow::Result<Vec<_>> = trips.await?;
        for (send_time, trip) in trips? {
            self.send_times.insert(trip.sequence, send_time);
            trip.await.ok();
        }
        Ok(())
    }

    /// Reports the trips to `alarm_receiver`, and those to the other receiver.
    pub(crate) fn create_reports(&self, alarm_receiver: &Receiver) -> [BurstReport; 2] {
        [alarm_receiver, &self.receiver].map(|receiver| {
            let latencies = receiver
                .trip_times
                .try_iter()
                .map(|(sequence, time)| time - self.send_times[&sequence]);
            BurstReport::new(
                self.send_times.len(),
                latencies.map(|latency| latency.as_nanos() as u64).collect(),
            )
        })
    }
}
