//! An alert passes a backlog in the inbox, and keeps every promise on the way.

mod posts;

use std::collections::BTreeSet;

use embermesh_api::Watch;
use embermesh_bundle::Class::{Alert, Reading};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 150;
const STEPS: usize = 50;

fn with_and_without_a_record() -> [Device; 2] {
    [Some(Record::default()), None].map(Device::new)
}

#[test]
fn the_next_page_begins_with_it_and_it_is_delivered_once_while_the_backlog_waits() {
    for mut device in with_and_without_a_record() {
        let (readings, [alert]) = (device.send(Reading, [DAY_S; 30]), device.send(Alert, [DAY_S]));
        let mut had = device.take(3);
        assert_eq!(had.remove(0), (alert, true));
        device.take(0);
        device.mesh.run_for(5.0);
        assert_eq!(device.mesh.outcomes(alert), [Delivered]);
        device.mesh.act(2, POWER_CUT);
        had.extend(device.work());
        had.sort_unstable();
        assert!(had == readings.map(|id| (id, true)));
    }
}

#[test]
fn the_readings_that_it_passes_have_not_been_served() {
    for mut device in with_and_without_a_record() {
        let (readings, [alert]) = (device.send(Reading, [20.0; 30]), device.send(Alert, [20.0]));
        assert_eq!(device.read(1).items.len(), 1);
        device.mesh.run_for(60.0);
        device.work();
        device.mesh.run_for(120.0);
        assert_eq!(device.mesh.outcomes(alert).last(), Some(&InDoubt));
        assert!(readings.iter().all(|&id| device.mesh.outcomes(id).last() == Some(&Expired)));
    }
}

#[test]
fn an_owner_with_no_record_gets_a_prelude_before_it_so_a_restore_does_not_call_it_expired() {
    let mut device = Device::new(None);
    device.send(Reading, [DAY_S; 30]);
    device.read(3);
    device.mesh.act(2, [Snapshot(0)]);
    let [alert] = device.send(Alert, [20.0]);
    let prelude = device.read_once(3, 1);
    assert!(prelude.items.is_empty());
    device.position = Some(prelude.next);
    assert_eq!(id_of(&device.read_once(3, 1).items[0].0), alert);
    device.mesh.act(2, [Kill, Restore(0), Start]);
    device.mesh.run_for(60.0);
    device.work();
    device.mesh.run_for(120.0);
    assert_eq!(device.mesh.outcomes(alert).last(), Some(&InDoubt));
}

#[test]
fn an_owner_with_no_record_is_served_although_another_comes_before_each_of_its_reads() {
    for wait_s in [0, 1] {
        let mut device = Device::new(None);
        device.send(Reading, [DAY_S; 60]);
        let (mut sent, mut had) = (Vec::new(), Vec::new());
        for _ in 0..8 {
            sent.extend(device.send(Alert, [DAY_S]));
            let page = device.read_once(10, wait_s);
            device.position = Some(page.next);
            had.extend(page.items.iter().map(|(entry, _)| id_of(entry)).filter(|id| id.flow.class == Alert));
        }
        assert!(had.starts_with(&sent[..6]), "{had:?}");
    }
}

#[test]
fn acknowledging_it_by_id_serves_none_of_the_readings_that_it_passed() {
    for mut device in with_and_without_a_record() {
        let (readings, [alert]) = (device.send(Reading, [20.0; 30]), device.send(Alert, [DAY_S]));
        assert_eq!(device.read(1).items.len(), 1);
        device.mesh.call(2, Request::AcknowledgeAhead(Reader::default(), vec![alert]));
        device.take(0);
        device.take(0);
        device.mesh.run_for(60.0);
        device.work();
        device.mesh.run_for(120.0);
        assert_eq!(device.mesh.outcomes(alert), [Delivered]);
        assert!(readings.iter().all(|&id| device.mesh.outcomes(id).last() == Some(&Expired)));
    }
}

#[test]
fn a_former_owner_learns_that_another_has_taken_it() {
    let mut device = Device::new(Some(Record::default()));
    device.send(Reading, [DAY_S; 30]);
    let [alert] = device.send(Alert, [DAY_S]);
    let mut read = |name: &str, from, max_entries| {
        let (reader, wait) = (Reader { name: name.into(), claim: Claim::TakeOver }, Duration::from_secs(1));
        let request = Request::ReadInboxAs(reader, Read { from, max_entries, wait });
        let Reply::Inbox(page) = device.mesh.call(2, request) else { panic!() };
        page
    };
    let mut page = read("another", None, 0);
    while page.items.is_empty() {
        page = read("another", Some(page.next), 1);
    }
    assert_eq!(id_of(&page.items[0].0), alert);
    read("another", Some(page.next), 0);
    assert!(!read("", device.position, 0).continuity.follows_on);
}

#[test]
fn it_passes_in_a_store_that_its_backlog_has_filled() {
    for record in [Some(Record::default()), None] {
        let mut device = Device::among(with_small_stores(&[Role::Post, Role::Sensor], &[2]), record);
        let mut sent = device.mesh.readings(1, 2, 600);
        device.mesh.run_for(60.0);
        assert!(device.mesh.status(2).inbox_unread < 600);
        sent.extend(device.send(Alert, [DAY_S; 3]));
        let mut had = device.take(3);
        assert!(had.iter().map(|(id, _)| id).eq(&sent[600..]), "{had:?}");
        (0..10).for_each(|_| had.extend(device.work()));
        had.sort_unstable();
        sent.sort_unstable();
        assert!(had.into_iter().eq(sent.into_iter().map(|id| (id, true))));
    }
}

