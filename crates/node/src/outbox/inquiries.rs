//! When each flow's awaited messages are next to be [asked about](super::questions).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{FlowId, Instant, MessageId, Ranges};

use super::canvass::Canvass;
use crate::flow::flows_to;

/// The longest that a queue of answers on a slow path stands still.
const ANSWERS_APART: Duration = Duration::from_secs(20);
/// Each review may sign a question, and the radios wait meanwhile.
const MOST_REVIEWED_AT_ONCE: usize = 256;

#[derive(Clone, Debug, Default)]
pub struct Inquiry {
    pub question: Option<MessageId>,
    pub times_asked: u32,
    pub repeat_at: Instant,
    due: Instant,
    pub is_answered: bool,
    /// What is awaited has changed since the question was written.
    pub is_outdated: bool,
    /// The question could not name all that is awaited.
    pub has_more: bool,
    /// The messages whose cancellations are [untold](super::cancellations).
    pub cancelled: Ranges,
    /// The expired tasks that a cancellation has been repeated for.
    pub told_with_cancelled: Ranges,
}

#[derive(Default)]
pub struct Inquiries {
    pub flows: BTreeMap<FlowId, Inquiry>,
    /// For those of the flows that are for any post.
    pub canvasses: BTreeMap<FlowId, Canvass>,
    schedule: BTreeSet<(Instant, FlowId)>,
    /// When the first of them is due.
    pub due: Option<Instant>,
}

impl Inquiries {
    pub fn inquire_by(&mut self, id: FlowId, due: Instant) {
        if !self.flows.contains_key(&id) {
            self.put(id, Inquiry::default(), due);
        }
        due.bring_forward(&mut self.due);
    }

    pub fn put(&mut self, id: FlowId, inquiry: Inquiry, due: Instant) {
        self.remove(id);
        self.flows.insert(id, Inquiry { due, ..inquiry });
        self.schedule.insert((due, id));
    }

    pub fn remove(&mut self, id: FlowId) -> Option<Inquiry> {
        self.flows.remove(&id).inspect(|old| _ = self.schedule.remove(&(old.due, id)))
    }

    /// The flows to review before the next poll. Call [`Self::handle_reviewed`] afterwards.
    pub fn due_by(&self, now: Instant) -> BTreeSet<FlowId> {
        self.schedule.iter().take_while(|(at, _)| *at <= now).take(MOST_REVIEWED_AT_ONCE).map(|&(_, id)| id).collect()
    }

    pub fn handle_reviewed(&mut self) {
        self.due = self.schedule.first().map(|&(at, _)| at);
    }

    /// The cancellation of `id` is to go by `due`, with any others of its flow.
    pub fn gather_cancelled(&mut self, id: MessageId, due: Instant) {
        let mut inquiry = self.remove(id.flow).unwrap_or(Inquiry { due, ..Inquiry::default() });
        inquiry.cancelled.insert_one(id.seq);
        let soonest = inquiry.due.min(due);
        self.put(id.flow, inquiry, soonest);
        due.bring_forward(&mut self.due);
    }

    /// Asks now, even if an earlier question is still on its way.
    pub fn inquire_afresh(&mut self, id: FlowId, now: Instant) {
        if let Some(Inquiry { cancelled, told_with_cancelled, .. }) = self.remove(id) {
            self.put(id, Inquiry { cancelled, told_with_cancelled, ..Inquiry::default() }, now);
        }
        self.inquire_by(id, now);
    }

    /// An answer may leave some messages open, and asking the same again at once would never end.
    pub fn note_answered(&mut self, id: FlowId, settles_any: bool, now: Instant) {
        self.await_later_answers(id, now);
        match self.flows.get_mut(&id) {
            Some(inquiry) if !(inquiry.is_outdated || (inquiry.has_more && settles_any)) => inquiry.is_answered = true,
            _ => self.inquire_afresh(id, now),
        }
    }

    /// Answers come in the order of their questions, so those behind this one are queued and need not be asked for again.
    fn await_later_answers(&mut self, id: FlowId, now: Instant) {
        let Some(answered) = self.flows.get(&id).and_then(|inquiry| inquiry.question) else { return };
        let until = now + ANSWERS_APART;
        for (_, other) in self.flows.range_mut(flows_to(id.destination)) {
            if other.question.is_some_and(|one| one.flow == answered.flow && one.seq > answered.seq)
                && !other.is_answered
            {
                other.repeat_at = other.repeat_at.max(until);
            }
        }
    }

    pub fn note_more_to_ask(&mut self, id: FlowId, now: Instant) {
        match self.flows.get_mut(&id) {
            Some(inquiry) if inquiry.is_answered => self.inquire_afresh(id, now),
            Some(inquiry) => inquiry.is_outdated = true,
            None => {}
        }
    }
}
