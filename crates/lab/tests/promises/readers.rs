//! A log has one owner. Watchers see everything or are told what they missed, and change nothing.

mod ahead;
mod bridges;
mod positions;

use embermesh_api::{Claim, Outcome, Page, Position, Read, Reader, Sighting, Vantage, View, Watch};

use super::*;

fn read_as(mesh: &mut Harness, name: &str, claim: Claim, from: Option<Position>) -> Result<Page<Entry>, Refusal> {
    let mut read_from = |from, claim| {
        let read = Read { from, max_entries: 1000, wait: Duration::ZERO };
        match mesh.call(1, Request::ReadInboxAs(Reader { name: name.into(), claim }, read)) {
            Reply::Inbox(page) => Ok(page),
            Reply::Refused(refusal) => Err(refusal),
            other => panic!("{other:?}"),
        }
    };
    let page = read_from(from, claim)?;
    if from.is_some() && is_prelude(from, 1000, &page) { read_from(Some(page.next), claim) } else { Ok(page) }
}

fn look(from: Option<Vantage>) -> Watch {
    Watch { from, max_entries: 10_000, wait: Duration::ZERO }
}

fn watch(mesh: &mut Harness, from: Option<Vantage>) -> View<Sighting> {
    let Reply::InboxView(view) = mesh.call(1, Request::WatchInbox(look(from))) else { panic!() };
    view
}

fn seen(view: &View<Sighting>) -> Vec<MessageId> {
    let id = |(one, _): &(Sighting, _)| match &one.entry {
        Entry::Message(delivery) if delivery.body.as_deref() == Some(&READING) => delivery.id,
        other => panic!("{other:?}"),
    };
    view.items.iter().map(id).collect()
}

fn owned_by(name: &str) -> Option<Refusal> {
    Some(Refusal::NotOwner { owner: name.into() })
}

/// Post 1, whose inbox nobody has read, in reach of sensor 2.
fn unread_post() -> Harness {
    let mut mesh = pair();
    mesh.act(1, [Action::StopApplication]);
    mesh.connect(1, 2);
    mesh
}

#[test]
fn a_second_reader_is_refused_through_restarts_until_it_takes_over() {
    let mut mesh = unread_post();
    read_as(&mut mesh, "first", Claim::Own, None).unwrap();
    let id = mesh.reading(2, 1, DAY_S);
    mesh.run_for(10.0);
    let unacknowledged = read_as(&mut mesh, "first", Claim::Own, None).unwrap().next;
    mesh.act(1, POWER_CUT);
    for (name, claim) in [("second", Claim::Own), ("", Claim::Own), ("recv", Claim::StandIn)] {
        assert_eq!(read_as(&mut mesh, name, claim, Some(unacknowledged)).err(), owned_by("first"));
    }

    let page = read_as(&mut mesh, "second", Claim::TakeOver, None).unwrap();
    assert_eq!(page.items.len(), 1);
    assert_eq!(read_as(&mut mesh, "first", Claim::Own, Some(unacknowledged)).err(), owned_by("second"));
    mesh.run_for(30.0);
    assert_eq!(mesh.outcomes(id), []);
    read_as(&mut mesh, "second", Claim::Own, Some(page.next)).unwrap();
    mesh.run_for(30.0);
    assert_eq!(mesh.outcomes(id), [Outcome::Delivered]);

    mesh.call(1, Request::Resign("first".into()));
    assert_eq!(mesh.status(1).inbox_owner.as_deref(), Some("second"));
    mesh.call(1, Request::Resign("second".into()));
    mesh.act(1, POWER_CUT);
    assert!(read_as(&mut mesh, "", Claim::Own, None).is_ok());
}

