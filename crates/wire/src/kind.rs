//! Names the records that the link takes, so that a simulator can say where the airtime goes.

use embermesh_bundle::{Class, Variant};

use crate::Record;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RecordKind {
    pub name: &'static str,
    /// What it is for, or what it wraps.
    pub detail: Option<&'static str>,
    pub class: Option<Class>,
}

impl RecordKind {
    pub fn of(record: &Record) -> Self {
        let (detail, class) = match record {
            Record::Run(run) | Record::PatientRun { header: run, .. } => {
                (Some(run.terms.purpose.variant()), Some(run.terms.flow.class))
            }
            Record::Offer(offer) => (None, Some(offer.terms.flow.class)),
            Record::Answer(answer) => (None, Some(answer.terms.flow.class)),
            Record::Notice(notice) => (None, Some(notice.0.flow.class)),
            Record::Gossip(gossip) => (Some(gossip.variant()), None),
            Record::Charter(talk) => (Some(talk.variant()), None),
            Record::Parts { talk, .. } => (Some(talk.variant()), None),
            Record::Parcel(parcel) => parcel.kind(),
            _ => (None, None),
        };
        Self { name: record.run_header().map_or(record.variant(), |_| "Run"), detail, class }
    }
}
