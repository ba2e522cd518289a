//! Posts share one picture: what that costs, what goes first, and what stands.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::{Delivery, PortMessage};
use embermesh_bundle::{Bar, Class, NodeId, Role};
use embermesh_lab::explore::{Case, FIRST_SHARED};
use embermesh_lab::faults::Action;
use embermesh_lab::sim::{Harness, Options, Posts};
use embermesh_node::Tariff;
use embermesh_post::clock::Moment;
use embermesh_post::picture::Picture;
use embermesh_post::picture::alerts::Acknowledger;
use embermesh_post::share::{Drawing, Exchange};
use embermesh_post::shelf::Which;
use embermesh_workload::{Contact, Radio};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const YEAR_S: f64 = 3e7;

/// The posts come first, and also have a trunk. The first post's clock is a year ahead.
fn fleet(posts: usize, sensors: usize, field_bps: u64) -> Posts {
    let mut workload = Harness::workload(&[vec![Role::Post; posts], vec![Role::Sensor; sensors]].concat());
    workload.radios = vec![Radio::ideal("field", field_bps, 5.0, 1200), Radio::ideal("trunk", 20_000_000, 2.0, 1400)];
    workload.nodes[..posts].iter_mut().for_each(|post| post.radios.push(1));
    let harness = Harness::packing(workload.clone(), Options::default());
    Posts::new(harness, &workload, |post| if post.0 == 1 { YEAR_S } else { 0.0 })
}

fn trunk(posts: &mut Posts, a: u32, b: u32, for_s: f64) {
    let (start_s, a, b) = (posts.now_s(), NodeId(a), NodeId(b));
    posts
        .harness
        .mesh()
        .airspace()
        .add_contact(&Contact { start_s, end_s: start_s + for_s, a, b, radio: 1, loss: 0.0 }, false);
}

fn at<T>(posts: &mut Posts, post: u32, work: impl FnOnce(&mut Picture, Moment) -> T) -> T {
    posts.with(NodeId(post), work).unwrap()
}

/// Shows the post a message from a sensor that is not simulated.
fn hear(posts: &mut Posts, post: u32, sensor: u32, class: Class, seq: u64, body: String) {
    let id = format!("{sensor}-{post}-{class}-00c0ffee1234-{seq}").parse().unwrap();
    let (len, body, lifetime) = (body.len() as u64, Some(body.into()), Duration::from_secs(600));
    let (hops, age, later_start, health, name) = Default::default();
    let (source_date_s, prior_age) = (Some(7), Some(age));
    let message = Delivery {
        id,
        len,
        body,
        hops,
        age,
        lifetime,
        later_start,
        source_date_s,
        prior_age,
        health,
        name,
        may_be_older: false,
    };
    at(posts, post, |picture, now| picture.hear(&message, false, now));
}

fn hear_a_round(posts: &mut Posts, sensors: u32, seq: u64) {
    let mut dice = ChaCha8Rng::seed_from_u64(seq);
    (100..100 + sensors)
        .for_each(|node| hear(posts, 1, node, Class::Reading, seq, format!("{:?}", dice.random::<[u32; 8]>())));
}

fn readings(posts: &mut Posts, post: u32) -> Vec<String> {
    at(posts, post, |picture, _| picture.nodes.all().filter_map(|known| known.reading?.body.text.clone()).collect())
}

fn acknowledged(posts: &mut Posts, post: u32) -> Vec<bool> {
    at(posts, post, |picture, _| picture.alerts.newest_first().map(|(_, alert)| alert.acknowledged).collect())
}

fn groups(posts: &mut Posts, post: u32) -> String {
    at(posts, post, |picture, _| format!("{:?}", *picture.groups.members).replace("NodeId", ""))
}

fn set_north(picture: &mut Picture, member: u32) {
    picture.groups.members.insert("north".into(), BTreeSet::from([NodeId(member)]));
}

