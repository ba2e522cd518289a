//! The signed pages of the list of revoked keys. A small node keeps few decrees, but these still let it prove every
//! revocation to a neighbour.
//!
//! A page ends only the keys that were revoked outright. Of a rotated key it shows that a revocation was signed, and not
//! that it was published. A post that has lost its disk takes a neighbour's word for that, since it has no other way to
//! know. No other node does, so a captor cannot shut out the nodes that still wait for their new keys.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_api::Refusal;
use embermesh_bundle::{Malformed, NodeId, Role, Wire, wire_struct};
use embermesh_link::Lane;
use embermesh_trust::{Generations, RevocationPage};
use embermesh_vault::{Note, NoteSlot};
use embermesh_wire::{PageName, PageOffer, Record};

use super::Registrar;

/// Both copies of the pages may take one part in so many of the store.
const SHARE_OF_THE_STORE: u64 = 8;
const MOST_OFFERED_AT_ONCE: usize = 256;

/// One page of the list of revoked keys.
#[derive(Clone, Debug)]
pub struct RevocationPageNote(pub Box<RevocationPage>);
wire_struct!(RevocationPageNote { 0 });

impl Note for RevocationPageNote {
    const TAG: u8 = 130;
}

#[derive(Default)]
pub struct List {
    /// Each says something that the others do not.
    pages: BTreeMap<PageName, (RevocationPage, NoteSlot)>,
    /// The pages that later ones have made needless.
    replaced: BTreeSet<PageName>,
    /// The rotated keys that neighbours have said are revoked, until this post acts on that.
    hearsay: Generations,
    /// The nodes whose revocation came on a page before it came as a decree.
    pub(super) ahead_of_decrees: BTreeSet<NodeId>,
    is_unsaved: bool,
}

impl List {
    pub(super) fn pages(&self) -> impl Iterator<Item = &RevocationPage> {
        self.pages.values().map(|(page, _)| page)
    }
}

fn name_of(page: &RevocationPage) -> PageName {
    let hash = blake3::hash(&page.keys.to_bytes());
    std::array::from_fn(|index| hash.as_bytes()[index])
}

fn digest_of(keys: &Generations) -> u32 {
    let [a, b, c, d, ..] = *blake3::hash(&keys.to_bytes()).as_bytes();
    if keys.0.is_empty() { 0 } else { u32::from_le_bytes([a, b, c, d]).max(1) }
}

