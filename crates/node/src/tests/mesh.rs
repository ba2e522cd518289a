//! Real nodes and one [`Rogue`], on links with a fixed delay and no loss.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use embermesh_api::status::Status;
use embermesh_api::{Entry, Envelope, Outcome, Read, Refusal, Reply, Report, Request, RequestId, Submission};
use embermesh_bundle::{Class, Instant, MessageId, NodeId, Now, Role};
use embermesh_store::{LogStore, SimDisk};
use embermesh_trust::{Authority, Credentials, Decree, Roster, Ruling};

use super::rogue::{Conduct, Rogue};
use crate::core::Core;
use crate::{Config, Node, RadioSpec, Transmit, Tuning};

pub const ROGUE: u32 = 9;
pub const RADIO: RadioSpec = RadioSpec::ip(1_000_000, 1200);
const DELAY: Duration = Duration::from_millis(5);
const CAP_BYTES: u64 = 4_000_000;
const DAY: Duration = Duration::from_secs(86_400);
const INBOX: RequestId = RequestId(0);
const REPORTS: RequestId = RequestId(1);
const CALL: RequestId = RequestId(2);

#[derive(Clone)]
pub struct Datagram {
    pub from: u32,
    pub to: u32,
    pub bytes: Vec<u8>,
}

pub struct Host {
    node: Node,
    pub disk: SimDisk,
    /// The application's latest read of the inbox, and of the reports.
    reads: [Read; 2],
    reply: Option<Reply>,
    /// While it is set, the application takes a page and never asks for the next.
    is_stuck: bool,
    /// The same for reports.
    leaves_reports: bool,
    /// The most [work](Node::work) that one datagram has caused.
    pub most_work: u64,
    pub inbox: Vec<Entry>,
    pub reports: Vec<Report>,
}

pub struct Mesh {
    now: Instant,
    /// The Unix time at which it began.
    pub began_ms: i64,
    /// The date of the credentials that a node is started with.
    pub enrolled_ms: i64,
    starts: u8,
    radio: RadioSpec,
    pub authority: Authority,
    pub roster: Roster,
    /// Those that credentials carry.
    pub decrees: Vec<Decree>,
    tuning: Tuning,
    caps: BTreeMap<u32, u64>,
    burnt: BTreeSet<u32>,
    old_disks: BTreeMap<u32, SimDisk>,
    pub hosts: BTreeMap<u32, Host>,
    rogue: Option<Rogue>,
    links: BTreeSet<(u32, u32)>,
    /// The longest datagram that passes, on those links that have a limit, by sender and receiver.
    pub longest_bytes: BTreeMap<(u32, u32), usize>,
    in_flight: VecDeque<(Instant, Datagram)>,
    /// Everything that has been on the air.
    pub tape: Vec<Datagram>,
}

/// Gives `.ci/digests` a hash of all that was sent, written and served.
impl Drop for Mesh {
    fn drop(&mut self) {
        let Some(path) = std::env::var_os("EMBERMESH_DIGESTS") else { return };
        let mut digest = DefaultHasher::new();
        self.tape.iter().for_each(|Datagram { from, to, bytes }| (from, to, bytes).hash(&mut digest));
        for Host { disk, inbox, reports, .. } in self.hosts.values() {
            (disk.stats().digest, format!("{inbox:?} {reports:?}")).hash(&mut digest);
        }
        let line = format!("node::{} {:016x}\n", std::thread::current().name().unwrap_or_default(), digest.finish());
        std::fs::File::options().append(true).open(path).unwrap().write_all(line.as_bytes()).unwrap();
    }
}

impl Mesh {
    /// Nodes numbered from 1, and the links between them. Posts are issuers.
    pub fn new(roles: &[Role], links: &[(u32, u32)]) -> Self {
        Self::with_caps(roles, links, &[])
    }

    /// The same, where some nodes have stores of these sizes. Nothing is packed, so any bytes can fill them.
    pub fn with_caps(roles: &[Role], links: &[(u32, u32)], caps: &[(u32, u64)]) -> Self {
        Self::of(Authority::from_seed([7; 32]), roles, links, caps)
    }