#[test]
fn a_watch_for_what_is_urgent_passes_the_backlog_too() {
    let mut device = Device::new(None);
    let watch = |device: &mut Device, from| {
        let watch = Watch { from, max_entries: 5, wait: Duration::ZERO };
        let Reply::InboxView(view) = device.mesh.call(2, Request::WatchUrgent(watch)) else { panic!() };
        (Vec::from_iter(view.items.iter().map(|(seen, _)| id_of(&seen.entry))), Some(view.next))
    };
    let mut from = None;
    for class in [Alert, Class::Task, Alert] {
        device.send(Reading, [DAY_S; 30]);
        let urgent = device.send(class, [DAY_S]);
        device.send(Reading, [DAY_S; 30]);
        let (seen, next) = watch(&mut device, from);
        assert_eq!(seen, urgent);
        device.mesh.act(2, POWER_CUT);
        device.take(0);
        from = next;
    }
}

pub fn id_of(entry: &Entry) -> MessageId {
    match entry {
        Entry::Message(message) => message.id,
        Entry::Skipped(id) => *id,
    }
}

struct Trial {
    device: Device,
    dice: SmallRng,
    sent: Vec<MessageId>,
    may_end: BTreeSet<MessageId>,
    started: BTreeSet<MessageId>,
    finished: BTreeSet<MessageId>,
    was_restored: bool,
    served_ahead: usize,
}

impl Trial {
    fn step(&mut self) {
        let Self { device: Device { mesh, .. }, dice, sent, may_end, .. } = self;
        match dice.random_range(0..14) {
            kind @ 0..5 => {
                let (class, count) = if kind < 2 { (Reading, 6) } else { (Alert, dice.random_range(1..3)) };
                for _ in 0..count {
                    let is_brief = dice.random_range(0..4) == 0;
                    sent.push(mesh.send(1, 2, class, &READING, if is_brief { 10.0 } else { DAY_S }).unwrap());
                    may_end.extend(sent.last().filter(|_| is_brief));
                }
            }
            5 => {
                if let Some(&id) = sent[sent.len().saturating_sub(3)..].choose(dice) {
                    mesh.call(1, Request::Cancel(id));
                    may_end.insert(id);
                }
            }
            6 => mesh.act(2, [Snapshot(0)]),
            7 if dice.random() => {
                mesh.act(2, [Kill, Restore(0), Start]);
                self.was_restored = true;
            }
            7 | 8 => mesh.act(2, POWER_CUT),
            _ => {
                let (most, finishes, starts_one) = (dice.random_range(0..4), dice.random_range(0..3), dice.random());
                self.work(most, finishes, starts_one);
            }
        }
        let pause_s = [0.0, 0.5, 3.0, 12.0][self.dice.random_range(0..4)];
        self.device.mesh.run_for(pause_s);
    }

    /// Reads a page, gets to the end of some of its entries, and may be interrupted in the next.
    fn work(&mut self, most: usize, finishes: usize, starts_one: bool) {
        let page = self.device.read(most);
        assert!(page.items.len() <= most);
        self.served_ahead += usize::from(page.next.alerts.end > 0);
        for (turn, (entry, next)) in page.items.iter().enumerate().take(finishes + usize::from(starts_one)) {
            if let Entry::Message(message) = entry {
                assert!(!self.finished.contains(&message.id), "{} comes again", message.id);
                self.started.insert(message.id);
                self.device.record.iter_mut().for_each(|record| record.note_unsure(message.id, message.len));
                self.finished.extend((turn < finishes).then_some(message.id));
            }
            if turn < finishes {
                self.device.record.iter_mut().for_each(|record| record.note(entry));
                self.device.position = Some(*next);
            }
        }
        if page.items.len() <= finishes {
            self.device.position = Some(page.next);
        }
    }
}

#[test]
fn none_is_repeated_lost_or_falsely_reported_through_power_cuts_and_restores() {
    let (seeds, mut served_ahead) = (std::env::var("RESTORE_SEEDS").map_or(SEEDS, |count| count.parse().unwrap()), 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let (sent, may_end, started, finished) = Default::default();
        let (device, dice) = (Device::new((seed % 2 == 0).then(Record::default)), SmallRng::seed_from_u64(seed));
        let mut trial = Trial { device, dice, sent, may_end, started, finished, was_restored: false, served_ahead };
        trial.device.mesh.act(2, [Snapshot(0)]);
        (0..STEPS).for_each(|_| trial.step());
        (0..200).for_each(|_| trial.work(3, 3, false));
        served_ahead = trial.served_ahead;
        let may_be_in_doubt = trial.was_restored && trial.device.record.is_none();
        for id in &trial.sent {
            let (outcomes, is_finished) = (trial.device.mesh.outcomes(*id), trial.finished.contains(id));
            assert!(is_finished || may_be_in_doubt || trial.may_end.contains(id), "{id} never came: {outcomes:?}");
            assert!(!(trial.started.contains(id) && outcomes.contains(&Expired)), "{id} had been served");
            assert!(is_finished || !outcomes.contains(&Delivered), "{id} was not delivered");
            assert!(!is_finished || trial.was_restored || outcomes.contains(&Delivered), "{id}: {outcomes:?}");
        }
    }
    assert!(served_ahead as u64 > seeds);
}
