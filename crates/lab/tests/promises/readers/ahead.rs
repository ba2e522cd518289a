//! An owner lets the head of its inbox wait, and acknowledges what follows by id.

use embermesh_api::Outcome::{Delivered, Expired, InDoubt};
use embermesh_api::Record;
use embermesh_lab::faults::Action::{Kill, Restore, SetClock, Snapshot, Start, StopApplication};

use super::*;

/// The application of device 2, whose first entry is a file from post 1.
struct Owner {
    mesh: Harness,
    position: Position,
    file: MessageId,
}

impl Owner {
    fn new() -> Self {
        let mut mesh = unpacked_pair();
        mesh.act(2, [StopApplication]);
        mesh.connect(1, 2);
        let read = Read { from: None, max_entries: 0, wait: Duration::ZERO };
        let Reply::Inbox(page) = mesh.call(2, Request::ReadInbox(read)) else { panic!() };
        let file = mesh.send(1, 2, Class::Bulk, &READING, DAY_S).unwrap();
        mesh.run_for(20.0);
        Self { mesh, position: page.next, file }
    }

    fn read(&mut self, max_entries: usize) -> Page<Entry> {
        self.mesh.run_for(3.0);
        let read = Read { from: Some(self.position), max_entries, wait: Duration::ZERO };
        self.mesh.page(2, read)
    }

    /// Each entry of a page, and whether it is skipped.
    fn entries(&mut self, max_entries: usize) -> Vec<(MessageId, bool)> {
        let named = |(entry, _)| match entry {
            Entry::Message(message) => (message.id, false),
            Entry::Skipped(id) => (id, true),
        };
        self.read(max_entries).items.into_iter().map(named).collect()
    }

    fn acknowledge(&mut self, ids: Vec<MessageId>) {
        assert!(matches!(self.mesh.call(2, Request::AcknowledgeAhead(Reader::default(), ids)), Reply::Done));
        self.position = self.read(0).next;
    }

    /// Acknowledges all but the file, until nothing else is served. Returns what that was.
    fn work(&mut self) -> Vec<(MessageId, bool)> {
        let (mut had, file) = (Vec::new(), self.file);
        for _ in 0..20 {
            let page = self.entries(5);
            let others: Vec<_> = page.into_iter().filter(|&(id, _)| id != file).collect();
            self.acknowledge(others.iter().map(|&(id, _)| id).collect());
            had.extend(others);
        }
        had.sort_unstable();
        had
    }
}

#[test]
fn each_entry_comes_once_and_hides_nothing_however_many_there_are() {
    let mut owner = Owner::new();
    owner.mesh.cut(1, 2);
    let tasks: Vec<_> = [DAY_S, 2.0].into_iter().cycle().take(21).map(|life_s| owner.mesh.task(1, 2, life_s)).collect();
    owner.mesh.run_for(10.0);
    owner.mesh.connect(1, 2);
    assert_eq!(owner.work(), Vec::from_iter(tasks.into_iter().zip([false, true].into_iter().cycle())));
    for restarts in [false, true] {
        owner.mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts));
        let last = owner.mesh.task(1, 2, DAY_S);
        assert_eq!(owner.work(), [(last, false)]);
    }
    for _ in 0..2 {
        owner.position = owner.read(5).next;
    }
    assert_eq!((owner.entries(5), owner.mesh.status(2).inbox_unread), (vec![], 0));
}

#[test]
fn an_entry_that_has_ended_as_it_waited_hides_nothing_and_is_not_called_delivered() {
    for restarts in [false, true] {
        let mut owner = Owner::new();
        let second = owner.mesh.send(1, 2, Class::Bulk, &READING, 20.0).unwrap();
        assert_eq!(owner.entries(5), [(owner.file, false), (second, false)]);
        owner.mesh.run_for(30.0);
        let alert = owner.mesh.send(1, 2, Class::Alert, &READING, DAY_S).unwrap();
        owner.read(5);
        assert_eq!(owner.entries(5), [(owner.file, false), (second, true), (alert, false)]);
        owner.position = owner.read(5).next;
        owner.mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts));
        owner.read(5);
        owner.mesh.run_for(120.0);
        let ends = [owner.file, second, alert].map(|id| owner.mesh.outcomes(id).pop());
        assert_eq!(ends, [Delivered, InDoubt, Delivered].map(Some));
    }
}

#[test]
fn a_late_entry_is_delivered_unless_it_has_been_shown_as_skipped() {
    for (is_shown, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut owner = Owner::new();
        owner.position = owner.read(5).next;
        let task = owner.mesh.task(1, 2, 20.0);
        assert_eq!(owner.entries(5), [(task, false)]);
        owner.mesh.run_for(30.0);
        assert!(!is_shown || owner.entries(5) == [(task, true)]);
        owner.mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts));
        owner.acknowledge(vec![task]);
        owner.position = owner.read(5).next;
        owner.read(5);
        owner.mesh.run_for(120.0);
        assert_eq!(owner.mesh.outcomes(task).pop(), Some(if is_shown { InDoubt } else { Delivered }));
    }
}

