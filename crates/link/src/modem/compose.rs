//! Fills one frame.

use embermesh_bundle::NodeId;

use super::Modem;
use super::wire::{BARE_BYTES, Cue, Header, low_bits};
use crate::{Lane, Outbound};

/// A parcel that is longer than this waits to be invited, once it has failed or if the load is above this.
const RISKY_BYTES: f32 = 170.0;
const KNOCK_LOAD: f32 = 0.42;
/// A parcel up to this long rides on any reply, since custody signals that are held back only bring more talk.
const RIDER_BYTES: usize = 60;
/// The back-off, in frames, among the tries of a peer that seems to be dead.
const SUSPECT_WINDOW: f32 = 4.0;
/// A reply is awaited for as long as it takes if it is this much longer than the frame that asked for it.
const REPLY_MARGIN: usize = 48;

impl Modem {
    /// A radio that `is_short` of airtime has only what is kept for the urgent lane. `room` bounds the parcel.
    pub(super) fn write_frame(
        &mut self,
        id: NodeId,
        is_short: bool,
        room: usize,
        source: &mut impl Outbound,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        let now = self.now;
        let owed = self.meetings.get_mut(&id)?.owed.take();
        let (is_reply, invites) = match owed {
            Some(owed) => (true, self.invites(id, owed.cue, is_short)),
            None => (false, !is_short && self.owes_poll(id)),
        };
        let (meeting, peer) = (self.meetings.get_mut(&id)?, self.peers.get(&id)?);
        let is_invited = now < std::mem::take(&mut meeting.turns.invited_until);
        let must_ask = !is_reply && (invites || meeting.is_probing() || meeting.probe_at <= now);
        let is_suspect = !is_reply && meeting.is_suspect(&self.access);
        let may_send_normal = !is_short && meeting.turns.yields_until <= now;
        let (tries, exchange) = (meeting.tries(), &mut meeting.exchange);

        // A rider has almost surely arrived, unless the peer is asking again.
        let has_long_rider = !is_reply && exchange.is_covered() && exchange.parcel_bytes() > RIDER_BYTES;
        let has_failed = tries > 0 || is_reply && exchange.is_covered();
        let normal_room = if may_send_normal { room } else { RIDER_BYTES.min(room) * usize::from(is_reply) };
        exchange.load([room, normal_room], is_reply, |lane, record| source.pull(id, lane, record));
        let is_held_back = !may_send_normal && !exchange.has_urgent() || exchange.parcel_bytes() > room;
        let asks = must_ask || exchange.awaits_ack() && !is_held_back;
        if !asks && !is_reply {
            return None;
        }

        let is_risky =
            exchange.parcel_bytes() as f32 > RISKY_BYTES && (has_failed || self.access.load.at(now) > KNOCK_LOAD);
        let awaits_invitation = (is_risky || is_suspect || has_long_rider) && !is_invited && !is_held_back;
        let cue = match (asks || awaits_invitation, invites) {
            (false, false) => Cue::Done,
            (false, true) => Cue::Go,
            (true, true) => Cue::Trade,
            _ if awaits_invitation && exchange.has_urgent() || exchange.has_more(Lane::Urgent) => Cue::Knock,
            _ if awaits_invitation || exchange.has_more(Lane::Normal) && may_send_normal => Cue::More,
            _ => Cue::Ask,
        };
        let is_bare = awaits_invitation || is_held_back && exchange.parcel_bytes() > RIDER_BYTES.min(room);
        out.clear();
        out.extend(
            Header { cue, number: low_bits(exchange.last_sent + 1), from: self.handle, to: peer.handle }.to_bytes(),
        );
        let number = exchange.write(!is_bare, is_short, out);
        peer.session.as_ref().expect("a meeting has a session").seal(number, Header::BYTES, out);
        tracing::trace!(len = out.len(), to = %id, ?cue, tries, is_reply, "sending");
        self.count_frame(id, cue, out.len());
        if is_suspect {
            self.access.narrow(SUSPECT_WINDOW);
        }
        Some(())
    }

    fn count_frame(&mut self, id: NodeId, cue: Cue, bytes: usize) {
        let Some(meeting) = self.meetings.get_mut(&id) else { return };
        if cue.asks() && bytes > BARE_BYTES {
            meeting.price.tried(self.access.load.at(self.now));
            // The replies to its knocks have narrowed the back-off, and must not hide that the parcel keeps failing.
            self.access.widen(f32::from(meeting.price.tries));
        }
        self.access.sent(self.now, bytes);
        self.beacons.sent_frame(self.now, &self.access);
        if cue.invites() {
            meeting.turns.invite(self.now, meeting.exchange.last_sent);
            self.access.invited(id);
            self.host.invited();
        }
        if cue.asks() {
            meeting.asked(self.access.free_at, cue);
            self.access.ask(id, bytes + REPLY_MARGIN, &mut self.dice);
            self.last_asked = id;
        }
    }
}
