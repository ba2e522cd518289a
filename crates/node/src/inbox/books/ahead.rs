//! An owner may let an entry wait, and acknowledge later ones [by id](super::named). The latest of those stay in the log for watchers,
//! and its own reads pass over them.

use embermesh_bundle::wire_struct;
use embermesh_vault::{NoRoom, Note, NoteSlot, Permit, Ticket, Vault};

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Ranges, Seq, Wire};

use super::Books;
use super::entry::by_flow;
use crate::log::Batch;

/// An entry's index, its flow and its pieces.
pub type Listed = (u64, FlowId, Range<Seq>);

/// Indexes of entries that are beyond the owner's position.
#[derive(Clone, Debug, Default)]
pub struct OutOfTurn {
    acknowledged: Ranges,
    /// These were served, and are now shown as skipped among live ones. So any position that passes them leaves them in doubt.
    late: Ranges,
    /// These were served, and have since been shown as skipped on a page of their own.
    shown: Ranges,
    /// The log's, after the last acknowledgement.
    revision: u64,
}
wire_struct!(OutOfTurn { acknowledged, late, shown, revision });

impl Note for OutOfTurn {
    const TAG: u8 = 85;
    const IS_VITAL: bool = true;
}

impl OutOfTurn {
    fn sets(&mut self) -> [&mut Ranges; 3] {
        [&mut self.acknowledged, &mut self.late, &mut self.shown]
    }
}

#[derive(Debug, Default)]
pub struct Ahead {
    entries: OutOfTurn,
    slot: NoteSlot,
    /// Those of the acknowledged since which the owner has presented a new position. An older disk would show as old.
    confirmed: Ranges,
    /// Those of the acknowledged that are no longer in the log, and how far this start has looked for more.
    erased: Ranges,
    swept_below: u64,
    /// The owner's position, when a late entry last cut its page short.
    cut_short_at: Option<u64>,
    /// The entry that last cut a page short by lapsing unserved, and since when every page has ended so.
    pub front: Option<(u64, Instant)>,
    /// The last commit in which entries expired.
    pub expired_in: Ticket,
}

impl Ahead {
    /// Damage can bring an older version back.
    pub fn recover(&mut self, mut entries: OutOfTurn, slot: NoteSlot, vault: &mut Vault) {
        self.entries.sets().into_iter().zip(entries.sets()).for_each(|(set, more)| set.add(more));
        self.entries.revision = self.entries.revision.max(entries.revision);
        vault.erase(std::mem::replace(&mut self.slot, slot));
    }

    /// Damage can also shorten the log, whose new entries would then take these indexes.
    pub fn finish_recovery(&mut self, log_end: u64, vault: &mut Vault) {
        self.forget(log_end..u64::MAX, vault);
        if self.slot.is_written() && vault.store().damaged_records() > 0 && self.save(vault).is_err() {
            vault.erase(std::mem::take(&mut self.slot));
        }
    }

    pub fn forget(&mut self, indexes: Range<u64>, vault: &mut Vault) {
        self.entries.sets().into_iter().chain([&mut self.confirmed]).for_each(|set| set.remove(indexes.clone()));
        if self.slot.is_written() && self.entries.sets().iter().all(|set| set.is_empty()) {
            vault.erase(std::mem::take(&mut self.slot));
        }
    }

    /// These entries have been moved, and now begin at `first`. With no room, the disk keeps their old indexes.
    pub fn handle_move(&mut self, indexes: Range<u64>, first: u64, vault: &mut Vault) {
        let mut has_changed = false;
        for set in self.entries.sets() {
            for moved in set.extract(&indexes.clone().into()).iter() {
                set.insert(moved.start - indexes.start + first..moved.end - indexes.start + first);
                has_changed = true;
            }
        }
        if has_changed {
            _ = self.save(vault);
        }
    }

    /// Returns whether the page must wait for a sync. Reading is what frees a full store, so it does not wait for room.
    pub fn note_shown(&mut self, late: &Ranges, vault: &mut Vault) -> bool {
        let is_news = !late.without(&self.entries.shown).is_empty();
        self.entries.shown.add(late);
        is_news && self.save(vault).is_ok()
    }

    /// With no room, a later start knows most of them by their ledgers.
    pub fn note_acknowledged(&mut self, indexes: &Ranges, revision: u64, vault: &mut Vault) {
        self.entries.acknowledged.add(indexes);
        self.entries.revision = self.entries.revision.max(revision);
        if !indexes.is_empty() {
            _ = self.save(vault);
        }
    }

    pub fn has_acknowledged_since(&self, revision: u64) -> bool {
        revision < self.entries.revision
    }

    pub fn was_shown_as_skipped(&self, index: u64) -> bool {
        self.entries.late.contains(index) || self.entries.shown.contains(index)
    }

    pub fn erased_among(&self, indexes: Range<u64>) -> u64 {
        self.erased.intersection(&indexes.into()).count()
    }

    pub fn is_late(&self, index: u64) -> bool {
        self.entries.late.contains(index)
    }

    /// The index that follows `count` entries from `first`, not counting those that are acknowledged.
    pub fn end_of_page(&self, first: u64, count: u64) -> u64 {
        let later = self.entries.acknowledged.iter().filter(|passed| passed.end > first);
        later.fold(first + count, |end, passed| match passed.start.max(first) {
            start if start < end => end + (passed.end - start),
            _ => end,
        })
    }

