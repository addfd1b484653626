//! The steps of the pacer.
//!
//! Work whose duration depends on the payload (receiving, filling, waking other threads) is kept
//! away from release times, so that the thread is always spinning when one arrives.

#[cfg(test)]
pub mod tests;

use std::sync::Arc;

use flatwire_model::NS_PER_US;
use flatwire_proto::{Forwarder, ForwarderCommand, ForwarderEvent};
use flatwire_sys::clock::TimerTicks;
use flatwire_sys::udp::ReceiveBatch;
use rtrb::{Consumer, Producer};

use crate::port::Port;
use crate::port_reader::ReadContext;
use crate::send_gate::{SendGate, SendRequest};
use crate::send_latency::CacheWarmer;
use crate::waiting::{Wait, WaitPolicy};
use crate::wakeup::OwnerWakeup;
use crate::work_time::WorkPadding;
use crate::{Activity, PacerLoad, PacerStatus, RelayClock, WaitStrategy};

/// No other work starts this close to a release time.
const RELEASE_MARGIN_NS: u64 = 30 * NS_PER_US;
/// The send path is warmed this long before a release, unless a send has just done that.
const WARM_UP_LEAD_NS: u64 = 110 * NS_PER_US;
/// The step of a send call starts this long before it. The standby thread cannot take over in a step.
const SEND_LEAD_NS: u64 = 5 * NS_PER_US;
/// Work that no slot is waiting for does not start this close to a release time.
const BACKGROUND_MARGIN_NS: u64 = 300 * NS_PER_US;
/// Exceeds the usual time to wake the owner. No wake-up starts this close to a cut-off.
const NOTIFICATION_COST_NS: u64 = 20 * NS_PER_US;
/// Longest time that an event waits for its notification while the thread is never idle.
const MAX_NOTIFICATION_DELAY_NS: u64 = 250 * NS_PER_US;

/// The thread's ends of the channels to its [`PacerHandle`](crate::PacerHandle).
pub struct Channels {
    pub commands: Consumer<ForwarderCommand>,
    pub events: Producer<ForwarderEvent>,
    pub port_updates: Consumer<Vec<Port>>,
    pub wakeup: Arc<OwnerWakeup>,
    pub load: Arc<PacerLoad>,
}

pub struct Worker {
    forwarder: Forwarder,
    clock: RelayClock,
    ports: Vec<Port>,
    channels: Channels,
    batch: ReceiveBatch,
    policy: WaitPolicy,
    gate: SendGate,
    padding: WorkPadding,
    timer_ticks: TimerTicks,
    /// Absent if the host has no loopback interface.
    cache_warmer: Option<CacheWarmer>,
    /// When the send path last ran.
    warmed_ns: u64,
    /// Everything that arrived before this time has been passed to the forwarder.
    input_read_ns: u64,
    /// Since when events wait in the ring without a notification.
    unnotified_since_ns: Option<u64>,
}

/// The earliest pending release and fill, each as a time and an index into `Worker::ports`.
struct Deadlines {
    release: (u64, usize),
    /// The request that `release` serves.
    request: SendRequest,
    fill: (u64, usize),
    wake_ns: u64,
}

impl Worker {
    /// `seed` determines the spacing of send calls and must be secret.
    pub fn new(
        forwarder: Forwarder,
        clock: RelayClock,
        ports: Vec<Port>,
        channels: Channels,
        status: PacerStatus,
        seed: [u8; 32],
    ) -> Self {
        let mut worker = Self {
            forwarder,
            timer_ticks: TimerTicks::new(clock.read_monotonic_offset_ns()),
            gate: SendGate::new(seed),
            padding: WorkPadding::default(),
            clock,
            ports,
            channels,
            batch: ReceiveBatch::default(),
            policy: WaitPolicy::new(status),
            cache_warmer: CacheWarmer::bind().ok(),
            warmed_ns: 0,
            input_read_ns: 0,
            unnotified_since_ns: None,
        };
        worker.configure_ports();
        worker.handle_link_change();
        worker
    }

