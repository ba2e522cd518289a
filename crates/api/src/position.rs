//! What an application keeps for its node. It is the only state that outlives a lost disk.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use embermesh_bundle::{BadName, Epoch, NodeId, text_of, wire_enum, wire_struct};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    Inbox,
    Reports,
}
wire_enum!(Kind { 0 => Inbox, 1 => Reports });

/// A place in the inbox or the reports. Applications treat its text form as opaque.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Position {
    pub place: Place,
    /// Its page passed over what an earlier page had served, because it was too late to serve that again.
    pub is_late: bool,
    /// Where its page ended. The application may have the entries up to there in hand, which an old disk cannot know.
    pub page_end: u64,
    /// It also acknowledges the alerts here, which its page had before their turn.
    pub alerts: Stretch,
    /// Whoever presents this can keep `alerts`. Rust clients before 0.7.0 refuse a position that names any, and they drop
    /// this mark, which is a leading zero.
    pub may_name_alerts: bool,
    /// Releases before 0.4.0 gave none.
    pub origin: Option<Origin>,
}

/// Some consecutive indexes of a log. Unlike a [`Range`], it can be copied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Stretch {
    pub start: u64,
    pub end: u64,
}

impl Stretch {
    pub fn indexes(self) -> Range<u64> {
        self.start..self.end
    }
}

/// Which log a position is in, and enough of that log's past to know the position once its start has been forgotten.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Origin {
    pub log: Kind,
    pub node: NodeId,
    /// The first start that served a reader on this disk.
    pub first: Epoch,
    /// One of the oldest starts that the log remembered.
    pub elder: Epoch,
    /// How many starts the log had forgotten.
    pub forgotten: u32,
}

impl Origin {
    const LOGS: [(Kind, &str); 2] = [(Kind::Inbox, "task"), (Kind::Reports, "alert")];

    fn parse(fields: &[&str]) -> Option<Self> {
        let [word, node, first, elder, forgotten, "1"] = fields else { return None };
        let (log, _) = Self::LOGS.into_iter().find(|(_, own)| own == word)?;
        let (node, forgotten) = (NodeId(node.parse().ok()?), forgotten.parse::<u32>().ok()?.checked_sub(2)?);
        Some(Self { log, node, first: first.parse().ok()?, elder: elder.parse().ok()?, forgotten })
    }
}

/// Applications have stored this. It has the form in which 0.2.0 named a recent message: class, source, start, mark, and two
/// dates, here in an order that no such name has.
impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (_, word) = Self::LOGS.iter().find(|(kind, _)| *kind == self.log).ok_or(fmt::Error)?;
        write!(f, "{word}.{}.{}.{}.{}.1", self.node.0, self.first, self.elder, self.forgotten.saturating_add(2))
    }
}

/// How far a watcher has seen. Its text form is opaque too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Vantage {
    pub epoch: Epoch,
    pub index: u64,
    /// How many of the pieces that this start has had in doubt.
    pub doubts: u64,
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

impl Position {
    /// The start of the node that handed it out.
    pub fn start(self) -> Epoch {
        self.place.epoch
    }

    /// Orders the positions of one page of reports.
    pub fn rank(self) -> u64 {
        self.place.index
    }

    /// For an owner that is about to act on what it has only watched. Once it has presented this, no entry before
    /// `vantage` is reported expired. `None` unless both are from one start.
    pub fn having_seen(self, vantage: Vantage) -> Option<Self> {
        (self.start() == vantage.epoch).then(|| Self { page_end: self.page_end.max(vantage.index), ..self })
    }

    /// The furthest place that the application has been handed.
    pub fn reach(self) -> Place {
        Place { index: self.page_end.max(self.alerts.end), ..self.place }
    }
}

impl fmt::Display for Position {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Place { epoch, revision, index } = self.place;
        let (late, mark) = (if self.is_late { "late" } else { "" }, if self.may_name_alerts { "0" } else { "" });
        write!(f, "{epoch}.{revision}.{late}{mark}{index}")?;
        if self.page_end > index {
            write!(f, "of{}", self.page_end)?;
        }
        if self.alerts != Stretch::default() {
            write!(f, "and{}to{}", self.alerts.start, self.alerts.end)?;
        }
        self.origin.iter().try_for_each(|origin| write!(f, ".{origin}"))
    }
}

