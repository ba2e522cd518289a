//! Which meetings a node in a crowd asks for, and when it lets one go.
//!
//! [`Company`] chooses whom to call. Whoever calls is met. A meeting ends when both ends have said that they have no use for it.

use std::collections::BTreeSet;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, Wire};
use embermesh_link::{Heard, Lane, Link};
use embermesh_routing::company::{self, Banner, Candidate, Company, Rank, Situation};
use embermesh_wire::Record;

use super::view::View;
use super::ways::Ways;
use crate::common::Common;
use crate::flow::flows_to;

/// A review looks at everybody in earshot, so each is followed by a rest that grows with their number.
const REST_FOR_EACH: Duration = Duration::from_millis(4);
/// A neighbour that is called is met within a few rounds, even by a post that a whole crowd is calling.
const MET_WITHIN_ROUNDS: u32 = 3;
const MET_WITHIN: Duration = Duration::from_secs(18);
/// Long enough for a few readings, since meeting again costs more than a minute of an idle meeting.
const IDLE_FOR: Duration = Duration::from_secs(100);
/// An idle meeting costs less than the adverts that its end sets off, so only a node with more than this ends any.
const MOST_KEPT_IDLE: usize = 24;
const IDLE_CHECK_EVERY: Duration = Duration::from_secs(25);

#[derive(Default)]
pub struct Ties {
    company: Company,
    /// The highest-ranking of this node and those that it has met.
    leader: Option<Rank>,
    review_at: Option<Instant>,
    rests_until: Instant,
    idle_check_at: Instant,
}

impl Ties {
    pub fn deadline(&self) -> Option<Instant> {
        self.review_at
    }

    /// `has_changed` says that something has happened which might give a use for a meeting. Returns whether it called the link.
    pub fn follow(&mut self, has_changed: bool, link: &mut Link, common: &mut Common, ways: &mut Ways) -> bool {
        let now = common.now();
        let has_changed = link.take_news() || has_changed;
        let is_due = self.idle_check_at <= now;
        if is_due || has_changed && (link.hears_a_crowd() || !ways.called.is_empty()) {
            now.max(self.rests_until).bring_forward(&mut self.review_at);
        }
        if self.review_at.take_if(|at| *at <= now).is_none() {
            return false;
        }
        self.review(link, common, ways);
        if is_due {
            self.idle_check_at = now + IDLE_CHECK_EVERY;
            close_idle(link, common);
        }
        true
    }

    /// What this node's beacons say to a crowd.
    pub fn banner(&self, common: &mut Common) -> Vec<u8> {
        let (now, leader) = (common.now(), self.leader.unwrap_or(own_rank(common)));
        let waits = || {
            if common.role == Role::Sensor { Vec::new() } else { common.scheme.profile(Role::Sensor, now).prospects }
        };
        Banner::new(&common.router, leader, waits).to_bytes()
    }

    fn review(&mut self, link: &mut Link, common: &mut Common, ways: &mut Ways) {
        let now = common.now();
        let contenders = link.contenders();
        common.neighbours.values_mut().for_each(|neighbour| neighbour.contenders = contenders);
        let mut candidates: Vec<_> = link.earshot().filter_map(|heard| candidate(link, common, heard)).collect();
        self.company.drop_stale_offers(now, &common.router, &mut candidates);
        let holds_for = |destination| {
            let is_waiting = |to| common.flows.range(flows_to(to)).any(|(_, flow)| !flow.active().is_empty());
            let would_do = common.role != Role::Post
                && common.router.nearest_post().map_or(common.keyring.is_post(destination), |post| post == destination);
            destination != common.me && (is_waiting(destination) || (would_do && is_waiting(NodeId::ANY_POST)))
        };
        let me = own_rank(common);
        let leader = company::leader(me, &candidates);
        if link.hears_a_crowd() {
            self.company.review(&Situation {
                now,
                me,
                router: &common.router,
                scheme: &*common.scheme,
                leader,
                candidates: &candidates,
                holds_for: &holds_for,
                lacks_mirror: View::new(common, ways).lacks_mirror(),
            });
        } else {
            self.company = Company::default();
        }
        let carriers: BTreeSet<_> = candidates.iter().filter(|one| one.role.is_carrier()).map(|one| one.node).collect();
        // A modem leaves even a few unmet.
        let is_in_a_crowd =
            link.hears_a_crowd() && (common.modem_frame.is_none() || candidates.len() > company::FOLLOWING);
        common.scheme.note_crowd(is_in_a_crowd);
        common.talk.is_in_a_crowd = is_in_a_crowd;
        common.scheme.count_carriers(carriers.len());
        for one in candidates.iter().filter(|one| [common.role, one.role] == [Role::Sensor; 2]) {
            // A sensor that can be reached already is on this island, however late it is heard or met.
            if link.hears_a_crowd() && !one.is_met && common.router.route(one.node).is_some() {
                link.take_for_resident(one.node);
            }
        }
        self.leader = Some(leader);
        self.rests_until = now + REST_FOR_EACH * candidates.len() as u32;
        self.review_at = self.company.deadline();

        let wanted = self.company.wanted();
        ways.called.extract_if(.., |peer, _| !wanted.contains(peer)).for_each(|(peer, _)| link.want(peer, false));
        for &peer in &wanted {
            let round = || candidates.iter().find(|one| one.node == peer).map_or(Duration::ZERO, |one| one.round);
            ways.called.entry(peer).or_insert_with(|| now + MET_WITHIN.min(round() * MET_WITHIN_ROUNDS));
            link.want(peer, true);
        }
        let unasked = link.earshot().filter(|heard| heard.is_met_unasked).map(|heard| heard.peer);
        for peer in unasked.chain(wanted) {
            if let Some(neighbour) = common.neighbours.get_mut(&peer) {
                neighbour.used_at = now;
                say_whether_needed(common, peer, true);
            }
        }
    }
}

