//! Takes in one frame.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::{Instant, Malformed, NodeId};

use super::receipts::Receipts;
use super::{FIRST_PATIENCE, Meeting};
use crate::ip::earshot::THRONG;
use crate::ip::radio::Radio;
use crate::session::Session;
use crate::wire::{Ack, Frame, Header, Pair, Reply};
use crate::{Event, Lane, MIN_MTU};

/// A frame that has been decrypted and parsed.
pub struct Arrival<'a> {
    pub(super) number: u64,
    pub(super) number_bytes: usize,
    pub(super) bytes: usize,
    pub(super) frame: Frame<'a>,
}

impl<'a> Arrival<'a> {
    pub fn is_probe(&self) -> bool {
        self.frame.flags.reply == Reply::Now
    }

    /// `meeting` is `None` for one that has yet to start.
    pub fn open(session: &Session, meeting: Option<&Meeting>, datagram: &'a mut [u8]) -> Option<Self> {
        let header = Header::parse(datagram)?;
        let unused = Receipts::default();
        let receipts = meeting.map_or(&unused, |meeting| &meeting.receipts);
        let (number, bytes) = (receipts.fresh_number(header.number)?, datagram.len());
        let frame = Frame::parse(header.flags, session.open(number, header.bytes(), datagram)?).ok()?;
        Some(Self { number, number_bytes: header.number.bytes, bytes, frame })
    }
}

impl Meeting {
    /// How many frames were missed just before this one.
    pub fn gap_before(&self, arrival: &Arrival) -> u64 {
        arrival.number.saturating_sub(self.receipts.largest + 1)
    }

    /// Returns whether the frame was taken, and so cannot be replayed.
    ///
    /// An error means that the peer has broken the protocol, and the meeting cannot go on.
    pub fn receive(
        &mut self,
        now: Instant,
        radio: usize,
        Arrival { number, number_bytes, bytes, frame }: Arrival,
        session: &Session,
        radios: &mut [Radio],
        events: &mut VecDeque<Event>,
    ) -> Result<bool, Malformed> {
        let peer = session.certificate.node;
        let newest = number > self.receipts.largest;
        if frame.ack.is_some() && self.should_move_to(now, peer, radio, radios) {
            let Radio { links, channel, .. } = &mut radios[radio];
            links.take_up(now, peer, channel);
            self.move_to(radio);
        }
        // One that was overtaken says nothing new, and its number could be misread.
        if let Some(ack) = frame.ack.as_ref().filter(|_| number > self.acked_by) {
            self.acked_by = number;
            // Traffic on another radio can keep a probe from being timed, and must not keep the meeting from starting.
            let waited = self.recovery.longest_wait(now);
            self.acknowledged(now, peer, radio, ack, radios)?;
            let min_round_trip = self.recovery.round_trip.map_or(waited, |round_trip| round_trip.min);
            self.surveys = radios[self.send_radio].needs_survey(peer);
            self.report_cost(session, min_round_trip, &radios[self.send_radio], events);
        }
        // Data that cannot be taken is left unacknowledged, and comes again.
        let has_room = |lane: Lane, offset| self.is_up() && self.receiving[lane as usize].has_room(offset, self.window);
        if !frame.segments.iter().all(|segment| has_room(segment.lane, segment.offset)) {
            return Ok(false);
        }
        if frame.ack.is_some() && number < self.acked_by && radio == self.send_radio && self.liveness.suspects_cut() {
            // The radio works. It is only slower than the one that was probed meanwhile.
            self.liveness.restart(FIRST_PATIENCE);
        }
        if frame.flags.reply != Reply::Never && number > self.addressed_by {
            // Even if an acknowledgement on a quicker radio has overtaken it. Answers there would overtake in turn.
            self.addressed_by = number;
            self.answer_on(radio, radios);
        }
        if newest {
            self.liveness.heard(now, self.is_lossy);
            self.grant.pollable = session.dialect.has_polling().then_some(peer);
            self.account(now, peer, number, bytes, &frame, radios);
            if self.is_up() {
                self.report_cost(session, Duration::ZERO, &radios[self.send_radio], events);
            }
        } else if frame.flags.reply == Reply::Now && radio != self.receive_radio {
            self.late_probe_radio = Some(radio);
        } else if self.receipts.is_reordered_on(radio) {
            radios[radio].airtime.came_late(radios[radio].channel.airtime(bytes));
        }
        if frame.flags.reply == Reply::Now && self.liveness.suspects_cut() {
            self.liveness.stir();
        }
        self.receipts.record(now, number, number_bytes, frame.flags.reply, (radio, &radios[radio]));
        for segment in &frame.segments {
            let lane = segment.lane;
            let mut deliver = |bytes| events.push_back(Event::Record { peer, lane, bytes });
            self.receiving[lane as usize].receive(segment.offset, segment.bytes, &mut deliver)?;
        }
        Ok(true)
    }

    /// Whether the peer's next grant goes ahead of others'. Only one that meets most of this radio's throng has long turns.
    pub fn keeps_its_turn(&self, radio: &Radio) -> bool {
        self.credit.crowd > THRONG.max(radio.crowd / 2) && self.grant.is_in_mid_turn()
    }

