//! An owner that only passes entries on, as a bridge does, can say that it never got to. They then expire, as if unserved.
//!
//! It speaks only for itself, so this leaves out whatever was served to another owner, or before this start.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, MessageId, Ranges};

use super::Destination;
use crate::api::{Claim, Read, Reader, Refusal};

/// The owner's name, and the pieces that may have been served before its first read in this start.
pub type Inherited = (String, BTreeMap<FlowId, Ranges>);

impl Destination<'_> {
    pub(super) fn note_inheritance(&mut self, reader: &Reader) {
        // An owner whose own memory may be an old copy takes over from itself.
        if self
            .inbox
            .inherited
            .as_ref()
            .is_some_and(|(name, _)| *name == reader.name && reader.claim != Claim::TakeOver)
        {
            return;
        }
        let mut served = self
            .inbox
            .ledgers
            .iter()
            .filter_map(|(&id, ledger)| Some((id, ledger.may_have_run()?.clone())))
            .collect::<BTreeMap<_, _>>();
        self.entries_before(self.inbox.served.end())
            .for_each(|(id, pieces)| served.entry(id).or_default().insert(pieces));
        self.inbox.inherited = Some((reader.name.clone(), served));
    }

    /// An owner may forget what it did with an entry once it has read past it.
    pub(super) fn put_beyond_disclaiming(&mut self, id: FlowId, pieces: &Ranges) {
        if let Some((_, served)) = &mut self.inbox.inherited {
            served.entry(id).or_default().add(pieces);
        }
    }

    pub fn disclaim(&mut self, reader: &Reader, messages: &[MessageId]) -> Result<(), Refusal> {
        let (read, now) = (Read { from: None, max_entries: 0, wait: Duration::ZERO }, self.io.now());
        self.inbox.log.admit(reader, &read, now, self.io.vault)?;
        self.note_inheritance(reader);
        let mut by_flow: BTreeMap<FlowId, Ranges> = BTreeMap::new();
        for id in messages {
            let first = self.io.flows.get(&id.flow).and_then(|flow| flow.get(id.seq)).copied();
            let is_own = id.flow.destination == self.io.me && self.inbox.log.is_open();
            if let Some(first) = first.filter(|first| is_own && first.is_first && self.is_too_late(id.flow, first)) {
                by_flow.entry(id.flow).or_default().insert(first.onward());
            }
        }
        for (id, mut pieces) in by_flow {
            self.inbox.inherited.iter().filter_map(|(_, served)| served.get(&id)).for_each(|it| pieces.subtract(it));
            let pieces = pieces.intersection(&self.ledger_mut(id).queued);
            if pieces.is_empty() {
                continue;
            }
            let step_bytes = 3 * self.ledger_bytes(id, pieces.iter().len()) + self.inbox.log.marks_bytes();
            let permit = self.io.vault.permit_to_free(step_bytes)?;
            if self.ledger_mut(id).may_have_run().is_some() {
                self.edit_may_have_run(&permit, id, |called_off| called_off.subtract(&pieces));
            }
            self.expire_entered(id, &pieces).map_err(|_| self.io.vault.store().limit())?;
        }
        Ok(())
    }
}
