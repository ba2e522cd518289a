//! What the fuzzer and the seeded tests both run. Each function panics if it finds a fault.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use embermesh_api::{Envelope, Position, Read, Reply, Request, RequestId, Submission};
use embermesh_bundle::fuzzing::Dice;
use embermesh_bundle::{Class, Epoch, FlowId, Instant, NodeId, Now, Ranges, Reader, Role, Wire, pieces_in};
use embermesh_clock::Age;
use embermesh_link::{Event, Lane, MAX_RECORD_BYTES, Outbound};
use embermesh_store::{LogStore, MIN_CAP_BYTES, SimDisk};
use embermesh_trust::{Authority, Credentials};
use embermesh_vault::StoredPiece;
use embermesh_wire::control::Control;
use embermesh_wire::piece::{Head, Order, Piece, Span, Travel};
use embermesh_wire::{
    Purpose, Record, RunHeader, RunReader, RunWriter, SharedNotice, ShorthandHeard, ShorthandSent, Tally, Terms,
};

use crate::core::{Core, timers};
use crate::notes::AnyNote;
use crate::{Config, Node, Tuning};

const ROLES: [Role; 4] = [Role::Post, Role::Sensor, Role::Sensor, Role::Truck];
const PURPOSES: [Purpose; 5] = [Purpose::Forward, Purpose::Lift, Purpose::Move, Purpose::Mirror, Purpose::Copy];
const MOST_STEPS: usize = 400;
/// More timeouts than this at one instant is a node that spins.
const MOST_TIMEOUTS: usize = 100;

static FLEET: LazyLock<Vec<Credentials>> = LazyLock::new(|| {
    let authority = Authority::from_seed([1; 32]);
    let members = || (0..).map(NodeId).zip(ROLES);
    let roster = members().map(|(node, role)| authority.certify(node, role, role == Role::Post, 0)).collect();
    members().map(|(node, role)| authority.enrol(node, role, role == Role::Post, 0, &roster)).collect()
});

/// Reads the bytes as everything that a node decodes. Whatever decodes must survive a round trip.
pub fn decode(bytes: &[u8]) {
    fn round_trip<T: Wire>(bytes: &[u8]) {
        if let Ok(value) = Reader::new(bytes).get::<T>() {
            let encoded = value.to_bytes();
            assert_eq!(T::from_bytes(&encoded).map(|again| again.to_bytes()), Ok(encoded));
        }
    }
    round_trip::<Record>(bytes);
    round_trip::<Control>(bytes);
    round_trip::<AnyNote>(bytes);
    if let Ok(stored) = StoredPiece::decode(bytes) {
        let mut encoded = Vec::new();
        stored.encode(&mut encoded);
        assert_eq!(StoredPiece::decode(&encoded).map(|again| again.piece), Ok(stored.piece));
    }
    // However odd a record is, both ends of a lane must agree on what they keep of it.
    let (mut sent, mut heard) = (ShorthandSent::default(), ShorthandHeard::default());
    for _ in 0..3 {
        let mut short = bytes.to_vec();
        sent.shorten(Role::Sensor, &mut short, 0);
        assert!(heard.restore(Role::Sensor, &short).is_ok() || short == bytes);
    }
    _ = heard.restore(Role::Sensor, &bytes[bytes.len() / 2..]);
    let mut run = RunReader::new(Reader::new(bytes));
    while let Ok(Some((piece, _))) = run.next_piece() {
        assert_eq!(piece.body().len() + piece.seal().len(), piece.sealed.len());
    }
}

/// Four live nodes with the smallest stores trade records, which the bytes spoil, misdirect, repeat and forge.
///
/// Returns the records that the nodes sent and those on their disks, as seeds for [`decode`].
pub fn converse(bytes: &[u8]) -> Vec<Vec<u8>> {
    let mut mesh = Mesh::new();
    let dice = &mut Dice(bytes);
    for _ in 0..MOST_STEPS {
        if dice.0.is_empty() {
            break;
        }
        let (choice, pair) = (dice.below(16), dice.below(12));
        let (from, to) = (pair / 3, (pair / 3 + pair % 3 + 1) % ROLES.len());
        match choice {
            0 => mesh.toggle_link(from, to),
            1 => mesh.wait(Duration::from_millis(1 << dice.below(19))),
            2 | 3 => mesh.submit(from, dice),
            4 => mesh.read_inbox(from),
            5 => mesh.hear(from, to, dice.bytes().to_vec()),
            6 => mesh.forge_piece(from, to, dice),
            7 => mesh.forge_notice(from, to, dice),
            8 if dice.below(4) == 0 => mesh.restart(from),
            8..=12 => {
                let back = dice.below(mesh.said.len());
                let mut record = mesh.said.iter().rev().nth(back).cloned().unwrap_or_default();
                (0..dice.below(3)).for_each(|_| dice.spoil(&mut record));
                mesh.hear(from, to, record);
            }
            _ => mesh.exchange(dice),
        }
    }
    for (core, (disk, _)) in mesh.cores.iter().zip(&mesh.disks) {
        core.status();
        let mut store = LogStore::open(disk.snapshot(), MIN_CAP_BYTES).unwrap();
        embermesh_store::Store::scan(&mut store, &mut |_, record| mesh.said.push(record.to_vec()));
    }
    mesh.said
}

