//! Reports as ranges, in which form many take little room on a disk or with a neighbour.

use embermesh_api::{Outcome, Report};
use embermesh_bundle::{Epoch, FlowId, MessageId, Ranges, Wire, wire_struct};
use embermesh_trust::Signature;

/// Reports of one outcome in one flow. The numbers of their messages rise with their indexes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Alike {
    flow: FlowId,
    outcome: Outcome,
    indexes: Ranges,
    seqs: Ranges,
}
wire_struct!(Alike { flow, outcome, indexes, seqs });

impl Alike {
    /// The text of its result, if it has one, and bytes that tell it from any other's.
    pub fn text_mut(&mut self) -> Option<(&mut String, Vec<u8>)> {
        let Outcome::Finished(result) = &mut self.outcome else { return None };
        Some((&mut result.text, (self.flow, self.seqs.clone()).to_bytes()))
    }
}

pub fn as_ranges(reports: Vec<(u64, Report)>) -> Vec<Alike> {
    let mut all: Vec<Alike> = Vec::new();
    for (index, Report { id: MessageId { flow, seq }, outcome }) in reports {
        match all.iter_mut().find(|one| one.flow == flow && one.outcome == outcome && one.seqs.last() < Some(seq)) {
            Some(alike) => {
                alike.indexes.insert_one(index);
                alike.seqs.insert_one(seq);
            }
            None => all.push(Alike { flow, outcome, indexes: (index..index + 1).into(), seqs: (seq..seq + 1).into() }),
        }
    }
    all
}

pub fn in_log_order(all: &[Alike]) -> Vec<(u64, Report)> {
    let mut reports = Vec::new();
    for Alike { flow, outcome, indexes, seqs } in all {
        let each =
            seqs.iter().flatten().map(|seq| Report { id: MessageId { flow: *flow, seq }, outcome: outcome.clone() });
        reports.extend(indexes.iter().flatten().zip(each));
    }
    reports.sort_unstable_by_key(|&(index, _)| index);
    reports
}

/// Reports with their indexes in the log. They are signed, so that no neighbour can invent one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Lodged {
    pub epoch: Epoch,
    pub reports: Vec<Alike>,
    pub signature: Signature,
}
wire_struct!(Lodged { epoch, reports, signature });
