//! Exports that leave by way of a second gateway.
//!
//! The first keeps each until the mesh reports it delivered, and marks it as an export. The second then *adopts* it: it
//! renews it as it does its own, or if it is a task that can go no further, has the first tell the issuer.

use embermesh_bundle::{MessageId, NodeId, Wire};
use embermesh_node::api::MAX_LIFETIME;

use super::{Agent, Sender};
use crate::bp::status::Subject;
use crate::bp::{Bundle, ReasonCode, Type};
use crate::routes::node_endpoint;
use crate::spool::Ticket;

/// In the range that RFC 9171 leaves for private use. It never leaves the mesh.
const EXPORT_BLOCK: Type = Type::Unrecognised(229);
/// Within a node's limit on alerts. The rest cross as readings.
const ALERTS_APART_MS: u64 = 1_250;
const ALERTS_IN_A_BURST: u64 = 20;
/// A task that crosses as a reading cannot go again, so alerts leave it some of the limit.
const TASKS_IN_A_BURST: u64 = 28;

/// Says that a bundle is an export, or a notice about one.
#[derive(Clone, Copy)]
pub(super) struct Mark {
    /// The mesh task that it was made of, if any.
    pub task: Option<MessageId>,
}

impl Mark {
    pub fn of(bundle: &Bundle) -> Option<Self> {
        let block = bundle.block(EXPORT_BLOCK).filter(|block| !block.is_protected())?;
        Some(Self { task: Wire::from_bytes(&block.data).ok()? })
    }

    /// A gateway that does not know the block drops it.
    pub fn put_on(self, bundle: &mut Bundle) {
        bundle.set_data(EXPORT_BLOCK, self.task.to_bytes());
        let ours = bundle.extensions.iter_mut().filter(|block| block.kind == EXPORT_BLOCK);
        ours.for_each(|block| block.flags.delete_block_on_failure = true);
    }

    pub fn take_from(bundle: &mut Bundle) -> Option<Self> {
        let mark = Self::of(bundle)?;
        bundle.extensions.retain(|block| block.kind != EXPORT_BLOCK || block.is_protected());
        Some(mark)
    }
}

impl Agent {
    pub fn hear_posts(&mut self, posts: Vec<NodeId>) {
        self.posts = Some(posts);
    }

    /// Whether an urgent bundle is to cross the mesh as an alert, which a node that is full of readings still takes.
    /// A post would show it to its people as an alarm.
    pub(super) fn crosses_as_an_alert(&mut self, ticket: Ticket, to: NodeId) -> bool {
        let burst = if self.is_task(ticket) { TASKS_IN_A_BURST } else { ALERTS_IN_A_BURST };
        let passes = self.posts.as_ref().is_some_and(|posts| !posts.contains(&to))
            && self.alerts_paid_by_ms < self.clock_ms + burst * ALERTS_APART_MS;
        if passes {
            self.alerts_paid_by_ms = self.alerts_paid_by_ms.max(self.clock_ms) + ALERTS_APART_MS;
        }
        passes
    }

    /// Only the gateway that a task was addressed to can give its issuer a result.
    pub(super) fn tell_of_failure(&mut self, task: MessageId, bundle: Option<&Bundle>) {
        let first = node_endpoint(task.flow.destination);
        if first == self.own {
            return self.spool.abandon(task);
        }
        let deletion = |bundle| Subject::of(bundle).deletion_report(ReasonCode::NoAdditionalInformation);
        if let Some(mut notice) = self.record_for(first, bundle.map(deletion).unwrap_or_default(), MAX_LIFETIME) {
            Mark { task: Some(task) }.put_on(&mut notice);
            self.send_record(notice);
        }
    }

    pub(super) fn handle_notice(&mut self, sender: Sender, notice: &Bundle) {
        let task = Mark::of(notice).and_then(|mark| mark.task).filter(|_| matches!(sender, Sender::Gateway { .. }));
        if let Some(task) = task.filter(|task| node_endpoint(task.flow.destination) == self.own) {
            self.spool.abandon(task);
        }
    }
}
