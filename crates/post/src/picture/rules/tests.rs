use std::time::Duration;

use embermesh_api::Delivery;
use embermesh_bundle::Role;
use embermesh_daemon::fleet::Member;

use super::*;
use crate::picture::Picture;
use crate::picture::alerts::Acknowledger;

const NOW: Moment = Moment(1 << 40);
const LAST_MINUTE: u64 = 5000;

fn post(number: u32, saved: &[Row]) -> Picture {
    let mut picture = Picture::load(std::iter::empty(), &[], saved).unwrap();
    picture.begin_sharing(NodeId(number), [0; 4], NOW);
    picture.rules.add("t>60".parse().unwrap());
    picture
}

fn hear(picture: &mut Picture, seq: usize, minute: u64, body: &str) {
    let (hops, lifetime, later_start, source_date_s, prior_age, health, name) = Default::default();
    let (id, len) = (format!("2-1-reading-00c0ffee1234-{seq}").parse().unwrap(), body.len() as u64);
    let (age, body) = (Duration::from_secs(60 * (LAST_MINUTE - minute)), Some(body.into()));
    picture.hear(
        &Delivery { id, len, body, hops, age, lifetime, later_start, source_date_s, prior_age, health, name },
        false,
        NOW,
    );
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
    let may_last = |from, to| to - from <= 90 && !has("t=20", from, to);
    let is_paced = |three: &&[u64]| {
        let (one, other) = (three[1] - three[0], three[2] - three[1]);
        one.min(other) > 10 && 10 * one.abs_diff(other) <= one && three.windows(2).all(|it| may_last(it[0], it[1]))
    };
    let is_one_fire = |&from: &u64, &to: &u64| {
        to - from <= 10
            || (may_last(from, to) && !has("battery=5", from, to))
            || hot.windows(3).filter(is_paced).any(|three| three.contains(&from) && three.contains(&to))
    };
    hot.chunk_by(is_one_fire).map(|fire| (fire[0], fire[fire.len() - 1])).collect()
}

#[test]
fn every_fire_has_one_alert_at_every_post_whatever_the_order_of_arrival() {
    for seed in 0..1500 {
        let mut dice = blake3::Hasher::new().update(&u32::to_le_bytes(seed)).finalize_xof();
        let mut below = |bound: usize| {
            let mut bytes = [0; 2];
            dice.fill(&mut bytes);
            usize::from(u16::from_le_bytes(bytes)) % bound
        };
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

/// Post 1, which has long been joined to post 3.
fn one_of_two_posts() -> Picture {
    let posts = [1, 3].map(|number| Member::new(NodeId(number), Role::Post));
    let mut picture = Picture::load(std::iter::empty(), &posts, &[]).unwrap();
    picture.rules.add("t>60".parse().unwrap());
    picture.reach.survey(&picture.nodes, |_| true, NOW);
    picture
}

#[test]
fn two_peaks_in_a_backlog_are_two_fires_since_another_post_may_have_the_clear_reading() {
    let mut picture = one_of_two_posts();
    hear(&mut picture, 0, LAST_MINUTE - 80, "t=90");
    hear(&mut picture, 1, LAST_MINUTE, "t=99");
    assert_eq!(minutes_of_alerts(&picture), [LAST_MINUTE - 80, LAST_MINUTE]);
}

fn tell_of_the_last_as_for_post_3(picture: &mut Picture) {
    let mut told = picture.nodes.get(NodeId(2)).unwrap().reading.unwrap().clone();
    told.id.flow.destination = NodeId(3);
    picture.judge(&told, Evidence::Hearsay(&told.body.contents()), None, NOW);
}

#[test]
fn an_even_pace_joins_no_fires_of_a_sensor_that_is_known_to_take_turns_between_posts() {
    let mut picture = one_of_two_posts();
    hear(&mut picture, 0, 1, "t=20");
    tell_of_the_last_as_for_post_3(&mut picture);
    (1..=3).for_each(|seq| hear(&mut picture, seq, 40 * seq as u64, "t=90"));
    assert_eq!(minutes_of_alerts(&picture), [40, 80, 120]);
}

#[test]
fn but_a_reading_for_another_post_hours_before_a_fire_does_not_repeat_its_alert() {
    let mut picture = one_of_two_posts();
    hear(&mut picture, 0, 1, "t=20");
    tell_of_the_last_as_for_post_3(&mut picture);
    (1..=6).for_each(|seq| hear(&mut picture, seq, 200 + 40 * seq as u64, "t=90"));
    assert_eq!(minutes_of_alerts(&picture), [240]);
}

#[test]
fn a_restart_after_each_battery_report_repeats_no_alert() {
    let (mut picture, mut saved) = (post(1, &[]), BTreeMap::new());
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
    hear(&mut other, 1, LAST_MINUTE - 30, "t=22");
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
        "T=95",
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
fn a_slow_sensor_that_also_reports_its_battery_raises_one_alert_for_one_fire() {
    let mut picture = post(1, &[]);
    for seq in 0..12 {
        hear(&mut picture, seq, seq as u64 * 8, ["t=95", "battery=80"][seq % 2]);
    }
    assert_eq!(minutes_of_alerts(&picture), [0]);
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
    let rule: Rule = "t > 60".parse().unwrap();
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
    let rule: Rule = "t > 60".parse().unwrap();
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
        assert_eq!(Vec::from_iter(shown), [(Some("t is 70 (rule: t > 60); smoke is 9 (rule: smoke > 5)"), false)]);
    }
}

#[test]
fn a_rule_has_one_spelling_and_nonsense_is_refused() {
    assert_eq!(" wind.mps>=1.50e1 ".parse::<Rule>().unwrap().to_string(), "wind.mps >= 15");
    for text in ["", "t", "> 6", "t > hot", "t > nan", "t => 6", "t = 6", "5 < t < 6", "t > 6,5"] {
        assert!(text.parse::<Rule>().is_err(), "{text}");
    }
}
