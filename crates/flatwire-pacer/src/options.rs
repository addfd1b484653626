//! Settings of the pacer thread.

use serde::{Deserialize, Serialize};

/// How the pacer waits for the next slot.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum WaitStrategy {
    /// `KeepAwake` if the pacer is confined to one CPU, otherwise `Sleep`.
    #[default]
    Auto,
    /// Never sleeps. It cannot have real-time priority, so it suits only an isolated core.
    Spin,
    /// Like `Sleep`, while an idle-priority thread keeps the core from halting.
    KeepAwake,
    /// Sleeps until shortly before a release time, and spins for the rest.
    Sleep,
    /// Wakes once per slot time, then receives, fills and sends at once. It needs the least CPU, but
    /// send times reveal the load, so it is only for labs in which relays outnumber cores.
    InsecureCoalesce,
}

/// Settings for [`start_pacer`](crate::start_pacer).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PacerOptions {
    pub wait_strategy: WaitStrategy,
    /// The CPU to which the thread is pinned. Without it, a host with two or more CPUs gives the
    /// pacer the one with the fewest interrupts that no other pacer uses.
    pub cpu: Option<usize>,
    /// Omits the thread that takes over while the CPU of the pacer is stalled.
    pub disable_standby: bool,
}
