//! An application that uses each key again: once for the same message, and once for another.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_api::{Accepted, Refusal, Reply, Request, RequestId, Submission};
use embermesh_bundle::{Instant, MessageId};

/// Long enough for a fault to come between, and far less than the hour for which a node keeps a key.
const AFTER: Duration = Duration::from_secs(7);

#[derive(Default)]
pub struct Echoes {
    /// Each with the time at which it is due, and the id that its key got.
    waiting: VecDeque<(Instant, MessageId, Submission)>,
    call: Option<RequestId>,
}

impl Echoes {
    pub fn handle_accepted(&mut self, now: Instant, id: MessageId, submission: Submission) {
        self.waiting.push_back((now + AFTER, id, submission));
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.waiting.front().filter(|_| self.call.is_none()).map(|&(due, ..)| due)
    }

    pub fn poll(&mut self, now: Instant, id: RequestId) -> Option<Request> {
        self.deadline().filter(|&due| due <= now)?;
        let (_, _, same) = self.waiting.front()?;
        let mut other = same.clone();
        *other.body.last_mut()? ^= 1;
        self.call = Some(id);
        Some(Request::Submit(vec![same.clone(), other]))
    }

    pub fn awaits(&self, id: RequestId) -> bool {
        self.call == Some(id)
    }

    /// `None` if the node did not answer. A record has no place for a wrong answer, so that is a panic.
    pub fn handle_reply(&mut self, reply: Option<Reply>) {
        self.call = None;
        let (Some((_, first, _)), Some(Reply::Submitted(results))) = (self.waiting.pop_front(), reply) else { return };
        assert!(
            matches!(results[0], Ok(Accepted { id, is_repeat: true, .. }) if id == first)
                || results[0] == Err(Refusal::Unavailable),
            "a repeat under its key was not known: {:?}",
            results[0]
        );
        assert!(results[1] == Err(Refusal::KeyInUse { id: first }), "a key was not refused for another body");
    }
}
