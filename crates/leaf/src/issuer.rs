//! What a leaf remembers of one post's tasks. Each post has its own books, so none can push out another's.

use alloc::vec::Vec;

use embermesh_bundle::{Epoch, MessageId, NodeId, Ranges, Seq, wire_struct};
use embermesh_clock::Stamp;
use embermesh_wire::Tally;

use crate::errands::SpentErrand;

/// Of the starts whose ledgers are forgotten, so many keep their names.
const MOST_NAMES: usize = 12;

#[derive(Clone, Debug)]
pub struct Issuer {
    pub node: NodeId,
    /// The start from which the leaf last ran a task, and the latest that are known to be earlier.
    pub last_run: Option<Epoch>,
    pub earlier: Vec<Epoch>,
    /// The one that was changed last comes last.
    pub ledgers: Vec<Ledger>,
    /// Starts whose ledgers are forgotten, each with the steady time of its last change.
    pub forgotten: Vec<(Epoch, u64)>,
    /// A task that is older may have run on flash that has been erased, or in a start whose name is forgotten too.
    pub horizon: Option<Stamp>,
    /// The latest, with the oldest first. The others are [set aside](crate::errands).
    pub errands: Vec<SpentErrand>,
    /// The task that the application has been given, and has yet to finish.
    pub running: Option<MessageId>,
    pub running_errand: Option<SpentErrand>,
}
wire_struct!(Issuer { node, last_run, earlier, ledgers, forgotten, horizon, errands, running, running_errand });

/// What became of the tasks of one start.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub start: Epoch,
    /// Nothing in it is [forgotten](Tally::forgotten), and what is in doubt will never run.
    pub tally: Tally,
    /// The start's horizon, when this was begun.
    pub horizon: Option<Stamp>,
    /// The steady time of its last change.
    pub changed_at: u64,
    /// No task below this can run, since a later one has.
    pub run_below: Seq,
    /// Release 0.7.0 may have forgotten the errands of tasks below this.
    pub named_from: Seq,
    /// The application has yet to be told that these will never run.
    pub skipped: Ranges,
}
wire_struct!(Ledger { start, tally, horizon, changed_at, run_below, named_from, skipped });

impl Issuer {
    pub fn new(node: NodeId, horizon: Option<Stamp>) -> Self {
        let (last_run, earlier, ledgers, forgotten, errands, running, running_errand) = Default::default();
        Self { node, last_run, earlier, ledgers, forgotten, horizon, errands, running, running_errand }
    }

    pub fn ledger(&self, start: Epoch) -> Option<&Ledger> {
        self.ledgers.iter().find(|ledger| ledger.start == start)
    }

    /// Begins one if need be.
    pub fn ledger_mut(&mut self, start: Epoch, now: Stamp) -> &mut Ledger {
        let (tally, run_below, named_from, skipped) = Default::default();
        let new =
            Ledger { start, tally, horizon: self.horizon_of(start), changed_at: 0, run_below, named_from, skipped };
        let known =
            self.ledgers.iter().position(|ledger| ledger.start == start).map(|index| self.ledgers.remove(index));
        self.forgotten.retain(|(name, _)| *name != start);
        self.ledgers.push_mut(Ledger { changed_at: now.at, ..known.unwrap_or(new) })
    }

    /// Forgets the ledgers that have been unchanged for longest, until there are `most`.
    pub fn keep_ledgers(&mut self, most: usize) {
        while self.ledgers.len() > most {
            let index = usize::from(self.running.is_some_and(|task| task.flow.epoch == self.ledgers[0].start));
            let Ledger { start, changed_at, .. } = self.ledgers.remove(index);
            self.forgotten.push((start, changed_at));
            if self.forgotten.len() > MOST_NAMES {
                self.horizon = later_of(self.horizon, self.forgotten.remove(0).1);
            }
        }
    }

    /// A task of this start that is older may have run, though its ledger lacks it.
    pub fn horizon_of(&self, start: Epoch) -> Option<Stamp> {
        match (self.ledger(start), self.forgotten.iter().find(|(name, _)| *name == start)) {
            (Some(ledger), _) => ledger.horizon,
            (None, Some(&(_, changed_at))) => later_of(self.horizon, changed_at),
            (None, None) => self.horizon,
        }
    }

    /// The tasks of a start that have had their turn, and have ended.
    pub fn passed(&self, start: Epoch) -> Ranges {
        self.ledger(start).map(|ledger| ledger.tally.arrived()).unwrap_or_default()
    }

    /// How many ranges its ledgers have.
    pub fn ranges(&self) -> usize {
        let sets = self
            .ledgers
            .iter()
            .flat_map(|Ledger { tally, skipped, .. }| [&tally.delivered, &tally.expired, &tally.in_doubt, skipped]);
        sets.map(|set| set.iter().len()).sum()
    }

    pub fn has_unread_skips(&self) -> bool {
        self.ledgers.iter().any(|ledger| !ledger.skipped.is_empty())
    }

    /// The running task has had its turn.
    pub fn end_run(&mut self) {
        self.running = None;
        self.errands.extend(self.running_errand.take());
    }
}

fn later_of(horizon: Option<Stamp>, at: u64) -> Option<Stamp> {
    Some(Stamp::first_hand(horizon.map_or(at, |it| it.at.max(at))))
}
