//! Links on the radio model in virtual time. Every record is checked as it arrives, in every test.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, Wire};
use embermesh_hop::seal::CallSeal;
use embermesh_hop::wire::{CALL, Call};
use embermesh_link::{Event, Lane, Link, MAX_RECORD_BYTES, Outbound, RadioSpec};
use embermesh_radio::{Air, Contact, Profile, RadioId, Usage};
use embermesh_trust::{Authority, Credentials, Roster};

pub const FIELD: Profile = profile(1_000_000, 5, 1200);
pub const TRUNK: Profile = profile(20_000_000, 2, 1400);
pub const SLOW: Profile = profile(50_000, 20, 240);
pub const LORA: Profile = modem(5470, 20_000);
pub const SUB_GHZ: Profile = modem(50_000, 2000);
pub const FOREVER: f64 = 1e6;
/// A record starts with its number in its lane, and the time at which it was queued.
const STAMP_BYTES: usize = 12;

pub const fn profile(rate_bps: u64, delay_ms: u64, mtu: usize) -> Profile {
    Profile::ideal(rate_bps, Duration::from_millis(delay_ms), mtu)
}

pub const fn modem(rate_bps: u64, overhead_us: u64) -> Profile {
    let overhead = Duration::from_micros(overhead_us);
    Profile { shared: true, collisions: true, loss_by_length: true, overhead, ..profile(rate_bps, 20, 240) }
}

pub fn data_sheet(profile: &Profile) -> RadioSpec {
    if profile.collisions {
        RadioSpec::modem(profile.rate_bps, profile.mtu, profile.overhead).with_jitter(profile.jitter)
    } else {
        RadioSpec::ip(profile.rate_bps, profile.mtu)
    }
}

pub fn at(seconds: f64) -> Instant {
    Instant::from_micros((seconds * 1e6) as u64)
}

fn seconds(at: Instant) -> f64 {
    at.as_micros() as f64 / 1e6
}

pub fn id(node: usize) -> NodeId {
    NodeId(node as u32 + 1)
}

fn index(id: NodeId) -> usize {
    id.0 as usize - 1
}

pub fn address(radio: RadioId) -> SocketAddr {
    (Ipv4Addr::from(radio.0), 1).into()
}

