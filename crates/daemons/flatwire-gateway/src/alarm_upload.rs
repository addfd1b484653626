//! Leaves the gateway's alarms at its home relays.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use flatwire_management::ManagementClient;

use crate::alarm::Alarms;
use crate::alarm_list::{AlarmSubject, GatewayRun};
use crate::config::{Device, ServiceGroup};
use crate::silence::FIRST_MESSAGE_TIMEOUT;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);
/// Covers the opening of a socket, and the checks that follow a sender's deadline.
const DETECTION_MARGIN: Duration = Duration::from_secs(4);

/// Describes the services of `groups` and their flows to the alarm list.
pub(crate) fn collect_subjects(groups: &[ServiceGroup]) -> HashMap<String, AlarmSubject> {
    let mut subjects = HashMap::<String, AlarmSubject>::new();
    for (group, service) in
        groups.iter().flat_map(|group| group.services.iter().map(move |service| (group, service)))
    {
        let max_time = match &service.device {
            Device::Goose { filter, .. } => filter.max_time,
            Device::Multicast(group) => {
                group.max_time_ms.map(|time_ms| Duration::from_millis(time_ms.into()))
            }
            _ => None,
        };
        let detection_duration =
            FIRST_MESSAGE_TIMEOUT.max(2 * max_time.unwrap_or_default()) + DETECTION_MARGIN;
        let subject = AlarmSubject { carries_trips: service.carries_trips, detection_duration };
        subjects.entry(group.name.clone()).or_insert(subject).carries_trips |=
            subject.carries_trips;
        subjects.insert(service.name.clone(), subject);
    }
    subjects
}

/// Keeps the list at `home` current, also while it is empty. Never returns.
pub(crate) async fn store_alarms(home: ManagementClient, run: GatewayRun, alarms: Arc<Alarms>) {
    let (mut stored_digest, mut store_time) = (None, Instant::now());
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        let list = alarms.list_alarms(&run);
        let digest = Some(list.compute_digest());
        if digest != stored_digest || store_time.elapsed() >= REPEAT_INTERVAL {
            // The repetition makes up for a failure. A relay of release 0.10.0 refuses each.
            let _ = home.store_alarms(list).await;
            (stored_digest, store_time) = (digest, Instant::now());
        }
    }
}
