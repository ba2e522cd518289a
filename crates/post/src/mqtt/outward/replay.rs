//! Publishing again what a broker has acknowledged and then lost, as mosquitto does when it is killed between saves.
//!
//! The node keeps what is acknowledged for its watchers, while it has room.

use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::Class;
use embermesh_node::api::{Reply, Request};
use tokio::time::Instant;
use tracing::warn;

use super::{Progress, ROUND, Reader};
use crate::mqtt::items::{Content, Item, Kind};
use crate::mqtt::session::Broker;

impl Reader {
    pub(super) async fn check_the_broker(&mut self, broker: &Broker) -> Result<()> {
        if self.marks.have_parted(broker).await? {
            warn!("the MQTT broker has lost what it acknowledged, so the latest {} go again", self.log.items());
            self.replaying = None;
            self.marks.rewind(broker).await?;
        }
        Ok(())
    }

    /// For a round at most.
    pub(super) async fn replay(&mut self, broker: &Broker) -> Result<Progress> {
        if self.replaying.is_none() {
            self.take_page_to_replay().await;
        }
        let Some((items, next)) = &mut self.replaying else { return Ok(Progress::Stuck) };
        let now = self.post.now();
        items.retain(|item| item.id.flow.class != Class::Task || item.is_alive(now));
        let offered = self.publisher.offer(broker, items, Instant::now() + ROUND);
        let (_, may_go_on) = tokio::try_join!(self.marks.step(broker), offered)?;
        // The broker would have passed these on however late, but they wait for no new subscriber.
        items.retain(|item| !item.is_taken && (may_go_on || (item.is_alive(now) && item.kind() != Kind::Skipped)));
        if items.is_empty() {
            self.marks.replay_from(*next);
            self.replaying = None;
        }
        Ok(if may_go_on || self.replaying.is_none() { Progress::Partial } else { Progress::Stuck })
    }

    async fn take_page_to_replay(&mut self) -> Option<()> {
        let acknowledged = match self.read(0, Duration::ZERO).await? {
            Reply::Inbox(page) => page.next,
            Reply::Reports(page) => page.next,
            _ => return None,
        };
        let from = self.marks.replay();
        let view = self.watch(from, super::PAGE_ITEMS).await?;
        if view.missed > 0 {
            warn!("the node no longer has {} {} that the MQTT broker may have lost", view.missed, self.log.items());
        }
        let (mut items, is_at_end) = (Vec::new(), view.items.is_empty() && from == Some(view.next));
        for (item, after) in view.items {
            let was_taken = acknowledged.having_seen(after)? == acknowledged || self.ahead.has(&item);
            if was_taken && self.may_repeat(&item).await {
                items.push(item);
            }
        }
        // Beyond that there is only what went before its turn, and a busy log has no end.
        let is_past = acknowledged.having_seen(view.next)? != acknowledged && self.ahead.is_empty();
        self.replaying = Some((items, (!is_at_end && !is_past).then_some(view.next)));
        Some(())
    }

    async fn may_repeat(&self, item: &Item) -> bool {
        let (Content::Message(message, _), Some(recorder)) = (&item.content, &self.recorder) else { return true };
        // A watch shows a task in its first place, though it may have been put back to wait for its turn.
        if item.kind() == Kind::Task && !recorder.lock().await.has_had(item.id) {
            return false;
        }
        let request = Request::ReadBody { id: item.id, offset: 0, max_bytes: 1 };
        message.body.is_some() || matches!(self.post.node.call(request).await, Ok(Reply::Body(_)))
    }
}
