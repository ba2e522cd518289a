//! Fills one frame.

use std::ops::Range;

use embermesh_bundle::{Instant, NodeId, Role, Wire};

use super::liveness::Pace;
use super::receipts::{LEISURE, milliseconds};
use super::recovery::Sent;
use super::{Meeting, OPENING_SPACING};
use crate::ip::radio::{Channel, HEAVY_LOSS, Radio, Turn};
use crate::session::Session;
use crate::wire::{Ack, AckForm, Detail, Flags, Level, Reply, Segment, TAG_BYTES, Truncated};
use crate::{Lane, Outbound};
use embermesh_hop::lane::{order, streak_after};

/// Where a frame's records come from.
pub struct Supply<'a, S> {
    pub source: &'a mut S,
    /// Scratch space for one record.
    pub record: &'a mut Vec<u8>,
}

impl Meeting {
    /// Writes whatever is due on this radio as one frame. Returns whether anything was.
    pub fn compose(
        &mut self,
        now: Instant,
        turn: Turn,
        (index, radio): (usize, &mut Radio),
        session: &Session,
        supply: Supply<impl Outbound>,
        out: &mut Vec<u8>,
    ) -> bool {
        let (channel, number) = (radio.channel, self.last_number + 1);
        let owes_ack = index == self.ack_radio() && self.receipts.ack_due.is_some_and(|due| due <= now);
        if index == self.send_radio && (owes_ack || matches!(turn, Turn::Send(_))) {
            self.wake_riders(Instant::from_micros(u64::MAX));
        }
        let may_solicit = radio.completes_pair || radio.airtime.governor.urgent_gate() <= now;
        let probing = may_solicit && self.liveness.probe_due && index == self.probe_radio();
        let lowest = radio.lowest_lane(now).filter(|_| index == self.send_radio && !probing);
        let normal_is_owed = turn == Turn::Send(Lane::Normal) || order(self.urgent_streak)[0] == Lane::Normal;
        let allowed = lowest.map(|lowest| if normal_is_owed { Lane::Normal } else { lowest });
        let sendable = allowed.map_or([None, None], |allowed| self.sendable(now, number, allowed, &channel));
        let peer = session.certificate.node;
        let can_part = radio.role.is_carrier() || session.certificate.role.is_carrier();
        if probing && can_part {
            radio.links.to(now, peer).take_on_trust();
        }
        if index == self.send_radio {
            self.surveys = radio.needs_survey(peer);
            self.review_loss(peer, radio);
        }
        // A meeting between strangers opens with a survey, so that it comes up with its price known.
        let opens = number == 1 && self.follows_handshake && self.receipts.largest == 0 && self.surveys;
        let surveying = index == self.send_radio && (opens || turn == Turn::Send(Lane::Normal) && self.may_survey());
        let probing = probing && !surveying;
        let frame_bytes = radio.next_frame_bytes(now, peer);
        let sendable = sendable.map(|lane| lane.map(|(lane, room)| (lane, room.min(frame_bytes))));
        let asking = may_solicit && index == self.send_radio && self.must_ask(now, &channel);
        let ack_due = self.receipts.ack_due.filter(|_| index == self.ack_radio());
        let ack_is_due = ack_due.is_some_and(|due| due <= now);

        // A lost segment would no longer fit beside an acknowledgement, and its tail would need a frame of its own.
        let repeating = self.sending.iter().any(|lane| lane.has_lost());
        let sendable = if repeating && ack_is_due { [None, None] } else { sendable };
        let has_company = probing || asking || sendable != [None, None] && !repeating;
        let has_ack = ack_is_due || has_company && index == self.ack_radio() && self.receipts.has_news();
        out.resize(1, 0);
        Truncated::after(self.recovery.largest_acked, number).encode(out);
        let header_bytes = out.len();
        let ack = has_ack.then(|| self.acknowledge(now, radio));
        ack.iter().for_each(|ack| ack.encode(out));
        let carried = self.load(peer, sendable, self.echoes(&channel), supply, out);
        let has_segment = [0, 1].map(|lane| !carried[lane].is_empty());
        let has_data = has_segment != [false, false];
        if surveying {
            out.resize(channel.frame_bytes - TAG_BYTES, 0);
            radio.links.to(now, peer).sent_padding();
        } else if !(has_data || probing || asking || has_ack) {
            return false;
        }

        let bytes = out.len() + TAG_BYTES;
        let credited = self.credit.covers(number);
        if has_data {
            self.credit.spend(now, number, bytes);
            radio.links.to(now, peer).sent(bytes);
            radio.hearing.sent_data(channel.airtime(bytes));
            radio.airtime.sent_data(channel.airtime(bytes), lowest == Some(Lane::Normal));
            // Only sensors form long chains, along which the waits in their queues add up.
            if [radio.role, session.certificate.role] == [Role::Sensor; 2] {
                radio.airtime.space_out(now, channel.airtime(bytes), self.recovery.queueing());
            }
        } else {
            self.credit.excuse(number, self.recovery.min_round_trip());
        }
        let wants = self.ask(now, number, index, &channel);
        if has_data && credited && wants.is_some() {
            radio.airtime.sent_backlog(now);
            if self.credit.comes_slowly(&channel) {
                radio.gauge.handle_underrated(self.timed_by_peer);
            }
        }
        let has_urgent = has_segment[Lane::Urgent as usize];
        // A radio that has not been timed sends so slowly that a grant could last for half a minute, all of it lost.
        let is_batched = credited && radio.knows_rate();
        let is_unhurried = !(has_urgent || self.is_lossy) && self.credit.is_ample(now);
        let reply = if probing || asking && !has_data {
            Reply::Now
        } else if !has_data {
            Reply::Never
        } else if is_batched && wants.is_some() && (wants == Some(Lane::Urgent) || !has_urgent) {
            Reply::AtGrant
        } else if wants.is_none() && !repeating && (is_unhurried || radio.is_contested(now)) {
            Reply::AtLeisure
        } else {
            Reply::Soon
        };
        self.last_number = number;
        if self.counted_on.is_none() {
            (self.counted_on, radio.meetings) = (Some(index), radio.meetings + 1);
        }
        if probing && index != self.send_radio {
            self.tried_radio = Some(index);
        }
        if probing && self.liveness.probes > 0 {
            // The peer may be both answering and probing, unheard.
            radio.airtime.fear(now, 2 * channel.airtime(bytes));
        }
        if reply != Reply::Never || surveying {
            radio.airtime.governor.sent(now, channel.airtime(bytes), &channel);
        }
        // Beacons go missing on a busy channel, so only data shows whether a few probes are enough.
        let few_probes_do = probing
            && (can_part || radio.expects_queues(now))
            && radio.links.get(peer).is_none_or(|link| link.loss() < 2.0 * HEAVY_LOSS);
        self.await_reply(now, reply, probing, few_probes_do, radio);
        if surveying {
            // The probe that follows shows both ends at once whether the padded frame has arrived.
            self.liveness.probe_due = true;
            radio.pair_with(peer);
        }
        let follows = radio.completes_pair;
        if reply != Reply::Never || surveying {
            let at = if follows { radio.airtime.clear_at().max(now) } else { now };
            self.recovery.sent(Sent { number, at, radio: index, bytes, reply, is_echoed: false, carried });
        }
        out[0] = Flags { reply, wants, ack: AckForm::of(ack.as_ref()), has_segment, follows }.to_byte();
        session.seal(number, header_bytes, out);
        true
    }

