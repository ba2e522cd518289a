//! Runs one large island on many threads.
//!
//! Nothing that a host sends can land sooner than a radio's delay. So for that long the air already knows all that will
//! land, and the hosts can run side by side. Then the air takes what they sent, in order of time, on one thread.

use std::time::Duration;

use embermesh_bundle::Instant;
use rayon::prelude::*;

use super::crew::Crew;
use super::datagrams::Datagrams;
use super::{Stuck, TICK};
use crate::{Airspace, Landing};

/// A smaller island, or a shorter delay, has too little to do in one step to pay for waking the threads.
const LEAST_HOSTS: usize = 2000;
const LEAST_DELAY: Duration = Duration::from_millis(1);
/// A step with fewer stays on one thread.
const LANDINGS_WORTH_SHARING: usize = 32;
/// Fixed, since each has its own dice and the outcome must not depend on the number of threads.
const SHARES: usize = 64;

/// Some of the hosts, and what lands on them in this step.
struct Share {
    crew: Crew,
    landings: Datagrams<Landing>,
}

pub fn pays_for(whole: &Crew, airspace: &Airspace) -> bool {
    whole.hosts.len() >= LEAST_HOSTS && airspace.least_delay() >= LEAST_DELAY
}

pub fn run(whole: &mut Crew, airspace: &mut Airspace, until: Instant) -> Result<(), Stuck> {
    // Dealt in turn, since the busy hubs stand together in a workload.
    let share_of: Vec<usize> = (0..whole.hosts.len()).map(|host| host % SHARES).collect();
    let share = |crew| Share { crew, landings: Datagrams::default() };
    let mut shares: Vec<Share> = whole.split(&share_of).into_iter().map(share).collect();
    let outcome = run_shares(whole, &mut shares, &share_of, airspace, until);
    whole.join(shares.into_iter().map(|share| share.crew), &share_of, until);
    outcome
}

fn run_shares(
    Crew { world, indices, .. }: &mut Crew,
    shares: &mut [Share],
    share_of: &[usize],
    airspace: &mut Airspace,
    until: Instant,
) -> Result<(), Stuck> {
    let mut datagram = Vec::new();
    loop {
        let air = airspace.poll_deadline().and_then(|at| world.moment(at));
        let next = shares.iter().filter_map(|share| share.crew.deadline()).chain(air).min();
        let Some(next) = next.filter(|&at| at <= until) else { return Ok(()) };
        world.now = world.now.max(next);
        let (now, ahead) = (world.elapsed(), airspace.least_delay().min(until - world.now));
        let mut landed = 0;
        while let Some(landing) = airspace.poll_landing_ahead(now, ahead, &mut datagram) {
            shares[share_of[indices[&landing.to]]].landings.push(landing, &datagram);
            landed += 1;
        }

        world.now += ahead;
        let run = |share: &mut Share| share.run(world.now).err();
        let failure = if landed < LANDINGS_WORTH_SHARING {
            shares.iter_mut().find_map(run)
        } else {
            shares.par_iter_mut().with_max_len(1).filter_map(run).reduce_with(|first, _| first)
        };
        failure.map_or_else(|| transmit(shares, airspace), Err)?;
    }
}

fn transmit(shares: &mut [Share], airspace: &mut Airspace) -> Result<(), Stuck> {
    shares.iter_mut().for_each(|share| share.crew.count_naps(airspace));
    let mut order = Vec::new();
    for (share, Share { crew, .. }) in shares.iter().enumerate() {
        order.extend(crew.world.sent.labels().enumerate().map(|(index, sent)| (sent.at, share, index)));
    }
    order.sort_unstable();
    order.into_iter().try_for_each(|(_, share, index)| shares[share].crew.transmit(index, airspace))?;
    shares.iter_mut().for_each(|share| share.crew.world.sent.clear());
    Ok(())
}

impl Share {
    fn run(&mut self, until: Instant) -> Result<(), Stuck> {
        for index in 0..self.landings.len() {
            let (landing, datagram) = self.landings.get_mut(index);
            let at = self.crew.world.moment(landing.at).expect("nothing lands before the clock starts");
            while self.crew.wake_before(at)? {}
            self.crew.world.now = self.crew.world.now.max(at);
            self.crew.receive(landing, datagram)?;
        }
        self.landings.clear();
        while self.crew.wake_before(until + TICK)? {}
        Ok(())
    }
}