/// Whether a neighbour leads to something other than the nearest post: to a post that is out of reach, or to what a message waits for.
pub fn is_worth_a_meeting(common: &Common, peer: NodeId, banner: &[u8]) -> bool {
    let is_awaited = |to| common.flows.range(flows_to(to)).any(|(_, flow)| !flow.active().is_empty());
    let is_needed = |post| is_awaited(post) && common.router.nearest_post() != Some(post);
    is_awaited(peer) || offers_another_post(common, banner) || posts_on(banner, common.me).any(is_needed)
}

pub fn offers_another_post(common: &Common, banner: &[u8]) -> bool {
    posts_on(banner, common.me).any(|post| common.router.route(post).is_none())
}

fn posts_on(banner: &[u8], me: NodeId) -> impl Iterator<Item = NodeId> {
    let banner: Banner = embermesh_bundle::Reader::new(banner).get().unwrap_or_default();
    banner.posts.into_iter().map(|(post, _)| post).filter(move |post| *post != me)
}

fn own_rank(common: &Common) -> Rank {
    Rank { role: common.role, is_followed: common.neighbours.len() > company::FOLLOWING, node: common.me }
}

fn candidate(link: &Link, common: &Common, heard: Heard) -> Option<Candidate> {
    let is_met = common.neighbours.contains_key(&heard.peer);
    ((is_met || heard.is_fresh) && !common.meets_as_leaf(heard.peer)).then(|| Candidate {
        node: heard.peer,
        role: heard.role,
        // A later version may append fields.
        banner: embermesh_bundle::Reader::new(heard.banner).get().unwrap_or_default(),
        cost: company::link_cost(heard.cost),
        is_met,
        beaconed_at: link.last_beacon(heard.peer).unwrap_or_default(),
        round: heard.round,
    })
}

fn close_idle(link: &mut Link, common: &mut Common) {
    let now = common.now();
    // Hubs in a gathering would go on trading summaries.
    let has_too_many = common.neighbours.len() > MOST_KEPT_IDLE || common.scheme.is_gathered();
    let idle =
        common.neighbours.values().filter(|one| now - one.used_at > IDLE_FOR && (has_too_many || !one.needs_meeting));
    for peer in idle.map(|one| one.node).collect::<Vec<_>>() {
        let is_relied_on = common
            .flows
            .census()
            .exchanging_with(peer)
            .filter_map(|id| common.flows[&id].exchange(peer))
            .any(|one| one.watched || !(one.mirrors.is_empty() && one.succeeds.is_empty()));
        if is_relied_on || common.neighbours[&peer].needs_meeting {
            say_whether_needed(common, peer, is_relied_on);
        } else {
            link.close(peer);
        }
    }
}

fn say_whether_needed(common: &mut Common, peer: NodeId, is_needed: bool) {
    if common
        .neighbours
        .get_mut(&peer)
        .is_some_and(|one| std::mem::replace(&mut one.told_needed, is_needed) != is_needed)
    {
        common.tell(peer, Lane::Normal, Record::Needed(is_needed));
    }
}
