//! Fetching notices across gaps.
//!
//! An offer brings back the notice of what has arrived. But a holder with no share makes no offer, and a manifest is
//! answered with no notice. Such holders ask their partners for *tidings*, or their receipts would wait for a route.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_routing::{Encounter, LATE};
use embermesh_wire::Query;
use embermesh_wire::parcel::{Contents, Listing};

use super::Relaying;
use super::copies::MOST_RANGES_LISTED;
use super::queries::send_query;
use super::view::View;
use crate::flow::Flow;

/// Each may bring a notice. The next partner is asked about the next flows.
const FLOWS_ASKED: usize = 16;
/// How many carriers in a row may pass a question on.
const MOST_RELAYS: u8 = 8;
const RELAYED_FOR: Duration = Duration::from_secs(7200);
const MOST_RELAYED: usize = 256;
/// Of a larger store, each meeting looks through the next part.
const MOST_FLOWS_SEARCHED: usize = 4096;

#[derive(Default)]
pub(super) struct Tidings {
    /// Others' questions about readings. The carriers between drop their copies of those on a bulletin's word, and so
    /// would not ask for themselves.
    relayed: BTreeMap<FlowId, PassedOn>,
    last_asked: Option<FlowId>,
}

struct PassedOn {
    pieces: Ranges,
    relays_left: u8,
    until: Instant,
}

impl Tidings {
    /// What to ask a partner. `known` gives the pieces of a flow whose outcomes are known here.
    fn questions(&mut self, view: &View, partner: Encounter, known: impl Fn(FlowId) -> Ranges) -> Option<Contents> {
        if !(view.scheme.swaps_readings() && view.tuning.notices)
            || (view.role.is_carrier() && partner.role == Role::Sensor)
        {
            return None;
        }
        let may_know = |id: FlowId| {
            let is_for_post = id.class == Class::Reading && view.is_swapped(id);
            !(view.keyring.is_for_me(id) || view.keyring.ends_at(id, partner.peer))
                && view.router.route_of(id).is_none()
                && (!is_for_post || view.scheme.is_better_placed(id.destination, partner, view.now))
        };
        self.relayed.retain(|&id, one| one.until > view.now && !one.pieces.without(&known(id)).is_empty());
        let (mut searched, mut own) = (view.flows.round_from(self.last_asked), Vec::new());
        own.extend(
            searched
                .by_ref()
                .take(MOST_FLOWS_SEARCHED)
                .map(|(&id, flow)| (id, (unheard_of(view, id, flow), MOST_RELAYS))),
        );
        let stopped_at = searched.next().and(own.last()).map(|&(id, _)| id);
        let relayed = self.relayed.iter().map(|(&id, one)| (id, (one.pieces.clone(), one.relays_left)));
        let questions: BTreeMap<_, _> =
            relayed.chain(own).filter(|(id, (pieces, _))| !pieces.is_empty() && may_know(*id)).collect();
        let (earlier, later): (Vec<_>, Vec<_>) =
            questions.into_iter().partition(|&(id, _)| Some(id) <= self.last_asked);
        let (mut lots, mut relays_left) = (Vec::new(), Vec::new());
        for (id, (mut pieces, relays)) in later.into_iter().chain(earlier).take(FLOWS_ASKED) {
            lots.push((id, pieces.split_lowest(MOST_RANGES_LISTED)));
            relays_left.push(relays);
            self.last_asked = Some(id);
        }
        if lots.len() < FLOWS_ASKED {
            self.last_asked = stopped_at.or(self.last_asked);
        }
        (!lots.is_empty()).then_some(Contents::AskForTidings { pieces: Listing(lots), relays_left })
    }
}

/// The pieces whose notice nothing else would fetch.
fn unheard_of(view: &View, id: FlowId, flow: &Flow) -> Ranges {
    let pieces = match id.class {
        _ if !view.is_swapped(id) => return flow.sendable(),
        // A sensor offers these at every meeting.
        _ if view.role == Role::Sensor => return Ranges::default(),
        Class::Reading => flow.owed().intersection(&flow.sendable()),
        _ => flow.sendable(),
    };
    flow.among(&pieces).take_while(|held| view.clock.least_age(held.stamp) >= LATE).map(|held| held.seq).collect()
}

impl Relaying<'_> {
    /// Asks the partner at the end of `way`, whose card has just come.
    pub(super) fn ask_for_tidings(&mut self, way: &[NodeId], partner: Encounter) {
        if way == [self.common.me, partner.peer] {
            self.ask_about_doubts(partner.peer);
        }
        let known = |id| self.board.known_outcomes(self.common, self.ends, id);
        if let Some(questions) = self.tidings.questions(&View::new(self.common, self.ways), partner, known) {
            self.courier().send_parcel(way.to_vec(), questions);
        }
    }

    /// A new neighbour may have the receipt of a disk that is now lost. What is in doubt is offered to nobody, and its
    /// queries go only to the destination.
    fn ask_about_doubts(&mut self, peer: NodeId) {
        let own = self.common.flows.census().own_in_doubt.clone();
        let doubted = own
            .into_iter()
            .filter(|&id| !self.common.keyring.ends_at(id, peer))
            .map(|id| (id, self.common.flows[&id].in_doubt()));
        for (id, pieces) in doubted.collect::<Vec<_>>() {
            let mut out = Vec::new();
            // With no hops left it goes no further, and gets no answer but a notice.
            send_query(Query { hops: u8::MAX, ..Query::new(id, pieces) }, peer, &mut out);
            self.common.tell_all(id, out);
        }
    }

    pub(super) fn give_tidings(&mut self, way: &[NodeId], Listing(lots): Listing, relays_left: Vec<u8>) {
        let until = self.common.now() + RELAYED_FOR;
        for ((id, pieces), relays_left) in lots.into_iter().zip(relays_left).take(FLOWS_ASKED) {
            let unknown = pieces.without(&self.board.known_outcomes(self.common, self.ends, id));
            if let Some(notice) = (unknown != pieces).then(|| self.herald().notice_at_hand(id)).flatten() {
                self.courier().send_parcel(way.to_vec(), Contents::Notice { notice, chase_s: 0 });
            }
            let is_relayed =
                id.class == Class::Reading && self.view().is_swapped(id) && self.common.role != Role::Sensor;
            let relayed = &mut self.tidings.relayed;
            if let Some(relays_left) = relays_left.min(MOST_RELAYS).checked_sub(1)
                && is_relayed
                && !unknown.is_empty()
                && relayed.len() < MOST_RELAYED
            {
                relayed.entry(id).or_insert(PassedOn { pieces: unknown, relays_left, until });
            }
        }
    }
}
