//! The questions with which a source asks how its awaited messages ended.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Backoff, FlowId, MAX_SEQ, MessageId, NodeId, Ranges};
use embermesh_vault::NoRoom;
use embermesh_wire::Tally;
use embermesh_wire::control::{BRIEF_LIFETIME, Control, QUESTION_LIFETIME, Trailing};
use embermesh_wire::piece::Span;

use super::Source;
use super::cancellations::CANCELLATIONS_GATHER_FOR;
use super::fate::{Awaited, Told};
use super::inquiries::Inquiry;
use crate::flow::flows_to;

const REVIEW_EVERY: Duration = Duration::from_secs(10);
const TURN_SOUGHT_EVERY: Duration = Duration::from_secs(1);
/// A review reads all that is awaited in its flow.
const REVIEW_AT_MOST_EVERY: Duration = Duration::from_millis(250);
/// A question that arrived and brought no answer is repeated ever more slowly, since each leaves an answer queued.
pub(super) const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(10, 640);
/// Each start has its own question, and each answer is signed. Thousands at once would time out in the queue and repeat.
const MOST_QUESTIONS_OPEN: usize = 32;
const MOST_OPEN_TO_EACH_POST: usize = 4;
const SPANS_PER_QUESTION: usize = 60;
/// Spans stay this narrow, so that a destination can tell which side of a lost disk they fall on.
const SPAN_WIDTH_S: u32 = 3;

/// What came of one turn at asking.
struct QuestionsSent {
    count: usize,
    /// The latest question that has yet to arrive.
    latest: Option<MessageId>,
    has_more: bool,
}

