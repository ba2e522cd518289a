//! A device goes back to a copy of its disk while its application has tasks in hand.

mod alerts;
mod pages;
mod search;

use embermesh_api::Outcome::{Delivered, Expired, InDoubt, Overdue};
use embermesh_api::{Claim, Outcome, Page, Position, Read, Reader, Record, TaskResult};
use embermesh_bundle::FlowId;
use embermesh_lab::faults::Action::{Kill, Restore, Snapshot, Start, StopApplication};

use super::*;

/// The application of device 2, which is in reach of post 1.
struct Device {
    mesh: Harness,
    position: Option<Position>,
    /// It presents this whenever it is asked.
    record: Option<Record>,
}

impl Device {
    fn new(record: Option<Record>) -> Self {
        Self::among(unpacked_pair(), record)
    }

    fn among(mut mesh: Harness, record: Option<Record>) -> Self {
        mesh.act(2, [StopApplication]);
        mesh.connect(1, 2);
        mesh.run_for(10.0);
        let mut device = Self { mesh, position: None, record };
        // As the clients do, it reads again once it has presented its record.
        device.take(0);
        device.take(0);
        device
    }

    fn send<const N: usize>(&mut self, class: Class, lifetimes_s: [f64; N]) -> [MessageId; N] {
        let ids = lifetimes_s.map(|lifetime_s| self.mesh.send(1, 2, class, &READING, lifetime_s).unwrap());
        self.mesh.run_for(3.0);
        ids
    }

    /// With no record, it moves past a prelude.
    fn read(&mut self, max_entries: usize) -> Page<Entry> {
        let page = self.read_once(max_entries, 1);
        if self.record.is_some() || !is_prelude(self.position, max_entries, &page) {
            return page;
        }
        self.position = Some(page.next);
        self.read_once(max_entries, 1)
    }

    fn read_once(&mut self, max_entries: usize, wait_s: u64) -> Page<Entry> {
        let read = Read { from: self.position, max_entries, wait: Duration::from_secs(wait_s) };
        let Reply::Inbox(page) = self.mesh.call(2, Request::ReadInbox(read)) else { panic!() };
        if let Some(record) = self.record.clone().filter(|_| page.continuity.wants_record) {
            self.mesh.run_for(1.0);
            self.mesh.call(2, Request::PresentRecord(Box::new(record)));
        }
        page
    }

    /// Reads a page and moves past it. Returns each entry, and whether it is to be acted on.
    fn take(&mut self, max_entries: usize) -> Vec<(MessageId, bool)> {
        let page = self.read(max_entries);
        self.position = Some(page.next);
        self.record.iter_mut().for_each(|record| page.items.iter().for_each(|(entry, _)| record.note(entry)));
        let named = |(entry, _)| match entry {
            Entry::Message(message) => (message.id, true),
            Entry::Skipped(id) => (id, false),
        };
        page.items.into_iter().map(named).collect()
    }

    fn work(&mut self) -> Vec<(MessageId, bool)> {
        (0..40).flat_map(|_| self.take(10)).collect()
    }

    /// The application reads from a later start than the copy knows, so the restore shows.
    fn back_up_and_restore(&mut self) {
        self.mesh.run_for(1.0);
        self.mesh.act(2, [Snapshot(0), Kill, Start]);
        self.take(0);
        self.mesh.act(2, [Kill, Restore(0), Start]);
    }

    fn say_it_lacks(&mut self, ids: &[MessageId]) {
        self.take(0);
        self.mesh.run_for(5.0);
        self.mesh.call(2, Request::SettleDoubt { had: vec![], lacks: ids.to_vec() });
    }
}

#[test]
fn what_was_served_and_not_acknowledged_stays_in_doubt_until_it_is_settled() {
    for class in [Class::Task, Class::Reading] {
        let mut device = Device::new(None);
        let served = device.send(class, [DAY_S; 2]);
        assert_eq!(device.read(10).items.len(), 2);
        device.back_up_and_restore();
        device.take(0);
        device.mesh.run_for(10.0);
        let later = device.mesh.task(1, 2, DAY_S);
        let passes = device.work() == [(later, true)];
        assert_eq!((device.mesh.in_doubt(2), passes), (served.to_vec(), class != Class::Task));
        assert!(served.iter().all(|&id| device.mesh.holds(1, id)), "its source has let go");
        device.say_it_lacks(&served);
        let expected = served.into_iter().chain([later].into_iter().filter(|_| !passes));
        assert_eq!(device.work(), Vec::from_iter(expected.map(|id| (id, true))));
        assert!(served.iter().all(|&id| device.mesh.outcomes(id).last() == Some(&Delivered)));
    }
}

