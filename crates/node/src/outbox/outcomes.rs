//! How a source reports what a destination says of its messages.

use std::time::Duration;

use embermesh_api::{Outcome, Report, Warning};
use embermesh_bundle::{FlowId, MessageId, Ranges};
use embermesh_vault::{NoRoom, Origin};
use embermesh_wire::Tally;

use super::CONCLUDED;
use super::Reporter;
use super::fate::{AWAITED_BYTES, Awaited, Ending, Fate, Happening, Told};
use super::fates::Fates;
use super::reports::PER_BATCH;
use crate::flow::{Held, Proof};
use crate::io::Io;

impl Reporter<'_> {
    /// Reports what an answer to a question settles.
    pub fn conclude(&mut self, id: FlowId, tally: &Tally) -> Result<(), NoRoom> {
        if !self.io.is_reported(id) {
            return Ok(());
        }
        // Only the word of every post that this node knows expires a message for any post, and there may be others.
        let posts =
            if id.is_for_any_post() && !tally.expired.is_empty() { self.io.keyring.posts() } else { Vec::new() };
        let report_on = |seq, fate: Fate| {
            let message = MessageId { flow: id, seq };
            // This start lets go of a message only with its last report, so a copy that has come back is owed none.
            let has_ended = fate.has_come_back() && id.epoch == self.io.epoch && self.fates.knows_outcome(message);
            let outcome = fate.report_on(Ending::of(seq, tally)).filter(|_| !has_ended)?;
            let posts = if outcome == Outcome::Expired { posts.clone() } else { Vec::new() };
            Some(Report { id: message, outcome, posts })
        };
        let (closed, arrived) = (tally.closed(), tally.arrived());
        let mut reports = Vec::new();
        if let Some(flow) = self.io.flows.get(&id) {
            let news = closed.union(&tally.in_doubt.without(&flow.in_doubt()));
            let is_awaited = |seq| self.fates.awaiting(MessageId { flow: id, seq }).is_some();
            let firsts = flow.among(&news).filter(|held| held.is_first && !is_awaited(held.seq));
            reports.extend(firsts.filter_map(|first| report_on(first.seq, Fates::of_stored(id, flow, first))));
        }
        let is_answered =
            |one: &&Awaited| if one.told == Told::GivenUp { &tally.delivered } else { &arrived }.contains(one.id.seq);
        let lone = self.fates.awaited_in(id).filter(is_answered).cloned();
        let answered: Vec<_> = self.fates.unfold(id, &arrived).chain(lone).collect();
        reports.extend(answered.iter().filter_map(|one| report_on(one.id.seq, Fate::Awaited(one.clone()))));
        let told_in_doubt = |io: &Io| io.flows.get(&id).map(|flow| flow.source.warned(Warning::InDoubt).clone());
        let before = told_in_doubt(&self.io);
        // In a tight store each batch makes room for the next, so progress is kept batch by batch.
        let reported: Result<(), NoRoom> = reports.chunks(PER_BATCH).try_for_each(|batch| {
            self.report(batch.to_vec())?;
            batch.iter().for_each(|report| self.retire(report.id, report.outcome == Outcome::InDoubt));
            Ok(())
        });
        if told_in_doubt(&self.io) != before {
            self.fates.warnings.save(id, Warning::InDoubt, &mut self.io);
        }
        reported?;
        // These had nothing to report.
        for awaited in answered {
            if self.fates.awaiting(awaited.id).is_some_and(|one| one.told == awaited.told) {
                self.retire(awaited.id, awaited.told == Told::InDoubtEarly && !closed.contains(awaited.id.seq));
            }
        }
        self.devices.handle_receipts(id, &tally.delivered, self.io.vault);
        self.fates.remember(id, tally);
        Ok(())
    }

    /// Drops a message whose outcome has been reported. One in doubt keeps its pieces.
    pub(super) fn retire(&mut self, id: MessageId, in_doubt: bool) {
        let is_of_this_start = id.flow.epoch == self.io.epoch;
        let happening = if in_doubt { Happening::Doubted { is_of_this_start } } else { Happening::Settled };
        if self.fates.retire(id, happening, &mut self.io) {
            self.inquiries.note_more_to_ask(id.flow, self.io.now());
        }
        let Some(flow) = self.io.flows.get_mut(&id.flow) else { return };
        let pieces = flow.get(id.seq).map(|held| Ranges::from(held.onward())).unwrap_or_default();
        if in_doubt {
            flow.source.warn(Warning::InDoubt, &pieces, flow.holdings.kept());
        } else {
            flow.discard(&pieces, Proof::Concluded(CONCLUDED), self.io.vault);
        }
        self.io.out.replan(id.flow);
    }

    /// Their device has signed that it skipped these tasks for good, so their copies are no more use.
    pub fn let_go_of_skipped(&mut self, id: FlowId, given_up: &Ranges) {
        let Some(flow) = self.io.flows.get(&id) else { return };
        let is_unwarned =
            |held: &&Held| held.origin != Origin::Received && !flow.source.warned(Warning::Overdue).contains(held.seq);
        let unwarned = flow.among(given_up).filter(|held| held.is_first).filter(is_unwarned);
        let mut pieces = flow.held().intersection(given_up);
        for first in unwarned.copied().collect::<Vec<_>>() {
            if let Ok(permit) = self.io.vault.permit_to_note(AWAITED_BYTES) {
                self.note_awaited(&permit, id, &first, Told::GivenUp, Duration::ZERO);
            } else {
                pieces.remove(first.onward());
            }
        }
        self.io.flows.open(id).discard(&pieces, Proof::Concluded(CONCLUDED), self.io.vault);
    }
}
