//! After a lost disk, a node cannot know what it had delivered. Whatever is old enough is kept, listed and
//! reported as in doubt, and is handed over only when the application or its [record](super::record) says so. A task
//! in doubt holds up its issuer's later ones until it is settled, cancelled or over.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, MessageId, NodeId, Ranges, Seq};

use super::Destination;
use super::deferred::Deferred;
use super::record::Recall;
use super::{Inbox, RECORDED};
use crate::api::{Continuity, Read, Reader, Record, Refusal};
use crate::clock::{Age, Clock, Stamp};
use crate::core::flows_to;
use crate::flow::{Flow, Flows, Held, Proof};
use crate::vault::{NoRoom, Permit};
use crate::wire::{MOST_RANGES, SharedNotice};

impl Inbox {
    /// Whether a former self may have seen what was accepted `earlier_s` before the message with this stamp.
    pub fn may_predate_loss(&self, stamp: Stamp, earlier_s: u32, clock: &Clock) -> bool {
        self.lost_at.is_some_and(|lost_at| {
            let (loss, message) = clock.ages_together(lost_at, stamp);
            !loss.is_surely_older_than(message.plus(u64::from(earlier_s) * 1000))
        })
    }

    pub fn in_doubt<'a>(&'a self, me: NodeId, flows: &'a Flows) -> impl Iterator<Item = MessageId> {
        let whole = flows.range(flows_to(me)).flat_map(move |(&id, flow)| {
            let is_lacked = move |seq| self.ledgers.get(&id).is_some_and(|ledger| ledger.lacked.contains(seq));
            let open = flow.whole_messages(&flow.destination.in_doubt).filter(move |held| !is_lacked(held.seq));
            open.map(move |held| MessageId { flow: id, seq: held.seq })
        });
        whole.chain(self.stranded(flows))
    }
}

