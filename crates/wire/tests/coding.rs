use embermesh_bundle::{Class, Epoch, FlowId, NodeId, Reader, Role, Wire};
use embermesh_clock::Age;
use embermesh_wire::parcel::{Contents, Parcel};
use embermesh_wire::piece::{Head, Piece, SealKind};
use embermesh_wire::{Coding, PatternsHeard, PatternsSent, Purpose, Record, RunHeader, RunReader, RunWriter, Terms};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

/// Its coding's flags, which pattern it has, its body's length, and whether it is signed and one of several.
type Drawn = (u8, u8, usize, bool, bool);

fn drawn() -> impl Strategy<Value = Drawn> {
    (prop::sample::select(vec![0, 1, 2, 3, 6, 7, 7]), 0..5u8, 0..300usize, any::<bool>(), any::<bool>())
}

fn piece(seq: u64, (flags, pattern, len, is_signed, is_part): Drawn) -> Piece<'static> {
    let mut head = Head::from_bytes(&[0, 9, 0, 0]).unwrap();
    head.seal = if is_signed { SealKind::Signature(None) } else { SealKind::Tag };
    let mut coding = Coding::new(flags, Coding::has_pattern(flags).then(|| [pattern; 200].into())).unwrap();
    let tag_len = coding.tag_start_len(&head);
    coding.tag_start[..tag_len].fill(seq as u8);
    if is_part {
        (head.first, head.len) = (Some(seq), 5000);
    }
    let len = if is_part && !coding.is_packed { 2048 } else { len };
    Piece { sealed: &[9; 4096][..len + head.seal_len()], ..Piece::without_bytes(seq, head, coding, len) }
}

fn run_of(pieces: &[Piece]) -> Vec<u8> {
    let (mut writer, mut run) = (RunWriter::default(), Vec::new());
    pieces.iter().for_each(|piece| writer.push(piece.clone(), Age::default(), &mut run));
    run
}

fn record_of(source: u32, is_parcel: bool, drawn: &[Drawn]) -> Vec<u8> {
    let flow = FlowId { destination: NodeId(1), source: NodeId(source), class: Class::Reading, epoch: Epoch::new(1) };
    let run = run_of(&(0..).zip(drawn).map(|(seq, &drawn)| piece(seq, drawn)).collect::<Vec<_>>());
    if is_parcel {
        let contents = Contents::Pieces { takers_ms: 0, transit_ms: 0, runs: vec![(flow, run); 2] };
        return Record::Parcel(Parcel::new(vec![NodeId(2), NodeId(1)], contents)).to_bytes();
    }
    let terms = Terms { flow, purpose: Purpose::Forward, round: 0 };
    [
        Record::Run(RunHeader { terms, sole_copy: false, fresh: false, patience: Default::default(), takers_ms: 0 })
            .to_bytes(),
        run,
    ]
    .concat()
}

#[test]
fn most_patterns_are_left_out_even_when_more_flows_take_turns_than_there_are_slots() {
    let (mut sent, mut heard, mut short) = (PatternsSent::default(), PatternsHeard::default(), 0);
    for source in (0..220).cycle().take(2200) {
        let record = record_of(source, false, &[(7, source as u8, 14, false, false)]);
        let mut abridged = record.clone();
        sent.abridge(Role::Sensor, &mut abridged, 0);
        assert_eq!(heard.restore(Role::Sensor, &abridged), Ok(Some(record)));
        short += usize::from(abridged.len() < 100);
        if source > 1 && abridged.len() < 100 {
            assert!(PatternsHeard::default().restore(Role::Sensor, &abridged).is_err());
        }
    }
    assert!(short > 1400, "{short}");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_coded_piece_is_the_same_after_either_form(drawn in vec(drawn(), 1..8), is_long: bool) {
        let pieces: Vec<_> = (0..).zip(drawn).map(|(seq, drawn)| piece(seq, drawn)).collect();
        let bodies = Vec::from_iter(pieces.iter().map(|piece| {
            let mut body = Vec::new();
            piece.coding.encode_long_prefix(&mut body);
            [&body, piece.sealed].concat()
        }));
        let long = pieces.iter().zip(&bodies).map(|(piece, sealed)| Piece { head: piece.long_head(), coding: Coding::default(), sealed, ..*piece });
        let run = if is_long { run_of(&Vec::from_iter(long)) } else { run_of(&pieces) };
        let mut reader = RunReader::new(Reader::new(&run));
        prop_assert_eq!(std::iter::from_fn(|| Some(reader.next_piece().unwrap()?.0)).collect::<Vec<_>>(), pieces);
    }

    /// A relay passes on parcels that it has not read, so a bad one must not spoil the patterns of others.
    #[test]
    fn a_lane_restores_every_sound_record(
        records in vec((0..3u32, any::<bool>(), vec(drawn(), 1..4), prop::option::weighted(0.3, 128..132u8)), 1..20),
    ) {
        let (mut sent, mut heard) = (PatternsSent::default(), PatternsHeard::default());
        for (source, is_parcel, drawn, false_mark) in records {
            let mut record = record_of(source, is_parcel, &drawn);
            let place = record.windows(3).rposition(|bytes| bytes == [128, 200, 1]);
            place.zip(false_mark).into_iter().for_each(|(place, mark)| record[place] = mark);
            let mut abridged = record.clone();
            sent.abridge(Role::Truck, &mut abridged, 0);
            let restored = heard.restore(Role::Truck, &abridged).map(|restored| restored.unwrap_or(abridged));
            prop_assert!(restored == Ok(record) || false_mark.is_some());
        }
    }
}
