//! Real edges and endpoint cores joined in memory, in virtual time. The planner, the key exchange
//! and the links are scripted.

mod bulk;
mod client_homes;
mod clients;
mod clock_pause;
mod copies;
mod damaged_route;
mod discards;
mod handover;
mod harness;
mod identity;
mod outcome_reports;
mod priority;
mod protected_sessions;
mod protocol;
mod random_faults;
mod rare_pings;
mod replacement;
mod requests;
mod rival_receivers;
mod routes;
mod sender;
mod sessions;
mod slow_receiver;
mod stream_ages;
mod succession;
mod unnamed_messages;
