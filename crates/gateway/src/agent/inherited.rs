//! What releases before 0.5.0 left in the spool. They acknowledged a message as they spooled it, so the spool is its
//! only holder, and its source has heard `delivered`.

use std::time::Duration;

use embermesh_bundle::{Class, MessageId};

use super::handover::Mark;
use super::labels::{class_of, is_export, is_marked};
use super::{Agent, Sender};
use crate::bp::Bundle;
use crate::routes::node_endpoint;
use crate::spool::Parcel;

/// Added to the lifetime of such an export, which must wait however long its peer is away.
pub const EXTRA_LIFETIME: Duration = Duration::from_secs(3650 * 86_400);

impl Agent {
    /// A task is not, since it must not run late.
    pub(super) fn is_kept_for_good(&self, parcel: &Parcel, bundle: &Bundle) -> bool {
        let origin = parcel.origin;
        !self.spool.is_cached(parcel.ticket)
            && (is_export(origin, bundle) || is_marked(origin, bundle))
            && parcel.joins.is_none()
            && class_of(&self.routes, origin, bundle) != Some(Class::Task)
    }

    /// The tasks that 0.4.0 gave up, here or at a second gateway. Their issuers are owed a result.
    pub fn abandoned_tasks(&self) -> Vec<MessageId> {
        self.spool.abandoned().collect()
    }

    pub fn handle_issuer_told(&mut self, task: MessageId) {
        self.spool.forget_abandoned(task);
    }

    pub(super) fn handle_notice(&mut self, sender: Sender, notice: &Bundle) {
        let task = Mark::of(notice).and_then(|mark| mark.task).filter(|_| matches!(sender, Sender::Gateway { .. }));
        if let Some(task) = task.filter(|task| node_endpoint(task.flow.destination) == self.own) {
            self.spool.abandon(task);
        }
    }
}
