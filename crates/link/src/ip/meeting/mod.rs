//! A meeting: two reliable lanes each way between two nodes that hear each other.
//!
//! Each end sends its data on the radio that it finds best. Acknowledgements and credit go back on the radio that the
//! data came by, so an acknowledgement shows that its radio works both ways.

mod arrival;
mod compose;
mod credit;
mod lateness;
mod liveness;
mod receipts;
mod recovery;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

pub use self::arrival::Arrival;
pub use self::compose::Supply;
use self::credit::{Credit, Grant};
use self::liveness::Liveness;
pub use self::liveness::{EAGER_INTERVAL, LONGEST_ROUND_TRIP, PATIENCE};
use self::receipts::{LEISURE, Receipts};
use self::recovery::Recovery;
use crate::ip::radio::{Channel, LONG_ROUND_TRIP, Radio, Turn};
use crate::{Event, Lane, LinkReport};
use embermesh_hop::lane::{ReceiveLane, SendLane};

/// The first answer may take the longest round trip that the link supports, and be lost a few times.
const FIRST_PATIENCE: Duration = Duration::from_secs(4);
/// A hub lets only a few of its crowd shake hands at a time, so their first probes need not leave room for all.
const OPENING_SPACING: Duration = Duration::from_secs(1);
/// Across a round trip this long, even a rare loss would decide how long the slowest tasks take.
const URGENT_ECHO_FROM: Duration = Duration::from_millis(500);

pub struct Meeting {
    /// The cost last reported. `None` until the first acknowledgement, which is when the caller learns of the meeting.
    cost: Option<u32>,
    was_metered: bool,
    pub send_radio: usize,
    receive_radio: usize,
    /// The radio among whose meetings this one counts.
    counted_on: Option<usize>,
    /// A radio that has been probed in place of `send_radio`.
    tried_radio: Option<usize>,
    /// Where the next acknowledgement goes, if a probe came there after frames on a quicker radio had overtaken it.
    late_probe_radio: Option<usize>,
    last_number: u64,
    /// The peer's frame that carried the latest acknowledgement.
    acked_by: u64,
    /// The peer's latest frame that called for an answer.
    addressed_by: u64,
    sending: [SendLane; 2],
    receiving: [ReceiveLane; 2],
    /// See [`Channel::lane_window`]. It is for the fastest radio, and holds for both directions.
    window: u64,
    urgent_streak: u8,
    /// By lane, when it wakes unless a frame has given it a ride by then.
    rides_until: [Option<Instant>; 2],
    /// Whether the peer's newest frame was a bare acknowledgement.
    heard_bare: bool,
    /// Whether the radio wants to know if full frames cross this link.
    surveys: bool,
    /// How many of this end's marked frames the peer has timed.
    timed_by_peer: u8,
    receipts: Receipts,
    recovery: Recovery,
    credit: Credit,
    grant: Grant,
    pub liveness: Liveness,
    /// Whether so much is lost that it pays to spend airtime on not stalling.
    pub is_lossy: bool,
    pub follows_handshake: bool,
}

impl Meeting {
    pub fn new(radio: usize, peer_crowd: u32) -> Self {
        let mut liveness = Liveness::default();
        liveness.challenge(FIRST_PATIENCE);
        let mut recovery = Recovery::default();
        recovery.move_to(radio);
        Self {
            cost: None,
            was_metered: false,
            send_radio: radio,
            receive_radio: radio,
            counted_on: None,
            tried_radio: None,
            late_probe_radio: None,
            last_number: 0,
            acked_by: 0,
            addressed_by: 0,
            sending: Default::default(),
            receiving: Default::default(),
            window: 0,
            urgent_streak: 0,
            rides_until: [None; 2],
            heard_bare: false,
            surveys: false,
            timed_by_peer: 0,
            receipts: Receipts::default(),
            recovery,
            credit: Credit::new(peer_crowd),
            grant: Grant::default(),
            liveness,
            is_lossy: false,
            follows_handshake: false,
        }
    }

    /// How long a prompt answer can take.
    pub fn timeout(&self, radio: &Radio) -> Duration {
        self.recovery.timeout(&radio.channel)
    }

