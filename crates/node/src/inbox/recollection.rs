//! What the inbox can tell others of what it has served.

use embermesh_api::Refusal;
use embermesh_bundle::{Epoch, MessageId};
use embermesh_vault::Vault;

use super::Inbox;
use crate::flow::Flows;

/// How far a node knew that it had served. Its disk may say more.
#[derive(Clone, Debug)]
pub struct ServedSoFar {
    /// The starts that had served a reader.
    starts: Vec<Epoch>,
    end: u64,
}

impl Inbox {
    pub fn served_so_far(&self) -> ServedSoFar {
        ServedSoFar { starts: self.books.log.served_in().collect(), end: self.books.served.end() }
    }

    /// Takes the word of the node that last had this disk, unless the disk has served in a start that it did not know.
    pub fn recall_served(&mut self, known: &ServedSoFar, vault: &mut Vault) {
        if self.books.log.last_served_in().is_some_and(|start| known.starts.contains(&start)) {
            self.books.served.recall(known.end);
            self.settle_served(vault);
        }
    }

    /// Refuses a task unless this disk, the application's record or its word shows that it was served.
    pub fn check_served(&self, id: MessageId, says_served: bool, flows: &Flows) -> Result<(), Refusal> {
        let ledger = self.books.ledgers.get(&id.flow);
        if ledger.is_some_and(|ledger| ledger.tally.expired.contains(id.seq)) {
            return Err(Refusal::UnknownMessage);
        }
        let mut runs = self.books.log.unacknowledged().filter(|(stored, _)| stored.batch.flow == id.flow);
        let is_in_hand = runs.any(|(stored, items)| {
            stored
                .batch
                .pieces(0..items.end.min(self.books.served.end().saturating_sub(stored.index)))
                .contains(&id.seq)
        });
        // A ledger forgets only outcomes that the issuer knows, and the issuer drops a result for a task that expired.
        let is_in_ledger = ledger.is_some_and(|ledger| {
            ledger.tally.is_closed(id.seq) || ledger.may_have_run().is_some_and(|served| served.contains(id.seq))
        });
        let is_on_record = self.books.recall.had(id.flow).union(&self.books.recall.unsure(id.flow)).contains(id.seq);
        let may_come = self.books.recall.may_come() && (self.books.lost_at().is_some() || self.books.keeper.is_known());
        let is_in_doubt = flows.get(&id.flow).is_some_and(|flow| flow.destination.in_doubt.contains(id.seq));
        if says_served || is_in_hand || is_in_ledger || is_on_record {
            Ok(())
        } else if !self.books.log.is_open() || may_come || is_in_doubt {
            Err(Refusal::NotKnownServed)
        } else {
            Err(Refusal::UnknownMessage)
        }
    }
}
