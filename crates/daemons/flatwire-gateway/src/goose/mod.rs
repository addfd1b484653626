//! GOOSE frames, carried byte for byte.

mod frame;
mod index;
mod injected;
mod origins;
mod port;
mod publishers;
mod receiver;
mod scheduler;
mod taps;

use std::fmt::Display;
use std::io;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Context;
use flatwire_client::{Bytes, Rejection};
use flatwire_flow::goose::{ADDRESS_BYTES, is_simulated, split_header};
use flatwire_sys::ethernet::{get_interface_flags, marks_sent_frames, open_sending_socket};

#[cfg(any(test, fuzzing))]
pub use self::frame::fuzz_goose_frame;
use self::frame::{FrameSummary, format_address, parse_frame, parse_reference, parse_time_to_live};
pub(crate) use self::index::FilterIndex;
pub(crate) use self::injected::InjectedStates;
use self::origins::Origin;
use self::port::lock;
use self::publishers::PublisherMonitor;
pub(crate) use self::receiver::Subscription;
use self::scheduler::{Contract, Scheduler, Throttle};
use self::taps::Transmission;
use crate::alarm::AlarmKind;
use crate::departure::{OverdueDestinations, confirm_departure};
use crate::device_socket::{Listener, RawSocket, raise_priority};
use crate::flow::compute_interval_ns;
use crate::lan::LanStatus;
use crate::message::{HEADER_BYTES, Message};
use crate::receipt::Injection;
use crate::service::Adapter;
use crate::uplink::{Uplink, append_frame_identity};

const BROADCAST_ADDRESS: [u8; 6] = [0xff; 6];
/// For a PDU that cannot be parsed, such as an encrypted one.
const DEFAULT_TIME_TO_LIVE: Duration = Duration::from_secs(10);

/// Selects the frames that leave the LAN.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct FrameFilter {
    pub groups: Vec<[u8; 6]>,
    /// Source addresses; empty selects all.
    pub publishers: Vec<[u8; 6]>,
    pub app_id: Option<u16>,
    /// `gocbRef`.
    pub control_block: Option<String>,
    /// The longest repeat interval of the publishers, if the configuration states it.
    pub max_time: Option<Duration>,
    /// Zero if the configuration does not state it.
    pub control_block_count: u16,
}

impl FrameFilter {
    /// Returns the least number of control blocks that the filter selects.
    pub(crate) fn count_devices(&self) -> usize {
        self.groups.len().max(self.publishers.len()).max(self.control_block_count.into()).max(1)
    }

    pub(crate) fn matches(&self, frame: &[u8]) -> bool {
        let [destination, source, ..] = frame.as_chunks().0 else { return false };
        self.groups.contains(destination)
            && (self.publishers.is_empty() || self.publishers.contains(source))
            && self
                .app_id
                .is_none_or(|id| split_header(frame).is_some_and(|(other, _)| other == id))
            && (self.control_block.as_ref())
                .is_none_or(|reference| parse_reference(frame) == Some(reference.as_bytes()))
    }
}

/// Returns the control block of `message` as alarms name it, if that is a GOOSE frame.
pub(crate) fn name_publisher(message: &[u8]) -> Option<String> {
    parse_frame(message).map(|summary| summary.control_block.to_string())
}

pub(crate) struct GooseAdapter {
    subscription: Arc<Subscription>,
    interface: String,
    filter: FrameFilter,
    /// The service's own socket, whose queued bytes are therefore its own frames. It opens with the first.
    sender: OnceLock<RawSocket>,
    /// Every frame has the same ports as its destination.
    overdue: Mutex<OverdueDestinations<()>>,
    publishers: Mutex<PublisherMonitor>,
    uplink: Arc<Uplink>,
}

