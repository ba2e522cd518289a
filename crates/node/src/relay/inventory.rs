//! A post's *inventory* lists the readings that it has. In a [rush](super::rush), a holder fetches it from its next hop.
//!
//! That one answer takes the place of a query for each flow, which a path of moving links would seldom last long enough to
//! answer. The holder then sends what is missing without asking, and leaves the rest alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges};
use embermesh_link::Lane;
use embermesh_wire::{Inventory, Record};

use super::ends::Ends;
use crate::common::Common;

/// One that is older is fetched again before it is passed on, or while it shows anything missing.
const FRESH_FOR: Duration = Duration::from_secs(8);
const BELIEVED_FOR: Duration = Duration::from_secs(25);
/// A post takes stock at most this often.
const EDITIONS_APART: Duration = Duration::from_secs(1);
const ASKED_AGAIN_AFTER: Duration = Duration::from_secs(4);
/// Earlier releases do not answer, so after this long a holder sends its queries.
const AWAITED_FOR: Duration = Duration::from_secs(12);

#[derive(Default)]
struct Shelf {
    /// With when the post took it.
    latest: Option<(Inventory, Instant)>,
    /// The neighbours that have been given that one.
    given: BTreeSet<NodeId>,
    /// The neighbours that wait for a fresh one.
    askers: BTreeSet<NodeId>,
    asked: Option<(NodeId, Instant)>,
    wanted_since: Option<Instant>,
}

impl Shelf {
    fn younger_than(&self, span: Duration, now: Instant) -> Option<&(Inventory, Instant)> {
        self.latest.as_ref().filter(|(_, taken_at)| now < *taken_at + span)
    }

    fn put(&mut self, inventory: Inventory, taken_at: Instant) {
        *self =
            Self { latest: Some((inventory, taken_at)), askers: std::mem::take(&mut self.askers), ..Self::default() };
    }

    fn answer(&mut self, common: &mut Common) {
        let now = common.now();
        let Some((inventory, taken_at)) = self.latest.as_mut().filter(|(_, at)| now < *at + FRESH_FOR) else { return };
        inventory.age_ms = (now - *taken_at).as_millis() as u16;
        for peer in std::mem::take(&mut self.askers).into_iter().filter(|&peer| self.given.insert(peer)) {
            common.tell(peer, Lane::Normal, Record::Inventory(Box::new(inventory.clone())));
        }
    }
}

/// By post.
#[derive(Default)]
pub struct Inventories(BTreeMap<NodeId, Shelf>);

impl Inventories {
    /// What the post has of a flow, and until when that is believed.
    pub fn of(&self, id: FlowId, now: Instant) -> Option<(Ranges, Instant)> {
        let (inventory, taken_at) = self.0.get(&id.destination)?.younger_than(BELIEVED_FOR, now)?;
        Some((inventory.of(id)?, *taken_at + BELIEVED_FOR))
    }

    /// Until when to wait for one that has been asked for.
    pub fn awaited_until(&self, post: NodeId, now: Instant) -> Option<Instant> {
        let shelf = self.0.get(&post).filter(|shelf| shelf.younger_than(BELIEVED_FOR, now).is_none())?;
        Some(shelf.wanted_since? + AWAITED_FOR).filter(|&until| now < until)
    }

    /// Asks the next hop, unless there is a fresh one here. Returns when to call again.
    pub fn refresh(&mut self, common: &mut Common, post: NodeId, via: NodeId) -> Instant {
        let (now, shelf) = (common.now(), self.0.entry(post).or_default());
        if let Some(&(_, taken_at)) = shelf.younger_than(FRESH_FOR, now) {
            return taken_at + FRESH_FOR;
        }
        shelf.wanted_since.get_or_insert(now);
        shelf.asked.take_if(|&mut (asked, at)| asked != via || at + ASKED_AGAIN_AFTER <= now);
        let (_, asked_at) = shelf.asked.get_or_insert_with(|| {
            common.tell(via, Lane::Normal, Record::AskForInventory(post));
            (via, now)
        });
        *asked_at + ASKED_AGAIN_AFTER
    }

    pub fn handle_parting(&mut self, peer: NodeId) {
        for shelf in self.0.values_mut() {
            shelf.given.remove(&peer);
            shelf.askers.remove(&peer);
        }
    }

    pub fn forget_old(&mut self, now: Instant) {
        let is_asking = |shelf: &Shelf| shelf.asked.is_some_and(|(_, at)| now < at + BELIEVED_FOR);
        self.0.retain(|_, shelf| shelf.younger_than(BELIEVED_FOR, now).is_some() || is_asking(shelf));
    }

    pub fn hear_ask(&mut self, common: &mut Common, ends: &mut dyn Ends, from: NodeId, post: NodeId) {
        let (now, route) = (common.now(), common.router.route_for(Class::Reading, post));
        let via = route.map(|hop| hop.via).filter(|&via| common.talk.is_on_a_fast_radio(via));
        if !common.keyring.is_post(post) || !common.talk.is_on_a_fast_radio(from) || via.is_none() && post != common.me
        {
            return;
        }
        if let Some(via) = via {
            self.refresh(common, post, via);
        }
        let shelf = self.0.entry(post).or_default();
        if post == common.me && shelf.younger_than(EDITIONS_APART, now).is_none() {
            let mut flows = ends.all_published(&common.clock);
            flows.retain(|(_, id, _)| (id.destination, id.class) == (post, Class::Reading));
            flows.sort_unstable_by_key(|&(idle_for, id, _)| (idle_for, id));
            let with_unread = |(_, id, arrived): (_, _, Ranges)| (id, arrived.union(&ends.queued(id)));
            shelf.put(Inventory::new(post, flows.into_iter().map(with_unread)), now);
        }
        shelf.askers.insert(from);
        shelf.answer(common);
    }

    pub fn hear(&mut self, common: &mut Common, from: NodeId, inventory: Inventory) {
        let (now, post) = (common.now(), inventory.post);
        let taken_at =
            Instant::ZERO + (now - Instant::ZERO).saturating_sub(Duration::from_millis(inventory.age_ms.into()));
        let is_awaited = |shelf: &&mut Shelf| {
            shelf.asked.is_some_and(|(asked, _)| asked == from)
                && shelf.latest.as_ref().is_none_or(|(_, at)| *at < taken_at)
        };
        if let Some(shelf) = self.0.get_mut(&post).filter(is_awaited) {
            shelf.put(inventory, taken_at);
            shelf.answer(common);
            common.replan_flows_to(post);
        }
    }
}
