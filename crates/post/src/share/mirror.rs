//! Keeps the picture and the ledger alike: the picture's changes become facts, and other posts' facts change the picture.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_api::Health;
use embermesh_bundle::{MessageId, NodeId, Wire};

use super::fact::{Drawing, Fact, Fix, Key, Said, Standing, Start, Topic, Value};
use crate::clock::Moment;
use crate::picture::alerts::Print;
use crate::picture::nodes::{Heard, Place};
use crate::picture::rules::Evidence;
use crate::picture::{Excerpt, Picture};

/// A sign of life is a fact of its own once it is this much later than any that the node's other facts give.
const ALIVE_AGAIN_AFTER: Duration = Duration::from_secs(20);
/// A node that says where it is in every reading, and has not moved, has its place told this often.
const SAME_PLACE_AGAIN_AFTER: Duration = Duration::from_secs(300);
/// A lull that has moved by less is not told again.
const SAME_LULL_WITHIN: Duration = Duration::from_secs(120);
/// With the post's number added, a name is still short enough.
const RENAMED_CHARACTERS: usize = 46;

impl Picture {
    /// Makes this the picture of the post `me`, which shares all that it has known so far.
    pub fn begin_sharing(&mut self, me: NodeId, start: Start, now: Moment) {
        self.ledger.me = Some((me, start));
        for (name, members) in self.groups.members.iter() {
            self.ledger.inherit(Key::Group(name.clone()), Value::Members(members.iter().copied().collect()), now);
        }
        Vec::from_iter(self.groups.members.keys().cloned()).into_iter().for_each(|name| self.publish_group(name, now));
        // The clock has yet to count the time off.
        Vec::from_iter(self.nodes.all().map(|it| it.node)).into_iter().for_each(|node| self.publish_node(node, None));
        let alerts: Vec<_> = self.alerts.newest_first().map(|(number, _)| number).collect();
        alerts.into_iter().rev().for_each(|number| self.publish_alert(number, now));
        let was_dropped = |id: &MessageId| self.ledger.is_full_of_tasks() && self.ledger.get(&Key::Task(*id)).is_none();
        let (dropped, tasks): (Vec<_>, _) = self.tasks.newest_first().map(|(id, _)| id).partition(was_dropped);
        self.ledger.dropped_tasks = dropped;
        tasks.into_iter().rev().for_each(|id| self.publish_task(id, now));
        // Damage can take a row of the picture and leave its fact.
        let facts = Topic::ALL.into_iter().flat_map(|topic| self.ledger.since(topic, 0));
        let lost: Vec<_> = facts.map(|(_, fact)| &fact.key).filter(|key| !self.shows(key)).cloned().collect();
        lost.iter().for_each(|key| self.show(key, now));
    }

    fn shows(&self, key: &Key) -> bool {
        match key {
            _ if key.retired_node().is_some() => false,
            &Key::Alert(print) => self.alerts.has_or_is_full(print),
            Key::Rule(rule) => self.rules.has(rule),
            Key::Group(name) => self.groups.members.contains_key(name),
            Key::Task(id) => self.tasks.get(id).is_some() || self.tasks.is_nearly_full(),
            Key::Reading(node) | Key::Place(node) | Key::Health(node) | Key::Alive(node) => {
                self.nodes.get(*node).is_some_and(|known| known.alive.is_some())
            }
            Key::Acknowledgement(_) | Key::Layer(_) => true,
        }
    }