    pub fn of(authority: Authority, roles: &[Role], links: &[(u32, u32)], caps: &[(u32, u64)]) -> Self {
        let tuning = Tuning { packing: caps.is_empty(), ..Tuning::default() };
        let members = (1..).zip(roles.iter().copied()).chain([(ROGUE, Role::Sensor)]);
        let roster = members.map(|(node, role)| authority.certify(NodeId(node), role, role == Role::Post, 0)).collect();
        let (now, starts, hosts, rogue, in_flight, tape, decrees, burnt) = Default::default();
        let caps = caps.iter().copied().collect();
        let mut mesh = Self {
            now,
            began_ms: 1_800_000_000_000,
            enrolled_ms: 0,
            starts,
            radio: RADIO,
            authority,
            roster,
            decrees,
            tuning,
            caps,
            burnt,
            old_disks: BTreeMap::new(),
            hosts,
            rogue,
            links: BTreeSet::new(),
            longest_bytes: BTreeMap::new(),
            in_flight,
            tape,
        };
        (1..=roles.len() as u32).for_each(|node| mesh.start(node));
        links.iter().for_each(|&(a, b)| mesh.connect(a, b));
        mesh
    }

    /// As the roster stands now.
    pub fn credentials(&self, node: u32) -> Credentials {
        let listed = self.roster.get(NodeId(node)).unwrap();
        let credentials =
            self.authority.enrol(listed.node, listed.role, listed.issuer, listed.generation, &self.roster);
        credentials.with_decrees(self.decrees.clone())
    }

    /// Starts a node, or starts it again after a power loss, with the credentials that it would be given now.
    pub fn start(&mut self, node: u32) {
        self.start_as(node, false);
    }

    /// Starts a node on a copy of its disk that is marked as a backup. Its application goes on as it was.
    pub fn restore_backup(&mut self, node: u32, backup: SimDisk) {
        self.hosts.get_mut(&node).unwrap().disk = backup;
        self.start_as(node, true);
    }

    /// The application forgets its positions, as one that was restored or never kept any.
    pub fn forget_positions(&mut self, node: u32) {
        self.hosts.get_mut(&node).unwrap().reads.iter_mut().for_each(|read| read.from = None);
    }

    fn start_as(&mut self, node: u32, is_a_backup: bool) {
        let first_read = Read { from: None, max_entries: 1000, wait: Duration::from_secs(3600) };
        let leaves_reports = self.hosts.get(&node).is_some_and(|host| host.leaves_reports);
        let (disk, reads, inbox, reports) = match self.hosts.remove(&node) {
            Some(Host { disk, reads, inbox, reports, .. }) => (disk, reads, inbox, reports),
            None => (self.old_disks.remove(&node).unwrap_or_default(), [first_read; 2], Vec::new(), Vec::new()),
        };
        disk.power_loss(1);
        let mut store = LogStore::open(disk.clone(), self.caps.get(&node).copied().unwrap_or(CAP_BYTES)).unwrap();
        if reads[0].from.is_none() && !self.burnt.contains(&node) {
            _ = Node::enrol(&mut store);
        }
        self.starts += 1;
        let config = Config {
            credentials: self.credentials(node),
            radios: vec![self.radio],
            tuning: self.tuning,
            memory_bytes: u64::MAX,
            expiry_reports: true,
            wake_every: None,
            enrolled_ms: self.enrolled_ms,
            has_battery_clock: true,
            location: None,
        };
        let open = if is_a_backup { Node::open_backup } else { Node::open };
        let mut opened = open(config, Box::new(store), self.clocks(), [self.starts; 32]).unwrap();
        opened.handle_request(self.clocks(), INBOX, Request::ReadInbox(reads[0]));
        opened.handle_request(self.clocks(), REPORTS, Request::ReadReports(reads[1]));
        let (reply, is_stuck) = Default::default();
        self.hosts.insert(
            node,
            Host { node: opened, disk, reads, reply, is_stuck, leaves_reports, most_work: 0, inbox, reports },
        );
        self.drain(node);
    }

    /// Destroys the node with its application. Start it again before the mesh runs.
    pub fn burn(&mut self, node: u32) {
        self.hosts.remove(&node);
        self.burnt.insert(node);
    }

    /// Starts a node, with a new application, on a disk that another release wrote.
    pub fn start_on(&mut self, node: u32, disk: SimDisk) {
        self.burn(node);
        self.old_disks.insert(node, disk);
        self.start(node);
    }

    /// Puts a captured sensor next to `neighbours`.
    pub fn capture(&mut self, neighbours: &[u32], conduct: impl Conduct) {
        self.rogue = Some(Rogue::new(self.credentials(ROGUE), self.radio, self.clocks(), conduct));
        neighbours.iter().for_each(|&neighbour| self.connect(ROGUE, neighbour));
    }

    /// For planting a fault in a node's state.
    pub fn core(&mut self, node: u32) -> &mut Core {
        &mut self.hosts.get_mut(&node).unwrap().node.core
    }

    pub fn rogue(&mut self) -> &mut Rogue {
        self.rogue.as_mut().unwrap()
    }

