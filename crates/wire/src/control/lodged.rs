//! Reports as ranges, in which form many take little room on a disk or with a neighbour.

use alloc::string::String;
use alloc::vec::Vec;

use embermesh_bundle::{Epoch, FlowId, MessageId, NodeId, Outcome, Ranges, Report, Wire, wire_struct};
use embermesh_trust::Signature;

/// Reports of one outcome in one flow. The numbers of their messages rise with their indexes.
///
/// One with no indexes follows reports that name [posts](Report::posts), and has those for its numbers. A neighbour decodes
/// what it keeps, so one on 0.6.0 would drop a whole lodging for the sake of a new field.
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
    let mut all: Vec<(Alike, Vec<NodeId>)> = Vec::new();
    for (index, Report { id: MessageId { flow, seq }, outcome, posts }) in reports {
        let is_like = |one: &Alike| one.flow == flow && one.outcome == outcome && one.seqs.last() < Some(seq);
        match all.iter_mut().find(|(one, its_posts)| is_like(one) && *its_posts == posts) {
            Some((alike, _)) => {
                alike.indexes.insert_one(index);
                alike.seqs.insert_one(seq);
            }
            None => {
                let (indexes, seqs) = ((index..index + 1).into(), (seq..seq + 1).into());
                all.push((Alike { flow, outcome, indexes, seqs }, posts));
            }
        }
    }
    let with_posts = |(alike, posts): (Alike, Vec<NodeId>)| {
        let seqs: Ranges = posts.iter().map(|post| u64::from(post.0)..u64::from(post.0) + 1).collect();
        let named = (!seqs.is_empty()).then(|| Alike { indexes: Ranges::default(), seqs, ..alike.clone() });
        core::iter::once(alike).chain(named)
    };
    all.into_iter().flat_map(with_posts).collect()
}

pub fn in_log_order(all: &[Alike]) -> Vec<(u64, Report)> {
    let mut reports = Vec::new();
    for (place, Alike { flow, outcome, indexes, seqs }) in all.iter().enumerate() {
        let named = all.get(place + 1).filter(|next| next.indexes.is_empty());
        let posts: Vec<_> =
            named.iter().flat_map(|it| it.seqs.iter().flatten()).map(|post| NodeId(post as u32)).collect();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reports_that_name_posts_come_back_whole_from_a_neighbour_that_knows_of_no_such_names() {
        let report = |seq, outcome, posts: &[u32]| {
            let id = format!("3-0-reading-00c0ffee1234-{seq}").parse().unwrap();
            (seq, Report { id, outcome, posts: posts.iter().copied().map(NodeId).collect() })
        };
        let reports = vec![
            report(0, Outcome::Expired, &[1]),
            report(1, Outcome::Expired, &[]),
            report(2, Outcome::Expired, &[1, 2, 70_000]),
            report(3, Outcome::Delivered, &[]),
            report(4, Outcome::Expired, &[1]),
        ];
        let kept = Vec::<((FlowId, Outcome), (Ranges, Ranges))>::from_bytes(&as_ranges(reports.clone()).to_bytes());
        assert_eq!(in_log_order(&Vec::from_bytes(&kept.unwrap().to_bytes()).unwrap()), reports);
    }
}
