//! Keeps the post's tables through a restart, in a store of their own, and writes only the rows that changed.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::mem;
use std::ops::Deref;
use std::path::Path;

use anyhow::{Context, Result};
use embermesh_store::{FolderDisk, LogStore, MAX_RECORD_BYTES, PeekDisk, RecordId, Store};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Over twice what the tables hold when each is at its bound.
const CAP_BYTES: u64 = 1 << 30;
/// What a part's record needs besides the row's name and its share of the value.
const PART_LABEL_BYTES: usize = 64;

/// A row's table and key, with its value unless it was removed. Keys and values are JSON, which has no raw newline or tab.
#[derive(Clone)]
pub struct Row {
    pub name: String,
    pub value: Option<String>,
}

/// A map that notes which rows have changed.
pub struct Table<K, V> {
    name: &'static str,
    rows: BTreeMap<K, V>,
    changed: BTreeSet<K>,
}

impl<K, V> Deref for Table<K, V> {
    type Target = BTreeMap<K, V>;

    fn deref(&self) -> &Self::Target {
        &self.rows
    }
}

impl<K: Ord + Clone + Serialize + DeserializeOwned, V: Serialize + DeserializeOwned> Table<K, V> {
    pub fn load(name: &'static str, saved: &[Row]) -> Result<Self> {
        let own = saved.iter().filter_map(|row| row.name.strip_prefix(name)?.strip_prefix(' ').zip(row.value.as_ref()));
        let rows = own.map(|(key, value)| Ok((serde_json::from_str(key)?, serde_json::from_str(value)?)));
        let rows = rows.collect::<Result<_>>().with_context(|| format!("cannot read the saved {name}"))?;
        Ok(Self { name, rows, changed: BTreeSet::new() })
    }

    pub fn insert(&mut self, key: K, value: V) {
        self.changed.insert(key.clone());
        self.rows.insert(key, value);
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        self.rows.remove(key).inspect(|_| _ = self.changed.insert(key.clone()))
    }

    pub fn edit(&mut self, key: &K) -> Option<&mut V> {
        self.rows.get_mut(key).inspect(|_| _ = self.changed.insert(key.clone()))
    }

    /// The change is saved only with a later one.
    pub fn edit_unsaved(&mut self, key: &K) -> Option<&mut V> {
        self.rows.get_mut(key)
    }

