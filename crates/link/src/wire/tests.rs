use embermesh_bundle::Wire;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::Lane;

prop_compose! {
    fn acks()(largest: u64, bytes in 1..=3usize, runs: u128, levels: [u32; 3], credit in prop_oneof![Just(0u32), any::<u32>()], bits: [bool; 3], pair: Option<(u16, u32)>) -> Ack {
        let ([delay_ms, wait_ms, crowd], [open, reordering, detailed]) = (levels.map(Level::at_least), bits);
        let detail = Detail { runs: Runs(runs >> 1), delay_ms, credit, wait_ms, crowd, open: open && credit == 0, polls: open && credit > 0, reordering, full: open != detailed, pair: pair.map(|(bytes, gap_us)| Pair { bytes, gap_us }) };
        Ack { largest: Truncated::new(largest, bytes), detail: detailed.then_some(detail) }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_bytes_parse_or_are_refused(flags: u8, body in vec(any::<u8>(), 0..80)) {
        if let Some(Ok(frame)) = Flags::from_byte(flags).map(|flags| Frame::parse(flags, &body)) {
            prop_assert!(frame.segments.iter().map(|segment| segment.bytes.len()).sum::<usize>() <= body.len());
        }
    }

    #[test]
    fn a_frame_parses_as_it_was_written(ack in acks(), offset in 0..1u64 << 62, urgent: Vec<u8>, normal: Vec<u8>) {
        let form = AckForm::of(Some(&ack));
        let flags = Flags { reply: Reply::Soon, wants: Some(Lane::Normal), ack: form, has_segment: [true; 2], follows: true };
        let mut body = Vec::new();
        ack.encode(&mut body);
        Segment::encode_head(offset, Some(urgent.len()), &mut body);
        body.extend(&urgent);
        Segment::encode_head(offset / 3, None, &mut body);
        body.extend(&normal);

        let segments = [(Lane::Urgent, offset, &urgent), (Lane::Normal, offset / 3, &normal)];
        let segments = segments.map(|(lane, offset, bytes)| Segment { lane, offset, bytes }).into();
        prop_assert_eq!(Frame::parse(Flags::from_byte(flags.to_byte()).unwrap(), &body), Ok(Frame { flags, ack: Some(ack), segments, is_padded: false }));
        prop_assert_eq!(Segment::offset_bytes(offset), offset.to_bytes().len());
    }

    #[test]
    fn frame_numbers_expand_from_their_low_bits(known in 0..1u64 << 40, ahead in 0..1u64 << 20, shift in 0..20, seen: u64) {
        let number = known + (ahead >> shift);
        let sent = Truncated::from_bytes(&Truncated::after(known, number).to_bytes()).unwrap();
        // The reader has seen any number from the known one on, and perhaps a few that overtook this one.
        let seen = known + seen % (number - known + 64);
        prop_assert_eq!(sent.nearest(seen), number);
        prop_assert_eq!(sent.at_least(seen.min(number)), number);
    }

    #[test]
    fn levels_round_up_by_an_eighth_at_most(count in 0..240_000u32, shift in 0..18) {
        let count = count >> shift;
        prop_assert!((count..=count + count / 8).contains(&Level::at_least(count).get()));
    }
}
