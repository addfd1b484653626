//! Cells, records, link sessions and the deadline scheduler, without I/O.
