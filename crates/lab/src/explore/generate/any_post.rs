//! Cases with messages for any post.

use embermesh_bundle::{Class, NodeId, PIECE_BYTES, Role};
use embermesh_workload::{Fault, FaultKind, Traffic};

use super::{DAY_S, Draw, HOUR_S, milliseconds, once};

/// Long enough for one post after another to be passed over.
pub(super) const STALLS_S: f64 = 600.0;

impl Draw {
    /// Every other node becomes a post, and the rest are not.
    pub(super) fn messages_for_any_post(&mut self) {
        for (index, node) in self.workload.nodes.iter_mut().enumerate() {
            node.role = match node.role {
                _ if index % 2 == 0 => Role::Post,
                Role::Post => Role::Sensor,
                role => role,
            };
        }
        // With a post on every side, few routes would have a relay.
        self.workload.nodes.iter_mut().skip(4).step_by(4).for_each(|node| node.role = Role::Sensor);
        let sources = self.workload.nodes.iter().filter(|node| node.role != Role::Post);
        let sources: Vec<NodeId> = sources.map(|node| node.id).collect();
        let most_bytes = self.workload.nodes.iter().map(|node| node.storage_bytes / 8).min().unwrap_or(0);
        self.workload.is_for_any_post = true;
        for _ in 0..self.pick(&[1, 2, 4]) {
            let kind = self.pick(&[Class::Reading, Class::Reading, Class::Alert, Class::Bulk]);
            let (bytes, count) = match kind {
                Class::Bulk => (most_bytes.min(self.pick(&[5000, 30_000, 200_000])), self.pick(&[1, 1, 2])),
                Class::Alert => (self.pick(&[40, 300, PIECE_BYTES as u64]), self.pick(&[1, 3])),
                _ => (self.pick(&[4, 300, 300, 2049]), self.pick(&[1, 3, 8, 20])),
            };
            let (from, to, at_s) = (self.pick(&sources), Traffic::BEST_POST, self.moment());
            let every_s = milliseconds((self.heal_s - at_s) / count as f64 * self.pick(&[0.0, 1.0, 1.0]));
            let lifetime_s = self.pick(&[5.0, 20.0, 60.0, HOUR_S, 30.0 * DAY_S, 30.0 * DAY_S]);
            self.workload.traffic.push(Traffic { lifetime_s, count, every_s, ..once(at_s, from, to, kind, bytes) });
        }
    }

    pub(super) fn stall_posts(&mut self) {
        for node in self.workload.posts() {
            let at_s = milliseconds(self.moment() * self.pick(&[0.0, 0.5]));
            let for_s = milliseconds((self.heal_s - at_s) * self.pick(&[0.0, 0.5, 0.9, 1.0]));
            self.workload.faults.push(Fault { at_s, node, kind: FaultKind::AppDown, for_s, value: 0.0 });
        }
    }

    /// Perhaps burns a post, and perhaps a source, while that leaves a post and one other node.
    pub(super) fn burn_ends(&mut self) {
        let posts = self.workload.posts();
        let source = self.workload.traffic.iter().rfind(|row| row.to == Traffic::BEST_POST).map(|row| row.from);
        for (node, chance) in [(self.pick(&posts), 0.5)].into_iter().chain(source.map(|node| (node, 0.3))) {
            let burns =
                |other| self.workload.faults.iter().any(|one| (one.node, one.kind) == (other, FaultKind::Destroy));
            let left = || self.workload.nodes.iter().filter(|other| other.id != node && !burns(other.id));
            if !burns(node) && left().count() > 1 && left().any(|other| other.role == Role::Post) && self.chance(chance)
            {
                let at_s = self.busy_moment();
                self.workload.faults.push(Fault { at_s, node, kind: FaultKind::Destroy, for_s: 0.0, value: 0.0 });
            }
        }
    }
}