#[test]
fn a_stand_in_gives_way_to_an_application_but_not_to_a_look_or_while_it_follows() {
    let mut mesh = unread_post();
    let next = read_as(&mut mesh, "recv", Claim::StandIn, None).unwrap().next;
    assert_eq!(read_as(&mut mesh, "another recv", Claim::StandIn, None).err(), owned_by("recv"));
    read_as(&mut mesh, "", Claim::Own, None).unwrap();

    let follow = Read { from: Some(next), max_entries: 10, wait: Duration::from_secs(30) };
    let reader = Reader { name: "recv".into(), claim: Claim::StandIn };
    let call = mesh.mesh().request(NodeId(1), Request::ReadInboxAs(reader, follow)).unwrap();
    assert_eq!(read_as(&mut mesh, "", Claim::Own, Some(next)).err(), owned_by("recv"));
    mesh.call(1, Request::HangUp(call));
    read_as(&mut mesh, "", Claim::Own, Some(next)).unwrap();
    assert_eq!(read_as(&mut mesh, "recv", Claim::StandIn, None).err(), owned_by(""));
}

#[test]
fn a_watcher_sees_what_the_owner_acknowledged_before_a_power_cut() {
    let mut mesh = unpacked_pair();
    mesh.connect(1, 2);
    let from = watch(&mut mesh, None).next;
    let Reply::ReportsView(reports) = mesh.call(1, Request::WatchReports(look(None))) else { panic!() };
    let (sent, task) = (mesh.readings(2, 1, 50), mesh.task(1, 2, DAY_S));
    let file = mesh.send(2, 1, Class::Bulk, &[9; 70_000], DAY_S).unwrap();
    mesh.run_for(60.0);
    assert_eq!((mesh.delivered(1).len(), mesh.outcomes(task)), (51, vec![Outcome::Delivered]));
    mesh.act(1, POWER_CUT);

    let mut view = watch(&mut mesh, Some(from));
    view.items.retain(|(one, _)| !matches!(&one.entry, Entry::Message(delivery) if delivery.id == file));
    assert_eq!((sorted(seen(&view)), view.missed, view.has_lost_track), (sent, 0, false));
    let body = mesh.call(1, Request::ReadBody { id: file, offset: 0, max_bytes: 100_000 });
    assert!(matches!(body, Reply::Body(bytes) if bytes == [9; 70_000]));
    assert!(watch(&mut mesh, Some(view.next)).items.is_empty());
    let Reply::ReportsView(reports) = mesh.call(1, Request::WatchReports(look(Some(reports.next)))) else { panic!() };
    assert_eq!(reports.items.iter().map(|(report, _)| report.id).collect::<Vec<_>>(), [task]);
    mesh.run_for(60.0);
    assert_eq!((mesh.delivered(1).len(), mesh.holdings(1)), (51, vec![]));
}

#[test]
fn a_watcher_sees_a_stale_task_once_though_it_moves_behind_a_reading() {
    let mut mesh = Harness::new(&[Role::Post, Role::Post]);
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    mesh.act(1, [Action::StopApplication]);
    let from = watch(&mut mesh, None).next;
    let task = mesh.send(2, 1, Class::Task, &READING, HOUR_S).unwrap();
    mesh.run_for(10.0);
    let view = watch(&mut mesh, Some(from));
    assert_eq!(seen(&view), [task]);
    [1, 2].into_iter().for_each(|node| mesh.act(node, [Action::Kill]));
    mesh.run_for(2.0 * HOUR_S);
    mesh.act(1, [Action::Start, Action::StartApplication]);
    mesh.act(2, [Action::SetClock { offset_s: 10.0 }, Action::Start]);
    let reading = mesh.send(2, 1, Class::Reading, &READING, HOUR_S).unwrap();
    let from = watch(&mut mesh, Some(view.next)).next;
    mesh.run_for(30.0);
    assert_eq!(mesh.delivered(1), [reading]);
    assert_eq!(seen(&watch(&mut mesh, Some(from))), [reading]);
}

#[test]
fn a_watcher_that_falls_behind_takes_no_room_from_the_owner_and_is_told_what_it_missed() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor], &[1]);
    mesh.connect(1, 2);
    let from = watch(&mut mesh, None).next;
    let sent = mesh.readings(2, 1, 2000);
    mesh.run_for(120.0);
    assert_eq!(mesh.received(1), sent);
    let view = watch(&mut mesh, Some(from));
    assert!(view.missed > 0 && !view.items.is_empty());
    assert_eq!(seen(&view), mesh.delivered(1)[view.missed as usize..]);

    let mut unwatched = with_small_stores(&[Role::Post, Role::Sensor], &[1]);
    let accepted = [&mut mesh, &mut unwatched].map(|mesh| mesh.fill(1, 3).0.len());
    assert!(accepted[0] + 3 >= accepted[1], "{accepted:?}");
}

