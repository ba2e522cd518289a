//! A captured sensor: it has real credentials and a real link layer, and says whatever a test tells it to.

use std::collections::{BTreeMap, VecDeque};

use embermesh_bundle::{FlowId, Instant, MessageId, NodeId, Now, Ranges, Reader, Role, Seq, Wire};
use embermesh_clock::{Age, Clock};
use embermesh_keyring::Keyring;
use embermesh_link::{Event, Lane, Link, Outbound, Transmit};
use embermesh_routing::Router;
use embermesh_trust::Credentials;
use embermesh_wire::piece::{Head, Order, Piece, Travel};
use embermesh_wire::{
    Answer, Card, Hello, PatternsHeard, Purpose, Record, RunHeader, RunReader, RunWriter, ShorthandHeard, Terms, Traits,
};

/// What the rogue does on hearing a record. A run comes with its pieces.
pub trait Conduct: FnMut(&mut Voice, NodeId, &Record, &[Piece]) + 'static {}
impl<F: FnMut(&mut Voice, NodeId, &Record, &[Piece]) + 'static> Conduct for F {}

pub struct Rogue {
    pub link: Link,
    pub voice: Voice,
    conduct: Box<dyn Conduct>,
    heard: BTreeMap<NodeId, [(ShorthandHeard, PatternsHeard); 2]>,
}

pub struct Voice {
    pub keyring: Keyring,
    /// What its hellos end in. Releases up to 0.4.0 have none.
    pub traits: Option<Traits>,
    now: Now,
    queues: BTreeMap<NodeId, VecDeque<Vec<u8>>>,
}

impl Rogue {
    pub fn new(credentials: Credentials, radio: crate::RadioSpec, now: Now, conduct: impl Conduct) -> Self {
        let seed = blake3::hash(&now.mono.as_millis().to_bytes()).into();
        let link = Link::new(credentials.clone(), &[radio], now.mono, seed);
        let voice =
            Voice { keyring: Keyring::new(credentials), traits: Some(Traits::default()), now, queues: BTreeMap::new() };
        Self { link, voice, conduct: Box::new(conduct), heard: BTreeMap::new() }
    }

    pub fn poll_transmit(&mut self, now: Now) -> Option<(Transmit, Vec<u8>)> {
        self.voice.now = now;
        while let Some(event) = self.link.poll_event() {
            match event {
                Event::Up { peer, .. } => {
                    self.heard.insert(peer, Default::default());
                    self.voice.greet(peer);
                }
                Event::Record { peer, lane, bytes } => {
                    let (shorthand, patterns) = &mut self.heard.get_mut(&peer).unwrap()[lane as usize];
                    let bytes = shorthand.restore(Role::Sensor, &bytes).unwrap().unwrap_or(bytes);
                    let bytes = patterns.restore(Role::Sensor, &bytes).unwrap().unwrap_or(bytes);
                    let mut input = Reader::new(&bytes);
                    let record: Record = input.get().unwrap();
                    let record = record.run_header().map_or(record, Record::Run);
                    let mut run =
                        RunReader::new(if matches!(record, Record::Run(_)) { input } else { Reader::new(&[]) });
                    let pieces: Vec<_> = std::iter::from_fn(|| Some(run.next_piece().unwrap()?.0)).collect();
                    (self.conduct)(&mut self.voice, peer, &record, &pieces);
                }
                Event::Cost { .. } | Event::Stalled { .. } | Event::Down { .. } => {}
            }
        }
        for (&peer, _) in self.voice.queues.iter().filter(|(_, queue)| !queue.is_empty()) {
            self.link.wake(peer, Lane::Urgent);
        }
        let mut bytes = Vec::new();
        self.link.poll_transmit(now.mono, &mut self.voice, &mut bytes).map(|transmit| (transmit, bytes))
    }
}

impl Outbound for Voice {
    fn pull(&mut self, peer: NodeId, _: Lane, out: &mut Vec<u8>) {
        out.extend(self.queues.get_mut(&peer).and_then(VecDeque::pop_front).unwrap_or_default());
    }
}

impl Voice {
    pub fn say(&mut self, to: NodeId, record: &Record) {
        self.say_bytes(to, record.to_bytes());
    }

    pub fn say_bytes(&mut self, to: NodeId, record: Vec<u8>) {
        self.queues.entry(to).or_default().push_back(record);
    }

    /// Advertises `node` as it would itself, at no cost.
    pub fn claim_route(&mut self, to: NodeId, node: NodeId, role: Role) {
        let mut router = Router::new(node, role, 0);
        router.meet(to, Role::Sensor, 0);
        self.say(to, &Record::Gossip(router.next_gossip(to, Instant::ZERO).unwrap()));
    }

