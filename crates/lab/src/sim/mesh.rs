//! Every host of a workload, and the loop that always does the earliest thing next.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use embermesh_bundle::{Instant, MessageId, NodeId};
use embermesh_link::RadioSpec;
use embermesh_node::api::{Reply, Request, RequestId};
use embermesh_node::{Config, Node};
use embermesh_store::SimDisk;
use embermesh_trust::{Authority, Roster};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::host::{FIRST_DIRECT_REQUEST, Host, World};
use super::inspector::Inspector;
use super::timers::Timers;
use super::{Options, SPOTLIGHT, Spotlight, Stuck};
use crate::check::Inside;
use crate::faults::{self, Action, Step};
use crate::{Airspace, Application, EventKind, Log, Msg, Record, Script, after};

pub struct Mesh {
    script: Arc<Script>,
    world: World,
    hosts: Vec<Host>,
    timers: Timers,
    faults: VecDeque<Step>,
    inspector: Inspector,
    incoming: Vec<u8>,
    direct_requests: u64,
    events: u64,
}

impl Mesh {
    /// Enrols and starts every node, loads the backlog, and stops at time 0.
    pub fn new(script: Arc<Script>, options: Options) -> Result<Self, Stuck> {
        let mut mesh = Self::enrol(script, options)?;
        mesh.start()?;
        Ok(mesh)
    }

    /// Seconds since the clock started.
    pub fn now_s(&self) -> f64 {
        self.world.elapsed().as_micros() as f64 / 1e6
    }

    pub fn run_until(&mut self, t_s: f64) -> Result<(), Stuck> {
        while self.step(t_s)? {}
        Ok(())
    }

