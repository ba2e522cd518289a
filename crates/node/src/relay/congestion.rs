//! Spare copies of readings yield when the air is short.
//!
//! A node cannot hear all that fills a shared channel, but the link slows a radio whose answers come late. While it
//! does, the node gives no copies over that radio, and the air is left to what has a route or is on one disk.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_link::Link;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// A radio that may send for less than this share of the time is congested.
const LEAST_PACE: f32 = 0.1;
/// The pace recovers in seconds, and copies that came back as soon would only fill the channel again.
const YIELD_FOR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Congestion {
    sample_at: Instant,
    /// For each radio, until when copies yield on it.
    until: Vec<Instant>,
    /// While some radio is congested, the neighbours that are known to be reached by another.
    spared: Option<BTreeSet<NodeId>>,
}

impl Congestion {
    pub fn affects(&self, peer: NodeId) -> bool {
        self.spared.as_ref().is_some_and(|spared| !spared.contains(&peer))
    }

    /// Returns whether a neighbour that was affected no longer is.
    pub fn sample(&mut self, link: &Link, mut neighbours: impl Iterator<Item = NodeId> + Clone, now: Instant) -> bool {
        if now < self.sample_at {
            return false;
        }
        self.sample_at = now + SAMPLE_EVERY;
        self.until.resize(link.radio_reports(now).count(), Instant::ZERO);
        for (until, radio) in self.until.iter_mut().zip(link.radio_reports(now)) {
            if radio.pace < LEAST_PACE {
                *until = now + YIELD_FOR;
            }
        }
        let is_spared = |&peer: &NodeId| link.link_report(peer).is_some_and(|one| self.until[one.radio] <= now);
        let is_congested = self.until.iter().any(|&until| until > now);
        let spared = is_congested.then(|| neighbours.clone().filter(is_spared).collect());
        let before = std::mem::replace(&mut self.spared, spared);
        before.is_some_and(|before| neighbours.any(|peer| !before.contains(&peer) && !self.affects(peer)))
    }
}
