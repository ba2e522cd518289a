use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_bundle::Role;

use super::rule::Condition;
use super::*;
use crate::picture::Picture;
use crate::picture::alerts::Acknowledger;
use crate::picture::fields::Contents;
use crate::picture::testing::{Dice, NOW, health_via, post_among, reading};

const LAST_MINUTE: u64 = 5000;

fn post_with(rule: &str, posts: &[u32], number: u32, saved: &[Row]) -> Picture {
    let mut picture = post_among(posts, number, saved);
    picture.rules.add(rule.parse().unwrap());
    picture
}

fn post(number: u32, saved: &[Row]) -> Picture {
    post_with("t>60", &[], number, saved)
}

fn hear(picture: &mut Picture, seq: usize, minute: u64, body: &str) {
    hear_for(NodeId(1), picture, seq, minute, body);
}

fn hear_for(to: NodeId, picture: &mut Picture, seq: usize, minute: u64, body: &str) {
    picture.hear(&reading(to, seq, Duration::from_secs(60 * (LAST_MINUTE - minute)), body), false, NOW);
}

fn minutes_of_alerts(picture: &Picture) -> Vec<u64> {
    let ages = picture.alerts.newest_first().map(|(_, alert)| NOW.since(alert.heard.at).as_secs() / 60);
    Vec::from_iter(ages).into_iter().rev().map(|age| LAST_MINUTE - age).collect()
}

/// The minutes of those readings that raise an alert.
fn alerts(readings: &[(u64, f64)]) -> Vec<u64> {
    let mut picture = post(1, &[]);
    for &(minute, value) in readings {
        let seq = readings.iter().filter(|reading| reading.0 < minute).count();
        hear(&mut picture, seq, minute, &format!("t={value}"));
    }
    minutes_of_alerts(&picture)
}

#[test]
fn a_node_raises_one_alert_for_each_spell_beyond_a_rule() {
    assert_eq!(alerts(&[(1, 60.0), (2, 61.0), (3, 99.0), (90, 99.0)]), [2]);
    assert_eq!(alerts(&[(1, 61.0), (2, 59.0), (3, 61.0), (4, 59.0), (20, 61.0), (40, 61.0)]), [1, 20]);
}

#[test]
fn a_peak_in_a_backlog_raises_an_alert_though_the_node_is_cool_by_now() {
    assert_eq!(
        alerts(&[(90, 20.0), (30, 70.0), (31, 70.0), (32, 20.0), (120, 70.0), (5, 70.0), (6, 20.0)]),
        [30, 120, 5]
    );
}

/// The first and last minutes of each fire, by the manual's words, from the readings in their true order.
fn fires_in(readings: &[(u64, &str)]) -> Vec<(u64, u64)> {
    let hot = Vec::from_iter(readings.iter().filter(|it| !matches!(it.1, "t=20" | "battery=5")).map(|it| it.0));
    let has = |body, from, to| readings.iter().any(|it| it.1 == body && (from..to).contains(&it.0));
    let is_one_fire = |&from: &u64, &to: &u64| {
        to - from <= 10 || (to - from <= 90 && !has("t=20", from, to) && !has("battery=5", from, to))
    };
    hot.chunk_by(is_one_fire).map(|fire| (fire[0], fire[fire.len() - 1])).collect()
}

#[test]
fn every_fire_has_one_alert_at_every_post_whatever_the_order_of_arrival() {
    for seed in 0..1500 {
        let mut dice = Dice::new(seed);
        let mut below = |bound| dice.below(bound);
        let (mut readings, mut in_order, mut minute) = (Vec::new(), Vec::new(), 0);
        for seq in 0..30 {
            minute += [1, 4, 9, 11, 45][below(5)];
            let body = ["t=70", "t=80", "t=90", "t=20", "battery=5"][below(5)];
            in_order.push((minute, body));
            (0..=below(2)).for_each(|_| readings.insert(below(readings.len() + 1), (seq, minute, body)));
        }
        let fires = fires_in(&in_order);
        // One post has all the readings, or both have, or each has some.
        let [mut one, mut other] = [1, 3].map(|number| post(number, &[]));
        for &(seq, minute, body) in &readings {
            hear(if seed % 3 == 2 && below(2) == 0 { &mut other } else { &mut one }, seq, minute, body);
            if below(8) == 0 {
                one.exchange_with(&mut other, NOW);
                one.rules = Rules::load(&one.take_rows(Which::All)).unwrap();
            }
        }
        if seed % 3 == 1 {
            readings.iter().rev().for_each(|&(seq, minute, body)| hear(&mut other, seq, minute, body));
        }
        (0..2).for_each(|_| one.exchange_with(&mut other, NOW));
        let [here, there] = [&one, &other].map(|picture| {
            let minutes = minutes_of_alerts(picture);
            Vec::from_iter(fires.iter().map(|fire| minutes.iter().filter(|it| (fire.0..=fire.1).contains(it)).count()))
        });
        assert_eq!(here, there, "seed {seed}");
        // A post that lacks a reading must take it for a clear one.
        assert!(here.iter().all(|&count| count == 1 || (count > 1 && seed % 3 == 2)), "seed {seed}: {here:?}");
    }
}

/// Each alert's minute and value, and whether it is acknowledged.
fn shown(picture: &Picture) -> Vec<(u64, u32, bool)> {
    let value = |words: &str| words.split(' ').nth(2).unwrap().parse().unwrap();
    let all = picture.alerts.newest_first().map(|(_, alert)| {
        let minute = LAST_MINUTE - NOW.since(alert.heard.at).as_secs() / 60;
        (minute, value(alert.heard.body.text.as_ref().unwrap()), alert.acknowledged)
    });
    Vec::from_iter(BTreeSet::from_iter(all))
}

