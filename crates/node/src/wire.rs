//! The records that neighbours exchange over a link's lanes.

mod abridge;
mod kind;
mod run;
#[cfg(test)]
mod tests;

use std::sync::Arc;

use embermesh_bundle::{
    Class, FlowId, Malformed, NodeId, Ranges, Reader, Role, Seq, Variant, Wire, wire_enum, wire_struct,
};
use embermesh_routing::Gossip;
use embermesh_trust::{Certificate, Decree, Generations, RevocationPage, Signature};

use crate::clock::{RunName, TimeReport, Timekeeping};
use crate::decrees::{DecreeSums, PageName, PageOffer};
use crate::outbox::Checkup;
use crate::piece::DateForm;
use crate::relay::{Card, Parcel, Query};
use crate::tally::Tally;

pub use abridge::RecentAlerts;
pub use kind::{RecordKind, Tap};
pub use run::{RunReader, RunWriter};

/// The most ranges in one set on air, which keeps every record within the link's limit.
pub const MOST_RANGES: usize = 128;
const GOSSIP_TAG: u8 = 2;
pub const FIRST_OPTIONAL_TAG: u8 = 128;
/// A record can grow by a few bytes as it is passed on.
const LONGEST_RECORD_BYTES: usize = embermesh_link::MAX_RECORD_BYTES - 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// The pieces follow, as [`RunWriter`] packs them.
    Run(RunHeader),
    /// The sender's [`Traits`] follow.
    Hello(Hello),
    Gossip(Gossip),
    Offer(Offer),
    Answer(Answer),
    Notice(SharedNotice),
    /// The sender no longer has these pieces and knows of nobody who does.
    Returned {
        flow: FlowId,
        pieces: Ranges,
    },
    /// The sender has enough in this queue, or no longer has.
    Hold {
        queue: Queue,
        held: bool,
    },
    Decree(Box<Decree>),
    DecreeSums(DecreeSums),
    /// The sender has these pages of the list of revoked keys.
    PagesOffered(Vec<PageOffer>),
    PagesWanted(Vec<PageName>),
    /// A post is also told which of the page's rotated keys the sender knows to be `revoked`.
    Page {
        page: Box<RevocationPage>,
        revoked: Generations,
    },
    /// Passed toward the destination: what has become of these?
    Query(Query),
    /// Passed back: these are wanted, and nobody else has been told to send them.
    GoAhead {
        flow: FlowId,
        pieces: Ranges,
    },
    Parcel(Parcel),
    /// Passed back: the destination found the seals of these false.
    Disowned {
        flow: FlowId,
        pieces: Ranges,
    },
    /// From the destination, after it has refused these for want of room: their keys are revoked, and its quarantine is full.
    TurnedAway {
        flow: FlowId,
        pieces: Ranges,
    },
    /// Whether the sender has a use for the meeting. It starts with one.
    Needed(bool),
    /// A record with alerts follows, as [`RecentAlerts`] shortens it.
    Abridged,
    /// Passed toward any post.
    Checkup(Box<Checkup>),
    /// Passed toward the posts: this device, which sends nothing, lies the sender's way.
    Track {
        device: NodeId,
        hops: u8,
    },
}
wire_enum!(Record {
    0 => Run(header),
    1 => Hello(hello),
    2 => Gossip(gossip),
    3 => Offer(offer),
    4 => Answer(answer),
    5 => Notice(notice),
    6 => Returned { flow, pieces },
    7 => Hold { queue, held },
    8 => Decree(decree),
    9 => Query(query),
    10 => GoAhead { flow, pieces },
    12 => Parcel(parcel),
    14 => Disowned { flow, pieces },
    16 => Needed(is_needed),
    24 => Abridged,
    25 => Checkup(checkup),
    140 => DecreeSums(sums),
    141 => Track { device, hops },
    150 => PagesOffered(offers),
    151 => PagesWanted(names),
    152 => Page { page, revoked },
    153 => TurnedAway { flow, pieces },
});

impl Record {
    /// Whether it is a record, or gossip, of a kind that this release does not know and need not. Other unknown kinds
    /// are refused, so a later release sends them only where the handshake has shown that they are understood.
    pub fn may_be_skipped(bytes: &[u8]) -> bool {
        let unknown = match bytes {
            [GOSSIP_TAG, gossip @ ..] => Gossip::unknown_tag(gossip),
            _ => Self::unknown_tag(bytes),
        };
        unknown.is_some_and(|tag| tag >= FIRST_OPTIONAL_TAG)
    }

    /// Refuses what no honest node sends, and what would be costly to keep or too long to pass on.
    pub fn check_size(&self, encoded_bytes: usize) -> Result<(), Malformed> {
        let ranges = match self {
            Self::Notice(notice) => notice.0.most_ranges(),
            Self::Parcel(parcel) => parcel.notice().map_or(0, |notice| notice.0.most_ranges()),
            Self::Offer(Offer { pieces, .. }) | Self::Query(Query { pieces, .. }) | Self::GoAhead { pieces, .. } => {
                pieces.iter().len()
            }
            _ => 0,
        };
        let fits = ranges <= MOST_RANGES && encoded_bytes <= LONGEST_RECORD_BYTES;
        fits.then_some(()).ok_or(Malformed("a record is too large"))
    }

    /// Losing one of these costs only a copy.
    pub fn is_expendable(&self) -> bool {
        matches!(self, Self::Parcel(_) | Self::Checkup(_))
    }
}