#[test]
fn a_task_that_was_served_before_a_restore_can_be_cancelled_after_it() {
    let mut device = Device::new(Some(Record::default()));
    let [first, second] = device.send(Class::Task, [DAY_S; 2]);
    assert_eq!(device.read(10).items.len(), 2);
    device.back_up_and_restore();
    assert_eq!((0..20).map(|_| device.take(1)).find(|page| !page.is_empty()), Some(vec![(first, true)]));
    device.mesh.run_for(5.0);
    assert!(matches!(device.mesh.call(1, Request::Cancel(second)), Reply::Done));
    device.mesh.run_for(20.0);
    assert_eq!(device.work(), [(second, false)]);
    assert_eq!(device.mesh.outcomes(second).last(), Some(&Expired));
}

#[test]
fn a_cancelled_task_that_may_have_run_does_not_overtake_the_one_that_was_served_before_it() {
    for (record, is_in_reach) in [(None, true), (Some(Record::default()), true), (Some(Record::default()), false)] {
        let mut device = Device::new(record);
        let [first, second] = device.send(Class::Task, [DAY_S; 2]);
        assert_eq!(device.read(10).items.len(), 2);
        device.mesh.call(1, Request::Cancel(second));
        device.mesh.run_for(10.0);
        if !is_in_reach {
            device.mesh.cut(1, 2);
        }
        device.back_up_and_restore();
        if device.record.is_none() {
            device.work();
            device.say_it_lacks(&[first]);
        } else if !is_in_reach {
            // A neighbour must confirm the time, and the issuer is gone again before anything is in doubt.
            device.mesh.meet(1, 2, 5.0);
        }
        assert!(device.work().contains(&(first, true)), "{:?} {is_in_reach}", device.record);
        device.mesh.meet(1, 2, 60.0);
        assert_eq!(device.mesh.outcomes(first).last(), Some(&Delivered));
    }
}

#[test]
fn a_task_that_ends_while_it_waits_before_a_reading_can_be_disclaimed() {
    let mut device = Device::new(None);
    let [task] = device.send(Class::Task, [8.0]);
    device.send(Class::Reading, [DAY_S]);
    let mut page = device.read(10);
    while !page.items.iter().any(|(entry, _)| *entry == Entry::Skipped(task)) {
        device.mesh.run_for(0.001);
        device.position = if page.items.is_empty() { Some(page.next) } else { device.position };
        page = device.read(10);
    }
    device.mesh.call(2, Request::Disclaim(Reader::default(), vec![task]));
    device.position = Some(page.next);
    device.work();
    assert_eq!(device.mesh.outcomes(task), [Overdue, Expired]);
}

/// The application has only the position from before the task, which fits the copy.
#[test]
fn a_task_that_was_started_is_not_called_expired_by_a_copy_from_before_it_was_served() {
    for (has_entry, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut device = Device::new(Some(Record::default()));
        device.mesh.run_for(1.0);
        device.mesh.act(2, [Snapshot(0)]);
        let [task] = device.send(Class::Task, [if is_cancelled { DAY_S } else { 10.0 }]);
        device.mesh.act(2, [Snapshot(0)].into_iter().filter(|_| has_entry));
        assert_eq!(device.read(10).items.len(), 1);
        device.record.as_mut().unwrap().note_unsure(task, READING.len() as u64);
        device.mesh.act(2, [Kill, Restore(0)]);
        if is_cancelled {
            device.mesh.call(1, Request::Cancel(task));
        }
        device.mesh.run_for(20.0);
        device.mesh.act(2, [Start]);
        device.mesh.run_for(30.0);
        assert_eq!(device.work(), [(task, false)], "{has_entry} {is_cancelled}");
        assert_eq!(device.mesh.outcomes(task).last(), Some(&InDoubt), "{has_entry} {is_cancelled}");
    }
}

