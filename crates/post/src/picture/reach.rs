//! Since when this post has reached all the others. Nothing here is saved.

use std::time::Duration;

use embermesh_bundle::{NodeId, Role};

use super::nodes::Nodes;
use crate::clock::Moment;

/// Posts that meet again need this long to agree.
const CATCHING_UP: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Reach {
    joined_since: Moment,
    has_others: bool,
}

impl Reach {
    pub fn survey(&mut self, nodes: &Nodes, is_reached: impl Fn(NodeId) -> bool, now: Moment) {
        let posts = Vec::from_iter(nodes.all().filter(|known| known.role == Some(Role::Post) && known.has_keys));
        self.has_others = posts.len() > 1;
        if posts.iter().any(|known| !is_reached(known.node)) {
            self.joined_since = now.plus(CATCHING_UP);
        }
    }

    /// Whether it would have heard of any reading that a node sent to another post just before `moment`.
    ///
    /// Posts tell only a node's latest reading, so they may pass over one that comes in a backlog.
    pub fn has_heard_all_before(&self, moment: Moment, backlog_came: Moment) -> bool {
        self.joined_since <= moment && (!self.has_others || backlog_came.plus(CATCHING_UP) <= moment)
    }
}
