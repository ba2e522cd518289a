//! What must hold after every step of every schedule, and at its end.

use embermesh_api::{Entry, Outcome, Warning};
use embermesh_bundle::{Class, FlowId, Instant, MessageId, Ranges, Reader};
use embermesh_store::LogStore;
use embermesh_wire::Record;

use super::application::Accepted;
use super::world::{CAP_BYTES, World};
use crate::core::recover::holdings_on;
use crate::handles::OutboxRoom;

impl World<'_> {
    /// No custody signal, and no piece from its source, leaves a node before the pieces are on its synced disk.
    pub fn check_record(&self, node: usize, record: &[u8]) {
        let mut input = Reader::new(record);
        let (flow, mut pieces) = match input.get().unwrap() {
            Record::Answer(answer) if !answer.taken.is_empty() => (answer.terms.flow, answer.taken),
            Record::Run(header) if header.terms.flow.source == self.hosts[node].core.common().me => {
                let mut run = embermesh_wire::RunReader::new(input);
                let pieces = std::iter::from_fn(|| run.next_piece().unwrap());
                // A copy that has come back is relayed like any other.
                let own = pieces.filter(|(piece, _)| piece.travel.hops == 1);
                (header.terms.flow, own.map(|(piece, _)| piece.seq).collect())
            }
            _ => return,
        };
        let ledger = self.hosts[node].core.inbox().ledgers().get(&flow);
        pieces.subtract(&ledger.map(|ledger| ledger.published.arrived()).unwrap_or_default());
        assert_eq!(pieces.without(&self.on_disk(node, flow)), Ranges::default(), "node {node} spoke before it synced");
    }

    pub fn check_step(&self) {
        self.hosts.iter().for_each(|host| host.core.check().unwrap());
        let destination_was_wiped = self.wiped == Some(self.hosts.len() - 1);
        let (accepted, mut last_run) = (&self.applications[0].accepted, None);
        for (index, message) in accepted.iter().enumerate() {
            let id = message.id;
            let (delivered, skipped) = (self.deliveries(id), self.skipped_at(id));
            assert!(delivered.len() <= 1, "{id} was delivered twice");
            // A wiped device passes a task that it may have run. The report must still not be `expired`.
            assert!(
                delivered.is_empty() || skipped.is_none() || (destination_was_wiped && id.flow.class == Class::Task),
                "{id} was both delivered and skipped"
            );
            for (report, at) in self.applications[0].reports.iter().filter(|(report, _)| report.id == id) {
                let is_true = match report.outcome {
                    Outcome::MayBeOutdated(_) if self.wiped != Some(0) => false,
                    Outcome::Delivered => !delivered.is_empty(),
                    Outcome::Expired => delivered.is_empty() && *at >= message.ends_at,
                    Outcome::InDoubt | Outcome::MayBeOutdated(Warning::InDoubt) => {
                        destination_was_wiped || self.ended_in_a_lost_reply(message)
                    }
                    Outcome::Overdue | Outcome::MayBeOutdated(Warning::Overdue) => *at >= message.ends_at,
                    Outcome::Finished(_) => false,
                };
                assert!(is_true, "{report:?} is false");
            }
            assert!(skipped.is_none_or(|at| at >= message.ends_at), "{id} was skipped within its lifetime");
            if let Some(&turn) = delivered.first().filter(|_| id.flow.class == Class::Task) {
                assert!(last_run.replace(turn) < Some(turn), "{id} ran out of order");
                let is_cleared = |earlier: &Accepted| {
                    !self.deliveries(earlier.id).is_empty()
                        || self.skipped_at(earlier.id).is_some()
                        || self.was_told(earlier.id, &Outcome::Expired)
                        || self.has_unread_expiry(earlier.id)
                };
                assert!(self.wiped == Some(0) || accepted[..index].iter().all(is_cleared), "{id} jumped a gap");
            }
            if delivered.is_empty() && self.now < message.ends_at && self.wiped != Some(0) {
                assert!(self.has_custodian(message), "nobody answers for {id}");
            }
        }
        let is_known = |id| accepted.iter().any(|message| message.id == id);
        let unknown = self.inbox().filter(|(entry, _)| matches!(entry, Entry::Message(one) if !is_known(one.id)));
        // The one whose acceptance the source's application has yet to read.
        assert!(unknown.count() <= usize::from(self.applications[0].is_sending()), "a retry made a second message");
    }

    pub fn check_end(&self) {
        assert!(self.wiped == Some(0) || self.is_settled(), "the mesh does not settle");
    }

    /// Every message has had its last report, and nothing is owed but what is in doubt.
    pub fn is_settled(&self) -> bool {
        let ends = [Outcome::Delivered, Outcome::Expired, Outcome::InDoubt];
        let is_over = |message: &Accepted| ends.iter().any(|outcome| self.was_told(message.id, outcome));
        let mut flows = self.hosts.iter().flat_map(|host| host.core.common().flows.values());
        !self.applications[0].is_sending()
            && (self.wiped == Some(0) || self.applications[0].accepted.iter().all(is_over))
            && flows.all(|flow| flow.owed().without(&flow.in_doubt()).is_empty())
    }

    /// A lost signal may leave two custodians, never none.
    fn has_custodian(&self, message: &Accepted) -> bool {
        let flows = self.hosts.iter().filter_map(|host| host.core.common().flows.get(&message.id.flow));
        let mut answered_for = Ranges::default();
        flows.for_each(|flow| answered_for.add(&flow.custody().union(&flow.active()).union(&flow.in_doubt())));
        answered_for.covers(message.id.seq..message.id.seq + message.pieces)
    }

    /// The device served this task, crashed before the reply was read, and gave it as skipped after its lifetime.
    fn ended_in_a_lost_reply(&self, message: &Accepted) -> bool {
        message.id.flow.class == Class::Task
            && self.applications[self.hosts.len() - 1].lost_in_replies.contains(&message.id)
            && self.skipped_at(message.id).is_some_and(|at| at >= message.ends_at)
    }

    /// The issuer may know an outcome a step before its application has read it.
    fn has_unread_expiry(&self, id: MessageId) -> bool {
        let mut unread = self.hosts[0].core.outbox().reports().unacknowledged().flat_map(|(stored, _)| &stored.batch);
        unread.any(|report| report.id == id && report.outcome == Outcome::Expired)
    }

    fn on_disk(&self, node: usize, flow: FlowId) -> Ranges {
        let holdings = holdings_on(&mut LogStore::open(self.hosts[node].disk.snapshot(), CAP_BYTES).unwrap()).flows;
        holdings.into_iter().find(|holding| holding.flow == flow).map(|holding| holding.held).unwrap_or_default()
    }

    fn inbox(&self) -> impl Iterator<Item = &(Entry, Instant)> {
        self.applications[self.hosts.len() - 1].entries.iter()
    }

    /// Its places in the destination's inbox, under any id.
    fn deliveries(&self, id: MessageId) -> Vec<usize> {
        let number = self.applications[0].accepted.iter().position(|message| message.id == id);
        let is_it = |entry: &Entry| number_of(entry) == number;
        self.inbox().enumerate().filter(|(_, (entry, _))| is_it(entry)).map(|(turn, _)| turn).collect()
    }

    fn skipped_at(&self, id: MessageId) -> Option<Instant> {
        self.inbox().find(|(entry, _)| *entry == Entry::Skipped(id)).map(|&(_, at)| at)
    }

    fn was_told(&self, id: MessageId, outcome: &Outcome) -> bool {
        self.applications[0].reports.iter().any(|(report, _)| report.id == id && report.outcome == *outcome)
    }
}

/// Each body is filled with its message's place in the scenario.
fn number_of(entry: &Entry) -> Option<usize> {
    let Entry::Message(delivery) = entry else { return None };
    Some(delivery.body.as_ref()?[0].into())
}
