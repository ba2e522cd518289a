//! The record that makes delivery at most once: what has become of each flow, by sequence number.

use embermesh_bundle::wire_struct;
use embermesh_clock::Stamp;
use embermesh_keyring::Keyring;
use embermesh_vault::{Encoded, Note, NoteSlot, Permit, Vault};
use embermesh_wire::{MOST_RANGES, SharedNotice, Tally};

use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Port, Ranges, Seq, Wire};

use super::entry::EntryRange;
use super::milestone::{Milestone, MilestoneNote};
use super::vouching::Vouching;
use crate::flow::Flow;
use crate::log::Batch;

/// A signature costs as much air as a quarter of a reading, so a busy flow gets one notice for many. Other holders wait
/// only a little longer than this before they send the same pieces.
const NOTICES_APART: Duration = Duration::from_millis(1500);
/// Unless this many pieces wait for one, and are taking up their source's store.
const NOTICE_AT_PIECES: u64 = 96;
/// A post's picture has a small share of that store, and stands still while the share is full.
const NOTICE_AT_PIECES_OF_THE_PICTURE: u64 = 32;
/// A notice takes the place of one that is still queued, so the pages of a long tally are spaced out.
const PAGES_APART: Duration = Duration::from_millis(500);

/// A flow's ledger, and when it last changed.
#[derive(Clone, Debug)]
pub struct LedgerNote {
    pub flow: FlowId,
    pub tally: Tally,
    pub touched: Stamp,
}
wire_struct!(LedgerNote { flow, tally, touched });

impl Note for LedgerNote {
    const TAG: u8 = 7;
    const IS_VITAL: bool = true;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.touched.at)
    }
}

/// A ledger whose tally has [forgotten](Tally::forgotten) something.
#[derive(Clone, Debug)]
pub struct ThinnedLedgerNote {
    pub ledger: LedgerNote,
    pub forgotten: Ranges,
}
wire_struct!(ThinnedLedgerNote { ledger, forgotten });

impl Note for ThinnedLedgerNote {
    const TAG: u8 = 102;
    const IS_VITAL: bool = true;

    fn steady_ms(&self) -> Option<u64> {
        self.ledger.steady_ms()
    }
}

/// A ledger that knows its [tasks' ids](Ledger::task_ids).
#[derive(Clone, Debug)]
pub struct TaskLedgerNote {
    pub ledger: ThinnedLedgerNote,
    pub task_ids: Ranges,
}
wire_struct!(TaskLedgerNote { ledger, task_ids });

impl Note for TaskLedgerNote {
    const TAG: u8 = 107;
    const IS_VITAL: bool = true;

    fn steady_ms(&self) -> Option<u64> {
        self.ledger.steady_ms()
    }
}

/// These pieces were served, and lost their entries unacknowledged.
#[derive(Clone, Debug)]
pub struct MayHaveRunNote {
    pub flow: FlowId,
    pub pieces: Ranges,
}
wire_struct!(MayHaveRunNote { flow, pieces });

impl Note for MayHaveRunNote {
    const TAG: u8 = 33;
    const IS_VITAL: bool = true;
}

fn ledger_note(flow: FlowId, Ledger { tally, task_ids, touched, .. }: &Ledger) -> Encoded {
    let ledger = LedgerNote { flow, tally: tally.clone(), touched: *touched };
    let thinned = ThinnedLedgerNote { ledger, forgotten: tally.forgotten.clone() };
    if !task_ids.is_empty() {
        Encoded::from(&TaskLedgerNote { ledger: thinned, task_ids: task_ids.clone() })
    } else if tally.forgotten.is_empty() {
        Encoded::from(&thinned.ledger)
    } else {
        Encoded::from(&thinned)
    }
}

/// What a change to a ledger means for its flow's pieces.
pub struct Amended {
    pub closed: Ranges,
    /// These would have expired, but they were served, and so end in doubt.
    pub unsure: Ranges,
    /// These were in doubt, and their source has yet to hear how they have ended.
    pub resolved: Ranges,
}