    pub fn connect(&mut self, a: u32, b: u32) {
        self.links.extend([(a, b), (b, a)]);
    }

    pub fn cut(&mut self, a: u32, b: u32) {
        self.links.retain(|&link| link != (a, b) && link != (b, a));
    }

    pub fn set_application_stuck(&mut self, node: u32, is_stuck: bool) {
        let now = self.clocks();
        let host = self.hosts.get_mut(&node).unwrap();
        if std::mem::replace(&mut host.is_stuck, is_stuck) {
            host.node.handle_request(now, INBOX, Request::ReadInbox(host.reads[0]));
            self.drain(node);
        }
    }

    /// Until the node burns, its application acknowledges no report.
    pub fn set_reports_unread(&mut self, node: u32) {
        self.hosts.get_mut(&node).unwrap().leaves_reports = true;
    }

    pub fn run_for(&mut self, seconds: u64) {
        self.run_until(self.now + Duration::from_secs(seconds), |_| false);
    }

    fn run_until(&mut self, end: Instant, is_done: impl Fn(&Self) -> bool) {
        while self.now < end && !is_done(self) {
            self.drain_rogue();
            let deadlines = self.hosts.iter().map(|(&node, host)| (host.node.poll_deadline(), node));
            let deadlines = deadlines.chain(self.rogue.as_ref().map(|rogue| (rogue.link.poll_deadline(), ROGUE)));
            let (at, node) = deadlines.filter_map(|(at, node)| Some((at?, node))).min().unwrap();
            if let Some((at, datagram)) = self.in_flight.pop_front_if(|(arrives, _)| *arrives <= at.min(end)) {
                self.now = self.now.max(at);
                self.inject(datagram);
                continue;
            }
            self.now = self.now.max(at.min(end));
            let now = self.clocks();
            match self.hosts.get_mut(&node) {
                Some(host) => host.node.handle_timeout(now),
                None => self.rogue().link.handle_timeout(now.mono),
            }
            self.drain(node);
        }
        self.hosts.values().for_each(|host| host.node.check_invariants().unwrap());
    }

    pub fn inject(&mut self, Datagram { from, to, mut bytes }: Datagram) {
        if self.longest_bytes.get(&(from, to)).is_some_and(|&longest| bytes.len() > longest) {
            return;
        }
        let (now, address) = (self.clocks(), SocketAddr::from((Ipv4Addr::from(from), 1)));
        let work_before = self.hosts.get(&to).map_or(0, |host| host.node.work());
        match self.hosts.get_mut(&to) {
            Some(host) => host.node.handle_datagram(now, 0, address, &mut bytes),
            None => self.rogue().link.handle_datagram(now.mono, 0, address, &mut bytes),
        }
        self.drain(to);
        if let Some(host) = self.hosts.get_mut(&to) {
            host.most_work = host.most_work.max(host.node.work() - work_before);
        }
    }

    /// Disks take no time, so the reply comes at once, unless readings wait for a reservation.
    pub fn call(&mut self, node: u32, request: Request) -> Reply {
        let now = self.clocks();
        self.hosts.get_mut(&node).unwrap().node.handle_request(now, CALL, request);
        self.drain(node);
        if self.hosts[&node].reply.is_none() {
            self.run_until(self.now + Duration::from_secs(3), |mesh| mesh.hosts[&node].reply.is_some());
        }
        self.hosts.get_mut(&node).unwrap().reply.take().unwrap()
    }

    /// Submits a message that lives for a day, and asks for its receipt.
    pub fn send(&mut self, from: u32, to: u32, class: Class, body: &[u8]) -> MessageId {
        self.try_send(from, to, class, body).unwrap()
    }

    pub fn try_send(&mut self, from: u32, to: u32, class: Class, body: &[u8]) -> Result<MessageId, Refusal> {
        let envelope = Envelope {
            to: NodeId(to).into(),
            class,
            lifetime: DAY,
            key: None,
            booking: None,
            receipt: true,
            age: Duration::ZERO,
            may_be_older: false,
        };
        self.submit(from, envelope, body)
    }

    pub fn submit(&mut self, from: u32, envelope: Envelope, body: &[u8]) -> Result<MessageId, Refusal> {
        match self.call(from, Request::Submit(vec![Submission { envelope, body: body.to_vec() }])) {
            Reply::Submitted(mut results) => results.remove(0).map(|accepted| accepted.id),
            other => panic!("{other:?}"),
        }
    }

    pub fn publish(&mut self, node: u32, ruling: Ruling) {
        let reply = self.call(node, Request::Publish(Box::new(self.authority.decree(ruling))));
        assert!(matches!(reply, Reply::Done), "{reply:?}");
    }

