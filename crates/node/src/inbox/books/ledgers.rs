//! Every flow's ledger. A source begins a flow each time that it starts, so those that are finished are packed.
//!
//! A packed ledger is found like any other, and is unpacked when it changes. Only a start's random name tells it from a
//! new start on an old copy of the source's disk, so names are kept while there is room. Then the oldest are forgotten,
//! and what was accepted before that is in doubt, as after a lost disk.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use embermesh_bundle::{Class, Epoch, FlowId, Malformed, Reader, Wire};
use embermesh_clock::Stamp;
use embermesh_store::RECORD_OVERHEAD;
use embermesh_vault::{NoRoom, Note, NoteSlot, Vault};
use embermesh_wire::Tally;

use super::ledger::Ledger;

use crate::flow::every_epoch_of;

const STARTS_PER_PACK: usize = 32;
/// What a small ledger takes in the store while it has a note of its own.
pub const LOOSE_BYTES: u64 = 96;

/// The tallies of some starts of one source, for one class. A pack of none stands for all that have been forgotten.
#[derive(Clone, Debug)]
pub struct Pack {
    /// Its epoch is zero.
    series: FlowId,
    pub packed: Stamp,
    epochs: Vec<Epoch>,
    /// Each with the number of consecutive epochs that have it, encoded.
    tallies: Box<[u8]>,
}

impl Pack {
    fn new(series: FlowId, packed: Stamp, mut starts: Vec<(Epoch, &Tally)>) -> Self {
        starts.sort_by_cached_key(|(_, tally)| tally.to_bytes());
        let alike = starts.chunk_by(|one, other| one.1 == other.1);
        let tallies: Vec<(u8, Tally)> = alike.map(|alike| (alike.len() as u8, alike[0].1.clone())).collect();
        Self {
            series,
            packed,
            epochs: starts.iter().map(|start| start.0).collect(),
            tallies: tallies.to_bytes().into(),
        }
    }

    fn unpack(&self) -> impl Iterator<Item = Tally> {
        let tallies: Vec<(u8, Tally)> = Vec::from_bytes(&self.tallies).expect("a pack is checked when it is read");
        tallies.into_iter().flat_map(|(count, tally)| std::iter::repeat_n(tally, count.into()))
    }

    fn stored_bytes(&self) -> u64 {
        2 * (self.to_bytes().len() as u64 + RECORD_OVERHEAD)
    }
}

impl Note for Pack {
    const TAG: u8 = 34;
    const IS_VITAL: bool = true;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.packed.at)
    }
}

impl Wire for Pack {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.series, self.packed).encode(out);
        self.epochs.encode(out);
        out.extend_from_slice(&self.tallies);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (series, packed) = input.get()?;
        let (epochs, tallies): (Vec<Epoch>, Vec<(u8, Tally)>) = input.get()?;
        let pack = (epochs.len() == tallies.iter().map(|&(count, _)| usize::from(count)).sum::<usize>())
            .then(|| Self { series, packed, epochs, tallies: tallies.to_bytes().into() });
        pack.ok_or(Malformed("a pack has a tally for each start"))
    }
}

#[derive(Debug)]
struct Shelved {
    pack: Pack,
    slot: NoteSlot,
    /// Only from when one of them is asked for until the next tidying.
    opened: OnceCell<Vec<Ledger>>,
}

/// The flows that differ only in their epoch.
#[derive(Debug, Default)]
struct Series {
    loose: u64,
    /// Oldest first. A start that is in two has changed in between.
    packs: Vec<Shelved>,
    packed_bytes: u64,
}

impl Series {
    fn oldest(&self) -> Option<&Pack> {
        self.packs.iter().map(|shelved| &shelved.pack).find(|pack| !pack.epochs.is_empty())
    }

    fn erase_oldest(&mut self, packs: usize, vault: &mut Vault) {
        for shelved in self.packs.drain(..packs) {
            self.packed_bytes -= shelved.pack.stored_bytes();
            vault.erase(shelved.slot);
        }
    }
}

#[derive(Debug, Default)]
pub struct Ledgers {
    loose: BTreeMap<FlowId, Ledger>,
    series: BTreeMap<FlowId, Series>,
}

fn series_of(id: FlowId) -> FlowId {
    *every_epoch_of(id).start()
}

impl Ledgers {
    pub fn get(&self, id: &FlowId) -> Option<&Ledger> {
        self.loose.get(id).or_else(|| self.packed(*id))
    }

