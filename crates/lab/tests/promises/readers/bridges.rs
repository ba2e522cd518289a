//! A search over the steps that the bridges share, in which the bridge or its node can fail at any of them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::io;
use std::sync::{Arc, Mutex};

use embermesh_api::{Delivery, Record};
use embermesh_client::{Error, Lookout, Owner, RecordFile, Recorder, Settled};
use embermesh_lab::faults::Action::{Kill, Restore, Snapshot, Start, StopApplication};
use futures_util::FutureExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::*;

const SEEDS: u64 = 120;
const STEPS: usize = 50;

#[derive(Clone, Default)]
struct Disk(Arc<Mutex<Vec<u8>>>);

impl RecordFile for Disk {
    fn append(&mut self, bytes: &[u8]) -> io::Result<bool> {
        self.0.lock().unwrap().extend(bytes);
        Ok(true)
    }

    fn replace(&mut self, bytes: &[u8]) -> io::Result<()> {
        *self.0.lock().unwrap() = bytes.into();
        Ok(())
    }
}

impl Disk {
    fn open(&self) -> Recorder {
        Recorder::resume(Box::new(self.clone()), &self.0.lock().unwrap())
    }
}

/// The application of post 1.
struct Bridge {
    mesh: RefCell<Harness>,
    dice: RefCell<SmallRng>,
    is_calm: Cell<bool>,
    /// It does nothing more until it has been started again.
    has_crashed: Cell<bool>,
    position: Cell<Option<Position>>,
    disk: Disk,
    recorder: RefCell<Recorder>,
    /// Its consumer takes none of this class for now.
    refused: Option<Class>,
    passed_on: BTreeSet<MessageId>,
    /// Those of which it has stored a position, or has told the node.
    settled: BTreeSet<MessageId>,
}

impl Bridge {
    fn happens(&self, one_in: u32) -> bool {
        !self.is_calm.get() && self.dice.borrow_mut().random_ratio(1, one_in)
    }

    fn may_crash(&self) -> Result<(), Error> {
        self.has_crashed.set(self.has_crashed.get() || self.happens(80));
        if self.has_crashed.get() { Err(Error::BadReply("the bridge has crashed".into())) } else { Ok(()) }
    }
}

impl Owner for Bridge {
    fn reader(&self) -> Reader {
        Reader { name: "bridge".into(), claim: Claim::Own }
    }

    async fn call(&self, request: Request) -> Result<Reply, Error> {
        self.may_crash()?;
        let mut mesh = self.mesh.borrow_mut();
        if self.happens(30) {
            mesh.act(1, [Snapshot(0)]);
        } else if self.happens(15) {
            mesh.run_for(4.0);
        }
        let reply = mesh.call(1, request);
        if self.happens(50) {
            mesh.act(1, if self.happens(2) { POWER_CUT } else { [Kill, Restore(0), Start] });
        }
        self.may_crash().map(|()| reply)
    }

    async fn position(&self) -> Option<Position> {
        self.position.get()
    }

    async fn store(&self, position: Position) {
        self.may_crash().into_iter().for_each(|()| self.position.set(Some(position)));
    }

    async fn record(&self, work: impl FnOnce(&mut Recorder) -> io::Result<()>) -> Result<(), Error> {
        self.may_crash().and_then(|()| work(&mut self.recorder.borrow_mut()).map_err(Error::Local))
    }

    async fn show_page(&self, from: Option<Position>, page: &Page<Entry>) -> Option<Record> {
        self.recorder.borrow_mut().handle_page(from, page)
    }
}

impl Bridge {
    /// Returns whether the consumer has it.
    fn offer(&mut self, message: &Delivery) -> Result<bool, Error> {
        self.may_crash()?;
        // The node shows what was settled by id again until the next position, so the record must know it.
        if self.recorder.borrow().has_had(message.id) {
            return Ok(true);
        } else if self.refused == Some(message.id.flow.class) {
            return Ok(false);
        }
        assert!(!self.settled.contains(&message.id), "{} is passed on again", message.id);
        self.recorder.borrow_mut().save_in_hand(std::slice::from_ref(message)).unwrap();
        self.passed_on.insert(message.id);
        Ok(true)
    }

    async fn finish(&mut self, settled: Settled, taken: Vec<MessageId>) -> Result<(), Error> {
        let names_any = settled.names_any();
        self.settle(settled).await?;
        self.may_crash()?;
        self.settled.extend(taken);
        if names_any { self.renew().await.map(drop) } else { Ok(()) }
    }

    async fn take_a_page(&mut self, most: usize) -> Result<(), Error> {
        let page = self.read(most, Duration::from_secs(1)).await?;
        let (mut settled, mut taken, mut ended, mut is_at_head) = (Settled::default(), Vec::new(), Vec::new(), true);
        for (entry, next) in page.items {
            match entry {
                Entry::Message(message) if self.offer(&message)? => {
                    taken.push(message.id);
                    settled.ahead.extend((!is_at_head).then_some(message));
                }
                Entry::Message(_) => is_at_head = false,
                Entry::Skipped(id) => {
                    ended.extend((!self.recorder.borrow().was_handed(id)).then_some(id));
                    settled.skipped.extend((!is_at_head).then_some(id));
                }
            }
            settled.position = is_at_head.then_some(next).or(settled.position);
        }
        settled.position = is_at_head.then_some(page.next).or(settled.position);
        self.disclaim(ended).await?;
        self.finish(settled, taken).await
    }

    async fn pass_the_head(&mut self, mut lookout: Lookout) -> Result<(), Error> {
        let (position, mut ahead) = (self.renew().await?, Vec::new());
        for message in lookout.next(self, position, Duration::ZERO, |_| true).await? {
            ahead.extend(self.offer(&message)?.then_some(message));
        }
        let taken = ahead.iter().map(|message| message.id).collect();
        self.finish(Settled { ahead, ..Settled::default() }, taken).await
    }

