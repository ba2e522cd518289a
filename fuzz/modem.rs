//! The calls, joins and frames of rounds, spoilt outside and inside their seals.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    embermesh_link::fuzzing::converse(&embermesh_link::fuzzing::MODEM, bytes);
});
