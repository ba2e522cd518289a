//! One radio: its airtime, its beacons, and the peers that wait for a turn on it.

mod airtime;
pub mod beacons;
mod gauge;
mod governor;
mod hearing;
mod polling;
mod quality;
mod recent;
mod recent_airtime;
mod relay_phase;
mod strain;

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role};

use self::airtime::Airtime;
pub use self::airtime::LONG_ROUND_TRIP;
use self::beacons::Beacons;
use self::gauge::Gauge;
use self::governor::Conditions;
use self::hearing::Hearing;
use self::polling::Polling;
pub use self::quality::HEAVY_LOSS;
use self::quality::Links;
use self::strain::Strain;
pub use crate::channel::Channel;
use crate::handshake::HANDSHAKE_BYTES;
use crate::ip::earshot::{FEW, THRONG};
use crate::ip::meeting::{EAGER_INTERVAL, LONGEST_ROUND_TRIP};
use crate::wire::{CALL_BYTES, Call, FIRST_FRAME, FRAME_OVERHEAD, Mark, Pair, call_version, mark_for};
use crate::{Lane, MIN_MTU, RadioReport, RadioSpec};
use embermesh_hop::lane::{order, streak_after};

/// A radio with more meetings than this is the hub of a crowd.
const HUB_FROM: u32 = 8;

/// Puts a metered radio behind every free one that passes anything.
const METERED_RANK: u32 = u32::MAX / 2;

/// What a radio usually queues before it drops anything.
const FULL_QUEUE: Duration = Duration::from_millis(200);

/// The share of a channel below which it counts as full of others' traffic.
const HELD_BACK_BELOW: f32 = 0.15;

/// Saving frames ends the queue that called for it, so it goes on for this long after the last.
const CONTESTED_FOR: Duration = Duration::from_secs(60);
/// Among busy carriers an acknowledgement waits this much longer for a ride, and so does the probe for one that is missing.
const SLACK: Duration = Duration::from_millis(600);
/// The posts in a crowd keep this share of its channel between them, however late their answers are.
const POSTS_SHARE: f32 = 0.1;
/// As a share of its time.
const BUSY_HUB_FROM: f32 = 0.25;

/// A hub that polls awaits this many frames beyond those of a round trip, so that its channel is never idle.
const POLLED_AHEAD: u64 = 2;
const MOST_OTHER_HUBS: u32 = 2;

/// A fast radio is fed several frames at each wake-up.
const SHORTEST_SLEEP: Duration = Duration::from_millis(2);
/// One probe for each silent peer takes one part in this many of a duty cycle, at most.
const CHECKS_PART: f64 = 16.0;

/// What a peer can wait for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Turn {
    /// An acknowledgement.
    Control,
    /// A probe, or a request for credit.
    Probe,
    Greeting,
    Send(Lane),
    Grant(Lane),
}

impl Turn {
    const COUNT: usize = 7;

    pub fn index(self) -> usize {
        match self {
            Self::Control => 0,
            Self::Probe => 1,
            Self::Greeting => 2,
            Self::Send(lane) => 3 + lane as usize,
            Self::Grant(lane) => 5 + lane as usize,
        }
    }
}

