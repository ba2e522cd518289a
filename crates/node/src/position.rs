//! What an application keeps for its node. It is the only state that outlives a lost disk.

use std::fmt;
use std::num::NonZeroU32;
use std::str::FromStr;

use embermesh_bundle::{BadName, Class, Epoch, NodeId, wire_struct};
use serde::{Deserialize, Serialize};

use crate::piece::Mark;

/// A place in the inbox or the reports. Applications treat its text form as opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Position {
    pub(crate) place: Place,
    pub(crate) last_keyed: LastKeyed,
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

const CLASSES_RECALLED: [Class; 2] = [Class::Task, Class::Alert];

/// The last keyed task and alert that the application has had, which are the ones that their sources would retry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct LastKeyed([Option<Had>; CLASSES_RECALLED.len()]);

impl LastKeyed {
    /// Where the last of `class` goes, if one is kept.
    pub fn slot(&mut self, class: Class) -> Option<&mut Option<Had>> {
        CLASSES_RECALLED.iter().position(|&one| one == class).map(|at| &mut self.0[at])
    }

    pub fn each(self) -> impl Iterator<Item = (Class, Had)> {
        CLASSES_RECALLED.into_iter().zip(self.0).filter_map(|(class, had)| Some((class, had?)))
    }
}

/// Enough of a message to know its retry by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Had {
    pub source: NodeId,
    pub epoch: Epoch,
    pub mark: Mark,
    /// In Unix time, at the earliest and at the latest. They differ if the wall clock had left the calendar.
    /// Never zero, which keeps a position small: a page holds one for each entry.
    pub accepted_s: [NonZeroU32; 2],
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}.{}.{}", self.place.epoch, self.place.revision, self.place.index)?;
        self.last_keyed.each().try_for_each(|(class, Had { source, epoch, mark, accepted_s: [earliest, latest] })| {
            write!(f, ".{class}.{source}.{epoch}.{:x}.{earliest}.{latest}", u64::from_be_bytes(mark))
        })
    }
}

impl FromStr for Position {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let parts: Vec<&str> = text.splitn(3 + 6 * CLASSES_RECALLED.len(), '.').collect();
            let ([epoch, revision, index], rest) = parts.split_first_chunk()?;
            let place =
                Place { epoch: epoch.parse().ok()?, revision: revision.parse().ok()?, index: index.parse().ok()? };
            let mut last_keyed = LastKeyed::default();
            for fields in rest.chunks(6) {
                let [class, source, epoch, mark, earliest, latest] = fields else { return None };
                *last_keyed.slot(class.parse().ok()?)? = Some(Had {
                    source: NodeId(source.parse().ok()?),
                    epoch: epoch.parse().ok()?,
                    mark: u64::from_str_radix(mark, 16).ok()?.to_be_bytes(),
                    accepted_s: [earliest.parse().ok()?, latest.parse().ok()?],
                });
            }
            Some(Self { place, last_keyed })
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
        let accepted_s = [NonZeroU32::MIN, NonZeroU32::MAX];
        let had = Had { source: NodeId(9), epoch: Epoch::new(8), mark: [0, 1, 2, 3, 4, 5, 6, 255], accepted_s };
        for last_keyed in [[None, None], [Some(had), None], [None, Some(had)], [Some(had); 2]].map(LastKeyed) {
            let text = Position { place, last_keyed }.to_string();
            assert_eq!(text.parse().ok(), Some(Position { place, last_keyed }));
            assert!(text.rsplit_once('.').unwrap().0.parse::<Position>().is_err());
        }
    }
}
