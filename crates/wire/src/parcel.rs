//! Parcels, in which partners swap copies through any sensors that lie between them.

mod filters;
mod manifest;

use alloc::boxed::Box;
use alloc::vec::Vec;

use embermesh_bundle::{Class, FlowId, Malformed, NodeId, Reader, Role, Variant, Wire, wire_enum, wire_struct};
use embermesh_hop::lane::Lane;
use embermesh_trust::{Certificate, Signature};

use crate::{Card, SharedNotice};

pub use filters::{Bloom, Key, Watermarks};
pub use manifest::{Cargo, Listing, Lot, MOST_FLOWS_LISTED, Manifest, Want};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    /// Every node that it passes, from its sender to its addressee.
    pub way: Vec<NodeId>,
    pub contents: Contents,
    /// The [`Traits`](crate::Traits) after a want list, what a later release has added to the contents, or all of them if they are
    /// `Unknown`. It is passed on as it is.
    pub unread: Vec<u8>,
}

impl Wire for Parcel {
    fn encode(&self, out: &mut Vec<u8>) {
        self.way.encode(out);
        if self.contents != Contents::Unknown {
            self.contents.encode(out);
        }
        out.extend_from_slice(&self.unread);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let way = input.get()?;
        let is_known = Contents::unknown_tag(input.rest()).is_none() && !input.rest().starts_with(&[u8::MAX]);
        let contents = if is_known { input.get()? } else { Contents::Unknown };
        Ok(Self { way, contents, unread: input.take(input.rest().len())?.to_vec() })
    }
}

impl Parcel {
    pub fn new(way: Vec<NodeId>, contents: Contents) -> Self {
        Self { way, contents, unread: Vec::new() }
    }

    /// The name of what it holds, and the class of any pieces. An alert among them counts first, so that it is abridged.
    pub fn kind(&self) -> (Option<&'static str>, Option<Class>) {
        let runs = if let Contents::Pieces { runs, .. } = &self.contents { &runs[..] } else { &[] };
        let classes = runs.iter().map(|(flow, _)| flow.class);
        (Some(self.contents.variant()), classes.min_by_key(|&class| class != Class::Alert))
    }

    pub fn is_summary(&self) -> bool {
        matches!(self.contents, Contents::Summary(_))
    }

    /// Whether it only asks for something, which its addressee can then send in its own time.
    pub fn is_request(&self) -> bool {
        matches!(self.contents, Contents::Summary(_) | Contents::Want(_) | Contents::AskForBulletin(_))
    }

    pub fn notice(&self) -> Option<&SharedNotice> {
        if let Contents::Notice { notice, .. } = &self.contents { Some(notice) } else { None }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Contents {
    /// `takers_ms` is as in a [`crate::RunHeader`], and `transit_ms` bounds the hops before this one.
    Pieces {
        takers_ms: u64,
        transit_ms: u64,
        runs: Vec<(FlowId, Vec<u8>)>,
    },
    Notice {
        notice: SharedNotice,
        chase_s: u16,
    },
    Manifest(Manifest),
    Want(Want),
    Bulletin {
        bulletin: Box<Bulletin>,
        age_s: u16,
    },
    AskForBulletin(NodeId),
    Summary(Summary),
    /// For each flow, how many more carriers may pass the question on.
    AskForTidings {
        pieces: Listing,
        relays_left: Vec<u8>,
    },
    /// Of a later release. Its addressee drops it, which costs only a copy.
    Unknown,
}
wire_enum!(Contents {
    0 => Pieces { takers_ms, transit_ms, runs },
    1 => Notice { notice, chase_s },
    2 => Manifest(manifest),
    3 => Want(want),
    4 => Bulletin { bulletin, age_s },
    5 => AskForBulletin(post),
    6 => Summary(summary),
    120 => AskForTidings { pieces, relays_left },
    255 => Unknown,
});

impl Contents {
    /// All of one swap must take the same lane, since a want list vouches for the parcels before its manifest.
    pub fn lane(&self) -> Lane {
        let cargo = match self {
            Self::Manifest(Manifest { cargo, .. }) | Self::Want(Want { cargo, .. }) => Some(*cargo),
            Self::Pieces { runs, .. } => runs.first().map(|(id, _)| Cargo::of(id.class)),
            _ => None,
        };
        if cargo == Some(Cargo::Urgent) { Lane::Urgent } else { Lane::Normal }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub role: Role,
    /// Only from hub to hub.
    pub card: Option<Card>,
    pub seen: Bloom,
}
wire_struct!(Summary { role, card, seen });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bulletin {
    pub post: NodeId,
    pub marks: Watermarks,
    pub certificate: Option<Box<Certificate>>,
    pub signature: Signature,
}
wire_struct!(Bulletin { post, marks, certificate, signature });
