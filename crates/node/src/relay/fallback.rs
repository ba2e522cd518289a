//! When messages have waited so long on a modem that a metered radio to the same neighbour should take them.
//!
//! Only messages count. A new meeting's own talk can take minutes under a duty cycle, and is not worth paying for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use embermesh_bundle::{Bar, Class, FlowId, Instant, NodeId, Ranges};
use embermesh_link::{LONGEST_FALLBACK, Link};
use embermesh_wire::Purpose;

use crate::common::Common;
use crate::neighbour::Neighbour;

/// It leaves time for two such hops within the 30 s.
const PATIENCE: Duration = Duration::from_secs(10);
const REVIEWED_EVERY: Duration = Duration::from_secs(1);
/// How long the modem is left for, if the metered radio may bar the readings that wait meanwhile.
const BRIEF_FALLBACK: Duration = Duration::from_secs(10);
/// Calls are paid for, so each round of them that is in vain doubles the pause before the next.
const MOST_DOUBLINGS: u32 = 3;
/// An allowance that has raised a bar is renewed in this time.
const BAR_REMEMBERED_FOR: Duration = Duration::from_secs(24 * 3600);

#[derive(Default)]
pub struct Fallback {
    pub due_at: Option<Instant>,
    /// The pieces that wait for each neighbour, by when they began to.
    waiting: BTreeMap<(NodeId, FlowId), VecDeque<(Instant, Ranges)>>,
    /// What each neighbour barred in its last meeting on a metered radio, and when that ended.
    bars: BTreeMap<NodeId, (Instant, Bar)>,
    /// When each may next be called, and how often it has been in vain.
    calls: BTreeMap<NodeId, (Instant, u32)>,
}

impl Fallback {
    pub fn part(&mut self, neighbour: &Neighbour, now: Instant) {
        if let Some(hello) = neighbour.last_hello.as_ref().filter(|_| neighbour.is_metered) {
            self.bars.insert(neighbour.node, (now, hello.traits.bar));
            self.calls.remove(&neighbour.node);
        }
    }

    /// Returns whether it called the link.
    pub fn follow(&mut self, has_changed: bool, link: &mut Link, common: &Common) -> bool {
        let now = common.now();
        if has_changed && self.due_at.is_none() && link.can_fall_back() {
            self.due_at = Some(now + REVIEWED_EVERY);
        }
        if self.due_at.take_if(|at| *at <= now).is_none() {
            return false;
        }
        self.bars.retain(|_, (at, _)| now < *at + BAR_REMEMBERED_FOR);
        self.calls.retain(|_, (at, _)| now < *at + LONGEST_FALLBACK);
        let patience = PATIENCE + common.longest_sleep.unwrap_or_default();
        let (mut earlier, mut has_called) = (std::mem::take(&mut self.waiting), false);
        for &peer in common.neighbours.keys() {
            let Some(own_bar) = link.standby_radio(peer).and_then(|radio| common.meters.bar(radio)) else { continue };
            let bar = self.bars.get(&peer).map(|&(_, bar)| bar.max(own_bar));
            // A file is allowed the time that its path needs.
            let counts = |id: &FlowId| {
                matches!(id.class, Class::Task | Class::Alert | Class::Reading)
                    && bar.unwrap_or(own_bar).admits(id.class)
            };
            let mut oldest = now;
            for id in common.flows.census().exchanging_with(peer).filter(counts) {
                let mut dated = earlier.remove(&(peer, id)).unwrap_or_default();
                redate(&mut dated, waiting_for(peer, id, common), now);
                if let Some(&(since, _)) = dated.front() {
                    oldest = oldest.min(since);
                    self.waiting.insert((peer, id), dated);
                }
            }
            if oldest + patience <= now && self.calls.get(&peer).is_none_or(|&(at, _)| at <= now) {
                let takes_readings = bar.is_some_and(|bar| bar.admits(Class::Reading));
                let span = if takes_readings { LONGEST_FALLBACK } else { BRIEF_FALLBACK };
                let in_vain = self.calls.get(&peer).map_or(0, |&(_, count)| MOST_DOUBLINGS.min(count + 1));
                self.calls.insert(peer, (now + span * (1 << in_vain), in_vain));
                link.fall_back(peer, span, now);
                has_called = true;
            }
        }
        self.due_at = (!self.waiting.is_empty()).then_some(now + REVIEWED_EVERY);
        has_called
    }
}

/// What has been offered or sent to `peer` and is not yet taken, with the backlog behind it.
fn waiting_for(peer: NodeId, id: FlowId, common: &Common) -> Ranges {
    let flow = &common.flows[&id];
    let Some(exchange) = flow.relay.exchanges.iter().find(|one| one.peer == peer) else { return Ranges::default() };
    let open = exchange.open(|purpose| purpose != Purpose::Copy);
    if exchange.open(|purpose| purpose == Purpose::Forward).is_empty() {
        open
    } else {
        open.union(&flow.custody().without(&exchange.has))
    }
}

/// Makes `dated` hold just what is `waiting`.
fn redate(dated: &mut VecDeque<(Instant, Ranges)>, mut waiting: Ranges, now: Instant) {
    dated.iter_mut().for_each(|(_, pieces)| *pieces = waiting.extract(pieces));
    dated.push_back((now, waiting));
    dated.retain(|(_, pieces)| !pieces.is_empty());
}
