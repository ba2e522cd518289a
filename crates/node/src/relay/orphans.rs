//! A source can be lost after it has handed a piece on and before it has made a mirror. No keeper is then left.
//!
//! So a piece that has no mirror yet travels with the right to make one, and that right moves with its custody. A
//! custodian that is left alone with such a piece, and cannot move it on, becomes its keeper.
//!
//! A destination can be left alone too, with a message that it has not answered, or has in doubt. It cannot tell whether any keeper is
//! left, so it makes mirrors of its own. Those may be needless, so they get little room, and make no more. What no neighbour
//! will mirror goes to one as a spare, which uses only room that nobody else wants.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_clock::Clock;
use embermesh_wire::{Purpose, Terms};

use super::chain::Holder;
use super::exchange::Exchange;
use super::mirror::mirrors_for;
use super::outlook::Outlook;
use crate::expiring::DatedRanges;
use crate::flow::{Flow, Held, flows_to};
use crate::neighbour::Neighbour;

/// Most are delivered sooner. With the wait for the chores, the second disk comes within two minutes.
const ADOPTED_AFTER: Duration = Duration::from_secs(60);
/// The percent of a store that one neighbour's unanswered messages may take, and again its urgent ones. It is well under
/// the levels at which a node stops carrying.
const UNANSWERED_SHARE: u64 = 25;
/// A carrier may take them far from the notice that frees their room. So there all neighbours have this between them.
const CARRIERS_SHARE: u64 = 15;
/// A spare is evicted without a word, so its destination offers it again this often.
const SPARES_CHECKED_EVERY: Duration = Duration::from_secs(600);

impl Exchange {
    /// What the neighbour had before it came to its destination, or mirrors. A spare from there still needs a mirror.
    pub(super) fn second_copies(&self) -> Ranges {
        self.has.without(&self.spares).union(&self.mirrors)
    }

    pub(super) fn note_spares(&mut self, pieces: &Ranges, now: Instant) {
        self.spares_checked.gather(pieces, now, SPARES_CHECKED_EVERY);
        self.spares.add(pieces);
    }
}

impl Outlook<'_> {
    /// Who should have spares of `due`, which wait at their destination and which no neighbour will mirror.
    pub(super) fn next_spare(&self, mut due: Ranges) -> Option<(NodeId, Ranges)> {
        for DatedRanges { pieces, at } in self.flow.relay.exchanges.iter().map(|exchange| &exchange.spares_checked) {
            if !pieces.is_empty() && !self.has_come(*at + SPARES_CHECKED_EVERY) {
                due.subtract(pieces);
            }
        }
        let suits = |one: &&Neighbour| {
            !self.has_come(one.full_of_mine_until[usize::from(self.id.class.is_urgent())])
                && self.has_come(one.full_of_spares_until)
                && self.may_ask(one.node, Purpose::Copy)
        };
        let willing = self.view.neighbours.values().map(Box::as_ref).filter(suits);
        let holds_some = |one: &Neighbour| self.flow.exchange(one.node).is_some_and(|it| !it.spares.is_empty());
        let best = willing.max_by_key(|one| (holds_some(one), !one.role.is_carrier(), !one.saves_power()))?;
        (!due.is_empty()).then_some((best.node, due))
    }
}

/// Whether `peer` only relayed a flow whose source may have made no mirror. A source on a modem makes none of a reading, and
/// its destination cannot tell which radios lie behind the last. The relay's own copy is a spare, which it may evict without a word.
pub(super) fn may_lack_mirror(id: FlowId, peer: NodeId) -> bool {
    id.class == Class::Reading && peer != id.source
}

impl Flow {
    /// How many mirrors the taker of a piece may make.
    pub(super) fn mirrors_to_give(&self, id: FlowId, held: &Held, purpose: Purpose, (me, role): (NodeId, Role)) -> u8 {
        match purpose {
            _ if id.ends_at(me, role) => 0,
            Purpose::Mirror => held.mirrors.saturating_sub(1),
            _ if !purpose.moves_custody() || id.class == Class::Control || held.mirrors == 0 => 0,
            _ if self.kept().contains(held.seq) => u8::from(id.source == me && held.mirrors == mirrors_for(id.class)),
            _ => 1,
        }
    }

