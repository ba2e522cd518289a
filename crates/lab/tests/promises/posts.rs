//! Alerts for all posts, readings for the best, and the health that readings bring.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::{Address, Alert, Entry, Envelope, Outcome, Posts, Refusal, Reply, Request, Submission};
use embermesh_bundle::Role::{self, Drone, Post, Sensor};
use embermesh_bundle::{Class, MessageId, NodeId, Wire};
use embermesh_lab::explore::{FIRST_ALARM, FIRST_BEST_POST, search};
use embermesh_lab::faults::Action;
use embermesh_lab::sim::{Harness, Mesh, Options};
use embermesh_lab::{Event, EventKind, Script, Summary};
use embermesh_node::Tuning;
use embermesh_workload::Workload;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ports::with_stores;

const DAY: Duration = Duration::from_secs(86_400);
const POWER_CUT: [Action; 3] = [Action::Kill, Action::LoseUnsynced, Action::Start];
const WIPE: [Action; 3] = [Action::Kill, Action::Erase, Action::Start];

fn posts(mesh: &mut Harness, node: u32) -> Posts {
    let Reply::Posts(posts) = mesh.call(node, Request::Posts) else { panic!() };
    posts
}

fn alert(mesh: &mut Harness, node: u32, body: &[u8]) -> Vec<Submission> {
    let alert = Alert { body: body.to_vec(), lifetime: DAY, key: None, bookings: Vec::new() };
    posts(mesh, node).all.into_iter().map(|post| alert.message_to(post)).collect()
}

fn reading(body: &[u8], key: Option<&str>) -> Submission {
    let key = key.map(str::to_owned);
    let envelope = Envelope {
        to: Address::BestPost,
        class: Class::Reading,
        lifetime: DAY,
        key,
        booking: None,
        receipt: false,
        age: Duration::ZERO,
        may_be_older: false,
    };
    Submission { envelope, body: body.to_vec() }
}

fn submit(mesh: &mut Harness, node: u32, batch: &[Submission]) -> Result<Vec<MessageId>, Refusal> {
    let Reply::Submitted(results) = mesh.call(node, Request::Submit(batch.to_vec())) else { panic!() };
    results.into_iter().map(|result| Ok(result?.id)).collect()
}

fn book(mesh: &mut Harness, node: u32, mut batch: Vec<Submission>) -> Result<Vec<Submission>, Refusal> {
    let Reply::Booked(results) = mesh.call(node, Request::Book(batch.iter().map(Submission::intent).collect())) else {
        panic!()
    };
    for (message, result) in batch.iter_mut().zip(results) {
        message.envelope.booking = Some(result?);
    }
    Ok(batch)
}

fn chosen(mesh: &mut Harness, node: u32) -> u32 {
    submit(mesh, node, &[reading(b"41 C", None)]).unwrap()[0].flow.destination.0
}

#[test]
fn an_alert_reaches_the_post_in_reach_at_once_and_the_other_when_it_can() {
    let mut mesh = Harness::unpacked(&[Post, Post, Sensor]);
    mesh.connect(2, 3);
    let messages = alert(&mut mesh, 3, b"fire");
    let ids = submit(&mut mesh, 3, &messages).unwrap();
    mesh.run_for(30.0);
    assert_eq!((mesh.outcomes(ids[0]), mesh.outcomes(ids[1])), (vec![], vec![Outcome::Delivered]));
    mesh.connect(1, 2);
    mesh.run_for(90.0);
    assert_eq!([mesh.delivered(1), mesh.delivered(2)], [[ids[0]], [ids[1]]]);
}

