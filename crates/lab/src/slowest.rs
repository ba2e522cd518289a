//! Where the slowest messages waited, and for what.
//!
//! At any moment, flooding from a message's holders would deliver it at some soonest time. That begins as the floor and
//! ends as the delivery, and it only grows when a chance is let pass. Each rise is charged to what was in the way then,
//! so a message's delays add up to its wait.

mod chances;
mod paths;

use std::collections::BTreeSet;
use std::ops::Range;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_workload::Message;

use self::chances::{Chance, Chances};
use self::paths::{Paths, Stretch};
use crate::check::{Life, Troubles};
use crate::sim::Whereabouts;
use crate::{Msg, Record, Script, Wait};

/// Of each kind: so many of the longest waits, and so many of those furthest over the floor.
const CHOSEN: usize = 3;
const MOST_MOMENTS: usize = 200;
/// To find a new neighbour and cross a few links takes about this long.
const CROSSING_S: f64 = 5.0;
/// An application that fails tries again after this long, so anything shorter is the call itself.
const ACCEPTING_S: f64 = 1.0;

pub struct SlowMessage {
    pub msg: Msg,
    pub sent: Message,
    pub wait: Wait,
    /// Its lifetime ended within the run, so its delays stop there.
    pub expired: bool,
    pub delays: Vec<Delay>,
    /// Where its best placed copy lay, in order, and for how long. Empty for a real run.
    pub stays: Vec<(NodeId, f64)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delay {
    /// When the cause arose. A missed carrier costs its time later.
    pub at_s: f64,
    pub seconds: f64,
    /// The best placed holder, if it is known. With no path, the end that is out in the field.
    pub node: Option<NodeId>,
    pub cause: Cause,
    /// The way closed, so it cost more than the time that it lasted.
    pub missed_a_contact: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Cause {
    /// The source was down or refused it.
    NotAccepted,
    /// No chain of contacts led there sooner.
    NoPath,
    /// This node was within reach, would have got it there sooner, and went on without a copy.
    NoCopy(NodeId),
    /// A quicker way was open, and nothing seen explains why it was not taken.
    PathNotTaken,
    /// Every path had a link with at least this loss.
    LossyLink {
        ends: [NodeId; 2],
        loss: f64,
    },
    /// The radio is an index into the workload's. The load includes the time for which its channel silenced it.
    FullRadio {
        node: NodeId,
        radio: usize,
        load: f64,
    },
    /// An earlier task of the same issuer had neither run nor been skipped.
    Predecessor(Msg),
    /// The destination's application was down, or had not been handed what lay on its node.
    Application,
    Crossing,
    /// Only the simulator sees which carriers had copies.
    Unseen,
}

/// A message, and its holders by index at some moments from its acceptance on.
struct Followed {
    msg: Msg,
    sent: Message,
    life: Life,
    end_s: f64,
    moments: Vec<(f64, BTreeSet<usize>)>,
}

/// The end of a message that is out in the field, under which its wait is mapped.
pub fn field_end(script: &Script, sent: &Message) -> NodeId {
    let is_post = script.node(sent.from).is_some_and(|node| node.role == Role::Post);
    if is_post { sent.to } else { sent.from }
}

/// A few of each kind, the longest wait first.
pub fn slowest(script: &Script, record: &Record, lives: &[Life], seen: Option<&Whereabouts>) -> Vec<SlowMessage> {
    let troubles = Troubles::new(&script.workload.faults);
    let followed: Vec<_> =
        choose(script, lives).into_iter().map(|msg| Followed::new(script, lives, seen, msg)).collect();
    let chances = Chances::find(script, &troubles, &followed);
    let paths = Paths::new(script, record, &troubles);
    let inquiry = Inquiry { script, lives, troubles: &troubles, paths, sees_inside: seen.is_some() };
    followed.iter().zip(chances).map(|(one, chances)| inquiry.explain(one, &chances)).collect()
}

/// No two are of one node, since those would tell one story.
fn choose(script: &Script, lives: &[Life]) -> Vec<Msg> {
    let (workload, mut chosen) = (&script.workload, Vec::new());
    let duration_s = workload.duration_s;
    let wait_s = |sent: &Message, life: &Life| Wait::of(sent, life, duration_s).seconds;
    let over_s = |sent: &Message, life: &Life| end_s(sent, life, duration_s) - life.floor_s;
    for &kind in Class::ALL.iter().filter(|&&kind| workload.traffic.iter().any(|row| row.kind == kind)) {
        let (mut taken, first) = (BTreeSet::new(), chosen.len());
        for measure in [&wait_s as &dyn Fn(&Message, &Life) -> f64, &over_s] {
            let mut worst = vec![(0.0, 0); workload.nodes.len()];
            for ((sent, life), msg) in
                workload.messages().zip(lives).zip(0..).filter(|((sent, _), _)| sent.kind == kind)
            {
                let (worst, seconds) = (&mut worst[script.index_of(field_end(script, &sent))], measure(&sent, life));
                if seconds > worst.0 {
                    *worst = (seconds, msg);
                }
            }
            let mut ranked: Vec<_> = worst.into_iter().enumerate().filter(|(_, (seconds, _))| *seconds > 0.0).collect();
            ranked.sort_by(|(_, one), (_, other)| other.0.total_cmp(&one.0));
            chosen.extend(
                ranked.into_iter().filter(|(node, _)| taken.insert(*node)).take(CHOSEN).map(|(_, (_, msg))| msg),
            );
        }
        let of = |&msg: &Msg| wait_s(&script.message(msg), &lives[msg as usize]);
        chosen[first..].sort_by(|one, other| of(other).total_cmp(&of(one)));
    }
    chosen
}

fn end_s(sent: &Message, life: &Life, duration_s: f64) -> f64 {
    if life.delivered_s.is_finite() {
        life.delivered_s
    } else {
        duration_s.min(life.accepted_s.max(0.0) + sent.lifetime_s)
    }
}

impl Followed {
    fn new(script: &Script, lives: &[Life], seen: Option<&Whereabouts>, msg: Msg) -> Self {
        let (sent, life) = (script.message(msg), lives[msg as usize]);
        let (start_s, end_s) = (life.accepted_s.max(0.0), end_s(&sent, &life, script.workload.duration_s));
        let source = BTreeSet::from([script.index_of(sent.from)]);
        // From outside, all that is known is that a source keeps its copy.
        let seconds = (1..).map(|second| start_s.floor() + f64::from(second)).take_while(|&t_s| t_s < end_s);
        let mut looks = match seen {
            Some(seen) => seen.of(script, msg, start_s..end_s),
            None => seconds.map(|t_s| (t_s, source.clone())).collect(),
        };
        looks.retain(|(_, holders)| !holders.is_empty());
        let step = looks.len().div_ceil(MOST_MOMENTS).max(1);
        let moments = (start_s < end_s).then_some((start_s, source)).into_iter().chain(looks.into_iter().step_by(step));
        Self { msg, sent, life, end_s, moments: moments.collect() }
    }
}

struct Inquiry<'a> {
    script: &'a Script,
    lives: &'a [Life],
    troubles: &'a Troubles,
    paths: Paths<'a>,
    sees_inside: bool,
}

/// From one look to the next, over which the soonest delivery slipped.
struct Step<'a> {
    chance: &'a Chance,
    holders: &'a BTreeSet<usize>,
    /// The holders at the next look, if there was one.
    later: Option<&'a BTreeSet<usize>>,
    next_s: f64,
    slips_to_s: f64,
}

