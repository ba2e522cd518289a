//! Whom a node calls in a crowd.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_routing::company::{Banner, Candidate, Company, Rank, Situation};
use embermesh_routing::{Policy, Router};

/// The only neighbour that hears this node. It offers the dearest way to the post.
const HEARING: NodeId = NodeId(3);

/// How long it is until that one is called, if it is within an hour.
fn seconds_until_called(deaf: u32, round: Duration) -> Option<u64> {
    let me = Rank { role: Role::Sensor, is_followed: false, node: NodeId(2) };
    let (router, scheme) = (Router::new(me.node, me.role, 0), Policy::Ember.scheme(me.node, me.role, Instant::ZERO));
    let offer = |node, distance| Candidate {
        node,
        role: Role::Sensor,
        banner: Banner { posts: vec![(NodeId(1), distance)], ..Banner::default() },
        cost: 88,
        is_met: false,
        beaconed_at: Instant::ZERO,
        round,
    };
    let candidates: Vec<_> = (10..10 + deaf).map(|node| offer(NodeId(node), 88)).chain([offer(HEARING, 264)]).collect();
    let mut company = Company::default();
    (0..3600).find(|&seconds| {
        company.review(&Situation {
            now: Instant::ZERO + Duration::from_secs(seconds),
            me,
            router: &router,
            scheme: &*scheme,
            leader: me,
            candidates: &candidates,
            holds_for: &|node| node == NodeId(1),
            lacks_mirror: false,
        });
        company.wanted().contains(&HEARING)
    })
}

#[test]
fn sixteen_deaf_neighbours_hide_one_that_hears_for_less_than_a_minute() {
    assert!(seconds_until_called(16, Duration::from_millis(150)).is_some_and(|seconds| seconds < 60));
}

#[test]
fn on_a_slow_radio_every_neighbour_is_tried_in_the_end() {
    assert!(seconds_until_called(40, Duration::from_secs(3)).is_some());
}
