//! When a node beacons. Any call names its sender and its depth, and a beacon adds its banner.
//!
//! A node that lacks a route beacons often, and one that could give it a route answers. Otherwise beacons are rare.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use embermesh_hop::station::Station;
use embermesh_hop::timing::NEVER;
use embermesh_hop::wire::{CUT_OFF, Depth, Handle};
use rand::Rng;

use crate::cell::Cell;
use crate::duty::Duty;
use crate::ip::FEW;

/// These are in frames. The pause starts at the first after any news, and doubles up to one of the others.
const FIRST_PAUSE: u32 = 24;
const CUT_OFF_PAUSE: u32 = 64;
pub const SETTLED_PAUSE: u32 = 1000;
/// A carrier's is always this, since a contact begins with its next call. It takes about 1% of the air.
const CARRIERS_PAUSE: u32 = 16;
const LEAST_CARRIERS_PAUSE: Duration = Duration::from_millis(500);
const LEAST_FIRST_PAUSE: Duration = Duration::from_secs(1);
/// A sensor that has just started listens for about this long, and one with no route pauses for as long at least.
const LISTENING: Duration = Duration::from_secs(15);
/// Beacons take no more than one part in this many of a duty cycle.
const EARNINGS_PART: u32 = 16;
/// One that has an only copy and no neighbour pauses for this long, and so many frames at least.
const SEEKING_PAUSE: Duration = Duration::from_secs(4);
const SEEKING_FRAMES: u32 = 8;
const USUAL_BYTES: usize = 30;

pub struct Beacons {
    at: Instant,
    /// The pauses since the last news.
    doublings: u32,
    /// When it will answer a neighbour that it could give a better route, unless another does first.
    answer_at: Option<Instant>,
    /// When it would send the next for the sake of an only copy.
    pub seeking_at: Instant,
}

impl Beacons {
    pub fn new(station: &mut Station) -> Self {
        let listening = LISTENING.min(station.timing.frame() * 4 * FIRST_PAUSE);
        let wait = if station.role == Role::Sensor { listening } else { station.timing.frame() / 4 };
        Self {
            at: station.now + wait.mul_f32(station.dice.random_range(0.5..1.5)),
            doublings: 0,
            answer_at: None,
            seeking_at: NEVER,
        }
    }

    pub fn due(&self) -> Instant {
        self.answer_at.map_or(self.at, |at| at.min(self.at))
    }

    /// Has the next one come within a first pause, among a `crowd` that may all have the same news.
    pub fn hurry(&mut self, crowd: u32, station: &mut Station) {
        self.doublings = 0;
        self.at = self.at.min(station.now + spread(crowd, station));
    }

    /// The news that this node has a route is not worth a beacon. Those who need one will ask.
    pub fn settle(&mut self, depth: Depth, crowd: u32, duty: &Duty, station: &mut Station) {
        self.doublings = u32::BITS;
        self.at = station.now + self.pause(depth, crowd, duty, station).mul_f32(station.dice.random());
    }

    pub fn answer(&mut self, crowd: u32, station: &mut Station) {
        self.answer_at.get_or_insert_with(|| station.now + spread(crowd, station));
    }

    /// A neighbour that is as near to a post has beaconed.
    pub fn heard_rival(&mut self) {
        self.answer_at = None;
    }

    pub fn pause(&self, depth: Depth, crowd: u32, duty: &Duty, station: &Station) -> Duration {
        let (frame, first) = (station.timing.frame(), (station.timing.frame() * FIRST_PAUSE).max(LEAST_FIRST_PAUSE));
        let longest = match station.role {
            role if role.is_carrier() => LEAST_CARRIERS_PAUSE.max(frame * CARRIERS_PAUSE),
            _ if depth == CUT_OFF => cut_off_pause(station),
            _ => first.max(frame * SETTLED_PAUSE),
        };
        // A crowd of sensors takes no more of the air than a few would.
        let sharing =
            if station.role == Role::Sensor { crowd.div_ceil(if depth == CUT_OFF { FEW } else { 2 * FEW }) } else { 1 };
        let affordable = duty.time_to_earn(station.timing.airtime(USUAL_BYTES)) * EARNINGS_PART;
        let affordable = affordable.mul_f32(if depth == CUT_OFF { duty.spent_share(station.now) } else { 1.0 });
        (first.saturating_mul(1 << self.doublings.min(16)).min(longest) * sharing.max(1)).max(affordable)
    }

    /// One has gone, and has promised the next within a `pause`.
    pub fn handle_sent(&mut self, pause: Duration, station: &mut Station) {
        let part = station.dice.random_range(0.75..1.0);
        self.at = station.now + pause.mul_f32(part);
        let seeking = SEEKING_PAUSE.max(station.timing.frame() * SEEKING_FRAMES);
        self.seeking_at = station.now + seeking.mul_f32(part);
        (self.doublings, self.answer_at) = (self.doublings.saturating_add(1), None);
    }
}

impl Cell {
    /// A frame for another node has been heard. Its sender may be in the cell of a post to which nothing here leads, and on LoRa
    /// the next beacon of either is minutes away. In a crowd, somebody's is always near.
    pub(in crate::cell) fn greet(&mut self, sender: Handle) {
        let has_come = self.neighbours.speakers.insert(sender) && self.neighbours.all_heard_by < self.station.now;
        if has_come && self.crowd() <= FEW && self.identity.credentials.posts().nth(1).is_some() {
            self.beacons.hurry(self.crowd(), &mut self.station);
        }
    }
}

pub fn cut_off_pause(station: &Station) -> Duration {
    LISTENING.max(station.timing.frame() * CUT_OFF_PAUSE)
}

fn spread(crowd: u32, station: &mut Station) -> Duration {
    (station.timing.slot() * 4 * (crowd + 1)).mul_f32(station.dice.random())
}
