//! The pacer's steps: sleep, read, fill at the cut-off, release each slot after a secret delay.
//!
//! Work whose duration depends on the payload lies in the lead and the guard, which last equally
//! long at any load, or at the start of the sleep.

#[cfg(test)]
pub(crate) mod tests;

use std::sync::{Arc, OnceLock};

use flatwire_model::timing::MAX_READ_INTERVAL_NS;
use flatwire_model::timing::SEND_JITTER_NS;
use flatwire_model::timing::window_work::estimate_fill_ns;
use flatwire_model::{MAX_PORT_COUNT, MIN_BOOKED_RECORD_BYTES, NS_PER_MS, PortIndex};
use flatwire_proto::{Forwarder, ForwarderCommand, ForwarderEvent, estimate_record_bytes};
use flatwire_sys::udp::ReceiveBatch;
use flatwire_sys::wall_clock_steps::StepMonitor;
use rtrb::{Consumer, Producer};

use crate::masking::MaskingDelay;
use crate::port::{CallResult, Port, SendCall};
use crate::port_reader::ReadContext;
use crate::sleep_debt::SleepDebt;
use crate::whole_core::WholeCore;
use crate::window::{Window, estimate_read_ns};
use crate::{Activity, PacerLoad, RelayClock};

/// Reads between windows follow a slot time by multiples of this, as the event loop's ticks do.
const READ_GRID_NS: u64 = NS_PER_MS;
/// An upper estimate for one call of [`Forwarder::advance_rerouting`].
const REROUTING_STEP_NS: u64 = 15_000;
/// An upper estimate for one command. The lead reads none this close to the cut-off.
const COMMAND_MARGIN_NS: u64 = 5_000;
/// The first read after a stall is padded for this many large slots of each link. That covers the frequent
/// stalls, of up to two periods. Padding for a longer one would delay its messages by a fifth of it.
const PADDED_BACKLOG_SLOT_COUNT: u64 = 3;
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
    pub wall_clock_steps: StepMonitor,
}

/// The filled slots of a link that wait for their send call.
#[derive(Clone, Copy, Debug)]
struct PendingSend {
    /// An index into `Worker::ports`, which no step changes before the window's last call.
    port_index: usize,
    /// How many of the link's slots are due. The call sends all that the link's capacity allows.
    slot_count: u64,
    /// The secret delay from the planned end of the previous call.
    gap_ns: u64,
    /// The planned length of the call.
    call_ns: u64,
    /// The part of `call_ns` that may precede the transmit timestamp.
    segmentation_ns: u64,
    /// The planned time from the end of this call to the start of the window's last one.
    remaining_ns: u64,
}

/// How the leading thread passes the time until the next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wait {
    Sleep(u64),
    Spin(u64),
    /// A spin that a new command ends.
    SpinOrRead(u64),
}

/// What the worker waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    /// A read that is not part of a window.
    Read,
    /// The read of a busy pacer with a whole core, before its lead starts at `lead_start_ns`.
    EarlyRead {
        lead_start_ns: u64,
    },
    /// The start of the lead.
    Lead {
        is_awake: bool,
    },
    Cutoff,
    /// The release of `pending_sends[index]`.
    Release {
        index: usize,
    },
    /// The end of the leader's send call.
    Call {
        index: usize,
    },
}

