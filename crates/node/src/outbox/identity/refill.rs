//! A repeat brings its message's body, so it puts back the pieces that damage has taken from their source.
//!
//! They keep the age and the lifetime of the first try, which its [outlines](embermesh_vault::Outline) have.

use embermesh_api::{Envelope, Refusal};
use embermesh_bundle::{Class, MessageId, PIECE_BYTES, Ranges, Seq, pieces_in};
use embermesh_vault::{Origin, StoredPiece};
use embermesh_wire::piece::{Extension, Head, Retry};
use embermesh_wire::prior_age_extension;

use crate::flow::Held;
use crate::io::Effect;
use crate::outbox::Source;
use crate::relay::{may_split, mirrors_for};

/// A repeat whose body is known to be that of its first try.
pub struct Repeat<'a> {
    pub id: MessageId,
    pub envelope: &'a Envelope,
    pub len: u64,
    /// What the first try had in its head, beyond what its envelope says.
    pub extensions: &'a [Extension],
}

impl Source<'_> {
    /// The first piece of an open message that this disk once had whole.
    pub(super) fn first_of_own(&self, id: MessageId) -> Option<Held> {
        self.io.flows.get(&id.flow)?.get(id.seq).filter(|first| first.origin != Origin::Received).copied()
    }

    /// Whether damage has taken a piece of an open message. The piece is read, since nothing else may have done so lately.
    pub fn has_lost(&mut self, id: MessageId, seq: Seq) -> bool {
        match self.io.flows.get(&id.flow).and_then(|flow| flow.get(seq)) {
            Some(held) => self.io.vault.get_piece(held.record).is_none(),
            None => self.first_of_own(id).is_some_and(|first| first.onward().contains(&seq)),
        }
    }

    pub fn refill_from(&mut self, repeat: &Repeat, body: &[u8]) -> Result<(), Refusal> {
        let chunks = body.chunks(PIECE_BYTES).chain(body.is_empty().then_some(body));
        let lost: Vec<_> = (repeat.id.seq..).zip(chunks).filter(|&(seq, _)| self.has_lost(repeat.id, seq)).collect();
        self.refill(repeat, &lost)
    }

    pub fn refill(&mut self, repeat: &Repeat, bodies: &[(Seq, impl AsRef<[u8]>)]) -> Result<(), Refusal> {
        let id @ MessageId { flow, seq: first } = repeat.id;
        let message = Ranges::from(first..first + pieces_in(repeat.len));
        let left: Vec<Held> =
            self.io.flows.get(&flow).into_iter().flat_map(|one| one.among(&message)).copied().collect();
        let Some((first, last)) = left.first().zip(left.last()).filter(|_| !bodies.is_empty()) else { return Ok(()) };
        // A lifetime begins with the last piece.
        let outline = Held { stamp: last.stamp, ..*first };
        let sound = left.iter().find_map(|held| Some(self.io.vault.get_piece(held.record)?.piece.head));
        let extensions =
            prior_age_extension(repeat.envelope.age).into_iter().chain(repeat.extensions.to_vec()).collect();
        let head = Head { extensions, ..sound.map_or_else(|| self.head_again(repeat, &outline), Ok)? };
        for (seq, body) in bodies {
            // A neighbour may have brought it back during an upload.
            if self.has_lost(id, *seq) {
                self.write_again(MessageId { flow, seq: *seq }, &outline, head.clone(), body.as_ref())?;
            }
        }
        Ok(())
    }

    fn head_again(&mut self, repeat: &Repeat, outline: &Held) -> Result<Head, Refusal> {
        let &Repeat { id, envelope, len, .. } = repeat;
        let (age, is_task) = (self.io.clock.age(outline.stamp), id.flow.class == Class::Task);
        let order =
            is_task.then(|| self.outbox.order_again(id, envelope.booking, outline.stamp, &mut self.io)).transpose()?;
        let date_s = self.io.clock.plausible_date_s().filter(|_| !is_task);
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
            seal: self.io.keyring.seal_kind(&id.flow),
            extensions: Vec::new(),
        })
    }

    fn write_again(&mut self, piece: MessageId, outline: &Held, head: Head, body: &[u8]) -> Result<(), Refusal> {
        let (MessageId { flow: id, seq }, mut sealed) = (piece, Vec::new());
        let mut piece = self.outbox.packers.make_piece((id, seq), head, body, &mut sealed, &mut self.io);
        piece.travel.mirrors = mirrors_for(id.class);
        let stored = StoredPiece { flow: id, stamp: outline.stamp, origin: outline.origin, piece };
        let (record, bytes) = self.io.vault.put_piece(&stored)?;
        let (written, splits) = (self.io.vault.ticket(), may_split(self.io.tuning.policy, id.class, 0, 0));
        let flow = self.io.flow_mut(id);
        flow.written = written;
        flow.refill(Held::new(&stored, record, bytes), splits).into_iter().for_each(|old| self.io.vault.remove(old));
        self.io.after_sync(Effect::LiftEmbargo(id, (seq..seq + 1).into()));
        Ok(())
    }
}
