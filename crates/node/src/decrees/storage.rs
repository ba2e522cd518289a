//! What a node's disk keeps of decrees.
//!
//! A fleet's decrees can be several times the size of a sensor's store. To obey a revocation, a node needs only a
//! number and a generation, so it keeps those for all. The signed decrees, which it needs only to pass them on, get a
//! share of the store. Neighbours supply the others again after a restart.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_api::Refusal;
use embermesh_bundle::{NodeId, Role, Wire, wire_struct};
use embermesh_trust::{Decree, Generations, Ruling};
use embermesh_vault::{Note, NoteSlot, Permit};

use super::Registrar;
use crate::introductions::{has_room_for_a_key, keep_announced_key};

/// Decrees that a node only carries may take about a twentieth of its store.
const STORE_BYTES_PER_DECREE: u64 = 8 << 10;
/// Beyond that share, those that are published at a node leave this much for its own readings, and all that is above those.
const LEFT_FOR_READINGS_BYTES: u64 = 16 << 10;
/// A page is written again for each change, so it is short.
const NODES_PER_PAGE: usize = 64;

/// A decree that was published at this node, which may have the only copy.
#[derive(Clone, Debug)]
pub struct PublishedNote(pub Box<Decree>);
wire_struct!(PublishedNote { 0 });

impl Note for PublishedNote {
    const TAG: u8 = 115;
}

/// A decree that this node has heard.
#[derive(Clone, Debug)]
pub struct DecreeNote(pub Box<Decree>);
wire_struct!(DecreeNote { 0 });

impl Note for DecreeNote {
    const TAG: u8 = 13;
}

/// One page of the list of revoked keys.
#[derive(Clone, Debug)]
pub struct RevokedKeys {
    /// It has no signature to show which fleet it is of.
    fleet: [u8; 8],
    up_to: Generations,
}
wire_struct!(RevokedKeys { fleet, up_to });

impl Note for RevokedKeys {
    const TAG: u8 = 110;
}

#[derive(Default)]
pub struct Storage {
    pages: Vec<(RevokedKeys, NoteSlot)>,
    /// The nodes whose revocations the pages may lack.
    unlisted: BTreeSet<NodeId>,
    /// The keys of the decrees that have yet to be written or passed over.
    unsaved: BTreeSet<u64>,
    /// Those on disk that have yet to be counted against the share.
    unsorted: Vec<(u64, NoteSlot)>,
    /// Those on disk for the sake of other nodes.
    carried: Vec<(u64, NoteSlot)>,
    /// Those that were published here, and that no other node is known to have.
    published: BTreeMap<u64, NoteSlot>,
    needed: BTreeSet<u64>,
}

impl Storage {
    pub(super) fn recover_decree(&mut self, key: u64, slot: NoteSlot, is_published: bool) {
        match is_published {
            true => _ = self.published.insert(key, slot),
            false => self.unsorted.push((key, slot)),
        }
    }

    fn has(&self, key: u64) -> bool {
        self.needed.contains(&key)
            || self.published.contains_key(&key)
            || self.carried.iter().chain(&self.unsorted).any(|&(one, _)| one == key)
    }

    /// A neighbour has all that this node has.
    pub(super) fn handle_spread(&mut self) {
        self.unsorted.extend(std::mem::take(&mut self.published));
    }

    pub(super) fn handle_new(&mut self, key: u64) {
        self.unsaved.insert(key);
    }

    pub(super) fn handle_revoked(&mut self, node: NodeId) {
        self.unlisted.insert(node);
    }
}

