//! The authority's decrees enter at any one node, and each node passes them on to every neighbour that it meets.

use std::collections::BTreeMap;

use embermesh_bundle::{Malformed, Role};
use embermesh_link::Lane;
use embermesh_trust::{Decree, Ruling};

use crate::api::{Refusal, Revocation};
use crate::core::{Core, LinkCall};
use crate::notes::Note;
use crate::wire::Record;

/// A decree is kept for ever. Those that a node only carries to the posts may take about a twentieth of its store.
const STORE_BYTES_PER_DECREE: u64 = 8 << 10;

impl Core {
    pub fn revocations(&self) -> Vec<Revocation> {
        let mut highest = BTreeMap::new();
        for decree in self.keyring.decrees() {
            if let Ruling::Revoke { node, up_to_generation } = decree.ruling {
                let known = highest.entry(node).or_insert(0);
                *known = up_to_generation.max(*known);
            }
        }
        let of = |(node, up_to_generation)| Revocation {
            node,
            up_to_generation,
            has_successor: self.keyring.check_device(node).is_ok(),
        };
        highest.into_iter().map(of).collect()
    }

    pub fn publish_decree(&mut self, decree: Decree) -> Result<(), Refusal> {
        if !self.keyring.is_genuine_decree(&decree) {
            return Err(Refusal::ForeignDecree);
        }
        if self.keyring.has_stored(&decree) != Some(true) {
            self.vault.room_to_note(0)?;
            self.spread(decree, true);
        }
        Ok(())
    }

    pub fn hear_decree(&mut self, decree: Decree) -> Result<(), Malformed> {
        if self.keyring.has_stored(&decree).is_some() {
            return Ok(());
        }
        if !self.keyring.is_genuine_decree(&decree) {
            return Err(Malformed("a decree that the authority did not sign"));
        }
        let is_only_carried = self.role != Role::Post
            && matches!(&decree.ruling, Ruling::Announce(certificate) if certificate.role != Role::Post);
        let share = self.vault.store().capacity_bytes() / STORE_BYTES_PER_DECREE;
        let is_worth_room = !is_only_carried || (self.keyring.decrees().len() as u64) < share;
        // One that is not stored is still obeyed, and a neighbour supplies it again after a restart.
        self.spread(decree, is_worth_room && self.vault.can_note(0));
        Ok(())
    }

    pub fn obey(&mut self, decree: Decree, is_stored: bool) {
        if let Ruling::Revoke { node, up_to_generation } = decree.ruling {
            self.link_calls.push(LinkCall::Ban(node, up_to_generation));
        }
        self.keyring.obey(decree, is_stored);
    }

    fn spread(&mut self, decree: Decree, stores: bool) {
        tracing::info!(ruling = ?decree.ruling, "obeying a decree");
        if stores {
            self.vault.write(&Note::Decree(Box::new(decree.clone())));
            self.vault.sync();
        }
        for peer in self.neighbours.keys().copied().collect::<Vec<_>>() {
            self.tell(peer, Lane::Urgent, Record::Decree(Box::new(decree.clone())));
        }
        self.obey(decree, stores);
    }
}
