//! The headline figures, which the terminal and the HTML report share.

use std::fmt;

use flatwire_audit::Quantiles;
use flatwire_audit::capture::{CaptureReport, PeriodReport};
use flatwire_audit::history::ClassReport;
use flatwire_leak::LeakReport;

use crate::report::Report;
use crate::run::{ProbeResult, RelayTiming};

/// The terminal summary lists this many of the relays with the most late slots.
const MAX_LISTED_RELAY_COUNT: usize = 5;

/// A label and its formatted value.
type Figure = (&'static str, String);

fn format_ms(duration_ns: u64) -> String {
    format!("{:.2} ms", duration_ns as f64 / 1e6)
}

fn format_max_latency(class: &ClassReport) -> String {
    let [latency, min_bound, max_bound] =
        [class.latency.max_ns, class.min_bound_ns, class.max_bound_ns].map(format_ms);
    if min_bound == max_bound {
        return format!("{latency} against a bound of {max_bound}");
    }
    let percent = class.max_latency_to_bound * 100.0;
    format!("{latency}; at most {percent:.0}% of each flow's bound, {min_bound} to {max_bound}")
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
        let links = self.captures.iter().filter_map(|(name, link)| {
            let violations = link.list_violations();
            (!violations.is_empty()).then(|| format!("P1 {name}: {}", violations.join("; ")))
        });
        let leak = self.leak_test.as_ref().filter(|test| test.has_leak()).map(|test| {
            format!("P1 leak test: {}; {}", test.format_summary(), test.late_cells.format_summary())
        });
        links
            .chain(leak)
            .chain(violations)
            .chain(failed_checks.map(|check| format!("{}: {}", check.name, check.detail)))
            .collect()
    }

    fn list_delivery_figures(&self) -> Vec<Figure> {
        let format_misses = |class| {
            let class = self.history.get_class(class);
            let causes =
                class.miss_counts.iter().map(|(cause, count)| format!(", {count} {cause:?}"));
            format!(
                "{} of {}{}; delivery was owed for {}",
                class.missed_count,
                class.conforming_count,
                String::from_iter(causes).to_lowercase(),
                class.owed_count
            )
        };
        let trips = self.history.get_class("trip");
        let (admitted_count, flow_count) =
            self.history.classes.values().fold((0, 0), |(admitted_count, flow_count), class| {
                (admitted_count + class.admitted_flow_count, flow_count + class.flow_count)
            });
        let mut figures = vec![
            ("Missed trips", format_misses("trip")),
            ("Maximum trip latency", format_max_latency(&trips)),
            ("Flows admitted", format!("{admitted_count} of {flow_count}")),
            ("Full trip protection", trips.format_full_protection()),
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
        figures.push(("Missed alarms", format_misses("alarm")));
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
        let mut figures = vec![
            ("Captures", content),
            ("Schedule error, calm", format_period(|capture| &capture.calm)),
            ("Schedule error, storm", format_period(|capture| &capture.storm)),
        ];
        match &self.leak_test {
            test if self.shares_cores && !test.as_ref().is_some_and(LeakReport::has_leak) => {
                figures.push(("Leak test", "no claim: the relays shared cores".to_owned()))
            }
            None => {
                figures.push(("Leak test", "too little data; run `flatwire bench leak`".to_owned()))
            }
            Some(test) => figures.extend([
                ("Leak test", test.format_summary()),
                ("Late-cell test", test.late_cells.format_summary()),
            ]),
        }
        figures
    }

    /// Returns each relay's name and its late slots beside its probes' late ticks, worst first.
    pub(crate) fn list_relay_lateness(&self) -> Vec<(&str, String)> {
        let format_share = |late_count: u64, count: u64, absence: &str| match count {
            0 => absence.to_owned(),
            _ => {
                format!("{late_count} of {count} ({} per million)", late_count * 1_000_000 / count)
            }
        };
        let mut relays = Vec::from_iter(&self.run.relay_timings);
        relays.sort_by_key(|relay| std::cmp::Reverse(relay.late_slot_count));
        let format_relay = |relay: &RelayTiming| {
            let probe: ProbeResult = self.run.iter_probes(relay).cloned().sum();
            let cores = match relay.cores[..] {
                [core] => format!("core {core}"),
                _ => format!("{} cores", relay.cores.len()),
            };
            format!(
                "late slots {}; probe on {cores}{}: {}, with the release delay {}",
                format_share(relay.late_slot_count, relay.slot_count, "unknown"),
                if relay.shares_cores { " (shared)" } else { "" },
                format_share(probe.late_tick_count, probe.tick_count, "none"),
                format_share(probe.late_release_count, probe.tick_count, "none"),
            )
        };
        relays.into_iter().map(|relay| (relay.name.as_str(), format_relay(relay))).collect()
    }

    fn list_host_figures(&self) -> Vec<Figure> {
        let lost_hosts = self.run.lost_hosts.iter();
        let mut figures =
            Vec::from_iter(lost_hosts.map(|host| ("Host without a journal", host.clone())));
        if let Some(probe) = &self.run.timer_probe {
            let unexplained_count: u64 =
                self.captures.values().map(|link| link.stalls.unexplained_cell_count).sum();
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
        for (_, sentence) in self.create_headline().into_iter().chain(self.explain_verdicts()) {
            writeln!(formatter, "{sentence}")?;
        }
        writeln!(formatter, "\n{}", self.format_title())?;
        for (label, value) in self.list_figures() {
            writeln!(formatter, "  {label:<23}{value}")?;
        }
        for (relay, lateness) in self.list_relay_lateness().iter().take(MAX_LISTED_RELAY_COUNT) {
            writeln!(formatter, "  {:<22} {lateness}", format!("Relay {relay}"))?;
        }
        for (promise, verdict) in self.list_verdicts() {
            writeln!(formatter, "{promise:<43} {verdict}")?;
        }
        self.list_failures().iter().try_for_each(|failure| writeln!(formatter, "{failure}"))
    }
}