pub struct Radio {
    /// As measured.
    pub channel: Channel,
    pub gauge: Gauge,
    /// The last datagram heard, if it was as long as a mark.
    mark: Option<Mark>,
    pub links: Links,
    strain: Strain,
    /// The shortest round trip on any of its links.
    promptest: Duration,
    /// When the node last woke from a pause. The round trips of frames from before then say nothing of the radio.
    pub woke_at: Instant,
    /// The meetings that began on it. Only they can send to it.
    pub meetings: u32,
    /// How many batches of credit it has granted.
    pub grants: u32,
    pub airtime: Airtime,
    /// By lane, the earliest that its duty cycle lets it send. What belongs to no lane counts as urgent.
    pub allowed: [Instant; 2],
    duty_cycle: f64,
    pub is_metered: bool,
    /// See [`Link::limit_credit`](crate::Link::limit_credit).
    pub most_credit_bytes: u64,
    next_beacon_allowed: Instant,
    pub beacons: Beacons,
    pub hearing: Hearing,
    pub polling: Polling,
    /// The neighbours in earshot.
    pub crowd: u32,
    /// That of the node that it belongs to.
    pub role: Role,
    /// By turn. A peer that is popped may no longer need its turn.
    queues: [VecDeque<NodeId>; Turn::COUNT],
    send_streak: u8,
    grant_streak: u8,
    /// A queue is expected until then, whether or not one has been seen.
    warned_until: Instant,
    greeted_at: Instant,
    greeted_last: bool,
    /// Who gets the next turn, to complete a pair; and whether the present turn is such a one.
    pair_for: Option<NodeId>,
    pub completes_pair: bool,
}

impl Radio {
    pub fn new(spec: RadioSpec, role: Role, now: Instant) -> Self {
        let channel = Channel::new(spec);
        Self {
            channel,
            gauge: Gauge::new(spec),
            mark: None,
            links: Links::new(now),
            strain: Strain::default(),
            promptest: LONGEST_ROUND_TRIP,
            woke_at: Instant::ZERO,
            meetings: 0,
            grants: 0,
            airtime: Airtime::new(channel, now),
            beacons: Beacons::new(role, &channel, spec.is_metered, now),
            allowed: [Instant::ZERO; 2],
            duty_cycle: spec.duty_cycle,
            is_metered: spec.is_metered,
            most_credit_bytes: u64::MAX,
            next_beacon_allowed: Instant::ZERO,
            hearing: Hearing::default(),
            polling: Polling::default(),
            crowd: 0,
            role,
            queues: Default::default(),
            send_streak: 0,
            grant_streak: 0,
            warned_until: Instant::ZERO,
            greeted_at: Instant::ZERO,
            greeted_last: false,
            pair_for: None,
            completes_pair: false,
        }
    }

    pub fn report(&self, now: Instant) -> RadioReport {
        RadioReport {
            rounds: None,
            crowd: if self.crowd > FEW { self.crowd } else { 0 },
            configured_bps: self.gauge.told().rate_bps(),
            measured_bps: self.gauge.knows_rate().then(|| self.channel.rate_bps()),
            frame_price: Duration::from_nanos(self.channel.price),
            clean_cost: if self.gauge.is_sure_of_rate() { &self.channel } else { self.gauge.told() }.cost(0.0),
            load: self.airtime.load(now, Duration::from_secs(10)),
            pace: self.airtime.governor.share(now),
            contenders: self.contenders(now),
        }
    }

    /// A crowd that fills the channel loses datagrams on the best of links, and would only swamp its modems.
    pub fn explains_loss(&self, now: Instant) -> bool {
        self.crowd > 1 && self.is_held_back(now)
    }

    /// By a margin, so that chance in their measures cannot swap two radios.
    pub fn is_better_than(&self, other: &Self, now: Instant, peer: NodeId) -> bool {
        self.rank(now, peer) < other.rank(now, peer) / 8 * 7
    }

    /// Of the radios that reach a neighbour, the one with the lowest is best.
    pub fn rank(&self, now: Instant, peer: NodeId) -> u32 {
        self.links.rank(now, peer, &self.channel).saturating_add(if self.is_metered { METERED_RANK } else { 0 })
    }

    /// Microseconds of airtime to get 1,000 bytes to a neighbour, repeats included.
    pub fn cost_to(&self, peer: NodeId) -> u32 {
        self.links.cost(peer, &self.channel)
    }

    /// What a link may turn out to cost. It is worth a meeting to find out if that beats a poor link.
    pub fn prospect(&self, peer: NodeId) -> u32 {
        self.links.prospect(peer, &self.channel)
    }

