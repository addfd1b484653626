//! The alarms that a gateway leaves at its home relays for the consoles.
//!
//! It sends its whole list, not the changes, so a restart of any of the three loses nothing that still holds.
//! A list may be cut, so the absence of an alarm means nothing. The [`RunSummary`] states which have ended.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use flatwire_flow::alarm::{AlarmPriority, RunSummary, WARNING_KINDS};
use flatwire_model::since_5;
use serde::{Deserialize, Serialize};

/// Most alarms in the list of one gateway, and in the lists of one relay together.
pub const MAX_GATEWAY_ALARM_COUNT: usize = 256;
/// The limit of each text of a [`GatewayAlarm`].
pub const MAX_ALARM_TEXT_BYTES: usize = 255;

/// An alarm that holds, or has ended within the last minutes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayAlarm {
    /// Identifies this occurrence among those of one run of the gateway. They are consecutive from 1.
    pub id: u64,
    /// Such as `lan_down`.
    pub kind: String,
    /// A service or flow, or empty for the gateway as a whole.
    pub service: String,
    /// The address of a device, or the endpoint of a peer.
    pub device: String,
    /// The cause.
    pub detail: String,
    /// The time since it was raised.
    pub age_ms: u64,
    /// Whether it still holds. An occurrence never becomes active again.
    pub is_active: bool,
    /// Whether it reports a lost message of a service that carries trips.
    #[serde(
        default,
        skip_serializing_if = "since_5::is_omitted",
        deserialize_with = "since_5::deserialize"
    )]
    pub is_failed_trip: bool,
}

impl GatewayAlarm {
    /// Returns its position in the order in which a list is cut.
    pub fn get_priority(&self) -> AlarmPriority {
        AlarmPriority::new(&self.kind, self.is_failed_trip, self.is_active)
    }

    /// Returns whether its kind is less than critical.
    pub fn is_warning(&self) -> bool {
        WARNING_KINDS.contains(&&*self.kind)
    }
}

/// The alarms of one run of a gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayAlarms {
    /// Its endpoint, which a redundant pair shares.
    pub endpoint: String,
    /// Random.
    pub run_id: u64,
    /// At most [`MAX_GATEWAY_ALARM_COUNT`]. Within each [`AlarmPriority`], the latest is first.
    pub alarms: Vec<GatewayAlarm>,
    /// `None` if the gateway or a relay on the way runs release 0.13.0 or an earlier one.
    #[serde(
        default,
        skip_serializing_if = "since_5::is_omitted",
        deserialize_with = "since_5::deserialize"
    )]
    pub summary: Option<RunSummary>,
}

impl GatewayAlarms {
    /// Returns a value that changes with the list, except for its ages.
    pub fn compute_digest(&self) -> u64 {
        let states = Vec::from_iter(self.alarms.iter().map(|alarm| (alarm.id, alarm.is_active)));
        let summary = (self.summary.as_ref())
            .map(|summary| (summary.last_id, &summary.active_ids, summary.is_settled));
        BuildHasherDefault::<DefaultHasher>::new().hash_one((self.run_id, states, summary))
    }
}

#[cfg(test)]
mod tests {
    use flatwire_control::messages::{decode, encode};
    use flatwire_model::ClusterVersion;

    use super::*;

    #[test]
    fn list_of_an_earlier_release_has_no_summary_and_keeps_its_encoding() {
        let json = r#"{"endpoint": "a", "run_id": 7, "alarms": [
            {"id": 1, "kind": "k", "service": "", "device": "", "detail": "", "age_ms": 2, "is_active": true}]}"#;
        let earlier: GatewayAlarms = serde_json::from_str(json).unwrap();
        let (active_ids, partner) = (vec![1..=1], Some(([192, 0, 2, 1], 7).into()));
        let summary =
            Some(RunSummary { last_id: 1, active_ids, age_ms: 3, is_settled: true, partner });
        let mut list = GatewayAlarms { summary, ..earlier.clone() };
        list.alarms[0].is_failed_trip = true;
        let bytes = ClusterVersion::V4.with_encoding(|| encode(&list));
        assert_eq!(bytes, [1, b'a', 7, 1, 1, 1, b'k', 0, 0, 0, 2, 1]);
        assert_eq!(ClusterVersion::V4.with_encoding(|| decode(&bytes)), Some(earlier));
        assert_eq!(decode(&encode(&list)), Some(list));
    }
}
