//! Which way the devices lie to which there is no route.
//!
//! A device sends no news, but its own messages show where it is. They lead back to it, and one that has burnt leaves
//! no track to follow. One that is cut off and sends nothing lays a bare track, along the ways that a reading would take.
//! Tracks begin at posts, so a holder that is on none sends a copy toward a post.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, NodeId, Role};
use embermesh_link::Lane;
use embermesh_routing::LATE;
use embermesh_wire::Record;

use super::Ways;
use crate::common::Common;
use crate::neighbour::Neighbour;
use crate::relay::view::View;
use crate::survey::Change;

/// The next message that comes makes the track anew.
const FOLLOWED_FOR: Duration = Duration::from_secs(600);
const MOST_TRACKS: usize = 1024;

#[derive(Default)]
pub(super) struct Tracks {
    /// For each device, the neighbour that brought word of it last, and until when that counts.
    ways: BTreeMap<NodeId, (NodeId, Instant)>,
    bare: BTreeMap<NodeId, Bare>,
    /// When this node last had a post in reach, or looked whether to lay a track.
    quiet_since: Option<Instant>,
    /// The two nearest posts in reach, each with the next hop toward it. One may be a message's own source.
    nearest_posts: Vec<(NodeId, NodeId)>,
}

/// A bare track that is to go further.
struct Bare {
    hops: u8,
    giver: NodeId,
    told: Vec<NodeId>,
}

impl Tracks {
    pub fn leads_to(&self, device: NodeId) -> Option<NodeId> {
        self.ways.get(&device).map(|&(neighbour, _)| neighbour)
    }
}

impl Ways {
    /// A node that already has a track passes on no other, so none can circle or multiply.
    pub fn hear_track(&mut self, common: &mut Common, giver: NodeId, device: NodeId, hops: u8) {
        if device != common.me
            && self.tracks.leads_to(device).is_none()
            && self.note_track(common, device, giver)
            && common.role != Role::Post
            && self.tracks.bare.len() < MOST_TRACKS
            && let Some(hops) = hops.checked_add(1)
        {
            self.tracks.bare.insert(device, Bare { hops, giver, told: Vec::new() });
            self.extend_tracks(common);
        }
    }

    /// Forgets old tracks, and lays this node's own if it has been cut off and silent for long.
    pub fn review_tracks(&mut self, common: &mut Common) {
        let (now, me, tracks) = (common.now(), common.me, &mut self.tracks);
        tracks.ways.retain(|_, &mut (_, until)| until > now);
        // One that has gone nowhere yet waits for its link, however seldom that comes.
        tracks.bare.retain(|device, bare| bare.told.is_empty() || tracks.ways.contains_key(device));
        let quiet_since = tracks.quiet_since.get_or_insert(now);
        if common.role == Role::Post || !self.reachable_since.is_empty() {
            *quiet_since = now;
            tracks.bare.remove(&me);
        } else if now >= *quiet_since + LATE {
            *quiet_since = now;
            let own = common.flows.iter().filter(|(id, _)| id.source == me);
            let mut latest = own.filter_map(|(_, flow)| flow.get(flow.held().last()?));
            if latest.all(|held| common.clock.least_age(held.stamp) >= LATE) {
                tracks.bare.insert(me, Bare { hops: 0, giver: me, told: Vec::new() });
            }
        }
        self.extend_tracks(common);
    }

    fn review_nearest_posts(&mut self, common: &mut Common) {
        let posts = self.reachable_since.keys();
        let mut routes: Vec<_> = posts.filter_map(|&post| Some((common.router.route(post)?, post))).collect();
        routes.sort_unstable_by_key(|&(hop, post)| (hop.cost, post));
        let nearest: Vec<_> = routes.into_iter().take(2).map(|(hop, post)| (post, hop.via)).collect();
        if nearest != self.tracks.nearest_posts {
            self.tracks.nearest_posts = nearest;
            if !common.leaves_to_survey(Change::NearestPosts) {
                common.dirty.extend(common.flows.keys().filter(|id| !common.keyring.is_post(id.destination)));
            }
        }
    }

    /// Passes the bare tracks to each neighbour that is a step toward a post. Call it when such steps may have changed.
    pub fn extend_tracks(&mut self, common: &mut Common) {
        self.review_nearest_posts(common);
        if self.tracks.bare.is_empty() {
            return;
        }
        let steps: Vec<_> = common
            .neighbours
            .values()
            .filter(|one| View::new(common, self).is_toward_a_post(one))
            .map(|one| one.node)
            .collect();
        let mut all = std::mem::take(&mut self.tracks.bare);
        for (&device, Bare { hops, giver, told }) in &mut all {
            for &peer in &steps {
                if peer != *giver && !told.contains(&peer) {
                    told.push(peer);
                    common.tell(peer, Lane::Normal, Record::Track { device, hops: *hops });
                }
            }
        }
        self.tracks.bare = all;
    }

    /// Returns whether there was room for it.
    pub fn note_track(&mut self, common: &mut Common, device: NodeId, giver: NodeId) -> bool {
        let ways = &mut self.tracks.ways;
        let is_noted = !common.keyring.is_post(device) && (ways.len() < MOST_TRACKS || ways.contains_key(&device));
        if is_noted {
            ways.insert(device, (giver, common.clock.now() + FOLLOWED_FOR));
            common.replan_flows_to(device);
        }
        is_noted
    }
}

impl View<'_> {
    /// Whether `taker` is a step toward where a flow for a device may find a track, if none is here.
    ///
    /// Of the posts in reach only one is tried. If every holder tried each, copies would cover the land between them.
    pub fn seeks_track_through(&self, id: FlowId, taker: &Neighbour) -> bool {
        if self.keyring.is_post(id.destination) || self.ways.tracks.leads_to(id.destination).is_some() {
            return false;
        }
        let nearest = self.ways.tracks.nearest_posts.iter().find(|&&(post, _)| post != id.source);
        let is_on_the_way = match self.role {
            Role::Post => id.source == self.me,
            _ => !self.role.is_carrier() || !self.scheme.is_roaming(self.now()),
        };
        let mut news = taker.encounter().into_iter().flat_map(|one| &one.profile.news);
        (taker.role == Role::Post && taker.node != id.source)
            || (is_on_the_way && nearest.is_some_and(|&(_, via)| via == taker.node))
            || news.any(|&(post, _)| post != id.source && self.retracing(post, taker).is_some())
    }

    fn is_toward_a_post(&self, neighbour: &Neighbour) -> bool {
        let peer = neighbour.node;
        let mut routes = self.ways.reachable_since.keys().filter_map(|&post| self.router.route(post));
        let mut news = neighbour.encounter().into_iter().flat_map(|one| &one.profile.news);
        routes.any(|hop| hop.via == peer)
            || self.ways.uplink == Some(peer)
            || news.any(|&(post, _)| self.informant(post).is_some_and(|(informant, _)| informant == peer))
            || !self.posts_known_only_to(peer).is_empty()
    }
}
