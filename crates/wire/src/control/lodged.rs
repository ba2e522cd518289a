//! Reports as ranges, in which form many take little room on a disk or with a neighbour.

use embermesh_api::{Outcome, Report};
use embermesh_bundle::{Epoch, FlowId, Malformed, MessageId, NodeId, Ranges, Reader, Wire, wire_struct};
use embermesh_trust::Signature;

/// Reports of one outcome in one flow. The numbers of their messages rise with their indexes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Alike {
    flow: FlowId,
    outcome: Outcome,
    posts: Vec<NodeId>,
    indexes: Ranges,
    seqs: Ranges,
}

impl Wire for Alike {
    fn encode(&self, out: &mut Vec<u8>) {
        self.flow.encode(out);
        self.outcome.encode_with_posts(&self.posts, out);
        self.indexes.encode(out);
        self.seqs.encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (flow, (outcome, posts)) = (input.get()?, Outcome::decode_with_posts(input)?);
        Ok(Self { flow, outcome, posts, indexes: input.get()?, seqs: input.get()? })
    }
}

impl Alike {
    /// The text of its result, if it has one, and bytes that tell it from any other's.
    pub fn text_mut(&mut self) -> Option<(&mut String, Vec<u8>)> {
        let Outcome::Finished(result) = &mut self.outcome else { return None };
        Some((&mut result.text, (self.flow, self.seqs.clone()).to_bytes()))
    }
}

pub fn as_ranges(reports: Vec<(u64, Report)>) -> Vec<Alike> {
    let mut all: Vec<Alike> = Vec::new();
    for (index, Report { id: MessageId { flow, seq }, outcome, posts }) in reports {
        let is_like = |one: &Alike| one.flow == flow && one.outcome == outcome && one.posts == posts;
        match all.iter_mut().find(|one| is_like(one) && one.seqs.last() < Some(seq)) {
            Some(alike) => {
                alike.indexes.insert_one(index);
                alike.seqs.insert_one(seq);
            }
            None => all.push(Alike {
                flow,
                outcome,
                posts,
                indexes: (index..index + 1).into(),
                seqs: (seq..seq + 1).into(),
            }),
        }
    }
    all
}

pub fn in_log_order(all: &[Alike]) -> Vec<(u64, Report)> {
    let mut reports = Vec::new();
    for Alike { flow, outcome, posts, indexes, seqs } in all {
        let report =
            |seq| Report { id: MessageId { flow: *flow, seq }, outcome: outcome.clone(), posts: posts.clone() };
        reports.extend(indexes.iter().flatten().zip(seqs.iter().flatten().map(report)));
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