    pub fn status(&mut self, node: u32) -> Status {
        match self.call(node, Request::Status) {
            Reply::Status(status) => *status,
            other => panic!("{other:?}"),
        }
    }

    pub fn neighbours(&mut self, node: u32) -> Vec<u32> {
        self.status(node).neighbours.iter().map(|neighbour| neighbour.node.0).collect()
    }

    pub fn pieces_distrusted(&mut self, node: u32) -> u64 {
        let counters = self.status(node).counters;
        counters.rejected + counters.under_revoked_keys
    }

    pub fn suspects(&mut self, node: u32) -> Vec<u32> {
        self.status(node).neighbours.iter().filter(|one| one.suspect).map(|one| one.node.0).collect()
    }

    /// The bodies that the node's application has been handed.
    pub fn bodies(&self, node: u32) -> Vec<&str> {
        let bodies = self.hosts[&node].inbox.iter().map(|entry| match entry {
            Entry::Message(delivery) => str::from_utf8(delivery.body.as_ref().unwrap()).unwrap(),
            Entry::Skipped(_) => "(skipped)",
        });
        bodies.collect()
    }

    pub fn outcomes(&self, id: MessageId) -> Vec<Outcome> {
        let reports = self.hosts[&id.flow.source.0].reports.iter().filter(|report| report.id == id);
        reports.map(|report| report.outcome.clone()).collect()
    }

    pub fn owes(&self, node: u32, id: MessageId) -> bool {
        self.hosts[&node].node.holdings().iter().any(|holding| holding.flow == id.flow && holding.owed.contains(id.seq))
    }

    /// Starts every node again with another kind of radio.
    pub fn refit(&mut self, radio: RadioSpec) {
        self.radio = radio;
        self.hosts.keys().copied().collect::<Vec<_>>().into_iter().for_each(|node| self.start(node));
    }

    /// How many records of this name the node has sent since the last call for it.
    pub fn count_sent(&mut self, node: u32, name: &str) -> usize {
        self.hosts.get_mut(&node).unwrap().node.take_records_sent().filter(|(kind, _)| kind.name == name).count()
    }

    pub fn flows_in_memory(&self, node: u32) -> usize {
        self.hosts[&node].node.core.common().flows.len()
    }

    fn clocks(&self) -> Now {
        Now { mono: self.now, wall_ms: self.began_ms + self.now.as_millis() as i64 }
    }

    fn drain(&mut self, node: u32) {
        let now = self.clocks();
        while let Some(host) = self.hosts.get_mut(&node) {
            let mut bytes = Vec::new();
            if let Some((id, reply)) = host.node.poll_reply() {
                host.take_reply(now, id, reply);
            } else if let Some(transmit) = host.node.poll_transmit(now, &mut bytes) {
                self.transmit(node, transmit, &bytes);
            } else if let Some(commit) = host.node.poll_commit(now) {
                host.node.handle_committed(now, commit.run()).unwrap();
            } else {
                return;
            }
        }
    }

    fn drain_rogue(&mut self) {
        let now = self.clocks();
        while let Some((transmit, bytes)) = self.rogue.as_mut().and_then(|rogue| rogue.poll_transmit(now)) {
            self.transmit(ROGUE, transmit, &bytes);
        }
    }

    fn transmit(&mut self, from: u32, transmit: Transmit, bytes: &[u8]) {
        for &(_, to) in self.links.range((from, 0)..(from + 1, 0)) {
            if transmit.to.is_none_or(|address| address.ip() == Ipv4Addr::from(to)) {
                let datagram = Datagram { from, to, bytes: bytes.to_vec() };
                self.tape.push(datagram.clone());
                self.in_flight.push_back((self.now + DELAY, datagram));
            }
        }
    }
}

impl Host {
    fn take_reply(&mut self, now: Now, id: RequestId, reply: Reply) {
        match reply {
            Reply::Inbox(_) if self.is_stuck => {}
            Reply::Inbox(page) => {
                self.reads[0].from = Some(page.next);
                self.inbox.extend(page.items.into_iter().map(|(entry, _)| entry));
                self.node.handle_request(now, id, Request::ReadInbox(self.reads[0]));
            }
            Reply::Reports(_) if self.leaves_reports => {}
            Reply::Reports(page) => {
                self.reads[1].from = Some(page.next);
                self.reports.extend(page.items.into_iter().map(|(report, _)| report));
                self.node.handle_request(now, id, Request::ReadReports(self.reads[1]));
            }
            other => self.reply = Some(other),
        }
    }
}
