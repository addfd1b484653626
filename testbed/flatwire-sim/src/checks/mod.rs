//! Checks on state that clients cannot see.

pub(crate) mod ages;
pub(crate) mod booking;
pub(crate) mod expected_state;
pub(crate) mod ledger;
pub(crate) mod recovery;
pub(crate) mod schedule;
