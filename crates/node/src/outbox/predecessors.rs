//! What a task says about the tasks before it.

use std::collections::BTreeMap;

use embermesh_bundle::{FlowId, MessageId, Ranges, Seq};

use super::awaited::Told;
use crate::api::Refusal;
use crate::clock::Stamp;
use crate::control::Control;
use crate::core::{Core, every_epoch_of};
use crate::flow::Held;
use crate::notes::Origin;
use crate::piece::{Order, Span};
use crate::wire::MOST_RANGES;

/// The latest predecessors are listed one by one. Older ones are merged, since their own successors know better.
const LISTED_SINGLY: usize = 4;
const MOST_SPANS: usize = 256;
const MOST_UNSETTLED: usize = 10_000;

impl Core {
    /// Lists every task to the same device whose outcome is open, in any epoch.
    pub(super) fn order_for(&mut self, flow: FlowId) -> Result<Order, Refusal> {
        let epochs = every_epoch_of(flow);
        let mut open: Vec<Span> = Vec::new();
        for (&id, other) in self.flows.range(epochs.clone()) {
            let firsts = other.all().filter(|held| held.is_first);
            open.extend(firsts.map(|held| {
                let message = MessageId { flow: id, seq: held.seq };
                self.span_of(flow, message, held.to_end, held.stamp, held.lifetime_ms)
            }));
        }
        let ids = MessageId { flow: *epochs.start(), seq: 0 }..=MessageId { flow: *epochs.end(), seq: Seq::MAX };
        let awaited = self.outbox.awaited.range(ids).map(|(_, (one, _))| one).filter(|one| one.told != Told::Expired);
        open.extend(awaited.map(|one| self.span_of(flow, one.id, one.pieces, one.stamp, 0)));
        if open.len() >= MOST_UNSETTLED {
            return Err(Refusal::TooManyUnsettled);
        }
        open.sort_unstable_by_key(|span| (span.epoch.is_none(), span.epoch, span.first));
        let merged_until = open.len().saturating_sub(LISTED_SINGLY);
        let mut after: Vec<Span> = Vec::new();
        for (index, span) in open.into_iter().enumerate() {
            // A task that ends sooner than the one before it would be waited for until that one's end.
            let may_merge = |last: &&mut Span| index < merged_until && last.ends_in_s <= span.ends_in_s;
            if !after.last_mut().filter(may_merge).is_some_and(|last| last.absorb(&span)) {
                after.push(span);
            }
        }
        if after.len() > MOST_SPANS {
            return Err(Refusal::TooManyUnsettled);
        }
        let issued_s = u32::try_from(self.clock.date_ms().end() / 1000).unwrap_or(u32::MAX);
        let (uptime_s, follows) = (self.clock.uptime().as_secs() as u32, self.extend_lineage());
        Ok(Order { uptime_s, follows, issued_s, after, ..Order::default() })
    }

    /// A device that has lost its disk waits for all that `waiting` tasks list. Some of that has been settled since,
    /// and will never be sent again. If there is no room to say so, it waits until their lifetimes are over.
    pub fn close_settled_predecessors(&mut self, id: FlowId, waiting: &[Held]) {
        let mut listed: BTreeMap<FlowId, Ranges> = BTreeMap::new();
        for task in waiting.iter().filter(|task| task.origin != Origin::Received) {
            for span in self.order_of(task).into_iter().flat_map(|order| order.after) {
                listed.entry(span.flow(id)).or_default().insert(span.pieces());
            }
        }
        for (flow, pieces) in listed {
            let mut settled = self.settled_among(flow, pieces);
            if !settled.is_empty() {
                _ = self.send_control(
                    id.destination,
                    &Control::Settled { flow, pieces: settled.split_lowest(MOST_RANGES) },
                );
            }
        }
    }

    /// Those of this node's own `pieces` whose outcome is no longer open.
    pub fn settled_among(&self, id: FlowId, mut pieces: Ranges) -> Ranges {
        if let Some(open) = self.flows.get(&id) {
            pieces.subtract(&open.held);
        }
        self.outbox.awaited_in(id).for_each(|one| pieces.remove(one.pieces()));
        pieces
    }

    pub(super) fn span_of(
        &self,
        spoken_of: FlowId,
        id: MessageId,
        pieces_each: u32,
        stamp: Stamp,
        lifetime_ms: u32,
    ) -> Span {
        let age = self.clock.age(stamp);
        let seconds = |ms: u64| u32::try_from(ms.div_ceil(1000)).unwrap_or(u32::MAX);
        Span {
            epoch: Some(id.flow.epoch).filter(|&epoch| epoch != spoken_of.epoch),
            first: id.seq,
            messages: 1,
            pieces_each,
            ends_in_s: seconds(u64::from(lifetime_ms).saturating_sub(age.least)),
            oldest_s: if age.guessed { u32::MAX } else { seconds(age.most) },
        }
    }
}