    /// Writes facts for what has changed since the last save. Call it before each save.
    pub fn publish(&mut self, now: Moment) {
        let forgotten = std::mem::take(&mut self.alerts.forgotten);
        let Some((me, _)) = self.ledger.me else { return };
        forgotten.into_iter().for_each(|print| self.ledger.remove(&Key::Alert(print)));
        let in_touch = self.history.latest.iter().flat_map(|status| &status.neighbours).map(|one| one.node);
        for node in BTreeSet::from_iter(self.nodes.changed().into_iter().chain(in_touch).chain([me])) {
            self.publish_node(node, Some(now));
        }
        self.alerts.changed().into_iter().for_each(|number| self.publish_alert(number, now));
        self.tasks.changed().into_iter().for_each(|id| self.publish_task(id, now));
        // Another post's task whose fact is gone may have ended unseen.
        for id in std::mem::take(&mut self.ledger.dropped_tasks) {
            if self.ledger.get(&Key::Task(id)).is_none() && self.tasks.get(&id).is_some_and(|task| task.is_foreign) {
                self.tasks.forget(&id);
            }
        }
        self.groups.members.changed().into_iter().for_each(|name| self.publish_group(name, now));
        for node in self.nodes.retired.changed() {
            let value = if self.nodes.retired.contains_key(&node) { Value::Present } else { Value::Removed };
            self.publish_edit(Key::of_retirement(node), value, now);
        }
        for rule in self.rules.changed() {
            let value = if self.rules.has(&rule) { Value::Present } else { Value::Removed };
            self.publish_edit(Key::Rule(rule), value, now);
        }
    }

    fn publish_edit(&mut self, key: Key, value: Value, now: Moment) {
        if self.ledger.value(&key) != Some(&value) {
            self.ledger.write(key, value, now, Some(now));
        }
    }

    fn publish_group(&mut self, name: String, now: Moment) {
        let members = self.groups.members.get(&name).map(|members| Value::Members(members.iter().copied().collect()));
        self.publish_edit(Key::Group(name), members.unwrap_or(Value::Removed), now);
    }

    fn publish_node(&mut self, node: NodeId, dated: Option<Moment>) {
        let (Some(known), ledger) = (self.nodes.get(node), &mut self.ledger) else { return };
        if let Some(reading) = known.reading
            && !matches!(ledger.value(&Key::Reading(node)), Some(Value::Reading(said)) if said.id == reading.id)
        {
            ledger.write_taken(
                Key::Reading(node),
                Value::Reading(Said::of(reading)),
                reading.at,
                (reading.prior_age_s, reading.may_be_older),
                dated,
            );
        }
        if let Some(checkup) = known.health
            && !matches!(ledger.value(&Key::Health(node)), Some(Value::Health { id, .. }) if *id == checkup.id)
        {
            let value = Value::Health { id: checkup.id, figures: checkup.health.to_bytes() };
            ledger.write(Key::Health(node), value, checkup.at, dated);
        }
        if let Some((place, at)) = known.place.and_then(|place| Some((place, place.reported?))) {
            let fix = Fix::of(place, at);
            let is_told = |old: &Fact| {
                let is_recent =
                    at.since(old.at) < if known.moves() { ALIVE_AGAIN_AFTER } else { SAME_PLACE_AGAIN_AFTER };
                is_recent && matches!(&old.value, Value::Place(told) if told.degrees == fix.degrees)
            };
            if !ledger.get(&Key::Place(node)).is_some_and(is_told) {
                ledger.write_taken(Key::Place(node), Value::Place(fix), at, (place.prior_age_s, false), dated);
            }
        }
        let told = [Key::Reading, Key::Health, Key::Alive].map(|key| ledger.get(&key(node)).map(|fact| fact.at));
        let told = told.into_iter().flatten().max();
        let is_news = |&at: &Moment| told.is_none_or(|told| at.since(told) > ALIVE_AGAIN_AFTER);
        if let Some(at) = known.alive.filter(is_news) {
            ledger.write(Key::Alive(node), Value::Present, at, dated.and(Some(at)));
        }
    }

    fn publish_alert(&mut self, number: u64, now: Moment) {
        let (Some(alert), Some((me, _))) = (self.alerts.get(number), self.ledger.me) else { return };
        let (heard, key, acknowledgement) = (&alert.heard, Key::Alert(alert.print), Key::Acknowledgement(alert.print));
        let fix = heard.place.map(|place| Fix::of(place, heard.at));
        // Posts may place an alert differently, so only the one whose version stands corrects it.
        let has_moved = |old: &Fact| match (&old.value, &fix) {
            (Value::Alert { fix: Some(told), .. }, Some(fix)) => old.writer.post == me && told.degrees != fix.degrees,
            (Value::Removed, _) => true,
            (_, fix) => fix.is_some() && !alert.is_hearsay,
        };
        if self.ledger.get(&key).map_or(!alert.is_hearsay, has_moved) {
            self.ledger.write_taken(
                key.clone(),
                Value::Alert { said: Said::of(heard), fix },
                heard.at,
                (heard.prior_age_s, heard.may_be_older),
                None,
            );
            self.ledger.set_date(&key, alert.date_s);
        }
        match (alert.acknowledged, self.ledger.value(&acknowledgement)) {
            (true, None) => {
                self.ledger.write(acknowledgement, Value::Acknowledgement(alert.acknowledged_by.clone()), now, None);
            }
            (false, Some(Value::Acknowledgement(by))) => self.alerts.adopt_acknowledgement(alert.print, by.clone()),
            _ => {}
        }
    }