impl Registrar<'_> {
    pub fn publish_list(&mut self, pages: Vec<RevocationPage>) -> Result<(), Refusal> {
        if !pages.iter().all(|page| self.common.keyring.is_genuine_page(page)) {
            return Err(Refusal::ForeignDecree);
        }
        // They are obeyed even if there is no room to store them, but the operator must not take them for durable.
        let room = self.common.vault.permit_to_note(0).map(drop).map_err(Refusal::from);
        pages.into_iter().for_each(|page| self.learn_page(page, self.common.me));
        self.save_decrees();
        room
    }

    /// A data folder that has moved to a new fleet brings the old fleet's pages.
    pub fn recover_page(&mut self, page: RevocationPage, slot: NoteSlot) {
        if !self.common.keyring.is_genuine_page(&page) || !self.keep_page(&page) {
            return self.common.vault.erase(slot);
        }
        for (node, up_to) in page.keys.ended.iter() {
            self.revoke(node, up_to);
            self.decrees.storage.handle_revoked(node);
        }
        self.decrees.list.pages.insert(name_of(&page), (page, slot));
    }

    pub(super) fn offer_list(&mut self, peer: NodeId) {
        let names: Vec<PageName> = self.decrees.list.pages.keys().copied().collect();
        names.chunks(MOST_OFFERED_AT_ONCE).for_each(|names| self.offer_pages(peer, names));
    }

    pub fn hear_pages_offered(&mut self, from: NodeId, offers: &[PageOffer]) {
        let List { pages, replaced, .. } = &self.decrees.list;
        let is_wanted = |&&(name, revoked): &&PageOffer| {
            let page = pages.get(&name).map(|(page, _)| page);
            let may_know_more = || page.is_none_or(|page| digest_of(&self.known_revoked(page)) != revoked);
            (page.is_none() && !replaced.contains(&name))
                || (self.common.role == Role::Post && revoked != 0 && may_know_more())
        };
        let wanted: Vec<PageName> = offers.iter().filter(is_wanted).map(|&(name, _)| name).collect();
        if !wanted.is_empty() {
            self.common.tell(from, Lane::Urgent, Record::PagesWanted(wanted));
        }
    }

    pub fn hear_pages_wanted(&mut self, from: NodeId, names: &[PageName]) {
        for name in names {
            let Some(neighbour) = self.common.neighbours.get_mut(&from) else { return };
            // Each offer is answered once, so a short request cannot fill this node's queue.
            let (was_offered, is_post) = (neighbour.decrees.pages_offered.remove(name), neighbour.role == Role::Post);
            if let Some((page, _)) = self.decrees.list.pages.get(name).filter(|_| was_offered) {
                let revoked = if is_post { self.known_revoked(page) } else { Generations::default() };
                self.common.tell(from, Lane::Normal, Record::Page { page: Box::new(page.clone()), revoked });
            }
        }
    }

    /// The neighbour says that these of the page's rotated keys are `revoked`.
    pub fn hear_page(&mut self, from: NodeId, page: RevocationPage, revoked: &Generations) -> Result<(), Malformed> {
        if !self.common.keyring.is_genuine_page(&page) {
            return Err(Malformed("revocations that the authority did not sign"));
        }
        for (node, up_to) in revoked.iter().filter(|_| self.common.role == Role::Post) {
            let is_in_use_here = node == self.common.me && up_to >= self.common.keyring.me().generation;
            let hearsay = &mut self.decrees.list.hearsay;
            if page.keys.rotated.covers(node, up_to) && !hearsay.covers(node, up_to) && !is_in_use_here {
                hearsay.0.insert(node, up_to);
            }
        }
        self.learn_page(page, from);
        self.save_decrees();
        Ok(())
    }

    /// A disk may turn out to be old long after the meeting that brought the word.
    pub(super) fn heed_hearsay(&mut self) {
        if self.inbox.lost_at().is_some() {
            std::mem::take(&mut self.decrees.list.hearsay).iter().for_each(|(node, up_to)| self.end_keys(node, up_to));
        }
    }

    /// If they do not all fit, each node keeps other pages, so that a few neighbours have them all.
    pub(super) fn save_list(&mut self) {
        let List { pages, is_unsaved, .. } = &mut self.decrees.list;
        if !std::mem::take(is_unsaved) {
            return;
        }
        let mut pages: Vec<_> = pages.iter_mut().collect();
        pages.sort_by_cached_key(|(name, _)| *blake3::hash(&(**name, self.common.me).to_bytes()).as_bytes());
        let mut taken_bytes = 0;
        for (_, (page, slot)) in pages {
            let bytes = page.to_bytes().len();
            taken_bytes += 2 * bytes as u64;
            if taken_bytes > self.common.vault.store().capacity_bytes() / SHARE_OF_THE_STORE {
                self.common.vault.erase(std::mem::take(slot));
            } else if !slot.is_written()
                && let Ok(permit) = self.common.vault.permit_to_note(bytes)
            {
                *slot = self.common.vault.write_note(&permit, &RevocationPageNote(Box::new(page.clone())));
                self.common.vault.sync();
            } else {
                *is_unsaved |= !slot.is_written();
            }
        }
    }

    fn learn_page(&mut self, page: RevocationPage, from: NodeId) {
        if self.keep_page(&page) {
            page.keys.ended.iter().for_each(|(node, up_to)| self.end_keys(node, up_to));
            for peer in self.common.neighbours.keys().copied().filter(|&peer| peer != from).collect::<Vec<_>>() {
                if self.common.meets_as_leaf(peer) {
                    self.prove_to_leaf(peer);
                } else {
                    self.offer_pages(peer, &[name_of(&page)]);
                }
            }
        }
    }

    /// Keeps a page in place of those that it makes needless. Returns whether it was news.
    fn keep_page(&mut self, page: &RevocationPage) -> bool {
        let List { pages, replaced, is_unsaved, .. } = &mut self.decrees.list;
        if page.keys.is_within(pages.values().map(|(other, _)| &other.keys)) {
            replaced.insert(name_of(page));
            return false;
        }
        pages.insert(name_of(page), (page.clone(), NoteSlot::default()));
        for name in pages.keys().copied().collect::<Vec<_>>() {
            let others = pages.iter().filter(|(other, _)| **other != name).map(|(_, (other, _))| &other.keys);
            if pages[&name].0.keys.is_within(others) {
                pages.remove(&name).into_iter().for_each(|(_, slot)| self.common.vault.erase(slot));
                replaced.insert(name);
            }
        }
        *is_unsaved = true;
        true
    }

    fn end_keys(&mut self, node: NodeId, up_to_generation: u16) {
        if self.common.keyring.revoked_up_to(node) < Some(up_to_generation) {
            tracing::info!(%node, up_to_generation, "revoking keys that the authority has listed");
            self.revoke(node, up_to_generation);
            self.decrees.storage.handle_revoked(node);
            self.decrees.list.ahead_of_decrees.insert(node);
            self.handle_revocation(node);
        }
    }

    fn offer_pages(&mut self, peer: NodeId, names: &[PageName]) {
        let pages = &self.decrees.list.pages;
        let Some(neighbour) = self.common.neighbours.get_mut(&peer) else { return };
        neighbour.decrees.pages_offered.retain(|name| pages.contains_key(name));
        neighbour.decrees.pages_offered.extend(names);
        let is_post = neighbour.role == Role::Post;
        let offer = |name: &PageName| (*name, if is_post { digest_of(&self.known_revoked(&pages[name].0)) } else { 0 });
        self.common.tell(peer, Lane::Urgent, Record::PagesOffered(names.iter().map(offer).collect()));
    }

    /// The page's rotated keys that this node has revoked, or has been told are.
    fn known_revoked(&self, page: &RevocationPage) -> Generations {
        let known = |node| self.common.keyring.revoked_up_to(node).max(self.decrees.list.hearsay.0.get(&node).copied());
        page.keys.rotated.iter().filter_map(|(node, listed)| Some((node, known(node)?.min(listed)))).collect()
    }
}
