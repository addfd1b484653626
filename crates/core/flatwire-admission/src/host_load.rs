//! The slots, bytes and cells a second that schedules put on a relay's host, and their limits.

use flatwire_model::timing::window_work::{MAX_WINDOW_WORK_NS, estimate_window_share_ns};
use flatwire_model::{AdminState, DirectedLinkId, HostLimits, Network, Relay, RelayId, Schedule};

/// The cells a second for which the pacer is designed, at a `speed_percent` of 100.
const DESIGN_CELL_RATE: u64 = 200_000;

/// Something of which a host carries a limited amount, in a second unless stated otherwise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "the first four are the fields of `HostLimits`")]
pub enum HostResource {
    SlotsIn,
    SlotsOut,
    BytesIn,
    BytesOut,
    /// Its limit follows from the relay's `speed_percent`. A jumbo cell counts as the standard cells that it replaces.
    CellsOut,
    /// The nanoseconds of work in one window of the pacer, which must end within the send jitter.
    /// They are estimated for a `speed_percent` of 100, and a faster host may have more.
    WindowWork,
}

impl HostResource {
    /// Those that a relay declares, in the order of [`HostLimits::NAMES`].
    pub const DECLARED: [Self; 4] = [Self::SlotsIn, Self::SlotsOut, Self::BytesIn, Self::BytesOut];
    pub(crate) const ALL: [Self; 6] = [
        Self::SlotsIn,
        Self::SlotsOut,
        Self::BytesIn,
        Self::BytesOut,
        Self::CellsOut,
        Self::WindowWork,
    ];

    /// Returns the column of `relays.csv` that sets the limit, or the name of a fixed limit.
    pub fn get_column_name(self) -> &'static str {
        match self {
            Self::CellsOut => "speed_percent",
            Self::WindowWork => "window_work_ns",
            _ => HostLimits::NAMES[self as usize],
        }
    }

    pub(crate) fn is_slots(self) -> bool {
        matches!(self, Self::SlotsIn | Self::SlotsOut)
    }

    pub(crate) fn get_limit(self, relay: &Relay) -> Option<u64> {
        match self {
            Self::CellsOut => Some(DESIGN_CELL_RATE * u64::from(relay.speed_percent) / 100),
            Self::WindowWork => {
                Some(MAX_WINDOW_WORK_NS * u64::from(relay.speed_percent).max(100) / 100)
            }
            _ => relay.limits.to_array()[self as usize],
        }
    }

    /// Returns the field of `limits` for one of [`Self::DECLARED`].
    pub fn get_field(self, limits: &mut HostLimits) -> Option<&mut Option<u64>> {
        match self {
            Self::SlotsIn => Some(&mut limits.slots_in_per_second),
            Self::SlotsOut => Some(&mut limits.slots_out_per_second),
            Self::BytesIn => Some(&mut limits.bytes_in_per_second),
            Self::BytesOut => Some(&mut limits.bytes_out_per_second),
            Self::CellsOut | Self::WindowWork => None,
        }
    }

    /// Returns the amount a second that `schedule` takes, rounded up.
    pub(crate) fn measure_schedule(self, schedule: Schedule) -> u64 {
        let slot_amount = match self {
            Self::SlotsIn | Self::SlotsOut => 1,
            Self::BytesIn | Self::BytesOut => schedule.slot_bytes(),
            Self::CellsOut => schedule.count_standard_cells() as u64,
            Self::WindowWork => return estimate_window_share_ns(schedule),
        };
        (slot_amount * 1_000_000).div_ceil(schedule.period_us.into())
    }

    /// Lists the directions of `relay` that take this resource.
    pub(crate) fn list_directions(self, network: &Network, relay: &Relay) -> Vec<DirectedLinkId> {
        let is_incoming = matches!(self, Self::SlotsIn | Self::BytesIn);
        let ports =
            relay.ports.iter().filter(|&&port| network.get_link(port).state != AdminState::Removed);
        ports.map(|&port| if is_incoming { port.to_reverse() } else { port }).collect()
    }

    /// Returns the amount a second that the schedules of `network` put on `relay`.
    pub fn compute_load(self, network: &Network, relay: &Relay) -> u64 {
        let directions = self.list_directions(network, relay).into_iter();
        directions.map(|id| self.measure_schedule(network.get_schedule(id))).sum()
    }

    fn describe_excess(self, relay: &Relay, load: u64, limit: u64) -> String {
        let action = match self {
            Self::SlotsIn => format!("receive {load} slots"),
            Self::SlotsOut => format!("send {load} slots"),
            Self::BytesIn => format!("receive {load} bytes"),
            Self::BytesOut => format!("send {load} bytes"),
            Self::CellsOut => format!("send {load} cells"),
            Self::WindowWork => {
                return format!(
                    "relay {:?} would need {} µs to send the slots that are due together, but only {} µs keep them within 1 ms; give some of its links a period of 4 ms or more",
                    relay.name,
                    load.div_ceil(1_000),
                    limit / 1_000
                );
            }
        };
        let (name, column) = (&relay.name, self.get_column_name());
        format!("relay {name:?} would {action} a second, but its {column} allows {limit}")
    }
}

/// One limit of one host, and the link directions that share it.
#[derive(Clone, Debug)]
pub(crate) struct HostLimit {
    pub relay: RelayId,
    pub resource: HostResource,
    pub max_load: u64,
    pub directions: Vec<DirectedLinkId>,
}

impl HostLimit {
    /// Returns the load if each direction has the schedule that `get_schedule` gives it.
    pub(crate) fn compute_load(&self, get_schedule: impl Fn(DirectedLinkId) -> Schedule) -> u64 {
        self.directions.iter().map(|&id| self.resource.measure_schedule(get_schedule(id))).sum()
    }
}

/// Lists the limits of all relays in service.
pub(crate) fn list_host_limits(network: &Network) -> Vec<HostLimit> {
    let relays = network.relays.iter().enumerate();
    let relays = relays.filter(|(_, relay)| relay.state != AdminState::Removed);
    Vec::from_iter(relays.flat_map(|(index, relay)| {
        HostResource::ALL.into_iter().filter_map(move |resource| {
            Some(HostLimit {
                relay: RelayId::from_index(index),
                resource,
                max_load: resource.get_limit(relay)?,
                directions: resource.list_directions(network, relay),
            })
        })
    }))
}

/// Describes each limit of a relay that the schedules of `next` exceed, unless they did in `current`
/// and `next` neither adds load nor lowers that limit.
pub fn list_host_excesses(current: &Network, next: &Network) -> Vec<String> {
    let describe_excess = |limit: HostLimit| {
        let HostLimit { relay, resource, max_load, .. } = limit;
        let load = limit.compute_load(|id| next.get_schedule(id));
        let is_unchanged = current.relays.get(relay.to_index()).is_some_and(|old| {
            load <= resource.compute_load(current, old)
                && resource.get_limit(old).is_some_and(|old_limit| old_limit <= max_load)
        });
        (load > max_load && !is_unchanged)
            .then(|| resource.describe_excess(next.get_relay(relay), load, max_load))
    };
    list_host_limits(next).into_iter().filter_map(describe_excess).collect()
}
