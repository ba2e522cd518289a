//! A device of a drill. It reports a result for each task, and may settle doubt by id or present its record.

use std::collections::VecDeque;

use embermesh_api::{Entry, Record, Reply, Request, RequestId, TaskResult};
use embermesh_bundle::{Class, MessageId, NodeId};

use crate::sim::Harness;

const RETRY_AFTER_S: f64 = 1.0;
const SETTLE_EVERY_S: f64 = 15.0;

/// A task or a file that a device was handed.
pub struct Run {
    pub id: MessageId,
    pub order: usize,
    pub at_s: f64,
}

pub struct Device {
    pub node: NodeId,
    pub runs: Vec<Run>,
    pub files: Vec<Run>,
    entries_seen: usize,
    to_ask: VecDeque<Request>,
    call: Option<RequestId>,
    retry_s: f64,
    settle_s: f64,
    pub presents_record: bool,
}

/// Differs between orders and between devices, so that a result in the wrong place shows.
pub fn result_of(order: usize, device: NodeId) -> TaskResult {
    TaskResult { succeeded: !(order as u32 ^ device.0).is_multiple_of(3), text: format!("order {order} on {device}") }
}

impl Device {
    pub fn new(node: NodeId, settles: bool, presents_record: bool) -> Self {
        let (runs, files, entries_seen, to_ask, call, retry_s) = Default::default();
        let settle_s = if settles { 0.0 } else { f64::INFINITY };
        Self {
            node,
            runs,
            files,
            entries_seen,
            to_ask,
            call,
            retry_s,
            settle_s,
            presents_record: settles && presents_record,
        }
    }

    pub fn work(&mut self, harness: &mut Harness) {
        let now_s = harness.mesh().now_s();
        for entry in &harness.inbox(self.node.0)[self.entries_seen..] {
            self.entries_seen += 1;
            if let Entry::Message(task) = entry {
                let order = task.body.as_ref().expect("a short body is inline")[0].into();
                if task.id.flow.class == Class::Bulk {
                    self.files.push(Run { id: task.id, order, at_s: now_s });
                    continue;
                }
                self.runs.push(Run { id: task.id, order, at_s: now_s });
                self.to_ask.push_back(Request::FinishServed { task: task.id, result: result_of(order, self.node) });
            }
        }
        if self.to_ask.is_empty() && now_s >= self.settle_s {
            self.settle_s = now_s + SETTLE_EVERY_S;
            let mut record = Record::default();
            harness.inbox(self.node.0).iter().for_each(|entry| record.note(entry));
            self.to_ask.push_back(match self.presents_record {
                true => Request::PresentRecord(Box::new(record)),
                false => Request::ListInDoubt { max_entries: 1000 },
            });
        }
        let Some(request) = self.to_ask.front().filter(|_| now_s >= self.retry_s) else { return };
        let call = *self.call.get_or_insert_with(|| harness.mesh().request(self.node, request.clone()).unwrap());
        let Some(reply) = harness.mesh().take_reply(call) else { return };
        self.call = None;
        match reply {
            Some(Reply::InDoubt(ids)) if !ids.is_empty() => {
                let unskipped = ids.into_iter().filter(|&id| !harness.inbox(self.node.0).contains(&Entry::Skipped(id)));
                let (had, lacks) =
                    unskipped.partition(|id| self.runs.iter().chain(&self.files).any(|run| run.id == *id));
                self.to_ask[0] = Request::SettleDoubt { had, lacks };
            }
            Some(Reply::Done | Reply::InDoubt(_)) => _ = self.to_ask.pop_front(),
            // What it lacked a while ago, it may have had since.
            _ if matches!(request, Request::SettleDoubt { .. } | Request::PresentRecord(_)) => {
                _ = self.to_ask.pop_front()
            }
            _ => self.retry_s = now_s + RETRY_AFTER_S,
        }
    }
}
