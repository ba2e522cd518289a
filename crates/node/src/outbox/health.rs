//! A few bytes on a node's state, which ride to its post in the sealed head of a reading.
//!
//! Readings earn the bytes. A node that sends none gives a rare [checkup](super::checkups) instead. That costs six times as
//! much, so a reading that can stand in for a checkup need not have earned it.

use std::time::Duration;

use embermesh_api::{Gauges, Health, Refusal, are_sound};
use embermesh_bundle::{Class, Instant, NodeId, Role, Wire, pieces_in};
use embermesh_routing::Hop;
use embermesh_wire::HEALTH_KIND;
use embermesh_wire::piece::Extension;

use crate::io::Io;

const EVERY: Duration = Duration::from_secs(300);
/// Each byte of health on air takes more than this many bytes of readings to earn.
const PRICE: u64 = 100;
/// A run of pieces must write a head afresh for this one, and for the next.
const HEAD_BYTES: u64 = 20;
/// Less than a post's patience with a silent node, and under 1% of what a sensor sends at 300 bytes in each 30 s.
const CHECKUP_EVERY: Duration = Duration::from_secs(1200);
/// A node further than this from a post leaves out turns, so that an idle mesh is as quiet however wide it is.
const HOPS_A_TURN: u32 = 6;
/// By then a sensor has usually sent a reading.
const FIRST_CHECKUP: Duration = Duration::from_secs(60);
/// Carriers are few, and a commander wants to see one soon after it is switched on.
const CARRIERS_SPREAD: Duration = Duration::from_secs(120);
const NEW_GAUGE_SPREAD: Duration = Duration::from_secs(240);

/// Decides which readings carry this node's health. Beyond those that stand in for checkups, it takes under 1% of their bytes.
#[derive(Debug, Default)]
pub struct Pulse {
    gauges: Gauges,
    /// The bytes of readings since the last that carried health.
    earned_bytes: u64,
    /// What the last attempt would have needed. It spares the node a survey for each reading.
    needed_bytes: u64,
    quiet_until: Instant,
    /// How many times a checkup has fallen due, and whether readings have stood in for the next.
    checkups: u32,
    has_read: bool,
    /// The uptime at which the application named a gauge that has not been sent yet, and at which one was last sent out of turn.
    new_gauge_at: Option<Duration>,
    last_extra_at: Option<Duration>,
}

impl Pulse {
    /// Counts a message to a post. Returns whether to [`poll`](Self::poll) for it.
    fn handle_message(&mut self, class: Class, len: u64, now: Instant) -> bool {
        // Readings need time to earn the first figures.
        self.has_read |= class == Class::Reading && self.checkups == 0;
        self.earned_bytes += if class == Class::Reading { len } else { 0 };
        class == Class::Reading && now >= self.quiet_until && self.is_earned()
    }

    fn is_earned(&self) -> bool {
        self.earned_bytes > self.needed_bytes || !self.has_read
    }

    /// Whether to make a checkup now. Each node has its own phase, so a fleet that starts together sends no burst.
    pub(super) fn poll_checkup(&mut self, me: NodeId, role: Role, uptime: Duration, hops: u32) -> bool {
        let spread = if role.is_carrier() { CARRIERS_SPREAD } else { CHECKUP_EVERY };
        let phase = |spread: Duration| spread * u32::from(blake3::hash(&me.to_bytes()).as_bytes()[0]) / 256;
        let is_rested = self.last_extra_at.is_none_or(|at| uptime >= at + EVERY);
        if self.new_gauge_at.take_if(|at| is_rested && uptime >= *at + phase(NEW_GAUGE_SPREAD)).is_some() {
            self.last_extra_at = Some(uptime);
            return true;
        }
        let Some(since) = uptime.checked_sub(FIRST_CHECKUP + phase(spread)) else { return false };
        let due = 1 + (since.as_secs() / CHECKUP_EVERY.as_secs()) as u32;
        let has_turn = (due - 1).is_multiple_of(hops.div_ceil(HOPS_A_TURN).max(1));
        std::mem::replace(&mut self.checkups, due) < due && !std::mem::take(&mut self.has_read) && has_turn
    }

    /// What to add to the head of a reading of `len` bytes, if that has been earned.
    fn poll(&mut self, health: &Health, len: u64, now: Instant) -> Option<Extension> {
        let extension = Extension { kind: HEALTH_KIND, value: health.to_bytes() };
        // Every piece of a message has its head.
        let bytes = HEAD_BYTES + pieces_in(len) * (1 + extension.to_bytes().len() as u64);
        self.needed_bytes = PRICE * bytes;
        self.is_earned().then(|| {
            (self.earned_bytes, self.needed_bytes, self.quiet_until) = (0, 0, now + EVERY);
            (self.has_read, self.new_gauge_at) = (true, None);
            extension
        })
    }

    /// The health that a message to a post is to carry, if any.
    pub(super) fn health_for(&mut self, post: NodeId, class: Class, len: u64, io: &Io) -> Option<Extension> {
        let now = io.now();
        let health = self.handle_message(class, len, now).then(|| self.health(io.mesh.router().route(post), io))?;
        self.poll(&health, len, now)
    }

    pub fn set_gauges(&mut self, gauges: Gauges, io: &Io) -> Result<(), Refusal> {
        let gauges = Some(gauges).filter(are_sound).ok_or(Refusal::BadGauges)?;
        if gauges.keys().any(|name| !self.gauges.contains_key(name)) {
            self.new_gauge_at.get_or_insert(io.clock.uptime());
        }
        self.gauges = gauges;
        Ok(())
    }

    /// `route` leads to the post that is to have it.
    pub(super) fn health(&self, route: Option<Hop>, io: &Io) -> Health {
        let (mut backlog, mut oldest_ms, store) = (0, 0, io.vault.store());
        for (_, flow) in io.flows.iter().filter(|(id, _)| id.class != Class::Control) {
            let owed = flow.owed();
            backlog += flow.among(&owed).filter(|held| held.is_first).count() as u64;
            oldest_ms = oldest_ms.max(flow.among(&owed).next().map_or(0, |held| io.clock.age(held.stamp).least));
        }
        Health {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            store_percent: 100u64.saturating_sub(100 * store.free_bytes() / store.capacity_bytes().max(1)) as u8,
            backlog,
            oldest_s: (oldest_ms / 1000) as u32,
            neighbours: io.mesh.neighbours().count() as u32,
            gauges: self.gauges.clone(),
            via: route.map(|hop| hop.via).or_else(|| io.mesh.router().uplink()),
            awake_percent: io.counters.awake_percent(io.clock.uptime().as_secs_f64()),
        }
    }
}
