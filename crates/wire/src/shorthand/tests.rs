use embermesh_bundle::{Class, Epoch, NodeId, Ranges, Variant};
use embermesh_clock::Age;
use proptest::prelude::*;

use super::*;
use crate::piece::{Extension, Head, Piece, TAG_BYTES, Travel};
use crate::{Offer, Query, RunHeader, RunReader, RunWriter};

#[derive(Default)]
struct Ends(ShorthandSent, ShorthandHeard);

impl Ends {
    /// Checks that the record arrives as it was meant, and returns its form on air.
    fn carry(&mut self, record: &[u8]) -> Vec<u8> {
        let mut out = [b"earlier", record].concat();
        self.0.shorten(Role::Sensor, &mut out, 7);
        let short = out.strip_prefix(b"earlier").unwrap();
        let restored = self.1.restore(Role::Sensor, short).unwrap();
        assert_eq!(meaning(restored.as_deref().unwrap_or(short)), meaning(record));
        short.to_vec()
    }
}

fn meaning(record: &[u8]) -> (Record, Vec<(Piece<'_>, Age)>) {
    let mut input = Reader::new(record);
    let (record, mut run) = (input.get().unwrap(), RunReader::new(input));
    (record, std::iter::from_fn(|| run.next_piece().unwrap()).collect())
}

fn terms(source: u32) -> Terms {
    let flow = FlowId { destination: NodeId(1), source: NodeId(source), class: Class::Reading, epoch: Epoch::new(77) };
    Terms { flow, purpose: Purpose::Forward, round: 0 }
}

fn reading(seq: Seq, len: usize, date_s: u32) -> Piece<'static> {
    let plain = Head::from_bytes(&[0; 4]).unwrap();
    let head = Head { lifetime_ms: 86_400_000, len: len as u64, accepted_s: Some(date_s), ..plain };
    let travel = Travel { hops: 2, depth: 0, mirrors: 1 };
    Piece { seq, head, travel, coding: Default::default(), sealed: &[9; 400][..len + TAG_BYTES] }
}

fn run(terms: Terms, takers_ms: u64, pieces: impl IntoIterator<Item = Piece<'static>>, age: Age) -> Vec<u8> {
    let header = RunHeader::from_bytes(&((terms, [1u8; 2]), takers_ms).to_bytes()).unwrap();
    let (mut out, mut writer) = (Record::from(header).to_bytes(), RunWriter::default());
    pieces.into_iter().for_each(|piece| writer.push(piece, age, &mut out));
    out
}

fn signal(terms: Terms, taken: impl Into<Ranges>) -> Vec<u8> {
    Record::Answer(Answer { taken: taken.into(), ..Answer::new(terms) }).to_bytes()
}

#[test]
fn a_steady_sensors_reading_costs_six_bytes_beyond_its_body_and_seal_and_its_signal_two() {
    let (mut runs, mut signals) = (Ends::default(), Ends::default());
    for seq in 0..200 {
        let (len, waited_ms) = (25 + seq as usize % 9, seq * 7 % 50);
        let piece = reading(seq, len, 1_800_000_000 + 30 * seq as u32);
        let age = Age::with_slack(waited_ms, 200 + seq as u32 % 20);
        let short = runs.carry(&run(terms(4000), 30_000 * seq + waited_ms, [piece], age));
        let sizes = (short.len() - len - TAG_BYTES, signals.carry(&signal(terms(4000), seq..seq + 1)).len());
        assert!(seq < 2 || sizes == (5, 2) || sizes == (6, 2), "{seq}: {sizes:?}");
    }
}

