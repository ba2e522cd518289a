//! A *manifest* lists pieces of many flows at once, and the *want list* that answers it says which are wanted.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Malformed, NodeId, Ranges, Reader, Role, Wire, wire_enum, wire_struct};

use crate::core::Core;
use crate::wire::Purpose;

pub(super) const MOST_FLOWS_LISTED: usize = 64;
pub(super) const MOST_RANGES_LISTED: usize = 8;
/// How long pieces that were requested from one partner are not requested from another.
const EXPECTED_FOR: Duration = Duration::from_secs(5);
const MOST_GIVERS: usize = 64;

/// The two kinds are swapped side by side, so that no task waits for a load of readings.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cargo {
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
pub(super) struct Listing(pub Vec<(FlowId, Ranges)>);

impl Wire for Listing {
    fn encode(&self, out: &mut Vec<u8>) {
        let kin: Vec<_> =
            self.0.chunk_by(|(a, _), (b, _)| (a.destination, a.class) == (b.destination, b.class)).collect();
        kin.len().encode(out);
        for flows in kin {
            let (FlowId { destination, class, .. }, mut last) = (flows[0].0, 0);
            (destination, (class, flows.len())).encode(out);
            for (id, pieces) in flows {
                id.source.0.wrapping_sub(std::mem::replace(&mut last, id.source.0)).encode(out);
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
pub(super) struct Manifest {
    /// Repeated in its want list, so that a late one is not taken for the answer to a later manifest.
    pub serial: u8,
    pub cargo: Cargo,
    pub pieces: Listing,
    /// Their mean size, so that the partner claims no more than it has room for.
    pub bytes_each: u16,
}
wire_struct!(Manifest { serial, cargo, pieces, bytes_each });

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Want {
    pub serial: u8,
    pub cargo: Cargo,
    pub pieces: Listing,
    /// For a [depot](super::depots): the places in the manifest of flows whose listed pieces are all settled.
    pub settled: Vec<u8>,
    /// It would have requested more if it had the room.
    pub is_full: bool,
}
wire_struct!(Want { serial, cargo, pieces, settled, is_full });

/// What this node has requested from each partner, and until when it waits for that.
#[derive(Default)]
pub(super) struct Wants(BTreeMap<(NodeId, Cargo), (BTreeMap<FlowId, Ranges>, Instant)>);

impl Wants {
    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, (_, until)| *until > now);
    }
}

impl Core {
    pub(super) fn want_from(&mut self, giver: NodeId, manifest: Manifest) -> Want {
        let (now, cargo) = (self.now(), manifest.cargo);
        self.relay.wants.forget_old(now);
        let still_coming = self.relay.wants.0.remove(&(giver, cargo)).filter(|_| manifest.pieces.0.is_empty());
        let mut expected = still_coming.map(|(expected, _)| expected).unwrap_or_default();
        let (mut want, mut bytes) = (Want { serial: manifest.serial, cargo, ..Want::default() }, 0);
        if cargo == Cargo::Urgent && self.relay.partners.get(&giver).is_some_and(|one| one.role == Role::Sensor) {
            want.settled = self.settled_lots(&manifest.pieces);
        }
        // A sensor cannot tell from a route whether a carrier moves. One that stands still is no further chance.
        let is_from_afar = !self.neighbours.contains_key(&giver)
            && self.relay.partners.get(&giver).is_none_or(|one| one.role == Role::Sensor);
        if cargo == Cargo::Readings && is_from_afar && !self.scheme.is_roaming(now) {
            return Want { is_full: true, ..want };
        }
        let most_flows = if cargo == Cargo::Urgent { self.room_in_depot() } else { usize::MAX };
        for (id, listed) in manifest.pieces.0 {
            let mut wanted = self.missing_of(id, &listed).split_lowest(MOST_RANGES_LISTED);
            for coming in self.relay.wants.0.values().filter_map(|(all, _)| all.get(&id)) {
                wanted.subtract(coming);
            }
            // What is coming may have cut it up again.
            let wanted = wanted.split_lowest(MOST_RANGES_LISTED);
            let Some(first) = wanted.first().filter(|_| id.source != self.me) else { continue };
            bytes += wanted.count().min(u32::MAX.into()) * u64::from(manifest.bytes_each);
            if want.pieces.0.len() >= most_flows
                || self.is_crowded()
                || self.room().admit(id, Purpose::Copy, first, bytes).is_err()
            {
                want.is_full = true;
                break;
            }
            expected.insert(id, wanted.clone());
            want.pieces.0.push((id, wanted));
        }
        if !expected.is_empty() && self.relay.wants.0.len() < MOST_GIVERS {
            self.relay.wants.0.insert((giver, cargo), (expected, now + EXPECTED_FOR));
        }
        want
    }

    /// The part of `pieces` that is neither here nor known to have been delivered.
    fn missing_of(&self, id: FlowId, pieces: &Ranges) -> Ranges {
        let mut missing = pieces.without(&self.already_here(id)).without(&self.known_outcomes(id));
        missing.remove(0..self.relay.bulletins.mark(&id));
        missing
    }
}