/// The copy is an image of the whole disk, from before the message came, before its prelude or after that.
#[test]
fn nor_if_the_application_keeps_no_record() {
    let readers = [(Class::Task, 0, true), (Class::Task, 1, true), (Class::Task, 1, false)];
    let readers = readers.into_iter().chain([(Class::Reading, 0, true), (Class::Reading, 1, true)]);
    let cases = readers.flat_map(|reader| (0..3).flat_map(move |step| [(reader, step, false), (reader, step, true)]));
    for ((class, wait_s, has_a_position), copied_at, is_cancelled) in cases {
        let mut device = Device::new(None);
        let copy = |device: &mut Device, step| {
            device.mesh.run_for(1.0);
            device.mesh.act(2, [Snapshot(0)].into_iter().filter(|_| step <= copied_at));
        };
        device.position.take_if(|_| !has_a_position);
        copy(&mut device, 0);
        let [id] = device.send(class, [if is_cancelled { DAY_S } else { 10.0 }]);
        copy(&mut device, 1);
        while let Some(empty) = Some(device.read_once(10, wait_s)).filter(|page| page.items.is_empty()) {
            device.position = Some(empty.next);
            copy(&mut device, 2);
        }
        device.mesh.act(2, [Kill, Restore(0)]);
        if is_cancelled {
            device.mesh.call(1, Request::Cancel(id));
        }
        device.mesh.run_for(20.0);
        device.mesh.act(2, [Start]);
        device.mesh.run_for(30.0);
        let case = format!("{class:?} {is_cancelled} {wait_s} {has_a_position} {copied_at}");
        assert!(!device.work().contains(&(id, true)), "{case}");
        device.mesh.run_for(120.0);
        assert_eq!(device.mesh.outcomes(id).last(), Some(&InDoubt), "{case}");
    }
}

#[test]
fn nor_if_the_first_prelude_was_lost_on_its_way() {
    let mut device = Device::new(None);
    device.mesh.act(2, [Snapshot(0)]);
    let [task] = device.send(Class::Task, [10.0]);
    assert_eq!(device.read_once(10, 1).items, []);
    assert_eq!(device.read(10).items.len(), 1);
    device.mesh.act(2, [Kill, Restore(0)]);
    device.mesh.run_for(20.0);
    device.mesh.act(2, [Start]);
    device.work();
    assert_eq!(device.mesh.outcomes(task), [Overdue, InDoubt]);
}

/// So a position from before a prelude does not show that the entries were never served.
#[test]
fn nor_after_a_power_cut_if_the_application_read_on_from_a_prelude_that_it_had_not_stored() {
    let mut device = Device::new(None);
    let stored = device.position;
    let [task] = device.send(Class::Task, [10.0]);
    assert_eq!(device.read(10).items.len(), 1);
    assert_ne!(std::mem::replace(&mut device.position, stored), stored);
    device.mesh.act(2, POWER_CUT);
    device.mesh.run_for(20.0);
    assert_eq!(device.work(), [(task, false)]);
    assert_eq!(device.mesh.outcomes(task), [Overdue, InDoubt]);
}

#[test]
fn a_crash_after_a_prelude_leaves_the_same_doubt_as_a_restore_that_took_the_next_page() {
    for is_served in [false, true] {
        let mut device = Device::new(None);
        let [task] = device.send(Class::Task, [10.0]);
        let prelude = device.read_once(10, 1);
        assert_eq!(prelude.items, []);
        device.position = Some(prelude.next);
        if is_served {
            device.mesh.act(2, [Snapshot(0)]);
            assert_eq!(device.read_once(10, 1).items.len(), 1);
        }
        device.mesh.act(2, [Kill].into_iter().chain(is_served.then_some(Restore(0))).chain([Start]));
        device.mesh.run_for(20.0);
        assert_eq!(device.work(), [(task, false)], "{is_served}");
        assert_eq!(device.mesh.outcomes(task), [Overdue, InDoubt], "{is_served}");
    }
}

/// Goes back to copy 0 once a message of 10 s has been served, and returns the last that its source hears.
fn last_report_after_a_restore(mut device: Device, id: MessageId, name: &str) -> Outcome {
    device.mesh.act(2, [Kill, Restore(0)]);
    device.mesh.run_for(20.0);
    device.mesh.act(2, [Start]);
    for _ in 0..40 {
        device.position = Some(read_as(&mut device, name, 10).next);
    }
    device.mesh.run_for(120.0);
    device.mesh.outcomes(id).pop().unwrap()
}

