//! A second disk for reports that the application has not read.
//!
//! The node lodges them with a neighbour, who sends them straight back as a message of its own. The node leaves that
//! message unanswered until the application has read the reports. So the neighbour keeps it, as any source does, and
//! sends it again to a node that has lost its disk.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_api::{Outcome, Report};
use embermesh_bundle::{Backoff, Epoch, Instant, MessageId, NodeId, Ranges, Wire};
use embermesh_trust::CIPHER_TAG_BYTES;
use embermesh_wire::control::{Alike, Control, Lodged, as_ranges, in_log_order};

use super::Source;
use super::reports::{PER_BATCH, is_warning, one_by_one};
use crate::flow::Flow;

/// An application that is reading has had a report by now. The wait grows while more and more go unread.
const LODGED_AFTER: Duration = Duration::from_secs(1);
const LODGED_AT_THE_LATEST: Duration = Duration::from_secs(20);
/// What has not come back by now is lodged with another neighbour, at doubling intervals.
const RETURNED_WITHIN: Backoff = Backoff::from_secs(30, 3840);
/// A full or silent neighbour says nothing, so the first few get only this and some round trips, if there are others.
const PASSED_OVER_AFTER: Duration = Duration::from_secs(4);
const MOST_PASSED_OVER: u32 = 4;
const MOST_LODGED_AT_ONCE: usize = 8 * PER_BATCH;
/// A lodging must fit whole at any neighbour, so it stops at this much of results.
const MOST_TEXT_BYTES: usize = 3 << 10;
/// A signature and a seal cost as much as this many reports. Smaller lodgings are made again as one, once there are enough.
const SMALL_LODGING: u64 = 64;
const SMALL_LODGING_BYTES: u64 = 2 << 10;
const SMALL_LODGINGS_JOINED: usize = 12;

/// Results are lodged encrypted, in base64.
fn hidden_len(text_bytes: usize) -> usize {
    (4 * (text_bytes + CIPHER_TAG_BYTES)).div_ceil(3)
}

fn digest(epoch: Epoch, reports: &[Alike]) -> [u8; 32] {
    blake3::derive_key("embermesh 2 lodged reports", &(epoch, reports.to_vec()).to_bytes())
}

/// A lodging that has come back, and that a neighbour keeps.
#[derive(Debug)]
struct Kept {
    /// The start that lodged it.
    epoch: Epoch,
    unread: Ranges,
    bytes: u64,
}

#[derive(Debug, Default)]
pub struct Safekeeping {
    lodge_at: Option<Instant>,
    /// The indexes that have been lodged and have not come back, and when to give up on them.
    away: (Ranges, Instant),
    lodged_at: Instant,
    /// Others wait for those to come back.
    has_more: bool,
    /// Picks the neighbour.
    failures: u32,
    /// Those since anything last came back.
    failures_in_a_row: u32,
    unanswered: BTreeMap<MessageId, Kept>,
    /// The messages whose final reports have been put back in this start.
    restored: BTreeSet<MessageId>,
    /// The indexes that have been put back, by the start that lodged them. A joined lodging may come with its parts.
    restored_indexes: BTreeMap<Epoch, Ranges>,
}

impl Safekeeping {
    pub fn deadline(&self) -> Option<Instant> {
        self.lodge_at
    }

    pub fn handle_unread(&mut self, now: Instant) {
        let wait = (LODGED_AFTER + LODGED_AFTER * self.unanswered.len() as u32 / 4).min(LODGED_AT_THE_LATEST);
        (now + wait).bring_forward(&mut self.lodge_at);
    }

    /// What the lodgings that have come back take here, and as much at the neighbours that keep them.
    pub fn lodged_bytes(&self) -> u64 {
        self.unanswered.values().map(|kept| kept.bytes).sum()
    }

    pub fn is_in_use(&self) -> bool {
        !(self.unanswered.is_empty() && self.away.0.is_empty())
    }

