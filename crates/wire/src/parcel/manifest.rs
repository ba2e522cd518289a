//! A *manifest* lists pieces of many flows at once, and the *want list* that answers it says which are wanted.

use alloc::vec::Vec;

use embermesh_bundle::{Class, FlowId, Malformed, NodeId, Ranges, Reader, Wire, wire_enum, wire_struct};

pub const MOST_FLOWS_LISTED: usize = 64;

pub type Lot = (FlowId, Ranges);

/// The two kinds are swapped side by side, so that no task waits for a load of readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cargo {
    Urgent,
    #[default]
    Readings,
}
wire_enum!(Cargo { 0 => Urgent, 1 => Readings });

impl Cargo {
    pub const ALL: [Self; 2] = [Self::Urgent, Self::Readings];

    pub fn of(class: Class) -> Self {
        if class.is_urgent() { Self::Urgent } else { Self::Readings }
    }
}

/// Pieces of several flows. It is shortest when sorted by flow.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Listing(pub Vec<Lot>);

impl Wire for Listing {
    fn encode(&self, out: &mut Vec<u8>) {
        let kin: Vec<_> =
            self.0.chunk_by(|(a, _), (b, _)| (a.destination, a.class) == (b.destination, b.class)).collect();
        kin.len().encode(out);
        for flows in kin {
            let (FlowId { destination, class, .. }, mut last) = (flows[0].0, 0);
            (destination, (class, flows.len())).encode(out);
            for (id, pieces) in flows {
                id.source.0.wrapping_sub(core::mem::replace(&mut last, id.source.0)).encode(out);
                id.epoch.encode(out);
                pieces.encode(out);
            }
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let mut flows = Vec::new();
        for _ in 0..input.get::<usize>()? {
            let ((destination, (class, count)), mut source): ((NodeId, (Class, usize)), u32) = (input.get()?, 0);
            if count > MOST_FLOWS_LISTED - flows.len() {
                return Err(Malformed("too many flows are listed"));
            }
            for _ in 0..count {
                source = source.wrapping_add(input.get()?);
                flows.push((FlowId { destination, source: NodeId(source), class, epoch: input.get()? }, input.get()?));
            }
        }
        Ok(Self(flows))
    }
}

/// One that lists nothing only asks whether the parcels before it have arrived.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Manifest {
    /// Repeated in its want list, so that a late one is not taken for the answer to a later manifest.
    pub serial: u8,
    pub cargo: Cargo,
    pub pieces: Listing,
    /// Their mean size, so that the partner claims no more than it has room for.
    pub bytes_each: u16,
}
wire_struct!(Manifest { serial, cargo, pieces, bytes_each });

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Want {
    pub serial: u8,
    pub cargo: Cargo,
    pub pieces: Listing,
    /// For a depot: the places in the manifest of flows whose listed pieces are all settled.
    /// Nobody was promised those, so a hub's bare word is enough, which costs a byte and not a notice.
    pub settled: Vec<u8>,
    /// It would have requested more if it had the room.
    pub is_full: bool,
}
wire_struct!(Want { serial, cargo, pieces, settled, is_full });
