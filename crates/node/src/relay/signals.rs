//! Custody signals, which wait until the pieces that they vouch for are synced.

use std::time::Duration;

use embermesh_bundle::{FlowId, NodeId, Ranges};

use crate::config::Custody;
use crate::core::Core;
use crate::vault::Ticket;
use crate::wire::{Answer, Purpose, Terms};

/// How long a relay on a live path waits for a notice before it syncs and takes custody.
const NOTICE_MAY_COME_WITHIN: Duration = Duration::from_secs(1);

impl Core {
    pub(super) fn signal_after_sync(&mut self, written: Ticket, peer: NodeId, terms: Terms, pieces: &Ranges) {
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
        signals.retain(|&(_, peer, terms), pieces| !self.still_unsettled(peer, terms.flow, pieces).is_empty());
        if let Some((&(ticket, ..), _)) = signals.last_key_value() {
            self.vault.demand(ticket);
        }
        self.relay.signals = signals;
    }

    /// A signal is needless for pieces whose notice has gone to that neighbour meanwhile.
    fn still_unsettled(&self, peer: NodeId, id: FlowId, pieces: &Ranges) -> Ranges {
        let dealing = self.flows.get(&id).and_then(|flow| flow.dealing(peer));
        dealing.map(|dealing| dealing.has.intersection(pieces)).unwrap_or_default()
    }
}