    fn work(&mut self, kind: u32, most: usize) {
        _ = match kind {
            0 => self.pass_the_head(Lookout::default()).now_or_never(),
            1 => self.pass_the_head(Lookout::for_urgent()).now_or_never(),
            _ => self.take_a_page(most).now_or_never(),
        };
        if self.has_crashed.take() {
            self.recorder = self.disk.open().into();
        }
    }
}

fn calm_bridge(seed: u64) -> Bridge {
    let (mut mesh, disk) = (unpacked_pair(), Disk::default());
    mesh.act(1, [StopApplication]);
    mesh.connect(1, 2);
    mesh.run_for(10.0);
    let (has_crashed, position, refused, passed_on, settled) = Default::default();
    let (mesh, recorder, is_calm) = (mesh.into(), disk.open().into(), true.into());
    let dice = SmallRng::seed_from_u64(!seed).into();
    let mut bridge = Bridge { mesh, dice, is_calm, has_crashed, position, disk, recorder, refused, passed_on, settled };
    (0..2).for_each(|_| bridge.work(2, 0));
    bridge
}

#[test]
fn a_cancelled_message_that_ended_behind_the_head_is_not_passed_on_after_a_restore() {
    let mut bridge = Bridge { refused: Some(Class::Reading), ..calm_bridge(0) };
    let mesh = bridge.mesh.get_mut();
    let [head, cancelled] = [3.0; 2].map(|pause_s| (mesh.reading(2, 1, DAY_S), mesh.run_for(pause_s)).0);
    mesh.act(1, [Snapshot(0)]);
    mesh.call(2, Request::Cancel(cancelled));
    mesh.run_for(5.0);
    (0..5).for_each(|_| bridge.work(2, 5));
    let mesh = bridge.mesh.get_mut();
    mesh.run_for(30.0);
    assert_eq!(mesh.outcomes(cancelled).last(), Some(&Outcome::Expired));
    mesh.act(1, [Kill, Restore(0), Start]);
    bridge.refused = None;
    (0..60).for_each(|_| bridge.work(2, 5));
    assert_eq!(bridge.passed_on, [head].into());
}

#[test]
fn a_restore_that_shows_first_in_a_look_beyond_the_head_leaves_nothing_in_doubt() {
    let mut bridge = calm_bridge(0);
    let (mesh, position) = (bridge.mesh.get_mut(), bridge.position.get().unwrap());
    let mut sent = BTreeSet::from([mesh.reading(2, 1, DAY_S)]);
    mesh.run_for(3.0);
    mesh.act(1, [Snapshot(0)]);
    sent.insert(mesh.reading(2, 1, DAY_S));
    mesh.run_for(3.0);
    let from = position.having_seen(watch(mesh, None).next);
    mesh.act(1, [Kill, Restore(0), Start]);
    let look = Request::ReadInboxAs(bridge.reader(), Read { from, max_entries: 0, wait: Duration::ZERO });
    bridge.mesh.get_mut().call(1, look);
    (0..200).for_each(|_| bridge.work(2, 5));
    assert_eq!(bridge.passed_on, sent);
}

fn play(seed: u64) {
    let (mut dice, mut bridge) = (SmallRng::seed_from_u64(seed), calm_bridge(seed));
    bridge.mesh.get_mut().act(1, [Snapshot(0)]);
    bridge.is_calm.set(false);
    let (mut sent, mut may_end) = (Vec::new(), BTreeSet::new());
    for _ in 0..STEPS {
        let mesh = bridge.mesh.get_mut();
        match dice.random_range(0..12) {
            kind @ 0..4 => {
                for _ in 0..dice.random_range(1..4) {
                    let (class, is_brief) =
                        (if kind < 3 { Class::Reading } else { Class::Alert }, dice.random_ratio(1, 4));
                    sent.push(mesh.send(2, 1, class, &READING, if is_brief { 10.0 } else { DAY_S }).unwrap());
                    may_end.extend(sent.last().copied().filter(|_| is_brief));
                }
            }
            4 => {
                if let Some(&id) = sent[sent.len().saturating_sub(3)..].choose(&mut dice) {
                    mesh.call(2, Request::Cancel(id));
                    may_end.insert(id);
                }
            }
            5 => bridge.refused = *[None, Some(Class::Reading), Some(Class::Alert)].choose(&mut dice).unwrap(),
            _ => bridge.work(dice.random_range(0..5), dice.random_range(1..6)),
        }
        bridge.mesh.get_mut().run_for(*[0.0, 0.5, 3.0, 12.0].choose(&mut dice).unwrap());
    }
    (bridge.is_calm, bridge.refused) = (true.into(), None);
    (0..300).for_each(|_| bridge.work(2, 5));
    for id in sent {
        let (outcomes, has_left) = (bridge.mesh.get_mut().outcomes(id), bridge.passed_on.contains(&id));
        assert!(has_left || may_end.contains(&id), "{id} was never passed on: {outcomes:?}");
        assert!(
            !outcomes.contains(&if has_left { Outcome::Expired } else { Outcome::Delivered }),
            "{id}: {outcomes:?}"
        );
        assert!(may_end.contains(&id) || outcomes.contains(&Outcome::Delivered), "{id} has no receipt: {outcomes:?}");
    }
}

#[test]
fn a_bridge_loses_nothing_and_causes_no_false_report_wherever_it_or_its_node_fails() {
    for seed in 0..std::env::var("BRIDGE_SEEDS").map_or(SEEDS, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        play(seed);
    }
}

#[test]
fn alerts_that_wait_at_the_head_through_a_restore_and_a_power_cut_are_passed_on() {
    play(1624);
}
