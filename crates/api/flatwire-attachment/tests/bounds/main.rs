//! What admission assumes of an attachment, in virtual time.

mod harness;
mod order;
mod property;
