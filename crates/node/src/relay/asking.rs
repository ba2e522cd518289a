//! Asking before forwarding. When a path appears, several holders have the same old pieces, and many of those have
//! been delivered already. A [query](super::queries) costs far less than sending them to find out.
//!
//! The first to ask for a piece gets a go-ahead. The others hear nothing until its notice, and send it anyway if that
//! does not come, so a query can delay a piece but never stop it.

use embermesh_bundle::{Class, FlowId, Instant, Ranges};
use embermesh_routing::company::link_cost;
use embermesh_wire::Query;

use super::plan::{FRESH_FOR_MS, Planner};
use super::queries::{OpenQuestion, Outgoing, send_query};

impl Planner<'_> {
    /// Asks about the pieces that are ready to go and may be stale. Returns when it will stop waiting.
    pub(super) fn ask_ahead(&mut self, id: FlowId) -> Option<Instant> {
        let (now, stretch) = (self.common.now(), self.common.stretch(id.destination));
        let is_held = self.view().is_held_on_a_shared_channel(id);
        let consult_at = self.follow_rush(id);
        let (waiting, waits_until) = self.view().waiting_backlog(id, self.common.flows.get(&id)?).unzip();
        let flow =
            self.common.flows.get_mut(&id).filter(|flow| !id.class.is_urgent() || !flow.relay.cached.is_empty())?;
        let rush = self.ways.rushes.of(id, now);
        let Some(hop) = self.common.router.route_of(id) else {
            (flow.relay.still_wanted, flow.relay.asked, flow.relay.cleared) = Default::default();
            return consult_at;
        };
        if is_held {
            // The answer would be out of date by the time that the pieces may go.
            (flow.relay.asked, flow.relay.still_wanted) = Default::default();
        }
        let ended = flow.relay.asked.take_if(|asked| asked.until <= now || asked.pieces.is_empty());
        if let Some(unanswered) = ended.filter(|asked| !asked.is_overtaken) {
            flow.relay.still_wanted.add(&unanswered.pieces);
        }
        let mut doubtful = flow.active().without(&flow.relay.still_wanted).without(&flow.relay.sole_copy);
        doubtful.subtract(&waiting.unwrap_or_default());
        if id.class.is_urgent() {
            // Only a depot's copies can afford to wait, and most of those are stale.
            doubtful = doubtful.intersection(&flow.only_cached());
        }
        if let Some(asked) = &flow.relay.asked {
            doubtful.subtract(&asked.pieces);
        }
        // Few copies of a young reading are abroad, and on a path that keeps changing its custodian has no time to spare.
        let owed = if id.class == Class::Bulk { Ranges::default() } else { doubtful.intersection(flow.custody()) };
        let young = flow.among(&owed).rev().take_while(|held| self.common.clock.age(held.stamp).least < FRESH_FOR_MS);
        let young: Ranges = young.map(|held| held.seq).collect();
        flow.relay.still_wanted.add(&doubtful.extract(&young.union(&flow.relay.fresh)));
        let is_early = |&at: &Instant| now < at && self.common.talk.is_on_a_fast_radio(hop.via);
        let awaits_inventory = rush.and_then(|rush| {
            Some(rush.first_turn_at()).filter(is_early).or_else(|| self.inventories.awaited_until(id.destination, now))
        });
        let (is_last_hop, mut turn_at) = (self.common.keyring.ends_at(id, hop.via), None);
        if let Some((rush, part)) = rush.zip(flow.relay.rush.as_ref()).filter(|_| !is_last_hop) {
            let hops = self.common.neighbours.get(&hop.via).map_or(1, |next| hop.cost / link_cost(next.cost));
            let spares =
                if id.source == self.common.me { Ranges::default() } else { doubtful.without(&flow.counted_on()) };
            turn_at = part.hold_back(rush, spares.clone(), hops, now, &mut doubtful);
            let mut sure = part.under_way().clone();
            if part.listed.is_some() {
                sure.add(&doubtful.without(&spares));
            }
            if !is_held {
                flow.relay.still_wanted.add(&doubtful.extract(&sure));
            }
        }
        if is_last_hop {
            // In a rush most have another holder, and they would all go by the next route once this one had left the post.
            if rush.is_none() {
                flow.relay.still_wanted.add(&doubtful);
            }
        } else if !doubtful.is_empty() && !is_held && awaits_inventory.is_none() {
            let first = OpenQuestion {
                pieces: Ranges::default(),
                until: now + flow.query_patience(stretch),
                is_overtaken: false,
            };
            flow.relay.asked.get_or_insert(first).pieces.add(&doubtful);
            let mut out = Outgoing::new();
            send_query(Query::new(id, doubtful), hop.via, &mut out);
            self.common.tell_all(id, out);
        }
        let answer_by = self.common.flows.get(&id)?.relay.asked.as_ref().map(|asked| asked.until);
        [answer_by, turn_at, waits_until, consult_at, awaits_inventory].into_iter().flatten().min()
    }

    /// Brings a flow's part in a rush up to date, and fetches the inventory if it needs that. Returns when to look again.
    fn follow_rush(&mut self, id: FlowId) -> Option<Instant> {
        let (now, via) = (self.common.now(), self.common.router.route_of(id).map(|hop| hop.via));
        let flow = self.common.flows.get_mut(&id)?;
        let Some(rush) = self.ways.rushes.of(id, now) else {
            flow.relay.rush = None;
            return None;
        };
        let (listed, lapses_at) = self.inventories.of(id, now).unzip();
        let part = flow.relay.rush.get_or_insert_default();
        part.note_under_way(&flow.relay.still_wanted, flow.holdings.custody());
        part.listed = listed;
        let via = via.filter(|&via| via != id.destination && self.common.talk.is_on_a_fast_radio(via));
        let mut due = flow.active().without(&flow.relay.sole_copy);
        if id.source != self.common.me && now < rush.last_turn_at() {
            due = due.intersection(&flow.counted_on());
        }
        let is_old =
            flow.among(&due).next().is_some_and(|held| self.common.clock.age(held.stamp).least >= FRESH_FOR_MS);
        match via.filter(|_| is_old) {
            Some(_) if now < rush.first_turn_at() => Some(rush.first_turn_at()),
            Some(via) => Some(self.inventories.refresh(self.common, id.destination, via)),
            None => lapses_at,
        }
    }
}
