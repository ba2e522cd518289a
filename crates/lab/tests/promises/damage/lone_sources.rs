//! Damage at a source with no second copy takes only what lay there, and a retry puts that back.

use embermesh_api::Group;
use embermesh_api::Outcome::{Delivered, Expired, Overdue};
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_lab::explore::{Case, FIRST_LONE_SOURCE};
use embermesh_lab::faults::Action::{Kill, Start, StartApplication, StopApplication};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::{PAGE_BYTES, move_to_a_card, spoil_bytes};
use crate::bookings::{book, booked, try_once};
use crate::*;

/// Node 1 has accepted a message for node 2, under a key or a booking.
fn first_try(mesh: &mut Harness, class: Class, len: usize, is_booked: bool) -> (Submission, MessageId) {
    let mut message = Submission { envelope: envelope(2, class, (!is_booked).then_some("key")), body: vec![7; len] };
    message.envelope.booking = is_booked.then(|| book(mesh, &message).unwrap());
    let id = answer(mesh, &message).unwrap().id;
    (message, id)
}

#[test]
fn a_retry_puts_back_what_damage_has_taken_and_that_gets_a_second_copy() {
    let small = [Class::Reading, Class::Alert, Class::Task].map(|class| (class, 300, 100));
    let large = [100, 3000, 4900].map(|at| [(Class::Task, 5000, at), (Class::Bulk, 100_000, at * 20 + 1000)]);
    for (class, len, at) in small.into_iter().chain(large.into_iter().flatten()) {
        for (is_booked, restarts) in [(false, true), (true, true), (false, false), (true, false)] {
            let mut mesh = Harness::unpacked(&[Post, Post, Drone]);
            let (message, id) = first_try(&mut mesh, class, len, is_booked);
            spoil_bytes(&mesh, 1, id, at);
            if restarts {
                mesh.act(1, [Kill, Start]);
            }
            assert_eq!(answer(&mut mesh, &message).unwrap().id, id);
            mesh.meet(1, 3, 40.0);
            mesh.act(1, [Kill]);
            mesh.meet(2, 3, 90.0);
            assert_eq!(mesh.delivered(2), [id], "{class} {len} {at} {is_booked} {restarts}");
        }
    }
}

#[test]
fn so_does_the_retry_of_a_task_or_a_file_for_a_group() {
    for (class, len, at) in [(Class::Task, 300, 100), (Class::Bulk, 3000, 100), (Class::Bulk, 20_000, 0)] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
        let group =
            Group { key: Some("key".into()), ..Group::new([2, 3].map(NodeId), class, Duration::from_secs(3600)) };
        let submit = || Request::SubmitGroup { group: group.clone(), body: vec![7; len] };
        let id = accepted(mesh.call(1, submit()));
        spoil_bytes(&mesh, 1, id, at);
        mesh.act(1, [Kill, Start]);
        assert_eq!(accepted(mesh.call(1, submit())), id);
        mesh.connect(1, 2);
        mesh.meet(1, 3, 120.0);
        assert_eq!([2, 3].map(|member| mesh.delivered(member).len()), [1, 1], "{class} {len}");
    }
}

#[test]
fn a_full_source_does_not_tell_such_a_retry_that_it_was_never_accepted() {
    let mut mesh = with_small_stores(&[Post, Post], &[1]);
    let (message, id) = first_try(&mut mesh, Class::Reading, 300, false);
    mesh.run_for(1.0);
    spoil_bytes(&mesh, 1, id, 100);
    mesh.act(1, [Kill, Start]);
    mesh.run_for(1.0);
    mesh.disk(1).set_size_limit(Some(mesh.disk(1).size_bytes()));
    mesh.fill(1, 2);
    assert_eq!(answer(&mut mesh, &message).unwrap_err(), Refusal::Unavailable);
    mesh.disk(1).set_size_limit(None);
    mesh.meet(1, 2, 120.0);
    assert_eq!(answer(&mut mesh, &message).map(|it| (it.id, it.is_repeat)), Ok((id, true)));
    mesh.meet(1, 2, 60.0);
    assert!(mesh.delivered(2).contains(&id));
}

