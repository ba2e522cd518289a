//! No wait is silent. A device tells an issuer which tasks hold up the rest, so that it can cancel them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use embermesh_bundle::{Epoch, FlowId, Instant, MessageId, NodeId, Seq};
use embermesh_clock::Age;
use embermesh_wire::control::{Control, Holdup};
use embermesh_wire::piece::{Piece, Span};

use super::awaited::{is_its_file_in_doubt, wait_for_file};
use super::listed::Listings;
use super::precedence::{Candidate, Leave};
use crate::flow::{Held, every_epoch_of};
use crate::inbox::books::vouching::ASK_AGAIN_AFTER;
use crate::inbox::clerk::Clerk;
use crate::outbox::MOST_BLOCKERS;

/// Most gaps close sooner than this, and are not worth a message.
const LOOK_EVERY: Duration = Duration::from_secs(10);
/// Each is read from the disk. What holds up only those behind is named in its turn.
const MOST_LOOKED_AT: usize = 256;
/// Those for an issuer that is away must not crowd out this node's questions.
const MOST_ON_THEIR_WAY: usize = 8;

#[derive(Default)]
pub struct Blockers {
    /// The issuers that have tasks waiting here, or in doubt.
    waits: BTreeMap<NodeId, Wait>,
    shut_out: BTreeMap<NodeId, ShutOut>,
}

#[derive(Debug)]
struct Wait {
    look_at: Instant,
    told: Option<ToldIssuer>,
}

#[derive(Debug)]
struct ToldIssuer {
    holdup: Holdup,
    message: MessageId,
    times: u32,
    repeat_at: Instant,
}

/// An issuer's task that found no room, as it may never do while those before it are missing, or if it is in doubt.
#[derive(Debug)]
struct ShutOut {
    task: MessageId,
    /// Its pieces, if a lost disk may have run it.
    doubted: Option<Range<Seq>>,
    after: Vec<Span>,
    ends_at: Instant,
}

impl Blockers {
    pub fn note_shut_out(&mut self, clerk: &mut Clerk, task: MessageId, piece: &Piece, age: Age, is_doubtful: bool) {
        let Some(order) = &piece.head.order else { return };
        let is_earlier = |other: &ShutOut| other.task.flow == task.flow && other.task.seq < task.seq;
        if !self.shut_out(clerk, task.flow.source).is_some_and(is_earlier) {
            let left = Duration::from_millis(u64::from(piece.head.lifetime_ms).saturating_sub(age.least));
            let doubted = is_doubtful.then(|| piece.head.message(piece.seq));
            let shut_out = ShutOut { task, doubted, after: order.after.to_vec(), ends_at: clerk.io.now() + left };
            self.shut_out.insert(task.flow.source, shut_out);
        }
    }

    fn shut_out(&self, clerk: &Clerk, issuer: NodeId) -> Option<&ShutOut> {
        self.shut_out.get(&issuer).filter(|ShutOut { task, doubted, after, ends_at }| {
            let is_placed = clerk.books.ledgers.get(&task.flow).is_some_and(|one| one.placed().contains(task.seq));
            let is_behind = after.iter().any(|span| !clerk.is_past(span.flow(task.flow), span));
            clerk.io.now() < *ends_at && !is_placed && (is_behind || doubted.is_some())
        })
    }

    /// Keeps the issuer of a flow informed, and returns when to look again.
    pub fn name_blockers(
        &mut self,
        clerk: &mut Clerk,
        listings: &Listings,
        id: FlowId,
        is_waiting: bool,
    ) -> Option<Instant> {
        let (now, issuer) = (clerk.io.now(), id.source);
        if self.shut_out(clerk, issuer).is_none() {
            self.shut_out.remove(&issuer);
        }
        if !is_waiting && !self.has_a_blocker(clerk, id) && !self.shut_out.contains_key(&issuer) {
            let is_free = self.waits.contains_key(&issuer)
                && clerk
                    .io
                    .flows
                    .range(every_epoch_of(id))
                    .all(|(&id, _)| !self.has_a_blocker(clerk, id) && clerk.waiting(id, 1).is_empty());
            if is_free && self.waits.remove(&issuer)?.told.is_some() {
                // If this is lost, the receipts of the tasks that waited say as much.
                _ = clerk.send_control(issuer, &Control::HeldUp(Holdup::default()));
            }
            return self.turns_stale_at(clerk, id);
        }
        let wait = self.waits.entry(issuer).or_insert(Wait { look_at: now + LOOK_EVERY, told: None });
        if now < wait.look_at {
            return Some(wait.look_at);
        }
        let told = wait.told.take();
        let told = self.tell_issuer(clerk, listings, id, told.as_ref()).or(told);
        self.waits.insert(issuer, Wait { look_at: now + LOOK_EVERY, told });
        Some(now + LOOK_EVERY)
    }

    fn has_a_blocker(&self, clerk: &Clerk, id: FlowId) -> bool {
        clerk.io.flows.get(&id).is_some_and(|flow| !flow.destination.in_doubt.is_empty())
            || clerk.books.first_entered(clerk.io.flows, id).is_some_and(|task| task.may_be_stale(clerk.io.clock))
    }

    /// When the flow's first entry may be stale, though its lifetime is not yet surely over.
    fn turns_stale_at(&self, clerk: &Clerk, id: FlowId) -> Option<Instant> {
        let task = clerk.books.first_entered(clerk.io.flows, id)?;
        let left_ms = u64::from(task.lifetime_ms).saturating_sub(clerk.io.clock.age(task.stamp).most);
        (left_ms > 0).then(|| clerk.io.now() + Duration::from_millis(left_ms))
    }

