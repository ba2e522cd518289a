//! Which other posts this one cannot reach. Nothing here is saved.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_bundle::{NodeId, Role};

use super::nodes::Nodes;
use crate::clock::Moment;

/// Posts that meet again need this long to agree.
const CATCHING_UP: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Reach {
    apart: BTreeSet<NodeId>,
    joined_since: Moment,
}

impl Reach {
    pub fn survey(&mut self, nodes: &Nodes, is_reached: impl Fn(NodeId) -> bool, now: Moment) {
        let posts = nodes.all().filter(|known| known.role == Some(Role::Post) && known.has_keys);
        self.apart = posts.map(|known| known.node).filter(|&post| !is_reached(post)).collect();
        if !self.apart.is_empty() {
            self.joined_since = now.plus(CATCHING_UP);
        }
    }

    pub fn is_apart(&self, post: NodeId) -> bool {
        self.apart.contains(&post)
    }

    pub fn were_all_joined_since(&self, moment: Moment) -> bool {
        self.joined_since <= moment
    }
}
