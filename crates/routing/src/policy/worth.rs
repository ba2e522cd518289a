//! What one more holder is worth to a reading, counted in the halvings that its share may already have had.
//!
//! Waits are only means, and the quickest journey often starts from a worse place. So a reading with few copies goes almost
//! anywhere, and one with many only to a much better place. The weights come from a search over simulated patrols
//! (journal/what-a-copy-is-worth.md).

use super::Reach;
use super::ember::Breadth;

/// Between two nodes that expect the usual wait, over one hop of a fast link.
const ON_A_HUB: f32 = 10.5;
const ON_AN_ISLAND: f32 = 6.0;
/// What each doubling adds or takes away.
const PER_GIVERS_WAIT: f32 = 2.5;
const PER_TAKERS_WAIT: f32 = -3.5;
const PER_HOPS: f32 = -1.2;
const PER_COST: f32 = -3.0;
const LEAN: f32 = -5.0;
const WIDE: f32 = 2.0;

const USUAL_WAIT_S: f32 = 350.0;
/// Added to each wait, so that short ones count as alike.
const SLACK_S: f32 = 50.0;
/// The wait of a node that has not heard of the post.
const UNKNOWN_WAIT_S: f32 = 1300.0;
/// A link is fast if 1,000 bytes take no more µs than this, as on 1 Mbit/s that is two thirds idle.
const FAST_COST: f32 = 12_000.0;

/// A partner that could be given copies, and the two nodes' waits for the post.
pub(super) struct Chance {
    pub mine_s: Option<f32>,
    pub theirs_s: Option<f32>,
    pub to_island: bool,
    pub reach: Reach,
}

impl Chance {
    pub fn most_depth(&self, breadth: Breadth) -> Option<u8> {
        let doublings =
            |wait_s: Option<f32>| ((wait_s.unwrap_or(UNKNOWN_WAIT_S) + SLACK_S) / (USUAL_WAIT_S + SLACK_S)).log2();
        let place = if self.to_island { ON_AN_ISLAND } else { ON_A_HUB };
        let gain = PER_GIVERS_WAIT * doublings(self.mine_s) + PER_TAKERS_WAIT * doublings(self.theirs_s);
        let price = PER_HOPS * (self.reach.hops as f32).log2()
            + PER_COST * (self.reach.cost as f32 / FAST_COST).max(1.0).log2();
        let lavishness = match breadth {
            Breadth::Lean => LEAN,
            Breadth::Usual => 0.0,
            Breadth::Wide => WIDE,
        };
        let depth = place + gain + price + lavishness;
        (depth >= 0.0).then_some(depth as u8)
    }
}