    /// News goes once the last word has arrived. The same is repeated ever more slowly, for an issuer that is replaced.
    fn tell_issuer(
        &mut self,
        clerk: &mut Clerk,
        listings: &Listings,
        id: FlowId,
        told: Option<&ToldIssuer>,
    ) -> Option<ToldIssuer> {
        if told.is_some_and(|told| clerk.io.is_holding(told.message)) {
            return None;
        }
        let (now, holdup) = (clerk.io.now(), self.holdup_of(clerk, listings, id));
        let times = match told {
            _ if holdup.is_empty() && told.is_none_or(|told| told.holdup.is_empty()) => return None,
            Some(told) if told.holdup == holdup => (now >= told.repeat_at).then_some(told.times + 1)?,
            _ => 1,
        };
        let word = Control::HeldUp(holdup.clone());
        if clerk.count_on_their_way(id.source, &word) >= MOST_ON_THEIR_WAY {
            return None;
        }
        let message = clerk.send_control(id.source, &word).ok()?;
        Some(ToldIssuer { holdup, message, times, repeat_at: now + ASK_AGAIN_AFTER.wait(times) })
    }

    /// A task blocks if it is missing, in doubt, perhaps stale, or in need of its file or its issuer's word.
    /// One that only stands behind those does not.
    fn holdup_of(&mut self, clerk: &mut Clerk, listings: &Listings, id: FlowId) -> Holdup {
        let flows = clerk.io.flows.range(every_epoch_of(id));
        let waiting: Vec<(FlowId, Held)> =
            flows.flat_map(|(&id, _)| clerk.waiting(id, usize::MAX).into_iter().map(move |task| (id, task))).collect();
        let is_here: BTreeSet<(Epoch, Seq)> = waiting.iter().map(|(id, task)| (id.epoch, task.seq)).collect();
        let mut blocking: BTreeMap<(Epoch, Seq), Range<Seq>> = BTreeMap::new();
        let mut held_up = is_here.clone();
        let mut name = |flow: FlowId, task: Range<Seq>, even_if_here: bool| {
            if even_if_here || !is_here.contains(&(flow.epoch, task.start)) {
                blocking.insert((flow.epoch, task.start), task);
            }
        };
        // A doubt is named even with nothing behind it. The next task may have found no room.
        for (&id, flow) in clerk.io.flows.range(every_epoch_of(id)) {
            for task in flow.whole_messages(&flow.destination.in_doubt) {
                held_up.insert((id.epoch, task.seq));
                name(id, task.onward(), false);
            }
        }
        if let Some(ShutOut { task, doubted, after, .. }) = self.shut_out(clerk, id.source) {
            held_up.insert((task.flow.epoch, task.seq));
            doubted.iter().for_each(|pieces| name(task.flow, pieces.clone(), false));
            for span in after {
                clerk.still_to_come(span.flow(task.flow), span).for_each(|one| name(span.flow(task.flow), one, false));
            }
        }
        let stalled = clerk.books.stalled(clerk.io.flows, clerk.io.clock).remove(&id.source).unwrap_or_default();
        let mut has_one_behind = !waiting.is_empty();
        for (id, task) in stalled.into_iter().rev() {
            if task.is_in_time(id.class, clerk.io.clock) {
                has_one_behind = true;
                held_up.insert((id.epoch, task.seq));
            } else if has_one_behind && task.may_be_stale(clerk.io.clock) {
                name(id, task.onward(), false);
            }
        }
        for (id, task) in waiting.iter().take(MOST_LOOKED_AT) {
            let Some(claim) = Candidate::read(clerk.io.vault, *id, task) else { continue };
            let is_last = waiting.iter().all(|(flow, other)| flow == id && other.seq <= task.seq)
                && self.shut_out(clerk, id.source).is_none();
            let is_worth_naming = !is_last || is_its_file_in_doubt(clerk, *id, &claim);
            if claim.leave(clerk) == Leave::AwaitsIssuer
                || (is_worth_naming && wait_for_file(clerk, *id, task, &claim).is_some())
            {
                name(*id, task.onward(), true);
            }
            for span in claim.order.after.iter().chain(&listings.listed_before(clerk, *id, task, &claim)) {
                clerk.still_to_come(span.flow(*id), span).for_each(|one| name(span.flow(*id), one, false));
            }
            let is_next = claim.order.after.iter().all(|span| clerk.is_past(span.flow(*id), span));
            for other in claim.unlisted_before(clerk) {
                other.tasks.iter().for_each(|one| name(other.flow, one.onward(), false));
                if !other.are_earlier {
                    // Only the issuer may know which is the earlier. A task of its present start never is.
                    clerk.ask_issuer(*id);
                    if clerk.ledger_mut(*id).vouching.answered_in().map_or(is_next, |start| start != id.epoch) {
                        name(*id, task.onward(), true);
                    }
                }
            }
        }
        let mut holdup = Holdup::default();
        for ((epoch, first), pieces) in blocking {
            let pieces_each = (pieces.end - first) as u32;
            let span = Span { epoch: Some(epoch), first, messages: 1, pieces_each, ends_in_s: 0, oldest_s: 0 };
            if !holdup.blocking.last_mut().is_some_and(|last| last.absorb(&span)) {
                holdup.blocking.push(span);
            }
        }
        holdup.blocking.truncate(MOST_BLOCKERS);
        if !holdup.is_empty() {
            let last_of_each: BTreeMap<Epoch, Seq> = held_up.into_iter().collect();
            holdup.waiting = last_of_each.into_iter().take(MOST_BLOCKERS).collect();
        }
        holdup
    }
}