    pub fn is_unanswered(&self, message: MessageId) -> bool {
        self.unanswered.contains_key(&message)
    }

    /// Returns the messages that can be answered now.
    pub fn handle_read(&mut self, acknowledged: u64) -> impl Iterator<Item = MessageId> {
        self.away.0.remove(0..acknowledged);
        let is_read = move |_: &MessageId, kept: &mut Kept| {
            kept.unread.remove(0..acknowledged);
            kept.unread.is_empty()
        };
        self.unanswered.extract_if(.., is_read).map(|(message, _)| message)
    }

    /// The indexes that need not be lodged, since they are away or on a second disk.
    fn lodged(&self, this_start: Epoch) -> Ranges {
        let is_small = |kept: &&Kept| {
            kept.epoch == this_start && kept.unread.count() < SMALL_LODGING && kept.bytes < SMALL_LODGING_BYTES
        };
        let are_joined = self.unanswered.values().filter(is_small).count() >= SMALL_LODGINGS_JOINED;
        let staying = self.unanswered.values().filter(|lodging| !(are_joined && is_small(lodging)));
        staying.flat_map(|kept| kept.unread.iter()).chain(self.away.0.iter()).collect()
    }

    /// Leaves `message` unanswered if it is needed. Returns the smaller ones that it makes needless.
    fn handle_returned(&mut self, message: MessageId, returned: Kept) -> Vec<MessageId> {
        let unread = &returned.unread;
        self.away.0.subtract(unread);
        self.failures_in_a_row = 0;
        let is_part =
            |kept: &Kept| !kept.unread.is_empty() && kept.unread != *unread && kept.unread.without(unread).is_empty();
        let others = self.unanswered.values().filter(|kept| !is_part(kept));
        if others.fold(unread.clone(), |left, kept| left.without(&kept.unread)).is_empty() {
            return Vec::new();
        }
        let parts = self.unanswered.extract_if(.., |_, kept| is_part(kept)).map(|(part, _)| part).collect();
        self.unanswered.insert(message, returned);
        parts
    }
}

