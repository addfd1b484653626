//! The pacer's loop: sleep, read, fill at the cut-off, release each slot after a secret delay.
//!
//! Work whose duration depends on the payload lies in the lead and the guard, which last equally
//! long at any load, or at the start of the sleep.

#[cfg(test)]
mod tests;

use std::sync::{Arc, OnceLock};

use flatwire_model::timing::MAX_READ_INTERVAL_NS;
use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_model::{MAX_PORT_COUNT, MIN_BOOKED_RECORD_BYTES};
use flatwire_proto::{Forwarder, ForwarderCommand, ForwarderEvent, estimate_record_bytes};
use flatwire_sys::udp::ReceiveBatch;
use rtrb::{Consumer, Producer};

use crate::masking::MaskingDelay;
use crate::port::Port;
use crate::port_reader::ReadContext;
use crate::sleep_debt::SleepDebt;
use crate::whole_core::WholeCore;
use crate::window::Window;
use crate::{Activity, PacerLoad, RelayClock};

/// An upper estimate for one call of [`Forwarder::advance_rerouting`].
const REROUTING_STEP_NS: u64 = 15_000;
/// An upper estimate for one command. The lead reads none this close to the cut-off.
const COMMAND_MARGIN_NS: u64 = 5_000;
/// What one step adds to the resident part of each receive buffer.
const PREFAULT_STEP_BYTES: usize = 1_024;
/// Rerouting and reserving memory take at most a quarter of a sleep. [`SleepDebt`] counts the whole sleep, and the rest of its
/// 7% still exceeds the 5% below which the kernel throttles the thread.
const REROUTING_SLEEP_DIVISOR: u64 = 4;

/// See [`PacerHandle::set_event_callback`](crate::PacerHandle::set_event_callback).
pub(crate) struct EventCallback(pub Box<dyn Fn() + Send + Sync>);

impl std::fmt::Debug for EventCallback {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("EventCallback")
    }
}

/// The thread's ends of the channels to its [`PacerHandle`](crate::PacerHandle).
pub(crate) struct Channels {
    pub commands: Consumer<ForwarderCommand>,
    pub events: Producer<ForwarderEvent>,
    pub port_updates: Consumer<Vec<Port>>,
    pub event_callback: Arc<OnceLock<EventCallback>>,
    pub load: Arc<PacerLoad>,
    pub whole_core: Option<WholeCore>,
}

/// The filled slots of a link that wait for their send call.
#[derive(Clone, Copy, Debug)]
struct PendingSend {
    /// An index into `Worker::ports`.
    port_index: usize,
    /// How many of the link's slots are due. The call sends all that the link's capacity allows.
    slot_count: u64,
    /// The secret delay from the planned end of the previous call, or of the guard.
    gap_ns: u64,
    /// The planned length of the call.
    call_ns: u64,
    /// The planned time from the end of this call to the start of the window's last one.
    remaining_ns: u64,
}

pub(crate) struct Worker {
    forwarder: Forwarder,
    clock: RelayClock,
    ports: Vec<Port>,
    channels: Channels,
    batch: ReceiveBatch,
    planned_window: Window,
    /// The timing of the current window.
    window: Window,
    has_priority: bool,
    sleep_debt: SleepDebt,
    lead: MaskingDelay,
    shift: MaskingDelay,
    gap: MaskingDelay,
    /// The secret time from the next wake-up to its cut-off.
    lead_ns: u64,
    /// The secret delay from the next slot time to its cut-off.
    shift_ns: u64,
    /// In sending order.
    pending_sends: Vec<PendingSend>,
    /// Whether a change of the links may have left memory to reserve.
    is_reserving: bool,
    /// The largest inbound slot, and the resident part of each receive buffer.
    max_datagram_bytes: usize,
    resident_datagram_bytes: usize,
}

