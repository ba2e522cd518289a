//! The tasks that releases 0.5.0 and 0.6.0 held back until their files had arrived, as the disk has them.
//!
//! Such a task has no id until it is [sent](super::holding), and so no booking and no second copy.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::{HeldFor, Outcome, Report, Stage};
use embermesh_bundle::{Epoch, Instant, MessageId, NodeId, wire_struct};
use embermesh_clock::{Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Permit, Ticket, Vault};
use embermesh_wire::AfterFile;
use embermesh_wire::control::QUESTION_LIFETIME;

use crate::keys::{Digest, digest};

/// For this long after its lifetime, a task's fate can still be told to a post whose folder is an old copy.
const KEPT_FOR: Duration = Duration::from_secs(3600);
/// A member's answer to a call-off sets out before its receipt, but may take another way.
const ANSWER_AWAITED: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
pub struct HoldNote {
    pub key: String,
    pub body: Vec<u8>,
    pub stamp: Stamp,
    pub lifetime_ms: u32,
    /// How long the post's folder alone had held it before `stamp`.
    pub earlier_s: Option<u32>,
    /// The Unix time at which it ends, by a disk that had it before. Nothing else tells how long the post was off meanwhile.
    /// As with any date, that can withhold the task but not end it.
    pub ends_ms: Option<i64>,
}
wire_struct!(HoldNote { key, body, stamp, lifetime_ms, earlier_s, ends_ms });

impl Note for HoldNote {
    const TAG: u8 = 141;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.stamp.at)
    }
}

impl HoldNote {
    pub fn is_of_this_start(&self, clock: &Clock) -> bool {
        self.stamp.at >= clock.start_stamp().at
    }

    /// How much of the lifetime is surely left.
    pub fn left_ms(&self, clock: &Clock) -> u64 {
        if self.is_timed(clock) { u64::from(self.lifetime_ms).saturating_sub(self.most_ms(clock)) } else { 0 }
    }

    /// Whether the upper bound on its age can be relied on.
    fn is_timed(&self, clock: &Clock) -> bool {
        !clock.may_undercount(self.stamp) && (self.ends_ms.is_none() || clock.vouched_date_ms().is_some())
    }

    /// The most that has passed of `lifetime_ms`.
    pub fn most_ms(&self, clock: &Clock) -> u64 {
        let left_ms = self.ends_ms.map(|ends_ms| ends_ms.saturating_sub(date_ms(clock)));
        let by_date_ms = left_ms.and_then(|ms| i64::from(self.lifetime_ms).saturating_sub(ms).try_into().ok());
        clock.age(self.stamp).most.max(by_date_ms.unwrap_or(0))
    }

    /// The earliest Unix time at which it may end.
    pub fn end_date_ms(&self, clock: &Clock) -> Option<i64> {
        let ends_ms =
            date_ms(clock).saturating_add(self.lifetime_ms.into()).saturating_sub_unsigned(self.most_ms(clock));
        self.is_timed(clock).then_some(ends_ms)
    }

    /// What a member needs to judge whether it has the file, and whether a disk that it has lost can have had the task.
    pub fn mark(&self, file: MessageId, clock: &Clock) -> AfterFile {
        let held_s = seconds(self.most_ms(clock)).saturating_add(self.earlier_s.unwrap_or(0));
        AfterFile { held_s: Some(held_s), ..AfterFile::new(file) }
    }

    pub fn is_overdue(&self, clock: &Clock) -> bool {
        let is_past_its_date = self.ends_ms.zip(clock.vouched_date_ms()).is_some_and(|(ends, now)| ends <= now);
        (clock.guess_stands() || !clock.is_unsure_of(self.stamp))
            && (is_past_its_date || clock.until_overdue_ms(self.stamp, self.lifetime_ms) == 0)
    }

    /// For how long the lifetime has surely been over, if it is.
    pub fn over_for_ms(&self, clock: &Clock) -> Option<u64> {
        clock.age(self.stamp).least.checked_sub(self.lifetime_ms.into())
    }
}

