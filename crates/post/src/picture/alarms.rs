//! Which alerts have yet to be sent out to people, and when. An *alarm* is one such sending.
//!
//! An alert joins the queue in the save that keeps the alert, and leaves it only once its recipient has answered.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Picture;
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

/// After this long since it came, an alert is sent no more.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(7 * 86_400);
/// The wait before a try doubles from the first of these, up to one of the others.
const FIRST_WAIT: Duration = Duration::from_secs(1);
const LONGEST_WAIT_AFTER_FAILURE: Duration = Duration::from_secs(10);
const LONGEST_WAIT_FOR_ANSWER: Duration = Duration::from_secs(300);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Outlet {
    Mqtt,
    Webhook,
}

/// One sending of an alert: the first, or a reminder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    /// Zero for the first.
    pub reminder: u32,
    /// The alert's.
    pub number: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Taken,
    /// It has left, and its answer may follow.
    Unanswered,
    Failed,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Waiting {
    reminder: u32,
    due: Moment,
    /// In this start, how often it has been tried, and when it may be tried again.
    #[serde(skip)]
    tries: (u32, Moment),
}

pub struct Alarms {
    queue: Table<(Outlet, u64), Waiting>,
    /// The outlets that are set up, each with a moment before which nothing is due there.
    outlets: BTreeMap<Outlet, Moment>,
    /// Zero if there are no reminders.
    remind_after: Duration,
}

impl Alarms {
    pub fn load(saved: &[Row]) -> Result<Self> {
        Ok(Self { queue: Table::load("alarms", saved)?, outlets: BTreeMap::new(), remind_after: Duration::ZERO })
    }

    /// What waited for another outlet is dropped.
    pub fn open(&mut self, outlets: impl IntoIterator<Item = Outlet>, remind_after: Duration) {
        self.outlets = outlets.into_iter().map(|outlet| (outlet, Moment(0))).collect();
        self.remind_after = remind_after;
        let stray = self.queue.keys().filter(|(outlet, _)| !self.outlets.contains_key(outlet));
        Vec::from_iter(stray.copied()).iter().for_each(|key| _ = self.queue.remove(key));
    }

    pub(super) fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.queue.take_rows(which, out);
    }

    /// When it first became due.
    pub fn due_since(&self, outlet: Outlet, turn: Turn) -> Option<Moment> {
        self.queue.get(&(outlet, turn.number)).map(|waiting| waiting.due)
    }

    pub fn is_untried(&self, outlet: Outlet, turn: Turn) -> bool {
        self.queue.get(&(outlet, turn.number)).is_some_and(|waiting| waiting.tries.0 == 0)
    }

    /// It is on its way, and is not due again `until` then, unless its outcome comes.
    pub fn hold(&mut self, outlet: Outlet, turn: Turn, until: Moment) {
        self.queue.edit_unsaved(&(outlet, turn.number)).into_iter().for_each(|waiting| waiting.tries.1 = until);
    }

    /// An outcome of a turn that is over changes nothing.
    pub fn handle_outcome(&mut self, outlet: Outlet, turn: Turn, outcome: Outcome, now: Moment) {
        let key = (outlet, turn.number);
        let Some(waiting) = self.queue.edit_unsaved(&key).filter(|it| it.reminder == turn.reminder) else { return };
        self.outlets.insert(outlet, Moment(0));
        let doubled = |wait: Duration, times: u32| wait.saturating_mul(1 << times.min(20));
        let longest = match outcome {
            Outcome::Failed => LONGEST_WAIT_AFTER_FAILURE,
            Outcome::Unanswered => LONGEST_WAIT_FOR_ANSWER,
            Outcome::Taken if self.remind_after.is_zero() => {
                self.queue.remove(&key);
                return;
            }
            Outcome::Taken => {
                let due = now.plus(doubled(self.remind_after, turn.reminder).min(GIVEN_UP_AFTER));
                return self.queue.insert(key, Waiting { reminder: turn.reminder + 1, due, tries: Default::default() });
            }
        };
        let tries = waiting.tries.0 + 1;
        waiting.tries = (tries, now.plus(doubled(FIRST_WAIT, tries).min(longest)));
    }

    /// The way to an outlet has been broken, so what has left may be lost.
    pub fn try_afresh(&mut self, outlet: Outlet) {
        for key in Vec::from_iter(self.queue.range((outlet, 0)..=(outlet, u64::MAX)).map(|(&key, _)| key)) {
            self.queue.edit_unsaved(&key).into_iter().for_each(|waiting| waiting.tries.1 = Moment(0));
        }
        self.outlets.insert(outlet, Moment(0));
    }
}

impl Picture {
    /// Puts the alerts that have come since the last call in the queue.
    pub(super) fn queue_alarms(&mut self) {
        let Alarms { queue, outlets, .. } = &mut self.alarms;
        for number in std::mem::take(&mut self.alerts.fresh) {
            let Some(due) = self.alerts.get(number).and_then(|alert| alert.arrived) else { continue };
            for (&outlet, quiet_until) in outlets.iter_mut() {
                queue.insert((outlet, number), Waiting { reminder: 0, due, tries: Default::default() });
                *quiet_until = Moment(0);
            }
        }
    }