#[test]
fn nor_the_retry_of_a_message_for_a_group() {
    let mut mesh = with_small_stores(&[Post, Sensor, Sensor], &[1]);
    let group = Group::new([2, 3].map(NodeId), Class::Bulk, Duration::from_secs(3600));
    let submit = |key: &str| Request::SubmitGroup {
        group: Group { key: Some(key.into()), ..group.clone() },
        body: vec![7; 3000],
    };
    let id = accepted(mesh.call(1, submit("key")));
    mesh.run_for(1.0);
    spoil_bytes(&mesh, 1, id, 100);
    mesh.act(1, [Kill, Start]);
    mesh.run_for(1.0);
    mesh.disk(1).set_size_limit(Some(mesh.disk(1).size_bytes()));
    mesh.fill(1, 2);
    let [Reply::Refused(old), Reply::Refused(new)] = ["key", "another"].map(|key| mesh.call(1, submit(key))) else {
        panic!("there was room")
    };
    assert!(old == Refusal::Unavailable && new != old, "{old:?} {new:?}");
    mesh.disk(1).set_size_limit(None);
    mesh.meet(1, 2, 120.0);
    assert_eq!(accepted(mesh.call(1, submit("key"))), id);
}

#[test]
fn another_body_under_the_same_key_mends_nothing() {
    let mut mesh = Harness::unpacked(&[Post, Post]);
    let (message, id) = first_try(&mut mesh, Class::Bulk, 100_000, false);
    spoil_bytes(&mesh, 1, id, 50_000);
    mesh.act(1, [Kill, Start]);
    let other = Submission { body: vec![8; 100_000], ..message };
    assert_eq!(answer(&mut mesh, &other).unwrap_err(), Refusal::KeyInUse { id });
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.inbox(2), []);
}

#[test]
fn a_mended_task_runs_between_those_of_earlier_and_later_starts() {
    for is_booked in [false, true] {
        let mut mesh = unpacked_pair();
        let earlier = booked(&mut mesh, Class::Task, 200, 3000.0);
        let first = try_once(&mut mesh, &earlier);
        spoil_bytes(&mesh, 1, first, 100);
        mesh.act(1, [Kill, Start]);
        let (message, second) = first_try(&mut mesh, Class::Task, 1000, is_booked);
        spoil_bytes(&mesh, 1, second, 500);
        mesh.act(1, [Kill, Start]);
        let third = mesh.task(1, 2, DAY_S);
        mesh.run_for(1800.0);
        assert_eq!(answer(&mut mesh, &message).unwrap().id, second);
        mesh.meet(1, 2, 90.0);
        assert_eq!(mesh.inbox(2), []);
        try_once(&mut mesh, &earlier);
        mesh.meet(1, 2, 90.0);
        assert_eq!(mesh.delivered(2), [first, second, third]);
    }
}

#[test]
fn a_mended_message_ends_when_its_first_try_would_have() {
    let mut mesh = unpacked_pair();
    let message = booked(&mut mesh, Class::Task, 300, 200.0);
    let id = try_once(&mut mesh, &message);
    spoil_bytes(&mesh, 1, id, 100);
    mesh.act(1, [Kill, Start]);
    mesh.run_for(150.0);
    try_once(&mut mesh, &message);
    mesh.run_for(60.0);
    mesh.meet(1, 2, 90.0);
    assert_eq!((mesh.delivered(2), mesh.outcomes(id)), (vec![], vec![Overdue, Expired]));
}

#[test]
fn a_task_that_ran_is_reported_though_its_issuers_copy_is_damaged() {
    let mut mesh = unpacked_pair();
    mesh.act(2, [StopApplication]);
    let (_, id) = first_try(&mut mesh, Class::Task, 1000, false);
    mesh.meet(1, 2, 30.0);
    mesh.act(2, [StartApplication]);
    mesh.run_for(60.0);
    spoil_bytes(&mesh, 1, id, 500);
    mesh.act(1, [Kill, Start]);
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.outcomes(id), [Delivered]);
}

#[test]
fn two_bad_pages_take_no_more_of_a_backlog_than_lay_there() {
    const COUNT: usize = 200;
    for page in 0..24 {
        let mut mesh = unpacked_pair();
        move_to_a_card(&mut mesh, 2);
        mesh.readings(2, 1, COUNT);
        mesh.act(2, [Kill]);
        mesh.disk(2).scramble_at((page * PAGE_BYTES) as u64 % mesh.disk(2).data_bytes(), 2 * PAGE_BYTES);
        mesh.act(2, [Start]);
        mesh.meet(1, 2, 90.0);
        let lost = COUNT - mesh.delivered(1).len();
        assert!(lost <= 2 * PAGE_BYTES / READING.len() + 1, "{lost} are lost with page {page}");
    }
}

#[test]
fn what_two_bad_pages_take_is_reported() {
    assert_all_are_reported(unpacked_pair, 2);
}

