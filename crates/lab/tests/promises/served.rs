//! What has once been served is never reported expired, and never starts late.

use embermesh_api::{Claim, Outcome, Page, Position, Read, Reader};

use super::*;

fn read(mesh: &mut Harness, from: Option<Position>, max_entries: usize) -> Page<Entry> {
    let read = Read { from, max_entries, wait: Duration::from_secs(5) };
    mesh.page(2, read)
}

/// Two tasks that live 30 s, in the inbox of a device whose application the test plays.
fn two_tasks() -> (Harness, [MessageId; 2]) {
    let mut mesh = unpacked_pair();
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    mesh.act(2, [Action::StopApplication]);
    let tasks = [(); 2].map(|()| mesh.task(1, 2, 30.0));
    mesh.run_for(10.0);
    (mesh, tasks)
}

/// What can come between a page and its acknowledgement.
const MEANWHILE: [fn(&mut Harness); 4] = [
    |_| {},
    |mesh| drop(read(mesh, None, 10)),
    |mesh| mesh.act(2, POWER_CUT),
    |mesh| {
        mesh.act(2, POWER_CUT);
        read(mesh, None, 0);
    },
];

#[test]
fn tasks_that_are_acknowledged_one_by_one_after_their_lifetimes_are_delivered() {
    for meanwhile in MEANWHILE {
        let (mut mesh, tasks) = two_tasks();
        let page = read(&mut mesh, None, 10);
        for (task, (_, next)) in tasks.into_iter().zip(page.items) {
            meanwhile(&mut mesh);
            mesh.run_for(60.0);
            meanwhile(&mut mesh);
            mesh.run_for(60.0);
            let body = mesh.call(2, Request::ReadBody { id: task, offset: 0, max_bytes: 100 });
            assert!(matches!(body, Reply::Body(bytes) if bytes == b"photograph sector 7"));
            read(&mut mesh, Some(next), 0);
        }
        mesh.run_for(60.0);
        assert_eq!(tasks.map(|task| mesh.outcomes(task)), [(); 2].map(|()| vec![Outcome::Overdue, Outcome::Delivered]));
    }
}

#[test]
fn a_task_whose_page_was_lost_is_skipped_in_doubt_and_one_that_was_never_served_expires() {
    for meanwhile in [MEANWHILE[0], MEANWHILE[2], MEANWHILE[3]] {
        let (mut mesh, tasks) = two_tasks();
        read(&mut mesh, None, 1);
        meanwhile(&mut mesh);
        mesh.run_for(60.0);
        let fresh = mesh.task(1, 2, HOUR_S);
        mesh.act(2, [Action::StartApplication]);
        mesh.run_for(60.0);
        mesh.act(2, POWER_CUT);
        mesh.run_for(DAY_S);
        assert!(tasks.iter().all(|&task| mesh.was_skipped(task)));
        assert_eq!(mesh.delivered(2), [fresh]);
        assert_eq!(mesh.outcomes(tasks[0]), [Outcome::Overdue, Outcome::InDoubt]);
        assert_eq!(mesh.outcomes(tasks[1]), [Outcome::Overdue, Outcome::Expired]);
    }
}

#[test]
fn a_cancellation_comes_too_late_for_a_task_that_was_served() {
    for meanwhile in MEANWHILE {
        let (mut mesh, [task, _]) = two_tasks();
        let page = read(&mut mesh, None, 1);
        meanwhile(&mut mesh);
        mesh.call(1, Request::Cancel(task));
        mesh.run_for(10.0);
        read(&mut mesh, Some(page.next), 0);
        mesh.run_for(60.0);
        assert_eq!(mesh.outcomes(task), [Outcome::Delivered]);
    }
}

#[test]
fn a_peek_does_not_take_a_reading_that_has_aged_on_its_way_from_under_the_application() {
    let mut mesh = pair();
    let id = mesh.reading(1, 2, 100.0);
    mesh.run_for(70.0);
    mesh.act(2, [Action::StopApplication]);
    mesh.connect(1, 2);
    mesh.run_for(20.0);
    let page = read(&mut mesh, None, 10);
    assert_eq!(page.items.len(), 1);
    for _ in 0..3 {
        mesh.run_for(20.0);
        read(&mut mesh, None, 10);
    }
    mesh.act(2, POWER_CUT);
    read(&mut mesh, Some(page.next), 0);
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(id), [Outcome::Overdue, Outcome::Delivered]);
}

