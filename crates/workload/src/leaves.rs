//! Leaves, which are sensors on microcontrollers, and what a workload can ask of them.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use embermesh_bundle::{BadName, Class, LEAFS_BODY_BYTES, NodeId, Role};

use crate::{Error, Node, Traffic, Workload};

const FLASH_BYTES: std::ops::RangeInclusive<u64> = 24 << 10..=16 << 20;
const USUAL_FLASH_BYTES: u64 = 256 << 10;

/// A node's role, as files name it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Kind {
    pub role: Role,
    pub is_leaf: bool,
}

impl FromStr for Kind {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let is_leaf = text.eq_ignore_ascii_case("leaf");
        let role = if is_leaf { Ok(Role::Sensor) } else { text.parse() };
        role.map(|role| Self { role, is_leaf })
            .map_err(|bad| BadName { expected: "sensor, drone, truck, post or leaf", ..bad })
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if self.is_leaf { f.pad("leaf") } else { self.role.fmt(f) }
    }
}

impl Kind {
    pub(crate) fn usual_storage_bytes(self) -> u64 {
        if self.is_leaf { USUAL_FLASH_BYTES } else { Node::usual_storage_bytes(self.role) }
    }
}

impl Workload {
    pub fn is_leaf(&self, node: NodeId) -> bool {
        self.leaves.contains(&node)
    }

    pub fn kind_of(&self, node: &Node) -> Kind {
        Kind { role: node.role, is_leaf: self.is_leaf(node.id) }
    }

    /// Refuses a workload that asks of a leaf what none can do.
    pub(crate) fn with_leaves_checked(self, path: &Path) -> Result<Self, Error> {
        self.check_leaves().map_err(|cause| Error::in_file(path, cause))?;
        Ok(self)
    }

    fn check_leaves(&self) -> Result<(), String> {
        for Node { id, radios, storage_bytes, .. } in self.nodes.iter().filter(|node| self.is_leaf(node.id)) {
            if !matches!(radios[..], [radio] if self.radios[radio].collisions) {
                return Err(format!("leaf {id} must have one radio, and that must be a modem"));
            } else if !FLASH_BYTES.contains(storage_bytes) {
                return Err(format!(
                    "leaf {id} must have from {} to {} bytes of storage",
                    FLASH_BYTES.start(),
                    FLASH_BYTES.end()
                ));
            } else if self.wake_every_s.is_some() {
                return Err("a leaf's parent must stay awake, so leaves cannot go with `wake_every_s`".to_owned());
            }
        }
        let posts = self.posts();
        for row in self.traffic.iter().filter(|row| self.is_leaf(row.from) || self.is_leaf(row.to)) {
            let is_possible = match row.kind {
                Class::Task => posts.contains(&row.from),
                Class::Reading | Class::Alert if row.to == Traffic::BEST_POST => !self.is_for_any_post,
                Class::Reading | Class::Alert => posts.contains(&row.to) && row.group.is_none(),
                Class::Bulk | Class::Control => false,
            };
            if !is_possible || row.bytes > LEAFS_BODY_BYTES as u64 {
                return Err(format!(
                    "node {} sends a {} of {} bytes, but a leaf only sends readings and alerts to a named or the best post, \
                     and takes tasks from posts, each of up to {LEAFS_BODY_BYTES} bytes",
                    row.from, row.kind, row.bytes
                ));
            }
        }
        Ok(())
    }
}
