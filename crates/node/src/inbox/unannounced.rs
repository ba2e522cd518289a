//! The sources whose messages this node cannot check, because nobody has announced them.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// Anyone can name a stranger as a source, so only a few are remembered, and not for long.
const MOST: usize = 64;
/// A source offers what was refused again within a minute or two.
const REMEMBERED_FOR: Duration = Duration::from_secs(300);

#[derive(Default)]
pub struct Unannounced(BTreeMap<NodeId, Instant>);

impl Unannounced {
    pub(super) fn note(&mut self, source: NodeId, now: Instant) {
        self.0.retain(|&node, &mut heard_at| node != source && now - heard_at < REMEMBERED_FOR);
        if self.0.len() < MOST {
            self.0.insert(source, now);
        }
    }

    /// Returns whether it was among them.
    pub fn forget(&mut self, source: NodeId) -> bool {
        self.0.remove(&source).is_some()
    }

    pub fn recent(&self, now: Instant) -> impl Iterator<Item = NodeId> {
        self.0.iter().filter(move |&(_, &heard_at)| now - heard_at < REMEMBERED_FOR).map(|(&node, _)| node)
    }
}