/// The unnamed reader is the owner at first, and any other takes over.
fn read_as(device: &mut Device, name: &str, max_entries: usize) -> Page<Entry> {
    let reader = Reader { name: name.into(), claim: if name.is_empty() { Claim::Own } else { Claim::TakeOver } };
    let read = Read { from: device.position, max_entries, wait: Duration::from_secs(1) };
    let Reply::Inbox(page) = device.mesh.call(2, Request::ReadInboxAs(reader, read)) else { panic!() };
    page
}

/// The copy is from just before a task, which is served to an owner that stores the position of every empty page.
fn last_report_of_a_served_task(mut device: Device, name: &str) -> Outcome {
    device.mesh.run_for(1.0);
    device.mesh.act(2, [Snapshot(0)]);
    let [task] = device.send(Class::Task, [10.0]);
    while let Some(empty) = Some(read_as(&mut device, name, 10)).filter(|page| page.items.is_empty()) {
        device.position = Some(empty.next);
    }
    last_report_after_a_restore(device, task, name)
}

#[test]
fn nor_if_the_preludes_of_an_earlier_task_were_lost() {
    for lost in 1..=3 {
        let mut device = Device::new(None);
        device.send(Class::Task, [DAY_S]);
        (0..lost).for_each(|_| assert_eq!(device.read_once(10, 1).items, []));
        assert_eq!(device.work().len(), 1);
        assert_eq!(last_report_of_a_served_task(device, ""), InDoubt, "{lost}");
    }
}

#[test]
fn nor_if_a_program_with_no_record_takes_over_from_one_with_a_record() {
    for restarts in [false, true] {
        let mut device = Device::new(Some(Record::default()));
        device.mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts));
        device.mesh.run_for(10.0);
        assert_eq!(last_report_of_a_served_task(device, "heir"), InDoubt, "{restarts}");
    }
}

#[test]
fn nor_if_the_node_restarts_between_that_takeover_and_the_next_read() {
    let mut device = Device::new(Some(Record::default()));
    device.position = Some(read_as(&mut device, "heir", 0).next);
    device.mesh.act(2, POWER_CUT);
    device.mesh.run_for(10.0);
    assert_eq!(last_report_of_a_served_task(device, "heir"), InDoubt);
}

/// A limit: see docs/guarantees.md.
#[test]
#[should_panic(expected = "left: Expired")]
fn nor_if_three_preludes_in_a_row_are_lost() {
    let mut device = Device::new(None);
    device.mesh.act(2, [Snapshot(0)]);
    let [task] = device.send(Class::Task, [10.0]);
    assert_eq!([(); 4].map(|()| device.read_once(10, 1).items.len()), [0, 0, 0, 1]);
    assert_eq!(last_report_after_a_restore(device, task, ""), InDoubt);
}

/// The same limit.
#[test]
#[should_panic(expected = "left: Expired")]
fn nor_is_a_reading_that_is_served_to_a_read_with_no_position() {
    let mut device = Device::new(None);
    device.position = None;
    device.mesh.act(2, [Snapshot(0)]);
    let [reading] = device.send(Class::Reading, [10.0]);
    assert_eq!(device.read_once(10, 1).items.len(), 1);
    assert_eq!(last_report_after_a_restore(device, reading, ""), InDoubt);
}

#[test]
fn an_application_that_stores_no_position_of_an_empty_page_is_served() {
    let mut device = Device::new(None);
    device.send(Class::Task, [DAY_S; 3]);
    let pages = [(); 8].map(|()| {
        let page = device.read_once(1, 1);
        device.position = page.items.last().map(|&(_, next)| next).or(device.position);
        page.items.len()
    });
    assert_eq!(pages, [0, 0, 0, 1, 0, 1, 0, 1]);
}

#[test]
fn so_is_one_that_presents_a_position_only_to_acknowledge() {
    let mut device = Device::new(None);
    device.send(Class::Task, [DAY_S]);
    let pages = [(); 2].map(|()| {
        device.position = None;
        let page = device.read_once(10, 0);
        device.position = Some(page.next);
        device.read_once(0, 0);
        page.items.len()
    });
    assert_eq!(pages, [0, 1]);
}