    /// Both ends must agree on it, so it follows the configured rate.
    pub fn lane_window(&self, min_round_trip: Duration) -> u64 {
        self.gauge.told().lane_window(min_round_trip)
    }

    /// Times a datagram that has just arrived, if the one before it was its mark.
    pub fn time(&mut self, now: Instant, datagram: &[u8]) -> Option<Pair> {
        let mark = std::mem::replace(&mut self.mark, datagram.try_into().ok());
        let gap_us = u32::try_from((now - self.airtime.heard_before).as_micros()).ok()?;
        (mark? == mark_for(datagram)?).then_some(Pair { bytes: datagram.len() as u16, gap_us })
    }

    /// Takes the timing of a datagram that has proved genuine.
    pub fn measure(&mut self, now: Instant, pair: Pair) {
        // Calls would come between every pair. The radio would then seem too full to send, and never be measured again.
        let is_slower = u64::from(pair.gap_us) * 1000 > self.channel.airtime(pair.bytes.into());
        if !(is_slower && self.airtime.is_full_of_calls(now)) {
            self.channel = self.gauge.measure(pair);
            tracing::trace!(?pair, bps = self.channel.rate_bps(), price_ns = self.channel.price, "measured");
            self.airtime.retune(now, self.channel);
        }
    }

    /// Has the peer's next frame go at once, behind the one that is being composed.
    pub fn pair_with(&mut self, peer: NodeId) {
        self.pair_for = Some(peer);
    }

    /// The mark to send ahead of a datagram. The peer may be new, so a handshake has one.
    pub fn mark(&mut self, datagram: &[u8]) -> Option<Mark> {
        let is_in_a_crowd = self.is_in_a_fast_crowd();
        let is_wanted = match datagram[0] {
            FIRST_FRAME.. => self.gauge.wants_mark(datagram.len(), &self.channel, is_in_a_crowd),
            first if call_version(first).is_some() => false,
            _ => {
                self.gauge.shook_hands();
                self.gauge.marks_handshakes()
            }
        };
        mark_for(datagram).filter(|_| is_wanted)
    }

    pub fn handshake_airtime(&self) -> u64 {
        let mark = if self.gauge.marks_handshakes() { self.channel.airtime(size_of::<Mark>()) } else { 0 };
        mark + self.channel.airtime(HANDSHAKE_BYTES)
    }

    /// How long the next frame to a neighbour may be. Until the radio has been timed, short ones give it more tries.
    pub fn next_frame_bytes(&mut self, now: Instant, peer: NodeId) -> usize {
        let bytes = self.links.to(now, peer).next_frame_bytes(&self.channel);
        if self.gauge.knows_rate() { bytes } else { bytes.min(MIN_MTU) }
    }

    pub fn knows_rate(&self) -> bool {
        self.gauge.knows_rate()
    }

    pub fn is_sure_of_rate(&self) -> bool {
        self.gauge.is_sure_of_rate()
    }

    pub fn needs_survey(&self, peer: NodeId) -> bool {
        self.links.needs_survey(peer, &self.channel)
    }

    /// A frame of `bytes` has been answered `delay` later than the promptest on its link. Credit deals with a queue
    /// that the link's own two radios explain, so the governor hears only of others.
    pub fn unexplained(&self, now: Instant, bytes: usize, delay: Duration, peer_is_full: bool) -> Duration {
        let queueing = delay.saturating_sub(Duration::from_nanos(self.channel.airtime_of_frames(bytes)));
        if peer_is_full || self.is_full(now) { Duration::ZERO } else { queueing }
    }

    pub fn answered(&mut self, now: Instant, sent_at: Instant, queueing: Duration) {
        self.airtime.governor.answered(now, sent_at, queueing, &self.conditions());
        if queueing <= self.channel.tolerance() {
            self.strain.answered_in_time();
        }
    }

    /// Notes a round trip, and returns what a link's shortest should be if it is no farther than the others.
    pub fn timed(&mut self, round_trip: Duration) -> Duration {
        self.promptest = self.promptest.min(round_trip);
        self.promptest + Duration::from_nanos(self.channel.frame)
    }

