//! System calls for batched UDP, timers and thread set-up.
