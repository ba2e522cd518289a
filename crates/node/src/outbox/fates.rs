//! All that a source knows of its messages, from which each one's [`Fate`] is read.

mod ended;
mod folded;
mod unsent;
mod warnings;

use std::collections::BTreeMap;

use embermesh_api::{Outcome, Report, Warning};
use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Seq};
use embermesh_vault::{NoteSlot, Origin, Permit, Vault};
use embermesh_wire::Tally;
use embermesh_wire::piece::messages_of;

use super::fate::{AWAITED_BYTES, Awaited, Ending, Fate, Happening, OwnMessage, Told};
use crate::flow::{Flow, Flows, Held, every_epoch_of};
use crate::io::Io;
use ended::EndedFlows;
use folded::Folds;
use unsent::UnsentFlows;
use warnings::Warnings;

pub use ended::Ended;
pub use folded::Fold;
pub use unsent::{KEPT_FOR, Unsent};
pub use warnings::{DoubtedNote, WarnedNote};

const MOST_FLOWS_REMEMBERED: usize = 8192;
const MOST_RANGES_REMEMBERED: usize = 256;
/// Each takes memory while its answer is reported.
const MOST_UNFOLDED_AT_ONCE: usize = 1 << 15;

#[derive(Default)]
pub struct Fates {
    /// What has been reported of the messages that are still stored.
    pub warnings: Warnings,
    /// Messages whose lifetime is over and whose outcome is not yet known.
    awaited: BTreeMap<MessageId, (Awaited, NoteSlot)>,
    /// More of those, once there are many.
    pub folds: Folds,
    /// How recent messages ended. The next two are the parts of that which outlast a restart.
    remembered: BTreeMap<FlowId, Tally>,
    pub ended: EndedFlows,
    pub unsent: UnsentFlows,
}

impl Fates {
    pub fn of(&self, id: MessageId, flows: &Flows) -> Fate {
        let stored = || flows.get(&id.flow).and_then(|flow| Some(Self::of_stored(id.flow, flow, flow.get(id.seq)?)));
        let ending = self.remembered(id.flow).map_or(Ending::Forgotten, |known| Ending::of(id.seq, known));
        let is_final = matches!(ending, Ending::Delivered | Ending::Expired);
        // A copy that comes back changes nothing for a message that is awaited, or has ended for good.
        match self.awaiting(id).map(Fate::Awaited).or_else(stored) {
            Some(open) if !(is_final && open.has_come_back()) => open,
            _ if ending == Ending::Forgotten => Fate::Unknown,
            _ => Fate::Ended(ending),
        }
    }

    /// The same for a message that is not awaited, given its `first` piece.
    pub fn of_stored(id: FlowId, flow: &Flow, first: &Held) -> Fate {
        Fate::Stored(OwnMessage {
            pieces: first.onward(),
            stamp: first.stamp,
            retried: first.retried,
            has_come_back: first.origin == Origin::Received,
            wants_receipt: first.origin == Origin::AcceptedWithReceipt || id.class == Class::Task,
            told_overdue: flow.source.warned(Warning::Overdue).contains(first.seq),
            told_in_doubt: flow.source.warned(Warning::InDoubt).contains(first.seq),
            is_in_doubt: flow.relay.in_doubt().contains(first.seq),
        })
    }

    /// One awaited message, folded or not.
    pub fn awaiting(&self, id: MessageId) -> Option<Awaited> {
        self.awaited.get(&id).map(|(one, _)| one.clone()).or_else(|| self.folds.get(id))
    }

    pub fn lowest_awaited(&self, flow: FlowId) -> Option<Seq> {
        self.awaited_in(flow).next().map(|one| one.id.seq).into_iter().chain(self.folds.lowest(flow)).min()
    }

    /// Those that are not folded, which include all tasks and all whose lifetime may not be over.
    pub fn awaited_in(&self, flow: FlowId) -> impl Iterator<Item = &Awaited> {
        self.awaited.range(messages_of(flow)).map(|(_, (one, _))| one)
    }

    /// The same, in all the flows that differ from this one only in their epoch.
    pub fn awaited_in_every_epoch(&self, flow: FlowId) -> impl Iterator<Item = &Awaited> {
        let epochs = every_epoch_of(flow);
        let ids = MessageId { flow: *epochs.start(), seq: 0 }..=MessageId { flow: *epochs.end(), seq: Seq::MAX };
        self.awaited.range(ids).map(|(_, (one, _))| one)
    }

    /// The same, from one message of a flow on.
    pub fn awaited_from(&self, first: MessageId) -> impl Iterator<Item = &Awaited> {
        self.awaited.range(first..=MessageId { seq: Seq::MAX, ..first }).map(|(_, (one, _))| one)
    }

