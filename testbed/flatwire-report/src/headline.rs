//! The two sentences with which a report opens.

use flatwire_audit::history::{ClassReport, ViolationKind};
use flatwire_leak::{LeakVerdict, MIN_BLOCK_COUNT};

use crate::report::Report;
use crate::verdict::Verdict;

/// A sentence, and the verdict whose color it has.
pub(crate) type Sentence = (Verdict, String);

impl Report {
    /// States whether trips were missed, and whether an observer could see the storm.
    pub(crate) fn create_headline(&self) -> [Sentence; 2] {
        [self.describe_misses(), self.describe_visibility()]
    }

    /// Describes the trips, and then each other class that has a miss, which also prevents green.
    fn describe_misses(&self) -> Sentence {
        let (mut verdict, mut text) = self.describe_trips();
        for (class, ClassReport { missed_count, conforming_count, .. }) in &self.history.classes {
            if class != "trip" && *missed_count > 0 {
                let verb = if *missed_count == 1 { "was" } else { "were" };
                text += &format!(
                    " {missed_count} of {conforming_count} {class} messages {verb} missed."
                );
                verdict = Verdict::Violated;
            }
        }
        (verdict, text)
    }

    /// The sentence is green only if every offered trip arrived once, intact and in time.
    fn describe_trips(&self) -> Sentence {
        let trips = self.history.get_class("trip");
        let ClassReport { missed_count, conforming_count, .. } = trips;
        let mut failures = Vec::new();
        if missed_count > 0 {
            let verb = if missed_count == 1 { "was" } else { "were" };
            failures.push(format!("{missed_count} of {conforming_count} trips {verb} missed."));
        }
        if trips.failed_nonconforming_count > 0 {
            failures.push(format!(
                "{} of {} offered trips were outside their flow's contract, and were rejected or failed.",
                trips.failed_nonconforming_count, trips.offered_count
            ));
        }
        let violations = &self.history.violations.0;
        for (kind, text) in [
            (ViolationKind::Corruption, "corrupted"),
            (ViolationKind::Duplicate, "duplicated"),
            (ViolationKind::Reordering, "reordered"),
            (ViolationKind::UnexpectedDelivery, "delivered where they were not expected"),
        ] {
            let count = violations.get(&kind).map(|occurrences| occurrences.count);
            failures.extend(count.map(|count| format!("{count} messages were {text}.")));
        }
        if !failures.is_empty() {
            (Verdict::Violated, failures.join(" "))
        } else if trips.offered_count == 0 {
            (Verdict::NotChecked, "No trip was sent.".to_owned())
        } else {
            let (count, max_ms) = (trips.offered_count, trips.latency.max_ns as f64 / 1e6);
            let text = format!(
                "No trip was missed: all {count} arrived in time, the slowest after {max_ms:.1} ms."
            );
            (Verdict::Held, text)
        }
    }

    fn describe_visibility(&self) -> Sentence {
        let describe_untested = |cause: &str| {
            let text = format!("Whether an observer could see the storm was not tested: {cause}.");
            (Verdict::NotChecked, text)
        };
        let link_count = self.captures.len();
        let captures = self.captures.values().map(|link| &link.capture);
        let irregular_count = captures
            .filter(|capture| !capture.has_only_cells() || !capture.has_constant_rate())
            .count();
        match &self.leak_test {
            _ if link_count == 0 => describe_untested("no link was captured"),
            Some(test) if test.has_leak() => (
                Verdict::Violated,
                "An observer could see the storm in the cells of a captured link.".to_owned(),
            ),
            _ if irregular_count > 0 => (
                Verdict::Violated,
                format!(
                    "An observer may have seen the storm: {irregular_count} of {link_count} captured links did not keep their packet size or rate."
                ),
            ),
            _ if self.shares_cores => {
                describe_untested("the relays had to share cores, which couples their timing")
            }
            Some(test) if test.verdict == LeakVerdict::NoLeakFound => (
                Verdict::Held,
                format!(
                    "No test could tell the storm from calm on {link_count} captured links, in {} blocks of one second.",
                    test.results.iter().map(|result| result.block_count).max().unwrap_or(0)
                ),
            ),
            _ => describe_untested(&format!(
                "there was too little data, since each link needs {MIN_BLOCK_COUNT} calm and {MIN_BLOCK_COUNT} storm seconds in random order"
            )),
        }
    }
}