fn acknowledge_all(picture: &mut Picture) {
    picture.alerts.acknowledge(u64::MAX, None, &Acknowledger { post: NodeId(1), name: None });
}

#[test]
fn no_fire_is_hidden_whichever_posts_its_sensor_sends_to() {
    for seed in 0..1000 {
        let (mut dice, mut readings, mut sent, mut minute) = (Dice::new(seed), Vec::new(), [0; 3], 0);
        let apart = [[20; 3], [45; 3], [4, 11, 45]][dice.below(3)];
        for _ in 0..20 {
            let (flow, body) = (dice.below(3), dice.pick(&["t=70", "t=90", "t=20", "battery=5"]));
            (minute, sent[flow]) = (minute + dice.pick(&apart), sent[flow] + 1);
            readings.push((minute, body, flow, sent[flow]));
        }
        let fires = fires_in(&Vec::from_iter(readings.iter().map(|it| (it.0, it.1))));
        (seed % 2 == 0).then(|| dice.shuffle(&mut readings));
        let mut posts = [1, 3].map(|number| post_with("t>60", &[1, 3], number, &[]));
        for (minute, body, flow, seq) in readings {
            let (to, post) = [(NodeId(1), 0), (NodeId(3), 1), (NodeId::ANY_POST, dice.below(2))][flow];
            hear_for(to, &mut posts[post], seq, minute, body);
            let [one, other] = &mut posts;
            (dice.below(8) == 0).then(|| one.exchange_with(other, NOW));
        }
        let [mut one, mut other] = posts;
        (0..2).for_each(|_| one.exchange_with(&mut other, NOW));
        let minutes = minutes_of_alerts(&one);
        assert!(fires.iter().all(|fire| minutes.iter().any(|it| (fire.0..=fire.1).contains(it))), "seed {seed}");
        assert_eq!(shown(&one), shown(&other), "seed {seed}");
    }
}

#[test]
fn no_acknowledgement_covers_what_its_maker_was_not_shown() {
    for seed in 0..1500 {
        let (mut dice, mut posts) = (Dice::new(seed), [1, 3, 4].map(|it| post_with("t>60", &[1, 3, 4], it, &[])));
        let (mut raised, mut acknowledged) = (BTreeSet::new(), BTreeSet::new());
        for seq in 0..24 {
            let index = dice.below(3);
            let [here, there] = posts.get_disjoint_mut([index, (index + 1) % 3]).unwrap();
            match dice.below(6) {
                0 => {
                    acknowledge_all(here);
                    acknowledged.extend(shown(here));
                }
                1 => here.exchange_with(there, NOW),
                _ => {
                    // Two fires, an hour apart.
                    let minute = (60 * dice.below(2) + dice.below(25)) as u64;
                    hear_for(NodeId::ANY_POST, here, seq, minute, &format!("t={}", dice.pick(&[61, 95, 340])));
                    raised.extend(shown(here));
                }
            }
        }
        for index in 0..12 {
            let [here, there] = posts.get_disjoint_mut([index % 3, (index + 1) % 3]).unwrap();
            here.exchange_with(there, NOW);
        }
        let at_the_end = shown(&posts[0]);
        assert!(posts.iter().all(|post| shown(post) == at_the_end), "seed {seed}");
        assert!(at_the_end.iter().filter(|it| it.2).eq(&acknowledged), "seed {seed}");
        for (minute, value, _) in raised {
            assert!(at_the_end.iter().any(|it| it.0 / 60 == minute / 60 && it.1 >= value), "seed {seed}");
        }
    }
}

#[test]
fn an_acknowledgement_does_not_cover_a_fire_that_grows_far_worse() {
    for (is_acknowledged, expected) in
        [(true, &[(0, 61, true), (3, 130, true), (5, 340, true)][..]), (false, &[(5, 340, false)])]
    {
        let [mut one, mut other] = [1, 3].map(|number| post(number, &[]));
        for (minute, value) in [61, 70, 110, 130, 190, 340, 61, 400].into_iter().enumerate() {
            hear(&mut one, minute, minute as u64, &format!("t={value}"));
            is_acknowledged.then(|| acknowledge_all(&mut one));
            one.exchange_with(&mut other, NOW);
        }
        assert_eq!([&one, &other].map(shown), [expected; 2]);
    }
}

#[test]
fn a_fire_of_unknown_age_hides_no_new_one() {
    let old = reading(NodeId(1), 0, Duration::from_secs(60), "t=90");
    let [mut one, mut other, mut direct] = [1, 3, 4].map(|number| post(number, &[]));
    one.hear(&old, false, NOW);
    acknowledge_all(&mut one);
    other.ledger.unsure_before = Some(NOW);
    one.tell(&mut other, NOW);
    direct.hear(&embermesh_api::Delivery { may_be_older: true, ..old }, false, NOW);
    for picture in [&mut other, &mut direct] {
        (1..4).for_each(|seq| hear(picture, seq, LAST_MINUTE, "t=70"));
        assert_eq!(minutes_of_alerts(picture), [LAST_MINUTE - 1, LAST_MINUTE]);
    }
}

#[test]
fn a_fire_that_grows_by_a_rules_second_condition_has_one_more_alert() {
    let mut picture = post_with("rh<15 and t>50", &[], 1, &[]);
    for (seq, body) in ["rh=10 t=51", "rh=12 t=400", "rh=12 t=410", "rh=11 t=390"].iter().enumerate() {
        hear(&mut picture, seq, seq as u64, body);
    }
    assert_eq!(minutes_of_alerts(&picture), [0, 1]);
}