    /// The least time until a meeting's next probe, given the `usual` for its crowd.
    pub fn probed(&mut self, now: Instant, usual: Duration, timeout: Duration, is_repeat: bool) -> Duration {
        if is_repeat {
            self.repeated(now, usual, timeout);
        }
        // A probe that joins a queue only makes it longer.
        self.strain.stretch(now, usual).max(self.airtime.governor.queueing(now))
    }

    /// A greeting or first probe goes again, after `waited`. Its answer may only be far away, but where many start
    /// together these repeats would fill the channel before any answer could show a queue. Those of a
    /// slow crowd are far enough apart already.
    pub fn repeated_opening(&mut self, now: Instant, waited: Duration) {
        let usual = self.channel.probe_spacing(self.crowd);
        if self.crowd > 1 && usual < LONGEST_ROUND_TRIP / 4 {
            self.repeated(now, usual, waited);
        }
    }

    fn repeated(&mut self, now: Instant, usual: Duration, timeout: Duration) {
        self.strain.repeated_probe(now, self.airtime.heard_at, usual);
        if self.strain.is_high(now) && now < self.airtime.heard_at + timeout {
            let sent_at = Instant::ZERO + (now - Instant::ZERO).saturating_sub(timeout);
            self.airtime.governor.cut(now, sent_at, &self.conditions());
        }
    }

    /// Whether frames must wait for this radio's other traffic. One flow alone never waits for itself, however fast.
    pub fn is_full(&self, now: Instant) -> bool {
        self.airtime.is_busy(now) && (self.airtime.goes_both_ways(now) || self.waiting(Turn::Grant) > 1)
    }

    /// Whether queues, here or on the way, are likely to be overflowing.
    pub fn is_congested(&self, now: Instant) -> bool {
        self.strain.is_high(now) || self.airtime.governor.has_cut_lately(now)
    }

    /// Whether others leave this radio only a small part of its channel just now.
    pub fn is_held_back(&self, now: Instant) -> bool {
        self.airtime.governor.has_cut_lately(now) && self.airtime.governor.share(now) < HELD_BACK_BELOW
    }

    /// Whether frames are worth saving at the price of some delay. That adds up along a path, and only among carriers are paths
    /// short and the talk that keeps them heavy. A slow radio spaces its probes and acknowledgements widely anyway.
    /// But on any channel that a crowd has filled, its queues cost more time than that.
    pub fn is_contested(&self, now: Instant) -> bool {
        self.is_in_a_crowd(now) && self.is_held_back(now) || self.is_among_busy_carriers(now)
    }

    fn is_among_busy_carriers(&self, now: Instant) -> bool {
        let has_carriers = self.beacons.hubs[1] > 0 || self.role.is_carrier();
        // The hub of a throng takes its queues for its own doing, and so makes no cuts.
        let is_busy_hub = || self.crowd > THRONG && self.airtime.load(now, Duration::from_secs(1)) > BUSY_HUB_FROM;
        let has_queued = || self.airtime.governor.has_cut_within(now, CONTESTED_FOR) || is_busy_hub();
        has_carriers && !self.channel.is_slow() && self.is_in_a_crowd(now) && (self.expects_queues(now) || has_queued())
    }

    fn is_in_a_crowd(&self, now: Instant) -> bool {
        self.crowd.max(self.beacons.largest_crowd(now)) > FEW
    }

    fn is_in_a_fast_crowd(&self) -> bool {
        self.crowd > FEW && !self.channel.is_slow()
    }

    pub fn expects_queues(&self, now: Instant) -> bool {
        now < self.warned_until && !self.channel.is_slow()
    }

    pub fn expect_queues(&mut self, now: Instant) {
        self.warned_until = now + CONTESTED_FOR;
    }

