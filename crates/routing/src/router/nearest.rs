//! The route to [`NodeId::ANY_POST`]. It has no gradient of its own, and so costs no air: each node follows that of its nearest post.
//!
//! Each hop is then nearer to some post than the last, so the route cannot loop while adverts are true.
//!
//! A post that cannot deliver is *stalled*, and is passed over for any other whose way takes the class. Word of that follows
//! its gradient.

use embermesh_bundle::{Class, NodeId, Role};

use super::Router;
use crate::cost;
use crate::gossip::MAX_ENTRIES;
use crate::table::Kind;

/// The classes that a link can bar apart. Alerts stand for all that is urgent.
pub(super) const CLASSES: [Class; 3] = [Class::Alert, Class::Reading, Class::Bulk];

impl Router {
    /// The post that an alert for any post would go to now. A post has one only while it is stalled.
    pub fn nearest_post(&self) -> Option<NodeId> {
        self.nearest_post_for(Class::Alert)
    }

    pub fn nearest_post_for(&self, class: Class) -> Option<NodeId> {
        self.nearest_posts[CLASSES.iter().position(|&one| one == class).unwrap_or(0)]
    }

    /// Whether `class` can reach a post from here, but only stalled ones.
    pub fn reaches_only_stalled(&self, class: Class) -> bool {
        self.nearest_post_for(class).map_or(self.is_stalled(), |post| self.stalled.contains(&post))
    }

    /// The node whose route serves for `destination`.
    pub(super) fn bound_for(&self, class: Class, destination: NodeId) -> NodeId {
        (destination == NodeId::ANY_POST).then(|| self.nearest_post_for(class)).flatten().unwrap_or(destination)
    }

    /// Says whether this post is stalled.
    pub fn set_stalled(&mut self, is_stalled: bool) {
        if is_stalled != self.is_stalled() {
            self.stalled = is_stalled.then_some(self.me).into_iter().collect();
            self.talkative.extend(self.neighbours.keys());
            self.changed.insert(NodeId::ANY_POST);
            self.choose_nearest_post();
        }
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled.contains(&self.me)
    }

    /// Whether there are other posts in reach, and all of them are stalled.
    pub fn are_others_stalled(&self) -> bool {
        self.reachable_posts().map(|post| self.stalled.contains(&post)).min() == Some(true)
    }

    pub(super) fn hear_stalled(&mut self, from: NodeId, mut posts: Vec<NodeId>) {
        posts.truncate(MAX_ENTRIES);
        self.neighbours.entry(from).and_modify(|neighbour| neighbour.stalled = posts);
        self.choose_nearest_post();
    }

    /// Only the next hop toward a post is believed, so that the word cannot go round a loop after the post has withdrawn it.
    fn review_stalled(&mut self) {
        let says_so = |via, post| self.neighbours.get(&via).is_some_and(|one| one.stalled.contains(&post));
        let others = self.gradients.reachable(Kind::Post).filter(|&(post, way)| says_so(way.via, post));
        let all = self.is_stalled().then_some(self.me).into_iter().chain(others.map(|(post, _)| post));
        let stalled: Vec<NodeId> = all.take(MAX_ENTRIES).collect();
        if stalled != self.stalled {
            self.stalled = stalled;
            self.changed.insert(NodeId::ANY_POST);
            self.talkative.extend(self.neighbours.keys());
        }
    }

    /// The present choice has an advantage of half its first hop. One of a whole hop would allow loops.
    fn best_post_for(&self, class: Class) -> Option<NodeId> {
        let may_choose = |post| match self.role {
            Role::Post => self.is_stalled() && !self.stalled.contains(&post),
            _ => true,
        };
        let posts = self.gradients.reachable(Kind::Post).filter(|&(post, _)| may_choose(post));
        let costs = posts.filter(|(_, way)| cost::bar(way.distance().cost).admits(class)).map(|(post, way)| {
            let advantage = if Some(post) == self.nearest_post_for(class) { cost::price(way.link_cost) / 2 } else { 0 };
            (self.stalled.contains(&post), way.distance().cost - advantage, post)
        });
        costs.min().map(|(.., post)| post)
    }

