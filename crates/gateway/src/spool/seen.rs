//! The index of bundles that were passed on.

use std::collections::{BTreeMap, HashMap, HashSet};

use embermesh_bundle::MessageId;
use embermesh_store::RecordId;

use super::{Digest, Seen};

/// Beyond this, those nearest the end of their lifetime are forgotten.
const MOST_REMEMBERED: usize = 100_000;

#[derive(Default)]
pub struct SeenIndex {
    digests: HashSet<Digest>,
    awaited: HashMap<MessageId, RecordId>,
    by_end: BTreeMap<(u64, RecordId), (Digest, Option<MessageId>)>,
}

impl SeenIndex {
    pub fn insert(&mut self, record: RecordId, seen: Seen) {
        let message = seen.awaits.map(|(message, _)| message);
        self.digests.insert(seen.digest);
        self.awaited.extend(message.map(|message| (message, record)));
        self.by_end.insert((seen.until_ms, record), (seen.digest, message));
    }

    pub fn contains(&self, digest: &Digest) -> bool {
        self.digests.contains(digest)
    }

    pub fn take_awaited(&mut self, message: MessageId) -> Option<RecordId> {
        self.awaited.remove(&message)
    }

    /// Drops one entry that is too old or one too many, and returns its record.
    pub fn pop_stale(&mut self, clock_ms: u64) -> Option<RecordId> {
        let too_many = self.by_end.len() > MOST_REMEMBERED;
        let first = self.by_end.first_entry().filter(|first| too_many || first.key().0 <= clock_ms)?;
        let ((_, record), (digest, message)) = first.remove_entry();
        self.digests.remove(&digest);
        message.and_then(|message| self.awaited.remove(&message));
        Some(record)
    }
}
