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
        let (waiting, waits_until) = self.view().waiting_backlog(id, self.common.flows.get(&id)?).unzip();
        let flow =
            self.common.flows.get_mut(&id).filter(|flow| !id.class.is_urgent() || !flow.relay.cached.is_empty())?;
        let rush = self.ways.rushes.of(id, now);
        if rush.is_some() {
            flow.relay.rush.get_or_insert_default().note_under_way(&flow.relay.still_wanted, flow.holdings.custody());
        } else {
            flow.relay.rush = None;
        }
        let Some(hop) = self.common.router.route_of(id) else {
            (flow.relay.still_wanted, flow.relay.asked, flow.relay.cleared) = Default::default();
            return None;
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
        let (is_last_hop, mut turn_at) = (self.common.keyring.ends_at(id, hop.via), None);
        if let Some((rush, part)) = rush.zip(flow.relay.rush.as_ref()).filter(|_| !is_last_hop) {
            let hops = self.common.neighbours.get(&hop.via).map_or(1, |next| hop.cost / link_cost(next.cost));
            let spares =
                if id.source == self.common.me { Ranges::default() } else { doubtful.without(&flow.counted_on()) };
            turn_at = part.hold_back(rush, spares, hops, now, &mut doubtful);
            let goes_on = if is_held { Ranges::default() } else { doubtful.extract(part.under_way()) };
            flow.relay.still_wanted.add(&goes_on);
        }
        if is_last_hop {
            flow.relay.still_wanted.add(&doubtful);
        } else if !doubtful.is_empty() && !is_held {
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
        self.common.flows.get(&id)?.relay.asked.iter().map(|asked| asked.until).chain(turn_at).chain(waits_until).min()
    }
}