    pub(super) fn choose_nearest_post(&mut self) {
        self.review_stalled();
        let nearest = CLASSES.map(|class| self.best_post_for(class));
        let is_another = std::mem::replace(&mut self.nearest_posts, nearest) != nearest;
        if is_another || nearest.iter().flatten().any(|post| self.changed.contains(post)) {
            self.changed.insert(NodeId::ANY_POST);
        }
    }

    /// `peer` has brought back something for any post that this node had passed on. Small changes of cost are not
    /// advertised, so it may take this node for nearer to a post than it is. It is told the true costs.
    pub fn correct_adverts(&mut self, peer: NodeId) {
        let Some(neighbour) = self.neighbours.get_mut(&peer) else { return };
        for (post, way) in self.gradients.reachable(Kind::Post) {
            if let Some(told) = neighbour.told.get_mut(&post).filter(|told| told.cost < way.distance().cost) {
                // Any cost is news after this one.
                told.cost = 0;
                neighbour.stale.insert(post);
                self.talkative.insert(peer);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::{Bar, Instant};

    use super::*;
    use crate::gossip::{Advert, Distance, Gossip, Serial};

    fn hear_of(router: &mut Router, post: u32, via: u32, distance: Distance) {
        let advert = Advert { destination: NodeId(post), role: Role::Post, distance };
        router.hear(NodeId(via), Gossip::Adverts(vec![advert]), Instant::ZERO);
        router.settle(Instant::ZERO);
    }

    fn gossip(pair: &mut [Router; 2]) {
        for from in [0, 1, 0, 1] {
            let (teller, listener) = (pair[from].me, pair[1 - from].me);
            while let Some(gossip) = pair[from].next_advice(listener) {
                pair[1 - from].hear(teller, gossip, Instant::ZERO);
                pair[1 - from].settle(Instant::ZERO);
            }
        }
    }

    #[test]
    fn a_class_keeps_to_a_stalled_post_if_the_way_to_the_other_bars_it() {
        let mut sensor = Router::new(NodeId(11), Role::Sensor, 0);
        for (post, bar) in [(1, Bar::Nothing), (2, Bar::Readings)] {
            sensor.meet_behind(cost::Terms { bar, ..Default::default() }, NodeId(post), Role::Post, 100);
            hear_of(&mut sensor, post, post, Distance { serial: Serial::default(), cost: 0 });
        }
        sensor.hear(NodeId(1), Gossip::Stalled(vec![NodeId(1)]), Instant::ZERO);
        let next_hop = |class| sensor.route_for(class, NodeId::ANY_POST).map(|hop| hop.via.0);
        assert_eq!([Class::Alert, Class::Reading, Class::Bulk].map(next_hop), [Some(2), Some(1), Some(1)]);
    }

    #[test]
    fn two_nodes_that_each_take_the_others_post_for_nearer_are_put_right() {
        let mut pair = [11, 12].map(|node| Router::new(NodeId(node), Role::Sensor, 0));
        let price_posts = |pair: &mut [Router; 2], serial, cost| {
            for (router, post) in pair.iter_mut().zip([1, 2]) {
                router.meet(NodeId(13 - post), Role::Sensor, 100);
                router.meet(NodeId(20 + post), Role::Sensor, 100);
                hear_of(router, post, 20 + post, Distance { serial, cost });
            }
            gossip(pair);
        };
        let next_hops = |pair: &[Router; 2]| pair.each_ref().map(|one| one.route(NodeId::ANY_POST).unwrap().via.0);
        price_posts(&mut pair, Serial::default(), 10_000);
        assert_eq!(next_hops(&pair), [21, 22]);
        price_posts(&mut pair, Serial::default().next(), 12_000);
        assert_eq!(next_hops(&pair), [12, 11]);
        pair[0].correct_adverts(NodeId(12));
        gossip(&mut pair);
        assert_eq!(next_hops(&pair), [12, 22]);
    }
}
