//! Names the records that the link takes, so that a simulator can say where the airtime goes.

use embermesh_bundle::{Class, NodeId, Reader, Variant};
use embermesh_link::{Lane, Outbound};

use super::Record;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordKind {
    pub name: &'static str,
    /// What it is for, or what it wraps.
    pub detail: Option<&'static str>,
    pub class: Option<Class>,
}

impl RecordKind {
    fn of(record: &Record) -> Self {
        let (detail, class) = match record {
            Record::Run(run) => (Some(run.terms.purpose.variant()), Some(run.terms.flow.class)),
            Record::Abridged => (None, Some(Class::Alert)),
            Record::Offer(offer) => (None, Some(offer.terms.flow.class)),
            Record::Answer(answer) => (None, Some(answer.terms.flow.class)),
            Record::Notice(notice) => (None, Some(notice.0.flow.class)),
            Record::Gossip(gossip) => (Some(gossip.variant()), None),
            Record::Parcel(parcel) => parcel.kind(),
            _ => (None, None),
        };
        Self { name: record.variant(), detail, class }
    }
}

/// Passes records from `source` to the link, and lists the kind and length of each.
pub struct Tap<'a, S> {
    pub source: &'a mut S,
    pub seen: &'a mut Vec<(RecordKind, usize)>,
}

impl<S: Outbound> Outbound for Tap<'_, S> {
    fn pull(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>) {
        let start = out.len();
        self.source.pull(peer, lane, out);
        let record = Reader::new(&out[start..]).get().ok();
        self.seen.extend(record.map(|record| (RecordKind::of(&record), out.len() - start)));
    }

    fn banner(&mut self) -> Vec<u8> {
        self.source.banner()
    }
}
