//! A relay that has a backlog on a busy channel takes in less than it passes on.
//!
//! Whatever moves further out silences the hops that are nearer to the post, and would only wait here. So the backlog stays at its
//! sources, which are told how long the wait is, and keep quiet for that long.

use std::time::Duration;

use embermesh_bundle::{Instant, Role};
use embermesh_hop::child::HELD_FROM;
use embermesh_hop::station::Station;
use embermesh_hop::wire::KNOCK_BYTES;

use super::Parent;

/// These are in frames: the backlog from which turns are held, and how far the intake may be ahead and behind.
const LONGEST_QUEUE: usize = 2;
const MOST_CREDIT: isize = 2;
const MOST_DEBT: isize = 8;
/// The rest of what it passes on is left for its own readings.
const PERCENT_TAKEN_IN: usize = 60;
/// Turns are held for an urgent message for no longer than this, so that a run of them starves no reading.
const LONGEST_PRESS: Duration = Duration::from_secs(10);
/// They are held only while the air is in use for so many thousandths of the time.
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
    pub fn handle_taken(&mut self, frame_bytes: usize) {
        self.credit -= frame_bytes.saturating_sub(KNOCK_BYTES) as isize;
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

    /// So many `bytes` wait for a busy channel on their way to a post. This node `is_pressed` if something urgent waits for a parent.
    pub fn follow_backlog(&mut self, bytes: usize, is_pressed: bool, station: &Station) {
        let (now, timing) = (station.now, &station.timing);
        // A backlog that it invited would take the air for seconds, and its other neighbours cannot tell it to stop.
        let is_pressed = !self.pace.books
            && station.floor.use_of_air(now) >= PRESSED_FROM
            && (is_pressed
                || self.members.iter().any(|member| member.meeting.as_ref().is_some_and(|it| it.is_pressed())));
        let (intake, frame) = (&mut self.intake, timing.frame_bytes as isize);
        intake.pressed_since = is_pressed.then(|| intake.pressed_since.unwrap_or(now));
        // On a quick modem, a queue that is less than a burst would leave in exchanges that are mostly delay.
        let longest = if timing.is_quick() { timing.burst() as usize } else { LONGEST_QUEUE };
        let is_behind = bytes > longest * timing.frame_bytes;
        intake.credit = intake.credit.clamp(if is_behind { -MOST_DEBT * frame } else { 0 }, MOST_CREDIT * frame);
        let is_held =
            is_behind && intake.credit <= 0 || intake.pressed_since.is_some_and(|at| now < at + LONGEST_PRESS);
        if std::mem::replace(&mut intake.is_held, is_held) != is_held {
            self.members.iter_mut().for_each(|member| member.is_held = is_held);
        }
    }

    /// The wait that its calls announce for the turns that it holds back.
    pub(super) fn held_for(&self, now: Instant) -> Duration {
        if !self.intake.is_held && self.hushed.is_none() {
            return Duration::ZERO;
        }
        self.members.iter().filter_map(|member| Some(now - member.asked?.due)).fold(HELD_FROM, Duration::max)
    }
}
