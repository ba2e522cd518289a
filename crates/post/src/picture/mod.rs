//! All that this post knows of the fleet. It does no I/O, and every table has a bound.

pub mod groups;
pub mod history;
pub mod nodes;
pub mod tasks;

use anyhow::Result;
use embermesh_bundle::{NodeId, Role};
use embermesh_daemon::fleet::Member;
use embermesh_node::api::Position;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::shelf::{Row, Table, Which};

const EXCERPT_BYTES: usize = 400;

pub struct Picture {
    pub nodes: nodes::Nodes,
    pub tasks: tasks::Tasks,
    pub groups: groups::Groups,
    pub history: history::History,
    /// How far the MQTT bridge has read.
    pub bookmarks: Table<Log, Position>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Log {
    Inbox,
    Reports,
}

impl Log {
    pub const ALL: [Self; 2] = [Self::Inbox, Self::Reports];
}

impl Picture {
    pub fn load(roles: impl Iterator<Item = (NodeId, Role)>, members: &[Member], saved: &[Row]) -> Result<Self> {
        Ok(Self {
            nodes: nodes::Nodes::load(roles, members, saved)?,
            tasks: tasks::Tasks::load(saved)?,
            groups: groups::Groups::load(saved)?,
            history: history::History::default(),
            bookmarks: Table::load("bookmarks", saved)?,
        })
    }

    pub fn take_rows(&mut self, which: Which, with_nodes: bool) -> Vec<Row> {
        let mut rows = Vec::new();
        self.tasks.take_rows(which, &mut rows);
        self.groups.take_rows(which, &mut rows);
        self.bookmarks.take_rows(which, &mut rows);
        self.nodes.take_rows(which, with_nodes, &mut rows);
        rows
    }
}

/// As much of a body as is worth showing.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Excerpt {
    /// The length of the whole body.
    pub bytes: u64,
    /// Its first 400 bytes at most, or null if it is not UTF-8 or is a large file.
    pub text: Option<String>,
}

impl Excerpt {
    pub fn of(body: &[u8]) -> Self {
        let text = str::from_utf8(body).ok().map(|text| text[..text.floor_char_boundary(EXCERPT_BYTES)].to_owned());
        Self { bytes: body.len() as u64, text }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_excerpt_is_cut_between_characters_and_never_guesses_at_bytes() {
        let long = format!("x{}", "é".repeat(300));
        assert_eq!(Excerpt::of(long.as_bytes()), Excerpt { bytes: 601, text: Some(long[..399].into()) });
        assert_eq!(Excerpt::of(b"caf\xe9"), Excerpt { bytes: 4, text: None });
    }
}
