//! Real cores and stores, joined by queues of records in place of the link layer.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::{Instant, MessageId, NodeId, Now};
use embermesh_link::{Event, Lane};
use embermesh_store::{Commit, LogStore, SimDisk};
use embermesh_trust::{Authority, Credentials, Roster};

use super::application::{Application, Naming};
use super::{Scenario, Upset};
use crate::config::{Config, Tuning};
use crate::core::recover::served_on;
use crate::core::{Core, timers};

pub const CAP_BYTES: u64 = 1 << 20;
const FREEZE: Duration = Duration::from_secs(15);
/// A mesh that is whole has settled well within this.
const PATIENCE: Duration = Duration::from_secs(200);

/// What all schedules of a scenario share.
pub struct Cast<'a> {
    pub scenario: &'a Scenario,
    pub naming: Naming,
    /// The destination's application presents a record, and so gets no preludes.
    pub has_a_record: bool,
    credentials: Vec<Credentials>,
}

impl<'a> Cast<'a> {
    pub fn new(scenario: &'a Scenario, naming: Naming) -> Self {
        let authority = Authority::from_seed([1; 32]);
        let nodes = || scenario.roles.iter().enumerate().map(|(index, &role)| (id_of(index), role, index == 0));
        let roster: Roster = nodes().map(|(node, role, issuer)| authority.certify(node, role, issuer, 0)).collect();
        let credentials = nodes().map(|(node, role, issuer)| authority.enrol(node, role, issuer, 0, &roster));
        Self { scenario, naming, has_a_record: false, credentials: credentials.collect() }
    }

    pub fn with_a_record(self) -> Self {
        Self { has_a_record: true, ..self }
    }
}

pub struct Host {
    pub core: Core,
    pub disk: SimDisk,
    commit: Option<Commit>,
}

/// One lane of one direction of a link.
struct Queue {
    link: usize,
    from: usize,
    to: usize,
    lane: Lane,
    records: VecDeque<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Hear(usize),
    Commit(usize),
    Application(usize),
}

pub struct World<'a> {
    pub cast: &'a Cast<'a>,
    pub hosts: Vec<Host>,
    pub applications: Vec<Application>,
    pub wiped: Option<usize>,
    pub now: Instant,
    queues: Vec<Queue>,
    is_up: Vec<bool>,
    delayed: Vec<Step>,
    starts: u8,
    give_up_at: Instant,
}

pub fn id_of(index: usize) -> NodeId {
    NodeId(index as u32 + 1)
}

impl<'a> World<'a> {
    /// Every node has met its neighbours, and nothing has been sent.
    pub fn new(cast: &'a Cast) -> Self {
        let Scenario { roles, links, messages } = cast.scenario;
        let directions = links.iter().enumerate().flat_map(|(link, &(a, b))| [(link, a, b), (link, b, a)]);
        let queue = |(link, from, to), lane| Queue { link, from, to, lane, records: VecDeque::new() };
        let mut world = Self {
            cast,
            hosts: Vec::new(),
            applications: roles.iter().map(|_| Application::default()).collect(),
            wiped: None,
            now: Instant::ZERO,
            queues: directions.flat_map(|way| [queue(way, Lane::Urgent), queue(way, Lane::Normal)]).collect(),
            is_up: vec![false; links.len()],
            delayed: Vec::new(),
            starts: 0,
            give_up_at: Instant::ZERO + PATIENCE,
        };
        world.applications[roles.len() - 1].record = cast.has_a_record.then(Default::default);
        for node in 0..roles.len() {
            let disk = SimDisk::new();
            crate::core::recover::enrol(&mut LogStore::open(disk.clone(), CAP_BYTES).unwrap()).unwrap();
            let host = world.start(node, disk);
            world.hosts.push(host);
        }
        while world.step() {}
        world.applications[0].send(id_of(roles.len() - 1), messages, cast.naming);
        world
    }

