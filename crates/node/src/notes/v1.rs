//! The notes of version 1 (release 0.2.0) whose layouts are no longer written.
//!
//! A released tag keeps its layout for ever. To change a note, give it a new tag, and add the old tag to
//! [`read`], with a copy here of any type that changes. An old note stays on disk until its owner next writes it.

use embermesh_bundle::{Malformed, Wire, wire_struct};
use embermesh_clock::{Basis, Calendar, Stamp, Start, Starts};
use embermesh_vault::Placeholder;
use embermesh_wire::piece::Retried;

use super::AnyNote;
use crate::common::CalendarNote;
use crate::inbox::{InboxNote, Issuer};
use crate::keys::KeyBatch;
use crate::outbox::{Awaited, OutboxNote, Unused};

/// The tags that only [`read`] knows. No new kind of note may take one.
#[cfg(test)]
pub const RETIRED_TAGS: [u8; 10] = [3, 5, 6, 8, 17, 84, 86, 118, 135, 181];

/// Today's note for a stored one. One that is needed no more becomes a [`Placeholder`], which a start erases.
pub fn read(bytes: &[u8]) -> Result<AnyNote, Malformed> {
    Ok(match bytes {
        [KeyBatch::V1_TAG, ..] => AnyNote::Outbox(OutboxNote::Keys(KeyBatch::read(bytes)?)),
        [3, rest @ ..] => AnyNote::Calendar(CalendarNote(OldCalendar::from_bytes(rest)?.into())),
        [6, rest @ ..] => {
            let ((id, pieces), ((stamp, lifetime_ms), (_mark, told))): (_, (_, (Option<[u8; 8]>, _))) =
                Wire::from_bytes(rest)?;
            AnyNote::Outbox(OutboxNote::Awaited(Awaited {
                id,
                pieces,
                stamp,
                lifetime_ms,
                retried: Retried::default(),
                errand: None,
                told,
            }))
        }
        [8, rest @ ..] => {
            let ((node, epoch), (_first_task, _uptime_s)): (_, (Stamp, u32)) = Wire::from_bytes(rest)?;
            AnyNote::Inbox(InboxNote::Issuer(Issuer { node, epoch, earlier: Vec::new() }))
        }
        [84, rest @ ..] => {
            let ((flow, pieces), (_unix_s, noted)): (_, (u32, _)) = Wire::from_bytes(rest)?;
            AnyNote::Outbox(OutboxNote::Unused(Unused { flow, pieces, noted }))
        }
        // Tag 86 held the dates of bookings, which nothing trusts now. Their retries keep the ages in their seals.
        [86, ..] => AnyNote::Placeholder(Placeholder),
        // Tag 135 named a node that had been upgraded from 0.4.0.
        [135, ..] => AnyNote::Placeholder(Placeholder),
        // Tag 17 held the marks by which a destination guessed at retries.
        [16] | [17, ..] => AnyNote::Placeholder(Placeholder),
        // Tag 118 listed the devices that were sent plain text.
        [118, ..] => AnyNote::Placeholder(Placeholder),
        // Tag 181 said when the folder had been copied into place, which the owner's position now shows.
        [181, ..] => AnyNote::Placeholder(Placeholder),
        _ => AnyNote::from_bytes(bytes)?,
    })
}

struct OldCalendar {
    /// Unix time less steady time, with the confirmed gaps counted in.
    offset_ms: i64,
    is_attested: bool,
    jumps_ms: (i64, i64),
    former_ms: i64,
    gaps: Vec<OldGap>,
    /// How many of the last gaps waited for a neighbour.
    unconfirmed: usize,
    is_muddled: bool,
    saved_at: u64,
}
wire_struct!(OldCalendar { offset_ms, is_attested, jumps_ms, former_ms, gaps, unconfirmed, is_muddled, saved_at });

struct OldGap {
    at: u64,
    least_ms: u64,
    most_ms: u64,
    is_guessed: bool,
    /// Some of its length is counted in the next gap's.
    is_pooled: bool,
}
wire_struct!(OldGap { at, least_ms, most_ms, is_guessed, is_pooled });

/// Wall clocks timed all of the gaps, so none counts toward deletion any more.
impl From<OldCalendar> for Calendar {
    fn from(old: OldCalendar) -> Self {
        let confirmed = old.gaps.len().saturating_sub(old.unconfirmed);
        let (mut starts, mut total_ms, mut offset_ms) = (Vec::new(), 0u64, old.offset_ms);
        for (index, gap) in old.gaps.iter().enumerate() {
            total_ms = total_ms.saturating_add(gap.most_ms);
            let (basis, disputed_ms) = if index < confirmed {
                offset_ms = offset_ms.saturating_sub_unsigned(gap.most_ms);
                (
                    if gap.is_guessed { Basis::Unknown } else { Basis::Confirmed },
                    gap.most_ms.saturating_sub(gap.least_ms),
                )
            } else {
                (Basis::Guessed, 0)
            };
            let latest_ms = if gap.is_pooled { u64::MAX } else { total_ms };
            starts.push(Start { at: gap.at, earliest_ms: total_ms, latest_ms, disputed_ms, basis, ..Start::default() });
        }
        let (is_attested, wall_lead_ms) = (old.is_attested, old.jumps_ms.0.saturating_add(old.jumps_ms.1));
        Self { is_attested, wall_lead_ms, saved_at: old.saved_at, ..Self::new(offset_ms, Starts::new(starts)) }
    }
}