    pub fn is_up(&self) -> bool {
        self.cost.is_some()
    }

    /// How long a full frame and its answer take when nothing is in their way.
    pub fn quickest_exchange(&self, radios: &[Radio]) -> Duration {
        self.recovery.min_round_trip() + Duration::from_nanos(radios[self.send_radio].channel.frame)
    }

    pub fn review_loss(&mut self, peer: NodeId, radio: &Radio) {
        self.is_lossy = radio.links.is_lossy(peer, self.credit.was_granted);
    }

    pub fn report(&self, peer: NodeId, radios: &[Radio], heard_at: Instant) -> LinkReport {
        let quality = radios[self.send_radio].links.get(peer);
        LinkReport {
            handed_until: None,
            call_due_by: None,
            radio: self.send_radio,
            heard_at,
            is_poor: radios[self.send_radio].cost_to(peer) > 3 * radios[self.send_radio].channel.cost(0.0),
            loss: quality.map_or(0.0, |quality| quality.loss()),
            frame_limit: quality.and_then(|quality| quality.limit()),
            round_trip: self.recovery.round_trip.map_or(Duration::ZERO, |round_trip| round_trip.smoothed),
        }
    }

    /// Returns whether the lane was asleep.
    pub fn wake(&mut self, lane: Lane) -> bool {
        self.is_up() && !std::mem::replace(&mut self.sending[lane as usize].awake, true)
    }

    pub fn wake_by(&mut self, lane: Lane, by: Instant) {
        by.bring_forward(&mut self.rides_until[lane as usize]);
    }

    /// Wakes the lanes that can wait for a ride no later than `by`, and returns how long the others can.
    pub fn wake_riders(&mut self, by: Instant) -> Option<Instant> {
        for lane in Lane::ALL {
            if self.rides_until[lane as usize].take_if(|until| *until <= by).is_some() {
                self.wake(lane);
            }
        }
        self.rides_until.into_iter().flatten().min()
    }

    /// Whether anything is on its way, or will be by then.
    pub fn has_work(&self, by: Instant) -> bool {
        let owes = self.receipts.ack_due.is_some() || self.grant.wanted.is_some();
        let is_due = self.waiting().is_some() || self.rides_until.into_iter().flatten().any(|until| until <= by);
        owes || is_due || !self.recovery.is_idle() || !self.liveness.is_calm()
    }

    /// Grants a batch of credit, if the peer still wants it on this radio.
    pub fn grant(&mut self, now: Instant, index: usize, radio: &mut Radio) {
        if index == self.receive_radio && self.grant_is_due(radio).is_some() {
            self.grant.extend(now, self.recovery.min_round_trip(), radio);
            if self.receipts.has_unreported() || self.grant.is_worth_a_frame(&radio.channel) {
                self.receipts.ack_due = Some(now);
            }
        }
    }

    /// Asks for the turns that the meeting needs now, and returns when to look again.
    pub fn plan(&mut self, now: Instant, radios: &[Radio], mut need: impl FnMut(usize, Turn)) -> Option<Instant> {
        let (channel, waiting) = (&radios[self.send_radio].channel, self.waiting());
        let owes_nothing = self.receipts.ack_due.is_none() && self.grant.wanted.is_none();
        if self.may_survey() {
            need(self.send_radio, Turn::Send(Lane::Normal));
        }
        if waiting.is_none() && owes_nothing && self.recovery.is_idle() && self.liveness.is_calm() {
            // As it is for nearly every beacon heard.
            return None;
        }
        let sendable = self.sendable(now, self.last_number + 1, Lane::Normal, channel);
        if let Some(lane) = sendable.into_iter().flatten().next().map(|(lane, _)| lane) {
            need(self.send_radio, Turn::Send(lane));
        }
        let blocked = waiting.is_some() && sendable == [None, None];
        // While it holds credit, the next move is this node's.
        let moving = waiting.is_some() && self.credit.covers(self.last_number + 1);
        if blocked || !moving && !self.recovery.is_idle() {
            let timeout = self.recovery.timeout(channel) + radios[self.send_radio].slack(now);
            self.liveness.expect_answer(now + timeout + self.answer_delay(channel));
        }
        if self.liveness.probe_due {
            need(self.probe_radio(), Turn::Probe);
        }
        if self.must_ask(now, channel) {
            need(self.send_radio, Turn::Probe);
        }
        if let Some(lane) = self.grant_is_due(&radios[self.receive_radio]) {
            need(self.receive_radio, Turn::Grant(lane));
        }
        if self.receipts.ack_due.is_some_and(|due| due <= now) {
            need(self.ack_radio(), Turn::Control);
        }
        self.receipts.ack_due.filter(|due| *due > now).into_iter().chain(self.liveness.deadline()).min()
    }