#[test]
fn what_is_acknowledged_by_id_does_not_fill_the_store_for_a_watcher() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor], &[1]);
    mesh.act(1, [Action::StopApplication]);
    mesh.connect(1, 2);
    let from = watch(&mut mesh, None).next;
    let mut position = read_as(&mut mesh, "", Claim::default(), None).unwrap().next;
    let head = mesh.reading(2, 1, DAY_S);
    mesh.run_for(10.0);
    let (sent, mut had) = (mesh.readings(2, 1, 2000), Vec::new());
    for _ in 0..120 {
        mesh.run_for(1.0);
        let page = read_as(&mut mesh, "", Claim::default(), Some(position)).unwrap();
        let id = |(entry, _): &(Entry, _)| if let Entry::Message(one) = entry { one.id } else { panic!("{entry:?}") };
        let others: Vec<_> = page.items.iter().map(id).filter(|&id| id != head).collect();
        had.extend(&others);
        mesh.call(1, Request::AcknowledgeAhead(Reader::default(), others));
        let Reply::Inbox(page) =
            mesh.call(1, Request::ReadInbox(Read { from: Some(position), max_entries: 0, wait: Duration::ZERO }))
        else {
            panic!()
        };
        position = page.next;
    }
    assert_eq!(had.iter().collect::<std::collections::BTreeSet<&MessageId>>(), sent.iter().collect());
    let view = watch(&mut mesh, Some(from));
    assert_eq!(view.missed as usize + seen(&view).len(), 1 + sent.len());
}

/// The calls take room, and so does the read that frees it.
#[test]
fn calls_by_id_leave_a_full_store_the_room_to_read_on() {
    for (gap, are_skipped) in [3, 4, 5, 7, 1000].into_iter().flat_map(|gap| [(gap, false), (gap, true)]) {
        let mut mesh = with_small_stores(&[Role::Post, Role::Sensor, Role::Sensor], &[1]);
        mesh.act(1, [Action::StopApplication]);
        let mut position = read_as(&mut mesh, "", Claim::default(), None).unwrap().next;
        let sent = [2, 3].map(|sensor| mesh.readings(sensor, 1, 3000)).concat();
        [2, 3].into_iter().for_each(|sensor| mesh.connect(1, sensor));
        mesh.run_for(300.0);
        let call = if are_skipped { Request::AcknowledgeSkipped } else { Request::AcknowledgeAhead };
        let named = sent.iter().filter(|id| id.seq % gap != 0);
        let replies: Vec<_> = named.map(|&id| mesh.call(1, call(Reader::default(), vec![id]))).collect();
        assert!(replies.iter().any(|reply| matches!(reply, Reply::Refused(_))), "the calls do not fill the store");
        for max_entries in [0].into_iter().chain([500; 300]) {
            let read = Read { from: Some(position), max_entries, wait: Duration::ZERO };
            let Reply::Inbox(page) = mesh.call(1, Request::ReadInbox(read)) else { panic!("{gap} {are_skipped}") };
            position = page.next;
            mesh.run_for(2.0);
        }
        assert!(sent.iter().all(|&id| !mesh.outcomes(id).is_empty()), "{gap} {are_skipped}");
        assert!(are_skipped || sent.iter().all(|&id| mesh.outcomes(id) == [Outcome::Delivered]), "{gap}");
    }
}

