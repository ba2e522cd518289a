//! A position shows a lost disk only when one was lost, and acknowledges only in its own log.

use embermesh_api::Read;

use super::*;

fn reports(mesh: &mut Harness, node: u32, from: Option<Position>) -> Reply {
    mesh.call(node, Request::ReadReports(Read { from, max_entries: 10, wait: Duration::ZERO }))
}

fn waiting_read(mesh: &mut Harness, from: Option<Position>) -> embermesh_api::RequestId {
    let read = Read { from, max_entries: 10, wait: Duration::from_secs(30) };
    mesh.mesh().request(NodeId(1), Request::ReadInbox(read)).unwrap()
}

/// Restarts node 1 so often, with a read in each start.
fn restart(mesh: &mut Harness, times: usize, mut position: Position) -> Position {
    for _ in 0..times {
        mesh.act(1, POWER_CUT);
        position = read_as(mesh, "", Claim::Own, Some(position)).unwrap().next;
    }
    position
}

#[test]
fn a_position_from_the_other_log_or_another_node_is_refused() {
    let mut mesh = unread_post();
    mesh.act(2, [Action::StopApplication]);
    let inbox = read_as(&mut mesh, "", Claim::Own, None).unwrap().next;
    let [Reply::Reports(own), Reply::Reports(others)] = [1, 2].map(|node| reports(&mut mesh, node, None)) else {
        panic!()
    };
    assert_eq!(read_as(&mut mesh, "", Claim::Own, Some(own.next)).err(), Some(Refusal::WrongPosition));
    for position in [inbox, others.next] {
        assert!(matches!(reports(&mut mesh, 1, Some(position)), Reply::Refused(Refusal::WrongPosition)));
    }
}

#[test]
fn a_position_from_any_number_of_restarts_ago_shows_no_lost_disk() {
    for (before, after) in [(0, 30), (1, 30), (2, 24), (5, 100), (40, 25)] {
        let mut mesh = unread_post();
        let first = read_as(&mut mesh, "", Claim::Own, None).unwrap().next;
        let old = restart(&mut mesh, before, first);
        restart(&mut mesh, after, old);
        let id = mesh.reading(2, 1, DAY_S);
        mesh.run_for(30.0);
        let page = read_as(&mut mesh, "recv", Claim::TakeOver, Some(old)).unwrap();
        assert!(matches!(&page.items[..], [(Entry::Message(one), _)] if one.id == id), "{before} {after}");
        assert!(!page.continuity.has_lost_a_disk);
    }
}

#[test]
fn a_position_from_after_the_copy_of_a_disk_shows_it_to_be_old_however_many_starts_it_has_seen() {
    for later_starts in [1, 2, 20, 22, 23, 60] {
        let mut mesh = unread_post();
        let first = read_as(&mut mesh, "", Claim::Own, None).unwrap().next;
        let copied = restart(&mut mesh, 40, first);
        mesh.act(1, [Action::Snapshot(0)]);
        let latest = restart(&mut mesh, later_starts, copied);
        mesh.act(1, [Action::Kill, Action::Restore(0), Action::Start]);
        assert!(read_as(&mut mesh, "", Claim::Own, Some(latest)).unwrap().continuity.has_lost_a_disk, "{later_starts}");
    }
}

#[test]
fn a_take_over_that_was_answered_outlives_a_power_cut() {
    let slow_disk = Options { commit_time: Duration::from_millis(500), ..Options::default() };
    let mut mesh = Harness::of(Harness::workload(&[Role::Post, Role::Sensor]), slow_disk);
    mesh.act(1, [Action::StopApplication]);
    let next = read_as(&mut mesh, "first", Claim::Own, None).unwrap().next;
    mesh.run_for(5.0);
    let asked_s = mesh.mesh().now_s();
    read_as(&mut mesh, "second", Claim::TakeOver, Some(next)).unwrap();
    // A power cut may spare a write that is not synced, so only the time shows that it waited.
    assert!(mesh.mesh().now_s() >= asked_s + 0.25);
    mesh.act(1, POWER_CUT);
    assert_eq!(mesh.status(1).inbox_owner.as_deref(), Some("second"));
}

#[test]
fn a_nameless_first_read_that_waits_or_is_given_entries_replaces_a_stand_in() {
    for waits in [true, false] {
        let mut mesh = unread_post();
        read_as(&mut mesh, "recv", Claim::StandIn, None).unwrap();
        if waits {
            waiting_read(&mut mesh, None);
        } else {
            mesh.reading(2, 1, DAY_S);
            mesh.run_for(30.0);
            assert_eq!(read_as(&mut mesh, "", Claim::Own, None).unwrap().items.len(), 1);
        }
        assert_eq!(read_as(&mut mesh, "recv", Claim::StandIn, None).err(), owned_by(""));
    }
}

