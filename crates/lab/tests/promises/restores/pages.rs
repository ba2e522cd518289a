//! Only what a page really held counts as served, and its reader can disclaim it.

use std::collections::BTreeSet;

use embermesh_bundle::Class::{Alert, Reading, Task};

use super::alerts::id_of;
use super::*;

fn ends(device: &mut Device, ids: &[MessageId]) -> Vec<Option<Outcome>> {
    device.mesh.run_for(100.0);
    device.work();
    device.mesh.run_for(200.0);
    ids.iter().map(|&id| device.mesh.outcomes(id).last().cloned()).collect()
}

#[test]
fn a_backlog_expires_after_restarts_between_the_reads_of_an_owner_with_a_record() {
    for (wait_s, reads) in [0, 1].into_iter().flat_map(|wait_s| (1..4).map(move |reads| (wait_s, reads))) {
        let mut device = Device::new(Some(Record::default()));
        let tasks = device.send(Task, [60.0; 20]);
        device.mesh.act(2, POWER_CUT);
        device.mesh.run_for(10.0);
        let mut had = 0;
        for _ in 0..reads {
            let page = device.read_once(1, wait_s);
            device.record.iter_mut().for_each(|record| page.items.iter().for_each(|(entry, _)| record.note(entry)));
            (device.position, had) = (Some(page.next), had + page.items.len());
        }
        device.mesh.run_for(2.0);
        device.mesh.act(2, POWER_CUT);
        assert_eq!(had, reads - 1);
        assert_eq!(ends(&mut device, &tasks[had..]), vec![Some(Expired); 20 - had], "{wait_s} s, {reads} reads");
    }
}

#[test]
fn so_it_does_if_the_owner_has_only_just_begun_to_keep_one() {
    let mut device = Device::new(None);
    let tasks = device.send(Task, [60.0; 20]);
    device.mesh.act(2, POWER_CUT);
    device.mesh.run_for(10.0);
    device.record = Some(Record::default());
    device.position = Some(device.read_once(1, 0).next);
    device.mesh.run_for(2.0);
    device.mesh.act(2, POWER_CUT);
    assert_eq!(ends(&mut device, &tasks), vec![Some(Expired); 20]);
}

#[test]
fn a_reading_that_had_waited_for_its_link_can_be_disclaimed() {
    let mut device = Device::new(None);
    device.mesh.cut(1, 2);
    let [reading] = device.send(Reading, [100.0]);
    device.mesh.run_for(50.0);
    device.mesh.connect(1, 2);
    device.mesh.run_for(20.0);
    assert_eq!(device.read(10).items.len(), 1);
    device.mesh.run_for(35.0);
    for _ in 0..60 {
        let page = device.read_once(10, 1);
        if !page.items.is_empty() {
            assert_eq!(page.items[0].0, Entry::Skipped(reading));
            device.mesh.call(2, Request::Disclaim(Reader::default(), vec![reading]));
        }
        device.position = Some(page.next);
    }
    assert_eq!(ends(&mut device, &[reading]), [Some(Expired)]);
}

#[test]
fn a_cancelled_reading_is_skipped_once_however_often_its_source_asks() {
    let mut device = Device::new(None);
    let [reading] = device.send(Reading, [DAY_S]);
    assert_eq!(device.read(10).items.len(), 1);
    device.mesh.act(1, POWER_CUT);
    device.mesh.run_for(5.0);
    device.mesh.call(1, Request::Cancel(reading));
    device.mesh.run_for(5.0);
    assert_eq!(Vec::from_iter((0..10).flat_map(|_| device.work())), [(reading, false)]);
    assert_eq!(device.mesh.outcomes(reading).last(), Some(&InDoubt));
}

