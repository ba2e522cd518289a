//! Telling a source how its messages ended.
//!
//! A disk from before a cancellation would deliver the message for as long as its lifetime lasts, unless the
//! application's position shows that disk to be old. So until then, `expired` follows the acknowledgement of the
//! `skipped` entry, as a receipt does. So does word that a task was given up in doubt, on which its issuer lets go of it.

use std::sync::Arc;

use embermesh_bundle::{FlowId, Ranges};

use crate::api::Refusal;
use crate::context::Destination;
use crate::control::Control;
use crate::wire::SharedNotice;

/// With three sets of this many ranges, an answer is still one piece.
const MOST_RANGES_TOLD: usize = 64;

impl Destination<'_> {
    /// The lifetimes of those of `pieces` that are `alive` may not be over.
    pub(super) fn tell_outcomes(&mut self, id: FlowId, pieces: &Ranges, alive: &Ranges) -> Result<(), Refusal> {
        let unread = if alive.is_empty() { Ranges::default() } else { self.unacknowledged_in(id).intersection(alive) };
        let ledger = self.ledger_mut(id);
        let mut tally = ledger.tally.about(pieces);
        ledger.untold.subtract(pieces);
        ledger.untold.add(&tally.expired.extract(&unread).union(&tally.in_doubt.extract(&unread)));
        let notice = self.keyring.sign_notice(id, tally.truncated(MOST_RANGES_TOLD));
        self.source().send_control(id.source, &Control::Outcomes(SharedNotice(Arc::new(notice)))).map(|_| ())
    }

    /// Has their issuer told of those of the tasks that were skipped in doubt, once the application has read that.
    pub(super) fn tell_when_read(&mut self, id: FlowId, tasks: &Ranges) {
        let unread = self.unacknowledged_in(id).intersection(tasks);
        let ledger = self.ledger_mut(id);
        ledger.untold.add(&unread.intersection(&ledger.tally.in_doubt));
    }

    /// If this finds no room, the source asks again.
    pub(super) fn tell_acknowledged(&mut self, id: FlowId, pieces: &Ranges) {
        let due = self.ledger_mut(id).untold.intersection(pieces);
        if !due.is_empty() {
            _ = self.tell_outcomes(id, &due, &Ranges::default());
        }
    }

    fn unacknowledged_in(&self, id: FlowId) -> Ranges {
        let entries = self.inbox.log.unacknowledged().filter(|(stored, _)| stored.batch.flow == id);
        entries.map(|(stored, items)| stored.batch.pieces(items)).collect()
    }
}
