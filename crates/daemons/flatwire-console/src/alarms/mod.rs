//! The alarms of the whole network, each raised once and cleared once, and their way to syslog and SNMP receivers.
//!
//! An alarm is cleared only on fresh evidence. While its subject is out of reach, it stays as it is.

mod conditions;
mod config;
mod datagrams;
mod gateways;
mod snmp;
mod syslog;
#[cfg(test)]
mod tests;
mod tracker;

use std::convert::Infallible;
use std::path::Path;
use std::time::Duration;

use jiff::Timestamp;
use serde::Serialize;
use tokio::sync::broadcast::error::RecvError;
use tokio::sync::broadcast::{self, Receiver};
use tokio::task::JoinSet;

use self::config::AlarmConfig;
use self::tracker::Tracker;
use crate::store::SharedStore;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// Most notifications that wait for one receiver. Past that, it gets `alarms_lost` in place of the oldest.
const QUEUE_CAPACITY: usize = 16_384;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The values are those of the MIB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub(crate) enum Severity {
    Critical = 1,
    Warning = 2,
}

/// A fault, from its detection until its end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Alarm {
    /// Pairs the two notifications. It counts from the start of the console.
    pub id: u32,
    pub time: Timestamp,
    pub severity: Severity,
    pub kind: String,
    /// An endpoint, relay, link or planner.
    pub source: String,
    /// A circuit, service or resource of `source`, or empty.
    pub subject: String,
    pub detail: String,
}

/// The values are those of the MIB.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display)]
#[strum(serialize_all = "snake_case")]
enum Action {
    Raised = 1,
    Cleared = 2,
    /// Has no clear.
    Event = 3,
}

type Notification = (Action, Alarm);

fn create_event(kind: &str, source: &str, detail: String) -> Notification {
    let (source, subject, time) = (source.into(), String::new(), Timestamp::now());
    (
        Action::Event,
        Alarm {
            id: 0,
            time,
            severity: Severity::Warning,
            kind: kind.into(),
            source,
            subject,
            detail,
        },
    )
}

/// The queue of one receiver.
struct Queue(Receiver<Notification>);

impl Queue {
    async fn take_next(&mut self) -> Notification {
        match self.0.recv().await {
            Ok(notification) => notification,
            Err(RecvError::Lagged(count)) => create_event(
                "alarms_lost",
                "console",
                format!("{count} notifications did not fit the queue"),
            ),
            Err(RecvError::Closed) => std::future::pending().await,
        }
    }
}

/// Logs the first of consecutive failures, and waits for the next attempt.
async fn wait_for_retry(attempt_index: u64, address: &str, error: impl std::fmt::Display) {
    if attempt_index == 0 {
        tracing::warn!("cannot send alarms to {address}; retrying: {error:#}");
    }
    tokio::time::sleep(RETRY_INTERVAL).await;
}

pub(crate) struct AlarmService {
    notifications: broadcast::Sender<Notification>,
    /// Dropping it ends the senders.
    _senders: JoinSet<Infallible>,
}

impl AlarmService {
    /// Starts a sender for each receiver in `alarm_file`.
    pub(crate) fn start(alarm_file: Option<&Path>) -> anyhow::Result<Self> {
        let config = alarm_file.map(AlarmConfig::read).transpose()?.unwrap_or_default();
        let (notifications, mut senders) = (broadcast::Sender::new(QUEUE_CAPACITY), JoinSet::new());
        for receiver in config.syslog {
            senders.spawn(syslog::send_notifications(receiver, Queue(notifications.subscribe())));
        }
        if let Some(snmp) = config.snmp {
            for sender in snmp::create_senders(snmp)? {
                senders.spawn(sender.send_notifications(Queue(notifications.subscribe())));
            }
        }
        Ok(Self { notifications, _senders: senders })
    }

    pub(crate) async fn follow_store(&self, store: &SharedStore) -> Infallible {
        let detail = "its earlier alarms are void; those that still hold follow".into();
        let _ = self.notifications.send(create_event("console_started", "console", detail));
        let mut tracker = Tracker::new();
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let notifications = tracker.update_alarms(&store.read());
            if !notifications.is_empty() {
                store.write().alarms = tracker.list_alarms();
            }
            for notification in notifications {
                let _ = self.notifications.send(notification);
            }
        }
    }
}
