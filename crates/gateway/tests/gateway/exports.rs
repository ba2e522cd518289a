//! The node keeps a message until the peer has it, so the spool is only a cache of exports.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_api::Delivery;
use embermesh_bundle::{Class, Epoch};
use embermesh_gateway::agent::Transferred;
use embermesh_gateway::bp::{Bundle, DTN_EPOCH_UNIX_MS, Id};

use crate::rig::*;

const YEAR_S: i64 = 365 * 86_400;

fn export(rig: &mut Rig, class: Class, body: &[u8]) {
    rig.export(&delivery(class, 0, body.len()), 0, body.to_vec()).unwrap();
    rig.wait(SECOND);
}

fn assert_has_a_day(rig: &Rig, bundle: &Bundle) {
    let lifetime = bundle.primary.lifetime;
    assert!((24 * HOUR..=744 * HOUR).contains(&(lifetime - bundle.age().unwrap())));
    let created_ms = bundle.primary.id.timestamp.creation_time().map_or(0, |it| it.millisecs());
    let now_ms = (rig.now.wall_ms - DTN_EPOCH_UNIX_MS) as u64;
    assert!(created_ms + lifetime.as_millis() as u64 > now_ms, "a peer that goes by the date would delete it");
}

#[test]
fn an_export_waits_as_long_as_its_message_lives_and_leaves_with_time_to_live() {
    for class in [Class::Alert, Class::Reading, Class::Bulk] {
        for (hours, hours_off) in [(23, 0), (25, 0), (719, 0), (699, 20)] {
            let mut rig = Rig::new("", "", "");
            export(&mut rig, class, b"fire");
            (0..hours).for_each(|_| rig.wait(HOUR));
            if hours_off > 0 {
                rig.stay_off(hours_off * HOUR);
            }
            assert_eq!(rig.acknowledged(), []);
            let [sent] = &rig.sent_to(0)[..] else { panic!("the {class} was lost after {hours} hours") };
            assert_has_a_day(&rig, sent);
            assert_eq!(rig.acknowledged(), [delivery(class, 0, 4).id]);
            rig.wait(25 * HOUR);
            assert!(rig.sent_to(0).is_empty());
        }
    }
}

#[test]
fn an_export_that_was_dated_as_it_was_spooled_lives_as_long() {
    let mut rig = Rig::new("", "", "");
    rig.export(&delivery(Class::Bulk, 0, 8), 0, b"half".to_vec()).unwrap();
    rig.wait(SECOND);
    rig.wait(25 * HOUR);
    let sent = &rig.sent_to(0)[0];
    assert!(sent.primary.lifetime >= sent.age().unwrap() + 12 * HOUR);
}

#[test]
fn an_export_that_has_waited_is_the_same_bundle_to_a_peer_that_had_it() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Reading, b"wind");
    let first = rig.offer(0, usize::MAX, Transferred::Interrupted).unwrap();
    rig.stay_off(25 * HOUR);
    assert_eq!(rig.sent_to(0)[0].primary.id, first.primary.id);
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
    rig.export(&file, 0, b"fire".to_vec()).unwrap();
    rig.export(&file, 4, b"line".to_vec()).unwrap();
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
fn a_large_export_goes_on_after_a_restart_as_the_same_bundle() {
    let (mut rig, mut joiner) = sender_and_joiner();
    begin_large_export(&mut rig, &mut joiner, SECOND);
    rig.stay_off(HOUR);
    assert_eq!(rig.acknowledged(), []);
    assert_eq!(pass_on(&mut rig, &mut joiner, 9), 1);
    assert_eq!(joiner.bodies_sent_to_mesh(), [b"fireline"]);
    assert_eq!(rig.acknowledged(), [delivery(Class::Bulk, 0, 8).id]);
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
    let is_taken = |seq: &u64| rig.export(&delivery(Class::Bulk, *seq, 30_000), 0, payload(30_000)).is_ok();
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
fn a_file_of_which_the_peer_had_a_part_when_it_went_away_for_over_30_days_is_not_called_delivered() {
    let (mut rig, mut joiner) = sender_and_joiner();
    begin_large_export(&mut rig, &mut joiner, 800 * HOUR);
    assert_eq!(pass_on(&mut rig, &mut joiner, 9), 0);
    assert_eq!(rig.acknowledged(), []);
    assert!(!rig.disclaims(delivery(Class::Bulk, 0, 8).id), "the peer may have some of it");
}

#[test]
fn a_file_is_not_acknowledged_while_some_of_it_has_yet_to_be_spooled() {
    let mut rig = Rig::new("", "", "");
    let file = delivery(Class::Bulk, 0, 8);
    rig.export(&file, 0, b"fire".to_vec()).unwrap();
    assert_eq!((rig.sent_to(0).len(), rig.acknowledged(), rig.agent.wants_from(&file)), (1, vec![], Some(4)));
}

#[test]
fn an_export_that_left_just_before_a_crash_is_acknowledged_and_not_sent_again() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Task, b"land");
    assert_eq!(rig.sent_to(0).len(), 1);
    rig.lose_power();
    assert_eq!((rig.sent_to(0), rig.acknowledged()), (vec![], vec![delivery(Class::Task, 0, 4).id]));
}

