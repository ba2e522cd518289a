//! The records that neighbours exchange over a link's lanes.

use alloc::boxed::Box;
use alloc::vec::Vec;

use embermesh_bundle::{FlowId, Malformed, NodeId, Ranges, Reader, Variant, wire_enum};
use embermesh_routing::Gossip;
use embermesh_trust::{Decree, Generations, RevocationPage};

use crate::object::{CharterTalk, KeepingTalk, PartTalk, ShortName, Symbols};
use crate::parcel::Parcel;
use crate::{
    Answer, Checkup, DecreeSums, Hello, Inventory, Offer, PageName, PageOffer, Patience, Query, Queue, Reservation,
    RunHeader, SharedNotice,
};

/// The most ranges in one set on air, which keeps every record within the link's limit.
pub const MOST_RANGES: usize = 128;
pub(crate) const RUN_TAG: u8 = 0;
pub(crate) const PATIENT_RUN_TAG: u8 = 160;
const HELLO_TAG: u8 = 1;
const GOSSIP_TAG: u8 = 2;
const NEEDED_TAG: u8 = 16;
pub(crate) const ANSWER_TAG: u8 = 4;
/// Of the frequent records that begin with their flow: runs, offers, answers, notices, queries and go-aheads.
const FLOW_TAGS: [u8; 7] = [RUN_TAG, PATIENT_RUN_TAG, 3, ANSWER_TAG, 5, 9, 10];
const PARCEL_TAG: u8 = 12;
pub const FIRST_OPTIONAL_TAG: u8 = 128;
/// A record can grow by a few bytes as it is passed on.
const LONGEST_RECORD_BYTES: usize = embermesh_hop::lane::MAX_RECORD_BYTES - 1024;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// The pieces follow, as [`RunWriter`](crate::RunWriter) packs them.
    Run(RunHeader),
    /// The same, for readings whose receipt may wait. [`Record::run_header`] reads either.
    PatientRun {
        header: RunHeader,
        patience: Patience,
    },
    /// The sender's [`Traits`](crate::Traits) follow.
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
    /// From the destination, after it has refused these for want of room: it cannot check them yet, or its quarantine is full.
    TurnedAway {
        flow: FlowId,
        pieces: Ranges,
    },
    /// It takes the place of the sender's last.
    Reserve(Reservation),
    /// So much more would arrive in time. The source should use it within that span, and not ask again before.
    Reserved {
        bytes: u32,
        good_for_ms: u16,
    },
    /// Whether the sender has a use for the meeting. It starts with one.
    Needed(bool),
    /// A record with alerts or a group's task follows, as [`RecentRecords`](crate::RecentRecords) shortens it.
    Abridged,
    /// Passed toward any post.
    Checkup(Box<Checkup>),
    /// Passed toward the posts: this device, which sends nothing, lies the sender's way.
    Track {
        device: NodeId,
        hops: u8,
    },
    /// Passed toward this post.
    AskForInventory(NodeId),
    Inventory(Box<Inventory>),
    Charter(CharterTalk),
    Parts {
        object: ShortName,
        talk: PartTalk,
    },
    Symbols(Symbols),
    Keeping {
        object: ShortName,
        talk: KeepingTalk,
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
    160 => PatientRun { header, patience },
    178 => Reserve(reservation),
    179 => Reserved { bytes, good_for_ms },
    190 => AskForInventory(post),
    191 => Inventory(inventory),
    210 => Charter(talk),
    211 => Parts { object, talk },
    212 => Symbols(symbols),
    213 => Keeping { object, talk },
});

impl From<RunHeader> for Record {
    fn from(header: RunHeader) -> Self {
        match header.patience {
            Patience::NONE => Self::Run(header),
            patience => Self::PatientRun { header: RunHeader { patience: Patience::NONE, ..header }, patience },
        }
    }
}

impl Record {
    pub fn run_header(&self) -> Option<RunHeader> {
        match *self {
            Self::Run(header) => Some(header),
            Self::PatientRun { header, patience } => Some(RunHeader { patience, ..header }),
            _ => None,
        }
    }

    /// Whether it is a record, or gossip, of a kind that this release does not know and need not. Other unknown kinds
    /// are refused, so a later release sends them only where the handshake has shown that they are understood.
    pub fn may_be_skipped(bytes: &[u8]) -> bool {
        let unknown = match bytes {
            [GOSSIP_TAG, gossip @ ..] => Gossip::unknown_tag(gossip),
            _ => Self::unknown_tag(bytes),
        };
        unknown.is_some_and(|tag| tag >= FIRST_OPTIONAL_TAG)
    }

    /// Whether it only says how things stand between two neighbours. Shorthand leaves such records as they are.
    pub fn is_talk(bytes: &[u8]) -> bool {
        matches!(bytes, [HELLO_TAG | NEEDED_TAG, ..])
            || matches!(bytes, [GOSSIP_TAG, gossip @ ..] if matches!(Reader::new(gossip).get(), Ok(Gossip::Adverts(_))))
    }

    pub(crate) fn may_have_runs(bytes: &[u8]) -> bool {
        matches!(bytes, [RUN_TAG | PATIENT_RUN_TAG | PARCEL_TAG, ..])
    }

    /// The flow with which a record begins, and what follows that.
    pub(crate) fn split_at_flow(bytes: &[u8]) -> Option<(FlowId, &[u8])> {
        let mut input = Reader::new(bytes.split_first().filter(|(tag, _)| FLOW_TAGS.contains(tag))?.1);
        Some((input.get().ok()?, input.rest()))
    }

    /// Refuses what no honest node sends, and what would be costly to keep or too long to pass on.
    pub fn check_size(&self, encoded_bytes: usize) -> Result<(), Malformed> {
        let ranges = match self {
            Self::Notice(notice) => notice.0.most_ranges(),
            Self::Inventory(inventory) => inventory.most_ranges(),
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
