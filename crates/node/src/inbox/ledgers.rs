//! Every flow's ledger. A source begins a flow each time that it starts, so those that are finished are packed.
//!
//! Packing forgets nothing: a packed ledger is found like any other, and is unpacked when it changes. Some bytes must
//! stay for each start, because only its random name tells it from a new start on an old copy of the source's disk.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use embermesh_bundle::{Epoch, FlowId, Malformed, Reader, Wire};
use embermesh_store::RECORD_OVERHEAD;

use super::Ledger;
use crate::clock::Stamp;
use crate::core::every_epoch_of;
use crate::notes::Note;
use crate::tally::Tally;
use crate::vault::{NoteSlot, Vault};

const STARTS_PER_PACK: usize = 32;
/// What a small ledger takes in the store while it has a note of its own.
const LOOSE_BYTES: u64 = 96;

/// The tallies of some starts of one source, for one class.
#[derive(Clone, Debug)]
pub struct Pack {
    /// Its epoch is zero.
    series: FlowId,
    pub packed: Stamp,
    epochs: Vec<Epoch>,
    /// One for each epoch, encoded.
    tallies: Box<[u8]>,
}

impl Pack {
    fn unpack(&self) -> Vec<Tally> {
        Vec::from_bytes(&self.tallies).expect("a pack is checked when it is read")
    }

    fn stored_bytes(&self) -> u64 {
        2 * (self.to_bytes().len() as u64 + RECORD_OVERHEAD)
    }
}

impl Wire for Pack {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.series, self.packed).encode(out);
        self.epochs.encode(out);
        out.extend_from_slice(&self.tallies);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((series, packed), (epochs, tallies)): (_, (Vec<Epoch>, Vec<Tally>)) = input.get()?;
        let pack = (epochs.len() == tallies.len()).then(|| Self {
            series,
            packed,
            epochs,
            tallies: tallies.to_bytes().into(),
        });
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

    /// About what the ledgers of all the starts of this flow's source take in the store.
    pub fn bytes_of_every_epoch(&self, id: FlowId) -> u64 {
        self.series.get(&series_of(id)).map_or(0, |series| series.loose * LOOSE_BYTES + series.packed_bytes)
    }

    pub fn shelve(&mut self, pack: Pack, slot: NoteSlot) {
        let series = self.series.entry(pack.series).or_default();
        series.packed_bytes += pack.stored_bytes();
        let at = series.packs.partition_point(|other| other.pack.packed.at <= pack.packed.at);
        series.packs.insert(at, Shelved { pack, slot, opened: OnceCell::new() });
    }

    /// Packs the finished ledgers of each source that has enough of them, as far as there is room.
    pub fn tidy(&mut self, now: Stamp, is_idle: impl Fn(FlowId) -> bool, vault: &mut Vault) {
        let mut crowded = Vec::new();
        for (&id, series) in &mut self.series {
            series.packs.iter_mut().for_each(|shelved| _ = shelved.opened.take());
            crowded.extend((series.loose > STARTS_PER_PACK as u64).then_some(id));
        }
        for series in crowded {
            let all = self.loose.range(every_epoch_of(series));
            let finished = all.filter(|&(&id, ledger)| ledger.is_finished() && is_idle(id));
            let mut finished: Vec<_> = finished.map(|(&id, ledger)| (ledger.touched.at, id)).collect();
            // The latest may be of the start that is running.
            finished.sort_unstable();
            finished.pop();
            for some in finished.chunks_exact(STARTS_PER_PACK) {
                self.pack(series, some.iter().map(|&(_, id)| id), now, vault);
            }
        }
    }

    /// Forgets the ledgers that `is_old`, given when each last changed, unless their flows are in use.
    pub fn retire(&mut self, is_old: impl Fn(Stamp) -> bool, is_in_use: impl Fn(FlowId) -> bool, vault: &mut Vault) {
        let old = self.loose.iter().filter(|&(&id, ledger)| is_old(ledger.touched) && !is_in_use(id));
        for id in old.map(|(&id, _)| id).collect::<Vec<_>>() {
            self.remove(id, vault);
        }
        self.series.retain(|_, series| {
            let old = series.packs.partition_point(|shelved| is_old(shelved.pack.packed));
            for shelved in series.packs.drain(..old) {
                series.packed_bytes -= shelved.pack.stored_bytes();
                vault.erase(shelved.slot);
            }
            series.loose > 0 || !series.packs.is_empty()
        });
    }

    fn packed(&self, id: FlowId) -> Option<&Ledger> {
        self.series.get(&series_of(id))?.packs.iter().rev().find_map(|Shelved { pack, opened, .. }| {
            let at = pack.epochs.iter().position(|&epoch| epoch == id.epoch)?;
            let open = || pack.unpack().into_iter().map(|tally| Ledger::new(tally, pack.packed, NoteSlot::default()));
            opened.get_or_init(|| open().collect()).get(at)
        })
    }

    fn pack(&mut self, series: FlowId, ids: impl Iterator<Item = FlowId> + Clone, now: Stamp, vault: &mut Vault) {
        // One that was unpacked only to answer a late copy is in a pack already.
        let is_new = |&id: &FlowId| self.packed(id).is_none_or(|packed| packed.tally != self.loose[&id].tally);
        let (epochs, tallies): (Vec<_>, Vec<_>) =
            ids.clone().filter(is_new).map(|id| (id.epoch, self.loose[&id].tally.clone())).unzip();
        let pack = Pack { series, packed: now, epochs, tallies: tallies.to_bytes().into() };
        if !vault.can_note(pack.to_bytes().len()) {
            return;
        }
        ids.for_each(|id| self.remove(id, vault));
        if !pack.epochs.is_empty() {
            let slot = vault.write(&Note::Pack(pack.clone()));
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