#[test]
fn one_that_polls_until_a_page_is_empty_gets_a_whole_backlog_at_its_second_poll() {
    let mut device = Device::new(None);
    device.send(Class::Reading, [DAY_S; 7]);
    let mut poll = || {
        let pages = std::iter::repeat_with(|| {
            let page = device.read_once(2, 0);
            device.position = Some(page.next);
            page.items.len()
        });
        pages.take_while(|&entries| entries > 0).sum::<usize>()
    };
    assert_eq!([poll(), poll()], [0, 7]);
}

#[test]
fn one_that_reads_once_in_each_start_is_served_in_the_second() {
    let mut device = Device::new(None);
    let pages = [(); 2].map(|()| {
        device.mesh.act(2, POWER_CUT);
        device.send(Class::Reading, [DAY_S]);
        device.mesh.run_for(30.0);
        let page = device.read_once(1, 1);
        device.position = Some(page.next);
        page.items.len()
    });
    assert_eq!(pages, [0, 1]);
}

#[test]
fn nor_if_a_later_task_passes_it_with_no_word_from_their_issuer() {
    let mut device = Device::new(None);
    device.mesh.run_for(1.0);
    device.mesh.act(2, [Snapshot(0)]);
    let [task] = device.send(Class::Task, [60.0]);
    assert_eq!(device.read(10).items.len(), 1);
    device.mesh.act(2, [Kill, Restore(0)]);
    // Damage keeps it from coming again.
    crate::damage::spoil_bytes(&device.mesh, 1, task, 100);
    device.mesh.act(2, [Start]);
    device.mesh.run_for(5.0);
    let [later] = device.send(Class::Task, [DAY_S]);
    device.mesh.run_for(12.0);
    device.mesh.cut(1, 2);
    device.mesh.run_for(60.0);
    assert_eq!(device.work(), [(task, false), (later, true)]);
    device.mesh.meet(1, 2, 60.0);
    assert_eq!(device.mesh.outcomes(task), [Overdue, InDoubt]);
}

#[test]
fn a_restore_costs_no_expiry_if_nothing_has_been_served_since_the_copy() {
    for record in [None, Some(Record::default())] {
        let mut device = Device::new(record);
        device.mesh.run_for(1.0);
        device.mesh.act(2, [Snapshot(0)]);
        let [older] = device.send(Class::Task, [10.0]);
        device.mesh.act(2, [Kill, Restore(0), Start]);
        device.mesh.run_for(1.0);
        device.mesh.act(2, POWER_CUT);
        device.mesh.run_for(20.0);
        let [newer] = device.send(Class::Task, [10.0]);
        device.mesh.run_for(20.0);
        assert_eq!(device.work(), [(older, false), (newer, false)]);
        let last = [older, newer].map(|task| device.mesh.outcomes(task).pop().unwrap());
        assert_eq!(last, [Expired, Expired]);
    }
}

#[test]
fn nor_by_a_copy_from_before_the_first_record() {
    let mut device = Device::new(None);
    device.mesh.act(2, [Snapshot(0)]);
    device.mesh.call(2, Request::PresentRecord(Box::default()));
    device.take(0);
    let ([task], mut record) = (device.send(Class::Task, [10.0]), Record::default());
    assert_eq!(device.read(10).items.len(), 1);
    record.note_unsure(task, READING.len() as u64);
    device.record = Some(record);
    device.mesh.act(2, [Kill, Restore(0), Start]);
    device.mesh.run_for(30.0);
    assert_eq!(device.work(), [(task, false)]);
    assert_eq!(device.mesh.outcomes(task), [Overdue, InDoubt]);
}

#[test]
fn a_restart_costs_no_expiry_whether_or_not_the_record_comes() {
    for (has_record, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut device = Device::new(Some(Record::default()));
        let [task] = device.send(Class::Task, [if is_cancelled { DAY_S } else { 10.0 }]);
        device.mesh.act(2, POWER_CUT);
        if is_cancelled {
            device.mesh.call(1, Request::Cancel(task));
        }
        device.mesh.run_for(30.0);
        device.record.take_if(|_| !has_record);
        assert_eq!(device.work(), [(task, false)], "{has_record} {is_cancelled}");
        assert_eq!(device.mesh.outcomes(task).last(), Some(&Expired), "{has_record} {is_cancelled}");
    }
}

