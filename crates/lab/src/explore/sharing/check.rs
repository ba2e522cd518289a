//! What the posts' operators see, and what is demanded of it.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{MessageId, NodeId};
use embermesh_post::clock::Moment;
use embermesh_post::picture::Picture;
use embermesh_post::picture::tasks::TaskState;

use crate::check::{Findings, Promise};

const AGREED_WITHIN_S: f64 = 30.0;
/// Two things that happen this close together at different nodes may be taken in either order.
const SAME_MOMENT_S: f64 = 10.0;

/// All that one post shows.
#[derive(Debug, Default, PartialEq)]
pub struct View {
    readings: BTreeMap<NodeId, (MessageId, u32)>,
    places_and_health: BTreeMap<NodeId, String>,
    /// Each alert's words, with the post that has acknowledged it, once for each time that it is shown.
    alerts: BTreeMap<String, Vec<Option<NodeId>>>,
    tasks: BTreeMap<MessageId, (TaskState, Option<String>)>,
    /// Groups, layers and rules.
    edits: BTreeMap<String, String>,
}

impl View {
    pub fn of(picture: &mut Picture, _: Moment) -> Self {
        let mut view = Self::default();
        for known in picture.nodes.all() {
            view.readings.extend(known.reading.map(|it| (known.node, (it.id, it.body.fields()[0].1 as u32))));
            let rest = (known.place.map(|place| place.latitude), known.health.map(|checkup| &checkup.health));
            view.places_and_health.insert(known.node, format!("{rest:?}"));
        }
        for (_, alert) in picture.alerts.newest_first() {
            let by = alert.acknowledged_by.as_ref().map(|by| by.post).filter(|_| alert.acknowledged);
            view.alerts.entry(alert.heard.body.text.clone().unwrap_or_default()).or_default().push(by);
        }
        let words = |id| picture.tasks.get(&id)?.body.clone()?.text;
        view.tasks.extend(picture.tasks.newest_first().map(|(id, state)| (id, (state, words(id)))));
        let groups = picture.groups.members.iter();
        view.edits.extend(groups.map(|(name, it)| (format!("group {name}"), format!("{:?}", (it.first(), it.len())))));
        view.edits.extend(picture.layers.iter().map(|(name, digest)| (format!("layer {name}"), digest.clone())));
        view.edits.extend(picture.rules.all().into_iter().map(|rule| (rule, String::new())));
        view
    }

    fn parts(&self) -> [String; 5] {
        let Self { readings, places_and_health, alerts, tasks, edits } = self;
        [
            format!("{readings:?}"),
            format!("{places_and_health:?}"),
            format!("{alerts:?}"),
            format!("{tasks:?}"),
            format!("{edits:?}"),
        ]
    }
}

fn difference(views: &[View]) -> Option<String> {
    let (index, other) = views.iter().enumerate().find(|(_, view)| **view != views[0])?;
    let (one, other) = views[0].parts().into_iter().zip(other.parts()).find(|(one, other)| one != other)?;
    Some(format!("the first post has {one}, and the one {index} after it has {other}"))
}

/// The posts have been joined, and have had no news from their own nodes, for `quiet_s`.
pub fn agreement(views: &[View], quiet_s: f64, findings: &mut Findings) {
    if let Some(difference) = (quiet_s > AGREED_WITHIN_S).then(|| difference(views)).flatten() {
        findings.add(Promise::Settles, "posts disagree after 30 s", || format!("after {quiet_s:.0} s, {difference}"));
    }
}

/// What was really done, and when.
#[derive(Default)]
pub struct Truth {
    /// The most that the posts' links can be expected to carry in time.
    pub largest_layer: usize,
    /// The words of the alerts that no fault excuses the posts from showing.
    pub owed_alerts: Vec<String>,
    /// By the number that a body or a group was given.
    times_s: Vec<f64>,
    /// Every value that each has been given, with the time of that.
    edits: BTreeMap<String, Vec<(f64, Option<String>)>>,
    acknowledged: BTreeSet<(String, NodeId)>,
}

impl Truth {
    pub fn new(largest_layer: usize) -> Self {
        Self { largest_layer, ..Self::default() }
    }

    pub fn number(&mut self, now_s: f64) -> u32 {
        self.times_s.push(now_s);
        self.times_s.len() as u32 - 1
    }

    pub fn note_edits(&mut self, before: &View, after: &View, now_s: f64) {
        for name in BTreeSet::from_iter(before.edits.keys().chain(after.edits.keys())) {
            if before.edits.get(name) != after.edits.get(name) {
                self.edits.entry(name.clone()).or_default().push((now_s, after.edits.get(name).cloned()));
            }
        }
        for (words, by) in after.alerts.iter().filter(|&(words, by)| before.alerts[words] != *by) {
            self.acknowledged.extend(by.iter().flatten().map(|&by| (words.clone(), by)));
        }
    }

    /// No fault strikes after the heal, so nothing that any post showed then may be lost or go back.
    pub fn check(&self, at_the_heal: &[View], at_the_end: &[View], are_ages_right: bool, findings: &mut Findings) {
        let mut demand = |holds: bool, what, example: &dyn std::fmt::Debug| {
            (!holds).then(|| findings.add(Promise::TrueReports, what, || format!("{example:?}")));
        };
        let difference = difference(at_the_end);
        demand(difference.is_none(), "posts disagree at the end", &difference);
        let Some(end) = at_the_end.first() else { return };
        for words in &self.owed_alerts {
            demand(end.alerts.contains_key(words), "an alert is never shown", words);
        }
        for (words, shown) in &end.alerts {
            demand(shown.len() == 1, "an alert is shown twice", words);
            let is_true = shown.iter().flatten().all(|&by| self.acknowledged.contains(&(words.clone(), by)));
            demand(is_true, "an alert is acknowledged that nobody saw", words);
        }
        for then in at_the_heal {
            for (words, shown) in &then.alerts {
                let is_kept = end.alerts.get(words).is_some_and(|now| now[0].is_some() >= shown[0].is_some());
                demand(is_kept, "an alert or its acknowledgement is lost", words);
            }
            for (id, (state, words)) in &then.tasks {
                let is_kept =
                    |(now, its): &(TaskState, Option<String>)| (state.is_open() || now == state) && its >= words;
                demand(end.tasks.get(id).is_some_and(is_kept), "a task or its outcome is lost", id);
            }
            for (node, &(id, number)) in &then.readings {
                let is_as_new = |&(now, its): &(MessageId, u32)| match now.flow == id.flow {
                    _ if !are_ages_right => true,
                    true => now.seq >= id.seq,
                    false => self.times_s[its as usize] + SAME_MOMENT_S >= self.times_s[number as usize],
                };
                demand(
                    end.readings.get(node).is_some_and(is_as_new),
                    "an older reading stands",
                    &(id, end.readings.get(node)),
                );
            }
            for (name, edits) in self.edits.iter().filter(|_| are_ages_right) {
                let made_s = |view: &View| {
                    Vec::from_iter(edits.iter().filter(|it| it.1.as_ref() == view.edits.get(name)).map(|it| it.0))
                };
                // A post that lacks it may never have heard of it.
                let first_s = made_s(then).first().copied().filter(|_| then.edits.contains_key(name));
                demand(
                    made_s(end).last().map(|last_s| last_s + SAME_MOMENT_S) >= first_s,
                    "an older edit stands",
                    &(name, edits),
                );
            }
        }
    }
}
