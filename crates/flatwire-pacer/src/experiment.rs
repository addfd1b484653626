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
}

pub static EXPERIMENT: LazyLock<Experiment> = LazyLock::new(|| {
    let words = std::env::var("FLATWIRE_EXPERIMENT").unwrap_or_default();
    Experiment {
        always_notify: words.contains("notify"),
        same_core: words.contains("samecore") || words.contains("edge"),
        edge_window: words.contains("edge"),
        no_shift: words.contains("noshift"),
        no_gap: words.contains("nogap"),
        no_lead: words.contains("nolead"),
    }
});

pub const EDGE_WINDOW_NS: u64 = 150_000;
/// The event loop polls until this time.
pub static EDGE_END_NS: AtomicU64 = AtomicU64::new(0);
