//! Overdue messages as ranges. A destination may be gone for good, and a note for each message would fill any store.
//!
//! A fold gives all its messages the age of the oldest. That matters only to a destination that has lost a disk, which
//! then doubts a few more of them. So folds are only as wide as their share of the store requires.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Seq, Wire, wire_struct};
use embermesh_clock::{Clock, Stamp};
use embermesh_store::Full;
use embermesh_vault::{Note, NoteSlot, Vault};
use embermesh_wire::piece::Retried;

use super::Fates;
use crate::io::Io;
use crate::outbox::fate::{Awaited, Told};

/// Lone messages may have a note for each so many bytes of the store, and so may folds. That is about 3% for each.
const STORE_BYTES_A_NOTE: u64 = 3000;
const MEMORY_BYTES_A_NOTE: u64 = 30_000;
const MOST_NOTES: u64 = 4096;
const LEAST_NOTES: u64 = 16;
/// A fold is written again for each message that leaves it.
const MOST_RANGES: usize = 64;
/// A question does not tell ages apart that are as close as this.
const LEAST_WIDTH_MS: u64 = 2000;

/// Messages of one flow whose lifetimes are over, and that have been reported `overdue`.
#[derive(Clone, Debug)]
pub struct Fold {
    flow: FlowId,
    firsts: Ranges,
    /// The other pieces of those messages.
    rests: Ranges,
    pub oldest: Stamp,
    /// The steady time at which the newest was accepted.
    pub newest_at: u64,
}
wire_struct!(Fold { flow, firsts, rests, oldest, newest_at });

impl Note for Fold {
    const TAG: u8 = 100;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.newest_at)
    }
}

impl Fold {
    fn of(one: &Awaited) -> Self {
        let Range { start, end } = one.pieces();
        let (firsts, rests) = ((start..start + 1).into(), (start + 1..end).into());
        Self { flow: one.id.flow, firsts, rests, oldest: one.stamp, newest_at: one.stamp.at }
    }

    fn message(&self, seq: Seq) -> Awaited {
        let end = self.rests.iter().find(|rest| rest.start == seq + 1).map_or(seq + 1, |rest| rest.end);
        let (id, pieces) = (MessageId { flow: self.flow, seq }, (end - seq) as u32);
        Awaited {
            id,
            pieces,
            stamp: self.oldest,
            lifetime_ms: 0,
            retried: Retried::default(),
            told: Told::Overdue,
            errand: None,
        }
    }

    /// Folds never overlap, so that one search finds a message.
    fn takes(&self, next: &Self, width_ms: u64) -> bool {
        let ranges = |fold: &Self| fold.firsts.iter().len() + fold.rests.iter().len();
        let joined_ms = self.newest_at.max(next.newest_at).saturating_sub(self.oldest.at.min(next.oldest.at));
        next.firsts.first() <= self.firsts.last()
            || (joined_ms <= width_ms && ranges(self) + ranges(next) <= MOST_RANGES)
    }

    fn add(&mut self, other: &Self, clock: &Clock) {
        self.firsts.add(&other.firsts);
        self.rests.add(&other.rests);
        let bound = |stamp: &Stamp| (clock.age(*stamp).guessed, clock.age(*stamp).most);
        self.oldest = std::cmp::max_by_key(self.oldest, other.oldest, bound);
        self.newest_at = self.newest_at.max(other.newest_at);
    }
}

enum Part {
    Lone(Awaited),
    Folded(Fold),
}

/// A fold that is being made, with the notes that it will replace.
struct Joined {
    fold: Fold,
    parts: Vec<(Part, NoteSlot)>,
}

/// Each flow's folds, in order of number.
#[derive(Default)]
pub struct Folds {
    flows: BTreeMap<FlowId, Vec<(Fold, NoteSlot)>>,
    /// How many messages have become awaited since the last folding.
    added: usize,
}

impl Folds {
    /// Those that are recovered are put in order by the folding that follows.
    pub fn push(&mut self, fold: Fold, slot: NoteSlot) -> FlowId {
        let flow = fold.flow;
        self.flows.entry(flow).or_default().push((fold, slot));
        flow
    }

    pub fn len(&self) -> usize {
        self.flows.values().map(Vec::len).sum()
    }

    pub fn get(&self, id: MessageId) -> Option<Awaited> {
        self.position(id).map(|at| self.flows[&id.flow][at].0.message(id.seq))
    }

    pub fn lowest(&self, flow: FlowId) -> Option<Seq> {
        self.of(flow).next()?.firsts.first()
    }

    /// One message of each flow, which is as old as any of the others.
    pub fn samples(&self) -> impl Iterator<Item = MessageId> {
        self.flows.keys().filter_map(|&flow| Some(MessageId { flow, seq: self.lowest(flow)? }))
    }

    pub fn pieces(&self, flow: FlowId) -> Ranges {
        self.of(flow).flat_map(|fold| fold.firsts.iter().chain(fold.rests.iter())).collect()
    }