impl Inquiry<'_> {
    fn explain(&self, followed: &Followed, chances: &[Chance]) -> SlowMessage {
        let &Followed { msg, sent, life, end_s, ref moments } = followed;
        let mut bill = Bill { reached_s: sent.at_s.max(0.0), end_s, delays: Vec::new() };
        let accepting =
            if life.accepted_s > bill.reached_s + ACCEPTING_S { Cause::NotAccepted } else { Cause::Crossing };
        bill.charge(life.accepted_s, bill.reached_s, Some(sent.from), accepting);
        if let Some(first) = chances.first() {
            bill.charge(first.arrives_s, bill.reached_s, Some(field_end(self.script, &sent)), Cause::NoPath);
        }
        let (paths, predecessor) = (self.paths.during(sent.at_s..end_s), self.predecessor(followed));
        for (index, (chance, (_, holders))) in chances.iter().zip(moments).enumerate() {
            let next = moments.get(index + 1);
            let next_s = next.map_or(end_s, |&(t_s, _)| t_s);
            let slips_to_s = chances.get(index + 1).map_or(end_s, |next| next.arrives_s);
            if slips_to_s <= bill.reached_s || bill.reached_s >= end_s {
                continue;
            }
            let (at_s, destination) = (bill.reached_s, self.script.index_of(sent.to));
            let is_there = holders.contains(&destination);
            if is_there || !self.sees_inside {
                let node = is_there.then_some(sent.to);
                if let Some((turn_s, earlier)) = predecessor {
                    bill.charge(turn_s.min(slips_to_s), at_s, node, Cause::Predecessor(earlier));
                }
                let down = self.troubles.interruptions(sent.to).find(|down| down.contains(&bill.reached_s));
                let until_s = if is_there { slips_to_s } else { down.map_or(0.0, |down| down.end.min(slips_to_s)) };
                bill.charge(until_s, bill.reached_s, node, Cause::Application);
            }
            let later = next.map(|(_, later)| later);
            let step = Step { chance, holders, later, next_s, slips_to_s };
            if chance.arrives_s < next_s {
                self.charge_open_path(&mut bill, &paths, &sent, &step);
            } else if self.sees_inside {
                self.charge_missed_carrier(&mut bill, &paths, &step);
            }
            bill.charge(slips_to_s, bill.reached_s, None, Cause::Unseen);
        }

        let mut stays: Vec<(NodeId, f64)> = Vec::new();
        let ends_s = moments.iter().skip(1).map(|&(t_s, _)| t_s).chain([end_s]);
        for ((chance, (t_s, _)), next_s) in chances.iter().zip(moments).zip(ends_s).filter(|_| self.sees_inside) {
            match stays.last_mut().filter(|(node, _)| *node == self.id(chance.holder)) {
                Some((_, seconds)) => *seconds += next_s - t_s,
                None => stays.push((self.id(chance.holder), next_s - t_s)),
            }
        }
        let duration_s = self.script.workload.duration_s;
        let (wait, expired) =
            (Wait::of(&sent, &life, duration_s), life.delivered_s.is_infinite() && end_s < duration_s);
        SlowMessage { msg, sent, wait, expired, delays: bill.delays, stays }
    }

    /// A path to the destination was open before the next look.
    fn charge_open_path(&self, bill: &mut Bill, paths: &Stretch, sent: &Message, step: &Step) {
        let &Step { chance, holders, later, next_s, slips_to_s } = step;
        let (from_s, to) = (bill.reached_s, self.script.index_of(sent.to));
        // By then the message may have moved along it.
        let mut starts = later.filter(|later| !later.contains(&to)).into_iter().chain([holders]);
        let found = starts.find_map(|from| paths.obstacle(from, to, from_s..next_s));
        let (nearest, obstacle) = found.unwrap_or((chance.holder, None));
        let is_arriving = slips_to_s >= bill.end_s && bill.end_s - from_s <= CROSSING_S;
        let is_moving = is_arriving || sent.kind == Class::Bulk || !holders.contains(&nearest);
        let unexplained = if is_moving && slips_to_s <= next_s + 1.0 { Cause::Crossing } else { Cause::PathNotTaken };
        let (until_s, node) = if self.sees_inside { (slips_to_s, Some(self.id(nearest))) } else { (next_s, None) };
        bill.charge_for(from_s..next_s, until_s, node, obstacle.unwrap_or(unexplained));
    }

    /// The quickest way needed another node to take a copy before the next look.
    fn charge_missed_carrier(&self, bill: &mut Bill, paths: &Stretch, step: &Step) {
        let &Step { chance, holders, later, next_s, slips_to_s } = step;
        let left_s = chance.last_s.min(next_s);
        let was_left = chance.last_s <= next_s && later.is_none_or(|later| !later.contains(&chance.via));
        let (holder, cause) = match paths.obstacle(holders, chance.via, left_s - 1.0..left_s).filter(|_| was_left) {
            Some((nearest, obstacle)) => (nearest, obstacle.unwrap_or(Cause::NoCopy(self.id(chance.via)))),
            None => (chance.holder, Cause::PathNotTaken),
        };
        bill.charge_for(left_s..left_s, slips_to_s, Some(self.id(holder)), cause);
    }

    /// The earlier task that the device was done with last, and when.
    fn predecessor(&self, &Followed { sent, life, .. }: &Followed) -> Option<(f64, Msg)> {
        let messages = (sent.kind == Class::Task).then(|| self.script.workload.messages().zip(self.lives).zip(0..))?;
        let earlier = messages.filter(|((other, its), _)| {
            (other.kind, other.from, other.to) == (sent.kind, sent.from, sent.to) && its.accepted_s < life.accepted_s
        });
        let done = earlier.map(|((_, its), msg)| (its.delivered_s.min(its.skipped_s).min(its.expired_s), msg));
        done.max_by(|one, other| one.0.total_cmp(&other.0))
    }

    fn id(&self, index: usize) -> NodeId {
        self.script.workload.nodes[index].id
    }
}

