//! What to list next for a partner: the readings that the scheme thinks it worth, and whatever is urgent and missing from
//! its [summary](super::summaries).

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Role};
use embermesh_routing::{Hop, LATE, Reach, Selection};
use embermesh_wire::parcel::{Cargo, Key, Listing, MOST_FLOWS_LISTED, Manifest};

use super::manifests::MOST_RANGES_LISTED;
use super::partners::Partner;
use super::swaps::Swaps;
use super::{Bulletins, depots};
use crate::flow::{Flow, Held, flows_to};
use crate::relay::any_post::first_choice;
use crate::relay::rush::Rush;
use crate::relay::view::View;
use crate::relay::ways::is_slow;

/// A search on a connected mesh takes about this long, and makes copies needless.
const SEARCH_TAKES: Duration = Duration::from_secs(2);
/// A slow route that was going to last would have brought an urgent piece to its destination by this age.
const SLOW_ROUTE_TAKES: Duration = Duration::from_secs(30);
/// Of files, so little is listed at a time that readings can go between, and a partner with little room takes a part.
const MOST_OTHER_PIECES: usize = 64;

pub fn of_readings(view: &View, partner: &Partner, swaps: &Swaps, bulletins: &Bulletins) -> Option<Manifest> {
    let link = partner.first_link(view)?;
    // On a narrow link these take only the air that first copies leave, and are the only ones that cross the island.
    // Carriers that stand together have the same chances, so there they would gain nothing.
    let is_for_island = view.role == Role::Sensor
        && partner.hops() > 1
        && link.spare_air.is_narrow()
        && !view.scheme.is_gathered()
        && partner.is_staying(view.now);
    let reach = Reach { hops: partner.hops(), cost: link.spare_air.price(if is_for_island { 0 } else { link.cost })? };
    let is_free = partner.role != Role::Sensor && !view.talk.is_on_a_modem(link.node);
    let is_out_of_reach = |&post: &NodeId| {
        ![view.me, partner.node()].contains(&post)
            && view.keyring.is_post(post)
            && view.ways.rushes.to(post, view.now).and_then(Rush::mended_by).is_none_or(|by| by <= view.now)
            && (view.router.route_for(Class::Reading, post).is_none()
                || (is_free && view.is_passing() && view.router.route(post).is_some_and(is_slow)))
    };
    let is_worth_the_air = |&post: &NodeId| !view.keeps_load_from(partner.role, link.node, post);
    let mut page = Vec::new();
    let any_post = (![view.role, partner.role].contains(&Role::Post)).then_some(NodeId::ANY_POST);
    for post in view.keyring.posts().into_iter().chain(any_post).filter(is_out_of_reach).filter(is_worth_the_air) {
        let Some(selection) = view.scheme.readings_for(post, partner.encounter(), reach, view.now) else { continue };
        let needs_no_share = view.needs_no_share(partner.role, selection);
        for (&id, flow) in view.flows.range(flows_to(post)).filter(|(id, _)| id.class == Class::Reading) {
            let mut pieces = unoffered(partner, swaps, id, flow, needs_no_share);
            if pieces.is_empty() {
                continue;
            }
            // What else a sensor holds goes flow by flow, to its nearest carrier and to those that it hears.
            if is_for_island {
                pieces = pieces.intersection(&flow.relay.lifted.pieces.union(&flow.only_cached()));
            } else if view.role == Role::Sensor && (id.source != view.me || reach.hops == 1) {
                pieces = pieces.intersection(&flow.only_cached());
            }
            pieces.remove(0..bulletins.mark(&id));
            page.extend(Entry::of(view, id, flow, &pieces, selection));
        }
    }
    manifest(Cargo::Readings, page)
}

