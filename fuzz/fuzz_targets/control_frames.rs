#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| flatwire_control::fuzz::fuzz_frames(input));
