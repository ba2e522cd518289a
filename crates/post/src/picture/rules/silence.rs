//! Raises an alert when a sensor's readings stop. If a relay is known to have fallen silent with it, that has one alert for
//! all behind it. In doubt, each sensor has its own.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Role, Wire};

use super::judging::{words_for, words_of};
use crate::clock::Moment;
use crate::picture::Picture;
use crate::picture::nodes::{Heard, Known, Nodes};
use crate::shelf::{Row, Table, Which};

/// A node that sends no readings reports its health every 20 minutes, unless it is far from its post.
const CHECKUP_MISSED_AFTER: Duration = Duration::from_secs(22 * 60);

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

/// What the paths say of the relays. Those behind one fall silent at about the same time as it does, and some sooner.
struct Relays<'a> {
    nodes: &'a Nodes,
    me: NodeId,
    now: Moment,
    /// Half of the rule's time, in which each sensor has a reading.
    quiet_after: Duration,
    /// For each, the last sign of life of any node behind it.
    passed_on: BTreeMap<NodeId, Moment>,
}

impl<'a> Relays<'a> {
    fn new(nodes: &'a Nodes, me: NodeId, quiet_after: Duration, now: Moment) -> Self {
        let mut passed_on = BTreeMap::new();
        for (node, alive) in nodes.all().filter_map(|known| Some((known.node, known.alive?))) {
            for hop in nodes.path_of(node) {
                passed_on.entry(hop.node).and_modify(|at| *at = alive.max(*at)).or_insert(alive);
            }
        }
        Self { nodes, me, now, quiet_after, passed_on }
    }

    fn is_quiet(&self, since: Moment) -> bool {
        self.now.since(since) > self.quiet_after
    }

    fn has_gone_quiet(&self, hop: &Known) -> bool {
        let last = hop.alive.map(|alive| self.passed_on.get(&hop.node).map_or(alive, |&at| at.max(alive)));
        hop.node != self.me && !hop.is_retired && last.is_some_and(|at| self.is_quiet(at))
    }

    /// Whether it would have spoken by now, and nothing behind it has gone on without it.
    fn is_to_blame(&self, hop: &Known) -> bool {
        let Some(alive) = hop.alive else { return false };
        let is_near = |one: Moment, later: Moment| later.since(one) <= self.quiet_after;
        let is_heard_directly = self.nodes.path_of(hop.node).first().is_some_and(|next| next.role == Some(Role::Post));
        let was_reading = hop.reading.is_some_and(|reading| is_near(reading.at, alive));
        (was_reading || is_heard_directly || self.now.since(alive) > CHECKUP_MISSED_AFTER)
            && self.passed_on.get(&hop.node).is_none_or(|&passed| is_near(alive, passed))
    }

    /// Of the relays that explain a sensor's silence, the one that is nearest the post.
    fn cause_for(&self, sensor: &Known) -> Option<Known<'a>> {
        let path = self.has_gone_quiet(sensor).then(|| self.nodes.path_of(sensor.node))?;
        path.into_iter().take_while(|hop| self.has_gone_quiet(hop)).filter(|hop| self.is_to_blame(hop)).last()
    }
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
        let relays = Relays::new(&self.nodes, me, span / 2, now);
        let is_quiet = |since| relays.is_quiet(since);
        let sensors =
            self.nodes.all().filter(|known| known.role == Some(Role::Sensor) && !known.is_revoked && !known.is_retired);
        for (sensor, last) in sensors.filter_map(|it| Some((it, it.reading.filter(|last| is_quiet(last.at))?))) {
            let node = sensor.node;
            let (key, is_silent) = ((rule.to_owned(), node), now.since(last.at) > span);
            match relays.cause_for(&sensor) {
                // Its silence has had an alert of its own, and says nothing of the relay.
                Some(_) if raised.get(&key).is_some_and(|&since| last.at <= since) => {}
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
