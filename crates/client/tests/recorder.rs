//! A record never claims to cover an entry that it may have missed.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use embermesh_api::{Continuity, Delivery, Entry, Page, Position, Record};
use embermesh_bundle::{Class, FlowId, MessageId};
use embermesh_client::Recorder;

fn position(start: u64, index: u64) -> Position {
    format!("{start:012x}.0.{index}").parse().unwrap()
}

fn id(seq: u64) -> MessageId {
    format!("1-2-task-00000000000a-{seq}").parse().unwrap()
}

/// Tasks with these numbers, at the same places in the inbox.
fn page(start: u64, uptime_s: u64, seqs: impl IntoIterator<Item = u64>, end: u64) -> Page<Entry> {
    let task = |seq| {
        Entry::Message(Delivery {
            id: id(seq),
            len: 1,
            body: None,
            hops: 1,
            lifetime: Duration::from_secs(600),
            later_start: None,
            source_date_s: None,
            prior_age: None,
            name: None,
            health: None,
            age: Duration::ZERO,
            may_be_older: false,
        })
    };
    let items = seqs.into_iter().map(|seq| (task(seq), position(start, seq + 1))).collect();
    let continuity = Continuity { follows_on: true, uptime: Duration::from_secs(uptime_s), ..Continuity::default() };
    Page { items, next: position(start, end), continuity }
}

fn take(path: &Path, from: Option<Position>, page: &Page<Entry>) -> Option<Position> {
    let mut recorder = Recorder::open(path).unwrap();
    assert_eq!(recorder.handle_page(from, page), None);
    recorder.save(page.next).unwrap();
    Some(page.next)
}

/// What `recorder` tells a node that has just started on an empty disk.
fn presented(mut recorder: Recorder, from: Option<Position>) -> Record {
    let mut first = page(99, 0, [], 0);
    (first.continuity.wants_record, first.continuity.has_lost_a_disk) = (true, true);
    recorder.handle_page(from, &first).unwrap()
}

fn covers_s(path: &Path, from: Option<Position>) -> Option<u64> {
    presented(Recorder::open(path).unwrap(), from).covers.map(|span| span.as_secs())
}

#[test]
fn a_record_that_began_with_the_first_entry_covers_everything_through_a_crash_between_the_two_saves() {
    let (_folder, path) = scratch();
    let first = take(&path, None, &page(1, 5, 0..2, 2));
    let second = take(&path, first, &page(2, 5, 2..3, 3));
    // An application that stores its position with the effects has only what that position passes.
    for (from, had) in [(first, 2), (second, 3)] {
        let record = presented(Recorder::open(&path).unwrap(), from);
        assert_eq!((record.covers, &record.had[&id(0).flow]), (None, &(0..had).into()));
        assert_eq!(record.last_tasks.into_values().collect::<Vec<_>>(), [id(had - 1)]);
    }
}

#[test]
fn no_flipped_bit_makes_a_record_claim_anything_false() {
    let (_folder, path) = scratch();
    // The second save appends, unless the file must be written afresh.
    for is_rewritten in [false, true] {
        _ = fs::remove_file(&path);
        let first = take(&path, None, &page(1, 5, 0..7, 7));
        if is_rewritten {
            take(&path, first, &page(1, 6, 7..8, 8));
        }
        let from = take(&path, first, &page(1, 6, 7..9, 9));
        let sound = fs::read(&path).unwrap();
        for bit in 0..8 * sound.len() {
            let mut damaged = sound.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(&path, damaged).unwrap();
            let record = presented(Recorder::open(&path).unwrap(), from);
            let claimed: Vec<_> =
                record.had.iter().flat_map(|(&flow, had)| had.iter().map(move |run| (flow, run))).collect();
            assert!(claimed.iter().all(|(flow, run)| *flow == id(0).flow && run.end <= 9), "bit {bit}");
            assert!(record.covers == Some(Duration::ZERO) || record.had[&id(0).flow] == (0..9).into(), "bit {bit}");
        }
    }
}

#[test]
fn the_record_of_an_earlier_release_is_believed() {
    let (folder, _) = scratch();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/0.3.0.tar.gz");
    assert!(Command::new("tar").args(["-xzf", archive]).current_dir(&folder).status().unwrap().success());
    let from = fs::read_to_string(folder.path().join("positions/1.inbox")).unwrap().trim().parse().ok();
    let record = presented(Recorder::open(folder.path().join("positions/1.inbox.record")).unwrap(), from);
    assert_eq!((record.covers, record.had.values().map(|had| had.count()).sum()), (None, 2));
}

