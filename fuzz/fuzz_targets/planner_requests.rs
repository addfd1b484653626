#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| flatwire_planner::fuzz::fuzz_peer_request(input));
