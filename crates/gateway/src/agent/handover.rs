//! What a bundle needs to cross the mesh to a second gateway.
//!
//! The first keeps an export until the mesh reports it delivered, and the second lets its own node report that only once
//! its peer has the bundle. So the export's source hears `delivered` only then.

use embermesh_api::Delivery;
use embermesh_bundle::{MessageId, Wire};

use super::Agent;
use crate::bp::{Bundle, Type};
use crate::spool::Ticket;

/// These are in the range that RFC 9171 leaves for private use. They never leave the mesh.
const EXPORT_BLOCK: Type = Type::Unrecognised(229);
const IN_TRANSIT_BLOCK: Type = Type::Unrecognised(230);
const TASK_BLOCK: Type = Type::Unrecognised(231);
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

    pub fn put_on(self, bundle: &mut Bundle) {
        put_private(bundle, EXPORT_BLOCK, self.task.to_bytes());
    }

    pub fn take_from(bundle: &mut Bundle) -> Option<Self> {
        let mark = Self::of(bundle)?;
        bundle.extensions.retain(|block| block.kind != EXPORT_BLOCK || block.is_protected());
        Some(mark)
    }
}

/// Tells a post that the alert which carries this bundle is no alarm for its people.
pub(super) fn mark_in_transit(bundle: &mut Bundle) {
    put_private(bundle, IN_TRANSIT_BLOCK, Delivery::IN_TRANSIT.to_vec());
}

/// Has the node wait until it can encrypt this bundle. It looks for that in a message's first piece.
pub(super) fn mark_as_task(bundle: &mut Bundle) {
    put_private(bundle, TASK_BLOCK, Delivery::TASK_IN_TRANSIT.to_vec());
    bundle.extensions.sort_by_key(|block| block.kind != TASK_BLOCK);
}

/// A gateway that does not know the block drops it.
fn put_private(bundle: &mut Bundle, kind: Type, data: Vec<u8>) {
    bundle.set_data(kind, data);
    let ours = bundle.extensions.iter_mut().filter(|block| block.kind == kind);
    ours.for_each(|block| block.flags.delete_block_on_failure = true);
}

impl Agent {
    /// Whether an urgent bundle can cross the mesh as an alert, which a node that is full of readings still takes.
    pub(super) fn crosses_as_an_alert(&mut self, ticket: Ticket) -> bool {
        let burst = if self.is_task(ticket) { TASKS_IN_A_BURST } else { ALERTS_IN_A_BURST };
        let passes = self.alerts_paid_by_ms < self.clock_ms + burst * ALERTS_APART_MS;
        if passes {
            self.alerts_paid_by_ms = self.alerts_paid_by_ms.max(self.clock_ms) + ALERTS_APART_MS;
        }
        passes
    }
}
