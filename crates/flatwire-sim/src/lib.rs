//! The production state machines in virtual time.