impl Source<'_> {
    pub(super) fn lodge_reports(&mut self) {
        let is_due = self.io.now() >= self.outbox.reports.safekeeping.lodged_at + RETURNED_WITHIN.first
            && self.newcomer().is_some();
        let (now, log, keeping) = (self.io.clock.now(), &self.outbox.reports.log, &mut self.outbox.reports.safekeeping);
        keeping.lodge_at = None;
        if (is_due || now >= keeping.away.1) && !keeping.away.0.is_empty() {
            (keeping.away.0, keeping.failures) = (Ranges::default(), keeping.failures + 1);
            keeping.failures_in_a_row += 1;
        }
        if !keeping.away.0.is_empty() {
            // The link may be slow or the neighbours full, and cancellations must not queue behind lodgings.
            (keeping.lodge_at, keeping.has_more) = (Some(keeping.away.1.min(now + LODGED_AT_THE_LATEST)), true);
            return;
        }
        let exposed = Ranges::from(log.acknowledged()..log.end()).without(&keeping.lodged(self.io.epoch));
        let reports = exposed.iter().flat_map(|indexes| {
            one_by_one(log.items_from(indexes.start)).take_while(move |&(_, after)| after <= indexes.end)
        });
        let (mut reports, mut text_bytes) = (reports.peekable(), 0);
        let mut has_room = |(report, _): &(&Report, u64)| {
            text_bytes +=
                if let Outcome::Finished(result) = &report.outcome { hidden_len(result.text.len()) } else { 0 };
            text_bytes <= MOST_TEXT_BYTES
        };
        let taken = std::iter::from_fn(|| reports.next_if(&mut has_room)).take(MOST_LODGED_AT_ONCE);
        let (warnings, others): (Vec<_>, Vec<_>) =
            taken.map(|(report, after)| (after - 1, report.clone())).partition(|(_, report)| is_warning(report));
        let is_all = reports.next().is_none();
        drop(reports);
        let is_lodged =
            [warnings, others].into_iter().all(|reports| reports.is_empty() || self.lodge(reports).is_some());
        let keeping = &mut self.outbox.reports.safekeeping;
        keeping.has_more = !is_all;
        keeping.lodge_at = match is_lodged {
            false => Some(now + LODGED_AT_THE_LATEST),
            true => (!keeping.away.0.is_empty()).then_some(keeping.away.1.min(now + LODGED_AT_THE_LATEST)),
        };
    }

    /// A neighbour that has come to stay since the last lodging. The others' failures say nothing of it.
    fn newcomer(&self) -> Option<NodeId> {
        self.io
            .mesh
            .neighbours()
            .find(|one| one.stays_put() && !one.is_leaf() && one.met_at > self.outbox.reports.safekeeping.lodged_at)
            .map(|one| one.node)
    }

    /// Keys of `node` are revoked, so what it signed or returned may be no second copy. Whatever still is comes up again.
    pub fn review_lodgings(&mut self, node: NodeId) {
        let keeping = &mut self.outbox.reports.safekeeping;
        let suspect = keeping.unanswered.extract_if(.., |message, _| [self.io.me, message.flow.source].contains(&node));
        let flows: Vec<_> = suspect.map(|(message, _)| message.flow).collect();
        if !flows.is_empty() {
            keeping.handle_unread(self.io.clock.now());
            self.io.out.replan_all(flows);
        }
    }

    fn lodge(&mut self, reports: Vec<(u64, Report)>) -> Option<()> {
        // One that has long been in earshot is the likeliest to be there after a loss.
        let mut neighbours: Vec<_> = self
            .io
            .mesh
            .neighbours()
            .filter(|one| !one.is_leaf())
            .map(|one| (one.role.is_carrier(), one.met_at, one.round_trip, one.node))
            .collect();
        neighbours.sort_unstable();
        let newcomer = self.newcomer().filter(|_| self.outbox.reports.safekeeping.failures_in_a_row > 0);
        if let Some(place) = neighbours.iter().position(|&(.., node)| Some(node) == newcomer) {
            self.outbox.reports.safekeeping.failures = place as u32;
        }
        let Safekeeping { failures, failures_in_a_row, .. } = self.outbox.reports.safekeeping;
        let &(.., round_trip, neighbour) = neighbours.get((failures as usize).checked_rem(neighbours.len())?)?;
        self.outbox.reports.safekeeping.lodged_at = self.io.clock.now();
        if !self.room().has_room_to_lodge(self.io.me, neighbour) {
            return None;
        }
        self.outbox.reports.log.note_start(self.io.vault).ok()?;
        let indexes: Ranges = reports.iter().map(|&(index, _)| index).collect();
        let mut reports = as_ranges(reports);
        for (text, context) in reports.iter_mut().filter_map(Alike::text_mut) {
            *text = self.io.keyring.hide(&context, text);
        }
        let signature = self.io.keyring.sign_for_itself(&digest(self.io.epoch, &reports));
        self.send_control(neighbour, &Control::Lodge(Lodged { epoch: self.io.epoch, reports, signature })).ok()?;
        let (now, (away, until)) = (self.io.clock.now(), &mut self.outbox.reports.safekeeping.away);
        if away.is_empty() {
            *until = match failures_in_a_row.checked_sub(MOST_PASSED_OVER.min(neighbours.len() as u32 - 1)) {
                None => now + PASSED_OVER_AFTER + 4 * round_trip,
                Some(doublings) => now + RETURNED_WITHIN.wait(doublings),
            };
        }
        away.add(&indexes);
        Some(())
    }

    /// With no room it is dropped, and its owner tries another neighbour.
    pub fn hear_lodged(&mut self, owner: NodeId, lodged: Lodged) {
        if self.room().has_room_to_lodge(owner, owner) {
            _ = self.send_control(owner, &Control::Returned(lodged));
        }
    }

    /// Returns whether the neighbour need keep them no longer.
    pub fn hear_own_reports(&mut self, message: MessageId, Lodged { epoch, mut reports, signature }: Lodged) -> bool {
        let is_genuine = self.io.keyring.has_signed(&digest(epoch, &reports), &signature);
        // Releases up to 0.6.0 lodged results as they are.
        for (text, context) in reports.iter_mut().filter(|_| is_genuine).filter_map(Alike::text_mut) {
            *text = self.io.keyring.reveal(&context, text).unwrap_or_else(|| std::mem::take(text));
        }
        let stored = |flow: &Flow| Some(flow.bytes_of(&flow.get(message.seq)?.onward().into()));
        let bytes = self.io.flows.get(&message.flow).and_then(stored).unwrap_or(0);
        let reports = if is_genuine { in_log_order(&reports) } else { Vec::new() };
        let Some((last, report)) = reports.last() else { return true };
        let (log, keeping) = (&self.outbox.reports.log, &mut self.outbox.reports.safekeeping);
        let is_still_here = one_by_one(log.items_from(*last)).next() == Some((report, last + 1));
        if !(log.had_reached(epoch, last + 1) || is_still_here) {
            return self.restore_reports(message, epoch, reports);
        }
        let unread: Ranges =
            reports.iter().map(|&(index, _)| index).filter(|&index| index >= log.acknowledged()).collect();
        if keeping.has_more {
            self.io.clock.now().bring_forward(&mut keeping.lodge_at);
        }
        self.io.out.replan_all(
            keeping.handle_returned(message, Kept { epoch, unread, bytes }).into_iter().map(|part| part.flow),
        );
        !keeping.is_unanswered(message)
    }

    /// Puts back what a lost disk had lodged in the start `epoch`.
    fn restore_reports(&mut self, message: MessageId, epoch: Epoch, mut reports: Vec<(u64, Report)>) -> bool {
        let (log, keeping) = (&self.outbox.reports.log, &mut self.outbox.reports.safekeeping);
        if !log.is_open() && reports.iter().any(|(_, report)| is_warning(report)) {
            keeping.unanswered.insert(message, Kept { epoch, unread: Ranges::default(), bytes: 0 });
            return false;
        }
        // A warning is marked unless the application is known to have had no final report since: from the lost disk,
        // by its position or its having none, and from this disk, by what this start remembers.
        let read_to = log.lost_position().filter(|place| place.epoch == epoch).map(|place| place.index);
        let has_ended = |id: MessageId| {
            keeping.restored.contains(&id)
                || self.outbox.fates.remembered(id.flow).is_some_and(|one| one.is_closed(id.seq))
        };
        let is_sure = read_to.is_some() == log.lost_position().is_some() && log.began_empty();
        let finals =
            reports.iter().filter(|(_, report)| matches!(report.outcome, Outcome::Delivered | Outcome::Expired));
        let ended: Vec<MessageId> = finals.map(|(_, report)| report.id).collect();
        reports
            .retain(|(index, report)| *index >= read_to.unwrap_or(0) && !(is_warning(report) && has_ended(report.id)));
        let known = keeping.restored_indexes.get(&epoch);
        let (indexes, reports): (Vec<u64>, Vec<Report>) =
            reports.into_iter().filter(|&(index, _)| !known.is_some_and(|known| known.contains(index))).unzip();
        if log.began_empty() {
            keeping.restored.extend(reports.iter().filter(|report| !is_warning(report)).map(|report| report.id));
        }
        let is_done = self.reporter().restore(&reports, is_sure).is_ok();
        // An old disk may still have these as open, and would warn of them.
        if is_done {
            ended.into_iter().for_each(|id| self.reporter().retire(id, false));
            self.outbox
                .reports
                .safekeeping
                .restored_indexes
                .entry(epoch)
                .or_default()
                .add(&indexes.into_iter().collect());
        }
        is_done
    }
}
