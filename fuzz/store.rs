//! A store's files, with any bytes written over them. It must open or say why not, and invent no record.

#![no_main]

use embermesh_bundle::fuzzing::Dice;
use embermesh_store::{Disk, LogStore, MIN_CAP_BYTES, SimDisk, Store};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (dice, disk) = (&mut Dice(bytes), SimDisk::new());
    let mut store = LogStore::open(disk.clone(), MIN_CAP_BYTES).unwrap();
    let mut live = Vec::new();
    for _ in 0..dice.below(128) {
        match dice.below(4) {
            0 => commit(&mut store),
            1 if !live.is_empty() => store.remove(live.swap_remove(dice.below(live.len()))),
            _ => live.extend(store.put(&vec![dice.byte(); 1 << dice.below(13)]).ok()),
        }
    }
    drop(store);

    let files = disk.list().unwrap();
    while !dice.0.is_empty() && !files.is_empty() {
        let file = files[dice.below(files.len())];
        let offset = u64::from(u16::from_le_bytes([dice.byte(), dice.byte()])) % (disk.length(file).unwrap() + 1);
        if dice.below(8) == 0 { disk.resize(file, offset) } else { disk.write(file, offset, dice.bytes()) }.unwrap();
    }

    let Ok(mut store) = LogStore::open(disk, MIN_CAP_BYTES) else { return };
    store
        .scan(&mut |_, record| assert!(record.len().is_power_of_two() && record.iter().all(|&byte| byte == record[0])));
    _ = store.put(b"more");
    commit(&mut store);
});

fn commit(store: &mut impl Store) {
    let commit = store.begin_commit();
    store.end_commit(commit.run()).unwrap();
}
