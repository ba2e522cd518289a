//! Sending to the posts without naming one: which is best, and how fast alerts may go to each.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::{Address, Posts, Refusal};
use embermesh_bundle::{Class, FlowId, Instant, NodeId, Role};

use crate::flow::every_epoch_of;
use crate::io::Io;

/// A choice is final, so a node that has just started gives its neighbours this long to tell it of a post.
const FINDING: Duration = Duration::from_secs(10);
const ALERTS_APART: Duration = Duration::from_secs(1);
const ALERT_BURST: u32 = 30;

/// Limits the rate of alerts. Each post has an allowance of its own, so an alert for all posts counts as one however
/// many there are. All other destinations share the allowance of `None`.
#[derive(Debug, Default)]
pub struct AlertLimit {
    /// When the alerts sent so far would have been, at the highest steady rate.
    paid_until: BTreeMap<Option<NodeId>, Instant>,
}

impl AlertLimit {
    pub fn check(&self, to: NodeId, class: Class, io: &Io) -> Result<(), Refusal> {
        let paid_until = || self.paid_until.get(&io.keyring.is_post(to).then_some(to));
        let is_allowed =
            class != Class::Alert || paid_until().is_none_or(|&until| until - io.now() < ALERT_BURST * ALERTS_APART);
        if is_allowed { Ok(()) } else { Err(Refusal::RateLimited) }
    }

    pub fn charge(&mut self, post: Option<NodeId>, now: Instant) {
        let until = self.paid_until.entry(post).or_insert(now);
        *until = now.max(*until) + ALERTS_APART;
    }
}

/// The best is that for a reading.
pub fn posts(io: &Io) -> Result<Posts, Refusal> {
    posts_for(Class::Reading, io)
}

fn posts_for(class: Class, io: &Io) -> Result<Posts, Refusal> {
    let (all, now) = (io.keyring.other_posts(), io.now());
    let reached = || all.iter().filter_map(|&post| Some((io.mesh.router().route_for(class, post)?.cost, post))).min();
    let heard_of = || all.iter().filter_map(|&post| Some((io.mesh.scheme.expected_wait(post, now)?, post))).min();
    // With no news, what waits on the disk is the only trace of an earlier choice.
    let has_waiting = |&&destination: &&NodeId| {
        let readings = FlowId { destination, source: io.me, class: Class::Reading, epoch: io.epoch };
        io.flows.range(every_epoch_of(readings)).any(|(_, flow)| flow.all().next().is_some())
    };
    let first = all.first().ok_or(Refusal::NoPost)?;
    let may_guess = all.len() == 1 || io.clock.uptime() >= FINDING;
    let best = (reached().map(|(_, post)| post))
        .or_else(|| heard_of().map(|(_, post)| post))
        .or_else(|| may_guess.then(|| *all.iter().find(has_waiting).unwrap_or(first)));
    Ok(Posts { all, best })
}

/// The destination of a new message that is addressed `to`.
pub(super) fn resolve(to: Address, class: Class, io: &Io) -> Result<NodeId, Refusal> {
    match (to, class) {
        (Address::Node(NodeId::ANY_POST), _) => resolve(Address::AnyPost, class, io),
        (Address::BestPost | Address::AnyPost, Class::Task) => Err(Refusal::NoDevice),
        (Address::BestPost, _) => posts_for(class, io)?.best.ok_or(Refusal::FindingPost),
        (Address::AnyPost, _) if io.role == Role::Post => Err(Refusal::ToSelf),
        (Address::AnyPost, _) if !io.keyring.knows(NodeId::ANY_POST) => Err(Refusal::NoJointKey),
        (Address::AnyPost, _) if io.keyring.other_posts().is_empty() => Err(Refusal::NoPost),
        (Address::AnyPost, _) => Ok(NodeId::ANY_POST),
        (Address::Node(node), _) => Ok(node),
    }
}

/// Whether an earlier try of a message that is addressed `to` can have been given this `destination`.
pub(super) fn may_mean(to: Address, destination: NodeId, io: &Io) -> bool {
    to == destination.into() || (to == Address::BestPost && io.keyring.is_post(destination))
}
