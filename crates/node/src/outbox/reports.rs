//! The log of reports that the application reads.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use embermesh_api::position::Kind;
use embermesh_api::{Outcome, Page, Read, Reader, Refusal, Reply, Report, RequestId, Warning, Watch};
use embermesh_bundle::{Class, Epoch, Instant, MessageId, NodeId, Ranges, Wire, wire_struct};
use embermesh_vault::{Encoded, NoRoom, Note, NoteSlot, Permit, Vault};
use embermesh_wire::control::{Alike, as_ranges};

use super::fates::Fates;
use super::lineage::Lineage;
use super::safekeeping::Safekeeping;
use crate::io::Io;
use crate::log::{Batch, Log, MARKS_BYTES, Marks, Shown, Stored};

pub const PER_BATCH: usize = 32;
const BRAND_BITS: u8 = 63;
/// Reports that have been read stay up to this and for a minute of running, so that a retry after a restart learns its outcome.
const RECENT_REPORTS_BYTES: u64 = 64 << 10;

/// The steady time of the first start since reports were last served.
#[derive(Clone, Debug)]
pub struct UnreadSinceNote(pub u64);
wire_struct!(UnreadSinceNote { 0 });

impl Note for UnreadSinceNote {
    const TAG: u8 = 63;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.0)
    }
}

/// The application has read reports that this disk has lost, perhaps of messages from these starts.
#[derive(Clone, Debug)]
pub struct OutdatedNote(pub Vec<Epoch>);
wire_struct!(OutdatedNote { 0 });

impl Note for OutdatedNote {
    const TAG: u8 = 18;
}

/// Some reports, from `index` on.
#[derive(Clone, Debug)]
pub struct ReportsNote {
    pub index: u64,
    pub reports: Vec<Report>,
}
wire_struct!(ReportsNote { index, reports });

impl Note for ReportsNote {
    const TAG: u8 = 12;
}

/// A large batch of reports, with their indexes.
#[derive(Clone, Debug)]
pub struct PackedReportsNote(pub Vec<Alike>);
wire_struct!(PackedReportsNote { 0 });

impl Note for PackedReportsNote {
    const TAG: u8 = 101;
}

/// How far the reports have been read.
#[derive(Clone, Debug)]
pub struct ReportMarksNote(pub Marks);
wire_struct!(ReportMarksNote { 0 });

impl Note for ReportMarksNote {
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

pub struct Reports {
    pub log: Log<Vec<Report>>,
    pub safekeeping: Safekeeping,
    /// The application has said that it has no use for them.
    pub forgoes_expiry_reports: bool,
    /// There was a start before this one, of which the disk may have lost all or part.
    pub has_a_past: bool,
    /// This start began on a backup, and keeps earlier starts' tasks to itself until then.
    pub catches_up_until: Instant,
    /// How far the reports had been acknowledged at the last two rounds of chores.
    read_at_chores: [u64; 2],
    /// The indexes in that log at which a warning may be outdated.
    marked: Ranges,
    /// The starts whose messages a lost disk may already have reported, or issued tasks past.
    outdated: (Vec<Epoch>, NoteSlot),
    /// The steady time of the first start since reports were last served, until they are again.
    unread_since: Option<(u64, NoteSlot)>,
}

impl Reports {
    pub fn new(me: NodeId, epoch: Epoch) -> Self {
        Self {
            log: Log::new(me, epoch),
            safekeeping: Safekeeping::default(),
            forgoes_expiry_reports: false,
            has_a_past: false,
            catches_up_until: Instant::ZERO,
            read_at_chores: [0; 2],
            marked: Ranges::default(),
            outdated: Default::default(),
            unread_since: None,
        }
    }

    /// Whether a message of this class is reported even if it is not delivered.
    pub fn tell_expiry_of(&self, class: Class) -> bool {
        !(self.forgoes_expiry_reports && matches!(class, Class::Reading | Class::Bulk))
    }

    pub fn is_outdated(&self, start: Epoch) -> bool {
        self.outdated.0.contains(&start)
    }

    /// Whether the application, or a copy that has come back, has ever shown this disk to have lost something.
    pub fn show_a_loss(&self) -> bool {
        self.outdated.1.is_written()
    }

    pub fn append(&mut self, reports: &[Report], fates: &Fates, io: &mut Io) -> Result<(), NoRoom> {
        let reports = reports.to_vec();
        let permit = io.vault.permit_to_settle(reports.to_bytes().len())?;
        let outdated = (self.log.end()..).zip(&reports).filter(|(_, one)| self.may_be_outdated(one.id, fates, io));
        self.marked.add(&outdated.map(|(at, _)| at).collect());
        self.marked.remove(0..self.log.retained_from());
        self.log.append(reports, &permit, io.vault);
        self.log.pack_if_due(io.vault);
        self.safekeeping.handle_unread(io.now());
        Ok(())
    }

    /// Gives up the oldest reports that are kept for watchers and retries, until the rest are within `most_bytes`.
    pub fn trim_retained(&mut self, most_bytes: u64, vault: &mut Vault) {
        let most_bytes =
            if self.log.watchers.are_expected() { most_bytes } else { most_bytes.min(RECENT_REPORTS_BYTES) };
        while self.log.retained_bytes() > most_bytes && self.log.forget_oldest(vault).is_some() {}
    }