    pub fn edit_unsaved_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.rows.entry(key).or_default()
    }

    pub fn edit_or_default(&mut self, key: K) -> &mut V
    where
        V: Default,
    {
        self.changed.insert(key.clone());
        self.rows.entry(key).or_default()
    }

    /// The keys of the rows that have changed since the last save.
    pub fn changed(&self) -> Vec<K> {
        self.changed.iter().cloned().collect()
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        let row = |key: &K| Row { name: format!("{} {}", self.name, json(key)), value: self.rows.get(key).map(json) };
        let changed = mem::take(&mut self.changed);
        match which {
            Which::Changed => out.extend(changed.iter().map(row)),
            Which::All => out.extend(self.rows.keys().map(row)),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Which {
    Changed,
    All,
}

pub(crate) fn json(value: &impl Serialize) -> String {
    serde_json::to_string(value).expect("rows have only keys that JSON can write")
}

/// Every call blocks.
pub struct Shelf {
    store: Box<dyn Store>,
    records: HashMap<String, RecordId>,
    /// The rows that are too long for one record. Each part is labelled with the name, its number and their count.
    long_rows: HashMap<String, Vec<RecordId>>,
}

/// The parts that have been found of a long row, by their count and their number.
type Parts = BTreeMap<(usize, usize), (RecordId, String)>;

fn name_and_place(label: &str) -> Option<(&str, (usize, usize))> {
    let (name, place) = label.split_once('\t')?;
    let (number, count) = place.split_once('/')?;
    Some((name, (count.parse().ok()?, number.parse().ok()?)))
}

fn parts_of(mut value: &str, most_bytes: usize) -> Vec<&str> {
    let next = || {
        let (part, rest) = value.split_at(value.floor_char_boundary(most_bytes));
        value = rest;
        Some(part).filter(|part| !part.is_empty())
    };
    std::iter::from_fn(next).collect()
}

impl Shelf {
    pub fn open(folder: &Path) -> Result<(Self, Vec<Row>)> {
        let disk = FolderDisk::open(folder)?;
        // The history lies in this folder too, and may be written before any row is.
        disk.bolt();
        let mut store = Box::new(LogStore::open(disk, CAP_BYTES)?);
        let (mut records, mut rows, mut outdated) = (HashMap::new(), Vec::new(), Vec::new());
        let (mut found, mut long_rows) = (HashMap::<String, Parts>::new(), HashMap::new());
        store.scan(&mut |id, record| {
            let record = String::from_utf8_lossy(record);
            let Some((label, value)) = record.split_once('\n') else { return };
            if let Some((name, place)) = name_and_place(label) {
                let former = found.entry(name.to_owned()).or_default().insert(place, (id, value.to_owned()));
                outdated.extend(former.map(|(id, _)| id));
            } else {
                outdated.extend(records.insert(label.to_owned(), id));
                rows.push(Row { name: label.to_owned(), value: Some(value.to_owned()) });
            }
        });
        for (name, parts) in found {
            // Damage to a part costs its row, as damage to a short row does.
            let is_whole = parts.keys().all(|&(count, _)| count == parts.len());
            let (ids, value): (Vec<_>, String) = parts.into_values().unzip();
            if is_whole && !records.contains_key(&name) {
                rows.push(Row { name: name.clone(), value: Some(value) });
                long_rows.insert(name, ids);
            } else {
                outdated.extend(ids);
            }
        }
        // A backup that was unpacked over the folder brings these back, and each would outlast its row's removal.
        outdated.into_iter().for_each(|id| store.remove(id));
        Ok((Self { store, records, long_rows }, rows))
    }

    /// Takes no lock and changes nothing.
    pub fn check(folder: &Path) -> Result<()> {
        if folder.exists() {
            LogStore::open(PeekDisk::open(folder)?, CAP_BYTES)?;
        }
        Ok(())
    }

    /// Whether rows may be missing.
    pub fn has_met_damage(&self) -> bool {
        self.store.damaged_records() > 0
    }

    /// Takes effect with the next write.
    pub fn clear(&mut self) {
        self.records.drain().for_each(|(_, id)| self.store.remove(id));
        self.long_rows.drain().flat_map(|(_, ids)| ids).for_each(|id| self.store.remove(id));
    }

    /// Syncs all of the rows or none. A shelf that failed is gone, since only opening it again tells what it holds.
    pub fn write(mut self, rows: Vec<Row>) -> Result<Self> {
        for Row { name, value } in rows {
            let old = self.long_rows.remove(&name).into_iter().flatten().chain(self.records.remove(&name));
            old.for_each(|id| self.store.remove(id));
            let Some(value) = value else { continue };
            let parts = parts_of(&value, MAX_RECORD_BYTES.saturating_sub(name.len() + PART_LABEL_BYTES));
            if parts.len() > 1 {
                let put =
                    |(number, part)| self.store.put(format!("{name}\t{number}/{}\n{part}", parts.len()).as_bytes());
                let ids = parts.iter().enumerate().map(put).collect::<Result<_, _>>()?;
                self.long_rows.insert(name, ids);
            } else {
                let id = self.store.put(format!("{name}\n{value}").as_bytes())?;
                self.records.insert(name, id);
            }
        }
        let done = self.store.begin_commit().run();
        self.store.end_commit(done)?;
        Ok(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_an_unpacked_backup_has_doubled_stays_removed() {
        let folder = tempfile::tempdir().unwrap();
        let (mut shelf, _) = Shelf::open(folder.path()).unwrap();
        shelf.store.put(b"north\nold").unwrap();
        drop(shelf.write(vec![Row { name: "north".into(), value: Some("new".into()) }]).unwrap());
        let (shelf, _) = Shelf::open(folder.path()).unwrap();
        drop(shelf.write(vec![Row { name: "north".into(), value: None }]).unwrap());
        assert!(Shelf::open(folder.path()).unwrap().1.is_empty());
    }

    #[test]
    fn a_row_of_any_length_comes_back_whole_or_not_at_all() {
        let folder = tempfile::tempdir().unwrap();
        let reopen = || Shelf::open(folder.path()).unwrap();
        let write = |value| reopen().0.write(vec![Row { name: "order".into(), value }]).unwrap();
        for length in [900_000, 400_000, 3, 349_520, 400_000] {
            drop(write(Some("火".repeat(length))));
            assert!(reopen().1.into_iter().map(|row| row.value).eq([Some("火".repeat(length))]), "{length}");
        }
        drop(write(None));
        assert!(reopen().1.is_empty());

        let mut shelf = write(Some("火".repeat(900_000)));
        shelf.store.remove(shelf.long_rows["order"][1]);
        drop(shelf.write(Vec::new()).unwrap());
        assert!(reopen().1.is_empty());
    }

    #[test]
    fn a_table_comes_back_with_its_edits_and_removals() {
        let folder = tempfile::tempdir().unwrap();
        let (mut shelf, saved) = Shelf::open(folder.path()).unwrap();
        let mut table: Table<String, String> = Table::load("notes", &saved).unwrap();
        let edits: [fn(&mut Table<String, String>); 3] = [
            |table| ["a\nb", "gone"].into_iter().for_each(|key| table.insert(key.into(), "line\n".into())),
            |table| table.edit(&"a\nb".into()).unwrap().push_str("more"),
            |table| drop(table.remove(&"gone".into())),
        ];
        for edit in edits {
            let mut rows = Vec::new();
            edit(&mut table);
            table.take_rows(Which::Changed, &mut rows);
            shelf = shelf.write(rows).unwrap();
        }
        drop(shelf);

        let (_, saved) = Shelf::open(folder.path()).unwrap();
        assert_eq!(
            *Table::<String, String>::load("notes", &saved).unwrap(),
            [("a\nb".into(), "line\nmore".into())].into()
        );
        assert!(Table::<u32, u32>::load("note", &saved).unwrap().is_empty());
    }
}
