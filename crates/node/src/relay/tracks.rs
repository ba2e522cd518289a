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

use crate::core::{Core, flows_to};
use crate::neighbour::Neighbour;
use crate::wire::Record;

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

impl Core {
    /// Runs `receive`, which takes in pieces of a flow from `giver`, and notes the track of any that are its latest here.
    pub(super) fn tracking<R>(&mut self, giver: NodeId, id: FlowId, receive: impl FnOnce(&mut Self) -> R) -> R {
        let latest = |core: &Self| core.flows.get(&id).and_then(|flow| flow.held().last());
        let before = latest(self);
        let result = receive(self);
        if latest(self) > before
            && self.neighbours.get(&giver).is_some_and(|giver| giver.role == Role::Sensor)
            && self.router.route(id.source).is_none()
        {
            self.note_track(id.source, giver);
        }
        result
    }

    /// A node that already has a track passes on no other, so none can circle or multiply.
    pub(super) fn hear_track(&mut self, giver: NodeId, device: NodeId, hops: u8) {
        if device != self.me
            && self.relay.tracks.leads_to(device).is_none()
            && self.note_track(device, giver)
            && self.role != Role::Post
            && self.relay.tracks.bare.len() < MOST_TRACKS
            && let Some(hops) = hops.checked_add(1)
        {
            self.relay.tracks.bare.insert(device, Bare { hops, giver, told: Vec::new() });
            self.extend_tracks();
        }
    }

    /// Forgets old tracks, and lays this node's own if it has been cut off and silent for long.
    pub(super) fn review_tracks(&mut self) {
        let (now, me, tracks) = (self.now(), self.me, &mut self.relay.tracks);
        tracks.ways.retain(|_, &mut (_, until)| until > now);
        // One that has gone nowhere yet waits for its link, however seldom that comes.
        tracks.bare.retain(|device, bare| bare.told.is_empty() || tracks.ways.contains_key(device));
        let quiet_since = tracks.quiet_since.get_or_insert(now);
        if self.role == Role::Post || !self.relay.reachable_since.is_empty() {
            *quiet_since = now;
            tracks.bare.remove(&me);
        } else if now >= *quiet_since + LATE {
            *quiet_since = now;
            let own = self.flows.iter().filter(|(id, _)| id.source == me);
            let mut latest = own.filter_map(|(_, flow)| flow.get(flow.held().last()?));
            if latest.all(|held| self.clock.least_age(held.stamp) >= LATE) {
                tracks.bare.insert(me, Bare { hops: 0, giver: me, told: Vec::new() });
            }
        }
        self.extend_tracks();
    }

    /// Whether `taker` is a step toward where a flow for a device may find a track, if none is here.
    ///
    /// Of the posts in reach only one is tried. If every holder tried each, copies would cover the land between them.
    pub(super) fn seeks_track_through(&self, id: FlowId, taker: &Neighbour) -> bool {
        if self.keyring.is_post(id.destination) || self.relay.tracks.leads_to(id.destination).is_some() {
            return false;
        }
        let nearest = self.relay.tracks.nearest_posts.iter().find(|&&(post, _)| post != id.source);
        let is_on_the_way = match self.role {
            Role::Post => id.source == self.me,
            _ => !self.role.is_carrier() || !self.scheme.is_roaming(self.now()),
        };
        let mut news = taker.encounter().into_iter().flat_map(|one| &one.profile.news);
        (taker.role == Role::Post && taker.node != id.source)
            || (is_on_the_way && nearest.is_some_and(|&(_, via)| via == taker.node))
            || news.any(|&(post, _)| post != id.source && self.retracing(post, taker).is_some())
    }

    fn review_nearest_posts(&mut self) {
        let posts = self.relay.reachable_since.keys();
        let mut routes: Vec<_> = posts.filter_map(|&post| Some((self.router.route(post)?, post))).collect();
        routes.sort_unstable_by_key(|&(hop, post)| (hop.cost, post));
        let nearest: Vec<_> = routes.into_iter().take(2).map(|(hop, post)| (post, hop.via)).collect();
        if nearest != self.relay.tracks.nearest_posts {
            self.relay.tracks.nearest_posts = nearest;
            self.dirty.extend(self.flows.keys().filter(|id| !self.keyring.is_post(id.destination)));
        }
    }

    /// Passes the bare tracks to each neighbour that is a step toward a post. Call it when such steps may have changed.
    pub(super) fn extend_tracks(&mut self) {
        self.review_nearest_posts();
        if self.relay.tracks.bare.is_empty() {
            return;
        }
        let steps: Vec<_> =
            self.neighbours.values().filter(|one| self.is_toward_a_post(one)).map(|one| one.node).collect();
        let mut all = std::mem::take(&mut self.relay.tracks.bare);
        for (&device, Bare { hops, giver, told }) in &mut all {
            for &peer in &steps {
                if peer != *giver && !told.contains(&peer) {
                    told.push(peer);
                    self.tell(peer, Lane::Normal, Record::Track { device, hops: *hops });
                }
            }
        }
        self.relay.tracks.bare = all;
    }

    fn is_toward_a_post(&self, neighbour: &Neighbour) -> bool {
        let peer = neighbour.node;
        let mut routes = self.relay.reachable_since.keys().filter_map(|&post| self.router.route(post));
        let mut news = neighbour.encounter().into_iter().flat_map(|one| &one.profile.news);
        routes.any(|hop| hop.via == peer)
            || self.relay.uplink == Some(peer)
            || news.any(|&(post, _)| self.informant(post).is_some_and(|(informant, _)| informant == peer))
            || !self.posts_known_only_to(peer).is_empty()
    }

    /// Returns whether there was room for it.
    fn note_track(&mut self, device: NodeId, giver: NodeId) -> bool {
        let ways = &mut self.relay.tracks.ways;
        let is_noted = !self.keyring.is_post(device) && (ways.len() < MOST_TRACKS || ways.contains_key(&device));
        if is_noted {
            ways.insert(device, (giver, self.clock.now() + FOLLOWED_FOR));
            self.dirty.extend(self.flows.range(flows_to(device)).map(|(&id, _)| id));
        }
        is_noted
    }
}
