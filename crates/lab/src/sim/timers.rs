//! One deadline for each host, in a tournament tree.
//!
//! Almost every datagram moves its receiver's deadline. A heap would fill with the stale ones; here a move costs
//! a walk towards the root that usually ends after a level or two.

use embermesh_bundle::Instant;

const NEVER: Instant = Instant::from_micros(u64::MAX);

pub struct Timers {
    /// Entry 1 is the root, and the second half are the leaves. Ties go to the lower host.
    tree: Vec<(Instant, u32)>,
}

impl Timers {
    pub fn new(hosts: usize) -> Self {
        Self { tree: vec![(NEVER, 0); 2 * hosts.max(1)] }
    }

    pub fn set(&mut self, host: usize, deadline: Option<Instant>) {
        let mut place = self.tree.len() / 2 + host;
        let mut winner = deadline.map_or((NEVER, 0), |at| (at, host as u32));
        while place > 0 && self.tree[place] != winner {
            self.tree[place] = winner;
            winner = winner.min(self.tree[place ^ 1]);
            place /= 2;
        }
    }

    pub fn first(&self) -> Option<(Instant, usize)> {
        let (at, host) = self.tree[1];
        (at != NEVER).then_some((at, host as usize))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_first_timer_is_always_the_earliest() {
        let mut dice = SmallRng::seed_from_u64(1);
        for hosts in 1..12 {
            let (mut timers, mut deadlines) = (Timers::new(hosts), vec![None; hosts]);
            for _ in 0..500 {
                let host = dice.random_range(0..hosts);
                deadlines[host] = dice.random_bool(0.7).then(|| Instant::from_micros(dice.random_range(0..20)));
                timers.set(host, deadlines[host]);
                assert_eq!(
                    timers.first(),
                    deadlines.iter().zip(0..).filter_map(|(at, host)| Some(((*at)?, host))).min()
                );
            }
        }
    }
}
