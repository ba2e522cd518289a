//! Those who look at a log without acknowledging. Each keeps its own vantage, so the node stores nothing for any one.

use std::time::Duration;

use embermesh_api::position::Kind;
use embermesh_api::{Refusal, RequestId, Vantage, View, Watch};
use embermesh_bundle::{Epoch, Instant, wire_struct};
use embermesh_vault::{NoRoom, Note, NoteSlot, Permit, Ticket, Vault};

use super::history::HISTORY_BYTES;
use super::{History, MOST_PER_PAGE};

/// Nothing more is kept for watchers once none has come for this much running time.
const EXPECTED_FOR: Duration = Duration::from_secs(86_400);

/// Which items a watch asks for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shown {
    All,
    Urgent,
}

/// A watch that has had no answer yet.
#[derive(Debug)]
pub struct Watcher {
    pub request: RequestId,
    pub most: usize,
    pub shown: Shown,
    from: Vantage,
    has_lost_track: bool,
    until: Instant,
}

impl Watcher {
    /// The view before any item is put in it. The log keeps nothing before `retained_from`.
    pub fn empty_view<T>(&self, retained_from: u64) -> View<T> {
        let next = Vantage { index: self.from.index.max(retained_from), ..self.from };
        let missed = if self.has_lost_track { 0 } else { next.index - self.from.index };
        View { items: Vec::new(), next, missed, has_lost_track: self.has_lost_track }
    }
}

/// How far a log had come in each start, for its watchers.
#[derive(Clone, Debug)]
pub struct LogHistoryNote {
    pub log: Kind,
    pub history: History,
}
wire_struct!(LogHistoryNote { log, history });

impl Note for LogHistoryNote {
    const TAG: u8 = 31;
}

#[derive(Debug)]
pub struct Watchers {
    log: Kind,
    epoch: Epoch,
    history: History,
    slot: NoteSlot,
    /// No vantage is handed out before the history has been synced.
    ready: Ticket,
    last_seen: Option<Instant>,
    waiting: Vec<Watcher>,
}

impl Watchers {
    pub fn new(log: Kind, epoch: Epoch) -> Self {
        let (history, slot, ready, last_seen, waiting) = Default::default();
        Self { log, epoch, history, slot, ready, last_seen, waiting }
    }

    pub fn recover(&mut self, history: History, slot: NoteSlot, vault: &mut Vault) {
        self.history = history;
        vault.erase(std::mem::replace(&mut self.slot, slot));
    }

    pub fn are_expected(&self) -> bool {
        self.history.is_watched
    }

    /// `unacknowledged` is the part of the log that its owner has still to pass.
    pub fn handle_watch(
        &mut self,
        request: RequestId,
        (watch, shown): (&Watch, Shown),
        unacknowledged: std::ops::Range<u64>,
        now: Instant,
        vault: &mut Vault,
    ) -> Result<(), Refusal> {
        if !(self.history.is_watched && self.history.has(self.epoch)) {
            let permit = vault.permit_to_note(HISTORY_BYTES)?;
            self.history.is_watched = true;
            self.save(unacknowledged.end, &permit, vault);
        }
        let known = watch.from.filter(|from| self.history.reached(from.epoch, from.index, unacknowledged.end));
        let has_lost_track = watch.from.is_some() && known.is_none();
        let from = Vantage {
            epoch: self.epoch,
            index: known.map_or(if has_lost_track { 0 } else { unacknowledged.start }, |from| from.index),
            doubts: known.filter(|from| from.epoch == self.epoch).map_or(0, |from| from.doubts),
        };
        let most = watch.max_entries.min(MOST_PER_PAGE);
        self.waiting.push(Watcher { request, most, shown, from, has_lost_track, until: now + watch.wait });
        self.last_seen = Some(now);
        Ok(())
    }

    /// With no room, the last start that was noted seems to have gone on until the next that is.
    pub fn handle_append(&mut self, end: u64, vault: &mut Vault) {
        if self.history.is_kept() {
            _ = self.note_start(end, vault);
        }
    }

    pub fn note_start(&mut self, end: u64, vault: &mut Vault) -> Result<(), NoRoom> {
        if !self.history.has(self.epoch) {
            let permit = vault.permit_to_note(2 * HISTORY_BYTES)?;
            self.save(end, &permit, vault);
        }
        Ok(())
    }

    pub fn history(&self) -> &History {
        &self.history
    }

    pub fn hang_up(&mut self, request: RequestId) -> bool {
        self.waiting.extract_if(.., |watcher| watcher.request == request).count() > 0
    }

    pub fn forget_if_gone(&mut self, end: u64, now: Instant, vault: &mut Vault) {
        let is_long_ago = now - *self.last_seen.get_or_insert(now) > EXPECTED_FOR;
        if self.history.is_watched
            && is_long_ago
            && let Ok(permit) = vault.permit_to_note(HISTORY_BYTES)
        {
            self.history.is_watched = false;
            self.save(end, &permit, vault);
        }
    }

    pub fn deadline(&self, vault: &Vault) -> Option<Instant> {
        self.waiting.iter().map(|watcher| watcher.until).min().filter(|_| vault.is_synced(self.ready))
    }

    /// The watches that may be answered now. Each goes back through [`Self::answer`].
    pub fn take(&mut self, vault: &Vault) -> Vec<Watcher> {
        if vault.is_synced(self.ready) { std::mem::take(&mut self.waiting) } else { Vec::new() }
    }

    /// Returns the reply, unless there is no news and the watcher would rather wait.
    pub fn answer<T>(&mut self, watcher: Watcher, view: View<T>, now: Instant) -> Option<(RequestId, View<T>)> {
        let has_moved = match watcher.shown {
            Shown::All => view.next.index > watcher.from.index,
            Shown::Urgent => view.missed > 0,
        };
        if has_moved || !view.items.is_empty() || view.has_lost_track || watcher.most == 0 || watcher.until <= now {
            return Some((watcher.request, view));
        }
        self.waiting.push(Watcher { from: view.next, ..watcher });
        None
    }

    fn save(&mut self, end: u64, permit: &Permit, vault: &mut Vault) {
        self.history.begin(self.epoch, end);
        vault.rewrite_note(permit, &mut self.slot, &LogHistoryNote { log: self.log, history: self.history.clone() });
        self.ready = vault.sync();
    }
}