pub enum Announcement {
    Now { settled: Ranges, doubted: Ranges, next_page_at: Option<Instant> },
    Later(Instant),
}

#[derive(Debug)]
pub struct Ledger {
    pub tally: Tally,
    /// The tally as it is on synced disk, cut to fit in a notice.
    pub published: Tally,
    /// The whole of it if it had to be cut, and the piece at which the published part begins.
    uncut: Option<Box<(Tally, Seq)>>,
    /// The pieces that have entries in the inbox log.
    pub queued: Ranges,
    /// Pieces that were in doubt. No custody chain leads back from them, so their outcome must be posted.
    pub once_in_doubt: Ranges,
    /// Pieces that are in doubt only because they were slow on their way. No notice names them while their source, which
    /// may clear them, is being asked.
    pub in_question: Ranges,
    /// Tasks in doubt that the application says it lacks, and that wait for their turn. A restart lists them again.
    pub lacked: Ranges,
    /// Pieces whose entries were taken back. The application is told of those that then expire.
    pub withdrawn: Ranges,
    /// Expired pieces whose source is to be [told](super::answers) once their entries are acknowledged.
    pub untold: Ranges,
    /// The first pieces of the tasks whose outcomes their issuer may not know. A tally does not show where a task begins,
    /// and an issuer that has lost its disk cannot report one without that.
    pub task_ids: Ranges,
    pub vouching: Vouching,
    pub milestone: Option<Box<Milestone>>,
    /// Pieces that were served, and lost their entries unacknowledged. They can end in doubt, but never expire.
    may_have_run: (Ranges, NoteSlot),
    pub touched: Stamp,
    slot: NoteSlot,
    notice: Option<SharedNotice>,
    announced_at: Option<Instant>,
    /// Until then a few more outcomes are not worth a notice.
    pub quiet_until: Instant,
}

impl Ledger {
    pub fn new(tally: Tally, touched: Stamp, slot: NoteSlot) -> Self {
        let (published, uncut, queued, once_in_doubt, lacked, withdrawn, notice, announced_at) = Default::default();
        let mut ledger = Self {
            tally,
            published,
            uncut,
            queued,
            once_in_doubt,
            lacked,
            withdrawn,
            in_question: Ranges::default(),
            untold: Ranges::default(),
            task_ids: Ranges::default(),
            vouching: Vouching::default(),
            milestone: None,
            may_have_run: Default::default(),
            touched,
            slot,
            notice,
            announced_at,
            quiet_until: Instant::ZERO,
        };
        ledger.publish_from(0, ledger.tally.clone());
        ledger
    }

    fn publish_from(&mut self, first: Seq, synced: Tally) {
        self.notice = None;
        if synced.most_ranges() <= MOST_RANGES {
            (self.published, self.uncut) = (synced, None);
        } else {
            self.published = synced.about(&(first..Seq::MAX).into()).truncated(MOST_RANGES);
            self.uncut = Some(Box::new((synced, first)));
        }
    }

    /// Moves the published part on to the lowest piece that a neighbour has still to hear of, if there is one.
    fn turn_page(&mut self, flow: &Flow) -> Option<()> {
        let arrived = self.uncut.as_ref()?.0.arrived();
        let first =
            flow.relay.exchanges().iter().filter_map(|exchange| exchange.has.intersection(&arrived).first()).min()?;
        let (synced, _) = *self.uncut.take()?;
        self.publish_from(first, synced);
        Some(())
    }

    /// Whether its tally is synced, and a pack can hold all that there is to remember.
    pub fn is_finished(&self) -> bool {
        let pending = [&self.queued, &self.once_in_doubt, &self.lacked, &self.untold, &self.may_have_run.0];
        pending.iter().all(|set| set.is_empty())
            && self.tally.forgotten.is_empty()
            && self.published.arrived() == self.tally.arrived()
    }

