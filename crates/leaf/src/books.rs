//! All that a leaf remembers beside its messages and its calendar. It is small, and is written whole at each change.

use alloc::vec::Vec;

use embermesh_bundle::{Epoch, FlowId, Malformed, MessageId, NodeId, Outcome, Ranges, Reader, Seq, Wire, wire_struct};
use embermesh_clock::Stamp;
use embermesh_wire::Tally;

const MOST_LEDGERS: usize = 6;
const MOST_ERRANDS: usize = 16;

#[derive(Clone, Debug)]
pub struct Books {
    /// The oldest first.
    pub flows: Vec<OwnFlow>,
    /// The one that was changed last comes last.
    pub ledgers: Vec<Ledger>,
    pub issuers: Vec<Issuer>,
    /// The latest, with the oldest first.
    pub errands: Vec<SpentErrand>,
    /// A task that is older may have run on flash that has been erased, or under a ledger that is forgotten.
    pub horizon: Option<Stamp>,
    /// The task that the application has been given, and has yet to finish.
    pub running: Option<MessageId>,
    pub running_errand: Option<SpentErrand>,
    /// The application has yet to be told that these will never run.
    pub skipped: Vec<(FlowId, Ranges)>,
    /// The nearest post that a parent last told of.
    pub post: Option<NodeId>,
    /// The steady time at which they were written.
    pub saved_at: u64,
}
wire_struct!(Books { flows, ledgers, issuers, errands, horizon, running, running_errand, skipped, post, saved_at });

/// The reports that a leaf gives, in the order in which one message can have them.
pub const OUTCOMES: [Outcome; 4] = [Outcome::Overdue, Outcome::InDoubt, Outcome::Expired, Outcome::Delivered];
pub const OVERDUE: usize = 0;
pub const IN_DOUBT: usize = 1;
pub const EXPIRED: usize = 2;
pub const DELIVERED: usize = 3;

/// One of the leaf's own flows. Each of its messages is one piece.
#[derive(Clone, Debug)]
pub struct OwnFlow {
    pub id: FlowId,
    /// Messages that were written after the books have this number or a later one.
    pub next: Seq,
    pub stored: Ranges,
    /// Their lifetimes are over and their bodies gone, and their destination has yet to say how they ended.
    pub awaited: Ranges,
    /// None of those was accepted before this steady time.
    pub awaited_since: u64,
    /// The open messages that have been reported overdue, and in doubt.
    pub overdue: Ranges,
    pub doubted: Ranges,
    /// For each of [`OUTCOMES`], what the application has yet to be told.
    pub unread: Unread,
    /// In how many meetings stored messages have been handed on again.
    pub resends: u8,
}
wire_struct!(OwnFlow { id, next, stored, awaited, awaited_since, overdue, doubted, unread, resends });

#[derive(Clone, Debug, Default)]
pub struct Unread(pub [Ranges; 4]);

impl Wire for Unread {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0.iter().for_each(|set| set.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self([input.get()?, input.get()?, input.get()?, input.get()?]))
    }
}

impl OwnFlow {
    pub fn new(id: FlowId) -> Self {
        let (stored, awaited, overdue, doubted, unread) = Default::default();
        Self { id, next: 0, stored, awaited, awaited_since: 0, overdue, doubted, unread, resends: 0 }
    }

    pub fn open(&self) -> Ranges {
        self.stored.union(&self.awaited)
    }

    pub fn is_over(&self) -> bool {
        self.open().is_empty() && self.unread.0.iter().all(Ranges::is_empty)
    }

    /// Reports `pieces` overdue, unless it has done so.
    pub fn warn(&mut self, pieces: &Ranges) {
        self.unread.0[OVERDUE].add(&pieces.without(&self.overdue));
        self.overdue.add(pieces);
    }

    /// Lets go of stored pieces whose lifetimes are over. The oldest was accepted at steady time `since`.
    pub fn give_up(&mut self, pieces: &Ranges, since: u64) {
        self.warn(pieces);
        self.stored.subtract(pieces);
        self.awaited_since = if self.awaited.is_empty() { since } else { since.min(self.awaited_since) };
        self.awaited.add(pieces);
    }

