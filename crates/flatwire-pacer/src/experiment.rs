//! Variants for journal/fixed-window.md, selected by the words in `FLATWIRE_EXPERIMENT`.

use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;

pub struct Experiment {
    pub always_notify: bool,
    pub same_core: bool,
    pub edge_window: bool,
    pub no_shift: bool,
    pub no_gap: bool,
    pub no_lead: bool,
    pub pad_ns: u64,
    pub gap_ns: u64,
    pub shift_ns: u64,
}

pub static EXPERIMENT: LazyLock<Experiment> = LazyLock::new(|| {
    let words = std::env::var("FLATWIRE_EXPERIMENT").unwrap_or_default();
    let read_ns = |key: &str, default_us: u64| {
        let value = words.split('-').find_map(|word| word.strip_prefix(key)?.parse().ok());
        1_000 * value.unwrap_or(default_us)
    };
    Experiment {
        pad_ns: read_ns("pad", 35),
        gap_ns: read_ns("gap", 40),
        shift_ns: read_ns("shift", 120),
        always_notify: words.contains("notify"),
        same_core: words.contains("samecore")
            || (words.contains("same2")
                && std::fs::metadata("/sys/devices/system/cpu/cpu2").is_err())
            || words.contains("edge"),
        edge_window: words.contains("edge"),
        no_shift: words.contains("noshift"),
        no_gap: words.contains("nogap"),
        no_lead: words.contains("nolead"),
    }
});

pub const EDGE_WINDOW_NS: u64 = 150_000;
/// The event loop polls until this time.
pub static EDGE_END_NS: AtomicU64 = AtomicU64::new(0);
