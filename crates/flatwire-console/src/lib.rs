//! Prometheus metrics and the read-only web console.
