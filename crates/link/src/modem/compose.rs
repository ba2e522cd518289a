//! Fills one frame.

use embermesh_bundle::NodeId;

use super::Modem;
use super::exchange::Space;
use super::wire::{Cue, Header, MOST_FRAMES, low_bits};
use crate::{Lane, Outbound};

/// A load that is longer than this waits to be invited, once it has failed or if the channel is busier than this.
const RISKY_BYTES: f32 = 170.0;
const KNOCK_LOAD: f32 = 0.42;
/// A parcel up to this long rides on any reply, since custody signals that are held back only bring more talk.
const RIDER_BYTES: usize = 60;
/// The back-off, in frames, among the tries of a peer that seems to be dead.
const SUSPECT_WINDOW: f32 = 4.0;
/// A reply is awaited for as long as it takes if it is this much longer than the frame that asked for it.
const REPLY_MARGIN: usize = 48;
/// A lane pulls for so many frames at least, so that a short backlog does not reserve the air for a long one.
const LOOK_AHEAD: u8 = 3;

/// What the duty cycle allows now.
#[derive(Clone, Copy)]
pub struct Means {
    /// The radio has only what is kept for the urgent lane.
    pub is_short: bool,
    /// The bytes that a frame can hold beyond a bare one.
    pub room: usize,
    /// The full frames that each lane can send in a row.
    pub frames: [u8; 2],
}

impl Modem {
    pub(super) fn write_frame(
        &mut self,
        id: NodeId,
        means: Means,
        source: &mut dyn Outbound,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let is_pressed = self.is_pressed(id);
        let owes_poll = !(means.is_short && self.owes_others(id)) && self.poll_at(id).is_some_and(|at| at <= self.now);
        let (now, is_short, meeting) = (self.now, means.is_short, self.meetings.get_mut(&id)?);
        let (owed, is_sequel) = (meeting.owed.take(), meeting.turns.sequels > 0);
        let (is_reply, invited) = (owed.is_some(), meeting.turns.take_invitation(now));
        let must_ask = !is_reply && (owes_poll || meeting.is_probing() || meeting.probe_at <= now);
        let is_suspect = !is_reply && meeting.is_suspect(&self.access);
        let may_send_normal = !is_short && meeting.turns.yields_until <= now;
        let (tries, exchange) = (meeting.tries(), &mut meeting.exchange);

        // A rider has almost surely arrived, unless the peer is asking again.
        let has_long_rider = !is_reply && exchange.is_covered() && exchange.loaded_bytes() > RIDER_BYTES;
        let has_failed = tries > 0 || is_reply && exchange.is_covered();
        let room = means.room.min(exchange.length.room()).saturating_sub(Header::COUNTS_BYTES);
        let normal_room = if may_send_normal { room } else { RIDER_BYTES.min(room) * usize::from(is_reply) };
        let space = Space { rooms: [room, normal_room], frames: invited.max(LOOK_AHEAD), is_reply, is_sequel };
        exchange.load(space, |lane, record| source.pull(id, lane, record));
        let is_held_back = !may_send_normal && !exchange.has_urgent() || exchange.loaded_bytes() == 0;
        let is_risky =
            exchange.loaded_bytes() as f32 > RISKY_BYTES && (has_failed || self.access.load.at(now) > KNOCK_LOAD);
        let awaits_invitation = (is_risky || is_suspect || has_long_rider) && invited == 0 && !is_held_back;
        let asks = must_ask || is_sequel || exchange.awaits_ack() && !is_held_back;
        if !asks && !is_reply {
            return None;
        }

        let burst_room = self.access.burst_room().min(exchange.length.burst_room());
        let is_urgent =
            exchange.frames_behind(Lane::Urgent, burst_room) > 0 || awaits_invitation && exchange.has_urgent();
        let lane = if is_urgent { Lane::Urgent } else { Lane::Normal };
        let affordable = means.frames[lane as usize].saturating_sub(1);
        let [behind, wanted] = [exchange.frames_behind(lane, burst_room), exchange.frames_wanted(lane, burst_room)]
            .map(|frames| frames * u8::from(is_urgent || may_send_normal && !is_pressed));
        // A parcel of two frames can go whole without an invitation.
        let is_pair =
            wanted == 1 && !(is_reply || is_sequel || owes_poll || awaits_invitation) && self.access.may_hurry(now);
        let sequels = behind.min(invited.saturating_sub(1).max(is_pair.into())).min(affordable);
        let wants = (wanted - sequels).saturating_add(awaits_invitation.into());
        let wants = wants.min((affordable - sequels).clamp(1, MOST_FRAMES));

        let invites = match owed {
            _ if sequels > 0 => 0,
            // It knocks, rather than wait behind the peer's backlog.
            _ if is_urgent && owed.is_none_or(|owed| owed.cue != Cue::Knock) => 0,
            Some(owed) => self.invites(id, owed.cue, is_short),
            None if owes_poll => self.burst_for(id),
            None => 0,
        };
        let cue = match (asks || awaits_invitation, invites > 0) {
            (false, false) => Cue::Done,
            (false, true) => Cue::Go,
            (true, true) => Cue::Trade,
            _ if wants == 0 && sequels == 0 => Cue::Ask,
            _ if is_urgent => Cue::Knock,
            _ => Cue::More,
        };
        let (meeting, peer) = (self.meetings.get_mut(&id)?, self.peers.get(&id)?);
        meeting.turns.sequels = sequels;
        let number = low_bits(meeting.exchange.last_sent + 1);
        let header = Header { cue, number, from: self.handle, to: peer.handle, follows: sequels.max(invites), wants };
        out.clear();
        header.encode(out);
        let number = meeting.exchange.write(!awaits_invitation, is_short, out);
        peer.session.as_ref().expect("a meeting has a session").seal(number, header.bytes(), out);
        tracing::trace!(len = out.len(), to = %id, ?cue, header.follows, wants, tries, is_reply, "sending");
        if cue.asks() {
            self.excuse_sleep(id);
        }
        self.count_frame(id, header, is_sequel, out.len());
        if is_suspect {
            self.access.narrow(SUSPECT_WINDOW * self.access.stretch().powi(2));
        }
        Some(())
    }

    fn count_frame(&mut self, id: NodeId, header: Header, is_sequel: bool, bytes: usize) {
        self.spend(bytes);
        let (cue, Some(meeting)) = (header.cue, self.meetings.get_mut(&id)) else { return };
        if is_sequel {
            meeting.price.sequels = meeting.price.sequels.saturating_add(1);
        } else if cue.asks() && meeting.exchange.bore_data() {
            meeting.price.tried(self.access.load.at(self.now));
            // The replies to its knocks have narrowed the back-off, and must not hide that the parcel keeps failing.
            self.access.widen(f32::from(meeting.price.tries));
        }
        self.beacons.sent_frame(self.now, &self.access);
        if cue.invites() {
            meeting.turns.invite(self.now, meeting.exchange.last_sent);
            self.access.invited(id, header.follows);
            self.host.invited(header.follows);
        }
        if cue.asks() {
            if !is_sequel {
                meeting.tried(self.now, self.access.load.at(self.now));
            }
            meeting.asked(self.access.free_at, cue, is_sequel);
            self.last_asked = id;
        }
        if header.is_in_burst() {
            self.access.sent_in_burst(bytes);
        } else if cue.asks() {
            // A caster's reply waits behind the cast that its modem already has.
            let cast_bytes = self.casting_turns_of(id).map_or(0, |_| self.access.channel.frame_bytes);
            self.access.ask(id, bytes + REPLY_MARGIN + cast_bytes, &mut self.dice);
        }
    }
}
