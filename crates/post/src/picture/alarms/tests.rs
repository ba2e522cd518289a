use std::collections::{BTreeSet, VecDeque};

use embermesh_api::Delivery;
use embermesh_bundle::{Class, NodeId, Role};

use super::Outlet::{Mqtt, Webhook};
use super::*;
use crate::picture::alerts::{Acknowledger, MOST_ALERTS};
use crate::picture::testing::{Dice, NOW, post_among, reading};

const TICK: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const MINUTE: Duration = Duration::from_secs(60);
const DOWN: Outcome = Outcome::Down(Duration::ZERO);
const OPERATOR: Acknowledger = Acknowledger { post: NodeId(1), name: None };

fn post_with(outlets: &[Outlet], number: u32, saved: &[Row]) -> Picture {
    let mut picture = post_among(&[], number, saved);
    picture.rules.add("t > 60".parse().unwrap());
    picture.alarms.open(outlets.iter().copied(), 10 * MINUTE);
    picture.keep_unpaged();
    picture
}

fn post(saved: &[Row]) -> Picture {
    post_with(&[Mqtt, Webhook], 1, saved)
}

fn hear_a_fire(picture: &mut Picture, node: usize, now: Moment) {
    let mut fire = reading(NodeId(1), 0, Duration::ZERO, "t=99");
    fire.id.flow.source = NodeId(2 + node as u32);
    picture.hear(&fire, false, now);
}

fn alert(node: usize, seq: usize) -> Delivery {
    let mut alert = reading(NodeId(1), seq, Duration::ZERO, "flames");
    (alert.id.flow.source, alert.id.flow.class) = (NodeId(node as u32), Class::Alert);
    alert
}

fn source_of(picture: &Picture, turn: Turn) -> u32 {
    picture.alerts.get(turn.number).unwrap().heard.id.flow.source.0
}

/// Makes the tries of one moment, and returns them. `outcome` is given each one's source.
fn page(picture: &mut Picture, outlet: Outlet, now: Moment, mut outcome: impl FnMut(u32) -> Outcome) -> Vec<Try> {
    let next = || {
        let next = picture.next_try(outlet, now)?;
        picture.handle_outcome(outlet, next.turn, outcome(source_of(picture, next.turn)), now);
        Some(next)
    };
    std::iter::from_fn(next).collect()
}

fn ticks(from: Moment, span: Duration) -> impl Iterator<Item = Moment> {
    (0..span.div_duration_f64(TICK) as u32).map(move |tick| from.plus(tick * TICK))
}

#[test]
fn reminders_come_ever_more_rarely_until_an_operator_acknowledges() {
    let (mut picture, mut sent) = (post(&[]), Vec::new());
    hear_a_fire(&mut picture, 0, NOW);
    for minute in 0..300 {
        let tries = page(&mut picture, Webhook, NOW.plus(minute * MINUTE), |_| Outcome::Taken);
        sent.extend(tries.iter().map(|it| (minute, it.turn.reminder)));
        (minute == 100).then(|| picture.alerts.acknowledge(u64::MAX, None, &OPERATOR));
    }
    assert_eq!(sent, [(0, 0), (10, 1), (30, 2), (70, 3)]);
}

#[test]
fn a_clock_that_leaps_ends_no_alarm_and_no_reminder() {
    let mut picture = post(&[]);
    (0..2).for_each(|node| hear_a_fire(&mut picture, node, NOW));
    page(&mut picture, Webhook, NOW, |node| if node == 2 { DOWN } else { Outcome::Taken });
    let mut picture = post(&picture.take_rows(Which::All));
    let tries = page(&mut picture, Webhook, NOW.plus(100 * WEEK), |_| Outcome::Taken);
    let sent = BTreeSet::from_iter(tries.iter().map(|it| (source_of(&picture, it.turn), it.turn.reminder)));
    assert_eq!(sent, [(2, 0), (3, 1)].into());
}

