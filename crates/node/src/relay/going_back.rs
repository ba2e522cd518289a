//! A destination that has gone back to release 0.4.0 cannot read the coded pieces that are on their way to it.
//!
//! Their source must learn of that from the [destination's own word](crate::releases), and then send them again plain.

use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Ranges};
use embermesh_vault::Vault;
use embermesh_wire::piece::SealKind;

use super::chain::Holder;
use super::inquiries::stretch_of;
use super::part::RecallStep;
use crate::flow::Held;

/// An old relay passes on no refusal of signed pieces, so on a live route their silence is the only sign.
const SILENT_FOR: Duration = Duration::from_secs(60);
/// A carrier brings back no refusal at all.
const LONG_SILENT_FOR: Duration = Duration::from_secs(3600);

/// A relay of this release replaces its copies unasked, so it is left this long.
const RECALLED_AFTER: Duration = Duration::from_secs(20);
const RECALL_LASTS: Duration = Duration::from_secs(8);

impl Holder<'_> {
    /// An old destination refuses a coded piece with a true signature as if it were full. This has the piece replaced, and
    /// keeps it meanwhile.
    pub(super) fn dispute_unreadable(&mut self, id: FlowId, from: NodeId, refused: &Ranges) {
        let hello = self.common.neighbours.get(&from).and_then(|one| one.last_hello.as_ref());
        let is_old = from == id.destination && hello.is_some_and(|hello| !hello.traits.is_after_0_4());
        let Some(flow) = self.common.flows.get(&id).filter(|_| is_old) else { return };
        let coded = flow.among(refused).filter(|held| is_coded(held, &mut self.common.vault));
        let coded: Ranges = coded.map(|held| held.seq).collect();
        if !coded.is_empty() {
            self.dispute(id, from, &coded, true);
        }
    }

    /// Has a source ask for its destination's release once coded pieces have brought no word, and seal them again
    /// if that is an old one. Returns when to look again.
    pub(super) fn review_release(&mut self, id: FlowId) -> Option<Instant> {
        let (now, keyring) = (self.common.now(), &self.common.keyring);
        if id.source != self.common.me || !keyring.may_meet_old_releases() {
            return None;
        }
        let (flow, is_old) = (self.common.flows.get_mut(&id)?, !keyring.may_code(&id));
        if !std::mem::replace(&mut flow.relay.has_sought_coded, is_old) && is_old {
            flow.relay.reseals |= flow.holdings.all().any(|held| is_coded(held, &mut self.common.vault));
            self.ends.unfold_stubs(self.common, id);
        }
        let (flow, keyring) = (self.common.flows.get(&id)?, &self.common.keyring);
        let is_recalling = matches!(flow.relay.recall.as_deref(), Some(RecallStep::Over(_)));
        if is_old || is_recalling {
            return self.review_recall(id);
        }
        let wait = match keyring.seal_kind(&id) != SealKind::Tag && self.common.router.route_of(id).is_some() {
            true => SILENT_FOR * stretch_of(id, self.common),
            false => LONG_SILENT_FOR,
        };
        let flow = self.common.flows.get(&id)?;
        let oldest = flow.get(flow.unattested(now, stretch_of(id, self.common)).first()?)?;
        let age = self.common.clock.least_age(oldest.stamp);
        // Each wait is as long as all before it.
        let due = match flow.relay.release_asked_at.filter(|&at| now - at < age) {
            Some(at) => at + wait.max(age - (now - at)),
            None => now + wait.saturating_sub(age),
        };
        if due > now {
            return Some(due);
        }
        self.common.flow_mut(id).relay.release_asked_at = Some(now);
        self.ends.ask_for_release(self.common, id);
        Some(now + age)
    }

    /// Returns when to look again.
    fn review_recall(&mut self, id: FlowId) -> Option<Instant> {
        let (now, stretch) = (self.common.now(), stretch_of(id, self.common));
        let before = self.common.flows.get_mut(&id)?.relay.recall.take().map(|recall| *recall);
        let recall @ (RecallStep::Due(_, at) | RecallStep::Over(at)) = match before {
            Some(RecallStep::Over(at)) if now < at => RecallStep::Over(at),
            Some(RecallStep::Over(_)) => {
                let pieces = self.common.flow_mut(id).start_afresh(id);
                self.take_up_again(id, &pieces);
                let first = self.first_stuck(id)?;
                RecallStep::Due(first.seq, now + self.common.clock.least_age(first.stamp).max(SILENT_FOR * stretch))
            }
            _ => match (before, self.first_stuck(id)?.seq) {
                (Some(RecallStep::Due(seq, at)), first) if seq == first && now < at => RecallStep::Due(seq, at),
                (Some(RecallStep::Due(seq, _)), first) if seq == first => {
                    let (pieces, lasts) = (self.common.flows[&id].unattested(now, stretch), RECALL_LASTS * stretch);
                    self.ends.recall(self.common, id, &pieces, now + lasts);
                    RecallStep::Over(now + 2 * lasts)
                }
                (_, first) => RecallStep::Due(first, now + RECALLED_AFTER * stretch),
            },
        };
        self.common.flows.get_mut(&id)?.relay.recall = Some(Box::new(recall));
        Some(at)
    }

    /// The first piece that has brought no word through a relay, if it was signed and coded.
    fn first_stuck(&mut self, id: FlowId) -> Option<Held> {
        let is_signed = self.common.keyring.seal_kind(&id) != SealKind::Tag;
        let flow = self.common.flows.get(&id).filter(|flow| flow.relay.reseals && is_signed)?;
        self.common.router.route_of(id).filter(|hop| hop.via != id.destination)?;
        let first = flow.get(flow.unattested(self.common.now(), stretch_of(id, self.common)).first()?)?;
        is_coded(first, &mut self.common.vault).then_some(*first)
    }
}

fn is_coded(held: &Held, vault: &mut Vault) -> bool {
    vault.get_piece(held.record).is_some_and(|one| !one.piece.coding.is_plain())
}