impl GooseAdapter {
    pub(crate) fn open(
        interface: &str,
        filter: FrameFilter,
        uplink: Arc<Uplink>,
    ) -> anyhow::Result<Self> {
        let subscription = match uplink.replace_listener(None) {
            Some(Listener::Frames(frames)) if frames.replace_filter(interface, &filter) => frames,
            _ => Subscription::open(interface, &filter)
                .with_context(|| format!("cannot open a raw socket on {interface:?}"))?,
        };
        uplink.replace_listener(Some(Listener::Frames(subscription.clone())));
        let publishers = Mutex::new(PublisherMonitor::new(
            Instant::now(),
            &filter,
            uplink.service.incoming.as_ref(),
        ));
        Ok(Self {
            subscription,
            interface: interface.to_owned(),
            filter,
            sender: OnceLock::new(),
            overdue: Mutex::default(),
            publishers,
            uplink,
        })
    }

    /// Sends the LAN's matching frames to the peers. Never returns.
    pub(crate) async fn forward_frames(self: Arc<Self>, lan: LanStatus) {
        let (mut scheduler, start) = (Scheduler::new(self.filter.count_devices()), Instant::now());
        scheduler.is_shared = self.uplink.flow.get_group().is_published;
        loop {
            let (frame, mut info) = self.subscription.receive_frame().await;
            let frame = &frame[..];
            if !self.filter.matches(frame) {
                if !info.is_outgoing {
                    self.report_unlisted_frame(
                        frame,
                        start + start.elapsed().saturating_sub(info.age),
                        &lan,
                    );
                }
                continue;
            }
            if info.is_outgoing && !self.is_local_frame(frame, &lan) {
                continue;
            }
            let summary = parse_frame(frame);
            // A test set neither stands in for a silent publisher, nor is missed after its test.
            if let Some(FrameSummary { control_block, .. }) =
                summary.filter(|_| !is_simulated(frame))
            {
                let time_to_live = parse_time_to_live(frame);
                self.lock_publishers().record_local_frame(
                    Instant::now(),
                    control_block,
                    time_to_live,
                );
                if !info.is_outgoing {
                    lan.expect_frame(time_to_live.unwrap_or(DEFAULT_TIME_TO_LIVE));
                }
            }
            let Some(summary) = summary else {
                self.report_foreign_frame(frame);
                continue;
            };
            if !self.uplink.admit_packet(&mut info, || frame[..ADDRESS_BYTES].into(), frame).await {
                continue;
            }
            if lan.lock_injected_states().has_state(Instant::now(), summary) {
                let detail = "a peer's frame has returned from another interface and would loop; list the local publishers";
                self.uplink.raise_device_alarm(
                    AlarmKind::MessageUnexpected,
                    summary.control_block,
                    detail,
                );
                continue;
            }
            let (addresses, body) = frame.split_at(ADDRESS_BYTES);
            let frame = [addresses, info.vlan_tag.as_slice().as_flattened(), body].concat();
            let time = start.elapsed().saturating_sub(info.age);
            self.submit_frame(&mut scheduler, time, summary, frame.into(), info.age);
        }
    }

    /// Returns whether an outgoing `frame` is known to come from a publisher on this host, and not
    /// to be a copy of a frame that the host has received or a gateway has injected.
    fn is_local_frame(&self, frame: &[u8], lan: &LanStatus) -> bool {
        let socket = self.subscription.port.get_socket();
        let is_loopback = get_interface_flags(socket, &self.interface)
            .is_ok_and(|flags| flags & nix::libc::IFF_LOOPBACK != 0);
        !is_loopback
            && (frame.as_chunks().0.get(1).is_some_and(|source| lan.is_host_address(source))
                || marks_sent_frames(socket)
                    && (!lan.has_controller() || self.has_local_origin(frame)))
    }

    /// Raises an alarm if the origin of an outgoing `frame` on a bridge's port is unknown.
    fn has_local_origin(&self, frame: &[u8]) -> bool {
        let origin = self.subscription.find_origin(frame);
        if origin == Some(Origin::Unknown)
            && !self.uplink.is_standby()
            && let Some(summary) = parse_frame(frame)
        {
            let detail = "cannot tell whether this host published or bridged an outgoing frame";
            let detail = append_frame_identity(detail, frame);
            self.uplink.raise_device_alarm(
                AlarmKind::MessageRejected,
                summary.control_block,
                detail,
            );
        }
        origin == Some(Origin::Local)
    }

