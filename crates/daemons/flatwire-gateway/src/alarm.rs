//! Alarms for the control room, since a device cannot be notified that its message failed.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fmt::Display;
use std::io::Write;
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use flatwire_management::GatewayAlarms;
use flatwire_model::ClusterVersion;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;
use tokio::sync::broadcast;

use crate::alarm_list::{AlarmList, AlarmSubject, GatewayRun};

/// Alarms that a new reader of the event stream gets first.
const HISTORY_CAPACITY: usize = 1_024;
/// Least time between two events of one kind, service and device, except for changes of state.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Most devices with an event of one kind and service in a `REPEAT_INTERVAL`.
const MAX_DEVICE_COUNT: usize = 32;

/// The kinds of `docs/gateway.md`.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    strum::Display,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
#[expect(missing_docs, reason = "the manual describes each kind")]
pub enum AlarmKind {
    MessageRejected,
    MessageThrottled,
    MessageFailed,
    MessageUnexpected,
    StreamReset,
    DeviceError,
    DeviceSilent,
    DeviceFound,
    LanDown,
    LanUp,
    RelayRefused,
    FlowUnavailable,
    FlowOutdated,
    FlowUndersized,
    FlowDegraded,
    FlowDown,
    FlowProtected,
    PeerLost,
    PeerFound,
    PartnerLost,
    PartnerFound,
    Active,
    Standby,
}

impl AlarmKind {
    fn is_notice(self) -> bool {
        matches!(
            self,
            Self::FlowProtected
                | Self::DeviceFound
                | Self::LanUp
                | Self::PeerFound
                | Self::PartnerFound
                | Self::Active
                | Self::Standby
        )
    }

    fn is_state_change(self) -> bool {
        self.is_notice()
            || matches!(
                self,
                Self::FlowDegraded
                    | Self::FlowDown
                    | Self::LanDown
                    | Self::PeerLost
                    | Self::PartnerLost
            )
    }
}

#[derive(Clone, Debug, Serialize)]
pub(crate) struct Alarm {
    unix_time_ms: u128,
    /// Empty for an alarm about the gateway as a whole.
    service: String,
    kind: AlarmKind,
    /// The device's address, or else the service's interface or address.
    device: String,
    detail: String,
    /// Occurrences of this kind for this service since the start, suppressed ones included.
    total_count: u64,
}

/// Writes `text` to standard error, which may block or fail, from another thread.
pub(crate) fn log_warning(text: String) {
    tokio::task::spawn_blocking(move || writeln!(std::io::stderr(), "{text}"));
}

