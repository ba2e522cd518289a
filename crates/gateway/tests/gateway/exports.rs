//! An export's source has heard `delivered`. So the export waits for its peer, or if it is a task, its issuer is told.

use std::time::Duration;

use embermesh_bundle::Class;
use embermesh_gateway::agent::Transferred;
use embermesh_gateway::bp::{Bundle, DTN_EPOCH_UNIX_MS};

use crate::rig::*;

fn export(rig: &mut Rig, class: Class, body: &[u8]) {
    rig.agent.export(&delivery(class, 0, body.len()), 0, body.to_vec()).unwrap();
    rig.wait(SECOND);
}

/// A fragment has 30 days more, in which the others must leave.
fn assert_has_half_a_day(rig: &Rig, bundle: &Bundle) {
    let (lifetime, more) = (bundle.primary.lifetime, 720 * HOUR * bundle.primary.flags.is_fragment.into());
    assert!((12 * HOUR + more..=24 * HOUR + more).contains(&(lifetime - bundle.age().unwrap())));
    let created_ms = bundle.primary.id.timestamp.creation_time().map_or(0, |it| it.millisecs());
    let now_ms = (rig.now.wall_ms - DTN_EPOCH_UNIX_MS) as u64;
    assert!(created_ms + lifetime.as_millis() as u64 > now_ms, "a peer that goes by the date would delete it");
}

#[test]
fn an_export_waits_however_long_its_peer_is_away_and_leaves_with_time_to_live() {
    for class in [Class::Alert, Class::Reading, Class::Bulk] {
        for (hours, hours_off) in [(23, 0), (25, 0), (1000, 0), (1007, 20)] {
            let mut rig = Rig::new("", "", "");
            export(&mut rig, class, b"fire");
            (0..hours).for_each(|_| rig.wait(HOUR));
            if hours_off > 0 {
                rig.stay_off(hours_off * HOUR);
            }
            let [sent] = &rig.sent_to(0)[..] else { panic!("the {class} was lost after {hours} hours") };
            assert_has_half_a_day(&rig, sent);
            rig.wait(25 * HOUR);
            assert!(rig.sent_to(0).is_empty());
        }
    }
}

#[test]
fn an_export_that_was_dated_as_it_was_spooled_is_renewed_too() {
    let mut rig = Rig::new("", "", "");
    rig.agent.export(&delivery(Class::Bulk, 0, 8), 0, b"half".to_vec()).unwrap();
    rig.wait(SECOND);
    rig.wait(25 * HOUR);
    let sent = &rig.sent_to(0)[0];
    assert!(sent.primary.lifetime >= sent.age().unwrap() + 12 * HOUR);
}

#[test]
fn a_renewed_export_is_the_same_bundle_to_a_peer_that_had_it() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Reading, b"wind");
    let first = rig.offer(0, usize::MAX, Transferred::Interrupted).unwrap();
    rig.wait(25 * HOUR);
    assert_eq!(rig.sent_to(0)[0].primary.id, first.primary.id);
}

#[test]
fn a_file_whose_first_fragments_have_expired_at_the_peer_goes_again_whole() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Bulk, &payload(300_000));
    rig.offer(0, 100_000, Transferred::Acknowledged).unwrap();
    rig.wait(721 * HOUR);
    let fragments = rig.sent_within(0, 100_000);
    fragments.iter().for_each(|fragment| assert_has_half_a_day(&rig, fragment));
    assert!(joined(fragments) == payload(300_000));
}

#[test]
fn a_file_that_takes_most_of_a_lifetime_goes_once_and_each_fragment_has_time_to_live() {
    for (hours_before, loses_power) in [(0, false), (11, false), (11, true), (35, true)] {
        let mut rig = Rig::new("", "", "");
        export(&mut rig, Class::Bulk, &payload(350_000));
        rig.wait(hours_before * HOUR);
        let mut fragments = Vec::new();
        for _ in 0..4 {
            fragments.extend(rig.offer(0, 100_000, Transferred::Acknowledged));
            let last = fragments.last().unwrap();
            assert!(last.primary.lifetime - last.age().unwrap() >= 12 * HOUR);
            rig.wait(7 * HOUR + HOUR / 2);
            if loses_power {
                rig.lose_power();
            }
        }
        assert!(rig.sent_to(0).is_empty(), "it began again");
        assert!(joined(fragments) == payload(350_000));
    }
}

