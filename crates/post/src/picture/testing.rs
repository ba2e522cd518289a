//! What the picture's tests share.

use std::time::Duration;

use embermesh_api::{Delivery, Health};
use embermesh_bundle::{NodeId, Role};

use super::Picture;
use crate::clock::Moment;
use crate::shelf::Row;

pub const NOW: Moment = Moment(1 << 40);

pub struct Dice(blake3::OutputReader);

impl Dice {
    pub fn new(seed: u32) -> Self {
        Self(blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof())
    }

    pub fn below(&mut self, bound: usize) -> usize {
        let mut bytes = [0; 2];
        self.0.fill(&mut bytes);
        usize::from(u16::from_le_bytes(bytes)) % bound
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())]
    }

    pub fn shuffle<T>(&mut self, items: &mut [T]) {
        (1..items.len()).for_each(|last| items.swap(last, self.below(last + 1)));
    }
}

/// The post `number`, in a fleet whose posts are `posts`.
pub fn post_among(posts: &[u32], number: u32, saved: &[Row]) -> Picture {
    let mut picture = Picture::load(posts.iter().map(|&post| (NodeId(post), Role::Post)), &[], saved).unwrap();
    picture.begin_sharing(NodeId(number), (saved.len() as u32).to_le_bytes(), NOW);
    picture
}

/// A reading from node 2, which its program did not date back.
pub fn reading(to: NodeId, seq: usize, age: Duration, body: &str) -> Delivery {
    let (hops, lifetime, later_start, source_date_s, health, name) = Default::default();
    let (id, len) = (format!("2-{}-reading-00c0ffee1234-{seq}", to.0).parse().unwrap(), body.len() as u64);
    let (body, prior_age) = (Some(body.into()), Some(Duration::ZERO));
    Delivery {
        id,
        len,
        body,
        hops,
        age,
        lifetime,
        later_start,
        source_date_s,
        prior_age,
        health,
        name,
        may_be_older: false,
    }
}

pub fn health_via(next_hop: u32) -> Health {
    let (version, store_percent, backlog, oldest_s, neighbours, gauges, awake_percent) = Default::default();
    Health { version, store_percent, backlog, oldest_s, neighbours, gauges, via: Some(NodeId(next_hop)), awake_percent }
}
