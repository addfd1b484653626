//! The rows of one circuit in the availability report.

use flatwire_management::{CircuitName, CircuitState, StateInterval};

use flatwire_model::summarize_names;

use super::failures::FailureCounts;

pub(super) const SUMMARY_COLUMNS: [&str; 13] = [
    "source",
    "circuit",
    "available_percent",
    "outages",
    "outage_s",
    "longest_s",
    "degraded_s",
    "gap_s",
    "failed_trips",
    "failed_simulated",
    "failed_repeats",
    "complete",
    "services",
];
pub(super) const OUTAGE_COLUMNS: [&str; 7] =
    ["source", "circuit", "start", "end", "duration_s", "state", "cause"];

/// A shorter interval would be printed as 0.
const MIN_LISTED_DURATION_S: f64 = 0.005;

pub(super) struct CircuitRecord {
    pub name: CircuitName,
    /// The present rows of `services.csv` that use it.
    pub services: Vec<String>,
    /// They cover the period.
    pub intervals: Vec<StateInterval>,
    pub failures: FailureCounts,
}

fn compute_duration_s(interval: &StateInterval) -> f64 {
    interval.end.duration_since(interval.start).as_secs_f64()
}

impl CircuitRecord {
    pub(super) fn has_existed(&self) -> bool {
        self.intervals.iter().any(|interval| interval.state != CircuitState::Closed)
    }

    fn sum_durations_s(&self, is_match: fn(CircuitState) -> bool) -> f64 {
        let intervals = self.intervals.iter().filter(|interval| is_match(interval.state));
        intervals.map(compute_duration_s).fold(0.0, |sum, duration_s| sum + duration_s)
    }

    /// An outage lasts through changes of its cause. The share is that of the time with a record.
    pub(super) fn format_summary(&self) -> [String; SUMMARY_COLUMNS.len()] {
        let outages = self
            .intervals
            .split(|interval| !interval.state.is_outage())
            .filter(|run| !run.is_empty());
        let durations_s =
            Vec::from_iter(outages.map(|run| run.iter().map(compute_duration_s).sum::<f64>()));
        let outage_s = self.sum_durations_s(CircuitState::is_outage);
        let available_s = self.sum_durations_s(CircuitState::is_available);
        let gap_s = self.sum_durations_s(|state| state == CircuitState::Unknown);
        let hides_failures =
            self.intervals.iter().any(|interval| interval.get_health().hides_failures());
        // Rounded down, so that no outage reads as 100%.
        let percent = (1e6 * (available_s / (available_s + outage_s))).floor() / 1e4;
        let format_seconds = |duration_s: f64| format!("{duration_s:.2}");
        [
            self.name.0.clone(),
            self.name.1.clone(),
            if percent.is_nan() { String::new() } else { format!("{percent:.4}") },
            durations_s.len().to_string(),
            format_seconds(outage_s),
            format_seconds(durations_s.into_iter().fold(0.0, f64::max)),
            format_seconds(self.sum_durations_s(|state| state == CircuitState::Degraded)),
            format_seconds(gap_s),
            self.failures.trip_count.to_string(),
            self.failures.simulated_count.to_string(),
            self.failures.repeat_count.to_string(),
            (!hides_failures && !self.failures.is_lower_limit).to_string(),
            summarize_names(&self.services),
        ]
    }

    pub(super) fn format_outages(&self) -> impl Iterator<Item = [String; OUTAGE_COLUMNS.len()]> {
        let intervals = self.intervals.iter().filter(|interval| {
            interval.state.is_outage() || interval.state == CircuitState::Unknown
        });
        // Two homes date one change a little apart, which can leave an instant with the previous cause.
        intervals.filter(|interval| compute_duration_s(interval) >= MIN_LISTED_DURATION_S).map(
            |interval| {
                [
                    self.name.0.clone(),
                    self.name.1.clone(),
                    format!("{:.3}", interval.start),
                    format!("{:.3}", interval.end),
                    format!("{:.2}", compute_duration_s(interval)),
                    match interval.state {
                        CircuitState::Unknown => "gap".into(),
                        state => state.to_string(),
                    },
                    interval.cause.clone(),
                ]
            },
        )
    }
}

#[cfg(test)]
mod tests {
    use CircuitState::{Closed, Degraded, Down, Faulted, Healthy, NoGateway, Unknown};
    use jiff::Timestamp;

    use super::*;

    #[test]
    fn failures_are_incomplete_if_the_gateway_or_its_lan_was_absent() {
        let column = SUMMARY_COLUMNS.iter().position(|&name| name == "complete").unwrap();
        for (state, cause, expected) in [
            (Down, "", "true"),
            (NoGateway, "", "false"),
            (Faulted, "service a: no carrier", "false"),
        ] {
            let [start, end] = [0, 10].map(|second| Timestamp::from_second(second).unwrap());
            let record = CircuitRecord {
                name: ("west".into(), "trip".into()),
                services: Vec::new(),
                intervals: vec![StateInterval { start, end, state, cause: cause.into() }],
                failures: FailureCounts::default(),
            };
            assert_eq!(record.format_summary()[column], expected);
        }
    }

    #[test]
    fn gap_and_closed_time_count_as_neither_available_nor_an_outage() {
        let states = [
            Unknown, Healthy, Down, Faulted, Degraded, Down, Healthy, Healthy, Healthy, Healthy,
            Healthy, Closed,
        ];
        let intervals = (0..).zip(states).map(|(index, state)| {
            let [start, end] =
                [index, index + 1].map(|index| Timestamp::from_second(10 * index).unwrap());
            StateInterval { start, end, state, cause: String::new() }
        });
        let (name, failures) = (("west".into(), "trip".into()), FailureCounts::default());
        let record = CircuitRecord {
            name,
            services: vec!["a".into(); 5],
            intervals: intervals.collect(),
            failures,
        };
        assert_eq!(
            record.format_summary().join(","),
            "west,trip,70.0000,2,30.00,20.00,10.00,10.00,0,0,0,false,a; a; a; 2 more"
        );
        assert!(
            record
                .format_outages()
                .map(|row| row[5].clone())
                .eq(["gap", "down", "faulted", "down"])
        );
    }
}
