#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| ringkeep_fuzzing::store::feed(input));