pub fn enrol(fleet: u8, node: usize, role: Role, generation: u16) -> Credentials {
    Authority::from_seed([fleet; 32]).enrol(id(node), role, false, generation, &Roster::default())
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Received {
    pub at: f64,
    pub from: usize,
    pub lane: Lane,
    pub bytes: usize,
    pub wait: f64,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Datagram {
    pub at: f64,
    pub from: RadioId,
    pub to: Option<RadioId>,
    pub bytes: Vec<u8>,
}

impl Datagram {
    /// What it says, if it is a modem's call in the usual fleet.
    pub fn call(&self) -> Option<Call> {
        Call::from_bytes(fleet_seal().open(&mut self.bytes.clone())?).ok()
    }

    /// Whether it carries or answers records.
    pub fn is_of_a_meeting(&self) -> bool {
        self.call().map_or(self.bytes[0] >= 0x40, |call| !call.entries.is_empty())
    }
}

pub fn fleet_seal() -> CallSeal {
    static KEY: LazyLock<[u8; 32]> = LazyLock::new(|| enrol(0, 0, Role::Post, 0).fleet_key());
    CallSeal::of_kind(&KEY, CALL, 240)
}

/// Records that wait to be pulled: how long each is, how many there are, and since when.
type Batch = (usize, usize, Instant);

#[derive(Default)]
pub struct Outbox {
    queues: BTreeMap<(NodeId, Lane), VecDeque<Batch>>,
    pulled: BTreeMap<(NodeId, Lane), u32>,
    distance: Option<u64>,
    has_only_copy: bool,
    lacks_second_disk: bool,
    needs_only_a_route: bool,
}

impl Outbound for Outbox {
    fn pull(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>) {
        let queue = self.queues.entry((peer, lane)).or_default();
        let Some((bytes, count, since)) = queue.front_mut() else { return };
        let number = self.pulled.entry((peer, lane)).or_default();
        out.extend(number.to_le_bytes());
        out.extend(since.as_micros().to_le_bytes());
        out.resize(*bytes, *number as u8);
        *number += u32::from(*bytes <= MAX_RECORD_BYTES);
        *count -= 1;
        if *count == 0 {
            queue.pop_front();
        }
    }

    fn has_only_copy(&mut self, _: Lane) -> bool {
        self.has_only_copy
    }

    fn lacks_second_disk(&mut self) -> bool {
        self.lacks_second_disk
    }

    fn is_worth_a_meeting(&self, _: NodeId, _: &[u8]) -> bool {
        !self.needs_only_a_route
    }

    fn distance(&mut self) -> Option<u64> {
        self.distance
    }
}

pub struct Node {
    pub link: Link,
    pub radios: Vec<RadioId>,
    pub met: BTreeSet<usize>,
    pub ups: Vec<(f64, usize)>,
    pub downs: Vec<(f64, usize)>,
    pub stalls: Vec<f64>,
    pub costs: Vec<u32>,
    pub received: Vec<Received>,
    /// Passes on what comes from the key to the value.
    pub relays: BTreeMap<usize, usize>,
    pub wake_ups: u64,
    credentials: Credentials,
    pub specs: Vec<RadioSpec>,
    outbox: Outbox,
    expected: BTreeMap<(NodeId, Lane), u32>,
    /// While it is paused: what has piled up in its socket.
    paused: Option<Vec<(usize, RadioId, Vec<u8>)>>,
    deadline: Option<Instant>,
}

impl Node {
    pub fn bytes_from(&self, from: usize, span: std::ops::Range<f64>) -> usize {
        self.received.iter().filter(|one| one.from == from && span.contains(&one.at)).map(|one| one.bytes).sum()
    }

    pub fn waits(&self, lane: Lane) -> Vec<f64> {
        let mut waits: Vec<_> = self.received.iter().filter(|one| one.lane == lane).map(|one| one.wait).collect();
        waits.sort_by(f64::total_cmp);
        waits
    }
}

type Detour = Box<dyn FnMut(RadioId, usize) -> Option<Duration>>;
type Delayed = VecDeque<(Instant, Vec<u8>)>;
type Filter = Box<dyn FnMut(&Datagram) -> bool>;

pub struct Mesh {
    pub air: Air,
    pub nodes: Vec<Node>,
    pub now: Instant,
    /// Of the nodes that are added from now on.
    pub duty_cycle: f64,
    /// What their settings say in place of the truth.
    pub stated_jitter: Option<Duration>,
    /// A modem leaves it to its caller whom to meet. With this, each node that has one wants all of a few.
    pub meets_few: bool,
    pub sent_bytes: usize,
    pub sent_datagrams: usize,
    /// Keeps every datagram, once set.
    pub tape: Option<Vec<Datagram>>,
    /// Loses the datagrams that it returns `false` for.
    pub filter: Option<Filter>,
    /// Given the receiver and the length of a datagram that has crossed the air, delays it further or loses it.
    /// Each link keeps its order.
    pub detour: Option<Detour>,
    detoured: BTreeMap<(RadioId, RadioId), Delayed>,
    owners: Vec<(usize, usize)>,
    deadlines: BinaryHeap<Reverse<(Instant, usize)>>,
    seed: u64,
    starts: u64,
}

impl Mesh {
    pub fn new(seed: u64) -> Self {
        Self {
            air: Air::new(seed),
            nodes: Vec::new(),
            now: Instant::ZERO,
            duty_cycle: 1.0,
            stated_jitter: None,
            meets_few: true,
            sent_bytes: 0,
            sent_datagrams: 0,
            tape: None,
            filter: None,
            detour: None,
            detoured: BTreeMap::new(),
            owners: Vec::new(),
            deadlines: BinaryHeap::new(),
            seed,
            starts: 0,
        }
    }

    /// Node 0 has the first role, and is in contact with `others` nodes of the second.
    pub fn star(profile: Profile, [hub, other]: [Role; 2], others: usize, loss: f64) -> Self {
        let mut mesh = Self::new(1);
        mesh.add(hub, &[profile]);
        for _ in 0..others {
            let node = mesh.add(other, &[profile]);
            mesh.connect(0, node, 0.0..FOREVER, loss);
        }
        mesh
    }

    pub fn pair(profile: Profile, loss: f64) -> Self {
        Self::star(profile, [Role::Truck; 2], 1, loss)
    }

    pub fn add(&mut self, role: Role, profiles: &[Profile]) -> usize {
        self.add_enrolled(enrol(0, self.nodes.len(), role, 0), profiles)
    }

    pub fn add_enrolled(&mut self, credentials: Credentials, profiles: &[Profile]) -> usize {
        let node = self.nodes.len();
        let stated = |profile: &Profile| Profile { jitter: self.stated_jitter.unwrap_or(profile.jitter), ..*profile };
        let spec = |profile| RadioSpec { duty_cycle: self.duty_cycle, ..data_sheet(&stated(profile)) };
        let specs: Vec<_> = profiles.iter().map(spec).collect();
        self.owners.extend((0..profiles.len()).map(|radio| (node, radio)));
        let link = Link::new(credentials.clone(), &specs, self.now, self.fresh_seed());
        self.nodes.push(Node {
            link,
            radios: profiles.iter().map(|profile| self.air.add_radio(*profile)).collect(),
            met: BTreeSet::new(),
            ups: Vec::new(),
            downs: Vec::new(),
            stalls: Vec::new(),
            costs: Vec::new(),
            received: Vec::new(),
            relays: BTreeMap::new(),
            wake_ups: 0,
            credentials,
            specs,
            outbox: Outbox::default(),
            expected: BTreeMap::new(),
            paused: None,
            deadline: Some(self.now),
        });
        self.deadlines.push(Reverse((self.now, node)));
        node
    }

    fn fresh_seed(&mut self) -> [u8; 32] {
        self.starts += 1;
        *blake3::hash(&[self.seed.to_le_bytes(), self.starts.to_le_bytes()].concat()).as_bytes()
    }

    pub fn contact(&self, a: usize, b: usize, radio: usize, span: std::ops::Range<f64>, loss: f64) -> Contact {
        let (a, b) = (self.nodes[a].radios[radio], self.nodes[b].radios[radio]);
        Contact { start: at(span.start), end: at(span.end), a, b, loss, one_way: false }
    }

    pub fn connect(&mut self, a: usize, b: usize, span: std::ops::Range<f64>, loss: f64) {
        self.air.add_contact(self.contact(a, b, 0, span, loss));
    }

    pub fn send(&mut self, from: usize, to: usize, lane: Lane, bytes: usize, count: usize) {
        assert!(bytes >= STAMP_BYTES);
        let node = &mut self.nodes[from];
        node.outbox.queues.entry((id(to), lane)).or_default().push_back((bytes, count, self.now));
        node.link.wake(id(to), lane);
        self.serve(from);
    }

    /// Sends one record that may wait so many seconds for a ride.
    pub fn send_within(&mut self, from: usize, to: usize, bytes: usize, patience: f64) {
        let node = &mut self.nodes[from];
        node.outbox.queues.entry((id(to), Lane::Normal)).or_default().push_back((bytes, 1, self.now));
        node.link.wake_by(id(to), Lane::Normal, self.now + Duration::from_secs_f64(patience));
        self.serve(from);
    }

    /// The same, if the channel is contested.
    pub fn send_thriftily(&mut self, from: usize, to: usize, bytes: usize, patience: f64) {
        let node = &mut self.nodes[from];
        node.outbox.queues.entry((id(to), Lane::Normal)).or_default().push_back((bytes, 1, self.now));
        node.link.wake_within(id(to), Lane::Normal, Duration::from_secs_f64(patience), self.now);
        self.serve(from);
    }

    /// Tells a link that a post is so many hops of its first radio away.
    pub fn set_hops(&mut self, index: usize, hops: u64) {
        let node = &mut self.nodes[index];
        node.outbox.distance = node.link.radio_reports(self.now).next().map(|it| hops * u64::from(it.clean_cost));
        self.serve(index);
    }

    pub fn flood(&mut self, from: usize, to: usize, lane: Lane) {
        self.send(from, to, lane, 315, usize::MAX);
    }

    pub fn need_only_a_route(&mut self, node: usize) {
        self.nodes[node].outbox.needs_only_a_route = true;
    }

    pub fn give_only_copy(&mut self, node: usize) {
        self.nodes[node].outbox.has_only_copy = true;
    }

    pub fn take_second_disk(&mut self, node: usize) {
        self.nodes[node].outbox.lacks_second_disk = true;
    }

    pub fn restart(&mut self, node: usize) {
        self.restart_as(node, self.nodes[node].credentials.clone());
    }

    pub fn restart_as(&mut self, index: usize, credentials: Credentials) {
        let seed = self.fresh_seed();
        let node = &mut self.nodes[index];
        node.link = Link::new(credentials, &node.specs, self.now, seed);
        node.met.clear();
        node.paused = None;
        self.serve(index);
    }

    pub fn pause(&mut self, node: usize) {
        self.nodes[node].paused.get_or_insert_default();
    }

    pub fn resume(&mut self, node: usize) {
        for (radio, from, mut bytes) in self.nodes[node].paused.take().unwrap_or_default() {
            self.nodes[node].link.handle_datagram(self.now, radio, address(from), &mut bytes);
        }
        self.nodes[node].deadline = None;
        self.serve(node);
    }

    /// Hands a datagram to a radio without using the air.
    pub fn inject(&mut self, from: RadioId, to: RadioId, bytes: &mut [u8]) {
        let (node, radio) = self.owners[to.0 as usize];
        match &mut self.nodes[node].paused {
            Some(socket) if socket.len() < 100 => socket.push((radio, from, bytes.to_vec())),
            Some(_) => {}
            None => self.nodes[node].link.handle_datagram(self.now, radio, address(from), bytes),
        }
        self.serve(node);
    }

    pub fn run_until(&mut self, seconds: f64) {
        let (end, mut bytes) = (at(seconds), Vec::new());
        loop {
            let timer = self.deadlines.peek().map(|Reverse((at, _))| *at);
            let detoured = self.detoured.values().filter_map(|queue| Some(queue.front()?.0));
            let next = detoured.chain(timer).chain(self.air.poll_deadline()).min();
            let Some(next) = next.filter(|next| *next <= end) else { break };
            self.now = self.now.max(next);
            while let Some(arrival) = self.air.poll_arrival(self.now, &mut bytes) {
                let Some(detour) = &mut self.detour else {
                    self.inject(arrival.from, arrival.to, &mut bytes);
                    continue;
                };
                let delayed = detour(arrival.to, bytes.len()).map(|delay| (self.now + delay, bytes.clone()));
                self.detoured.entry((arrival.from, arrival.to)).or_default().extend(delayed);
            }
            while let Some((from, to, (_, mut bytes))) = (self.detoured.iter_mut())
                .find_map(|(&(from, to), queue)| Some((from, to, queue.pop_front_if(|(at, _)| *at <= self.now)?)))
            {
                self.inject(from, to, &mut bytes);
            }
            while let Some(&Reverse((due, index))) = self.deadlines.peek().filter(|Reverse((at, _))| *at <= self.now) {
                self.deadlines.pop();
                let node = &mut self.nodes[index];
                if node.deadline == Some(due) && node.paused.is_none() {
                    (node.deadline, node.wake_ups) = (None, node.wake_ups + 1);
                    node.link.handle_timeout(self.now);
                    self.serve(index);
                    assert!(self.nodes[index].deadline > Some(self.now), "node {index} spins at {:?}", self.now);
                }
            }
        }
        self.now = end;
    }

    pub fn seconds(&self) -> f64 {
        seconds(self.now)
    }

    /// The 10 s windows that have closed since the last call.
    pub fn usage(&mut self) -> Vec<Usage> {
        self.air.take_usage(self.now)
    }

    pub fn serve(&mut self, index: usize) {
        if self.nodes[index].paused.is_some() {
            return;
        }
        while let Some(event) = self.nodes[index].link.poll_event() {
            self.nodes[index].check(seconds(self.now), event);
        }
        let (node, mut bytes) = (&mut self.nodes[index], Vec::with_capacity(1400));
        if self.meets_few && node.specs.iter().any(RadioSpec::is_modem) && node.link.take_news() {
            let few = Vec::from_iter(node.link.earshot().filter(|heard| heard.is_met_unasked).map(|heard| heard.peer));
            few.into_iter().for_each(|peer| node.link.want(peer, true));
        }
        while let Some(transmit) = node.link.poll_transmit(self.now, &mut node.outbox, &mut bytes) {
            let from = node.radios[transmit.radio];
            let to = transmit.to.map(|to| match to {
                SocketAddr::V4(to) => RadioId(to.ip().to_bits()),
                SocketAddr::V6(_) => unreachable!(),
            });
            self.sent_bytes += bytes.len();
            self.sent_datagrams += 1;
            let datagram = Datagram { at: seconds(self.now), from, to, bytes };
            if self.filter.as_mut().is_none_or(|filter| filter(&datagram)) {
                self.air.send(self.now, from, to, &datagram.bytes).unwrap();
            }
            if let Some(tape) = &mut self.tape {
                tape.push(datagram.clone());
            }
            bytes = datagram.bytes;
        }
        let deadline = node.link.poll_deadline();
        if deadline != node.deadline {
            node.deadline = deadline;
            self.deadlines.extend(deadline.map(|at| Reverse((at, index))));
        }
    }
}

impl Node {
    fn check(&mut self, now: f64, event: Event) {
        match event {
            Event::Up { peer, certificate, cost, .. } => {
                assert_eq!(certificate.node, peer);
                assert!(self.met.insert(index(peer)), "Up twice");
                self.ups.push((now, index(peer)));
                self.costs.push(cost);
                for lane in Lane::ALL {
                    self.expected.insert((peer, lane), 0);
                    self.outbox.pulled.insert((peer, lane), 0);
                    if self.outbox.queues.get(&(peer, lane)).is_some_and(|queue| !queue.is_empty()) {
                        self.link.wake(peer, lane);
                    }
                }
            }
            Event::Stalled { peer } => {
                assert!(self.met.contains(&index(peer)), "Stalled outside a meeting");
                self.stalls.push(now);
            }
            Event::Down { peer } => {
                assert!(self.met.remove(&index(peer)), "Down without Up");
                self.downs.push((now, index(peer)));
            }
            Event::Cost { peer, cost } => {
                assert!(self.met.contains(&index(peer)), "Cost outside a meeting");
                self.costs.push(cost);
            }
            Event::Record { peer, lane, bytes } => {
                assert!(self.met.contains(&index(peer)), "Record outside a meeting");
                let expected = self.expected.get_mut(&(peer, lane)).unwrap();
                assert_eq!(u32::from_le_bytes(bytes[..4].try_into().unwrap()), *expected, "out of order");
                assert!(bytes[STAMP_BYTES..].iter().all(|byte| *byte == *expected as u8), "garbled");
                *expected += 1;
                let since = Instant::from_micros(u64::from_le_bytes(bytes[4..STAMP_BYTES].try_into().unwrap()));
                let (from, bytes) = (index(peer), bytes.len());
                self.received.push(Received { at: now, from, lane, bytes, wait: now - seconds(since) });
                if let Some(&next) = self.relays.get(&from) {
                    self.outbox.queues.entry((id(next), lane)).or_default().push_back((bytes, 1, since));
                    self.link.wake(id(next), lane);
                }
            }
        }
    }
}

/// Prints a figure, and checks that it is within a range.
#[track_caller]
pub fn within(what: &str, figure: f64, range: impl std::ops::RangeBounds<f64> + std::fmt::Debug) {
    println!("{what}: {figure:.4}");
    assert!(range.contains(&figure), "{what} is {figure:.4}, outside {range:?}");
}

/// `sorted` must not be empty.
pub fn quantile(sorted: &[f64], share: f64) -> f64 {
    sorted[((sorted.len() - 1) as f64 * share).round() as usize]
}
