//! The real-time thread that sends and receives cells on schedule.
