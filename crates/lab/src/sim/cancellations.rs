//! Times how long each confirmed cancellation is known only to its source's disk.

use std::collections::BTreeMap;

use embermesh_api::{Reply, RequestId};
use embermesh_bundle::{MessageId, NodeId};
use embermesh_node::OnDisk;

use crate::Msg;
use crate::check::LoneCancellation;

struct Followed {
    request: RequestId,
    id: MessageId,
    msg: Msg,
    confirmed_s: Option<f64>,
    was_written: bool,
}

#[derive(Default)]
pub struct Cancellations {
    open: Vec<Followed>,
    ended: Vec<LoneCancellation>,
}

impl Cancellations {
    pub fn follow(&mut self, request: RequestId, id: MessageId, msg: Msg) {
        self.open.push(Followed { request, id, msg, confirmed_s: None, was_written: false });
    }

    pub fn look<'a>(
        &mut self,
        t_s: f64,
        replies: &BTreeMap<RequestId, Option<Reply>>,
        disks: impl Iterator<Item = (NodeId, &'a OnDisk)> + Clone,
    ) {
        self.open.retain_mut(|one| {
            if matches!(replies.get(&one.request), Some(Some(Reply::Done))) {
                one.confirmed_s.get_or_insert(t_s);
            }
            let names_it = |disk: &OnDisk| disk.cancelled.get(&one.id.flow).is_some_and(|it| it.contains(one.id.seq));
            let holders = Vec::from_iter(disks.clone().filter(|(_, disk)| names_it(disk)).map(|(node, _)| node));
            // A source lets go of it only once it has arrived.
            let has_left = holders != [one.id.flow.source] && (one.was_written || !holders.is_empty());
            one.was_written |= !holders.is_empty();
            self.ended.extend(one.alone_until(t_s).filter(|_| has_left));
            !has_left
        });
    }

    pub fn finish(mut self) -> Vec<LoneCancellation> {
        self.ended.extend(self.open.iter().filter_map(|one| one.alone_until(f64::INFINITY)));
        self.ended
    }
}

impl Followed {
    fn alone_until(&self, until_s: f64) -> Option<LoneCancellation> {
        Some(LoneCancellation { msg: self.msg, from_s: self.confirmed_s?, until_s })
    }
}
