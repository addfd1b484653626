//! Everything in a relay that runs off the pacer thread, without I/O.
