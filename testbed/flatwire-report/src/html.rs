//! `report.html`: one page with no outside assets.

use flatwire_audit::history::TrafficBin;
use flatwire_scenario::Scenario;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::plot::{PlotError, render_series};
use crate::report::Report;

/// Returns (center of the bin in seconds, value) for consecutive bins from `start_ns`.
fn create_points(start_ns: i64, bin_ns: u64, values: impl Iterator<Item = f64>) -> Vec<(f64, f64)> {
    let get_center_s =
        |index: usize| (start_ns as f64 + (index as f64 + 0.5) * bin_ns as f64) / 1e9;
    values.enumerate().map(|(index, value)| (get_center_s(index), value)).collect()
}

fn render_plots(scenario: &Scenario, report: &Report) -> Result<Markup, PlotError> {
    let history = &report.history;
    let create_traffic_points = |get_value: &dyn Fn(&TrafficBin) -> f64| {
        create_points(0, history.bin_ns, history.traffic.iter().map(get_value))
    };
    let offered =
        create_traffic_points(&|bin| bin.offered_count as f64 * 1e9 / history.bin_ns as f64);
    let mut plots =
        vec![("Real traffic: messages offered per second".to_owned(), offered, None, Vec::new())];
    let captures = report.captures.iter().map(|(name, link)| (name, &link.capture));
    let longest_capture = captures.max_by_key(|(_, capture)| {
        (capture.total.duration_ns / 1_000_000_000, capture.total.cell_count)
    });
    if let Some((name, capture)) = longest_capture {
        let rates =
            capture.cell_counts.iter().map(|&count| count as f64 * 1e9 / capture.bin_ns as f64);
        let points = create_points(
            capture.start_ns as i64 - history.replay_start_ns as i64,
            capture.bin_ns,
            rates,
        );
        plots.push((
            format!(
                "What the observer saw: packets per second from {}",
                name.replace("__", " to ")
            ),
            points,
            None,
            Vec::new(),
        ));
    }
    let misses = create_traffic_points(&|bin| bin.missed_trip_count as f64);
    let trips = history.get_class("trip");
    let line = if trips.min_bound_ns == trips.max_bound_ns { "bound" } else { "shortest bound" };
    plots.push((
        format!("Slowest delivered trip in milliseconds; the red line is the {line}, and red crosses are missed trips"),
        create_traffic_points(&|bin| bin.max_trip_latency_ns as f64 / 1e6)
            .into_iter()
            .filter(|point| point.1 > 0.0)
            .collect(),
        Some(trips.min_bound_ns as f64 / 1e6),
        misses.iter().filter(|point| point.1 > 0.0).map(|point| point.0).collect(),
    ));
    if trips.missed_count > 0 {
        let title = format!("Missed trips per {} ms", history.bin_ns / 1_000_000);
        plots.push((title, misses, None, Vec::new()));
    }
    let tested_count = report.count_tested_blocks();
    Ok(html! {
        p.legend {
            @if tested_count > 0 {
                span.tested-storm { "Storm in the leak test" }
                span.tested-calm { "Calm in the leak test" }
            }
            span.untested-storm { "Storm that no leak test covered" }
            span.fault { "Fault" }
        }
        @for (title, points, limit, miss_times_s) in plots {
            h2 { (title) }
            (PreEscaped(render_series(scenario, tested_count, points, limit, &miss_times_s)?))
        }
    })
}

pub(crate) fn render_page(scenario: &Scenario, report: &Report) -> Result<String, PlotError> {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "flatwire report" }
                style { (PreEscaped(include_str!("report.css"))) }
            }
            body {
                @for (verdict, sentence) in report.create_headline() {
                    p class={ "headline " (verdict) } { (sentence) }
                }
                @for (verdict, sentence) in report.explain_verdicts() {
                    p class={ "explanation " (verdict) } { (sentence) }
                }
                h1 { "flatwire: " (report.format_title()) }
                // Misses that no promise covers violate none, but the run is no success.
                ul.verdicts.missed-trips[report.history.classes.values().any(|class| class.missed_count > 0)] {
                    @for (promise, verdict) in report.list_verdicts() {
                        li class=(verdict) { b { (verdict) } (promise) }
                    }
                }
                @for failure in report.list_failures() { p.violated { (failure) } }
                (render_plots(scenario, report)?)
                h2 { "Figures" }
                table { @for (label, value) in report.list_figures() { tr { th { (label) } td { (value) } } } }
                @if !report.run.relay_timings.is_empty() {
                    h2 { "Slots over 1 ms late, beside the timer probe on each relay's cores" }
                    table { @for (relay, lateness) in report.list_relay_lateness() { tr { th { (relay) } td { (lateness) } } } }
                }
                h2 { "Faults" }
                table {
                    @for fault in &scenario.faults {
                        tr { th { (fault.time_ns as f64 / 1e9) " s" } td { (fault.action.format_detail(&scenario.network)) } }
                    }
                }
                details { summary { "History audit" } pre { (report.history) } }
                details {
                    summary { "Capture audit" }
                    pre { @for (name, link) in &report.captures { (name) ": " (link.capture) } }
                }
            }
        }
    };
    Ok(page.into_string())
}
