//! The turn that a child asks for next.

use core::time::Duration;

use embermesh_bundle::Role;

use super::{Child, Host};
use crate::station::Station;
use crate::wire::{FRAME_OVERHEAD, KNOCK_BYTES, Need, Rank, Size};

/// A child with no beat books at least this far ahead while knocks are likely to fail, and no further than that.
const SHORTEST_LULL: Duration = Duration::from_secs(6);
const LONGEST_LULL: Duration = Duration::from_secs(60);
/// An urgent record that is this long is likely to be a task. Its receipt is about as long, and follows about so soon.
pub const RECEIPT_BYTES: usize = 126;
const RECEIPT_WITHIN: Duration = Duration::from_millis(250);
/// A few bytes that are left over would cost a relay another round.
const SLACK_AT_A_RELAY: usize = 6;
/// The most that a frame's note takes.
pub const NOTE_BYTES: usize = 3;

impl Child {
    /// The parent tells only its longest wait. If all booked for that, one claim that is stuck would fill the rounds with slack.
    pub(super) fn expected_wait(&self) -> Duration {
        (self.terms.wait() + self.terms.pace()).min(self.waited * 5 / 4)
    }

    /// The turn that it will need next, if nothing waits now.
    pub(super) fn booking(&mut self, station: &Station, host: &mut impl Host) -> Option<Need> {
        let now = station.now;
        let need = |after, bytes: usize| {
            let need = Need { rank: Rank::Normal, size: Size::at_least(0), after, is_lent: false };
            let bytes = bytes + if self.parents_role == Role::Sensor && bytes > 0 { SLACK_AT_A_RELAY } else { 0 };
            Need { size: Size::at_least((FRAME_OVERHEAD + need.bytes() + bytes).max(KNOCK_BYTES)), ..need }
        };
        if core::mem::take(&mut self.owes_receipt) && self.terms.books {
            return Some(Need { rank: Rank::Urgent, ..need(RECEIPT_WITHIN, RECEIPT_BYTES) });
        }
        let on_beat = self
            .forecast
            .next_beat(now)
            .map(|at| need(at - now, self.forecast.bytes_within(now, at - now + self.expected_wait())));
        let lull = Some(self.forecast.lull(now)).filter(|lull| *lull < LONGEST_LULL && station.floor.is_contended(now));
        // What wakes it that often will have something by then.
        let guess = lull
            .map(|lull| need(lull.max(SHORTEST_LULL), if lull < SHORTEST_LULL { self.forecast.bytes() } else { 0 }));
        let need =
            on_beat.or(guess.filter(|_| self.wish.is_none())).filter(|_| self.terms.books && self.may_book(station))?;
        // The next reading will be as much an only copy as the one that is leaving.
        Some(Need { rank: if host.has_only_copy() { Rank::OnlyCopy } else { Rank::Normal }, ..need })
    }
}

/// The turn for what is `left` in each lane after a frame of so many bytes. It asks only for what it can pay for.
pub fn need_for(
    left: [usize; 2],
    is_urgent: bool,
    extra: usize,
    sent: usize,
    station: &Station,
    host: &mut impl Host,
) -> Option<Need> {
    let (now, timing) = (station.now, station.timing);
    let rank = match left {
        _ if is_urgent => Rank::Urgent,
        [0, _] if !host.has_only_copy() => Rank::Normal,
        _ => Rank::OnlyCopy,
    };
    // A backlog gets no more of the urgent rank than fills up its frame.
    let most = if is_urgent { left[0].max(timing.frame_bytes / 2) } else { usize::MAX };
    let data = extra + (left[0] + left[1]).min(most);
    let overhead = FRAME_OVERHEAD + NOTE_BYTES + 2 * usize::from(!left.contains(&0));
    let mut bytes = overhead + data;
    if bytes > timing.frame_bytes {
        bytes = data + (overhead + 2) * data.div_ceil(timing.frame_bytes - overhead - 2);
    }
    let affords_at = |bytes| host.affords_at(rank.lane(), timing.airtime(sent) + timing.airtime_of_turn(bytes));
    let parts = [bytes, timing.frame_bytes, timing.frame_bytes / 2].map(|most| most.min(bytes));
    // A task is of use only when it is whole, and half frames would take a fifth more of what a duty cycle earns.
    let saves_up = is_urgent && affords_at(parts[1]) <= now + SHORTEST_LULL;
    let bytes = parts.into_iter().find(|bytes| affords_at(*bytes) <= now).unwrap_or(parts[2 - usize::from(saves_up)]);
    // It would have to use a turn that came too soon to say so, and could spend all that it earns on that.
    let after = Some(affords_at(bytes) - now).filter(|after| *after <= SHORTEST_LULL)?;
    Some(Need { rank, size: Size::at_least(bytes), after, is_lent: false })
}