#[test]
fn a_post_that_ranks_only_by_the_first_condition_withdraws_no_grown_fire_here() {
    let [mut one, mut old] = [1, 3].map(|number| post_with("rh<15 and t>50", &[], number, &[]));
    for (seq, body) in ["rh=10 t=51", "rh=12 t=400"].iter().enumerate() {
        hear(&mut one, seq, seq as u64, body);
    }
    one.exchange_with(&mut old, NOW);
    one.take_rows(Which::Changed);
    let grown = old.alerts.newest_first().next().unwrap().1.print;
    old.withdraw_alert(grown, NOW);
    one.exchange_with(&mut old, NOW);
    hear(&mut one, 2, 2, "rh=12 t=400");
    one.exchange_with(&mut old, NOW);
    assert_eq!([&one, &old].map(minutes_of_alerts), [vec![0, 1], vec![0]]);
}

#[test]
#[should_panic(expected = "each reading has an alert")]
fn a_slow_sensors_fire_has_one_alert_among_several_posts_though_its_rule_states_no_gap() {
    let mut picture = post_with("t>60", &[1, 3], 1, &[]);
    (0..3).for_each(|seq| hear(&mut picture, seq, 30 * seq as u64, "t=70"));
    assert_eq!(minutes_of_alerts(&picture), [0], "each reading has an alert");
}

#[test]
fn an_alert_that_waits_does_not_give_way_to_one_that_was_acknowledged_elsewhere() {
    for (first, second) in [(61, 340), (95, 95), (340, 61)] {
        for is_first_to_ask in [true, false] {
            let [mut one, mut other] = [1, 3].map(|number| post(number, &[]));
            hear(&mut one, 0, 1, &format!("t={first}"));
            acknowledge_all(&mut one);
            hear(&mut other, 1, 2, &format!("t={second}"));
            for _ in 0..3 {
                if is_first_to_ask { one.exchange_with(&mut other, NOW) } else { other.exchange_with(&mut one, NOW) }
            }
            assert_eq!([&one, &other].map(shown), [[(1, first, true), (2, second, false)]; 2]);
        }
    }
}

#[test]
fn an_alert_comes_back_if_the_one_that_it_gave_way_to_had_been_acknowledged_by_then() {
    let later = |seconds| NOW.plus(Duration::from_secs(seconds));
    for (second, acknowledged_s, comes_back) in [(95, 10, true), (61, 10, true), (61, 30, false)] {
        let [mut one, mut other, mut courier] = [1, 3, 4].map(|number| post_with("t>60", &[1, 3, 4], number, &[]));
        hear(&mut one, 0, 1, "t=95");
        one.exchange_with(&mut courier, NOW);
        hear(&mut other, 1, 2, &format!("t={second}"));
        courier.tell(&mut other, later(20));
        assert_eq!(shown(&other), [(1, 95, false)]);
        other = post_among(&[1, 3, 4], 3, &other.take_rows(Which::All));
        acknowledge_all(&mut one);
        one.publish(later(acknowledged_s));
        (0..2).for_each(|_| one.exchange_with(&mut other, later(40)));
        let expected = &[(1, 95, true), (2, second, false)][..=usize::from(comes_back)];
        assert_eq!([&one, &other].map(shown), [expected; 2]);
    }
}

#[test]
fn after_an_acknowledgement_no_alert_that_was_waiting_elsewhere_vanishes_in_its_favour() {
    for seed in 0..1500 {
        let (mut dice, mut posts) = (Dice::new(seed), [1, 3, 4].map(|it| post_with("t>60", &[1, 3, 4], it, &[])));
        let (mut unanswered, mut now) = (BTreeSet::new(), NOW);
        for seq in 0..30 {
            let (index, step) = (dice.below(3), 1 + dice.below(2));
            let [here, there] = posts.get_disjoint_mut([index, (index + step) % 3]).unwrap();
            now = now.plus(Duration::from_secs(1));
            match dice.below(5) {
                0 if shown(here).iter().any(|it| !it.2) => {
                    acknowledge_all(here);
                    here.publish(now);
                    unanswered = posts.iter().flat_map(shown).filter(|it| !it.2).collect();
                }
                0..=2 => here.tell(there, now),
                _ => hear_for(NodeId::ANY_POST, here, seq, seq as u64 / 4, &format!("t={}", dice.pick(&[61, 95, 340]))),
            }
        }
        for index in 0..12 {
            let [here, there] = posts.get_disjoint_mut([index % 3, (index + 1) % 3]).unwrap();
            here.exchange_with(there, now);
        }
        let at_the_end = shown(&posts[0]);
        assert!(posts.iter().all(|post| shown(post) == at_the_end), "seed {seed}");
        for (minute, value, _) in unanswered {
            let answers = |it: &(u64, u32, bool)| (it.0, it.1) == (minute, value) || (!it.2 && it.1 >= value);
            assert!(at_the_end.iter().any(answers), "seed {seed}");
        }
    }
}

/// Post 1 gets two hot readings within the rule's gap, and post 3 the clear one between them.
fn minutes_of_alerts_under_a_gap(are_joined: bool) -> [Vec<u64>; 2] {
    let [mut one, mut other] = [1, 3].map(|number| post_with("t>60 gap 45m", &[1, 3], number, &[]));
    for (seq, minute, body) in [(0, 0, "t=90"), (1, 15, "t=20"), (2, 30, "t=70")] {
        hear_for(NodeId::ANY_POST, if seq == 1 { &mut other } else { &mut one }, seq, minute, body);
        are_joined.then(|| one.exchange_with(&mut other, NOW));
    }
    (0..2).for_each(|_| one.exchange_with(&mut other, NOW));
    [&one, &other].map(minutes_of_alerts)
}

