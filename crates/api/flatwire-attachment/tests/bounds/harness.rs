//! Both ends of an attachment in virtual time, with a client and a relay that only record and answer.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use flatwire_api::wire::{BatchItem, decode_batch};
use flatwire_attachment::{
    ClassifiedBatch, Contract, EventClassifier, MessageStream, Multiplexer, RequestClassifier,
    Service,
};
use flatwire_flow::api::{ClientRequest, IncomingFlow, IngressStatus, Priority, RelayEvent};
use flatwire_model::{FRAME_SHARE_DIVISOR, FlowId, FrameDeadline, Grant, NS_PER_MS, NS_PER_S};
use futures_util::{FutureExt, StreamExt};
use prost::Message;

/// A default frame without its header.
const BODY_BYTES: usize = 2_770;
/// What the relay lets admission book of one such frame in each millisecond.
pub(crate) const BOOKABLE_BYTES_PER_MS: u64 = 2_763 - 2_763_u64.div_ceil(FRAME_SHARE_DIVISOR);
/// The `is_urgent` field of a `RequestBatch`.
const URGENT_FLAG: [u8; 2] = [2 << 3, 1];

fn encode_batch<T: BatchItem>(item: T) -> Vec<u8> {
    let mut batch = vec![1 << 3 | 2];
    T::Proto::from(item).encode_length_delimited(&mut batch).unwrap();
    batch
}

pub(crate) struct Stream {
    /// The proxy's end and the relay's.
    ends: [MessageStream; 2],
    requests: RequestClassifier,
    events: EventClassifier,
    /// The events that wait for the window, as in the relay's queue of the client.
    unsent_events: VecDeque<(Bytes, Priority)>,
    /// Whether the client reads its events.
    pub is_reading: bool,
}

/// What has crossed in one tick, with the index of each stream.
#[derive(Default)]
pub(crate) struct Arrivals {
    pub requests: Vec<(usize, ClientRequest)>,
    pub events: Vec<(usize, RelayEvent)>,
    /// The bytes of the planner's stream that have reached the relay and the proxy.
    pub planner_bytes: [usize; 2],
}

pub(crate) struct Attachment {
    pub now_ns: u64,
    pub grants: BTreeMap<FlowId, Grant>,
    /// The deadlines of the `grants` that do not have the latest one.
    pub deadlines: BTreeMap<FlowId, FrameDeadline>,
    /// The `Attach` streams.
    pub streams: Vec<Stream>,
    proxy: Multiplexer,
    relay: Multiplexer,
    /// Streams that both ends keep full.
    saturated: Vec<(Service, Priority, [MessageStream; 2])>,
}

impl Attachment {
    pub(crate) fn new() -> Self {
        let [proxy, relay] = [(); 2].map(|()| Multiplexer::new(8 << 20));
        let (grants, deadlines, streams, saturated) = Default::default();
        Self { now_ns: 100 * NS_PER_S, grants, deadlines, streams, proxy, relay, saturated }
    }

    fn open_ends(&mut self, service: Service) -> [MessageStream; 2] {
        let proxy_end = self.proxy.open_stream(service).unwrap();
        [proxy_end, self.exchange_frames().pop().unwrap()]
    }

    /// Opens a stream on which nothing has been sent, and returns its index.
    pub(crate) fn open_stream(&mut self) -> usize {
        let (ends, (requests, events, unsent_events)) =
            (self.open_ends(Service::Attach), Default::default());
        self.streams.push(Stream { ends, requests, events, unsent_events, is_reading: true });
        self.streams.len() - 1
    }

    /// Opens a stream with a client that has attached, and returns its index.
    pub(crate) fn attach_client(&mut self) -> usize {
        let index = self.open_stream();
        self.send_request(index, create_attach(), Priority::Urgent);
        let attached = RelayEvent::Attached {
            relay: "relay".to_owned(),
            home_count: 1,
            client_ns: 0,
            relay_ns: 0,
            total_pause_ns: 0,
            wall_offset_ms: None,
        };
        self.send_event(index, attached, Priority::Urgent);
        self.run_tick();
        index
    }

    /// Installs `grant`, and has the relay answer its claim on `stream_index`.
    pub(crate) fn install_flow(&mut self, stream_index: usize, grant: Grant) {
        let status = RelayEvent::Status { flow: grant.flow, status: IngressStatus::Starting };
        self.grants.insert(grant.flow, grant);
        self.send_event(stream_index, status, Priority::Normal);
        self.run_tick();
    }