    /// Tells the other posts that a clear reading came here `at`, after or before one that met the rule.
    ///
    /// It goes as a reading under an alert's key, which a post of 0.6.0 passes on and does not show.
    pub(crate) fn publish_lull(&mut self, rule: String, (beside, is_after): (MessageId, bool), at: Moment) {
        let Some((me, _)) = self.ledger.me else { return };
        let key = Key::Alert(Print::of(((me, rule.clone()), (beside, is_after))));
        if self.ledger.get(&key).is_none_or(|told| told.at.since(at).max(at.since(told.at)) >= SAME_LULL_WITHIN) {
            let said = Said { id: beside, hops: 0, body: Excerpt { bytes: 0, text: Some(rule) } };
            self.ledger.write(key, Value::Reading(said), at, None);
        }
    }

    /// Takes back an alert at every post. One that runs 0.5.0 goes on showing it.
    pub(crate) fn withdraw_alert(&mut self, print: Print, now: Moment) {
        self.alerts.withdraw(print);
        self.ledger.write(Key::Alert(print), Value::Removed, now, None);
    }

    fn publish_task(&mut self, id: MessageId, now: Moment) {
        let Some(task) = self.tasks.get(&id).filter(|task| !task.is_foreign) else { return };
        let value = Value::Task(Standing {
            state: task.state,
            result: task.result.clone(),
            cancelled: task.cancelled,
            is_dated: task.sent.is_some(),
            lifetime_ms: task.lifetime_s.map(|seconds| (seconds * 1e3).round() as u64),
            body: task.body.clone(),
        });
        if self.ledger.value(&Key::Task(id)) != Some(&value) {
            self.ledger.write(Key::Task(id), value, task.sent.unwrap_or(now), None);
        }
    }

    /// Sets a layer, whose file is in place, or removes it.
    pub fn set_layer(&mut self, name: String, drawing: Option<Drawing>, now: Moment) {
        match &drawing {
            Some(drawing) => self.layers.insert(name.clone(), drawing.digest.clone()),
            None => _ = self.layers.remove(&name),
        }
        self.publish_edit(Key::Layer(name), drawing.map_or(Value::Removed, Value::Layer), now);
    }

    /// The names and digests of the layers that are from before posts shared any.
    pub fn unshared_layers(&self) -> Vec<(String, String)> {
        let all = self.layers.iter().map(|(name, digest)| (name.clone(), digest.clone()));
        all.filter(|(name, _)| self.ledger.get(&Key::Layer(name.clone())).is_none()).collect()
    }

    pub fn inherit_layer(&mut self, name: String, drawing: Drawing, now: Moment) {
        self.ledger.inherit(Key::Layer(name), Value::Layer(drawing), now);
    }

    /// The layers that have come from other posts. Each goes into `layers` once its file is written.
    pub fn layers_to_write(&self) -> Vec<(String, Drawing)> {
        let unwritten = |(_, fact): &(u64, Fact)| match (&fact.key, &fact.value) {
            (Key::Layer(name), Value::Layer(drawing)) if self.layers.get(name) != Some(&drawing.digest) => {
                Some((name.clone(), drawing.clone()))
            }
            _ => None,
        };
        self.ledger.since(Topic::Layers, 0).filter_map(unwritten).collect()
    }