    fn lock_publishers(&self) -> MutexGuard<'_, PublisherMonitor> {
        self.publishers.lock().expect("no holder of the lock panics")
    }

    /// Reports a frame that `publishers` excludes, if it may come from the spare of a listed device.
    /// A source that another service lists is a device of its own.
    fn report_unlisted_frame(&self, frame: &[u8], arrival: Instant, lan: &LanStatus) {
        if let Some(FrameSummary { control_block, .. }) = parse_frame(frame)
            && self.filter.groups.contains(&control_block.group)
            && !self.uplink.is_standby()
            && let Some(missing) =
                self.lock_publishers().find_missing_publisher(arrival, parse_time_to_live(frame))
            && !lan.is_publisher_listed(&self.interface, frame)
        {
            let detail = format_args!(
                "the source is not among publishers, and publisher {} is silent",
                format_address(missing)
            );
            let detail = append_frame_identity(detail, frame);
            self.uplink.raise_device_alarm(AlarmKind::MessageRejected, control_block, detail);
        }
    }

    /// Fails if `frame` would wait behind an overdue one.
    fn send_frame(&self, frame: &[u8]) -> io::Result<Transmission> {
        let port = &self.subscription.port;
        let sender = match self.sender.get() {
            Some(sender) => sender,
            None => {
                let socket =
                    RawSocket::from(open_sending_socket(port.index, Some(port.get_socket()))?);
                socket.set_nonblocking(true)?;
                if self.uplink.service.is_urgent() {
                    raise_priority(&socket)?;
                }
                self.sender.get_or_init(|| socket)
            }
        };
        lock(&self.overdue).check_queue(sender, &())?;
        let transmission = port.lock_taps().start_transmission();
        sender.send(frame)?;
        Ok(transmission)
    }

    /// Returns when the last required copy of `frame`, whose bound ends at `expiry`, left, if all have.
    fn find_departure(
        &self,
        transmission: &mut Transmission,
        frame: &[u8],
        expiry: Instant,
    ) -> Option<Instant> {
        let departure = self.subscription.port.lock_taps().find_departure(transmission, frame);
        // One congested port of a bridge does not stop the frames for the others.
        if !transmission.has_left_any_port() {
            lock(&self.overdue).record_missing_packet(self.sender.get()?, (), expiry);
        }
        departure
    }

    fn report_frame_error(&self, summary: FrameSummary, frame: &[u8], detail: impl Display) {
        let detail = append_frame_identity(detail, frame);
        self.uplink.raise_device_alarm(AlarmKind::DeviceError, summary.control_block, detail);
    }

    fn submit_frame(
        &self,
        scheduler: &mut Scheduler,
        time: Duration,
        summary: FrameSummary,
        frame: Bytes,
        age: Duration,
    ) {
        let frame = match self.uplink.get_row_id() {
            Some(id) => Message::RowFrame(id, frame.slice(HEADER_BYTES..)).encode(),
            None => frame,
        };
        let send = || self.uplink.send_message(frame.clone(), age, summary.control_block).is_ok();
        let Some(sender) = self.uplink.get_sender() else {
            // Raises the alarm for a flow that is not open.
            send();
            return;
        };
        let spec = &sender.get_info().spec;
        if frame.len() > spec.max_message_bytes as usize {
            self.lock_publishers()
                .record_oversized_frame(Instant::now(), parse_time_to_live(&frame));
        }
        // The rest of the flow is for the probes and the other services. An outdated flow has no probes.
        let contract = match &self.uplink.service.flow {
            Some(own) if scheduler.is_shared || self.uplink.flow.has_all_tokens(&sender) => {
                Contract {
                    burst_messages: own.burst_messages,
                    interval_ns: compute_interval_ns(own),
                }
            }
            _ => Contract {
                burst_messages: spec.burst_messages,
                interval_ns: spec.message_interval_ns,
            },
        };
        let result = scheduler.submit_frame(time, contract, summary, send);
        if let Some(count) = scheduler.poll_excess_block_count(contract) {
            let detail = format_args!(
                "{count} control blocks share a burst of {}, so simultaneous new states can be rejected; set control_block_count",
                contract.burst_messages
            );
            self.uplink.raise_alarm(AlarmKind::FlowUndersized, detail);
        }
        let (kind, detail) = match result {
            Ok(()) => return,
            Err(Throttle::Repeat) => (
                AlarmKind::MessageThrottled,
                "a repeat was dropped, because the flow's remaining burst_messages are reserved for new states",
            ),
            Err(Throttle::Excess) => (
                AlarmKind::MessageRejected,
                "the control block exceeds its share of the flow's burst_messages and peak_messages_per_second",
            ),
        };
        if kind == AlarmKind::MessageRejected {
            sender.report_rejection(&frame, age, Rejection::RateExceeded);
        }
        let detail = append_frame_identity(detail, &frame);
        self.uplink.raise_device_alarm(kind, summary.control_block, detail);
    }

    /// Reports a selected frame that is not GOOSE. Every protocol uses the broadcast address.
    fn report_foreign_frame(&self, frame: &[u8]) {
        if let [group, publisher, ..] = *frame.as_chunks().0
            && group != BROADCAST_ADDRESS
            && !self.uplink.is_standby()
        {
            let detail = format_args!("a frame to group {} is not GOOSE", format_address(group));
            self.uplink.raise_device_alarm(
                AlarmKind::MessageRejected,
                format_address(publisher),
                detail,
            );
        }
    }
}