#[test]
fn the_entries_of_what_is_acknowledged_by_id_do_not_fill_the_store() {
    let mut mesh = with_small_stores(&[Role::Post, Role::Sensor], &[1]);
    mesh.act(1, [Action::StopApplication]);
    mesh.connect(1, 2);
    let from = watch(&mut mesh, None).next;
    let mut position = read_as(&mut mesh, "", Claim::default(), None).unwrap().next;
    let head = mesh.send(2, 1, Class::Bulk, &READING, DAY_S).unwrap();
    mesh.run_for(20.0);
    let seen_or_missed_across_a_power_cut = |mesh: &mut Harness, position| {
        [false, true].map(|restarts| {
            mesh.act(1, POWER_CUT.into_iter().filter(|_| restarts));
            read_as(mesh, "", Claim::default(), Some(position)).unwrap();
            let view = watch(mesh, Some(from));
            view.missed as usize + seen(&view).len()
        })
    };
    for count in 1..=6000 {
        let reading = mesh.reading(2, 1, DAY_S);
        mesh.run_for(if count == 3001 { 60.0 } else { 2.0 });
        let page = read_as(&mut mesh, "", Claim::default(), Some(position)).unwrap();
        let id = |(entry, _): &(Entry, _)| if let Entry::Message(one) = entry { one.id } else { panic!("{entry:?}") };
        assert_eq!(Vec::from_iter(page.items.iter().map(id)), [head, reading], "{count}");
        assert!(matches!(mesh.call(1, Request::AcknowledgeAhead(Reader::default(), vec![reading])), Reply::Done));
        let renewal = Read { from: Some(position), max_entries: 0, wait: Duration::ZERO };
        let Reply::Inbox(page) = mesh.call(1, Request::ReadInbox(renewal)) else { panic!() };
        position = page.next;
        if count == 3000 {
            assert_eq!(seen_or_missed_across_a_power_cut(&mut mesh, position), [1 + count; 2]);
        }
    }
    for _ in 0..3 {
        position = read_as(&mut mesh, "", Claim::default(), Some(position)).unwrap().next;
    }
    mesh.run_for(30.0);
    assert_eq!((mesh.status(1).inbox_unread, mesh.outcomes(head)), (0, vec![Outcome::Delivered]));
    assert_eq!(seen_or_missed_across_a_power_cut(&mut mesh, position), [6001; 2]);
}

#[test]
fn a_watcher_needs_no_owner_and_delivers_nothing() {
    let mut mesh = unread_post();
    let sent = mesh.readings(2, 1, 5);
    let brief = mesh.reading(2, 1, 100.0);
    mesh.run_for(10.0);
    assert_eq!(seen(&watch(&mut mesh, None)), [&sent[..], &[brief]].concat());
    mesh.act(1, POWER_CUT);
    mesh.run_for(600.0);
    assert_eq!((mesh.outcomes(sent[0]), mesh.status(1).inbox_owner), (vec![], None));
    assert!(!mesh.holds(1, brief));

    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(600.0);
    assert_eq!(mesh.received(1), sent);
    assert_eq!(mesh.outcomes(brief), [Outcome::Overdue, Outcome::Expired]);
}

#[test]
fn a_watcher_on_a_replacement_post_is_told_of_the_loss_and_sees_what_is_in_doubt() {
    let mut mesh = pair();
    let from = watch(&mut mesh, None).next;
    let old = mesh.readings(2, 1, 3);
    mesh.run_for(60.0);
    mesh.act(1, [Action::StopApplication]);
    mesh.act(1, WIPE);
    let view = watch(&mut mesh, Some(from));
    assert!(view.has_lost_track);
    mesh.connect(1, 2);
    mesh.run_for(60.0);
    let new = mesh.reading(2, 1, DAY_S);
    mesh.run_for(30.0);
    let view = watch(&mut mesh, Some(view.next));
    assert_eq!(seen(&view), [&old[..], &[new]].concat());
    assert_eq!(view.items.iter().map(|(one, _)| one.in_doubt).collect::<Vec<_>>(), [true, true, true, false]);
    assert!(watch(&mut mesh, Some(view.next)).items.is_empty());

    // The application comes back with a position from the lost disk.
    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(30.0);
    assert_eq!((mesh.delivered(1), mesh.in_doubt(1)), (vec![new], old));
}

