//! Which bulletins two neighbours have, and when a fresher one is worth its air.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Seq};

use super::is_narrow;
use crate::neighbour::Neighbour;
use crate::relay::copies::Bulletins;
use crate::relay::view::View;

/// A post's bulletins take up to one part in this many of a link's time.
const AIR_PARTS: u64 = 100;
const USUAL_BYTES: u64 = 1000;
const LEAST_STEP_S: u64 = 20;
const LONGEST_STEP_S: u64 = 1200;
/// With fewer flows than this at stake, a node on a narrow link waits longer in proportion.
const MANY_FLOWS: usize = 128;
const MOST_POSTS: usize = 32;
/// A node wants a post's bulletins for this long after it has had to do with that post's logs.
pub const OF_INTEREST_FOR: Duration = Duration::from_secs(1800);

/// The number below which a bulletin says that a flow needs no more copies. A post speaks for the flows that end there, and
/// for its own urgent ones, of which it has the receipts.
pub fn covered(bulletins: &Bulletins, id: FlowId) -> Seq {
    let issuers = id.class.is_urgent().then(|| bulletins.mark_by(id.source, &id));
    bulletins.mark_by(id.destination, &id).max(issuers.unwrap_or(0))
}

/// How much fresher a bulletin must be to cross this link.
fn step_s(link: &Neighbour) -> i64 {
    (u64::from(link.cost) * USUAL_BYTES / 1000 * AIR_PARTS / 1_000_000).clamp(LEAST_STEP_S, LONGEST_STEP_S) as i64
}

/// The same, for a node that holds spares of `held` flows, and is about to request those of `queued`.
pub fn worthwhile_step_s(view: &View, link: &Neighbour, held: usize, queued: usize) -> i64 {
    let at_stake = if is_narrow(view, link) { held / 2 + 2 * queued } else { MANY_FLOWS };
    // One that has no spares may stand between the post and those that have.
    (step_s(link) * MANY_FLOWS as i64 / at_stake.clamp(1, MANY_FLOWS) as i64).min(LONGEST_STEP_S as i64)
}

/// When a bulletin of this age was signed, in seconds of this node's clock.
pub fn signed_s(age_s: u16, now: Instant) -> i64 {
    (now.as_millis() / 1000).cast_signed() - i64::from(age_s)
}

/// By post, when the bulletins were signed that a neighbour offers, and those that it has been told of.
#[derive(Default)]
pub struct Editions {
    offered: BTreeMap<NodeId, i64>,
    known: BTreeMap<NodeId, i64>,
}

impl Editions {
    pub fn hear(&mut self, view: &View, ages: &[(NodeId, u16)]) {
        for &(post, age_s) in ages.iter().filter(|(post, _)| view.keyring.is_post(*post)).take(MOST_POSTS) {
            self.offered.insert(post, signed_s(age_s, view.now));
            self.note_known(post, age_s, view.now);
        }
    }

    pub fn note_known(&mut self, post: NodeId, age_s: u16, now: Instant) {
        let known = self.known.entry(post).or_insert(i64::MIN);
        *known = signed_s(age_s, now).max(*known);
    }

    /// The editions that the neighbour may want. They then count as told.
    pub fn poll_untold(&mut self, view: &View, bulletins: &Bulletins, taker: &Neighbour) -> Vec<(NodeId, u16)> {
        let own = view.writes_bulletins().then_some((view.me, 0));
        let at_hand = bulletins.ages(view.now).filter(|&(post, _)| post != view.me).chain(own);
        let is_fresher = |&(post, age_s): &(NodeId, u16)| {
            let known = self.known.get(&post);
            post != taker.node && known.is_none_or(|known| signed_s(age_s, view.now) >= known + step_s(taker))
        };
        let untold: Vec<_> = at_hand.filter(is_fresher).collect();
        untold.iter().for_each(|&(post, age_s)| self.note_known(post, age_s, view.now));
        untold
    }

    /// Takes an offer for which `is_wanted` holds, given its post and when it was signed. So each is asked for only once.
    pub fn take_offer(&mut self, is_wanted: impl Fn(NodeId, i64) -> bool) -> Option<NodeId> {
        let (&post, _) = self.offered.iter().find(|&(&post, &signed_s)| is_wanted(post, signed_s))?;
        self.offered.remove(&post).map(|_| post)
    }
}