#[test]
fn a_file_claims_no_later_id() {
    let (_folder, path) = scratch();
    let (mut files, flow) = (page(1, 5, 0..2, 2), FlowId { class: Class::Bulk, ..id(0).flow });
    for (entry, _) in &mut files.items {
        let Entry::Message(file) = entry else { panic!() };
        (file.id.flow, file.len) = (flow, 100_000);
    }
    let from = take(&path, None, &files);
    let record = presented(Recorder::open(&path).unwrap(), from);
    assert_eq!((record.covers, &record.had[&flow]), (None, &(0..2).into()));
}

#[test]
fn the_files_that_a_record_of_0_5_0_may_claim_falsely_are_neither_had_nor_covered() {
    let (_folder, path) = scratch();
    fs::copy(concat!(env!("CARGO_MANIFEST_DIR"), "/../../fixtures/0.5.0-group-file.record"), &path).unwrap();
    let mut from = Recorder::open(&path).unwrap().position();
    for covers_s in [0, 7] {
        let record = presented(Recorder::open(&path).unwrap(), from);
        assert_eq!(record.had[&FlowId { class: Class::Bulk, ..id(0).flow }], (0..1).into());
        assert_eq!(record.covers, Some(Duration::from_secs(covers_s)));
        from = take(&path, from, &page(2, 7, 1..2, 2));
    }
}

#[test]
fn only_entries_up_to_the_saved_position_count() {
    let (_folder, path) = scratch();
    let mut recorder = Recorder::open(&path).unwrap();
    recorder.handle_page(None, &page(1, 5, 0..4, 4));
    recorder.save(position(1, 2)).unwrap();
    assert_eq!(presented(Recorder::open(&path).unwrap(), Some(position(1, 2))).had[&id(0).flow], (0..2).into());
}

#[test]
fn a_record_that_begins_beside_an_older_position_covers_the_running_time_that_it_has_seen() {
    let (_folder, path) = scratch();
    let from = take(&path, Some(position(1, 7)), &page(1, 1000, 7..8, 8));
    let from = take(&path, from, &page(1, 1030, 8..9, 9));
    let from = take(&path, from, &page(2, 12, [], 9));
    assert_eq!(covers_s(&path, from), Some(42));
}

#[test]
fn a_record_that_may_have_missed_an_entry_begins_again() {
    let (_folder, path) = scratch();
    let from = take(&path, None, &page(1, 5, 0..2, 2));
    let from = take(&path, from, &page(1, 6, 2..3, 3));
    let sound = fs::read(&path).unwrap();
    assert_eq!(covers_s(&path, from), None);

    // The position moved on without it.
    assert_eq!(covers_s(&path, Some(position(1, 9))), Some(0));
    // An application may have taken over from a stand-in, on the disk that is lost.
    assert_eq!(presented(Recorder::open(&path).unwrap().standing_in(), from).covers, Some(Duration::ZERO));
    // Another reader acknowledged something.
    let mut after_another = page(1, 7, 5..6, 6);
    after_another.continuity.follows_on = false;
    assert_eq!(covers_s(&path, take(&path, from, &after_another)), Some(0));
    for damaged in [&sound[..sound.len() - 9], &[b"\xff", &sound[..]].concat(), b""] {
        fs::write(&path, damaged).unwrap();
        assert_eq!(covers_s(&path, from), Some(0));
    }
}

#[test]
fn a_record_stays_small_and_covers_only_what_it_still_has() {
    let (_folder, path) = scratch();
    let (mut recorder, mut from) = (Recorder::open(&path).unwrap(), None);
    // Each second brings a page of 1,000 ids of which no two join.
    for second in 0..200 {
        let page = page(1, second, (2000 * second..2000 * (second + 1)).step_by(2), 2000 * (second + 1));
        recorder.handle_page(from, &page);
        recorder.save(page.next).unwrap();
        from = Some(page.next);
        assert!(fs::metadata(&path).unwrap().len() < 2 << 20);
    }
    let record = presented(Recorder::open(&path).unwrap(), from);
    let (covers_s, had) = (record.covers.unwrap().as_secs(), &record.had[&id(0).flow]);
    assert!(covers_s >= 16 && had.count() < 50_000, "{covers_s} {}", had.count());
    assert!((2000 * (200 - covers_s)..400_000).step_by(2).all(|seq| had.contains(seq)));
}

fn scratch() -> (tempfile::TempDir, std::path::PathBuf) {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("record");
    (folder, path)
}
