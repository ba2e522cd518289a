//! Lists the records that the link takes, so that a simulator can say where the airtime goes.

use embermesh_bundle::{NodeId, Reader};
use embermesh_link::{Lane, Outbound};
use embermesh_wire::RecordKind;

use crate::core::Core;

/// Passes records from `source` to the link, and lists the kind and length of each.
pub struct Tap<'a> {
    pub source: &'a mut Core,
    pub seen: &'a mut Vec<(RecordKind, usize)>,
}

impl Outbound for Tap<'_> {
    fn pull(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>) {
        let start = out.len();
        self.source.pull_in_full(peer, lane, out);
        let record = Reader::new(&out[start..]).get().ok();
        self.source.shorten(peer, lane, out, start);
        self.seen.extend(record.map(|record| (RecordKind::of(&record), out.len() - start)));
    }

    fn is_talk(&self, record: &[u8]) -> bool {
        self.source.is_talk(record)
    }

    fn is_awaited_by(&mut self, peer: NodeId) -> bool {
        self.source.is_awaited_by(peer)
    }

    fn pull_cast(&mut self, radio: usize, room: usize, out: &mut Vec<u8>) {
        self.source.pull_cast(radio, room, out);
        let kind = RecordKind { name: "Symbols", detail: Some("Cast"), class: None };
        self.seen.extend((!out.is_empty()).then_some((kind, out.len())));
    }

    fn banner(&mut self) -> Vec<u8> {
        self.source.banner()
    }

    fn is_worth_a_meeting(&self, peer: NodeId, banner: &[u8]) -> bool {
        self.source.is_worth_a_meeting(peer, banner)
    }

    fn offers_another_post(&self, banner: &[u8]) -> bool {
        self.source.offers_another_post(banner)
    }

    fn lacks_second_disk(&mut self) -> bool {
        self.source.lacks_second_disk()
    }

    fn has_only_copy(&mut self, lane: Lane) -> bool {
        self.source.has_only_copy(lane)
    }

    fn next_hop(&mut self, destination: NodeId) -> Option<NodeId> {
        self.source.next_hop(destination)
    }

    fn distance(&mut self) -> Option<u64> {
        self.source.distance()
    }
}
