//! An export's source has heard `delivered`. So the export waits for its peer, or if it is a task, its issuer is told.

use embermesh_bundle::Class;
use embermesh_gateway::agent::Transferred;
use embermesh_gateway::bp::{Bundle, DTN_EPOCH_UNIX_MS};

use crate::rig::*;

fn export(rig: &mut Rig, class: Class, body: &[u8]) {
    rig.agent.export(&delivery(class, 0, body.len()), 0, body.to_vec()).unwrap();
    rig.wait(SECOND);
}

/// A fragment has a day more, in which the others must leave.
fn assert_has_half_a_day(rig: &Rig, bundle: &Bundle) {
    let (lifetime, more) = (bundle.primary.lifetime, 24 * HOUR * bundle.primary.flags.is_fragment.into());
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
    rig.wait(25 * HOUR);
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

/// Exports bulk until the share is full, or `most` have gone in.
fn export_many(rig: &mut Rig, most: u64) {
    let is_taken = |seq: &u64| rig.agent.export(&delivery(Class::Bulk, *seq, 30_000), 0, payload(30_000)).is_ok();
    assert!((0..most).take_while(is_taken).count() > 0);
}

#[test]
fn only_refused_exports_expire_and_only_when_their_room_is_wanted() {
    for (is_refused, most, expire) in [(true, 99, true), (true, 1, false), (false, 99, false)] {
        let mut rig = Rig::new("spool_bytes = 1048576\nmax_bundle_bytes = 65536", "", "");
        export_many(&mut rig, most);
        for hour in 0..50 {
            assert!(hour >= 24 || rig.agent.expired_exports() == 0);
            while is_refused && rig.offer(0, usize::MAX, Transferred::NotAcceptable).is_some() {}
            rig.wait(HOUR);
        }
        assert_eq!(rig.agent.expired_exports() > 0, expire);
        assert_eq!(rig.agent.has_room_for_the_mesh(), expire || most == 1);
    }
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
fn an_exported_task_that_its_peer_has_is_not_called_lost() {
    let mut rig = Rig::new("", "", "");
    export(&mut rig, Class::Task, b"land");
    assert_eq!(rig.sent_to(0).len(), 1);
    rig.wait(25 * HOUR);
    assert_eq!(rig.agent.abandoned_tasks(), []);
}