    pub fn forget_gone_watchers(&mut self, io: &mut Io) {
        self.log.watchers.forget_if_gone(self.log.end(), io.now(), io.vault);
        // Chores are half a minute apart.
        let [older, old] = self.read_at_chores;
        self.read_at_chores = [old, self.log.acknowledged()];
        self.log.forget_unwatched(older, io.vault);
    }

    pub fn recover_outdated(&mut self, mut starts: Vec<Epoch>, slot: NoteSlot, vault: &mut Vault) {
        starts.append(&mut self.outdated.0);
        vault.erase(std::mem::replace(&mut self.outdated, (starts, slot)).1);
    }

    /// Only damage leaves two, and then either may be out of date.
    pub fn recover_unread_since(&mut self, at: u64, slot: NoteSlot, vault: &mut Vault) {
        if vault.store().damaged_records() > 0 { vault.erase(slot) } else { self.unread_since = Some((at, slot)) }
    }

    pub fn finish_recovery(&mut self, io: &mut Io) {
        self.log.drop_replaced(io.vault);
        self.log.finish_recovery(io.vault);
        self.log.pack(0, io.vault);
        if self.log.awaits_its_reader()
            && self.unread_since.is_none()
            && let Ok(permit) = io.vault.permit_to_note(1024)
        {
            let at = io.clock.start_stamp().at;
            self.unread_since = Some((at, io.vault.write_note(&permit, &UnreadSinceNote(at))));
        }
        if self.log.unread() > 0 {
            self.safekeeping.handle_unread(io.now());
        }
    }

    /// The first half of a read. Returns the read that is then to [wait](Self::wait).
    pub fn acknowledge(
        &mut self,
        reader: &Reader,
        read: &Read,
        fates: &Fates,
        lineage: &mut Lineage,
        io: &mut Io,
    ) -> Result<Read, Refusal> {
        self.log.admit(reader, read, io.clock.now(), io.vault)?;
        let permit = io.vault.permit_to_free(0)?;
        if let Some(position) = read.from.filter(|&position| self.log.is_foreign(position)) {
            if !self.log.is_new_to(position.place) {
                self.note_outdated(Some(position.place.epoch), fates, lineage, io);
            }
            self.log.brand(position.place.revision, &permit, io.vault);
            self.mark_outdated(fates, lineage, io);
            lineage.learn(position.place.epoch);
        }
        self.unread_since.take().into_iter().for_each(|(_, slot)| io.vault.erase(slot));
        let log = &mut self.log;
        // Until the application has a position from this start, it cannot show a disk from before it to be old.
        let wait = if self.has_a_past && !log.is_open() { Duration::ZERO } else { read.wait };
        let read = Read { wait, ..*read };
        let index = log.present(&read, &permit, io.vault);
        log.acknowledge(index, &permit, io.vault);
        io.out.replan_all(self.safekeeping.handle_read(index).map(|message| message.flow));
        Ok(read)
    }

    pub fn wait(&mut self, request: RequestId, read: &Read, io: &mut Io) {
        let log = &mut self.log;
        if let Some(displaced) = log.wait(request, read, io.clock.now()) {
            let page = log.empty_page();
            io.reply_when_synced(displaced.request, Reply::Reports(page));
        }
        self.serve(io);
    }

    pub fn serve(&mut self, io: &mut Io) -> Option<()> {
        let log = &self.log;
        let waiter = log.waiter.as_ref()?;
        let items = one_by_one(log.readable(io.vault)?);
        let items = items.map(|(report, after)| (self.as_served(report, after - 1), log.position(after)));
        let page: Page<Report> = log.page(items.take(waiter.max_entries).collect(), io.clock.now())?;
        io.out.reply(self.log.waiter.take()?.request, Reply::Reports(page));
        Some(())
    }

    pub fn watch(&mut self, request: RequestId, watch: &Watch, io: &mut Io) -> Result<(), Refusal> {
        self.log.watch(request, (watch, Shown::All), None, io.clock.now(), io.vault)?;
        self.show(io);
        Ok(())
    }

    /// Answers the watchers that have something to see, or have waited long enough.
    pub fn show(&mut self, io: &mut Io) {
        for watcher in self.log.watchers.take(io.vault) {
            let log = &self.log;
            let mut view = watcher.empty_view(log.retained_from());
            for (report, after) in one_by_one(log.synced_from(view.next.index, io.vault)).take(watcher.most) {
                view.next.index = after;
                view.items.push((self.as_served(report, after - 1), view.next));
            }
            if let Some((request, view)) = self.log.watchers.answer(watcher, view, io.clock.now()) {
                io.out.reply(request, Reply::ReportsView(view));
            }
        }
    }