#[test]
fn a_skipped_task_that_is_acknowledged_by_id_to_an_old_disk_is_not_called_delivered() {
    let mut device = Device::new(None);
    let [_, task] = device.send(Class::Task, [DAY_S; 2]);
    assert_eq!(device.read(10).items.len(), 2);
    device.mesh.act(2, [Snapshot(0)]);
    device.mesh.call(1, Request::Cancel(task));
    device.mesh.run_for(5.0);
    assert!((0..3).any(|_| device.read(10).items.iter().any(|(entry, _)| *entry == Entry::Skipped(task))));
    device.take(0);
    device.mesh.act(2, [Kill, Restore(0), Start]);
    assert!(matches!(device.mesh.call(2, Request::AcknowledgeAhead(Reader::default(), vec![task])), Reply::Done));
    device.work();
    assert_eq!(device.mesh.outcomes(task), [InDoubt]);
}

/// The application's position is from before the copy, so nothing shows that the disk has gone back.
#[test]
fn nor_if_the_restore_does_not_show() {
    let calls = [Request::AcknowledgeSkipped, Request::AcknowledgeAsShown];
    for (call, restarts) in calls.into_iter().flat_map(|call| [(call, false), (call, true)]) {
        let mut device = Device::new(None);
        let [head, task] = device.send(Class::Task, [DAY_S; 2]);
        assert_eq!(device.read(10).items.len(), 2);
        device.mesh.act(2, [Snapshot(0)]);
        device.mesh.call(1, Request::Cancel(task));
        device.mesh.run_for(5.0);
        assert!((0..3).any(|_| device.read(10).items.iter().any(|(entry, _)| *entry == Entry::Skipped(task))));
        device.mesh.cut(1, 2);
        device.mesh.act(2, [Kill, Restore(0), Start]);
        assert!(matches!(device.mesh.call(2, call(Reader::default(), vec![task])), Reply::Done));
        device.mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts));
        device.take(0);
        device.take(0);
        device.mesh.connect(1, 2);
        assert_eq!(device.work(), [(head, true)]);
        device.mesh.run_for(120.0);
        assert_eq!([head, task].map(|id| device.mesh.outcomes(id)), [[Delivered], [InDoubt]]);
    }
}

fn watch_both_entries(device: &mut Device) {
    let watch = embermesh_api::Watch { from: None, max_entries: 10, wait: Duration::ZERO };
    assert!(matches!(device.mesh.call(2, Request::WatchInbox(watch)), Reply::InboxView(view) if view.items.len() == 2));
}

#[test]
fn nor_if_another_program_has_watched_it_since() {
    let mut device = Device::among(Harness::unpacked(&[Role::Post, Role::Sensor, Role::Sensor]), None);
    let [head, task] = device.send(Class::Task, [DAY_S; 2]);
    assert_eq!(device.read(10).items.len(), 2);
    device.mesh.act(2, [Snapshot(0)]);
    device.mesh.call(1, Request::Cancel(task));
    device.mesh.run_for(5.0);
    assert!((0..3).any(|_| device.read(10).items.iter().any(|(entry, _)| *entry == Entry::Skipped(task))));
    device.mesh.cut(1, 2);
    device.mesh.act(2, [Kill, Restore(0), Start]);
    device.mesh.connect(2, 3);
    device.mesh.run_for(30.0);
    assert!((0..3).any(|_| device.read(1).items.len() == 1));
    watch_both_entries(&mut device);
    assert!(matches!(device.mesh.call(2, Request::AcknowledgeAsShown(Reader::default(), vec![task])), Reply::Done));
    device.take(0);
    device.take(0);
    device.mesh.connect(1, 2);
    assert_eq!(device.work(), [(head, true)]);
    device.mesh.run_for(120.0);
    assert_eq!([head, task].map(|id| device.mesh.outcomes(id)), [[Delivered], [InDoubt]]);
}

#[test]
fn an_owner_that_watches_beyond_its_page_gets_receipts_for_what_is_newer_than_the_start() {
    let mut device = Device::new(None);
    device.mesh.run_for(10.0);
    let [_, reading] = device.send(Class::Reading, [DAY_S; 2]);
    assert_eq!(device.read(1).items.len(), 1);
    watch_both_entries(&mut device);
    device.mesh.call(2, Request::AcknowledgeAsShown(Reader::default(), vec![reading]));
    device.take(0);
    device.take(0);
    device.mesh.run_for(30.0);
    assert_eq!(device.mesh.outcomes(reading), [Delivered]);
}