fn sent_bytes(posts: &mut Posts, node: u32) -> u64 {
    posts.harness.status(node).counters.body_bytes_sent
}

#[test]
fn posts_agree_after_partitions_lost_folders_and_wrong_clocks() {
    for seed in FIRST_SHARED..FIRST_SHARED + 30 {
        assert_eq!(Case::from_seed(seed, Default::default()).symptoms(), [], "seed {seed}");
    }
}

#[test]
fn catching_up_costs_by_the_node_and_not_by_the_hour() {
    let [brief, long] = [1, 100].map(|rounds| {
        let mut posts = fleet(2, 0, 1_000_000);
        (0..rounds).for_each(|seq| hear_a_round(&mut posts, 500, seq));
        trunk(&mut posts, 1, 2, 99.0);
        posts.run_for(30.0);
        assert_eq!(readings(&mut posts, 2), readings(&mut posts, 1));
        sent_bytes(&mut posts, 1)
    });
    assert!(brief > 500 * 32 && long < brief * 11 / 10, "{brief} and {long} bytes");
}

#[test]
fn the_picture_takes_to_the_sensors_radios_only_when_the_trunk_fails() {
    let mut posts = fleet(2, 1, 1_000_000);
    [1, 2].into_iter().for_each(|post| posts.harness.connect(post, 3));
    trunk(&mut posts, 1, 2, 120.0);
    posts.run_for(20.0);
    let before = posts.harness.status(3).counters.pieces_received;
    hear_a_round(&mut posts, 500, 0);
    posts.run_for(99.0);
    assert_eq!((readings(&mut posts, 2).len(), posts.harness.status(3).counters.pieces_received), (500, before));

    posts.run_for(60.0);
    hear_a_round(&mut posts, 500, 1);
    posts.run_for(30.0);
    assert_eq!(readings(&mut posts, 2), readings(&mut posts, 1));
}

#[test]
fn over_slow_sensors_alerts_go_first_and_the_rest_takes_a_tenth_of_the_air() {
    let mut posts = fleet(2, 2, 50_000);
    [(1, 3), (3, 4), (4, 2)].into_iter().for_each(|(a, b)| posts.harness.connect(a, b));
    hear_a_round(&mut posts, 4000, 0);
    at(&mut posts, 1, |picture, now| picture.set_layer("edge".into(), Some(Drawing::of(b"{}")), now));
    posts.run_for(60.0);
    for alerts in 1..=20 {
        hear(&mut posts, 1, 100, Class::Alert, alerts, format!("fire {alerts}"));
        let task = posts.harness.send(1, 4, Class::Task, b"look", 600.0).unwrap();
        let reading = posts.harness.send(3, 2, Class::Reading, b"41 C", 600.0).unwrap();
        posts.run_for(1.0);
        assert!(posts.harness.delivered(4).contains(&task) && posts.harness.delivered(2).contains(&reading));
        posts.run_for(14.0);
        assert_eq!(acknowledged(&mut posts, 2).len() as u64, alerts);
    }
    assert!((100..4000).contains(&readings(&mut posts, 2).len()));
    assert_eq!(at(&mut posts, 2, |picture, _| picture.layers.len()), 1);
    let share = 8.0 * (1..=4).map(|node| sent_bytes(&mut posts, node)).sum::<u64>() as f64 / 50_000.0 / posts.now_s();
    assert!((0.01..0.1).contains(&share), "{share}");
}

#[test]
fn a_metered_link_carries_alerts_at_once_and_little_else() {
    let mut workload = Harness::workload(&[Role::Post; 2]);
    workload.radios[0].metered = true;
    let mut posts = Posts::new(Harness::packing(workload.clone(), Options::default()), &workload, |_| 0.0);
    posts.harness.connect(1, 2);
    for round in 1..=12 {
        hear_a_round(&mut posts, 50, round);
        posts.run_for(295.0);
        hear(&mut posts, 1, 100, Class::Alert, round, format!("fire {round}"));
        posts.run_for(5.0);
        assert_eq!(acknowledged(&mut posts, 2).len() as u64, round);
    }
    let bytes = sent_bytes(&mut posts, 1) + sent_bytes(&mut posts, 2);
    assert!(readings(&mut posts, 2).len() == 50 && bytes < 12_000, "{bytes} bytes in an hour");
}

