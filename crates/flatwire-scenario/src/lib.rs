//! Scenario files, the grid generator and offline planning.