fn date_ms(clock: &Clock) -> i64 {
    clock.vouched_date_ms().unwrap_or_else(|| clock.likely_date_ms())
}

pub fn seconds(ms: u64) -> u32 {
    u32::try_from(ms.div_ceil(1000)).unwrap_or(u32::MAX)
}

/// Each member has a note of its own, so that a receipt does not rewrite those of thousands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemberNote {
    pub hold: Digest,
    pub member: NodeId,
    pub file: Option<MessageId>,
    pub stage: Stage,
    /// The member has yet to be sent word that the errand is called off.
    pub is_untold: bool,
    /// It was stopped before it had a file, or by the start that took the order. Only a later restore can have it sent.
    pub was_never_sent: bool,
}
wire_struct!(MemberNote { hold, member, file, stage, is_untold, was_never_sent });

impl Note for MemberNote {
    const TAG: u8 = 142;
}

/// Release 0.6.0 noted which starts it had named to its post. It is erased when it is found.
#[derive(Clone, Debug)]
pub struct ToldStartsNote(Vec<Epoch>);
wire_struct!(ToldStartsNote { 0 });

impl Note for ToldStartsNote {
    const TAG: u8 = 145;
}

#[derive(Default)]
pub struct HeldTasks {
    tasks: BTreeMap<Digest, (HoldNote, NoteSlot)>,
    members: BTreeMap<(Digest, NodeId), (MemberNote, NoteSlot)>,
    /// Those of which the post may not know the latest.
    pub with_news: BTreeSet<Digest>,
    written: Option<Ticket>,
    /// Since when no answer to a call-off has been expected of each member.
    silent: BTreeMap<Digest, BTreeMap<NodeId, Instant>>,
}

