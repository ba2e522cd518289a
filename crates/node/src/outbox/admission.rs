//! Finding room for one of this node's own messages. The levels are those of [`crate::room`].

use std::time::Duration;

use embermesh_api::Refusal;
use embermesh_bundle::{Class, FlowId, MessageId, NodeId};
use embermesh_store::Full;

use super::Source;
use crate::inbox::largest_of;
use crate::room::PIECE_OVERHEAD;

const MOST_BEYOND_LEVELS: usize = 32;
/// How long the application of a message that was refused for want of room is taken to be trying again.
const RETRIED_WITHIN: Duration = Duration::from_secs(30);
const MOST_SOUGHT: usize = 16;

impl Source<'_> {
    pub(super) fn admit_own(&mut self, id: FlowId, bytes: u64) -> Result<(), Full> {
        self.clearing().evict_objects(bytes);
        let left_bytes = self.room().left_by_own(id.class, bytes);
        if self.room().fits_own(id.class, bytes, left_bytes).is_ok() || self.room().is_half_empty_with(bytes) {
            return Ok(());
        }
        self.clearing().evict_spares(bytes);
        let verdict =
            self.fits_as_own_trickle(id, bytes).or_else(|_| self.room().fits_own(id.class, bytes, left_bytes));
        if verdict.is_err() && id.class == Class::Control && self.admit_beyond_levels(id, bytes) {
            return Ok(());
        }
        verdict
    }

    /// What may stay for as long as a message does stops where this node's readings do, and leaves room for alerts.
    pub(super) fn admit_lasting_control(&mut self, destination: NodeId, bytes: u64) -> Result<(), Refusal> {
        self.admit_control_like(Class::Reading, destination, bytes)
    }

    /// It goes as high as a task does, but leaves room for the largest alert.
    pub(super) fn admit_urgent_control(&mut self, destination: NodeId, bytes: u64) -> Result<(), Refusal> {
        self.admit_control_like(Class::Task, destination, bytes + largest_of(Class::Alert) + PIECE_OVERHEAD)
    }

    fn admit_control_like(&mut self, class: Class, destination: NodeId, bytes: u64) -> Result<(), Refusal> {
        let id = FlowId { destination, source: self.io.me, class, epoch: self.io.epoch };
        self.admit_own(id, bytes + PIECE_OVERHEAD).map_err(|full| self.room().refusal_for(full, bytes))
    }

    /// A question or an answer may be all that can empty this store or another. So one to each destination passes at any
    /// level, and one that can leave at once may use the reserve.
    fn admit_beyond_levels(&mut self, id: FlowId, bytes: u64) -> bool {
        let mut admitted = std::mem::take(&mut self.outbox.beyond_levels);
        admitted.retain(|&message| self.io.is_holding(message));
        let has_room = match self.io.mesh.router().route(id.destination) {
            Some(_) => {
                admitted.len() < MOST_BEYOND_LEVELS && self.io.vault.permit_to_settle(bytes as usize / 2).is_ok()
            }
            None => admitted.len() < MOST_BEYOND_LEVELS / 4 && self.io.vault.permit_to_note(bytes as usize / 2).is_ok(),
        };
        let fits = has_room && admitted.iter().all(|message| message.flow.destination != id.destination);
        admitted.extend(fits.then(|| MessageId { flow: id, seq: self.outbox.numbers.next_seq(id) }));
        self.outbox.beyond_levels = admitted;
        fits
    }

    fn fits_as_own_trickle(&mut self, id: FlowId, bytes: u64) -> Result<(), Full> {
        if !self.room().is_own_trickle(id) {
            self.seek_for_refused(id.destination);
            return Err(Full::Cap);
        }
        self.room().fits_own_trickle(bytes, self.outbox.reports.safekeeping.is_in_use())
    }

    /// Only a lookup shows whether a device can be reached, and otherwise only what is in the store starts one.
    fn seek_for_refused(&mut self, destination: NodeId) {
        let (now, sought) = (self.io.now(), &mut self.outbox.refused_until);
        sought.retain(|_, until| *until > now);
        let may_seek = sought.len() < MOST_SOUGHT || sought.contains_key(&destination);
        if may_seek && self.io.mesh.router().route(destination).is_none() {
            sought.insert(destination, now + RETRIED_WITHIN);
            self.io.mesh.seek(destination, self.io.keyring.is_post(destination), now);
        }
    }
}
