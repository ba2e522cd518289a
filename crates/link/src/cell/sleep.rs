//! What rounds do for the [rota](crate::rota).
//!
//! Nothing is begun with a sleeper outside its hours. What has begun is seen through: a node that has spoken listens for
//! the answer and for the turn that it has asked for, and its parent stays awake until it has given both.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};
use embermesh_hop::floor::Ticket;
use embermesh_hop::station::Station;
use embermesh_hop::timing::NEVER;
use embermesh_hop::vigil::Vigil;
use embermesh_hop::wire::Handle;
use rand::Rng;

use super::Cell;
use super::receive::COLLIDED_IN_A_RUSH;
use crate::Lane;
use crate::ip::FEW;
use crate::rota::{Errand, Hearing, Hours, reach};

/// All who have waited for a window are spread over so many frames of it.
const RUSH_FRAMES: f32 = 3.0;
/// Relays gather what comes for this part of their stay beyond the window. Fewer frames then contend, and a task has the
/// start of the waking to itself.
const GATHERING: f32 = 0.3;
/// The urgent lane waits for this part of a window, or a task would outrun the summons that keeps its way open.
const HEAD_START: f32 = 0.3;
/// A reveille that has waited for a round draws among so many slots.
const LEAST_WINDOW: u32 = 3;
/// A sleeper that has met nobody reckons with such a crowd, on a modem whose frames take longer than that.
const ASSUMED_CROWD: u32 = 2 * FEW;
const SLOW_FRAME: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Sleepers {
    own: Option<Hours>,
    others: BTreeMap<NodeId, Hours>,
    handles: BTreeSet<(Handle, NodeId)>,
    reveille: Option<Ticket>,
}

impl Sleepers {
    /// The one that an overheard frame is from, unless two have that handle.
    pub fn with_handle(&self, handle: Handle) -> Option<NodeId> {
        let mut nodes = self.handles.range((handle, NodeId(0))..=(handle, NodeId(u32::MAX)));
        nodes.next().filter(|_| nodes.next().is_none()).map(|(_, node)| *node)
    }

    /// By lane. While both ends are awake, that is early in their waking.
    fn listens_at(&self, peer: NodeId, vigil: &Vigil, lot: f32, station: &Station) -> [Instant; 2] {
        let theirs = self.others.get(&peer);
        let Some(hours) = theirs.or(self.own.as_ref()) else { return [Instant::ZERO; 2] };
        let (at, window) = (reach(theirs, station.now, station.now, vigil.asked_at()), hours.window);
        let stay = self.own.iter().fold(hours.least_stay(at), |stay, own| stay.min(own.least_stay(at)));
        let rush = station.timing.frame().mul_f32(RUSH_FRAMES * lot).min(window / 2);
        let delays =
            [window.mul_f32(HEAD_START) + rush / 2, stay.saturating_sub(window).max(window).mul_f32(GATHERING) + rush];
        delays.map(|delay| Instant::ZERO + (at + delay - Instant::ZERO).saturating_sub(hours.phase(at)))
    }
}

impl Cell {
    pub fn set_hours_of(&mut self, peer: NodeId, hours: Option<Hours>) {
        match hours {
            Some(hours) => {
                let is_new = self.sleepers.others.insert(peer, hours).is_none();
                self.sleepers.handles.extend(is_new.then(|| (self.station.handle_of(peer), peer)));
            }
            None if self.sleepers.others.remove(&peer).is_some() => {
                self.vigil_mut(peer).into_iter().for_each(|vigil| vigil.listens_at = [Instant::ZERO; 2]);
            }
            None => {}
        }
    }

    pub(super) fn set_hours_of_own(&mut self, hours: Option<Hours>) {
        (self.sleepers.own, self.station.may_sleep) = (hours, hours.is_some());
    }

    /// Call it before time moves on to `now`.
    pub(super) fn note_own_sleep(&mut self, now: Instant) {
        if self.sleepers.own.is_some_and(|hours| hours.sleeps_at(self.station.now) < now) {
            self.station.listens_since = now;
        }
    }

    fn keeps_hours(&self) -> bool {
        self.sleepers.own.is_some() || !self.sleepers.others.is_empty() || self.casting_turns.is_some()
    }

    pub(super) fn draw_lot(&mut self) {
        if self.keeps_hours() {
            self.lot = self.station.dice.random();
        }
    }

    /// Tells both sides when each peer next listens, and is not drowned by casts.
    pub(super) fn keep_hours(&mut self) {
        let (casting_turn, sleepers, station) = (self.next_casting_turn(), &self.sleepers, &self.station);
        if self.keeps_hours() {
            let parents = self.children.iter_mut().map(|(node, child)| (*node, &mut child.vigil));
            for (peer, vigil) in parents.chain(self.parent.vigils_mut()) {
                vigil.listens_at = sleepers.listens_at(peer, vigil, self.lot, station);
                let normal = &mut vigil.listens_at[Lane::Normal as usize];
                *normal = casting_turn.filter(|(caster, _)| *caster == peer).map_or(*normal, |(_, at)| at.max(*normal));
            }
        }
    }

