#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| flatwire_edge::fuzz::fuzz_messages(input));
