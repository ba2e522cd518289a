//! Only what a page really held counts as served, and its reader can disclaim it.

use embermesh_bundle::Class::{Alert, Reading, Task};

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