#[test]
fn an_old_disk_does_not_take_a_task_that_was_passed_as_skipped_for_delivered() {
    let (mut mesh, tasks) = two_tasks();
    read(&mut mesh, None, 10);
    mesh.run_for(1.0);
    mesh.act(2, [Action::Snapshot(0)]);
    mesh.cut(1, 2);
    mesh.run_for(60.0);
    let again = read(&mut mesh, None, 10);
    assert_eq!(again.items.iter().map(|(entry, _)| entry.clone()).collect::<Vec<_>>(), tasks.map(Entry::Skipped));
    let after = read(&mut mesh, Some(again.next), 0).next;
    mesh.act(2, [Action::Kill, Action::Restore(0), Action::Start]);
    let asked_for_a_record = read(&mut mesh, Some(after), 0).next;
    read(&mut mesh, Some(asked_for_a_record), 0);
    mesh.meet(1, 2, 90.0);
    assert_eq!(tasks.map(|id| mesh.outcomes(id)), [(); 2].map(|()| vec![Outcome::Overdue, Outcome::InDoubt]));
}

#[test]
fn an_acknowledgement_that_was_answered_outlives_a_power_cut() {
    let (mut mesh, tasks) = two_tasks();
    let first = read(&mut mesh, None, 1);
    read(&mut mesh, Some(first.next), 0);
    mesh.act(2, POWER_CUT);
    let left = read(&mut mesh, None, 10).items;
    assert!(matches!(&left[..], [(Entry::Message(task), _)] if task.id == tasks[1]), "{left:?}");
}

#[test]
fn a_task_whose_reply_a_crash_cut_off_never_starts_late() {
    for (off_s, outcomes) in [
        (5.0, &[Outcome::Delivered][..]),
        (40.0, &[Outcome::Overdue, Outcome::InDoubt]),
        (HOUR_S, &[Outcome::Overdue, Outcome::InDoubt]),
    ] {
        let (mut mesh, tasks) = two_tasks();
        read(&mut mesh, None, 1);
        mesh.act(2, [Action::Kill, Action::LoseUnsynced]);
        mesh.run_for(off_s);
        mesh.act(2, [Action::Start, Action::StartApplication]);
        mesh.run_for(120.0);
        let is_late = off_s > 20.0;
        assert_eq!((mesh.was_skipped(tasks[0]), mesh.outcomes(tasks[0])), (is_late, outcomes.to_vec()));
        assert_eq!(mesh.outcomes(tasks[1]).last(), Some(if is_late { &Outcome::Expired } else { &Outcome::Delivered }));
    }
}

#[test]
fn a_reading_whose_reply_a_crash_cut_off_is_given_again_only_within_its_lifetime() {
    for off_s in [5.0, 40.0, DAY_S] {
        let mut mesh = pair();
        mesh.connect(1, 2);
        mesh.act(2, [Action::StopApplication]);
        let id = mesh.reading(1, 2, 30.0);
        mesh.run_for(10.0);
        assert_eq!(read(&mut mesh, None, 1).items.len(), 1);
        mesh.act(2, [Action::Kill, Action::LoseUnsynced]);
        mesh.run_for(off_s);
        mesh.act(2, [Action::Start, Action::StartApplication]);
        mesh.run_for(120.0);
        let expected = match off_s < 20.0 {
            true => (vec![id], vec![Outcome::Delivered]),
            false => (vec![], vec![Outcome::Overdue, Outcome::InDoubt]),
        };
        assert_eq!((mesh.delivered(2), mesh.outcomes(id)), expected);
    }
}

#[test]
fn a_task_that_was_served_is_not_reported_expired_after_a_month_apart() {
    let (mut mesh, tasks) = two_tasks();
    read(&mut mesh, None, 1);
    mesh.cut(1, 2);
    mesh.run_for(60.0);
    mesh.act(2, [Action::StartApplication]);
    mesh.run_for(HOUR_S);
    final_reports::sleep_for_days(&mut mesh, 32.0);
    mesh.meet(1, 2, 90.0);
    assert_eq!(mesh.outcomes(tasks[0]), [Outcome::Overdue, Outcome::InDoubt]);
}

#[test]
fn a_replaced_device_that_is_read_once_in_each_start_passes_a_missing_task_from_after_its_loss() {
    let mut mesh = unpacked_pair();
    mesh.act(2, WIPE);
    mesh.run_for(20.0);
    mesh.act(2, [Action::StopApplication]);
    let before = mesh.disk(1).data_bytes();
    let missing = mesh.send(1, 2, Class::Task, &[0; 2000], 30.0).unwrap();
    mesh.disk(1).scramble_at(before + 1000, 16);
    let next = mesh.task(1, 2, DAY_S);
    mesh.meet(1, 2, 10.0);
    assert!(mesh.holds(2, next) && !mesh.holds(2, missing));
    mesh.act(1, WIPE);
    mesh.act(2, POWER_CUT);
    mesh.connect(1, 2);
    read(&mut mesh, None, 0);
    mesh.run_for(120.0);
    let page = read(&mut mesh, None, 10).items;
    let is_passed = matches!(&page[..], [(Entry::Skipped(one), _), (Entry::Message(task), _)] if (*one, task.id) == (missing, next));
    assert!(is_passed, "{page:?}");
}