impl Adapter for GooseAdapter {
    /// A frame that a gateway with this configuration would send back is refused, so no loop forms
    /// even while both gateways of a pair are active.
    fn inject_message(
        self: Arc<Self>,
        frame: &Bytes,
        _peer: &str,
        expiry: Instant,
        lan: &LanStatus,
    ) -> Injection {
        let Some(summary @ FrameSummary { control_block, .. }) = parse_frame(frame) else {
            self.uplink
                .raise_alarm(AlarmKind::MessageUnexpected, "the message is not a GOOSE frame");
            return Injection::Complete(false);
        };
        if lan.is_frame_selected(&self.interface, frame) {
            let detail =
                "a peer's frame matches the local groups and could loop; list the local publishers";
            self.uplink.raise_device_alarm(AlarmKind::MessageUnexpected, control_block, detail);
            return Injection::Complete(false);
        }
        let result = lan.check_carrier().and_then(|()| Ok(self.send_frame(frame)?));
        lan.lock_injected_states().record_frame(Instant::now(), summary);
        if !is_simulated(frame) {
            let time_to_live = parse_time_to_live(frame);
            self.lock_publishers().record_remote_frame(Instant::now(), control_block, time_to_live);
        }
        let mut transmission = match result {
            Ok(transmission) => transmission,
            Err(error) => {
                let detail = format_args!("cannot send a frame on {:?}: {error}", self.interface);
                self.report_frame_error(summary, frame, detail);
                return Injection::Complete(false);
            }
        };
        let (adapter, sent_frame, frame) = (self.clone(), frame.clone(), frame.clone());
        confirm_departure(
            lan,
            expiry,
            move || adapter.find_departure(&mut transmission, &sent_frame, expiry),
            move |cause| self.report_frame_error(summary, &frame, format_args!("a frame {cause}")),
        )
    }

    fn get_check_interval(&self) -> Duration {
        self.lock_publishers().compute_check_interval()
    }

    fn has_unheard_sender(&self) -> bool {
        self.lock_publishers().has_unheard_sender()
    }

    fn find_sender_fault(&self) -> Option<&'static str> {
        self.lock_publishers().find_fault(Instant::now())
    }

    fn check_socket(&self, lan: &LanStatus) -> bool {
        let (subscription, port) = (&self.subscription, &self.subscription.port);
        self.uplink.report_overflow(|| subscription.take_drop_count());
        self.lock_publishers().report_changes(&self.uplink);
        if !port.is_current() {
            return false;
        }
        let result = port.update_monitors(lan);
        if let Err(error) = result.and(subscription.update_origins(lan.has_controller())) {
            let detail = format_args!("cannot watch the physical ports: {error}");
            self.uplink.raise_alarm(AlarmKind::DeviceError, detail);
        }
        true
    }
}
