//! A leaf hears no gossip. Its parent's hello lists the posts in reach, and is said again when those change.

use embermesh_bundle::{Class, Instant, Role};
use embermesh_link::Lane;
use embermesh_routing::Profile;
use embermesh_wire::Card;

use crate::common::Common;
use crate::io::LinkCall;

/// Its prospects are the tenths of a second of airtime that 1,000 bytes take to each post.
pub(super) fn card_for_leaf(common: &Common) -> Card {
    let cost = |post| {
        Some((
            post,
            u16::try_from(common.router.route_for(Class::Bulk, post)?.airtime(1000).as_millis() / 100)
                .unwrap_or(u16::MAX),
        ))
    };
    let itself = (common.role == Role::Post).then_some((common.me, 0));
    let mut prospects = Vec::from_iter(common.router.reachable_posts().filter_map(cost).chain(itself));
    prospects.sort_unstable();
    Card { profile: Profile { prospects, ..Profile::default() }, ..Card::default() }
}

/// Call it when a post has come into reach or gone out of it.
pub(super) fn greet_leaves(common: &mut Common) {
    for leaf in common.neighbours.values_mut().filter(|one| one.is_leaf()) {
        leaf.hello_due = true;
        common.link_calls.push(LinkCall::WakeBy(leaf.node, Lane::Urgent, Instant::ZERO));
    }
}
