#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| flatwire_proto::fuzz::fuzz_cells(input));
