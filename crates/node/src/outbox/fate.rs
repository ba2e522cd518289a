//! What a source knows of one of its messages, and what follows from that. Reports, repeats and `trace` all read it.
//!
//! Every match here names every state, so that a new one has to be thought through for each reader.
#![deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

#[cfg(test)]
mod tests;

use std::ops::Range;

use embermesh_api::Outcome;
use embermesh_api::status::State;
use embermesh_bundle::{Malformed, MessageId, Reader, Seq, Wire, wire_enum, wire_struct};
use embermesh_clock::Stamp;
use embermesh_vault::{Encoded, Note};
use embermesh_wire::piece::Retried;
use embermesh_wire::{Errand, Tally};

/// Room for a report and the note that stands in for its message.
pub const AWAITED_BYTES: usize = 128;

#[derive(Clone, Debug)]
pub enum Fate {
    /// Its source still keeps it, and sends it when it can.
    Stored(OwnMessage),
    Awaited(Awaited),
    /// Its source has let go of it, and still remembers why.
    Ended(Ending),
    /// It was never accepted, went with a lost disk, or ended long ago.
    Unknown,
}

/// A message that is still in its source's store.
#[derive(Clone, Debug)]
pub struct OwnMessage {
    pub pieces: Range<Seq>,
    pub stamp: Stamp,
    pub retried: Retried,
    /// A neighbour has brought this copy, so the message may have had its final report already.
    pub has_come_back: bool,
    pub wants_receipt: bool,
    pub told_overdue: bool,
    pub told_in_doubt: bool,
    /// Its destination has said so, and it has not been sent again since.
    pub is_in_doubt: bool,
}

/// All that is kept of a message once its lifetime is over, or it has been cancelled.
#[derive(Clone, Debug)]
pub struct Awaited {
    pub id: MessageId,
    pub pieces: u32,
    pub stamp: Stamp,
    pub lifetime_ms: u32,
    pub retried: Retried,
    pub told: Told,
    /// A task's, if another may have been sent on it. Only an [`AwaitedOnErrand`] stores it.
    pub errand: Option<Errand>,
}

impl Wire for Awaited {
    fn encode(&self, out: &mut Vec<u8>) {
        (((self.id, self.pieces), (self.stamp, self.lifetime_ms)), (self.retried, self.told)).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (((id, pieces), (stamp, lifetime_ms)), (retried, told)) = input.get()?;
        Ok(Self { id, pieces, stamp, lifetime_ms, retried, told, errand: None })
    }
}

#[derive(Clone, Debug)]
pub struct AwaitedOnErrand(pub Awaited, pub Errand);
wire_struct!(AwaitedOnErrand { 0, 1 });

impl Note for AwaitedOnErrand {
    const TAG: u8 = 148;

    fn steady_ms(&self) -> Option<u64> {
        self.0.steady_ms()
    }
}

impl Note for Awaited {
    const TAG: u8 = 40;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.stamp.at)
    }
}

/// What the application has been told of an awaited message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Told {
    /// It was cancelled, and may yet be delivered until its destination hears of that.
    Nothing,
    Overdue,
    /// It never left. Only its device has still to be told.
    Expired,
    /// It came back after a lost disk, and only a relay says that its lifetime is over. No question is asked yet.
    Hearsay,
    /// It came back, and is over. It may have had its final report long ago.
    Unknown,
    /// It is in doubt, perhaps only because its age was a guess. It is asked about once more when that is confirmed.
    InDoubt,
    /// The same, for one that was cancelled and is not yet `overdue`.
    InDoubtEarly,
    /// Its device has skipped it in doubt. Only `overdue` is still to come.
    GivenUp,
    /// It was cancelled by its id alone, after a lost disk. It may be so old that its device has forgotten running it, so
    /// `expired` is never reported.
    Forgotten,
}
wire_enum!(Told { 0 => Nothing, 1 => Overdue, 2 => Expired, 3 => Hearsay, 4 => Unknown, 5 => InDoubt, 6 => GivenUp, 7 => Forgotten, 8 => InDoubtEarly });

/// What a destination says of a message that need not travel any further.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Delivered,
    Expired,
    InDoubt,
    /// The source has said that it knows the outcome, so the destination no longer does.
    Forgotten,
}

/// What can happen to an awaited message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Happening {
    /// It has been reported `overdue`.
    Warned,
    /// Its destination has it in doubt. The age of a message from an earlier start may have been a guess.
    Doubted { is_of_this_start: bool },
    /// The application has submitted it again under its booking, and so is owed its reports afresh.
    Retried,
    /// Its outcome is final.
    Settled,
}

impl Told {
    /// Every change of an awaited message's state. After `None` it is awaited no longer.
    pub fn after(self, happening: Happening) -> Option<Self> {
        use Told::{Expired, Forgotten, GivenUp, Hearsay, InDoubt, InDoubtEarly, Nothing, Overdue, Unknown};
        match happening {
            Happening::Warned => match self {
                Nothing | InDoubtEarly => Some(Overdue),
                GivenUp => None,
                Overdue | Expired | Hearsay | Unknown | InDoubt | Forgotten => Some(self),
            },
            Happening::Doubted { is_of_this_start } => match self {
                Nothing if !is_of_this_start => Some(InDoubtEarly),
                Nothing | InDoubtEarly => Some(GivenUp),
                Overdue | Expired | Hearsay | Unknown | InDoubt | GivenUp | Forgotten => {
                    (!is_of_this_start).then_some(InDoubt)
                }
            },
            Happening::Retried => match self {
                Hearsay | Unknown | Forgotten => Some(Nothing),
                Nothing | Overdue | Expired | InDoubt | InDoubtEarly | GivenUp => Some(self),
            },
            Happening::Settled => None,
        }
    }

