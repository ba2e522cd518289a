//! Large messages, written piece by piece as the application streams them in.

use std::cmp::Ordering;
use std::ops::Range;

use embermesh_api::{Accepted, Envelope, MAX_INLINE_BYTES, Refusal, Reply, RequestId, Submission};
use embermesh_bundle::{Class, FlowId, MAX_SEQ, MessageId, PIECE_BYTES, Ranges, Seq};
use embermesh_clock::Age;
use embermesh_vault::Origin;
use sha2::{Digest as _, Sha256};

use super::Draft;
use super::Source;
use super::identity::Identity;
use super::identity::refill::{Repeat, refill};
use crate::flow::Held;
use crate::keys::digest;

/// The lost pieces of a repeat wait in memory until its body has been checked, so one try mends no more than this.
const MOST_REFILLED: usize = (4 << 20) / PIECE_BYTES;

#[derive(Debug)]
pub struct Upload {
    envelope: Envelope,
    /// `None` for what looks like a repeat.
    pub(super) draft: Option<Draft>,
    /// The message that it seems to repeat, and the number of the piece that is in `partial`.
    repeats: Option<(MessageId, Seq)>,
    /// The bodies of the pieces that damage has taken from that message.
    lost: Vec<(Seq, Vec<u8>)>,
    len: u64,
    received: u64,
    hasher: Sha256,
    /// The start of a piece whose rest has not come yet, or the last piece until the whole has been checked.
    partial: Vec<u8>,
    has_started_its_lifetime: bool,
}

impl Upload {
    pub fn bytes_to_come(&self) -> u64 {
        if self.draft.is_some() { self.len - self.received } else { 0 }
    }
}

/// A task that is being uploaded. It gets its number only when it is whole, or later tasks could name one that is
/// never accepted, and wait for it.
#[derive(Debug)]
pub struct Gathering {
    task: Submission,
    len: u64,
}