    pub fn possible_upsets(&self) -> Vec<Upset> {
        let mut upsets = vec![Upset::Freeze];
        upsets.extend(self.next_step().map(|_| Upset::Delay));
        upsets.extend((0..self.is_up.len()).filter(|&link| self.is_up[link]).map(Upset::Cut));
        for (node, host) in self.hosts.iter().enumerate() {
            upsets.push(Upset::Crash { node, commit_lands: false });
            upsets.extend(host.commit.as_ref().map(|_| Upset::Crash { node, commit_lands: true }));
            let may_wipe = self.wiped.is_none() && (node != 0 || self.cast.naming == Naming::Booking);
            upsets.extend(may_wipe.then_some(Upset::Wipe(node)));
        }
        upsets
    }

    pub fn upset(&mut self, upset: Upset) {
        match upset {
            Upset::Delay => self.delayed.extend(self.next_step()),
            Upset::Cut(link) => self.cut(link),
            Upset::Crash { node, commit_lands } => {
                let commit = self.hosts[node].commit.take();
                if commit.is_some() || self.applications[node].is_after_a_prelude {
                    commit.filter(|_| commit_lands).map(Commit::run);
                    // This commit would have released a page, or taken back the mark for one. Either disk is just what a
                    // crash after the reply would have left. The disk after a prelude is what a restore would have left.
                    let mut store = LogStore::open(self.hosts[node].disk.snapshot(), CAP_BYTES).unwrap();
                    for (flow, pieces) in served_on(&mut store) {
                        let ids = pieces.iter().flatten().map(|seq| MessageId { flow, seq });
                        self.applications[node].lost_in_replies.extend(ids);
                    }
                }
                self.restart(node, self.hosts[node].disk.snapshot());
            }
            Upset::Wipe(node) => {
                self.wiped = Some(node);
                self.restart(node, SimDisk::new());
            }
            Upset::Freeze => {
                let until = self.now + FREEZE;
                while self.now < until {
                    self.pass_time(until);
                }
            }
        }
        self.give_up_at = self.now + PATIENCE;
    }

    /// Returns false when all is settled, or should have been.
    pub fn step(&mut self) -> bool {
        if let Some(step) = self.next_step() {
            self.take(step);
        } else if !self.delayed.is_empty() {
            self.delayed.clear();
        } else if let Some(link) = self.is_up.iter().position(|up| !up) {
            self.join(link);
        } else if self.is_settled() || self.now >= self.give_up_at {
            return false;
        } else {
            self.pass_time(self.give_up_at);
        }
        true
    }

    fn next_step(&self) -> Option<Step> {
        let applications = self.applications.iter().enumerate().filter(|(_, application)| application.has_turn());
        let commits = self.hosts.iter().enumerate().filter(|(_, host)| host.commit.is_some());
        let records = self.queues.iter().enumerate().filter(|(_, queue)| !queue.records.is_empty());
        // Disks are the slowest, which leaves the most unsynced for a crash to take.
        let steps = applications.map(|(node, _)| Step::Application(node));
        let steps = steps.chain(records.map(|(queue, _)| Step::Hear(queue)));
        steps.chain(commits.map(|(node, _)| Step::Commit(node))).find(|step| !self.delayed.contains(step))
    }

    fn take(&mut self, step: Step) {
        self.now += Duration::from_millis(1);
        match step {
            Step::Hear(queue) => {
                let Queue { from, to, lane, .. } = self.queues[queue];
                let bytes = self.queues[queue].records.pop_front().unwrap();
                self.run(to, |core| core.handle_link_event(Event::Record { peer: id_of(from), lane, bytes }));
            }
            Step::Commit(node) => {
                let done = self.hosts[node].commit.take().unwrap().run();
                self.run(node, |core| core.handle_committed(done).unwrap());
            }
            Step::Application(node) => {
                let requests = self.applications[node].take_turn(self.now);
                self.run(node, |core| requests.into_iter().for_each(|(id, request)| core.handle_request(id, request)));
            }
        }
    }

