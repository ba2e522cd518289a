//! All that the relay can ask of the other parts of its node.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges, Seq};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_store::Full;
use embermesh_vault::{NoRoom, Vault};
use embermesh_wire::piece::{Piece, Span};
use embermesh_wire::{Reason, SharedNotice, Tally};

use crate::common::Common;
use crate::room::Room;

/// Why a piece that has arrived is not stored.
#[derive(Debug)]
pub enum Unwelcome {
    Refused(Reason),
    /// Its destination cannot judge it yet, so its holder must keep it.
    NotYet,
}

impl<T: Into<Reason>> From<T> for Unwelcome {
    fn from(reason: T) -> Self {
        Self::Refused(reason.into())
    }
}

/// The inbox, the outbox and the quarantine, where the flows of this node begin and end.
pub trait Ends {
    fn room<'a>(&'a self, common: &'a Common) -> Room<'a>;
    /// Deletes what nobody was promised, if the store is getting full or a message of the `refused` flow would then fit.
    fn evict_spares_for(&mut self, common: &mut Common, refused: FlowId);
    /// The pieces that this destination may sign for, if it has a ledger of the flow.
    fn published(&self, id: FlowId) -> Option<Ranges>;
    /// The same for every ledger, each with how long it has been idle.
    fn all_published(&self, clock: &Clock) -> Vec<(Duration, FlowId, Ranges)>;
    /// The pieces that have an outcome here, whether or not it is synced yet.
    fn arrived(&self, id: FlowId) -> Ranges;
    /// The pieces that wait in the inbox for the application.
    fn queued(&self, id: FlowId) -> Ranges;
    /// When the next notice of the flow may go.
    fn quiet_until(&self, id: FlowId) -> Instant;
    /// The messages that the inbox has refused, and still has no room for.
    fn turned_away(&self, common: &Common, id: FlowId) -> Vec<(Full, Ranges)>;
    /// The last piece of those that is in doubt.
    fn last_turned_away_in_doubt(&self, common: &Common, id: FlowId) -> Option<Seq>;
    /// Whether this destination takes a piece: its seal is good, and its message has room.
    fn check_arrival(&mut self, common: &mut Common, id: FlowId, piece: &Piece, age: Age) -> Result<(), Unwelcome>;
    /// Those of the pieces that this node has no room for at which it wants a look.
    fn wanted_for_a_glimpse(&mut self, common: &mut Common, id: FlowId, refused: &Ranges) -> Ranges;
    /// A piece has come that this node has no room for.
    fn glimpse(&mut self, common: &mut Common, id: FlowId, piece: &Piece, age: Age);
    /// This destination's signed notice of a flow.
    fn own_notice(&mut self, common: &mut Common, id: FlowId) -> Option<SharedNotice>;
    /// A notice that this destination once signed has come back, perhaps from before a lost disk. Or another post has signed it.
    fn hear_former_self(&mut self, common: &mut Common, notice: &SharedNotice);
    /// This post has refused custody of a piece for any post.
    fn note_no_room_for_any_post(&mut self, now: Instant);
    /// Has this source report the outcomes in a verified notice, which came `from` that node.
    fn conclude(&mut self, common: &mut Common, from: NodeId, notice: &SharedNotice) -> Result<(), NoRoom>;
    /// This source's copies of what such a notice settled are gone.
    fn handle_released(&mut self, common: &mut Common, id: FlowId, given_up: &Ranges, tally: &Tally);
    /// A mirror has given this source back a cancellation of its own.
    fn resume_cancellation(&mut self, common: &mut Common, id: FlowId, spans: &[Span], stamp: Stamp);
    /// Lets this source look again at how much of a flow is on one disk.
    fn review_exposure(&mut self, common: &mut Common, id: FlowId);
    /// Sends a flow's destination a run of its pieces in a control message. Returns false if there is no room for that.
    fn send_enclosed(&mut self, common: &mut Common, id: FlowId, run: Vec<u8>) -> bool;
    /// Answers a question for a key that is passing through this node, if it can.
    fn tell_key(&mut self, common: &mut Common, question: FlowId);
    /// If a piece that has arrived belongs in the quarantine, returns whether its giver may let it go.
    fn quarantine_arrival(&mut self, common: &mut Common, id: FlowId, piece: &Piece, age: Age) -> Option<bool>;
    fn quarantine_awaits_a_sync(&self, vault: &Vault) -> bool;
    /// Drops those `among` some pieces whose seals are of revoked keys, and returns them.
    fn drop_revoked_pieces(&mut self, common: &mut Common, id: FlowId, among: &Ranges) -> Ranges;
}
