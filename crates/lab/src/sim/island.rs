//! Hosts that hear nobody but each other, and the loop that always does their earliest thing next.
//!
//! The whole mesh is one such island. For a few seconds at a time it falls into hundreds, since contacts are known
//! in advance. Running those one by one keeps each in the processor's cache, and they can run on different threads.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::host::{Host, World};
use super::timers::Timers;
use super::{SPOTLIGHT, Spotlight, Stuck};
use crate::islands::label;

pub struct Island {
    pub world: World,
    pub hosts: Vec<Host>,
    indices: FxHashMap<NodeId, usize>,
    timers: Timers,
    incoming: Vec<u8>,
    /// How many times a host has been run.
    pub events: u64,
}

impl Island {
    pub fn new(world: World, hosts: Vec<Host>) -> Self {
        let mut timers = Timers::new(hosts.len());
        hosts.iter().enumerate().for_each(|(index, host)| timers.set(index, host.deadline()));
        let indices = hosts.iter().map(|host| host.id).zip(0..).collect();
        Self { world, hosts, indices, timers, incoming: Vec::new(), events: 0 }
    }

    pub fn host(&self, node: NodeId) -> &Host {
        &self.hosts[self.indices[&node]]
    }

    /// Does the next thing, or returns false if the clock reaches `until` first.
    pub fn step(&mut self, until: Instant) -> Result<bool, Stuck> {
        let air =
            self.world.zero.zip(self.world.airspace.poll_deadline()).map(|(zero, at)| zero + (at - Instant::ZERO));
        let air = air.filter(|&at| at <= until);
        let timer = self.timers.first().filter(|&(at, _)| at <= until && air.is_none_or(|air| at < air));
        self.world.now = self.world.now.max(timer.map(|(at, _)| at).or(air).unwrap_or(until));
        match (timer, air) {
            (Some((_, index)), _) => self.run_host(index, Host::wake)?,
            (None, Some(_)) => self.land()?,
            (None, None) => return Ok(false),
        }
        Ok(true)
    }

    pub fn on_host(
        &mut self,
        node: NodeId,
        work: impl FnOnce(&mut Host, &mut World) -> Result<(), Stuck>,
    ) -> Result<(), Stuck> {
        self.run_host(self.indices[&node], work)
    }

    /// Runs to `until` in as many parts as the contacts allow. The outcome does not depend on the number of threads.
    pub fn run_in_parts(&mut self, until: Instant) -> Result<(), Stuck> {
        let (mut parts, part_of) = self.split(until);
        let mut by_size: Vec<&mut Self> = parts.iter_mut().collect();
        by_size.sort_by_key(|part| Reverse(part.hosts.len()));
        let run = |part: &mut Self| {
            while part.step(until)? {}
            Ok(())
        };
        // A bridge hands them out in order, so the largest does not start last.
        let failures = by_size.into_iter().par_bridge().map(run).filter_map(Result::<(), Stuck>::err);
        let failure = failures.min_by_key(|stuck| stuck.node);
        self.join(parts, &part_of);
        self.world.now = self.world.now.max(until);
        failure.map_or(Ok(()), Err)
    }

    /// Returns the parts, and the one that each host went to.
    fn split(&mut self, until: Instant) -> (Vec<Self>, Vec<usize>) {
        let (world, indices) = (&mut self.world, &self.indices);
        let air_until = world.elapsed() + (until - world.now);
        let pairs = world.airspace.pairs_in_earshot(world.elapsed(), air_until);
        let mut islands = Vec::new();
        label(self.hosts.len(), pairs.map(|pair| pair.map(|node| indices[&node] as u32)), &mut islands);

        let (mut groups, mut part_of) = (Vec::<Vec<Host>>::new(), Vec::new());
        for (host, first) in self.hosts.drain(..).zip(islands) {
            let part = part_of.get(first as usize).copied().unwrap_or(groups.len());
            groups.resize_with(groups.len().max(part + 1), Vec::new);
            groups[part].push(host);
            part_of.push(part);
        }
        let airspaces = world.airspace.split(air_until, groups.len(), |node| part_of[indices[&node]]);
        let part = |(hosts, airspace)| {
            let (log, dice) = (world.log.fork(), SmallRng::from_rng(&mut world.dice));
            let (direct_replies, outgoing, reopenings) = (BTreeMap::new(), Vec::new(), Vec::new());
            Self::new(World { airspace, log, dice, direct_replies, outgoing, reopenings, ..*world }, hosts)
        };
        (groups.into_iter().zip(airspaces).map(part).collect(), part_of)
    }

    fn join(&mut self, parts: Vec<Self>, part_of: &[usize]) {
        let mut groups = Vec::new();
        for Self { world, hosts, events, .. } in parts {
            self.world.airspace.join(world.airspace);
            self.world.log.merge(world.log);
            self.world.direct_replies.extend(world.direct_replies);
            self.world.reopenings.extend(world.reopenings);
            self.events += events;
            groups.push(hosts.into_iter());
        }
        self.hosts.extend(part_of.iter().filter_map(|&part| groups[part].next()));
        self.hosts.iter().enumerate().for_each(|(index, host)| self.timers.set(index, host.deadline()));
    }

    fn land(&mut self) -> Result<(), Stuck> {
        let mut datagram = std::mem::take(&mut self.incoming);
        while let Some(landing) = self.world.airspace.poll_landing(self.world.elapsed(), &mut datagram) {
            self.on_host(landing.to, |host, world| host.receive(world, landing.channel, landing.from, &mut datagram))?;
        }
        self.incoming = datagram;
        Ok(())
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