#[test]
fn nothing_leaves_an_old_copy_of_the_spool_that_the_node_no_longer_holds() {
    for class in [Class::Task, Class::Reading] {
        let mut rig = Rig::new("", "", "");
        export(&mut rig, class, b"land");
        rig.lose_power_unseen();
        assert_eq!(rig.sent_to(0), []);
        rig.agent.handle_end_of_inbox();
        rig.export(&delivery(class, 1, 4), 0, b"next".to_vec()).unwrap();
        let sent: Vec<_> = rig.sent_to(0).into_iter().map(|it| it.payload.data).collect();
        assert_eq!(sent, [b"next"]);
    }
}

#[test]
fn a_spool_that_has_forgotten_an_export_makes_the_same_bundle_of_it_with_the_same_time_left() {
    for (class, len, source_ahead_s) in [(Class::Task, 4, 0), (Class::Task, 4, 8), (Class::Bulk, 8, -86_400)] {
        let [first, again] = [(5_000, 0), (200_321, 195_300)].map(|(age_ms, later_ms)| {
            let mut rig = Rig::new("", "", "");
            let source_date_s = Some((rig.now.wall_ms / 1000 - 5 + source_ahead_s) as u32);
            let message = Delivery { age: Duration::from_millis(age_ms), source_date_s, ..delivery(class, 0, len) };
            rig.wait(Duration::from_millis(later_ms));
            rig.export(&message, 0, b"land".to_vec()).unwrap();
            let sent = rig.sent_to(0).remove(0);
            let left = message.lifetime - message.age + 24 * HOUR * (class != Class::Task).into();
            assert_eq!(sent.primary.lifetime - sent.age().unwrap(), left);
            let created_ms = sent.primary.id.timestamp.creation_time().unwrap().millisecs() as i64 + DTN_EPOCH_UNIX_MS;
            assert_eq!(created_ms + sent.age().unwrap().as_millis() as i64, rig.now.wall_ms);
            sent.primary.id
        });
        assert_eq!(first, again);
    }
}

/// What a new spool makes of one message, `later_s` after its source accepted it.
fn sent_from_a_new_spool(class: Class, source_ahead_s: Option<i64>, is_confirmed: bool, later_s: u32) -> (Rig, Bundle) {
    let mut rig = Rig::new("", "", "");
    let source_date_s = source_ahead_s.map(|ahead_s| (rig.now.wall_ms / 1000 + ahead_s) as u32);
    // The node's ages are not exact.
    let message = Delivery { age: later_s * SECOND * 99 / 100, source_date_s, ..delivery(class, 0, 4) };
    rig.wait(later_s * SECOND);
    rig.agent.hear_clocks([rig.now.wall_ms + if is_confirmed { 0 } else { 7_200_000 }].into_iter());
    rig.export(&message, 0, b"land".to_vec()).unwrap();
    let sent = rig.sent_to(0).remove(0);
    (rig, sent)
}