struct Mesh {
    now: Instant,
    cores: Vec<Core>,
    /// Each with its application's position in the inbox.
    disks: Vec<(SimDisk, Option<Position>)>,
    starts: u8,
    said: Vec<Vec<u8>>,
}

impl Mesh {
    fn new() -> Self {
        let disks = ROLES.map(|_| (SimDisk::new(), None)).to_vec();
        let mut mesh = Self { now: Instant::ZERO, cores: Vec::new(), disks, starts: 0, said: Vec::new() };
        for node in 0..ROLES.len() {
            Node::enrol(&mut LogStore::open(mesh.disks[node].0.clone(), MIN_CAP_BYTES).unwrap()).unwrap();
            let core = mesh.open(node);
            mesh.cores.push(core);
            mesh.read_inbox(node);
        }
        (1..ROLES.len()).for_each(|node| mesh.toggle_link(node - 1, node));
        mesh
    }

    fn clocks(&self) -> Now {
        Now { mono: self.now, wall_ms: 1_800_000_000_000 + self.now.as_millis() as i64 }
    }

    fn open(&mut self, node: usize) -> Core {
        self.starts = self.starts.wrapping_add(1);
        let config = Config {
            credentials: FLEET[node].clone(),
            radios: Vec::new(),
            tuning: Tuning::default(),
            memory_bytes: u64::MAX,
            expiry_reports: true,
            wake_every: None,
            enrolled_ms: 0,
            has_battery_clock: true,
            location: None,
        };
        let store = LogStore::open(self.disks[node].0.clone(), MIN_CAP_BYTES).unwrap();
        Core::open(config, Box::new(store), self.clocks(), &[self.starts; 32]).unwrap()
    }

    fn restart(&mut self, node: usize) {
        let peers: Vec<NodeId> = self.cores[node].common().neighbours.keys().copied().collect();
        peers.into_iter().for_each(|peer| self.toggle_link(node, peer.0 as usize));
        self.cores[node] = self.open(node);
        self.read_inbox(node);
    }

    /// Does something to a node, and then all that its shell would.
    fn act(&mut self, node: usize, action: impl FnOnce(&mut Core)) {
        let (now, core) = (self.clocks(), &mut self.cores[node]);
        core.common_mut().clock.tick(now);
        action(core);
        for _ in 0..MOST_TIMEOUTS {
            core.settle();
            core.common_mut().link_calls.clear();
            for (_, reply) in core.common_mut().replies.drain(..) {
                if let Reply::Inbox(page) = reply {
                    self.disks[node].1 = Some(page.next);
                }
            }
            if let Some(commit) = core.common_mut().poll_commit(now.mono) {
                core.handle_committed(commit.run()).unwrap();
            } else if timers::poll_deadline(core).is_some_and(|at| at <= now.mono) {
                timers::handle_timeout(core);
            } else {
                return;
            }
        }
        panic!("node {node} spins");
    }

    fn wait(&mut self, span: Duration) {
        self.now += span;
        (0..ROLES.len()).for_each(|node| self.act(node, |_| {}));
    }

    fn toggle_link(&mut self, a: usize, b: usize) {
        for (node, other) in [(a, b), (b, a)] {
            let certificate = FLEET[other].certificate().clone();
            let (peer, min_round_trip) = (certificate.node, Duration::from_millis(10));
            self.act(node, |core| match core.common().neighbours.contains_key(&peer) {
                true => core.handle_link_event(Event::Down { peer }),
                false => core.handle_link_event(Event::Up { peer, certificate, cost: 8000, min_round_trip }),
            });
        }
    }

    fn hear(&mut self, from: usize, to: usize, bytes: Vec<u8>) {
        let event = Event::Record { peer: NodeId(from as u32), lane: Lane::Urgent, bytes };
        self.act(to, |core| core.handle_link_event(event));
    }

    /// A few rounds in which every node says its next record to every neighbour. One may be spoilt on the way.
    fn exchange(&mut self, dice: &mut Dice) {
        let spoilt = self.said.len() + dice.below(64);
        for from in (0..ROLES.len()).cycle().take(ROLES.len() * (1 + dice.below(6))) {
            let peers: Vec<NodeId> = self.cores[from].common().neighbours.keys().copied().collect();
            for (peer, lane) in peers.into_iter().flat_map(|peer| Lane::ALL.map(|lane| (peer, lane))) {
                let mut record = Vec::new();
                self.act(from, |core| core.pull(peer, lane, &mut record));
                assert!(record.len() <= MAX_RECORD_BYTES, "node {from} says more than a link can carry");
                if !record.is_empty() {
                    self.said.push(record.clone());
                    if self.said.len() == spoilt {
                        dice.spoil(&mut record);
                    }
                    self.hear(from, peer.0 as usize, record);
                }
            }
        }
    }

