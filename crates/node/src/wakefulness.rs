//! Which records keep sleeping neighbours awake.

use embermesh_bundle::{NodeId, Reader};
use embermesh_routing::Gossip;
use embermesh_wire::Record;

use crate::io::LinkCall;

/// The summons that should run ahead of a record of the urgent lane, so that it crosses all its hops in one waking.
pub fn summons_for(record: &[u8], peer: NodeId) -> Option<LinkCall> {
    let record: Record = Reader::new(record).get().ok()?;
    let toward = match record.run_header().map_or(record, Record::Run) {
        Record::Run(header) => header.terms.flow.destination,
        Record::Offer(offer) => offer.terms.flow.destination,
        Record::Gossip(Gossip::Lookup(_)) => return Some(LinkCall::Summon(None)),
        _ => return None,
    };
    (toward != peer).then_some(LinkCall::Summon(Some(toward)))
}
