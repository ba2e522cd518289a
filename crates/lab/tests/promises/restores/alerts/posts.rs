//! A search with two posts, in which the owner at one refuses some classes, acknowledges by id and loses replies.

use embermesh_bundle::Class::Task;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use embermesh_lab::faults::Action::StartApplication;

use super::*;

const SEEDS: u64 = 36;
const STEPS: usize = 60;

struct Trial {
    device: Device,
    dice: SmallRng,
    sent: Vec<MessageId>,
    may_end: BTreeSet<MessageId>,
    refused: Option<Class>,
    started: BTreeSet<MessageId>,
    finished: BTreeSet<MessageId>,
    /// Those that its stored position acknowledges.
    settled: BTreeSet<MessageId>,
    was_restored: bool,
}

impl Trial {
    fn step(&mut self) {
        let Self { device: Device { mesh, .. }, dice, sent, may_end, .. } = self;
        match dice.random_range(0..20) {
            kind @ 0..6 => {
                let (class, count) = if kind < 3 { (Reading, 6) } else { (Alert, dice.random_range(1..4)) };
                let to = *[2, NodeId::ANY_POST.0].choose(dice).unwrap();
                for _ in 0..count {
                    let is_brief = dice.random_ratio(1, 4);
                    let body = vec![7; *[300, 300, 5000].choose(dice).unwrap()];
                    if let Ok(id) = mesh.send(3, to, class, &body, if is_brief { 10.0 } else { DAY_S }) {
                        sent.push(id);
                        may_end.extend(is_brief.then_some(id));
                    }
                }
            }
            6 => {
                if let Some(&id) = sent[sent.len().saturating_sub(4)..].choose(dice) {
                    mesh.call(3, Request::Cancel(id));
                    may_end.insert(id);
                }
            }
            7 => mesh.act(2, [Snapshot(0)]),
            8 if dice.random() => {
                mesh.act(2, [Kill, Restore(0), Start]);
                self.was_restored = true;
            }
            8 => mesh.act(2, POWER_CUT),
            9 => self.refused = *[None, Some(Reading), Some(Alert)].choose(dice).unwrap(),
            10 => mesh.act(1, [if dice.random() { StopApplication } else { StartApplication }]),
            // Long enough for a stalled post's messages to go to the other.
            11 if dice.random_ratio(1, 3) => mesh.run_for(900.0),
            11 => sent.extend(mesh.send(1, 2, Task, &READING, DAY_S)),
            12 => {
                let most = dice.random_range(1..5);
                self.device.read_once(most, 0);
            }
            _ => {
                let (most, finishes) = (dice.random_range(1..6), dice.random_range(0..7));
                self.work(most, finishes);
            }
        }
        let pause_s = *[0.0, 0.5, 3.0, 12.0].choose(&mut self.dice).unwrap();
        self.device.mesh.run_for(pause_s);
    }

    /// Reads a page, and is interrupted once it has dealt with `finishes` entries.
    fn work(&mut self, most: usize, finishes: usize) {
        let page = self.device.read(most);
        let (mut is_at_head, mut ahead, mut skipped) = (true, Vec::new(), Vec::new());
        for (turn, (entry, next)) in page.items.iter().enumerate().take(finishes + 1) {
            let (id, record) = (id_of(entry), &mut self.device.record);
            if let Entry::Message(message) = entry {
                assert!(!self.settled.contains(&id), "{id} comes again");
                if self.refused == Some(id.flow.class) && !self.finished.contains(&id) {
                    is_at_head = false;
                    continue;
                }
                self.started.insert(id);
                record.iter_mut().for_each(|record| record.note_unsure(id, message.len));
            }
            if turn == finishes {
                is_at_head = false;
                break;
            }
            record.iter_mut().for_each(|record| record.note(entry));
            let is_message = matches!(entry, Entry::Message(_));
            self.finished.extend(is_message.then_some(id));
            if is_at_head {
                self.device.position = Some(*next);
                self.settled.extend(is_message.then_some(id));
            } else {
                if is_message { &mut ahead } else { &mut skipped }.push(id);
            }
        }
        if is_at_head {
            self.device.position = Some(page.next);
        } else if !(ahead.is_empty() && skipped.is_empty()) {
            let mesh = &mut self.device.mesh;
            mesh.call(2, Request::AcknowledgeSkipped(Reader::default(), skipped));
            let reply = mesh.call(2, Request::AcknowledgeAhead(Reader::default(), ahead.clone()));
            self.device.take(0);
            self.settled.extend(ahead.into_iter().filter(|_| matches!(reply, Reply::Done)));
        }
    }
}

fn play(seed: u64) {
    let small: &[u32] = if seed.is_multiple_of(3) { &[2] } else { &[] };
    let device = Device::among(
        with_small_stores(&[Post, Post, Sensor, Truck], small),
        seed.is_multiple_of(2).then(Record::default),
    );
    let (sent, may_end, refused, started, finished, settled, was_restored) = Default::default();
    let dice = SmallRng::seed_from_u64(seed);
    let mut trial = Trial { device, dice, sent, may_end, refused, started, finished, settled, was_restored };
    trial.device.mesh.connect(3, 2);
    trial.device.mesh.run_for(20.0);
    trial.device.mesh.act(2, [Snapshot(0)]);
    (0..STEPS).for_each(|_| trial.step());
    trial.refused = None;
    trial.device.mesh.act(1, [StartApplication]);
    for _ in 0..10 {
        (0..30).for_each(|_| trial.work(4, 4));
        trial.device.mesh.run_for(60.0);
    }
    let (mesh, elsewhere) = (&trial.device.mesh, trial.device.mesh.delivered(1));
    let may_be_in_doubt = trial.was_restored && trial.device.record.is_none();
    for id in &trial.sent {
        let (outcomes, is_had) = (mesh.outcomes(*id), trial.finished.contains(id) || elsewhere.contains(id));
        let has_begun = is_had || trial.started.contains(id);
        assert!(is_had || may_be_in_doubt || trial.may_end.contains(id), "{id} never came: {outcomes:?}");
        assert!(!(has_begun && outcomes.contains(&Expired)), "{id} had been served");
        assert!(is_had || !outcomes.contains(&Delivered), "{id} was not delivered");
        let is_owed_a_receipt = is_had && !may_be_in_doubt && !trial.may_end.contains(id);
        assert!(!is_owed_a_receipt || outcomes.contains(&Delivered), "{id} has no receipt: {outcomes:?}");
    }
}

#[test]
fn none_is_repeated_lost_or_falsely_reported_at_a_post_whose_owner_refuses_some() {
    for seed in 0..std::env::var("RESTORE_SEEDS").map_or(SEEDS, |count| count.parse().unwrap()) {
        println!("seed {seed}");
        play(seed);
    }
}
