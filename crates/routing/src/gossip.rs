//! What routers tell their neighbours.

use alloc::vec::Vec;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire, wire_enum, wire_struct};

use crate::cost::mark_by_price;

/// The most entries in one list, which keeps a record short enough not to delay a task.
pub(crate) const MAX_ENTRIES: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Gossip {
    Adverts(Vec<Advert>),
    /// The sender can no longer reach these destinations along their gradient.
    Retractions(Vec<NodeId>),
    /// Asks for an advert with at least this serial, which only the destination can make.
    Refresh {
        destination: NodeId,
        serial: Serial,
        hops_left: u8,
    },
    Lookup(Lookup),
    /// The sender has these trails, which also answer any lookups for them.
    Trails(Vec<Way>),
    /// The sender has no trail to these.
    TrailsLost(Vec<NodeId>),
    /// Of the posts that the sender advertises, just these cannot now deliver messages for any post.
    Stalled(Vec<NodeId>),
}
wire_enum!(Gossip {
    0 => Adverts(adverts),
    1 => Retractions(destinations),
    2 => Refresh { destination, serial, hops_left },
    3 => Lookup(lookup),
    4 => Trails(ways),
    5 => TrailsLost(destinations),
    225 => Stalled(posts),
});

impl Gossip {
    /// Marks the routes that an earlier release has priced as paid.
    pub fn marked_by_price(mut self) -> Self {
        match &mut self {
            Self::Adverts(adverts) => adverts.iter_mut().for_each(|advert| mark_by_price(&mut advert.distance.cost)),
            Self::Trails(ways) => ways.iter_mut().for_each(|way| mark_by_price(&mut way.cost)),
            _ => {}
        }
        self
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Way {
    pub destination: NodeId,
    pub cost: u32,
}
wire_struct!(Way { destination, cost });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Advert {
    pub destination: NodeId,
    pub role: Role,
    pub distance: Distance,
}
wire_struct!(Advert { destination, role, distance });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Distance {
    pub serial: Serial,
    /// Airtime along the path, in units of 100 µs for 1,000 bytes.
    pub cost: u32,
}
wire_struct!(Distance { serial, cost });

impl Distance {
    /// Babel's order (RFC 8966, section 3.5.1): a newer serial wins, then a lower cost.
    pub(crate) fn beats(self, other: Self) -> bool {
        self.serial.is_after(other.serial) || (self.serial == other.serial && self.cost < other.cost)
    }
}

/// A counter that wraps, so that no value is too high to pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Serial(u16);
wire_struct!(Serial { 0 });

impl Serial {
    pub(crate) fn next(self) -> Self {
        Self(self.0.wrapping_add(1))
    }

    pub(crate) fn is_after(self, other: Self) -> bool {
        self.0.wrapping_sub(other.0).cast_signed() > 0
    }
}

/// Chosen at random by the node that makes a lookup. No node passes on the same name and destination twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Name(pub u32);
wire_struct!(Name { 0 });

/// Somebody wants a route to each of these.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lookup {
    /// It crosses only the links of this post's gradient, which form a tree. With none, it crosses every link.
    pub root: Option<NodeId>,
    /// How much longer it may spend in nodes.
    pub life_ms: u16,
    /// How much longer it keeps to the hubs. If they can answer, the sensors never hear of it.
    pub hubs_ms: u16,
    pub wanted: Vec<(Name, Nodes)>,
}
wire_struct!(Lookup { root, life_ms, hubs_ms, wanted });

/// Each is written as its step from the last, so in rising order most take one byte.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Nodes(pub Vec<NodeId>);

impl Wire for Nodes {
    fn encode(&self, out: &mut Vec<u8>) {
        let steps = self.0.iter().scan(0, |last, node| Some(node.0.wrapping_sub(core::mem::replace(last, node.0))));
        steps.collect::<Vec<u32>>().encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let nodes = input.get::<Vec<u32>>()?.into_iter().scan(0_u32, |last, step| {
            *last = last.wrapping_add(step);
            Some(NodeId(*last))
        });
        Ok(Self(nodes.collect()))
    }
}