type Labels<const COUNT: usize> = [(&'static str, String); COUNT];

#[derive(Default)]
struct History {
    alarms: VecDeque<Alarm>,
    list: AlarmList,
    /// The devices and times of the recent events, by service and kind.
    recent_events: BTreeMap<(String, AlarmKind), Vec<(String, Instant)>>,
}

/// The alarms and metrics of one gateway. Raising an alarm never blocks on a reader.
pub(crate) struct Alarms {
    history: Mutex<History>,
    channel: broadcast::Sender<Alarm>,
    alarm_counts: Family<Labels<2>, Counter>,
    message_counts: Family<Labels<2>, Counter>,
    flow_states: Family<Labels<1>, Gauge>,
    lan_states: Family<Labels<1>, Gauge>,
    health_states: Family<Labels<1>, Gauge>,
    table_version: Gauge,
    cluster_version: Gauge,
    is_active: Gauge,
}

impl Alarms {
    pub(crate) fn new() -> Arc<Self> {
        let (
            history,
            alarm_counts,
            message_counts,
            flow_states,
            lan_states,
            health_states,
            is_active,
        ) = Default::default();
        let channel = broadcast::Sender::new(HISTORY_CAPACITY);
        Arc::new(Self {
            history,
            channel,
            alarm_counts,
            message_counts,
            flow_states,
            lan_states,
            health_states,
            table_version: Gauge::default(),
            cluster_version: Gauge::default(),
            is_active,
        })
    }

    /// Raises an alarm about the gateway as a whole.
    pub(crate) fn raise(&self, kind: AlarmKind, detail: impl Display) {
        self.raise_for_device("", kind, "", detail);
    }

    pub(crate) fn raise_for_device(
        &self,
        service: &str,
        kind: AlarmKind,
        device: impl Display,
        detail: impl Display,
    ) {
        self.raise_with_count(service, kind, 1, device, detail);
    }

    /// Raises one alarm for `count` occurrences.
    pub(crate) fn raise_with_count(
        &self,
        service: &str,
        kind: AlarmKind,
        count: u64,
        device: impl Display,
        detail: impl Display,
    ) {
        let (total_count, device) = (self.update_metrics(service, kind, count), device.to_string());
        let mut history = self.history.lock().expect("no holder of the lock panics");
        if !kind.is_state_change() {
            let events = history.recent_events.entry((service.to_owned(), kind)).or_default();
            let now = Instant::now();
            events.retain(|(_, time)| now - *time < REPEAT_INTERVAL);
            if events.len() >= MAX_DEVICE_COUNT || events.iter().any(|(other, _)| *other == device)
            {
                return;
            }
            events.push((device.clone(), now));
        }
        let unix_time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let alarm = Alarm {
            unix_time_ms,
            service: service.to_owned(),
            kind,
            device,
            detail: format!("{detail:#}"),
            total_count,
        };
        history.list.add_alarm(Instant::now(), service, kind, &alarm.device, &alarm.detail);
        if history.alarms.len() == HISTORY_CAPACITY {
            history.alarms.pop_front();
        }
        history.alarms.push_back(alarm.clone());
        let _ = self.channel.send(alarm);
    }

    pub(crate) fn list_alarms(&self, run: &GatewayRun) -> GatewayAlarms {
        let mut history = self.history.lock().expect("no holder of the lock panics");
        history.list.list_alarms(Instant::now(), run)
    }

    pub(crate) fn set_subjects(&self, subjects: HashMap<String, AlarmSubject>) {
        let mut history = self.history.lock().expect("no holder of the lock panics");
        let previous = history.list.replace_subjects(Instant::now(), subjects);
        // The forwarding thread must not wait while thousands of names are freed.
        drop(history);
        drop(previous);
    }

    /// See [`AlarmList::stop_watching`].
    pub(crate) fn clear_alarms(&self, service: &str, kind: AlarmKind) {
        let mut history = self.history.lock().expect("no holder of the lock panics");
        history.list.stop_watching(Instant::now(), service, kind);
    }

    /// Returns the recent alarms and a receiver for the later ones.
    pub(crate) fn subscribe(&self) -> (VecDeque<Alarm>, broadcast::Receiver<Alarm>) {
        let history = self.history.lock().expect("no holder of the lock panics");
        (history.alarms.clone(), self.channel.subscribe())
    }

    /// Returns the counter of the messages that `service` has `sent` or `received`.
    pub(crate) fn get_message_counter(&self, service: &str, direction: &str) -> Counter {
        self.message_counts
            .get_or_create_owned(&[("service", service.into()), ("direction", direction.into())])
    }

    pub(crate) fn set_lan_state(&self, service: &str, is_up: bool) {
        let previous =
            self.lan_states.get_or_create(&[("service", service.into())]).set(is_up.into());
        // A changed service has a new port, which raises no `lan_up`.
        if is_up && previous == 0 {
            self.clear_alarms(service, AlarmKind::LanDown);
        }
    }

    /// Sets the metric `flow_state` without an alarm.
    pub(crate) fn record_closed_flow(&self, flow: &str) {
        self.flow_states.get_or_create(&[("service", flow.into())]).set(2);
    }

    pub(crate) fn set_health(&self, flow: &str, is_healthy: bool) {
        self.health_states.get_or_create(&[("service", flow.into())]).set(is_healthy.into());
    }

    pub(crate) fn get_table_version(&self) -> u64 {
        self.table_version.get() as u64
    }

    pub(crate) fn set_table_version(&self, version: u64, cluster_version: ClusterVersion) {
        self.table_version.set(version as i64);
        self.cluster_version.set(cluster_version.0.into());
    }

    /// Returns the cluster version in effect, once a relay has reported it.
    pub(crate) fn get_cluster_version(&self) -> Option<ClusterVersion> {
        u32::try_from(self.cluster_version.get())
            .ok()
            .filter(|&version| version > 0)
            .map(ClusterVersion)
    }

    /// Removes the gauges of a flow whose services are gone.
    pub(crate) fn remove_flow(&self, flow: &str) {
        self.clear_alarms(flow, AlarmKind::FlowDown);
        self.clear_alarms(flow, AlarmKind::PeerLost);
        self.flow_states.remove(&[("service", flow.into())]);
        self.health_states.remove(&[("service", flow.into())]);
    }

    pub(crate) fn remove_lan_state(&self, service: &str) {
        self.clear_alarms(service, AlarmKind::LanDown);
        self.lan_states.remove(&[("service", service.into())]);
    }

    pub(crate) fn build_registry(&self) -> Registry {
        let mut registry = Registry::with_prefix("flatwire_gateway");
        registry.register("alarms", "Alarms by service and kind", self.alarm_counts.clone());
        registry.register(
            "messages",
            "Messages to and from the overlay",
            self.message_counts.clone(),
        );
        registry.register(
            "flow_state",
            "0 protected, 1 degraded, 2 down or not open",
            self.flow_states.clone(),
        );
        registry.register(
            "lan_up",
            "1 if the service's interface and address work, else 0. The empty service is the heartbeats",
            self.lan_states.clone(),
        );
        registry.register(
            "healthy",
            "1 if the probes pass, the LAN works and no publisher is silent, else 0",
            self.health_states.clone(),
        );
        registry.register(
            "network_version",
            "The version whose services.csv is applied",
            self.table_version.clone(),
        );
        registry.register("active", "1 if active, 0 if standby", self.is_active.clone());
        registry
    }

    /// Starts a thread that copies each alarm to syslog and to standard error, which may block.
    pub(crate) fn start_logger(&self, syslog_socket: PathBuf) -> std::io::Result<()> {
        const DAEMON_WARNING: u8 = 28;
        const DAEMON_NOTICE: u8 = 29;
        let socket = UnixDatagram::unbound()?;
        socket.set_write_timeout(Some(REPEAT_INTERVAL))?;
        let mut receiver = self.channel.subscribe();
        std::thread::spawn(move || {
            while !receiver.is_closed() {
                let Ok(Alarm { service, kind, device, detail, total_count, .. }) =
                    receiver.blocking_recv()
                else {
                    continue;
                };
                let priority = if kind.is_notice() { DAEMON_NOTICE } else { DAEMON_WARNING };
                let text = format!(
                    "{kind} service={service:?} total_count={total_count} device={device:?} detail={detail:?}"
                );
                let line = format!("<{priority}>flatwire-gateway[{}]: {text}", std::process::id());
                // A daemon that has stopped reading delays only the first of the alarms that it misses.
                let _ = socket
                    .set_nonblocking(socket.send_to(line.as_bytes(), &syslog_socket).is_err());
                let _ = writeln!(std::io::stderr(), "{text}");
            }
        });
        Ok(())
    }

    /// Returns the new total of `kind` for `service`.
    fn update_metrics(&self, service: &str, kind: AlarmKind, count: u64) -> u64 {
        let set_flow_state =
            |value| self.flow_states.get_or_create(&[("service", service.into())]).set(value);
        match kind {
            AlarmKind::FlowProtected => set_flow_state(0),
            AlarmKind::FlowDegraded => set_flow_state(1),
            AlarmKind::FlowDown | AlarmKind::FlowUnavailable => set_flow_state(2),
            AlarmKind::Active => self.is_active.set(1),
            AlarmKind::Standby => {
                self.flow_states.clear();
                self.health_states.clear();
                self.is_active.set(0)
            }
            _ => 0,
        };
        self.alarm_counts
            .get_or_create(&[("service", service.into()), ("kind", kind.to_string())])
            .inc_by(count)
            + count
    }
}

#[cfg(test)]
mod tests {
    use flatwire_reference::{check_section, format_metric_table};

    use super::*;

    #[test]
    fn metric_reference_is_current() {
        let alarms = Alarms::new();
        alarms.raise(AlarmKind::Active, "");
        alarms.get_message_counter("", "sent");
        alarms.flow_states.get_or_create(&[("service", String::new())]).set(0);
        alarms.set_lan_state("", true);
        alarms.set_health("", true);
        let mut exposition = String::new();
        prometheus_client::encoding::text::encode(&mut exposition, &alarms.build_registry())
            .unwrap();
        let table = format_metric_table(&exposition, "flatwire_gateway_");
        check_section("metrics.md", "gateway", &table);
    }
}