    /// Does the most urgent piece of work.
    pub fn run_step(&mut self) -> Wait {
        let Deadlines { release, request, fill, wake_ns } = self.find_deadlines();
        let now_ns = self.clock.now_ns();
        let is_release_pending = release.0 <= now_ns + BACKGROUND_MARGIN_NS;
        let next_read_ns = self.input_read_ns + self.policy.get_read_interval_ns();
        if release.0 <= now_ns + SEND_LEAD_NS {
            self.send_cells(now_ns, release, request);
        } else if release.0 <= now_ns + RELEASE_MARGIN_NS {
            return Wait::SpinUntil(release.0 - SEND_LEAD_NS);
        } else if self.has_input_for_fill(fill) {
            return Wait::SpinUntil(now_ns + self.fill_slot(now_ns, fill.1));
        } else if (!is_release_pending || self.policy.is_sleep_urgent(now_ns))
            && let Some(wait) = self.policy.plan_forced_sleep(now_ns, fill.0)
        {
            return wait;
        } else if fill.0 <= now_ns || (next_read_ns <= now_ns && !is_release_pending) {
            self.notify_owner(now_ns - MAX_NOTIFICATION_DELAY_NS);
            return Wait::SpinUntil(now_ns + self.read_input(now_ns));
        } else if wake_ns <= now_ns && request.pending_cost == 0 && self.policy.has_own_cpu {
            if now_ns + NOTIFICATION_COST_NS < fill.0 {
                self.notify_owner(now_ns);
            }
            return Wait::SpinUntil(fill.0.min(next_read_ns));
        } else if wake_ns <= now_ns {
            return Wait::SpinUntil(fill.0.min(self.prepare_release(now_ns, release.0)));
        } else if is_release_pending {
            return self.policy.plan_wait(now_ns, wake_ns);
        } else {
            self.notify_owner(now_ns);
            return self.policy.plan_wait(now_ns, wake_ns.min(next_read_ns));
        }
        Wait::SpinUntil(now_ns)
    }

    fn send_cells(
        &mut self,
        now_ns: u64,
        (send_ns, port_index): (u64, usize),
        request: SendRequest,
    ) {
        let (port, start_ns) = (&mut self.ports[port_index], send_ns.max(now_ns));
        let Some(slot) = port.filled_slot else { return };
        self.channels.load.record_lateness(start_ns.saturating_sub(slot.slot_time_ns));
        port.send_cells(
            (send_ns, request),
            &self.clock,
            &mut self.gate,
            &mut self.batch,
            &mut self.forwarder,
        );
        self.warmed_ns = now_ns;
        let duration_ns = self.clock.now_ns().saturating_sub(start_ns);
        self.channels.load.add_time(Activity::Send, duration_ns);
        self.padding.record_send(slot.schedule, duration_ns);
    }

    /// Returns whether input was read after the cut-off and after the port's previous fill. Without
    /// the second condition, slots that catch up would leave empty while input waits in the sockets.
    fn has_input_for_fill(&self, (fill_ns, port_index): (u64, usize)) -> bool {
        fill_ns <= self.input_read_ns && self.ports[port_index].filled_ns <= self.input_read_ns
    }

    /// Returns the padded duration of the fill.
    fn fill_slot(&mut self, now_ns: u64, port_index: usize) -> u64 {
        let port = &mut self.ports[port_index];
        port.fill_slot(now_ns, &self.gate, &mut self.forwarder);
        let Some(slot) = port.filled_slot else { return 0 };
        self.policy.cutoff.record_fill(&slot);
        self.record_activity(Activity::Fill, now_ns);
        self.padding.compute_fill_ns(slot.schedule)
    }

    /// Warms the send path if that is due, and returns the time of the next step for `release_ns`.
    fn prepare_release(&mut self, now_ns: u64, release_ns: u64) -> u64 {
        let warm_up_ns = release_ns - WARM_UP_LEAD_NS;
        if let Some(cache_warmer) = &mut self.cache_warmer
            && self.warmed_ns + WARM_UP_LEAD_NS < warm_up_ns
            && now_ns + 2 * RELEASE_MARGIN_NS < release_ns
        {
            if now_ns < warm_up_ns {
                return warm_up_ns;
            }
            cache_warmer.warm_send_path();
            self.warmed_ns = now_ns;
        }
        release_ns - RELEASE_MARGIN_NS
    }

