//! How neighbours trade copies as *logs*: a holder says its marks, and a taker requests what it lacks.

use alloc::boxed::Box;
use alloc::vec::Vec;

use embermesh_bundle::{FlowId, Malformed, NodeId, Ranges, Reader, Wire, wire_enum, wire_struct};

use crate::parcel::Bulletin;

/// In one mark or wish.
pub const MOST_RANGES_MARKED: usize = 16;
/// In one record.
pub const MOST_MARKS: usize = 64;

/// What a copy is worth, the most first. A holder names it, and a taker requests in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    /// Something urgent, for its next hop.
    Urgent,
    /// Readings, for their next hop.
    Route,
    /// Something urgent that has no route.
    Task,
    /// An island's own readings, on their way to a hub.
    Home,
    /// Other readings, on their way to a hub.
    Bridge,
    /// A notice, on its way to its source.
    Receipt,
    /// An island's own readings, for its other sensors.
    Pool,
    /// Any other copy.
    Spare,
}

impl Rank {
    const ALL: [Self; 8] =
        [Self::Urgent, Self::Route, Self::Task, Self::Home, Self::Bridge, Self::Receipt, Self::Pool, Self::Spare];
}

/// What the numbers of a log stand for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Entries {
    /// The holder has these pieces.
    Pieces,
    /// It has a notice of these.
    Outcomes,
    /// It owes these, though a bulletin says that they have arrived. It needs their notice.
    Debts,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Log {
    pub flow: FlowId,
    pub entries: Entries,
}

/// Both ends of a lane count the logs that are named on it, and so agree on their *slots*.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogName {
    Slot(u16),
    /// It takes the next slot. An entry has about `2^size_bits` bytes.
    New {
        log: Log,
        size_bits: u8,
    },
}

/// The holder has these too, besides those that it has marked before in the meeting.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LogMark {
    pub name: LogName,
    pub rank: Rank,
    pub pieces: Ranges,
}

/// A new name leaves out the parts that it shares with the one before.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Marks(pub Vec<LogMark>);

impl Wire for Marks {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.len().encode(out);
        let mut last: Option<FlowId> = None;
        for LogMark { name, rank, pieces } in &self.0 {
            match *name {
                LogName::Slot(slot) => ((u32::from(slot) + 3) << 3 | *rank as u32).encode(out),
                LogName::New { log: Log { flow, entries }, size_bits } => {
                    let shared = last.replace(flow).map_or([false; 4], |last| {
                        let ends = [last.destination == flow.destination, last.source == flow.source];
                        [ends[0], ends[1], last.class == flow.class, last.epoch == flow.epoch]
                    });
                    ((entries as u32) << 3 | *rank as u32).encode(out);
                    out.push(
                        shared.iter().rfold(size_bits.min(15), |bits, &is_shared| bits << 1 | u8::from(is_shared)),
                    );
                    (!shared[0]).then(|| flow.destination.encode(out));
                    (!shared[1]).then(|| flow.source.encode(out));
                    (!shared[2]).then(|| flow.class.encode(out));
                    (!shared[3]).then(|| flow.epoch.encode(out));
                }
            }
            pieces.encode(out);
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (mut marks, mut last) = (Vec::new(), None::<FlowId>);
        for _ in 0..input.get::<usize>()? {
            let opening: u32 = input.get()?;
            let name = match [Entries::Pieces, Entries::Outcomes, Entries::Debts].get(opening as usize >> 3) {
                None => LogName::Slot(((opening >> 3) - 3).try_into().map_err(|_| Malformed("no such slot"))?),
                Some(&entries) => {
                    let bits: u8 = input.get()?;
                    let shared = |part: u8| last.filter(|_| bits >> part & 1 != 0);
                    let flow = FlowId {
                        destination: shared(0).map_or_else(|| input.get(), |last| Ok(last.destination))?,
                        source: shared(1).map_or_else(|| input.get(), |last| Ok(last.source))?,
                        class: shared(2).map_or_else(|| input.get(), |last| Ok(last.class))?,
                        epoch: shared(3).map_or_else(|| input.get(), |last| Ok(last.epoch))?,
                    };
                    last = Some(flow);
                    LogName::New { log: Log { flow, entries }, size_bits: bits >> 4 }
                }
            };
            marks.push(LogMark { name, rank: Rank::ALL[opening as usize & 7], pieces: input.get()? });
        }
        Ok(Self(marks))
    }
}

/// The first bytes of a pattern's hash.
pub type PatternName = [u8; 4];

/// One log's part of a request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wish {
    pub slot: u16,
    pub pieces: Ranges,
    /// The taker has this pattern from an earlier meeting.
    pub pattern: Option<PatternName>,
}
wire_struct!(Wish { slot, pieces, pattern });

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogTalk {
    Marks(Marks),
    /// Runs with [`Purpose::Pull`](crate::Purpose::Pull) and notices follow, of whatever is still there.
    Request(Vec<Wish>),
    /// Nothing more will come for the oldest open request.
    Served,
    /// The posts whose bulletins the sender can give, and how many seconds old those are.
    Editions(Vec<(NodeId, u16)>),
    AskForBulletin(NodeId),
    Bulletin {
        bulletin: Box<Bulletin>,
        age_s: u16,
    },
}
wire_enum!(LogTalk {
    0 => Marks(marks),
    1 => Request(wishes),
    2 => Served,
    3 => Editions(ages),
    4 => AskForBulletin(post),
    5 => Bulletin { bulletin, age_s },
});

impl LogTalk {
    pub(crate) fn is_within_bounds(&self) -> bool {
        let fits = |pieces: &Ranges| pieces.iter().len() <= MOST_RANGES_MARKED;
        match self {
            Self::Marks(Marks(marks)) => marks.len() <= MOST_MARKS && marks.iter().all(|mark| fits(&mark.pieces)),
            Self::Request(wishes) => wishes.len() <= MOST_MARKS && wishes.iter().all(|wish| fits(&wish.pieces)),
            Self::Editions(ages) => ages.len() <= MOST_MARKS,
            Self::Served | Self::AskForBulletin(_) | Self::Bulletin { .. } => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::{Class, Epoch};

    use super::*;

    #[test]
    fn marks_survive_the_air_and_a_known_log_takes_five_bytes() {
        let new = |source: u32, entries| {
            let epoch = Epoch::new(u64::from(source) * 7919);
            let flow = FlowId { destination: NodeId(1), source: NodeId(source), class: Class::Reading, epoch };
            LogName::New { log: Log { flow, entries }, size_bits: 6 }
        };
        let marks = |names: &[LogName]| {
            let ranked = names.iter().zip(Rank::ALL.into_iter().rev());
            Marks(ranked.map(|(&name, rank)| LogMark { name, rank, pieces: (40..50).into() }).collect())
        };
        let mixed = marks(&[
            new(7, Entries::Pieces),
            LogName::Slot(0),
            new(7, Entries::Debts),
            new(900, Entries::Outcomes),
            LogName::Slot(u16::MAX),
        ]);
        assert_eq!(Marks::from_bytes(&mixed.to_bytes()), Ok(mixed));
        assert_eq!(marks(&[LogName::Slot(500); 8]).to_bytes().len(), 1 + 8 * 5);
    }
}
