//! The time that each end of a link may have lost, which the other end's minimum offset must follow.
//!
//! A minimum falls at once, but rises only by the slew. A relay whose clock may have been stopped
//! therefore states a correction. The neighbor raises its minimum and echoes the correction with its
//! next report. Until then, the relay adds the correction to that report itself.

use flatwire_model::NS_PER_US;

use super::MAX_OFFSET_NS;

/// The most by which the stated sum leads its echo, so that a difference of two sums is unambiguous.
const MAX_LEAD_US: i64 = i32::MAX as i64;
const US: i64 = NS_PER_US as i64;

/// The sums of the corrections in a status, modulo 2³² µs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct CorrectionSums {
    /// Of the relay that sends the status.
    pub stated_us: u32,
    /// Of its neighbor, as far as the reported offset allows for them.
    pub echoed_us: u32,
}

#[derive(Debug, Default)]
pub(crate) struct OffsetCorrection {
    total_us: i64,
    echoed_us: i64,
    /// `None` before the neighbor's first status.
    peer_total_us: Option<u32>,
}

impl OffsetCorrection {
    /// Returns the part of `length_ns` that fits under [`MAX_OFFSET_NS`].
    pub(crate) fn add_correction(&mut self, length_ns: i64) -> i64 {
        let length_ns = length_ns.min(MAX_OFFSET_NS - self.get_total_ns()).max(0);
        self.total_us += (length_ns + US - 1) / US;
        length_ns
    }

    /// Returns the sum of the local corrections.
    pub(crate) fn get_total_ns(&self) -> i64 {
        self.total_us * US
    }

    /// Returns the part of [`Self::get_total_ns`] that the latest report allows for.
    pub(crate) fn get_echoed_ns(&self) -> i64 {
        self.echoed_us * US
    }

    pub(crate) fn get_sums(&self) -> CorrectionSums {
        CorrectionSums {
            stated_us: self.total_us.min(self.echoed_us + MAX_LEAD_US) as u32,
            echoed_us: self.peer_total_us.unwrap_or(0),
        }
    }

    /// Stores the neighbor's `sums`. Returns its new correction and the newly echoed local one, in ns.
    pub(crate) fn handle_sums(&mut self, sums: CorrectionSums) -> (i64, i64) {
        let compute_rise_us =
            |from_us: u32, to_us: u32| i64::from(to_us.wrapping_sub(from_us).cast_signed().max(0));
        let previous_us = self.peer_total_us.replace(sums.stated_us).unwrap_or(sums.stated_us);
        let echoed_us = compute_rise_us(self.echoed_us as u32, sums.echoed_us)
            .min(self.total_us - self.echoed_us);
        self.echoed_us += echoed_us;
        (compute_rise_us(previous_us, sums.stated_us) * US, echoed_us * US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn correction_above_the_range_of_the_field_is_transferred_in_parts() {
        let [mut local, mut neighbor] = [(); 2].map(|()| OffsetCorrection::default());
        neighbor.handle_sums(local.get_sums());
        let (length_ns, mut received_ns) = (3 * 3_600 * 1_000_000_000, 0);
        local.add_correction(length_ns);
        for _ in 0..10 {
            received_ns += neighbor.handle_sums(local.get_sums()).0;
            local.handle_sums(neighbor.get_sums());
            assert_eq!(local.get_echoed_ns(), received_ns);
        }
        assert_eq!(received_ns, length_ns);
    }
}
