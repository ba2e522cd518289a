//! For an owner whose inbox is held up at its head: finds the messages further on that need not wait.

use std::time::{Duration, Instant};

use embermesh_node::api::{Delivery, Entry, Position, Read, Reader, Reply, Request, Sighting, Vantage, View, Watch};

const VIEW_ENTRIES: usize = 500;
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(5);

/// It may show a message twice, and the inbox serves each again in its turn.
#[derive(Clone, Default)]
pub struct Lookout {
    vantage: Option<Vantage>,
    is_at_end: bool,
    look_again_at: Option<Instant>,
}

impl Lookout {
    /// Whether the last look reached the end of the inbox.
    pub fn is_at_end(&self) -> bool {
        self.is_at_end
    }

    /// The owner could not take some of what it was shown, so the search will begin again.
    pub fn look_again(&mut self) {
        self.look_again_at.get_or_insert_with(|| Instant::now() + LOOK_AGAIN_AFTER);
    }

    /// The next messages that `is_wanted`. The node first learns that they are in hand, so it never calls them expired.
    ///
    /// `position` is the `next` of the owner's latest read, which took no entries. `None` if the node did not answer.
    pub async fn next<F: Future<Output = Option<Reply>>>(
        &mut self,
        node: impl Fn(Request) -> F,
        (owner, position): (Reader, Position),
        wait: Duration,
        is_wanted: impl Fn(&Delivery) -> bool,
    ) -> Option<Vec<Delivery>> {
        let begins_again = self.look_again_at.take_if(|at| self.is_at_end && *at <= Instant::now()).is_some();
        // From further back, a watch would show what has been acknowledged.
        let is_ahead = |vantage: &Vantage| position.having_seen(*vantage).is_some_and(|seen| seen != position);
        let from = self.vantage.filter(is_ahead).filter(|_| !begins_again);
        let watch = |max_entries, wait| node(Request::WatchInbox(Watch { from, max_entries, wait }));
        let wanted = |view: View<Sighting>| -> Vec<_> {
            let messages = view.items.into_iter().filter_map(|(seen, _)| match seen.entry {
                Entry::Message(message) if !seen.in_doubt && message.age < message.lifetime => Some(message),
                _ => None,
            });
            messages.filter(&is_wanted).collect()
        };

        let Reply::InboxView(view) = watch(VIEW_ENTRIES, wait).await? else { return None };
        let (count, next) = (view.items.len(), view.next);
        let mut messages = wanted(view);
        if !messages.is_empty() {
            let read = Read { from: Some(position.having_seen(next)?), max_entries: 0, wait: Duration::ZERO };
            let Reply::Inbox(_) = node(Request::ReadInboxAs(owner, read)).await? else { return None };
            // One of them may have expired meanwhile.
            let Reply::InboxView(view) = watch(count, Duration::ZERO).await? else { return None };
            let alive = wanted(view);
            messages.retain(|message| alive.iter().any(|it| it.id == message.id));
        }
        (self.vantage, self.is_at_end) = (Some(next), count < VIEW_ENTRIES);
        Some(messages)
    }
}
