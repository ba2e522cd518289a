//! The node's promises, each shown on a few simulated nodes. `docs/guarantees.md` states them.
//!
//! The tests of the simulator, the checker and the planner are here too, since each test program must be linked by itself.

mod airtime;
mod any_post;
mod application;
mod bodies;
mod bookings;
mod cancels;
mod checker;
mod clocks;
mod crowds;
mod custody;
mod damage;
mod erratic_modems;
mod fairness;
mod final_reports;
mod first_meetings;
mod flight_plans;
mod found;
mod full_stores;
mod gaps;
mod groups;
mod held_tasks;
mod holdups;
mod keys;
mod leaves;
mod live_paths;
mod lora;
mod lost_disks;
mod lost_reports;
mod lost_tasks;
mod many_starts;
mod metered;
mod modem_waits;
mod needless_doubt;
mod needless_waits;
mod objects;
mod old_sources;
mod orders;
mod overdue;
mod passing;
mod picture;
mod planner;
mod ports;
mod posts;
mod questions;
mod radios;
mod readers;
mod records;
mod reports;
mod restores;
mod rounds;
mod rounds_in_cells;
mod rounds_in_trees;
mod rounds_when_calm;
mod saving_power;
mod served;
mod shuffled_retries;
mod simulator;
mod sleep;
mod slow_links;
mod slow_recovery;
mod stale_entries;
mod storms;
mod stranded;
mod stranding;
mod tasks;
mod traces;
mod two_cells;
mod unused_bookings;
mod waiting_tasks;

use std::time::Duration;

use embermesh_api::{Accepted, Entry, Envelope, Page, Position, Read, Refusal, Reply, Request, Submission};
use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_lab::faults::Action;
use embermesh_lab::sim::{Harness, Options};

/// As in `embermesh sim`, since the system's allocator is slower.
#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

const HOUR_S: f64 = 3600.0;
const DAY_S: f64 = 86_400.0;
const READING: [u8; 300] = [7; 300];
const POWER_CUT: [Action; 3] = [Action::Kill, Action::LoseUnsynced, Action::Start];
const WIPE: [Action; 3] = [Action::Kill, Action::Erase, Action::Start];

/// Whether `page` only gives a reader with no record the position from which to read the next entries.
fn is_prelude(from: Option<Position>, max_entries: usize, page: &Page<Entry>) -> bool {
    let next = page.next.place;
    let is_revised = |from: Position| from.place.revision < next.revision && from.place.index == next.index;
    max_entries > 0 && page.items.is_empty() && !page.next.is_late && from.map_or(next.revision > 0, is_revised)
}

/// Shorthands that the tests share.
trait Field {
    fn reading(&mut self, from: u32, to: u32, lifetime_s: f64) -> MessageId;
    fn readings(&mut self, from: u32, to: u32, count: usize) -> Vec<MessageId>;
    fn task(&mut self, from: u32, to: u32, lifetime_s: f64) -> MessageId;
    /// Sends readings until one is refused.
    fn fill(&mut self, from: u32, to: u32) -> (Vec<MessageId>, Refusal);
    fn meet(&mut self, a: u32, b: u32, for_s: f64);
    fn holds(&self, node: u32, id: MessageId) -> bool;
    fn was_skipped(&self, id: MessageId) -> bool;
    fn in_doubt(&mut self, node: u32) -> Vec<MessageId>;
    /// Runs until `id` is listed in doubt, which must be within `most_s`.
    fn await_doubt(&mut self, id: MessageId, most_s: f64);
    /// Reads the inbox, and reads on if that gives a prelude.
    fn page(&mut self, node: u32, read: Read) -> Page<Entry>;
    /// What was delivered, in order of id.
    fn received(&self, node: u32) -> Vec<MessageId>;
}

impl Field for Harness {
    fn page(&mut self, node: u32, read: Read) -> Page<Entry> {
        let mut read_from = |from| match self.call(node, Request::ReadInbox(Read { from, ..read })) {
            Reply::Inbox(page) => page,
            other => panic!("{other:?}"),
        };
        let page = read_from(read.from);
        if is_prelude(read.from, read.max_entries, &page) { read_from(Some(page.next)) } else { page }
    }

    fn reading(&mut self, from: u32, to: u32, lifetime_s: f64) -> MessageId {
        self.send(from, to, Class::Reading, &READING, lifetime_s).unwrap()
    }

