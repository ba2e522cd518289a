//! An owner that only passes entries on, as a bridge does, can say that it never got to. They then expire, as if unserved.
//!
//! It speaks only for itself, so this leaves out whatever was served to another owner, or before this start.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::{Claim, Read, Reader, Refusal};
use embermesh_bundle::{Class, FlowId, MessageId, Ranges};

use super::Desk;
use crate::inbox::clerk::Clerk;

impl Desk {
    pub fn note_inheritance(&mut self, clerk: &mut Clerk, reader: &Reader) {
        // An owner whose own memory may be an old copy takes over from itself.
        if clerk
            .books
            .inherited
            .as_ref()
            .is_some_and(|(name, _)| *name == reader.name && reader.claim != Claim::TakeOver)
        {
            return;
        }
        let mut served = clerk
            .books
            .ledgers
            .iter()
            .filter_map(|(&id, ledger)| Some((id, ledger.may_have_run()?.clone())))
            .collect::<BTreeMap<_, _>>();
        clerk.served_entries().for_each(|(id, pieces)| served.entry(id).or_default().insert(pieces));
        clerk.books.inherited = Some((reader.name.clone(), served));
    }

    pub fn disclaim(&mut self, clerk: &mut Clerk, reader: &Reader, messages: &[MessageId]) -> Result<(), Refusal> {
        let (read, now) = (Read { from: None, max_entries: 0, wait: Duration::ZERO }, clerk.io.now());
        clerk.books.log.admit(reader, &read, now, clerk.io.vault)?;
        self.note_inheritance(clerk, reader);
        let mut by_flow: BTreeMap<(FlowId, bool), Ranges> = BTreeMap::new();
        for id in messages {
            let first = clerk.io.flows.get(&id.flow).and_then(|flow| flow.get(id.seq)).copied();
            let is_own = clerk.io.keyring.is_for_me(id.flow) && clerk.books.log.is_open();
            let Some(first) = first.filter(|first| is_own && first.is_first) else { continue };
            let is_proven = clerk.is_too_late(id.flow, &first);
            let is_over = clerk.io.clock.age(first.stamp).least >= first.lifetime_ms.into();
            // A task cannot be withdrawn without those behind it, which the owner may have in hand.
            if is_proven || (is_over && id.flow.class != Class::Task) {
                by_flow.entry((id.flow, is_proven)).or_default().insert(first.onward());
            }
        }
        for ((id, is_proven), mut pieces) in by_flow {
            clerk.books.inherited.iter().filter_map(|(_, served)| served.get(&id)).for_each(|it| pieces.subtract(it));
            let mut pieces = pieces.intersection(&clerk.ledger_mut(id).queued);
            if !is_proven {
                // Only relays' word makes these too old, so their end is left to their source's question.
                self.withdraw(clerk, id, pieces.clone());
                pieces.subtract(&clerk.ledger_mut(id).queued);
            }
            if pieces.is_empty() {
                continue;
            }
            let step_bytes = 3 * clerk.ledger_bytes(id, pieces.iter().len()) + clerk.books.log.marks_bytes();
            let permit = clerk.io.vault.permit_to_free(step_bytes)?;
            if clerk.ledger_mut(id).may_have_run().is_some() {
                clerk.edit_may_have_run(&permit, id, |called_off| called_off.subtract(&pieces));
            }
            clerk.expire_entered(id, &pieces).map_err(|_| clerk.io.vault.store().limit())?;
        }
        Ok(())
    }
}
