//! The hosts that one thread runs, with their deadlines. What they send waits in their world for the air.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rustc_hash::FxHashMap;

use super::datagrams::Datagrams;
use super::host::{Host, World};
use super::timers::Timers;
use super::{SPOTLIGHT, Spending, Spotlight, Stuck};
use crate::{Airspace, Landing};

pub struct Crew {
    pub world: World,
    pub hosts: Vec<Host>,
    pub indices: FxHashMap<NodeId, usize>,
    timers: Timers,
    /// How many times a host has been run.
    pub events: u64,
}

impl Crew {
    pub fn new(world: World, hosts: Vec<Host>) -> Self {
        let mut timers = Timers::new(hosts.len());
        hosts.iter().enumerate().for_each(|(index, host)| timers.set(index, host.deadline()));
        let indices = hosts.iter().map(|host| host.id).zip(0..).collect();
        Self { world, hosts, indices, timers, events: 0 }
    }

    pub fn host(&self, node: NodeId) -> &Host {
        &self.hosts[self.indices[&node]]
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.timers.first().map(|(at, _)| at)
    }

    /// Wakes the first host that is due before `end`, if there is one.
    pub fn wake_before(&mut self, end: Instant) -> Result<bool, Stuck> {
        let Some((at, index)) = self.timers.first().filter(|&(at, _)| at < end) else { return Ok(false) };
        self.world.now = self.world.now.max(at);
        self.run_host(index, Host::wake).map(|()| true)
    }

    pub fn receive(&mut self, landing: Landing, datagram: &mut [u8]) -> Result<(), Stuck> {
        self.on_host(landing.to, |host, world| host.receive(world, landing.channel, landing.from, datagram))
    }

    pub fn on_host(
        &mut self,
        node: NodeId,
        work: impl FnOnce(&mut Host, &mut World) -> Result<(), Stuck>,
    ) -> Result<(), Stuck> {
        self.run_host(self.indices[&node], work)
    }

    /// Gives the air one of the datagrams that wait in `world.sent`.
    pub fn transmit(&mut self, index: usize, airspace: &mut Airspace) -> Result<(), Stuck> {
        let (sent, datagram) = self.world.sent.get_mut(index);
        airspace.send(sent.at, sent.channel, sent.from, sent.to, datagram).map_err(|too_large| Stuck {
            node: sent.from,
            t_s: sent.at.as_micros() as f64 / 1e6,
            cause: too_large.to_string(),
        })
    }

    /// Tells the air of the sleeps that have ended. Call it before what their hosts have sent since goes on air.
    pub fn count_naps(&mut self, airspace: &mut Airspace) {
        self.world.naps.drain(..).for_each(|(node, nap)| airspace.count_nap(node, nap));
    }

    /// Deals each host to the part that `part_of` names for it. Each part has dice and a log of its own.
    pub fn split(&mut self, part_of: &[usize]) -> Vec<Self> {
        let mut groups = Vec::<Vec<Host>>::new();
        for (host, &part) in self.hosts.drain(..).zip(part_of) {
            groups.resize_with(groups.len().max(part + 1), Vec::new);
            groups[part].push(host);
        }
        let whole = &mut self.world;
        let part = |hosts| {
            let world = World {
                log: whole.log.fork(),
                dice: SmallRng::from_rng(&mut whole.dice),
                direct_replies: BTreeMap::new(),
                outgoing: Vec::new(),
                sent: Datagrams::default(),
                naps: Vec::new(),
                reopenings: Vec::new(),
                spending: Spending::default(),
                ..*whole
            };
            Self::new(world, hosts)
        };
        groups.into_iter().map(part).collect()
    }

    /// Takes back the parts of a split, which have run to `until`.
    pub fn join(&mut self, parts: impl IntoIterator<Item = Self>, part_of: &[usize], until: Instant) {
        let mut groups = Vec::new();
        for Self { world, hosts, events, .. } in parts {
            self.world.log.merge(world.log);
            self.world.direct_replies.extend(world.direct_replies);
            self.world.reopenings.extend(world.reopenings);
            self.world.spending.merge(world.spending);
            self.events += events;
            groups.push(hosts.into_iter());
        }
        self.hosts.extend(part_of.iter().filter_map(|&part| groups[part].next()));
        self.hosts.iter().enumerate().for_each(|(index, host)| self.timers.set(index, host.deadline()));
        self.world.now = self.world.now.max(until);
    }

    fn run_host(
        &mut self,
        index: usize,
        work: impl FnOnce(&mut Host, &mut World) -> Result<(), Stuck>,
    ) -> Result<(), Stuck> {
        let host = &mut self.hosts[index];
        SPOTLIGHT.set(Spotlight { node: host.id, t_s: self.world.elapsed_s() });
        self.events += 1;
        work(host, &mut self.world)?;
        self.timers.set(index, host.deadline());
        Ok(())
    }
}
