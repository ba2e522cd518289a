//! An inbox on a simulated disk, with an application that reads it, and an outbox that only lists what it is asked to send.

use std::time::Duration;

use embermesh_api::{Entry, Page, Position, Read, Reader, Refusal, Reply, Report, RequestId};
use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Now, Role, Seq};
use embermesh_clock::{Age, Clock, Past};
use embermesh_keyring::Keyring;
use embermesh_store::{LogStore, SimDisk};
use embermesh_trust::Authority;
use embermesh_vault::{Held, Origin, Placeholder, StoredPiece, Vault};
use embermesh_wire::Tally;
use embermesh_wire::control::Control;
use embermesh_wire::piece::{Head, Order, Piece, Span, Travel};

use crate::common::Common;
use crate::handles::{InboxHandle, OutboxHandle, OutboxRoom};
use crate::inbox::deferred::Deferred;
use crate::inbox::{Destination, Inbox};
use crate::io::{Effect, Io};
use crate::keys::Keys;
use crate::log::Log;
use crate::{Config, Tuning};

pub const LIFETIME_S: u32 = 600;
const POST: NodeId = NodeId(1);
const DEVICE: NodeId = NodeId(2);
const DEVICES_START: u64 = 99;

/// An entry as the application saw it: the post's start, and the message's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seen {
    Message(u64, Seq),
    Skipped(u64, Seq),
}

/// A flow from one of the post's starts to the device.
pub fn flow(class: Class, start: u64) -> FlowId {
    FlowId { destination: DEVICE, source: POST, class, epoch: Epoch::new(start) }
}

/// One message of one piece.
pub fn span(first: Seq, ends_in_s: u32) -> Span {
    Span { epoch: None, first, messages: 1, pieces_each: 1, ends_in_s, oldest_s: 0 }
}

fn clocks_at(uptime: Duration) -> Now {
    Now { mono: Instant::ZERO + uptime, wall_ms: 1_800_000_000_000 + uptime.as_millis() as i64 }
}

pub struct Device {
    inbox: Inbox,
    common: Common,
    outbox: ListingOutbox,
    posts_keys: Keyring,
    position: Option<Position>,
    pub seen: Vec<Seen>,
}

impl Device {
    pub fn new() -> Self {
        let authority = Authority::from_seed([7; 32]);
        let members = [(POST, Role::Post), (DEVICE, Role::Sensor)];
        let roster = members.iter().map(|&(node, role)| authority.certify(node, role, node == POST, 0)).collect();
        let [posts, credentials] = members.map(|(node, role)| authority.enrol(node, role, node == POST, 0, &roster));
        let config = Config {
            credentials,
            enrolled_ms: 0,
            has_battery_clock: true,
            location: None,
            radios: Vec::new(),
            tuning: Tuning::default(),
            memory_bytes: u64::MAX,
            expiry_reports: true,
            wake_every: None,
        };
        let vault = Vault::new(Box::new(LogStore::open(SimDisk::default(), 256_000).unwrap()), 0);
        let (clock, _) = Clock::start(Past::default(), Epoch::new(DEVICES_START), clocks_at(Duration::ZERO));
        let mut device = Self {
            inbox: Inbox::new(DEVICE, Epoch::new(DEVICES_START)),
            common: Common::new(config, vault, clock, DEVICES_START),
            outbox: ListingOutbox {
                sent: Vec::new(),
                reports: Log::new(DEVICE, Epoch::new(DEVICES_START)),
                keys: Keys::default(),
            },
            posts_keys: Keyring::new(posts),
            position: None,
            seen: Vec::new(),
        };
        device.call(|inbox| inbox.finish_recovery());
        device
    }

    pub fn on_a_new_disk() -> Self {
        let mut device = Self::new();
        let permit = device.common.vault.permit_to_note(0).unwrap();
        device.call(|inbox| inbox.recover_from_loss(&permit));
        device
    }

    /// Makes one call, and then lets the inbox and its disk do all that follows from it.
    pub fn call<T>(&mut self, call: impl FnOnce(&mut Destination) -> T) -> T {
        let result = call(&mut self.destination());
        loop {
            for id in self.common.flows.keys().copied().collect::<Vec<_>>() {
                self.destination().admit_messages(id);
            }
            let Some(commit) = self.common.poll_commit(self.common.now()) else { return result };
            self.common.vault.handle_committed(commit.run()).unwrap();
            while let Some((_, effect)) = self.common.effects.pop_front() {
                let Effect::Publish(id, tally) = effect else { panic!("only ledgers wait for a sync here") };
                self.destination().publish(id, tally);
            }
            self.destination().serve_inbox();
        }
    }