    /// The picture's own changes must have been published.
    pub(super) fn merge_all(&mut self, mut facts: Vec<Fact>, now: Moment) {
        // Whether an alert gives way depends on the other alerts, and on which are acknowledged.
        facts.sort_by_key(|fact| match (&fact.key, &fact.value) {
            (Key::Acknowledgement(_), _) => 0,
            (Key::Alert(_), Value::Removed) => 2,
            _ => 1,
        });
        facts.into_iter().for_each(|fact| self.merge(fact, now));
    }

    fn merge(&mut self, fact: Fact, now: Moment) {
        let key = fact.key.clone();
        let rivals = self.ledger.get(&key).filter(|old| old.clashes_with(&fact)).map(|old| [old.clone(), fact.clone()]);
        let has_changed = self.ledger.merge(fact, now);
        if let Some([one, other]) = rivals {
            // Its author may burn before it sees the clash, so no post leaves the copy to another.
            self.keep(if self.ledger.value(&key) == Some(&one.value) { other } else { one }, now);
        }
        if has_changed {
            self.show(&key, now);
        }
    }

    /// Keeps what an edit had set, since the edit that stands was made without knowing of it.
    fn keep(&mut self, loser: Fact, now: Moment) {
        let renamed = |name: &str| format!("{name:.RENAMED_CHARACTERS$} (post {})", loser.author());
        let key = match (&loser.key, &loser.value) {
            // To keep a rule is the safe side, but to keep a retirement would leave a live node out of orders.
            _ if loser.key.retired_node().is_some() => return,
            _ if loser.is_a_copy() && !matches!(loser.key, Key::Rule(_)) => return,
            (Key::Group(name), Value::Members(_)) => Key::Group(renamed(name)),
            (Key::Layer(name), Value::Layer(_)) => Key::Layer(renamed(name)),
            (Key::Rule(_), Value::Present) => loser.key.clone(),
            _ => return,
        };
        // A third post may bring the same clash again, after an operator has dealt with the copy.
        if key == loser.key || self.ledger.get(&key).is_none_or(|copy| copy.rank < loser.rank) {
            self.ledger.write_again(key.clone(), loser);
            self.show(&key, now);
        }
    }

    fn show(&mut self, key: &Key, now: Moment) {
        let (Some(fact), Some((me, _))) = (self.ledger.get(key), self.ledger.me) else { return };
        let (at, prior_age_s) = (fact.at, fact.prior_age_s);
        if let Some(node) = key.retired_node() {
            return self.nodes.set_retired(node, fact.value == Value::Present);
        }
        match (key, &fact.value) {
            (&Key::Reading(node), Value::Reading(said)) => {
                let reading = said.heard(fact, None);
                self.hearsay.add(&reading);
                if !self.rules.is_empty() {
                    self.judge(&reading, Evidence::Hearsay(&reading.body.contents()), None, now);
                }
                self.nodes.adopt_reading(node, reading);
            }
            (&Key::Place(node), Value::Place(fix)) => {
                self.nodes.adopt_place(node, Place { prior_age_s, ..fix.place(at) })
            }
            (&Key::Health(node), Value::Health { id, figures }) => {
                Health::read(figures).into_iter().for_each(|health| self.nodes.adopt_health(node, *id, at, health));
            }
            (&Key::Alive(node), _) => self.nodes.adopt_alive(node, at),
            (&Key::Alert(print), Value::Alert { said, fix }) => {
                let alert = said.heard(fact, fix.as_ref().map(|fix| fix.place(at)));
                self.alerts.adopt(print, alert.clone(), now);
                self.alerts.adopt_date(print, fact.date_s);
                self.show(&Key::Acknowledgement(print), now);
                self.judge(&alert, Evidence::Alert, None, now);
            }
            (Key::Alert(_), Value::Reading(said)) => {
                let lull = said.heard(fact, None);
                self.judge(&lull, Evidence::Lull, Some(lull.body.text.as_deref().unwrap_or_default()), now);
            }
            (&Key::Alert(print), Value::Removed) => match self.alerts.with_print(print) {
                // The other post had not heard of an acknowledgement, and takes the alert back in.
                Some((number, alert)) if !self.has_heirs(alert) => self.publish_alert(number, now),
                // If it were told again, it would be withdrawn again without end.
                Some((_, alert)) if !self.is_spare(alert) => {}
                _ => self.alerts.withdraw(print),
            },
            (&Key::Acknowledgement(print), Value::Acknowledgement(by)) => {
                self.alerts.adopt_acknowledgement(print, by.clone());
                self.alerts.note_seen_by(print, at);
                self.undo_withdrawals(print, at, now);
            }
            (&Key::Task(id), Value::Task(told)) => self.tasks.adopt(id, |task| {
                (task.state, task.result, task.cancelled) = (told.state, told.result.clone(), told.cancelled);
                (task.sent, task.body) = (told.is_dated.then_some(at), told.body.clone());
                task.lifetime_s = told.lifetime_ms.map(|ms| ms as f64 / 1e3);
                task.is_foreign = id.flow.source != me;
            }),
            (Key::Group(name), Value::Members(nodes)) => {
                self.groups.members.insert(name.clone(), nodes.iter().copied().collect());
            }
            (Key::Group(name), Value::Removed) => _ = self.groups.members.remove(name),
            (Key::Rule(rule), Value::Present) => self.adopt_rule(rule, at, now),
            (Key::Rule(rule), Value::Removed) => _ = self.rules.remove(rule),
            (Key::Layer(name), Value::Removed) => _ = self.layers.remove(name),
            _ => {}
        }
    }
}