    /// How much later than usual an answer may be sent, or be expected. Probes for answers that only queue can fill a channel.
    pub fn slack(&self, now: Instant) -> Duration {
        if self.is_among_busy_carriers(now) { SLACK } else { Duration::ZERO }
    }

    /// A post's greetings and receipts are what empties a crowd's channel, so it does not make way for the crowd.
    fn is_post_of_a_crowd(&self) -> bool {
        self.role == Role::Post && self.is_in_a_fast_crowd()
    }

    /// How many contend for the channel, or none if it is not known to be full. Where a node hears only a few, most
    /// are out of its earshot, and show only in the throng that a neighbour hears, or in how little of the channel it is left.
    pub fn contenders(&self, now: Instant) -> u32 {
        let governor = &self.airtime.governor;
        let throng = Some(self.beacons.largest_crowd(now)).filter(|&crowd| crowd > THRONG);
        match self.crowd.max(throng.unwrap_or(0)) {
            crowd if crowd > FEW && governor.suspects_sharing(now) => crowd,
            _ if self.is_held_back(now) => ((1.0 / governor.share(now)) as u32).min(2 * THRONG),
            _ => 0,
        }
    }

    /// The least time between a meeting's bare acknowledgements. One does for all that has come meanwhile.
    pub fn ack_spacing(&self, now: Instant) -> Duration {
        if self.is_congested(now) {
            self.airtime.governor.queueing(now).min(Duration::from_secs(2))
        } else {
            Duration::ZERO
        }
    }

    /// A frame has crossed the link to a neighbour, or failed to.
    pub fn note_frame(&mut self, now: Instant, peer: NodeId, bytes: usize, lost: bool) {
        // A full queue drops long frames first. That is no fault of the link's, and repricing it would only add adverts.
        if self.strain.is_high(now) || self.airtime.governor.queueing(now) > FULL_QUEUE.max(self.channel.tolerance()) {
            return;
        }
        let to_survey = self.links.note(now, peer, bytes, lost, &self.channel);
        self.queues[Turn::Control.index()].extend(to_survey);
    }

    pub fn sent(&mut self, now: Instant, datagram_bytes: usize) {
        let airtime = self.channel.airtime(datagram_bytes);
        self.airtime.sent(now, airtime);
        self.gauge.sent(now, datagram_bytes);
        if self.hearing.is_deaf(now, self.crowd, &self.channel) {
            // A crowd whose probes can take their full quarter of the radio is left half of it, and a smaller one less.
            let fullness = self.channel.probe_spacing(self.crowd).div_duration_f32(EAGER_INTERVAL).min(1.0);
            self.airtime.fear(now, (airtime as f32 * fullness) as u64);
        }
    }

    /// `lost` of the caller's beacons went missing before this one.
    pub fn heard_beacon(&mut self, now: Instant, call: &Call, lost: u32) {
        self.hearing.heard_beacon(now, call.interval());
        self.links.note_short(now, call.node, lost.into());
        self.airtime.fear(now, u64::from(lost) * self.channel.airtime(CALL_BYTES));
    }

    pub fn enqueue(&mut self, turn: Turn, peer: NodeId, goes_first: bool) {
        let queue = &mut self.queues[turn.index()];
        if goes_first { queue.push_front(peer) } else { queue.push_back(peer) }
    }

