//! A repeat brings its message's body, so it puts back the pieces that damage has taken from their source.
//!
//! They keep the age and the lifetime of the first try, which its [outlines](embermesh_vault::Outline) have.

use embermesh_api::{Envelope, Refusal};
use embermesh_bundle::{Class, MessageId, Ranges, Seq, pieces_in, wire_struct};
use embermesh_vault::{Note, StoredPiece};
use embermesh_wire::piece::{Extension, Head, Retry};

use crate::flow::Held;
use crate::io::Effect;
use crate::outbox::Source;
use crate::outbox::secrecy::make_piece;
use crate::relay::{may_split, mirrors_for};

/// This store has had damage, so a key may have outlived its message. Compaction leaves no other trace of that.
#[derive(Clone, Debug)]
pub struct DamagedNote;
wire_struct!(DamagedNote {});

impl Note for DamagedNote {
    const TAG: u8 = 171;
}

/// A repeat whose body is known to be that of its first try.
pub struct Repeat<'a> {
    pub id: MessageId,
    pub envelope: &'a Envelope,
    pub len: u64,
    /// What the first try had in its head, beyond what its envelope says.
    pub extensions: &'a [Extension],
}

pub fn refill(source: &mut Source, repeat: &Repeat, bodies: &[(Seq, impl AsRef<[u8]>)]) -> Result<(), Refusal> {
    let id @ MessageId { flow, seq: first } = repeat.id;
    let message = Ranges::from(first..first + pieces_in(repeat.len));
    let left: Vec<Held> = source.io.flows.get(&flow).into_iter().flat_map(|one| one.among(&message)).copied().collect();
    let Some((first, last)) = left.first().zip(left.last()).filter(|_| !bodies.is_empty()) else { return Ok(()) };
    // A lifetime begins with the last piece.
    let outline = Held { stamp: last.stamp, ..*first };
    let sound = left.iter().find_map(|held| Some(source.io.vault.get_piece(held.record)?.piece.head));
    let extensions = [source.extensions_for(id, repeat.envelope), repeat.extensions.to_vec()].concat();
    let head = Head { extensions, ..sound.map_or_else(|| head_again(source, repeat, &outline), Ok)? };
    for (seq, body) in bodies {
        // A neighbour may have brought it back during an upload.
        if source.has_lost(id, *seq) {
            write_again(source, MessageId { flow, seq: *seq }, &outline, head.clone(), body.as_ref())?;
        }
    }
    Ok(())
}

fn head_again(source: &mut Source, repeat: &Repeat, outline: &Held) -> Result<Head, Refusal> {
    let &Repeat { id, envelope, len, .. } = repeat;
    let (age, is_task) = (source.io.clock.age(outline.stamp), id.flow.class == Class::Task);
    let order =
        is_task.then(|| source.outbox.order_again(id, envelope.booking, outline.stamp, &mut source.io)).transpose()?;
    let date_s = source.io.clock.plausible_date_s().filter(|_| !is_task);
    let retry = Retry { start: id.flow.epoch, booked_s_ago: outline.retried.earlier_s() };
    Ok(Head {
        lifetime_ms: outline.lifetime_ms,
        floor: 0,
        len,
        first: (pieces_in(len) > 1).then_some(id.seq),
        order: order.map(Box::new),
        mark: None,
        retry: outline.retried.is_one().then_some(retry),
        accepted_s: date_s.map(|date_s| date_s.saturating_sub(super::seconds(age.least))),
        seal: source.io.keyring.seal_kind(&id.flow),
        extensions: Vec::new(),
    })
}

pub(super) fn write_again(
    source: &mut Source,
    piece: MessageId,
    outline: &Held,
    head: Head,
    body: &[u8],
) -> Result<(), Refusal> {
    let (MessageId { flow: id, seq }, mut sealed) = (piece, Vec::new());
    let mut piece = make_piece(source, (id, seq), (head, None), body, &mut sealed)?;
    piece.travel.mirrors = mirrors_for(id.class);
    let stored = StoredPiece { flow: id, stamp: outline.stamp, origin: outline.origin, piece };
    let (record, bytes) = source.io.vault.put_piece(&stored)?;
    let (written, splits) = (source.io.vault.ticket(), may_split(source.io.tuning.policy, id.class, 0, 0));
    let flow = source.io.flow_mut(id);
    flow.written = written;
    flow.refill(Held::new(&stored, record, bytes), splits).into_iter().for_each(|old| source.io.vault.remove(old));
    source.io.after_sync(Effect::LiftEmbargo(id, (seq..seq + 1).into()));
    Ok(())
}