impl Said {
    fn of(heard: &Heard) -> Self {
        Self { id: heard.id, hops: heard.hops, body: heard.body.clone() }
    }

    fn heard(&self, &Fact { at, prior_age_s, may_be_older, .. }: &Fact, place: Option<Place>) -> Heard {
        Heard { id: self.id, at, prior_age_s, may_be_older, hops: self.hops, body: self.body.clone(), place }
    }
}

impl Fix {
    fn of(place: Place, at: Moment) -> Self {
        let degrees = (place.latitude.to_le_bytes(), place.longitude.to_le_bytes());
        let lead_ms = place.reported.map(|reported| at.0.wrapping_sub(reported.0).cast_signed());
        Self { degrees, lead_ms, given_by: place.given_by }
    }

    fn place(&self, at: Moment) -> Place {
        let (latitude, longitude) = (f64::from_le_bytes(self.degrees.0), f64::from_le_bytes(self.degrees.1));
        let reported = self.lead_ms.map(|lead_ms| Moment(at.0.saturating_add_signed(lead_ms.saturating_neg())));
        Place { latitude, longitude, reported, given_by: self.given_by, prior_age_s: None }
    }
}

#[cfg(test)]
mod tests {
    use embermesh_api::{Outcome, Report};

    use super::*;
    use crate::picture::alerts::{Acknowledger, MOST_ALERTS};
    use crate::picture::tasks::{MOST_TASKS, TaskState};
    use crate::shelf::Which;

    impl Picture {
        pub(crate) fn exchange_with(&mut self, other: &mut Self, now: Moment) {
            self.tell(other, now);
            other.tell(self, now);
        }

        pub(crate) fn tell(&mut self, other: &mut Self, now: Moment) {
            self.publish(now);
            other.publish(now);
            let facts = Topic::ALL.into_iter().flat_map(|topic| self.ledger.since(topic, 0));
            other.merge_all(facts.map(|(_, fact)| fact.clone()).collect(), now);
        }
    }

    #[test]
    fn a_reading_that_may_be_older_is_shared_with_its_true_hops() {
        let [mut one, mut other] = [1, 2].map(|post| {
            let mut picture = Picture::load(std::iter::empty(), &[], &[]).unwrap();
            picture.begin_sharing(NodeId(post), [0; 4], Moment(0));
            picture
        });
        let wind = crate::picture::testing::reading(NodeId(1), 1, std::time::Duration::ZERO, "wind");
        one.hear(&embermesh_api::Delivery { may_be_older: true, hops: 3, ..wind }, false, Moment(1));
        one.tell(&mut other, Moment(2));
        // A post of 0.6.0 shows these as they are.
        let told = other.ledger.value(&Key::Reading(NodeId(2)));
        assert!(matches!(told, Some(Value::Reading(Said { hops: 3, .. }))), "{told:?}");
        assert!(other.nodes.get(NodeId(2)).unwrap().reading.unwrap().may_be_older);
    }