/// A wait, charged to causes from its start on.
struct Bill {
    reached_s: f64,
    end_s: f64,
    delays: Vec<Delay>,
}

impl Bill {
    /// Charges whatever is still open before `until_s`.
    fn charge(&mut self, until_s: f64, at_s: f64, node: Option<NodeId>, cause: Cause) {
        self.charge_for(at_s..f64::INFINITY, until_s, node, cause);
    }

    /// The same, for a cause that was over by the end of `lasted`.
    fn charge_for(&mut self, lasted: Range<f64>, until_s: f64, node: Option<NodeId>, cause: Cause) {
        let seconds = until_s.min(self.end_s) - self.reached_s;
        if seconds <= 0.0 {
            return;
        }
        self.reached_s = until_s.min(self.end_s);
        let (at_s, missed_a_contact) = (lasted.start, self.reached_s > lasted.end + CROSSING_S);
        let bare = |cause| {
            if let Cause::FullRadio { node, radio, .. } = cause {
                Cause::FullRadio { node, radio, load: 0.0 }
            } else {
                cause
            }
        };
        match self.delays.iter_mut().find(|delay| (delay.node, bare(delay.cause)) == (node, bare(cause))) {
            Some(same) => {
                (same.seconds, same.missed_a_contact) =
                    (same.seconds + seconds, same.missed_a_contact || missed_a_contact)
            }
            None => self.delays.push(Delay { at_s, seconds, node, cause, missed_a_contact }),
        }
    }
}
