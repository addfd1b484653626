//! Tests of a planner group against the relays' control layer, in virtual time.

mod circuit_changes;
mod circuit_rule;
mod circuits;
mod client_homes;
mod damage;
mod disk;
mod endpoint;
mod epochs;
mod failover;
mod faults;
mod flows;
mod full_links;
mod harness;
mod installation;
mod network;
mod outdated_rule;
mod overload;
mod quotas;
mod releases;
mod replicas;
mod request_order;
mod reroutes;
mod restores;
mod retries;
mod stored_format;
mod workload;