    pub fn end(mut self, peer: NodeId, radios: &mut [Radio], events: &mut VecDeque<Event>) {
        self.grant.cancel(&mut radios[self.receive_radio]);
        self.counted_on.into_iter().for_each(|radio| radios[radio].meetings -= 1);
        if self.is_up() {
            events.push_back(Event::Down { peer });
        }
    }

    fn grant_is_due(&self, radio: &Radio) -> Option<Lane> {
        let due = self.grant.is_due(&radio.channel, self.recovery.min_round_trip(), self.credit.asked.is_some());
        due.filter(|&lane| self.grant.is_affordable(lane, radio))
    }

    /// One padded frame goes at a time, and only while no data can try the link instead.
    fn may_survey(&self) -> bool {
        self.surveys && self.is_up() && self.waiting().is_none() && self.recovery.is_idle() && self.liveness.is_calm()
    }

    fn ack_radio(&self) -> usize {
        self.late_probe_radio.unwrap_or(self.receive_radio)
    }

    fn probe_radio(&self) -> usize {
        self.liveness.trial_radio.unwrap_or(self.send_radio)
    }

    /// How long the peer may hold back its next acknowledgement.
    fn answer_delay(&self, channel: &Channel) -> Duration {
        match self.credit.asked {
            Some(_) => self.credit.wait,
            None if self.recovery.is_at_leisure() => LEISURE,
            None => channel.ack_delay(),
        }
    }

    /// Whether waiting to hear of a loss costs far more than a second copy of the frame.
    fn echoes(&self, channel: &Channel) -> [bool; 2] {
        let round_trip = self.recovery.min_round_trip();
        let is_likely = self.is_lossy && round_trip >= channel.long_round_trip();
        let is_dear = round_trip >= URGENT_ECHO_FROM.max(channel.long_round_trip() / 4);
        [is_likely || is_dear, is_likely]
    }

    /// The most urgent lane that has something to send.
    fn waiting(&self) -> Option<Lane> {
        Lane::ALL.into_iter().find(|lane| self.sending[*lane as usize].has_work(self.window))
    }

    /// The lanes down to `lowest` that frame `number` could carry, and how long it could then be.
    fn sendable(&self, now: Instant, number: u64, lowest: Lane, channel: &Channel) -> [Option<(Lane, usize)>; 2] {
        Lane::ALL.map(|lane| {
            let ready = lane <= lowest && self.sending[lane as usize].has_work(self.window);
            if !ready || self.liveness.suspects_cut() {
                return None;
            }
            // A whole lane waits for a repair, so that must not wait a long round trip for credit.
            let round_trip = self.recovery.min_round_trip();
            let is_pressing = round_trip > LONG_ROUND_TRIP && self.sending[lane as usize].has_lost();
            let rank = if is_pressing { Lane::Urgent } else { lane };
            Some((lane, self.credit.room(now, number, rank, channel, round_trip)?))
        })
    }

    /// Whether the most urgent lane is stuck, and the peer does not know.
    fn must_ask(&self, now: Instant, channel: &Channel) -> bool {
        self.waiting().is_some_and(|lane| {
            self.credit.asked.is_none_or(|asked| lane < asked)
                && self.liveness.probes == 0
                && self.sendable(now, self.last_number + 1, lane, channel)[lane as usize].is_none()
        })
    }
}
