//! A modem's calls, handshakes and frames, spoilt outside and inside their encryption.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    embermesh_link::fuzzing::converse(&embermesh_link::fuzzing::MODEM, bytes);
});
