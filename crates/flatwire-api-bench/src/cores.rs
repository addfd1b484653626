//! The cores of the benchmark's applications, which stand for separate machines.

use flatwire_lab::CorePlan;

use crate::network::SUBSTATION_COUNT;

pub(crate) struct Cores {
    pub devices: Vec<usize>,
    pub alarm_receiver: Vec<usize>,
    /// For the sender of the trips and the receivers that get no alarm.
    pub trips: Vec<usize>,
}

impl Cores {
    /// Divides the cores that no relay has to itself. On a small host the applications share them.
    pub fn new(plan: &CorePlan) -> Self {
        match &plan.shared_cores[plan.event_loop_cores.len()..] {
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
}
