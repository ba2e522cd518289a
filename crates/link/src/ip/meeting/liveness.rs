//! Notices that a peer has stopped answering, probes it, and at last gives up.

use std::time::Duration;

use embermesh_bundle::Instant;

/// Longer than the cuts of a flapping link.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// A peer that is heard may have gone deaf. This leaves time to take another way within the 30 s.
const LONGEST_DEAFNESS: Duration = Duration::from_secs(15);
/// The longest delay that is supported, both ways.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(2200);
/// However slow the radio, the peer gets this many chances, or twice as many where much may be lost.
const FEWEST_PROBES: u32 = 6;
/// A peer has stalled once this many probes are overdue, or thrice as many where much may be lost.
const STALL_PROBES: u32 = 4;
/// A backlog's probes are so close together that a busy radio can hold them all up.
const SHORTEST_STALL: Duration = Duration::from_millis(400);
/// A backlog resumes this soon after a cut.
pub const EAGER_INTERVAL: Duration = Duration::from_millis(30);
/// Where much is lost, and as the unit of backing off.
const BRISK_INTERVAL: Duration = Duration::from_millis(45);
const LAZIEST_INTERVAL: Duration = Duration::from_millis(450);
/// Thrifty probes start this far apart, and each pause is as long as the silence before it and this.
const THRIFTY_INTERVAL: Duration = Duration::from_millis(250);
const THRIFTY_STALL_PROBES: u32 = 3;
const LONGEST_PAUSE: Duration = Duration::from_millis(1500);

/// What sets the pace of probing.
#[derive(Clone, Copy)]
pub struct Pace {
    /// How long a prompt answer can take.
    pub timeout: Duration,
    /// How long any answer must take.
    pub round_trip: Duration,
    /// The least time between probes that the radio can bear.
    pub spacing: Duration,
    pub backlog: bool,
    pub lossy: bool,
    /// The channel is contested, and a silent peer has most likely moved out of range.
    pub thrifty: bool,
    /// Nothing is known yet of the radio's round trip, or its loss.
    pub untimed: bool,
}

#[derive(Default)]
pub struct Liveness {
    /// When to probe, if no answer comes first.
    probe_at: Option<Instant>,
    /// A frame that asked for a prompt answer. Later frames do not put off the probe for it.
    awaited: Option<u64>,
    give_up_at: Option<Instant>,
    /// For a peer that has most likely moved away, no slowness of its earlier answers puts that off beyond this.
    give_up_by: Option<Instant>,
    /// When the silence will have lasted too long to be chance loss.
    stalls_at: Option<Instant>,
    /// How long to go on for, once probing starts.
    patience: Option<Duration>,
    /// Probes sent since the last answer.
    pub probes: u32,
    began: Instant,
    /// Whether a new frame has come from the peer since then.
    is_heard: bool,
    is_stirred: bool,
    /// When the first of them should have been answered.
    overdue_at: Instant,
    suspects_cut: bool,
    pub probe_due: bool,
    /// Another radio to send the next probe on.
    pub trial_radio: Option<usize>,
    /// When probes began that the peer's sleep has interrupted.
    suspended: Option<Instant>,
}

impl Liveness {
    pub fn deadline(&self) -> Option<Instant> {
        [self.probe_at, self.stalls_at, self.give_up_at, self.give_up_by].into_iter().flatten().min()
    }

    pub fn is_calm(&self) -> bool {
        !self.probe_due && self.deadline().is_none()
    }

    pub fn is_probing(&self) -> bool {
        self.probe_due || self.probes > 0
    }

    /// How long probes have gone unanswered.
    pub fn silence(&self, now: Instant) -> Duration {
        if self.probes > 0 { now - self.began } else { Duration::ZERO }
    }

    pub fn suspects_cut(&self) -> bool {
        self.suspects_cut
    }