impl FromStr for Position {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let parts: Vec<&str> = text.split('.').collect();
            let ([epoch, revision, index], rest) =
                parts.split_first_chunk().filter(|_| [3, 9, 15].contains(&parts.len()))?;
            // In its place 0.2.0 had six fields for each of two recent messages. They are no longer read.
            let origin = Origin::parse(rest);
            let (index, is_late) = index.strip_prefix("late").map_or((*index, false), |index| (index, true));
            let (index, alerts) = index.split_once("and").unwrap_or((index, "0to0"));
            let (start, end) = alerts.split_once("to")?;
            let alerts = Some(Stretch { start: start.parse().ok()?, end: end.parse().ok()? });
            let alerts = alerts.filter(|alerts| alerts.start <= alerts.end)?;
            let (index, page_end) = index.split_once("of").unwrap_or((index, index));
            let place =
                Place { epoch: epoch.parse().ok()?, revision: revision.parse().ok()?, index: index.parse().ok()? };
            let page_end = page_end.parse().ok().filter(|&end| end >= place.index)?;
            let may_name_alerts = index.len() > 1 && index.starts_with('0');
            Some(Self { place, is_late, page_end, alerts, may_name_alerts, origin })
        };
        parse().ok_or_else(|| BadName { found: text.to_owned(), expected: "a position from an earlier read" })
    }
}

impl From<Position> for String {
    fn from(position: Position) -> Self {
        text_of(position, 96)
    }
}

impl TryFrom<String> for Position {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

impl Vantage {
    /// Whether `position`, if this start gave it out, acknowledges or has in hand an item that the watcher has yet to see.
    /// It leaves out the alerts that came before their turn.
    pub fn is_behind(self, position: Position) -> bool {
        self.epoch == position.start() && self.index < position.page_end
    }

    /// The same for those alerts.
    pub fn is_behind_alerts(self, position: Position) -> bool {
        self.epoch == position.start() && self.index < position.alerts.end
    }
}

impl fmt::Display for Vantage {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}_{}_{}", self.epoch, self.doubts, self.index)
    }
}

impl FromStr for Vantage {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let parse = || {
            let [epoch, doubts, index] = text.split('_').collect::<Vec<_>>()[..] else { return None };
            Some(Self { epoch: epoch.parse().ok()?, doubts: doubts.parse().ok()?, index: index.parse().ok()? })
        };
        parse().ok_or_else(|| BadName { found: text.to_owned(), expected: "the `next` of an earlier watch" })
    }
}

impl From<Vantage> for String {
    fn from(vantage: Vantage) -> Self {
        vantage.to_string()
    }
}

impl TryFrom<String> for Vantage {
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
        let origin = Some(Origin {
            log: Kind::Reports,
            node: NodeId(4),
            first: Epoch::new(5),
            elder: Epoch::new(6),
            forgotten: 0,
        });
        let alerts = Stretch::default();
        let late = Position { place, is_late: true, page_end: 5, alerts, may_name_alerts: false, origin };
        let ahead = Position { alerts: Stretch { start: 70, end: 90 }, may_name_alerts: true, ..late };
        assert_eq!(ahead.to_string().parse().ok(), Some(ahead));
        assert_eq!(late.to_string().parse().ok(), Some(late));
        let text = late.to_string();
        // The start comes first, as the interface says. What precedes the origin is a position of 0.3.0.
        assert_eq!(text, "000000000007.2.late3of5.alert.4.000000000005.000000000006.2.1");
        let cuts = text.match_indices('.').filter_map(|(at, _)| text[..at].parse().ok());
        assert_eq!(cuts.collect::<Vec<Position>>(), [Position { origin: None, ..late }]);
        let text = Position { is_late: false, page_end: 3, origin: None, ..late }.to_string();
        for text in [format!("{text}.task.9.000000000008.10203040506ff.1.4294967295"), text] {
            assert_eq!(text.parse().ok(), Some(Position { is_late: false, page_end: 3, origin: None, ..late }));
            assert!(text.rsplit_once('.').unwrap().0.parse::<Position>().is_err());
        }
    }
}