    /// Whether its tally alone would let a message expire that was served.
    pub fn has_served_in_doubt(&self) -> bool {
        !self.may_have_run.0.without(&self.tally.closed()).is_empty()
    }

    pub fn may_have_run(&self) -> Option<&Ranges> {
        Some(&self.may_have_run.0).filter(|pieces| !pieces.is_empty())
    }

    /// About the size of its notes.
    pub fn note_bytes(&self) -> usize {
        let ranges = [&self.tally.forgotten, &self.may_have_run.0, &self.task_ids].map(|set| set.iter().len());
        self.tally.to_bytes().len() + 12 * ranges.iter().sum::<usize>()
    }

    /// Some messages of its flow have entries. The next change to the tally saves that, and until then the log has it.
    pub fn note_entries(&mut self, run: EntryRange) {
        self.queued.insert(run.pieces(0..run.len()));
        if run.flow.class == Class::Task {
            (0..run.len()).for_each(|item| self.task_ids.insert_one(run.pieces(item..item + 1).start));
            let excess = self.task_ids.iter().len().saturating_sub(MOST_RANGES);
            self.task_ids.split_lowest(excess);
        }
    }

    pub fn erase(self, vault: &mut Vault) {
        vault.erase(self.slot);
        vault.erase(self.may_have_run.1);
        self.milestone.into_iter().for_each(|milestone| vault.erase(milestone.slot));
    }

    pub fn set_milestone(&mut self, note: MilestoneNote, slot: NoteSlot, vault: &mut Vault) {
        let old = self.milestone.replace(Box::new(Milestone { note, slot, newer: Ranges::default() }));
        old.into_iter().for_each(|old| vault.erase(old.slot));
    }

    /// The messages that their source or the milestone has shown to be newer than this node's loss, and that this disk has never served.
    pub fn cleared(&self, id: FlowId) -> Ranges {
        let newer = self.milestone.iter().fold(self.vouching.since_loss(id.epoch), |all, one| all.union(&one.newer));
        newer.without(&self.may_have_run.0)
    }

    /// The pieces that the application has had as messages, or may have had, or is about to have.
    pub fn handed_over(&self) -> Ranges {
        self.may_have_run.0.intersection(&self.tally.in_doubt).union(&self.tally.delivered).union(&self.queued)
    }

    /// Whether a piece is over, is in doubt, or was served under an entry that it has since lost.
    pub fn has_had_its_turn(&self, seq: Seq) -> bool {
        self.tally.arrived().contains(seq) || self.may_have_run.0.contains(seq)
    }

    /// The pieces that are not to be given an entry: they have had one, or are over, or are in doubt.
    pub fn placed(&self) -> Ranges {
        self.tally.arrived().without(&self.lacked).union(&self.queued)
    }

    /// Damage can bring an older version of a ledger back. This keeps the later of the two.
    pub fn recover_beside(&mut self, mut other: Self, vault: &mut Vault) {
        let progress = |ledger: &Self| (ledger.touched.at, ledger.tally.closed().count());
        // Notes are read in the order of their tags, so the other may have been begun only to hold this.
        let may_have_run = std::mem::take(&mut other.may_have_run);
        if other.slot.is_written() && progress(&other) > progress(self) {
            std::mem::swap(self, &mut other);
        }
        self.may_have_run = may_have_run;
        other.erase(vault);
    }

    pub fn recover_may_have_run(&mut self, pieces: &Ranges, slot: NoteSlot, vault: &mut Vault) {
        self.may_have_run.0.add(pieces);
        vault.erase(std::mem::replace(&mut self.may_have_run.1, slot));
    }