#[test]
fn a_front_beyond_the_tables_usual_size_is_paged_whole_and_stays_listed() {
    for (nodes, each) in [(400, 30), (1, 12_000)] {
        let mut picture = post_with(&[Webhook], 1, &[]);
        (0..nodes * each).for_each(|count| picture.hear(&alert(2 + count / each, count), false, NOW));
        page(&mut picture, Webhook, NOW, |_| DOWN);
        let mut picture = post_with(&[Webhook], 1, &picture.take_rows(Which::All));
        picture.hear(&alert(2, nodes * each), false, NOW);
        assert_eq!(page(&mut picture, Webhook, NOW, |_| Outcome::Taken).len(), 12_001);
        assert_eq!((picture.alerts.newest_first().count(), picture.alerts.given_up()), (12_001, 0));

        picture.alerts.acknowledge(u64::MAX, None, &OPERATOR);
        picture.hear(&alert(9999, 0), false, NOW);
        assert_eq!(picture.alerts.newest_first().count(), MOST_ALERTS);
    }
}

#[test]
fn a_post_that_can_hold_no_more_counts_what_it_gives_up_and_keeps_a_quiet_nodes_fire() {
    let mut picture = post_with(&[Webhook], 1, &[]);
    picture.alerts.most_waiting = MOST_ALERTS;
    picture.hear(&alert(2, 0), false, NOW);
    (0..MOST_ALERTS + 4).for_each(|seq| picture.hear(&alert(3, seq), false, NOW));
    assert_eq!((picture.alerts.given_up(), picture.alerts.of_node(NodeId(2)).count()), (5, 1));

    let mut picture = post(&picture.take_rows(Which::All));
    assert_eq!(picture.alerts.given_up(), 5);
    picture.alerts.acknowledge(u64::MAX, Some(NodeId(2)), &OPERATOR);
    assert_eq!(post(&picture.take_rows(Which::All)).alerts.given_up(), 0);
}

/// Returns the sources that are paged after damage has taken the queue's rows. Node 3's alert was acknowledged.
fn paged_after_damage(remind_after: Duration) -> Vec<u32> {
    let mut picture = post(&[]);
    (0..2).for_each(|node| hear_a_fire(&mut picture, node, NOW));
    picture.alerts.acknowledge(u64::MAX, Some(NodeId(3)), &OPERATOR);
    let mut saved = picture.take_rows(Which::All);
    saved.retain(|row| !row.name.starts_with("alarms "));
    let mut picture = post(&saved);
    picture.alarms.remind_after = remind_after;
    picture.queue_lost_alarms();
    page(&mut picture, Webhook, NOW, |_| Outcome::Taken).iter().map(|it| source_of(&picture, it.turn)).collect()
}

#[test]
fn an_alarm_whose_row_is_damaged_is_still_paged() {
    assert_eq!(paged_after_damage(MINUTE), [2]);
}

#[test]
#[should_panic(expected = "it looks as if it had been paged")]
fn so_is_one_at_a_post_with_no_reminders() {
    assert_eq!(paged_after_damage(Duration::ZERO), [2], "it looks as if it had been paged");
}

#[test]
#[should_panic(expected = "each dates it by its own clock")]
fn posts_that_each_raise_one_silence_give_it_one_date() {
    let [one, other] = [(1, 0), (3, 70)].map(|(number, later_s)| {
        let mut picture = Picture::load([(NodeId(2), Role::Sensor)].into_iter(), &[], &[]).unwrap();
        picture.rules.add("silent 10m".parse().unwrap());
        picture.alarms.open([Webhook], Duration::ZERO);
        picture.hear(&reading(NodeId(1), 0, Duration::ZERO, "t=20"), false, NOW);
        let now = NOW.plus(11 * MINUTE + later_s * SECOND);
        picture.judge_silences(NodeId(number), NOW, now);
        picture.next_try(Webhook, now).unwrap().particulars
    });
    assert_eq!(one.message, other.message);
    assert_eq!(one.shared_ms, other.shared_ms, "each dates it by its own clock");
}

