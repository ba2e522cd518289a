//! A search over what an application may do with its tasks, between restarts and restores of its device.
//!
//! The applications of `sim` act on every page at once, so they never have a task in hand that they have not started.

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 300;
const STEPS: usize = 60;

struct Trial {
    device: Device,
    dice: SmallRng,
    sent: Vec<MessageId>,
    /// Those that were cancelled or have a short lifetime.
    may_end: BTreeSet<MessageId>,
    started: BTreeSet<MessageId>,
    finished: Vec<MessageId>,
}

impl Trial {
    fn step(&mut self) {
        let Self { device: Device { mesh, .. }, dice, sent, may_end, .. } = self;
        match dice.random_range(0..12) {
            0..3 => {
                let is_brief = dice.random_range(0..4) == 0;
                sent.push(mesh.task(1, 2, if is_brief { 10.0 } else { DAY_S }));
                may_end.extend(sent.last().filter(|_| is_brief));
            }
            3 => {
                if let Some(&task) = sent.iter().rev().take(3).choose(dice) {
                    mesh.call(1, Request::Cancel(task));
                    may_end.insert(task);
                }
            }
            4 => mesh.act(2, [Snapshot(0)]),
            5 => mesh.act(2, [Kill, Restore(0), Start]),
            6 => mesh.act(if dice.random() { 1 } else { 2 }, POWER_CUT),
            _ => {
                let (most, finishes, starts_one) = (dice.random_range(0..5), dice.random_range(0..3), dice.random());
                self.work(most, finishes, starts_one)
            }
        }
        let pause_s = [0.01, 0.5, 3.0, 12.0][self.dice.random_range(0..4)];
        self.device.mesh.run_for(pause_s);
    }

    /// Reads a page, gets to the end of some of its entries, and may be interrupted in the next.
    fn work(&mut self, most: usize, finishes: usize, starts_one: bool) {
        let page = self.device.read(most);
        let record = self.device.record.as_mut().unwrap();
        for (turn, (entry, next)) in page.items.iter().enumerate().take(finishes + usize::from(starts_one)) {
            if let Entry::Message(task) = entry {
                let is_passed = |id| self.sent.iter().skip_while(|&&it| it != task.id).any(|it| it == id);
                assert!(!self.finished.iter().any(is_passed), "{} runs again or out of turn", task.id);
                self.started.insert(task.id);
                record.note_unsure(task.id, task.len);
                self.finished.extend((turn < finishes).then_some(task.id));
            }
            if turn < finishes {
                record.note(entry);
                self.device.position = Some(*next);
            }
        }
        if page.items.len() <= finishes {
            self.device.position = Some(page.next);
        }
    }
}

#[test]
fn no_live_task_is_lost_and_no_started_one_expires_whatever_is_in_hand_at_a_restore() {
    let seeds = std::env::var("RESTORE_SEEDS").map_or(SEEDS, |count| count.parse().unwrap());
    for seed in 0..seeds {
        println!("seed {seed}");
        let (sent, may_end, started, finished) = Default::default();
        let (device, dice) = (Device::new(Some(Record::default())), SmallRng::seed_from_u64(seed));
        let mut trial = Trial { device, dice, sent, may_end, started, finished };
        trial.device.mesh.act(2, [Snapshot(0)]);
        (0..STEPS).for_each(|_| trial.step());
        (0..200).for_each(|_| trial.work(10, 10, false));
        for task in &trial.sent {
            let outcomes = trial.device.mesh.outcomes(*task);
            assert!(trial.finished.contains(task) || trial.may_end.contains(task), "{task} never ran: {outcomes:?}");
            assert!(!(trial.started.contains(task) && outcomes.contains(&Expired)), "{task} had started");
            assert!(trial.finished.contains(task) || !outcomes.contains(&Delivered), "{task} was not delivered");
            assert!(!outcomes.is_empty(), "{task} has no report");
        }
    }
}
