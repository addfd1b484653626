//! How far an age may be from the true one.

use crate::units::NS_PER_US;

/// The most by which an age is overstated beyond what the delay bound allows for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct AgeExcess(u16);

impl AgeExcess {
    /// Every link on the path kept its floor.
    pub const NONE: Self = Self(0);
    /// A fault on the path leaves the error without a limit.
    pub const UNKNOWN: Self = Self(u16::MAX);

    /// Rounds `excess_ns` up to whole microseconds. Above 65 ms the result is unknown.
    pub fn from_ns(excess_ns: u64) -> Self {
        excess_ns.div_ceil(NS_PER_US).try_into().map_or(Self::UNKNOWN, Self)
    }

    /// Returns the excess, unless it is unknown.
    pub fn to_ns(self) -> Option<u64> {
        (self != Self::UNKNOWN).then_some(u64::from(self.0) * NS_PER_US)
    }

    /// Returns this excess plus that of a further hop.
    pub fn add_ns(self, excess_ns: u64) -> Self {
        Self::from_ns(excess_ns.saturating_add(u64::from(self.0) * NS_PER_US))
    }

    /// Returns whether the age is within what the delay bound allows for.
    pub fn is_none(self) -> bool {
        self == Self::NONE
    }
}
