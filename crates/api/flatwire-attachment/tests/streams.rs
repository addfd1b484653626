//! Two multiplexers that exchange frames in memory, one tick at a time.

use bytes::Bytes;
use flatwire_api::wire::proto::RequestBatch;
use flatwire_attachment::{FrameError, MessageStream, Multiplexer, RequestClassifier, Service};
use flatwire_flow::api::{ClientRequest, Message, Priority};
use futures_util::{FutureExt, StreamExt};
use prost::Message as _;
use tonic::{Code, Status};

const BODY_BYTES: usize = 1_396;
const MAX_MESSAGE_BYTES: usize = 8 << 20;

struct Attachment {
    proxy: Multiplexer,
    relay: Multiplexer,
    accepted: Vec<MessageStream>,
}

impl Attachment {
    fn new() -> Self {
        let [proxy, relay] = [(); 2].map(|()| Multiplexer::new(MAX_MESSAGE_BYTES));
        Self { proxy, relay, accepted: Vec::new() }
    }

    fn try_tick(&mut self) -> Result<(), FrameError> {
        for (sender, receiver) in [(&self.proxy, &self.relay), (&self.relay, &self.proxy)] {
            let mut frame = Vec::new();
            sender.fill_frame(0, &mut frame, BODY_BYTES);
            assert_eq!(frame.len(), BODY_BYTES);
            receiver.handle_frame(&frame, |_, stream| self.accepted.push(stream))?;
        }
        Ok(())
    }

    fn run_ticks(&mut self, tick_count: usize) {
        (0..tick_count).for_each(|_| self.try_tick().unwrap());
    }

    /// Returns the proxy's end and the relay's end.
    fn open_stream(&mut self) -> [MessageStream; 2] {
        let stream = self.proxy.open_stream(Service::Attach).unwrap();
        self.run_ticks(1);
        [stream, self.accepted.pop().unwrap()]
    }
}

/// Returns whether the window had room.
fn try_send(stream: &mut MessageStream, message: &[u8]) -> bool {
    let result = stream.sender.send_message(Bytes::copy_from_slice(message), Priority::Normal);
    result.now_or_never().map(Result::unwrap).is_some()
}

fn take_messages(stream: &mut MessageStream) -> Vec<Result<Bytes, Code>> {
    let messages = std::iter::from_fn(|| stream.receiver.next().now_or_never()?);
    messages.map(|message| message.map_err(|status| status.code())).collect()
}

#[test]
fn trip_leaves_in_the_next_frame_behind_bursts_on_its_own_stream_and_on_others() {
    let mut attachment = Attachment::new();
    let mut streams = Vec::from_iter((0..50).map(|_| attachment.open_stream()));
    for [proxy, _] in &mut streams {
        assert!((0..10).all(|_| try_send(proxy, &[7; 16 << 10])));
    }
    attachment.run_ticks(3);
    let trip = ClientRequest::Send(Message { payload: "trip".into(), ..Message::default() });
    let (mut classifier, requests) = (RequestClassifier::default(), vec![trip.into()]);
    classifier.classify_batch(0, None, Bytes::new());
    let batch = RequestBatch { requests, is_urgent: true, ..RequestBatch::default() };
    let classified = classifier.classify_batch(0, None, batch.encode_to_vec().into());
    streams[20][0].sender.send_batch(classified).now_or_never().unwrap().unwrap();
    attachment.run_ticks(1);
    let expected = RequestBatch { is_urgent: false, ..batch }.encode_to_vec();
    assert_eq!(take_messages(&mut streams[20][1]), [Ok(Bytes::from(expected))]);
}

#[test]
fn burst_of_one_stream_does_not_delay_a_short_message_of_another() {
    let mut attachment = Attachment::new();
    let ([mut burst, _burst_end], [mut alarm, mut alarm_end]) =
        (attachment.open_stream(), attachment.open_stream());
    assert!(try_send(&mut burst, &[7; 1 << 20]) && try_send(&mut alarm, b"alarm"));
    attachment.run_ticks(1);
    assert_eq!(take_messages(&mut alarm_end), [Ok(Bytes::from("alarm"))]);
}

#[test]
fn messages_of_every_size_arrive_in_order_before_the_final_status() {
    let mut attachment = Attachment::new();
    let [mut proxy, mut relay] = attachment.open_stream();
    let sizes = (0..1_500).chain([3 << 20]);
    let expected = Vec::from_iter(sizes.map(|size| Bytes::from(vec![size as u8; size])));
    assert!(expected.iter().all(|message| try_send(&mut relay, message)));
    relay.sender.end_stream(Status::permission_denied("revoked"));
    attachment.run_ticks(4_000);
    let expected = expected.into_iter().map(Ok).chain([Err(Code::PermissionDenied)]);
    assert!(take_messages(&mut proxy).into_iter().eq(expected));
}

