//! Time series as SVG, with the storm shaded and faults marked.

use flatwire_scenario::Scenario;
use plotters::prelude::*;

const SIZE_PIXELS: (u32, u32) = (960, 190);
const LINE_COLOR: RGBColor = RGBColor(23, 92, 168);
const STORM_COLOR: RGBColor = RGBColor(255, 240, 205);
const MARKER_COLOR: RGBColor = RGBColor(196, 43, 43);
const GRID_COLOR: RGBAColor = RGBAColor(0, 0, 0, 0.08);

pub(crate) type PlotError = DrawingAreaErrorKind<std::io::Error>;

/// Plots `points` of (replay seconds, value), with a horizontal line at `limit`. Each of
/// `miss_times_s` gets a cross above all values, since a missed message may have no latency.
pub(crate) fn render_series(
    scenario: &Scenario,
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
        chart.draw_series([Rectangle::new(
            [(manifest.storm_start_s, 0.0), (manifest.storm_end_s, top)],
            STORM_COLOR.filled(),
        )])?;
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
