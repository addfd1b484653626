//! The endpoint protocol: policing, resequencing and outcomes, without I/O.