/// Opens a meeting, and is repeated when something in it has changed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Hello {
    pub time: TimeReport,
    pub monotonic_ms: u64,
    /// See [`Clock::former_runs`](crate::clock::Clock::former_runs).
    pub former_runs: Vec<(RunName, u64)>,
    pub card: Card,
    /// A digest of the decrees that the sender holds.
    pub decrees: u64,
}
wire_struct!(Hello { time, monotonic_ms, former_runs, card, decrees });

/// One byte that ends a hello or a want list. Releases up to 0.4.0 send none and ignore it, and have the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traits {
    /// The shortest that the sender reads.
    pub date_form: DateForm,
    pub timekeeping: Timekeeping,
}

impl Traits {
    pub fn to_byte(self) -> u8 {
        u8::from(self.date_form == DateForm::Short) | (self.timekeeping as u8) << 1
    }

    /// From what follows the record. A later release may add more.
    pub fn read(rest: &[u8]) -> Self {
        let bits = rest.first().copied().unwrap_or(0);
        let date_form = if bits & 1 != 0 { DateForm::Short } else { DateForm::Extension };
        let timekeeping = match bits >> 1 & 3 {
            1 => Timekeeping::Battery,
            2 => Timekeeping::Lost,
            _ => Timekeeping::WhileOn,
        };
        Self { date_form, timekeeping }
    }
}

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

/// What has no outcome yet, as its destination finds it just now. It releases no keeper.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Pending {
    pub stored: Ranges,
    pub no_room: Ranges,
    /// As in [`Reason::Blocked`], for the holders that nobody has refused.
    pub blocked_below: Option<Seq>,
}
wire_struct!(Pending { stored, no_room, blocked_below });

/// A destination's signed word on what has become of a flow.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Notice {
    pub flow: FlowId,
    pub tally: Tally,
    /// Only in answer to a query, and then the tally is empty.
    pub pending: Option<Box<Pending>>,
    /// Left out by posts, whose certificates every node has.
    pub certificate: Option<Box<Certificate>>,
    /// Optional signed fields. The first is for [`Notice::given_up`], and the second is [`Tally::forgotten`].
    /// Relays pass on those of a later release.
    pub extra: Vec<u8>,
    pub signature: Signature,
}

impl Notice {
    pub fn most_ranges(&self) -> usize {
        let pending = self.pending.iter().flat_map(|pending| [&pending.stored, &pending.no_room]);
        pending.map(|set| set.iter().len()).fold(self.tally.most_ranges(), usize::max)
    }

    /// The tasks in doubt that their device has skipped for good, as its application knows. Nobody need keep them.
    pub fn given_up(&self) -> Ranges {
        let end: Seq = Reader::new(&self.extra).get().unwrap_or(0);
        if self.flow.class == Class::Task {
            self.tally.in_doubt.intersection(&(0..end).into())
        } else {
            Ranges::default()
        }
    }
}

impl Wire for Notice {
    fn encode(&self, out: &mut Vec<u8>) {
        self.flow.encode(out);
        self.tally.encode(out);
        let present = [self.certificate.is_some(), !self.extra.is_empty(), self.pending.is_some()].map(u8::from);
        out.push(present[0] | present[1] << 1 | present[2] << 2);
        self.certificate.iter().for_each(|certificate| certificate.encode(out));
        if !self.extra.is_empty() {
            self.extra.encode(out);
        }
        self.pending.iter().for_each(|pending| pending.encode(out));
        self.signature.encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((flow, mut tally), flags): ((_, Tally), u8) = input.get()?;
        let certificate = (flags & 1 != 0).then(|| input.get()).transpose()?;
        let extra: Vec<u8> = (flags & 2 != 0).then(|| input.get()).transpose()?.unwrap_or_default();
        let pending = (flags & 4 != 0).then(|| input.get()).transpose()?;
        if flags > 7 || extra.len() > usize::from(u8::MAX) {
            return Err(Malformed("a notice has fields that no release writes"));
        }
        (_, tally.forgotten) = Reader::new(&extra).get::<(Seq, Ranges)>().unwrap_or_default();
        Ok(Self { flow, tally, pending, certificate, extra, signature: input.get()? })
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SharedNotice(pub Arc<Notice>);

impl SharedNotice {
    /// As `me` sends it to a neighbour. A node that has only ever had one certificate showed that in the handshake.
    pub fn sent_by(mut self, me: &Certificate) -> Self {
        if me.role != Role::Post && me.generation == 0 && self.0.certificate.as_deref() == Some(me) {
            Arc::make_mut(&mut self.0).certificate = None;
        }
        self
    }

    /// Undoes [`Self::sent_by`], so that nodes further on can check it too.
    pub fn heard_from(mut self, sender: &Certificate) -> Self {
        if sender.role != Role::Post && self.0.flow.destination == sender.node && self.0.certificate.is_none() {
            Arc::make_mut(&mut self.0).certificate = Some(Box::new(sender.clone()));
        }
        self
    }
}

impl Wire for SharedNotice {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        input.get().map(Arc::new).map(Self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RunHeader {
    pub terms: Terms,
    /// No other node can be sending these, so the taker may pass them on without asking first.
    pub sole_copy: bool,
    pub fresh: bool,
    /// The taker's monotonic clock read at least this when the ages were written, which bounds their transit.
    pub takers_ms: u64,
}
wire_struct!(RunHeader { terms, sole_copy, fresh, takers_ms });