#[test]
fn damage_anywhere_forgets_neither_what_was_named_nor_that_a_record_is_kept() {
    const PLACES: u64 = 60;
    for (place, length) in (0..PLACES).flat_map(|place| [(place, 1), (place, 512)]) {
        let mut device = Device::new(Some(Record::default()));
        let [head, had, skipped] = device.send(Class::Reading, [DAY_S; 3]);
        assert_eq!(device.read(10).items.len(), 3);
        device.mesh.call(2, Request::AcknowledgeAhead(Reader::default(), vec![had]));
        device.mesh.call(2, Request::AcknowledgeSkipped(Reader::default(), vec![skipped]));
        device.take(0);
        device.mesh.act(2, [Kill]);
        device.mesh.disk(2).scramble_at(device.mesh.disk(2).data_bytes() * place / PLACES, length);
        device.mesh.act(2, [Start]);
        let result = TaskResult { succeeded: true, text: String::new() };
        let task = MessageId { flow: FlowId { class: Class::Task, ..head.flow }, ..head };
        let read = Read { from: device.position, max_entries: 0, wait: Duration::ZERO };
        device.mesh.call(2, Request::ReadInbox(read));
        // Only a node that expects a record refuses for now.
        assert!(
            matches!(device.mesh.call(2, Request::Finish { task, result }), Reply::Refused(Refusal::NotKnownServed)),
            "{place} {length}"
        );
        assert_eq!(device.work(), [(head, true)], "{place} {length}");
        device.mesh.run_for(120.0);
        let ends = [head, had, skipped].map(|id| device.mesh.outcomes(id));
        assert_eq!(ends, [[Delivered], [Delivered], [InDoubt]], "{place} {length}");
    }
}

#[test]
fn a_call_by_id_gives_a_receipt_on_its_callers_word_or_for_what_this_start_has_shown() {
    for (call, reads_again, outcome) in [
        (Request::AcknowledgeAhead as fn(_, _) -> _, false, Delivered),
        (Request::AcknowledgeAsShown, true, Delivered),
        (Request::AcknowledgeAsShown, false, InDoubt),
    ] {
        let mut device = Device::new(None);
        let [_, task] = device.send(Class::Task, [DAY_S; 2]);
        assert_eq!(device.read(10).items.len(), 2);
        device.mesh.act(2, POWER_CUT);
        device.mesh.run_for(30.0);
        assert!(!reads_again || device.read(10).items.len() == 2);
        assert!(matches!(device.mesh.call(2, call(Reader::default(), vec![task])), Reply::Done));
        device.take(0);
        device.take(0);
        assert!(!device.work().contains(&(task, true)));
        assert_eq!(device.mesh.outcomes(task), [outcome]);
    }
}

#[test]
fn an_application_that_presents_its_record_and_reads_once_in_each_start_is_served() {
    let mut device = Device::new(Some(Record::default()));
    let is_served = (0..5).any(|_| {
        device.mesh.act(2, POWER_CUT);
        device.send(Class::Task, [1.0, DAY_S]);
        device.mesh.run_for(30.0);
        !device.take(10).is_empty()
    });
    assert!(is_served, "it is never served");
}

#[test]
#[should_panic(expected = "it is never served")]
fn so_is_one_for_which_a_cancellation_waits_at_each_start() {
    let mut device = Device::new(Some(Record::default()));
    let is_served = (0..5).any(|_| {
        device.mesh.act(2, POWER_CUT);
        let [cancelled, _] = device.send(Class::Task, [DAY_S; 2]);
        device.mesh.run_for(30.0);
        device.mesh.call(1, Request::Cancel(cancelled));
        device.mesh.run_for(30.0);
        !device.take(10).is_empty()
    });
    assert!(is_served, "it is never served");
}

/// A limit. The refusal says to retry, and only a read or the caller's word can end it.
#[test]
#[should_panic(expected = "it retries for ever")]
fn an_application_that_retries_a_result_after_a_lost_disk_gets_to_read_again() {
    let mut device = Device::new(None);
    let [task] = device.send(Class::Task, [DAY_S]);
    assert_eq!(device.take(1), [(task, true)]);
    device.mesh.act(2, WIPE);
    device.mesh.run_for(HOUR_S);
    let result = TaskResult { succeeded: true, text: String::new() };
    let reply = device.mesh.call(2, Request::Finish { task, result });
    assert!(!matches!(reply, Reply::Refused(refusal) if refusal.is_temporary()), "it retries for ever");
}