#[test]
fn a_copy_of_an_alert_that_was_refused_at_first_is_still_the_same_alert() {
    for key in [Some("fire-17"), None] {
        let mut mesh = Harness::unpacked(&[Post, Post, Drone, Sensor]);
        [1, 2, 4].into_iter().for_each(|node| mesh.connect(node, 3));
        mesh.run_for(30.0);
        let fire = Alert { body: b"fire".to_vec(), lifetime: DAY, key: key.map(String::from), bookings: Vec::new() };
        let copies = Vec::from([1, 2].map(|post| fire.message_to(NodeId(post))));
        let copies = if key.is_some() { copies } else { book(&mut mesh, 4, copies).unwrap() };
        let door = &alert(&mut mesh, 4, b"door")[..1];
        while submit(&mut mesh, 4, &[door; 8].concat()).is_ok() {}
        assert_eq!(submit(&mut mesh, 4, &copies), Err(Refusal::RateLimited));
        mesh.run_for(60.0);
        submit(&mut mesh, 4, &copies).unwrap();
        mesh.run_for(30.0);
        let Reply::HeardAlerts(heard) = mesh.call(3, Request::ListHeardAlerts { within: DAY }) else { panic!() };
        assert_eq!(heard.iter().filter(|one| one.alert.body.as_ref() == Some(&fire.body)).count(), 1);
        let another = Alert { key: Some("fire-18".into()), ..fire.clone() };
        submit(&mut mesh, 4, &[another.message_to(NodeId(1))]).unwrap();
        mesh.run_for(30.0);
        let [first, second] = [1, 2].map(|post| {
            Vec::from_iter(mesh.inbox(post).iter().filter_map(|entry| match entry {
                Entry::Message(one) if one.body.as_ref() == Some(&fire.body) => one.source_date_s,
                _ => None,
            }))
        });
        assert!(first[..1] == second && first[1] > first[0], "{first:?} {second:?}");
    }
}

/// The bytes of one kind of record that all nodes have sent.
fn spent(mesh: &mut Harness, kind: &str) -> i64 {
    mesh.mesh().spending().bytes_by_kind().into_iter().filter(|(name, _)| name.contains(kind)).map(|it| it.1).sum()
}

fn counting(roles: &[Role]) -> Harness {
    Harness::of(Harness::workload(roles), Options { counts_kinds: true, ..Options::default() })
}

/// With one post in reach, the other eleven messages are also mirrored, lifted and copied between the carriers.
#[test]
fn an_alert_crosses_a_link_once_however_many_posts_lie_beyond() {
    for in_reach in [12, 1] {
        let bytes_for = |len: usize| {
            let mut mesh = counting(&[vec![Post; 12], vec![Drone, Drone, Sensor, Sensor]].concat());
            (1..=in_reach).for_each(|post| mesh.connect(post, 13));
            (13..16).for_each(|node| mesh.connect(node, node + 1));
            mesh.run_for(60.0);
            let body: Vec<u8> = ChaCha8Rng::seed_from_u64(1).random_iter().take(len).collect();
            let messages = alert(&mut mesh, 16, &body);
            submit(&mut mesh, 16, &messages).unwrap();
            mesh.run_for(120.0);
            for post in 1..=in_reach {
                assert!(matches!(mesh.inbox(post), [Entry::Message(one)] if one.body.as_ref() == Some(&body)));
            }
            spent(&mut mesh, "")
        };
        let (crossings, links) = ((bytes_for(2048) - bytes_for(48)) as f64 / 2000.0, f64::from(3 + in_reach));
        assert!((links..links + 2.0).contains(&crossings), "{crossings} crossings of {links} links");
    }
}

#[test]
fn an_alert_for_forty_posts_counts_as_one_toward_the_limit() {
    let mut mesh = Harness::unpacked(&[vec![Sensor; 3], vec![Post; 40]].concat());
    let messages = alert(&mut mesh, 1, b"fire");
    (0..30).for_each(|_| assert_eq!(submit(&mut mesh, 1, &messages).unwrap().len(), 40));
    let to_sensors = (0..40).map(|turn| mesh.send(1, 2 + turn % 2, Class::Alert, b"", 60.0)).filter(Result::is_ok);
    assert!((30..=31).contains(&to_sensors.count()), "other destinations share one allowance");
    assert_eq!((0..2).find_map(|_| submit(&mut mesh, 1, &messages).err()), Some(Refusal::RateLimited));
}