    fn pass_time(&mut self, limit: Instant) {
        let deadlines: Vec<_> =
            self.hosts.iter().map(|host| timers::poll_deadline(&host.core).unwrap_or(limit)).collect();
        self.now =
            deadlines.iter().fold(limit, |soonest, &at| soonest.min(at)).max(self.now + Duration::from_millis(1));
        for (node, at) in deadlines.into_iter().enumerate() {
            if at <= self.now {
                self.run(node, timers::handle_timeout);
            }
        }
    }

    /// Gives a node one input, and collects all that it has to say.
    fn run(&mut self, node: usize, input: impl FnOnce(&mut Core)) {
        let now = self.clocks();
        let host = &mut self.hosts[node];
        host.core.common_mut().clock.tick(now);
        input(&mut host.core);
        let mut said = Vec::new();
        loop {
            host.core.settle();
            if std::mem::take(&mut host.core.common_mut().link_calls).is_empty()
                && said.last().is_none_or(Vec::is_empty)
            {
                break;
            }
            let mut round = Vec::new();
            for queue in self.queues.iter_mut().filter(|queue| queue.from == node && self.is_up[queue.link]) {
                let mut record = Vec::new();
                host.core.pull_in_full(id_of(queue.to), queue.lane, &mut record);
                if !record.is_empty() {
                    round.push(record.clone());
                    host.core.shorten(id_of(queue.to), queue.lane, &mut record, 0);
                    queue.records.push_back(record);
                }
            }
            said.push(round);
        }
        host.commit = host.commit.take().or_else(|| host.core.common_mut().poll_commit(now.mono));
        self.applications[node].in_doubt = host.core.inbox().in_doubt(&host.core.common().flows).collect();
        self.applications[node].hear(host.core.common_mut().replies.drain(..));
        said.iter().flatten().for_each(|record| self.check_record(node, record));
    }

    fn join(&mut self, link: usize) {
        self.is_up[link] = true;
        let (a, b) = self.cast.scenario.links[link];
        for (node, peer) in [(a, b), (b, a)] {
            let certificate = self.cast.credentials[peer].certificate().clone();
            let up =
                Event::Up { peer: id_of(peer), certificate, cost: 8000, min_round_trip: Duration::from_millis(10) };
            self.run(node, |core| core.handle_link_event(up));
        }
    }

    fn cut(&mut self, link: usize) {
        self.is_up[link] = false;
        self.queues.iter_mut().filter(|queue| queue.link == link).for_each(|queue| queue.records.clear());
        let (a, b) = self.cast.scenario.links[link];
        for (node, peer) in [(a, b), (b, a)] {
            self.run(node, |core| core.handle_link_event(Event::Down { peer: id_of(peer) }));
        }
    }

    fn restart(&mut self, node: usize, disk: SimDisk) {
        for (link, &(a, b)) in self.cast.scenario.links.iter().enumerate() {
            if self.is_up[link] && [a, b].contains(&node) {
                self.cut(link);
            }
        }
        self.now += Duration::from_secs(2);
        self.hosts[node] = self.start(node, disk);
        self.applications[node].reconnect();
        self.run(node, |_| {});
    }

    fn start(&mut self, node: usize, disk: SimDisk) -> Host {
        self.starts += 1;
        let credentials = self.cast.credentials[node].clone();
        let config = Config {
            credentials,
            radios: Vec::new(),
            tuning: Tuning::default(),
            memory_bytes: u64::MAX,
            expiry_reports: true,
            wake_every: None,
            enrolled_ms: 0,
            has_battery_clock: true,
            location: None,
        };
        let store = Box::new(LogStore::open(disk.clone(), CAP_BYTES).unwrap());
        Host { core: Core::open(config, store, self.clocks(), &[self.starts; 32]).unwrap(), disk, commit: None }
    }

    fn clocks(&self) -> Now {
        Now { mono: self.now, wall_ms: 1_800_000_000_000 + self.now.as_millis() as i64 }
    }
}
