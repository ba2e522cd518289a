//! The log of reports that the application reads.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use embermesh_api::position::Kind;
use embermesh_bundle::{Class, Epoch, FlowId, MessageId, Seq, Wire, wire_struct};
use embermesh_wire::control::{Alike, as_ranges};

use super::Source;
use super::numbering::BookingState;
use super::{Awaited, Told};
use crate::api::{Outcome, Page, Read, Reader, Refusal, Reply, Report, RequestId, Warning, Watch};
use crate::flow::Held;
use crate::log::{Batch, MARKS_BYTES, Marks, Stored};
use crate::notes::{Note, Origin};
use crate::vault::{self, Encoded, Permit};

pub const PER_BATCH: usize = 32;
const BRAND_BITS: u8 = 63;

/// Some reports, from `index` on.
#[derive(Clone, Debug)]
pub struct ReportsNote {
    pub index: u64,
    pub reports: Vec<Report>,
}
wire_struct!(ReportsNote { index, reports });

impl vault::Note for ReportsNote {
    const TAG: u8 = 12;
}

/// A large batch of reports, with their indexes.
#[derive(Clone, Debug)]
pub struct PackedReportsNote(pub Vec<Alike>);
wire_struct!(PackedReportsNote { 0 });

impl vault::Note for PackedReportsNote {
    const TAG: u8 = 101;
}

/// How far the reports have been read.
#[derive(Clone, Debug)]
pub struct ReportMarksNote(pub Marks);
wire_struct!(ReportMarksNote { 0 });

impl vault::Note for ReportMarksNote {
    const TAG: u8 = 11;
}

impl Batch for Vec<Report> {
    const KIND: Kind = Kind::Reports;

    fn len(&self) -> u64 {
        Vec::len(self) as u64
    }

    fn to_note(&self, index: u64) -> Encoded {
        match Vec::len(self) {
            ..=PER_BATCH => Encoded::from(&ReportsNote { index, reports: self.clone() }),
            _ => Encoded::from(&PackedReportsNote(as_ranges((index..).zip(self.iter().cloned()).collect()))),
        }
    }

    fn marks_note(marks: Marks) -> Encoded {
        Encoded::from(&ReportMarksNote(marks))
    }
}

/// Each report with the index that acknowledges it.
pub(super) fn one_by_one<'a>(
    batches: impl Iterator<Item = (&'a Stored<Vec<Report>>, Range<u64>)>,
) -> impl Iterator<Item = (&'a Report, u64)> {
    batches.flat_map(|(stored, items)| items.map(|at| (&stored.batch[at as usize], stored.index + at + 1)))
}