#[test]
fn a_clear_reading_at_another_post_parts_two_fires_within_a_gap() {
    assert_eq!(minutes_of_alerts_under_a_gap(true), [[0, 30]; 2]);
}

#[test]
fn a_clear_reading_at_a_post_that_was_apart_parts_two_fires_within_a_gap() {
    assert_eq!(minutes_of_alerts_under_a_gap(false), [[0, 30]; 2], "a fire is hidden");
}

#[test]
fn no_fire_is_hidden_under_a_gap_whichever_posts_had_its_clear_readings() {
    for seed in 0..2000 {
        let (mut dice, mut sent, mut readings, mut minute) = (Dice::new(seed), [0; 3], Vec::new(), 0);
        let apart = [[15; 3], [1, 4, 9], [4, 11, 40]][dice.below(3)];
        for _ in 0..16 {
            let (post, body) = (dice.below(2), dice.pick(&["t=70", "t=90", "t=20", "battery=5"]));
            let (flow, to) = if seed % 2 == 0 { (2, NodeId::ANY_POST) } else { (post, NodeId([1, 3][post])) };
            (minute, sent[flow]) = (minute + dice.pick(&apart), sent[flow] + 1);
            readings.push((minute, body, post, to, sent[flow]));
        }
        let hot = Vec::from_iter(readings.iter().filter(|it| matches!(it.1, "t=70" | "t=90")).map(|it| it.0));
        let is_parted = |from, to| readings.iter().any(|it| it.1 == "t=20" && (from..to).contains(&it.0));
        let fires = hot.chunk_by(|&from, &to| to - from <= 10 || (to - from <= 45 && !is_parted(from, to)));
        let fires = Vec::from_iter(fires.map(|fire| (fire[0], fire[fire.len() - 1])));
        (seed % 4 < 2).then(|| dice.shuffle(&mut readings));
        let mut posts = [1, 3].map(|number| post_with("t>60 gap 45m", &[1, 3], number, &[]));
        for (minute, body, post, to, seq) in readings {
            hear_for(to, &mut posts[post], seq, minute, body);
            let [one, other] = &mut posts;
            (dice.below(6) == 0).then(|| one.exchange_with(other, NOW));
        }
        let [mut one, mut other] = posts;
        (0..10).for_each(|_| one.exchange_with(&mut other, NOW));
        let minutes = minutes_of_alerts(&one);
        let has_an_alert = |fire: &(u64, u64)| minutes.iter().any(|it| (fire.0..=fire.1).contains(it));
        assert!(fires.iter().all(has_an_alert), "seed {seed}: {fires:?} have {minutes:?}");
        assert_eq!(shown(&one), shown(&other), "seed {seed}");
    }
}

#[test]
fn a_slow_sensors_fire_has_one_alert_under_a_gap_if_one_post_has_all_its_readings() {
    let mut picture = post_with("t>60 gap 45m", &[1, 3], 1, &[]);
    for seq in 0..12 {
        hear_for(NodeId::ANY_POST, &mut picture, seq, 15 * seq as u64, ["t=95", "battery=80"][seq % 2]);
        picture.rules = Rules::load(&picture.take_rows(Which::All)).unwrap();
    }
    assert_eq!(minutes_of_alerts(&picture), [0]);
}

fn words_of_alerts(picture: &Picture) -> Vec<(u32, &str)> {
    let all = picture.alerts.newest_first().map(|(_, alert)| &alert.heard);
    all.map(|heard| (heard.id.flow.source.0, heard.body.text.as_deref().unwrap())).collect()
}

#[test]
fn a_rule_with_several_conditions_is_met_only_by_a_reading_that_meets_them_all() {
    let mut picture = post_with("t>50 and rh<15", &[], 1, &[]);
    for (seq, body) in ["t=70 rh=40", "t=20 rh=5", "t=70", "rh=5", "t=20 rh=5%", "t=70 rh=5%"].iter().enumerate() {
        hear(&mut picture, seq, 20 * seq as u64, body);
    }
    assert_eq!((words_of_alerts(&picture), picture.rules.unread["t > 50 and rh < 15"].count), (vec![], 1));
    hear(&mut picture, 6, 200, "rh=12.5 t=61");
    assert_eq!(words_of_alerts(&picture), [(2, "t is 61 and rh is 12.5 (rule: t > 50 and rh < 15)")]);
}

/// Sensors 3 to 5 reach the post through sensor 2, and sensor 6 directly. Each reports every minute in which it `is_up`.
fn watched_for_silence(minutes: u64, is_up: impl Fn(u32, u64) -> bool) -> Picture {
    let roles = (1..=6).map(|node| (NodeId(node), if node == 1 { Role::Post } else { Role::Sensor }));
    let mut picture = Picture::load(roles, &[], &[]).unwrap();
    picture.rules.add("silent 10m".parse().unwrap());
    for minute in 0..minutes {
        let now = NOW.plus(Duration::from_secs(60 * minute));
        for node in (2..=6).filter(|&node| is_up(node, minute)) {
            let mut one = reading(NodeId(1), minute as usize, Duration::ZERO, "t=20");
            one.id.flow.source = NodeId(node);
            picture.nodes.hear_health(one.id, now, &health_via(if (3..=5).contains(&node) { 2 } else { 1 }));
            picture.hear(&one, false, now);
        }
        picture.judge_silences(NodeId(1), NOW, now);
    }
    picture
}

