//! Only one issuer's tasks wait for each other, and nothing is served after its lifetime.

use embermesh_api::Outcome::{Delivered, Expired};
use embermesh_api::{Read, Record};
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::{Kill, Restore, SetClock, Snapshot, Start, StartApplication, StopApplication};
use embermesh_store::{LogStore, Store};

use crate::*;

/// All of `nodes` are off at once, and come back with these errors in their clocks.
fn black_out(mesh: &mut Harness, off_s: f64, nodes: &[(u32, f64)]) {
    nodes.iter().for_each(|&(node, _)| mesh.act(node, [Kill]));
    mesh.run_for(off_s);
    nodes.iter().for_each(|&(node, offset_s)| mesh.act(node, [SetClock { offset_s }, Start]));
}

#[test]
fn an_entry_that_is_withheld_while_clocks_disagree_holds_up_no_alert() {
    for (class, off_s) in [(Class::Reading, 2.0 * HOUR_S), (Class::Task, 2.0 * HOUR_S), (Class::Task, 30.0)] {
        let mut mesh = pair();
        mesh.connect(1, 2);
        mesh.run_for(10.0);
        mesh.act(2, [StopApplication]);
        let withheld = mesh.send(1, 2, class, &READING, HOUR_S).unwrap();
        mesh.run_for(10.0);
        black_out(&mut mesh, off_s, &[(1, 0.0), (2, 10.0)]);
        mesh.act(2, [StartApplication]);
        let alert = mesh.send(1, 2, Class::Alert, &READING, HOUR_S).unwrap();
        mesh.run_for(30.0);
        assert_eq!(mesh.delivered(2), [alert], "{class} {off_s}");
        mesh.act(2, [SetClock { offset_s: 0.0 }]);
        mesh.run_for(HOUR_S + 60.0);
        let outcome = if off_s < HOUR_S { Delivered } else { Expired };
        assert_eq!(mesh.outcomes(withheld).pop(), Some(outcome), "{class} {off_s}");
    }
}

#[test]
fn tasks_that_wait_behind_a_stale_one_hold_up_no_other_issuer_and_keep_their_order() {
    let mut mesh = Harness::new(&[Post, Sensor, Post]);
    [1, 3].into_iter().for_each(|post| mesh.connect(post, 2));
    mesh.run_for(10.0);
    mesh.act(2, [StopApplication]);
    let mut tasks = Vec::new();
    for lifetime_s in [HOUR_S, DAY_S, DAY_S] {
        tasks.push(mesh.task(1, 2, lifetime_s));
        mesh.run_for(10.0);
        mesh.act(1, POWER_CUT);
    }
    black_out(&mut mesh, 0.0, &[1, 2, 3].map(|node| (node, 2.0 * HOUR_S)));
    mesh.act(2, [StartApplication]);
    let mut others = Vec::new();
    for _ in 0..2 {
        others.push(mesh.task(3, 2, HOUR_S));
        mesh.run_for(30.0);
        assert_eq!(mesh.delivered(2), others);
    }
    [1, 2, 3].into_iter().for_each(|node| mesh.act(node, [SetClock { offset_s: 0.0 }]));
    mesh.run_for(60.0);
    assert_eq!(mesh.delivered(2), [others, tasks].concat());
}

#[test]
fn a_task_does_not_run_late_after_a_blackout_of_four_weeks() {
    let mut mesh = pair();
    mesh.meet(1, 2, 10.0);
    let task = mesh.task(1, 2, 30.0 * DAY_S);
    mesh.act(2, [StopApplication]);
    black_out(&mut mesh, 29.0 * DAY_S, &[(1, 0.0), (2, 0.0)]);
    mesh.meet(1, 2, 60.0);
    assert!(mesh.holds(2, task));
    final_reports::sleep_for_days(&mut mesh, 2.0);
    mesh.act(2, [StartApplication]);
    mesh.run_for(60.0);
    assert_eq!(mesh.delivered(2), []);
}

#[test]
fn a_clock_that_is_set_while_its_node_runs_does_not_delay_a_carried_task() {
    for (node, offset_s) in [(2, -HOUR_S), (1, HOUR_S)] {
        let mut mesh = Harness::new(&[Post, Sensor, Truck]);
        mesh.connect(1, 3);
        mesh.meet(2, 3, 20.0);
        mesh.act(node, [SetClock { offset_s }]);
        let [_, second] = [300.0, DAY_S].map(|lifetime_s| mesh.task(1, 2, lifetime_s));
        mesh.run_for(60.0);
        mesh.cut(1, 3);
        mesh.run_for(300.0);
        mesh.meet(2, 3, 30.0);
        assert_eq!(mesh.delivered(2), [second], "{node}");
    }
}

