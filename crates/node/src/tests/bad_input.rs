//! No record panics a node, makes it spin, or makes it grow without bound.

use std::cell::Cell;
use std::rc::Rc;

use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::fuzzing::Dice;
use embermesh_bundle::{Class, Epoch, FlowId, MessageId, NodeId, Ranges, Wire};
use embermesh_clock::Age;
use embermesh_wire::control::Control;
use embermesh_wire::parcel::Parcel;
use embermesh_wire::piece::{Head, Order, Piece, SealKind, Span, TAG_BYTES, Travel};
use embermesh_wire::{Offer, Purpose, Query, Record, SharedNotice, Tally, Terms};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::mesh::{Mesh, ROGUE};
use super::rogue::{Voice, silent};
use crate::fuzzing::{converse, decode};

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
        mesh.rogue()
            .voice
            .say(NodeId(2), &if number % 2 == 0 { offer } else { Record::Query(Query::new(flow, pieces)) });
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
    // A flood of starts is forgotten in the end, and one of holes is refused.
    for (way, count, is_refused) in [(ways[0], 20_000, false), (ways[0], 30_000, false), (ways[1], 20_000, true)] {
        let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
        mesh.capture(&[1], silent);
        mesh.run_for(30);
        for (epoch, seq) in (0..count).map(way) {
            let (source, epoch) = (NodeId(ROGUE), Epoch::new(epoch));
            let flow = FlowId { destination: NodeId(1), source, class: Class::Reading, epoch };
            mesh.rogue().voice.forge(1, MessageId { flow, seq }, Purpose::Forward, b"noise");
        }
        mesh.run_for(120);
        let status = mesh.status(1);
        assert!(status.counters.delivered > 200 && (status.counters.custody_refused > 0 || !is_refused));
        assert!(status.store_free_bytes > status.store_capacity_bytes / 10 * 9, "{count}");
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
    let head = Head {
        extensions: Vec::new(),
        accepted_s: None,
        lifetime_ms: 1 << 30,
        floor: 0,
        len: 0,
        first: None,
        order,
        mark: None,
        retry: None,
        seal: SealKind::Tag,
    };
    let voice = &mut mesh.rogue().voice;
    let piece = Piece { seq: 0, head, travel: Travel::default(), coding: Default::default(), sealed: &[0; TAG_BYTES] };
    voice.pass(NodeId(2), flow, Purpose::Forward, piece, Age::default());
    let tally = Tally { delivered: (0..4000).step_by(2).collect(), ..Tally::default() };
    let notice = voice.keyring.sign_notice(FlowId { destination: NodeId(ROGUE), ..flow }, tally, 0);
    voice.say(NodeId(2), &Record::Notice(SharedNotice(notice.into())));
    mesh.run_for(30);
    assert_eq!((mesh.status(2).counters.rejected, mesh.neighbours(2)), (2, vec![1, ROGUE]));
}

/// A post, sensor 2, and a captured neighbour of that sensor.
fn beside_a_rogue() -> Mesh {
    let mut mesh = Mesh::new(&[Post, Sensor], &[(1, 2)]);
    mesh.capture(&[2], silent);
    mesh.run_for(30);
    mesh
}

/// The same, with a count of the replies that the rogue gets. A link leaves out one that is too long, and goes on.
fn beside_a_rogue_that_counts(is_reply: fn(&Record) -> bool) -> (Mesh, Rc<Cell<u32>>) {
    let (mut mesh, replies) = (Mesh::new(&[Post, Sensor], &[(1, 2)]), Rc::new(Cell::new(0)));
    let count = replies.clone();
    mesh.capture(&[2], move |_: &mut Voice, _, record: &Record, _: &[Piece]| {
        count.set(count.get() + u32::from(is_reply(record)));
    });
    mesh.run_for(30);
    (mesh, replies)
}

/// A parcel for sensor 2, whose encoded `contents` the rogue says come from `sender`.
fn parcel_from(sender: u32, contents: &[u8]) -> Record {
    let way = vec![NodeId(sender), NodeId(ROGUE), NodeId(2)];
    Record::Parcel(Parcel::from_bytes(&[&way.to_bytes(), contents].concat()).unwrap())
}

#[test]
fn the_reply_to_a_query_of_a_flow_full_of_holes_fits_in_a_record() {
    let (mut mesh, replies) = beside_a_rogue_that_counts(|record| matches!(record, Record::Returned { .. }));
    let flow = FlowId { destination: NodeId(5), source: NodeId(ROGUE), class: Class::Reading, epoch: Epoch::new(1) };
    for number in 0..3000 {
        mesh.rogue().voice.forge(2, MessageId { flow, seq: number << 36 }, Purpose::Forward, b"");
    }
    let query = Query { is_entrusted: true, ..Query::new(flow, (0..3000 << 36).into()) };
    mesh.rogue().voice.say(NodeId(2), &Record::Query(query));
    mesh.run_for(60);
    assert_eq!(mesh.core(2).common().flows[&flow].held().count(), 3000);
    assert_eq!((replies.get(), mesh.neighbours(2)), (1, vec![1, ROGUE]));
}

