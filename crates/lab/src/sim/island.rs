//! Hosts that hear nobody but each other, and the loop that always does their earliest thing next.
//!
//! The whole mesh is one such island. For a few seconds at a time it falls into hundreds, since contacts are known
//! in advance. Running those one by one keeps each in the processor's cache, and they can run on different threads.

use std::cmp::Reverse;

use embermesh_bundle::{Instant, NodeId};
use rayon::prelude::*;

use super::crew::Crew;
use super::host::{Host, World};
use super::{Stuck, TICK, lockstep};
use crate::Airspace;
use crate::islands::label;

pub struct Island {
    pub crew: Crew,
    pub airspace: Airspace,
    incoming: Vec<u8>,
}

impl Island {
    pub fn new(crew: Crew, airspace: Airspace) -> Self {
        Self { crew, airspace, incoming: Vec::new() }
    }

    /// Does the next thing, or returns false if the clock reaches `until` first.
    pub fn step(&mut self, until: Instant) -> Result<bool, Stuck> {
        let air = self.airspace.poll_deadline().and_then(|at| self.crew.world.moment(at)).filter(|&at| at <= until);
        if self.crew.wake_before(air.unwrap_or(until + TICK))? {
            return self.transmit().map(|()| true);
        }
        self.crew.world.now = self.crew.world.now.max(air.unwrap_or(until));
        while air.is_some()
            && let Some(landing) = self.airspace.poll_landing(self.crew.world.elapsed(), &mut self.incoming)
        {
            self.crew.receive(landing, &mut self.incoming)?;
            self.transmit()?;
        }
        Ok(air.is_some())
    }

    pub fn on_host(
        &mut self,
        node: NodeId,
        work: impl FnOnce(&mut Host, &mut World) -> Result<(), Stuck>,
    ) -> Result<(), Stuck> {
        self.crew.on_host(node, work)?;
        self.transmit()
    }

    /// Runs to `until` in as many parts as the contacts allow. The outcome does not depend on the number of threads.
    pub fn run_in_parts(&mut self, until: Instant) -> Result<(), Stuck> {
        let (mut parts, part_of) = self.split(until);
        let mut by_size: Vec<&mut Self> = parts.iter_mut().collect();
        by_size.sort_by_key(|part| Reverse(part.crew.hosts.len()));
        // A bridge hands them out in order, so the largest does not start last.
        let failures = by_size.into_iter().par_bridge().filter_map(|part| part.run(until).err());
        let failure = failures.min_by_key(|stuck| stuck.node);
        let crews = parts.into_iter().map(|part| {
            self.airspace.join(part.airspace);
            part.crew
        });
        self.crew.join(crews, &part_of, until);
        failure.map_or(Ok(()), Err)
    }

    fn run(&mut self, until: Instant) -> Result<(), Stuck> {
        if lockstep::pays_for(&self.crew, &self.airspace) {
            return lockstep::run(&mut self.crew, &mut self.airspace, until);
        }
        while self.step(until)? {}
        Ok(())
    }

    /// Returns the parts, and the one that each host went to.
    fn split(&mut self, until: Instant) -> (Vec<Self>, Vec<usize>) {
        let Crew { world, hosts, indices, .. } = &self.crew;
        let air_until = world.elapsed() + (until - world.now);
        let pairs = self.airspace.pairs_in_earshot(world.elapsed(), air_until);
        let mut islands = Vec::new();
        label(hosts.len(), pairs.map(|pair| pair.map(|node| indices[&node] as u32)), &mut islands);

        let (mut parts, mut part_of) = (0, Vec::new());
        for first in islands {
            let part = part_of.get(first as usize).copied().unwrap_or(parts);
            parts = parts.max(part + 1);
            part_of.push(part);
        }
        let airspaces = self.airspace.split(air_until, parts, |node| part_of[indices[&node]]);
        let parts = self.crew.split(&part_of).into_iter().zip(airspaces);
        (parts.map(|(crew, airspace)| Self::new(crew, airspace)).collect(), part_of)
    }

    fn transmit(&mut self) -> Result<(), Stuck> {
        self.crew.count_naps(&mut self.airspace);
        (0..self.crew.world.sent.len()).try_for_each(|index| self.crew.transmit(index, &mut self.airspace))?;
        self.crew.world.sent.clear();
        Ok(())
    }
}