    pub(super) fn forget_sleepers(&mut self) {
        self.sleepers.others.retain(|peer, _| self.neighbours.all.contains_key(peer));
        self.sleepers.handles.retain(|(_, peer)| self.sleepers.others.contains_key(peer));
    }

    /// A beacon that is due `at` that time waits until this node's neighbours are awake.
    pub(super) fn hold_beacon(&self, at: Instant) -> Instant {
        let own = self.sleepers.own.filter(|_| at < NEVER);
        own.map_or(at, |hours| hours.beacon_at(at, self.station.now, self.lot / 2.0))
    }

    /// How late that can make one.
    pub(super) fn own_period(&self) -> Duration {
        self.sleepers.own.map_or(Duration::ZERO, |hours| hours.period)
    }

    /// For how long since the first of its unanswered tries a peer may merely have been asleep.
    pub(super) fn excused_silence(&self, peer: NodeId) -> Option<Duration> {
        let (hours, asked_at) = (self.sleepers.others.get(&peer)?, self.vigil(peer)?.asked_at()?);
        Some(hours.next_window(asked_at) + hours.window / 2 - asked_at)
    }

    pub fn follow_reveille(&mut self, hearing: &Hearing) {
        let (now, node) = (self.station.now, hearing.from);
        self.station.rush_heard_at = Some(now);
        self.station.fear_collisions(COLLIDED_IN_A_RUSH);
        if let Some(neighbour) = self.neighbours.all.get_mut(&node)
            && neighbour.party.incarnation == hearing.incarnation
        {
            neighbour.heard_at = now;
            self.vigil_mut(node).into_iter().for_each(|vigil| vigil.hear(now));
        }
        if hearing.calls_for_beacon && !self.is_joining() {
            self.answer_with_beacon();
        }
    }

    /// How many may want to send a reveille when this node does. A hub has no equals among those that it hears.
    pub fn rival_sleepers(&self) -> u32 {
        // After a cold start, reveilles are all that has been heard of most.
        let crowd = self.crowd().max(self.sleepers.others.len() as u32);
        // While those collide, nothing shows how many there are.
        let is_unsure = self.meetings.is_empty() && self.station.timing.frame() > SLOW_FRAME;
        let crowd = if is_unsure { crowd.max(ASSUMED_CROWD) } else { crowd };
        if self.station.role == Role::Sensor { crowd } else { self.crowd().min(1) }
    }

    /// A reveille goes in open time, like a knock.
    pub fn contend_for_reveille(&mut self, is_due: bool) {
        let window = Some(self.rival_sleepers()).filter(|crowd| *crowd > FEW).unwrap_or(0);
        let mut ticket = self.sleepers.reveille.take().filter(|_| is_due);
        let has_waited = self.station.now < self.station.floor.free_at();
        is_due.then(|| self.station.contend(&mut ticket, window.max(LEAST_WINDOW * u32::from(has_waited))));
        self.sleepers.reveille = ticket;
    }

    pub fn open_for_reveille(&self) -> Instant {
        self.sleepers.reveille.map_or(Instant::ZERO, |ticket| self.station.floor.time_of(ticket, self.station.now))
    }

    pub fn handle_reveille_sent(&mut self, bytes: usize) {
        self.station.send(bytes, Duration::ZERO);
        self.sleepers.reveille = None;
        self.draw_lot();
    }

    /// Whether it awaits or owes something that will not wait for a window.
    pub(super) fn has_begun(&self, by: Instant) -> bool {
        let now = self.station.now;
        self.sleepers.reveille.is_some()
            || self.parent.is_engaged(by)
            || self.children.values().any(|child| now < child.listens_until(&self.station))
    }

    /// What falls due `by` then, in the lanes that its duty cycle `can_pay` for. A node with errands stays awake.
    pub fn errands_by(&self, by: Instant, can_pay: [bool; 2]) -> Vec<Errand> {
        let parents = self.children.iter().map(|(node, child)| (*node, child.wants_at(&self.station), &child.vigil));
        let is_due = |due: &[Instant; 2]| Lane::ALL.iter().any(|it| can_pay[*it as usize] && due[*it as usize] <= by);
        let peers = parents.chain(self.parent.wants_at()).filter(|(_, due, _)| is_due(due));
        peers.map(|(peer, _, vigil)| Errand { peer, asked_at: vigil.asked_at() }).collect()
    }
}
