//! A parent's call. It answers the last round, and lays out the next. With no entries it is any node's beacon.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;
use core::fmt;
use core::ops::Range;
use core::time::Duration;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire, wire_struct};

use super::{CertificateName, Level, ROLES, ShortTag, Size, pack, role_bits, unpack};
use crate::ditto::Ditto;
use crate::handshake::Party;
use crate::meeting::PARCEL_OVERHEAD;
use crate::timing::{SYNC, Timing};

/// The usual length of a call that holds nothing.
pub const PLAIN_CALL_BYTES: usize = 13;
/// The head of an entry is one byte, unless it passes over so many seats. Its low four bits give the entry's kind.
pub const FAR_SEATS: usize = 15;
/// A kind is one of five answers times this, plus how the turn is told: not at all, as the call's usual size, or in full.
const TURN_FORMS: u8 = 3;
const MISSED_KIND: u8 = 15;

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
    /// In the order of their seats.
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
    /// It is giving each child a turn in which to tell of an alert, so none need knock.
    pub calls_roll: bool,
    /// It is a relay whose duty cycle has run low, so those who have another way should take that.
    pub is_overworked: bool,
    /// The milliseconds that follow each turn.
    pub guard: Level,
    /// The open slots between this round and the next call, or 0 if none is planned.
    pub gap: Level,
    /// How many calls with only data follow the turns, as part of this round.
    pub tail: Level,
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
    /// Nothing came in the child's last turn. It goes only with another.
    Missed,
    /// All of the child's frames have come.
    Short(ShortTag, Brief),
    /// A [parcel](crate::meeting) with no address.
    Long(Vec<u8>),
}

/// What a short entry says beside its tag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Brief {
    pub ditto: Option<Ditto>,
    /// How many entries the child has missed since the last that it acknowledged.
    pub skipped: u8,
}

impl Brief {
    pub const MOST_SKIPPED: u8 = 3;
    const USUAL: [Self; 2] = [Self { ditto: None, skipped: 0 }, Self { ditto: Some(Ditto::USUAL), skipped: 0 }];

    /// What it adds to the head of an entry, with its tag.
    pub fn entry_bytes(self) -> usize {
        size_of::<ShortTag>() + usize::from(!Self::USUAL.contains(&self))
    }
}

impl Wire for Brief {
    fn encode(&self, out: &mut Vec<u8>) {
        out.push(self.ditto.map_or(0, Ditto::to_bits) | self.skipped << 6);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        input.get().map(|byte: u8| Self { ditto: Ditto::from_bits(byte), skipped: byte >> 6 })
    }
}

impl Terms {
    pub const BYTES: usize = 5;

    /// A plain reply leaves out its terms, and the crowd is then as it was.
    pub fn after(self, former: Self) -> Self {
        if self == Self::default() { Self { crowd: former.crowd, ..self } } else { self }
    }

    pub fn pace(self) -> Duration {
        Duration::from_millis(100) * self.pace.get()
    }

    pub fn wait(self) -> Duration {
        Duration::from_millis(100) * self.wait.get()
    }

    pub fn tail(self, timing: &Timing) -> Duration {
        timing.stride() * self.tail.get().min(timing.burst())
    }

    pub fn guard(self) -> Duration {
        Duration::from_millis(self.guard.get().into())
    }
}

impl Wire for Terms {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend([self.crowd.with_flag(self.books), self.pace.with_flag(self.is_behind)]);
        let has_tail = self.tail.get() > 0;
        (
            self.wait.with_flag(self.calls_roll),
            (self.guard.with_flag(self.is_overworked), self.gap.with_flag(has_tail)),
        )
            .encode(out);
        has_tail.then(|| self.tail.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let [(crowd, books), (pace, is_behind), (wait, calls_roll), (guard, is_overworked), (gap, has_tail)] =
            input.get::<[u8; Self::BYTES]>()?.map(Level::and_flag);
        let tail = optional(has_tail, input)?.unwrap_or_default();
        Ok(Self { crowd, books, pace, wait, is_behind, calls_roll, is_overworked, guard, gap, tail })
    }
}

impl Call {
    /// Each turn with its seat, timed from the call's arrival and with its guard. With no bookings, those of several frames
    /// come last, where one that goes unused can be cut short.
    pub fn turns(&self, timing: &Timing) -> impl Iterator<Item = (Seat, Size, Range<Duration>)> {
        let those = |are_long: bool| {
            let turns = self.entries.iter().filter_map(|entry| Some((entry, entry.turn?)));
            turns.filter(move |(_, size)| (size.bytes() > timing.frame_bytes && !self.terms.books) == are_long)
        };
        let mut turns = those(false).chain(those(true)).peekable();
        let start = if turns.peek().is_some_and(|(entry, _)| self.awaits_reply(entry)) { SYNC } else { Duration::ZERO };
        turns.scan(start, move |end, (&Entry { seat, .. }, size)| {
            let start = *end;
            *end += timing.turn(size.bytes()) + self.terms.guard();
            Some((seat, size, start..*end))
        })
    }

    /// Whether an entry's turn is a plain reply to its data. That waits for the child's disk, as a parent's answer does.
    pub fn awaits_reply(&self, entry: &Entry) -> bool {
        !self.terms.books && matches!(&entry.answer, Answer::Long(parcel) if parcel.len() > PARCEL_OVERHEAD)
    }

