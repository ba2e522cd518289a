//! Two neighbours find the decrees that only one of them has, and send those behind their messages.
//!
//! They compare sums over sixteen parts of the keys, and then over the parts of each part that differs, until one side
//! has nothing in a part. So the air goes by the difference, and a meeting that is cut short loses no progress.

use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Malformed, NodeId, Role};
use embermesh_link::Lane;
use embermesh_trust::{Decree, Ruling};
use embermesh_wire::{DecreeSums, Record};

use super::queue::DecreeQueue;
use super::{KEY_BITS, Registrar, key_of};
use crate::io::LinkCall;

const PART_BITS: u32 = 4;
const ALL_KEYS: Range<u64> = 0..1 << KEY_BITS;
/// On a busy link, one decree goes for so many bytes of readings and files, which gives decrees about a fifth.
const BYTES_BETWEEN_DECREES: usize = 500;
/// A neighbour that has sent no decree for this long has probably sent them all.
const ALL_SENT_AFTER: Duration = Duration::from_secs(20);

/// The keys that begin with the `depth` digits of `prefix`.
fn keys_under(depth: u8, prefix: u64) -> Range<u64> {
    let free_bits = KEY_BITS - PART_BITS * u32::from(depth);
    prefix << free_bits..(prefix + 1) << free_bits
}

/// The prefixes that are one digit longer.
fn parts_of(prefix: u64) -> Range<u64> {
    prefix << PART_BITS..(prefix + 1) << PART_BITS
}

impl Registrar<'_> {
    /// The first hello of a meeting has given the digest of the neighbour's decrees.
    pub fn compare_decrees(&mut self, peer: NodeId, digest: u64) {
        if self.common.meets_as_leaf(peer) {
            return self.update_leaf(peer, digest);
        }
        self.offer_list(peer);
        let is_in_step = digest == self.decrees.digest;
        if is_in_step {
            self.handle_in_step(peer);
        }
        if is_in_step || self.decrees.by_key.is_empty() {
            return;
        }
        if digest == 0 {
            self.queue_keys(peer, ALL_KEYS);
        } else if let Some(neighbour) = self.common.neighbours.get_mut(&peer) {
            neighbour.decrees.awaits_sums = true;
            self.common.tell(peer, Lane::Urgent, Record::DecreeSums(self.sums_under(0, 0)));
        }
        // These go ahead of any message, since the comparison takes several round trips.
        let with_new_keys =
            |&key: &u64| self.announcement_of(self.decrees.by_key[&key].ruling.node()).into_iter().chain([key]);
        for key in self.decrees.recent.iter().flat_map(with_new_keys).collect::<Vec<_>>() {
            self.common.neighbours.get_mut(&peer).into_iter().for_each(|one| one.decrees.keys.remove(key..key + 1));
            self.common.tell(peer, Lane::Urgent, Record::Decree(Box::new(Decree::clone(&self.decrees.by_key[&key]))));
        }
    }

    pub fn hear_decree_sums(&mut self, from: NodeId, theirs: &DecreeSums) -> Result<(), Malformed> {
        let (depth, bits) = (theirs.depth, PART_BITS * u32::from(theirs.depth));
        if bits >= KEY_BITS || theirs.prefix >> bits != 0 || theirs.sums.len() != 1 << PART_BITS {
            return Err(Malformed("sums of decrees that cannot exist"));
        }
        let has_begun_too =
            self.common.neighbours.get_mut(&from).is_some_and(|one| std::mem::take(&mut one.decrees.awaits_sums));
        if has_begun_too && depth == 0 && self.common.me < from {
            return Ok(());
        }
        let own = self.sums_under(depth, theirs.prefix).sums;
        if depth == 0 && own == theirs.sums {
            self.handle_in_step(from);
            self.save_decrees();
        }
        for ((part, own), &sum) in parts_of(theirs.prefix).zip(own).zip(&theirs.sums) {
            if sum != own && sum == 0 {
                self.queue_keys(from, keys_under(depth + 1, part));
            } else if sum != own && bits + PART_BITS < KEY_BITS {
                self.common.tell(from, Lane::Normal, Record::DecreeSums(self.sums_under(depth + 1, part)));
            }
        }
        Ok(())
    }

    /// A sensor's store keeps only a few of the decrees that it has in memory, so it cannot take over published ones.
    fn handle_in_step(&mut self, peer: NodeId) {
        if self.common.neighbours.get(&peer).is_some_and(|one| one.role != Role::Sensor) {
            self.decrees.storage.handle_spread();
        }
    }

    /// Shows each neighbour that has sent decrees what this node now has, so that it need not keep all that it published.
    pub fn confirm_decrees(&mut self) {
        let now = self.common.now();
        let is_due = |queue: &mut DecreeQueue| queue.unconfirmed_at.take_if(|at| now - *at >= ALL_SENT_AFTER).is_some();
        let due = self.common.neighbours.iter_mut().filter_map(|(&peer, one)| is_due(&mut one.decrees).then_some(peer));
        for peer in due.collect::<Vec<_>>() {
            self.common.tell(peer, Lane::Normal, Record::DecreeSums(self.sums_under(0, 0)));
        }
    }

    /// Takes the next decree off the neighbour's queue.
    pub fn next_decree_for(&mut self, peer: NodeId) -> Option<Record> {
        let neighbour = self.common.neighbours.get_mut(&peer)?;
        let queue = &mut neighbour.decrees;
        let next = queue.keys.iter().find_map(|keys| self.decrees.by_key.range(keys).next());
        queue.keys.remove(0..next.map_or(ALL_KEYS.end, |(key, _)| key + 1));
        let (_, decree) = next?;
        (queue.pause_bytes, neighbour.used_at) = (BYTES_BETWEEN_DECREES, self.common.clock.now());
        Some(Record::Decree(Box::new(Decree::clone(decree))))
    }

    pub(super) fn queue_decree(&mut self, key: u64, except: NodeId) {
        for peer in self.common.neighbours.keys().copied().filter(|&peer| peer != except).collect::<Vec<_>>() {
            if self.common.meets_as_leaf(peer) {
                self.tell_leaf(peer, key)
            } else {
                self.queue_keys(peer, key..key + 1)
            }
        }
    }

    pub(super) fn note_neighbour_has(&mut self, peer: NodeId, key: u64) {
        if let Some(neighbour) = self.common.neighbours.get_mut(&peer) {
            neighbour.decrees.keys.remove(key..key + 1);
            neighbour.decrees.unconfirmed_at = Some(self.common.clock.now());
        }
    }

    /// The key of the decree that announces the keys in force of `node`, if it is here.
    pub(super) fn announcement_of(&self, node: NodeId) -> Option<u64> {
        let key = key_of(&Ruling::Announce(self.common.keyring.announced_in_force(node)?.clone()));
        self.decrees.by_key.contains_key(&key).then_some(key)
    }

    fn queue_keys(&mut self, peer: NodeId, keys: Range<u64>) {
        if let Some(neighbour) = self.common.neighbours.get_mut(&peer) {
            neighbour.decrees.keys.insert(keys);
            self.common.link_calls.push(LinkCall::Wake(peer, Lane::Normal));
        }
    }

    fn sums_under(&self, depth: u8, prefix: u64) -> DecreeSums {
        let sum = |part| {
            let keys = self.decrees.by_key.range(keys_under(depth + 1, part)).map(|(&key, _)| key as u32);
            keys.reduce(u32::wrapping_add).map_or(0, |sum| sum.max(1))
        };
        DecreeSums { depth, prefix, sums: parts_of(prefix).map(sum).collect() }
    }
}