/// The part of a carrier's load that is [crossing](View::crossing_to) to `post`.
pub fn of_load(view: &View, post: &Partner, swaps: &Swaps, bulletins: &Bulletins) -> Option<Manifest> {
    let entry = |(&id, flow): (&FlowId, &Flow)| {
        let (waiting, _) = view.waiting_backlog(id, flow)?;
        let mut pieces = unoffered(post, swaps, id, flow, true).intersection(&waiting).intersection(&flow.active());
        pieces.remove(0..bulletins.mark(&id));
        let entry = Entry::of(view, id, flow, &pieces, Selection { min_age: Duration::ZERO, most_depth: u8::MAX })?;
        // Each flow costs as much as two readings.
        Some(Entry { worth: pieces.count().min(u8::MAX.into()) as u8, ..entry })
    };
    manifest(Cargo::Readings, view.flows.range(flows_to(post.node())).filter_map(entry).collect())
}

/// Files, and readings for devices, from hub to hub across sensors. Between neighbours they go flow by flow.
pub fn of_others(view: &View, partner: &Partner, swaps: &Swaps) -> Option<Manifest> {
    if partner.hops() == 1 || [view.role, partner.role].contains(&Role::Sensor) {
        return None;
    }
    // One that moves will soon meet others itself, which costs a single hop.
    let patience = if view.role.is_carrier() && view.scheme.is_roaming(view.now) { LATE } else { Duration::ZERO };
    let entry = |(&id, flow): (&FlowId, &Flow)| {
        let to_post = view.keyring.is_post(id.destination);
        let rule = view.scheme.copy_rule(&id, to_post, partner.encounter(), view.now)?;
        if view.keyring.is_for_me(id) || view.router.route_of(id).is_some() {
            return None;
        }
        let mut pieces = flow.sendable().without(&flow.relay.at_destination);
        swaps.offered(partner.node(), &id).into_iter().for_each(|offered| pieces.subtract(offered));
        let is_due = |held: &&Held| {
            let min_age = match held.seq {
                seq if flow.relay.no_share.contains(seq) => rule.hand_over_after.map(|_| LATE),
                seq if flow.relay.spent.pieces.contains(seq) => rule.hand_over_after,
                _ => Some(rule.min_age),
            };
            min_age.is_some_and(|min_age| view.clock.least_age(held.stamp) >= min_age.max(patience))
        };
        let due = flow.among(&pieces).filter(is_due).take(MOST_OTHER_PIECES).map(|held| held.seq).collect();
        Entry::of(view, id, flow, &due, Selection { min_age: Duration::ZERO, most_depth: u8::MAX })
    };
    let first = match view.scheme.swaps_readings() {
        true => view.flows.census().not_urgent.iter().map(|id| (id, &view.flows[id])).find_map(entry),
        false => view.flows.iter().find_map(entry),
    };
    manifest(Cargo::Readings, vec![first?])
}

pub fn of_urgent(view: &View, partner: &Partner, swaps: &Swaps) -> Option<Manifest> {
    let entry = |id, flow: &Flow| {
        let selection = Selection { min_age: listed_after(view, id), most_depth: u8::MAX };
        is_stranded(view, &id)
            .then(|| Entry::of(view, id, flow, &lacked_by(view, partner, swaps, id, flow), selection))?
    };
    manifest(Cargo::Urgent, swaps.search(partner.place(Cargo::Urgent), &view.flows, entry))
}

/// Between hubs that move, a slow route counts as none, since it seldom outlasts its first use.
pub fn is_stranded(view: &View, id: &FlowId) -> bool {
    let awaits_meeting = || view.ways.called.get(&first_choice(view, *id)).is_some_and(|&until| until > view.now);
    let is_frail = |hop: Hop| {
        let moves = view.role != Role::Sensor && view.scheme.is_roaming(view.now) && !view.scheme.is_gathered();
        moves && is_slow(hop) && !view.keyring.ends_at(*id, hop.via)
    };
    id.class.is_urgent()
        && !view.keyring.is_for_me(*id)
        && view.router.route_of(*id).is_none_or(is_frail)
        && !awaits_meeting()
        && view.ways.rushes.left_to_issuer_until(*id, view.now).is_none()
}