impl Worker {
    /// `seed` determines the masking delays and must be secret.
    pub(crate) fn new(
        forwarder: Forwarder,
        clock: RelayClock,
        ports: Vec<Port>,
        channels: Channels,
        has_priority: bool,
        seed: [u8; 32],
    ) -> Self {
        let mut worker = Self {
            forwarder,
            clock,
            ports,
            channels,
            batch: ReceiveBatch::default(),
            planned_window: Window::default(),
            window: Window::default(),
            has_priority,
            sleep_debt: SleepDebt::default(),
            shift: MaskingDelay::new(seed, 0),
            gap: MaskingDelay::new(seed, 1),
            lead: MaskingDelay::new(seed, 2),
            lead_ns: 0,
            shift_ns: 0,
            pending_sends: Vec::with_capacity(MAX_PORT_COUNT),
            is_reserving: false,
            max_datagram_bytes: 0,
            resident_datagram_bytes: 0,
        };
        worker.forwarder.reserve_memory();
        worker.handle_link_change();
        while worker.advance_reservation() {}
        worker
    }

    /// Sleeps, and then serves one window or, if that is far off, only reads.
    pub(crate) fn run_step(&mut self) {
        if let Some(cutoff_ns) = self.wait_for_cutoff() {
            let mut ready_ns = cutoff_ns + self.window.guard_ns;
            self.fill_slots(cutoff_ns);
            for index in 0..self.pending_sends.len() {
                ready_ns = self.send_slot(ready_ns, self.pending_sends[index]);
            }
        }
    }

    /// Sleeps and reads. Returns the time of the cut-off if it has come.
    fn wait_for_cutoff(&mut self) -> Option<u64> {
        let slots = self.ports.iter().filter_map(|port| self.forwarder.get_next_slot(port.index));
        let due_ns = slots.map(|slot| slot.prepare_ns).min();
        let now_ns = self.clock.now_ns();
        let planned_ns = due_ns.unwrap_or(now_ns + 2 * MAX_READ_INTERVAL_NS) + self.shift_ns;
        let idle_ns = planned_ns.saturating_sub(now_ns + self.lead_ns);
        let sleep_count = idle_ns.div_ceil(MAX_READ_INTERVAL_NS).max(1);
        let wake_ns = self.sleep_until_lead(now_ns, idle_ns / sleep_count);
        if wake_ns > planned_ns + SEND_JITTER_NS {
            // The backlog of a stall would overrun the read, by a time that depends on the load.
            if self.planned_window.max_extra_slot_count == 0 {
                self.ports.iter_mut().for_each(|port| port.limit_read(&self.forwarder));
            } else {
                self.ports.iter_mut().for_each(Port::discard_saved_budget);
            }
        }
        self.read_input(wake_ns);
        if sleep_count > 1 {
            return None;
        }
        self.window = self.planned_window;
        if wake_ns > planned_ns + SEND_JITTER_NS / 2 {
            let lateness_ns = wake_ns - (planned_ns - self.shift_ns);
            self.window = self.window.to_late_window(lateness_ns, self.has_priority);
        }
        let cutoff_ns = planned_ns.max(wake_ns + self.window.read_ns);
        self.read_commands_until(cutoff_ns - COMMAND_MARGIN_NS);
        let read_ns = self.clock.spin_until(cutoff_ns);
        if wake_ns < planned_ns {
            self.read_input(read_ns);
        } else if !self.has_priority {
            // Such a window may have no lead, and a limit would starve the slots that it catches up.
            (0..self.channels.commands.slots()).for_each(|_| _ = self.read_command(read_ns));
        }
        self.shift_ns = self.shift.sample_delay_ns(cutoff_ns, self.planned_window.shift_range_ns)
            + self.shift.sample_dither_ns(self.planned_window.dither_range_ns);
        self.lead_ns = self.planned_window.lead_ns
            + self.lead.sample_delay_ns(cutoff_ns, self.planned_window.lead_range_ns);
        Some(cutoff_ns)
    }

    /// Idles from `now_ns` for `idle_ns`, and returns the time then. A busy pacer with a whole core
    /// wakes earlier and reads, so that full cells do not overrun its shortened lead.
    fn sleep_until_lead(&mut self, now_ns: u64, idle_ns: u64) -> u64 {
        let has_whole_core = self.channels.whole_core.as_ref().is_some_and(WholeCore::is_active);
        let early_ns =
            if has_whole_core { self.planned_window.limit_early_read_ns(idle_ns) } else { 0 };
        self.reroute_copies(now_ns, idle_ns - early_ns);
        let end_ns = now_ns + (idle_ns - early_ns) / REROUTING_SLEEP_DIVISOR;
        while self.is_reserving && self.clock.now_ns() < end_ns {
            self.is_reserving = self.advance_reservation();
        }
        self.clock.sleep_until(self.sleep_debt.plan_sleep(now_ns, now_ns + idle_ns - early_ns));
        if early_ns == 0 {
            return self.clock.now_ns();
        }
        self.read_input(self.clock.now_ns());
        self.clock.spin_until(now_ns + idle_ns)
    }

