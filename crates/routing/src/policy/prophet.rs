//! PRoPHET (RFC 6693): copy to whoever has a higher delivery predictability. Kept as a yardstick.

use std::collections::BTreeMap;

use embermesh_bundle::{FlowId, Instant, NodeId, Role};

use super::{CopyRule, Encounter, Profile, Scheme};

const ENCOUNTER_FIRST: f32 = 0.5;
const ENCOUNTER_MAX: f32 = 0.7;
const FIRST_THRESHOLD: f32 = 0.1;
const BETA: f32 = 0.9;
const GAMMA: f32 = 0.999;
const DELTA: f32 = 0.01;
/// The RFC leaves this to the deployment. A post must be remembered for longer than a carrier's round.
const TIME_UNIT_S: f32 = 30.0;
const TYPICAL_INTERVAL_S: f32 = 600.0;
/// As many as fit in one record.
const MOST_LISTED: usize = 2000;

#[derive(Default)]
struct Entry {
    predictability: f32,
    last_met: Option<Instant>,
}

pub(super) struct Prophet {
    me: NodeId,
    table: BTreeMap<NodeId, Entry>,
    aged_at: Instant,
}

impl Prophet {
    pub fn new(me: NodeId, now: Instant) -> Self {
        Self { me, table: BTreeMap::new(), aged_at: now }
    }

    fn decay(&self, now: Instant) -> f32 {
        GAMMA.powf((now - self.aged_at).as_secs_f32() / TIME_UNIT_S)
    }

    fn age(&mut self, now: Instant) {
        let decay = self.decay(now);
        self.aged_at = now;
        self.table.retain(|_, entry| {
            entry.predictability *= decay;
            entry.predictability >= FIRST_THRESHOLD
        });
    }

    /// Counts a meeting for less if it follows closely on the last, so that flapping does not inflate it.
    fn encounter(&mut self, peer: NodeId, now: Instant) -> f32 {
        let entry = self.table.entry(peer).or_default();
        let interval_s = entry.last_met.replace(now).map_or(f32::MAX, |last| (now - last).as_secs_f32());
        let gain = ENCOUNTER_MAX * (interval_s / TYPICAL_INTERVAL_S).min(1.0);
        entry.predictability = match entry.predictability {
            old if old < FIRST_THRESHOLD => ENCOUNTER_FIRST,
            old => old + (1.0 - DELTA - old) * gain,
        };
        entry.predictability
    }
}

impl Scheme for Prophet {
    fn meet(&mut self, other: Encounter, _heard_since: Instant, now: Instant) {
        self.age(now);
        let direct = self.encounter(other.peer, now);
        for &(node, theirs) in other.profile.prospects.iter().filter(|(node, _)| *node != self.me) {
            let transitive = direct * unscaled(theirs) * BETA;
            if transitive >= FIRST_THRESHOLD {
                let entry = self.table.entry(node).or_default();
                entry.predictability = entry.predictability.max(transitive);
            }
        }
    }

    /// A live route to a post counts as meeting it, as it does for the default scheme.
    fn reach(&mut self, posts: &[NodeId], now: Instant) {
        self.age(now);
        for &post in posts {
            self.encounter(post, now);
        }
    }

    fn profile(&mut self, _: Role, now: Instant) -> Profile {
        self.age(now);
        let scaled = |(&node, entry): (&NodeId, &Entry)| (node, (entry.predictability * SCALE) as u16);
        Profile { prospects: self.table.iter().map(scaled).take(MOST_LISTED).collect(), ..Profile::default() }
    }

    /// The RFC repeats its exchange during a long contact, so that a sensor learns which neighbours carriers pass.
    /// Here it happens once a meeting, and the route to the nearest carrier stands in for the repeats.
    fn drains_islands(&self) -> bool {
        true
    }

    fn copy_rule(&self, flow: &FlowId, _: bool, other: Encounter, now: Instant) -> Option<CopyRule> {
        let mine = self.table.get(&flow.destination).map_or(0.0, |entry| entry.predictability * self.decay(now));
        (unscaled(other.profile.prospect(flow.destination)?) > mine).then(CopyRule::default)
    }
}

/// One byte on air.
const SCALE: f32 = 127.0;

fn unscaled(figure: u16) -> f32 {
    (f32::from(figure) / SCALE).min(1.0)
}
