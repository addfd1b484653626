//! Serializes ascending ranges of sequence numbers. The binary form has their differences, which
//! take 2 bytes for a range where the numbers themselves take 18.

use std::ops::RangeInclusive;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub(crate) fn serialize<S: Serializer>(
    ranges: &[RangeInclusive<u64>],
    output: S,
) -> Result<S::Ok, S::Error> {
    if output.is_human_readable() {
        return ranges.serialize(output);
    }
    let mut previous = 0;
    let mut to_difference =
        |value: u64| value.wrapping_sub(std::mem::replace(&mut previous, value));
    let pairs = ranges.iter().map(|range| [*range.start(), *range.end()].map(&mut to_difference));
    Vec::from_iter(pairs).serialize(output)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
    input: D,
) -> Result<Vec<RangeInclusive<u64>>, D::Error> {
    if input.is_human_readable() {
        return Vec::deserialize(input);
    }
    let mut value = 0_u64;
    let mut add_difference = |difference| {
        value = value.wrapping_add(difference);
        value
    };
    let pairs = Vec::<[u64; 2]>::deserialize(input)?.into_iter();
    Ok(pairs.map(|[start, end]| add_difference(start)..=add_difference(end)).collect())
}

#[cfg(test)]
mod tests {
    use flatwire_control::messages::{decode, encode};

    use crate::FailedFlow;

    #[test]
    fn ranges_are_compact_and_decode_to_the_same_values() {
        let starts = (0..100).map(|index| (1 << 61) + 5 * index);
        let flow = FailedFlow {
            source: Default::default(),
            name: String::new(),
            failed_count: 200,
            failed_sequences: starts.map(|start| start..=start + 1).collect(),
            unsent_count: 0,
            local_failure_count: 0,
            idle_ns: 0,
        };
        assert!(encode(&flow).len() < 230);
        assert_eq!(decode(&encode(&flow)), Some(flow));
    }
}