#[test]
fn a_watcher_sees_a_task_once_though_the_one_before_it_goes_stale_in_the_inbox() {
    for looks_early in [true, false] {
        let mut mesh = Harness::new(&[Role::Sensor, Role::Post, Role::Sensor]);
        mesh.meet(1, 3, 20.0);
        let start = watch(&mut mesh, None).next;
        // Its owner's first read has opened the inbox, and it reads no more.
        mesh.act(1, [Action::StopApplication]);
        let tasks = [600.0, DAY_S].map(|lifetime_s| mesh.send(2, 1, Class::Task, &READING, lifetime_s).unwrap());
        mesh.meet(1, 2, 20.0);
        let early = watch(&mut mesh, Some(start));
        assert_eq!(seen(&early), tasks);
        [1, 3].into_iter().for_each(|node| mesh.act(node, [Action::Kill]));
        mesh.run_for(HOUR_S);
        [1, 3].into_iter().for_each(|node| mesh.act(node, [Action::Start]));
        mesh.act(1, [Action::StartApplication]);
        // Only wall clocks say that the first is over, so it is withheld until its lifetime has been run out.
        mesh.meet(1, 3, 660.0);
        assert_eq!(mesh.delivered(1), [tasks[1]]);
        let late = watch(&mut mesh, Some(if looks_early { early.next } else { start }));
        let shown = late.items.iter().filter(|(one, _)| matches!(&one.entry, Entry::Message(it) if it.id == tasks[1]));
        assert_eq!(shown.count(), usize::from(!looks_early));
        assert!(late.items.iter().any(|(one, _)| one.entry == Entry::Skipped(tasks[0])));
    }
}

#[test]
fn an_age_counts_the_time_that_a_carrier_was_off_among_strangers() {
    use embermesh_bundle::Role::{Post, Sensor, Truck};
    let mut mesh = Harness::new(&[Post, Sensor, Truck]);
    mesh.act(1, [Action::StopApplication]);
    let id = mesh.reading(2, 1, DAY_S);
    mesh.meet(2, 3, 60.0);
    mesh.act(3, [Action::Kill]);
    mesh.run_for(HOUR_S);
    mesh.act(3, [Action::Start]);
    mesh.meet(1, 3, 60.0);
    let page = read_as(&mut mesh, "", Claim::Own, None).unwrap();
    let [(Entry::Message(reading), _)] = &page.items[..] else { panic!("{page:?}") };
    assert_eq!(reading.id, id);
    assert!((HOUR_S + 119.0..HOUR_S + 130.0).contains(&reading.age.as_secs_f64()), "{:?}", reading.age);
}

#[test]
fn a_watcher_is_not_shown_an_age_within_the_lifetime_of_what_may_be_too_old() {
    use embermesh_bundle::Role::{Post, Sensor, Truck};
    let mut mesh = Harness::new(&[Post, Sensor, Truck]);
    mesh.act(1, [Action::StopApplication]);
    mesh.reading(2, 1, HOUR_S + 300.0);
    mesh.meet(2, 3, 60.0);
    mesh.act(3, [Action::Kill]);
    mesh.run_for(HOUR_S);
    mesh.act(3, [Action::Start]);
    mesh.meet(1, 3, 60.0);
    assert_eq!(read_as(&mut mesh, "", Claim::Own, None).unwrap().items.len(), 1);
    mesh.run_for(300.0);
    let view = watch(&mut mesh, None);
    let [(Sighting { entry: Entry::Message(reading), .. }, _)] = &view.items[..] else { panic!("{view:?}") };
    assert!(reading.age >= reading.lifetime, "{:?}", reading.age);
}

#[test]
fn a_message_that_outlived_its_lifetime_while_the_post_was_off_is_shown_at_its_whole_age() {
    use embermesh_bundle::Role::{Post, Sensor};
    let mut mesh = Harness::new(&[Post, Sensor]);
    mesh.act(1, [Action::StopApplication]);
    mesh.reading(2, 1, 100.0);
    mesh.meet(1, 2, 60.0);
    assert_eq!(read_as(&mut mesh, "", Claim::Own, None).unwrap().items.len(), 1);
    mesh.act(1, [Action::Kill]);
    mesh.run_for(HOUR_S);
    mesh.act(1, [Action::Start]);
    mesh.run_for(10.0);
    let view = watch(&mut mesh, Some(Vantage { epoch: embermesh_bundle::Epoch::new(0), index: u64::MAX, doubts: 0 }));
    let [(Sighting { entry: Entry::Message(reading), .. }, _)] = &view.items[..] else { panic!("{view:?}") };
    assert!((HOUR_S + 69.0..HOUR_S + 80.0).contains(&reading.age.as_secs_f64()), "{:?}", reading.age);
}
