//! A node with no room for an object *ferries* it to those who are cut off, a *load* of parts at a time. A load begins
//! with the first part that they lack.

use std::collections::BTreeMap;

use embermesh_bundle::{NodeId, Ranges};
use embermesh_wire::object::{KeepingTalk, Shortfall};

use crate::layout::{Layout, lineage_of};
use crate::way::Contacts;

/// Word that goes round in a circle counts up to this, and is then forgotten.
const MOST_HOPS: u8 = 16;

#[derive(Debug, Default)]
pub struct Ferry {
    /// It outlasts the meeting in which it was heard, and says from whom.
    shortfall: Option<(Shortfall, NodeId)>,
    /// The neighbours that have no room either.
    others: BTreeMap<NodeId, Option<Shortfall>>,
    told: BTreeMap<NodeId, Option<Shortfall>>,
}

impl Ferry {
    pub fn hear_ferries(&mut self, from: NodeId, shortfall: Option<Shortfall>) {
        self.others.insert(from, shortfall);
    }

    pub fn hear_has_room(&mut self, from: NodeId) {
        self.others.remove(&from);
    }

    pub fn hear_is_whole(&mut self, from: NodeId) {
        self.shortfall.take_if(|(_, of)| *of == from);
    }

    /// The peer has forgotten what it was told.
    pub fn tell_again(&mut self, peer: NodeId) {
        self.told.remove(&peer);
    }

    pub fn part(&mut self, peer: NodeId) {
        self.tell_again(peer);
        self.others.remove(&peer);
    }

    /// `needy` are the neighbours that are cut off and in need, each with the first part that it lacks.
    pub fn follow(&mut self, needy: impl Iterator<Item = (NodeId, u32)>) {
        let near = needy.filter(|(peer, _)| !self.others.contains_key(peer));
        let near = near.map(|(peer, first_missing)| (Shortfall { hops: 0, first_missing }, peer));
        let far = self.others.iter().filter_map(|(&peer, &word)| {
            word.and_then(|word| {
                Some((Shortfall { hops: word.hops.checked_add(1).filter(|&it| it <= MOST_HOPS)?, ..word }, peer))
            })
        });
        self.shortfall.take_if(|(_, from)| self.others.contains_key(from));
        // Word that has come further may be this node's own, and stale.
        let is_as_near = |(new, _): &(Shortfall, NodeId)| self.shortfall.is_none_or(|(old, _)| new.hops <= old.hops);
        self.shortfall = near.chain(far).min().filter(is_as_near).or(self.shortfall);
    }

    pub fn first_part(&self) -> Option<u64> {
        self.shortfall.map(|(word, _)| word.first_missing.into())
    }

    pub fn announce(&mut self, contacts: &Contacts, mut tell: impl FnMut(NodeId, KeepingTalk)) {
        for &peer in contacts.keys() {
            let word = self.shortfall.filter(|(_, from)| *from != peer).map(|(word, _)| word);
            if self.told.insert(peer, word) != Some(word) {
                tell(peer, KeepingTalk::Ferries(word));
            }
        }
    }

    pub fn retire(&mut self, mut tell: impl FnMut(NodeId, KeepingTalk)) {
        std::mem::take(&mut self.told).into_keys().for_each(|peer| tell(peer, KeepingTalk::HasRoom));
    }
}

/// At most so many parts, with those by which they are checked.
pub fn load(first: u64, most: u64, layout: &Layout) -> Ranges {
    let mut load = Ranges::default();
    for part in first..layout.parts() {
        if load.count() + lineage_of(part).filter(|&part| !load.contains(part)).count() as u64 > most {
            break;
        }
        lineage_of(part).for_each(|part| load.insert_one(part));
    }
    load
}
