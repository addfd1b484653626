//! Removes one masking step at a time. `FLATWIRE_EXPERIMENT` lists the steps, 20 s each.

use std::sync::LazyLock;

static STEPS: LazyLock<Vec<String>> = LazyLock::new(|| {
    std::env::var("FLATWIRE_EXPERIMENT").unwrap_or_default().split(',').map(str::to_owned).collect()
});

pub(crate) fn get_removed_step() -> &'static str {
    &STEPS[(crate::clock::read_wall_time_ns() / 20_000_000_000) as usize % STEPS.len()]
}
