//! Measures stalls of the host. Nothing else excuses a late or missed message, or a refused flow.

use std::sync::{Mutex, Once};
use std::time::{Duration, Instant};

use flatwire_audit::history::HistoryReport;
use flatwire_sys::thread::{get_affinity, set_affinity, set_idle_priority};

const PROBE_INTERVAL: Duration = Duration::from_millis(2);
/// A tenth of the flows' bound, since one message can meet several stalls on its way.
const MIN_STALL: Duration = Duration::from_millis(10);

/// The end and the duration of each stall of any core.
static STALLS: Mutex<Vec<(Instant, Duration)>> = Mutex::new(Vec::new());

/// At idle priority the probe preempts no thread, so it is also late while nodes wait for `core`.
fn probe_core(core: usize) {
    set_affinity(&[core]).and_then(|()| set_idle_priority()).unwrap();
    let mut previous = Instant::now();
    loop {
        std::thread::sleep(PROBE_INTERVAL);
        let now = Instant::now();
        let duration = now - std::mem::replace(&mut previous, now);
        if duration >= MIN_STALL {
            STALLS.lock().unwrap().push((now, duration));
        }
    }
}

/// The time since the start of one test's cluster. All tests share one probe thread on each core.
pub(crate) struct StallWindow {
    start: Instant,
}

impl StallWindow {
    pub(crate) fn start() -> Self {
        static PROBES: Once = Once::new();
        PROBES.call_once(|| {
            for core in get_affinity().unwrap() {
                std::thread::spawn(move || probe_core(core));
            }
        });
        Self { start: Instant::now() }
    }

    fn find_longest_stall(&self) -> Option<Duration> {
        let stalls = STALLS.lock().unwrap();
        stalls.iter().filter(|(end, _)| *end > self.start).map(|(_, duration)| *duration).max()
    }

    pub(crate) fn has_stall(&self) -> bool {
        self.find_longest_stall().is_some()
    }

    /// Asserts that `history` has no violation, except timing-dependent ones beside a stall.
    pub(crate) fn assert_valid_history(&self, history: &HistoryReport) {
        let stall = self.find_longest_stall();
        println!("longest stall: {stall:?}; violations: {:?}", history.violations.0.keys());
        let is_valid = history.has_passed() || (stall.is_some() && history.is_safe());
        assert!(is_valid && history.row_count > 0, "{history}");
    }
}