#[test]
fn a_new_fire_waits_for_no_backlog_and_for_none_that_always_fail() {
    for (failure, has_restarted, own_failures) in [Outcome::Refused, DOWN]
        .into_iter()
        .flat_map(|it| [(it, false, 0), (it, true, 0), (it, false, 2), (it, true, 2)])
    {
        let mut picture = post(&[]);
        (0..2000).for_each(|count| picture.hear(&alert(3 + count / 30, count), false, NOW));
        ticks(NOW, MINUTE).for_each(|now| _ = page(&mut picture, Webhook, now, |_| failure));
        if has_restarted {
            picture = post(&picture.take_rows(Which::All));
        }
        picture.hear(&alert(2, 0), false, NOW.plus(MINUTE));
        let mut tries = 0;
        for now in ticks(NOW.plus(MINUTE), SECOND + own_failures * 5 * SECOND) {
            page(&mut picture, Webhook, now, |node| {
                tries += u32::from(node == 2);
                if node == 2 && tries > own_failures { Outcome::Taken } else { failure }
            });
        }
        assert_eq!(tries, own_failures + 1, "{failure:?}, restarted: {has_restarted}");
    }
}

#[test]
fn a_noisy_node_holds_up_no_earlier_fire_at_a_slow_pager() {
    let mut picture = post(&[]);
    (2..12).for_each(|node| picture.hear(&alert(node, 0), false, NOW));
    let sources = (0..11).map(|second| {
        let now = NOW.plus(second as u32 * SECOND);
        picture.hear(&alert(99, second), false, now);
        let turn = picture.next_try(Webhook, now).unwrap().turn;
        picture.handle_outcome(Webhook, turn, Outcome::Taken, now);
        source_of(&picture, turn)
    });
    assert_eq!(BTreeSet::from_iter(sources).len(), 11);
}

#[test]
fn an_outlet_is_left_alone_for_as_long_as_it_asks() {
    let mut picture = post(&[]);
    (0..20).for_each(|node| hear_a_fire(&mut picture, node, NOW));
    let tried_at = ticks(NOW, 2 * MINUTE + SECOND)
        .filter(|&now| !page(&mut picture, Webhook, now, |_| Outcome::Down(MINUTE)).is_empty());
    assert_eq!(Vec::from_iter(tried_at), [0, 1, 2].map(|minute| NOW.plus(minute * MINUTE)));
}

#[test]
fn an_acknowledgement_ends_the_tries_unless_the_recipient_has_been_away_all_along() {
    for (outcome, goes_on) in [(Outcome::Unanswered, 0), (Outcome::Refused, 0), (Outcome::Queued, 0), (DOWN, 1)] {
        let mut picture = post(&[]);
        hear_a_fire(&mut picture, 0, NOW);
        page(&mut picture, Webhook, NOW, |_| outcome);
        picture.alerts.acknowledge(u64::MAX, None, &OPERATOR);
        let mut picture = post(&picture.take_rows(Which::All));
        assert_eq!(page(&mut picture, Webhook, NOW.plus(MINUTE), |_| Outcome::Taken).len(), goes_on, "{outcome:?}");
    }
}

#[test]
fn an_alert_from_before_the_outlet_is_paged_once_a_later_one_gives_way_to_it() {
    let hear = |picture: &mut Picture, seq: usize, body| {
        picture.hear(&reading(NodeId::ANY_POST, 2 * seq, (20 - 8 * seq as u32) * MINUTE, body), false, NOW);
    };
    let mut picture = post_with(&[], 1, &[]);
    hear(&mut picture, 0, "t=99");
    let mut picture = post(&picture.take_rows(Which::All));
    [2, 1].into_iter().for_each(|seq| hear(&mut picture, seq, "t=70"));
    assert_eq!(picture.alerts.newest_first().count(), 1);
    assert_eq!(page(&mut picture, Webhook, NOW, |_| Outcome::Taken).len(), 1);
}

/// A consumer reads a queue in order. Returns when it paged for each node, of which the last has its fire after ten minutes.
fn pages_of_a_consumer(takes: Duration, loses_its_queue_at: Option<Moment>) -> Vec<(Moment, u32)> {
    let (mut picture, mut queue, mut pages) = (post_with(&[Mqtt], 1, &[]), VecDeque::new(), Vec::new());
    let mut in_hand: Option<(Turn, Moment)> = None;
    picture.alarms.remind_after = Duration::ZERO;
    (0..100).for_each(|node| hear_a_fire(&mut picture, node, NOW));
    for now in ticks(NOW, 12 * MINUTE) {
        (now == NOW.plus(10 * MINUTE)).then(|| hear_a_fire(&mut picture, 100, now));
        queue.extend(page(&mut picture, Mqtt, now, |_| Outcome::Queued).iter().map(|it| it.turn));
        (Some(now) == loses_its_queue_at).then(|| queue.clear());
        if let Some((turn, _)) = in_hand.take_if(|(_, until)| *until <= now) {
            pages.push((now, source_of(&picture, turn)));
            picture.handle_answer(Mqtt, turn, now);
        }
        in_hand = in_hand.or_else(|| Some((queue.pop_front()?, now.plus(takes))));
    }
    pages
}