#[test]
fn each_silence_of_a_sensor_has_one_alert() {
    let picture = watched_for_silence(200, |node, minute| node != 4 || minute < 20 || (60..65).contains(&minute));
    assert_eq!(words_of_alerts(&picture), [(4, "its readings have stopped (rule: silent 10m)"); 2]);
    assert_eq!(words_of_alerts(&watched_for_silence(60, |node, minute| node != 4 || minute % 9 == 0)), []);
}

#[test]
fn a_silent_relay_has_one_alert_for_all_behind_it_and_they_have_time_to_come_back() {
    let is_up = |node, minute| match node {
        2 => !(20..60).contains(&minute),
        3 => minute < 18,
        4 | 5 => !(19..63).contains(&minute),
        _ => true,
    };
    let relay = (2, "it is silent, and so are 3 sensors behind it (rule: silent 10m)");
    assert_eq!(words_of_alerts(&watched_for_silence(62, is_up)), [relay]);
    let alone = (3, "its readings have stopped (rule: silent 10m)");
    assert_eq!(words_of_alerts(&watched_for_silence(90, is_up)), [alone, relay]);
}

/// Sensors 4 to 6 are behind node 3, which is behind sensor 2. Node 3 is a mast, which sends no readings.
fn watched_behind_a_mast(rule: &str, minutes: u64, is_up: impl Fn(u32, u64) -> bool) -> Vec<u32> {
    let roles = (1..=6).map(|node| (NodeId(node), if node == 1 { Role::Post } else { Role::Sensor }));
    let mut picture = Picture::load(roles, &[], &[]).unwrap();
    picture.rules.add(rule.parse().unwrap());
    for minute in 0..minutes {
        let now = NOW.plus(Duration::from_secs(60 * minute));
        for node in (2..=6).filter(|&node| is_up(node, minute) && (node != 3 || minute % 20 == 0)) {
            let mut one = reading(NodeId(1), minute as usize, Duration::ZERO, "t=20");
            one.id.flow.source = NodeId(node);
            picture.nodes.hear_health(one.id, now, &health_via((node - 1).min(3)));
            (node != 3).then(|| picture.hear(&one, false, now));
        }
        picture.judge_silences(NodeId(1), NOW, now);
    }
    words_of_alerts(&picture).into_iter().rev().map(|(node, _)| node).collect()
}

#[test]
fn a_mast_that_passes_readings_is_not_blamed_for_a_burnt_sensor() {
    for first in 20..40 {
        let is_up = |node, minute| minute < [99, 99, first, first + 6, 99][node as usize - 2];
        assert_eq!(watched_behind_a_mast("silent 4m", 60, is_up), [4, 5], "from minute {first}");
    }
}

#[test]
fn nor_is_one_that_was_not_due_to_speak_but_one_that_has_missed_its_report_is() {
    for first in 20..40 {
        assert_eq!(watched_behind_a_mast("silent 4m", 90, |node, minute| node < 4 || minute < first), [4, 5, 6]);
        assert_eq!(watched_behind_a_mast("silent 45m", 200, |node, minute| node < 3 || minute < first), [3]);
        assert_eq!(watched_behind_a_mast("silent 4m", 90, |_, minute| minute < first), [2]);
    }
}

#[test]
fn a_sensor_that_has_outlived_its_relay_has_its_own_alert() {
    let picture = watched_for_silence(90, |node, minute| minute < [20, 60, 99, 99, 99][node as usize - 2]);
    assert_eq!(Vec::from_iter(words_of_alerts(&picture).into_iter().map(|(node, _)| node)), [3, 2]);
    let picture = watched_for_silence(90, |node, minute| minute < [20, 60, 20, 20, 99][node as usize - 2]);
    assert_eq!(words_of_alerts(&picture)[0], (3, "its readings have stopped (rule: silent 10m)"));
}

#[test]
fn a_post_counts_no_silence_for_which_it_was_off() {
    let (mut picture, back) = (watched_for_silence(5, |_, _| true), NOW.plus(Duration::from_secs(86_400)));
    picture.judge_silences(NodeId(1), back, back.plus(Duration::from_secs(590)));
    assert_eq!(words_of_alerts(&picture), []);
}

#[test]
fn nor_does_one_about_another_rule_that_the_same_reading_met() {
    for rules in [["t > 60", "co > 5"], ["co > 5", "t > 60"], ["t > 60", "t > 69"]] {
        let [mut one, mut other] = [0, 1].map(|index| post_with(rules[index], &[1, 3], [1, 3][index], &[]));
        [&mut one, &mut other].into_iter().for_each(|post| hear_for(NodeId::ANY_POST, post, 0, 1, "t=70 co=9"));
        acknowledge_all(&mut one);
        (0..3).for_each(|_| one.exchange_with(&mut other, NOW));
        for picture in [&one, &other] {
            let waiting = picture.alerts.newest_first().filter(|(_, alert)| !alert.acknowledged);
            let words = Vec::from_iter(waiting.filter_map(|(_, alert)| alert.heard.body.text.as_ref()));
            assert!(matches!(words[..], [words] if words.contains(rules[1])), "{words:?}");
        }
    }
}

