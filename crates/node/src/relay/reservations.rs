//! Sources that share a channel cannot see each other's batches, so each *reserves* the air for one with the neighbour
//! that will be its second disk.
//!
//! That neighbour gives no more than could all arrive before the oldest reservation is due. So no reading is late,
//! in whatever order the sources have their turns. [`crate::outbox`] has the source's side.

use std::time::Duration;

use embermesh_bundle::NodeId;
use embermesh_link::Lane;
use embermesh_wire::{Record, Reservation};

use crate::common::Common;
use crate::neighbour::Reserved;

/// The rest of the 30 s is for the rate to fall.
const DUE_AT_AGE: Duration = Duration::from_secs(22);
/// Acknowledgements, receipts and the readings that need no reservation take the rest of a full channel.
const USEFUL_SHARE: f32 = 0.5;
/// A source asks again only after the air for so many bytes from each, so that asking takes a small part of the channel.
const ROUND_BYTES: u64 = 5000;

pub(super) fn hear_reservation(common: &mut Common, from: NodeId, asked: Reservation) {
    let (now, radio) = (common.now(), common.talk.radio_to(from));
    let sharers = common.neighbours.values().filter(|one| one.node != from && common.talk.radio_to(one.node) == radio);
    let others: Vec<Reserved> =
        sharers.filter_map(|one| one.reserved).filter(|it| now < it.due_at + DUE_AT_AGE).collect();
    let Some(neighbour) = common.neighbours.get_mut(&from) else { return };
    let due_at = now + DUE_AT_AGE.saturating_sub(Duration::from_millis(asked.oldest_ms.into()));
    let carried_in = |span: Duration| neighbour.bytes_in(span.mul_f32(USEFUL_SHARE));
    let (waiting, promised) = (u64::from(asked.waiting_bytes), others.iter().map(|it| it.bytes).sum::<u64>());
    // One that is overdue may be on a link that fails, and must not stop all the others.
    let deadlines = others.iter().filter(|it| it.bytes > 0 && it.due_at > now).map(|it| it.due_at);
    let room = carried_in(deadlines.fold(due_at, Ord::min) - now).saturating_sub(promised + waiting);
    let sources = others.iter().filter(|it| it.due_at > now && (it.bytes > 0 || it.wants_more)).count() as u64 + 1;
    let share = (2 * carried_in(DUE_AT_AGE) / sources).saturating_sub(waiting);
    let given = match u64::from(asked.more_bytes) {
        // A source that has the channel to itself is the best judge of it. In a crowd, what needs no reservation may yet fill it.
        _ if promised == 0 && sources == 1 && neighbour.crowd == 0 => asked.more_bytes,
        more if more <= room / 3 => asked.more_bytes,
        more => more.min(room).min(share) as u32,
    };
    let bytes = (waiting + u64::from(given)).min(neighbour.bytes_in(DUE_AT_AGE));
    let good_for_ms = (sources * ROUND_BYTES * u64::from(neighbour.cost) / 1_000_000).try_into().unwrap_or(u16::MAX);
    let wanted_more = neighbour.reserved.is_some_and(|it| it.wants_more);
    let wants_more = if asked.more_bytes > 0 { given < asked.more_bytes } else { wanted_more };
    neighbour.reserved = Some(Reserved { bytes, due_at, wants_more });
    if asked.more_bytes > 0 {
        common.tell(from, Lane::Urgent, Record::Reserved { bytes: given, good_for_ms });
    }
}