#[test]
fn a_disk_from_before_an_acknowledgement_is_known_for_old() {
    for lifetime_s in [DAY_S, 30.0] {
        let (mut owner, mut record) = (Owner::new(), Record::default());
        let task = owner.mesh.task(1, 2, lifetime_s);
        owner.mesh.run_for(3.0);
        owner.mesh.act(2, [Snapshot(0)]);
        owner.mesh.cut(1, 2);
        record.note(&owner.read(5).items[1].0);
        owner.acknowledge(vec![task]);
        owner.mesh.act(2, [Kill, Restore(0)]);
        owner.mesh.run_for(40.0);
        owner.mesh.act(2, [Start]);
        owner.mesh.connect(1, 2);
        owner.mesh.run_for(20.0);
        let page = owner.read(5);
        assert!(page.continuity.has_lost_a_disk && page.continuity.wants_record && page.items.is_empty());
        owner.mesh.call(2, Request::PresentRecord(Box::new(record)));
        owner.position = page.next;
        assert!(!owner.work().contains(&(task, false)) && !owner.mesh.outcomes(task).contains(&Expired));
    }
}

#[test]
fn a_cancelled_task_is_reported_once_the_owner_has_presented_its_new_position() {
    for (is_served, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut owner = Owner::new();
        let task = owner.mesh.task(1, 2, DAY_S);
        owner.read(if is_served { 5 } else { 1 });
        owner.mesh.call(1, Request::Cancel(task));
        owner.read(5);
        assert_eq!(owner.entries(5), [(owner.file, false), (task, true)]);
        owner.acknowledge(vec![task]);
        owner.mesh.act(2, POWER_CUT.into_iter().filter(|_| restarts));
        owner.mesh.run_for(60.0);
        assert!(!owner.mesh.outcomes(task).contains(&Expired));
        owner.read(5);
        owner.mesh.run_for(30.0);
        assert_eq!(owner.mesh.outcomes(task), [if is_served { InDoubt } else { Expired }], "{restarts}");
    }
}

#[test]
fn what_is_acknowledged_while_a_wrong_clock_withholds_it_does_not_come_again() {
    let mut owner = Owner::new();
    assert_eq!(owner.entries(5), [(owner.file, false)]);
    owner.mesh.cut(1, 2);
    owner.mesh.act(2, [Kill, SetClock { offset_s: 2.0 * DAY_S }, Start]);
    for _ in 0..3 {
        let page = owner.read(5);
        assert!(page.items.is_empty());
        owner.position = page.next;
    }
    owner.acknowledge(vec![owner.file]);
    owner.read(0);
    owner.mesh.act(2, [SetClock { offset_s: 0.0 }]);
    owner.mesh.meet(1, 2, 120.0);
    assert_eq!(owner.entries(5), []);
    assert_eq!(owner.mesh.outcomes(owner.file), [Delivered]);
}

#[test]
fn an_owner_cannot_leave_more_gaps_than_a_ledger_holds() {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor]);
    workload.radios[0].rate_bps = 100_000_000;
    workload.nodes.iter_mut().for_each(|node| node.storage_bytes = 1 << 30);
    let mut mesh = Harness::of(workload, Options::default());
    mesh.act(2, [StopApplication]);
    mesh.call(2, Request::ReadInbox(Read { from: None, max_entries: 0, wait: Duration::ZERO }));
    let reading = Submission { envelope: envelope(2, Class::Reading, None), body: vec![7] };
    let Reply::Submitted(results) = mesh.call(1, Request::Submit(vec![reading; 104_000])) else { panic!() };
    let ids: Vec<_> = results.into_iter().map(|result| result.unwrap().id).collect();
    mesh.meet(1, 2, 600.0);
    assert_eq!(mesh.status(2).inbox_unread, 104_000);
    let mut acknowledge = |ids| mesh.call(2, Request::AcknowledgeAhead(Reader::default(), ids));
    assert!(matches!(acknowledge(ids.iter().copied().step_by(2).collect()), Reply::Refused(Refusal::StoreFull)));
    assert!(matches!(acknowledge(ids), Reply::Done));
}

#[test]
fn the_gaps_of_one_flow_do_not_count_against_another() {
    let mut workload = Harness::workload(&[Role::Post, Role::Sensor, Role::Sensor]);
    workload.nodes.iter_mut().for_each(|node| node.storage_bytes = 1 << 30);
    let mut mesh = Harness::of(workload, Options::default());
    mesh.act(1, [StopApplication]);
    read_as(&mut mesh, "", Claim::default(), None).unwrap();
    let ids: Vec<_> = (0..102).flat_map(|batch| mesh.readings(2 + batch % 2, 1, 1000)).collect();
    [2, 3].into_iter().for_each(|sensor| mesh.meet(1, sensor, 450.0));
    let alert = mesh.send(2, 1, Class::Alert, b"fire", 600.0).unwrap();
    mesh.meet(1, 2, 30.0);
    assert_eq!(mesh.status(1).inbox_unread, 102_001);
    for ids in [ids.into_iter().step_by(2).collect(), vec![alert]] {
        let reply = mesh.call(1, Request::AcknowledgeAhead(Reader::default(), ids));
        assert!(matches!(reply, Reply::Done), "an acknowledgement was refused");
    }
    let renewal = Request::ReadInbox(Read { from: None, max_entries: 0, wait: Duration::ZERO });
    let Reply::Inbox(page) = mesh.call(1, renewal) else { panic!() };
    mesh.call(1, Request::ReadInbox(Read { from: Some(page.next), max_entries: 0, wait: Duration::ZERO }));
    mesh.act(1, POWER_CUT);
    mesh.meet(1, 2, 900.0);
    assert_eq!(mesh.outcomes(alert), [Delivered]);
}