#[test]
fn slots_are_bounded_and_pass_only_from_silent_flows_to_new_ones() {
    let (mut ends, most) = (Ends::default(), slots_of(Role::Sensor));
    let mut short_signals = |sources: Range<u32>, seq| {
        sources.filter(|&source| ends.carry(&signal(terms(source), seq..seq + 1))[0] == SIGNAL).count()
    };
    assert_eq!([0, 1, 2].map(|seq| short_signals(0..400, seq)), [0, most, most]);
    assert_eq!((0..10).fold(0, |_, seq| short_signals(1000..1200, seq)), 200);
    assert_eq!([ends.0.slots.len(), ends.0.places.len(), ends.1.slots.len()], [most; 3]);
    let one_more = ((NEW_SLOT + ANSWER_TAG, most), Answer::new(terms(1))).to_bytes();
    assert!(ends.1.restore(Role::Sensor, &one_more).is_err());
}

#[test]
fn no_record_has_a_tag_of_shorthand() {
    assert!(!Record::TAGS.iter().any(|tag| (SIGNAL..END_OF_TAGS).contains(tag)));
}

fn number() -> impl Strategy<Value = u64> {
    prop_oneof![0..4u64, 0..100_000u64, any::<u64>()]
}

prop_compose! {
    fn record()(
        (kind, source, round) in (0..8u8, 2..4u32, prop::bool::weighted(0.1)),
        (seq, count, len) in (0..50u64, 1..3u64, 0..300usize),
        (takers_ms, least, slack, date_s) in (number(), number(), number(), prop::option::weighted(0.9, number())),
        (mark, extra) in (prop::option::weighted(0.2, any::<[u8; 8]>()), prop::option::weighted(0.2, 0..200usize)),
    ) -> Vec<u8> {
        let (terms, pieces) = (Terms { round: round.into(), ..terms(source) }, Ranges::from(seq..seq + count));
        let piece = |seq| {
            let mut piece = reading(seq, len, 0);
            (piece.head.floor, piece.head.mark) = (seq / 2, mark);
            piece.head.accepted_s = date_s.map(|date_s| date_s as u32);
            piece.head.extensions.extend(extra.map(|len| Extension { kind: 4, value: vec![1; len] }));
            piece
        };
        match kind {
            0 => signal(terms, pieces),
            1 => signal(terms, pieces.union(&(least..least.saturating_add(1)).into())),
            2 => Record::Offer(Offer { terms, pieces, bytes: 9, mirrors: 0 }).to_bytes(),
            3 => Record::Query(Query::new(terms.flow, pieces)).to_bytes(),
            _ => run(terms, takers_ms, (seq..seq + count).map(piece), Age::with_slack(least >> 1, slack as u32)),
        }
    }
}

proptest! {
    #[test]
    fn every_record_arrives_as_it_was_meant(records in prop::collection::vec(record(), 0..40)) {
        let mut ends = Ends::default();
        records.iter().for_each(|record| _ = ends.carry(record));
    }

    #[test]
    fn spoilt_shorthand_is_refused_or_grows_by_little(
        drawn in prop::collection::vec((record(), prop::option::weighted(0.3, (0..12usize, any::<u8>(), 1..400usize))), 0..40),
    ) {
        let (mut ends, mut heard) = (Ends::default(), ShorthandHeard::default());
        for (record, spoiling) in drawn {
            let mut short = ends.carry(&record);
            if let Some((place, byte, len)) = spoiling {
                short.truncate(len);
                short.get_mut(place).into_iter().for_each(|old| *old = byte);
            }
            if let Ok(Some(restored)) = heard.restore(Role::Sensor, &short) {
                prop_assert!(restored.len() < short.len() + 150);
            }
        }
    }
}

#[test]
fn the_signals_for_a_groups_tasks_name_only_their_devices_even_when_no_slot_is_left() {
    let mut ends = Ends::default();
    for device in 0..1200 {
        let flow = FlowId { destination: NodeId(200 + device), class: Class::Task, ..terms(1).flow };
        let seq = Seq::from(device / 2);
        assert_eq!(ends.carry(&signal(Terms { flow, ..terms(1) }, seq..seq + 1)).len() == 3, device % 2 == 1);
    }
}
