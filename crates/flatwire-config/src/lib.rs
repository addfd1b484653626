//! The signed network file, key files and per-node configuration files.
