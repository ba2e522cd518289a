//! An outbox with no inbox, relay or link. The tests play its application, and say what its destinations would.

use std::time::Duration;

use embermesh_api::{Accepted, Envelope, Outcome, Position, Read, Reader, Refusal, Reply, RequestId, Submission};
use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Now, Ranges, Role, Seq};
use embermesh_clock::{Clock, Past, Stamp};
use embermesh_store::{LogStore, SimDisk};
use embermesh_trust::Authority;
use embermesh_vault::{Held, Origin, StoredPiece, Vault};
use embermesh_wire::control::Control;

use crate::common::Common;
use crate::flow::Flows;
use crate::handles::{InboxHandle, InboxRoom};
use crate::io::Effect;
use crate::outbox::{Fate, Outbox, Source};
use crate::{Config, Tuning};

pub const POST: NodeId = NodeId(1);
pub const TRUCK: NodeId = NodeId(2);
pub const LIFETIME: Duration = Duration::from_secs(100);
const CALL: RequestId = RequestId(0);

/// An inbox that is empty, on a disk that was never lost.
struct NoInbox;

impl InboxRoom for NoInbox {
    fn is_arriving(&self, _: FlowId, _: Seq) -> bool {
        false
    }

    fn bytes_still_to_come(&self, _: &Flows) -> u64 {
        0
    }

    fn has_waiting_reader(&self) -> bool {
        false
    }

    fn retains_any(&self) -> bool {
        false
    }

    fn retained_bytes(&self) -> u64 {
        0
    }

    fn trim_retained(&mut self, _: u64, _: &mut Vault) {}
}

impl InboxHandle for NoInbox {
    fn lost_at(&self) -> Option<Stamp> {
        None
    }

    fn may_predate_loss(&self, _: Stamp, _: &Clock) -> bool {
        false
    }
}

pub struct Alone {
    outbox: Outbox,
    inbox: NoInbox,
    pub common: Common,
    position: Option<Position>,
}

fn clocks(mono: Instant) -> Now {
    Now { mono, wall_ms: 1_800_000_000_000 + mono.as_millis() as i64 }
}

pub fn pieces_of(id: MessageId) -> Ranges {
    (id.seq..id.seq + 1).into()
}

impl Alone {
    /// The outbox of [`POST`], with the smallest store.
    pub fn new() -> Self {
        let authority = Authority::from_seed([7; 32]);
        let members = [(POST, Role::Post), (TRUCK, Role::Truck)].into_iter();
        let roster = members.map(|(node, role)| authority.certify(node, role, node == POST, 0)).collect();
        let config = Config {
            credentials: authority.enrol(POST, Role::Post, true, 0, &roster),
            radios: Vec::new(),
            // Any bytes are to fill the store.
            tuning: Tuning { packing: false, ..Tuning::default() },
            memory_bytes: u64::MAX,
            expiry_reports: true,
            wake_every: None,
            enrolled_ms: 0,
            has_battery_clock: true,
            location: None,
        };
        let vault = Vault::new(Box::new(LogStore::open(SimDisk::default(), 128 << 10).unwrap()), 0);
        let (clock, _) = Clock::start(Past::default(), Epoch::new(1), clocks(Instant::ZERO));
        let common = Common::new(config, vault, clock, 1);
        Self { outbox: Outbox::new(POST, common.epoch), inbox: NoInbox, common, position: None }
    }

    pub fn source(&mut self) -> Source<'_> {
        Source::new(&mut self.outbox, self.common.io(), &mut self.inbox)
    }

    pub fn fate(&self, id: MessageId) -> Fate {
        self.outbox.fate(id, &self.common.flows)
    }

    /// Submits a message of one piece to [`TRUCK`]. The same `key` makes it a repeat.
    pub fn submit(&mut self, class: Class, key: &str) -> Result<Accepted, Refusal> {
        let envelope = Envelope {
            to: TRUCK.into(),
            class,
            lifetime: LIFETIME,
            key: Some(key.into()),
            booking: None,
            receipt: false,
            age: Duration::ZERO,
            may_be_older: false,
        };
        let at_once = self.source().submit(CALL, vec![Submission { envelope, body: vec![7; 1000] }]);
        let Some(Reply::Submitted(mut results)) = at_once.or_else(|| self.sync()) else { panic!("no reply") };
        results.remove(0)
    }

    /// The reports since the last call.
    pub fn reports(&mut self) -> Vec<(MessageId, Outcome)> {
        self.sync();
        let read = Read { from: self.position, max_entries: 1000, wait: Duration::ZERO };
        self.source().read_reports(CALL, &Reader::default(), &read).unwrap();
        let Some(Reply::Reports(page)) = self.sync() else { panic!("no page") };
        self.position = Some(page.next);
        page.items.into_iter().map(|(report, _)| (report.id, report.outcome)).collect()
    }

    /// The control messages that wait to leave.
    pub fn controls(&mut self) -> Vec<Control> {
        let Common { flows, vault, .. } = &mut self.common;
        let pieces = flows.iter().filter(|(id, _)| id.class == Class::Control).flat_map(|(_, flow)| flow.all());
        pieces.map(|held| Control::read(vault.get_piece(held.record).unwrap().piece.body()).unwrap()).collect()
    }

    /// The record of a message, as a neighbour might keep it.
    pub fn copy_of(&mut self, id: MessageId) -> Vec<u8> {
        let (record, mut copy) = (self.common.flows[&id.flow].get(id.seq).unwrap().record, Vec::new());
        self.common.vault.get_piece(record).unwrap().encode(&mut copy);
        copy
    }

    pub fn bring_back(&mut self, copy: &[u8]) {
        let stored = StoredPiece { origin: Origin::Received, ..StoredPiece::decode(copy).unwrap() };
        let (record, bytes) = self.common.vault.put_piece(&stored).unwrap();
        let holdings = &mut self.common.flow_mut(stored.flow).holdings;
        holdings.insert_own(Held::new(&stored, record, bytes));
        holdings.lift_embargo(&holdings.held().clone());
    }

    /// From now on, a copy of the message may have left.
    pub fn lose_track_of(&mut self, id: MessageId) {
        self.common.flow_mut(id.flow).relay = Default::default();
    }

    pub fn wait(&mut self, span: Duration) {
        for _ in 0..span.as_secs() {
            self.common.clock.tick(clocks(self.common.now() + Duration::from_secs(1)));
            self.source().handle_timeout();
        }
    }

    /// Commits all that has been written, and returns the reply that waited for that.
    pub fn sync(&mut self) -> Option<Reply> {
        self.common.vault.sync();
        let commit = self.common.poll_commit(self.common.now()).unwrap();
        self.common.vault.handle_committed(commit.run()).unwrap();
        for (_, effect) in std::mem::take(&mut self.common.effects) {
            match effect {
                Effect::Reply(request, reply) => self.common.replies.push_back((request, reply)),
                Effect::LiftEmbargo(id, pieces) => self.common.flow_mut(id).holdings.lift_embargo(&pieces),
                _ => panic!("an effect that is not the outbox's"),
            }
        }
        self.source().serve_reports();
        self.common.replies.pop_front().map(|(_, reply)| reply)
    }
}
