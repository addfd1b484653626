//! Variants for journal/fixed-window.md, selected by the words in `FLATWIRE_EXPERIMENT`.

use std::sync::LazyLock;

static WORDS: LazyLock<String> =
    LazyLock::new(|| std::env::var("FLATWIRE_EXPERIMENT").unwrap_or_default());
pub static TAIL_FACTOR: LazyLock<f64> = LazyLock::new(|| read_value("tail").unwrap_or(1) as f64);
pub static USES_TIMESTAMPS: LazyLock<bool> = LazyLock::new(|| read_value("stamp") != Some(0));

pub fn read_value(key: &str) -> Option<u64> {
    WORDS.split('-').find_map(|word| word.strip_prefix(key)?.parse().ok())
}