    #[test]
    fn an_undoing_outlasts_an_earlier_retirement_at_another_post() {
        for undoer in [0, 1] {
            let mut posts = [1, 2].map(|post| crate::picture::testing::post_among(&[1, 2], post, &[]));
            let at = |seconds| crate::picture::testing::NOW.plus(std::time::Duration::from_secs(seconds));
            for post in &mut posts {
                post.nodes.set_retired(NodeId(7), true);
                post.publish(at(1));
            }
            posts[undoer].nodes.set_retired(NodeId(7), false);
            let [one, other] = &mut posts;
            [600, 601].into_iter().for_each(|seconds| one.exchange_with(other, at(seconds)));
            assert!(posts.iter().all(|post| post.nodes.retired.is_empty()));
        }
    }

    #[test]
    fn a_retirement_and_its_undoing_reach_the_other_posts() {
        let [mut one, mut other] = [1, 2].map(|post| crate::picture::testing::post_among(&[1, 2], post, &[]));
        one.nodes.set_retired(NodeId(7), true);
        other.nodes.set_retired(NodeId(8), true);
        one.exchange_with(&mut other, Moment(1));
        other.nodes.set_retired(NodeId(7), false);
        one.exchange_with(&mut other, Moment(2));
        for post in [one, other] {
            assert_eq!(
                (Vec::from_iter(post.nodes.retired.keys().copied()), post.rules.all()),
                (vec![NodeId(8)], vec![])
            );
        }
    }

    #[test]
    fn a_post_whose_table_is_full_tells_of_every_new_alert() {
        let mut picture = Picture::load(std::iter::empty(), &[], &[]).unwrap();
        picture.begin_sharing(NodeId(1), [0; 4], Moment(0));
        let raise = |picture: &mut Picture, node, seq| {
            let id = format!("{node}-1-alert-00c0ffee1234-{seq}").parse().unwrap();
            let heard = Heard {
                id,
                at: Moment(1),
                prior_age_s: None,
                hops: 1,
                body: Excerpt::of(b"fire"),
                place: None,
                may_be_older: false,
            };
            picture.alerts.raise(heard, None, false, Moment(1));
        };
        (0..MOST_ALERTS).for_each(|count| raise(&mut picture, 10 + count / 10, count));
        picture.alerts.acknowledge(u64::MAX, None, &Acknowledger { post: NodeId(1), name: None });
        picture.publish(Moment(1));
        (0..25).for_each(|seq| raise(&mut picture, 3, seq));
        picture.publish(Moment(2));
        assert!(picture.alerts.newest_first().all(|(_, alert)| picture.ledger.get(&Key::Alert(alert.print)).is_some()));
    }

    #[test]
    fn another_post_learns_the_outcome_of_a_task_that_waited_while_a_days_others_ended() {
        let [mut issuer, mut other] = [1, 2].map(|post| {
            let mut picture = Picture::load(std::iter::empty(), &[], &[]).unwrap();
            picture.begin_sharing(NodeId(post), [0; 4], Moment(0));
            picture
        });
        let id = |seq: usize| format!("1-7-task-00c0ffee1234-{seq}").parse::<MessageId>().unwrap();
        let mut share = |issuer: &mut Picture, now| {
            let since = issuer.ledger.last_turn();
            issuer.publish(now);
            issuer.take_rows(Which::Changed);
            issuer.ledger.since(Key::Task(id(0)).topic(), since).for_each(|(_, fact)| other.merge(fact.clone(), now));
            other.publish(now);
            other.tasks.get(&id(0)).map(|task| task.state)
        };
        issuer.tasks.accept(id(0), None, Moment(1));
        assert_eq!(share(&mut issuer, Moment(1)), Some(TaskState::Accepted));
        for (batch, now) in [(1..30_000, Moment(2)), (30_000..MOST_TASKS + 500, Moment(3))] {
            batch.for_each(|seq| issuer.learn(&Report::new(id(seq), Outcome::Delivered)));
            share(&mut issuer, now);
        }
        issuer.learn(&Report::new(id(0), Outcome::Delivered));
        assert_eq!(share(&mut issuer, Moment(4)), Some(TaskState::Delivered));
    }
}
