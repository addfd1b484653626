//! The recorder's state for one trip, and the causes of a failure.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use flatwire_flow::api::Rejection;
use flatwire_flow::goose::FrameIdentity;
use flatwire_model::Grant;

/// A message of a trip flow, as it reached this relay. The rows of all its destinations share it.
pub(super) struct Trip {
    /// The routes at that time.
    pub grant: Arc<Grant>,
    pub origin_ns: u64,
    pub arrival_age_ns: u64,
    pub frame: Option<FrameIdentity>,
    /// Whether `frame` repeats the state of an earlier frame.
    pub is_repeat: bool,
    /// Set by the first destination that fails, so that the trip is counted once.
    pub has_failed: AtomicBool,
}

impl Trip {
    pub(crate) fn new(now_ns: u64, grant: Arc<Grant>, origin_ns: u64, payload: &[u8]) -> Self {
        let origin_ns = origin_ns.min(now_ns);
        Self {
            grant,
            origin_ns,
            arrival_age_ns: now_ns - origin_ns,
            frame: FrameIdentity::parse(payload),
            is_repeat: false,
            has_failed: AtomicBool::new(false),
        }
    }
}

/// Why a trip was not delivered, or why its outcome is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FailureCause {
    RejectedBySender(Rejection),
    RejectedByIngress(Rejection),
    ReportedByReceiver,
    ReportedBySender,
    UnknownToIngress,
    Discarded,
    NoReceipt,
    RefusedByReceiver,
    ExpiredInReceiver,
    NoAcknowledgement,
}

impl fmt::Display for FailureCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::RejectedBySender(Rejection::Expired) => {
                "not sent: the message exceeded the flow's bound inside the sender or its gateway"
            }
            Self::RejectedBySender(rejection) => return write!(formatter, "not sent: {rejection}"),
            Self::RejectedByIngress(rejection) => return rejection.fmt(formatter),
            Self::ReportedByReceiver => {
                "the receiver reported that it did not take the message; the egress's log has the cause"
            }
            Self::ReportedBySender => "the sender learned through its other home relay that the message was not delivered",
            Self::UnknownToIngress => {
                "the sender reported this outcome; this relay has restarted since, or never received the message"
            }
            Self::Discarded => {
                "no copy from this ingress reached a receiver: no route was usable, or no receiver was attached within the bound"
            }
            Self::NoReceipt => "no receipt arrived from an egress within 1 s after the bound",
            Self::RefusedByReceiver => {
                "the receiver refused the message within the bound; a gateway does so if it cannot send on its LAN"
            }
            Self::ExpiredInReceiver => {
                "the bound expired before the receiver or its gateway took the message"
            }
            Self::NoAcknowledgement => {
                "the receiver or its gateway was passed the message, and did not answer within 1 s after the bound"
            }
        })
    }
}
