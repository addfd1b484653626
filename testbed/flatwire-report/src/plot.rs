//! Time series as SVG, with storms and the leak test's blocks shaded, and faults marked.

use std::ops::Range;

use flatwire_scenario::{Manifest, Scenario};
use plotters::prelude::*;

const SIZE_PIXELS: (u32, u32) = (960, 190);
const LINE_COLOR: RGBColor = RGBColor(23, 92, 168);
// The legend in `report.css` has the same colors.
const TESTED_STORM_COLOR: RGBColor = RGBColor(255, 221, 150);
const TESTED_CALM_COLOR: RGBColor = RGBColor(226, 238, 252);
const UNTESTED_STORM_COLOR: RGBColor = RGBColor(224, 224, 224);
const MARKER_COLOR: RGBColor = RGBColor(196, 43, 43);
const GRID_COLOR: RGBAColor = RGBAColor(0, 0, 0, 0.08);

pub(crate) type PlotError = DrawingAreaErrorKind<std::io::Error>;

/// Returns each shaded interval in replay seconds, with its color.
fn list_shades(
    manifest: &Manifest,
    tested_count: usize,
) -> impl Iterator<Item = (Range<f64>, RGBColor)> {
    let blocks = manifest.leak_blocks.iter().enumerate().filter_map(move |(index, is_storm)| {
        let color = match (index < tested_count, is_storm) {
            (true, true) => TESTED_STORM_COLOR,
            (true, false) => TESTED_CALM_COLOR,
            (false, true) => UNTESTED_STORM_COLOR,
            (false, false) => return None,
        };
        Some((index as f64..(index + 1) as f64, color))
    });
    blocks.chain([(manifest.storm_start_s..manifest.storm_end_s, UNTESTED_STORM_COLOR)])
}

/// Plots `points` of (replay seconds, value), with a horizontal line at `limit`. Each of
/// `miss_times_s` gets a cross above all values, since a missed message may have no latency. The
/// leak test has covered the first `tested_count` blocks.
pub(crate) fn render_series(
    scenario: &Scenario,
    tested_count: usize,
    points: Vec<(f64, f64)>,
    limit: Option<f64>,
    miss_times_s: &[f64],
) -> Result<String, PlotError> {
    let manifest = &scenario.manifest;
    let end_s = manifest.duration_s.max(0.1);
    let points = points.into_iter().filter(|(time_s, _)| (0.0..=end_s).contains(time_s));
    let top =
        1.15 * points.clone().map(|(_, value)| value).fold(limit.unwrap_or(0.0).max(1.0), f64::max);
    let mut svg = String::new();
    {
        let area = SVGBackend::with_string(&mut svg, SIZE_PIXELS).into_drawing_area();
        let mut chart = ChartBuilder::on(&area)
            .margin(6)
            .margin_right(24)
            .x_label_area_size(24)
            .y_label_area_size(64)
            .build_cartesian_2d(0.0..end_s, 0.0..top)?;
        chart.draw_series(list_shades(manifest, tested_count).map(|(time_s, color)| {
            Rectangle::new([(time_s.start, 0.0), (time_s.end, top)], color.filled())
        }))?;
        chart
            .configure_mesh()
            .max_light_lines(0)
            .bold_line_style(GRID_COLOR)
            .label_style(("sans-serif", 15))
            .y_labels(5)
            .x_label_formatter(&|time_s| format!("{} s", *time_s as f32))
            .y_label_formatter(&|value| (*value as f32).to_string())
            .draw()?;
        let fault_times_s = scenario.faults.iter().map(|fault| fault.time_ns as f64 / 1e9);
        let fault_lines = fault_times_s.map(|time_s| [(time_s, 0.0), (time_s, top)]);
        let lines = fault_lines.chain(limit.map(|limit| [(0.0, limit), (end_s, limit)]));
        chart.draw_series(lines.map(|line| PathElement::new(line, MARKER_COLOR)))?;
        chart.draw_series(LineSeries::new(points, LINE_COLOR.stroke_width(2)))?;
        let crosses = miss_times_s.iter().map(|&time_s| {
            Cross::new((time_s.min(end_s), top * 0.95), 4, MARKER_COLOR.stroke_width(2))
        });
        chart.draw_series(crosses)?;
        area.present()?;
    }
    Ok(svg)
}
