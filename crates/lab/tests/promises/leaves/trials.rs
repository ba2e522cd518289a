//! What a leaf meets over a season: many posts, long outages, revocations, repeats and decay.

use embermesh_api::Booking;
use embermesh_leaf::Event;
use embermesh_leaf::sim::SimFlash;
use embermesh_trust::Revocations;

use super::*;

const MONTH: Duration = Duration::from_secs(30 * 86_400);

/// So many posts that hear the first, and then a leaf that does too.
fn star(posts: u32, flash_bytes: u64) -> (Harness, u32) {
    let workload = field(&vec![Post; posts as usize], 1, flash_bytes, 0.0);
    let (mut mesh, leaf) = (Harness::packing(workload, Options::default()), posts + 1);
    mesh.mesh().act(NodeId(leaf), Action::StartApplication).unwrap();
    (2..=leaf).for_each(|node| mesh.connect(1, node));
    mesh.run_for(60.0);
    (mesh, leaf)
}

fn ran(mesh: &mut Harness, leaf: u32) -> Vec<MessageId> {
    let task = |event: &Event| if let Event::Task { id, .. } = event { Some(*id) } else { None };
    mesh.mesh().events_of_leaf(NodeId(leaf)).iter().filter_map(task).collect()
}

fn reported(mesh: &mut Harness, leaf: u32, wanted: Outcome) -> Vec<MessageId> {
    let mut ids = Vec::new();
    for event in mesh.mesh().events_of_leaf(NodeId(leaf)) {
        if let Event::Report { first, count, ref outcome } = *event {
            ids.extend(
                (first.seq..first.seq + count).filter(|_| *outcome == wanted).map(|seq| MessageId { seq, ..first }),
            );
        }
    }
    ids.sort_unstable();
    ids.dedup();
    ids
}

fn reading(mesh: &mut Harness, leaf: u32, post: u32, lifetime: Duration) -> MessageId {
    let mut sent = None;
    let send = |it: &mut embermesh_leaf::Leaf<_>, now| {
        sent = Some(it.send_reading(now, Some(NodeId(post)), lifetime, b"41 C"))
    };
    mesh.mesh().with_leaf(NodeId(leaf), send).unwrap();
    sent.unwrap().unwrap()
}

fn order(mesh: &mut Harness, post: u32, leaf: u32, key: &str) -> MessageId {
    let group = Group { key: Some(key.into()), is_errand: true, ..Group::new([NodeId(leaf)], Class::Task, MONTH) };
    let Reply::Submitted(mut tasks) = mesh.call(post, Request::SubmitGroup { group, body: b"open".into() }) else {
        panic!()
    };
    tasks.remove(0).unwrap().id
}

fn publish(mesh: &mut Harness, ruling: Ruling) {
    let decree = mesh.mesh().fleet().decree(ruling);
    mesh.call(1, Request::Publish(Box::new(decree)));
}

fn flash(mesh: &mut Harness, leaf: u32, work: impl FnOnce(&mut SimFlash)) {
    mesh.mesh().with_flash(NodeId(leaf), work).unwrap();
}

#[test]
fn the_flash_of_0_7_0_is_delivered_and_its_keys_bar_repeats() {
    let (mut mesh, leaf) = star(2, 32 << 10);
    mesh.mesh().rotate(NodeId(2)).unwrap();
    // Its first start has the same name as the one that the flash knows.
    mesh.act(1, [Action::Kill, Action::Start]);
    mesh.act(leaf, [Action::Kill]);
    flash(&mut mesh, leaf, |it| it.bytes = std::fs::read("../../fixtures/0.7.0-leaf/store.bin").unwrap());
    mesh.act(leaf, [Action::Start]);
    mesh.run_for(600.0);
    assert_eq!([1, 2].map(|post| mesh.delivered(post).len()), [150, 2]);
    assert_eq!(reported(&mut mesh, leaf, Outcome::Delivered).len(), 152);
    let repeats = [(1, "order-0"), (1, "order-2"), (2, "order-3")].map(|(post, key)| order(&mut mesh, post, leaf, key));
    let new = order(&mut mesh, 1, leaf, "order-5");
    mesh.run_for(600.0);
    assert_eq!(ran(&mut mesh, leaf), [new], "{:?}", repeats.map(|it| mesh.outcomes(it)));
}

