//! Checks on state that clients cannot see.

pub(crate) mod booking;
pub(crate) mod ledger;
pub(crate) mod schedule;
