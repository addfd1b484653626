//! The recorded encodings of the control protocol.

use flatwire_formats::assert_recorded;
use flatwire_model::{ControlDatagram, RelayId};

use crate::messages::{
    PlannerNotification, PlannerReply, PlannerRequest, RelayReply, RelayRequest,
};
use crate::operator::{OperatorReply, OperatorRequest};
use crate::router::FloodPacket;

#[test]
fn messages_keep_their_encoding() {
    assert_recorded::<PlannerRequest>("planner-request");
    assert_recorded::<PlannerReply>("planner-reply");
    assert_recorded::<PlannerNotification>("planner-notification");
    assert_recorded::<RelayRequest>("relay-request");
    assert_recorded::<RelayReply>("relay-reply");
    assert_recorded::<OperatorRequest>("operator-request");
    assert_recorded::<OperatorReply>("operator-reply");
    assert_recorded::<(RelayId, FloodPacket)>("link-state-flood");
    assert_recorded::<ControlDatagram>("planner-socket-datagram");
}