#[test]
fn twelve_posts_task_a_leaf_through_their_restarts_and_rotations() {
    let (mut mesh, leaf) = star(13, 64 << 10);
    mesh.cut(1, leaf);
    let mut sent = Vec::new();
    for post in 1..leaf {
        for start in 0..8 {
            sent.push(order(&mut mesh, post, leaf, &format!("order-{start}")));
            mesh.act(post, [Action::Kill, Action::Start]);
            mesh.run_for(5.0);
        }
    }
    mesh.connect(1, leaf);
    mesh.run_for(900.0);
    assert_eq!(sorted(ran(&mut mesh, leaf)), sorted(sent.clone()));
    for node in (1..leaf).map(NodeId) {
        mesh.mesh().rotate(node).unwrap();
        let certificate = mesh.mesh().fleet().certificate(node);
        publish(&mut mesh, Ruling::Announce(certificate));
        publish(&mut mesh, Ruling::Revoke { node, up_to_generation: 0 });
        mesh.run_for(60.0);
    }
    let readings = Vec::from_iter((1..leaf).map(|post| reading(&mut mesh, leaf, post, MONTH)));
    sent.extend((1..leaf).map(|post| order(&mut mesh, post, leaf, "last")));
    mesh.run_for(900.0);
    sent.iter().for_each(|task| assert_eq!(mesh.outcomes(*task), [Outcome::Delivered], "{task}"));
    assert_eq!(reported(&mut mesh, leaf, Outcome::Delivered), sorted(readings));
}

#[test]
fn each_post_is_told_which_of_its_tasks_an_erased_leaf_holds_back() {
    let (mut mesh, leaf) = star(12, 64 << 10);
    mesh.act(leaf, [Action::Kill]);
    let old = Vec::from_iter((1..leaf).map(|post| mesh.send(post, leaf, Class::Task, &[7; 512], DAY_S).unwrap()));
    mesh.run_for(15.0);
    mesh.act(leaf, [Action::Erase, Action::Start]);
    mesh.run_for(600.0);
    old.into_iter().for_each(|task| assert_eq!(mesh.status(task.flow.source.0).blocking_tasks, [task]));
}

#[test]
fn a_repeat_under_the_oldest_of_many_keys_is_skipped() {
    let (mut mesh, leaf) = star(1, 32 << 10);
    let mut sent = Vec::from_iter((0..100).map(|number| order(&mut mesh, 1, leaf, &format!("order-{number}"))));
    mesh.run_for(2.0 * HOUR_S);
    mesh.act(1, WIPE);
    mesh.act(leaf, [Action::Kill, Action::Start]);
    mesh.run_for(120.0);
    [0, 50, 99].into_iter().for_each(|number| _ = order(&mut mesh, 1, leaf, &format!("order-{number}")));
    sent.push(order(&mut mesh, 1, leaf, "new"));
    mesh.run_for(600.0);
    assert_eq!(ran(&mut mesh, leaf), sent);
}

#[test]
fn keys_leave_room_for_readings_and_for_naming_the_task_that_waits() {
    let (mut mesh, leaf) = star(1, 24 << 10);
    let sent = Vec::from_iter((0..400).map(|number| {
        mesh.run_for(20.0);
        order(&mut mesh, 1, leaf, &format!("order-{number}"))
    }));
    mesh.run_for(600.0);
    let count = ran(&mut mesh, leaf).len();
    assert!(count >= 150, "{count}");
    let readings = Vec::from_iter((0..40).map(|_| reading(&mut mesh, leaf, 1, MONTH)));
    mesh.run_for(600.0);
    assert_eq!(mesh.delivered(1), readings);
    assert_eq!(mesh.status(1).blocking_tasks.first(), sent.get(count));
}