#[test]
fn a_receipt_for_what_was_in_hand_through_a_restart_settles_overdue_at_once() {
    for class in [Class::Task, Class::Reading] {
        let mut mesh = pair();
        mesh.connect(1, 2);
        mesh.act(2, [Action::StopApplication]);
        let id = mesh.send(1, 2, class, &READING, 5.0).unwrap();
        let page = read(&mut mesh, None, 1);
        mesh.run_for(700.0);
        mesh.act(2, POWER_CUT);
        mesh.run_for(10.0);
        read(&mut mesh, Some(page.next), 0);
        mesh.run_for(30.0);
        assert_eq!(mesh.outcomes(id), [Outcome::Overdue, Outcome::Delivered], "{class}");
    }
}

#[test]
fn a_late_task_expires_if_the_only_reader_that_was_served_it_in_this_start_disclaims_it() {
    let another_reads = |mesh: &mut Harness| {
        for name in ["another", ""] {
            let read = Read { from: None, max_entries: 10, wait: Duration::ZERO };
            mesh.call(2, Request::ReadInboxAs(Reader { name: name.into(), claim: Claim::TakeOver }, read));
        }
    };
    let cases: [(fn(&mut Harness), _); 3] =
        [(MEANWHILE[1], Outcome::Expired), (MEANWHILE[3], Outcome::InDoubt), (another_reads, Outcome::InDoubt)];
    for (meanwhile, end) in cases {
        let (mut mesh, tasks) = two_tasks();
        read(&mut mesh, None, 10);
        // It is alive, so this says nothing of what may yet become of it.
        mesh.call(2, Request::Disclaim(Reader::default(), vec![tasks[1]]));
        meanwhile(&mut mesh);
        mesh.run_for(60.0);
        let page = read(&mut mesh, None, 10);
        mesh.call(2, Request::Disclaim(Reader::default(), vec![tasks[0]]));
        read(&mut mesh, Some(page.next), 0);
        mesh.run_for(120.0);
        let expected = [end, Outcome::InDoubt].map(|end| vec![Outcome::Overdue, end]);
        assert_eq!(tasks.map(|task| mesh.outcomes(task)), expected);
    }
}

#[test]
fn a_withheld_task_beside_an_entry_that_was_acknowledged_by_id_is_not_moved_for_ever() {
    let (mut mesh, _) = two_tasks();
    let reading = mesh.reading(1, 2, DAY_S);
    mesh.run_for(5.0);
    let mut from = Some(read(&mut mesh, None, 0).next);
    assert_eq!(read(&mut mesh, from, 10).items.len(), 3);
    mesh.call(2, Request::AcknowledgeAhead(Reader::default(), vec![reading]));
    mesh.cut(1, 2);
    mesh.act(2, POWER_CUT);
    let before = mesh.disk(2).stats().writes;
    for _ in 0..3 {
        let page = read(&mut mesh, from, 10);
        assert!(page.items.is_empty(), "{page:?}");
        from = Some(page.next);
    }
    assert!(mesh.disk(2).stats().writes < before + 100);
}

#[test]
fn a_restored_disk_lists_no_task_before_its_first_read() {
    let (mut mesh, tasks) = two_tasks();
    let listed = |mesh: &mut Harness| match mesh.call(2, Request::ListTasksInTurn { max_entries: 10 }) {
        Reply::Tasks(tasks) => tasks.len(),
        other => panic!("{other:?}"),
    };
    let page = read(&mut mesh, None, 10);
    mesh.run_for(1.0);
    assert_eq!(listed(&mut mesh), 2);
    mesh.act(2, [Action::Snapshot(0)]);
    let next = read(&mut mesh, Some(page.next), 0).next;
    mesh.act(2, [Action::Kill, Action::Restore(0), Action::Start]);
    mesh.run_for(10.0);
    assert_eq!((listed(&mut mesh), mesh.outcomes(tasks[0])), (0, vec![Outcome::Delivered]));
    read(&mut mesh, Some(next), 0);
    assert_eq!(listed(&mut mesh), 0);
}

#[test]
fn what_the_owner_has_seen_by_watching_does_not_expire_after_a_crash() {
    let (mut mesh, tasks) = two_tasks();
    let from = read(&mut mesh, None, 0).next;
    let watch = embermesh_api::Watch { from: None, max_entries: 10, wait: Duration::ZERO };
    let Reply::InboxView(view) = mesh.call(2, Request::WatchInbox(watch)) else { panic!() };
    assert_eq!(view.items.len(), 2);
    mesh.run_for(1.0);
    let seen = Read { from: from.having_seen(view.next), max_entries: 0, wait: Duration::ZERO };
    assert!(matches!(mesh.call(2, Request::ReadInbox(seen)), Reply::Inbox(_)));
    mesh.act(2, POWER_CUT);
    mesh.run_for(60.0);
    mesh.act(2, [Action::StartApplication]);
    mesh.run_for(60.0);
    assert_eq!(tasks.map(|task| mesh.outcomes(task).pop()), [(); 2].map(|()| Some(Outcome::InDoubt)));
}
