//! The authority's decrees enter at any one node, and each node passes them on to every neighbour that it meets.

mod exchange;
mod leaves;
mod list;
mod quarantine;
pub mod queue;
mod revocation;
mod rotation;
mod storage;
mod warden;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use embermesh_api::Refusal;
use embermesh_bundle::{FlowId, Malformed, NodeId};
use embermesh_trust::{Decree, Ruling};
use embermesh_vault::NoteSlot;

use crate::common::Common;
use crate::flight_plan::Itinerary;
use crate::flow::Held;
use crate::inbox::Inbox;
use crate::io::LinkCall;
use crate::outbox::{Outbox, Source};
use crate::relay::Relay;
use crate::room::Room;
use list::List;
use storage::Storage;

pub use list::RevocationPageNote;
pub use quarantine::TurnedAwayNote;
pub use quarantine::{Dropped, Quarantine};
pub use rotation::{FirstKeysNote, GenerationNote};
pub use storage::DecreeNote;
pub use storage::PublishedNote;
pub use storage::RevokedKeys;
pub use warden::Warden;

/// Keys are hashes of this many bits. Those of revocations are the lower half, so that they are sent first.
const KEY_BITS: u32 = 60;
const MOST_RECENT: usize = 4;

/// The decrees that a node can pass on, and what they have made it set aside.
#[derive(Default)]
pub struct Decrees {
    by_key: BTreeMap<u64, Arc<Decree>>,
    /// Of them all, as hellos give it.
    digest: u64,
    /// The keys of the revocations that were heard of last.
    recent: VecDeque<u64>,
    list: List,
    storage: Storage,
    pub quarantine: Quarantine,
    /// The generation of keys that this node had when it last ran on this disk.
    generation: (u16, NoteSlot),
    /// Its own pieces that had come back under those keys, and still wait for room for new seals.
    to_reseal: Option<Vec<(FlowId, Held)>>,
}

impl Decrees {
    pub fn digest(&self) -> u64 {
        self.digest
    }

    fn note_recent(&mut self, key: u64) {
        self.recent.push_front(key);
        self.recent.truncate(MOST_RECENT);
    }

    fn has(&self, decree: &Decree) -> bool {
        self.by_key.contains_key(&key_of(&decree.ruling))
    }
}

fn key_of(ruling: &Ruling) -> u64 {
    u64::from(matches!(ruling, Ruling::Announce(_))) << (KEY_BITS - 1) | ruling.hash() >> (65 - KEY_BITS)
}

/// The decrees at work, for one call. A revocation concerns every part, so it is lent them all.
pub struct Registrar<'a> {
    decrees: &'a mut Decrees,
    common: &'a mut Common,
    inbox: &'a mut Inbox,
    outbox: &'a mut Outbox,
    relay: &'a mut Relay,
    itinerary: &'a mut Itinerary,
}

impl<'a> Registrar<'a> {
    pub fn new(
        decrees: &'a mut Decrees,
        common: &'a mut Common,
        inbox: &'a mut Inbox,
        outbox: &'a mut Outbox,
        relay: &'a mut Relay,
        itinerary: &'a mut Itinerary,
    ) -> Self {
        Self { decrees, common, inbox, outbox, relay, itinerary }
    }

