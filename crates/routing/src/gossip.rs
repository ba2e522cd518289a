//! What routers tell their neighbours.

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire, wire_enum, wire_struct};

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
    Seek(Seek),
    /// The sender has these trails. Those that are the answer to a search travel on toward its seeker.
    Trails {
        ways: Vec<Way>,
        answers: Option<SeekId>,
    },
    /// The sender has no trail to these.
    TrailsLost(Vec<NodeId>),
    /// Somebody is looking for each of these.
    RollCall {
        wanted: Nodes,
        age_ms: u16,
    },
}
wire_enum!(Gossip {
    0 => Adverts(adverts),
    1 => Retractions(destinations),
    2 => Refresh { destination, serial, hops_left },
    3 => Seek(seek),
    4 => Trails { ways, answers },
    5 => TrailsLost(destinations),
    6 => RollCall { wanted, age_ms },
});

impl Gossip {
    /// Takes in the entries of `later` if one record can say both. Returns whether it did.
    pub(crate) fn absorb(&mut self, later: &mut Self) -> bool {
        fn append<T>(entries: &mut Vec<T>, more: &mut Vec<T>) -> bool {
            let fits = entries.len() + more.len() <= MAX_ENTRIES;
            if fits {
                entries.append(more);
            }
            fits
        }
        match (self, later) {
            (Self::TrailsLost(lost), Self::TrailsLost(more)) => append(lost, more),
            (Self::Trails { ways, answers }, Self::Trails { ways: more, answers: also }) => {
                answers == also && append(ways, more)
            }
            _ => false,
        }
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

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeekId {
    pub seeker: NodeId,
    pub number: u16,
}
wire_struct!(SeekId { seeker, number });

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Seek {
    pub id: SeekId,
    /// A search that skips the sensors costs a few percent of one that does not.
    pub hubs_only: bool,
    /// The time that it has spent in nodes, which ends it however it loops.
    pub age_ms: u16,
    pub wanted: Vec<NodeId>,
}
wire_struct!(Seek { id, hubs_only, age_ms, wanted });

/// Each is written as its step from the last, so in rising order most take one byte.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Nodes(pub Vec<NodeId>);

impl Wire for Nodes {
    fn encode(&self, out: &mut Vec<u8>) {
        let steps = self.0.iter().scan(0, |last, node| Some(node.0.wrapping_sub(std::mem::replace(last, node.0))));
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