#[test]
fn a_slow_consumer_gets_few_repeats_and_a_new_fire_at_once() {
    for (takes, most_pages) in [(SECOND / 2, 101), (5 * SECOND, 115)] {
        let pages = pages_of_a_consumer(takes, None);
        assert!((101..=most_pages).contains(&pages.len()), "{} pages", pages.len());
        assert!(pages.contains(&(NOW.plus(10 * MINUTE + takes), 102)));
    }
}

#[test]
fn what_a_consumers_queue_has_lost_comes_again_within_seconds() {
    for lost_at_s in [1, 20, 45] {
        let pages = pages_of_a_consumer(SECOND / 2, Some(NOW.plus(lost_at_s * SECOND)));
        let soon = pages.iter().filter(|(at, _)| *at < NOW.plus(MINUTE)).map(|(_, node)| node);
        assert_eq!(BTreeSet::from_iter(soon).len(), 100, "lost at {lost_at_s} s");
    }
}

#[test]
fn every_first_alarm_reaches_each_outlet_within_minutes_through_crashes_and_failures() {
    for seed in 0..300 {
        let (mut dice, mut picture, mut now) = (Dice::new(seed), post(&[]), NOW);
        let (mut saved, mut taken, mut fires) = (Vec::new(), BTreeSet::new(), 0);
        for step in 0..200 {
            now = now.plus(dice.pick(&[0, 1, 20]) * SECOND);
            match dice.below(if step < 100 { 6 } else { 1 }) {
                0 | 1 => {
                    let outlet = dice.pick(&[Mqtt, Webhook]);
                    for _ in 0..3 {
                        let Some(Try { turn, .. }) = picture.next_try(outlet, now) else { break };
                        let outcomes = [Outcome::Taken, Outcome::Queued, Outcome::Unanswered, Outcome::Refused, DOWN];
                        let outcome = dice.pick(&outcomes[..if step < 100 { outcomes.len() } else { 1 }]);
                        let print = picture.alerts.get(turn.number).unwrap().print;
                        taken.extend((outcome == Outcome::Taken && turn.reminder == 0).then_some((outlet, print)));
                        picture.handle_outcome(outlet, turn, outcome, now);
                    }
                }
                2 => fires += 1,
                3 => saved = picture.take_rows(Which::All),
                4 => picture = post(&saved),
                _ => {}
            }
            // After a crash, the node shows again what the post had not saved.
            (0..fires).for_each(|node| hear_a_fire(&mut picture, node, now));
        }
        assert_eq!(taken.len(), 2 * fires, "seed {seed}");
    }
}

fn save(picture: &mut Picture, now: Moment) -> Vec<Row> {
    picture.publish(now);
    picture.take_rows(Which::All)
}