#[test]
fn a_task_is_the_same_bundle_to_every_spool_whatever_the_clocks() {
    for source_ahead_s in [None, Some(-50 * YEAR_S), Some(-3600), Some(0), Some(60), Some(50_000), Some(YEAR_S)] {
        let ids = [(true, 100), (true, 200), (false, 100), (false, 300)].map(|(is_confirmed, later_s)| {
            let (rig, sent) = sent_from_a_new_spool(Class::Task, source_ahead_s, is_confirmed, later_s);
            let (lifetime, left) = (sent.primary.lifetime, 600 * SECOND - later_s * SECOND * 99 / 100);
            assert_eq!(lifetime - sent.age().unwrap(), left);
            let created_ms = sent.primary.id.timestamp.creation_time().map_or(0, |it| it.millisecs());
            let ends_ms = DTN_EPOCH_UNIX_MS + created_ms as i64 + lifetime.as_millis() as i64;
            let late_ms = ends_ms - rig.now.wall_ms - left.as_millis() as i64;
            assert!(late_ms >= 0, "a peer that goes by the date would delete it early");
            assert!(late_ms == 0 || !is_confirmed, "it could run late");
            sent.primary.id
        });
        assert!(ids.iter().all(|id| *id == ids[0]), "{source_ahead_s:?}: {ids:?}");
    }
}

#[test]
fn a_reading_is_the_same_bundle_to_every_spool_whatever_the_clocks() {
    for source_ahead_s in [None, Some(-50 * YEAR_S), Some(-YEAR_S), Some(0), Some(60), Some(YEAR_S)] {
        let ids = [(true, 100), (true, 200), (false, 100), (false, 300)].map(|(is_confirmed, later_s)| {
            let (rig, sent) = sent_from_a_new_spool(Class::Reading, source_ahead_s, is_confirmed, later_s);
            assert_has_a_day(&rig, &sent);
            sent.primary.id
        });
        assert!(ids.iter().all(|id| *id == ids[0]), "it is a new bundle: {source_ahead_s:?}");
    }
}

/// Messages of two starts of one source, from a gateway whose clock nobody confirms, that have one sequence number.
fn ids_with_one_number(class: Class) -> [Id; 2] {
    let sent = |epoch, seq| {
        let (mut rig, mut message) = (Rig::new("", "", ""), delivery(class, seq, 4));
        message.id.flow.epoch = Epoch::new(epoch);
        rig.agent.hear_clocks(std::iter::empty());
        rig.export(&message, 0, b"land".to_vec()).unwrap();
        rig.sent_to(0).remove(0).primary.id
    };
    let [first, other] = [1, 2].map(|epoch| sent(epoch, 0));
    let apart = first.timestamp.sequence_number().wrapping_sub(other.timestamp.sequence_number()) as u32;
    [first, sent(2, apart.into())]
}

#[test]
fn two_tasks_with_one_sequence_number_are_two_bundles() {
    let [first, second] = ids_with_one_number(Class::Task);
    assert_eq!(first.timestamp.sequence_number(), second.timestamp.sequence_number());
    assert_ne!(first, second);
}

#[test]
fn two_undated_readings_with_one_sequence_number_are_two_bundles() {
    let [first, second] = ids_with_one_number(Class::Reading);
    assert!(first != second, "they are one bundle to the peer");
}

#[test]
fn a_task_leaves_only_while_the_node_lists_it_and_is_the_same_bundle_afterwards() {
    let mut rig = Rig::new("", "", "");
    let task = delivery(Class::Task, 0, 4);
    rig.agent.handle_tasks_in_turn(std::slice::from_ref(&task));
    export(&mut rig, Class::Task, b"land");
    let first = rig.offer(0, usize::MAX, Transferred::Interrupted).unwrap();
    rig.agent.handle_tasks_in_turn(&[]);
    assert!(!rig.agent.withdraw(task.id));
    assert_eq!(rig.sent_to(0), []);
    export(&mut rig, Class::Task, b"land");
    assert_eq!(rig.sent_to(0)[0].primary.id, first.primary.id);
}