    /// The flow's messages that begin with one of `pieces`.
    pub fn among<'a>(&'a self, flow: FlowId, pieces: &'a Ranges) -> impl Iterator<Item = Awaited> + 'a {
        self.of(flow).flat_map(|fold| {
            let ranges: Vec<_> = fold.firsts.intersection(pieces).iter().collect();
            ranges.into_iter().flatten().map(|seq| fold.message(seq))
        })
    }

    pub fn remove(&mut self, id: MessageId, vault: &mut Vault) -> Option<Awaited> {
        let at = self.position(id)?;
        let folds = self.flows.get_mut(&id.flow)?;
        let (fold, slot) = &mut folds[at];
        let message = fold.message(id.seq);
        [&mut fold.firsts, &mut fold.rests].into_iter().for_each(|set| set.remove(message.pieces()));
        if !fold.firsts.is_empty() {
            // The note grows by a range at most, and the report of the message that has left had a permit.
            vault.rewrite_note(&vault.overdraft(), slot, &*fold);
            return Some(message);
        }
        vault.erase(folds.remove(at).1);
        if folds.is_empty() {
            self.flows.remove(&id.flow);
        }
        Some(message)
    }

    fn of(&self, flow: FlowId) -> impl Iterator<Item = &Fold> {
        self.flows.get(&flow).into_iter().flatten().map(|(fold, _)| fold)
    }

    fn position(&self, id: MessageId) -> Option<usize> {
        let folds = self.flows.get(&id.flow)?;
        let at = folds.partition_point(|(fold, _)| fold.firsts.last() < Some(id.seq));
        folds.get(at)?.0.firsts.contains(id.seq).then_some(at)
    }
}

impl Fates {
    /// Call it for each message that becomes awaited. Folding reads all that is awaited, so it waits until enough has been added.
    pub(super) fn fold_if_due(&mut self, io: &mut Io) {
        self.folds.added += 1;
        if self.folds.added >= most_lone(io) {
            self.fold_awaited(io);
        }
    }

    pub fn fold_awaited(&mut self, io: &mut Io) {
        let most = most_unfolded(io);
        let is_crowded = self.awaited.len() > most_lone(io);
        // Each later task names the earlier ones, with their ages.
        let is_foldable = |id: &MessageId, (one, _): &mut (Awaited, NoteSlot)| {
            is_crowded
                && (id.flow.class != Class::Task && one.told == Told::Overdue && !one.retried.is_one())
                && io.clock.age(one.stamp).least >= one.lifetime_ms.into()
                && one.stamp.is_first_hand()
        };
        let lone = self.awaited.extract_if(.., is_foldable);
        let lone = lone.map(|(_, (one, slot))| Joined { fold: Fold::of(&one), parts: vec![(Part::Lone(one), slot)] });
        let folded = std::mem::take(&mut self.folds).flows.into_values().flatten();
        let folded = folded.map(|(fold, slot)| Joined { fold: fold.clone(), parts: vec![(Part::Folded(fold), slot)] });
        let mut all: Vec<Joined> = folded.chain(lone).collect();
        all.sort_by_key(|one| (one.fold.flow, one.fold.firsts.first()));
        for width_ms in (0..32).map(|doublings| LEAST_WIDTH_MS << doublings) {
            all.dedup_by(|next, kept| {
                let joins = next.fold.flow == kept.fold.flow && kept.fold.takes(&next.fold, width_ms);
                if joins {
                    kept.fold.add(&next.fold, io.clock);
                    kept.parts.append(&mut next.parts);
                }
                joins
            });
            if all.len() <= most {
                break;
            }
        }
        for Joined { fold, mut parts } in all {
            if parts.len() > 1
                && let Ok(permit) = io.vault.permit_to_free(fold.to_bytes().len())
            {
                parts.into_iter().for_each(|(_, slot)| io.vault.erase(slot));
                let slot = io.vault.write_note(&permit, &fold);
                parts = vec![(Part::Folded(fold), slot)];
            }
            for (part, slot) in parts {
                match part {
                    Part::Lone(one) => _ = self.awaited.insert(one.id, (one, slot)),
                    Part::Folded(fold) => _ = self.folds.push(fold, slot),
                }
            }
        }
    }
}

/// How many lone messages are awaited before they are folded.
pub(super) fn most_unfolded(io: &Io) -> usize {
    let by_store = io.vault.store().capacity_bytes() / STORE_BYTES_A_NOTE;
    by_store.min(io.memory_bytes / MEMORY_BYTES_A_NOTE).clamp(LEAST_NOTES, MOST_NOTES) as usize
}

/// On a full disk the notes come out of the reserve, and what they replace is won back only a segment at a time.
fn most_lone(io: &Io) -> usize {
    let store = io.vault.store();
    if store.limit() == Full::Disk && store.free_bytes() == 0 { LEAST_NOTES as usize } else { most_unfolded(io) }
}
