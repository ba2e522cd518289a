//! Raises an alert when a sensor's readings stop. If a silent node lies on the way, that has one alert for all behind it.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Role, Wire};

use super::judging::{words_for, words_of};
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::nodes::Heard;
use crate::shelf::{Row, Table, Which};

pub(super) struct Silences {
    spans: BTreeMap<String, Duration>,
    /// When the silence began for which each node last had an alert.
    raised: Table<(String, NodeId), Moment>,
    /// When each sensor was last behind a silent node. Its backlog takes a while to come after that.
    cut_off: BTreeMap<(String, NodeId), Moment>,
}

impl Silences {
    pub fn load(saved: &[Row]) -> Result<Self> {
        Ok(Self { spans: BTreeMap::new(), raised: Table::load("silences", saved)?, cut_off: BTreeMap::new() })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.raised.take_rows(which, out);
    }

    pub fn add(&mut self, rule: String, span: Duration) {
        self.spans.insert(rule, span);
    }

    pub fn remove(&mut self, rule: &str) {
        self.spans.remove(rule);
        self.cut_off.retain(|(its, _), _| its != rule);
        let raised = Vec::from_iter(self.raised.keys().filter(|(its, _)| its == rule).cloned());
        raised.iter().for_each(|key| _ = self.raised.remove(key));
    }
}

/// Posts that agree on a node's last message give its silence the same id, which no message in an inbox has.
fn id_of(node: NodeId, last: MessageId, (rule, count): (&str, u32)) -> MessageId {
    let hash = blake3::hash(&(last, (rule.to_owned(), count)).to_bytes());
    let seq = u64::from_be_bytes(std::array::from_fn(|index| hash.as_bytes()[index])) >> 16;
    MessageId { flow: FlowId { source: node, class: Class::Control, ..last.flow }, seq }
}

impl Picture {
    /// The post `me` has been able to hear since `listening`, and counts no silence before that.
    pub fn judge_silences(&mut self, me: NodeId, listening: Moment, now: Moment) {
        for (rule, span) in self.rules.silences.spans.clone() {
            if now.since(listening) >= span {
                self.judge_silence(&rule, span, me, now);
            }
        }
    }

    fn judge_silence(&mut self, rule: &str, span: Duration, me: NodeId, now: Moment) {
        let Silences { raised, cut_off, .. } = &mut self.rules.silences;
        let (mut behind, mut due) = (BTreeMap::<NodeId, usize>::new(), BTreeMap::new());
        // Those behind a relay fall silent at about the same time as it does, and some of them sooner.
        let is_quiet = |since: Moment| now.since(since) > span / 2;
        let sensors =
            self.nodes.all().filter(|known| known.role == Some(Role::Sensor) && !known.is_revoked && !known.is_retired);
        for (node, last) in sensors.filter_map(|it| Some((it.node, it.reading.filter(|last| is_quiet(last.at))?))) {
            let (key, is_silent) = ((rule.to_owned(), node), now.since(last.at) > span);
            match self
                .nodes
                .silent_on_the_way(node, |hop| hop.node != me && !hop.is_retired && hop.alive.is_some_and(is_quiet))
            {
                Some(cause) => {
                    cut_off.insert(key, now);
                    *behind.entry(cause.node).or_default() += 1;
                    let id = cause.reading.map(|it| it.id).or(cause.health.map(|it| it.id)).unwrap_or(last.id);
                    due.extend(cause.alive.filter(|_| is_silent).map(|alive| (cause.node, (alive, id))));
                }
                None if is_silent && cut_off.get(&key).is_none_or(|&at| is_quiet(at)) => {
                    due.entry(node).or_insert((last.at, last.id));
                }
                None => {}
            }
        }
        for (node, (since, last)) in due {
            let (key, behind) = ((rule.to_owned(), node), behind.get(&node));
            let since = behind.and(self.nodes.get(node)).and_then(|known| known.alive).unwrap_or(since);
            if raised.get(&key).is_some_and(|&before| since <= before) {
                continue;
            }
            raised.insert(key, since);
            let finding = match behind {
                None => "its readings have stopped".into(),
                Some(1) => "it is silent, and so is 1 sensor behind it".into(),
                Some(count) => format!("it is silent, and so are {count} sensors behind it"),
            };
            let (body, place) = (words_of([words_for(&finding, rule)].into()), self.nodes.place_at(node, now));
            // A relay can fall silent again with no message of its own in between.
            let ids = (0u32..).map(|count| id_of(node, last, (rule, count)));
            let is_another = |number| self.alerts.get(number).is_some_and(|alert| alert.heard.at < since);
            let id = { ids }.find(|id| !self.alerts.number_of(id).is_some_and(is_another)).unwrap_or(last);
            let heard = Heard { id, at: now, prior_age_s: None, may_be_older: false, hops: 0, body, place };
            self.alerts.raise(heard, None, false, now);
        }
    }
}
