use embermesh_bundle::{Instant, Reader, wire_struct};
use embermesh_store::{Full, LogStore, MAX_RECORD_BYTES, SimDisk, Store};

use crate::{Checksum, NoRoom, Note, NoteKinds, NoteSlot, Permit, Vault, fingerprint, note_kinds};

const CAP_BYTES: u64 = 128_000;

#[derive(Debug, PartialEq)]
struct Plain(Vec<u8>);
wire_struct!(Plain { 0 });

impl Note for Plain {
    const TAG: u8 = 200;
}

#[derive(Debug, PartialEq)]
struct Vital(u64);
wire_struct!(Vital { 0 });

impl Note for Vital {
    const TAG: u8 = 201;
    const IS_VITAL: bool = true;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.0)
    }
}

fn vault_on(disk: &SimDisk) -> Vault {
    Vault::new(Box::new(LogStore::open(disk.clone(), CAP_BYTES).unwrap()), 0)
}

fn commit(vault: &mut Vault) {
    let ticket = vault.sync();
    assert!(!vault.is_synced(ticket));
    let done = vault.poll_commit(Instant::ZERO).unwrap().run();
    vault.handle_committed(done).unwrap();
    assert!(vault.is_synced(ticket));
}

/// Writes small notes for as long as `ask` gives permits.
fn fill(vault: &mut Vault, ask: fn(&Vault, usize) -> Result<Permit, NoRoom>) -> Vec<NoteSlot> {
    let mut slots = Vec::new();
    while let Ok(permit) = ask(vault, 32) {
        slots.push(vault.write_note(&permit, &Plain(vec![0; 30])));
    }
    slots
}

#[test]
fn each_kind_of_permit_leaves_room_for_the_more_urgent_ones() {
    let mut vault = vault_on(&SimDisk::default());
    for ask in [Vault::permit_to_note, Vault::permit_to_settle, Vault::permit_to_free] {
        assert!(!fill(&mut vault, ask).is_empty());
        assert_eq!(ask(&vault, 32).unwrap_err(), NoRoom(Full::Cap));
    }
    commit(&mut vault);
    assert!(vault.store().used_bytes() <= CAP_BYTES);
}

#[test]
fn no_permit_is_given_for_more_than_one_record_can_hold() {
    let vault = Vault::new(Box::new(LogStore::open(SimDisk::default(), 1 << 30).unwrap()), 0);
    assert!(vault.permit_to_free(MAX_RECORD_BYTES).is_ok());
    assert!(vault.permit_to_free(MAX_RECORD_BYTES + 1).is_err());
}

#[test]
fn each_note_is_on_disk_twice_and_the_checksum_covers_only_the_vital_ones() {
    let disk = SimDisk::default();
    let mut vault = vault_on(&disk);
    let permit = vault.permit_to_note(0).unwrap();
    let mut slot = vault.write_note(&permit, &Vital(1));
    vault.write_note(&permit, &Plain(vec![7]));
    commit(&mut vault);
    vault.rewrite_note(&vault.permit_to_note(0).unwrap(), &mut slot, &Vital(2));
    commit(&mut vault);
    assert_eq!(Vital::from_record(vault.read(&slot).unwrap()), Ok(Vital(2)));
    drop(vault);

    let mut records = Vec::new();
    LogStore::open(disk, CAP_BYTES).unwrap().scan(&mut |_, record| records.push(record.to_vec()));
    records.sort();
    let vital = Vital(2).to_record();
    let expected = [Checksum(fingerprint(&vital)).to_record(), Plain(vec![7]).to_record(), vital];
    assert_eq!(records, expected.map(|record| [record.clone(), record]).concat());
}

#[test]
fn nested_kinds_are_found_by_their_tags() {
    note_kinds! { enum Inner { Vital(Vital) } }
    note_kinds! { enum Outer { Plain(Plain), Inner(Inner) } }
    assert_eq!(Outer::tags(), [Plain::TAG, Vital::TAG]);
    let found = Outer::decode_tagged(Vital::TAG, &mut Reader::new(&[5])).unwrap().unwrap();
    assert_eq!((found.latest_ms(), found.is_vital()), (Some(5), true));
    assert_eq!(found.encoded().record(), [Vital::TAG, 5]);
    assert!(Outer::decode_tagged(Vital::TAG, &mut Reader::new(&[])).unwrap().is_err());
    assert!(Outer::decode_tagged(9, &mut Reader::new(&[5])).is_none());
    assert!(Vital::from_record(&[Plain::TAG, 0]).is_err());
}
