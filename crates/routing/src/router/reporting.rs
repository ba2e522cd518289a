//! In rounds, a sensor reports the nodes behind it toward each post, and does not wait for their readings to leave trails.
//!
//! A lookup costs two datagrams for each neighbour that it goes to. With these reports a post seldom needs one, and one that
//! follows a post's tree can pass over the sensors that have nobody behind them, which are most.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};

use super::Router;
use crate::table::Kind;

/// Further reports to one neighbour wait this long for a ride. Lookups find those nodes meanwhile.
const RIDES_WITHIN: Duration = Duration::from_secs(20);

impl Router {
    /// Call it when a trail, a neighbour or a way to a post may be new.
    pub(super) fn report_those_behind(&mut self, now: Instant) {
        if self.role != Role::Sensor {
            return;
        }
        let is_in_rounds = |peer| self.neighbours.get(&peer).is_some_and(|one| one.pace.is_modem);
        let mut reports = Vec::new();
        for (post, selected) in self.gradients.reachable(Kind::Post).filter(|(_, next)| is_in_rounds(next.via)) {
            // A neighbour advertises no route that it has through this node.
            let has_another_way =
                |peer| self.gradients.get(post).is_some_and(|it| it.candidates.iter().any(|one| one.via == peer));
            for (&peer, neighbour) in self.neighbours.iter().filter(|(peer, _)| !has_another_way(**peer)) {
                let behind = if neighbour.is_relay { self.trails.through(peer) } else { Vec::new() };
                reports.extend(behind.into_iter().chain([peer]).map(|node| (node, selected.via)));
            }
            reports.extend(self.leaves.iter().map(|&leaf| (leaf, selected.via)));
        }
        for (node, next) in reports {
            if self.trails.get(node).is_none()
                && let Some(hop) = self.gradient_or_trail(node).filter(|hop| hop.via == node)
            {
                self.learn_trail(node, hop, now);
            }
            if self.trails.tell(node, next)
                && let Some(neighbour) = self.neighbours.get_mut(&next)
            {
                neighbour.trails_found.insert(node);
                let soonest =
                    if std::mem::replace(&mut neighbour.takes_me_for_relay, true) { now + RIDES_WITHIN } else { now };
                neighbour.gather(soonest, Duration::ZERO).bring_forward(&mut self.tell_at);
            }
        }
    }
}
