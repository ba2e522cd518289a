//! A few bytes on a node's state, which ride to its post in the sealed head of a reading.
//!
//! Readings earn the bytes. A node that sends too few gives a rare [checkup](super::checkups) instead.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, Instant, Malformed, NodeId, Reader, Role, Wire};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::Source;
use crate::api::Refusal;
use crate::piece::{Extension, Head, pieces_in};

/// It is even, so a destination that does not know it takes the reading all the same.
const KIND: u16 = 4;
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
const MOST_GAUGES: usize = 4;
const MOST_NAME_BYTES: usize = 16;

/// What an application adds to its node's health, such as `{"battery": 71}`.
pub type Gauges = BTreeMap<String, f32>;

/// The state of a node at one moment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// The release that it runs.
    pub version: String,
    /// How much of its store is in use.
    pub store_percent: u8,
    /// The messages that it must keep, its own and others'.
    pub backlog: u64,
    /// The age of the oldest of them.
    pub oldest_s: u32,
    pub neighbours: u32,
    /// What its application has added.
    #[schema(value_type = BTreeMap<String, f32>)]
    pub gauges: Gauges,
}

/// Its gauges are finite.
impl Eq for Health {}

impl Health {
    pub(crate) fn in_head(head: &Head) -> Option<Box<Self>> {
        Self::read(&head.extensions.iter().find(|one| one.kind == KIND)?.value).map(Box::new)
    }

    /// `None` for what no honest node writes. The words are shown to operators and become labels of metrics.
    pub(super) fn read(bytes: &[u8]) -> Option<Self> {
        let health: Self = Reader::new(bytes).get().ok()?;
        (is_name(&health.version, b".-+") && are_sound(&health.gauges)).then_some(health)
    }
}

impl Wire for Health {
    fn encode(&self, out: &mut Vec<u8>) {
        self.version.encode(out);
        ((self.store_percent, self.backlog), (self.oldest_s, self.neighbours)).encode(out);
        self.gauges.iter().map(|(name, value)| (name.clone(), value.to_le_bytes())).collect::<Vec<_>>().encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (version, ((store_percent, backlog), (oldest_s, neighbours))) = input.get()?;
        let gauges: Vec<(String, [u8; 4])> = input.get()?;
        let gauges = gauges.into_iter().map(|(name, bytes)| (name, f32::from_le_bytes(bytes))).collect();
        Ok(Self { version, store_percent, backlog, oldest_s, neighbours, gauges })
    }
}

fn is_name(text: &str, punctuation: &[u8]) -> bool {
    (1..=MOST_NAME_BYTES).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || punctuation.contains(&byte))
}

fn are_sound(gauges: &Gauges) -> bool {
    gauges.len() <= MOST_GAUGES && gauges.iter().all(|(name, value)| is_name(name, b"_") && value.is_finite())
}

/// Decides which readings carry this node's health. Over any start, it takes under 1% of their bytes.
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
        class == Class::Reading && now >= self.quiet_until && self.earned_bytes > self.needed_bytes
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
        let extension = Extension { kind: KIND, value: health.to_bytes() };
        // Every piece of a message has its head.
        let bytes = HEAD_BYTES + pieces_in(len) * (1 + extension.to_bytes().len() as u64);
        self.needed_bytes = PRICE * bytes;
        (self.earned_bytes > self.needed_bytes).then(|| {
            (self.earned_bytes, self.needed_bytes, self.quiet_until) = (0, 0, now + EVERY);
            (self.has_read, self.new_gauge_at) = (true, None);
            extension
        })
    }
}

impl Source<'_> {
    /// The health that a message to a post is to carry, if any.
    pub(super) fn health_for(&mut self, class: Class, len: u64) -> Option<Extension> {
        let now = self.io.now();
        let health = self.outbox.pulse.handle_message(class, len, now).then(|| self.health())?;
        self.outbox.pulse.poll(&health, len, now)
    }

    pub fn set_gauges(&mut self, gauges: Gauges) -> Result<(), Refusal> {
        let (gauges, pulse) = (Some(gauges).filter(are_sound).ok_or(Refusal::BadGauges)?, &mut self.outbox.pulse);
        if gauges.keys().any(|name| !pulse.gauges.contains_key(name)) {
            pulse.new_gauge_at.get_or_insert(self.io.clock.uptime());
        }
        pulse.gauges = gauges;
        Ok(())
    }

    pub(super) fn health(&self) -> Health {
        let (mut backlog, mut oldest_ms, store) = (0, 0, self.io.vault.store());
        for flow in self.io.flows.values() {
            let owed = flow.owed();
            backlog += flow.among(&owed).filter(|held| held.is_first).count() as u64;
            oldest_ms = oldest_ms.max(flow.among(&owed).next().map_or(0, |held| self.io.clock.age(held.stamp).least));
        }
        Health {
            version: env!("CARGO_PKG_VERSION").to_owned(),
            store_percent: 100u64.saturating_sub(100 * store.free_bytes() / store.capacity_bytes().max(1)) as u8,
            backlog,
            oldest_s: (oldest_ms / 1000) as u32,
            neighbours: self.io.mesh.neighbours().count() as u32,
            gauges: self.outbox.pulse.gauges.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::piece::SealKind;

    fn read(value: Vec<u8>) -> Option<Box<Health>> {
        let (lifetime_ms, floor, len, first, order, mark, retry, accepted_s) = Default::default();
        let extensions = vec![Extension { kind: KIND, value }];
        let seal = SealKind::Tag;
        Health::in_head(&Head { lifetime_ms, floor, len, first, order, mark, retry, accepted_s, seal, extensions })
    }

    #[test]
    fn health_may_gain_fields_but_not_words_that_would_break_a_label() {
        let with = |version: &str, name: &str, value: f32| {
            let (version, gauges) = (version.to_owned(), [(name.to_owned(), value)].into());
            Health { version, store_percent: 3, backlog: 4, oldest_s: 5, neighbours: 6, gauges }
        };
        let sound = with("0.4.0-rc.1", "battery", 71.5);
        assert_eq!(read([sound.to_bytes(), vec![9]].concat()), Some(Box::new(sound.clone())));
        assert_eq!(read(sound.to_bytes()[..12].to_vec()), None);
        for unsound in [with("0\"} 1", "a", 1.0), with("1", "a\n", 1.0), with("1", "", 1.0), with("1", "a", f32::NAN)] {
            assert_eq!(read(unsound.to_bytes()), None);
        }
    }
}
