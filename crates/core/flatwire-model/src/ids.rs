//! Identifiers. Those of relays, links, sites, endpoints and planners are indices into the
//! [`Network`](crate::Network) and are never reused.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! define_id {
    ($(#[$attribute:meta])* $name:ident($integer:ty)) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
        )]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// Converts a table index to an identifier.
            ///
            /// # Panics
            /// If `index` exceeds the range of the identifier's integer type.
            pub fn from_index(index: usize) -> Self {
                Self(index.try_into().expect(concat!("index exceeds the range of ", stringify!($name))))
            }

            /// Returns the identifier as a table index.
            pub const fn to_index(self) -> usize {
                self.0 as usize
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_id! {
    /// A substation or control center.
    SiteId(u16)
}
define_id! {
    /// A relay.
    RelayId(u16)
}
define_id! {
    /// A bidirectional link.
    LinkId(u32)
}
define_id! {
    /// One direction of a link: `2 * link` for `a` to `b`, `2 * link + 1` for `b` to `a`.
    DirectedLinkId(u32)
}
define_id! {
    /// The position of a link in [`Relay::ports`](crate::Relay::ports). Records carry paths as ports.
    PortIndex(u8)
}
define_id! {
    /// An application that sends or receives messages.
    EndpointId(u32)
}
define_id! {
    /// A planner replica.
    PlannerId(u8)
}
define_id! {
    /// One flow of a name, from its open to its close. The ledger assigns it in increasing order.
    FlowId(u64)
}

impl LinkId {
    /// Returns the directions `a` to `b` and `b` to `a`.
    pub const fn to_directions(self) -> [DirectedLinkId; 2] {
        [DirectedLinkId(self.0 * 2), DirectedLinkId(self.0 * 2 + 1)]
    }
}

impl DirectedLinkId {
    /// Returns the link that this direction belongs to.
    pub const fn to_link(self) -> LinkId {
        LinkId(self.0 / 2)
    }

    /// Returns the sender's index in [`Link::relays`](crate::Link::relays).
    pub const fn to_side(self) -> usize {
        (self.0 % 2) as usize
    }

    /// Returns the opposite direction of the same link.
    pub const fn to_reverse(self) -> Self {
        Self(self.0 ^ 1)
    }
}

/// A party to an end-to-end control session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum NodeId {
    /// A relay.
    Relay(RelayId),
    /// A planner, behind its relay.
    Planner(PlannerId),
}

/// openraft's storage test suite creates its node identifiers from small integers.
#[doc(hidden)]
impl From<u64> for PlannerId {
    fn from(index: u64) -> Self {
        Self::from_index(index as usize)
    }
}
