//! The [bulk packets](flatwire_model::bulk) that start or end at this relay.
//!
//! Input only enters a bounded queue. Sealing and opening wait for [`crate::Edge::advance_bulk`], which a
//! driver calls in the time that all other work leaves. The packets of a flow have the envelope of its messages,
//! with the kind `Bulk`, and with sequence numbers that the ingress counts across all flows.

mod receiver;
mod sender;

pub(crate) use receiver::BulkReceiver;
pub(crate) use sender::{BulkRoute, BulkSender};