impl HeldTasks {
    pub fn recover_task(&mut self, note: HoldNote, slot: NoteSlot, vault: &mut Vault) {
        self.tasks.insert(digest(&note.key), (note, slot)).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    /// Damage can bring an older version back.
    pub fn recover_member(&mut self, note: MemberNote, slot: NoteSlot, vault: &mut Vault) {
        if self.member(note.hold, note.member).is_some_and(|other| other.stage > note.stage) {
            return vault.erase(slot);
        }
        self.with_news.insert(note.hold);
        self.members.insert((note.hold, note.member), (note, slot)).into_iter().for_each(|(_, slot)| vault.erase(slot));
    }

    pub fn task(&self, hold: Digest) -> Option<&HoldNote> {
        self.tasks.get(&hold).map(|(note, _)| note)
    }

    pub fn tasks(&self) -> impl Iterator<Item = (Digest, &HoldNote)> {
        self.tasks.iter().map(|(&hold, (note, _))| (hold, note))
    }

    pub fn member(&self, hold: Digest, member: NodeId) -> Option<MemberNote> {
        self.members.get(&(hold, member)).map(|&(note, _)| note)
    }

    pub fn members(&self, hold: Digest) -> impl Iterator<Item = MemberNote> {
        self.members.range((hold, NodeId(0))..=(hold, NodeId(u32::MAX))).map(|(_, &(note, _))| note)
    }

    pub fn is_synced(&self, vault: &Vault) -> bool {
        self.written.is_none_or(|ticket| vault.is_synced(ticket))
    }

    pub fn save_task(&mut self, note: HoldNote, permit: &Permit, vault: &mut Vault) {
        let slot = vault.write_note(permit, &note);
        self.recover_task(note, slot, vault);
        self.written = Some(vault.ticket());
    }

    pub fn save_member(&mut self, note: MemberNote, vault: &mut Vault) {
        if self.member(note.hold, note.member) != Some(note) {
            // A member has one note, whose room was found when it was added.
            let slot = vault.write_note(&vault.overdraft(), &note);
            self.recover_member(note, slot, vault);
            self.written = Some(vault.ticket());
        }
    }

    pub fn advance(&mut self, hold: Digest, member: NodeId, news: HeldFor, clock: &Clock, vault: &mut Vault) {
        let Some(task) = self.task(hold) else { return };
        let new = MemberNote { hold, member, file: None, stage: Stage::Waits, is_untold: false, was_never_sent: false };
        let mut note = self.member(hold, member).unwrap_or(new);
        note.file = note.file.or(news.file);
        if news.stage == Stage::Stopped && note.stage.is_open() {
            note.was_never_sent = note.file.is_none();
            // A restored disk would not know of a cancellation, so that is final only once the member knows.
            note.is_untold = !note.was_never_sent || task.over_for_ms(clock).is_none();
            note.stage = if note.is_untold { Stage::Stopped } else { Stage::Expired };
        } else if note.stage.task().is_none() {
            note.stage = note.stage.max(news.stage);
        }
        self.save_member(note, vault);
    }

    /// A task that has expired on its way may have been sent before, by a start that is lost.
    pub fn follow_report(&mut self, report: &Report, vault: &mut Vault) {
        let notes = self.tasks.keys().filter_map(|&hold| self.member(hold, report.id.flow.destination));
        let has_expired =
            |note: &MemberNote| note.stage == Stage::Resumed(report.id) && report.outcome == Outcome::Expired;
        for note in Vec::from_iter(notes.filter(has_expired)) {
            self.save_member(MemberNote { is_untold: true, ..note }, vault);
        }
    }

    /// The member has had no task on the errand but this one, if it `is_sure`.
    pub fn hear_answer(
        &mut self,
        hold: Digest,
        member: NodeId,
        task: Option<MessageId>,
        is_sure: bool,
        vault: &mut Vault,
    ) {
        let Some(note) = self.member(hold, member) else { return };
        let stage = match (note.stage, is_sure && (task.is_none() || task == note.stage.task())) {
            (Stage::Stopped | Stage::InDoubt, true) => Stage::Expired,
            (Stage::Stopped, false) => Stage::InDoubt,
            (Stage::Resumed(id), true) => Stage::Sent(id),
            (stage, _) => stage,
        };
        self.save_member(MemberNote { stage, ..note }, vault);
    }

    /// Leaves the task in doubt for those of `members` that have been among the silent for long enough.
    pub fn note_silent(&mut self, hold: Digest, members: Vec<NodeId>, now: Instant, vault: &mut Vault) {
        let before = self.silent.remove(&hold).unwrap_or_default();
        for member in members {
            let since = before.get(&member).copied().unwrap_or(now);
            match self.member(hold, member).filter(|_| now - since >= ANSWER_AWAITED) {
                Some(note) => self.save_member(MemberNote { stage: Stage::InDoubt, ..note }, vault),
                None => _ = self.silent.entry(hold).or_default().insert(member, since),
            }
        }
    }

    /// Stops a task for all that still wait, if its lifetime is surely over.
    pub fn stop_if_over(&mut self, hold: Digest, clock: &Clock, vault: &mut Vault) {
        if self.task(hold).is_some_and(|task| task.over_for_ms(clock).is_some()) {
            for note in Vec::from_iter(self.members(hold).filter(|note| note.stage <= Stage::Stopped)) {
                let stage = if note.was_never_sent { Stage::Expired } else { Stage::Stopped };
                self.advance(hold, note.member, HeldFor { file: None, stage }, clock, vault);
            }
        }
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let is_old = |&(hold, task): &(Digest, &HoldNote)| {
            let may_be_answered =
                |note: MemberNote| note.stage <= Stage::InDoubt || matches!(note.stage, Stage::Resumed(_));
            task.over_for_ms(clock).map(Duration::from_millis).is_some_and(|over_for| {
                over_for > QUESTION_LIFETIME || (over_for > KEPT_FOR && !self.members(hold).any(may_be_answered))
            })
        };
        for hold in Vec::from_iter(self.tasks().filter(is_old).map(|(hold, _)| hold)) {
            self.tasks.remove(&hold).into_iter().for_each(|(_, slot)| vault.erase(slot));
            self.with_news.remove(&hold);
            self.silent.remove(&hold);
        }
        let left_over = self.members.extract_if(.., |(hold, _), _| !self.tasks.contains_key(hold));
        left_over.for_each(|(_, (_, slot))| vault.erase(slot));
    }
}
