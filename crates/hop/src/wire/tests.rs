//! Test vectors. A device that shares this crate may outlive many releases, so a change here needs a new version.

use alloc::string::String;
use alloc::vec::Vec;
use alloc::{format, vec};
use core::time::Duration;

use embermesh_bundle::{Instant, NodeId, Wire};
use proptest::prelude::*;

use super::*;
use crate::ditto::Ditto;
use crate::handshake::Party;
use crate::lane::Lane;
use crate::meeting::tests::{pair, queue};
use crate::seal::CallSeal;

const PARTY: Party = Party { node: NodeId(300), incarnation: [0xa1, 0xa2, 0xa3] };

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

fn call() -> Call {
    let entry = |seat, answer, turn: Option<usize>| Entry { seat, answer, turn: turn.map(Size::at_least) };
    let [crowd, pace, wait, guard, gap] = [120, 36, 0, 6, 2].map(Level::at_least);
    Call {
        from: PARTY,
        counter: 7,
        role: Role::Post,
        depth: 0,
        terms: Terms { crowd, books: true, pace, wait, guard, gap, ..Terms::default() },
        beacon: None,
        certificate: None,
        disowned: vec![[0xd1, 0xd2]],
        welcomes: vec![Welcome { node: NodeId(9), seat: 40, knows: 0xcc, answer: Vec::new() }],
        entries: vec![
            entry(0, Answer::Short([0x11, 0x12], Brief { ditto: Some(Ditto::USUAL), skipped: 0 }), None),
            entry(3, Answer::Short([0x21, 0x22], Brief { ditto: Ditto::of(4, 2), skipped: 1 }), Some(56)),
            entry(4, Answer::Short([0x31, 0x32], Brief::default()), Some(56)),
            entry(5, Answer::Long(vec![0xee; 11]), None),
            entry(6, Answer::Missed, Some(56)),
            entry(40, Answer::None, Some(960)),
        ],
    }
}

#[test]
fn a_call() {
    let bytes = call().to_bytes();
    assert_eq!(
        hex(&bytes),
        "ac02a1a2a3076700a71900060201d1d2010928cc000611122a1c21224c0431320c0beeeeeeeeeeeeeeeeeeeeee0f1cf21296"
    );
    assert_eq!(Call::from_bytes(&bytes), Ok(call()));
}

#[test]
fn a_plain_call_under_the_fleet_key() {
    let plain =
        Call { terms: Terms::default(), disowned: Vec::new(), welcomes: Vec::new(), entries: Vec::new(), ..call() };
    let datagram = CallSeal::of_kind(&[7; 32], CALL, 240).seal(&plain.to_bytes());
    assert_eq!((hex(&datagram).as_str(), datagram.len()), ("2400cd0bace65c5c2a5c88d5bb", PLAIN_CALL_BYTES));
}

#[test]
fn a_join() {
    let join = Join {
        from: PARTY,
        role: Role::Sensor,
        to: NodeId(1),
        failures: 0,
        is_in_turn: true,
        hold: 20,
        jitter: Level::at_least(5),
        shows: 0xcc,
        knows: 0xdd,
        certificate: None,
        offer: Some(vec![0xee; 4]),
    };
    assert_eq!(hex(&join.to_bytes()), "ac02a1a2a3011414ccdd0504eeeeeeee");
    assert_eq!(Join::from_bytes(&join.to_bytes()), Ok(join));
}

#[test]
fn a_frame_that_books_and_its_short_answer() {
    let ([mut child, mut parent], now) = (pair(), Instant::ZERO);
    let head = FrameHead { is_in_turn: true, hold: 20, to: 0xb1, from: 0xc1 };
    let need = Need { rank: Rank::OnlyCopy, size: Size::at_least(56), after: Duration::from_secs(28), is_lent: false };
    let note = Note { need: Some(need), ..Note::default() };
    queue(&mut child, Lane::Normal, b"reading");
    let cut = child.cut(100, &Lane::ALL, now);
    let frame = child.seal(cut, head.marks(), &head.address(), note);
    assert_eq!(hex(&frame), "c14014b1c100e5cfc61a5a5aafdca5faffc658c2bb5f8d08");
    assert_eq!(FrameHead::parse(&frame), Some(head));
    let opened = parent.open(&frame, FrameHead::ADDRESS_BYTES, now).unwrap().unwrap();
    assert_eq!((opened.note, opened.records), (note, vec![(Lane::Normal, b"reading".to_vec())]));
    assert_eq!(hex(&parent.seal_short(Brief::default(), now)), "20d7");
}

proptest! {
    #[test]
    fn a_spoilt_call_that_decodes_encodes_again(place: prop::sample::Index, byte: u8, tail: Vec<u8>) {
        let mut bytes = [call().to_bytes(), tail].concat();
        *place.get_mut(&mut bytes) = byte;
        if let Ok(call) = Call::from_bytes(&bytes) {
            prop_assert_eq!(Call::from_bytes(&call.to_bytes()), Ok(call));
        }
    }

    #[test]
    fn a_size_rounds_by_less_than_a_step(bytes in 0..4320usize) {
        let [least, most] = [Size::at_most(bytes), Size::at_least(bytes)].map(Size::bytes);
        prop_assert!(least <= bytes && bytes <= most && most - least <= 32);
    }
}