#[test]
fn an_exported_task_has_the_nodes_age_after_a_restart_whatever_the_date() {
    for wrong_by_ms in [0, 7_200_000, -7_200_000] {
        let mut rig = Rig::new("", "", "");
        export(&mut rig, Class::Task, b"land");
        rig.now.wall_ms += wrong_by_ms;
        rig.stay_off(300 * SECOND);
        let sent = &rig.sent_to(0)[0];
        assert_eq!(sent.primary.lifetime - sent.age().unwrap(), (600 - 306) * SECOND);
    }
}

#[test]
fn a_task_that_is_damaged_in_the_spool_comes_again_and_keeps_its_turn() {
    let mut rig = Rig::new("", "", "");
    let [first, second] = [(0, 30_000), (1, 4)].map(|(seq, len)| delivery(Class::Task, seq, len));
    let show = |rig: &mut Rig| [&first, &second].map(|task| rig.export(task, 0, payload(task.len as usize)).unwrap());
    show(&mut rig);
    rig.wait(SECOND);
    rig.disk.scramble_at(15_000, 16);
    assert_eq!((rig.sent_to(0), rig.acknowledged()), (vec![], vec![]));
    show(&mut rig);
    assert_eq!(rig.sent_to(0).iter().map(|it| it.payload.data.len()).collect::<Vec<_>>(), [30_000, 4]);
}

#[test]
fn an_exported_task_that_ends_is_counted_and_never_acknowledged() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Task, b"land");
    rig.receive(1, &bundle("ipn:200.1", "ipn:100.1", 1, b"not an export")).unwrap();
    rig.wait(25 * HOUR);
    rig.lose_power();
    assert_eq!((rig.agent.expired_exports(), rig.sent_to(0), rig.acknowledged()), (1, vec![], vec![]));
}

#[test]
fn an_exported_task_that_its_peer_has_is_not_disclaimed() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Task, b"land");
    assert_eq!(rig.sent_to(0).len(), 1);
    rig.wait(25 * HOUR);
    assert!(!rig.disclaims(delivery(Class::Task, 0, 4).id));
}

#[test]
fn a_task_is_disclaimed_only_if_its_peer_has_refused_every_transfer_as_unacceptable() {
    use Transferred::{Interrupted, NotAcceptable, RefusedForNow};
    for (answers, is_disclaimed) in [
        (&[][..], true),
        (&[Interrupted], false),
        (&[Interrupted, RefusedForNow], false),
        (&[RefusedForNow, Interrupted], false),
        (&[RefusedForNow], false),
        (&[RefusedForNow, NotAcceptable], false),
        (&[Interrupted, NotAcceptable], false),
        (&[NotAcceptable, NotAcceptable], true),
    ] {
        let mut rig = Rig::new("", "", "");
        export(&mut rig, Class::Task, b"land");
        for &how in answers {
            rig.offer(0, usize::MAX, how).unwrap();
            rig.wait(10 * SECOND);
        }
        rig.wait(HOUR);
        assert_eq!(rig.disclaims(delivery(Class::Task, 0, 4).id), is_disclaimed, "{answers:?}");
    }
}

#[test]
fn the_gateways_sequence_numbers_fit_32_bits() {
    let mut rig = Rig::new("status_reports = true", "", "");
    rig.lose_power();
    for class in [Class::Task, Class::Alert, Class::Reading, Class::Bulk] {
        (0..2).for_each(|seq| rig.export(&delivery(class, seq, 4), 0, b"fire".to_vec()).unwrap());
    }
    let mut asking = bundle("ipn:100.1", "ipn:200.3", 1, b"x");
    asking.primary.flags.receipt_report_requested = true;
    rig.receive(0, &asking).unwrap();
    let numbers: BTreeSet<_> = rig.sent_to(0).iter().map(|it| it.primary.id.timestamp.sequence_number()).collect();
    assert!(numbers.len() == 9 && numbers.iter().all(|&number| u32::try_from(number).is_ok()), "{numbers:?}");
}
