//! Any bytes unpack to a bounded body or are refused, and any flow unpacks to the bytes that were packed.

#![no_main]

use embermesh_bundle::fuzzing::Dice;
use embermesh_pack::{MAX_BODY_BYTES, Packer, unpack};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let dice = &mut Dice(bytes);
    let (pattern, packed) = (dice.bytes(), dice.bytes());
    for body in [Some(pattern), None].into_iter().filter_map(|pattern| unpack(pattern, packed, 1).ok()) {
        assert!(body.len() <= MAX_BODY_BYTES);
    }

    // Each body is the last with a change, so that there is something to learn.
    let (mut packer, mut body, mut number) = (Packer::default(), Vec::new(), 0u64);
    while !dice.0.is_empty() {
        let at = dice.below(body.len() + 1);
        let end = body.len().min(at + dice.below(16));
        body.splice(at..end, dice.bytes().iter().copied());
        number = number.wrapping_add([1, 1, 1, 0, 1 << 62, u64::MAX][dice.below(6)]);
        if let Some(made) = packer.pack(&body, number) {
            assert_eq!(unpack(made.pattern.as_deref(), &made.bytes, number).as_ref(), Ok(&body));
            assert!(unpack(made.pattern.as_deref(), packed, number).map_or(0, |body| body.len()) <= MAX_BODY_BYTES);
        }
    }
});
