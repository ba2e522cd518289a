//! When a device asks an issuer for its [word](crate::inbox::books::vouching).

use embermesh_bundle::{Class, FlowId, Instant, Ranges};
use embermesh_clock::Age;
use embermesh_wire::MOST_RANGES;
use embermesh_wire::control::{Control, Query, Trailing};

use super::Clerk;
use crate::inbox::books::vouching::ASK_AGAIN_AFTER;

impl Clerk<'_> {
    /// Asks the source about tasks in doubt, and about other messages that may be newer than the loss. Returns when to ask
    /// again.
    pub fn ask_about_marginal_doubts(&mut self, id: FlowId) -> Option<Instant> {
        let again_at = self.ask_if_of_use(id);
        let open = if again_at.is_some() { self.open_doubts(id) } else { Ranges::default() };
        let ledger = self.books.ledgers.get(&id)?;
        // No answer will clear these now, so the next notice names them. With no room, that waits for the next review.
        let standing = ledger.in_question.intersection(&ledger.tally.in_doubt).without(&open);
        if !standing.is_empty()
            && let Ok(permit) = self.permit_to_amend(id, 0)
        {
            self.ledger_mut(id).in_question.subtract(&standing);
            self.amend(&permit, id, |_| {});
        }
        again_at
    }

    fn ask_if_of_use(&mut self, id: FlowId) -> Option<Instant> {
        let (flow, lost_at) = (self.io.flows.get(&id)?, self.books.lost_at()?);
        let latest = flow.get(flow.destination.in_doubt.last()?)?.stamp;
        let (loss, message) = self.io.clock.ages_together(lost_at, latest);
        let is_marginal = !message.is_surely_older_than(loss);
        let may_be_cleared = id.class == Class::Task || is_marginal;
        let is_exhausted = self.books.ledgers.get(&id)?.vouching.is_exhausted(&flow.destination.in_doubt, is_marginal);
        (may_be_cleared && !is_exhausted).then(|| self.ask_issuer(id))
    }

    /// Asks, if it is time, and returns when to ask again. The same question is repeated ever more slowly.
    pub fn ask_issuer(&mut self, id: FlowId) -> Instant {
        let (now, last_run) = (self.io.now(), self.books.issuers.last_start(id.source));
        let Some(flow) = self.io.flows.get(&id) else { return now + ASK_AGAIN_AFTER.first };
        let is_task = id.class == Class::Task;
        let mut open = if is_task { flow.held().clone() } else { flow.destination.in_doubt.clone() };
        let vouching = &self.ledger_mut(id).vouching;
        let times = vouching.times_asked(id.class, &open, last_run);
        match vouching.last_question(times) {
            Some((_, due)) if now < due => return due,
            Some((question, _)) if self.io.is_holding(question) => return now + ASK_AGAIN_AFTER.first,
            _ => {}
        }
        let age_of = |lost_at| self.io.clock.ages_together(lost_at, self.io.clock.stamp(Age::default())).0;
        let loss = self.books.lost_at().map(|lost_at| (lost_at.at, age_of(lost_at).least));
        let query = Query { flow: id, tasks: open.split_lowest(MOST_RANGES), start: self.io.epoch, last_run, loss };
        // The runs take airtime, and are needed only where no age can decide.
        let (clock, flow) = (self.io.clock, &self.io.flows[&id]);
        let has_a_guess = |_: &_| flow.among(&query.tasks).any(|held| clock.age(held.stamp).guessed);
        let runs = Trailing(self.books.lost_at().filter(has_a_guess).map(|lost_at| clock.runs_since(lost_at)));
        let control = Control::Vouch { query, can_wait: Trailing(Some(true)), runs };
        if let Ok(question) = self.send_control(id.source, &control) {
            self.ledger_mut(id).vouching.handle_asked(question, times + 1, now);
        }
        now + ASK_AGAIN_AFTER.wait(times)
    }
}
