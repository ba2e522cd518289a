//! When a peer's silence calls for a probe, and when it ends their meeting.
//!
//! A dead peer and a full channel both leave tries unanswered, but only a dead peer is silent to everybody.

use core::time::Duration;

use embermesh_bundle::Instant;

use crate::timing::NEVER;

/// A peer that is heard, and does not hear, is given up after so many tries.
const MOST_TRIES: u8 = 28;
/// A link that has no more failures than this for each success is fair.
const FAIR_FAILURES: u8 = 2;
/// Only so many of the tries that fail while the radio hears nobody slow the next, and so many more must follow them.
const MOST_IN_A_SILENCE: u8 = 2;
const TRIES_AFTER_A_SILENCE: u8 = 2;
/// One that is heard is not asked sooner than this whether their meeting stands.
const LEAST_UNPROVEN: Duration = Duration::from_secs(30);

/// What it takes to give up a silent peer. Both must be reached.
#[derive(Clone, Copy, Debug)]
pub struct Patience {
    pub tries: u8,
    pub silence: Duration,
}

#[derive(Clone, Copy, Debug)]
pub struct Vigil {
    /// When anything of the peer's was last heard, and when that was last under the meeting's keys.
    pub heard_at: Instant,
    pub proven_at: Instant,
    /// A silence of this length always calls for a probe.
    pub usual_silence: Duration,
    /// By lane, nothing is begun with a peer that sleeps before then.
    pub listens_at: [Instant; 2],
    /// A probe is due then, unless the peer is heard first.
    check_at: Instant,
    /// One is due then however much is heard of the peer, since their meeting has brought no record yet.
    pub confirm_at: Instant,
    /// The tries that have failed in a row, and those of them since the peer was heard.
    pub failures: u8,
    /// Its failures, less a few for each success. It grows where most tries fail.
    pub toil: u8,
    failing_since: Instant,
    silent_tries: u8,
    silent_since: Instant,
    owed_tries: u8,
}

impl Vigil {
    pub fn new(now: Instant) -> Self {
        Self {
            heard_at: now,
            proven_at: now,
            usual_silence: Duration::MAX,
            listens_at: [Instant::ZERO; 2],
            check_at: NEVER,
            confirm_at: NEVER,
            failures: 0,
            toil: 0,
            failing_since: now,
            silent_tries: 0,
            silent_since: now,
            owed_tries: 0,
        }
    }

    pub fn hear(&mut self, now: Instant) {
        (self.heard_at, self.check_at, self.silent_tries) = (now, NEVER, 0);
    }

    pub fn handle_answer(&mut self, now: Instant) {
        self.hear(now);
        self.confirm_at = if self.confirm_at <= now { NEVER } else { self.confirm_at };
        (self.proven_at, self.failures, self.toil) = (now, 0, self.toil.saturating_sub(FAIR_FAILURES));
    }

    /// A try that was made `at` that time has had no answer.
    pub fn handle_failure(&mut self, at: Instant) {
        self.failing_since = if self.failures == 0 { at } else { self.failing_since };
        (self.failures, self.toil) = (self.failures.saturating_add(1), MOST_TRIES.min(self.toil + 1));
        if self.heard_at <= at {
            self.silent_since = if self.silent_tries == 0 { at } else { self.silent_since };
            self.silent_tries = self.silent_tries.saturating_add(1);
            self.owed_tries = self.owed_tries.saturating_sub(1);
        }
    }

    /// The radio hears somebody, and had heard nobody `since` then. The tries between may have been lost to a jam. On a quiet
    /// channel every pause looks like one, so only the silence in which they began counts.
    pub fn end_silence(&mut self, since: Instant, now: Instant) {
        if self.silent_tries > MOST_IN_A_SILENCE && since < self.silent_since {
            (self.failures, self.owed_tries) = (MOST_IN_A_SILENCE, TRIES_AFTER_A_SILENCE);
            (self.failing_since, self.silent_since) = (now, now);
        }
    }

    /// Whether it has been heard since the last try.
    pub fn is_heard(&self) -> bool {
        self.silent_tries == 0
    }

    /// Since when it has owed an answer, and has not been heard.
    pub fn asked_at(&self) -> Option<Instant> {
        (!self.is_heard()).then_some(self.silent_since)
    }

    pub fn check(&mut self, silence: Duration) {
        self.check_at = self.check_at.min(self.heard_at + silence);
    }

    pub fn probe_at(&self) -> Instant {
        // A peer that is heard may have given up the meeting.
        self.check_at
            .min(self.confirm_at)
            .min(self.heard_at + self.usual_silence)
            .min(self.proven_at + self.usual_silence.saturating_mul(2).max(LEAST_UNPROVEN))
    }

    pub fn give_up_at(&self, patience: Patience) -> Instant {
        match self.failures {
            // On a quick modem with a long delay, they can all go before the first answer could have come.
            MOST_TRIES.. => self.failing_since + patience.silence,
            _ if self.silent_tries >= patience.tries && self.owed_tries == 0 => self.silent_since + patience.silence,
            _ => NEVER,
        }
    }
}
