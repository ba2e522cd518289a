//! A source tells a destination which outcomes it knows, so that the ledger there need not remember them.

use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Seq};
use embermesh_vault::Origin;
use embermesh_wire::Tally;

use super::Outbox;
use super::Told;
use crate::flow::Held;
use crate::io::Io;

/// Well below what one notice can list, and what the smallest ledger takes.
const GAPS_WORTH_CLOSING: usize = 64;
/// About as many as a ledger can name.
const MOST_STRETCHES_TOLD: usize = 64;

impl Outbox {
    /// Messages that expired here are gaps in their destination's ledger, which takes only so many. A piece carries the
    /// floor of the moment when it was sealed, so only new pieces close them, and there may be none.
    ///
    /// A notice lists only some of the gaps, so those that are remembered here count too.
    /// Returns the floor that is worth telling, with any stretches above it.
    pub(super) fn floor_to_tell(&self, id: FlowId, tally: &Tally, io: &Io) -> Option<(Seq, Option<Ranges>)> {
        let remembered = self.fates.remembered(id);
        let gaps = remembered.map(|known| known.expired.without(&tally.known_to_source())).unwrap_or_default();
        if gaps.iter().len().max(tally.most_ranges()) < GAPS_WORTH_CLOSING {
            return None;
        }
        let floor = self.sure_floor(id, io)?;
        let told = self.floor_told.as_ref().filter(|(flow, _)| *flow == id);
        let told = told.map_or_else(|| tally.known_to_source(), |(_, told)| told.union(&tally.known_to_source()));
        let closes_gaps = |known: &Ranges| {
            let gaps_in = |set: &Ranges| set.intersection(known).without(&told).iter().len();
            [&gaps, &tally.delivered, &tally.expired].into_iter().any(|set| gaps_in(set) >= GAPS_WORTH_CLOSING / 2)
        };
        let known = Some(self.known_above(id, floor, io)).filter(closes_gaps);
        let has_risen = Ranges::from(0..floor).without(&told).count() >= GAPS_WORTH_CLOSING as u64;
        (has_risen || known.is_some()).then_some((floor, known))
    }

    /// The lowest piece of an open flow whose outcome is not known, if this start can vouch for that.
    fn sure_floor(&self, id: FlowId, io: &Io) -> Option<Seq> {
        let awaited = self.fates.lowest_awaited(id);
        let lowest = io.flows.get(&id).and_then(|flow| flow.all().next());
        if id.epoch == io.epoch {
            return (lowest.is_some() || awaited.is_some()).then(|| self.floor(id, io.flows));
        }
        let others = awaited.into_iter().chain(self.unused.pieces(id).first());
        lowest.filter(|held| is_first_try(held)).map(|lowest| others.fold(lowest.seq, Seq::min))
    }

    fn is_awaited_first_try(&self, flow: FlowId, seq: Seq) -> bool {
        let awaited = self.fates.awaiting(MessageId { flow, seq });
        awaited.is_some_and(|one| {
            matches!(one.told, Told::Nothing | Told::Overdue) && !one.retried.is_one() && one.stamp.is_first_hand()
        })
    }

    /// The long stretches that the floor would pass, if the messages below them were over.
    fn known_above(&self, id: FlowId, floor: Seq, io: &Io) -> Ranges {
        // The order of tasks rests on each one's outcome.
        let flow = io.flows.get(&id).filter(|_| !matches!(id.class, Class::Task | Class::Control));
        let Some(flow) = flow else { return Ranges::default() };
        let mut open = flow.held().union(&self.fates.folds.pieces(id)).union(&self.yet_to_send(id));
        if id.epoch != io.epoch {
            open.add(&self.unused.pieces(id));
        }
        self.fates.awaited_in(id).for_each(|one| open.insert(one.pieces()));
        let is_sure = |end: Seq| {
            let next_held = || flow.among(&(end..Seq::MAX).into()).next().copied();
            id.epoch == io.epoch
                || next_held().map_or_else(|| self.is_awaited_first_try(id, end), |held| is_first_try(&held))
        };
        let stretches = Ranges::from(floor..open.last().unwrap_or(floor).max(floor)).without(&open);
        let long = stretches.iter().filter(|one| one.end - one.start >= GAPS_WORTH_CLOSING as u64 && is_sure(one.end));
        long.take(MOST_STRETCHES_TOLD).collect()
    }
}

/// Below a piece that came back, or a retry, there may be others that a lost disk had and a mirror keeps.
/// One that came back has the origin of a first try once it has been retried, but keeps its stamp.
pub(super) fn is_first_try(held: &Held) -> bool {
    matches!(held.origin, Origin::Accepted | Origin::AcceptedWithReceipt)
        && !held.retried.is_one()
        && held.stamp.is_first_hand()
}