#[test]
fn an_old_disk_that_has_met_nobody_sends_nothing_that_was_reported_expired() {
    let mut mesh = pair();
    let id = mesh.reading(2, 1, 60.0);
    mesh.act(2, [Snapshot(0)]);
    mesh.run_for(HOUR_S);
    mesh.act(2, [Kill, Restore(0), Start]);
    mesh.meet(1, 2, 120.0);
    assert_eq!((mesh.delivered(1), mesh.outcomes(id).first()), (vec![], Some(&Expired)));
}

#[test]
fn a_copy_that_wrong_clocks_have_aged_does_not_hold_up_its_message() {
    let mut mesh = Harness::new(&[Post, Sensor, Truck]);
    let links = [(1, 2), (1, 3), (2, 3)];
    links.into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(6.0);
    links.into_iter().for_each(|(a, b)| mesh.cut(a, b));
    let id = mesh.reading(2, 1, 1800.0);
    black_out(&mut mesh, 0.0, &[(2, HOUR_S), (3, HOUR_S)]);
    mesh.meet(2, 3, 2.5);
    mesh.meet(1, 3, 2.5);
    assert!(mesh.holds(1, id) && mesh.delivered(1).is_empty());
    links.into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(60.0);
    assert_eq!(mesh.delivered(1), [id]);
}

#[test]
fn the_lifetime_of_an_upload_begins_when_it_is_accepted() {
    for restart in [&[][..], &POWER_CUT] {
        let mut mesh = unpacked_pair();
        mesh.meet(1, 2, 10.0);
        let envelope = Envelope { lifetime: Duration::from_secs(60), ..envelope(2, Class::Bulk, None) };
        let mut reply = mesh.call(1, Request::BeginUpload { envelope, len: 12_000 });
        while let Reply::Uploading(upload) = reply {
            mesh.run_for(10.0);
            reply = mesh.call(1, Request::ContinueUpload { upload, bytes: vec![7; 1000] });
        }
        let id = accepted(reply);
        mesh.act(1, restart.to_vec());
        mesh.run_for(20.0);
        mesh.meet(1, 2, 30.0);
        assert_eq!(mesh.outcomes(id), [Delivered]);
    }
}

#[test]
fn tasks_of_mixed_lifetimes_are_accepted_and_run_in_order() {
    let mut workload = Harness::workload(&[Post, Sensor]);
    workload.nodes.iter_mut().for_each(|node| node.storage_bytes = 40_000_000);
    let mut mesh = Harness::of(workload, Options::default());
    let tasks: Vec<_> = (0..500).flat_map(|_| [HOUR_S, DAY_S]).map(|lifetime_s| mesh.task(1, 2, lifetime_s)).collect();
    mesh.meet(1, 2, 120.0);
    assert!(mesh.delivered(2) == tasks);
}

#[test]
fn entries_that_are_never_shown_do_not_fill_a_small_page() {
    let mut mesh = unpacked_pair();
    let had = [(); 3].map(|()| mesh.task(1, 2, HOUR_S));
    mesh.connect(1, 2);
    assert!(mesh.run_until(30.0, |mesh| mesh.delivered(2) == had));
    mesh.cut(1, 2);
    let mut record = Record::default();
    mesh.inbox(2).iter().for_each(|entry| record.note(entry));
    mesh.act(2, [StopApplication]);
    mesh.act(2, WIPE);
    had.into_iter().for_each(|task| _ = mesh.call(1, Request::Cancel(task)));
    let new = mesh.task(1, 2, HOUR_S);
    mesh.connect(1, 2);
    mesh.run_for(30.0);
    let (mut from, mut messages) = (None, Vec::new());
    for max_entries in [0, 1, 1, 1, 1, 1, 1] {
        let read = Read { from, max_entries, wait: Duration::from_secs(5) };
        let Reply::Inbox(page) = mesh.call(2, Request::ReadInbox(read)) else { panic!() };
        from = Some(page.next);
        messages.extend(page.items.into_iter().filter(|(entry, _)| matches!(entry, Entry::Message(_))));
        if max_entries == 0 {
            mesh.run_for(1.0);
            mesh.call(2, Request::PresentRecord(Box::new(record.clone())));
            mesh.run_for(120.0);
        }
    }
    assert!(matches!(&messages[..], [(Entry::Message(task), _)] if task.id == new), "{messages:?}");
}

