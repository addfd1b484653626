#![no_main]

libfuzzer_sys::fuzz_target!(|input: &str| flatwire_setup::fuzz_scl_document(input));
