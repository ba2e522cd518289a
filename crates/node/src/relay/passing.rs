//! A moving carrier's route to a post over modems seldom lasts, and carries a few hundred bytes a second while it does.
//!
//! A load that is poured into such a route is left on the sensors along it, and has taken the air in which they would have
//! handed over their own readings. So the carrier first collects all that it is offered, and lets the route prove itself.
//! Meanwhile its load *crosses* in parcels, which take half the air and leave nothing on the way.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_routing::{Hop, LATE};

use super::view::View;
use super::ways::is_slow;
use crate::expiring::DatedRanges;
use crate::flow::Flow;
use crate::neighbour::Neighbour;

/// A load that needs less airtime than this, over all its hops, goes at once.
const LIGHT_LOAD: Duration = Duration::from_secs(10);
/// Each second of airtime beyond that adds so many to the trial, since a chain of modems is idle for most of the time.
const TRIAL_FOR_AIRTIME: u32 = 4;
/// Within the 60 s after which a path is promised to be used.
const LONGEST_TRIAL: Duration = Duration::from_secs(55);
/// What a carrier has had from a sensor has mostly arrived. For this long it leaves a new route to the island's first copies.
const FIRST_COPIES_FOR: Duration = Duration::from_secs(40);
/// Brief routes may be all that there is. So nothing waits unless a quick route or a carrier has come within this time.
const EXPECTED_AGAIN_FOR: Duration = Duration::from_secs(1800);

impl View<'_> {
    /// Whether this is a carrier that has a modem, and is on the move.
    pub(super) fn is_passing(&self) -> bool {
        self.role.is_carrier() && self.modem_frame.is_some() && self.scheme.is_roaming(self.now)
    }

    /// Whether every hub in reach gets this carrier's tasks, which is cheaper than a flood of lookups for them each minute.
    pub(super) fn shares_tasks(&self) -> bool {
        self.is_passing() && self.scheme.swaps_readings() && !self.scheme.is_gathered()
    }

    /// Whether this is a passing carrier that may well take its load to `post` itself. One that may not takes any chance.
    pub(super) fn expects_to_reach(&self, post: NodeId) -> bool {
        self.is_passing() && self.ways.quickly_reached_at(post).is_some_and(|at| self.now - at < EXPECTED_AGAIN_FOR)
    }

    /// Whether this carrier leaves no copies for `post` with a taker that it reaches by `via`. On a modem they would take the air
    /// in which the sensors hand over their readings. Those would then be late, and be copied in their turn.
    pub(super) fn keeps_load_from(&self, taker: Role, via: NodeId, post: NodeId) -> bool {
        let is_expected = || match post {
            NodeId::ANY_POST => self.keyring.posts().into_iter().any(|post| self.expects_to_reach(post)),
            _ => self.expects_to_reach(post),
        };
        taker == Role::Sensor && self.talk.is_on_a_modem(via) && is_expected()
    }

    /// Where a copy costs a slow frame, a share of a duty cycle or a battery, few are worth one.
    fn has_air_to_spare(&self, link: &Neighbour) -> bool {
        let is_rationed =
            link.ration.is_some() || self.talk.air_to(link.node).is_some_and(|air| air.rationed_to.is_some());
        self.slowness(link.node) == 1 && !is_rationed && self.longest_sleep.is_none() && !link.saves_power()
    }

    /// Whether a load is to cross this route in parcels, from here or from the next hub.
    fn is_crossed(&self, hop: Hop) -> bool {
        self.shares_tasks()
            && is_slow(hop)
            && !hop.is_paid()
            && !self.keyring.is_post(hop.via)
            && self.neighbours.get(&hop.via).is_some_and(|link| self.has_air_to_spare(link))
    }

    /// The route along which this carrier's load goes to `post` in parcels, if it does.
    pub(super) fn crossing_to(&self, post: NodeId) -> Option<Hop> {
        self.route_lasts(post, LONGEST_TRIAL)?;
        self.router.route(post).filter(|&hop| self.talk.is_on_a_modem(hop.via) && self.is_crossed(hop))
    }

    /// Until when this carrier's load of readings for `post` waits for its route to last, if it still does.
    fn route_on_trial_until(&self, post: NodeId, flow: &Flow) -> Option<Instant> {
        // Its routes may all end before a manifest is answered.
        let is_late = || flow.all().next().is_some_and(|held| self.clock.least_age(held.stamp) >= LATE);
        if self.router.route(post).is_some_and(|hop| self.is_crossed(hop)) && !is_late() {
            return self.route_lasts(post, LONGEST_TRIAL);
        }
        let route = self.expects_to_reach(post).then(|| self.router.route(post))?;
        let hop = route.filter(|hop| !self.keyring.is_post(hop.via))?;
        let excess = hop.airtime(self.vault.store().used_bytes()).saturating_sub(LIGHT_LOAD);
        self.route_lasts(post, excess.saturating_mul(TRIAL_FOR_AIRTIME).min(LONGEST_TRIAL))
    }

    /// The readings of a flow that are neither sent nor asked about though they have a route, and until when.
    pub(super) fn waiting_backlog(&self, id: FlowId, flow: &Flow) -> Option<(Ranges, Instant)> {
        let DatedRanges { pieces: lifted, at } = &flow.relay.lifted;
        let (pieces, until) = match id.class {
            Class::Reading if lifted.is_empty() => (flow.held(), self.route_on_trial_until(id.destination, flow)?),
            Class::Reading if self.now - *at < EXPECTED_AGAIN_FOR => {
                (lifted, self.route_lasts(id.destination, FIRST_COPIES_FOR)?)
            }
            _ => return None,
        };
        let is_crossing = self.crossing_to(id.destination).is_some();
        Some((if is_crossing { pieces.clone() } else { pieces.without(&flow.relay.fresh) }, until))
    }

    /// When the route to `post` will have lasted for `span`, unless it has already.
    fn route_lasts(&self, post: NodeId, span: Duration) -> Option<Instant> {
        Some(self.ways.reachable_since(post)? + span).filter(|&until| until > self.now)
    }
}