    /// Any message on a backup may have been reported since, and any task may have been overtaken.
    pub fn handle_restore(&mut self, permit: &Permit, fates: &Fates, lineage: &mut Lineage, io: &mut Io) {
        self.note_outdated(None, fates, lineage, io);
        let (outdated, slot) = &mut self.outdated;
        io.vault.rewrite_note(permit, slot, &OutdatedNote(outdated.clone()));
        self.mark_outdated(fates, lineage, io);
    }

    /// Decides once for each report, so that an owner and its watchers see the same, whenever they look.
    pub fn mark_outdated(&mut self, fates: &Fates, lineage: &mut Lineage, io: &mut Io) {
        // Such a store may have lost any report and kept the log's marks, so no position shows how old it is.
        if io.vault.store().was_overlaid() {
            self.note_outdated(None, fates, lineage, io);
        }
        let outdated = one_by_one(self.log.items_from(0)).filter(|(one, _)| self.may_be_outdated(one.id, fates, io));
        self.marked = outdated.map(|(_, after)| after - 1).collect();
    }

    /// Whether the application may have had the message's final report from a disk that is lost.
    fn may_be_outdated(&self, id: MessageId, fates: &Fates, io: &Io) -> bool {
        self.outdated.0.contains(&id.flow.epoch) && !is_new_here(id, fates, io)
    }

    fn as_served(&self, report: &Report, index: u64) -> Report {
        let outcome = match &report.outcome {
            Outcome::Overdue if self.marked.contains(index) => Outcome::MayBeOutdated(Warning::Overdue),
            Outcome::InDoubt if self.marked.contains(index) => Outcome::MayBeOutdated(Warning::InDoubt),
            outcome => outcome.clone(),
        };
        Report { outcome, ..report.clone() }
    }

    /// Has the warnings about a lost start's messages marked.
    pub fn note_outdated_start(&mut self, start: Epoch, vault: &mut Vault) -> Result<(), NoRoom> {
        let (outdated, slot) = &mut self.outdated;
        if !outdated.contains(&start) {
            let permit = vault.permit_to_settle(outdated.to_bytes().len() + MARKS_BYTES)?;
            outdated.push(start);
            vault.rewrite_note(&permit, slot, &OutdatedNote(outdated.clone()));
        }
        Ok(())
    }

    /// Nothing on an empty disk is outdated, until the application has read from it and the disk comes back as a copy.
    ///
    /// So the disk takes three random bits as its brand. Positions carry the brands of all the disks that their reader has
    /// known, as a Bloom filter. A false match only marks a warning needlessly.
    pub fn note_empty_disk(&mut self, permit: &Permit, io: &mut Io) {
        let digest = blake3::hash(&io.epoch.to_bytes());
        let bits = digest.as_bytes()[..3].iter().fold(0, |bits, byte| bits | 1 << (byte % BRAND_BITS));
        self.log.brand(bits, permit, io.vault);
    }

    /// The application is ahead of this disk, and may know the end of any message that an earlier start left on it.
    ///
    /// If the disk is a copy from the very start that the application `last_read` in, later starts were never lost.
    fn note_outdated(&mut self, last_read: Option<Epoch>, fates: &Fates, lineage: &mut Lineage, io: &mut Io) {
        let copied_in = last_read.filter(|_| self.log.last_served_in() == last_read);
        let since = copied_in.map_or(Vec::new(), |start| lineage.since(start).to_vec());
        let own = io.flows.iter().filter(|&(&id, _)| io.is_reported(id));
        let held = own.flat_map(|(&flow, pieces)| pieces.all().map(move |held| MessageId { flow, seq: held.seq }));
        let later = self.unread_since.as_ref().filter(|_| copied_in.is_some());
        let is_later = |id: &MessageId| later.is_some_and(|&(at, _)| fates.of(*id, io.flows).stored_at() >= Some(at));
        let awaited = fates.awaited_samples();
        let open = held.chain(awaited).filter(|&id| !is_new_here(id, fates, io));
        let unread = self.log.unacknowledged().flat_map(|(stored, _)| &stored.batch).map(|one| one.id);
        let epochs: BTreeSet<Epoch> = open.chain(unread).filter(|id| !is_later(id)).map(|id| id.flow.epoch).collect();
        lineage.handle_old_disk(&since, io.vault);
        let (outdated, slot) = &mut self.outdated;
        *outdated = epochs.into_iter().filter(|&epoch| epoch != io.epoch && !since.contains(&epoch)).collect();
        // Reading is what frees a full store, so it cannot wait for this.
        if let Ok(permit) = io.vault.permit_to_note(outdated.to_bytes().len() + MARKS_BYTES) {
            io.vault.rewrite_note(&permit, slot, &OutdatedNote(outdated.clone()));
        }
    }
}

/// Whether this start stored an open message, as it does a retry. Then no old disk has brought it back.
fn is_new_here(id: MessageId, fates: &Fates, io: &Io) -> bool {
    fates.of(id, io.flows).stored_at() >= Some(io.clock.start_stamp().at)
}

/// A warning is true only until the final report. Any other is true for ever, and does no harm if it repeats.
pub(super) fn is_warning(report: &Report) -> bool {
    matches!(report.outcome, Outcome::Overdue | Outcome::InDoubt | Outcome::MayBeOutdated(_))
}