#[test]
fn so_is_what_three_take() {
    assert_all_are_reported(unpacked_pair, 3);
}

#[test]
fn so_is_what_one_takes_from_a_small_store() {
    assert_all_are_reported(|| with_small_stores(&[Post, Sensor], &[2]), 1);
}

#[test]
fn and_what_any_number_take_of_messages_of_any_class_and_length() {
    let kinds =
        [(Class::Reading, 300), (Class::Alert, 300), (Class::Task, 300), (Class::Task, 5000), (Class::Bulk, 7000)];
    for ((class, len), (first, count)) in
        kinds.into_iter().flat_map(|kind| [(0, 99), (2, 6), (5, 99)].map(|at| (kind, at)))
    {
        let mut mesh = unpacked_pair();
        move_to_a_card(&mut mesh, 1);
        let send = |_| {
            mesh.run_for(7.0);
            mesh.send(1, 2, class, &vec![7; len], 600.0).unwrap()
        };
        let ids: Vec<_> = (0..30).map(send).collect();
        mesh.act(1, [Kill]);
        mesh.disk(1).scramble_across_files((first * PAGE_BYTES) as u64, count * PAGE_BYTES);
        mesh.act(1, [Start, Kill, Start]);
        mesh.run_for(380.0);
        assert!(ids.iter().all(|&id| mesh.outcomes(id).is_empty()), "{class} {len} {first} ended early");
        mesh.meet(1, 2, 900.0);
        let delivered = mesh.delivered(2);
        for id in ids.into_iter().filter(|id| !delivered.contains(id)) {
            assert_eq!(mesh.outcomes(id).last(), Some(&Expired), "{class} {len} {first} {id}");
        }
    }
}

#[test]
fn and_what_they_take_from_a_full_store() {
    for page in 0..20 {
        let mut mesh = with_small_stores(&[Post, Sensor], &[2]);
        move_to_a_card(&mut mesh, 2);
        let ids: Vec<_> = std::iter::from_fn(|| mesh.send(2, 1, Class::Reading, &[7; 40], 60.0).ok()).collect();
        mesh.act(2, [Kill]);
        mesh.disk(2).scramble_across_files(page * PAGE_BYTES as u64, 3 * PAGE_BYTES);
        mesh.act(2, [Start]);
        mesh.run_for(100.0);
        mesh.meet(1, 2, 200.0);
        ids.into_iter().for_each(|id| assert_eq!(mesh.outcomes(id).last(), Some(&Expired), "{page} {id}"));
    }
}

#[test]
fn damage_brings_no_report_of_a_message_that_has_ended() {
    let mut mesh = unpacked_pair();
    move_to_a_card(&mut mesh, 2);
    let ended: Vec<_> = (0..40).map(|_| mesh.reading(2, 1, 300.0)).collect();
    mesh.meet(1, 2, 60.0);
    mesh.run_for(30.0);
    let open = mesh.reading(2, 1, 300.0);
    let before: Vec<_> = ended.iter().map(|&id| mesh.outcomes(id)).collect();
    mesh.act(2, [Kill]);
    mesh.disk(2).scramble_across_files(0, mesh.disk(2).data_bytes() as usize);
    mesh.act(2, [Start]);
    mesh.meet(1, 2, 900.0);
    assert_eq!(Vec::from_iter(ended.iter().map(|&id| mesh.outcomes(id))), before);
    assert_eq!((mesh.received(1), mesh.outcomes(open).last()), (ended, Some(&Expired)));
}

#[test]
fn what_bad_pages_take_of_many_different_messages_is_reported() {
    let mut mesh = unpacked_pair();
    move_to_a_card(&mut mesh, 2);
    let ids: Vec<_> = (0..100).map(|more_s| mesh.reading(2, 1, 60.0 + f64::from(more_s))).collect();
    mesh.act(2, [Kill]);
    mesh.disk(2).scramble_across_files(4 * PAGE_BYTES as u64, 6 * PAGE_BYTES);
    mesh.act(2, [Start]);
    mesh.meet(1, 2, 300.0);
    ids.into_iter().for_each(|id| assert!(!mesh.outcomes(id).is_empty(), "{id} is unreported"));
}

