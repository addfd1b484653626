//! Ticks in virtual time, with the system calls that a host would see.

use flatwire_model::timing::MAX_TICK_NS;
use futures_util::FutureExt;

use super::super::step::SLICE_NS;
use super::*;

const ITEM_NS: u64 = 10 * NS_PER_US;
const CALL_NS: u64 = 5 * NS_PER_US;
const TICK_COUNT: u64 = 1_000;

#[derive(Default)]
struct VirtualRelay {
    now_ns: u64,
    message_count: u64,
    setup_count: u64,
    row_count: u64,
    round_start_ns: Option<u64>,
    /// The sum of the ticks' lengths.
    busy_ns: u64,
    /// The planted defect: the frames are written as soon as a step has handled a message.
    writes_on_event: bool,
    /// Each system call with its time.
    calls: Vec<(&'static str, u64)>,
}

impl VirtualRelay {
    fn make_call(&mut self, name: &'static str) {
        self.calls.push((name, self.now_ns));
        self.now_ns += CALL_NS;
    }

    /// Runs ticks that each get the messages and setups of `get_input`. Returns the overruns, and
    /// the most setups and messages that a tick has left.
    fn run_ticks(&mut self, is_padded: bool, get_input: impl Fn(u64) -> [u64; 2]) -> [u64; 3] {
        let (mut window, mut totals) = (TickWindow::default(), [0; 3]);
        for index in 0..TICK_COUNT {
            let [message_count, setup_count] = get_input(index);
            self.message_count += message_count;
            self.setup_count += setup_count;
            let start_ns = self.now_ns.max(index * MAX_TICK_NS);
            self.now_ns = start_ns;
            let end_ns = (index + 1) * MAX_TICK_NS;
            let padded_ns = is_padded.then_some(350_000);
            let plan = TickPlan {
                attachment_count: 1,
                further_bytes: 0,
                padded_ns,
                polls_sockets: true,
                end_ns,
            };
            let has_overrun = window.run_tick(self, start_ns, plan).now_or_never().unwrap();
            self.busy_ns += self.now_ns - start_ns;
            self.make_call("sleep");
            totals[0] += u64::from(has_overrun);
            totals[1] = totals[1].max(self.setup_count);
            totals[2] = totals[2].max(self.message_count);
        }
        totals
    }
}

impl TickWork for VirtualRelay {
    fn now_ns(&self) -> u64 {
        self.now_ns
    }

    fn read_cpu_time_ns(&mut self) -> u64 {
        self.busy_ns
    }

    fn read_frames(&mut self) {
        self.make_call("read");
    }

    async fn poll_sockets(&mut self) {
        self.make_call("poll");
    }

    fn step_core(&mut self, now_ns: u64) -> bool {
        self.step_messages(now_ns)
            | self.run_deferred_work(now_ns, self.now_ns + SLICE_NS).is_some()
    }

    fn step_messages(&mut self, _: u64) -> bool {
        let message_count = self.message_count.min(SLICE_NS / ITEM_NS);
        self.message_count -= message_count;
        self.now_ns += message_count * ITEM_NS;
        if self.writes_on_event && message_count > 0 {
            self.write_frames();
        }
        self.message_count > 0
    }

    fn run_deferred_work(&mut self, now_ns: u64, end_ns: u64) -> Option<u64> {
        let setup_count =
            self.setup_count.min(end_ns.saturating_sub(self.now_ns).div_ceil(ITEM_NS));
        self.setup_count -= setup_count;
        self.row_count += setup_count;
        self.now_ns += setup_count * ITEM_NS;
        self.round_start_ns = self.round_start_ns.or(Some(now_ns)).filter(|_| self.setup_count > 0);
        self.round_start_ns
    }

    async fn run_tasks(&mut self) -> bool {
        false
    }

    fn seal_frames(&mut self, _: u64) {
        self.now_ns += CALL_NS;
    }

    fn format_row(&mut self) -> bool {
        let has_row = self.row_count > 0;
        self.row_count -= u64::from(has_row);
        self.now_ns += u64::from(has_row) * ITEM_NS / 2;
        has_row
    }

    fn spin_until(&mut self, time_ns: u64) {
        self.now_ns = self.now_ns.max(time_ns);
    }

    fn write_frames(&mut self) {
        self.make_call("write");
    }
}

fn get_calm_input(index: u64) -> [u64; 2] {
    [u64::from(index.is_multiple_of(10)), 0]
}

/// Every 50 ms brings a burst of setups that would take more than a whole tick.
fn get_storm_input(index: u64) -> [u64; 2] {
    [index * 7 % 9, index % 5 + if index.is_multiple_of(50) { 150 } else { 0 }]
}

fn list_calls(
    is_padded: bool,
    writes_on_event: bool,
    get_input: fn(u64) -> [u64; 2],
) -> Vec<(&'static str, u64)> {
    let mut relay = VirtualRelay { writes_on_event, ..VirtualRelay::default() };
    let [.., message_count] = relay.run_ticks(is_padded, get_input);
    assert!(!is_padded || message_count == 0, "a message was deferred");
    assert_eq!(relay.setup_count, 0);
    relay.calls
}

#[test]
fn calm_and_storm_make_the_same_system_calls_at_the_same_times() {
    let calm = list_calls(true, false, get_calm_input);
    assert_eq!(calm.len() as u64, 4 * TICK_COUNT);
    assert!(calm == list_calls(true, false, get_storm_input));
}

#[test]
fn planted_event_driven_write_or_missing_padding_shows_the_storm() {
    for (is_padded, writes_on_event) in [(true, true), (false, false)] {
        let [calm, storm] = [get_calm_input, get_storm_input]
            .map(|get_input| list_calls(is_padded, writes_on_event, get_input));
        assert!(calm != storm);
    }
}

#[test]
fn burst_of_messages_overruns_the_window_and_is_not_deferred() {
    let get_input = |index| [if index == 7 { 80 } else { 0 }, 0];
    assert_eq!(VirtualRelay::default().run_ticks(true, get_input), [1, 0, 0]);
}

#[test]
fn ticks_after_an_overrun_make_up_for_its_cpu_time() {
    let [calm_ns, storm_ns] = [0, 80].map(|message_count| {
        let mut relay = VirtualRelay::default();
        relay.run_ticks(true, |index| [if index % 50 == 7 { message_count } else { 0 }, 0]);
        relay.busy_ns
    });
    // The bursts overrun their ticks by 8 ms in all.
    assert!(calm_ns.abs_diff(storm_ns) < NS_PER_MS, "{calm_ns}, {storm_ns}");
}

/// Admission books half of the core for messages, and nothing limits the setups.
#[test]
#[should_panic = "known issue K19"]
fn load_beyond_the_padded_time_moves_no_system_call() {
    let [calm, storm] = [[0, 0], [40, 150]].map(|burst| {
        let mut relay = VirtualRelay::default();
        relay.run_ticks(true, |index| if index % 50 == 7 { burst } else { [0, 0] });
        relay.calls
    });
    assert!(calm == storm, "known issue K19");
}

#[test]
fn setups_beyond_the_window_get_the_whole_core_after_the_longest_deferral() {
    const RATE: u64 = 60;
    let [overrun_count, setup_count, _] = VirtualRelay::default().run_ticks(true, |_| [0, RATE]);
    assert!(overrun_count > 0);
    assert!(setup_count <= RATE * MAX_DEFERRAL_NS / MAX_TICK_NS, "{setup_count}");
}