impl Source<'_> {
    /// Appends at most [`PER_BATCH`] reports, if there is room. It alone decides which may be made.
    pub fn report(&mut self, mut reports: Vec<Report>) -> bool {
        reports.retain(|one| self.outbox.is_wanted(one));
        reports.retain(|one| !(self.outbox.ended.rules_out(one) || self.is_unused(one.id)));
        if reports.is_empty() {
            return true;
        }
        let permit = self.io.vault.permit_to_settle(reports.to_bytes().len());
        if let Ok(permit) = &permit {
            let indexed = (self.outbox.reports.end()..).zip(&reports);
            self.outbox
                .marked
                .add(&indexed.filter(|(_, one)| self.may_be_outdated(one.id)).map(|(at, _)| at).collect());
            self.outbox.marked.remove(0..self.outbox.reports.retained_from());
            self.outbox.reports.append(reports.clone(), permit, self.io.vault);
            self.outbox.reports.pack_if_due(self.io.vault);
            self.outbox.safekeeping.handle_unread(self.io.clock.now());
            self.note_ended(&reports);
        }
        permit.is_ok()
    }

    fn note_ended(&mut self, reports: &[Report]) {
        let mut by_flow: BTreeMap<FlowId, Vec<_>> = BTreeMap::new();
        // Only a task is reported when a copy comes back, and only what was booked can be retried.
        let may_return = |flow: FlowId| {
            flow.class == Class::Task || self.outbox.outflows.get(&flow).is_none_or(|one| one.numbering.has_booked())
        };
        reports
            .iter()
            .filter(|one| may_return(one.id.flow))
            .for_each(|one| by_flow.entry(one.id.flow).or_default().push((one, self.pieces_of(one.id))));
        by_flow
            .iter()
            .for_each(|(&flow, ends)| self.outbox.ended.note_reported(flow, ends, self.io.clock, self.io.vault));
    }

    /// Only the first, if the message is no longer here.
    fn pieces_of(&self, id: MessageId) -> Range<Seq> {
        let held = self.io.flows.get(&id.flow).and_then(|flow| flow.get(id.seq)).map(Held::onward);
        let awaited = || self.outbox.awaiting(id).as_ref().map(Awaited::pieces);
        held.or_else(awaited).unwrap_or(id.seq..id.seq.saturating_add(1))
    }

    /// Whether this start knows that it has accepted no such message.
    fn is_unused(&self, id: MessageId) -> bool {
        let standing = self.standing_of(id.flow, id.seq..id.seq.saturating_add(1));
        ![BookingState::Used, BookingState::Forgotten].contains(&standing)
    }

    pub fn read_reports(&mut self, request: RequestId, reader: &Reader, read: &Read) -> Result<(), Refusal> {
        self.outbox.reports.admit(reader, read, self.io.clock.now(), self.io.vault)?;
        let permit = self.io.vault.permit_to_free(0)?;
        if let Some(position) = read.from.filter(|&position| self.outbox.reports.is_foreign(position)) {
            if !self.outbox.reports.is_new_to(position.place) {
                self.note_outdated(Some(position.place.epoch));
            }
            self.outbox.reports.brand(position.place.revision, &permit, self.io.vault);
            self.mark_outdated();
            self.outbox.lineage.learn(position.place.epoch);
        }
        self.outbox.unread_since.take().into_iter().for_each(|(_, slot)| self.io.vault.erase(slot));
        let log = &mut self.outbox.reports;
        // Until the application has a position from this start, it cannot show a disk from before it to be old.
        let wait = if self.outbox.has_a_past && !log.is_open() { Duration::ZERO } else { read.wait };
        let read = &Read { wait, ..*read };
        let index = log.present(read, &permit, self.io.vault);
        log.acknowledge(index, &permit, self.io.vault);
        self.clearing().trim_retained();
        self.io.out.replan_all(self.outbox.safekeeping.handle_read(index).map(|message| message.flow));
        let log = &mut self.outbox.reports;
        if let Some(displaced) = log.wait(request, read, self.io.clock.now()) {
            let page = log.empty_page();
            self.io.reply_when_synced(displaced.request, Reply::Reports(page));
        }
        self.serve_reports();
        Ok(())
    }

    pub fn serve_reports(&mut self) -> Option<()> {
        let log = &self.outbox.reports;
        let waiter = log.waiter.as_ref()?;
        let items = one_by_one(log.readable(self.io.vault)?);
        let items = items.map(|(report, after)| (self.as_served(report, after - 1), log.position(after)));
        let page: Page<Report> = log.page(items.take(waiter.max_entries).collect(), self.io.clock.now())?;
        self.io.out.reply(self.outbox.reports.waiter.take()?.request, Reply::Reports(page));
        Some(())
    }

    pub fn watch_reports(&mut self, request: RequestId, watch: &Watch) -> Result<(), Refusal> {
        self.outbox.reports.watch(request, watch, None, self.io.clock.now(), self.io.vault)?;
        self.show_reports();
        Ok(())
    }

    /// Answers the watchers that have something to see, or have waited long enough.
    pub fn show_reports(&mut self) {
        for watcher in self.outbox.reports.watchers.take(self.io.vault) {
            let log = &self.outbox.reports;
            let mut view = watcher.empty_view(log.retained_from());
            for (report, after) in one_by_one(log.synced_from(view.next.index, self.io.vault)).take(watcher.most) {
                view.next.index = after;
                view.items.push((self.as_served(report, after - 1), view.next));
            }
            if let Some((request, view)) = self.outbox.reports.watchers.answer(watcher, view, self.io.clock.now()) {
                self.io.out.reply(request, Reply::ReportsView(view));
            }
        }
    }

    /// Decides once for each report, so that an owner and its watchers see the same, whenever they look.
    pub(super) fn mark_outdated(&mut self) {
        // Such a store may have lost any report and kept the log's marks, so no position shows how old it is.
        if self.io.vault.store().was_overlaid() {
            self.note_outdated(None);
        }
        let outdated = one_by_one(self.outbox.reports.items_from(0)).filter(|(one, _)| self.may_be_outdated(one.id));
        self.outbox.marked = outdated.map(|(_, after)| after - 1).collect();
    }

    /// Whether the application may have had the message's final report from a disk that is lost.
    fn may_be_outdated(&self, id: MessageId) -> bool {
        self.outbox.outdated.0.contains(&id.flow.epoch) && !self.is_new_here(id)
    }

    fn as_served(&self, report: &Report, index: u64) -> Report {
        let outcome = match &report.outcome {
            Outcome::Overdue if self.outbox.marked.contains(index) => Outcome::MayBeOutdated(Warning::Overdue),
            Outcome::InDoubt if self.outbox.marked.contains(index) => Outcome::MayBeOutdated(Warning::InDoubt),
            outcome => outcome.clone(),
        };
        Report { id: report.id, outcome }
    }

    /// Whether this start stored an open message, as it does a retry. Then no old disk has brought it back.
    fn is_new_here(&self, id: MessageId) -> bool {
        self.stored_at(id) >= Some(self.io.clock.start_stamp().at)
    }

    /// The steady time at which an open message was stored. A copy that has come back has none.
    fn stored_at(&self, id: MessageId) -> Option<u64> {
        let held = self.io.flows.get(&id.flow).and_then(|flow| flow.get(id.seq));
        match self.outbox.awaiting(id) {
            Some(one) => (!matches!(one.told, Told::Hearsay | Told::Unknown)).then_some(one.stamp.at),
            None => held.filter(|held| held.origin != Origin::Received).map(|held| held.stamp.at),
        }
    }

    /// Has the warnings about a lost start's messages marked. Returns whether there was room.
    pub(super) fn note_outdated_start(&mut self, start: Epoch) -> bool {
        let (outdated, slot) = &mut self.outbox.outdated;
        if !outdated.contains(&start) && self.io.vault.can_settle(outdated.to_bytes().len() + MARKS_BYTES) {
            outdated.push(start);
            self.io.vault.rewrite(slot, &Note::Outdated(outdated.clone()));
        }
        outdated.contains(&start)
    }

    /// Nothing on an empty disk is outdated, until the application has read from it and the disk comes back as a copy.
    ///
    /// So the disk takes three random bits as its brand. Positions carry the brands of all the disks that their reader has
    /// known, as a Bloom filter. A false match only marks a warning needlessly.
    pub fn note_empty_disk(&mut self, permit: &Permit) {
        let digest = blake3::hash(&self.io.epoch.to_bytes());
        let bits = digest.as_bytes()[..3].iter().fold(0, |bits, byte| bits | 1 << (byte % BRAND_BITS));
        self.outbox.reports.brand(bits, permit, self.io.vault);
    }

    /// The application is ahead of this disk, and may know the end of any message that an earlier start left on it.
    ///
    /// If the disk is a copy from the very start that the application `last_read` in, later starts were never lost.
    fn note_outdated(&mut self, last_read: Option<Epoch>) {
        let copied_in = last_read.filter(|_| self.outbox.reports.last_served_in() == last_read);
        let since = copied_in.map_or(Vec::new(), |start| self.outbox.lineage.since(start).to_vec());
        let own = self.io.flows.iter().filter(|(id, _)| id.source == self.io.me);
        let held = own.flat_map(|(&flow, pieces)| pieces.all().map(move |held| MessageId { flow, seq: held.seq }));
        let later = self.outbox.unread_since.as_ref().filter(|_| copied_in.is_some());
        let is_later = |id: &MessageId| later.is_some_and(|&(at, _)| self.stored_at(*id) >= Some(at));
        let awaited = self.outbox.awaited.keys().copied().chain(self.outbox.folds.samples());
        let open = held.chain(awaited).filter(|&id| !self.is_new_here(id));
        let unread = self.outbox.reports.unacknowledged().flat_map(|(stored, _)| &stored.batch).map(|one| one.id);
        let epochs: BTreeSet<Epoch> = open.chain(unread).filter(|id| !is_later(id)).map(|id| id.flow.epoch).collect();
        self.outbox.lineage.handle_old_disk(&since, self.io.vault);
        let (outdated, slot) = &mut self.outbox.outdated;
        *outdated = epochs.into_iter().filter(|&epoch| epoch != self.io.epoch && !since.contains(&epoch)).collect();
        // Reading is what frees a full store, so it cannot wait for this.
        if self.io.vault.can_note(outdated.to_bytes().len() + MARKS_BYTES) {
            self.io.vault.rewrite(slot, &Note::Outdated(outdated.clone()));
        }
    }
}
