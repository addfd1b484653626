//! Demand bounds, the link ledger, route search and dimensioning, without I/O.