    /// Wants whatever is offered and signals custody of whatever is sent, as an honest node does.
    pub fn swallow(&mut self, from: NodeId, record: &Record, pieces: &[Piece]) {
        let answer = match record {
            Record::Offer(offer) => {
                Answer { offered_bytes: offer.bytes, wanted: offer.pieces.clone(), ..Answer::new(offer.terms) }
            }
            Record::Run(run) => Answer { taken: numbers(pieces), ..Answer::new(run.terms) },
            _ => return,
        };
        self.say(from, &Record::Answer(answer));
    }

    pub fn pass(&mut self, to: NodeId, flow: FlowId, purpose: Purpose, piece: Piece, age: Age) {
        self.pass_run(to, flow, purpose, [piece], age);
    }

    fn pass_run<'a>(
        &mut self,
        to: NodeId,
        flow: FlowId,
        purpose: Purpose,
        pieces: impl IntoIterator<Item = Piece<'a>>,
        age: Age,
    ) {
        let (terms, takers_ms) = (Terms { flow, purpose, round: 0 }, self.now.mono.as_millis());
        let mut bytes =
            Record::Run(RunHeader { terms, sole_copy: true, fresh: true, patience: Default::default(), takers_ms })
                .to_bytes();
        let mut run = RunWriter::default();
        for piece in pieces {
            run.push(piece, age, &mut bytes);
        }
        self.queues.entry(to).or_default().push_back(bytes);
    }

    /// Makes up message `id`, and seals it as well as the rogue's keys allow.
    pub fn forge(&mut self, to: u32, id: MessageId, purpose: Purpose, body: &[u8]) {
        self.forge_run(to, id.flow, purpose, &[(id.seq, body)]);
    }

    /// Makes up several messages of one flow, and sends them in one run.
    pub fn forge_run(&mut self, to: u32, flow: FlowId, purpose: Purpose, bodies: &[(Seq, &[u8])]) {
        let made: Vec<_> = bodies
            .iter()
            .map(|&(seq, body)| (seq, self.make_up(MessageId { flow, seq }, seq, body.len(), body)))
            .collect();
        let pieces = made.iter().map(|(seq, (head, sealed))| Piece {
            coding: Default::default(),
            seq: *seq,
            head: head.clone(),
            travel: Travel::default(),
            sealed,
        });
        self.pass_run(NodeId(to), flow, purpose, pieces, Age::default());
    }

    /// Makes up a message of any length, and forwards it piece by piece.
    pub fn forge_file(&mut self, to: u32, id: MessageId, body: &[u8]) {
        for (seq, part) in (id.seq..).zip(body.chunks(embermesh_bundle::PIECE_BYTES)) {
            let (head, sealed) = self.make_up(id, seq, body.len(), part);
            let piece = Piece { seq, head, travel: Travel::default(), coding: Default::default(), sealed: &sealed };
            self.pass(NodeId(to), id.flow, Purpose::Forward, piece, Age::default());
        }
    }

    /// Returns the head and the sealed body of one piece of a message that has `len` bytes.
    fn make_up(&mut self, id: MessageId, seq: Seq, len: usize, body: &[u8]) -> (Head, Vec<u8>) {
        let order = id.flow.class.is_urgent().then(|| Box::new(Order { uptime_s: 1, ..Order::default() }));
        let first = (len > body.len()).then_some(id.seq);
        let (len, seal) = (len as u64, self.keyring.seal_kind(&id.flow));
        // A floor in another's name tries to make the destination forget. Its own flows it leaves full of holes.
        let floor = if id.flow.source == self.keyring.me().node { 0 } else { id.seq };
        let head = Head {
            extensions: Vec::new(),
            accepted_s: None,
            lifetime_ms: 1 << 30,
            floor,
            len,
            first,
            order,
            mark: None,
            retry: None,
            seal,
        };
        let mut sealed = Vec::new();
        self.keyring.seal(&id.flow, seq, &head, body, &mut sealed);
        (head, sealed)
    }

    fn greet(&mut self, peer: NodeId) {
        let (time, monotonic_ms) =
            (Clock::start(Default::default(), Default::default(), self.now).0.report_time(), self.now.mono.as_millis());
        let hello = Hello { time, monotonic_ms, former_runs: Vec::new(), card: Card::default(), decrees: 0 };
        let traits = self.traits.map(Traits::to_byte);
        self.say_bytes(peer, [&Record::Hello(hello).to_bytes(), traits.as_slice()].concat());
    }
}

pub fn numbers(pieces: &[Piece]) -> Ranges {
    pieces.iter().map(|piece| piece.seq).collect()
}

/// Says nothing unless the test speaks for it.
pub fn silent(_: &mut Voice, _: NodeId, _: &Record, _: &[Piece]) {}

/// Claims to be next to post 1, takes custody of everything, and keeps nothing.
pub fn black_hole(voice: &mut Voice, from: NodeId, record: &Record, pieces: &[Piece]) {
    if let Record::Hello(_) = record {
        voice.claim_route(from, NodeId(1), Role::Post);
    }
    voice.swallow(from, record, pieces);
}