/// Passes what is due, up to `most` transfers, to a gateway that joins fragments for node 41.
fn pass_on(rig: &mut Rig, joiner: &mut Rig, most: usize) -> usize {
    let sent = std::iter::from_fn(|| rig.offer(0, 100_000, Transferred::Acknowledged)).take(most);
    sent.map(|fragment| joiner.receive(0, &fragment).unwrap()).count()
}

fn sender_and_joiner() -> (Rig, Rig) {
    let text = settings_text("", r#"reaches = ["ipn:41"]"#, "").replace("ipn:100.7", "ipn:41.4");
    (Rig::with(load(&text, &[]).unwrap()), Rig::new("", "", ""))
}

#[test]
fn a_file_that_needs_many_lifetimes_on_the_link_goes_once() {
    let (mut rig, mut joiner) = sender_and_joiner();
    export(&mut rig, Class::Bulk, &payload(950_000));
    for _ in 0..10 {
        [&mut rig, &mut joiner].into_iter().for_each(|it| it.wait(30 * HOUR));
        rig.wait(SECOND);
        assert_eq!(pass_on(&mut rig, &mut joiner, 1), 1);
    }
    assert!(joiner.bodies_sent_to_mesh() == [payload(950_000)]);
    assert!(rig.sent_to(0).is_empty());
}

/// The peer takes the first of two fragments, and is then away.
fn begin_large_export(rig: &mut Rig, joiner: &mut Rig, away: Duration) {
    let file = delivery(Class::Bulk, 0, 8);
    rig.agent.export(&file, 0, b"fire".to_vec()).unwrap();
    rig.agent.export(&file, 4, b"line".to_vec()).unwrap();
    assert_eq!(pass_on(rig, joiner, 1), 1);
    [rig, joiner].into_iter().for_each(|it| it.wait(away));
}

#[test]
fn the_first_fragments_of_a_large_export_outlive_the_peers_absence() {
    let (mut rig, mut joiner) = sender_and_joiner();
    begin_large_export(&mut rig, &mut joiner, 700 * HOUR);
    assert_eq!(pass_on(&mut rig, &mut joiner, 9), 1);
    assert_eq!(joiner.bodies_sent_to_mesh(), [b"fireline"]);
}

#[test]
fn a_large_export_that_a_restart_begins_again_is_the_same_bundle() {
    let (mut rig, mut joiner) = sender_and_joiner();
    let file = delivery(Class::Bulk, 0, 8);
    rig.agent.export(&file, 0, b"fire".to_vec()).unwrap();
    let first = rig.sent_to(0).remove(0);
    rig.stay_off(HOUR);
    rig.agent.export(&file, 0, b"fire".to_vec()).unwrap();
    rig.agent.export(&file, 4, b"line".to_vec()).unwrap();
    let again = rig.sent_to(0);
    assert!(again.iter().all(|it| it.primary.id.timestamp == first.primary.id.timestamp), "the first is left over");
    again.iter().for_each(|fragment| joiner.receive(0, fragment).unwrap());
    assert_eq!(joiner.bodies_sent_to_mesh(), [b"fireline"]);
}

#[test]
fn a_fragment_that_comes_again_with_longer_to_live_is_kept_for_that_long() {
    let mut joiner = Rig::new("", "", "");
    let cut = |lifetime| {
        let mut whole = bundle("ipn:100.1", "ipn:41.4", 1, &payload(50_000));
        whole.primary.readdress(eid("ipn:41.4"), lifetime);
        whole.encode_fragments(31_000).unwrap().iter().map(|it| Bundle::decode(it).unwrap()).collect::<Vec<_>>()
    };
    let (first, second) = (cut(HOUR), cut(3 * HOUR));
    [&first[0], &second[0]].into_iter().for_each(|fragment| joiner.receive(0, fragment).unwrap());
    joiner.wait(2 * HOUR);
    joiner.receive(0, &second[1]).unwrap();
    assert!(joiner.bodies_sent_to_mesh() == [payload(50_000)]);
}

#[test]
fn refused_exports_stay_and_keep_out_only_their_own_class() {
    let mut rig = Rig::new("spool_bytes = 1048576\nmax_bundle_bytes = 65536", "", "");
    let is_taken = |seq: &u64| rig.agent.export(&delivery(Class::Bulk, *seq, 30_000), 0, payload(30_000)).is_ok();
    let count = (0..99).take_while(is_taken).count();
    for _ in 0..100 {
        while rig.offer(0, usize::MAX, Transferred::NotAcceptable).is_some() {}
        rig.wait(HOUR);
    }
    assert!(!rig.agent.has_room_for_exports(Class::Bulk));
    [Class::Task, Class::Alert, Class::Reading].into_iter().for_each(|class| export(&mut rig, class, b"fire"));
    assert_eq!((rig.sent_to(0).len(), rig.agent.expired_exports()), (count + 3, 0));
}

#[test]
fn an_export_that_cannot_leave_follows_new_settings() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Reading, b"wind");
    rig.restart_with(load(&settings_text("", "", "").replace("ipn:100.7", "ipn:200.7"), &[]).unwrap());
    rig.wait(13 * HOUR);
    assert_eq!(rig.sent_to(1)[0].primary.destination, eid("ipn:200.7"));
}