    /// The owner has presented a position of this revision. Returns the acknowledged indexes that this newly confirms.
    pub fn confirm(&mut self, revision: u64) -> Ranges {
        if revision < self.entries.revision {
            return Ranges::default();
        }
        let news = self.entries.acknowledged.without(&self.confirmed);
        self.confirmed.add(&news);
        news
    }

    /// A late entry has cut a page short. Returns whether that has happened before at the same `position`.
    pub fn handle_cut_short(&mut self, position: u64) -> bool {
        self.cut_short_at.replace(position) == Some(position)
    }

    /// The entry at `index` has cut a page short by lapsing. If another cut the last, returns for how long that has gone on.
    pub fn handle_front(&mut self, index: u64, now: Instant) -> Option<Duration> {
        let (last, since) = self.front.unwrap_or((index, now));
        self.front = Some((index, since));
        (last != index).then(|| now - since)
    }

    /// Returns its permit, for the rest of the step.
    pub fn note_late(&mut self, indexes: &Ranges, vault: &mut Vault) -> Result<Permit, NoRoom> {
        let before = self.entries.late.clone();
        self.entries.late.add(indexes);
        self.save(vault).inspect_err(|_| self.entries.late = before)
    }

    pub fn has_late_before(&self, index: u64) -> bool {
        self.entries.late.first().is_some_and(|first| first < index)
    }

    /// Returns its permit, for the rest of the step.
    fn save(&mut self, vault: &mut Vault) -> Result<Permit, NoRoom> {
        let permit = vault.permit_to_note(self.entries.to_bytes().len())?;
        vault.rewrite_note(&permit, &mut self.slot, &self.entries);
        Ok(permit)
    }
}

pub fn pieces_of(entries: Vec<Listed>) -> BTreeMap<FlowId, Ranges> {
    by_flow(entries.into_iter().map(|(_, id, pieces)| (id, pieces)))
}

impl Books {
    /// The runs of entries that the owner's position does not show to have been dealt with.
    pub fn unconfirmed(&self) -> impl Iterator<Item = (FlowId, Range<Seq>)> {
        self.runs_at(Ranges::from(self.log.acknowledged()..self.log.end()).without(&self.ahead.confirmed))
    }

    pub fn runs_at(&self, indexes: Ranges) -> impl Iterator<Item = (FlowId, Range<Seq>)> {
        self.log.items_at(indexes).map(|(stored, items)| (stored.batch.flow, stored.batch.pieces(items)))
    }

    pub fn recover_erased(&mut self) {
        let listed = self.log.items_from(0).map(|(stored, _)| stored.index..stored.index + stored.batch.len());
        self.ahead.erased = self.ahead.entries.acknowledged.without(&listed.collect());
    }

    /// Behind the owner's position, a later start can tell watchers of erased entries only if none is kept before them.
    pub fn forget_before_erased(&mut self, vault: &mut Vault) -> Option<()> {
        self.ahead.erased.remove(0..self.log.retained_from());
        let last = self.ahead.erased.intersection(&(0..self.log.acknowledged()).into()).last()?;
        while self.log.items_from(self.log.retained_from()).next()?.0.index < last {
            let (run, item) = self.log.forget_oldest(vault)?;
            self.retained.give_up(run.flow, run.pieces(item..item + 1), vault);
        }
        Some(())
    }

    /// The entries that the owner has acknowledged in neither way.
    pub fn waiting(&self) -> impl Iterator<Item = Listed> {
        self.waiting_at(&(self.log.acknowledged()..self.log.end()).into())
    }

    /// The alerts among them that are at these indexes.
    pub fn waiting_alerts(&self, Range { start, end }: Range<u64>) -> impl Iterator<Item = Listed> {
        let open = Ranges::from(start.max(self.log.acknowledged()).min(end)..end);
        self.waiting_at(&self.log.urgent().intersection(&open)).filter(|(_, id, _)| id.class == Class::Alert)
    }

    fn waiting_at<'a>(&'a self, indexes: &Ranges) -> impl Iterator<Item = Listed> + use<'a> {
        self.log.items_at(indexes.without(&self.ahead.entries.acknowledged)).flat_map(|(stored, items)| {
            items.map(|item| (stored.index + item, stored.batch.flow, stored.batch.pieces(item..item + 1)))
        })
    }

    /// One entry that waits must not keep all later ones in the store. A half goes at a time, since it takes a look at all.
    pub fn trim_confirmed(&mut self, most: u64, vault: &mut Vault) -> Option<()> {
        let Self { ahead, log, retained, .. } = self;
        let unswept = Some(ahead.confirmed.without(&(0..ahead.swept_below).into())).filter(|it| it.count() > most)?;
        ahead.swept_below = unswept.first()?.midpoint(unswept.last()?);
        for (index, run) in log.forget_within(&ahead.confirmed.intersection(&(0..ahead.swept_below).into()), vault) {
            ahead.erased.insert(index..index + run.len());
            retained.give_up(run.flow, run.pieces(0..run.len()), vault);
        }
        Some(())
    }
}
