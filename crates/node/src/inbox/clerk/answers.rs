//! Telling a source how its messages ended.
//!
//! A disk from before a cancellation would deliver the message for as long as its lifetime lasts, unless the
//! application's position shows that disk to be old. So until then, `expired` follows the acknowledgement of the
//! `skipped` entry, as a receipt does. So does word that a task was given up in doubt, on which its keepers let go of it.
//! Every later notice repeats that word, for a keeper that missed it.

use std::sync::Arc;

use embermesh_api::Refusal;
use embermesh_bundle::{Class, FlowId, Ranges, Seq};
use embermesh_wire::SharedNotice;
use embermesh_wire::control::Control;

use super::Clerk;
use crate::inbox::deferred::Deferred;

/// With three sets of this many ranges, an answer is still one piece.
const MOST_RANGES_TOLD: usize = 64;

impl Clerk<'_> {
    /// The lifetimes of those of `pieces` that are `alive` may not be over.
    pub fn tell_outcomes(&mut self, id: FlowId, pieces: &Ranges, alive: &Ranges) -> Result<(), Refusal> {
        let unread = if alive.is_empty() { Ranges::default() } else { self.unacknowledged_in(id).intersection(alive) };
        let open = self.open_doubts(id);
        let ledger = self.ledger_mut(id);
        // Whoever asks about what it has known may be an old disk, for which the floor would end its other messages unreported.
        let known = ledger.tally.known_to_source();
        let is_behind = !known.intersection(pieces).is_empty();
        let mut tally = ledger.tally.about(&if is_behind { pieces.union(&known) } else { pieces.clone() });
        ledger.untold.subtract(pieces);
        // An answer calls a message in doubt only once it has been skipped for good, since its keepers then let go.
        ledger.untold.add(&tally.in_doubt.extract(&open));
        ledger.untold.add(&tally.expired.extract(&unread).union(&tally.in_doubt.extract(&unread)));
        let end = tally.in_doubt.last().map_or(0, |last| last + 1);
        let notice = self.io.keyring.sign_notice(id, tally.truncated(MOST_RANGES_TOLD), end);
        let notice = SharedNotice(Arc::new(notice));
        let answer = match id.is_for_any_post() {
            true => Control::OutcomesAtPost { notice, posts: self.io.keyring.posts() },
            false => Control::Outcomes(notice),
        };
        self.send_control(id.source, &answer).map(|_| ())
    }

    /// Tells an issuer that has lost some tasks their ids and outcomes. It asks only once, so this waits for what is unread.
    /// None that may be among the `repeats` is called expired.
    pub fn name_tasks(&mut self, id: FlowId, pieces: &Ranges, repeats: &Ranges) -> Result<(), Deferred> {
        let Some(ledger) = self.books.ledgers.get(&id) else { return Ok(()) };
        let tasks = ledger.task_ids.intersection(pieces);
        let [delivered, mut expired] =
            [&ledger.tally.delivered, &ledger.tally.expired].map(|set| set.intersection(&tasks));
        if !self.unacknowledged_in(id).intersection(&expired).is_empty() {
            return Err(Deferred::ForOwner);
        }
        let in_doubt = expired.extract(repeats);
        let answer = Control::TasksNamed { flow: id, delivered, expired, in_doubt };
        self.send_control(id.source, &answer).map(drop).or(Err(Deferred::ForRoom))
    }

    /// Has their issuer told of those of the tasks that were skipped in doubt, once the application has read that.
    pub fn tell_when_read(&mut self, id: FlowId, tasks: &Ranges) {
        let unread = self.unacknowledged_in(id).intersection(tasks);
        let ledger = self.ledger_mut(id);
        ledger.untold.add(&unread.intersection(&ledger.tally.in_doubt));
    }

    /// If this finds no room, the source asks again.
    pub fn tell_acknowledged(&mut self, id: FlowId, pieces: &Ranges) {
        let due = self.ledger_mut(id).untold.intersection(pieces).without(&self.open_doubts(id));
        if !due.is_empty() {
            _ = self.tell_outcomes(id, &due, &Ranges::default());
        }
    }

    /// The published tasks in doubt, up to the first that may yet run or whose `skipped` entry is unread.
    pub fn given_up(&self, id: FlowId) -> Ranges {
        let ledger = self.books.ledgers.get(&id).filter(|_| id.class == Class::Task);
        let Some(ledger) = ledger.filter(|ledger| !ledger.published.in_doubt.is_empty()) else {
            return Ranges::default();
        };
        let held = self.io.flows.get(&id).map(|flow| flow.held().clone()).unwrap_or_default();
        let over = ledger.tally.in_doubt.without(&held).without(&self.unacknowledged_in(id));
        let doubted = &ledger.published.in_doubt;
        doubted.intersection(&(0..doubted.without(&over).first().unwrap_or(Seq::MAX)).into())
    }

    /// The pieces in doubt that can still be settled.
    pub fn open_doubts(&self, id: FlowId) -> Ranges {
        self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.clone()).unwrap_or_default()
    }

    fn unacknowledged_in(&self, id: FlowId) -> Ranges {
        self.books.unconfirmed().filter(|(flow, _)| *flow == id).map(|(_, pieces)| pieces).collect()
    }
}
