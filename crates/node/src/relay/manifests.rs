//! A *manifest* lists readings of many flows at once, and the *claim* that answers it says which are wanted.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, Epoch, FlowId, Instant, Malformed, NodeId, Ranges, Reader, Wire, wire_struct};

use crate::core::Core;
use crate::wire::Purpose;

pub(super) const MOST_FLOWS_LISTED: usize = 64;
pub(super) const MOST_RANGES_LISTED: usize = 8;
/// How long pieces that were claimed from one partner are not claimed from another.
const EXPECTED_FOR: Duration = Duration::from_secs(5);
const MOST_GIVERS: usize = 64;

/// Pieces of several flows of readings to one post. It is shortest when sorted by flow.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Listing(pub Vec<(FlowId, Ranges)>);

impl Wire for Listing {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.len().encode(out);
        if let Some((id, _)) = self.0.first() {
            id.destination.encode(out);
        }
        let mut last_source = 0;
        for (id, pieces) in &self.0 {
            id.source.0.wrapping_sub(std::mem::replace(&mut last_source, id.source.0)).encode(out);
            id.epoch.encode(out);
            pieces.encode(out);
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let count: usize = input.get()?;
        if count > MOST_FLOWS_LISTED {
            return Err(Malformed("too many flows are listed"));
        }
        let (destination, mut source) = (if count > 0 { input.get()? } else { NodeId(0) }, 0_u32);
        let entry = |_| {
            let (step, (epoch, pieces)): (u32, (Epoch, Ranges)) = input.get()?;
            source = source.wrapping_add(step);
            Ok((FlowId { destination, source: NodeId(source), class: Class::Reading, epoch }, pieces))
        };
        (0..count).map(entry).collect::<Result<_, _>>().map(Self)
    }
}

/// One that lists nothing only asks whether the parcels before it have arrived.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Manifest {
    pub pieces: Listing,
    /// Their mean size, so that the partner claims no more than it has room for.
    pub bytes_each: u16,
}
wire_struct!(Manifest { pieces, bytes_each });

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Claim {
    pub pieces: Listing,
    /// It would have claimed more if it had the room.
    pub is_full: bool,
}
wire_struct!(Claim { pieces, is_full });

/// What this node has claimed from each partner, and until when it waits for that.
#[derive(Default)]
pub(super) struct Claims(BTreeMap<NodeId, (BTreeMap<FlowId, Ranges>, Instant)>);

impl Claims {
    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, (_, until)| *until > now);
    }
}

impl Core {
    pub(super) fn claim_from(&mut self, giver: NodeId, manifest: Manifest) -> Claim {
        let now = self.now();
        self.relay.claims.forget_old(now);
        let still_coming = self.relay.claims.0.remove(&giver).filter(|_| manifest.pieces.0.is_empty());
        let mut expected = still_coming.map(|(expected, _)| expected).unwrap_or_default();
        let (mut claim, mut bytes) = (Claim::default(), 0);
        for (id, listed) in manifest.pieces.0 {
            let mut wanted = self.missing_of(id, &listed).split_lowest(MOST_RANGES_LISTED);
            for coming in self.relay.claims.0.values().filter_map(|(all, _)| all.get(&id)) {
                wanted.subtract(coming);
            }
            // What is coming may have cut it up again.
            let wanted = wanted.split_lowest(MOST_RANGES_LISTED);
            let Some(first) = wanted.first().filter(|_| id.source != self.me) else { continue };
            bytes += wanted.count().min(u32::MAX.into()) * u64::from(manifest.bytes_each);
            if self.is_crowded() || self.admit(id, Purpose::Copy, first, bytes).is_err() {
                claim.is_full = true;
                break;
            }
            expected.insert(id, wanted.clone());
            claim.pieces.0.push((id, wanted));
        }
        if !expected.is_empty() && self.relay.claims.0.len() < MOST_GIVERS {
            self.relay.claims.0.insert(giver, (expected, now + EXPECTED_FOR));
        }
        claim
    }

    /// The part of `pieces` that is neither here nor known to have been delivered.
    fn missing_of(&self, id: FlowId, pieces: &Ranges) -> Ranges {
        let mut missing = pieces.without(&self.already_here(id)).without(&self.known_outcomes(id));
        missing.remove(0..self.relay.bulletins.mark(&id));
        missing
    }
}
