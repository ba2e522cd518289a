//! Two messages from different starts of a source that bear the same mark are one message and its retry. Whichever
//! comes second shares the fate of the first.

use std::num::NonZeroU32;
use std::ops::Range;

use embermesh_bundle::{Class, Epoch, FlowId, MessageId, Ranges, Seq, wire_enum, wire_struct};

use super::ledger::RETIRE_AFTER;
use crate::clock::{Age, Stamp};
use crate::core::{Core, every_epoch_of};
use crate::keys::{Digest, KEY_BYTES, KeyBatch, Keyed};
use crate::notes::Note;
use crate::piece::{Mark, Marked, messages_of};
use crate::position::Had;

/// A key is free for another message after an hour. The margin is for the error in two ages.
const RETRIED_WITHIN_MS: u64 = 3_300_000;

/// How a marked message ended.
#[derive(Clone, Copy, Debug)]
pub struct Fate {
    epoch: Epoch,
    accepted: Stamp,
    ending: Ending,
}
wire_struct!(Fate { epoch, accepted, ending });

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Ending {
    Expired,
    Delivered,
    /// It came to its end in doubt.
    Unknown,
}
wire_enum!(Ending { 0 => Expired, 1 => Delivered, 2 => Unknown });

impl Keyed for Fate {
    const KEPT_FOR_MS: u64 = RETIRE_AFTER.as_millis() as u64;
    const STORE_BYTES_PER_KEY: u64 = 2048;

    fn to_note(batch: KeyBatch<Self>) -> Note {
        Note::Fates(batch)
    }
}

/// What is known here of the message that another repeats.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Double {
    Ended(Ending),
    Queued,
    InDoubt,
}

impl Core {
    /// The double of the message that is here from piece `first` on, if it has one.
    pub(super) fn double_of(&self, id: FlowId, first: Seq) -> Option<Double> {
        let stamp = self.flows.get(&id)?.get(first)?.stamp;
        self.find_double(id, *self.inbox.marks.get(&MessageId { flow: id, seq: first })?, stamp)
    }

    pub(super) fn has_double(&self, id: FlowId, marked: &Marked, asked_at: Stamp) -> bool {
        self.find_double(id, marked.mark, self.acceptance_of(marked, asked_at)).is_some()
    }

    /// Ends a message as its double ended. Returns false if that has still to end, or there is no room.
    pub(super) fn share_fate(&mut self, id: FlowId, message: Range<Seq>, double: Double) -> bool {
        let done = match double {
            Double::Queued | Double::InDoubt => false,
            Double::Ended(Ending::Expired) if id.class == Class::Task => self.skip(id, [message]),
            Double::Ended(Ending::Unknown) => self.pass_in_doubt(id, [message]),
            Double::Ended(_) if !self.can_amend(id, 1) => false,
            Double::Ended(Ending::Expired) => {
                self.amend(id, |tally| tally.expired.insert(message));
                true
            }
            Double::Ended(Ending::Delivered) => {
                if id.class == Class::Task {
                    self.ledger_mut(id).repeats.insert(message.clone());
                }
                self.amend(id, |tally| tally.delivered.insert(message));
                true
            }
        };
        if done {
            self.wake_other_epochs(id);
        }
        done
    }

    /// Prepares to give up on a marked message. It must not be called expired if its double was
    /// delivered, and otherwise no double may be delivered later. Returns false if that has to wait.
    pub(super) fn close_marked(&mut self, id: FlowId, marked: &Marked, asked_at: Stamp, may_have_run: bool) -> bool {
        if !self.may_record(id, marked.first) || self.ledger_mut(id).tally.arrived().contains(marked.first) {
            return true;
        }
        let accepted = self.acceptance_of(marked, asked_at);
        match self.find_double(id, marked.mark, accepted) {
            Some(Double::InDoubt) => self.cast_doubt(id, &marked.message().into()),
            Some(double) => self.share_fate(id, marked.message(), double),
            // If the application turns out to have it, that takes the place of this.
            None if self.can_amend(id, 8) => {
                let ending = if may_have_run { Ending::Unknown } else { Ending::Expired };
                self.note_fates(id, [(marked.mark, accepted)], ending);
                true
            }
            None => false,
        }
    }

    /// Those of `pieces` that are here are about to end undelivered, so their retries must. Returns whether there was room.
    pub(super) fn note_marks_ended(&mut self, id: FlowId, pieces: &Ranges, ending: Ending) -> bool {
        self.stamped_marks(id, pieces).chunks(8).all(|marks| {
            let fits = self.can_amend(id, 4 * marks.len());
            if fits {
                self.note_fates(id, marks.iter().copied(), ending);
            }
            fits
        })
    }

    /// Room for [`Core::note_marks_delivered`].
    pub(super) fn fates_bytes(&self, id: FlowId, pieces: &Ranges) -> usize {
        self.marks_among(id, pieces).count() * (KEY_BYTES + 1) + KEY_BYTES
    }

    /// The application has `pieces`, which are still here.
    pub(super) fn note_marks_delivered(&mut self, id: FlowId, pieces: &Ranges) {
        let marks = self.stamped_marks(id, pieces);
        if !marks.is_empty() {
            self.note_fates(id, marks, Ending::Delivered);
        }
    }

    /// Forgets the marks of `pieces`, whose doubles may have been waiting for them.
    pub(super) fn drop_marks(&mut self, id: FlowId, pieces: &Ranges) {
        if self.inbox.marks.extract_if(messages_of(id), |one, _| pieces.contains(one.seq)).count() > 0 {
            self.wake_other_epochs(id);
        }
    }

