//! The frames in flight, and what their acknowledgements teach about the path.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use super::lateness::{Lateness, Sample};
use super::liveness::LONGEST_ROUND_TRIP;
use super::receipts::LEISURE;
use crate::ip::earshot::FEW;
use crate::ip::radio::{Channel, LONG_ROUND_TRIP, Radio};
use crate::wire::{Ack, Reply};
use embermesh_hop::lane::SendLane;

/// More than the longest delay both ways and a full queue on the slowest radio.
const LONGEST_SAMPLE: Duration = Duration::from_secs(6);
/// A link's own shortest round trip is believed after this long, however it varies.
const BELIEVED_AFTER: Duration = Duration::from_secs(30);
/// A queue that many share varies, so this many round trips alike are the path's own.
const STEADY_SAMPLES: u8 = 4;
/// One who hears more than this may be in a grid, and contend with hundreds that it does not hear.
const SECLUDED: u32 = 3;

/// On a path that reorders, a missing frame is first echoed, and is taken for lost after this many times as long.
const LATENESS: u32 = 4;

pub struct Sent {
    pub number: u64,
    pub at: Instant,
    pub radio: usize,
    pub bytes: usize,
    pub reply: Reply,
    pub is_echoed: bool,
    /// By lane. Both are empty in a probe.
    pub carried: [Range<u64>; 2],
}

impl Sent {
    fn echo(&self, lanes: &mut [SendLane; 2]) {
        lanes.iter_mut().zip(self.carried.clone()).for_each(|(lane, range)| lane.echo(range));
    }
}

#[derive(Clone, Copy)]
pub struct RoundTrip {
    pub min: Duration,
    pub smoothed: Duration,
    variation: Duration,
    lateness: Lateness,
    /// The link's own shortest, and how many samples in a row have come near it. It stands as `min` once it is believed.
    own_min: Duration,
    steady: u8,
    steady_at: Instant,
    believed_at: Instant,
}

#[derive(Default)]
pub struct Recovery {
    in_flight: VecDeque<Sent>,
    pub bytes_in_flight: usize,
    pub largest_acked: u64,
    /// `None` until something is acknowledged on the present radio.
    pub round_trip: Option<RoundTrip>,
    /// The radio that these estimates are for.
    radio: usize,
    /// How many share the peer's radio, as it last said.
    peer_crowd: u32,
    /// When all the frames that are missing were last echoed.
    echoed_at: Instant,
}

impl Recovery {
    pub fn sent(&mut self, frame: Sent) {
        self.bytes_in_flight += frame.bytes;
        self.in_flight.push_back(frame);
    }

    pub fn move_to(&mut self, radio: usize) {
        (self.radio, self.round_trip) = (radio, None);
    }

