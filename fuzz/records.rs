//! The decoders of records, runs, control messages, notes and stored pieces.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| embermesh_node::fuzzing::decode(bytes));