/// An open bug: the posts' books lie among the keys in every page that a reading may enter, and never move out.
#[test]
#[should_panic(expected = "it holds almost nothing")]
fn the_books_of_twelve_posts_leave_room_for_readings_in_the_least_flash() {
    let (mut mesh, leaf) = star(12, 24 << 10);
    for start in 0..40 {
        (1..leaf).for_each(|post| _ = order(&mut mesh, post, leaf, &format!("order-{start}")));
        mesh.run_for(120.0);
        let send = |it: &mut embermesh_leaf::Leaf<_>, now| {
            (0..4).for_each(|_| _ = it.send_reading(now, None, MONTH, &[0; 300]).expect("it holds almost nothing"));
        };
        mesh.mesh().with_leaf(NodeId(leaf), send).unwrap();
        mesh.run_for(200.0);
        (1..leaf).for_each(|post| mesh.act(post, [Action::Kill, Action::Start]));
    }
}

/// The post is played as its MQTT bridge does.
#[test]
fn tasks_that_are_booked_again_run_once() {
    fn submission(booking: Option<Booking>) -> Submission {
        Submission { envelope: Envelope { booking, ..envelope(2, Class::Task, None) }, body: b"open".into() }
    }
    fn book(mesh: &mut Harness) -> Booking {
        let Reply::Booked(mut all) = mesh.call(1, Request::Book(vec![submission(None).intent()])) else { panic!() };
        all.remove(0).unwrap()
    }
    fn send(mesh: &mut Harness, first: Booking, booking: Booking) -> MessageId {
        match answer(mesh, &submission(Some(booking.on_errand(first.id()).replaceable(true)))) {
            Err(Refusal::BookingLapsed) => {
                let again = book(mesh);
                send(mesh, first, again)
            }
            accepted => accepted.unwrap().id,
        }
    }
    for loses_its_disk in [false, true] {
        let (mut mesh, leaf) = star(1, 32 << 10);
        let bookings = Vec::from_iter((0..30).map(|_| book(&mut mesh)));
        loses_its_disk.then(|| mesh.act(1, WIPE));
        let mut sent = vec![mesh.task(1, leaf, DAY_S)];
        mesh.run_for(120.0);
        sent.extend(bookings.iter().map(|booking| send(&mut mesh, *booking, *booking)));
        mesh.run_for(600.0);
        assert_eq!(ran(&mut mesh, leaf), sent);
        // A copy of the post's folder has the first still booked.
        let again = book(&mut mesh);
        let repeat = send(&mut mesh, bookings[0], again);
        mesh.run_for(120.0);
        assert_eq!(ran(&mut mesh, leaf), sent, "{repeat}");
    }
}

#[test]
fn tasks_are_reported_however_many_gaps_lie_behind_a_doubt() {
    let (mut mesh, leaf) = star(1, 32 << 10);
    mesh.mesh().act(NodeId(leaf), Action::StopApplication).unwrap();
    let first = mesh.task(1, leaf, DAY_S);
    mesh.run_for(60.0);
    let next_event =
        |mesh: &mut Harness| mesh.mesh().with_leaf(NodeId(leaf), |it, now| _ = it.poll_event(now)).unwrap();
    next_event(&mut mesh);
    mesh.act(leaf, [Action::Kill, Action::Start]);
    (0..2).for_each(|_| next_event(&mut mesh));
    mesh.mesh().act(NodeId(leaf), Action::StartApplication).unwrap();
    mesh.run_for(60.0);
    assert_eq!(mesh.outcomes(first), [Outcome::InDoubt]);
    for _ in 0..150 {
        let cancelled = mesh.task(1, leaf, DAY_S);
        mesh.call(1, Request::Cancel(cancelled));
        let task = mesh.task(1, leaf, DAY_S);
        mesh.run_for(60.0);
        assert_eq!(mesh.outcomes(task), [Outcome::Delivered], "{task}");
    }
}

