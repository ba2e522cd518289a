//! What a giver makes of the answers to its offers and runs.

use std::time::Duration;

use embermesh_bundle::{Class, NodeId, Role};
use embermesh_wire::{Answer, Purpose, Reason, Terms};

use super::any_post;
use super::chain::Holder;
use super::exchange::Answered;
use crate::io::LinkCall;
use crate::neighbour::lane_of;
use crate::talk::usual_haste;

const FULL_FOR: Duration = Duration::from_secs(60);
const FULL_OF_MINE_FOR: Duration = Duration::from_secs(30);

impl Holder<'_> {
    pub(super) fn hear_answer(&mut self, from: NodeId, answer: Answer) {
        let (Terms { flow: id, purpose, .. }, now) = (answer.terms, self.common.now());
        let (neighbour, lane) =
            (self.common.neighbours.get_mut(&from).expect("records come only within a meeting"), lane_of(id.class));
        // One whose disk hangs still asks for what it is offered.
        if answer.wanted.is_empty() || !answer.taken.is_empty() {
            neighbour.mirror_asked_at = None;
        }
        neighbour.turns.note_answered(lane, answer.offered_bytes.into());
        self.common.link_calls.push(LinkCall::Ride(from, lane, usual_haste(lane)));
        // A notice may have ended the flow, or a parting the exchange, while the answer was on its way.
        let Some(flow) = self.common.flows.get_mut(&id) else { return };
        let stale_below = answer.stale_below;
        let exchange = flow.relay.exchanges.iter_mut().find(|exchange| exchange.peer == from);
        let is_in_a_crowd = neighbour.contenders > 0 && self.common.talk.is_on_a_fast_radio(from);
        let frame = self.common.talk.air_to(from).filter(|air| air.is_modem).map(|air| air.frame).unwrap_or_default();
        let answered =
            exchange.and_then(|exchange| exchange.handle_answer(answer, &flow.holdings, is_in_a_crowd, frame, now));
        let Some(Answered { taken, refused }) = answered else { return };
        self.common.dirty.insert(id);
        if refused.as_ref().is_some_and(|(reason, _)| reason.is_full()) {
            self.common.counters.custody_refused_by_neighbours += 1;
            if purpose == Purpose::Copy && self.common.keyring.is_for_me(id) {
                neighbour.full_of_spares_until = now + FULL_FOR;
            } else if purpose == Purpose::Copy && id.class == Class::Reading {
                neighbour.full_until = now + FULL_FOR;
            } else if purpose == Purpose::Mirror && self.common.keyring.is_for_me(id) {
                // Thousands of flows can wait here for weeks, and they all have one share there.
                neighbour.full_of_mine_until[usize::from(id.class.is_urgent())] = now + FULL_OF_MINE_FOR;
            }
        }
        if let Some((Reason::Needless, pieces)) = refused.as_ref().filter(|_| purpose == Purpose::Mirror) {
            // It may have a lost disk's receipt for them, and would say so for as long as the doubt lasts.
            flow.spend_mirror(&pieces.intersection(&flow.in_doubt()));
        }
        if (self.common.role, id.class) == (Role::Sensor, Class::Reading)
            && neighbour.role.is_carrier()
            && neighbour.spare_air.is_narrow()
            && self.common.keyring.is_post(id.destination)
            && purpose != Purpose::Mirror
        {
            flow.note_lifted(&taken.union(&(0..stale_below).into()), now);
        }
        if !taken.is_empty() {
            neighbour.last_progress = Some(now);
            flow.relay.seals_refused_at.take_if(|_| self.common.keyring.ends_at(id, from));
            // The neighbour had them from elsewhere or has them from here; either way a copy is abroad.
            flow.relay.sole_copy.subtract(&taken);
            if purpose.moves_custody() && self.common.keyring.is_for_me(id) {
                any_post::handle_passed_on(self.common, from, id, &taken);
            } else if purpose.moves_custody() {
                flow.holdings.hand_over_to_neighbour(&taken);
                // The right to make a first mirror has gone with them.
                flow.holdings.set_mirrors(&taken.without(flow.kept()), |_| 0);
            } else if purpose == Purpose::Mirror {
                self.gain_mirror(id, from, &taken);
            } else if self.common.keyring.is_for_me(id) {
                self.gain_spares(id, from, &taken);
            }
        }
        if let (Some((Reason::Invalid, pieces)), Some(flow)) = (&refused, self.common.flows.get(&id)) {
            let forged = pieces.intersection(flow.destination.unchecked());
            (!forged.is_empty()).then(|| self.dispute(id, from, &forged, false));
        }
        // A destination has checked all other seals itself.
        if let Some((Reason::Invalid, pieces)) = refused.filter(|_| !self.common.keyring.is_for_me(id)) {
            self.dispute(id, from, &pieces, false);
        }
    }
}
