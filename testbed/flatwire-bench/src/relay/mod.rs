//! `flatwire bench relay`: one relay on one core, with eight neighbors behind veth links.

mod block;
mod boringtun;
mod host;
pub(crate) mod node;
mod report;
mod trial;
mod wiring;

use std::path::PathBuf;
use std::time::Duration;

use host::CpuPlan;
pub use report::Report;
use trial::{Load, Testbed};

const LINK_COUNT: usize = 8;
const CELL_BYTES: u16 = 512;
/// The search for the maximum stops when its bounds are within this ratio.
const SEARCH_PRECISION: f64 = 1.06;
/// Length of one measured interval.
const BLOCK_DURATION: Duration = Duration::from_secs(1);

/// Settings of the benchmark.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Cells per second in each direction at which schedule accuracy is measured.
    #[arg(long, default_value_t = 200_000, value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    pub cells_per_second: u32,
    /// Seconds with empty cells, and with full cells, in the accuracy run. The two alternate each second.
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u32).range(1..))]
    pub duration_s: u32,
    /// Slot period. The default is out of step with the kernel's tick, which samples CPU usage.
    #[arg(long, default_value_t = 1_080, value_parser = clap::value_parser!(u32).range(100..=10_000))]
    pub period_us: u32,
    /// Turns off generic receive offload on all interfaces.
    #[arg(long)]
    pub no_gro: bool,
    /// Skips the search for the maximum rate and the comparison with boringtun.
    #[arg(long)]
    pub accuracy_only: bool,
    /// The WireGuard implementation to compare with (`cargo install boringtun-cli`).
    #[arg(long, default_value = "boringtun-cli")]
    pub boringtun: PathBuf,
}

/// Runs the benchmark, with progress on standard error. Needs root, `ip` and `ethtool`.
pub fn run_benchmark(options: &Options) -> anyhow::Result<Report> {
    let cpus = CpuPlan::new()?;
    let testbed = Testbed::create(options, &cpus)?;
    let rate = f64::from(options.cells_per_second);
    let accuracy_runs = testbed.run_interleaved_trials(rate, options.duration_s)?;
    if options.accuracy_only {
        return Ok(Report::new(accuracy_runs, [None, None], None));
    }
    let search = |load| {
        search_maximum(rate, |rate| {
            let trial = testbed.run_trial(rate, load)?;
            Ok(trial.is_sustained().then_some(trial))
        })
    };
    let maxima = [search(Load::Empty)?, search(Load::Full)?];
    Ok(Report::new(accuracy_runs, maxima, boringtun::measure_rate(options, &cpus)?))
}

/// Returns the result of the highest rate for which `run_trial` gives one. A rate gets two attempts,
/// since one stall of the host can fail a trial.
fn search_maximum<T>(
    initial_rate: f64,
    mut run_trial: impl FnMut(f64) -> anyhow::Result<Option<T>>,
) -> anyhow::Result<Option<T>> {
    let (mut low, mut high, mut rate, mut best) = (0.0, f64::INFINITY, initial_rate, None);
    while high > low * SEARCH_PRECISION && rate >= initial_rate / 16.0 {
        match (0..2).find_map(|_| run_trial(rate).transpose()).transpose()? {
            Some(result) => (low, best) = (rate, Some(result)),
            None => high = rate,
        }
        rate = (2.0 * rate).min(f64::midpoint(low, high));
    }
    Ok(best)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_search_brackets_a_limit_on_either_side_of_its_start() {
        let search =
            |limit| search_maximum(200.0, |rate| Ok((rate <= limit).then_some(rate))).unwrap();
        for limit in [37.0, 200.0, 1_234.0] {
            assert!((limit / SEARCH_PRECISION..=limit).contains(&search(limit).unwrap()));
        }
        assert_eq!(search(0.0), None);
    }
}