#[test]
fn unread_stream_blocks_only_its_own_sender_until_it_is_read() {
    let mut attachment = Attachment::new();
    let ([mut slow, mut slow_end], [mut other, mut other_end]) =
        (attachment.open_stream(), attachment.open_stream());
    let sent_count = (0..).take_while(|_| try_send(&mut slow_end, &[1; 60_000])).count();
    attachment.run_ticks(4_000);
    assert!(!try_send(&mut slow_end, &[1; 60_000]) && try_send(&mut other_end, b"other"));
    attachment.run_ticks(1);
    assert_eq!(take_messages(&mut other).len(), 1);
    assert_eq!(take_messages(&mut slow).len(), sent_count);
    attachment.run_ticks(1);
    assert!(try_send(&mut slow_end, &[1; MAX_MESSAGE_BYTES]));
}

#[test]
fn dropped_stream_and_closed_attachment_end_both_directions() {
    let mut attachment = Attachment::new();
    let ([dropped, mut first], [_proxy, mut second]) =
        (attachment.open_stream(), attachment.open_stream());
    drop(dropped);
    attachment.run_ticks(1);
    attachment.relay.close_streams(Status::unavailable("lost"));
    for (stream, expected) in [(&mut first, Code::Cancelled), (&mut second, Code::Unavailable)] {
        assert_eq!(take_messages(stream), [Err(expected)]);
        assert!(
            stream
                .sender
                .send_message(Bytes::new(), Priority::Normal)
                .now_or_never()
                .unwrap()
                .is_err()
        );
    }
    assert!(attachment.relay.open_stream(Service::Manage).is_err());
}

#[test]
fn oversized_message_ends_the_attachment() {
    let mut attachment = Attachment { relay: Multiplexer::new(1_000), ..Attachment::new() };
    let [mut proxy, _relay] = attachment.open_stream();
    assert!(try_send(&mut proxy, &[0; 1_001]));
    assert_eq!(attachment.try_tick(), Err(FrameError::Limit("the size of messages")));
}

#[test]
fn bulk_stream_takes_only_the_padding_and_drops_what_would_wait_long() {
    let count_ticks = |bulk_count: u8| {
        let mut attachment = Attachment::new();
        let ([mut bulk, mut bulk_end], [mut other, mut other_end]) =
            (attachment.open_stream(), attachment.open_stream());
        assert!(try_send(&mut bulk, &[0; 5_000]));
        for index in 1..=bulk_count {
            let result = bulk.sender.send_message(vec![index; 16 << 10].into(), Priority::Bulk);
            result.now_or_never().unwrap().unwrap();
        }
        bulk.sender.end_stream(Status::aborted(""));
        assert!(try_send(&mut other, &[7; 100_000]));
        let is_waiting = |_: &usize| {
            attachment.run_ticks(1);
            take_messages(&mut other_end).is_empty()
        };
        let tick_count = (0..).take_while(is_waiting).count();
        attachment.run_ticks(200);
        let expected = (1..=bulk_count.min(8)).map(|index| vec![index; 16 << 10]);
        let expected = [vec![0; 5_000]].into_iter().chain(expected).map(|bytes| Ok(bytes.into()));
        assert!(take_messages(&mut bulk_end).into_iter().eq(expected.chain([Err(Code::Aborted)])));
        tick_count
    };
    assert_eq!(count_ticks(200), count_ticks(0));
}

#[tokio::test]
async fn byte_stream_reads_its_socket_at_the_rate_of_the_frames() {
    const BYTE_COUNT: usize = 1 << 20;
    let mut attachment = Attachment::new();
    let [proxy_end, mut relay_end] = attachment.open_stream();
    let (near_end, mut far_end) = tokio::io::duplex(4_096);
    tokio::spawn(proxy_end.forward_bytes(near_end));
    let (mut written_count, mut received_count) = (0, 0);
    while received_count < BYTE_COUNT {
        for _ in 0..10 {
            let write = tokio::io::AsyncWriteExt::write(&mut far_end, &[0; 4_096]);
            written_count += write.now_or_never().map_or(0, Result::unwrap);
            tokio::task::yield_now().await;
        }
        attachment.run_ticks(1);
        let messages = take_messages(&mut relay_end);
        let byte_count: usize = messages.into_iter().map(|message| message.unwrap().len()).sum();
        received_count += byte_count;
        assert!(written_count - received_count < 64 << 10, "received_count = {received_count}");
    }
}