pub(crate) struct Worker {
    stage: Stage,
    /// When the step that ends `stage` is due.
    due_ns: u64,
    /// The earliest prepare time of the slots of the current or the coming window.
    window_ns: u64,
    /// How often `Channels::wall_clock_steps` has reported a step.
    wall_clock_step_count: u64,
    /// When the latest read began.
    read_ns: u64,
    /// Whether the latest window began after its send jitter.
    is_late: bool,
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
    /// The secret time from the next wake-up to its guard.
    lead_ns: u64,
    /// The secret delay from the next slot time to the end of its lead.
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
            stage: Stage::Read,
            due_ns: 0,
            window_ns: 0,
            wall_clock_step_count: 0,
            read_ns: 0,
            is_late: false,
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
        worker.read_ns = worker.clock.now_ns();
        worker.plan_sleep();
        worker
    }

    pub(crate) fn get_load(&self) -> &Arc<PacerLoad> {
        &self.channels.load
    }

    pub(crate) fn get_due_ns(&self) -> u64 {
        self.due_ns
    }

    /// Returns until when a step that starts at `now_ns` is planned to hold the worker.
    pub(crate) fn estimate_step_end_ns(&self, now_ns: u64) -> u64 {
        match self.stage {
            Stage::Lead { .. } => now_ns + self.lead_ns + self.planned_window.guard_ns,
            Stage::Cutoff => now_ns.max(self.due_ns) + self.window.guard_ns,
            _ => self.due_ns,
        }
    }

    /// Returns the slot time of the first window that has not begun. During a window, it is an estimate.
    pub(crate) fn get_next_window_ns(&self) -> u64 {
        match self.stage {
            Stage::Read | Stage::EarlyRead { .. } | Stage::Lead { is_awake: false } => {
                self.window_ns
            }
            _ => self.window_ns + self.planned_window.period_ns,
        }
    }

    pub(crate) fn get_wait(&self) -> Wait {
        match self.stage {
            Stage::Read | Stage::EarlyRead { .. } | Stage::Lead { is_awake: false } => {
                Wait::Sleep(self.due_ns)
            }
            Stage::Lead { is_awake: true } | Stage::Release { .. } => Wait::Spin(self.due_ns),
            Stage::Cutoff if self.clock.now_ns() + COMMAND_MARGIN_NS < self.due_ns => {
                Wait::SpinOrRead(self.due_ns)
            }
            Stage::Cutoff => Wait::Spin(self.due_ns),
            Stage::Call { .. } => Wait::Spin(0),
        }
    }

    /// Does the next step if it is due, or if the caller `has_slept` for it. Returns a call that the
    /// caller must make and then pass to [`Self::finish_call`].
    pub(crate) fn advance_stage(&mut self, has_slept: bool) -> Option<SendCall> {
        let now_ns = self.clock.now_ns();
        if now_ns < self.due_ns && !(has_slept && matches!(self.get_wait(), Wait::Sleep(_))) {
            if self.stage == Stage::Cutoff {
                self.read_commands_until(self.due_ns - COMMAND_MARGIN_NS);
            }
            return None;
        }
        match self.stage {
            Stage::Read if now_ns < self.window_ns => {
                self.read_input(now_ns);
                self.plan_sleep();
            }
            Stage::EarlyRead { lead_start_ns } => {
                self.read_input(now_ns);
                (self.stage, self.due_ns) = (Stage::Lead { is_awake: true }, lead_start_ns);
            }
            Stage::Read | Stage::Lead { .. } => self.start_lead(now_ns),
            Stage::Cutoff => self.start_guard(now_ns),
            Stage::Release { index } => return self.claim_call(index, now_ns),
            // The other thread has stalled in its call.
            Stage::Call { index } => self.plan_release(index + 1, now_ns),
        }
        None
    }

    /// Records a send call. If its thread still `is_leading`, the window continues from its end.
    pub(crate) fn finish_call(&mut self, result: CallResult, is_leading: bool) {
        let (sent_ns, transmit_ns) = (result.sent_ns, result.transmit_ns.unwrap_or(0));
        self.channels.load.record_lateness(result.compute_lateness_ns());
        self.record_activity(Activity::Send, result.sent_ns);
        if let Some(port) = find_port(&mut self.ports, result.get_port()) {
            port.finish_call(result, &mut self.forwarder);
        }
        if let (Stage::Call { index }, true) = (self.stage, is_leading) {
            // An interrupt before the cell reached the device would otherwise shorten the next gap.
            let PendingSend { call_ns, segmentation_ns, .. } = self.pending_sends[index];
            let start_ns = sent_ns.max(transmit_ns.saturating_sub(segmentation_ns));
            self.plan_release(index + 1, start_ns + call_ns);
        } else if matches!(self.get_wait(), Wait::Sleep(_)) {
            // The other thread has planned that sleep without this link.
            self.plan_sleep();
        }
    }

    /// Plans the wake-up for the next window or, if that is far off, for a read. The first part of the
    /// sleep has the work that no window has time for.
    fn plan_sleep(&mut self) {
        let slots = self.ports.iter().filter_map(|port| port.get_next_slot(&self.forwarder));
        let prepare_ns = slots.map(|slot| slot.prepare_ns).min();
        let now_ns = self.clock.now_ns();
        self.window_ns = prepare_ns.unwrap_or(self.read_ns + 2 * READ_GRID_NS);
        let unread_ns = self.window_ns.saturating_sub(self.read_ns);
        let mut wake_ns = (self.window_ns + self.shift_ns).saturating_sub(self.lead_ns).max(now_ns);
        self.stage = Stage::Lead { is_awake: false };
        if unread_ns > MAX_READ_INTERVAL_NS && self.window_ns > now_ns + READ_GRID_NS / 2 {
            let grid_ns = self.window_ns - (unread_ns - 1) / READ_GRID_NS * READ_GRID_NS;
            (self.stage, wake_ns) = (Stage::Read, (grid_ns + self.shift_ns / 2).max(now_ns));
        } else if self.channels.whole_core.as_ref().is_some_and(WholeCore::is_active)
            && let early_ns @ 1.. = self.planned_window.limit_early_read_ns(wake_ns - now_ns)
        {
            // Full cells would overrun the shortened lead.
            self.stage = Stage::EarlyRead { lead_start_ns: wake_ns };
            wake_ns -= early_ns;
        }
        self.reroute_copies(now_ns, wake_ns - now_ns);
        let end_ns = now_ns + (wake_ns - now_ns) / REROUTING_SLEEP_DIVISOR;
        while self.is_reserving && self.clock.now_ns() < end_ns {
            self.is_reserving = self.advance_reservation();
        }
        self.due_ns = self.sleep_debt.plan_sleep(now_ns, wake_ns);
    }

    /// Selects the window and reads. Returns the time to which the read is padded.
    ///
    /// The cells that have waited through a stall are read at once, since the forwarder holds all
    /// messages while they may hide a pause.
    fn read_after_sleep(&mut self, wake_ns: u64) -> u64 {
        let is_late = wake_ns > self.window_ns + self.shift_ns + SEND_JITTER_NS;
        let is_first = is_late && !self.is_late;
        self.is_late = is_late;
        if is_late {
            self.ports.iter_mut().for_each(|port| port.set_late_budget(is_first, &self.forwarder));
        }
        let estimate_ns = self.read_input(wake_ns);
        self.select_window(wake_ns);
        // A late window of small slots already has the time for those that it serves.
        let has_large_slots = self.planned_window.max_extra_slot_count == 0;
        let slot_count = if is_first && has_large_slots { PADDED_BACKLOG_SLOT_COUNT } else { 1 };
        estimate_ns.min(slot_count * self.window.read_ns)
    }

    /// Reads, and fills the slots if their time has come. Otherwise plans a second read.
    fn start_lead(&mut self, wake_ns: u64) {
        let read_end_ns = wake_ns + self.read_after_sleep(wake_ns);
        let lead_end_ns = read_end_ns.max(self.window_ns + self.shift_ns);
        (self.stage, self.due_ns) = (Stage::Cutoff, lead_end_ns);
        if wake_ns < self.window_ns {
            self.read_commands_until(lead_end_ns - COMMAND_MARGIN_NS);
            // The lock is held equally long at any load, so the other thread covers as many stalls.
            return self.channels.load.spin_until(&self.clock, read_end_ns);
        }
        self.read_commands_until(lead_end_ns + self.window.command_ns - COMMAND_MARGIN_NS);
        if !self.has_priority && wake_ns >= self.window_ns + self.shift_ns {
            // Such a window may have no lead, and a limit would starve the slots that it catches up.
            let now_ns = self.clock.now_ns();
            (0..self.channels.commands.slots()).for_each(|_| _ = self.read_command(now_ns));
        }
        self.fill_slots(wake_ns, lead_end_ns, 0);
    }

    fn select_window(&mut self, now_ns: u64) {
        self.window = self.planned_window;
        if now_ns > self.window_ns + self.shift_ns + SEND_JITTER_NS / 2 {
            self.window = self.window.to_late_window(now_ns - self.window_ns, self.has_priority);
        }
    }

    /// Reads the cells that have arrived during the lead, and fills the slots.
    fn start_guard(&mut self, now_ns: u64) {
        if now_ns > self.due_ns + self.window.guard_ns {
            // After a stall in the lead, the guard would no longer cover the work.
            return self.start_lead(now_ns);
        }
        let read_estimate_ns = self.read_input(now_ns);
        self.fill_slots(self.due_ns, self.due_ns, read_estimate_ns);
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

    /// Fills the slots that are due at `cutoff_ns`, gives them a secret order and gaps, and waits for
    /// the end of the guard that starts at `lead_end_ns`. That guard has had `work_ns` of other work.
    fn fill_slots(&mut self, cutoff_ns: u64, lead_end_ns: u64, mut work_ns: u64) {
        let start_ns = self.clock.now_ns();
        let overrun_ns = start_ns.max(lead_end_ns).saturating_sub(self.window_ns + self.shift_ns);
        self.window = self.window.to_overrun_window(overrun_ns);
        let Window { shift_range_ns, max_shift_ns, lead_range_ns, .. } = self.planned_window;
        self.shift_ns = self.shift.sample_limited_delay_ns(cutoff_ns, shift_range_ns, max_shift_ns)
            + self.shift.sample_dither_ns(self.planned_window.dither_range_ns);
        self.lead_ns =
            self.planned_window.lead_ns + self.lead.sample_delay_ns(cutoff_ns, lead_range_ns);
        self.pending_sends.clear();
        for (port_index, port) in self.ports.iter_mut().enumerate() {
            let slot = port.get_next_slot(&self.forwarder);
            if let Some(slot) = slot.filter(|slot| slot.prepare_ns <= cutoff_ns)
                && !port.defer_slot(&slot, cutoff_ns, &mut self.forwarder, &mut self.batch)
            {
                let due_count = 1 + (cutoff_ns - slot.prepare_ns) / slot.schedule.period_ns();
                let slot_count = due_count.min(1 + self.window.extra_slot_count);
                work_ns += slot_count * estimate_fill_ns(slot.schedule);
                let call_ns = self.window.compute_call_ns(slot.schedule, slot_count);
                let segmentation_ns = Window::estimate_segmentation_ns(slot.schedule, slot_count);
                let gap_ns = self.gap.sample_delay_ns(cutoff_ns, self.window.gap_range_ns);
                let position = self.gap.sample_index(self.pending_sends.len() + 1);
                self.pending_sends.insert(
                    position,
                    PendingSend {
                        port_index,
                        slot_count,
                        gap_ns,
                        call_ns,
                        segmentation_ns,
                        remaining_ns: 0,
                    },
                );
            }
        }
        if let Some(first) = self.pending_sends.first_mut() {
            first.gap_ns = 0;
            first.call_ns += self.window.first_call_padding_ns;
        }
        for index in (1..self.pending_sends.len()).rev() {
            let next = self.pending_sends[index];
            let call_ns = if index + 1 < self.pending_sends.len() { next.call_ns } else { 0 };
            self.pending_sends[index - 1].remaining_ns = next.gap_ns + call_ns + next.remaining_ns;
        }
        let ready_ns = lead_end_ns + self.window.compute_guard_ns(work_ns);
        let mut release_ns = ready_ns;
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
        self.plan_release(0, ready_ns);
        if !self.pending_sends.is_empty() {
            self.channels.load.spin_until(&self.clock, ready_ns);
        }
    }

    /// Plans the call of `pending_sends[index]` its gap after `ready_ns` or, if that time has passed,
    /// its gap after now. After the last call, plans the sleep.
    fn plan_release(&mut self, index: usize, ready_ns: u64) {
        let Some(&PendingSend { gap_ns, .. }) = self.pending_sends.get(index) else {
            return self.plan_sleep();
        };
        let now_ns = self.clock.now_ns();
        self.stage = Stage::Release { index };
        self.due_ns = gap_ns + if now_ns < ready_ns + gap_ns { ready_ns } else { now_ns };
    }

    fn claim_call(&mut self, index: usize, now_ns: u64) -> Option<SendCall> {
        let send = self.pending_sends[index];
        let port = &mut self.ports[send.port_index];
        let call = port.claim_call(now_ns, send.call_ns + send.remaining_ns, &mut self.forwarder);
        (self.stage, self.due_ns) = (Stage::Call { index }, now_ns + send.call_ns);
        if call.is_none() {
            self.plan_release(index + 1, self.due_ns);
        }
        call
    }

    /// Passes commands and received cells to the forwarder, and its events to the ring. Returns an
    /// upper estimate of the time for that which does not depend on what the cells carry.
    fn read_input(&mut self, now_ns: u64) -> u64 {
        self.read_ns = now_ns;
        self.read_commands(now_ns);
        let mut context = ReadContext {
            clock: &self.clock,
            wall_offset_ns: self.clock.read_wall_offset_ns(),
            count_steps: &mut || {
                self.wall_clock_step_count += u64::from(self.channels.wall_clock_steps.take_step());
                self.wall_clock_step_count
            },
            batch: &mut self.batch,
            forwarder: &mut self.forwarder,
        };
        let byte_counts = self.ports.iter_mut().map(|port| port.receive_cells(&mut context));
        let mut estimate_ns = byte_counts.map(estimate_read_ns).sum();
        let backlog_ports = self.ports.iter().filter(|port| port.has_backlog());
        self.forwarder.finish_read(self.clock.now_ns(), backlog_ports.map(|port| port.index));
        if let released_bytes @ 1.. = self.forwarder.take_released_bytes() {
            estimate_ns += estimate_read_ns(released_bytes);
        }
        while !self.channels.events.is_full()
            && let Some(event) = self.forwarder.poll_event()
        {
            self.channels.events.push(event).expect("the ring has a free entry");
            self.channels.event_callback.get().inspect(|callback| (callback.0)());
        }
        self.record_activity(Activity::Receive, now_ns);
        estimate_ns
    }

    fn record_activity(&self, activity: Activity, start_ns: u64) {
        self.channels.load.add_time(activity, self.clock.now_ns().saturating_sub(start_ns));
    }

    fn read_commands(&mut self, now_ns: u64) {
        while let Ok(mut ports) = self.channels.port_updates.pop() {
            for port in &mut ports {
                if let Some(previous) = find_port(&mut self.ports, port.index) {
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

    /// Reads the waiting commands, as far as that is possible before `end_ns`.
    fn read_commands_until(&mut self, end_ns: u64) {
        while let now_ns = self.clock.now_ns()
            && now_ns < end_ns
            && self.read_command(now_ns).is_some()
        {
            self.record_activity(Activity::Receive, now_ns);
        }
    }

    /// Passes the next command to the forwarder, and returns its share of `Window::command_bytes`.
    fn read_command(&mut self, now_ns: u64) -> Option<u64> {
        let command = self.channels.commands.pop().ok()?;
        #[cfg(test)]
        crate::virtual_time::advance_time(tests::COMMAND_NS);
        let byte_count = match &command {
            ForwarderCommand::Send(record)
            | ForwarderCommand::SendHeld(record, _)
            | ForwarderCommand::SendOverdue(record, _) => estimate_record_bytes(record),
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

fn find_port(ports: &mut [Port], index: PortIndex) -> Option<&mut Port> {
    ports.iter_mut().find(|port| port.index == index)
}