    /// Up to `most` of the turns that are due. One that has failed more often, or is a reminder, holds up no other.
    pub fn due_alarms(&mut self, outlet: Outlet, most: usize, now: Moment) -> Vec<Turn> {
        self.queue_alarms();
        let Alarms { queue, outlets, .. } = &mut self.alarms;
        let Some(quiet_until) = outlets.get_mut(&outlet).filter(|until| **until <= now) else { return Vec::new() };
        let (mut due, mut over) = (Vec::new(), Vec::new());
        *quiet_until = Moment(u64::MAX);
        for (&(_, number), &Waiting { reminder, tries, due: from }) in queue.range((outlet, 0)..=(outlet, u64::MAX)) {
            let is_wanted = self.alerts.get(number).is_some_and(|alert| {
                // A post that is replaced is told of every old alert.
                let is_dealt_with = alert.acknowledged && (reminder > 0 || alert.is_hearsay);
                !is_dealt_with && alert.arrived.is_some_and(|arrived| now.since(arrived) < GIVEN_UP_AFTER)
            });
            let from = if reminder == 0 { tries.1 } else { from.max(tries.1) };
            if !is_wanted {
                over.push((outlet, number));
                continue;
            } else if from <= now {
                due.push((tries.0, Turn { reminder, number }));
            }
            *quiet_until = from.min(*quiet_until);
        }
        over.iter().for_each(|key| _ = queue.remove(key));
        due.sort_unstable();
        due.into_iter().take(most).map(|(_, turn)| turn).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use embermesh_bundle::NodeId;

    use super::Outlet::{Mqtt, Webhook};
    use super::*;
    use crate::picture::alerts::Acknowledger;
    use crate::picture::testing::{Dice, NOW, post_among, reading};

    const MINUTE: Duration = Duration::from_secs(60);

    fn post(saved: &[Row]) -> Picture {
        let mut picture = post_among(&[], 1, saved);
        picture.rules.add("t > 60".parse().unwrap());
        picture.alarms.open([Mqtt, Webhook], 10 * MINUTE);
        picture
    }

    fn hear_a_fire(picture: &mut Picture, node: usize, now: Moment) {
        let mut fire = reading(NodeId(1), 0, Duration::ZERO, "t=99");
        fire.id.flow.source = NodeId(2 + node as u32);
        picture.hear(&fire, false, now);
    }

    #[test]
    fn reminders_come_ever_more_rarely_until_an_operator_acknowledges() {
        let (mut picture, mut sent) = (post(&[]), Vec::new());
        hear_a_fire(&mut picture, 0, NOW);
        for minute in 0..300 {
            let now = NOW.plus(minute * MINUTE);
            for turn in picture.due_alarms(Webhook, 9, now) {
                sent.push((minute, turn.reminder));
                picture.alarms.handle_outcome(Webhook, turn, Outcome::Taken, now);
            }
            if minute == 100 {
                picture.alerts.acknowledge(u64::MAX, None, &Acknowledger { post: NodeId(1), name: None });
            }
        }
        assert_eq!(sent, [(0, 0), (10, 1), (30, 2), (70, 3)]);
    }

    #[test]
    fn one_that_is_always_refused_holds_up_no_other() {
        let mut picture = post(&[]);
        hear_a_fire(&mut picture, 0, NOW);
        let refused = picture.due_alarms(Webhook, 1, NOW)[0];
        picture.alarms.handle_outcome(Webhook, refused, Outcome::Failed, NOW);
        hear_a_fire(&mut picture, 1, NOW);
        assert_ne!(picture.due_alarms(Webhook, 1, NOW.plus(MINUTE)), [refused]);
    }

    #[test]
    fn every_alert_reaches_each_outlet_through_crashes_and_failures() {
        for seed in 0..300 {
            let (mut dice, mut picture, mut now) = (Dice::new(seed), post(&[]), NOW);
            let (mut saved, mut taken, mut fires) = (Vec::new(), BTreeSet::new(), 0);
            for step in 0..200 {
                now = now.plus(Duration::from_secs(dice.pick(&[0, 1, 20])));
                match dice.below(if step < 100 { 6 } else { 1 }) {
                    0 | 1 => {
                        let outlet = dice.pick(&[Mqtt, Webhook]);
                        for turn in picture.due_alarms(outlet, 3, now) {
                            let outcomes = [Outcome::Taken, Outcome::Unanswered, Outcome::Failed];
                            let outcome = dice.pick(&outcomes[..if step < 100 { 3 } else { 1 }]);
                            let print = picture.alerts.get(turn.number).unwrap().print;
                            taken.extend((outcome == Outcome::Taken).then_some((outlet, print)));
                            picture.alarms.handle_outcome(outlet, turn, outcome, now);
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
}