impl Destination<'_> {
    /// The stamp by which to judge whether a message came before a loss. A captured relay can make one that was delivered
    /// look new, but cannot change the date under its seal.
    pub fn dated(&self, held: &Held) -> Stamp {
        self.allow_for_date(held.stamp, held.date_s)
    }

    pub(super) fn allow_for_date(&self, stamp: Stamp, date_s: u32) -> Stamp {
        let start = self.io.clock.start_stamp();
        let is_just_lost = self.inbox.lost_at.is_some_and(|lost_at| lost_at.at.min(stamp.at) >= start.at);
        self.io.clock.allow_for_date(stamp, date_s, is_just_lost)
    }

    /// Whether a former self may have seen it, at a time that the application's record does not reach.
    pub(super) fn may_have_delivered(&self, id: FlowId, stamp: Stamp, earlier_s: u32) -> bool {
        (self.may_predate_loss(stamp, earlier_s) && !self.inbox.recall.covers(stamp, earlier_s, self.io.clock))
            || self.may_be_forgotten(id, stamp, earlier_s)
    }

    /// Whether a former self may have given an entry to the message that begins with `first`.
    pub(super) fn is_doubtful(&self, id: FlowId, first: &Held) -> bool {
        let is_cleared = || self.inbox.ledgers.get(&id).is_some_and(|ledger| ledger.cleared(id).contains(first.seq));
        let stamp = self.dated(first);
        (self.may_have_delivered(id, stamp, first.retried.earlier_s()) && !is_cleared())
            || self.may_be_forgotten(id, stamp, first.retried.earlier_s())
            || self.inbox.recall.seen(id).contains(first.seq)
    }

    /// Returns the read as it is to be served. After a loss, the first of a start is answered at once, so that the
    /// application can present its record.
    pub(super) fn note_read(&mut self, reader: &Reader, read: &Read) -> Read {
        let (log, has_lost) = (&self.inbox.log, self.inbox.lost_at.is_some());
        let follows_on = match read.from {
            Some(position) => log.is_foreign(position) || position.place.index >= log.acknowledged(),
            None => log.acknowledged() == 0 && !has_lost,
        };
        let (was_awaited, is_first) = (self.awaits_a_record() || self.inbox.keeper.is_awaited, !log.is_open());
        let has_had_a_page = read.from.is_some_and(|position| position.start() == self.io.epoch);
        self.inbox.recall.handle_read(&reader.name, follows_on, has_had_a_page);
        if !self.inbox.recall.may_come() && !self.inbox.recall.is_presented() {
            if self.inbox.keeper.is_awaited {
                // A cancellation that has waited goes before the page.
                self.inbox.log.hold_until_synced(self.io.vault);
            }
            self.inbox.keeper.handle_no_record(self.io.vault);
        }
        if was_awaited && !self.inbox.recall.may_come() {
            self.io.out.replan_all(self.io.flows.range(flows_to(self.io.me)).map(|(&id, _)| id));
        }
        let is_urgent = (has_lost && is_first) || self.awaits_a_record();
        Read { wait: if is_urgent { Duration::ZERO } else { read.wait }, ..*read }
    }

    /// Only a page tells the application that its record is wanted. Until it can have answered, nothing is closed in doubt.
    pub(super) fn awaits_a_record(&self) -> bool {
        self.inbox.lost_at.is_some() && self.inbox.recall.may_come()
    }

    pub(super) fn continuity(&self) -> Continuity {
        let recall = &self.inbox.recall;
        Continuity {
            follows_on: recall.reader_follows_on(),
            uptime: self.io.clock.uptime(),
            wants_record: !recall.is_presented(),
            has_lost_a_disk: self.inbox.lost_at.is_some(),
        }
    }

    /// The record counts until this start ends, for what is in doubt now and for what arrives later.
    pub fn present_record(&mut self, record: Record) {
        self.inbox.recall.present(record, self.io.clock);
        if let Some(permit) = self.inbox.keeper.handle_record(self.io.vault) {
            // A copy of the disk from before this would not wait for the record, so the next position must show it to be old.
            self.inbox.log.revise(&permit, self.io.vault);
        }
        let ids: Vec<FlowId> = self.io.flows.range(flows_to(self.io.me)).map(|(&id, _)| id).collect();
        for &id in &ids {
            self.reconsider(id);
        }
        self.io.out.replan_all(ids);
    }

    /// Settles the doubts that the flow's source has cleared, and those that the record knows.
    pub(super) fn settle_unaided(&mut self, id: FlowId) -> Result<(), Deferred> {
        let (Some(flow), Some(ledger)) = (self.io.flows.get(&id), self.inbox.ledgers.get(&id)) else { return Ok(()) };
        let cleared = ledger
            .cleared(id)
            .intersection(&flow.destination.in_doubt)
            .without(&ledger.lacked)
            .without(&self.inbox.recall.seen(id));
        let is_clear = |held: &&Held| !self.is_doubtful(id, held);
        let cleared = flow.whole_messages(&cleared).filter(is_clear).map(Held::onward).collect();
        self.settle_flow(id, &cleared, false)?;
        self.settle_from_record(id)
    }

    /// Asks the source about tasks in doubt, and about other messages that may be newer than the loss. Returns when to ask
    /// again.
    pub(super) fn ask_about_marginal_doubts(&mut self, id: FlowId) -> Option<Instant> {
        let (flow, lost_at) = (self.io.flows.get(&id)?, self.inbox.lost_at?);
        let latest = flow.get(flow.destination.in_doubt.last()?)?.stamp;
        let (loss, message) = self.io.clock.ages_together(lost_at, latest);
        let may_be_cleared = id.class == Class::Task || !message.is_surely_older_than(loss);
        let is_exhausted = self.inbox.ledgers.get(&id)?.vouching.is_exhausted(&flow.destination.in_doubt);
        (may_be_cleared && !is_exhausted).then(|| self.ask_issuer(id))
    }

    fn settle_from_record(&mut self, id: FlowId) -> Result<(), Deferred> {
        let recall = &self.inbox.recall;
        let Some(flow) =
            self.io.flows.get(&id).filter(|flow| recall.is_presented() && !flow.destination.in_doubt.is_empty())
        else {
            return Ok(());
        };
        let (handed, seen) = (recall.had(id), recall.seen(id));
        let (mut had, mut skipped, mut lacks): (Ranges, Ranges, Ranges) = Default::default();
        for first in flow.whole_messages(&flow.destination.in_doubt) {
            match (handed.contains(first.seq), seen.contains(first.seq)) {
                (true, _) => had.insert(first.onward()),
                (false, true) => skipped.insert(first.onward()),
                (false, false) if recall.covers(self.dated(first), first.retried.earlier_s(), self.io.clock) => {
                    lacks.insert(first.onward())
                }
                (false, false) => {}
            }
        }
        lacks.subtract(&self.ledger_mut(id).lacked);
        self.settle_flow(id, &had, true)?;
        self.give_up_in_doubt(id, &skipped)?;
        Ok(self.settle_flow(id, &lacks, false)?)
    }

    /// Settles what it can, and lets go of the tasks whose issuer knows how they ended. Returns when to look again.
    pub(super) fn review_tasks_in_doubt(&mut self, id: FlowId) -> Option<Instant> {
        let settled = self.settle_unaided(id);
        if settled.is_err() {
            return self.unless_done(settled);
        }
        let ledger = self.inbox.ledgers.get(&id)?;
        let (flow, over) = (self.io.flows.get(&id)?, ledger.vouching.over());
        let unsettled = flow.destination.in_doubt.without(&ledger.lacked);
        let over = flow.whole_messages(&unsettled).filter(|task| over.contains(task.seq)).map(Held::onward).collect();
        let done = self.stop_awaiting(id, &over);
        // Ask now, while the path that brought the tasks is likely still open.
        self.ask_about_marginal_doubts(id).into_iter().chain(self.unless_done(done)).min()
    }

    /// Ends the doubt about `pieces` within their lifetimes, without settling it.
    fn give_up_in_doubt(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        if pieces.is_empty() {
            return Ok(());
        }
        self.end_doubt(id, pieces)?;
        self.tell_when_read(id, pieces);
        self.io.out.replan(id);
        Ok(())
    }

    /// Records that this start is the first on an empty or old disk.
    pub fn note_loss(&mut self, permit: &Permit) {
        tracing::warn!("the data folder is empty, old or badly damaged; messages from before this start are in doubt");
        // An application that has been served by this start may have had anything that arrived until now.
        let has_served = self.inbox.log.is_open();
        self.inbox.lost_at =
            Some(if has_served { self.io.clock.stamp(Age::default()) } else { self.io.clock.start_stamp() });
        // Withdrawn entries and issuers' answers date from before the loss was known, so neither shows what a lost disk
        // delivered.
        self.inbox.ledgers.iter_mut().for_each(|(_, ledger)| (ledger.withdrawn, ledger.vouching) = Default::default());
        self.inbox.issuers.forget(self.io.vault);
        self.forget_lacked();
        self.inbox.recall = Recall::default();
        self.inbox.save_enrolment(permit, self.io.vault);
    }

    pub fn backdate_loss(&mut self, idle: Duration) {
        if self.inbox.lost_at == Some(self.io.clock.start_stamp()) {
            self.inbox.lost_at = Some(self.io.clock.start_stamp().older_by(idle));
            // This only replaces the note that the start has just written.
            self.inbox.save_enrolment(&self.io.vault.overdraft(), self.io.vault);
        }
    }

    /// Nobody will send the rest of a message that a lost disk has signed for, so its beginning is dropped.
    pub fn hear_former_self(&mut self, notice: &SharedNotice) {
        let id = notice.0.flow;
        self.recall_receipts(notice);
        let Some(flow) = self.io.flows.get(&id).filter(|_| self.inbox.lost_at.is_some()) else { return };
        let parts = parts_in(flow).intersection(&notice.0.tally.closed());
        if !parts.is_empty()
            && let Some(verified) = self.io.keyring.verify_notice(notice)
        {
            self.io.release(id, &parts, Proof::Notice(&verified));
        }
    }

    /// A lost disk's receipt for a task settles it, as the application's word would. With no room, its issuer is asked.
    fn recall_receipts(&mut self, notice: &SharedNotice) {
        let (id, delivered) = (notice.0.flow, &notice.0.tally.delivered);
        if id.class != Class::Task || self.inbox.lost_at.is_none() {
            return;
        }
        let known = self.inbox.ledgers.get(&id).map(|ledger| ledger.tally.closed().union(&ledger.queued));
        let had = delivered.without(&known.unwrap_or_default()).split_lowest(MOST_RANGES);
        if had.first().is_some_and(|first| self.may_record(id, first))
            && let Ok(permit) = self.permit_to_amend(id, had.iter().len())
            && self.io.keyring.verify_notice(notice).is_some()
        {
            self.amend(&permit, id, |tally| tally.delivered.add(&had));
            self.wake_other_epochs(id);
        }
    }

    /// Drops the unfinished messages on a disk that has turned out to be old, since a lost disk may have signed for
    /// them. If it did not, their keepers send them again.
    pub(super) fn drop_old_parts(&mut self) {
        let started_at = self.io.clock.start_stamp().at;
        for id in self.io.flows.range(flows_to(self.io.me)).map(|(&id, _)| id).collect::<Vec<_>>() {
            let flow = self.io.flows.entry(id).or_default();
            let is_old = |held: &&Held| held.stamp.at < started_at;
            let parts: Ranges = flow.among(&parts_in(flow)).filter(is_old).map(|held| held.seq).collect();
            self.drop_for_resending(id, &parts);
        }
    }

    pub(super) fn cast_doubt(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        if pieces.is_empty() {
            return Ok(());
        }
        let permit = self.permit_to_amend(id, pieces.iter().len())?;
        self.amend(&permit, id, |tally| tally.in_doubt.add(pieces));
        if id.class == Class::Task {
            self.reconsider(id);
        }
        Ok(())
    }

    /// `pieces` are about to be dropped, so their messages no longer count as arrived in doubt. A new copy is judged afresh.
    pub fn await_again(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        let flow = &self.io.flows[&id];
        let messages = flow.whole_messages(&flow.destination.in_doubt).map(Held::onward);
        let spoilt: Ranges = messages.filter(|one| !pieces.intersection(&one.clone().into()).is_empty()).collect();
        let permit = self.permit_to_amend(id, spoilt.iter().len())?;
        if !spoilt.is_empty() {
            self.amend(&permit, id, |tally| tally.in_doubt.subtract(&spoilt));
        }
        Ok(())
    }

    /// Lets later tasks past those of `pieces` that this disk knows nothing of. Their issuer knows how they ended.
    pub(super) fn stop_awaiting(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), NoRoom> {
        if pieces.iter().len() > MOST_RANGES || !pieces.first().is_some_and(|first| self.may_record(id, first)) {
            return Ok(());
        }
        let unknown = pieces.without(&self.ledger_mut(id).placed());
        self.cast_doubt(id, &unknown)?;
        self.raise_floor_over(id, pieces)?;
        let doubted =
            self.io.flows.get(&id).map(|flow| flow.destination.in_doubt.intersection(pieces)).unwrap_or_default();
        if !doubted.is_empty() {
            self.ledger_mut(id).lacked.subtract(&doubted);
            self.release_recorded(id, &doubted);
        }
        Ok(())
    }

    /// Raises the floor over tasks whose issuer knows how they ended. Left in doubt with no body here, they could never
    /// be settled, and an issuer that got them back from an old disk would keep them for ever.
    fn raise_floor_over(&mut self, id: FlowId, settled: &Ranges) -> Result<(), NoRoom> {
        let ledger = self.ledger_mut(id);
        let next = settled.without(&ledger.queued).iter().find(|range| range.contains(&ledger.tally.floor));
        let Some(Range { end, .. }) = next else { return Ok(()) };
        let permit = self.permit_to_amend(id, 1)?;
        self.amend(&permit, id, |tally| tally.raise_floor(end));
        Ok(())
    }

    /// The `messages` are over, and a former self may have delivered those that this disk knows nothing of.
    pub(super) fn pass_in_doubt(
        &mut self,
        id: FlowId,
        messages: impl IntoIterator<Item = Range<Seq>>,
    ) -> Result<(), NoRoom> {
        let (placed, mut missing, mut tasks) = (self.ledger_mut(id).placed(), Ranges::default(), Vec::new());
        for message in messages.into_iter().filter(|message| !placed.contains(message.start)) {
            missing.insert(message.clone());
            tasks.extend((id.class == Class::Task).then_some(message));
        }
        self.skip_in_doubt(id, tasks)?;
        self.cast_doubt(id, &missing)?;
        self.release_recorded(id, &missing);
        Ok(())
    }

    /// It is too late for `pieces` to be handed over. Those in doubt stay so, unless the application has had its say.
    pub(super) fn end_doubt(&mut self, id: FlowId, pieces: &Ranges) -> Result<(), Deferred> {
        let doubted = self.open_doubts(id).intersection(pieces);
        if doubted.is_empty() {
            return Ok(());
        }
        let lacked = self.ledger_mut(id).lacked.intersection(pieces);
        let unsettled = doubted.without(&lacked);
        let tasks = self.messages_among(id, &unsettled).into_iter().filter(|_| id.class == Class::Task);
        self.skip_in_doubt(id, tasks.collect())?;
        self.skip(id, self.messages_among(id, &lacked))?;
        self.release_recorded(id, &doubted);
        self.wake_other_epochs(id);
        Ok(())
    }

    fn release_recorded(&mut self, id: FlowId, pieces: &Ranges) {
        let tally = self.inbox.ledgers.get(&id).map(|ledger| ledger.tally.about(pieces)).unwrap_or_default();
        self.io.release(id, pieces, Proof::Ledger(&tally));
    }

    /// Tells the application that later tasks will pass these. Their issuer still hears only that they are in doubt.
    fn skip_in_doubt(&mut self, id: FlowId, tasks: Vec<Range<Seq>>) -> Result<(), NoRoom> {
        for batch in tasks.chunks(16) {
            let permit = self.permit_to_amend(id, 20 * batch.len())?;
            self.enter(id, batch.iter().cloned())?;
            let pieces: Ranges = batch.iter().cloned().collect();
            self.io.release(id, &pieces, Proof::Recorded(RECORDED));
            self.ledger_mut(id).lacked.subtract(&pieces);
            self.amend(&permit, id, |tally| tally.in_doubt.add(&pieces));
        }
        Ok(())
    }

    /// Ids that are not in doubt are passed over, so that the call can be repeated.
    pub fn settle_doubt(&mut self, had: &[MessageId], lacks: &[MessageId]) -> Result<(), Refusal> {
        for (ids, was_delivered) in [(had, true), (lacks, false)] {
            let mut by_flow: BTreeMap<FlowId, Ranges> = BTreeMap::new();
            for id in ids.iter().filter(|id| id.flow.destination == self.io.me) {
                let flow = self.io.flows.get(&id.flow);
                let first = flow.and_then(|flow| {
                    flow.get(id.seq).filter(|held| held.is_first && flow.destination.in_doubt.covers(held.onward()))
                });
                by_flow.entry(id.flow).or_default().insert(first.map_or(0..0, |held| held.onward()));
            }
            for (id, pieces) in by_flow {
                self.settle_flow(id, &pieces, was_delivered)?;
            }
        }
        self.settle_stranded(had, lacks)
    }

    /// Gives entries to messages in doubt. Those that find no room stay in doubt.
    pub(super) fn enter_from_doubt(&mut self, permit: &Permit, id: FlowId, firsts: &[Held]) -> Result<(), NoRoom> {
        let entered = self.enter(id, firsts.iter().map(Held::onward));
        let ledger = self.ledger_mut(id);
        let queued = ledger.tally.in_doubt.intersection(&ledger.queued);
        ledger.once_in_doubt.add(&queued);
        self.amend(permit, id, |tally| tally.in_doubt.subtract(&queued));
        entered
    }

    fn settle_flow(&mut self, id: FlowId, pieces: &Ranges, was_delivered: bool) -> Result<(), NoRoom> {
        if pieces.is_empty() {
            return Ok(());
        }
        self.io.out.replan(id);
        self.wake_other_epochs(id);
        if id.class == Class::Task && !was_delivered {
            return self.note_lacked(id, pieces);
        }
        let firsts: Vec<Held> = self.io.flows[&id].whole_messages(pieces).copied().collect();
        for batch in firsts.chunks(16) {
            let permit = self.permit_to_amend(id, 24 * batch.len() + 32)?;
            if was_delivered {
                self.amend(&permit, id, |tally| tally.delivered.add(&batch.iter().map(Held::onward).collect()));
            } else {
                self.enter_from_doubt(&permit, id, batch)?;
            }
        }
        Ok(())
    }
}

/// The pieces of messages that are not whole.
pub(super) fn parts_in(flow: &Flow) -> Ranges {
    let mut parts = flow.held().clone();
    flow.whole_messages(flow.held()).for_each(|whole| parts.remove(whole.onward()));
    parts
}