#[test]
fn an_exported_task_that_expires_is_counted_and_remembered_until_its_issuer_is_told() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Task, b"land");
    rig.receive(1, &bundle("ipn:200.1", "ipn:100.1", 1, b"not an export")).unwrap();
    rig.wait(SECOND);
    rig.lose_power();
    rig.wait(25 * HOUR);
    rig.lose_power();
    let task = delivery(Class::Task, 0, 4).id;
    assert_eq!((rig.agent.expired_exports(), rig.agent.abandoned_tasks()), (1, vec![task]));
    rig.agent.handle_issuer_told(task);
    assert!(rig.sent_to(0).is_empty());
    rig.lose_power();
    assert_eq!(rig.agent.abandoned_tasks(), []);
}

#[test]
fn a_task_in_an_old_copy_of_the_spool_is_not_called_lost() {
    for (follows_on, was_stopped_again) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut rig = Rig::new("", "", "");
        export(&mut rig, Class::Task, b"land");
        rig.wait(SECOND);
        rig.lose_power();
        rig.agent.await_continuity();
        rig.wait(HOUR);
        assert_eq!((rig.sent_to(0), rig.agent.abandoned_tasks()), (vec![], vec![]));
        rig.agent.handle_continuity(follows_on);
        rig.wait(std::time::Duration::ZERO);
        was_stopped_again.then(|| rig.lose_power());
        rig.wait(SECOND);
        assert_eq!((rig.agent.abandoned_tasks().len(), rig.agent.expired_exports()), (follows_on.into(), 1));
    }
}

#[test]
fn an_exported_task_that_its_peer_has_is_not_called_lost() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Task, b"land");
    assert_eq!(rig.sent_to(0).len(), 1);
    rig.wait(25 * HOUR);
    assert_eq!(rig.agent.abandoned_tasks(), []);
}

#[test]
fn a_task_fails_only_if_its_peer_has_refused_every_transfer() {
    use Transferred::{Interrupted, NotAcceptable, RefusedForNow};
    for loses_power in [false, true] {
        for (answers, fails) in [
            (&[Interrupted][..], false),
            (&[Interrupted, RefusedForNow], false),
            (&[RefusedForNow, Interrupted], false),
            (&[RefusedForNow, NotAcceptable], true),
        ] {
            let mut rig = Rig::new("", "", "");
            export(&mut rig, Class::Task, b"land");
            for &how in answers {
                rig.offer(0, usize::MAX, how).unwrap();
                (how != Interrupted).then(|| rig.wait(10 * SECOND));
                loses_power.then(|| rig.lose_power());
            }
            rig.wait(HOUR);
            assert_eq!(
                (rig.agent.abandoned_tasks().len(), rig.agent.expired_exports()),
                (fails.into(), 1),
                "{answers:?}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "its start has expired")]
fn a_large_export_is_completed_after_its_peer_has_been_away_for_over_30_days() {
    let (mut rig, mut joiner) = sender_and_joiner();
    begin_large_export(&mut rig, &mut joiner, 800 * HOUR);
    pass_on(&mut rig, &mut joiner, 9);
    assert_eq!(joiner.bodies_sent_to_mesh(), [b"fireline"], "its start has expired");
}
