//! The feature vector of one window.

use std::ops::Range;

use flatwire_audit::capture::Cell;

use crate::statistics::{compute_entropy, compute_mean, compute_periodogram, compute_variance};
use crate::trace::Trace;

const QUANTILES: [(&str, f64); 10] = [
    ("min", 0.0),
    ("p1", 0.01),
    ("p10", 0.1),
    ("p25", 0.25),
    ("p50", 0.5),
    ("p75", 0.75),
    ("p90", 0.9),
    ("p99", 0.99),
    ("p99.9", 0.999),
    ("max", 1.0),
];
const ENTROPY_BINS_NS: [(&str, f64); 2] = [("entropy_100ns", 100.0), ("entropy_4us", 4_000.0)];
/// Octaves from the Nyquist frequency downward.
const OCTAVES: [&str; 6] = ["octave_1", "octave_2", "octave_3", "octave_4", "octave_5", "octave_6"];
/// A slow phase wander hides a shift of the mean, but not the step at the edge of a block.
const STEP_SCALES_NS: [(&str, u64); 3] =
    [("20ms", 20_000_000), ("100ms", 100_000_000), ("500ms", 500_000_000)];
/// The longest limits are beyond any decoy stall, so only the host's own stalls exceed them.
const DELAY_LIMITS_NS: [(&str, f64); 7] = [
    ("over_25us", 25e3),
    ("over_50us", 50e3),
    ("over_100us", 100e3),
    ("over_200us", 200e3),
    ("over_400us", 400e3),
    ("over_800us", 800e3),
    ("over_1600us", 1_600e3),
];
const SIBLING_BIN_NS: u64 = 10_000_000;

/// A feature's series and statistic.
pub(crate) type FeatureName = (&'static str, &'static str);

/// Named values. Every window of a link has the same names in the same order.
#[derive(Default)]
pub(crate) struct Features {
    pub names: Vec<FeatureName>,
    pub values: Vec<f64>,
}

/// Computes the features of `window_ns`. `siblings` are the other links of the same sender.
pub(crate) fn extract_features(
    trace: &Trace,
    siblings: &[&Trace],
    window_ns: &Range<u64>,
) -> Features {
    let indices = trace.find_cells(window_ns);
    let (cells, residuals_ns) = (&trace.cells[indices.clone()], &trace.residuals_ns[indices]);
    let mut features = Features::default();
    features.add_timing(cells, residuals_ns, trace.schedule.cells_per_slot);
    features.add_edge_steps(trace, window_ns);
    features.add_content(cells);
    features.add("cells", "rate", cells.len() as f64 / (window_ns.end - window_ns.start) as f64);
    if !siblings.is_empty() {
        features.add_sibling_differences(trace, siblings, window_ns);
        features.add_sibling_gaps(cells, siblings);
    }
    features
}

impl Features {
    fn add(&mut self, series: &'static str, statistic: &'static str, value: f64) {
        self.names.push((series, statistic));
        self.values.push(value);
    }

    fn add_moments(&mut self, series: &'static str, values: &[f64]) {
        self.add(series, "mean", compute_mean(values.iter().copied()));
        self.add(series, "variance", compute_variance(values));
    }

    fn add_distribution(&mut self, series: &'static str, mut values_ns: Vec<f64>) {
        values_ns.sort_unstable_by(f64::total_cmp);
        self.add_moments(series, &values_ns);
        for (name, fraction) in QUANTILES {
            let index = (values_ns.len().saturating_sub(1) as f64 * fraction).round() as usize;
            self.add(series, name, values_ns.get(index).copied().unwrap_or(0.0));
        }
        for (name, bin_ns) in ENTROPY_BINS_NS {
            self.add(series, name, compute_entropy(&values_ns, bin_ns));
        }
    }