#[test]
fn a_clear_reading_that_is_sent_late_parts_two_peaks() {
    let mut picture = post(1, &[]);
    for (seq, (minute, body)) in [(10, "t=70"), (50, "t=90"), (30, "t=20")].into_iter().enumerate() {
        hear(&mut picture, seq, minute, body);
    }
    assert_eq!(minutes_of_alerts(&picture), [10, 50]);
}

#[test]
fn a_spell_whose_readings_move_to_another_post_has_one_alert() {
    for are_joined in [true, false] {
        let [mut one, mut other] = [1, 3].map(|number| post(number, &[]));
        for minute in 0..60 {
            hear(if minute < 30 { &mut one } else { &mut other }, minute as usize, minute, "t=70");
            are_joined.then(|| one.exchange_with(&mut other, NOW));
        }
        (0..2).for_each(|_| one.exchange_with(&mut other, NOW));
        assert_eq!([&one, &other].map(minutes_of_alerts), [[0], [0]]);
    }
}

#[test]
fn two_peaks_in_a_backlog_are_two_fires_since_another_post_may_have_the_clear_reading() {
    let mut picture = post_with("t>60", &[1, 3], 1, &[]);
    hear(&mut picture, 0, LAST_MINUTE - 80, "t=90");
    hear(&mut picture, 1, LAST_MINUTE, "t=99");
    assert_eq!(minutes_of_alerts(&picture), [LAST_MINUTE - 80, LAST_MINUTE]);
}

#[test]
fn an_even_pace_joins_no_fires() {
    let mut picture = post_with("t>60", &[1, 3], 1, &[]);
    (1..=3).for_each(|seq| hear(&mut picture, seq, 40 * seq as u64, "t=90"));
    assert_eq!(minutes_of_alerts(&picture), [40, 80, 120]);
}

#[test]
fn a_rule_with_a_gap_joins_a_slow_sensors_readings_until_one_is_clear_or_the_gap_is_over() {
    let mut picture = post_with("t>60 gap 45m", &[1, 3], 1, &[]);
    hear(&mut picture, 0, 1, "t=20");
    (1..=6).for_each(|seq| hear(&mut picture, seq, 200 + 40 * seq as u64, "t=90"));
    assert_eq!(minutes_of_alerts(&picture), [240]);
    for (seq, minute, body) in [(7, 486, "t=90"), (8, 520, "t=90"), (9, 500, "t=20")] {
        hear(&mut picture, seq, minute, body);
    }
    assert_eq!(minutes_of_alerts(&picture), [240, 486, 520]);
}

#[test]
fn a_restart_after_each_battery_report_repeats_no_alert() {
    let (mut picture, mut saved) = (post_with("t>60 gap 20m", &[], 1, &[]), BTreeMap::new());
    for seq in 0..12 {
        hear(&mut picture, seq, seq as u64 * 8, ["t=95", "battery=80"][seq % 2]);
        saved.extend(picture.take_rows(Which::Changed).into_iter().map(|row| (row.name.clone(), row)));
        picture.rules = Rules::load(&Vec::from_iter(saved.values().cloned())).unwrap();
    }
    assert_eq!(minutes_of_alerts(&picture), [0]);
}

#[test]
fn news_of_other_times_does_not_make_a_long_backlog_repeat_an_alert() {
    let mut picture = post(1, &[]);
    for fire in 0..40 {
        hear(&mut picture, 10 * fire, 100 * fire as u64, "t=90");
    }
    hear(&mut picture, 95, 950, "t=90");
    hear(&mut picture, 391, 3901, "t=90");
    assert_eq!(minutes_of_alerts(&picture).len(), 41);
}

#[test]
fn a_reading_that_is_dated_back_does_not_replace_another_posts_fresh_one() {
    let [mut one, mut other] = [1, 3].map(|number| post(number, &[]));
    hear(&mut one, 0, LAST_MINUTE, "t=95");
    let old = reading(NodeId(1), 1, Duration::from_secs(1800), "t=22");
    other.hear(&embermesh_api::Delivery { prior_age: Some(old.age), ..old }, false, NOW);
    (0..2).for_each(|_| one.exchange_with(&mut other, NOW));
    assert_eq!([one, other].map(|it| it.nodes.get(NodeId(2)).unwrap().reading.unwrap().id.seq), [0, 0]);
}