#[test]
fn no_decayed_record_runs_a_task_twice_or_loses_a_reading_unreported() {
    let prepare = || {
        let (mut mesh, leaf) = star(1, 32 << 10);
        let task = mesh.task(1, leaf, DAY_S);
        // Its receipt never leaves.
        assert!(mesh.run_until(60.0, |mesh| !ran(mesh, leaf).is_empty()));
        mesh.cut(1, leaf);
        let readings = [(); 2].map(|()| reading(&mut mesh, leaf, 1, MONTH));
        mesh.act(leaf, [Action::Kill]);
        (mesh, leaf, task, readings)
    };
    let (mut whole, mut used) = (prepare(), Vec::new());
    flash(&mut whole.0, whole.1, |it| used.extend((0..it.bytes.len()).step_by(16).filter(|at| it.bytes[*at] != 0xff)));
    for at in used {
        let (mut mesh, leaf, task, readings) = prepare();
        flash(&mut mesh, leaf, |it| it.bytes[at] ^= 0x10);
        mesh.act(leaf, [Action::Start]);
        mesh.connect(1, leaf);
        mesh.run_for(300.0);
        assert_eq!((ran(&mut mesh, leaf), mesh.outcomes(task)), (vec![task], vec![Outcome::Delivered]), "at {at}");
        let [delivered, expired] = [Outcome::Delivered, Outcome::Expired].map(|it| reported(&mut mesh, leaf, it));
        assert!(expired.len() <= 1 && delivered == mesh.received(1), "at {at}");
        assert_eq!(sorted([delivered, expired].concat()), readings, "at {at}");
    }
}

#[test]
fn a_backlog_of_mixed_lifetimes_is_delivered_and_reported() {
    for nodes in [&[Post][..], &[Post, Sensor]] {
        let leaf = nodes.len() as u32 + 1;
        let contacts = (1..leaf).map(|node| link(node, node + 1, 1000.0, DAY_S)).collect();
        let lasting = row(leaf, 1, Class::Reading, (0.0, 400, 2.0));
        let traffic = vec![Traffic { at_s: 1.0, lifetime_s: 20.0, ..lasting }, lasting];
        let (_, summary) = play(Workload { contacts, traffic, ..field(nodes, 1, 128 << 10, 2400.0) });
        assert!(summary.verdicts.iter().all(|one| one.kept), "{summary}");
        let (brief, lasting) = summary.lives.split_at(400);
        assert!(brief.iter().all(|life| life.expired_s.is_finite()), "{summary}");
        assert!(lasting.iter().all(|life| life.delivered_s < 1100.0 && life.receipt_s.is_finite()), "{summary}");
    }
}

#[test]
fn a_fresh_alert_is_sent_after_a_night_off_and_a_reset() {
    let (mut mesh, leaf) = star(1, 32 << 10);
    mesh.act(leaf, [Action::Kill]);
    mesh.cut(1, leaf);
    mesh.run_for(10.0 * HOUR_S);
    mesh.act(leaf, [Action::Start]);
    let sent = reading(&mut mesh, leaf, 1, Duration::from_secs(60));
    mesh.act(leaf, [Action::Kill, Action::Start]);
    mesh.connect(1, leaf);
    mesh.run_for(60.0);
    assert_eq!(mesh.delivered(1), [sent]);
}

#[test]
fn a_leaf_obeys_a_revocation_that_comes_only_on_the_list() {
    for hears_it_at_once in [true, false] {
        let (mut mesh, leaf) = star(2, 32 << 10);
        mesh.cut(1, 2);
        (!hears_it_at_once).then(|| mesh.act(leaf, [Action::Kill]));
        let ended = [(NodeId(2), 0), (NodeId(9), 0)].into_iter().collect();
        let pages = mesh.mesh().fleet().list(Revocations { ended, ..Revocations::default() });
        mesh.call(1, Request::PublishList(pages));
        (!hears_it_at_once).then(|| mesh.act(leaf, [Action::Start]));
        mesh.run_for(120.0);
        mesh.cut(1, leaf);
        mesh.act(leaf, [Action::Kill, Action::Start]);
        mesh.connect(2, leaf);
        mesh.task(2, leaf, DAY_S);
        mesh.run_for(600.0);
        assert_eq!(ran(&mut mesh, leaf), []);
    }
}

