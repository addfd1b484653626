//! Numbers as spreadsheets save them, with either decimal mark and optional digit grouping.

/// Characters that only ever group digits.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\'', '\u{2019}', '_'];

/// The columns that decide a table's decimal mark. Those that users add can resemble numbers,
/// whatever their names.
const NUMERIC_COLUMNS: [&str; 33] = [
    "bound_us",
    "burst_messages",
    "bytes",
    "bytes_in_per_second",
    "bytes_out_per_second",
    "capacity_bps",
    "cell_bytes",
    "cells_per_slot",
    "close_time_s",
    "deadline_ms",
    "dscp",
    "end_s",
    "floor_latency_ms",
    "latency_ms",
    "loss_rate",
    "max_burst_messages",
    "max_flows",
    "max_message_bytes",
    "max_messages_per_second",
    "min_client_latency_ms",
    "min_latency_ms",
    "mtu",
    "open_time_s",
    "peak_messages_per_second",
    "period_us",
    "slots_in_per_second",
    "slots_out_per_second",
    "spacing_ns",
    "speed_percent",
    "start_s",
    "time_s",
    "x_km",
    "y_km",
];

/// Returns whether `column` is one of the formats' quantities.
pub(crate) fn is_numeric_column(column: &str) -> bool {
    NUMERIC_COLUMNS.contains(&column)
}

/// Parses `text` with the given `decimal_mark`. The other mark may group digits in threes.
fn parse_with_mark(text: &str, decimal_mark: char) -> Option<f64> {
    let group_mark = if decimal_mark == '.' { ',' } else { '.' };
    let (integer, fraction) = text.split_once(decimal_mark).unwrap_or((text, ""));
    let groups: Vec<&str> =
        integer.split(|c| c == group_mark || GROUP_SEPARATORS.contains(&c)).collect();
    if let [first, rest @ ..] = groups.as_slice()
        && !rest.is_empty()
    {
        let first = first.trim_start_matches(['+', '-']);
        let is_valid = (1..=3).contains(&first.len())
            && !first.starts_with('0')
            && rest
                .iter()
                .all(|group| group.len() == 3 && group.bytes().all(|byte| byte.is_ascii_digit()));
        is_valid.then_some(())?;
    }
    let point = if fraction.is_empty() { "" } else { "." };
    format!("{}{point}{fraction}", groups.concat())
        .parse()
        .ok()
        .filter(|value: &f64| value.is_finite())
}

/// Returns the decimal mark of `text` if it is a number under exactly one of the two marks.
pub(crate) fn infer_decimal_mark(text: &str) -> Option<char> {
    text.find(['.', ','])?;
    match (parse_with_mark(text, '.'), parse_with_mark(text, ',')) {
        (Some(_), None) => Some('.'),
        (None, Some(_)) => Some(','),
        _ => None,
    }
}

/// Parses a finite number. `decimal_mark` resolves values such as `1,500` that have two readings.
pub(crate) fn parse_number(text: &str, decimal_mark: Option<char>) -> Result<f64, &'static str> {
    if decimal_mark == Some('.')
        && let Ok(value) = text.parse::<f64>()
        && value.is_finite()
    {
        return Ok(value);
    }
    match (parse_with_mark(text, '.'), parse_with_mark(text, ','), decimal_mark) {
        (None, None, _) => Err("is not a number"),
        (Some(value), None, _) | (None, Some(value), _) | (_, Some(value), Some(',')) => Ok(value),
        (Some(point), Some(comma), None) if point != comma => Err(
            "is ambiguous, because the separator can be a decimal mark or group digits; remove it or append a decimal digit",
        ),
        (Some(value), ..) => Ok(value),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_both_decimal_marks_and_grouping() {
        for (text, expected) in [
            ("1,5", 1.5),
            ("0,125", 0.125),
            ("2.048.000", 2_048_000.0),
            ("1 000", 1000.0),
            ("1,00E+09", 1e9),
            ("-1,234.5", -1234.5),
        ] {
            assert_eq!(parse_number(text, None), Ok(expected), "{text}");
        }
    }

    #[test]
    fn resolves_an_ambiguous_value_only_with_a_known_mark() {
        assert!(parse_number("1,500", None).unwrap_err().contains("ambiguous"));
        assert_eq!(parse_number("1,500", Some(',')), Ok(1.5));
        assert_eq!(parse_number("1,500", Some('.')), Ok(1500.0));
    }

    #[test]
    fn rejects_text_and_non_finite_values() {
        for text in ["", "NaN", "inf", "1,2,3", "12 ms"] {
            assert!(parse_number(text, Some('.')).is_err(), "{text}");
        }
    }
}
