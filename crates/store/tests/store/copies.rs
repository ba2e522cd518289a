//! Random histories of notes and messages, with power cuts that bring back an older `synced`, and one bad page anywhere.

use std::collections::BTreeMap;

use embermesh_store::{Disk, LogStore, RecordId, SimDisk, Store, Synced};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{commit, contents, open, record};

const PAGE: usize = 4096;
pub const OUTLINE: usize = 20;
const SHORTEST_MESSAGE: usize = 200;

/// What a node keeps of one thing.
#[derive(Clone, Copy, Debug)]
enum Item {
    /// Put twice.
    Note(usize),
    /// With an outline.
    Own(usize),
    Relayed(usize),
}

impl Item {
    fn lengths(self) -> Vec<usize> {
        match self {
            Self::Note(length) => vec![length; 2],
            Self::Own(length) => vec![length, OUTLINE],
            Self::Relayed(length) => vec![length],
        }
    }
}

type Items = BTreeMap<u64, Item>;

fn records_of(items: &Items) -> Vec<Vec<u8>> {
    let all = items.iter().flat_map(|(&serial, item)| item.lengths().into_iter().map(move |len| record(serial, len)));
    let mut records: Vec<_> = all.collect();
    records.sort();
    records
}

/// Tells a store that has opened which message each outline describes: the longest record that begins with it.
pub fn pair_outlines(store: &mut LogStore, ids: &BTreeMap<Vec<u8>, Vec<RecordId>>) {
    for (outline, id) in ids.iter().filter(|(record, _)| record.len() == OUTLINE) {
        let longest = ids.range(outline.clone()..).take_while(|(record, _)| record.starts_with(outline)).last();
        if let Some((_, message)) = longest.filter(|(record, _)| record.len() >= SHORTEST_MESSAGE) {
            store.keep_apart(message[0], id[0]);
        }
    }
}

struct History {
    seed: u64,
    random: ChaCha8Rng,
    disk: SimDisk,
    cap_bytes: u64,
    longest_message: usize,
    store: LogStore,
    items: Items,
    ids: BTreeMap<Vec<u8>, Vec<RecordId>>,
    serial: u64,
    /// Every `synced` that a power cut may bring back.
    notes: Vec<(Synced, Vec<u8>)>,
    note_syncs: u64,
}

impl History {
    fn new(seed: u64) -> Self {
        Self::on(SimDisk::new(), seed)
    }

    fn with_real_files(seed: u64) -> Self {
        let disk = SimDisk::new();
        disk.use_real_files();
        Self::on(disk, seed)
    }

    fn on(disk: SimDisk, seed: u64) -> Self {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        disk.use_real_pages();
        let cap_bytes = *[1_000_000, 4_000_000].choose(&mut random).unwrap();
        let longest_message = *[400, 3000, 16_000].choose(&mut random).unwrap();
        let (store, notes) = (open(&disk, cap_bytes), vec![Default::default()]);
        let (items, ids) = Default::default();
        Self { seed, random, disk, cap_bytes, longest_message, store, items, ids, serial: 0, notes, note_syncs: 0 }
    }

    fn change(&mut self) {
        let most = if self.random.random_ratio(1, 12) { 30 } else { 2 };
        for _ in 0..self.random.random_range(0..=most) {
            let (note, message) = (
                self.random.random_range(30..SHORTEST_MESSAGE),
                self.random.random_range(SHORTEST_MESSAGE..self.longest_message),
            );
            let item =
                *[Item::Note(note), Item::Own(message), Item::Relayed(message)].choose(&mut self.random).unwrap();
            if self.store.free_bytes() > 2 * message as u64 + 100 {
                self.put(item);
            }
        }
        for _ in 0..self.random.random_range(0..most) {
            let newest = if self.random.random() { 3 } else { usize::MAX };
            let Some(&serial) = self.items.keys().rev().take(newest).choose(&mut self.random) else { return };
            for length in self.items.remove(&serial).unwrap().lengths() {
                self.ids.remove(&record(serial, length)).into_iter().flatten().for_each(|id| self.store.remove(id));
            }
        }
    }

    fn put(&mut self, item: Item) {
        self.serial += 1;
        self.items.insert(self.serial, item);
        let mut previous = None;
        for record in item.lengths().into_iter().map(|length| record(self.serial, length)) {
            let id = self.store.put(&record).unwrap();
            if let Some(message) = previous.replace(id).filter(|_| record.len() == OUTLINE) {
                self.store.keep_apart(message, id);
            }
            self.ids.entry(record).or_default().push(id);
        }
    }

    fn step(&mut self) {
        let before = self.items.clone();
        self.change();
        match self.random.random_range(0..20) {
            0 => {
                self.disk.power_loss_during(self.store.begin_commit(), self.random.random());
                self.forget_replaced_notes();
                let (synced, echo) = self.notes.choose(&mut self.random).unwrap().clone();
                self.disk.note_synced(synced, &echo);
                self.notes = vec![(synced, echo)];
                self.start(before);
            }
            1 => {
                commit(&mut self.store);
                self.forget_replaced_notes();
                self.start(self.items.clone());
            }
            _ => {}
        }
        commit(&mut self.store);
        self.notes.push((self.disk.synced(), self.disk.echo()));
        self.forget_replaced_notes();
    }

    /// Once a note is synced, no earlier one can come back.
    fn forget_replaced_notes(&mut self) {
        if std::mem::replace(&mut self.note_syncs, self.disk.stats().note_syncs) < self.note_syncs {
            self.notes = vec![(self.disk.synced(), self.disk.echo())];
        }
    }