    fn destination(&mut self) -> Destination<'_> {
        Destination::new(&mut self.inbox, self.common.io(), &mut self.outbox)
    }

    pub fn wait_s(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.common.clock.tick(clocks_at(self.common.now() - Instant::ZERO + Duration::from_secs(1)));
            self.call(|inbox| inbox.handle_timeout());
        }
    }

    pub fn receive_task(&mut self, start: u64, seq: Seq, order: Order) {
        let order = Order { issued_s: self.common.clock.date_to_seal_s(), ..order };
        self.receive(flow(Class::Task, start), seq, Some(Box::new(order)), Age::default());
    }

    pub fn receive_reading(&mut self, start: u64, seq: Seq, age_s: u64) {
        self.receive(flow(Class::Reading, start), seq, None, Age::default().plus(age_s * 1000));
    }

    fn receive(&mut self, id: FlowId, seq: Seq, order: Option<Box<Order>>, age: Age) {
        let (body, seal, mut sealed) = (b"water", self.posts_keys.seal_kind(&id), Vec::new());
        let (floor, first, mark, retry, accepted_s, extensions) = Default::default();
        let (lifetime_ms, len) = (LIFETIME_S * 1000, body.len() as u64);
        let head = Head { lifetime_ms, floor, len, first, order, mark, retry, accepted_s, seal, extensions };
        self.posts_keys.seal(&id, seq, &head, body, &mut sealed);
        let piece = Piece { seq, head, travel: Travel::default(), coding: Default::default(), sealed: &sealed };
        self.destination().check_arrival(id, &piece, age).unwrap();
        let stored = StoredPiece { flow: id, stamp: self.common.clock.stamp(age), origin: Origin::Received, piece };
        let (record, bytes) = self.common.vault.put_piece(&stored).unwrap();
        self.common.flow_mut(id).holdings.insert(Held::new(&stored, record, bytes));
        self.call(|inbox| inbox.admit_messages(id));
    }

    /// The post asks that the messages of `span` never be delivered.
    pub fn close(&mut self, id: FlowId, span: Span) -> Result<(), Deferred> {
        let asked_at = self.common.clock.stamp(Age::default());
        self.call(|inbox| inbox.close(id, &[span], &[], asked_at))
    }

    pub fn read_from(&mut self, from: Option<Position>) -> Page<Entry> {
        let read = Read { from, max_entries: 100, wait: Duration::ZERO };
        self.call(|inbox| inbox.read_inbox(RequestId(0), &Reader::default(), &read)).unwrap();
        let Some((_, Reply::Inbox(page))) = self.common.replies.pop_front() else { panic!("the read has no page") };
        page
    }

    /// Acknowledges the last page and takes the next. Returns how many entries it has.
    pub fn read_page(&mut self) -> usize {
        let page = self.read_from(self.position);
        let start_of = |id: &MessageId| (0..DEVICES_START).find(|&start| Epoch::new(start) == id.flow.epoch).unwrap();
        self.seen.extend(page.items.iter().map(|(entry, _)| match entry {
            Entry::Message(message) => Seen::Message(start_of(&message.id), message.id.seq),
            Entry::Skipped(id) => Seen::Skipped(start_of(id), id.seq),
        }));
        self.position = Some(page.next);
        page.items.len()
    }

    /// Reads until two pages in a row are empty, since an acknowledgement can give a task its turn.
    pub fn read_all(&mut self) {
        while self.read_page() + self.read_page() > 0 {}
    }

    pub fn with_a_full_store(&mut self, test: impl FnOnce(&mut Self)) {
        let mut ballast = Vec::new();
        while let Ok(permit) = self.common.vault.permit_to_settle(0) {
            ballast.push(self.common.vault.write_note(&permit, &Placeholder));
            self.call(|_| ());
        }
        test(self);
        ballast.into_iter().for_each(|slot| self.common.vault.erase(slot));
        self.common.vault.sync();
        self.call(|_| ());
    }

    /// What the device would tell others of a flow.
    pub fn signed(&mut self, id: FlowId) -> Tally {
        self.destination().own_notice(id).map(|notice| notice.0.tally.clone()).unwrap_or_default()
    }

    pub fn in_doubt(&self) -> Vec<MessageId> {
        self.inbox.in_doubt(&self.common.flows).collect()
    }

    pub fn sent(&self) -> &[Control] {
        &self.outbox.sent
    }
}

struct ListingOutbox {
    sent: Vec<Control>,
    reports: Log<Vec<Report>>,
    keys: Keys,
}

impl OutboxHandle for ListingOutbox {
    fn send_control(
        &mut self,
        to: NodeId,
        control: &Control,
        io: &mut Io,
        _: &mut dyn InboxHandle,
    ) -> Result<MessageId, Refusal> {
        self.sent.push(control.clone());
        let flow = FlowId { destination: to, source: io.me, class: Class::Control, epoch: io.epoch };
        Ok(MessageId { flow, seq: self.sent.len() as Seq })
    }

    fn count_on_their_way(&mut self, _: NodeId, _: &Control, _: &mut Io) -> usize {
        0
    }

    fn learn_of_start(&mut self, _: Epoch, _: bool, _: &mut Vault) {}
}

impl OutboxRoom for ListingOutbox {
    fn bytes_reserved(&self) -> u64 {
        0
    }

    fn awaited_notes(&self) -> usize {
        0
    }

    fn reports(&self) -> &Log<Vec<Report>> {
        &self.reports
    }

    fn keys(&self) -> &Keys {
        &self.keys
    }

    fn reports_expiry_of(&self, _: Class) -> bool {
        true
    }

    fn lodged_bytes(&self) -> u64 {
        0
    }

    fn trim_retained(&mut self, _: u64, _: &mut Vault) {}
}