    /// Whether this node has ended the message itself, and has heard nothing of that from its destination.
    pub fn awaits_a_first_answer(self) -> bool {
        match self {
            Self::Nothing | Self::Overdue | Self::Unknown | Self::Forgotten => true,
            Self::Expired | Self::Hearsay | Self::InDoubt | Self::InDoubtEarly | Self::GivenUp => false,
        }
    }

    /// Whether `overdue` is still to be reported when the lifetime ends.
    pub fn is_owed_a_warning(self) -> bool {
        self.after(Happening::Warned) != Some(self)
    }
}

impl Awaited {
    pub fn note(&self) -> Encoded {
        self.errand.map_or_else(|| self.into(), |errand| (&AwaitedOnErrand(self.clone(), errand)).into())
    }

    pub fn pieces(&self) -> Range<Seq> {
        self.id.seq..self.id.seq + u64::from(self.pieces)
    }
}

impl Ending {
    /// For a piece that is among those that [have arrived](Tally::arrived).
    pub fn of(seq: Seq, tally: &Tally) -> Self {
        let sets =
            [(&tally.delivered, Self::Delivered), (&tally.expired, Self::Expired), (&tally.in_doubt, Self::InDoubt)];
        sets.into_iter().find(|(set, _)| set.contains(seq)).map_or(Self::Forgotten, |(_, ending)| ending)
    }

    fn outcome(self) -> Option<Outcome> {
        match self {
            Self::Delivered => Some(Outcome::Delivered),
            Self::Expired => Some(Outcome::Expired),
            Self::InDoubt => Some(Outcome::InDoubt),
            Self::Forgotten => None,
        }
    }
}

impl Fate {
    /// The report that the application is owed when the destination tells of an `ending`.
    pub fn report_on(&self, ending: Ending) -> Option<Outcome> {
        let ([delivered, expired, in_doubt], retried) = match self {
            Self::Stored(one) => {
                // Whoever was warned is owed the end of the story, receipts or not.
                let delivered = one.wants_receipt || one.told_overdue || one.told_in_doubt;
                ([delivered, true, !(one.has_come_back || one.told_in_doubt)], one.retried)
            }
            Self::Awaited(one) => {
                let owed = match one.told {
                    Told::Nothing | Told::Overdue => [true, true, true],
                    Told::Hearsay | Told::Unknown | Told::InDoubt | Told::InDoubtEarly => [true, true, false],
                    Told::GivenUp | Told::Forgotten => [true, false, false],
                    Told::Expired => return None,
                };
                (owed, one.retried)
            }
            Self::Ended(_) | Self::Unknown => return None,
        };
        match ending {
            Ending::Delivered => delivered.then_some(Outcome::Delivered),
            Ending::Expired => expired.then_some(Outcome::Expired),
            Ending::InDoubt => in_doubt.then_some(Outcome::InDoubt),
            // A former self of this node has reported the outcome, unless the booking of a retry had lapsed unused.
            Ending::Forgotten => (in_doubt && retried.is_one()).then_some(Outcome::InDoubt),
        }
    }

    /// The latest news, with which a repeat is answered. A destination's doubt says more than its source's `overdue`.
    pub fn news(&self) -> Option<Outcome> {
        match self {
            Self::Stored(one) if one.is_in_doubt => Some(Outcome::InDoubt),
            Self::Stored(one) => one.told_overdue.then_some(Outcome::Overdue),
            Self::Awaited(one) => match one.told {
                Told::Overdue => Some(Outcome::Overdue),
                Told::Expired => Some(Outcome::Expired),
                Told::InDoubt | Told::InDoubtEarly | Told::GivenUp => Some(Outcome::InDoubt),
                Told::Nothing | Told::Hearsay | Told::Unknown | Told::Forgotten => None,
            },
            Self::Ended(ending) => ending.outcome(),
            Self::Unknown => None,
        }
    }

    /// The same news, as `trace` shows it. It is `None` while that depends on where the copies are.
    pub fn state(&self) -> Option<State> {
        match (self.news(), self) {
            (Some(Outcome::Delivered), _) => Some(State::Delivered),
            (Some(Outcome::Expired), _) => Some(State::Expired),
            (Some(Outcome::InDoubt), _) => Some(State::InDoubt),
            // A cancelled message has no state of its own.
            (Some(_), _) | (None, Self::Awaited(_)) => Some(State::Overdue),
            (None, Self::Stored(_)) => None,
            (None, Self::Ended(_) | Self::Unknown) => Some(State::Unknown),
        }
    }

    /// Whether this disk knows of the open message only from a copy that a neighbour has brought.
    pub fn has_come_back(&self) -> bool {
        match self {
            Self::Stored(one) => one.has_come_back,
            Self::Awaited(one) => [Told::Hearsay, Told::Unknown].contains(&one.told),
            Self::Ended(_) | Self::Unknown => false,
        }
    }

    /// The steady time at which an open message was stored. A copy that has come back has none.
    pub fn stored_at(&self) -> Option<u64> {
        match self {
            Self::Stored(OwnMessage { stamp, .. }) | Self::Awaited(Awaited { stamp, .. }) => {
                (!self.has_come_back()).then_some(stamp.at)
            }
            Self::Ended(_) | Self::Unknown => None,
        }
    }

    /// The pieces of an open message.
    pub fn pieces(&self) -> Option<Range<Seq>> {
        match self {
            Self::Stored(one) => Some(one.pieces.clone()),
            Self::Awaited(one) => Some(one.pieces()),
            Self::Ended(_) | Self::Unknown => None,
        }
    }
}
