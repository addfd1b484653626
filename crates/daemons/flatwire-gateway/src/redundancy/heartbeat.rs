//! The payload of a heartbeat.

const HEARTBEAT_PREFIX: &str = "flatwire-gateway 1 ";

/// After the prefix come `active` or `standby` and the fault weight, which is left out if it is
/// zero and last. Since cluster version 4, the version of the table follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Heartbeat {
    pub is_active: bool,
    /// See [`super::role::Lan::get_fault_weight`].
    pub fault_weight: u32,
    /// The network version whose services the weight covers.
    pub table_version: Option<u64>,
}

impl Heartbeat {
    pub(super) fn encode(self) -> String {
        let role = if self.is_active { "active" } else { "standby" };
        match (self.fault_weight, self.table_version) {
            (0, None) => format!("{HEARTBEAT_PREFIX}{role}"),
            (weight, None) => format!("{HEARTBEAT_PREFIX}{role} {weight}"),
            (weight, Some(version)) => format!("{HEARTBEAT_PREFIX}{role} {weight} {version}"),
        }
    }

    pub(super) fn decode(datagram: &[u8]) -> Option<Self> {
        let text = str::from_utf8(datagram).ok()?.strip_prefix(HEARTBEAT_PREFIX)?;
        let mut words = text.split(' ');
        let role = words.next()?;
        let heartbeat = Self {
            is_active: role == "active",
            fault_weight: words.next().unwrap_or("0").parse().ok()?,
            table_version: words.next().map(str::parse).transpose().ok()?,
        };
        (heartbeat.is_active || role == "standby").then_some(heartbeat)
    }
}