    /// Whose turn it is. Grants and data come before bare acknowledgements, since those can ride along.
    pub fn next_turn(&mut self, now: Instant) -> Option<(Turn, NodeId)> {
        self.completes_pair = self.pair_for.is_some();
        if let Some(peer) = self.pair_for.take() {
            return Some((Turn::Control, peer));
        }
        if self.is_idle() || now < self.gate() {
            return None;
        }
        let grant = order(self.grant_streak)
            .into_iter()
            .find(|lane| self.waits(Turn::Grant(*lane)) && self.grant_gate(*lane) <= now);
        let lowest = self.lowest_lane(now);
        // Urgent frames go early and can keep the normal gate shut, so the turn that is owed is one of theirs.
        let is_owed = lowest.is_some() && self.waits(Turn::Send(Lane::Urgent));
        let may_send = |lane| Some(lane) <= lowest || is_owed && self.allowed[lane as usize] <= now;
        let send = order(self.send_streak).into_iter().find(|&lane| self.waits(Turn::Send(lane)) && may_send(lane));
        let turn = if self.waits(Turn::Greeting) && self.greeting_gate() <= now {
            self.greeted_at = now;
            self.airtime.governor.sent(now, self.channel.airtime(HANDSHAKE_BYTES), &self.channel);
            Turn::Greeting
        } else if let Some(lane) = grant {
            self.grant_streak = streak_after(lane, self.grant_streak);
            Turn::Grant(lane)
        } else if let Some(lane) = send {
            let is_contested = self.waits(Turn::Send(Lane::Normal));
            self.send_streak = if is_contested { streak_after(lane, self.send_streak) } else { 0 };
            Turn::Send(lane)
        } else if self.waits(Turn::Probe) && self.probe_gate() <= now {
            Turn::Probe
        } else if self.airtime.control_gate() <= now {
            Turn::Control
        } else {
            return None;
        };
        self.greeted_last = turn == Turn::Greeting || matches!(turn, Turn::Control | Turn::Probe) && self.greeted_last;
        Some((turn, self.queues[turn.index()].pop_front()?))
    }

    /// The least urgent lane that may be sent now.
    pub fn lowest_lane(&self, now: Instant) -> Option<Lane> {
        if self.completes_pair || self.normal_gate() <= now {
            Some(Lane::Normal)
        } else {
            (self.airtime.urgent_gate() <= now).then_some(Lane::Urgent)
        }
    }

    pub fn deadline(&self, now: Instant) -> Instant {
        let mut deadline = self.beacon_gate();
        if self.is_idle() {
            return deadline;
        }
        for (turn, gate) in [
            (Turn::Control, self.airtime.control_gate()),
            (Turn::Probe, self.probe_gate()),
            (Turn::Greeting, self.greeting_gate()),
            (Turn::Send(Lane::Urgent), self.airtime.urgent_gate()),
            (Turn::Send(Lane::Normal), self.normal_gate()),
            (Turn::Grant(Lane::Urgent), self.grant_gate(Lane::Urgent)),
            (Turn::Grant(Lane::Normal), self.grant_gate(Lane::Normal)),
        ] {
            if self.waits(turn) {
                let gate = gate.max(self.gate());
                deadline = deadline.min(if gate > now { gate.max(now + SHORTEST_SLEEP) } else { gate });
            }
        }
        deadline
    }

    /// Whether senders can be spared from asking for credit.
    pub fn is_open(&self, now: Instant) -> bool {
        self.waiting(Turn::Grant) == 0
            && self.airtime.control_gate() <= now
            && self.airtime.grant_gate(Lane::Urgent) <= now + Duration::from_nanos(self.channel.frame)
    }

    /// Counts a batch that has been granted as a poll, if this is a hub that polls. Returns whether it is.
    pub fn poll(&mut self, now: Instant, peer: NodeId) -> bool {
        let polls = self.polls(now);
        if polls {
            self.polling.poll(now, peer, self.channel.batch, self.waiting(Turn::Grant) > 0);
        }
        polls
    }

    /// Among many hubs most traffic is not its own, and polling would only shrink its share. And senders that all hear
    /// one another share one queue, which their governors keep short.
    fn polls(&self, now: Instant) -> bool {
        let is_own_throng = self.crowd > THRONG && self.beacons.hubs.iter().sum::<u32>() <= MOST_OTHER_HUBS;
        let is_spread_out = self.beacons.largest_crowd(now) < self.crowd / 2;
        self.role != Role::Sensor && is_own_throng && is_spread_out && self.airtime.governor.suspects_sharing(now)
    }

