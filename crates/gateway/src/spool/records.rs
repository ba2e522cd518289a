//! The spool's records. A change of layout takes a new tag, so that an older spool can still be read.

use embermesh_api::Timer;
use embermesh_bundle::{Malformed, MessageId, Reader, Wire, wire_enum, wire_struct};

use crate::bp::status::Subject;

/// Names a bundle while it is in the spool. Tickets go up in order of arrival.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);
wire_struct!(Ticket { 0 });

/// Stands for a name of any length.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest([u8; 16]);
wire_struct!(Digest { 0 });

impl Digest {
    pub fn of(name: &[u8]) -> Self {
        let hash = blake3::hash(name);
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    pub fn bits(self) -> u128 {
        u128::from_le_bytes(self.0)
    }
}

/// Whose share of the spool a bundle uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Origin {
    /// Named by its node id, because its place in the settings can change.
    Peer(Digest),
    Mesh,
    Gateway,
    /// Fragments that the gateway has cut from another bundle in the spool.
    Parts,
}
wire_enum!(Origin { 0 => Peer(id), 1 => Mesh, 2 => Gateway, 3 => Parts });

/// What goes before a bundle's bytes.
#[derive(Clone, Copy, Debug)]
pub struct Parcel {
    pub ticket: Ticket,
    pub digest: Digest,
    pub origin: Origin,
    /// The set that it waits to be joined with, if it is such a fragment.
    pub joins: Option<Digest>,
    pub age_on_arrival_ms: u64,
    /// By [`State::clock_ms`].
    pub arrived_ms: u64,
    pub arrived_wall_ms: i64,
}
wire_struct!(Parcel { ticket, digest, origin, joins, age_on_arrival_ms, arrived_ms, arrived_wall_ms });

/// A bundle that was passed on, remembered so that a copy is not.
#[derive(Clone, Debug)]
pub struct Seen {
    pub digest: Digest,
    pub until_ms: u64,
    /// The mesh message that it became, if it asked to hear the outcome.
    pub awaits: Option<(MessageId, Subject)>,
}
wire_struct!(Seen { digest, until_ms, awaits });

#[derive(Clone, Debug)]
pub struct Memory {
    /// Numbers go up in the order in which bundles were passed on.
    pub number: u64,
    pub is_task: bool,
    pub seen: Seen,
}
wire_struct!(Memory { number, is_task, seen });

/// Says that one bundle in the spool is a fragment of another.
#[derive(Clone, Copy, Debug)]
pub struct Part {
    pub ticket: Ticket,
    pub whole: Ticket,
    /// Stands for the peer and the keys that it was cut for.
    pub terms: Digest,
}
wire_struct!(Part { ticket, whole, terms });

#[derive(Clone, Debug, Default)]
pub struct State {
    /// How long the gateway has run in all. Ages count on this clock, so no jump in the date deletes anything.
    pub clock_ms: u64,
    pub inbox_position: Option<String>,
    pub reports_position: Option<String>,
}
wire_struct!(State { clock_ms, inbox_position, reports_position });

/// The id that the node has set aside for a bundle's message. Every try under it is one message.
#[derive(Clone, Debug)]
pub struct Booked {
    pub ticket: Ticket,
    pub booking: String,
    /// A booking fits one body, so a bundle that goes whole is stamped as of this moment at every try.
    pub at: Moment,
}
wire_struct!(Booked { ticket, booking, at });

#[derive(Clone, Copy, Debug, Default)]
pub struct Moment {
    /// By [`State::clock_ms`].
    pub clock_ms: u64,
    pub wall_ms: i64,
}
wire_struct!(Moment { clock_ms, wall_ms });

/// A reading of the clock that runs from the machine's boot.
#[derive(Clone, Copy, Debug)]
pub struct SinceBoot {
    pub boot: Digest,
    pub ms: u64,
}
wire_struct!(SinceBoot { boot, ms });

/// A timer of the node's, by which the tasks that came in one boot can be timed in a later one.
#[derive(Clone, Copy, Debug)]
pub struct BootTimer {
    pub timer: Timer,
    /// It started no later than this.
    pub set_by: SinceBoot,
}

impl Wire for BootTimer {
    fn encode(&self, out: &mut Vec<u8>) {
        let Timer { epoch, start, uptime_ms, lost_at } = self.timer;
        (((epoch, start), (uptime_ms, lost_at)), self.set_by).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (((epoch, start), (uptime_ms, lost_at)), set_by) = input.get()?;
        Ok(Self { timer: Timer { epoch, start, uptime_ms, lost_at }, set_by })
    }
}

pub enum Record {
    State(State),
    Parcel(Parcel),
    /// A bundle that was made of a message which the node still holds.
    Cached(Parcel),
    /// More of a bundle that is too long for one record.
    Continued {
        ticket: Ticket,
        index: u32,
    },
    /// As releases before 0.4.0 wrote a memory.
    Seen(Seen),
    Booked(Booked),
    Memory(Memory),
    Part(Part),
    /// How many exports have expired in the spool.
    ExpiredExports(u64),
    /// The clocks were tied when this task came. Its parcel has the latest of their dates, and this is the earliest.
    EarlierDate {
        ticket: Ticket,
        wall_ms: i64,
    },
    /// An export that has left, and whose message the node has yet to let go.
    Left(Digest),
    /// The mesh task that 0.4.0 made this bundle of.
    Task {
        ticket: Ticket,
        id: MessageId,
    },
    /// An exported task that 0.4.0 gave up, and whose issuer is still to be told.
    Abandoned(MessageId),
    /// A task that 0.4.0 had offered to the next node.
    Offered(Ticket),
    /// When a task came.
    SinceBoot {
        ticket: Ticket,
        reading: SinceBoot,
    },
    /// A message that is exported in fragments, and the creation time that they must all have.
    Exporting {
        id: MessageId,
        created_ms: Option<u64>,
    },
    Timer(BootTimer),
    /// A fragment or a long bundle that its peer has refused for now, and when its next turn is due.
    Turn {
        ticket: Ticket,
        due_ms: u64,
    },
}
wire_enum!(Record {
    0 => State(state), 1 => Parcel(parcel), 2 => Continued { ticket, index }, 3 => Seen(seen), 4 => Booked(booked),
    5 => Memory(memory), 6 => Part(part), 7 => ExpiredExports(count), 8 => EarlierDate { ticket, wall_ms },
    9 => Left(digest), 10 => Task { ticket, id }, 11 => Abandoned(id), 12 => Offered(ticket),
    13 => SinceBoot { ticket, reading }, 14 => Exporting { id, created_ms }, 15 => Cached(parcel), 16 => Timer(timer),
    17 => Turn { ticket, due_ms }
});

impl Record {
    /// The record, and the bytes of a bundle that follow it.
    pub fn split(bytes: &[u8]) -> Result<(Self, &[u8]), Malformed> {
        let mut input = Reader::new(bytes);
        Ok((input.get()?, input.rest()))
    }
}
