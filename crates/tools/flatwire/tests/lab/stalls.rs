//! Measures stalls of the host. Nothing else excuses a late or missed message, or a refused flow.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use flatwire_audit::history::HistoryReport;
use flatwire_lab::read_clock_ns;
use flatwire_model::NS_PER_MS;
use flatwire_sys::thread::{get_affinity, set_affinity, set_idle_priority};

use crate::load::DURATION_MS;

const PROBE_INTERVAL: Duration = Duration::from_millis(2);
/// A tenth of the flows' bound, since one message can meet several stalls on its way.
const MIN_STALL_NS: u64 = 10 * NS_PER_MS;
/// The time for which a stall affects the state of links, or a message awaits its outcome.
const MARGIN_NS: u64 = 500 * NS_PER_MS;

/// What the probe of one core has measured, on the lab's clock.
struct CoreLog {
    stalls_ns: Mutex<Vec<Range<u64>>>,
    wake_up_ns: AtomicU64,
}

impl CoreLog {
    /// Includes a stall that has not ended.
    fn list_stalls_ns(&self) -> Vec<Range<u64>> {
        let current_ns = self.wake_up_ns.load(Ordering::SeqCst)..read_clock_ns();
        let mut stalls_ns = self.stalls_ns.lock().unwrap().clone();
        stalls_ns.extend(Some(current_ns).filter(is_stall));
        stalls_ns
    }
}

fn is_stall(sleep_ns: &Range<u64>) -> bool {
    sleep_ns.end >= sleep_ns.start + MIN_STALL_NS
}

/// At idle priority the probe preempts no thread, so it is also late while nodes wait for `core`.
fn probe_core(core: usize, log: &CoreLog) {
    set_affinity(&[core]).and_then(|()| set_idle_priority()).unwrap();
    loop {
        std::thread::sleep(PROBE_INTERVAL);
        let sleep_ns = log.wake_up_ns.load(Ordering::SeqCst)..read_clock_ns();
        if is_stall(&sleep_ns) {
            log.stalls_ns.lock().unwrap().push(sleep_ns.clone());
        }
        log.wake_up_ns.store(sleep_ns.end, Ordering::SeqCst);
    }
}

/// A handle to the probe threads, one on each core, which all tests share.
pub(crate) struct StallProbe(&'static [Arc<CoreLog>]);

impl StallProbe {
    pub(crate) fn start() -> Self {
        static LOGS: OnceLock<Vec<Arc<CoreLog>>> = OnceLock::new();
        let start_thread = |core| {
            let log = Arc::new(CoreLog {
                stalls_ns: Mutex::default(),
                wake_up_ns: read_clock_ns().into(),
            });
            let thread_log = log.clone();
            std::thread::spawn(move || probe_core(core, &thread_log));
            log
        };
        Self(LOGS.get_or_init(|| get_affinity().unwrap().into_iter().map(start_thread).collect()))
    }

    /// Returns the length of the longest stall that can have affected `interval_ns`.
    pub(crate) fn find_longest_stall_ns(&self, interval_ns: Range<u64>) -> Option<u64> {
        let stalls_ns = self.0.iter().flat_map(|log| log.list_stalls_ns());
        let is_relevant = |stall_ns: &Range<u64>| {
            interval_ns.start < stall_ns.end + MARGIN_NS
                && stall_ns.start < interval_ns.end + MARGIN_NS
        };
        stalls_ns.filter(is_relevant).map(|stall_ns| stall_ns.end - stall_ns.start).max()
    }

    /// Asserts that `history` has no violation, except timing-dependent ones in a stalled replay.
    pub(crate) fn assert_valid_history(&self, history: &HistoryReport) {
        let start_ns = history.replay_start_ns;
        let stall_ns = self.find_longest_stall_ns(start_ns..start_ns + DURATION_MS * NS_PER_MS);
        println!("stall_ns {stall_ns:?}; violations: {:?}", history.violations.0.keys());
        let is_valid = history.has_passed() || (stall_ns.is_some() && history.is_safe());
        assert!(is_valid && history.row_count > 0, "{history}");
    }
}