    /// Tells the peer how its marked frame was timed. After a short one it may be sending slowly until it knows.
    pub fn report_pair(&mut self, now: Instant, radio: usize, pair: Pair) {
        if radio == self.ack_radio() {
            self.receipts.pair = Some(pair);
            if self.receipts.has_unreported() && usize::from(pair.bytes) <= MIN_MTU {
                self.receipts.ack_due = Some(now);
            }
        }
    }

    fn answer_on(&mut self, radio: usize, radios: &mut [Radio]) {
        if radio != self.receive_radio {
            self.grant.cancel(&mut radios[self.receive_radio]);
            self.receive_radio = radio;
        }
    }

    fn account(&mut self, now: Instant, peer: NodeId, number: u64, bytes: usize, frame: &Frame, radios: &mut [Radio]) {
        let radio = &mut radios[self.receive_radio];
        let missing = number - self.receipts.largest - 1;
        // A survey serves both ends. The probe that follows a padded frame tells of one that was lost.
        let missed_padding = frame.flags.follows && missing > 0;
        if (frame.is_padded || missed_padding) && radio.needs_survey(peer) {
            radio.note_frame(now, peer, radio.channel.frame_bytes, !frame.is_padded);
        }
        let is_bare = frame.flags.reply == Reply::Never && frame.flags.wants.is_none() && !frame.is_padded;
        // What is missing between two bare acknowledgements was most likely another. More than a few were a cut.
        if std::mem::replace(&mut self.heard_bare, is_bare) && is_bare && missing <= 3 {
            radio.links.note_short(now, peer, missing);
        }
        radio.links.to(now, peer).heard_frame(missing > 0 && !missed_padding);
        radio.hearing.heard_frame(now, missing > 0, &radio.channel);
        self.grant.redeem(now, missing, bytes, !frame.segments.is_empty(), radio);
        self.grant.wanted = frame.flags.wants;
        if frame.flags.wants.is_none() {
            self.grant.cancel(radio);
        }
        self.grant.report_use(now, radio);
    }

    fn acknowledged(
        &mut self,
        now: Instant,
        peer: NodeId,
        radio: usize,
        ack: &Ack,
        radios: &mut [Radio],
    ) -> Result<(), Malformed> {
        let largest = ack.largest.at_least(self.recovery.largest_acked);
        if largest > self.last_number {
            return Err(Malformed("acknowledges a frame that was never sent"));
        }
        if let Some(pair) = ack.detail.as_ref().and_then(|detail| detail.pair) {
            radios[radio].measure(now, pair);
            self.timed_by_peer = self.timed_by_peer.saturating_add(1);
        }
        let channel = radios[radio].channel;
        let progress = largest > self.recovery.largest_acked;
        let arrived_bytes =
            self.recovery.settle(now, (peer, radio, &mut radios[radio]), (largest, ack), &mut self.sending);
        if ack.detail.is_some() || !self.is_up() {
            let windows = radios.iter().map(|radio| radio.lane_window(self.recovery.min_round_trip()));
            self.window = windows.max().unwrap_or_default();
        }
        if arrived_bytes > 0 {
            radios[radio].airtime.relay_phase.passed_on(channel.airtime_of_frames(arrived_bytes));
        }
        if radio != self.send_radio {
            self.liveness.reprieve();
            return Ok(());
        }
        self.credit.accept(now, largest, ack, self.recovery.bytes_in_flight, &channel);
        if let Some(poll) = ack.detail.as_ref().filter(|detail| detail.polls && self.credit.asked.is_some()) {
            let unsent = u64::from(poll.credit).saturating_sub(self.last_number - largest);
            radios[radio].airtime.governor.polled = unsent.min(2 * channel.batch);
        }
        if progress || arrived_bytes > 0 || self.liveness.probes == 0 && !self.liveness.probe_due {
            self.liveness.answered(largest);
            if self.recovery.round_trip.is_none() {
                // The answer named a later frame than the probe, so it could not be timed.
                self.liveness.challenge(FIRST_PATIENCE);
            }
        }
        Ok(())
    }

    /// Given an acknowledgement on it, which shows that it works both ways.
    fn should_move_to(&self, now: Instant, peer: NodeId, radio: usize, radios: &[Radio]) -> bool {
        self.tried_radio == Some(radio)
            && (radios[radio].is_better_than(&radios[self.send_radio], now, peer) || self.liveness.suspects_cut())
    }

    fn move_to(&mut self, radio: usize) {
        (self.send_radio, self.tried_radio) = (radio, None);
        self.recovery.move_to(radio);
        self.credit.forget();
        self.liveness.restart(FIRST_PATIENCE);
    }

    fn report_cost(
        &mut self,
        session: &Session,
        min_round_trip: Duration,
        radio: &Radio,
        events: &mut VecDeque<Event>,
    ) {
        let (peer, cost) = (session.certificate.node, radio.cost_to(session.certificate.node));
        let was_metered = std::mem::replace(&mut self.was_metered, radio.is_metered);
        events.push_back(match self.cost {
            None => Event::Up { peer, certificate: session.certificate.clone(), cost, min_round_trip },
            Some(known) if u64::from(cost.max(known)) * 10 > u64::from(cost.min(known)) * 13 => {
                Event::Cost { peer, cost }
            }
            Some(_) if was_metered != radio.is_metered => Event::Cost { peer, cost },
            Some(_) => return,
        });
        self.cost = Some(cost);
    }
}
