//! What an application keeps for its node. It is the only state that outlives a lost disk.

use std::fmt;
use std::str::FromStr;

use embermesh_bundle::{BadName, Epoch, NodeId, wire_struct};
use serde::{Deserialize, Serialize};

use crate::piece::Mark;

/// A place in the inbox or the reports. Applications treat its text form as opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Position {
    pub(crate) place: Place,
    pub(crate) last_task: Option<LastTask>,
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

/// The last keyed task that the application has had, which is the one that its issuer would retry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct LastTask {
    pub issuer: NodeId,
    pub epoch: Epoch,
    pub mark: Mark,
    /// In Unix time, at the earliest.
    pub accepted_s: u32,
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}.{}", self.place.epoch, self.place.revision, self.place.index)?;
        self.last_task.map_or(Ok(()), |LastTask { issuer, epoch, mark, accepted_s }| {
            write!(f, ".{issuer}.{epoch}.{:x}.{accepted_s}", u64::from_be_bytes(mark))
        })
    }
}

impl FromStr for Position {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let parts: Vec<&str> = text.splitn(7, '.').collect();
            let ([epoch, revision, index], rest) = parts.split_first_chunk()?;
            let place =
                Place { epoch: epoch.parse().ok()?, revision: revision.parse().ok()?, index: index.parse().ok()? };
            let last_task = match rest {
                [] => None,
                [issuer, epoch, mark, accepted_s] => Some(LastTask {
                    issuer: NodeId(issuer.parse().ok()?),
                    epoch: epoch.parse().ok()?,
                    mark: u64::from_str_radix(mark, 16).ok()?.to_be_bytes(),
                    accepted_s: accepted_s.parse().ok()?,
                }),
                _ => return None,
            };
            Some(Self { place, last_task })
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
        let task =
            LastTask { issuer: NodeId(9), epoch: Epoch::new(8), mark: [0, 1, 2, 3, 4, 5, 6, 255], accepted_s: 5 };
        for last_task in [None, Some(task)] {
            let text = Position { place, last_task }.to_string();
            assert_eq!(text.parse().ok(), Some(Position { place, last_task }));
            assert!(text.rsplit_once('.').unwrap().0.parse::<Position>().is_err());
        }
    }
}
