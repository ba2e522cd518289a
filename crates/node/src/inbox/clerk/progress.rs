//! Questions about how far a flow's messages have come.

use std::ops::Range;

use embermesh_bundle::{FlowId, Ranges, Seq};
use embermesh_spread::Layout;
use embermesh_wire::piece::Span;

use super::Clerk;
use crate::flow::Held;

impl Clerk<'_> {
    /// The first pieces of the whole messages that have no entry yet and are surely within their lifetimes.
    pub fn waiting(&self, id: FlowId, most: usize) -> Vec<Held> {
        let Some(flow) = self.io.flows.get(&id) else { return Vec::new() };
        let placed = self.books.ledgers.get(&id).map(|ledger| ledger.placed()).unwrap_or_default();
        let waiting = flow.held().without(&placed).without(&flow.destination.unchecked);
        flow.whole_messages(&waiting)
            .filter(|held| held.is_in_time(id.class, self.io.clock))
            .filter(|held| !self.awaits_its_object(held))
            .take(most)
            .copied()
            .collect()
    }

    /// Whether the piece is a stub whose object is not whole here.
    pub fn awaits_its_object(&self, held: &Held) -> bool {
        let objects = &self.io.vault.objects;
        objects.stub_in(held.record).is_some_and(|stub| objects.held(stub.content) != Layout::of(stub.content).all())
    }

    pub fn messages_among(&self, id: FlowId, pieces: &Ranges) -> Vec<Range<Seq>> {
        self.io.flows.get(&id).into_iter().flat_map(|flow| flow.whole_messages(pieces)).map(Held::onward).collect()
    }

    pub fn missing_among(&self, id: FlowId, span: &Span) -> Ranges {
        let held = self.io.flows.get(&id).map(|flow| flow.held().clone()).unwrap_or_default();
        let placed = self.books.ledgers.get(&id).map(|ledger| ledger.placed()).unwrap_or_default();
        Ranges::from(span.pieces()).without(&held).without(&placed)
    }

    pub fn has_placed(&self, id: FlowId, span: &Span) -> bool {
        self.books.ledgers.get(&id).is_some_and(|ledger| ledger.placed().covers(span.pieces()))
            || self.is_past(id, span)
    }

    /// Whether none of `span` can still take its turn.
    pub fn is_past(&self, id: FlowId, span: &Span) -> bool {
        self.still_to_come(id, span).next().is_none()
    }

    /// The tasks of `span` that can still take their turn. Each is known by its first piece.
    pub fn still_to_come(&self, id: FlowId, span: &Span) -> impl Iterator<Item = Range<Seq>> + use<> {
        let doubted = self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default();
        let placed = self.books.ledgers.get(&id).map(|ledger| ledger.placed()).unwrap_or_default();
        let open = Ranges::from(span.pieces()).without(&placed.without(&doubted).union(&self.books.recall.seen(id)));
        let most = if open.is_empty() { 0 } else { usize::MAX };
        span.each_message().take(most).filter(move |message| open.contains(message.start))
    }

    /// Whether a later task of its flow has run.
    pub fn is_overtaken(&mut self, id: FlowId, task: Seq) -> bool {
        self.ledger_mut(id).tally.delivered.last().max(self.books.recall.had(id).last()) > Some(task)
    }

    /// Whether a later task of its flow may have run without it. None can have if this one was served too, or if its issuer
    /// has listed it in every later one.
    pub fn may_be_overtaken(&mut self, id: FlowId, task: Seq) -> bool {
        let (unsure, later) = (self.books.recall.unsure(id), self.has_run(id));
        let ledger = self.ledger_mut(id);
        let was_served = unsure.contains(task) || ledger.may_have_run().is_some_and(|served| served.contains(task));
        later.without(&ledger.lacked.without(&unsure)).last() > Some(task)
            && !was_served
            && ledger.vouching.may_run(task, None) != Some(true)
    }

    /// The tasks of a flow that the application has had, or may have had.
    pub fn has_run(&self, id: FlowId) -> Ranges {
        let ledger = self.books.ledgers.get(&id);
        let handed = ledger.map(|ledger| ledger.handed_over().without(&ledger.queued)).unwrap_or_default();
        handed.union(&self.books.recall.had(id))
    }

    /// The first pieces of the live tasks of a flow that have yet to take their turn, `except` for some.
    pub fn open_tasks(&mut self, id: FlowId, except: &Ranges) -> Vec<Held> {
        let ledger = self.ledger_mut(id);
        let (placed, over) = (ledger.placed(), ledger.vouching.over());
        let flow = &self.io.flows[&id];
        let closed = placed.without(&flow.destination.in_doubt).union(&over).union(&self.books.recall.seen(id));
        let open = flow.held().without(&closed).without(except);
        let is_live = |held: &&Held| held.is_first && self.io.clock.age(held.stamp).least < held.lifetime_ms.into();
        flow.among(&open).filter(is_live).copied().collect()
    }

    /// The pieces of the flow's unacknowledged entries that the application may have had.
    pub fn served_in(&self, id: FlowId) -> Ranges {
        self.served_entries().filter(|(flow, _)| *flow == id).map(|(_, pieces)| pieces).collect()
    }

    /// The unacknowledged entries that the application may have had, a run at a time.
    pub fn served_entries(&self) -> impl Iterator<Item = (FlowId, Range<Seq>)> {
        let served = &self.books.served;
        let ahead = self.books.waiting_alerts(served.end()..served.alerts_end());
        self.entries_before(served.end()).chain(ahead.map(|(_, id, pieces)| (id, pieces)))
    }

    /// The unacknowledged entries before `index`, a run at a time.
    pub fn entries_before(&self, index: u64) -> impl Iterator<Item = (FlowId, Range<Seq>)> {
        self.books.log.unacknowledged().take_while(move |(stored, _)| stored.index < index).map(
            move |(stored, items)| {
                let items = items.start..items.end.min(index - stored.index).max(items.start);
                (stored.batch.flow, stored.batch.pieces(items))
            },
        )
    }

    pub fn piece_here(&self, id: FlowId, seq: Seq) -> Option<Held> {
        self.io.flows.get(&id).and_then(|flow| flow.get(seq)).or(self.books.retained.get(id, seq)).copied()
    }

    /// Whether an entry has been served, and it is too late to serve it again.
    pub fn is_late_entry(&mut self, index: u64, id: FlowId, seq: Seq) -> bool {
        let first = self.io.flows.get(&id).and_then(|flow| flow.get(seq)).copied();
        self.books.served.has(index, id.class) && first.is_some_and(|first| self.is_too_late(id, &first))
    }

    /// Whether the lifetime of a message that has been served is over for good.
    pub fn is_too_late(&mut self, id: FlowId, first: &Held) -> bool {
        let is_over = self.io.clock.age(first.stamp).least >= first.lifetime_ms.into();
        // Its age may then be its source's word, by a cancellation.
        let is_called_off = self.books.ledgers.get(&id).is_some_and(|ledger| ledger.has_had_its_turn(first.seq));
        is_over && (is_called_off || self.io.is_surely_ending(id.class, first) || self.io.is_ending_by_its_date(first))
    }
}