    /// Opens the store as a node does. It must hold the items, or those from `before` the last commit.
    fn start(&mut self, before: Items) {
        self.store = open(&self.disk, self.cap_bytes);
        self.ids.clear();
        self.store.scan(&mut |id, record| self.ids.entry(record.to_vec()).or_default().push(id));
        pair_outlines(&mut self.store, &self.ids);
        let found = contents(&mut self.store);
        if found != records_of(&self.items) {
            self.items = before;
        }
        assert!(found == records_of(&self.items), "seed {} found a state that was never committed", self.seed);
    }

    /// Whether `found` has no record of some item that is `wanted`.
    fn lacks_any(&self, found: &[Vec<u8>], wanted: impl Fn(u64, Item) -> bool) -> bool {
        let has = |serial, length| found.binary_search(&record(serial, length)).is_ok();
        let mut items = self.items.iter().filter(|&(&serial, &item)| wanted(serial, item));
        items.any(|(&serial, item)| !item.lengths().into_iter().any(|length| has(serial, length)))
    }
}

/// Spoils a page after each step, mostly near the end, for as long as the store has the room to keep copies a page apart.
/// In further histories of the larger store it spoils two in a row.
fn assert_after_bad_pages(seeds: u64, promise: &str, holds: impl Fn(&History, &[Vec<u8>]) -> bool) {
    let larger = (0..seeds.min(100)).map(History::with_real_files).filter(|one| one.cap_bytes > 1_000_000);
    for (mut history, pages) in (0..seeds).map(|seed| (History::new(seed), 1)).chain(larger.map(|one| (one, 2))) {
        for step in 0..100 {
            history.step();
            if history.store.used_bytes() > history.cap_bytes / 3 {
                break;
            }
            let end = history.disk.data_bytes().max(1);
            for reach in [PAGE as u64, 2 * PAGE as u64, 4 * PAGE as u64, end] {
                let (damaged, seed) = (history.disk.snapshot(), history.seed);
                let position = history.random.random_range(end.saturating_sub(reach)..end);
                damaged.scramble_at(position, pages * PAGE);
                let found = contents(&mut open(&damaged, history.cap_bytes));
                assert!(holds(&history, &found), "{promise}: seed {seed}, step {step}, byte {position} of {end}");
            }
        }
    }
}

#[test]
fn power_cuts_that_bring_back_an_older_note_change_no_record_on_a_full_disk_or_under_a_lowered_cap() {
    for mut history in (0..20).map(History::new) {
        for step in 0..600 {
            if step % 100 == 50 {
                let limit = history.disk.size_bytes() + history.random.random_range(0..200_000);
                history.disk.set_size_limit(history.random.random_ratio(1, 3).then_some(limit));
            }
            if step == 400 {
                assert!(history.disk.stats().peak_size_bytes + PAGE as u64 <= history.cap_bytes);
                history.cap_bytes /= 4;
            }
            history.step();
        }
    }
}

#[test]
fn a_backup_whose_note_is_newer_than_its_log_keeps_what_both_had() {
    for mut history in (0..10).map(History::new) {
        for steps in (1..6).cycle().take(50) {
            let (backup, last) = (history.disk.snapshot(), history.serial);
            (0..steps).for_each(|_| history.step());
            backup.note_synced(history.disk.synced(), &history.disk.echo());
            let found = contents(&mut open(&backup, history.cap_bytes));
            assert!(!history.lacks_any(&found, |serial, _| serial <= last), "seed {}", history.seed);
        }
    }
}

#[test]
fn one_bad_page_loses_no_note_after_any_history() {
    assert_after_bad_pages(30, "a note is lost", |history, found| {
        !history.lacks_any(found, |_, item| matches!(item, Item::Note(_)))
    });
}

#[test]
fn compaction_never_brings_a_message_near_its_outline() {
    assert_after_bad_pages(30, "a message is lost with its outline", |history, found| {
        !history.lacks_any(found, |_, item| matches!(item, Item::Own(_)))
    });
}

#[test]
fn one_bad_page_never_takes_both_copies_of_a_tombstone() {
    assert_after_bad_pages(300, "a record has come back", |history, found| {
        let mut live = records_of(&history.items).into_iter();
        found.iter().all(|record| live.any(|one| one == *record))
    });
}

#[test]
fn a_power_cut_and_a_bad_page_together_hide_no_commit() {
    for mut history in (0..100).map(History::new) {
        for step in 0..100 {
            history.step();
            if history.store.used_bytes() > history.cap_bytes / 3 {
                break;
            }
            let (damaged, seed, end) = (history.disk.snapshot(), history.seed, history.disk.data_bytes().max(1));
            damaged.power_loss(history.random.random());
            damaged.note_synced(history.notes[0].0, &history.notes[0].1);
            let position = history.random.random_range(end.saturating_sub(2 * PAGE as u64)..end);
            damaged.scramble_at(position, PAGE);
            let found = contents(&mut open(&damaged, history.cap_bytes));
            let is_wanted = |_, item| !matches!(item, Item::Relayed(_));
            assert!(!history.lacks_any(&found, is_wanted), "seed {seed}, step {step}, byte {position} of {end}");
        }
    }
}

#[test]
fn a_power_cut_between_commits_loses_nothing() {
    for mut history in (0..30).map(History::new) {
        for step in 0..100 {
            history.step();
            let cut = history.disk.snapshot();
            cut.power_loss(history.random.random());
            cut.note_synced(history.notes[0].0, &history.notes[0].1);
            let mut store = open(&cut, history.cap_bytes);
            let is_whole = contents(&mut store) == records_of(&history.items) && store.damaged_records() == 0;
            assert!(is_whole, "seed {}, step {step}", history.seed);
        }
    }
}