    fn readings(&mut self, from: u32, to: u32, count: usize) -> Vec<MessageId> {
        (0..count).map(|_| self.reading(from, to, DAY_S)).collect()
    }

    fn task(&mut self, from: u32, to: u32, lifetime_s: f64) -> MessageId {
        self.send(from, to, Class::Task, b"photograph sector 7", lifetime_s).unwrap()
    }

    fn fill(&mut self, from: u32, to: u32) -> (Vec<MessageId>, Refusal) {
        let mut accepted = Vec::new();
        for _ in 0..20_000 {
            match self.send(from, to, Class::Reading, &READING, DAY_S) {
                Ok(id) => accepted.push(id),
                Err(refusal) => return (accepted, refusal),
            }
        }
        panic!("the node never refuses")
    }

    fn meet(&mut self, a: u32, b: u32, for_s: f64) {
        self.connect(a, b);
        self.run_for(for_s);
        self.cut(a, b);
    }

    fn holds(&self, node: u32, id: MessageId) -> bool {
        self.holdings(node).iter().any(|holding| holding.flow == id.flow && holding.held.contains(id.seq))
    }

    fn was_skipped(&self, id: MessageId) -> bool {
        self.inbox(id.flow.destination.0).contains(&Entry::Skipped(id))
    }

    fn in_doubt(&mut self, node: u32) -> Vec<MessageId> {
        match self.call(node, Request::ListInDoubt { max_entries: 10_000 }) {
            Reply::InDoubt(ids) => ids,
            other => panic!("{other:?}"),
        }
    }

    fn await_doubt(&mut self, id: MessageId, most_s: f64) {
        let is_listed = |_| {
            self.run_for(1.0);
            self.in_doubt(id.flow.destination.0).contains(&id)
        };
        assert!((0..most_s as u32).any(is_listed), "{id} is not in doubt");
    }

    fn received(&self, node: u32) -> Vec<MessageId> {
        sorted(self.delivered(node))
    }
}

fn sorted(ids: impl IntoIterator<Item = MessageId>) -> Vec<MessageId> {
    let mut ids: Vec<_> = ids.into_iter().collect();
    ids.sort_unstable();
    ids
}

/// Post 1 and sensor 2, out of each other's reach.
fn pair() -> Harness {
    Harness::new(&[Role::Post, Role::Sensor])
}

/// The same, for a test that depends on the sizes of its bodies.
fn unpacked_pair() -> Harness {
    Harness::unpacked(&[Role::Post, Role::Sensor])
}

/// The `small` nodes have the least store that is supported.
fn with_small_stores(roles: &[Role], small: &[u32]) -> Harness {
    let mut workload = Harness::workload(roles);
    workload.nodes.iter_mut().filter(|node| small.contains(&node.id.0)).for_each(|node| node.storage_bytes = 128_000);
    Harness::of(workload, Options::default())
}

fn envelope(to: u32, class: Class, key: Option<&str>) -> Envelope {
    let lifetime = Duration::from_secs_f64(DAY_S);
    Envelope {
        to: NodeId(to).into(),
        class,
        lifetime,
        key: key.map(str::to_owned),
        booking: None,
        receipt: true,
        age: Duration::ZERO,
        may_be_older: false,
    }
}

fn submit(envelope: Envelope) -> Request {
    Request::Submit(vec![Submission { envelope, body: READING.to_vec() }])
}

fn accepted(reply: Reply) -> MessageId {
    match reply {
        Reply::Submitted(mut results) => results.remove(0).unwrap().id,
        other => panic!("{other:?}"),
    }
}

/// Submits a message at node 1, as an upload if it is large.
fn answer(mesh: &mut Harness, message: &Submission) -> Result<Accepted, Refusal> {
    let Submission { envelope, body } = message.clone();
    let mut reply = match body.len() as u64 {
        ..=65_536 => mesh.call(1, Request::Submit(vec![message.clone()])),
        len => mesh.call(1, Request::BeginUpload { envelope, len }),
    };
    for bytes in body.chunks(30_000).map(<[u8]>::to_vec) {
        let Reply::Uploading(upload) = reply else { break };
        reply = mesh.call(1, Request::ContinueUpload { upload, bytes });
    }
    match reply {
        Reply::Submitted(mut results) => results.remove(0),
        other => panic!("{other:?}"),
    }
}