impl Source<'_> {
    /// Asks each destination about what is awaited from it, one question at a time while it has a route.
    pub(super) fn ask_for_outcomes(&mut self) {
        let now = self.io.now();
        let mut open: BTreeMap<NodeId, usize> = BTreeMap::new();
        for id in self.outbox.inquiries.due_by(now) {
            if self.outbox.fates.lowest_awaited(id).is_none() {
                self.outbox.inquiries.remove(id);
                self.outbox.inquiries.canvasses.remove(&id);
                continue;
            }
            self.reporter().warn_of_cancelled(id);
            self.gather_expired_before_cancelled(id);
            self.tell_cancelled(id);
            let mut inquiry = self.outbox.inquiries.flows[&id].clone();
            if id.is_for_any_post() {
                self.canvass(id);
                self.outbox.inquiries.put(id, inquiry, now + self.next_review_in(id));
                continue;
            }
            let is_near = self.io.mesh.router().route(id.destination).is_some();
            let is_on_its_way = inquiry.question.is_some_and(|one| self.io.is_holding(one));
            let is_partial = inquiry.is_outdated || inquiry.has_more;
            let is_time = inquiry.repeat_at <= now && (!is_on_its_way || (is_partial && !is_near));
            let open = open.entry(id.destination).or_insert_with(|| self.questions_open(id.destination));
            if is_time && *open >= MOST_QUESTIONS_OPEN {
                let wait = self.next_review_in(id).min(if is_near { TURN_SOUGHT_EVERY } else { REVIEW_EVERY });
                self.outbox.inquiries.put(id, inquiry, now + wait);
                continue;
            }
            // A question with guessed ages would put in doubt what one with true ages settles.
            if is_time && !self.io.clock.is_guessing_alone() {
                let most = if is_near { 1 } else { MOST_QUESTIONS_OPEN - *open };
                let asked = self.ask_about(id, id.destination, &Ranges::default(), is_near, most);
                *open += asked.count;
                if asked.latest.is_some() {
                    inquiry.repeat_at = now + ASK_AGAIN_AFTER.wait(inquiry.times_asked);
                    inquiry.times_asked += u32::from(asked.count > 0);
                    (inquiry.question, inquiry.has_more) = (asked.latest, asked.has_more);
                    (inquiry.is_answered, inquiry.is_outdated) = (false, false);
                }
            }
            self.outbox.inquiries.put(id, inquiry, now + self.next_review_in(id));
        }
        self.outbox.inquiries.handle_reviewed();
    }

    /// Asks each post about what it has yet to answer for, and stops waiting for those that have been silent for a week.
    fn canvass(&mut self, id: FlowId) {
        let (now, mut canvass) = (self.io.now(), self.outbox.inquiries.canvasses.remove(&id).unwrap_or_default());
        for post in self.io.keyring.other_posts() {
            let (respondent, is_near) = (canvass.of(post), self.io.mesh.router().route(post).is_some());
            if respondent.repeat_at > now || self.io.clock.is_guessing_alone() {
                continue;
            }
            // A post that has burnt takes no question, and those that wait for it must leave room for the others'.
            if self.questions_about(id, post).0.is_none()
                && self.questions_open(post) < MOST_OPEN_TO_EACH_POST
                && self.ask_about(id, post, &respondent.answered, is_near, 1).count > 0
            {
                respondent.repeat_at = now + ASK_AGAIN_AFTER.wait(respondent.times_asked);
                respondent.times_asked += 1;
            }
        }
        let is_old = |one: &Awaited| {
            self.io.clock.least_age(one.stamp) >= Duration::from_millis(one.lifetime_ms.into()) + QUESTION_LIFETIME
        };
        let begun = canvass.begun();
        let lone = self.outbox.fates.awaited_in(id).filter(|one| begun.contains(one.id.seq)).cloned();
        let old = self.outbox.fates.unfold(id, &begun).take_while(is_old).chain(lone.filter(is_old));
        let given_up = Tally { in_doubt: old.map(|one| one.pieces()).collect(), ..Tally::default() };
        if !given_up.in_doubt.is_empty() && self.reporter().conclude(id, &given_up).is_ok() {
            canvass.forget(&given_up.in_doubt);
        }
        self.outbox.inquiries.canvasses.insert(id, canvass);
        // The last post that had yet to answer may have been revoked. With no room, the next review tries again.
        _ = self.report_verdict(id);
    }

    /// An answer `from` one post says that these are all that it knows of.
    pub fn hear_of_posts(&mut self, id: FlowId, from: NodeId, posts: Vec<NodeId>) {
        if self.outbox.fates.lowest_awaited(id).is_some() {
            self.outbox.inquiries.canvasses.entry(id).or_default().of(from).knows_of = posts;
        }
    }

    /// Reports what the answer of one of a flow's destinations settles.
    pub fn conclude_from_answer(&mut self, id: FlowId, from: NodeId, tally: &Tally) -> Result<(), NoRoom> {
        if !id.is_for_any_post() {
            return self.asking_for_lost_tasks(id, tally, |source| source.reporter().conclude(id, tally));
        }
        self.conclude_from_tally(id, tally)?;
        if self.outbox.fates.lowest_awaited(id).is_none() {
            return Ok(());
        }
        let canvass = self.outbox.inquiries.canvasses.entry(id).or_default();
        canvass.hear(from, tally);
        canvass.forget(&tally.delivered.union(&tally.known_to_source()));
        self.report_verdict(id)
    }

    /// Reports what a signed tally settles. A post remembers some messages as expired below its floor, although its source
    /// may have raised that floor on another post's receipt.
    pub fn conclude_from_tally(&mut self, id: FlowId, tally: &Tally) -> Result<(), NoRoom> {
        if !id.is_for_any_post() {
            return self.asking_for_lost_tasks(id, tally, |source| source.conclude_from_notice(id, tally));
        }
        let expired = tally.expired.without(&tally.known_to_source());
        self.conclude_from_notice(id, &Tally { expired, ..tally.clone() })
    }

    /// Has `conclude` report the messages in a tally that this disk knows, and then asks about any [others](super::lost_tasks).
    fn asking_for_lost_tasks(
        &mut self,
        id: FlowId,
        tally: &Tally,
        conclude: impl FnOnce(&mut Self) -> Result<(), NoRoom>,
    ) -> Result<(), NoRoom> {
        let question = self.reporter().question_about_lost_tasks(id, tally);
        conclude(self)?;
        // A notice is what frees a full store, so it does not wait for room for this.
        question.inspect(|question| _ = self.send_control(id.destination, question));
        Ok(())
    }

    fn report_verdict(&mut self, id: FlowId) -> Result<(), NoRoom> {
        let canvass = &self.outbox.inquiries.canvasses[&id];
        let verdict = canvass.verdict(&self.io.keyring.posts(), &self.io.keyring.other_posts());
        if verdict.arrived().is_empty() {
            return Ok(());
        }
        self.reporter().conclude(id, &verdict)?;
        self.outbox.inquiries.canvasses.entry(id).and_modify(|canvass| canvass.forget(&verdict.arrived()));
        Ok(())
    }

    /// Writes up to `most` questions about what is not `answered`, and what those that are still here leave out.
    ///
    /// A carrier takes all that are ready, so with no route another is added once it is full, or the last is old or answered.
    fn ask_about(&mut self, id: FlowId, to: NodeId, answered: &Ranges, is_near: bool, most: usize) -> QuestionsSent {
        let (latest, mut covered) = if is_near { Default::default() } else { self.questions_about(id, to) };
        // An answer can come by carrier long before the receipt of its question.
        let are_answered = self.spans_to_ask(id, &Ranges::from(0..MAX_SEQ).without(&covered)).is_empty();
        covered.add(answered);
        let mut asked = QuestionsSent { count: 0, latest: latest.map(|(_, question)| question), has_more: false };
        let mut takes_any = are_answered || latest.is_none_or(|(age, _)| age >= BRIEF_LIFETIME);
        loop {
            let spans = self.spans_to_ask(id, &covered);
            asked.has_more = !spans.is_empty();
            takes_any |= spans.len() == SPANS_PER_QUESTION;
            if !(asked.has_more && takes_any && asked.count < most) {
                return asked;
            }
            spans.iter().for_each(|span| covered.insert(span.pieces()));
            let Ok(question) = self.send_control(to, &self.question(id, spans)) else {
                return asked;
            };
            (asked.latest, asked.count) = (Some(question), asked.count + 1);
        }
    }

    /// Whether a question about all of an awaited message has yet to arrive. Another would only wait beside it.
    pub(super) fn has_question_waiting(&mut self, id: MessageId) -> bool {
        let pieces = self.outbox.fates.awaiting(id).map(|one| one.pieces());
        pieces.is_some_and(|pieces| self.questions_about(id.flow, id.flow.destination).1.covers(pieces))
    }

    /// Of the questions about a flow that have yet to arrive, from any start: the latest, and all that they ask about.
    pub(super) fn questions_about(&mut self, id: FlowId, to: NodeId) -> (Option<(Duration, MessageId)>, Ranges) {
        let (mut questions, mut covered) = (Vec::new(), Ranges::default());
        for (&question, gist) in self.outbox.underway.to(to, &mut self.io) {
            if let Some((_, pieces)) = gist.asks_about.as_ref().filter(|(flow, _)| *flow == id) {
                questions.push((self.io.clock.least_age(gist.sent), question));
                covered.add(pieces);
            }
        }
        (questions.into_iter().min(), covered)
    }

    /// The questions to `destination` that are on their way, from any start, and those whose answers may be.
    fn questions_open(&mut self, destination: NodeId) -> usize {
        let leaving = self.outbox.underway.to(destination, &mut self.io).filter(|(_, gist)| gist.is_question).count();
        let awaits_its_answer = |one: &&Inquiry| {
            let has_arrived = one.question.is_some_and(|question| !self.io.is_holding(question));
            has_arrived && !one.is_answered && one.repeat_at > self.io.now()
        };
        leaving
            + self
                .outbox
                .inquiries
                .flows
                .range(flows_to(destination))
                .map(|(_, one)| one)
                .filter(awaits_its_answer)
                .count()
    }

    fn next_review_in(&self, id: FlowId) -> Duration {
        let cancelled = self.outbox.fates.awaited_in(id).filter(|one| one.told.is_owed_a_warning());
        let waits_ms = cancelled.map(|one| self.io.clock.until_overdue_ms(one.stamp, one.lifetime_ms));
        let soonest = waits_ms.filter(|&ms| ms > 0).min().map_or(REVIEW_EVERY, Duration::from_millis);
        let has_untold = self.outbox.inquiries.flows.get(&id).is_some_and(|inquiry| !inquiry.cancelled.is_empty());
        soonest.clamp(REVIEW_AT_MOST_EVERY, if has_untold { CANCELLATIONS_GATHER_FOR } else { REVIEW_EVERY })
    }

    fn spans_to_ask(&self, id: FlowId, covered: &Ranges) -> Vec<Span> {
        let is_due = |one: &&Awaited| match one.told {
            Told::Hearsay => self.io.clock.held_for_ms(one.stamp) >= one.lifetime_ms.into(),
            Told::InDoubt | Told::InDoubtEarly => !self.io.clock.is_unsure_of(one.stamp),
            Told::GivenUp => false,
            _ => true,
        };
        let unasked = Ranges::from(0..MAX_SEQ).without(covered);
        let folded = self.outbox.fates.unfold(id, &unasked);
        let single = self.outbox.fates.awaited_in(id).filter(|one| unasked.contains(one.id.seq)).filter(is_due);
        // Lowest first, since a ledger that is short of room takes only what closes its gaps.
        let (mut folded, mut single) = (folded.peekable(), single.peekable());
        let in_order = std::iter::from_fn(|| {
            let is_lower = |one: &Awaited| single.peek().is_none_or(|other| one.id < other.id);
            folded.next_if(is_lower).or_else(|| single.next().cloned())
        });
        self.spans_of(in_order)
    }

    pub(super) fn question(&self, flow: FlowId, spans: Vec<Span>) -> Control {
        let errand_of = |span: &Span| self.outbox.fates.awaiting(MessageId { flow, seq: span.first })?.errand;
        let errands = Vec::from_iter((0..=u8::MAX).zip(&spans).filter_map(|(at, span)| Some((at, errand_of(span)?))));
        Control::Close { flow, spans, errands: Trailing(Some(errands).filter(|errands| !errands.is_empty())) }
    }

    /// As many of `messages` as one question can name.
    pub(super) fn spans_of(&self, messages: impl Iterator<Item = Awaited>) -> Vec<Span> {
        let mut spans: Vec<Span> = Vec::new();
        for awaited in messages {
            let span = self.outbox.span_of(
                awaited.id,
                awaited.pieces,
                awaited.stamp,
                awaited.retried,
                awaited.lifetime_ms,
                &self.io,
            );
            let is_close = |last: &&mut Span| {
                last.oldest_s.abs_diff(span.oldest_s) <= SPAN_WIDTH_S && (last.ends_in_s > 0) == (span.ends_in_s > 0)
            };
            // A question names only the errand of a span's first task.
            if awaited.errand.is_some() || !spans.last_mut().filter(is_close).is_some_and(|last| last.absorb(&span)) {
                if spans.len() == SPANS_PER_QUESTION {
                    break;
                }
                spans.push(span);
            }
        }
        spans
    }
}
