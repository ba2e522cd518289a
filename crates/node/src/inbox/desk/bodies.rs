//! Reading a message back from its pieces.

use std::ops::Range;
use std::time::Duration;

use embermesh_api::{Delivery, Health, MAX_INLINE_BYTES, Refusal};
use embermesh_bundle::{FlowId, MessageId, PIECE_BYTES, Seq, Wire, pieces_in};
use embermesh_clock::Age;
use embermesh_keyring::plain_body;
use embermesh_spread::Layout;
use embermesh_trust::FlowKey;
use embermesh_wire::object::Content;
use embermesh_wire::piece::Piece;
use embermesh_wire::{health_in, may_be_older, name_in, prior_age_in};

use super::Desk;
use crate::inbox::clerk::Clerk;

pub const MOST_PAGE_BYTES: u64 = 2 << 20;
/// A greater bound on an age comes from a clock that is lost or wrong, and says only that the message may be too old.
const MOST_CREDIBLE_AGE_MS: u64 = 366 * 86_400_000;

/// A message's length, its hops, any health that it carries, its sealed date or zero, any name, and its prior age with
/// whether it may be older.
pub type About = (u64, u8, Option<Box<Health>>, u32, Option<String>, (Duration, bool));

impl Desk {
    pub fn read_body(
        &mut self,
        clerk: &mut Clerk,
        id: MessageId,
        offset: u64,
        max_bytes: usize,
    ) -> Result<Vec<u8>, Refusal> {
        let has_entry = clerk.books.ledgers.get(&id.flow).is_some_and(|ledger| ledger.queued.contains(id.seq));
        let flow = clerk.io.flows.get(&id.flow).filter(|_| clerk.io.keyring.is_for_me(id.flow));
        let open = flow
            .filter(|flow| has_entry || flow.destination.in_doubt.contains(id.seq))
            .and_then(|flow| flow.get(id.seq));
        let first = open.or(clerk.books.retained.get(id.flow, id.seq)).filter(|held| held.is_first);
        let first = *first.ok_or(Refusal::UnknownMessage)?;
        if let Some(content) = clerk.io.vault.objects.stub_in(first.record).map(|stub| stub.content) {
            let wanted = offset..offset.saturating_add((max_bytes as u64).min(MOST_PAGE_BYTES));
            return self.read_object(clerk, id, content, wanted).ok_or(Refusal::UnknownMessage);
        }
        let message = first.onward();
        clerk.piece_here(id.flow, message.end - 1).ok_or(Refusal::UnknownMessage)?;
        let (piece_bytes, max_bytes) = (PIECE_BYTES as u64, (max_bytes as u64).min(MOST_PAGE_BYTES));
        let within = |piece: u64| message.start.saturating_add(piece).min(message.end);
        let pieces = within(offset / piece_bytes)..within(offset.saturating_add(max_bytes).div_ceil(piece_bytes));
        let (mut body, _) = self.read_pieces(clerk, id.flow, pieces).ok_or(Refusal::UnknownMessage)?;
        body.drain(..body.len().min((offset % piece_bytes) as usize));
        body.truncate(max_bytes as usize);
        Ok(body)
    }

    /// Those bytes of the file that a stub names. If they are damaged, the stub starts afresh, as a damaged piece would.
    fn read_object(
        &mut self,
        clerk: &mut Clerk,
        id: MessageId,
        content: Content,
        wanted: Range<u64>,
    ) -> Option<Vec<u8>> {
        let (key, _) = self.read_pieces(clerk, id.flow, id.seq..id.seq + 1)?;
        let read = |part| clerk.io.vault.get_part(content, part);
        let bytes = FlowKey::from_bytes(&key).ok().and_then(|key| Layout::of(content).open(&key, wanted, read));
        if bytes.is_none() && clerk.io.is_holding(id) {
            clerk.io.lose_to_damage(id.flow, &(id.seq..id.seq + 1).into());
        }
        bytes
    }

    /// The bodies of `pieces` joined, and what they say of their message. `None` if one is missing or damaged.
    pub fn read_pieces(&mut self, clerk: &mut Clerk, id: FlowId, pieces: Range<Seq>) -> Option<(Vec<u8>, About)> {
        let (mut body, mut all) = (Vec::new(), (0, u8::MAX, None, 0, None, (Duration::ZERO, false)));
        for seq in pieces {
            let stored = clerk.io.vault.get_piece(clerk.piece_here(id, seq)?.record);
            let Some((stored, plain)) = stored.as_ref().and_then(|one| Some((one, plain_body(&one.piece)?))) else {
                clerk.io.lose_to_damage(id, &(seq..seq + 1).into());
                return None;
            };
            let (len, hops, health, date_s, name, prior_age) = about(&stored.piece, &plain);
            all = (len, hops.min(all.1), health, date_s.max(all.3), all.4.or(name), prior_age);
            if body.is_empty() { body = plain.into_owned() } else { body.extend_from_slice(&plain) }
        }
        Some((body, all))
    }

    pub fn delivery_of(&mut self, clerk: &mut Clerk, id: MessageId) -> Option<Delivery> {
        let first = clerk.piece_here(id.flow, id.seq)?;
        let is_inline = u64::from(first.to_end) <= pieces_in(MAX_INLINE_BYTES);
        let pieces = if is_inline { first.onward() } else { id.seq..id.seq + 1 };
        let (body, about) = self.read_pieces(clerk, id.flow, pieces)?;
        let (len, body) = match clerk.io.vault.objects.stub_in(first.record).map(|stub| stub.content) {
            None => (about.0, is_inline.then_some(body)),
            Some(_) if clerk.io.is_holding(id) && clerk.awaits_its_object(&first) => return None,
            Some(content) if content.len > MAX_INLINE_BYTES => (content.len, None),
            Some(content) => (content.len, Some(self.read_object(clerk, id, content, 0..content.len)?)),
        };
        let (later_start, age) = (clerk.books.issuers.later_place(id.flow), clerk.io.clock.age(first.stamp));
        Some(Delivery { len, body, later_start, ..delivery(id, about, age, first.lifetime_ms.into()) })
    }
}

/// What a piece with this `plain` body says of its message.
pub fn about(Piece { head, travel, .. }: &Piece, plain: &[u8]) -> About {
    let prior_age = (prior_age_in(head), may_be_older(head));
    (head.plain_len(plain), travel.hops, health_in(head), head.date_s(), name_in(head), prior_age)
}

/// It has no body yet.
pub fn delivery(id: MessageId, about: About, age: Age, lifetime_ms: u64) -> Delivery {
    let (len, hops, health, date_s, name, (prior_age, may_be_older)) = about;
    let most_ms = if age.most <= MOST_CREDIBLE_AGE_MS { age.most } else { age.least.max(lifetime_ms) };
    Delivery {
        id,
        len,
        body: None,
        hops,
        age: prior_age + Duration::from_millis(most_ms),
        lifetime: prior_age + Duration::from_millis(lifetime_ms),
        later_start: None,
        source_date_s: (date_s > 0).then_some(date_s),
        prior_age: Some(prior_age),
        health,
        name,
        may_be_older,
    }
}