/// The destinations, lifetimes and lengths differ at random, and some messages end before the damage.
#[test]
fn damage_to_the_whole_log_leaves_just_the_open_messages_of_any_mix_to_be_reported() {
    for seed in 0..8 {
        let (mut mesh, mut dice) = (Harness::unpacked(&[Post, Sensor, Post]), SmallRng::seed_from_u64(seed));
        move_to_a_card(&mut mesh, 2);
        let kinds = 1 << (seed % 4 * 2);
        let send = |_| {
            let kind = dice.random_range(0..kinds);
            let (to, body) = (1 + kind % 2 * 2, vec![7; 40 + 2100 * (kind as usize % 3)]);
            mesh.send(2, to, Class::Reading, &body, 200.0 + f64::from(kind)).unwrap()
        };
        let ids: Vec<_> = (0..300).map(send).collect();
        let (cancelled, open): (Vec<_>, Vec<_>) = ids.into_iter().partition(|_| dice.random_ratio(1, 3));
        cancelled.iter().for_each(|&id| drop(mesh.call(2, Request::Cancel(id))));
        mesh.act(2, [Kill, Start]);
        mesh.run_for(10.0);
        mesh.act(2, [Kill]);
        mesh.disk(2).scramble_across_files(0, mesh.disk(2).data_bytes() as usize);
        mesh.act(2, [Start]);
        let held = mesh.holdings(2).into_iter().filter(|one| one.flow.class == Class::Reading);
        let held: Vec<_> = held
            .flat_map(|one| Vec::from_iter(one.held.iter().flatten().map(|seq| MessageId { flow: one.flow, seq })))
            .collect();
        assert!(cancelled.iter().all(|id| !held.contains(id)), "seed {seed}");
        [1, 3].into_iter().for_each(|post| mesh.connect(2, post));
        mesh.run_for(600.0);
        open.into_iter().for_each(|id| assert_eq!(mesh.outcomes(id).last(), Some(&Expired), "seed {seed}: {id}"));
    }
}

fn assert_all_are_reported(start: fn() -> Harness, bad_pages: usize) {
    for page in 0..8 {
        let mut mesh = start();
        mesh.disk(2).use_real_files();
        move_to_a_card(&mut mesh, 2);
        let ids: Vec<_> = (0..100).map(|_| mesh.reading(2, 1, 60.0)).collect();
        mesh.act(2, [Kill]);
        mesh.disk(2).scramble_at(page * PAGE_BYTES as u64, bad_pages * PAGE_BYTES);
        mesh.act(2, [Start]);
        mesh.meet(1, 2, 200.0);
        ids.into_iter().for_each(|id| assert!(!mesh.outcomes(id).is_empty(), "{id} is unreported"));
    }
}

#[test]
fn the_first_cases_of_the_search_keep_every_promise() {
    let failed = |seed| Some((seed, Case::from_seed(seed, Default::default()).symptoms().pop()?));
    // In the last three, compaction has hidden the damage before the retry comes.
    let seeds = (0..300).chain([100_132, 100_504, 100_684]).map(|seed| FIRST_LONE_SOURCE + seed);
    assert_eq!(Vec::from_iter(seeds.filter_map(failed)), []);
}

#[test]
fn a_message_that_goes_again_under_its_key_is_still_called_a_repeat() {
    for seed in [3_000_000_059, 3_000_000_204, 3_000_000_232] {
        assert_eq!(Case::from_seed(seed, Default::default()).symptoms(), [], "{seed}");
    }
}

/// The damage takes the calendar too, and only their outlines can date the messages.
#[test]
fn retries_arrive_however_many_of_the_first_pages_are_bad() {
    for pages in 1..10 {
        let mut mesh = unpacked_pair();
        move_to_a_card(&mut mesh, 1);
        mesh.run_for(600.0);
        let notes_bytes = mesh.disk(1).data_bytes() as usize;
        let messages: Vec<_> = (0..40).map(|_| booked(&mut mesh, Class::Reading, 900, 300.0)).collect();
        for message in &messages {
            try_once(&mut mesh, message);
            mesh.run_for(0.01);
        }
        mesh.act(1, [Kill]);
        mesh.disk(1).scramble_across_files(0, notes_bytes + pages * PAGE_BYTES);
        mesh.act(1, [Start]);
        let ids: Vec<_> = messages.iter().map(|message| try_once(&mut mesh, message)).collect();
        mesh.meet(1, 2, 60.0);
        assert_eq!(mesh.received(2), ids, "{pages}");
    }
}

#[test]
fn every_retry_after_damage_arrives() {
    let failed = |seed| Some((seed, Case::from_seed(seed, Default::default()).symptoms().pop()?.detail));
    let seeds = [3_900_000_579, 3_920_000_564, 3_920_001_372, 3_920_001_842];
    assert_eq!(Vec::from_iter(seeds.into_iter().filter_map(failed)), [], "lost after a retry");
}