    /// Expects frame `number` to be acknowledged by `by`.
    pub fn expect_ack(&mut self, number: u64, by: Instant) {
        if self.probes == 0 && (self.awaited.is_none() || self.probe_at.is_some_and(|at| by < at)) {
            (self.awaited, self.probe_at) = (Some(number), Some(by));
        }
    }

    /// Expects any answer by `by`, unless one is expected already.
    pub fn expect_answer(&mut self, by: Instant) {
        if self.is_calm() {
            self.probe_at = Some(by);
        }
    }

    /// Takes back [`Self::expect_answer`].
    pub fn relax(&mut self) {
        if self.awaited.is_none() && self.probes == 0 {
            self.probe_at = None;
        }
    }

    pub fn answered(&mut self, largest_acked: u64) {
        let awaited = self.awaited.filter(|number| *number > largest_acked && self.probes == 0);
        *self = Self { awaited, probe_at: awaited.and(self.probe_at), ..Self::default() };
    }

    /// The peer has answered on another radio, so it is there, but this radio may be cut.
    pub fn reprieve(&mut self) {
        (self.stalls_at, self.give_up_at, self.give_up_by) = (None, None, None);
    }

    /// Probes at once, and gives up after `patience`.
    pub fn challenge(&mut self, patience: Duration) {
        self.probe_due = true;
        self.patience = Some(patience);
    }

    /// Forgets the probes so far, and starts again.
    pub fn restart(&mut self, patience: Duration) {
        *self = Self::default();
        self.challenge(patience);
    }

    /// The peer has gone to sleep. Whatever it has left unanswered is asked afresh when it wakes.
    pub fn suspend(&mut self) {
        if !self.is_calm() {
            *self = Self { suspended: self.asked_at(), probe_due: true, patience: self.patience, ..Self::default() };
        }
    }

    /// When the first probe went that is still unanswered.
    pub fn asked_at(&self) -> Option<Instant> {
        self.suspended.or((self.probes > 0).then_some(self.began))
    }

    /// Whether answers are overdue from a peer that seems to be there. A backlog's probes only take the place of its
    /// frames, so they are excused for as long as a short cut lasts.
    pub fn is_ignored(&self, now: Instant, is_up: bool, backlog: bool) -> bool {
        let is_excused = now < self.overdue_at || backlog && now < self.began + Duration::from_secs(2);
        self.probes > 0 && !is_excused && (!is_up || self.is_heard || self.is_stirred)
    }

    /// Puts off giving up. Probes go on thinning out.
    pub fn hold_on(&mut self, now: Instant) {
        (self.give_up_at, self.give_up_by) = (Some(now + PATIENCE), None);
    }

    /// The peer was heard. If it was being probed, the cut may be over.
    pub fn stir(&mut self) {
        self.is_stirred = self.probes > 0;
        self.probe_due |= self.is_stirred;
    }

    /// A new frame has come from the peer. If it is being probed, its answers may be only slow, so it gets twice as long.
    /// Where much is lost, it gets that again for each frame, since an answer must be lucky both ways.
    pub fn heard(&mut self, now: Instant, is_lossy: bool) {
        if let Some(at) = self.give_up_at.filter(|_| !self.is_heard) {
            (self.give_up_at, self.is_heard) = (Some(at + (at - self.began)), true);
        }
        if let Some(at) = self.give_up_at.as_mut().filter(|_| is_lossy) {
            *at = (now + 2 * PATIENCE).min(self.began + LONGEST_DEAFNESS).max(*at);
        }
    }

