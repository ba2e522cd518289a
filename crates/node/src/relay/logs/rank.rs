//! Who gets a copy of what, and in which order. Every choice about copies of logs is made here.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, NodeId, Role};
use embermesh_routing::LATE;
use embermesh_wire::logs::Rank;

use super::is_narrow;
use crate::neighbour::Neighbour;
use crate::relay::view::View;

/// A search on a connected mesh takes about this long, and makes copies needless.
const SEARCH_TAKES: Duration = Duration::from_secs(2);
/// A carrier leaves copies at once only on islands of so many sensors. Other carriers seldom touch a smaller one.
const LEAST_FOR_TASKS: u8 = 3;
const LEAST_FOR_READINGS: u8 = 8;
/// A sensor's hello names no more posts than these, which are its nearest.
const POSTS_NAMED: usize = 3;

/// On what terms a neighbour is told of a flow's pieces.
#[derive(Clone, Copy)]
pub struct Standing {
    pub rank: Rank,
    pub min_age: Duration,
}

/// Whether the taker keeps a copy of this rank only on the chance that a hub comes.
pub fn is_aside(rank: Rank) -> bool {
    rank >= Rank::Pool
}

/// Whether this rank waits while first copies and routes need the air.
pub fn yields(rank: Rank) -> bool {
    rank >= Rank::Bridge
}

/// The ranking, for a flow that does not end at this node.
pub fn of_pieces(view: &View, id: FlowId, taker: &Neighbour) -> Option<Standing> {
    let Some(hop) = view.router.route_of(id) else { return without_a_route(view, id, taker) };
    let (is_hub, is_narrow) = (taker.role != Role::Sensor, is_narrow(view, taker));
    let rank = match hop.via == taker.node {
        true if id.class.is_urgent() => Rank::Urgent,
        // A carrier's way through sensors may soon be gone, and so may its chance to collect from them.
        true if view.role.is_carrier() && !is_hub && is_narrow => Rank::Bridge,
        true => Rank::Route,
        // A route over modems seldom outlasts a load, and a fast link to another hub takes none of its air.
        false if is_hub && !is_narrow && view.talk.is_on_a_modem(hop.via) && takes_copies(taker) => Rank::Bridge,
        false => return None,
    };
    Some(Standing { rank, min_age: Duration::ZERO })
}

fn without_a_route(view: &View, id: FlowId, taker: &Neighbour) -> Option<Standing> {
    takes_copies(taker).then_some(())?;
    let is_home = view.role == Role::Sensor && (is_on_island(view, id.source) || !view.router.knows_whole_island());
    let min_age = if id.class.is_urgent() { SEARCH_TAKES } else { Duration::ZERO };
    // A hub's load needs minutes to cross narrow links to another hub, and that way lasts for seconds.
    let is_on_the_way = is_toward_a_hub(view, taker) || id.class == Class::Task && leads_to_a_hub(view, taker.node);
    if is_on_the_way || leads_back_along_news(view, id, taker.node) {
        let rank = match id.class {
            Class::Task | Class::Alert => Rank::Task,
            _ if is_home => Rank::Home,
            _ => Rank::Bridge,
        };
        return Some(Standing { rank, min_age });
    }
    // What is left is a copy that a sensor keeps aside, on the chance that a hub comes.
    let island_size = match view.role.is_carrier() {
        true => Some(island_behind(view, taker)?),
        false => view.router.knows_whole_island().then_some(u8::MAX),
    };
    let is_informant = || view.informant(id.destination).is_some_and(|(informant, _)| informant == taker.node);
    if !(island_size.is_some() || id.class.is_urgent() || is_informant()) || !is_in_catchment(view, id, taker) {
        return None;
    }
    let is_narrow = is_narrow(view, taker);
    let (rank, least_island) = match id.class {
        Class::Task => (Rank::Task, if is_narrow { LEAST_FOR_TASKS } else { 1 }),
        Class::Alert => (Rank::Spare, LEAST_FOR_TASKS),
        Class::Reading if is_home => (Rank::Pool, 1),
        Class::Reading if is_narrow => return Some(Standing { rank: Rank::Spare, min_age: 2 * LATE }),
        Class::Reading => (Rank::Spare, LEAST_FOR_READINGS),
        Class::Control | Class::Bulk => return Some(Standing { rank: Rank::Spare, min_age: LATE }),
    };
    let is_worth_it = island_size >= Some(least_island) && has_air_to_spare(view, taker);
    Some(Standing { rank, min_age: if is_worth_it { min_age } else { LATE } })
}

