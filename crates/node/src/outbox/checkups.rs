//! The health of a node that has no reading to put it in.
//!
//! Only the latest matters, so a checkup needs no custody, copies or notice. It is handed toward any post and kept in
//! memory meanwhile. If it is lost, the next takes its place.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::{Health, HealthReport};
use embermesh_bundle::{Class, FlowId, Instant, Malformed, MessageId, NodeId, Role, Wire};
use embermesh_link::Lane;
use embermesh_routing::{Encounter, Hop};
use embermesh_wire::{Checkup, Figures, Record};

use super::health::Pulse;
use super::posts::posts;
use crate::io::Io;

/// It ends any loop among routes that are changing.
const MOST_HOPS: u8 = 64;
const MOST_CARRIED: usize = 1024;
const MOST_HEALTH_BYTES: usize = 256;

/// The latest checkup of each node that waits here, with when it came. At a post they are verified.
#[derive(Debug, Default)]
pub struct Checkups(BTreeMap<NodeId, (Checkup, Instant)>);

impl Checkups {
    fn keep(&mut self, new: Checkup, now: Instant) {
        let is_older = |(old, came): &(Checkup, Instant)| old.age(now - *came) >= new.age(Duration::ZERO);
        if self.0.get(&new.node).is_none_or(is_older) {
            self.0.insert(new.node, (new, now));
        }
    }

    fn take(&mut self, now: Instant) -> impl Iterator<Item = Checkup> + use<> {
        std::mem::take(&mut self.0).into_values().map(move |(one, came)| Checkup { age_ms: one.age(now - came), ..one })
    }
}

impl Checkups {
    /// Makes this node's checkup if one is due. A carrier with no route tries one that it would give readings to.
    pub fn do_checkups(&mut self, pulse: &mut Pulse, io: &mut Io) {
        let (role, uptime, now) = (io.keyring.me().role, io.clock.uptime(), io.now());
        // Routes have no count of hops, so this takes each to cost what the first does.
        let hops = Self::nearest_post(io).and_then(|route| {
            let first = io.mesh.neighbours().find(|one| one.node == route.via)?;
            Some((route.airtime(1000).as_micros() / u128::from(first.cost.max(1))).min(MOST_HOPS.into()) as u32)
        });
        if role != Role::Post && pulse.poll_checkup(io.me, role, uptime, hops.unwrap_or(0)) {
            let health = pulse.health(Self::nearest_post(io), io).to_bytes();
            let figures = Figures { epoch: io.epoch, uptime_s: uptime.as_secs() as u32, health };
            let signature = io.keyring.sign_checkup(&figures.to_bytes());
            self.keep(Checkup { node: io.me, figures, signature, age_ms: 0, hops: 0 }, now);
        }
        self.forward_checkups(io);
        if role.is_carrier()
            && !self.0.is_empty()
            && let Some(post) = posts(io).ok().and_then(|posts| posts.best)
        {
            let is_better = |one: &Encounter| io.mesh.scheme.is_better_placed(post, *one, now);
            let carriers = io.mesh.neighbours().filter_map(|one| one.encounter()).filter(|one| one.role.is_carrier());
            let better = carriers.filter(is_better).map(|one| one.peer).next();
            if let Some(carrier) = better {
                self.hand_checkups_to(carrier, io);
            }
        }
    }

    /// Sends what waits toward the nearest post, or else toward this island's carrier.
    pub fn forward_checkups(&mut self, io: &mut Io) {
        if self.0.is_empty() || io.keyring.me().role == Role::Post {
            return;
        }
        if let Some(next) = Self::nearest_post(io).map(|hop| hop.via).or_else(|| io.mesh.router().uplink()) {
            self.hand_checkups_to(next, io);
        }
    }

    fn nearest_post(io: &Io) -> Option<Hop> {
        let posts = io.mesh.router().reachable_posts().filter(|&post| io.keyring.is_post(post));
        posts.filter_map(|post| io.mesh.router().route(post)).min_by_key(|hop| hop.cost)
    }

    fn hand_checkups_to(&mut self, peer: NodeId, io: &mut Io) {
        if io.mesh.neighbours().any(|one| one.node == peer) && !io.would_starve_a_message(peer) {
            for checkup in self.take(io.now()).filter(|one| one.hops < MOST_HOPS) {
                io.mesh.tell(
                    peer,
                    Lane::Normal,
                    Record::Checkup(Box::new(Checkup { hops: checkup.hops + 1, ..checkup })),
                );
            }
        }
    }

    pub fn hear_checkup(&mut self, checkup: Checkup, io: &mut Io) -> Result<(), Malformed> {
        let Checkup { node, figures, signature, .. } = &checkup;
        let is_post = io.keyring.me().role == Role::Post;
        // It cannot be checked before its node is announced, and the next one will tell as much.
        if is_post && !io.keyring.has_valid_keys(*node) {
            return Ok(());
        }
        if figures.health.len() > MOST_HEALTH_BYTES
            || is_post && !io.keyring.is_genuine_checkup(*node, &figures.to_bytes(), signature)
        {
            return Err(Malformed("a checkup is not its node's"));
        }
        if is_post || self.0.len() < MOST_CARRIED {
            self.keep(checkup, io.clock.now());
        }
        Ok(())
    }

    /// What has reached this post since the last call.
    pub fn take_health_reports(&mut self, io: &Io) -> Vec<HealthReport> {
        let (destination, now) = (io.me, io.now());
        let report = |Checkup { node, figures, age_ms, .. }| {
            let flow = FlowId { destination, source: node, class: Class::Control, epoch: figures.epoch };
            let (id, age) = (MessageId { flow, seq: figures.uptime_s.into() }, Duration::from_millis(age_ms.into()));
            Some(HealthReport { id, age, health: Health::read(&figures.health)? })
        };
        match io.keyring.me().role {
            Role::Post => self.take(now).filter_map(report).collect(),
            _ => Vec::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::mesh::Mesh;

    #[test]
    fn a_post_takes_a_checkup_only_as_its_node_signed_it() {
        let mut mesh = Mesh::new(&[Role::Post, Role::Truck, Role::Truck], &[]);
        mesh.run_for(240);
        let own = mesh.core(2).outbox().checkups.0[&NodeId(2)].0.clone();
        let later = Figures { uptime_s: 9999, ..own.figures.clone() };
        let mut post = mesh.core(1).source();
        assert!(post.hear_checkup(Checkup { node: NodeId(3), ..own.clone() }).is_err());
        assert!(post.hear_checkup(Checkup { figures: later, ..own.clone() }).is_err());
        assert!(post.take_health_reports().is_empty());
        assert!(post.hear_checkup(own).is_ok());
        assert_eq!(post.take_health_reports().len(), 1);
    }
}