/// Two posts that share their picture, each with two outlets, through crashes, leaps of the clock and pagers that fail.
#[test]
fn each_fire_is_paged_under_one_id_until_it_is_acknowledged_or_a_fault_is_shown() {
    const OUTCOMES: [Outcome; 6] =
        [Outcome::Taken, Outcome::Queued, Outcome::Refused, Outcome::Unanswered, DOWN, Outcome::Down(MINUTE)];
    let first_seed = std::env::var("FIRST_SEED").map_or(0, |seed| seed.parse().unwrap());
    for seed in first_seed..first_seed + 30 {
        let start = |index: usize, saved: &[Row]| post_with(&[Mqtt, Webhook], index as u32 + 1, saved);
        let (mut dice, mut posts, mut saved) = (Dice::new(seed), [0, 1].map(|it| start(it, &[])), [vec![], vec![]]);
        let (mut now, mut started, mut fires) = (NOW, [NOW; 2], Vec::new());
        // A post that loses an alert in a crash dates it afresh, by a clock that leaps here at every step.
        let (mut dates, mut raised_again) = (BTreeMap::new(), BTreeSet::new());
        let (mut prints, mut bodies, mut taken) = (BTreeMap::new(), BTreeMap::new(), BTreeMap::new());
        for step in 0..150 {
            let (is_calm, index) = (step >= 145, dice.below(2));
            now = now.plus(if is_calm { WEEK } else { dice.pick(&[0, 1, 1, 5, 20, 700]) * SECOND });
            let [here, there] = posts.get_disjoint_mut([index, 1 - index]).unwrap();
            match dice.below(if is_calm { 1 } else { 16 }) {
                0..=2 => here.exchange_with(there, now),
                3 => fires.push(index),
                4 => {
                    (*here, started[index]) = (start(index, &saved[index]), now);
                    let own = (2..).zip(&fires).filter(|(_, post)| **post == index).map(|(node, _)| node);
                    raised_again.extend(own.filter(|&node| here.alerts.of_node(NodeId(node)).next().is_none()));
                }
                5 => saved[index] = save(here, now),
                6 => here.alarms.try_afresh(Mqtt),
                7 if step % 4 == 0 => {
                    here.alerts.acknowledge(u64::MAX, Some(NodeId(2 + dice.below(9) as u32)), &OPERATOR)
                }
                _ => {}
            }
            // After a crash, the node shows again what the post had not saved.
            fires.iter().enumerate().for_each(|(node, &post)| hear_a_fire(&mut posts[post], node, now));
            for (index, outlet) in [(0, Mqtt), (0, Webhook), (1, Mqtt), (1, Webhook)] {
                let (picture, mut must_save) = (&mut posts[index], false);
                picture.alerts.wall_lead_ms = 1000 * dice.below(9999) as i64;
                while let Some(Try { turn, particulars, is_first, .. }) = picture.next_try(outlet, now) {
                    must_save |= is_first;
                    let (alert, node) = (picture.alerts.get(turn.number).unwrap(), source_of(picture, turn));
                    assert!(turn.reminder == 0 || !alert.acknowledged, "seed {seed}: a needless reminder");
                    assert_eq!(*prints.entry(node).or_insert(alert.print), alert.print, "seed {seed}");
                    let date = *dates.entry(node).or_insert(particulars.shared_ms);
                    assert!(date == particulars.shared_ms || raised_again.contains(&node), "seed {seed}");
                    let body = bodies.entry((index, outlet, node, turn.reminder)).or_insert(particulars.clone());
                    assert_eq!(*body, particulars, "seed {seed}");
                    let outcome = if is_calm { Outcome::Taken } else { dice.pick(&OUTCOMES) };
                    picture.handle_outcome(outlet, turn, outcome, now);
                    let is_answered = outcome == Outcome::Queued && dice.below(2) == 0;
                    is_answered.then(|| picture.handle_answer(outlet, turn, now));
                    (outcome == Outcome::Taken || is_answered).then(|| taken.insert((index, outlet, node), now));
                }
                must_save.then(|| saved[index] = save(picture, now));
                let is_late = |(_, alert): (u64, &Alert)| {
                    let since = alert.arrived.unwrap().max(started[index]);
                    let was_taken = taken.contains_key(&(index, outlet, alert.heard.id.flow.source.0));
                    !alert.acknowledged && !was_taken && now.since(since) >= MINUTE
                };
                let is_any_late = picture.alerts.newest_first().any(is_late);
                assert!(!is_any_late || picture.review_alarms(outlet, now).late > 0, "seed {seed}: no fault shows");
            }
        }
        for (index, picture) in posts.iter().enumerate() {
            assert_eq!(picture.alerts.newest_first().count(), fires.len(), "seed {seed}");
            for (_, alert) in picture.alerts.newest_first().filter(|(_, alert)| !alert.acknowledged) {
                let last_paged = |outlet| taken.get(&(index, outlet, alert.heard.id.flow.source.0)).copied();
                assert_eq!([Mqtt, Webhook].map(last_paged), [Some(now); 2], "seed {seed}");
            }
        }
    }
}
