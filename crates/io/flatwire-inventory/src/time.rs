//! The conversion between file times and nanoseconds.

/// Latest time in a table: 30 days.
pub const MAX_TIME_S: f64 = 30.0 * 86_400.0;

/// Rounds `seconds` to nanoseconds.
pub fn convert_to_ns(seconds: f64) -> u64 {
    (seconds * 1e9).round() as u64
}

/// Converts `time_ns` to seconds.
pub fn convert_to_seconds(time_ns: u64) -> f64 {
    time_ns as f64 / 1e9
}
