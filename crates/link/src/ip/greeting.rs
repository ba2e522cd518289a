//! An attempt to reach a meeting, and when it is repeated.
//!
//! What a peer asks for is sent at once, since the peer paces what it asks. What nobody asked for is repeated slowly
//! enough for the peer's radio to bear the same from its whole crowd.

use std::time::Duration;

use embermesh_bundle::Instant;

use crate::handshake::{Answer, Offer};
use crate::ip::earshot::Earshot;
use crate::ip::meeting::PATIENCE;
use crate::ip::peer::Route;
use crate::wire::{Call, Incarnation};

/// An `Open` and the probes that follow it.
pub const REOPENING_BYTES: usize = 64;
/// A greeting is repeated this often unprompted, which is plenty at 30% loss. Then it waits to hear the peer again.
const TRIES: u32 = 12;
/// Fewer, since the offer may have been a replay.
const ANSWER_TRIES: u32 = 5;
const LIFE: Duration = Duration::from_secs(12);
const SHORTEST_PAUSE: Duration = Duration::from_millis(150);
/// Pauses grow to this, unless a crowd calls for longer ones.
const LONGEST_PAUSE: Duration = Duration::from_secs(4);
/// Longer than a meeting takes on the worst radio that works.
const IN_VAIN_AFTER: Duration = Duration::from_secs(60);
/// A later answer was to a later try, or followed a cut.
const LATEST_ANSWER: Duration = Duration::from_secs(8);

pub enum Step {
    /// Saying `Open` if there is a session with this incarnation, and `Hello` if not, for as long as this node has a
    /// use for the meeting. After that, saying `Close` if the peer may think that they are in one.
    Calling,
    /// The same, whatever use this node has, since the peer has shown that it wants a meeting.
    Replying,
    /// Saying `Closed`, once.
    Confirming,
    Offering(Box<Offer>),
    Answering(Box<Answer>),
}

impl Step {
    pub fn is_calling(&self) -> bool {
        matches!(self, Self::Calling | Self::Replying | Self::Confirming)
    }
}

/// An attempt to reach a meeting with one incarnation of a peer.
pub struct Greeting {
    pub route: Route,
    pub incarnation: Incarnation,
    pub step: Step,
    pub send_due: bool,
    /// What the peer last said of itself. Its path learns this only once the incarnation is proven.
    pub last_call: Option<Call>,
    /// How many the peer heard, before it was greeted.
    pub peer_crowd: u32,
    began: Instant,
    held_until: Instant,
    tries: u32,
    sent_at: Instant,
    prompted_at: Instant,
    first_sent_at: Option<Instant>,
    /// This node's own crowd and [`Earshot::answer_time`], when it last sent.
    own_crowd: u32,
    answer_time: Duration,
    /// About what one try takes of the radio, or its reply.
    pub airtime: Duration,
    /// How long the peer may need to earn its next step, under a duty cycle.
    pub earning: Duration,
}

impl Greeting {
    pub fn new(now: Instant, route: Route, incarnation: Incarnation, step: Step, airtime: Duration) -> Self {
        Self {
            route,
            incarnation,
            step,
            send_due: true,
            last_call: None,
            peer_crowd: 0,
            began: now,
            held_until: now,
            tries: 0,
            sent_at: now,
            prompted_at: now,
            first_sent_at: None,
            own_crowd: 0,
            answer_time: Duration::ZERO,
            airtime,
            earning: Duration::ZERO,
        }
    }

    /// Holds back the first call.
    pub fn hold_until(&mut self, now: Instant, until: Instant) {
        if self.tries == 0 {
            (self.send_due, self.held_until) = (until <= now, until);
        }
    }

    /// Stops calling, but stays ready for the answer to a call that has gone. Returns whether none has.
    pub fn lapse(&mut self) -> bool {
        self.send_due = false;
        std::mem::replace(&mut self.tries, TRIES) == 0
    }

    /// The peer was heard again, and is still a stranger.
    pub fn prompt(&mut self, now: Instant) {
        self.send_due |= self.quiet_until() <= now;
        self.prompted_at = now;
    }

    /// The peer has asked for it. Requests that were held up arrive in a bunch, and one reply does for them all.
    pub fn request(&mut self, now: Instant) {
        self.send_due |= self.sent_at + SHORTEST_PAUSE + 2 * self.airtime <= now;
        self.prompted_at = now;
    }

    /// Whether it has gone unanswered for longer than any round trip, so that another way is worth a try.
    pub fn is_failing(&self, now: Instant) -> bool {
        self.tries > 0 && now - self.began > PATIENCE
    }

    pub fn is_in_vain(&self, now: Instant) -> bool {
        self.tries >= TRIES && self.age(now) > IN_VAIN_AFTER
    }

    pub fn sent(&mut self, now: Instant, earshot: &Earshot) {
        (self.own_crowd, self.answer_time) = (earshot.crowd(), earshot.answer_time());
        self.first_sent_at.get_or_insert(now);
        (self.sent_at, self.tries, self.send_due) = (now, self.tries.saturating_add(1), false);
    }

    /// How long ago the last try went, if that was so lately that its answer may only be queueing.
    pub fn unanswered_for(&self, now: Instant) -> Option<Duration> {
        (self.tries > 0).then(|| now - self.sent_at).filter(|waited| *waited < LONGEST_PAUSE / 4)
    }

    pub fn age(&self, now: Instant) -> Duration {
        now - self.began
    }

    /// The peer has taken the next step.
    pub fn answered(&mut self, now: Instant, earshots: &mut [Earshot]) {
        if let Some(at) = self.first_sent_at.take().filter(|at| now - *at < LATEST_ANSWER) {
            earshots[self.route.radio].answered(now - at);
        }
    }

    /// Returns whether the greeting is over.
    pub fn tick(&mut self, now: Instant) -> bool {
        self.send_due |= self.repeat_at().is_some_and(|at| at <= now);
        !self.send_due && self.expires() <= now
    }

    pub fn deadline(&self) -> Option<Instant> {
        (!self.send_due).then(|| self.repeat_at().unwrap_or(self.expires()))
    }

    fn repeat_at(&self) -> Option<Instant> {
        let most = if matches!(self.step, Step::Answering(_)) { ANSWER_TRIES } else { TRIES };
        (self.tries < most).then(|| self.quiet_until())
    }

    fn quiet_until(&self) -> Instant {
        if self.tries == 0 {
            return self.held_until;
        }
        // The call that led to a first greeting was made before the peer could know of its crowd.
        let fewest = if self.step.is_calling() { 9 } else { 2 };
        let crowd = self.last_call.map_or(self.peer_crowd, |call| call.crowd()).max(fewest);
        let round = 3 * self.own_crowd * self.airtime;
        if self.seems_deaf() && round > LONGEST_PAUSE {
            // Greetings go before data, so calls to a crowd that cannot answer must leave room for it.
            return self.sent_at + 3 * round;
        }
        let first = SHORTEST_PAUSE + 3 * crowd * self.airtime;
        let backed_off = first * (self.tries.min(100) + 1) / 2;
        // However late answers are, about two tries are on their way at once.
        self.sent_at + backed_off.max(self.answer_time / 2).min(LONGEST_PAUSE).max(first)
    }

    /// The peer has been called more than once, and still says that it hears nobody.
    fn seems_deaf(&self) -> bool {
        self.tries >= 2 && self.prompted_at > self.began && self.last_call.is_some_and(|call| call.crowd() == 0)
    }

    fn expires(&self) -> Instant {
        (self.prompted_at + LIFE).max(self.quiet_until() + LIFE / 2) + self.earning
    }
}
