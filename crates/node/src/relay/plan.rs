//! Planning a flow: its turns with neighbours, whom it must watch, and when to look at it again.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};
use smallvec::SmallVec;

use super::may_split;
use super::outlook::Outlook;
use crate::core::{Core, LinkCall};
use crate::expiring::DatedRanges;
use crate::flow::{Flow, Held};
use crate::inbox::Announcement;
use crate::neighbour::{Action, Tier};
use crate::wire::Purpose;

pub(super) const FRESH_FOR_MS: u64 = 28_000;
/// Depth limits rise with age, and are looked at again this often.
pub(super) const SHARES_REVIEWED_EVERY: Duration = Duration::from_secs(20);
/// A better way than a poor link is usually found in seconds, and a backlog would waste the air meanwhile.
const POOR_LINK_WAIT: Duration = Duration::from_secs(12);
/// A flow with no pieces is remembered this long, to pass its notices back.
const LINGER: Duration = Duration::from_secs(1800);

impl Core {
    /// Brings a flow up to date, queues it wherever it has something to send, and sets its alarm.
    pub fn plan(&mut self, id: FlowId) {
        let now = self.now();
        if self.flows.get(&id).is_some_and(|flow| flow.sweep_at.is_some_and(|at| at <= now)) {
            self.sweep(id);
        }
        let wake_at = if id.destination == self.me { self.plan_arrivals(id) } else { self.plan_departures(id) };
        self.review_exchanges(id);
        self.set_alarm(id, wake_at);
    }

    /// Forgets the exchanges that are over, and has the link watch each neighbour that the flow relies on.
    fn review_exchanges(&mut self, id: FlowId) {
        let now = self.now();
        let is_live = id.destination != self.me && self.router.route(id.destination).is_some();
        let Some(flow) = self.flows.get_mut(&id) else { return };
        if !flow.held().is_empty() {
            flow.relay.lingers_until = None;
        } else if *flow.relay.lingers_until.get_or_insert(now + LINGER) <= now {
            flow.relay.exchanges.iter_mut().for_each(|exchange| exchange.forget(&Ranges::from(0..u64::MAX)));
        }
        flow.relay.exchanges.retain_mut(|exchange| {
            // On a live route, a neighbour that has silently gone must be noticed in seconds.
            let awaited = exchange.transfers.iter().any(|transfer| !transfer.open.is_empty());
            let relied_on = awaited || (is_live && !(exchange.succeeds.is_empty() && exchange.answers_for.is_empty()));
            if relied_on != exchange.watched
                && let Some(neighbour) = self.neighbours.get_mut(&exchange.peer)
            {
                exchange.watched = relied_on;
                let was_watched = neighbour.watchers > 0;
                neighbour.watchers = if relied_on { neighbour.watchers + 1 } else { neighbour.watchers - 1 };
                if was_watched != (neighbour.watchers > 0) {
                    self.link_calls.push(LinkCall::Watch(exchange.peer, relied_on));
                }
            }
            relied_on || !exchange.is_idle(now)
        });
    }

    /// Has the flow planned again by `wake_at`, or removes it if nothing is left of it.
    fn set_alarm(&mut self, id: FlowId, wake_at: Option<Instant>) {
        let now = self.now();
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let is_over = flow.held().is_empty() && flow.relay.exchanges.is_empty();
        let lingering = flow.relay.lingers_until.map(|until| until.max(now + LINGER / 30));
        let alarm = [wake_at, flow.sweep_at, lingering].into_iter().flatten().min().filter(|_| !is_over);
        if alarm != flow.relay.alarm {
            if let Some(old) = std::mem::replace(&mut flow.relay.alarm, alarm) {
                self.alarms.remove(&(old, id));
            }
            self.alarms.extend(alarm.map(|at| (at, id)));
        }
        if is_over {
            self.flows.remove(&id);
        }
    }

    /// Moves a flow that ends here as far on as it can go, and returns when to try again.
    fn plan_arrivals(&mut self, id: FlowId) -> Option<Instant> {
        self.review_quarantine(id);
        let retry_at = [self.destination().admit_messages(id), self.obey_controls(id)];
        let pause = self.notice_pause(id);
        let notice_at = match self.destination().poll_notice(id, pause) {
            Some(Announcement::Now { settled, doubted, next_page_at }) => {
                self.pass_notice(id, &settled, &doubted, None, |core| core.destination().own_notice(id));
                next_page_at
            }
            Some(Announcement::Later(at)) => Some(at),
            None => None,
        };
        let is_mirroring = |flow: &Flow| {
            !flow.relay.repairable.is_empty() || flow.relay.exchanges.iter().any(|one| !one.transfers.is_empty())
        };
        let wake_at = self.flows.get(&id).is_some_and(|flow| is_mirroring(flow)).then(|| self.plan_turns(id)).flatten();
        retry_at.into_iter().chain([notice_at, wake_at]).flatten().min()
    }