    /// Lets go of pieces that need nothing more.
    pub fn close(&mut self, pieces: &Ranges) {
        for set in [&mut self.stored, &mut self.awaited, &mut self.overdue, &mut self.doubted] {
            set.subtract(pieces);
        }
        self.resends *= u8::from(!self.stored.is_empty());
    }
}

/// What became of the tasks of one start of one post.
#[derive(Clone, Debug)]
pub struct Ledger {
    pub flow: FlowId,
    /// Nothing in it is [forgotten](Tally::forgotten), and what is in doubt will never run.
    pub tally: Tally,
    /// [`Books::horizon`], when this was begun.
    pub horizon: Option<Stamp>,
    /// The steady time of its last change.
    pub changed_at: u64,
    /// No task below this can run, since a later one has.
    pub run_below: Seq,
}
wire_struct!(Ledger { flow, tally, horizon, changed_at, run_below });

/// The start from which the leaf last ran one post's tasks, and the latest that are known to be earlier.
#[derive(Clone, Debug)]
pub struct Issuer {
    pub node: NodeId,
    pub start: Epoch,
    pub earlier: Vec<Epoch>,
}
wire_struct!(Issuer { node, start, earlier });

/// An [errand](embermesh_wire::Errand) on which a task has had its turn.
#[derive(Clone, Debug)]
pub struct SpentErrand {
    pub name: [u8; 8],
    /// The task's lifetime is over by this steady time.
    pub ends_at: u64,
}
wire_struct!(SpentErrand { name, ends_at });

impl Books {
    /// For flash that holds none. It may have been erased, unless it is marked as new.
    pub fn blank(now: Stamp, is_new: bool) -> Self {
        let (flows, ledgers, issuers, errands, running, running_errand, skipped, post) = Default::default();
        Self {
            flows,
            ledgers,
            issuers,
            errands,
            horizon: (!is_new).then_some(now),
            running,
            running_errand,
            skipped,
            post,
            saved_at: now.at,
        }
    }

    pub fn flow(&self, id: FlowId) -> Option<&OwnFlow> {
        self.flows.iter().find(|flow| flow.id == id)
    }

    pub fn flow_mut(&mut self, id: FlowId) -> Option<&mut OwnFlow> {
        self.flows.iter_mut().find(|flow| flow.id == id)
    }

    pub fn ledger(&self, id: FlowId) -> Option<&Ledger> {
        self.ledgers.iter().find(|ledger| ledger.flow == id)
    }

    /// Begins one if need be. That may push out the ledger that has been unchanged for longest.
    pub fn ledger_mut(&mut self, flow: FlowId, now: Stamp) -> &mut Ledger {
        let known = self.ledgers.iter().position(|ledger| ledger.flow == flow).map(|index| self.ledgers.remove(index));
        let new = Ledger { flow, tally: Tally::default(), horizon: self.horizon, changed_at: 0, run_below: 0 };
        let idle = self.ledgers.iter().position(|it| self.running.is_none_or(|task| task.flow != it.flow));
        if let Some(index) = idle.filter(|_| self.ledgers.len() >= MOST_LEDGERS) {
            let changed_at = self.ledgers.remove(index).changed_at;
            self.horizon = Some(Stamp::first_hand(self.horizon.map_or(changed_at, |it| it.at.max(changed_at))));
        }
        self.ledgers.push_mut(Ledger { changed_at: now.at, ..known.unwrap_or(new) })
    }

    /// A task of this flow that is older may have run, though its ledger lacks it.
    pub fn horizon_of(&self, flow: FlowId) -> Option<Stamp> {
        self.ledger(flow).map_or(self.horizon, |ledger| ledger.horizon)
    }

    /// The tasks of a flow that have had their turn, and have ended.
    pub fn passed(&self, flow: FlowId) -> Ranges {
        self.ledger(flow).map(|ledger| ledger.tally.arrived()).unwrap_or_default()
    }

    /// The running task has had its turn.
    pub fn end_run(&mut self) {
        self.running = None;
        if let Some(errand) = self.running_errand.take() {
            self.errands.retain(|it| it.name != errand.name);
            self.errands.drain(..self.errands.len().saturating_sub(MOST_ERRANDS - 1));
            self.errands.push(errand);
        }
    }

    pub fn issuer(&self, node: NodeId) -> Option<&Issuer> {
        self.issuers.iter().find(|issuer| issuer.node == node)
    }
}