#[test]
fn a_spell_that_an_earlier_release_saved_raises_no_second_alert() {
    let at = NOW.0 - 60_000 * (LAST_MINUTE - 10);
    let value = format!(r#"{{"from":{at},"to":{at},"clear_at":0,"next":"2-1-reading-00c0ffee1234-4"}}"#);
    let mut picture = post(1, &[Row { name: r#"spells ["t > 60",2]"#.into(), value: Some(value) }]);
    for (seq, minute, body) in [(4, 70, "t=70"), (5, 71, "t=20"), (6, 90, "t=70")] {
        hear(&mut picture, seq, minute, body);
    }
    assert_eq!(minutes_of_alerts(&picture), [90]);
}

#[test]
fn a_reading_that_a_rule_cannot_read_is_counted() {
    let mut picture = post(1, &[]);
    let unreadable = [
        "t=95C",
        "t: 95",
        "T=95C",
        "{'t': 95}",
        r#"{"t": NaN}"#,
        r#"{"t": [95]}"#,
        "t=1,013",
        r#"{"t": "97C", "cpu": {"t": 40}}"#,
    ];
    for (seq, body) in unreadable.iter().chain(&["battery=5", r#"{"cpu": {"t": 70}}"#, "t=20"]).enumerate() {
        hear(&mut picture, seq, 1, body);
    }
    assert_eq!(picture.rules.unread["t > 60"].count, unreadable.len() as u64);
}

#[test]
fn a_rule_reads_a_name_in_other_capitals_unless_the_reading_has_its_own_spelling_too() {
    let rule = Condition::read("in.temp_c > 60").unwrap();
    let value = |body: &[u8]| rule.value_in(&Contents::of(body, body.len() as u64));
    for body in [&br#"{"In": {"Temp_C": 99}}"#[..], b"IN.TEMP_C=20 In.Temp_C=99", b"\xa1\x62in\xa1\x66Temp_C\x18\x63"] {
        assert_eq!(value(body), Ok(Some(99.0)));
    }
    assert_eq!([&b"in.Temp_C=20"[..], b"in.Temp_C=99 in.temp_c=20"].map(value), [Ok(Some(20.0)); 2]);
    assert!(value(b"in.Temp_C=99C").is_err() && value(b"in.Temp_C=20 in.Temp_C=99C").is_err());
}

#[test]
fn whatever_follows_a_comma_hides_no_fire() {
    let tails = ["1700000000", "2027-01-09", "125", "5", "20,1013", "20.5", "12:30:05", "4th", "ok", "", "-3", "1e3"];
    for (number, alerts) in [("95", 1), ("95.5", 1), ("20", 0), ("20.5", 0)] {
        for tail in tails {
            let mut picture = post(1, &[]);
            hear(&mut picture, 0, 1, &format!("t={number},{tail}"));
            assert_eq!(minutes_of_alerts(&picture).len(), alerts, "{number},{tail}");
        }
    }
}

#[test]
fn a_unit_or_an_exponent_does_not_cut_a_number_off_at_its_comma() {
    for (body, alerts, is_counted) in [
        ("t=9,520000e+01", 1, false),
        ("t=2,5E1", 0, false),
        ("t=95,5°C", 1, false),
        ("t=20,5°C", 0, false),
        ("t=60,8°C", 0, true),
        ("t=1,250/cm3", 0, true),
        ("t=60,8/s", 0, true),
        ("t=60,8/rh=20", 0, true),
        ("t=60,8|rh=20", 1, false),
        ("t=20|21|95", 0, true),
        ("t=20,5|21,5|95,5", 0, true),
        ("t=95,5|96,5", 1, false),
        ("t=95.5|1799494800", 1, false),
        ("t=20.125,1013", 0, false),
        ("t=60,8.", 1, false),
        ("t=1.250,500", 0, true),
        ("t=1\u{202f}250", 1, false),
        ("t=95\u{a0}°C", 1, false),
        (r#"{"t": "1,013 K"}"#, 0, true),
        (r#"{"t": "1.013,5"}"#, 0, true),
    ] {
        let mut picture = post(1, &[]);
        hear(&mut picture, 0, 1, body);
        let shown = (minutes_of_alerts(&picture).len(), picture.rules.unread.contains_key("t > 60"));
        assert_eq!(shown, (alerts, is_counted), "{body}");
    }
}

#[test]
fn a_fire_hours_after_the_last_has_its_own_alert_though_no_clear_reading_came() {
    assert_eq!(alerts(&[(1, 70.0), (300, 200.0), (301, 300.0)]), [1, 300]);
}

#[test]
fn so_has_one_within_the_hour() {
    let mut picture = post(1, &[]);
    for (seq, minute, body) in [(0, 1, "t=70"), (1, 30, "battery=90"), (2, 60, "t=200")] {
        hear(&mut picture, seq, minute, body);
    }
    assert_eq!(minutes_of_alerts(&picture), [1, 60]);
}

#[test]
fn a_slow_sensor_that_also_reports_its_battery_raises_one_alert_only_under_a_rule_with_a_gap() {
    for (rule, alerts) in [("t>60 gap 20m", &[0][..]), ("t>60", &[0, 16, 32, 48, 64, 80])] {
        let mut picture = post_with(rule, &[], 1, &[]);
        (0..12).for_each(|seq| hear(&mut picture, seq, seq as u64 * 8, ["t=95", "battery=80"][seq % 2]));
        assert_eq!(minutes_of_alerts(&picture), alerts);
    }
}

#[test]
fn but_fires_at_an_even_pace_have_an_alert_each_if_they_last_or_a_cool_reading_parts_them() {
    for (cycle, alerts) in [(["t=95", "t=96", "ok", "ok"], [0, 32, 64]), (["t=95", "ok", "t=20", "ok"], [0, 32, 64])] {
        let mut picture = post(1, &[]);
        (0..12).for_each(|seq| hear(&mut picture, seq, seq as u64 * 8, cycle[seq % 4]));
        assert_eq!(minutes_of_alerts(&picture), alerts);
    }
}

#[test]
fn every_value_in_a_batch_of_samples_is_judged() {
    for body in ["t=20\nt=95", "t=2O\nt=95", "{\"t\": 20}\n{\"t\": 95}\n", "{\"t\": 20, \"rh\": NaN}\r\n{\"t\": 95}"] {
        let mut picture = post(1, &[]);
        hear(&mut picture, 0, 1, body);
        assert_eq!(minutes_of_alerts(&picture), [1], "{body}");
    }
}

#[test]
fn a_sample_that_cannot_be_read_is_counted_beside_one_that_can() {
    for (body, is_counted) in [
        ("t=20\nt=95C", true),
        ("t=20\nt: 95", true),
        ("t=20\n{\"t\": 95}", true),
        (r#"{"t": 20}, {"t" : 95}"#, true),
        (r#"{"t": 20} {"t": "95C"}"#, true),
        (r#"{"t": 20, "earlier": [{"t": 95}]}"#, true),
        ("t=20 t=21 cpu-t=70 T=1799494800 at=noon", false),
        (r#"{"t": 20, "kind": "t", "units": {"t": "C"}}"#, false),
    ] {
        let mut picture = post(1, &[]);
        hear(&mut picture, 0, 1, body);
        assert_eq!(picture.rules.unread.contains_key("t > 60"), is_counted, "{body}");
    }
}

#[test]
fn so_is_one_in_cbor_or_beyond_what_the_post_reads() {
    let rule = Condition::read("t > 60").unwrap();
    let cbor = b"\xa1\x61t\x14\xa1\x61t\x6395C";
    assert!(rule.value_in(&Contents::of(cbor, cbor.len() as u64)).is_err());
    assert!(rule.value_in(&Contents::of(b"t=20\nt=21\nt=", 100)).is_err());
    let cbor = b"\xa2\x61t\x14\x63bat\x18\x50";
    assert_eq!(rule.value_in(&Contents::of(cbor, cbor.len() as u64)), Ok(Some(20.0)));
    let cbor = b"\xa2\x61t\x14\x61n\x19\x61\x74";
    assert_eq!(rule.value_in(&Contents::of(cbor, cbor.len() as u64)), Ok(Some(20.0)));
}

#[test]
fn no_later_sample_in_cbor_is_passed_over() {
    let rule = Condition::read("t > 60").unwrap();
    let value_in = |cbor: &[u8]| rule.value_in(&Contents::of(cbor, cbor.len() as u64));
    assert_eq!(value_in(b"\xa1\x61t\x14\n\xa1\x61t\x18\x5f\n"), Ok(Some(95.0)), "one on each line");
    assert_eq!(value_in(b"\xa2\x61t\x18\x5f\x61t\x14"), Ok(Some(95.0)), "a repeated name");
    assert!(value_in(b"\xa2\x61t\x14\x63all\x81\xa1\x61t\x18\x5f").is_err(), "in a list");
    assert_eq!(value_in(b"\xa2\x61t\x14\x63all\x81\xa1\x63bat\x18\x5f"), Ok(Some(20.0)), "another name in a list");
}

#[test]
fn a_second_alert_that_was_acknowledged_while_the_posts_were_apart_stays_on_record() {
    for is_first_to_ask in [true, false] {
        let [mut one, mut other] = [1, 3].map(|number| post(number, &[]));
        hear(&mut one, 0, 1, "t=70");
        hear(&mut other, 1, 2, "t=71");
        other.alerts.acknowledge(u64::MAX, None, &Acknowledger { post: NodeId(3), name: None });
        for _ in 0..3 {
            if is_first_to_ask { one.exchange_with(&mut other, NOW) } else { other.exchange_with(&mut one, NOW) }
        }
        for picture in [&one, &other] {
            let acknowledged = picture.alerts.newest_first().filter(|(_, alert)| alert.acknowledged);
            assert_eq!(Vec::from_iter(acknowledged.map(|(_, alert)| alert.heard.id.seq)), [1]);
        }
    }
}

#[test]
fn a_rule_that_comes_late_alerts_though_the_reading_has_met_another() {
    let [mut one, mut other] = [1, 3].map(|number| post(number, &[]));
    hear(&mut one, 0, 1, "t=70 smoke=9");
    one.alerts.acknowledge(u64::MAX, None, &Acknowledger { post: NodeId(1), name: None });
    one.exchange_with(&mut other, NOW);
    one.rules.add("smoke > 5".parse().unwrap());
    let reading = one.nodes.get(NodeId(2)).unwrap().reading.unwrap().clone();
    one.judge(&reading, Evidence::Own { contents: &reading.body.contents(), in_doubt: false }, Some("smoke > 5"), NOW);
    one.exchange_with(&mut other, NOW);
    let restarted = post(1, &one.take_rows(Which::All));
    for picture in [one, other, restarted] {
        let shown = picture.alerts.newest_first().map(|(_, it)| (it.heard.body.text.as_deref(), it.acknowledged));
        assert_eq!(Vec::from_iter(shown), [(Some("smoke is 9 (rule: smoke > 5); t is 70 (rule: t > 60)"), false)]);
    }
}

#[test]
fn a_rule_has_one_spelling_and_nonsense_is_refused() {
    assert_eq!(" wind.mps>=1.50e1 ".parse::<Rule>().unwrap().to_string(), "wind.mps >= 15");
    assert_eq!("gap>1 gap 90min".parse::<Rule>().unwrap().to_string(), "gap > 1 gap 1h 30m");
    assert_eq!("air gap > 1".parse::<Rule>().unwrap().to_string(), "air gap > 1");
    for text in ["air and gap > 1 and wind gap and < 2 gap 1h", "silent 45m", "silent hours > 3"] {
        assert_eq!(text.parse::<Rule>().unwrap().to_string(), text);
    }
    for text in ["t > 6 and", "t > 6 and 7", "t > 6 or r < 2", "t > 6 gap 1h and r", "silent", "silent 1s", "silent 9"]
    {
        assert!(text.parse::<Rule>().is_err(), "{text}");
    }
    for text in ["t > 6 gap", "t > 6 gap 20", "t > 6 gap 10m", "t > 6 gap 2d"] {
        assert!(text.parse::<Rule>().is_err(), "{text}");
    }
    for text in ["", "t", "> 6", "t > hot", "t > nan", "t => 6", "t = 6", "5 < t < 6", "t > 6,5"] {
        assert!(text.parse::<Rule>().is_err(), "{text}");
    }
}
