//! Identifiers, units, the network description, flow specifications and grants.