    /// Installs `grant`, and has the relay announce it to the receiver on `stream_index`.
    pub(crate) fn announce_flow(&mut self, stream_index: usize, grant: Grant) {
        let Grant { flow, ref name, bound_ns, ref spec, .. } = grant;
        let (name, source, class) = (name.clone(), "source".to_owned(), spec.class);
        let incoming = IncomingFlow { flow, name, source, class, bound_ns };
        self.grants.insert(flow, grant);
        self.send_event(stream_index, RelayEvent::IncomingFlow(incoming), Priority::Normal);
        self.run_tick();
    }

    pub(crate) fn saturate_stream(&mut self, service: Service, priority: Priority) {
        let ends = self.open_ends(service);
        self.saturated.push((service, priority, ends));
    }

    /// Returns `false` if the window had no room.
    pub(crate) fn send_request(
        &mut self,
        index: usize,
        request: ClientRequest,
        priority: Priority,
    ) -> bool {
        let mut batch = encode_batch(request);
        batch.extend(URGENT_FLAG.iter().filter(|_| priority == Priority::Urgent));
        let stream = &mut self.streams[index];
        let batch = stream.requests.classify_batch(self.now_ns, Some(0), batch.into());
        try_send(&mut stream.ends[0], batch)
    }

    pub(crate) fn send_event(&mut self, index: usize, event: RelayEvent, priority: Priority) {
        self.streams[index].unsent_events.push_back((encode_batch(event).into(), priority));
    }

    /// Returns the relay's ends of the new streams.
    fn exchange_frames(&mut self) -> Vec<MessageStream> {
        let mut accepted = Vec::new();
        for (sender, receiver) in [(&self.proxy, &self.relay), (&self.relay, &self.proxy)] {
            let mut frame = Vec::new();
            sender.fill_frame(self.now_ns, &mut frame, BODY_BYTES);
            assert_eq!(frame.len(), BODY_BYTES);
            receiver.handle_frame(&frame, |_, stream| accepted.push(stream)).unwrap();
        }
        accepted
    }

    /// Exchanges one frame in each direction, and advances the time by 1 ms.
    pub(crate) fn run_tick(&mut self) -> Arrivals {
        let find_contract = |flow| {
            let (grant, deadline) = (self.grants.get(&flow)?, self.deadlines.get(&flow).copied());
            Some(Contract::new(grant, deadline.unwrap_or((&grant.spec).into())))
        };
        for Stream { ends: [_, relay_end], events, unsent_events, .. } in &mut self.streams {
            while let Some(batch) = unsent_events.front()
                && try_send(
                    relay_end,
                    events.classify_batch(self.now_ns, batch.clone(), find_contract),
                )
            {
                unsent_events.pop_front();
            }
        }
        for (_, priority, ends) in &mut self.saturated {
            for end in ends {
                let message = Bytes::from_static(&[0; 3_000]);
                try_send(end, ClassifiedBatch::from_message(message, *priority));
            }
        }
        self.exchange_frames();
        self.now_ns += NS_PER_MS;
        let mut arrivals = Arrivals::default();
        for (index, stream) in self.streams.iter_mut().enumerate() {
            let [proxy_end, relay_end] = &mut stream.ends;
            while let Some(batch) = take_message(relay_end) {
                let requests = decode_batch(batch).unwrap();
                arrivals.requests.extend(requests.into_iter().map(|request| (index, request)));
            }
            while stream.is_reading
                && let Some(batch) = take_message(proxy_end)
            {
                stream.requests.handle_events(&batch);
                let events = decode_batch(batch).unwrap();
                arrivals.events.extend(events.into_iter().map(|event| (index, event)));
            }
        }
        for (service, _, ends) in &mut self.saturated {
            for (end, byte_count) in ends.iter_mut().rev().zip(&mut arrivals.planner_bytes) {
                while let Some(message) = take_message(end) {
                    *byte_count += usize::from(*service == Service::Planner) * message.len();
                }
            }
        }
        arrivals
    }
}

pub(crate) fn create_attach() -> ClientRequest {
    ClientRequest::Attach {
        protocol_version: 2,
        endpoint: "client".to_owned(),
        client_ns: 0,
        confirms_pauses: false,
        is_gateway: false,
    }
}

fn try_send(end: &mut MessageStream, batch: ClassifiedBatch) -> bool {
    end.sender.send_batch(batch).now_or_never().map(Result::unwrap).is_some()
}

fn take_message(end: &mut MessageStream) -> Option<Bytes> {
    end.receiver.next().now_or_never().map(|message| message.unwrap().unwrap())
}
