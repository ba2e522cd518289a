//! A parent's call. It answers the last round, and lays out the next. With no entries it is any node's beacon.

use alloc::vec::Vec;
use core::fmt;
use core::ops::Range;
use core::time::Duration;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire, wire_struct};

use super::{CertificateName, Level, ROLES, ShortTag, Size, pack, role_bits, unpack};
use crate::ditto::Ditto;
use crate::handshake::Party;
use crate::timing::Timing;

/// The usual length of a call that holds nothing.
pub const PLAIN_CALL_BYTES: usize = 13;

/// How many hops a node is from a post.
pub type Depth = u8;
pub const CUT_OFF: Depth = Depth::MAX;
/// A child's number at its parent.
pub type Seat = u16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub from: Party,
    /// It rises with each call, so that repeats and losses show.
    pub counter: u8,
    pub role: Role,
    pub depth: Depth,
    pub terms: Terms,
    pub beacon: Option<Beacon>,
    /// The caller's own, for all who hear it.
    pub certificate: Option<Vec<u8>>,
    /// The [names](super::FrameHead::name) of frames that were for the caller, and belong to no meeting of its.
    pub disowned: Vec<ShortTag>,
    pub welcomes: Vec<Welcome>,
    /// In the order of their seats, which is also that of their turns.
    pub entries: Vec<Entry>,
}

/// What children need in order to time themselves. A parent of few that answers at once leaves them out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Terms {
    /// How many children it has.
    pub crowd: Level,
    /// It takes bookings, and answers in its own time.
    pub books: bool,
    /// In tenths of a second, the longest that it holds back an answer, and how long a claim has lately waited for its turn.
    pub pace: Level,
    pub wait: Level,
    /// It owes answers for which this call had no room.
    pub is_behind: bool,
    /// The milliseconds that follow each turn.
    pub guard: Level,
    /// The open slots between this round and the next call, or 0 if none is planned.
    pub gap: Level,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Beacon {
    /// Tenths of a second until the next.
    pub interval: Level,
    pub banner: Vec<u8>,
}
wire_struct!(Beacon { interval, banner });

/// Gives a seat to a node that is joining, or that is invited to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Welcome {
    pub node: NodeId,
    pub seat: Seat,
    /// The certificate that the parent has for it.
    pub knows: CertificateName,
    /// The second message of the handshake. It is empty before the first has come.
    pub answer: Vec<u8>,
}
wire_struct!(Welcome { node, seat, knows, answer });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub seat: Seat,
    pub answer: Answer,
    pub turn: Option<Size>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// With no turn, it says that the child's knock has been heard.
    None,
    /// All of the child's frames have come.
    Short { tag: ShortTag, ditto: Option<Ditto> },
    /// A [parcel](crate::meeting) with no address.
    Long(Vec<u8>),
}

impl Terms {
    pub const BYTES: usize = 5;

    pub fn pace(self) -> Duration {
        Duration::from_millis(100) * self.pace.get()
    }

    pub fn wait(self) -> Duration {
        Duration::from_millis(100) * self.wait.get()
    }

    pub fn guard(self) -> Duration {
        Duration::from_millis(self.guard.get().into())
    }
}

impl Wire for Terms {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([self.crowd.with_flag(self.books), self.pace.with_flag(self.is_behind)]);
        (self.wait, (self.guard, self.gap)).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let [(crowd, books), (pace, is_behind), (wait, _), (guard, _), (gap, _)] =
            input.get::<[u8; Self::BYTES]>()?.map(Level::and_flag);
        Ok(Self { crowd, books, pace, wait, is_behind, guard, gap })
    }
}

impl Call {
    /// Each turn with its seat, timed from the call's arrival and with its guard.
    pub fn turns(&self, timing: &Timing) -> impl Iterator<Item = (Seat, Size, Range<Duration>)> {
        let turns = self.entries.iter().filter_map(|entry| Some((entry.seat, entry.turn?)));
        turns.scan(Duration::ZERO, move |end, (seat, size)| {
            let start = *end;
            *end += timing.turn(size.bytes()) + self.terms.guard();
            Some((seat, size, start..*end))
        })
    }

    pub fn round(&self, timing: &Timing) -> Duration {
        self.turns(timing).last().map_or(Duration::ZERO, |(.., turn)| turn.end)
    }
}