impl Source<'_> {
    pub fn begin_upload(&mut self, request: RequestId, envelope: Envelope, len: u64) -> Option<Reply> {
        // Two tries of one message may overlap, so an upload is not named by its message.
        self.outbox.uploads_begun += 1;
        let destination = envelope.to.destination().unwrap_or(self.io.me);
        let flow = FlowId { destination, source: self.io.me, class: envelope.class, epoch: self.io.epoch };
        let name = MessageId { flow, seq: MAX_SEQ + self.outbox.uploads_begun };
        if envelope.class == Class::Task && len <= MAX_INLINE_BYTES {
            return self.gather(request, name, Gathering { task: Submission { envelope, body: Vec::new() }, len }, &[]);
        }
        let identity = self.identify(&envelope, envelope.key.as_deref().map(digest), len, None);
        let repeats = if let Ok(Identity::Repeat(id)) = identity { Some((id, id.seq)) } else { None };
        let draft = match identity {
            Ok(Identity::New(place)) => self.check_envelope(&envelope, len, place).map(Some),
            other => other.map(|_| None),
        };
        match draft {
            Ok(draft) => {
                let (lost, hasher, partial, has_started_its_lifetime) = Default::default();
                let upload = Upload {
                    envelope,
                    draft,
                    repeats,
                    lost,
                    len,
                    received: 0,
                    hasher,
                    partial,
                    has_started_its_lifetime,
                };
                self.outbox.uploads.insert(name, upload);
                self.continue_upload(request, name, &[])
            }
            Err(refusal) => {
                envelope
                    .booking
                    .into_iter()
                    .for_each(|booking| self.outbox.save_refused_booking(booking, &mut self.io));
                let refusal = self.refusal_of(&envelope, refusal);
                self.refuse_upload(refusal)
            }
        }
    }

    pub fn continue_upload(&mut self, request: RequestId, name: MessageId, bytes: &[u8]) -> Option<Reply> {
        if let Some(gathering) = self.outbox.gatherings.remove(&name) {
            return self.gather(request, name, gathering, bytes);
        }
        let Some(mut upload) = self.outbox.uploads.remove(&name) else {
            // It was begun before the store was opened again, or a retry has displaced it.
            return self.refuse_upload(Refusal::UploadInterrupted);
        };
        let accepted = match self.write_upload(&mut upload, bytes) {
            Ok(()) if upload.received < upload.len => {
                self.outbox.uploads.insert(name, upload);
                // Holding the reply back is what stops a fast client from filling memory with unwritten pieces.
                let (must_wait, reply) = (self.io.vault.store().wants_commit(), Reply::Uploading(name));
                return if must_wait { self.io.reply_when_synced(request, reply) } else { Some(reply) };
            }
            verdict => verdict.and_then(|()| self.finish_upload(&mut upload)),
        };
        let accepted = accepted.map_err(|refusal| self.refusal_of(&upload.envelope, refusal));
        let is_new = accepted.as_ref().is_ok_and(|accepted| !accepted.is_repeat);
        upload.draft.take_if(|_| !is_new).inspect(|draft| self.abandon(draft));
        let written = upload.draft.map(|draft| (draft.id.flow, draft.pieces().into()));
        self.confirm(request, vec![accepted], Vec::from_iter(written))
    }

    pub fn start_lifetime(&mut self, name: MessageId) {
        self.outbox.uploads.entry(name).and_modify(|upload| upload.has_started_its_lifetime = true);
    }

    pub fn abort_upload(&mut self, name: MessageId) {
        self.outbox.gatherings.remove(&name);
        if let Some(draft) = self.outbox.uploads.remove(&name).and_then(|upload| upload.draft) {
            self.abandon(&draft);
        }
    }

    pub(super) fn abort_upload_of(&mut self, id: MessageId) {
        let is_of_it = |upload: &Upload| upload.draft.as_ref().is_some_and(|draft| draft.id == id);
        if let Some((&name, _)) = self.outbox.uploads.iter().find(|(_, upload)| is_of_it(upload)) {
            self.abort_upload(name);
        }
    }

    fn finish_upload(&mut self, upload: &mut Upload) -> Result<Accepted, Refusal> {
        self.keep_if_lost(upload);
        let envelope = &upload.envelope;
        let (key, body) = (envelope.key.as_deref().map(digest), std::mem::take(&mut upload.hasher).into());
        let Some(draft) = &mut upload.draft else {
            return match self.identify(envelope, key, upload.len, Some(body))? {
                Identity::Repeat(id) if upload.repeats.is_some_and(|(first, _)| first == id) => {
                    refill(self, &Repeat { id, envelope, len: upload.len, extensions: &[] }, &upload.lost)?;
                    let is_whole = upload.lost.len() < MOST_REFILLED;
                    if is_whole { self.repeat(id, envelope) } else { Err(Refusal::UploadInterrupted) }
                }
                // The first try has been forgotten meanwhile, so the upload must start again.
                _ => Err(Refusal::UploadInterrupted),
            };
        };
        if envelope.booking.is_some_and(|booking| booking.body != body) {
            return Err(Refusal::WrongBooking);
        }
        // A retry under the same key may have finished first.
        if let Some(first) = self.id_under(key, envelope.to, envelope.class, Some(body))?.filter(|&id| id != draft.id) {
            return self.repeat(first, envelope);
        }
        draft.key_permit = Some(self.io.vault.permit_to_note(PIECE_BYTES + self.outbox.keys.note_bytes())?);
        if !upload.has_started_its_lifetime {
            draft.stamp = self.io.clock.stamp(Age::default());
        }
        self.write_piece(draft, &upload.partial)?;
        self.date_from_last_piece(draft.id.flow, draft.pieces());
        self.accept(draft, key, Some(body))
    }

    /// The disk has the earlier pieces of each upload with the stamp of its beginning.
    pub(super) fn recover_uploaded(&mut self) {
        let own = self.io.flows.iter().filter(|(id, _)| id.source == self.io.me);
        let large = own.flat_map(|(&id, flow)| {
            flow.whole_messages(flow.held()).filter(|first| first.to_end > 1).map(move |first| (id, first.onward()))
        });
        large.collect::<Vec<_>>().into_iter().for_each(|(id, pieces)| self.date_from_last_piece(id, pieces));
    }

    /// A lifetime begins when the last piece is written. A message that has come back, even in part, keeps its ages.
    fn date_from_last_piece(&mut self, id: FlowId, message: Range<Seq>) {
        let (now, flow) = (self.io.now(), self.io.flow_mut(id));
        let pieces: Vec<Held> = flow.among(&Ranges::from(message).without(flow.damaged())).copied().collect();
        if let Some(last) = pieces.last().filter(|_| pieces.iter().all(|held| held.origin != Origin::Received)) {
            pieces.iter().for_each(|&held| _ = flow.holdings.replace(Held { stamp: last.stamp, ..held }));
            flow.sweep_by(now);
        }
    }

    fn gather(&mut self, request: RequestId, id: MessageId, mut gathering: Gathering, bytes: &[u8]) -> Option<Reply> {
        gathering.task.body.extend_from_slice(bytes);
        match (gathering.task.body.len() as u64).cmp(&gathering.len) {
            Ordering::Less => {
                self.outbox.gatherings.insert(id, gathering);
                Some(Reply::Uploading(id))
            }
            Ordering::Equal => self.submit(request, vec![gathering.task]),
            Ordering::Greater => self.refuse_upload(Refusal::UploadOverrun),
        }
    }

    fn write_upload(&mut self, upload: &mut Upload, mut bytes: &[u8]) -> Result<(), Refusal> {
        upload.received += bytes.len() as u64;
        if upload.received > upload.len {
            return Err(Refusal::UploadOverrun);
        }
        if upload.envelope.key.is_some() || upload.envelope.booking.is_some() {
            upload.hasher.update(bytes);
        }
        while !bytes.is_empty() {
            if upload.partial.len() == PIECE_BYTES {
                if let Some(draft) = &mut upload.draft {
                    _ = self.io.vault.permit_to_note(PIECE_BYTES)?;
                    self.write_piece(draft, &upload.partial)?;
                }
                self.keep_if_lost(upload);
                upload.partial.clear();
            }
            let (taken, rest) = bytes.split_at(bytes.len().min(PIECE_BYTES - upload.partial.len()));
            upload.partial.extend_from_slice(taken);
            bytes = rest;
        }
        Ok(())
    }

    /// Passes one piece of a repeat, and keeps its body if the first try's is lost.
    fn keep_if_lost(&mut self, upload: &mut Upload) {
        let Some((id, seq)) = &mut upload.repeats else { return };
        if upload.lost.len() < MOST_REFILLED && self.has_lost(*id, *seq) {
            upload.lost.push((*seq, upload.partial.clone()));
        }
        *seq += 1;
    }

    fn refuse_upload(&mut self, refusal: Refusal) -> Option<Reply> {
        self.io.counters.submissions_refused += 1;
        Some(Reply::Submitted(vec![Err(refusal)]))
    }
}
