use embermesh_bundle::{Class, FlowId, NodeId, Reader, Wire};
use embermesh_clock::Age;
use proptest::prelude::*;

use super::*;
use crate::piece::{Head, Piece, SealKind, TAG_BYTES, Travel};

fn date() -> impl Strategy<Value = Option<u32>> {
    prop::option::of(prop_oneof![1_800_000_000..1_800_000_003u32, any::<u32>()])
}

proptest! {
    #[test]
    fn both_ends_remember_the_same_alerts_however_many_have_passed(
        drawn in prop::collection::vec((0..4u8, 0..14_000usize), 0..20),
        noise in prop::collection::vec(any::<u8>(), 0..40),
    ) {
        let (mut sent, mut heard) = (RecentRecords::default(), RecentRecords::default());
        let flow = FlowId { destination: NodeId(1), source: NodeId(2), class: Class::Alert, epoch: Default::default() };
        let terms = Terms { flow, purpose: Purpose::Forward, round: 0 };
        for (which, len) in drawn {
            let mut body = vec![0; len];
            blake3::Hasher::new().update(&[which]).finalize_xof().fill(&mut body);
            let record = [Record::Run(RunHeader { terms, sole_copy: true, fresh: true, patience: Default::default(), takers_ms: 0 }).to_bytes(), body].concat();
            let mut out = record.clone();
            sent.abridge(&mut out, 0);
            prop_assert_eq!(heard.restore(&out[1..]), Ok(record));
        }
        prop_assert!(heard.restore(&lz4_flex::block::compress(&Record::Abridged.to_bytes())).is_err());
        prop_assert!(heard.restore(&lz4_flex::block::compress(&[0; 20_000])).is_err());
        _ = heard.restore(&noise);
    }

    #[test]
    fn a_run_gives_back_its_pieces_and_their_ages(
        drawn in prop::collection::vec((0..3u64, prop_oneof![Just(40), 0..=2048usize], any::<u8>(), any::<u64>(), any::<u32>(), date()), 0..12),
    ) {
        let bytes = [9; 2048 + TAG_BYTES];
        let (mut seq, mut pieces) = (0, Vec::new());
        for (gap, len, hops, least, slack, accepted_s) in drawn {
            seq += 1 + gap;
            let head = Head { extensions: Vec::new(), lifetime_ms: 1, floor: 0, len: len as u64, first: None, order: None, mark: None, retry: None, accepted_s, seal: SealKind::Tag };
            let piece = Piece { seq, head, travel: Travel { hops, ..Travel::default() }, coding: Default::default(), sealed: &bytes[..len + TAG_BYTES] };
            pieces.push((piece, Age::with_slack(least >> 1, slack)));
        }
        let (mut writer, mut out) = (RunWriter::default(), Vec::new());
        pieces.iter().for_each(|(piece, age)| writer.push(piece.clone(), *age, &mut out));
        let mut reader = RunReader::new(Reader::new(&out));
        prop_assert_eq!(std::iter::from_fn(|| reader.next_piece().unwrap()).collect::<Vec<_>>(), pieces);
    }
}
