//! Spreads a relay's links over several windows if one cannot send all of their slots in time.

use std::collections::BTreeSet;

use flatwire_model::timing::window_work::{
    MAX_WINDOW_WORK_NS, WINDOW_SPACING_NS, estimate_fill_ns, estimate_send_ns,
};
use flatwire_model::{NS_PER_US, Schedule};

/// The slots of one link, which follow the relay's phase by `offset_ns`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkSlots {
    /// Outbound and inbound.
    pub schedules: [Schedule; 2],
    pub offset_ns: u64,
}

impl LinkSlots {
    fn estimate_work_ns(&self) -> u64 {
        estimate_fill_ns(self.schedules[0]) + estimate_send_ns(self.schedules[0])
    }

    fn may_share_window(&self, other: &Self) -> bool {
        // The distances between their slots repeat with the greatest common divisor of the periods.
        let [mut divisor_ns, mut remainder_ns] =
            [self, other].map(|link| link.schedules[0].period_ns());
        while remainder_ns > 0 {
            (divisor_ns, remainder_ns) = (remainder_ns, divisor_ns % remainder_ns);
        }
        let distance_ns = self.offset_ns.abs_diff(other.offset_ns) % divisor_ns;
        distance_ns.min(divisor_ns - distance_ns) < WINDOW_SPACING_NS
    }

    /// Returns the `links` of this link's fullest window. Links of one period whose offsets differ
    /// never meet, so each period adds only its fullest offset.
    fn list_shared_links(&self, links: &[Self]) -> Vec<Self> {
        let mut shared =
            Vec::from_iter(links.iter().copied().filter(|link| self.may_share_window(link)));
        let get_period_us = |link: &Self| link.schedules[0].period_us;
        shared.sort_by_key(|link| (get_period_us(link), link.offset_ns));
        let periods =
            shared.chunk_by(|first, second| get_period_us(first) == get_period_us(second));
        let groups = periods.filter_map(|links| {
            links
                .chunk_by(|first, second| first.offset_ns == second.offset_ns)
                .max_by_key(|group| sum_work_ns(group))
        });
        groups.flatten().copied().collect()
    }
}

fn sum_work_ns(links: &[LinkSlots]) -> u64 {
    links.iter().map(LinkSlots::estimate_work_ns).sum()
}

/// Returns the offset of `link` if its window has room beside `others`, or else that of the first
/// window with room, or else that of the one with the least work.
pub(crate) fn select_offset_ns(link: LinkSlots, others: &[LinkSlots]) -> u64 {
    let period_ns = link.schedules[0].period_ns();
    let offsets_ns =
        (0..=period_ns.saturating_sub(WINDOW_SPACING_NS)).step_by(WINDOW_SPACING_NS as usize);
    let mut best = (u64::MAX, 0);
    for offset_ns in [link.offset_ns]
        .into_iter()
        .filter(|&ns| ns + WINDOW_SPACING_NS <= period_ns)
        .chain(offsets_ns)
    {
        let shared = LinkSlots { offset_ns, ..link }.list_shared_links(others);
        let work_ns = link.estimate_work_ns() + sum_work_ns(&shared);
        if work_ns <= MAX_WINDOW_WORK_NS {
            return offset_ns;
        } else if work_ns < best.0 {
            best = (work_ns, offset_ns);
        }
    }
    best.1
}

/// Implements [`Forwarder::list_window_schedules`](crate::Forwarder::list_window_schedules).
pub(crate) fn list_window_schedules(links: &[LinkSlots]) -> Vec<[Schedule; 2]> {
    // A link with a short period is in several windows, so each is represented with the longest one.
    let slowest = links.iter().max_by_key(|link| link.schedules[0].period_us);
    let offsets_ns = BTreeSet::from_iter(links.iter().map(|link| link.offset_ns));
    let windows = offsets_ns.into_iter().filter_map(|offset_ns| {
        Some(LinkSlots { offset_ns, ..*slowest? }.list_shared_links(links))
    });
    let fullest = windows.max_by_key(|window| sum_work_ns(window));
    let mut schedules = Vec::from_iter(fullest.into_iter().flatten().map(|link| link.schedules));
    if links.iter().any(|link| link.offset_ns > 0) {
        for [outbound, _] in &mut schedules {
            outbound.period_us = outbound.period_us.min((WINDOW_SPACING_NS / NS_PER_US) as u32);
        }
    }
    schedules
}

/// Implements [`Forwarder::compute_window_share`](crate::Forwarder::compute_window_share).
pub(crate) fn compute_window_share(links: &[LinkSlots]) -> f64 {
    let offsets_ns = BTreeSet::from_iter(links.iter().map(|link| link.offset_ns));
    match links.iter().map(|link| link.schedules[0].period_ns()).min() {
        Some(period_ns) if offsets_ns.last() > Some(&0) => {
            ((offsets_ns.len() as u64 * WINDOW_SPACING_NS) as f64 / period_ns as f64).min(1.0)
        }
        _ => 1.0,
    }
}