    /// Whether it has one turn, which is to be answered as soon as that is over.
    pub fn is_exchange(&self) -> bool {
        let turns = self.entries.iter().filter(|entry| entry.turn.is_some()).count();
        turns == 1 && !self.terms.books && self.terms.tail.get() == 0 && !self.role.is_carrier()
    }

    pub fn round(&self, timing: &Timing) -> Duration {
        self.turns(timing).last().map_or(Duration::ZERO, |(.., turn)| turn.end) + self.terms.tail(timing)
    }
}

/// For logs.
impl fmt::Display for Call {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let [pace, wait, guard, gap] =
            [self.terms.pace, self.terms.wait, self.terms.guard, self.terms.gap].map(Level::get);
        write!(f, "pace {pace} wait {wait} guard {guard} gap {gap}")?;
        (self.terms.tail.get() > 0).then(|| write!(f, " tail {}", self.terms.tail.get())).transpose()?;
        self.beacon.iter().try_for_each(|_| write!(f, ", beacon"))?;
        self.welcomes.iter().try_for_each(|welcome| write!(f, ", node {} at {}", welcome.node, welcome.seat))?;
        self.entries.iter().try_for_each(|entry| {
            write!(f, ", {}", entry.seat)?;
            match &entry.answer {
                Answer::None => Ok(()),
                Answer::Missed => f.write_str(" missed"),
                Answer::Short(_, brief) => f.write_str(if brief.ditto.is_some() { " ditto" } else { " short" }),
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
        encode_entries(&self.entries, out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (from, [counter, flags, depth]): (_, [u8; 3]) = input.get()?;
        let [has_terms, has_beacon, has_certificate, has_disowned, has_welcomes, is_signed] = unpack(2, flags);
        if is_signed {
            return Err(Malformed("the flag for a signed call is reserved"));
        }
        Ok(Self {
            from,
            counter,
            role: ROLES[usize::from(flags & 3)],
            depth,
            terms: optional(has_terms, input)?.unwrap_or_default(),
            beacon: optional(has_beacon, input)?,
            certificate: optional(has_certificate, input)?,
            disowned: optional(has_disowned, input)?.unwrap_or_default(),
            welcomes: optional(has_welcomes, input)?.unwrap_or_default(),
            entries: decode_entries(input)?,
        })
    }
}

/// The commonest size of turn is told only once, in the first entry that has it.
fn encode_entries(entries: &[Entry], out: &mut Vec<u8>) {
    let mut counts = BTreeMap::new();
    let turns = entries.iter().filter(|entry| entry.answer != Answer::Missed).filter_map(|entry| entry.turn);
    turns.for_each(|size| *counts.entry(size).or_insert(0) += 1);
    let usual = counts.into_iter().max_by_key(|(_, count)| *count).map(|(size, _)| size);
    let (mut next, mut is_told) = (0, false);
    for Entry { seat, answer, turn } in entries {
        let form = turn.map_or(0, |size| if Some(size) == usual && *answer != Answer::Missed { 1 } else { 2 });
        let kind = match answer {
            Answer::Missed if turn.is_some() => MISSED_KIND,
            Answer::None | Answer::Missed => form,
            Answer::Short(_, brief) => {
                form + TURN_FORMS * (1 + Brief::USUAL.iter().take_while(|usual| *usual != brief).count() as u8)
            }
            Answer::Long(_) => form + TURN_FORMS * 4,
        };
        let passed = usize::from(*seat) - next;
        out.push((passed.min(FAR_SEATS) as u8) << 4 | kind);
        passed.checked_sub(FAR_SEATS).iter().for_each(|further| further.encode(out));
        turn.filter(|_| form == 2 || !core::mem::replace(&mut is_told, true)).iter().for_each(|size| size.encode(out));
        match answer {
            Answer::None | Answer::Missed => {}
            Answer::Short(tag, brief) if Brief::USUAL.contains(brief) => tag.encode(out),
            Answer::Short(tag, brief) => (*tag, *brief).encode(out),
            Answer::Long(parcel) => parcel.encode(out),
        }
        next = usize::from(*seat) + 1;
    }
}

fn decode_entries(input: &mut Reader) -> Result<Vec<Entry>, Malformed> {
    let (mut entries, mut usual) = (Vec::<Entry>::new(), None);
    while !input.is_empty() {
        let (head, next): (u8, _) = (input.get()?, entries.last().map_or(0, |last| usize::from(last.seat) + 1));
        let (passed, kind) = (usize::from(head >> 4), head & 15);
        let further: Seat = optional(passed == FAR_SEATS, input)?.unwrap_or(0);
        let seat = Seat::try_from(next + passed + usize::from(further)).map_err(|_| Malformed("impossible seat"))?;
        let turn = match kind % TURN_FORMS {
            0 if kind != MISSED_KIND => None,
            1 => Some(*usual.insert(usual.map_or_else(|| input.get(), Ok)?)),
            _ => Some(input.get()?),
        };
        let answer = match kind / TURN_FORMS {
            0 => Answer::None,
            usual @ (1 | 2) => Answer::Short(input.get()?, Brief::USUAL[usize::from(usual) - 1]),
            3 => Answer::Short(input.get()?, input.get()?),
            4 => Answer::Long(input.get()?),
            _ => Answer::Missed,
        };
        entries.push(Entry { seat, answer, turn });
    }
    Ok(entries)
}

fn optional<T: Wire>(is_there: bool, input: &mut Reader) -> Result<Option<T>, Malformed> {
    is_there.then(|| input.get()).transpose()
}