    /// Finds the whole messages that their destination has had alone at two chores running.
    fn review_alone(&mut self, id: FlowId, clock: &Clock) {
        let is_young = |held: &&Held| clock.least_age(held.stamp) < ADOPTED_AFTER;
        let shared_with = |one: &Exchange| match may_lack_mirror(id, one.peer) {
            true => {
                one.mirrors.union(&self.among(&one.second_copies()).filter(is_young).map(|held| held.seq).collect())
            }
            false => one.second_copies(),
        };
        let unshared = self.relay.exchanges.iter().fold(self.mirrorable(), |left, one| left.without(&shared_with(one)));
        let alone = match unshared.is_empty() {
            true => unshared,
            false => self.whole_messages(self.held()).map(Held::onward).collect::<Ranges>().intersection(&unshared),
        };
        let still_alone = alone.intersection(&self.relay.alone);
        // What has been served stays past its lifetime, but no neighbour would store it.
        let may_go = |held: &&Held| held.mirrors > 0 && clock.age(held.stamp).least < held.lifetime_ms.into();
        self.relay.repairable = self.among(&still_alone).filter(may_go).map(|held| held.seq).collect();
        self.relay.alone = alone;
    }
}

impl Holder<'_> {
    /// How many more bytes to hold for `from`, if it asks that as their destination.
    pub(super) fn room_for_unanswered(&self, from: NodeId, Terms { flow: id, purpose, .. }: Terms) -> Option<u64> {
        let is_an_end = id.source == self.common.me || self.common.keyring.is_for_me(id);
        if purpose.moves_custody() || !self.common.keyring.ends_at(id, from) || is_an_end {
            return None;
        }
        if purpose != Purpose::Mirror {
            return Some(self.ends.room(self.common).room_for_unread_spares());
        }
        let is_alike =
            |other: &FlowId| other.source != self.common.me && other.class.is_urgent() == id.class.is_urgent();
        let (share, kept_bytes): (u64, u64) = if self.common.role.is_carrier() {
            // Those that a source has asked for may make more, and have their own room.
            (CARRIERS_SHARE, self.common.flows.census().last_kept_bytes[usize::from(id.class.is_urgent())])
        } else {
            let alike = self.common.flows.range(flows_to(id.destination)).filter(|(other, _)| is_alike(other));
            (UNANSWERED_SHARE, alike.map(|(_, flow)| flow.bytes_of(flow.kept())).sum())
        };
        Some((self.common.vault.store().capacity_bytes() / 100 * share).saturating_sub(kept_bytes))
    }

    pub(super) fn adopt_orphans_of(&mut self, id: FlowId) {
        let orphans = self.common.flows.get(&id).map(|flow| self.orphans_in(id, flow)).unwrap_or_default();
        if !orphans.is_empty() && self.may_keep(id, &orphans) && self.become_keeper(id, &orphans, None) {
            self.common.dirty.insert(id);
        }
    }

    fn orphans_in(&self, id: FlowId, flow: &Flow) -> Ranges {
        let refuses = |peer| flow.exchange(peer).is_some_and(|exchange| exchange.refusals.any());
        if self.common.keyring.is_for_me(id) || self.common.router.route_of(id).is_some_and(|hop| !refuses(hop.via)) {
            return Ranges::default();
        }
        let alone = flow.custody().without(flow.kept()).without(&flow.counted_on());
        let is_orphan = |held: &&Held| held.mirrors > 0 && self.common.clock.least_age(held.stamp) >= ADOPTED_AFTER;
        flow.among(&alone).filter(is_orphan).map(|held| held.seq).collect()
    }

    pub fn adopt_orphans(&mut self) {
        let bereft = self.common.flows.iter().filter(|(id, flow)| !self.orphans_in(**id, flow).is_empty());
        Vec::from_iter(bereft.map(|(id, _)| *id)).into_iter().for_each(|id| self.adopt_orphans_of(id));
        for address in self.common.flows.own_addresses() {
            for (&id, flow) in self.common.flows.range_mut(flows_to(address)) {
                flow.review_alone(id, &self.common.clock);
                self.common.dirty.extend((!flow.relay.repairable.is_empty()).then_some(id));
            }
        }
    }
}