#[test]
fn a_claim_that_many_other_claims_have_cut_up_fits_in_a_record() {
    const MANIFEST: u8 = 2;
    const READINGS: u8 = 1;
    let (mut mesh, claims) = beside_a_rogue_that_counts(|record| matches!(record, Record::Parcel(_)));
    let scraps = |giver: u64| (0..8).map(|number| (8 * giver + number) << 36).collect();
    for (giver, pieces) in (100..).zip((0..16).map(scraps).chain([Ranges::from(0..1 << 44)])) {
        let mut contents =
            ((MANIFEST, (0_u8, READINGS)), (1_usize, (NodeId(1), (Class::Reading, 64_usize)))).to_bytes();
        (0..64).for_each(|_| (10_u32, (Epoch::new(1), pieces.clone())).encode(&mut contents));
        0_u16.encode(&mut contents);
        mesh.rogue().voice.say(NodeId(2), &parcel_from(giver, &contents));
    }
    mesh.run_for(30);
    assert_eq!((claims.get(), mesh.status(2).counters.rejected, mesh.neighbours(2)), (17, 0, vec![1, ROGUE]));
}

#[test]
fn a_notice_too_large_to_keep_is_refused_in_a_parcel_too() {
    const NOTICE: u8 = 1;
    let mut mesh = beside_a_rogue();
    let flow = FlowId { destination: NodeId(ROGUE), source: NodeId(5), class: Class::Task, epoch: Epoch::new(1) };
    let voice = &mut mesh.rogue().voice;
    for holes in [100, 2000] {
        let tally = Tally { delivered: (0..2 * holes).step_by(2).collect(), ..Tally::default() };
        let contents = (NOTICE, (voice.keyring.sign_notice(flow, tally, 0), 0_u16)).to_bytes();
        voice.say(NodeId(2), &parcel_from(100, &contents));
    }
    mesh.run_for(30);
    assert_eq!(mesh.status(2).counters.rejected, 1);
}

#[test]
fn no_news_is_kept_of_posts_that_a_neighbour_has_made_up() {
    let mut mesh = beside_a_rogue();
    mesh.rogue().voice.claim_route(NodeId(2), NodeId(100), Post);
    mesh.run_for(5);
    mesh.cut(1, 2);
    mesh.run_for(120);
    let sensor = mesh.core(2).common_mut();
    let prospects = sensor.scheme.profile(Sensor, sensor.now()).prospects;
    assert_eq!(prospects.iter().map(|&(post, _)| post).collect::<Vec<_>>(), [NodeId(1)]);
}

#[test]
fn outcomes_too_long_to_pass_on_are_refused() {
    let mut mesh = beside_a_rogue();
    mesh.rogue().voice.claim_route(NodeId(2), NodeId(ROGUE), Sensor);
    let task = mesh.send(1, ROGUE, Class::Task, b"move");
    mesh.run_for(30);
    let tally = Tally { delivered: (0..20_000).step_by(2).collect(), ..Tally::default() };
    let notice = mesh.rogue().voice.keyring.sign_notice(task.flow, tally, 0);
    let (outcomes, post) = (Control::Outcomes(SharedNotice(notice.into())), mesh.core(1));
    let message = MessageId {
        flow: FlowId { source: NodeId(ROGUE), destination: NodeId(1), class: Class::Control, epoch: Epoch::new(1) },
        seq: 0,
    };
    post.obey_control(message, &outcomes.to_bytes(), post.common().clock.stamp(Age::default()));
    mesh.run_for(30);
    assert_eq!((mesh.status(1).counters.rejected, mesh.neighbours(1)), (1, vec![2]));
}

#[test]
fn a_task_for_more_members_than_one_commit_has_the_memory_for_is_refused() {
    use embermesh_api::{Group, Refusal, Reply, Request};
    use embermesh_bundle::Role::{Post, Sensor};
    let roles = Vec::from_iter([Post].into_iter().chain([Sensor; 200]));
    let mut mesh = Mesh::with_caps(&roles, &[], &[(1, 1 << 30)]);
    mesh.core(1).limit_memory(20 << 20);
    let mut order = |len| {
        let group = Group::new((2..202).map(NodeId), Class::Task, std::time::Duration::from_secs(3600));
        mesh.call(1, Request::SubmitGroup { group, body: vec![7; len] })
    };
    let Reply::Refused(Refusal::TooLarge { limit_bytes }) = order(60_000) else { panic!("it is not refused") };
    assert!(matches!(order(limit_bytes as usize), Reply::Submitted(results) if results.iter().all(Result::is_ok)));
    let refusal = (0..20).map(|_| order(limit_bytes as usize)).find(|reply| matches!(reply, Reply::Refused(_)));
    assert!(matches!(refusal, Some(Reply::Refused(Refusal::MemoryFull))), "{refusal:?}");
}
