//! Live nodes that hear spoilt, misdirected and forged records.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    embermesh_node::fuzzing::converse(bytes);
});
