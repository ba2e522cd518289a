//! For an owner whose inbox is held up at its head: finds the messages further on that need not wait.

use std::time::{Duration, Instant};

use embermesh_api::{
    Delivery, Entry, MAX_INLINE_BYTES, Position, Read, Reply, Request, Sighting, Vantage, View, Watch,
};
use embermesh_bundle::MessageId;

use crate::owner::unexpected;
use crate::{Error, Owner};

const VIEW_ENTRIES: usize = 500;
/// Half of what the node puts in one view at most.
const SHORT_VIEW_BYTES: usize = 1 << 20;
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// It may show a message twice, and the inbox serves each again in its turn.
#[derive(Clone, Default, PartialEq)]
pub struct Lookout {
    sees_only_urgent: bool,
    vantage: Option<Vantage>,
    is_at_end: bool,
    look_again_at: Option<Instant>,
    ended: Vec<MessageId>,
}

impl Lookout {
    /// One that is shown only alerts and tasks, and so is not slowed by a backlog.
    pub fn for_urgent() -> Self {
        Self { sees_only_urgent: true, ..Self::default() }
    }

    /// Whether the last look reached the end of the inbox.
    pub fn is_at_end(&self) -> bool {
        self.is_at_end
    }

    /// Whether it has looked, and `position` acknowledges all that it saw.
    pub fn is_passed_by(&self, position: Position) -> bool {
        self.is_at_end && self.vantage.is_some_and(|vantage| position.having_seen(vantage) == Some(position))
    }

    /// The messages of the last look whose lifetimes may be over.
    pub fn ended(&self) -> &[MessageId] {
        &self.ended
    }

    /// The owner could not take some of what it was shown, so the search will begin again.
    pub fn look_again(&mut self) {
        self.look_again_at.get_or_insert_with(|| Instant::now() + LOOK_AGAIN_AFTER);
    }

    /// The next messages that `is_wanted`. The node first learns that they are in hand, so it never calls them expired.
    ///
    /// `position` is the `next` of the owner's latest read, which took no entries.
    pub async fn next(
        &mut self,
        owner: &impl Owner,
        position: Position,
        wait: Duration,
        is_wanted: impl Fn(&Delivery) -> bool,
    ) -> Result<Vec<Delivery>, Error> {
        let begins_again = self.look_again_at.take_if(|at| self.is_at_end && *at <= Instant::now()).is_some();
        // From further back, a watch would show what has been acknowledged.
        let is_ahead = |vantage: &Vantage| position.having_seen(*vantage).is_some_and(|seen| seen != position);
        let from = self.vantage.filter(is_ahead).filter(|_| !begins_again);
        let request = if self.sees_only_urgent { Request::WatchUrgent } else { Request::WatchInbox };
        let watch = |wait| async move {
            match owner.call(request(Watch { from, max_entries: VIEW_ENTRIES, wait })).await? {
                Reply::InboxView(view) => Ok(view),
                other => Err(unexpected(other)),
            }
        };
        let wanted = |view: View<Sighting>| -> Vec<_> {
            let messages = view.items.into_iter().filter(|(seen, _)| !seen.is_acknowledged).filter_map(|(seen, _)| {
                match seen.entry {
                    Entry::Message(message) if !seen.in_doubt && message.age < message.lifetime => Some(message),
                    _ => None,
                }
            });
            messages.filter(&is_wanted).collect()
        };

        let view = watch(wait).await?;
        let (next, is_at_end) = (view.next, is_short(&view));
        let seen = view.items.last().filter(|_| self.sees_only_urgent).map_or(next, |&(_, after)| after);
        let ended =
            view.items.iter().filter(|(seen, _)| !seen.is_acknowledged).filter_map(|(seen, _)| match &seen.entry {
                Entry::Message(message) if !seen.in_doubt && message.age >= message.lifetime => Some(message.id),
                _ => None,
            });
        self.ended = ended.collect();
        let mut messages = wanted(view);
        if !messages.is_empty() {
            let seen = position.having_seen(seen).ok_or_else(|| Error::BadReply("it has restarted".into()))?;
            let read = Read { from: Some(seen), max_entries: 0, wait: Duration::ZERO };
            match owner.call(Request::ReadInboxAs(owner.reader(), read)).await? {
                Reply::Inbox(_) => {}
                other => return Err(unexpected(other)),
            }
            // One of them may have expired meanwhile.
            let alive = wanted(watch(Duration::ZERO).await?);
            messages.retain(|message| alive.iter().any(|it| it.id == message.id));
        }
        (self.vantage, self.is_at_end) = (Some(next), is_at_end);
        Ok(messages)
    }
}

/// Whether it ended for lack of entries. Those that the node no longer keeps take up places too.
fn is_short(view: &View<Sighting>) -> bool {
    let bodies = view.items.iter().filter_map(|(seen, _)| match &seen.entry {
        Entry::Message(message) => Some(message.len.min(MAX_INLINE_BYTES) as usize),
        Entry::Skipped(_) => None,
    });
    view.items.len() + (view.missed as usize) < VIEW_ENTRIES && bodies.sum::<usize>() < SHORT_VIEW_BYTES
}
