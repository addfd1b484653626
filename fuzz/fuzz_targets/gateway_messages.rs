#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| flatwire_gateway::fuzz_gateway_message(input));