    fn plan_departures(&mut self, id: FlowId) -> Option<Instant> {
        let evicted = std::mem::take(&mut self.flows.get_mut(&id)?.relay.evicted);
        self.relay.copies.forget_seen(&id, &evicted);
        self.heed_cancellations(id);
        self.review_ages(id);
        self.source().review_exposure(id);
        let retry_at = self.review_disowned(id);
        let query_at = self.inquire(id);
        let (suspicion_at, answer_by) = (self.review_successors(id), self.ask_ahead(id));
        let ripe_at = id.class.is_urgent().then(|| self.copying(|copies, view| copies.handle_flow(view, id))).flatten();
        self.flows.get(&id).filter(|flow| !flow.held().is_empty())?;
        [self.plan_turns(id), suspicion_at, answer_by, ripe_at, query_at, retry_at].into_iter().flatten().min()
    }

    /// Queues a flow wherever it has something to send, and returns when that may change.
    fn plan_turns(&mut self, id: FlowId) -> Option<Instant> {
        let (now, flow) = (self.now(), self.flows.get(&id)?);
        let outlook = Outlook::new(self, id, flow);
        let mut turns: SmallVec<[(NodeId, Tier, Action, Purpose); 4]> = SmallVec::new();
        for neighbour in self.neighbours.values().filter(|neighbour| outlook.may_concern(neighbour)) {
            for &tier in Tier::of(id.class) {
                let Some(step) = outlook.step(neighbour, tier) else { continue };
                let can_wait = matches!(tier, Tier::Backlog | Tier::Bulk) && step.purpose == Purpose::Forward;
                if can_wait && neighbour.is_poor && !outlook.has_come(neighbour.met_at + POOR_LINK_WAIT) {
                    continue;
                }
                turns.extend(outlook.ranks(tier, &step).map(|tier| (neighbour.node, tier, step.action, step.purpose)));
            }
        }
        let (wake_at, demand) = (outlook.wake_at(), outlook.demand());
        let busy = outlook.busy_mirror();
        drop(outlook);
        busy.into_iter().for_each(|peer| self.await_mirror(id, peer));
        for (peer, tier, action, purpose) in turns {
            if purpose == Purpose::Forward {
                // It must be ahead of the pieces, or the next hop passes them on before it has a trail to leave.
                self.router.leave_trail(id.source, peer);
            }
            if purpose == Purpose::Mirror {
                self.await_mirror(id, peer);
            }
            let neighbour = self.neighbours.get_mut(&peer).expect("turns are found only for neighbours");
            if neighbour.turns.enlist(tier, action, id) {
                self.link_calls.push(LinkCall::Wake(peer, tier.lane()));
            }
        }
        if let Some(demand) = demand.filter(|_| id.destination != self.me) {
            self.router.seek(id.destination, self.keyring.is_post(id.destination), demand, now);
        }
        wake_at
    }

    /// A stalled link takes no record, so a mirror's time runs from now. One that is paced may yet wait for its share.
    fn await_mirror(&mut self, id: FlowId, peer: NodeId) {
        let neighbour = self.neighbours.get_mut(&peer).expect("a mirror is chosen among the neighbours");
        if neighbour.contenders == 0 && neighbour.mirror_asked_at.is_none() {
            neighbour.mirror_asked_at = Some(self.clock.now());
            self.dirty.insert(id);
        }
    }

    /// Updates what depends on age: which pieces are still fresh, and which may be split again.
    fn review_ages(&mut self, id: FlowId) {
        let now = self.now();
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let age = |stamp| self.clock.age(stamp).least;
        let stale = flow.among(&flow.relay.fresh).take_while(|held| age(held.stamp) >= FRESH_FOR_MS).last();
        if let Some(seq) = stale.map(|held| held.seq) {
            flow.relay.fresh.remove(0..seq + 1);
        }
        if now >= flow.relay.spent.at + SHARES_REVIEWED_EVERY {
            let waiting = flow.relay.spent.pieces.without(&flow.relay.no_share);
            let may_split = |held: &&Held| may_split(self.tuning.policy, id.class, held.depth, age(held.stamp));
            let freed: Ranges = flow.among(&waiting).filter(may_split).map(|held| held.seq).collect();
            flow.relay.spent = DatedRanges { pieces: flow.relay.spent.pieces.without(&freed), at: now };
        }
    }
}