    /// Routes spare copies around blocked links in the first part of a sleep of `sleep_ns` from
    /// `start_ns`. The rest of the work waits for the next sleep, so the wake-up keeps its time.
    fn reroute_copies(&mut self, start_ns: u64, sleep_ns: u64) {
        let end_ns =
            start_ns + sleep_ns.saturating_sub(REROUTING_STEP_NS) / REROUTING_SLEEP_DIVISOR;
        let mut now_ns = start_ns;
        while now_ns < end_ns && self.forwarder.advance_rerouting(now_ns) {
            now_ns = self.clock.now_ns();
        }
        self.channels.load.add_time(Activity::Receive, now_ns - start_ns);
    }

    /// Fills the slots that are due at `cutoff_ns`, and gives them a secret order and gaps.
    fn fill_slots(&mut self, cutoff_ns: u64) {
        let start_ns = self.clock.now_ns();
        self.pending_sends.clear();
        for (port_index, port) in self.ports.iter().enumerate() {
            let slot = self.forwarder.get_next_slot(port.index);
            if let Some(slot) = slot.filter(|slot| slot.prepare_ns <= cutoff_ns) {
                let due_count = 1 + (cutoff_ns - slot.prepare_ns) / slot.schedule.period_ns();
                let slot_count = due_count.min(1 + self.window.extra_slot_count);
                let call_ns = self.window.compute_call_ns(slot.schedule, slot_count);
                let gap_ns = self.gap.sample_delay_ns(cutoff_ns, self.window.gap_range_ns);
                let position = self.gap.sample_index(self.pending_sends.len() + 1);
                self.pending_sends.insert(
                    position,
                    PendingSend { port_index, slot_count, gap_ns, call_ns, remaining_ns: 0 },
                );
            }
        }
        for index in (1..self.pending_sends.len()).rev() {
            let next = self.pending_sends[index];
            let call_ns = if index + 1 < self.pending_sends.len() { next.call_ns } else { 0 };
            self.pending_sends[index - 1].remaining_ns = next.gap_ns + call_ns + next.remaining_ns;
        }
        let mut release_ns = cutoff_ns + self.window.guard_ns;
        for send in &self.pending_sends {
            release_ns += send.gap_ns;
            self.ports[send.port_index].fill_slots(
                [cutoff_ns, release_ns],
                send.slot_count,
                &mut self.forwarder,
            );
            release_ns += send.call_ns;
        }
        self.record_activity(Activity::Fill, start_ns);
    }

    /// Makes the call of `send` its gap after `ready_ns` or, if that time has passed, its gap after
    /// now. Returns the planned end of the call.
    fn send_slot(&mut self, ready_ns: u64, send: PendingSend) -> u64 {
        let now_ns = self.clock.now_ns();
        let release_ns =
            send.gap_ns + if now_ns < ready_ns + send.gap_ns { ready_ns } else { now_ns };
        let sent_ns = self.clock.spin_until(release_ns);
        if let Some(slot) = self.ports[send.port_index].send_slots(sent_ns, &mut self.forwarder) {
            self.channels.load.record_lateness(sent_ns.saturating_sub(slot.slot_time_ns));
        }
        // An interrupt before the cell reached the device would otherwise shorten the next gap.
        let transmit_ns = self.ports[send.port_index].read_transmit_time_ns(
            &self.clock,
            &mut self.batch,
            send.call_ns + send.remaining_ns,
        );
        self.record_activity(Activity::Send, sent_ns);
        sent_ns.max(transmit_ns.unwrap_or(0)) + send.call_ns
    }

