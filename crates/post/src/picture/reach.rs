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
}

impl Reach {
    pub fn survey(&mut self, nodes: &Nodes, is_reached: impl Fn(NodeId) -> bool, now: Moment) {
        let mut posts = nodes.all().filter(|known| known.role == Some(Role::Post) && known.has_keys);
        if posts.any(|known| !is_reached(known.node)) {
            self.joined_since = now.plus(CATCHING_UP);
        }
    }

    pub fn were_all_joined_since(&self, moment: Moment) -> bool {
        self.joined_since <= moment
    }
}
