//! The headline figures, which the terminal and the HTML report share.

use std::fmt;

use flatwire_audit::Quantiles;
use flatwire_audit::capture::{CaptureReport, PeriodReport};

use crate::report::Report;

/// A label and its formatted value.
type Figure = (&'static str, String);

fn format_ms(duration_ns: u64) -> String {
    format!("{:.2} ms", duration_ns as f64 / 1e6)
}

fn format_quantiles((label, quantiles): (&'static str, Quantiles)) -> Option<Figure> {
    (quantiles.sample_count > 0).then(|| (label, quantiles.to_string()))
}

impl Report {
    pub(crate) fn format_title(&self) -> String {
        format!(
            "{} relays, {} endpoints, {} links",
            self.relay_count, self.endpoint_count, self.run.mode
        )
    }

    pub(crate) fn list_figures(&self) -> Vec<Figure> {
        [self.list_delivery_figures(), self.list_schedule_figures(), self.list_host_figures()]
            .concat()
    }

    /// Describes each violation and failed check.
    pub(crate) fn list_failures(&self) -> Vec<String> {
        let violations = self.history.violations.0.iter().map(|(kind, occurrences)| {
            format!(
                "{:?} {kind:?} ({}): {}",
                kind.get_promise(),
                occurrences.count,
                occurrences.examples.join("; ")
            )
        });
        let failed_checks = self.run.checks.iter().filter(|check| !check.has_passed);
        violations
            .chain(failed_checks.map(|check| format!("{}: {}", check.name, check.detail)))
            .collect()
    }

    fn list_delivery_figures(&self) -> Vec<Figure> {
        let format_misses = |class| {
            let class = self.history.get_class(class);
            let causes =
                class.miss_counts.iter().map(|(cause, count)| format!(", {count} {cause:?}"));
            format!(
                "{} of {}{}",
                class.missed_count,
                class.conforming_count,
                String::from_iter(causes).to_lowercase()
            )
        };
        let trips = self.history.get_class("trip");
        let (admitted_count, flow_count) =
            self.history.classes.values().fold((0, 0), |(admitted_count, flow_count), class| {
                (admitted_count + class.admitted_flow_count, flow_count + class.flow_count)
            });
        let mut figures = vec![
            ("Missed trips", format_misses("trip")),
            (
                "Maximum trip latency",
                format!(
                    "{} against a bound of {}",
                    format_ms(trips.latency.max_ns),
                    format_ms(trips.max_bound_ns)
                ),
            ),
            (
                "Flows admitted",
                format!(
                    "{admitted_count} of {flow_count}; {} of {} trip flows with full protection",
                    trips.fully_protected_flow_count, trips.flow_count
                ),
            ),
        ];
        let quantiles = [
            ("Trip latency", trips.latency),
            ("Trips over 8 hops", trips.eight_hop_latency),
            ("Trips after a crash", trips.after_crash_latency),
            ("Protection restored", trips.restoration_time),
            ("Alarm latency", self.history.get_class("alarm").latency),
            ("Setup latency", self.history.setup_latency),
        ];
        figures.extend(quantiles.into_iter().filter_map(format_quantiles));
        figures.push((
            "Missed alarms",
            format_misses("alarm") + " (sources whose only relay is down included)",
        ));
        figures
    }

    fn list_schedule_figures(&self) -> Vec<Figure> {
        if self.captures.is_empty() {
            return Vec::new();
        }
        let captures = self.captures.values().map(|link| &link.capture);
        let format_period = |get_period: fn(&CaptureReport) -> &PeriodReport| {
            let periods = captures.clone().map(get_period);
            format!(
                "p99 {}, max {} (worst link); {} of {} cells over 1 ms",
                format_ms(
                    periods.clone().map(|period| period.schedule_error.p99_ns).max().unwrap_or(0)
                ),
                format_ms(
                    periods.clone().map(|period| period.schedule_error.max_ns).max().unwrap_or(0)
                ),
                periods.clone().map(|period| period.off_schedule_count).sum::<u64>(),
                periods.map(|period| period.cell_count).sum::<u64>(),
            )
        };
        let rate_difference = (captures.clone())
            .filter(|capture| capture.calm.cell_count > 0 && capture.storm.cell_count > 0)
            .map(|capture| {
                (capture.storm.cells_per_second / capture.calm.cells_per_second - 1.0).abs()
            })
            .fold(0.0, f64::max);
        let content = format!(
            "{} links, {} foreign packets, {} of another size; storm and calm rates within {:.3}%",
            self.captures.len(),
            captures.clone().map(|capture| capture.foreign_packet_count).sum::<u64>(),
            captures.clone().map(|capture| capture.wrong_size_count).sum::<u64>(),
            rate_difference * 100.0,
        );
        let leaks = match (&self.leak_test, self.run.is_spinning) {
            (Some(report), true) => report.format_summary(),
            (None, true) => "not tested here; run `flatwire bench leak`".to_owned(),
            (Some(report), false) => {
                format!("no claim, since not all pacers were spinning; {}", report.format_summary())
            }
            (None, false) => "no claim: the pacers did not spin in this run".to_owned(),
        };
        vec![
            ("Captures", content),
            ("Schedule error, calm", format_period(|capture| &capture.calm)),
            ("Schedule error, storm", format_period(|capture| &capture.storm)),
            ("Leaks below 1 ms", leaks),
        ]
    }

    fn list_host_figures(&self) -> Vec<Figure> {
        let mut figures = Vec::new();
        if let Some(probe) = &self.run.timer_probe {
            let unexplained_count: u64 =
                self.captures.values().map(|link| link.unexplained_cell_count).sum();
            figures.push(("Host timer probe", format!(
                "max {}; {} of {} ticks over 1 ms; {unexplained_count} late cells without a matching stall",
                format_ms(probe.max_lateness_ns), probe.late_tick_count, probe.tick_count,
            )));
        }
        figures.extend(
            self.run.cold_start_ns.map(|duration_ns| ("Cold start", format_ms(duration_ns))),
        );
        for (label, is_planner) in [("Relay processes", false), ("Planner processes", true)] {
            let processes =
                self.run.processes.iter().filter(|process| process.is_planner == is_planner);
            let cpu_cores = processes.clone().map(|process| process.cpu_cores);
            if let Some(memory_bytes) = processes.map(|process| process.peak_memory_bytes).max() {
                let (total_cores, max_cores) =
                    (cpu_cores.clone().sum::<f64>(), cpu_cores.fold(0.0, f64::max));
                figures.push((label, format!("{total_cores:.2} cores in all; at most {max_cores:.2} cores and {} MiB each", memory_bytes >> 20)));
            }
        }
        figures
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.format_title())?;
        for (label, value) in self.list_figures() {
            writeln!(formatter, "  {label:<23}{value}")?;
        }
        for (promise, verdict) in self.list_verdicts() {
            writeln!(formatter, "{promise:<43} {verdict}")?;
        }
        self.list_failures().iter().try_for_each(|failure| writeln!(formatter, "{failure}"))
    }
}