/// For logs.
impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [pace, wait, guard, gap] =
            [self.terms.pace, self.terms.wait, self.terms.guard, self.terms.gap].map(Level::get);
        write!(f, "pace {pace} wait {wait} guard {guard} gap {gap}")?;
        self.beacon.iter().try_for_each(|_| write!(f, ", beacon"))?;
        self.welcomes.iter().try_for_each(|welcome| write!(f, ", node {} at {}", welcome.node, welcome.seat))?;
        self.entries.iter().try_for_each(|entry| {
            write!(f, ", {}", entry.seat)?;
            match &entry.answer {
                Answer::None => Ok(()),
                Answer::Short { ditto, .. } => f.write_str(if ditto.is_some() { " ditto" } else { " short" }),
                Answer::Long(parcel) => write!(f, " long {}", parcel.len()),
            }?;
            entry.turn.iter().try_for_each(|size| write!(f, " turn {}", size.bytes()))
        })
    }
}

impl Wire for Call {
    fn encode(&self, out: &mut Vec<u8>) {
        let has @ [has_terms, _, _, has_disowned, has_welcomes] = [
            self.terms != Terms::default(),
            self.beacon.is_some(),
            self.certificate.is_some(),
            !self.disowned.is_empty(),
            !self.welcomes.is_empty(),
        ];
        (self.from, [self.counter, role_bits(self.role) | pack(2, has), self.depth]).encode(out);
        has_terms.then(|| self.terms.encode(out));
        self.beacon.iter().for_each(|beacon| beacon.encode(out));
        self.certificate.iter().for_each(|certificate| certificate.encode(out));
        has_disowned.then(|| self.disowned.encode(out));
        has_welcomes.then(|| self.welcomes.encode(out));
        let mut next = 0;
        for Entry { seat, answer, turn } in &self.entries {
            let kind = match answer {
                Answer::None => 0,
                Answer::Short { ditto: None, .. } => 1,
                Answer::Short { ditto: Some(Ditto::USUAL), .. } => 2,
                _ => 3,
            };
            ((u32::from(*seat) - next) << 3 | kind << 1 | u32::from(turn.is_some())).encode(out);
            turn.iter().for_each(|size| size.encode(out));
            match answer {
                Answer::None => {}
                // No parcel is as short as a ditto, so one length serves for both.
                Answer::Short { tag, ditto: Some(ditto) } if kind == 3 => (ditto.record_bytes(), *tag).encode(out),
                Answer::Short { tag, .. } => tag.encode(out),
                Answer::Long(parcel) => parcel.encode(out),
            }
            next = u32::from(*seat) + 1;
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (from, [counter, flags, depth]): (_, [u8; 3]) = input.get()?;
        let [has_terms, has_beacon, has_certificate, has_disowned, has_welcomes, is_signed] = unpack(2, flags);
        if is_signed {
            return Err(Malformed("the flag for a signed call is reserved"));
        }
        let mut call = Self {
            from,
            counter,
            role: ROLES[usize::from(flags & 3)],
            depth,
            terms: optional(has_terms, input)?.unwrap_or_default(),
            beacon: optional(has_beacon, input)?,
            certificate: optional(has_certificate, input)?,
            disowned: optional(has_disowned, input)?.unwrap_or_default(),
            welcomes: optional(has_welcomes, input)?.unwrap_or_default(),
            entries: Vec::new(),
        };
        while !input.is_empty() {
            let (head, next): (u32, _) = (input.get()?, call.entries.last().map_or(0, |last| u32::from(last.seat) + 1));
            let seat = Seat::try_from(next + (head >> 3)).map_err(|_| Malformed("impossible seat"))?;
            let turn = optional(head & 1 != 0, input)?;
            let answer = match head >> 1 & 3 {
                0 => Answer::None,
                3 => match input.get().map(|len| (len, Ditto::of(len)))? {
                    (len, None) => Answer::Long(input.take(len)?.to_vec()),
                    (_, ditto) => Answer::Short { tag: input.get()?, ditto },
                },
                kind => Answer::Short { tag: input.get()?, ditto: (kind == 2).then_some(Ditto::USUAL) },
            };
            call.entries.push(Entry { seat, answer, turn });
        }
        Ok(call)
    }
}

fn optional<T: Wire>(is_there: bool, input: &mut Reader) -> Result<Option<T>, Malformed> {
    is_there.then(|| input.get()).transpose()
}