    fn add_timing(&mut self, cells: &[Cell], residuals_ns: &[f64], cells_per_slot: u64) {
        let (mut slot_residuals_ns, mut gaps_ns, mut spacings_ns) =
            (Vec::new(), Vec::new(), Vec::new());
        for (pair, &residual_ns) in cells.windows(2).zip(residuals_ns.iter().skip(1)) {
            let distance_ns = (pair[1].time_ns - pair[0].time_ns) as f64;
            if pair[0].cell_index / cells_per_slot == pair[1].cell_index / cells_per_slot {
                spacings_ns.push(distance_ns);
            } else {
                gaps_ns.push(distance_ns);
                slot_residuals_ns.push(residual_ns);
            }
        }
        self.add_distribution("residual", residuals_ns.to_vec());
        self.add_distribution("slot_gap", gaps_ns);
        self.add_distribution("cell_spacing", spacings_ns);
        self.add_stall_counts(&slot_residuals_ns);
        let periodogram = compute_periodogram(&slot_residuals_ns);
        for (octave, name) in OCTAVES.into_iter().enumerate() {
            let band = &periodogram[periodogram.len() >> (octave + 1)..periodogram.len() >> octave];
            self.add("spectrum", name, compute_mean(band.iter().copied()));
        }
        self.add("spectrum", "peak", periodogram.into_iter().fold(0.0, f64::max));
    }

    /// Counts the slots that are later than both of the two before, which cancels any slow wander.
    fn add_stall_counts(&mut self, slot_residuals_ns: &[f64]) {
        let delays_ns = slot_residuals_ns.windows(3).map(|run| run[2] - run[0].max(run[1]));
        for (name, limit_ns) in DELAY_LIMITS_NS {
            let stall_count = delays_ns.clone().filter(|&delay_ns| delay_ns > limit_ns).count();
            self.add("stalls", name, stall_count as f64);
        }
    }

    /// A send call that waits for another link's call shows the duration of that call.
    fn add_sibling_gaps(&mut self, cells: &[Cell], siblings: &[&Trace]) {
        let gaps_ns = cells.iter().filter_map(|cell| {
            let times_ns = siblings.iter().filter_map(|trace| trace.find_previous_ns(cell.time_ns));
            Some((cell.time_ns - times_ns.max()?) as f64)
        });
        self.add_distribution("sibling_gap", gaps_ns.collect());
    }

    fn add_edge_steps(&mut self, trace: &Trace, window_ns: &Range<u64>) {
        for (name, scale_ns) in STEP_SCALES_NS {
            let compute_step_ns = |edge_ns: u64| {
                trace.compute_median_residual_ns(edge_ns..edge_ns + scale_ns)
                    - trace.compute_median_residual_ns(edge_ns.saturating_sub(scale_ns)..edge_ns)
            };
            self.add(
                "edge_step",
                name,
                compute_step_ns(window_ns.start) - compute_step_ns(window_ns.end),
            );
        }
    }

    /// Noise that the links of one relay have in common cancels in these differences.
    fn add_sibling_differences(
        &mut self,
        trace: &Trace,
        siblings: &[&Trace],
        window_ns: &Range<u64>,
    ) {
        let differences_ns = window_ns.clone().step_by(SIBLING_BIN_NS as usize).map(|start_ns| {
            let compute_residual_ns = |trace: &Trace| {
                trace.compute_median_residual_ns(start_ns..start_ns + SIBLING_BIN_NS)
            };
            compute_residual_ns(trace)
                - compute_mean(siblings.iter().copied().map(compute_residual_ns))
        });
        self.add_distribution("sibling_difference", differences_ns.collect());
    }

    fn add_content(&mut self, cells: &[Cell]) {
        let collect_cells =
            |get_value: fn(&Cell) -> f64| Vec::from_iter(cells.iter().map(get_value));
        let collect_pairs = |get_value: fn(&Cell, &Cell) -> f64| {
            Vec::from_iter(cells.windows(2).map(|pair| get_value(&pair[0], &pair[1])))
        };
        for (series, values) in [
            (
                "loss",
                collect_pairs(|previous, next| {
                    next.cell_index.abs_diff(previous.cell_index) as f64 - 1.0
                }),
            ),
            (
                "ip_id_step",
                collect_pairs(|previous, next| {
                    next.fields.ip_id.wrapping_sub(previous.fields.ip_id).into()
                }),
            ),
            ("size", collect_cells(|cell| cell.size_bytes.into())),
            ("header_fields", collect_cells(|cell| cell.fields.header_hash.into())),
            ("udp_checksum", collect_cells(|cell| cell.fields.udp_checksum.into())),
            ("one_bits", collect_cells(|cell| cell.fields.one_bit_fraction.into())),
            ("byte_collisions", collect_cells(|cell| cell.fields.byte_collision_rate.into())),
        ] {
            self.add_moments(series, &values);
        }
    }
}