#[test]
fn readings_move_to_another_post_when_the_nearest_is_evacuated_and_retries_do_not() {
    let mut mesh = Harness::unpacked(&[Post, Post, Sensor, Sensor, Sensor]);
    [(2, 3), (3, 4), (4, 5), (5, 1)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    mesh.run_for(60.0);
    assert_eq!((chosen(&mut mesh, 3), chosen(&mut mesh, 5)), (2, 1));
    let tried =
        [vec![reading(b"keyed", Some("k"))], book(&mut mesh, 3, vec![reading(b"booked", None)]).unwrap()].concat();
    let ids = submit(&mut mesh, 3, &tried).unwrap();
    mesh.act(2, [Action::Kill]);
    mesh.run_for(60.0);
    let moved = submit(&mut mesh, 3, &[reading(b"later", None)]).unwrap()[0];
    mesh.run_for(30.0);
    assert!(mesh.delivered(1).contains(&moved));
    assert_eq!(submit(&mut mesh, 3, &tried), Ok(ids.clone()));
    mesh.act(3, POWER_CUT);
    assert_eq!(submit(&mut mesh, 3, &tried), Ok(ids));
}

#[test]
fn a_sensor_with_no_path_chooses_the_post_that_its_carrier_serves() {
    let mut mesh = Harness::unpacked(&[Post, Post, Drone, Sensor]);
    for (a, b) in [(2, 3), (3, 4)].repeat(2) {
        mesh.connect(a, b);
        mesh.run_for(30.0);
        mesh.cut(a, b);
        mesh.run_for(60.0);
    }
    assert_eq!(chosen(&mut mesh, 4), 2);
    mesh.act(4, POWER_CUT);
    assert_eq!(submit(&mut mesh, 4, &[reading(b"", None)]), Err(Refusal::FindingPost));
    mesh.run_for(10.0);
    assert_eq!(chosen(&mut mesh, 4), 2, "what waits on its disk shows the choice");
}

#[test]
fn a_lone_post_is_chosen_at_once_and_has_none_to_choose() {
    let mut mesh = Harness::unpacked(&[Post, Sensor]);
    assert_eq!(posts(&mut mesh, 2), Posts { all: vec![NodeId(1)], best: Some(NodeId(1)) });
    assert_eq!(submit(&mut mesh, 1, &[reading(b"", None)]), Err(Refusal::NoPost));
}

/// Sources crash and lose their disks in the middle of calls, links come and go, and every call is repeated at the end.
#[test]
fn through_a_storm_each_post_has_each_alert_once_and_one_post_has_each_reading() {
    for seed in 0..100 {
        let (mut dice, mut calls) = (ChaCha8Rng::seed_from_u64(seed), Vec::new());
        let mut mesh = Harness::unpacked(&[Post, Post, Post, Drone, Sensor, Sensor]);
        for turn in 0..40u8 {
            let (a, b, source) = (dice.random_range(1..=3), dice.random_range(4..=6), dice.random_range(4..=6));
            match dice.random_range(0..8) {
                0 => mesh.connect_with_loss(a, b, 0.1),
                1 if b != source => mesh.connect_with_loss(b, source, 0.1),
                2 => (1..=6).filter(|&other| other != b).for_each(|other| mesh.cut(b, other)),
                3 => mesh.act(a, POWER_CUT),
                4 if !calls.is_empty() => {
                    let (source, batch): &(u32, Vec<Submission>) = &calls[dice.random_range(0..calls.len())];
                    submit(&mut mesh, *source, batch).unwrap();
                }
                _ => {
                    let batch =
                        if dice.random() { alert(&mut mesh, source, &[turn]) } else { vec![reading(&[turn], None)] };
                    if let Ok(batch) = book(&mut mesh, source, batch) {
                        mesh.mesh().request(NodeId(source), Request::Submit(batch.clone())).unwrap();
                        mesh.run_for([0.0, 0.001, 0.01, 1.0][dice.random_range(0..4)]);
                        mesh.act(source, [&POWER_CUT[..], &WIPE, &[]][dice.random_range(0..3)].iter().copied());
                        calls.push((source, batch));
                    }
                }
            }
            mesh.run_for(dice.random_range(0.0..8.0));
        }
        (1..6).for_each(|node| mesh.connect(node, node + 1));
        calls.iter().for_each(|(source, batch)| _ = submit(&mut mesh, *source, batch).unwrap());
        mesh.run_for(300.0);
        for (_, batch) in &calls {
            let is_it =
                |entry: &&Entry| matches!(entry, Entry::Message(one) if one.body.as_ref() == Some(&batch[0].body));
            let mut times = [1, 2, 3].map(|post| mesh.inbox(post).iter().filter(is_it).count());
            times.sort_unstable();
            assert_eq!(times, if batch.len() > 1 { [1, 1, 1] } else { [0, 0, 1] }, "seed {seed}: {batch:?}");
        }
    }
}

#[test]
fn a_scenario_gives_the_wait_until_the_first_post_has_an_alert() {
    let load = |kind: &str| {
        let scenario = format!(
            r#"
            duration_s = 300
            radios.field = {{ rate_bps = 250000, delay_ms = 5, mtu = 1200 }}
            nodes = [{{ role = "post", count = 3 }}, {{ role = "sensor" }}]
            contacts = [{{ radio = "field", a = 3, b = 4 }}]
            traffic = [{{ kind = "{kind}", from = 4, to = "all_posts", bytes = 80, lifetime_s = 3600, every_s = 50, until_s = 200 }}]
            targets = [{{ kind = "alert", percent = 99, within_s = 30 }}, {{ kind = "alert", to = 1, percent = 99, within_s = 30 }}]
            "#
        );
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("plan.toml"), scenario).unwrap();
        Workload::load(&folder.path().join("plan.toml"))
    };
    assert!(load("reading").unwrap_err().to_string().contains("only an alert can go to all_posts"));
    let script = Arc::new(Script::new(load("alert").unwrap()));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(300.0).unwrap();
    let (record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    let (all, first) = (summary.kinds[&Class::Alert].real, summary.first_post.unwrap());
    assert_eq!([all.due, all.delivered, first.due, first.delivered], [12, 4, 4, 4]);
    assert_eq!(summary.targets.iter().map(|one| (one.judged, one.in_time)).collect::<Vec<_>>(), [(4, 4), (4, 0)]);
    assert!(summary.is_flawless() && all.max.at_least && !first.max.at_least && first.max.seconds < 30.0, "{summary}");
}

#[test]
fn a_scenario_sends_readings_to_the_best_post_and_they_follow_an_evacuation() {
    let folder = tempfile::tempdir().unwrap();
    let load = |from: u32, kind: &str, posts: u32| {
        let scenario = format!(
            r#"
            duration_s = 400
            radios.field = {{ rate_bps = 250000, delay_ms = 5, mtu = 1200 }}
            nodes = [{{ role = "post", count = {posts} }}, {{ role = "sensor", count = 3 }}]
            contacts = [{{ radio = "field", a = 1, b = 4 }}, {{ radio = "field", a = 4, b = 3 }}, {{ radio = "field", a = 3, b = 2 }}]
            traffic = [{{ kind = "{kind}", from = {from}, to = "best_post", bytes = 80, lifetime_s = 3600, every_s = 10, from_s = 20, until_s = 320 }}]
            faults = [{{ fault = "destroy", nodes = 2, at_s = 100 }}]
            "#
        );
        fs::write(folder.path().join("plan.toml"), scenario).unwrap();
        Workload::load(&folder.path().join("plan.toml")).map_err(|error| error.to_string())
    };
    assert!(load(3, "task", 2).unwrap_err().contains("only a reading or bulk can go to best_post"));
    assert!(load(1, "reading", 1).unwrap_err().contains("`from` includes the only post"));
    load(3, "reading", 2).unwrap().save(&folder.path().join("plan")).unwrap();
    let script = Arc::new(Script::new(Workload::load(&folder.path().join("plan")).unwrap()));
    let mut mesh = Mesh::new(Arc::clone(&script), Options::default()).unwrap();
    mesh.run_until(400.0).unwrap();
    let (mut record, inside) = mesh.finish().unwrap();
    let summary = Summary::new(&script, &record, Some(&inside));
    assert!(summary.is_flawless() && summary.kinds[&Class::Reading].real.delivered >= 26, "{summary}");
    record.save(&script, folder.path()).unwrap();
    let played = Workload::load(&folder.path().join("as-played")).unwrap();
    assert_eq!(played.traffic.iter().map(|row| row.to.0).collect::<Vec<_>>(), [2, 1]);
    assert_eq!(played.message_count(), 30);

    let first = *record.events.iter().find(|event| event.kind == EventKind::Delivered).unwrap();
    record.events.push(Event { node: NodeId(1), t_s: 399.0, ..first });
    assert!(!Summary::new(&script, &record, None).kept(), "a second post must not have it too");
}

#[test]
fn the_first_seeds_with_alerts_for_all_posts_find_nothing() {
    let found = search(FIRST_ALARM..FIRST_ALARM + 40, Tuning::default(), |_| {});
    assert_eq!((found.tried, found.failed()), (40, 0), "{:#?}", found.failures);
}

#[test]
fn the_first_seeds_with_readings_for_the_best_post_find_nothing() {
    let found = search(FIRST_BEST_POST..FIRST_BEST_POST + 40, Tuning::default(), |_| {});
    assert_eq!((found.tried, found.failed()), (40, 0), "{:#?}", found.failures);
}

#[test]
fn health_crosses_a_relay_every_few_minutes_and_takes_under_a_hundredth_of_the_readings_bytes() {
    for (bytes, every_s, least) in [(20, 5.0, 2), (300, 30.0, 6), (300, 1.0, 11), (10_000, 30.0, 11)] {
        let mut mesh = Harness::unpacked(&[Post, Sensor, Sensor]);
        [(1, 2), (2, 3)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
        mesh.call(3, Request::SetGauges([("battery".to_owned(), 71.0)].into()));
        let count = (3600.0 / every_s) as usize;
        for _ in 0..count {
            submit(&mut mesh, 3, &[reading(&vec![7; bytes], None)]).unwrap();
            mesh.run_for(every_s);
        }
        let health = |entry: &Entry| if let Entry::Message(one) = entry { one.health.clone() } else { None };
        let heard: Vec<_> = mesh.inbox(1).iter().filter_map(health).collect();
        assert!((least..=12).contains(&heard.len()), "{bytes} bytes: {}", heard.len());
        let spent: usize = heard.iter().map(|one| (one.to_bytes().len() + 3) * bytes.div_ceil(2048)).sum();
        assert!(100 * spent < count * bytes);
        assert_eq!((heard[1].neighbours, heard[1].gauges["battery"]), (1, 71.0));
        mesh.run_for(60.0);
        let sent = mesh.status(3).counters.pieces_sent;
        mesh.run_for(3600.0);
        assert_eq!((mesh.status(3).counters.pieces_sent, mesh.holdings(3)), (sent, vec![]), "it falls quiet");
    }
}

/// The nodes whose health has reached a post outside readings, with its age.
fn checkups(mesh: &mut Harness, post: u32) -> Vec<(u32, Duration)> {
    let Reply::Health(reports) = mesh.call(post, Request::TakeHealth) else { panic!() };
    reports.iter().map(|one| (one.id.flow.source.0, one.age)).collect()
}

#[test]
fn nodes_that_send_no_readings_give_their_health_for_under_a_hundredth_of_the_others_bytes() {
    let mut mesh = counting(&[vec![Post, Drone], vec![Sensor; 4]].concat());
    [(1, 3), (3, 2), (3, 4), (3, 5), (3, 6)].into_iter().for_each(|(a, b)| mesh.connect(a, b));
    let mut heard = Vec::new();
    for _ in 0..120 {
        (3..=5).for_each(|node| _ = submit(&mut mesh, node, &[reading(&[7; 300], None)]).unwrap());
        mesh.run_for(30.0);
        heard.extend(checkups(&mut mesh, 1).into_iter().map(|(node, _)| node));
    }
    heard.sort_unstable();
    assert_eq!(heard, [2, 2, 2, 6, 6, 6]);
    assert!(100 * spent(&mut mesh, "Checkup") < 5 * 120 * 300, "they and the readings count once for each link");
    let before = spent(&mut mesh, "Checkup");
    mesh.run_for(3600.0);
    assert_eq!(checkups(&mut mesh, 1).len(), 5);
    assert!(spent(&mut mesh, "Checkup") - before < 5 * 3600 / 5, "a fifth of a byte a second for each node");
}

#[test]
fn the_health_of_a_quiet_island_is_carried_by_way_of_a_drone_that_never_meets_a_post() {
    let mut mesh = Harness::unpacked(&[Post, Drone, Drone, Sensor, Sensor]);
    mesh.connect(4, 5);
    mesh.run_for(1300.0);
    for (a, b) in [(1, 2), (3, 4), (2, 3), (1, 2)] {
        mesh.connect(a, b);
        mesh.run_for(40.0);
        mesh.cut(a, b);
        mesh.run_for(60.0);
    }
    let heard = checkups(&mut mesh, 1);
    assert_eq!(heard.iter().map(|one| one.0).collect::<Vec<_>>(), [2, 3, 4, 5]);
    assert!(heard[2..].iter().all(|one| one.1.as_secs() > 240), "its age includes the journey: {heard:?}");
}

#[test]
fn a_node_that_sends_little_gives_its_health_all_the_same_and_a_new_gauge_within_five_minutes() {
    let mut mesh = counting(&[Post, Sensor]);
    mesh.connect(1, 2);
    let heard_within = |mesh: &mut Harness, minutes| {
        let before = mesh.inbox(1).len();
        for _ in 0..minutes {
            submit(mesh, 2, &[reading(b"7", None)]).unwrap();
            mesh.run_for(60.0);
        }
        let has_health = |entry: &Entry| matches!(entry, Entry::Message(one) if one.health.is_some());
        !checkups(mesh, 1).is_empty() || mesh.inbox(1)[before..].iter().any(has_health)
    };
    assert!(heard_within(&mut mesh, 42) && heard_within(&mut mesh, 21));
    assert_eq!(spent(&mut mesh, "Checkup"), 0, "its readings carry that for less");
    for name in ["battery", "wind", "heat"] {
        mesh.call(2, Request::SetGauges([(name.to_owned(), 71.0)].into()));
        assert!(heard_within(&mut mesh, 5), "{name}");
        heard_within(&mut mesh, 1);
    }
}

#[test]
fn checkups_leave_a_long_idle_chain_quiet() {
    let mut mesh = counting(&[vec![Post], vec![Sensor; 30]].concat());
    (1..=30).for_each(|node| mesh.connect(node, node + 1));
    mesh.run_for(1300.0);
    assert_eq!(checkups(&mut mesh, 1).len(), 30);
    let before = [spent(&mut mesh, "Checkup"), spent(&mut mesh, "")];
    mesh.run_for(7200.0);
    let each_s = |bytes: i64| bytes as f64 / 31.0 / 7200.0;
    let (health, all) = (each_s(spent(&mut mesh, "Checkup") - before[0]), each_s(spent(&mut mesh, "") - before[1]));
    assert!(health < 0.5 && all < 5.0, "{health} of {all} bytes a second for each node");
    assert_eq!(checkups(&mut mesh, 1).len(), 30);
}

#[test]
fn a_workload_keeps_any_post_through_its_folder_and_refuses_it_beside_best_post_or_from_a_post() {
    let folder = tempfile::tempdir().unwrap();
    let load = |from: u32, second: &str| {
        let row =
            |to| format!(r#"{{ kind = "reading", from = {from}, to = "{to}", bytes = 8, lifetime_s = 9, at_s = 1 }}"#);
        let scenario = format!(
            r#"
            duration_s = 40
            radios.field = {{ rate_bps = 250000, delay_ms = 5, mtu = 1200 }}
            nodes = [{{ role = "post", count = 2 }}, {{ role = "sensor" }}]
            contacts = [{{ radio = "field", a = 1, b = 3 }}]
            traffic = [{}]
            "#,
            ["any_post", second].map(row).join(", ")
        );
        fs::write(folder.path().join("plan.toml"), scenario).unwrap();
        Workload::load(&folder.path().join("plan.toml")).map_err(|error| error.to_string())
    };
    assert!(load(3, "best_post").unwrap_err().contains("both any_post and best_post"));
    assert!(load(2, "any_post").unwrap_err().contains("a post cannot send to any_post"));
    load(3, "any_post").unwrap().save(&folder.path().join("plan")).unwrap();
    assert!(Workload::load(&folder.path().join("plan")).unwrap().is_for_any_post);
}

/// Fills a post that has no application, from the last of a line of nodes. Returns whether it glimpses a live reading.
fn glimpses_a_live_reading(store_bytes: &[u64]) -> bool {
    let roles = std::iter::once(Post).chain(std::iter::repeat(Sensor));
    let (mut mesh, source) =
        (with_stores(&Vec::from_iter(roles.zip(store_bytes.iter().copied()))), store_bytes.len() as u32);
    mesh.act(1, [Action::StopApplication]);
    (1..source).for_each(|node| mesh.connect(node, node + 1));
    let hot = vec![9; 300];
    let (mut sent, mut glimpsed) = (Vec::new(), Vec::new());
    for second in 0..110 {
        match second {
            0..40 => {
                sent.extend((0..30).filter_map(|_| mesh.send(source, 1, Class::Reading, &[7; 300], 86_400.0).ok()))
            }
            80 => sent.push(mesh.send(source, 1, Class::Reading, &hot, 86_400.0).unwrap()),
            _ => {}
        }
        mesh.run_for(1.0);
        let Reply::Glimpses(some) = mesh.call(1, Request::TakeGlimpses) else { panic!() };
        glimpsed.extend(some);
    }
    let ids = std::collections::BTreeSet::from_iter(glimpsed.iter().map(|it| it.id));
    assert_eq!(ids.len(), glimpsed.len(), "each crosses the air for that only once");

    mesh.act(1, [Action::StartApplication]);
    mesh.run_for(300.0);
    let mut delivered = mesh.delivered(1);
    delivered.sort();
    assert_eq!(delivered, sent);
    glimpsed.iter().any(|it| Some(&it.id) == sent.last() && it.body.as_ref() == Some(&hot))
}

#[test]
fn a_full_post_glimpses_a_live_reading_and_delivers_it_once_it_has_room() {
    assert!(glimpses_a_live_reading(&[200_000, 4_000_000]));
}

#[test]
#[should_panic(expected = "it waits behind the relay")]
fn a_full_post_glimpses_a_live_reading_through_a_relay() {
    assert!(glimpses_a_live_reading(&[200_000, 4_000_000, 4_000_000]), "it waits behind the relay");
}

#[test]
#[should_panic(expected = "it waits behind the relay")]
fn a_full_post_glimpses_a_live_reading_through_a_relay_that_is_full_too() {
    assert!(glimpses_a_live_reading(&[200_000, 200_000, 4_000_000]), "it waits behind the relay");
}