impl Registrar<'_> {
    pub fn recover_revoked_keys(&mut self, page: RevokedKeys, slot: NoteSlot) {
        if page.fleet != self.common.keyring.fleet_id() {
            return self.common.vault.erase(slot);
        }
        page.up_to.iter().for_each(|(node, up_to)| self.revoke(node, up_to));
        self.decrees.storage.pages.push((page, slot));
    }

    /// Writes as much as there is room for. The rest waits for a later call.
    pub fn save_decrees(&mut self) {
        self.heed_hearsay();
        while let Some(&node) = self.decrees.storage.unlisted.first()
            && self.list_revoked(node)
        {}
        self.save_list();
        self.reseal_returned();
        for (key, slot) in std::mem::take(&mut self.decrees.storage.unsorted) {
            let is_unlisted = self.decrees.storage.unlisted.contains(&self.decrees.by_key[&key].ruling.node());
            match is_unlisted {
                true => self.decrees.storage.unsorted.push((key, slot)),
                false if self.is_needed(key) || self.has_share_left() => self.keep_decree(key, slot),
                false => self.common.vault.erase(slot),
            }
        }
        while let Ok(permit) = self.common.vault.permit_to_note(0)
            && let Some(key) = self.decrees.storage.unsaved.pop_first()
        {
            // A revocation that is news matters more to the next neighbour than an old decree does. Without the
            // announcement of the next keys, it would pass a live node off as ended.
            let node = self.decrees.by_key[&key].ruling.node();
            let is_news = self.decrees.recent.iter().any(|recent| self.decrees.by_key[recent].ruling.node() == node);
            if self.is_needed(key) || self.has_share_left() || is_news {
                self.write_decree(&permit, key);
            }
            // An issuer may have to task any device while it is cut off, and a key takes less room than its announcement.
            if self.common.keyring.me().issuer && has_room_for_a_key(&self.common.io()) {
                keep_announced_key(&mut self.common.io(), node);
            }
            let next_keys = self.announcement_of(node).filter(|&next| is_news && !self.decrees.storage.has(next));
            self.decrees.storage.unsaved.extend(next_keys.filter(|&next| next != key));
        }
    }

    /// This node may be the only one that has it, so no other decree may displace it.
    pub(super) fn store_published(&mut self, key: u64) -> Result<(), Refusal> {
        let Storage { needed, published, .. } = &self.decrees.storage;
        if needed.contains(&key) || published.contains_key(&key) {
            return Ok(());
        }
        let permit = self.common.vault.permit_to_note(0)?;
        if published.len() as u64 >= self.share_of_decrees() {
            self.room().fits_as_own(LEFT_FOR_READINGS_BYTES)?;
        }
        let Storage { published, carried, unsorted, unsaved, .. } = &mut self.decrees.storage;
        for list in [carried, unsorted] {
            list.extract_if(.., |(one, _)| *one == key).for_each(|(_, slot)| self.common.vault.erase(slot));
        }
        unsaved.remove(&key);
        published.insert(
            key,
            self.common.vault.write_note(&permit, &PublishedNote(Box::new(Decree::clone(&self.decrees.by_key[&key])))),
        );
        self.common.vault.sync();
        Ok(())
    }

    /// Brings up to date the page that `node` belongs on, and returns whether there was room.
    fn list_revoked(&mut self, node: NodeId) -> bool {
        let Storage { pages, unlisted, .. } = &mut self.decrees.storage;
        let is_listed = |node: &NodeId| pages.iter().any(|(page, _)| page.up_to.0.contains_key(node));
        let own = pages.iter().position(|(page, _)| page.up_to.0.contains_key(&node));
        let at = own.or_else(|| pages.iter().position(|(page, _)| page.up_to.0.len() < NODES_PER_PAGE));
        let old = at.map(|at| pages[at].0.up_to.0.clone()).unwrap_or_default();
        let joining = unlisted.iter().filter(|&node| own.is_none() && !is_listed(node));
        let nodes = old.keys().chain(joining.take(NODES_PER_PAGE.saturating_sub(old.len())));
        let up_to = nodes.filter_map(|&node| Some((node, self.common.keyring.revoked_up_to(node)?))).collect();
        let page = RevokedKeys { fleet: self.common.keyring.fleet_id(), up_to };
        let is_news = page.up_to.0 != old;
        let Ok(permit) = is_news.then(|| self.common.vault.permit_to_free(page.to_bytes().len())).transpose() else {
            return false;
        };
        page.up_to.0.keys().for_each(|node| _ = unlisted.remove(node));
        if let Some(permit) = permit {
            let mut slot = at.map(|at| pages.swap_remove(at).1).unwrap_or_default();
            self.common.vault.rewrite_note(&permit, &mut slot, &page);
            self.common.vault.sync();
            pages.push((page, slot));
        }
        true
    }

    /// Whether this node itself checks seals by the decree, and its credentials do not say the same. It also keeps those
    /// about its own keys, so that a post that has lost its disk learns them from it, and those that say that a post has
    /// been given its next keys.
    fn is_needed(&self, key: u64) -> bool {
        let ruling = &self.decrees.by_key[&key].ruling;
        [self.common.me, NodeId::ANY_POST].contains(&ruling.node())
            || matches!(ruling, Ruling::Announce(certificate)
                if (certificate.role == Role::Post && certificate.generation > 0)
                    || ([self.common.role, certificate.role].contains(&Role::Post) && !self.common.keyring.was_enrolled_with(certificate)))
    }

    fn share_of_decrees(&self) -> u64 {
        self.common.vault.store().capacity_bytes() / STORE_BYTES_PER_DECREE
    }

    fn has_share_left(&self) -> bool {
        (self.decrees.storage.carried.len() as u64) < self.share_of_decrees()
    }

    fn write_decree(&mut self, permit: &Permit, key: u64) {
        self.decrees.storage.unsaved.remove(&key);
        if !self.is_needed(key) && !self.has_share_left() && !self.decrees.storage.carried.is_empty() {
            self.common.vault.erase(self.decrees.storage.carried.remove(0).1);
        }
        let slot =
            self.common.vault.write_note(permit, &DecreeNote(Box::new(Decree::clone(&self.decrees.by_key[&key]))));
        self.common.vault.sync();
        self.keep_decree(key, slot);
    }

    fn keep_decree(&mut self, key: u64, slot: NoteSlot) {
        match self.is_needed(key) {
            true => _ = self.decrees.storage.needed.insert(key),
            false => self.decrees.storage.carried.push((key, slot)),
        }
    }
}