    fn warden(&mut self) -> Warden<'_> {
        Warden { quarantine: &mut self.decrees.quarantine, common: self.common, inbox: self.inbox, outbox: self.outbox }
    }

    fn room(&self) -> Room<'_> {
        self.common.room(self.inbox.room(), self.outbox)
    }

    fn source(&mut self) -> Source<'_> {
        Source::new(self.outbox, self.common.io(), self.inbox.handle())
    }

    pub fn publish_decree(&mut self, decree: Decree) -> Result<(), Refusal> {
        if !self.common.keyring.is_genuine_decree(&decree) {
            return Err(Refusal::ForeignDecree);
        }
        // It is obeyed even if there is no room to store it, but the operator must not take it for durable.
        let (key, room) =
            (key_of(&decree.ruling), self.common.vault.permit_to_note(0).map(drop).map_err(Refusal::from));
        if !self.decrees.has(&decree) {
            self.spread(decree, self.common.me);
        }
        room?;
        self.store_published(key)
    }

    pub fn hear_decree(&mut self, from: NodeId, decree: Decree) -> Result<(), Malformed> {
        self.note_neighbour_has(from, key_of(&decree.ruling));
        if self.decrees.has(&decree) {
            if let Ruling::Announce(certificate) = decree.ruling {
                self.handle_announcement_at(from, certificate.node);
            }
            return Ok(());
        }
        if !self.common.keyring.is_genuine_decree(&decree) {
            return Err(Malformed("a decree that the authority did not sign"));
        }
        self.spread(decree, from);
        Ok(())
    }

    /// A data folder that has moved to a new fleet brings the old fleet's decrees.
    pub fn recover_decree(&mut self, decree: Decree, slot: NoteSlot, is_published: bool) {
        if self.common.keyring.is_genuine_decree(&decree) && !self.decrees.has(&decree) {
            let is_revocation = matches!(decree.ruling, Ruling::Revoke { .. });
            let key = self.obey(decree);
            if is_revocation {
                self.decrees.note_recent(key);
            }
            self.decrees.storage.recover_decree(key, slot, is_published);
        } else {
            self.common.vault.erase(slot);
        }
    }

    /// Call it once all else is recovered.
    pub fn finish_recovering_decrees(&mut self) {
        for decree in self.common.keyring.decrees_at_enrolment().to_vec() {
            if !self.decrees.has(&decree) {
                self.learn(decree);
            }
        }
        self.save_decrees();
        self.take_up_new_keys();
        for id in self.common.flows.keys().copied().collect::<Vec<_>>() {
            self.recover_revocations(id);
        }
    }

    fn spread(&mut self, decree: Decree, from: NodeId) {
        let (node, had) = (decree.ruling.node(), self.common.keyring.revoked_up_to(decree.ruling.node()));
        let is_revocation = matches!(decree.ruling, Ruling::Revoke { .. });
        let key = self.learn(decree);
        // A carrier that brought messages just ahead of their announcement must hear that it can offer them again.
        let was_awaited = !is_revocation && self.inbox.unannounced.forget(node);
        self.queue_decree(key, if was_awaited { self.common.me } else { from });
        // A small node hears the same decrees again after each start.
        if self.common.keyring.revoked_up_to(node) > had {
            self.decrees.note_recent(key);
            self.handle_revocation(node);
        } else if !is_revocation {
            self.handle_announcement(node);
        } else if self.decrees.list.ahead_of_decrees.remove(&node) {
            self.decrees.note_recent(key);
        }
        self.save_decrees();
    }

    fn learn(&mut self, decree: Decree) -> u64 {
        tracing::info!(ruling = ?decree.ruling, "obeying a decree");
        let key = self.obey(decree);
        self.decrees.storage.handle_new(key);
        key
    }

    fn obey(&mut self, decree: Decree) -> u64 {
        let decree = Arc::new(decree);
        match &decree.ruling {
            &Ruling::Revoke { node, up_to_generation } => {
                self.revoke(node, up_to_generation);
                self.decrees.storage.handle_revoked(node);
            }
            Ruling::Announce(_) => self.common.keyring.announce(decree.clone()),
        }
        let key = key_of(&decree.ruling);
        self.decrees.digest ^= decree.ruling.hash();
        self.decrees.by_key.insert(key, decree);
        key
    }

    fn revoke(&mut self, node: NodeId, up_to_generation: u16) {
        self.common.link_calls.push(LinkCall::Ban(node, up_to_generation));
        self.common.keyring.revoke(node, up_to_generation);
    }
}
