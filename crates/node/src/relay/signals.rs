//! Custody signals, which wait until the pieces that they vouch for are synced.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, NodeId, Ranges};

use crate::config::Custody;
use crate::core::Core;
use crate::vault::Ticket;
use crate::wire::{Answer, Purpose, Terms};

/// How long a relay on a live path waits for a notice before it syncs and takes custody.
const NOTICE_MAY_COME_WITHIN: Duration = Duration::from_secs(1);
/// A destination with more neighbours than this waits as long for its own notice, which spares its radio two frames.
const BUSY_FROM: usize = 16;
/// Unless more than this came at once, and their sender needs the signal to go on.
const FEW_PIECES: u64 = 4;

impl Core {
    pub(super) fn signal_after_sync(&mut self, written: Ticket, peer: NodeId, terms: Terms, pieces: &Ranges) {
        let is_busy_end = terms.flow.destination == self.me && self.neighbours.len() > BUSY_FROM;
        if is_busy_end && terms.flow.class != Class::Bulk && pieces.count() <= FEW_PIECES {
            self.relay.held_signals.push(((written, peer, terms), pieces.clone()));
            self.relay.signals_at.get_or_insert(self.clock.now() + NOTICE_MAY_COME_WITHIN);
            return self.vault.demand(written);
        }
        self.relay.signals.entry((written, peer, terms)).or_default().add(pieces);
        let can_wait = terms.purpose == Purpose::Forward && self.tuning.custody == Custody::AtBreaks;
        if can_wait && self.router.route(terms.flow.destination).is_some() {
            self.relay.signals_at.get_or_insert(self.clock.now() + NOTICE_MAY_COME_WITHIN);
        } else {
            self.vault.demand(written);
        }
    }

    /// Sends the custody signals whose pieces are now synced.
    pub fn send_custody_signals(&mut self) {
        while let Some(entry) = self.relay.signals.first_entry().filter(|entry| self.vault.is_synced(entry.key().0)) {
            let ((_, peer, terms), pieces) = entry.remove_entry();
            let taken = self.still_unsettled(peer, terms.flow, &pieces);
            if !taken.is_empty() {
                self.send_answer(peer, Answer { taken, ..Answer::new(terms) });
            }
        }
    }

    pub(super) fn sync_for_signals(&mut self) {
        let mut signals = std::mem::take(&mut self.relay.signals);
        self.relay.held_signals.drain(..).for_each(|(key, pieces)| signals.entry(key).or_default().add(&pieces));
        signals.retain(|&(_, peer, terms), pieces| !self.still_unsettled(peer, terms.flow, pieces).is_empty());
        if let Some((&(ticket, ..), _)) = signals.last_key_value() {
            self.vault.demand(ticket);
        }
        self.relay.signals = signals;
        self.send_custody_signals();
    }

    /// A signal is needless for pieces whose notice has gone to that neighbour meanwhile.
    fn still_unsettled(&self, peer: NodeId, id: FlowId, pieces: &Ranges) -> Ranges {
        let dealing = self.flows.get(&id).and_then(|flow| flow.dealing(peer));
        dealing.map(|dealing| dealing.has.intersection(pieces)).unwrap_or_default()
    }
}
