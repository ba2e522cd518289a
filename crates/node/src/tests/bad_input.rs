//! No record panics a node, makes it spin, or makes it grow without bound.

use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::fuzzing::Dice;
use embermesh_bundle::{Class, Epoch, FlowId, MessageId, NodeId, Ranges};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::mesh::{Mesh, ROGUE};
use super::rogue::silent;
use crate::clock::Age;
use crate::fuzzing::{converse, decode};
use crate::piece::{Head, Order, Piece, SealKind, Span, TAG_BYTES, Travel};
use crate::tally::Tally;
use crate::wire::{Offer, Purpose, Record, SharedNotice, Terms};

proptest! {
    #![proptest_config(ProptestConfig { cases: 1000, rng_seed: RngSeed::Fixed(7), failure_persistence: None, ..Default::default() })]

    #[test]
    fn any_bytes_decode_or_are_refused(bytes in vec(any::<u8>(), 0..200)) {
        decode(&bytes);
    }

    #[test]
    fn live_nodes_survive_any_conversation_and_its_records_decode_when_spoilt(bytes in vec(any::<u8>(), 0..1500)) {
        let mut dice = Dice(&bytes);
        for mut record in converse(&bytes) {
            decode(&record);
            dice.spoil(&mut record);
            decode(&record);
        }
    }
}

#[test]
fn offers_and_questions_about_endless_flows_take_bounded_memory() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    mesh.capture(&[2], silent);
    mesh.run_for(30);
    for number in 0..20_000 {
        let flow =
            FlowId { destination: NodeId(1), source: NodeId(5), class: Class::Reading, epoch: Epoch::new(number) };
        let (terms, pieces) = (Terms { flow, purpose: Purpose::Forward, round: 0 }, Ranges::from(0..9));
        let offer = Record::Offer(Offer { terms, pieces: pieces.clone(), bytes: 900, mirrors: 0 });
        mesh.rogue().voice.say(NodeId(2), &if number % 2 == 0 { offer } else { Record::Question { flow, pieces } });
    }
    mesh.run_for(60);
    assert!((1000..2100).contains(&mesh.flows_in_memory(2)), "{}", mesh.flows_in_memory(2));
    mesh.send(2, 1, Class::Reading, b"fire");
    mesh.run_for(5);
    assert_eq!(mesh.bodies(1), ["fire"]);
}

#[test]
fn one_source_cannot_fill_its_destination_with_epochs_or_holes() {
    let ways: [fn(u64) -> (u64, u64); 2] = [|number| (number, 0), |number| (0, number << 40)];
    for way in ways {
        let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
        mesh.capture(&[1], silent);
        mesh.run_for(30);
        for (epoch, seq) in (0..20_000).map(way) {
            let (source, epoch) = (NodeId(ROGUE), Epoch::new(epoch));
            let flow = FlowId { destination: NodeId(1), source, class: Class::Reading, epoch };
            mesh.rogue().voice.forge(1, MessageId { flow, seq }, Purpose::Forward, b"noise");
        }
        mesh.run_for(120);
        let status = mesh.status(1);
        assert!(status.counters.delivered > 200 && status.counters.custody_refused > 0);
        assert!(status.store_free_bytes > status.store_capacity_bytes / 10 * 9);
        mesh.send(2, 1, Class::Reading, b"fire");
        mesh.run_for(5);
        assert_eq!(mesh.bodies(1).last(), Some(&"fire"));
    }
}

#[test]
fn a_piece_too_long_to_pass_on_and_a_notice_too_large_to_keep_are_refused() {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    mesh.capture(&[2], silent);
    mesh.run_for(30);
    let flow = FlowId { destination: NodeId(1), source: NodeId(ROGUE), class: Class::Task, epoch: Epoch::new(1) };
    let span = Span { epoch: None, first: 0, messages: 1, pieces_each: 1, ends_in_s: 1, oldest_s: 1 };
    let order = Some(Box::new(Order { uptime_s: 1, after: vec![span; 2720], ..Order::default() }));
    let head = Head { lifetime_ms: 1 << 30, floor: 0, len: 0, first: None, order, mark: None, seal: SealKind::Tag };
    let voice = &mut mesh.rogue().voice;
    let piece = Piece { seq: 0, head, travel: Travel::default(), sealed: &[0; TAG_BYTES] };
    voice.pass(NodeId(2), flow, Purpose::Forward, piece, Age::default());
    let tally = Tally { delivered: (0..4000).step_by(2).collect(), ..Tally::default() };
    let notice = voice.keyring.sign_notice(FlowId { destination: NodeId(ROGUE), ..flow }, tally);
    voice.say(NodeId(2), &Record::Notice(SharedNotice(notice.into())));
    mesh.run_for(30);
    assert_eq!((mesh.status(2).counters.rejected, mesh.neighbours(2)), (2, vec![1, ROGUE]));
}