    pub fn probed(&mut self, now: Instant, pace: Pace) {
        if self.probes == 0 {
            self.began = now;
        }
        // Each pause is a part of the silence so far, so probes thin out for as long as it lasts.
        let silence = now - self.began;
        let usual = if pace.backlog {
            EAGER_INTERVAL.max(silence / 64)
        } else if pace.lossy {
            BRISK_INTERVAL.max(silence / 16)
        } else {
            (BRISK_INTERVAL * (2 * self.probes.min(8) + 1)).min(LAZIEST_INTERVAL).max(silence / 8)
        };
        let usual = usual.max(pace.spacing * (8 + self.probes.min(64)) / 8).min(LONGEST_PAUSE);
        let spacing = pace.spacing.max(pace.timeout / 4);
        // The first probe usually follows plain loss, so it gets the time for an answer and no more.
        let interval = if self.probes == 0 && !pace.lossy { pace.timeout.min(LAZIEST_INTERVAL) } else { usual };
        if self.give_up_at.is_none() {
            let patience = self.patience.unwrap_or(PATIENCE);
            let probes = FEWEST_PROBES << u8::from(pace.lossy || pace.untimed);
            self.give_up_at = Some(now + patience.max(pace.timeout + probes * spacing).max(3 * pace.timeout));
            // Queues make the timeout seconds long, and a task would wait out six of those for a peer that has gone.
            let longest = LONGEST_DEAFNESS.max(3 * pace.round_trip + probes * pace.spacing);
            self.give_up_by = pace.thrifty.then_some(now + longest);
        }
        // One of the first two is nearly always answered, so no third goes before that could have happened.
        let overlap = if pace.backlog || self.probes > 1 { Duration::ZERO } else { pace.round_trip * 9 / 16 };
        let thrift = if pace.thrifty { (THRIFTY_INTERVAL + silence).min(LONGEST_PAUSE) } else { Duration::ZERO };
        self.probe_at = Some(now + interval.max(spacing).max(overlap).max(thrift));
        if self.probes == 0 {
            self.overdue_at = now + if pace.untimed { LONGEST_ROUND_TRIP } else { pace.timeout };
        }
        self.probes += 1;
        let usual_stall = STALL_PROBES * if pace.lossy { 3 } else { 1 };
        if self.probes == (if pace.thrifty { THRIFTY_STALL_PROBES } else { usual_stall }) && !pace.untimed {
            self.stalls_at = Some((now + pace.timeout).max(self.overdue_at + SHORTEST_STALL));
        }
        // One unanswered probe is ordinary loss, and so are a few where much is lost.
        self.suspects_cut = self.probes >= 2 << u8::from(pace.lossy && !pace.thrifty) && now >= self.overdue_at;
        (self.probe_due, self.trial_radio) = (false, None);
    }

    /// Once in each long silence, returns when it began.
    pub fn take_stall(&mut self, now: Instant) -> Option<Instant> {
        self.stalls_at.take_if(|at| *at <= now).map(|_| self.overdue_at)
    }

    /// Returns whether to give up.
    pub fn tick(&mut self, now: Instant) -> bool {
        self.probe_due |= self.probe_at.take_if(|at| *at <= now).is_some();
        [self.give_up_at, self.give_up_by].into_iter().flatten().any(|at| at <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a peer is probed whose answers have taken 5 s, and from which one late frame still comes.
    fn patience_after_queues(thrifty: bool) -> Duration {
        let [timeout, round_trip, spacing] = [5000, 20, 90].map(Duration::from_millis);
        let pace = Pace { timeout, round_trip, spacing, backlog: false, lossy: false, thrifty, untimed: false };
        let (mut liveness, mut now) = (Liveness::default(), Instant::ZERO);
        liveness.probed(now, pace);
        liveness.heard(now, false);
        while !liveness.tick(now) {
            if liveness.probe_due {
                liveness.probed(now, pace);
            }
            liveness.take_stall(now);
            now = liveness.deadline().unwrap();
        }
        now - Instant::ZERO
    }

    #[test]
    fn queues_do_not_make_a_carrier_wait_half_a_minute_for_a_peer_that_it_has_left() {
        assert_eq!(patience_after_queues(true), LONGEST_DEAFNESS);
    }

    #[test]
    fn a_slow_peer_that_cannot_have_left_gets_its_time() {
        assert_eq!(patience_after_queues(false), Duration::from_secs(30));
    }
}
