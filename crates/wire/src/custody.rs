//! How neighbours offer, take and ask after pieces.

use alloc::vec::Vec;

use embermesh_bundle::{Class, FlowId, Malformed, NodeId, Ranges, Reader, Seq, Wire, wire_enum, wire_struct};
#[cfg(feature = "std")]
use embermesh_store::Full;

use crate::Patience;

/// What a source's readings need of the air to the neighbour that is to be their second disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reservation {
    /// Those that it has accepted and are still on one disk, and the age of the oldest.
    pub waiting_bytes: u32,
    pub oldest_ms: u32,
    /// Those that it would like to accept.
    pub more_bytes: u32,
}
wire_struct!(Reservation { waiting_bytes, oldest_ms, more_bytes });

/// The pieces that wait together at a relay. Fresh readings pass the backlog, so they have a queue of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Queue {
    pub destination: NodeId,
    pub class: Class,
    pub is_fresh: bool,
}
wire_struct!(Queue { destination, class, is_fresh });

impl Queue {
    pub fn of(flow: FlowId, is_fresh: bool) -> Self {
        Self { destination: flow.destination, class: flow.class, is_fresh }
    }
}

/// Why pieces are being sent, and so what the taker promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Purpose {
    /// Custody, along a live route.
    Forward,
    /// Custody, toward the nearest carrier.
    Lift,
    /// Custody, to a node with better prospects, along with the sender's whole share of the copies.
    Move,
    /// A second disk: keep it until it is settled, and watch the sender.
    Mirror,
    /// No promise; it may be evicted.
    Copy,
}
wire_enum!(Purpose { 0 => Forward, 1 => Lift, 2 => Move, 3 => Mirror, 4 => Copy });

impl Purpose {
    pub const COUNT: usize = 5;

    pub fn moves_custody(self) -> bool {
        matches!(self, Self::Forward | Self::Lift | Self::Move)
    }
}

/// What an offer, a run and their answers have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Terms {
    pub flow: FlowId,
    pub purpose: Purpose,
    /// Rises when the sender takes custody back, so that an older answer cannot release it.
    pub round: u32,
}
wire_struct!(Terms { flow, purpose, round });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Offer {
    pub terms: Terms,
    pub pieces: Ranges,
    pub bytes: u32,
    /// For a mirror that has the pieces already: how many more mirrors it may make.
    pub mirrors: u8,
}
wire_struct!(Offer { terms, pieces, bytes, mirrors });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    pub terms: Terms,
    /// The `bytes` of the offer that this is the first answer to, or zero.
    pub offered_bytes: u32,
    pub wanted: Ranges,
    /// The custody signal: these are synced, and taken on the terms given.
    pub taken: Ranges,
    pub refused: Option<(Reason, Ranges)>,
    /// A bulletin says that the post has everything below this, so the taker will not carry any of it.
    pub stale_below: Seq,
}
wire_struct!(Answer { terms, offered_bytes, wanted, taken, refused, stale_below });

impl Answer {
    pub fn new(terms: Terms) -> Self {
        Self {
            terms,
            offered_bytes: 0,
            wanted: Ranges::default(),
            taken: Ranges::default(),
            refused: None,
            stale_below: 0,
        }
    }

    pub fn refuse(&mut self, reason: Reason, pieces: &Ranges) {
        if !pieces.is_empty() {
            let earlier = self.refused.take().map(|(_, earlier)| earlier).unwrap_or_default();
            self.refused = Some((reason, earlier.union(pieces)));
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    /// They are on their way from another neighbour, or a notice has settled them.
    Needless,
    Invalid,
    StoreFull,
    DiskFull,
    /// There is no room, and the pieces below this are in doubt at a destination that has no room for more such.
    Blocked(Seq),
}
wire_enum!(Reason { 0 => Needless, 1 => Invalid, 2 => StoreFull, 3 => DiskFull, 4 => Blocked(below) });

impl Reason {
    pub fn is_full(self) -> bool {
        matches!(self, Self::StoreFull | Self::DiskFull | Self::Blocked(_))
    }
}

#[cfg(feature = "std")]
impl From<Full> for Reason {
    fn from(full: Full) -> Self {
        match full {
            Full::Cap => Self::StoreFull,
            Full::Disk => Self::DiskFull,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunHeader {
    pub terms: Terms,
    /// No other node can be sending these, so the taker may pass them on without asking first.
    pub sole_copy: bool,
    pub fresh: bool,
    /// Only a [`Record::PatientRun`](crate::Record::PatientRun) carries it.
    pub patience: Patience,
    /// The taker's monotonic clock read at least this when the ages were written, which bounds their transit.
    pub takers_ms: u64,
}

/// The released layout has no `patience`.
impl Wire for RunHeader {
    fn encode(&self, out: &mut Vec<u8>) {
        ((self.terms, self.sole_copy), (self.fresh, self.takers_ms)).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((terms, sole_copy), (fresh, takers_ms)) = input.get()?;
        Ok(Self { terms, sole_copy, fresh, patience: Patience::NONE, takers_ms })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Query {
    pub flow: FlowId,
    pub pieces: Ranges,
    /// The sender has left these pieces to the receiver.
    pub is_entrusted: bool,
    /// One that can count no further is going round a loop.
    pub hops: u8,
}
wire_struct!(Query { flow, pieces, is_entrusted, hops });

impl Query {
    pub fn new(flow: FlowId, pieces: Ranges) -> Self {
        Self { flow, pieces, is_entrusted: false, hops: 0 }
    }
}
