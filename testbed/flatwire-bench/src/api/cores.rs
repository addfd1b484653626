//! The cores of the benchmark's applications, which stand for separate machines.

use std::sync::atomic::{AtomicUsize, Ordering};

use flatwire_lab::CorePlan;
use flatwire_sys::thread::set_affinity;
use tokio::runtime::{Builder, Runtime};

use crate::api::network::SUBSTATION_COUNT;

pub(crate) struct Cores {
    pub devices: Vec<usize>,
    pub alarm_receiver: Vec<usize>,
    /// For the sender of the trips and the receivers that get no alarm.
    pub trips: Vec<usize>,
}

impl Cores {
    /// Divides the cores that no relay has to itself. On a small host the applications share them.
    pub(crate) fn new(plan: &CorePlan) -> Self {
        match &plan.list_client_cores()[..] {
            [alarm_receiver, trips, devices @ ..] if devices.len() >= SUBSTATION_COUNT => Self {
                devices: devices.to_vec(),
                alarm_receiver: vec![*alarm_receiver],
                trips: vec![*trips],
            },
            cores => Self {
                devices: cores.to_vec(),
                alarm_receiver: cores.to_vec(),
                trips: cores.to_vec(),
            },
        }
    }

    /// Real devices share no processor, so they get one pinned thread for each substation.
    pub(crate) fn build_device_runtime(&self) -> std::io::Result<Runtime> {
        let (cores, thread_count) = (self.devices.clone(), AtomicUsize::new(0));
        let pin_thread = move || {
            let index = thread_count.fetch_add(1, Ordering::Relaxed);
            set_affinity(&[cores[index % cores.len()]]).ok();
        };
        Builder::new_multi_thread()
            .worker_threads(SUBSTATION_COUNT)
            .on_thread_start(pin_thread)
            .enable_all()
            .build()
    }
}