    pub fn edit_may_have_run(
        &mut self,
        flow: FlowId,
        change: impl FnOnce(&mut Ranges),
        permit: &Permit,
        vault: &mut Vault,
    ) {
        let (pieces, slot) = &mut self.may_have_run;
        change(pieces);
        pieces.subtract(&self.tally.closed());
        vault.rewrite_note(permit, slot, &MayHaveRunNote { flow, pieces: pieces.clone() });
    }

    /// Changes the tally, and keeps the other sets in accord with it. The pieces that are `awaited` were held in doubt.
    pub fn amend(&mut self, change: impl FnOnce(&mut Tally), awaited: &Ranges) -> Amended {
        change(&mut self.tally);
        let unsure = self.tally.expired.extract(&self.may_have_run.0);
        self.tally.in_doubt.add(&unsure);
        let closed = self.tally.closed();
        self.once_in_doubt.add(&self.tally.in_doubt.extract(&closed).intersection(awaited));
        self.lacked = self.lacked.intersection(&self.tally.in_doubt).without(&unsure);
        self.withdrawn.subtract(&closed);
        self.task_ids.subtract(&self.tally.known_to_source());
        self.queued.subtract(&self.tally.arrived());
        Amended { resolved: self.once_in_doubt.extract(&closed), closed, unsure }
    }

    pub fn save(&mut self, id: FlowId, now: Stamp, permit: &Permit, vault: &mut Vault) {
        self.touched = now;
        let note = ledger_note(id, self);
        vault.rewrite_note(permit, &mut self.slot, note);
    }

    pub fn publish(&mut self, mut synced: Tally) {
        synced.in_doubt.subtract(&self.in_question);
        self.in_question.subtract(&synced.closed());
        self.publish_from(self.uncut.as_ref().map_or(0, |uncut| uncut.1), synced);
    }

    /// The notice is signed only when somebody needs it.
    pub fn notice(&mut self, id: FlowId, given_up: &Ranges, keyring: &mut Keyring) -> SharedNotice {
        let end = given_up.last().map_or(0, |last| last + 1);
        self.notice.take_if(|notice| notice.0.given_up() != *given_up);
        let sign = || SharedNotice(Arc::new(keyring.sign_notice(id, self.published.clone(), end)));
        self.notice.get_or_insert_with(sign).clone()
    }

    /// Whether to send the notice back now to those who brought the pieces. If so, the next waits for at least `pause`.
    pub fn poll_notice(&mut self, id: FlowId, flow: &Flow, now: Instant, pause: Duration) -> Option<Announcement> {
        let is_cut = self.uncut.is_some();
        if is_cut {
            if let Some(due) = self.announced_at.map(|last| last + PAGES_APART).filter(|&due| due > now) {
                return Some(Announcement::Later(due));
            }
            self.turn_page(flow)?;
        }
        let settled = self.published.arrived();
        // A mirror is told that a doubt is over only once the notice can say how.
        let doubted = self.published.in_doubt.without(&self.tally.in_doubt).union(&flow.destination.in_doubt);
        let untold = flow.relay.exchanges().iter().map(|one| one.mirrors.without(&doubted).union(&one.has));
        let untold_among = |among: &Ranges| untold.clone().map(|pieces| pieces.intersection(among).count()).sum();
        let waiting: u64 = untold_among(&settled);
        if waiting == 0 {
            return None;
        }
        // Only good news is held back.
        let turn = flow.relay.receipt().turn(id).filter(|_| untold_among(&self.published.delivered) == waiting);
        let due = self.quiet_until.max(turn.unwrap_or(now));
        let most = if flow.port() == Some(Port::PICTURE) { NOTICE_AT_PIECES_OF_THE_PICTURE } else { NOTICE_AT_PIECES };
        if waiting < most && now < due {
            return Some(Announcement::Later(due));
        }
        self.announced_at = Some(now);
        if !id.class.is_urgent() {
            self.quiet_until = now + NOTICES_APART.max(pause);
        }
        Some(Announcement::Now { settled, doubted, next_page_at: is_cut.then(|| now + PAGES_APART) })
    }
}