    fn find_deadlines(&self) -> Deadlines {
        let (mut earliest, mut fill) = ((u64::MAX, 0), (u64::MAX, 0));
        let (mut wake_ns, mut slot_time_ns, mut pending_cost) = (u64::MAX, u64::MAX, 0);
        for (index, port) in self.ports.iter().enumerate() {
            let Some(slot) = port.filled_slot.or_else(|| self.forwarder.get_next_slot(port.index))
            else {
                continue;
            };
            if port.filled_slot.is_some() {
                earliest = earliest.min((port.earliest_ns, index));
                slot_time_ns = slot_time_ns.min(slot.slot_time_ns);
                pending_cost += port.compute_pending_cost(&self.gate);
            } else {
                fill = fill.min((self.policy.compute_fill_ns(&slot), index));
            }
            wake_ns = wake_ns.min(self.policy.compute_wake_ns(&slot));
        }
        let (mut send_ns, port_index) = earliest;
        let request = SendRequest { slot_time_ns, earliest_ns: send_ns, pending_cost };
        if pending_cost > 0 {
            send_ns = self
                .gate
                .plan_release_ns(request, |time_ns| self.timer_ticks.find_next_ns(time_ns))
                + self.ports[port_index].get_send_delay_ns(&self.gate);
        }
        Deadlines { release: (send_ns, port_index), request, fill, wake_ns }
    }

    /// Passes commands and received cells to the forwarder, and its events to the ring. Returns the
    /// padded duration of the read.
    fn read_input(&mut self, now_ns: u64) -> u64 {
        self.input_read_ns = now_ns;
        let mut has_input = !self.channels.commands.is_empty();
        self.read_commands(now_ns);
        self.timer_ticks.set_clock_offset(self.clock.read_monotonic_offset_ns());
        let mut context = ReadContext {
            clock: &self.clock,
            wall_offset_ns: self.clock.read_wall_offset_ns(),
            batch: &mut self.batch,
            forwarder: &mut self.forwarder,
        };
        let mut padded_ns = 0;
        for port in &mut self.ports {
            let byte_count = port.receive_cells(&mut context);
            has_input |= byte_count > 0;
            padded_ns += self.padding.compute_read_ns(byte_count);
        }
        while !self.channels.events.is_full()
            && let Some(event) = self.forwarder.poll_event()
        {
            self.channels.events.push(event).expect("the ring has a free entry");
            self.unnotified_since_ns.get_or_insert(now_ns);
        }
        if self.channels.wakeup.is_delegated() {
            self.notify_owner(now_ns);
        }
        if has_input {
            self.record_activity(Activity::Receive, now_ns);
        }
        padded_ns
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
            self.configure_ports();
        }
        for _ in 0..self.channels.commands.slots() {
            let Ok(command) = self.channels.commands.pop() else { break };
            let changes_links = matches!(command, ForwarderCommand::SetNetwork(_));
            self.forwarder.handle_command(now_ns, command);
            if changes_links {
                self.handle_link_change();
            }
        }
    }

    /// Wakes the owner if events have been waiting since `time_ns` or earlier.
    fn notify_owner(&mut self, time_ns: u64) {
        let has_events =
            self.unnotified_since_ns.take_if(|since_ns| *since_ns <= time_ns).is_some();
        if has_events | self.channels.wakeup.take_expired_timer(time_ns) {
            self.channels.wakeup.request_wakeup();
        }
    }

    fn configure_ports(&mut self) {
        if self.policy.strategy != WaitStrategy::InsecureCoalesce {
            self.ports.iter_mut().for_each(Port::enable_latency_compensation);
        }
    }

    fn handle_link_change(&mut self) {
        self.forwarder.reserve_memory();
        let slot_sizes = self.forwarder.iter_schedules().map(|[_, inbound]| inbound.slot_bytes());
        self.batch.prefault_buffers(slot_sizes.max().unwrap_or(0) as usize);
        if self.policy.strategy == WaitStrategy::InsecureCoalesce {
            self.forwarder.disable_noise();
        } else {
            let schedules = self.forwarder.iter_slots().map(|slot| slot.schedule);
            self.gate.set_schedules(&Vec::from_iter(schedules));
            self.padding = WorkPadding::new(self.forwarder.iter_schedules());
        }
        self.policy.update_schedules(&self.forwarder);
    }
}