/// Whether a flow's notice is worth telling to a neighbour. It takes the route to its source, or else goes to hubs.
pub fn is_way_for_notice(view: &View, id: FlowId, taker: &Neighbour) -> bool {
    // Most of a post's notices would cross a narrow link to a hub that never comes near their source. There they wait for debts.
    let is_worth_it = !is_narrow(view, taker) || view.keyring.is_post(id.source);
    match view.router.route_for(id.class, id.source) {
        _ if id.source == view.me || view.keyring.ends_at(id, taker.node) => false,
        _ if id.source == taker.node => true,
        Some(hop) if hop.via == taker.node => true,
        Some(_) if view.role == Role::Sensor || is_narrow(view, taker) => false,
        _ => is_worth_it && is_toward_a_hub(view, taker),
    }
}

/// Whether a neighbour may have, or come by, the notice that a holder needs.
pub fn is_way_for_debts(view: &View, id: FlowId, taker: &Neighbour) -> bool {
    match view.router.route_of(id) {
        _ if view.keyring.is_for_me(id) || id.source == taker.node => false,
        Some(hop) => hop.via == taker.node,
        None => is_toward_a_hub(view, taker) || leads_back_along_news(view, id, taker.node),
    }
}

/// On narrow links only a sensor's way to a hub counts.
fn is_toward_a_hub(view: &View, taker: &Neighbour) -> bool {
    let may_cross = view.role == Role::Sensor || !is_narrow(view, taker);
    takes_copies(taker) && (taker.role != Role::Sensor || may_cross && leads_to_a_hub(view, taker.node))
}

/// The size of the island of a sensor, if that is the one of its sensors on which this carrier leaves copies.
fn island_behind(view: &View, taker: &Neighbour) -> Option<u8> {
    let island = |one: &Neighbour| one.last_hello.as_ref().and_then(|hello| hello.island);
    let mut lower = view.neighbours.range(..taker.node).map(|(_, one)| one);
    let is_first = !lower.any(|one| one.keeps_logs() && takes_copies(one) && island(one) == island(taker));
    taker.last_hello.as_ref().filter(|_| is_first).map(|hello| hello.traits.island_size)
}

/// The post whose bulletins speak of a flow.
pub fn post_of(view: &View, id: FlowId) -> Option<NodeId> {
    [id.destination, id.source].into_iter().find(|&end| view.keyring.is_post(end))
}

fn takes_copies(taker: &Neighbour) -> bool {
    taker.encounter().is_some() && !taker.is_metered
}

fn is_on_island(view: &View, sensor: NodeId) -> bool {
    sensor == view.me || view.router.route(sensor).is_some()
}

fn leads_to_a_hub(view: &View, peer: NodeId) -> bool {
    view.router.hubs().any(|(_, hop)| hop.via == peer)
}

/// Where no carrier comes, news of a post has crossed links that come and go, and shows the way back over them.
fn leads_back_along_news(view: &View, id: FlowId, peer: NodeId) -> bool {
    view.way_of_news(id.destination).is_some_and(|(informant, from)| informant == peer && from <= view.now)
}

/// A sensor keeps spares only for its nearest posts. So a copy stays in its own part of the fleet, however large that is.
fn is_in_catchment(view: &View, id: FlowId, taker: &Neighbour) -> bool {
    let profile = taker.encounter().map(|encounter| encounter.profile);
    post_of(view, id)
        .zip(profile)
        .is_none_or(|(post, it)| it.prospects.len() < POSTS_NAMED || it.prospect(post).is_some())
}

/// Where a spare costs a slow frame, a share of a duty cycle or a battery, only what is late is worth one.
fn has_air_to_spare(view: &View, taker: &Neighbour) -> bool {
    let is_rationed =
        taker.ration.is_some() || view.talk.air_to(taker.node).is_some_and(|air| air.rationed_to.is_some());
    view.slowness(taker.node) == 1
        && !is_rationed
        && view.longest_sleep.is_none()
        && !(view.saves_power || taker.saves_power())
}