    /// All that are not folded, and for each flow one that is as old as any that are.
    pub fn awaited_samples(&self) -> impl Iterator<Item = MessageId> {
        self.awaited.keys().copied().chain(self.folds.samples())
    }

    pub fn awaited_notes(&self) -> usize {
        self.awaited.len() + self.folds.len()
    }

    /// The folded messages that begin with one of `pieces`, as far as they can be dealt with at once.
    pub fn unfold<'a>(&'a self, flow: FlowId, pieces: &'a Ranges) -> impl Iterator<Item = Awaited> + 'a {
        self.folds.among(flow, pieces).take(MOST_UNFOLDED_AT_ONCE)
    }

    /// Whether it is awaited on more than a relay's word.
    pub fn is_given_up(&self, id: MessageId) -> bool {
        self.awaiting(id).is_some_and(|one| one.told != Told::Hearsay)
    }

    pub fn remembered(&self, flow: FlowId) -> Option<&Tally> {
        self.remembered.get(&flow)
    }

    /// Whether a final outcome is remembered, even if a copy has since come back.
    pub fn knows_outcome(&self, id: MessageId) -> bool {
        self.remembered.get(&id.flow).is_some_and(|known| known.is_closed(id.seq))
    }

    pub fn save_awaited(&mut self, permit: &Permit, awaited: Awaited, io: &mut Io) {
        self.write_lone(permit, awaited, io.vault);
        self.fold_if_due(io);
    }

    fn write_lone(&mut self, permit: &Permit, awaited: Awaited, vault: &mut Vault) {
        let slot = vault.write_note(permit, awaited.note());
        self.awaited.insert(awaited.id, (awaited, slot)).into_iter().for_each(|(_, replaced)| vault.erase(replaced));
    }

    /// Moves a message on once its ending has been reported. Returns whether it was awaited.
    pub fn retire(&mut self, id: MessageId, happening: Happening, io: &mut Io) -> bool {
        let folded = self.folds.remove(id, io.vault);
        // A doubt that a second question may clear needs a note of its own, and only so many have one.
        if let Some(folded) = folded.clone().filter(|_| happening != Happening::Settled)
            && self.awaited.len() < 2 * folded::most_unfolded(io)
            && let Ok(permit) = io.vault.permit_to_note(AWAITED_BYTES)
        {
            self.write_lone(&permit, folded, io.vault);
        }
        let Some((awaited, mut slot)) = self.awaited.remove(&id) else { return folded.is_some() };
        match awaited.told.after(happening) {
            Some(told) => {
                let awaited = Awaited { told, ..awaited };
                // A doubt that may yet be cleared is not written down, so a restart repeats its report.
                if told == Told::GivenUp
                    && let Ok(permit) = io.vault.permit_to_note(AWAITED_BYTES)
                {
                    io.vault.rewrite_note(&permit, &mut slot, awaited.note());
                }
                self.awaited.insert(id, (awaited, slot));
            }
            None => io.vault.erase(slot),
        }
        true
    }

    pub fn remember(&mut self, id: FlowId, tally: &Tally) {
        if self.remembered.len() >= MOST_FLOWS_REMEMBERED && !self.remembered.contains_key(&id) {
            self.remembered.pop_first();
        }
        let known = self.remembered.entry(id).or_default();
        let sets = [
            (&mut known.delivered, &tally.delivered),
            (&mut known.expired, &tally.expired),
            (&mut known.in_doubt, &tally.in_doubt),
        ];
        for (set, news) in sets {
            set.add(news);
            let excess = set.iter().len().saturating_sub(MOST_RANGES_REMEMBERED);
            set.split_lowest(excess);
        }
    }

    pub fn recover_awaited(&mut self, awaited: Awaited, slot: NoteSlot) {
        self.awaited.insert(awaited.id, (awaited, slot));
    }

    pub fn recover_unsent(&mut self, unsent: Unsent, slot: NoteSlot, vault: &mut Vault) {
        self.remembered.entry(unsent.flow).or_default().expired.add(&unsent.pieces);
        self.unsent.recover(unsent, slot, vault);
    }

    /// An application may repeat a message that has had its final report, and that must not send it again.
    pub fn recover_report(&mut self, Report { id, outcome, .. }: &Report) {
        if *outcome == Outcome::Delivered {
            self.remembered.entry(id.flow).or_default().delivered.insert_one(id.seq);
        } else if *outcome == Outcome::Expired {
            self.remembered.entry(id.flow).or_default().expired.insert_one(id.seq);
        }
    }
}