    pub fn longest_wait(&self, now: Instant) -> Duration {
        self.in_flight.front().map_or(Duration::ZERO, |frame| (now - frame.at).min(LONGEST_SAMPLE))
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    /// Whether nothing in flight is worth a prompt answer.
    pub fn is_at_leisure(&self) -> bool {
        self.in_flight.iter().all(|frame| frame.reply == Reply::AtLeisure && frame.number > self.largest_acked)
    }

    pub fn min_round_trip(&self) -> Duration {
        self.round_trip.map_or(Duration::ZERO, |round_trip| round_trip.min)
    }

    /// How much longer than the shortest a round trip now takes.
    pub fn queueing(&self) -> Duration {
        self.round_trip.map_or(Duration::ZERO, |round_trip| round_trip.smoothed.saturating_sub(round_trip.min))
    }

    /// How long a prompt answer can take.
    pub fn timeout(&self, channel: &Channel) -> Duration {
        let slack = Duration::from_nanos(4 * channel.frame).max(Duration::from_millis(10));
        match self.round_trip {
            Some(RoundTrip { smoothed, variation, .. }) => smoothed + slack.max(4 * variation),
            None => slack.max(Duration::from_millis(150)),
        }
    }

    /// Has the frames in flight follow a probe, if they take far less time than asking which of them were lost.
    pub fn echo_tail(&self, channel: &Channel, lanes: &mut [SendLane; 2]) {
        let airtime = Duration::from_nanos(channel.airtime_of_frames(self.bytes_in_flight));
        if self.min_round_trip() > LONG_ROUND_TRIP.max(16 * airtime) {
            self.in_flight.iter().for_each(|frame| frame.echo(lanes));
        }
    }

    /// Settles the frames up to `largest`, as arrived or lost, by an acknowledgement on radio `index`.
    /// Returns how many bytes of them had arrived.
    pub fn settle(
        &mut self,
        now: Instant,
        (peer, index, radio): (NodeId, usize, &mut Radio),
        (largest, ack): (u64, &Ack),
        lanes: &mut [SendLane; 2],
    ) -> usize {
        self.largest_acked = self.largest_acked.max(largest);
        let covered = self.in_flight.partition_point(|frame| frame.number <= largest);
        let arrived = |frame: &Sent| ack.runs().has(largest - frame.number);
        let newest =
            self.in_flight.range(..covered).next_back().filter(|frame| frame.number == largest && arrived(frame));
        let newest = newest.filter(|frame| [frame.radio, index] == [self.radio; 2] && frame.at >= radio.woke_at);
        if let Some(newest) = newest.map(|frame| (frame.at, frame.bytes, frame.reply)) {
            self.time(now, newest, ack, radio);
        }
        // Radios keep frames in order, so a gap is a loss at once, unless this path has shown otherwise.
        let grace = match self.round_trip {
            Some(round_trip) if ack.detail.as_ref().is_some_and(|detail| detail.reordering) => {
                round_trip.smoothed * 3 / 2 + 4 * round_trip.variation
            }
            _ => Duration::ZERO,
        };
        let is_far = self.min_round_trip() > LONG_ROUND_TRIP;
        let echoes_all = is_far && now >= self.echoed_at + self.min_round_trip();
        if echoes_all {
            self.echoed_at = now;
        }
        // With nothing else to send, a needless repeat delays nothing.
        let is_idle = !lanes.iter().any(SendLane::has_news);
        let patience = grace * if is_far && is_idle { LATENESS / 2 } else { LATENESS };
        // Data that went down with a probe may have been lost to a cut, which says nothing of the link. So may several probes.
        let lost_probes = self.in_flight.range(..covered).filter(|frame| frame.reply == Reply::Now && !arrived(frame));
        let lost_probes = lost_probes.count();
        let (mut kept, mut arrived_bytes, mut any_data_arrived) = (0, 0, None);
        for place in 0..covered {
            let frame = &self.in_flight[place];
            let lost = !arrived(frame);
            if lost && now < frame.at + patience {
                // It may yet come, so it goes again only if nothing else waits. Where each wait is long, an echo may
                // be as late, so one goes in every round trip.
                if echoes_all || !frame.is_echoed && (is_far || now >= frame.at + grace) {
                    frame.echo(lanes);
                    self.in_flight[place].is_echoed = true;
                }
                self.in_flight.swap(kept, place);
                kept += 1;
                continue;
            }
            for (lane, range) in lanes.iter_mut().zip(frame.carried.clone()).filter(|(_, range)| !range.is_empty()) {
                if lost { lane.lose(range) } else { lane.acknowledge(range) }
            }
            self.bytes_in_flight -= frame.bytes;
            arrived_bytes += if lost { 0 } else { frame.bytes };
            if frame.radio == index && frame.reply != Reply::Now {
                any_data_arrived = any_data_arrived.max(Some(!lost));
            }
            if frame.radio == index && lost_probes < if frame.reply == Reply::Now { 3 } else { 1 } {
                radio.note_frame(now, peer, frame.bytes, lost);
            }
        }
        if let Some(any_arrived) = any_data_arrived {
            radio.links.to(now, peer).tried(now, any_arrived);
        }
        self.in_flight.drain(kept..covered);
        if self.in_flight.is_empty() {
            self.in_flight.shrink_to(4);
        }
        arrived_bytes
    }

    /// Learns from the round trip of a frame that `ack` answers, as in RFC 9002, section 5.3.
    fn time(&mut self, now: Instant, (sent_at, bytes, reply): (Instant, usize, Reply), ack: &Ack, radio: &mut Radio) {
        // An acknowledgement that waited out a pause would stretch every timeout to minutes.
        let (elapsed, tolerance) = ((now - sent_at).min(LONGEST_SAMPLE), radio.channel.tolerance());
        // A brief acknowledgement does not say how long it was held, so that may have been as long as it could be.
        let (least_held, most_held) = match &ack.detail {
            Some(detail) => [Duration::from_millis(detail.delay_ms.get().into()); 2].into(),
            None if self.round_trip.is_none() => return,
            None => (Duration::ZERO, if reply == Reply::AtLeisure { LEISURE } else { radio.channel.ack_delay() }),
        };
        // A first round trip may have been all queue. Taken for the path's own, it would bring on long leads and echoes.
        let nearest = radio.timed(elapsed);
        self.peer_crowd = ack.detail.as_ref().map_or(self.peer_crowd, |detail| detail.crowd.get());
        let is_secluded = radio.crowd <= SECLUDED && self.peer_crowd <= FEW;
        // A crowd's queues can stay full for good, and then every round trip is long, and all are alike.
        let longest_path = if is_secluded {
            LONGEST_SAMPLE
        } else {
            LONGEST_ROUND_TRIP + Duration::from_nanos(2 * radio.channel.frame)
        };
        let estimate = self.round_trip.get_or_insert(RoundTrip {
            min: elapsed,
            smoothed: elapsed,
            variation: elapsed / 4,
            lateness: Lateness::default(),
            own_min: elapsed,
            steady: 0,
            steady_at: sent_at,
            believed_at: now + BELIEVED_AFTER,
        });
        let is_steady = elapsed.saturating_sub(least_held).abs_diff(estimate.own_min) < tolerance / 2;
        let is_same_flight = is_steady && sent_at < estimate.steady_at;
        if !is_steady {
            estimate.steady = 0;
        } else if !is_same_flight {
            // Frames that were in flight together met the same queue, so only one of them counts.
            (estimate.steady, estimate.steady_at) = (estimate.steady.saturating_add(1), now);
        }
        if estimate.steady == STEADY_SAMPLES {
            estimate.believed_at = now;
        }
        estimate.own_min = estimate.own_min.min(elapsed).min(longest_path);
        estimate.min = if now >= estimate.believed_at { estimate.own_min } else { estimate.own_min.min(nearest) };
        let [shortest, longest] = [most_held, least_held].map(|held| elapsed.saturating_sub(held).max(estimate.min));
        let net = estimate.smoothed.clamp(shortest, longest);
        if shortest == longest || net != estimate.smoothed {
            estimate.variation = (3 * estimate.variation + estimate.smoothed.abs_diff(net)) / 4;
            estimate.smoothed = (7 * estimate.smoothed + net) / 8;
        }
        // The governor need not wait for as much proof, since one more sample can put it right.
        let path = if estimate.steady > 1 { estimate.own_min } else { estimate.min };
        let delay = shortest.saturating_sub(path.max(estimate.lateness.usual));
        let queueing = radio.unexplained(now, bytes, delay, ack.detail.as_ref().is_some_and(|detail| detail.full));
        let is_late = queueing > tolerance;
        let sample = Sample { sent_at, round_trip: shortest, min: path, longest_path, is_late, is_secluded };
        if let Some(min) = estimate.lateness.note(now, sample) {
            (estimate.min, estimate.own_min, estimate.believed_at) = (min, min, now);
            radio.answered(now, sent_at, Duration::ZERO);
        } else if !is_same_flight || delay < tolerance {
            // One flight is one witness of a queue that may yet turn out to be the path.
            radio.answered(now, sent_at, queueing);
        }
    }
}