    /// Does the next thing, or returns false if the clock reaches `limit_s` first.
    pub fn step(&mut self, limit_s: f64) -> Result<bool, Stuck> {
        let zero = self.world.zero.unwrap_or_default();
        let fault_s = self.faults.front().map_or(f64::INFINITY, |step| step.at_s);
        let inspection_s = self.inspector.next_round_s();
        let pause = after(zero, limit_s.min(fault_s).min(inspection_s));
        let air = self.world.airspace.poll_deadline().map(|at| zero + (at - Instant::ZERO)).filter(|&at| at <= pause);
        let timer = self.timers.first().filter(|&(at, _)| at <= pause && air.is_none_or(|air| at < air));
        self.world.now = self.world.now.max(timer.map(|(at, _)| at).or(air).unwrap_or(pause));

        if let Some((_, index)) = timer {
            self.on_host(index, Host::wake)?;
        } else if air.is_some() {
            self.land()?;
        } else if let Some(step) = self.faults.pop_front_if(|_| fault_s <= limit_s.min(inspection_s)) {
            self.act(step.node, step.action)?;
        } else if inspection_s <= limit_s {
            self.inspector.round(self.now_s(), &mut self.hosts, &self.world.log)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Applies one step of a fault now.
    pub fn act(&mut self, node: NodeId, action: Action) -> Result<(), Stuck> {
        if matches!(action, Action::Restore(_)) {
            self.inspector.note_rollback();
        }
        self.on_host(self.script.index_of(node), |host, world| host.act(world, action))
    }

    /// Makes a request beside the application's. A read of the inbox or the reports would end the application's own.
    pub fn request(&mut self, node: NodeId, request: Request) -> Result<RequestId, Stuck> {
        self.direct_requests += 1;
        let id = RequestId(FIRST_DIRECT_REQUEST + self.direct_requests);
        self.on_host(self.script.index_of(node), |host, world| host.request(world, id, request))?;
        Ok(id)
    }

    /// `Some(None)` if the node stopped before it answered.
    pub fn take_reply(&mut self, id: RequestId) -> Option<Option<Reply>> {
        self.world.direct_replies.remove(&id)
    }

    /// Asks the source to end the lifetime of one of the workload's messages, if it has been accepted.
    pub fn cancel(&mut self, msg: Msg) -> Result<(), Stuck> {
        let Some(id): Option<MessageId> = self.world.log.ids().find_map(|(id, of)| (of == msg).then_some(id)) else {
            return Ok(());
        };
        self.world.log.note(self.world.now, EventKind::Cancelled, id.flow.source, msg);
        self.request(id.flow.source, Request::Cancel(id)).map(drop)
    }

    /// `None` while it is stopped.
    pub fn node(&self, node: NodeId) -> Option<&Node> {
        self.hosts[self.script.index_of(node)].node()
    }

    pub fn disk(&self, node: NodeId) -> &SimDisk {
        &self.hosts[self.script.index_of(node)].disk
    }

    /// Its times count from the workload's time 0.
    pub fn airspace(&mut self) -> &mut Airspace {
        &mut self.world.airspace
    }

    pub fn log(&self) -> &Log {
        &self.world.log
    }

    /// Each time that a node was restarted because a commit had failed.
    pub fn reopenings(&self) -> &[Spotlight] {
        &self.world.reopenings
    }

    /// How many times a host has been run.
    pub fn events(&self) -> u64 {
        self.events
    }

    /// Stops every node, and reads their disks.
    pub fn finish(mut self) -> Result<(Record, Inside), Stuck> {
        self.inspector.round(self.now_s(), &mut self.hosts, &self.world.log)?;
        let (now, elapsed) = (self.world.now, self.world.elapsed());
        let World { mut log, airspace, .. } = self.world;
        for host in self.hosts {
            log.note_holdings(now, host.id, &host.synced_holdings()?);
            log.note_disk(now, host.id, host.peak_disk_bytes());
        }
        Ok((log.into_record(&self.script, airspace.finish(elapsed)), self.inspector.finish()))
    }

    /// A node is told its own role, radios, cap and credentials, and nothing else of the workload.
    pub(super) fn enrol(script: Arc<Script>, options: Options) -> Result<Self, Stuck> {
        let workload = &script.workload;
        // The radio model draws on the seed itself.
        let mut dice = SmallRng::seed_from_u64(!workload.seed);
        let authority = Authority::from_seed(dice.random());
        let roster: Roster = workload
            .nodes
            .iter()
            .map(|node| authority.certify(node.id, node.role, script.is_issuer(node.id), 0))
            .collect();
        let spec = |&channel: &usize| RadioSpec {
            rate_bps: workload.radios[channel].rate_bps,
            mtu: workload.radios[channel].mtu,
        };
        let hosts = workload.nodes.iter().map(|node| {
            SPOTLIGHT.set(Spotlight { node: node.id, t_s: 0.0 });
            let credentials = authority.enrol(node.id, node.role, script.is_issuer(node.id), 0, &roster);
            let config = Config { credentials, radios: node.radios.iter().map(spec).collect(), tuning: options.tuning };
            Host::enrol(config, node.radios.clone(), node.storage_bytes, Application::new(&script, node.id))
        });
        Ok(Self {
            hosts: hosts.collect::<Result<_, _>>()?,
            world: World {
                now: Instant::ZERO,
                zero: None,
                options,
                airspace: Airspace::new(workload),
                log: Log::default(),
                dice,
                direct_replies: BTreeMap::new(),
                outgoing: Vec::new(),
                reopenings: Vec::new(),
            },
            timers: Timers::new(workload.nodes.len()),
            faults: faults::steps(&workload.faults).into(),
            inspector: Inspector::new(&script, options.tuning),
            incoming: Vec::new(),
            direct_requests: 0,
            events: 0,
            script,
        })
    }

    pub(super) fn start(&mut self) -> Result<(), Stuck> {
        for index in 0..self.hosts.len() {
            self.on_host(index, Host::start)?;
        }
        for loading in 0..self.hosts.len() {
            let give_up_at = after(self.world.now, MOST_BACKLOG_S);
            while !self.hosts[loading].application.backlog_is_loaded() {
                let Some((at, index)) = self.timers.first().filter(|&(at, _)| at < give_up_at) else {
                    let cause = "it neither accepts nor refuses its backlog".to_owned();
                    return Err(Stuck { node: self.hosts[loading].id, t_s: 0.0, cause });
                };
                self.world.now = self.world.now.max(at);
                self.on_host(index, Host::wake)?;
            }
        }

        let zero = self.world.now + self.world.options.call_time;
        (self.world.now, self.world.zero) = (zero, Some(zero));
        self.world.log.start_clock(zero);
        (0..self.hosts.len()).try_for_each(|index| {
            self.on_host(index, |host, _| {
                host.application.start_clock(zero);
                host.prompt_application(zero);
                Ok(())
            })
        })
    }

    fn land(&mut self) -> Result<(), Stuck> {
        let mut datagram = std::mem::take(&mut self.incoming);
        while let Some(landing) = self.world.airspace.poll_landing(self.world.elapsed(), &mut datagram) {
            let index = self.script.index_of(landing.to);
            self.on_host(index, |host, world| host.receive(world, landing.channel, landing.from, &mut datagram))?;
        }
        self.incoming = datagram;
        Ok(())
    }

    #[inline]
    fn on_host(
        &mut self,
        index: usize,
        work: impl FnOnce(&mut Host, &mut World) -> Result<(), Stuck>,
    ) -> Result<(), Stuck> {
        let t_s = self.now_s();
        let host = &mut self.hosts[index];
        SPOTLIGHT.set(Spotlight { node: host.id, t_s });
        self.events += 1;
        work(host, &mut self.world)?;
        self.timers.set(index, host.deadline());
        if self.inspector.watches_every_step() && (host.disk_changed || self.inspector.has_news(&self.world.log)) {
            self.inspector.step(t_s, &mut self.hosts, &self.world.log)?;
        }
        Ok(())
    }
}

/// Far longer than any backlog takes to load.
const MOST_BACKLOG_S: f64 = 3600.0;
