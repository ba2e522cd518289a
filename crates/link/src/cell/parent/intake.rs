//! A relay that has a backlog on a busy channel takes in less than it passes on.
//!
//! Whatever moves further out silences the hops that are nearer to the post, and would only wait here. So the backlog stays at its
//! sources, which are told how long the wait is, and keep quiet for that long.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use embermesh_hop::child::HELD_FROM;
use embermesh_hop::station::Station;
use embermesh_hop::wire::{KNOCK_BYTES, Rank};

use super::Parent;
use super::member::Member;
use super::schedule::LEAST_TASK_BYTES;
use crate::Lane;

/// These are in frames: the backlog from which turns are held, and how far the intake may be ahead and behind.
const LONGEST_QUEUE: usize = 2;
const MOST_CREDIT: isize = 2;
const MOST_DEBT: isize = 8;
/// The rest of what it passes on is left for its own readings.
const PERCENT_TAKEN_IN: usize = 60;
/// Turns are held for an urgent message for no longer than this, so that a run of them starves no reading.
const LONGEST_PRESS: Duration = Duration::from_secs(10);
/// Unless the modem is quick, they are held only while the air is in use for so many thousandths of the time.
const PRESSED_FROM: u32 = 450;

#[derive(Default)]
pub struct Intake {
    /// The bytes that it may take in while it has a backlog.
    credit: isize,
    is_held: bool,
    /// Since when an urgent message has waited here.
    pressed_since: Option<Instant>,
}

impl Intake {
    /// Whether an urgent message waits here, and is not just one of a long run.
    pub fn is_pressed(&self, now: Instant) -> bool {
        self.pressed_since.is_some_and(|at| now < at + LONGEST_PRESS)
    }

    pub fn handle_taken(&mut self, frame_bytes: usize) {
        self.credit -= frame_bytes.saturating_sub(KNOCK_BYTES) as isize;
    }
}

impl Member {
    /// The bytes of urgent messages that are on their way to it. What has ridden on an answer may long go unacknowledged.
    fn awaited_bytes(&self) -> usize {
        let has_turn = self.given.is_some() || self.asked.is_some_and(|asked| asked.rank == Rank::Urgent);
        self.meeting.as_ref().filter(|it| has_turn || it.waiting(Lane::Urgent) > 0).map_or(0, |it| it.pressing_bytes())
    }
}

impl Parent {
    /// This node has sent a frame toward a post.
    pub fn handle_passed_on(&mut self, frame_bytes: usize, station: &Station) {
        if frame_bytes > KNOCK_BYTES && self.crowd() > 0 && station.role == Role::Sensor {
            self.work.add(station.timing.airtime(frame_bytes), station.now);
        }
        self.intake.credit += (frame_bytes.saturating_sub(KNOCK_BYTES) * PERCENT_TAKEN_IN / 100) as isize;
    }

    /// So many `bytes` wait for a busy channel on their way to a post, and so many that are `pressing` for some parent.
    pub fn follow_backlog(&mut self, bytes: usize, pressing: usize, station: &Station) {
        let (now, timing) = (station.now, &station.timing);
        let is_pressed = !self.pace.books && self.is_pressed(pressing, station);
        let (intake, frame) = (&mut self.intake, timing.frame_bytes as isize);
        intake.pressed_since = is_pressed.then(|| intake.pressed_since.unwrap_or(now));
        // On a quick modem, a queue that is less than a burst would leave in exchanges that are mostly delay.
        let longest = if timing.is_quick() { timing.burst() as usize } else { LONGEST_QUEUE };
        let is_behind = bytes > longest * timing.frame_bytes;
        intake.credit = intake.credit.clamp(if is_behind { -MOST_DEBT * frame } else { 0 }, MOST_CREDIT * frame);
        let is_held = is_behind && intake.credit <= 0 || intake.is_pressed(now);
        if std::mem::replace(&mut intake.is_held, is_held) != is_held {
            self.members.iter_mut().for_each(|member| member.is_held = is_held);
        }
    }

    /// A backlog that it invited would take the air for seconds, and its other neighbours cannot tell it to stop.
    fn is_pressed(&self, pressing: usize, station: &Station) -> bool {
        if station.timing.is_quick() {
            return self.members.iter().map(Member::awaited_bytes).fold(pressing, usize::max) >= LEAST_TASK_BYTES;
        }
        let is_pressed = |member: &Member| member.meeting.as_ref().is_some_and(|it| it.is_pressed());
        station.floor.use_of_air(station.now) >= PRESSED_FROM && (pressing > 0 || self.members.iter().any(is_pressed))
    }

    /// The wait that its calls announce for the turns that it holds back.
    pub(super) fn held_for(&self, now: Instant) -> Duration {
        if !self.intake.is_held && self.hushed.is_none() {
            return Duration::ZERO;
        }
        self.members.iter().filter_map(|member| Some(now - member.asked?.due)).fold(HELD_FROM, Duration::max)
    }
}