    pub fn get_mut(&mut self, id: &FlowId) -> Option<&mut Ledger> {
        let touched = self.get(id)?.touched;
        Some(self.get_or_begin(*id, touched))
    }

    pub fn get_or_begin(&mut self, id: FlowId, now: Stamp) -> &mut Ledger {
        if !self.loose.contains_key(&id) {
            let tally = self.packed(id).map(|ledger| ledger.tally.clone()).unwrap_or_default();
            self.replace(id, Ledger::new(tally, now, NoteSlot::default()));
        }
        self.loose.get_mut(&id).expect("it was there, or has just been put there")
    }

    /// Returns the ledger that it displaces, unless that one is packed.
    pub fn replace(&mut self, id: FlowId, ledger: Ledger) -> Option<Ledger> {
        match self.loose.entry(id) {
            Entry::Occupied(mut entry) => return Some(entry.insert(ledger)),
            Entry::Vacant(entry) => entry.insert(ledger),
        };
        self.series.entry(series_of(id)).or_default().loose += 1;
        None
    }

    /// All but the packed, which have nothing under way.
    pub fn iter(&self) -> impl Iterator<Item = (&FlowId, &Ledger)> {
        self.loose.iter()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = (&FlowId, &mut Ledger)> {
        self.loose.iter_mut()
    }

    /// About what the unpacked ledgers of all the starts of this flow's source take in the store.
    pub fn loose_bytes(&self, id: FlowId) -> u64 {
        self.series.get(&series_of(id)).map_or(0, |series| series.loose * LOOSE_BYTES)
    }

    /// What this flow's source had sent by then may have been delivered, though no ledger says so.
    pub fn forgotten_up_to(&self, id: FlowId) -> Option<Stamp> {
        let packs = self.series.get(&series_of(id))?.packs.iter().map(|shelved| &shelved.pack);
        packs.take_while(|pack| pack.epochs.is_empty()).last().map(|pack| pack.packed)
    }

    pub fn shelve(&mut self, pack: Pack, slot: NoteSlot) {
        let series = self.series.entry(pack.series).or_default();
        series.packed_bytes += pack.stored_bytes();
        let place = |pack: &Pack| (!pack.epochs.is_empty(), pack.packed.at);
        let at = series.packs.partition_point(|other| place(&other.pack) <= place(&pack));
        series.packs.insert(at, Shelved { pack, slot, opened: OnceCell::new() });
    }

    /// Packs the finished ledgers of each source that has enough of them, as far as there is room.
    pub fn tidy(&mut self, now: Stamp, is_idle: impl Fn(FlowId) -> bool, vault: &mut Vault) {
        let mut crowded = Vec::new();
        for (&id, series) in &mut self.series {
            series.packs.iter_mut().for_each(|shelved| _ = shelved.opened.take());
            crowded.extend((series.loose > STARTS_PER_PACK as u64).then_some(id));
        }
        crowded.into_iter().for_each(|series| self.pack_finished(series, now, &is_idle, vault));
    }

    /// The same for the source and class of one flow.
    pub fn pack_finished(&mut self, id: FlowId, now: Stamp, is_idle: impl Fn(FlowId) -> bool, vault: &mut Vault) {
        let all = self.loose.range(every_epoch_of(id));
        let finished = all.filter(|&(&id, ledger)| ledger.is_finished() && is_idle(id));
        let mut finished: Vec<_> = finished.map(|(&id, ledger)| (ledger.touched.at, id)).collect();
        // The latest may be of the start that is running.
        finished.sort_unstable();
        finished.pop();
        for some in finished.chunks_exact(STARTS_PER_PACK) {
            self.pack(series_of(id), some.iter().map(|&(_, id)| id), now, vault);
        }
    }

    /// Forgets the oldest packs of the sources that have most, until each has at most `each_bytes` and all `most_bytes`.
    pub fn forget_beyond(&mut self, each_bytes: u64, most_bytes: u64, vault: &mut Vault) -> Option<()> {
        loop {
            let all_bytes = self.packed_bytes();
            let over = self.series.iter().filter(|(_, series)| {
                series.packs.last().is_some_and(|last| !last.pack.epochs.is_empty())
                    && (series.packed_bytes > each_bytes || all_bytes > most_bytes)
            });
            // A control message does no harm if it is obeyed twice, so forgetting those leaves no doubt.
            let (&id, series) = over.max_by_key(|(id, series)| (id.class == Class::Control, series.packed_bytes))?;
            self.forget_up_to(id, series.oldest()?.packed, vault).ok()?;
        }
    }

    /// Packs the ledgers that `is_old`, given when each last changed, unless their flows are in use. Those of control
    /// messages are forgotten. Others stay while all packs take under `most_bytes`, since wrong clocks can make a
    /// copy look young.
    pub fn retire(
        &mut self,
        is_old: impl Fn(Stamp) -> bool,
        is_in_use: impl Fn(FlowId) -> bool,
        most_bytes: u64,
        vault: &mut Vault,
    ) {
        let old = self.loose.iter().filter(|&(&id, ledger)| is_old(ledger.touched) && !is_in_use(id));
        for (id, touched) in old.map(|(&id, ledger)| (id, ledger.touched)).collect::<Vec<_>>() {
            if id.class != Class::Control && !self.loose[&id].has_served_in_doubt() {
                self.pack(series_of(id), [id].into_iter(), touched, vault);
            } else if id.class == Class::Control || self.forget_up_to(series_of(id), touched, vault).is_ok() {
                self.remove(id, vault);
            }
        }
        for (_, series) in self.series.iter_mut().filter(|(id, _)| id.class == Class::Control) {
            series.erase_oldest(series.packs.iter().take_while(|one| is_old(one.pack.packed)).count(), vault);
        }
        let oldest_of = |(&id, series): (&FlowId, &Series)| Some((id, series.oldest()?.packed));
        while self.packed_bytes() > most_bytes
            && let Some((id, packed)) = self.series.iter().filter_map(oldest_of).min_by_key(|(_, packed)| packed.at)
            && is_old(packed)
            && self.forget_up_to(id, packed, vault).is_ok()
        {}
        self.series.retain(|_, series| series.loose > 0 || !series.packs.is_empty());
    }

    /// Notes that what a source had sent by `then` may have been delivered, and erases the packs of that time.
    fn forget_up_to(&mut self, id: FlowId, then: Stamp, vault: &mut Vault) -> Result<(), NoRoom> {
        let then = self.forgotten_up_to(id).filter(|before| before.at > then.at).unwrap_or(then);
        let forgotten = Pack::new(id, then, Vec::new());
        let slot = vault.write_note(&vault.permit_to_note(0)?, &forgotten);
        let series = self.series.entry(id).or_default();
        let is_old = |shelved: &Shelved| shelved.pack.epochs.is_empty() || shelved.pack.packed.at <= then.at;
        series.erase_oldest(series.packs.partition_point(is_old), vault);
        self.shelve(forgotten, slot);
        Ok(())
    }

    fn packed_bytes(&self) -> u64 {
        self.series.values().map(|series| series.packed_bytes).sum()
    }

    fn packed(&self, id: FlowId) -> Option<&Ledger> {
        self.series.get(&series_of(id))?.packs.iter().rev().find_map(|Shelved { pack, opened, .. }| {
            let at = pack.epochs.iter().position(|&epoch| epoch == id.epoch)?;
            let open = || pack.unpack().map(|tally| Ledger::new(tally, pack.packed, NoteSlot::default()));
            opened.get_or_init(|| open().collect()).get(at)
        })
    }

    fn pack(&mut self, series: FlowId, ids: impl Iterator<Item = FlowId> + Clone, now: Stamp, vault: &mut Vault) {
        // One that was unpacked only to answer a late copy is in a pack already.
        let is_new = |&id: &FlowId| self.packed(id).is_none_or(|packed| packed.tally != self.loose[&id].tally);
        let pack =
            Pack::new(series, now, ids.clone().filter(is_new).map(|id| (id.epoch, &self.loose[&id].tally)).collect());
        let Ok(permit) = vault.permit_to_note(pack.to_bytes().len()) else { return };
        ids.for_each(|id| self.remove(id, vault));
        if !pack.epochs.is_empty() {
            let slot = vault.write_note(&permit, &pack);
            self.shelve(pack, slot);
        }
    }

    fn remove(&mut self, id: FlowId, vault: &mut Vault) {
        if let Some(ledger) = self.loose.remove(&id) {
            self.series.entry(series_of(id)).or_default().loose -= 1;
            ledger.erase(vault);
        }
    }
}