#[test]
fn twelve_posts_in_earshot_on_a_trunk_all_meet_so_that_none_passes_the_picture_on_for_the_rest() {
    let mut posts = fleet(12, 0, 1_000_000);
    (1..=12).for_each(|a| (a + 1..=12).for_each(|b| trunk(&mut posts, a, b, 999.0)));
    posts.run_for(120.0);
    assert_eq!(Vec::from_iter((1..=12).map(|post| posts.harness.status(post).neighbours.len())), [11; 12]);
}

#[test]
fn the_later_edit_and_reading_stand_though_the_earlier_were_dated_a_year_ahead() {
    let mut posts = fleet(2, 0, 1_000_000);
    for post in [1, 2] {
        at(&mut posts, post, |picture, _| set_north(picture, post));
        hear(&mut posts, post, 100, Class::Reading, 0, format!("to {post}"));
        posts.run_for(20.0);
    }
    trunk(&mut posts, 1, 2, 99.0);
    posts.run_for(30.0);
    for post in [1, 2] {
        assert_eq!(
            (groups(&mut posts, post), readings(&mut posts, post)),
            (r#"{"north": {(2)}, "north (post 1)": {(1)}}"#.into(), vec!["to 2".into()])
        );
    }
}

#[test]
fn nothing_that_was_set_at_a_post_is_dropped_by_an_edit_that_did_not_know_of_it() {
    for (setter, remover) in [(1, 2), (2, 1)] {
        let mut posts = fleet(3, 0, 1_000_000);
        trunk(&mut posts, setter, 3, 30.0);
        for post in [setter, remover] {
            at(&mut posts, post, |picture, now| {
                set_north(picture, post);
                picture.rules.add("t > 60".parse().unwrap());
                picture.set_layer("edge".into(), Some(Drawing::of(&[post as u8])), now);
            });
            posts.run_for(40.0);
        }
        at(&mut posts, remover, |picture, now| {
            picture.groups.members.remove(&"north".into());
            picture.rules.remove(&"t > 60".into());
            picture.set_layer("edge".into(), None, now);
        });
        trunk(&mut posts, 1, 2, 999.0);
        posts.run_for(30.0);
        let copy = format!("north (post {setter})");
        for post in [1, 2] {
            assert_eq!(groups(&mut posts, post), format!("{{{copy:?}: {{({setter})}}}}"));
            let rest = at(&mut posts, post, |it, _| (it.rules.all(), Vec::from_iter(it.layers.keys().cloned())));
            assert_eq!(rest, (vec!["t > 60".into()], vec![format!("edge (post {setter})")]));
        }

        at(&mut posts, remover, |picture, _| {
            (picture.groups.members.remove(&copy), picture.rules.remove(&"t > 60".into()))
        });
        posts.run_for(30.0);
        trunk(&mut posts, remover, 3, 999.0);
        posts.run_for(60.0);
        for post in [1, 2, 3] {
            assert_eq!((groups(&mut posts, post), at(&mut posts, post, |it, _| it.rules.all())), ("{}".into(), vec![]));
        }
    }
}

#[test]
fn an_edit_that_loses_is_kept_although_its_author_has_burnt() {
    let mut posts = fleet(3, 0, 1_000_000);
    trunk(&mut posts, 2, 3, 30.0);
    for post in [2, 1] {
        at(&mut posts, post, |picture, now| {
            set_north(picture, post);
            picture.set_layer("edge".into(), Some(Drawing::of(&[post as u8])), now);
        });
        posts.run_for(90.0);
    }
    trunk(&mut posts, 1, 3, 999.0);
    posts.run_for(90.0);
    for post in [1, 3] {
        assert_eq!(groups(&mut posts, post), r#"{"north": {(1)}, "north (post 2)": {(2)}}"#, "it was dropped");
        assert_eq!(at(&mut posts, post, |it, _| Vec::from_iter(it.layers.keys().cloned())), ["edge", "edge (post 2)"]);
    }
}

/// Each of `editors` sets a layer in turn, while all six posts are apart. They then meet in the order of `meetings`.
fn play_clashing_layers(editors: &[u32], bytes: usize, meetings: &[(u32, u32)], apart_s: f64) -> u64 {
    let (mut posts, mut copies) = (fleet(6, 0, 1_000_000), BTreeMap::new());
    for &post in editors {
        let mut content = vec![0; bytes];
        ChaCha8Rng::seed_from_u64(post.into()).fill(&mut content[..]);
        let drawing = Drawing::of(&content);
        copies.insert(format!("edge (post {post})"), drawing.digest.clone());
        at(&mut posts, post, |picture, now| picture.set_layer("edge".into(), Some(drawing), now));
        posts.run_for(20.0);
    }
    for &(a, b) in meetings {
        trunk(&mut posts, a, b, 9999.0);
        posts.run_for(apart_s);
    }
    posts.run_for(90.0);
    let last = copies.remove(&format!("edge (post {})", editors[editors.len() - 1]));
    copies.insert("edge".into(), last.unwrap());
    for post in 1..=6 {
        assert_eq!(at(&mut posts, post, |picture, _| picture.layers.clone()), copies, "{editors:?} {meetings:?}");
    }
    (1..=6).map(|post| sent_bytes(&mut posts, post)).sum()
}

#[test]
fn every_layer_that_clashes_is_kept_under_its_authors_name_though_one_clock_is_ahead() {
    for seed in 0..12 {
        let (mut dice, mut order) = (ChaCha8Rng::seed_from_u64(seed), Vec::from_iter(1..=6));
        order.shuffle(&mut dice);
        let mut meetings = Vec::from_iter((2..=6).map(|post| (dice.random_range(1..post), post)));
        meetings.shuffle(&mut dice);
        play_clashing_layers(&order, 20, &meetings, [0.0, 15.0][seed as usize % 2]);
    }
}

#[test]
fn large_layers_that_clash_among_many_posts_cross_at_most_once_for_each_post() {
    let all = Vec::from_iter((1..=6).flat_map(|a| (a + 1..=6).map(move |b| (a, b))));
    for editors in [&[2, 3][..], &[1, 2, 3, 4, 5, 6]] {
        let times = play_clashing_layers(editors, 300_000, &all, 0.0) / (5 * 300_000 * editors.len() as u64);
        assert!(times <= 6, "each layer went to each post {times} times");
    }
}

#[test]
fn a_second_fire_raises_an_alert_although_the_cool_readings_went_to_a_post_that_was_apart() {
    // Only a rule's gap makes one fire of two readings that are 15 minutes apart.
    for (joined_s, rule, alerts) in [(100.0, "t > 60", 2), (9999.0, "t > 60 gap 20m", 1)] {
        let mut posts = fleet(3, 0, 1_000_000);
        trunk(&mut posts, 1, 2, joined_s);
        trunk(&mut posts, 1, 3, 9999.0);
        at(&mut posts, 1, |picture, _| picture.rules.add(rule.parse().unwrap()));
        posts.run_for(60.0);
        hear(&mut posts, 1, 100, Class::Reading, 0, "t=70".into());
        posts.run_for(450.0);
        (alerts == 2).then(|| hear(&mut posts, 2, 100, Class::Reading, 0, "t=20".into()));
        posts.run_for(450.0);
        hear(&mut posts, 1, 100, Class::Reading, 1, "t=200".into());
        posts.run_for(30.0);
        assert_eq!(acknowledged(&mut posts, 1).len(), alerts);
        trunk(&mut posts, 2, 3, 99.0);
        posts.run_for(60.0);
        assert_eq!([1, 2, 3].map(|post| acknowledged(&mut posts, post).len()), [alerts; 3]);
    }
}

#[test]
fn groups_of_one_name_from_before_posts_shared_are_both_kept() {
    let mut posts = fleet(2, 0, 1_000_000);
    for post in [1, 2] {
        at(&mut posts, post, |picture, now| {
            *picture = Picture::load([1, 2].map(|node| (NodeId(node), Role::Post)).into_iter(), &[], &[]).unwrap();
            set_north(picture, post);
            picture.begin_sharing(NodeId(post), [post as u8; 4], now);
        });
    }
    trunk(&mut posts, 1, 2, 99.0);
    posts.run_for(30.0);
    assert_eq!([1, 2].map(|post| groups(&mut posts, post)), [r#"{"north": {(2)}, "north (post 1)": {(1)}}"#; 2]);
}

#[test]
fn an_alert_for_all_posts_is_one_alert_and_its_twin_in_the_same_second_is_another() {
    let mut posts = fleet(2, 0, 1_000_000);
    trunk(&mut posts, 1, 2, 99.0);
    hear(&mut posts, 1, 100, Class::Alert, 0, "fire".into());
    at(&mut posts, 1, |picture, _| {
        picture.alerts.acknowledge(u64::MAX, None, &Acknowledger { post: NodeId(1), name: None })
    });
    posts.run_for(30.0);
    [(1, 1), (2, 5), (2, 6)]
        .into_iter()
        .for_each(|(post, seq)| hear(&mut posts, post, 100, Class::Alert, seq, "fire".into()));
    posts.run_for(30.0);
    assert_eq!([1, 2].map(|post| acknowledged(&mut posts, post)), [[false, true]; 2]);
}

#[test]
fn a_restart_fetches_nothing_again_but_what_damage_has_taken() {
    let mut posts = fleet(2, 0, 1_000_000);
    trunk(&mut posts, 1, 2, 999.0);
    hear_a_round(&mut posts, 2000, 0);
    let layer: Vec<u8> = ChaCha8Rng::seed_from_u64(1).random_iter().take(1_200_000).collect();
    at(&mut posts, 1, |picture, now| picture.set_layer("edge".into(), Some(Drawing::of(&layer)), now));
    posts.run_for(30.0);
    let before = sent_bytes(&mut posts, 1);
    [Action::Kill, Action::Start].into_iter().for_each(|action| posts.act(NodeId(2), action));
    posts.run_for(30.0);
    assert!(before > 1_200_000 && sent_bytes(&mut posts, 1) < before + 5000);

    at(&mut posts, 2, |picture, now| {
        let rows = picture.take_rows(Which::All).into_iter().enumerate();
        let rows = rows
            .filter(|(index, row)| row.name.starts_with("writers") || (row.name.starts_with("facts") && index % 9 > 0));
        let roles = [1, 2].map(|node| (NodeId(node), Role::Post)).into_iter();
        *picture = Picture::load(roles, &[], &Vec::from_iter(rows.map(|(_, row)| row))).unwrap();
        picture.begin_sharing(NodeId(2), [9; 4], now);
    });
    posts.run_for(1.1);
    [Action::Kill, Action::Start].into_iter().for_each(|action| posts.act(NodeId(2), action));
    posts.run_for(30.0);
    assert_eq!((readings(&mut posts, 2).len(), at(&mut posts, 2, |picture, _| picture.layers.len())), (2000, 1));
}

#[test]
fn only_posts_are_heard_and_no_bytes_upset_one() {
    let (mut posts, mut dice) = (fleet(2, 1, 1_000_000), ChaCha8Rng::seed_from_u64(1));
    let mut is_taken = |from: u32, body: Vec<u8>| {
        let message = PortMessage {
            id: format!("{from}-1-bulk-00c0ffee1234-0").parse().unwrap(),
            age: Duration::ZERO,
            least_age: Duration::ZERO,
            body,
        };
        at(&mut posts, 1, |picture, now| Exchange::default().handle(&message, picture, now, |_| {}).is_ok())
    };
    assert!(is_taken(2, vec![0]) && !is_taken(3, vec![0]));
    let mut noise =
        || Vec::from_iter((0..dice.random_range(0..24)).map(|_| [0, 0, 1, 1, 2, 255][dice.random_range(0..6)]));
    assert!((0..20_000).filter(|_| is_taken(2, noise())).count() < 2000);
}

#[test]
fn a_flood_from_one_sensor_does_not_keep_anothers_fire_from_a_post_that_was_cut_off() {
    let mut posts = fleet(2, 0, 1_000_000);
    hear(&mut posts, 1, 100, Class::Alert, 0, "fire".into());
    posts.run_for(5.0);
    (0..10_050).for_each(|seq| hear(&mut posts, 1, 101, Class::Alert, seq, format!("door {seq}")));
    trunk(&mut posts, 1, 2, 99.0);
    posts.run_for(30.0);
    assert_eq!(at(&mut posts, 2, |picture, _| Vec::from_iter(picture.alerts.by_node().map(|it| it.len()))), [1, 9999]);
}

fn acknowledge_all(posts: &mut Posts, post: u32) {
    at(posts, post, |picture, _| {
        picture.alerts.acknowledge(u64::MAX, None, &Acknowledger { post: NodeId(post), name: None })
    });
    posts.run_for(2.0);
}

#[test]
fn a_post_that_comes_back_by_a_slow_link_never_shows_an_acknowledged_alert_as_waiting() {
    let (mut posts, mut dice) = (fleet(2, 0, 9600), ChaCha8Rng::seed_from_u64(1));
    (0..24).for_each(|seq| hear(&mut posts, 1, 100, Class::Alert, seq, format!("{:?}", dice.random::<[u32; 8]>())));
    posts.run_for(2.0);
    acknowledge_all(&mut posts, 1);
    posts.harness.connect(1, 2);
    for _ in 0..3000 {
        posts.run_for(0.1);
        assert!(!acknowledged(&mut posts, 2).contains(&false));
    }
    assert_eq!(acknowledged(&mut posts, 2).len(), 24);
}

#[test]
fn a_new_post_is_told_of_an_acknowledgement_that_a_seasons_others_have_followed() {
    let mut posts = fleet(2, 0, 1_000_000);
    for (sensor, count) in [(100, 1), (101, 7000), (102, 7000), (103, 7000)] {
        (0..count).for_each(|seq| hear(&mut posts, 1, sensor, Class::Alert, seq, format!("fire {seq}")));
        acknowledge_all(&mut posts, 1);
    }
    trunk(&mut posts, 1, 2, 99.0);
    posts.run_for(60.0);
    assert!(acknowledged(&mut posts, 2) == [true; 10_000]);
}

#[test]
fn a_sensor_that_cooled_at_another_post_raises_an_alert_when_it_is_hot_again() {
    let mut posts = fleet(2, 0, 1_000_000);
    trunk(&mut posts, 1, 2, 999.0);
    at(&mut posts, 1, |picture, _| picture.rules.add("t > 60".parse().unwrap()));
    for (post, seq, body) in [(1, 0, "t=61"), (2, 0, "t=20"), (1, 1, "t=300")] {
        hear(&mut posts, post, 100, Class::Reading, seq, body.into());
        posts.run_for(310.0);
    }
    assert_eq!(acknowledged(&mut posts, 2).len(), 2);
}

#[test]
fn a_second_fire_raises_an_alert_though_it_overtakes_the_cool_readings_before_it() {
    let mut posts = fleet(1, 0, 1_000_000);
    at(&mut posts, 1, |picture, _| picture.rules.add("t > 60".parse().unwrap()));
    for (seq, alerts) in [(0, 1), (1, 1), (30, 2), (31, 2)] {
        hear(&mut posts, 1, 100, Class::Reading, seq, "t=300".into());
        posts.run_for(900.0);
        assert_eq!(acknowledged(&mut posts, 1).len(), alerts);
    }
}

/// Two sensors on LoRa lie between two posts. Returns how many seconds a reading and a shared alert waited at most.
fn waits_under(duty_cycle: f64) -> (u64, u64) {
    let mut workload = Harness::workload(&[Role::Post, Role::Post, Role::Sensor, Role::Sensor]);
    let lora = Radio::ideal("field", 5470, 20.0, 240);
    workload.radios = vec![Radio { shared: true, collisions: true, duty_cycle, overhead_us: 20_000.0, ..lora }];
    let mut posts = Posts::new(Harness::packing(workload.clone(), Options::default()), &workload, |_| 0.0);
    [(1, 3), (3, 4), (4, 2)].into_iter().for_each(|(a, b)| posts.harness.connect(a, b));
    posts.run_for(300.0);
    let (mut reading_s, mut alert_s) = (0, 0);
    for second in 0..7200_u64 {
        if second % 300 == 0 {
            hear_a_round(&mut posts, 30, second);
            posts.harness.send(4, 1, Class::Reading, b"temp_c=41 rh=20", 7200.0).unwrap();
        }
        if second % 1800 == 0 {
            hear(&mut posts, 1, 100, Class::Alert, second, format!("fire {second}"));
        }
        posts.run_for(1.0);
        reading_s = reading_s.max(second.saturating_sub(300 * posts.harness.delivered(1).len() as u64));
        alert_s = alert_s.max(second.saturating_sub(1800 * acknowledged(&mut posts, 2).len() as u64));
    }
    (reading_s, alert_s)
}

#[test]
fn sharing_delays_no_reading_under_a_duty_cycle_of_a_tenth() {
    assert!(waits_under(0.1).0 < 10);
}

#[test]
fn an_alert_crosses_within_a_minute_under_a_duty_cycle() {
    let (_, alert_s) = waits_under(0.1);
    assert!(alert_s < 60, "an alert waited {alert_s} s");
}

#[test]
fn an_alert_crosses_a_metered_link_that_bars_files() {
    let [with_files, without] = [Bar::Nothing, Bar::Files].map(|bar| {
        let mut workload = Harness::workload(&[Role::Post; 2]);
        workload.radios[0].metered = true;
        let options = Options { tariff: Some((NodeId(1), Tariff { bar, bytes_a_day: None })), ..Options::default() };
        let mut posts = Posts::new(Harness::packing(workload.clone(), options), &workload, |_| 0.0);
        posts.harness.connect(1, 2);
        hear(&mut posts, 1, 100, Class::Alert, 0, "fire".into());
        posts.run_for(3600.0);
        acknowledged(&mut posts, 2).len()
    });
    assert_eq!(with_files, 1);
    assert_eq!(without, 1, "the alert is not shown");
}

/// They all hear it on one radio, so one cast could serve them.
#[test]
#[should_panic(expected = "the hub sent")]
fn a_hub_sends_the_picture_to_seven_posts_for_little_more_than_to_one() {
    let [to_one, to_seven] = [2, 8].map(|count| {
        let mut posts = fleet(count as usize, 0, 1_000_000);
        (2..=count).for_each(|post| trunk(&mut posts, 1, post, 999.0));
        hear_a_round(&mut posts, 500, 0);
        posts.run_for(60.0);
        assert!((2..=count).all(|post| readings(&mut posts, post).len() == 500));
        sent_bytes(&mut posts, 1)
    });
    assert!(to_seven < 3 * to_one, "the hub sent {to_seven} bytes to seven posts, and {to_one} to one");
}