#[test]
fn a_read_that_another_ends_is_told_the_true_uptime() {
    let mut mesh = unread_post();
    let next = read_as(&mut mesh, "", Claim::Own, None).unwrap().next;
    mesh.run_for(60.0);
    let displaced = waiting_read(&mut mesh, Some(next));
    read_as(&mut mesh, "", Claim::Own, Some(next)).unwrap();
    mesh.run_for(1.0);
    let Some(Some(Reply::Inbox(page))) = mesh.mesh().take_reply(displaced) else { panic!() };
    assert!(page.continuity.follows_on && page.continuity.uptime >= Duration::from_secs(60));
}

#[test]
fn a_question_waits_for_the_record_that_the_first_page_asks_for() {
    let mut mesh = unread_post();
    let id = mesh.reading(2, 1, 100.0);
    mesh.run_for(30.0);
    let (page, mut record) = (read_as(&mut mesh, "", Claim::Own, None).unwrap(), embermesh_api::Record::default());
    record.note(&page.items[0].0);
    mesh.cut(1, 2);
    mesh.run_for(200.0);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    assert!(read_as(&mut mesh, "", Claim::Own, Some(page.next)).unwrap().continuity.wants_record);
    mesh.run_for(5.0);
    mesh.call(1, Request::PresentRecord(Box::new(record)));
    mesh.run_for(30.0);
    assert_eq!(mesh.outcomes(id), [Outcome::Overdue, Outcome::Delivered]);
}

#[test]
fn a_cancellation_does_not_wait_for_a_record_on_a_device_that_lost_a_disk_long_ago() {
    let mut mesh = Harness::new(&[embermesh_bundle::Role::Sensor, embermesh_bundle::Role::Post]);
    mesh.act(1, WIPE);
    mesh.connect(1, 2);
    mesh.run_for(300.0);
    mesh.act(1, [Action::StopApplication]);
    mesh.act(1, POWER_CUT);
    let id = mesh.task(2, 1, 3600.0);
    mesh.run_for(30.0);
    mesh.call(2, Request::Cancel(id));
    mesh.run_for(30.0);
    let (mut from, mut served) = (None, Vec::new());
    for _ in 0..4 {
        let page = read_as(&mut mesh, "", Claim::TakeOver, from).unwrap();
        from = Some(page.next);
        served.extend(page.items.into_iter().map(|(entry, _)| entry));
        mesh.run_for(5.0);
    }
    assert_eq!(served, [Entry::Skipped(id)]);
}

#[test]
fn what_was_acknowledged_by_id_does_not_come_again_after_a_restore() {
    for (is_copied_first, is_presented) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut mesh = unread_post();
        let old = Some(read_as(&mut mesh, "", Claim::Own, None).unwrap().next);
        let ids = [(); 2].map(|()| accepted(mesh.call(2, submit(envelope(1, Class::Reading, None)))));
        mesh.run_for(20.0);
        mesh.act(1, [Action::Snapshot(0)]);
        assert_eq!(read_as(&mut mesh, "", Claim::Own, old).unwrap().items.len(), 2);
        assert!(matches!(mesh.call(1, Request::AcknowledgeAhead(Reader::default(), vec![ids[1]])), Reply::Done));
        mesh.act(1, [Action::Snapshot(0)].into_iter().filter(|_| !is_copied_first));
        let renew = |mesh: &mut Harness, from| {
            let read = Read { from, max_entries: 0, wait: Duration::ZERO };
            let Reply::Inbox(page) = mesh.call(1, Request::ReadInbox(read)) else { panic!() };
            mesh.run_for(20.0);
            Some(page.next)
        };
        // Its source hears nothing while the application may have only the position from before the call.
        let new = renew(&mut mesh, old);
        assert!(mesh.outcomes(ids[1]).is_empty() && mesh.holds(2, ids[1]));
        if is_presented {
            renew(&mut mesh, new);
            assert_eq!(mesh.outcomes(ids[1]), [Outcome::Delivered]);
        }
        mesh.act(1, [Action::Kill, Action::Restore(0), Action::Start]);
        mesh.run_for(20.0);
        for _ in 0..3 {
            let page = read_as(&mut mesh, "", Claim::Own, new).unwrap();
            let is_it = |(entry, _): &(Entry, _)| matches!(entry, Entry::Message(one) if one.id == ids[1]);
            assert!(!page.items.iter().any(is_it), "it comes again");
            mesh.run_for(20.0);
        }
        assert_eq!(mesh.outcomes(ids[1]).contains(&Outcome::Delivered), is_presented || !is_copied_first);
    }
}