    /// Passes commands and received cells to the forwarder, and its events to the ring.
    fn read_input(&mut self, now_ns: u64) {
        self.read_commands(now_ns);
        let mut context = ReadContext {
            clock: &self.clock,
            wall_offset_ns: self.clock.read_wall_offset_ns(),
            batch: &mut self.batch,
            forwarder: &mut self.forwarder,
        };
        self.ports.iter_mut().for_each(|port| port.receive_cells(&mut context));
        let backlog_ports = self.ports.iter().filter(|port| port.has_backlog());
        self.forwarder.finish_read(self.clock.now_ns(), backlog_ports.map(|port| port.index));
        while !self.channels.events.is_full()
            && let Some(event) = self.forwarder.poll_event()
        {
            self.channels.events.push(event).expect("the ring has a free entry");
            self.channels.event_callback.get().inspect(|callback| (callback.0)());
        }
        self.record_activity(Activity::Receive, now_ns);
    }

    fn record_activity(&self, activity: Activity, start_ns: u64) {
        self.channels.load.add_time(activity, self.clock.now_ns().saturating_sub(start_ns));
    }

    fn read_commands(&mut self, now_ns: u64) {
        while let Ok(mut ports) = self.channels.port_updates.pop() {
            for port in &mut ports {
                if let Some(previous) = self.ports.iter_mut().find(|old| old.index == port.index) {
                    port.inherit_state(previous);
                }
            }
            self.ports = ports;
            self.reserve_send_buffers();
        }
        let mut remaining_bytes = self.planned_window.command_bytes.max(1);
        while remaining_bytes > 0
            && let Some(byte_count) = self.read_command(now_ns)
        {
            remaining_bytes = remaining_bytes.saturating_sub(byte_count);
        }
    }

    /// Spends the time until `end_ns` on the commands that wait or arrive, in place of spinning.
    fn read_commands_until(&mut self, end_ns: u64) {
        while let now_ns = self.clock.now_ns()
            && now_ns < end_ns
        {
            if self.read_command(now_ns).is_some() {
                self.record_activity(Activity::Receive, now_ns);
            }
        }
    }

    /// Passes the next command to the forwarder, and returns its share of `Window::command_bytes`.
    fn read_command(&mut self, now_ns: u64) -> Option<u64> {
        let command = self.channels.commands.pop().ok()?;
        #[cfg(test)]
        crate::virtual_time::advance_time(tests::COMMAND_NS);
        let byte_count = match &command {
            ForwarderCommand::Send(record) | ForwarderCommand::SendHeld(record, _) => {
                estimate_record_bytes(record)
            }
            _ => MIN_BOOKED_RECORD_BYTES as u64,
        };
        let changes_links = matches!(command, ForwarderCommand::SetNetwork(_));
        self.forwarder.handle_command(now_ns, command);
        if changes_links {
            self.handle_link_change();
        }
        Some(byte_count)
    }

    /// Does one step of the reservation of the links' memory. Returns whether more may be pending.
    fn advance_reservation(&mut self) -> bool {
        if self.resident_datagram_bytes >= self.max_datagram_bytes {
            return self.forwarder.advance_reservation();
        }
        self.resident_datagram_bytes += PREFAULT_STEP_BYTES;
        self.batch.prefault_buffers(self.resident_datagram_bytes);
        true
    }

    fn reserve_send_buffers(&mut self) {
        let slot_count = 1 + self.planned_window.max_extra_slot_count;
        self.ports.iter_mut().for_each(|port| port.reserve_buffers(slot_count, &self.forwarder));
    }

    fn handle_link_change(&mut self) {
        let slot_sizes = self.forwarder.iter_schedules().map(|[_, inbound]| inbound.slot_bytes());
        self.max_datagram_bytes = slot_sizes.max().unwrap_or(0) as usize;
        self.is_reserving = true;
        self.planned_window = Window::new(&self.forwarder.list_window_schedules());
        self.planned_window.busy_fraction *= self.forwarder.compute_window_share();
        self.reserve_send_buffers();
        self.lead_ns = self.planned_window.lead_ns;
        self.channels.load.set_busy_fraction(self.planned_window.busy_fraction);
        if let Some(whole_core) = &mut self.channels.whole_core {
            whole_core.set_busy(self.planned_window.is_shortened);
        }
    }
}
