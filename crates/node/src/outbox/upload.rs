//! Large messages, written piece by piece as the application streams them in.

use std::cmp::Ordering;

use embermesh_bundle::{Class, FlowId, MessageId};

use super::Draft;
use crate::api::{Envelope, MAX_INLINE_BYTES, Refusal, Reply, RequestId, Submission};
use crate::core::Core;
use crate::keys::{Digest, digest};
use crate::piece::MAX_SEQ;
use crate::status::PIECE_BYTES;

#[derive(Debug)]
pub struct Upload {
    draft: Draft,
    key: Option<Digest>,
    received: u64,
    /// The start of a piece whose rest has not come yet.
    partial: Vec<u8>,
}

impl Upload {
    pub fn bytes_to_come(&self) -> u64 {
        self.draft.head.len - self.received
    }
}

/// A task that is being uploaded. It gets its number only when it is whole, or later tasks could name one that is
/// never accepted, and wait for it.
#[derive(Debug)]
pub struct Gathering {
    task: Submission,
    len: u64,
}

impl Core {
    pub fn begin_upload(&mut self, request: RequestId, envelope: Envelope, len: u64) -> Option<Reply> {
        let key = envelope.key.as_deref().map(digest);
        if let Some(id) = key.and_then(|key| self.outbox.keys.get(&key)) {
            return self.confirm(request, vec![Ok(id)], Vec::new());
        }
        if envelope.class == Class::Task && len <= MAX_INLINE_BYTES {
            self.outbox.gatherings_begun += 1;
            let flow = FlowId { destination: envelope.to, source: self.me, class: Class::Task, epoch: self.epoch };
            let id = MessageId { flow, seq: MAX_SEQ + self.outbox.gatherings_begun };
            return self.gather(request, id, Gathering { task: Submission { envelope, body: Vec::new() }, len }, &[]);
        }
        match self.vet(&envelope, len) {
            Ok(draft) => {
                let id = draft.id;
                self.outbox.uploads.insert(id, Upload { draft, key, received: 0, partial: Vec::new() });
                self.continue_upload(request, id, &[])
            }
            Err(refusal) => self.refuse_upload(refusal),
        }
    }

    pub fn continue_upload(&mut self, request: RequestId, id: MessageId, bytes: &[u8]) -> Option<Reply> {
        if let Some(gathering) = self.outbox.gatherings.remove(&id) {
            return self.gather(request, id, gathering, bytes);
        }
        let Some(mut upload) = self.outbox.uploads.remove(&id) else {
            return self.refuse_upload(Refusal::UnknownMessage);
        };
        if let Err(refusal) = self.write_upload(&mut upload, bytes) {
            self.release(id.flow, &upload.draft.pieces().into());
            return self.refuse_upload(refusal);
        }
        if upload.bytes_to_come() > 0 {
            self.outbox.uploads.insert(id, upload);
            // Holding the reply back is what stops a fast client from filling memory with unwritten pieces.
            let must_wait = self.vault.store().wants_commit();
            return if must_wait {
                self.reply_when_synced(request, Reply::Uploading(id))
            } else {
                Some(Reply::Uploading(id))
            };
        }
        // A retry under the same key may have finished first.
        if let Some(first) = upload.key.and_then(|key| self.outbox.keys.get(&key)) {
            self.release(id.flow, &upload.draft.pieces().into());
            return self.confirm(request, vec![Ok(first)], Vec::new());
        }
        self.note_accepted(&upload.draft, upload.key);
        self.confirm(request, vec![Ok(id)], vec![(id.flow, upload.draft.pieces().into())])
    }

    pub fn abort_upload(&mut self, id: MessageId) {
        self.outbox.gatherings.remove(&id);
        if let Some(upload) = self.outbox.uploads.remove(&id) {
            self.release(id.flow, &upload.draft.pieces().into());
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
        if bytes.len() as u64 > upload.bytes_to_come() {
            return Err(Refusal::UploadOverrun);
        }
        while upload.draft.next_seq < upload.draft.pieces().end {
            let (taken, rest) = bytes.split_at(bytes.len().min(PIECE_BYTES - upload.partial.len()));
            upload.partial.extend_from_slice(taken);
            (upload.received, bytes) = (upload.received + taken.len() as u64, rest);
            if upload.partial.len() < PIECE_BYTES && upload.bytes_to_come() > 0 {
                break;
            }
            self.room_to_note(PIECE_BYTES)?;
            self.write_piece(&mut upload.draft, &upload.partial)?;
            upload.partial.clear();
        }
        Ok(())
    }

    fn refuse_upload(&mut self, refusal: Refusal) -> Option<Reply> {
        self.counters.submissions_refused += 1;
        Some(Reply::Submitted(vec![Err(refusal)]))
    }
}