fn listed_after(view: &View, id: FlowId) -> Duration {
    if view.router.route_of(id).is_some() { SLOW_ROUTE_TAKES } else { SEARCH_TAKES }
}

/// When the next piece of an urgent flow will be old enough to list.
pub fn ripe_at(view: &View, id: FlowId, flow: &Flow) -> Option<Instant> {
    let min_age = listed_after(view, id);
    let ripe_in = |held: &Held| min_age.checked_sub(view.clock.least_age(held.stamp)).filter(|left| !left.is_zero());
    flow.all().rev().map_while(ripe_in).last().map(|left| view.now + left)
}

pub fn lacked_by(view: &View, partner: &Partner, swaps: &Swaps, id: FlowId, flow: &Flow) -> Ranges {
    let (pieces, has_route) = (unoffered(partner, swaps, id, flow, false), view.router.route_of(id).is_some());
    let is_fit = |held: &&Held| partner.role != Role::Sensor || !has_route && depots::suits(view, held);
    flow.among(&pieces).filter(is_fit).map(|held| held.seq).filter(|&seq| partner.lacks(Key::new(&id, seq))).collect()
}

/// The pieces that may be copied, and that the partner's place is not known to have.
fn unoffered(partner: &Partner, swaps: &Swaps, id: FlowId, flow: &Flow, needs_no_share: bool) -> Ranges {
    let mut pieces = if needs_no_share { flow.held().clone() } else { flow.held().without(&flow.relay.spent.pieces) };
    if partner.role != Role::Sensor {
        pieces.add(&flow.needing_no_share(id));
    }
    if let Some(offered) = swaps.offered(partner.place(Cargo::of(id.class)), &id) {
        pieces.subtract(offered);
    }
    if pieces.is_empty() { pieces } else { pieces.intersection(&flow.sendable()) }
}

/// One flow's part of a page.
struct Entry {
    id: FlowId,
    pieces: Ranges,
    /// Usually, how many more halvings its newest piece could have had, and still been chosen.
    worth: u8,
    bytes_each: u16,
}

impl Entry {
    fn of(view: &View, id: FlowId, flow: &Flow, pieces: &Ranges, selection: Selection) -> Option<Self> {
        let Selection { min_age, most_depth } = selection;
        let limit = view
            .tuning
            .policy
            .depth_limit(id.class, Duration::ZERO)
            .filter(|_| id.class == Class::Reading)
            .unwrap_or(u8::MAX);
        let depth_of = |held: &Held| held.depth.min(limit);
        let is_chosen = |held: &&Held| {
            depth_of(held) <= most_depth && (min_age.is_zero() || view.clock.least_age(held.stamp) >= min_age)
        };
        let newest = flow.among(pieces).rfind(is_chosen)?;
        let mut pieces: Ranges = flow.among(pieces).filter(is_chosen).map(|held| held.seq).collect();
        Some(Self {
            id,
            pieces: pieces.split_lowest(MOST_RANGES_LISTED),
            worth: most_depth - depth_of(newest),
            bytes_each: newest.bytes,
        })
    }
}

fn manifest(cargo: Cargo, mut page: Vec<Entry>) -> Option<Manifest> {
    // The meeting may be too short for all, so those that gain most from a copy go first.
    page.sort_by_key(|entry| std::cmp::Reverse(entry.worth));
    page.truncate(MOST_FLOWS_LISTED);
    page.sort_by_key(|entry| entry.id);
    let bytes: usize = page.iter().map(|entry| usize::from(entry.bytes_each)).sum();
    let bytes_each = bytes.checked_div(page.len())? as u16;
    let pieces = Listing(page.into_iter().map(|entry| (entry.id, entry.pieces)).collect());
    Some(Manifest { cargo, pieces, bytes_each, serial: 0 })
}
