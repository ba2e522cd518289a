//! The end of a lifetime. A piece is deleted only once the lower bound on its age has passed it.
//!
//! That bound has been in relays' hands. It is enough for dropping a copy, but an outcome needs a *proven* age.

use embermesh_bundle::{Class, FlowId, Ranges};
use embermesh_clock::Stamp;
use embermesh_wire::piece::Order;

use crate::flow::{Held, Proof};
use crate::io::Io;

/// A proven age leaves out the time on the way, which on a live path is less than this.
const PROOF_FOLLOWS_WITHIN_MS: u64 = 2000;

impl Io<'_> {
    /// A lower bound on an age that no relay can have raised. A wrong clock can only make it smaller.
    pub fn proven_age_ms(&mut self, class: Class, held: &Held) -> u64 {
        let order = (class == Class::Task).then(|| self.order_of(held)).flatten();
        self.proven_age_of(held.stamp, order.map(|order| order.issued_s))
    }

    /// The same, given the date that a task has under its seal.
    pub fn proven_age_of(&self, stamp: Stamp, issued_s: Option<u32>) -> u64 {
        let dated_ms =
            issued_s.map_or(0, |date_s| self.clock.date_ms().start().saturating_sub(i64::from(date_s) * 1000));
        self.clock.held_for_ms(stamp).max(dated_ms.max(0).unsigned_abs()).min(self.clock.age(stamp).least)
    }

    /// Whether a lifetime is over or about to be, on more than a relay's word.
    pub fn is_surely_ending(&mut self, class: Class, held: &Held) -> bool {
        self.proven_age_ms(class, held) + PROOF_FOLLOWS_WITHIN_MS >= held.lifetime_ms.into()
    }

    /// The same, by the date under its seal. Its source's clock may have been behind, so this ends only what has been served.
    pub fn is_ending_by_its_date(&mut self, held: &Held) -> bool {
        let date_s = self.vault.get_piece(held.record).and_then(|stored| stored.piece.head.accepted_s);
        self.proven_age_of(held.stamp, date_s) + PROOF_FOLLOWS_WITHIN_MS >= held.lifetime_ms.into()
    }

    pub fn release_expired(&mut self, id: FlowId, pieces: &Ranges) {
        if let Some(flow) = self.flows.get_mut(&id) {
            flow.release(pieces, Proof::Expiry(self.clock), self.vault);
            self.out.replan(id);
        }
    }

    pub fn order_of(&mut self, task: &Held) -> Option<Box<Order>> {
        self.vault.get_piece(task.record)?.piece.head.order
    }
}
