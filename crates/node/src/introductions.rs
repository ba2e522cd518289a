//! The certificates that this node has from their owners, and not from an announcement.
//!
//! None is used before it is written. What is sealed under it must be known by its seal at a revocation, even after a restart.

use embermesh_bundle::{NodeId, Role, wire_struct};
use embermesh_keyring::Verified;
use embermesh_trust::Certificate;
use embermesh_vault::{Note, NoteSlot};

use crate::common::Common;

#[derive(Clone, Debug)]
pub struct IntroducedNote(Box<Certificate>);
wire_struct!(IntroducedNote { 0 });

impl Note for IntroducedNote {
    const TAG: u8 = 116;
}

impl Common {
    /// A post may be the only second disk that an unannounced neighbour has, and it stores only what it can check.
    pub fn learn_key_of_neighbour(&mut self, peer: NodeId) {
        if let Some(neighbour) = self.neighbours.get(&peer).filter(|_| self.role == Role::Post) {
            self.learn_key(&Certificate::clone(&neighbour.certificate));
        }
    }

    pub fn learn_sought_key(&mut self, receipt: &Verified) {
        if let Some(enclosed) = receipt.notice().0.certificate.as_ref().filter(|one| self.keyring.is_sought(one.node)) {
            self.learn_key(enclosed);
        }
    }

    pub fn recover_introduced(&mut self, IntroducedNote(certificate): IntroducedNote, slot: NoteSlot) {
        if !self.keyring.introduce(*certificate) {
            self.vault.erase(slot);
        }
    }

    fn learn_key(&mut self, certificate: &Certificate) {
        if self.keyring.would_learn_from(certificate)
            && let Ok(permit) = self.vault.permit_to_note(0)
        {
            self.vault.write_note(&permit, &IntroducedNote(Box::new(certificate.clone())));
            self.vault.sync();
            self.keyring.introduce(certificate.clone());
        }
    }
}