    pub(super) fn forget_old_marks(&mut self) {
        self.inbox.marks.retain(|id, _| self.flows.get(&id.flow).is_some_and(|flow| flow.held.contains(id.seq)));
        self.inbox.fates.forget_old(&self.clock, &mut self.vault);
    }

    /// What the application's position is to say of a message that it is being handed, if that has a mark.
    pub(super) fn describe_marked(&self, id: MessageId) -> Option<Had> {
        let mark = *self.inbox.marks.get(&id)?;
        let age_ms = self.clock.age(self.flows.get(&id.flow)?.get(id.seq)?.stamp).most;
        let accepted_s = <[i64; 2]>::from(self.clock.date_ms().into_inner())
            .map(|date_ms| u32::try_from(date_ms.saturating_sub_unsigned(age_ms).max(0) / 1000).unwrap_or(u32::MAX))
            .map(|date_s| NonZeroU32::new(date_s).unwrap_or(NonZeroU32::MIN));
        Some(Had { source: id.flow.source, epoch: id.flow.epoch, mark, accepted_s })
    }

    /// The disk that knew of this message is lost. Only the date says how old it is, so a jump since then lets a retry in.
    pub(super) fn recall(&mut self, class: Class, had: &Had) {
        let id = FlowId { destination: self.me, source: had.source, class, epoch: had.epoch };
        // The clock may have kept to either reading. A date before both is wrong, and no reason to think it old.
        let since = |date_s: &NonZeroU32| {
            u64::try_from(self.clock.date_ms().end().saturating_sub(i64::from(date_s.get()) * 1000)).ok()
        };
        let age_ms = had.accepted_s.iter().filter_map(since).min().unwrap_or(0);
        if self.can_amend(id, 8) {
            self.note_fates(id, [(had.mark, self.clock.stamp(Age::default().plus(age_ms)))], Ending::Delivered);
        }
    }

    fn find_double(&self, id: FlowId, mark: Mark, accepted: Stamp) -> Option<Double> {
        let is_retry = |epoch: Epoch, stamp: Stamp| epoch != id.epoch && self.may_share_a_key(stamp, accepted);
        let others = self.inbox.ledgers.range(every_epoch_of(id)).filter(|(other, _)| **other != id);
        let mut here = others.flat_map(|(&other, ledger)| {
            self.inbox.marks.range(messages_of(other)).filter(|(_, one)| **one == mark).filter_map(move |(first, _)| {
                let flow = self.flows.get(&other)?;
                flow.get(first.seq).filter(|held| is_retry(other.epoch, held.stamp))?;
                let queued = ledger.queued.contains(first.seq).then_some(Double::Queued);
                let is_doubted = flow.in_doubt.contains(first.seq) && !self.forsaken(other).contains(first.seq);
                queued.or(is_doubted.then_some(Double::InDoubt))
            })
        });
        let fate = self.inbox.fates.get(&key_of(id, mark)).filter(|fate| is_retry(fate.epoch, fate.accepted));
        here.next().or(fate.map(|fate| Double::Ended(fate.ending)))
    }

    fn may_share_a_key(&self, one: Stamp, other: Stamp) -> bool {
        let (one, other) = self.clock.ages_together(one, other);
        one.least.abs_diff(other.least) < RETRIED_WITHIN_MS
    }

    fn acceptance_of(&self, marked: &Marked, asked_at: Stamp) -> Stamp {
        self.clock.stamp(Age::default().plus(self.clock.age(asked_at).least).plus(marked.age_ms))
    }

    fn stamped_marks(&self, id: FlowId, pieces: &Ranges) -> Vec<(Mark, Stamp)> {
        let with_stamp = |(seq, mark)| Some((mark, self.flows.get(&id)?.get(seq)?.stamp));
        self.marks_among(id, pieces).filter_map(with_stamp).collect()
    }

    fn marks_among(&self, id: FlowId, pieces: &Ranges) -> impl Iterator<Item = (Seq, Mark)> {
        let within =
            move |range: Range<Seq>| MessageId { flow: id, seq: range.start }..MessageId { flow: id, seq: range.end };
        pieces.iter().flat_map(move |range| self.inbox.marks.range(within(range))).map(|(id, &mark)| (id.seq, mark))
    }

    fn note_fates(&mut self, id: FlowId, marks: impl IntoIterator<Item = (Mark, Stamp)>, ending: Ending) {
        for (mark, accepted) in marks {
            // The first try to end decides for all, and only a delivery overrules it.
            let known =
                self.inbox.fates.get(&key_of(id, mark)).filter(|fate| self.may_share_a_key(fate.accepted, accepted));
            let stands = |fate: Fate| fate.epoch != id.epoch || [ending, Ending::Delivered].contains(&fate.ending);
            if ending == Ending::Delivered || !known.is_some_and(stands) {
                let fate = Fate { epoch: id.epoch, accepted, ending };
                self.inbox.fates.insert(key_of(id, mark), fate, &self.clock, &mut self.vault);
            }
        }
        self.inbox.fates.flush(&self.clock, &mut self.vault);
    }
}

fn key_of(id: FlowId, mark: Mark) -> Digest {
    let mut key = Digest::default();
    key[..4].copy_from_slice(&id.source.0.to_le_bytes());
    key[4..].copy_from_slice(&mark);
    key
}