    fn acknowledge(&mut self, now: Instant, radio: &Radio) -> Ack {
        self.late_probe_radio = None;
        let credit = self.grant.tell();
        let terms = Detail {
            credit,
            polls: self.grant.is_polled && credit > 0,
            wait_ms: milliseconds(radio.grant_wait(now)),
            // Only those that are met can send, but the rest of a crowd may share the channel.
            crowd: Level::at_least(radio.meetings.min(radio.crowd).max(radio.crowd / 4).max(1)),
            full: radio.is_full(now),
            open: self.grant.wanted.is_none() && radio.is_open(now),
            ..Detail::default()
        };
        self.receipts.report(now, terms, radio.channel.lead(self.recovery.min_round_trip()))
    }

    /// Appends a segment from each lane that has room, and returns what they carry.
    fn load(
        &mut self,
        peer: NodeId,
        sendable: [Option<(Lane, usize)>; 2],
        echoes: [bool; 2],
        Supply { source, record }: Supply<impl Outbound>,
        out: &mut Vec<u8>,
    ) -> [Range<u64>; 2] {
        let mut carried = [0..0, 0..0];
        let mut used = out.len() + TAG_BYTES;
        for (lane, frame_bytes) in order(self.urgent_streak).into_iter().filter_map(|lane| sendable[lane as usize]) {
            let sending = &mut self.sending[lane as usize];
            let second = carried.iter().any(|range| !range.is_empty());
            let head = Segment::offset_bytes(sending.next_offset()) + if second { Segment::LENGTH_BYTES } else { 0 };
            let room = frame_bytes.saturating_sub(used + head);
            if room == 0 || second && sending.has_lost() {
                continue;
            }
            let range =
                sending.take(room as u64, echoes[lane as usize], record, |record| source.pull(peer, lane, record));
            if !range.is_empty() {
                used += head + (range.end - range.start) as usize;
                self.urgent_streak = streak_after(lane, self.urgent_streak);
                carried[lane as usize] = range;
            }
        }
        if !self.sending.iter().all(|lane| lane.has_work(u64::MAX)) {
            self.urgent_streak = 0;
        }
        let mut segments = self.sending.iter().zip(carried.clone()).filter(|(_, range)| !range.is_empty()).peekable();
        while let Some((lane, range)) = segments.next() {
            Segment::encode_head(range.start, segments.peek().map(|_| (range.end - range.start) as usize), out);
            lane.copy(range, out);
        }
        carried
    }

