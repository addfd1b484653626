//! The ingress and egress of a relay, without I/O.