    /// When a peer that asks for credit now can expect it.
    pub fn grant_wait(&self, now: Instant) -> Duration {
        let turns = self.waiting(Turn::Grant);
        let wait = self.airtime.wait(now, turns, self.waiting(Turn::Send) > 0);
        if self.polls(now) { wait.max(self.polling.wait(turns)) } else { wait }
    }

    pub fn beacon_gate(&self) -> Instant {
        let due = self.beacons.due.max(self.beacons.held_until);
        due.max(self.next_beacon_allowed).max(self.allowed[Lane::Urgent as usize])
    }

    pub fn beaconed(&mut self, now: Instant) {
        let share = if self.is_post_of_a_crowd() { POSTS_SHARE / (self.beacons.hubs[0] + 1) as f32 } else { 0.0 };
        self.airtime.governor.keep_at_least(now, share, &self.channel);
        if self.duty_cycle < 1.0 {
            let airtime = Duration::from_nanos(self.channel.airtime(CALL_BYTES));
            self.next_beacon_allowed = now + airtime.div_f64(self.duty_cycle / 8.0);
        }
    }

    /// The least silence for which its duty cycle can afford to check on each peer.
    pub fn checks_apart(&self) -> Duration {
        if self.duty_cycle >= 1.0 {
            return Duration::ZERO;
        }
        let probes = Duration::from_nanos(self.channel.airtime(FRAME_OVERHEAD)) * self.meetings;
        probes.mul_f64(CHECKS_PART / self.duty_cycle)
    }

    /// Nothing goes before this.
    fn gate(&self) -> Instant {
        self.gauge.gate().max(self.allowed[Lane::Urgent as usize])
    }

    fn normal_gate(&self) -> Instant {
        self.airtime.normal_gate().max(self.allowed[Lane::Normal as usize])
    }

    /// While data waits, greetings have every other turn: no fewer, and no more.
    fn greeting_gate(&self) -> Instant {
        if self.is_post_of_a_crowd() {
            // Until they are met, its neighbours send to it through one another.
            return self.airtime.ungoverned_gate();
        }
        if self.greeted_last && self.waiting(Turn::Send) + self.waiting(Turn::Grant) > 0 {
            return Instant::from_micros(u64::MAX);
        }
        let handshake = Duration::from_nanos(self.channel.airtime(HANDSHAKE_BYTES));
        self.airtime.normal_gate().max(self.greeted_at + (self.strain.stretch(self.greeted_at, handshake) - handshake))
    }

    fn conditions(&self) -> Conditions {
        let (channel, promptest, crowd) = (self.channel, self.promptest, self.crowd);
        Conditions { channel, promptest, crowd, waiting: self.waiting(Turn::Send) }
    }

    fn probe_gate(&self) -> Instant {
        self.airtime.control_gate().max(self.airtime.governor.urgent_gate())
    }

    fn grant_gate(&self, lane: Lane) -> Instant {
        // A hub's many senders would otherwise take a batch between any two of its urgent turns.
        let has_urgent = self.meetings > HUB_FROM && self.waits(Turn::Send(Lane::Urgent));
        let yields = lane == Lane::Normal && has_urgent && self.airtime.owes_urgent();
        if yields || self.airtime.owes_sending(lane) && self.waiting(Turn::Send) > 0 {
            Instant::from_micros(u64::MAX)
        } else if lane == Lane::Normal {
            let window = POLLED_AHEAD + self.promptest.as_nanos() as u64 / self.channel.frame;
            self.airtime.grant_gate(lane).max(self.polling.gate(window))
        } else {
            self.airtime.grant_gate(lane)
        }
    }

    fn is_idle(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty)
    }

    fn waits(&self, turn: Turn) -> bool {
        !self.queues[turn.index()].is_empty()
    }

    fn waiting(&self, turn: fn(Lane) -> Turn) -> usize {
        Lane::ALL.into_iter().map(|lane| self.queues[turn(lane).index()].len()).sum()
    }
}