#[test]
fn alerts_that_have_ended_keep_no_later_one_behind_a_backlog() {
    for record in [Some(Record::default()), None] {
        let mut device = Device::new(record);
        let mut sent = Vec::new();
        for _ in 0..4 {
            let [live, brief] = device.send(Alert, [DAY_S, 5.0]);
            sent.extend([(live, true), (brief, false)]);
            sent.extend(device.send(Reading, [DAY_S; 18]).map(|id| (id, true)));
        }
        device.mesh.run_for(20.0);
        let [fire] = device.send(Alert, [DAY_S]);
        sent.push((fire, true));
        let mut had = device.take(20);
        assert!(had.contains(&(fire, true)), "{had:?}");
        had.extend(device.work());
        had.sort_unstable();
        sent.sort_unstable();
        assert_eq!(had, sent);
        for (id, is_live) in sent.into_iter().filter(|(id, _)| id.flow.class == Alert) {
            assert_eq!(device.mesh.outcomes(id).last(), Some(if is_live { &Delivered } else { &Expired }));
        }
    }
}

#[test]
fn another_caller_that_keeps_hanging_up_does_not_keep_a_page_from_a_slow_disk() {
    for record in [Some(Record::default()), None] {
        let mut device = Device::new(record);
        device.mesh.mesh().delay_commits(NodeId(2), Duration::from_millis(300)).unwrap();
        let [alert] = device.send(Alert, [DAY_S]);
        let (mesh, wait) = (&mut device.mesh, Duration::from_secs(60));
        let read = |from| Request::ReadInbox(Read { from, max_entries: 10, wait });
        let mut call = mesh.mesh().request(NodeId(2), read(device.position)).unwrap();
        let page = (0..100).find_map(|_| {
            let look = Request::ReadReports(Read { from: None, max_entries: 1, wait });
            let other = mesh.mesh().request(NodeId(2), look).unwrap();
            mesh.run_for(0.1);
            mesh.mesh().request(NodeId(2), Request::HangUp(other)).unwrap();
            let Some(Some(Reply::Inbox(page))) = mesh.mesh().take_reply(call) else { return None };
            call = mesh.mesh().request(NodeId(2), read(Some(page.next))).unwrap();
            page.items.into_iter().next()
        });
        assert!(matches!(page, Some((Entry::Message(message), _)) if message.id == alert));
    }
}

/// Readings come 40 a second and live 20 s. The application is away for 30 s.
#[test]
fn a_reader_catches_up_with_a_backlog_that_has_begun_to_expire() {
    let disks = [0, 30, 100, 400].into_iter().flat_map(|ms| [(ms, Some(Record::default())), (ms, None)]);
    for (commit_ms, record) in disks {
        let mut device = Device::new(record);
        device.mesh.mesh().delay_commits(NodeId(2), Duration::from_millis(commit_ms)).unwrap();
        let (mut sent, mut had, mut call) = (Vec::new(), Vec::new(), None);
        for step in 0..2400 {
            sent.push(device.mesh.reading(1, 2, 20.0));
            device.mesh.run_for(0.025);
            if let Some(Some(Some(Reply::Inbox(page)))) = call.map(|call| device.mesh.mesh().take_reply(call)) {
                let messages = page.items.into_iter().filter(|(entry, _)| matches!(entry, Entry::Message(_)));
                had.extend(messages.map(|(entry, _)| id_of(&entry)));
                (device.position, call) = (Some(page.next), None);
            }
            if step >= 1200 && call.is_none() {
                let read = Read { from: device.position, max_entries: 200, wait: Duration::from_secs(5) };
                call = device.mesh.mesh().request(NodeId(2), Request::ReadInbox(read)).ok();
            }
        }
        let missed = sent[1200..2200].iter().filter(|id| !had.contains(id)).count();
        assert_eq!(missed, 0, "with commits of {commit_ms} ms");
        assert_eq!(had.len(), BTreeSet::from_iter(&had).len());
        device.work();
        device.mesh.run_for(600.0);
        device.work();
        for id in sent[..2200].iter() {
            assert_eq!(device.mesh.outcomes(*id).last(), Some(if had.contains(id) { &Delivered } else { &Expired }));
        }
    }
}