    fn submit(&mut self, node: usize, dice: &mut Dice) {
        let (to, class) = (NodeId(dice.below(5) as u32), Class::ALL[dice.below(4)]);
        let envelope = Envelope {
            to: to.into(),
            class,
            lifetime: Duration::from_secs(1 << dice.below(12)),
            key: None,
            booking: None,
            receipt: true,
            age: Duration::ZERO,
            may_be_older: false,
        };
        let batch = vec![Submission { envelope, body: vec![7; 1 << dice.below(15)] }];
        self.act(node, |core| core.handle_request(RequestId(0), Request::Submit(batch)));
    }

    fn read_inbox(&mut self, node: usize) {
        let read = Read { from: self.disks[node].1, max_entries: 100, wait: Duration::ZERO };
        self.act(node, |core| core.handle_request(RequestId(0), Request::ReadInbox(read)));
    }

    /// A piece with a true seal, and with anything at all in its head and its body.
    fn forge_piece(&mut self, from: usize, to: usize, dice: &mut Dice) {
        let flow = self.any_flow(from, dice);
        let body = match flow.class {
            Class::Control if dice.below(2) == 0 => Control::close(self.any_flow(from, dice), spans(dice)).to_bytes(),
            Class::Control => Control::Outcomes(self.any_notice(from, dice)).to_bytes(),
            _ => vec![7; 1 << dice.below(12)],
        };
        let (seq, keyring) = (dice.number() >> 4, &mut self.cores[from].common_mut().keyring);
        let len = if dice.below(4) == 0 { dice.number() } else { body.len() as u64 };
        let first = (pieces_in(len) > 1).then(|| seq.saturating_sub(dice.number()));
        let order = (dice.below(2) == 0).then(|| {
            Box::new(Order {
                follows: Vec::new(),
                uptime_s: dice.number() as u32,
                issued_s: dice.number() as u32,
                after: spans(dice),
                suspects: Vec::new(),
            })
        });
        let (lifetime_ms, floor) = (dice.number() as u32 ^ 0xffff, dice.number().min(seq));
        let head = Head {
            extensions: Vec::new(),
            accepted_s: None,
            lifetime_ms,
            floor,
            len,
            first,
            order,
            mark: (dice.below(2) == 0).then(|| [dice.below(3) as u8; 8]),
            retry: (dice.below(4) == 0)
                .then(|| embermesh_wire::piece::Retry { start: flow.epoch, booked_s_ago: 1 << dice.below(32) }),
            seal: keyring.seal_kind(&flow),
        };
        let mut sealed = Vec::new();
        keyring.seal(&flow, seq, &head, &body, &mut sealed);

        let terms = Terms { flow, purpose: PURPOSES[dice.below(5)], round: 0 };
        let header = RunHeader {
            terms,
            sole_copy: true,
            fresh: dice.below(2) == 0,
            patience: Default::default(),
            takers_ms: self.now.as_millis(),
        };
        let travel = Travel { hops: dice.byte(), depth: dice.byte(), mirrors: dice.byte() };
        let mut record = Record::Run(header).to_bytes();
        let age = Age::with_slack(dice.number(), dice.number() as u32);
        RunWriter::default().push(
            Piece { seq, head, travel, coding: Default::default(), sealed: &sealed },
            age,
            &mut record,
        );
        self.hear(from, to, record);
    }

    fn forge_notice(&mut self, from: usize, to: usize, dice: &mut Dice) {
        let record = Record::Notice(self.any_notice(from, dice)).to_bytes();
        self.hear(from, to, record);
    }

    /// A notice with a true signature, and any tally.
    fn any_notice(&self, signer: usize, dice: &mut Dice) -> SharedNotice {
        let flow = FlowId { destination: NodeId(signer as u32), ..self.any_flow(dice.below(ROLES.len()), dice) };
        let [delivered, expired, in_doubt] = [(); 3].map(|()| Ranges::from(dice.number()..dice.number()));
        let tally = Tally { floor: dice.number(), delivered, expired, in_doubt, ..Tally::default() };
        SharedNotice(Arc::new(self.cores[signer].common().keyring.sign_notice(flow, tally, 0)))
    }

    fn any_flow(&self, source: usize, dice: &mut Dice) -> FlowId {
        let epoch =
            if dice.below(2) == 0 { self.cores[source].common().epoch } else { Epoch::new(dice.below(3) as u64) };
        let (destination, class) = (NodeId(dice.below(ROLES.len()) as u32), Class::ALL[dice.below(5)]);
        FlowId { destination, source: NodeId(source as u32), class, epoch }
    }
}

fn spans(dice: &mut Dice) -> Vec<Span> {
    let count = dice.below(3);
    let span = |_| {
        let [first, messages, pieces_each, ends_in_s, oldest_s] = [(); 5].map(|()| dice.number());
        let (messages, pieces_each) = (messages as u16, pieces_each as u32);
        Span { epoch: None, first, messages, pieces_each, ends_in_s: ends_in_s as u32, oldest_s: oldest_s as u32 }
    };
    (0..count).map(span).collect()
}