/// As in a copy of a running node's folder that has missed a segment.
#[test]
fn a_node_whose_calendar_is_missing_delivers_only_what_is_alive() {
    const CALENDAR_TAG: u8 = 60;
    for class in [Class::Reading, Class::Task] {
        let mut mesh = pair();
        mesh.meet(1, 2, 10.0);
        let [_, alive] = [600.0, DAY_S].map(|lifetime_s| mesh.send(1, 2, class, &READING, lifetime_s).unwrap());
        mesh.run_for(60.0);
        mesh.act(1, [Kill]);
        let (mut store, mut calendars) = (LogStore::open(mesh.disk(1).clone(), 4_000_000).unwrap(), Vec::new());
        store.scan(&mut |record, bytes| calendars.extend((bytes[0] == CALENDAR_TAG).then_some(record)));
        assert!(!calendars.is_empty());
        calendars.into_iter().for_each(|record| store.remove(record));
        let commit = store.begin_commit();
        store.end_commit(commit.run()).unwrap();
        drop(store);
        mesh.run_for(HOUR_S);
        mesh.act(1, [Start]);
        mesh.meet(1, 2, 700.0);
        assert_eq!(mesh.delivered(2), [alive], "{class}");
    }
}

#[test]
fn a_damaged_task_in_the_inbox_with_a_later_starts_behind_it_holds_up_no_other_issuer() {
    for restarts in [false, true] {
        let (mut mesh, body) = (Harness::unpacked(&[Post, Sensor, Post]), damage::numbered(1000));
        [1, 3].into_iter().for_each(|post| mesh.connect(post, 2));
        mesh.run_for(10.0);
        mesh.act(2, [StopApplication]);
        let damaged = mesh.send(1, 2, Class::Task, &body, DAY_S).unwrap();
        mesh.run_for(10.0);
        mesh.act(1, POWER_CUT);
        let later = mesh.task(1, 2, DAY_S);
        mesh.run_for(10.0);
        mesh.cut(1, 2);
        damage::spoil_bytes(&mesh, 2, damaged, 500);
        if restarts {
            mesh.act(2, [Kill, Start]);
        }
        mesh.act(2, [StartApplication]);
        let other = mesh.task(3, 2, DAY_S);
        mesh.run_for(30.0);
        assert_eq!((mesh.status(2).damaged_records, mesh.delivered(2)), (1, vec![other]), "{restarts}");
        mesh.meet(1, 2, 90.0);
        assert_eq!(mesh.delivered(2), [other, damaged, later], "{restarts}");
    }
}

/// Device 2 has run 5 tasks, holds 40 unread from each of two starts of its issuer, and loses 3 kB of its store.
#[test]
fn no_task_passes_those_that_damage_has_taken_from_the_inbox() {
    for (place, has_record) in (0..40).flat_map(|place| [(place, true), (place, false)]) {
        let mut mesh = unpacked_pair();
        mesh.connect(1, 2);
        let mut tasks: Vec<_> = (0..5).map(|_| mesh.task(1, 2, DAY_S)).collect();
        mesh.run_for(10.0);
        mesh.act(2, [StopApplication]);
        for _ in 0..2 {
            tasks.extend((0..40).map(|_| (mesh.task(1, 2, DAY_S), mesh.run_for(0.1)).0));
            mesh.act(1, POWER_CUT);
            mesh.run_for(20.0);
        }
        mesh.act(2, [Kill]);
        mesh.disk(2).scramble_at(mesh.disk(2).data_bytes() * place / 40, 3000);
        mesh.act(2, [Start, StartApplication]);
        mesh.run_for(1.0);
        if has_record {
            records::present(&mut mesh, 2, None);
        }
        mesh.run_for(120.0);
        let ran = mesh.delivered(2);
        assert!(tasks.starts_with(&ran) && ran.len() == mesh.inbox(2).len(), "{place} {has_record}: one was passed");
        assert_eq!(ran.len() + if has_record { 0 } else { mesh.in_doubt(2).len() }, tasks.len(), "{place}");
    }
}