    /// A frame on another radio only repeats what was asked, since credit is for the radio that the data takes.
    fn ask(&mut self, now: Instant, number: u64, radio: usize, channel: &Channel) -> Option<Lane> {
        if radio != self.send_radio {
            return self.credit.asked;
        }
        let waiting = self.waiting();
        let blocked =
            waiting.is_some_and(|lane| self.sendable(now, number + 1, lane, channel)[lane as usize].is_none());
        // An echo or two are no backlog.
        let needs_credit = blocked || self.credit.asked.is_some() || self.sending.iter().any(|lane| lane.has_news());
        self.credit.ask(number, waiting.filter(|_| needs_credit), blocked)
    }

    fn has_backlog(&self, channel: &Channel) -> bool {
        self.credit.was_granted || self.recovery.bytes_in_flight >= 2 * channel.frame_bytes
    }

    fn await_reply(&mut self, now: Instant, reply: Reply, probing: bool, few_probes_do: bool, radio: &mut Radio) {
        let channel = &{ radio.channel };
        let (timeout, slack) = (self.recovery.timeout(channel), radio.slack(now));
        match reply {
            Reply::Never => {}
            Reply::Now if probing => {
                let (backlog, lossy) = (self.has_backlog(channel), self.is_lossy);
                let mut spacing = channel.probe_spacing(self.credit.crowd.max(radio.crowd));
                if self.follows_handshake && !self.is_up() {
                    spacing = spacing.min(OPENING_SPACING);
                }
                if self.liveness.probes == 0 {
                    self.recovery.echo_tail(channel, &mut self.sending);
                }
                let is_repeat = self.liveness.is_ignored(now, self.is_up(), backlog);
                if !self.is_up() && self.liveness.probes > 0 && !is_repeat {
                    radio.repeated_opening(now, timeout);
                }
                let strained = radio.probed(now, spacing, timeout, is_repeat);
                // Thrifty probes are few already. Stretched, they would leave messages with a peer that has long gone.
                let thrifty = few_probes_do && self.is_up() && radio.is_contested(now);
                let spacing = if thrifty { spacing } else { strained };
                self.liveness.probed(
                    now,
                    Pace {
                        timeout,
                        round_trip: self.recovery.min_round_trip(),
                        spacing,
                        backlog,
                        lossy,
                        thrifty,
                        untimed: self.recovery.round_trip.is_none(),
                    },
                );
            }
            Reply::Now => self.liveness.expect_ack(self.last_number, now + timeout),
            Reply::Soon => self.liveness.expect_ack(self.last_number, now + timeout + slack + channel.ack_delay()),
            Reply::AtLeisure => self.liveness.expect_ack(self.last_number, now + timeout + slack + LEISURE),
            Reply::AtGrant => self.liveness.relax(),
        }
    }
}