#[test]
fn a_leaf_stops_seeking_a_revoked_post() {
    let (mut mesh, leaf) = star(2, 32 << 10);
    mesh.act(2, [Action::Kill]);
    let last = reading(&mut mesh, leaf, 2, Duration::from_secs(5));
    publish(&mut mesh, Ruling::Revoke { node: NodeId(2), up_to_generation: 0 });
    mesh.run_for(2.0 * HOUR_S);
    assert_eq!(reported(&mut mesh, leaf, Outcome::InDoubt), [last]);
    let is_listening = |_: &u32| {
        mesh.run_for(0.1);
        mesh.mesh().leaf(NodeId(leaf)).unwrap().is_listening()
    };
    assert!((0..6000).filter(is_listening).count() < 60);
}

#[test]
fn alerts_for_a_revoked_post_wait_for_its_next_keys() {
    let (mut mesh, leaf) = star(1, 32 << 10);
    let post = NodeId(1);
    mesh.mesh().rotate(post).unwrap();
    publish(&mut mesh, Ruling::Revoke { node: post, up_to_generation: 0 });
    mesh.run_for(120.0);
    let mut sent = Vec::new();
    let send = |it: &mut embermesh_leaf::Leaf<_>, now| {
        assert_eq!(it.send_reading(now, None, MONTH, b"41 C"), Err(embermesh_leaf::Refusal::NoSuchPost));
        sent.extend([None, Some(post)].map(|to| it.send_alert(now, to, MONTH, b"fire").unwrap()));
    };
    mesh.mesh().with_leaf(NodeId(leaf), send).unwrap();
    let certificate = mesh.mesh().fleet().certificate(post);
    publish(&mut mesh, Ruling::Announce(certificate));
    mesh.run_for(600.0);
    assert_eq!(reported(&mut mesh, leaf, Outcome::Delivered), sent);
}

/// No leaf takes part, but a leaf's post has the same carriers.
#[test]
fn tasks_that_expire_one_after_another_are_settled_by_drone() {
    for nodes in [&[Post, Sensor, Drone][..], &[Post, Sensor, Drone, Post]] {
        let passes = (0..7).flat_map(|pass| [(1, 0.0), (2, 20.0)].map(|(host, s)| (host, 60.0 * f64::from(pass) + s)));
        let mut contacts = Vec::from_iter(passes.map(|(host, at_s)| link(3, host, at_s, at_s + 20.0)));
        contacts.extend((nodes.len() == 4).then(|| link(1, 4, 0.0, DAY_S)));
        let brief = Traffic { lifetime_s: 5.0, ..row(1, 2, Class::Task, (1.0, 4, 20.0)) };
        let traffic = vec![brief, row(1, 2, Class::Task, (11.0, 4, 20.0))];
        let (_, summary) = play(Workload { contacts, traffic, ..field(nodes, 0, 0, 400.0) });
        assert!(summary.lives.iter().all(|life| life.expired_s.min(life.receipt_s).is_finite()), "{summary}");
    }
}

#[test]
fn a_leaf_on_a_bare_chip_frames_its_datagrams_as_the_drivers_do() {
    let mut frame = embermesh_leaf::lora::encode(b"datagram");
    assert_eq!(frame, [&embermesh_phy::Waveform::HEADER[..], b"datagram"].concat());
    // An RNode numbers its frames there.
    frame[0] = 0xa0;
    assert_eq!(embermesh_leaf::lora::decode(&mut frame), b"datagram");
}

/// An open bug: nothing on the board can tell that its store is an old copy.
#[test]
#[should_panic(expected = "it ran twice")]
fn a_task_runs_once_although_an_old_store_is_flashed_back() {
    let (mut mesh, leaf) = star(1, 32 << 10);
    mesh.act(leaf, [Action::Snapshot(0)]);
    let task = mesh.task(1, leaf, DAY_S);
    mesh.mesh().act(NodeId(leaf), Action::StopApplication).unwrap();
    mesh.run_for(60.0);
    // Its receipt never leaves.
    mesh.cut(1, leaf);
    mesh.mesh().act(NodeId(leaf), Action::StartApplication).unwrap();
    mesh.act(leaf, [Action::Kill, Action::Restore(0), Action::Start]);
    mesh.connect(1, leaf);
    mesh.run_for(300.0);
    assert!(ran(&mut mesh, leaf) != [task, task], "it ran twice");
}
