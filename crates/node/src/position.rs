//! What an application keeps for its node. It is the only state that outlives a lost disk.

use std::fmt;
use std::str::FromStr;

use embermesh_bundle::{BadName, Epoch, wire_struct};
use serde::{Deserialize, Serialize};

/// A place in the inbox or the reports. Applications treat its text form as opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Position {
    pub(crate) place: Place,
}

/// It names the start that wrote it, which is how an old disk shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Place {
    pub epoch: Epoch,
    pub index: u64,
    /// How many times the log had been changed when this was handed out.
    pub revision: u64,
}
wire_struct!(Place { epoch, index, revision });

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}.{}", self.place.epoch, self.place.revision, self.place.index)
    }
}

impl FromStr for Position {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            // 0.2.0 added six fields for each of two recent messages. They are no longer read.
            let parts: Vec<&str> = text.split('.').collect();
            let ([epoch, revision, index], _) =
                parts.split_first_chunk().filter(|_| [3, 9, 15].contains(&parts.len()))?;
            let place =
                Place { epoch: epoch.parse().ok()?, revision: revision.parse().ok()?, index: index.parse().ok()? };
            Some(Self { place })
        };
        parse().ok_or_else(|| BadName { found: text.to_owned(), expected: "a position from an earlier read" })
    }
}

impl From<Position> for String {
    fn from(position: Position) -> Self {
        position.to_string()
    }
}

impl TryFrom<String> for Position {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_position_survives_its_text_form_and_one_that_is_cut_short_is_refused() {
        let place = Place { epoch: Epoch::new(7), index: 3, revision: 2 };
        let text = Position { place }.to_string();
        for text in [format!("{text}.task.9.000000000008.10203040506ff.1.4294967295"), text] {
            assert_eq!(text.parse().ok(), Some(Position { place }));
            assert!(text.rsplit_once('.').unwrap().0.parse::<Position>().is_err());
        }
    }
}
