//! The holder's side of [logs](super::logs): which pieces are left to them, and the records that the link takes.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Wire};
use embermesh_link::Lane;
use embermesh_wire::logs::{LogTalk, Rank};
use embermesh_wire::{MOST_RANGES, Patience, Purpose, Record, RunHeader, Terms};

use super::any_post::first_choice;
use super::logs::{Debt, rank};
use super::plan::Planner;
use super::runs::run_bytes;
use super::send::Giver;
use super::view::View;
use super::weighing::Scale;
use crate::neighbour::Tier;

/// Logs have a new route to themselves for this long. Then custody follows, and brings whatever they have not: it gets past
/// full stores and false marks, and fetches receipts. That is within the 60 s after which a path is promised to be used.
const CUSTODY_FOLLOWS_AFTER: Duration = Duration::from_secs(45);
/// Spares follow when logs have had so long to move them along a route, and bulletins to clear them.
const SPARES_FOLLOW_AFTER: Duration = Duration::from_secs(180);

impl Planner<'_> {
    /// Logs what has no route, and works out which pieces custody leaves to the logs. Returns when that will change.
    pub(super) fn review_log(&mut self, id: FlowId) -> Option<Instant> {
        let view = self.view();
        if !view.is_log(id) {
            return None;
        }
        let via = view.router.route_of(id).map(|hop| hop.via);
        let is_pulled = via.or(view.ways.uplink()).is_none_or(|peer| view.is_pulled_by(id, peer));
        let since = via.filter(|_| id.class == Class::Reading).and_then(|_| {
            let nearest = view.router.nearest_post_for(id.class).filter(|_| id.is_for_any_post());
            view.ways.reachable_since(nearest.unwrap_or(first_choice(&view, id)))
        });
        let custody_at = since.map(|since| since + CUSTODY_FOLLOWS_AFTER).filter(|&at| at > view.now);
        let (now, has_bulletins) = (view.now, rank::post_of(&view, id).is_some());
        let flow = self.common.flows.get_mut(&id)?;
        if via.is_none() {
            flow.relay.logged = flow.held().clone();
        }
        let mut spares = flow.relay.logged.clone();
        let owed = spares.extract(&flow.owed()).without(&flow.relay.fresh);
        let is_idle = !spares.is_empty() && (via.is_some() || !has_bulletins);
        flow.relay.idle_since = is_idle.then(|| flow.relay.idle_since.unwrap_or(now));
        let spares_at = flow.relay.idle_since.map(|since| since + SPARES_FOLLOW_AFTER);
        let left = [(owed, custody_at.is_some()), (spares, spares_at.is_none_or(|at| at > now))];
        let wake_at = [custody_at.filter(|_| !left[0].0.is_empty()), spares_at.filter(|&at| at > now)];
        let left = left.into_iter().filter(|&(_, is_left)| is_left && is_pulled);
        flow.relay.left_to_logs = left.fold(Ranges::default(), |all, (pieces, _)| all.union(&pieces));
        wake_at.into_iter().flatten().min()
    }

    /// A flow that ends here may have a new notice.
    pub fn plan_receipts(&mut self, id: FlowId) {
        let told = self.copies.logs.receipts.get(id).map(|receipt| &receipt.arrived);
        if told.is_some() && told != self.ends.published(id).as_ref() {
            self.copies.logs.handle_notice(id, false, self.common.now());
        }
    }

    /// Notes the marks that the flow has for each neighbour. Returns when it will have more.
    pub(super) fn plan_marks(&mut self, id: FlowId) -> Option<Instant> {
        self.copies.logs.handle_flow(&View::new(self.common, self.ways), &self.copies.bulletins, id)
    }
}

impl Giver<'_> {
    /// Writes a run that has been requested, or else marks, if the logs have either for this tier.
    pub(super) fn serve_logs(&mut self, peer: NodeId, lane: Lane, tier: Tier, out: &mut Vec<u8>) -> Option<()> {
        let suits = |rank: Rank| match tier {
            Tier::Backlog => !rank::yields(rank),
            _ => true,
        };
        matches!(tier, Tier::Spare | Tier::Backlog | Tier::Further).then_some(())?;
        let start = out.len();
        while out.len() == start {
            let view = View::new(self.common, self.ways);
            let free_at = self.copies.logs.free_at(&view, view.neighbours.get(&peer)?, Rank::Spare);
            let giving = &mut self.copies.logs.session(peer, lane)?.giving;
            let rank = if let Some(&Debt::Pieces(_, _, rank)) = giving.debts.front() { Some(rank) } else { None };
            let must_yield = rank.is_some_and(rank::yields) && free_at > view.now;
            let debt = giving.debts.pop_front_if(|_| !must_yield && rank.is_none_or(suits));
            if must_yield {
                giving.has_yielded = true;
                self.copies.logs.look_by(free_at);
            }
            match debt {
                Some(Debt::EndOfRequest) => Record::Logs(LogTalk::Served).encode(out),
                Some(Debt::Pieces(log, mut pieces, rank)) => {
                    let (given, is_withheld) = match self.write_pulled(peer, log.flow, &mut pieces, out) {
                        Some(given) => (given, false),
                        None => (Ranges::default(), true),
                    };
                    let giving = &mut self.copies.logs.session(peer, lane)?.giving;
                    giving.note_given(log, &given);
                    if is_withheld {
                        giving.note_withheld(log, &pieces);
                    } else if !pieces.is_empty() {
                        giving.debts.push_front(Debt::Pieces(log, pieces, rank));
                    }
                }
                None => {
                    let view = View::new(self.common, self.ways);
                    let marks = self.copies.logs.poll_marks(&view, &self.copies.bulletins, (peer, lane), suits)?;
                    Record::Logs(LogTalk::Marks(marks)).encode(out);
                }
            }
        }
        Some(())
    }

    /// Takes one run from `pieces`, and returns what is in it. `None` if the neighbour is to have none of them.
    fn write_pulled(&mut self, peer: NodeId, id: FlowId, pieces: &mut Ranges, out: &mut Vec<u8>) -> Option<Ranges> {
        let (flow, taker) = (self.common.flows.get(&id)?, self.common.neighbours.get(&peer)?);
        rank::of_pieces(&View::new(self.common, self.ways), id, taker).filter(|_| taker.bar().admits(id.class))?;
        *pieces = pieces.intersection(&flow.sendable());
        let (mut scale, mut run, mut bytes) = (Scale::new(self.common, id), Ranges::default(), 0);
        for held in flow.among(pieces) {
            bytes += scale.weigh(held);
            if !run.is_empty() && (bytes > run_bytes(taker) || run.iter().len() == MOST_RANGES) {
                break;
            }
            run.insert_one(held.seq);
        }
        run.first()?;
        pieces.subtract(&run);
        let header = RunHeader {
            terms: Terms { flow: id, purpose: Purpose::Pull, round: 0 },
            sole_copy: false,
            fresh: false,
            patience: Patience::NONE,
            takers_ms: taker.last_hello.as_ref()?.clock_ms(self.common.now()),
        };
        Record::from(header).encode(out);
        let left_out = self.courier().pack(id, Purpose::Pull, &run, out)?;
        Some(run.without(&left_out))
    }
}
