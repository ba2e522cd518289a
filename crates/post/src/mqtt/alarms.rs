//! Publishes alarms, and hears a consumer acknowledge them. No alarm waits for the inbox, or holds it up.

use std::convert::Infallible;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use tokio::time::Instant;

use super::packets::Verdict;
use super::session::Broker;
use crate::Post;
use crate::alarm::{Alarm, outlet, turn_of};
use crate::picture::alarms::{Outcome, Outlet};

/// The inbox shares the connection, and must get its turn at a broker that hangs up on what it refuses.
const REST_AFTER_REFUSAL: Duration = Duration::from_secs(30);
/// So that repeats do not fill an absent consumer's queue at the broker.
const HELD_FOR: Duration = Duration::from_secs(300);

pub struct Alarms {
    post: Post,
    topic: String,
    needs_no_answer: bool,
    /// When the broker was last given one that it had called too large.
    asked_again_at: Mutex<Instant>,
}

impl Alarms {
    pub fn new(post: Post, root: &str, needs_no_answer: bool) -> Self {
        // `TOPIC/+/+` is for the inbox and the reports, whose consumers would take these for messages.
        Self { post, topic: format!("{root}/alarms"), needs_no_answer, asked_again_at: Instant::now().into() }
    }

    /// As [`outlet::watch`]. Whoever pages by the webhook, and lets alarms drop here, may have no subscriber for them.
    pub fn watch(&self) -> impl Future<Output = Result<()>> + use<> {
        outlet::watch(self.post.clone(), Outlet::Mqtt, self.needs_no_answer && self.post.webhook.is_some())
    }

    /// Returns whether this is an answer to an alarm, as JSON or as a bare id.
    pub fn hear(&self, payload: &[u8]) -> bool {
        #[derive(Deserialize)]
        struct Answer {
            id: String,
        }
        let payload = crate::without_byte_order_mark(payload);
        let id = serde_json::from_slice(payload).map(|Answer { id }| id);
        let id = id.unwrap_or_else(|_| String::from_utf8_lossy(payload).trim().into());
        self.post.with(|picture, now| {
            if let Some(turn) = turn_of(&id, &self.post.fleet, &picture.alerts) {
                picture.handle_answer(Outlet::Mqtt, turn, now);
            }
        });
        id.starts_with(&*self.post.fleet)
    }

    pub async fn publish_to(&self, broker: &Broker) -> Result<Infallible> {
        self.post.with(|picture, _| picture.alarms.try_afresh(Outlet::Mqtt));
        outlet::serve(&self.post, Outlet::Mqtt, |alarm, _| self.publish(broker, alarm)).await
    }

    async fn publish(&self, broker: &Broker, alarm: Alarm) -> Result<outlet::Verdict> {
        let payload = alarm.to_json();
        if !broker.may_fit(&self.topic, &payload) && self.may_ask_again() {
            broker.forget_refusals();
        }
        // An alarm that is not published again must wait for its consumer however long that takes.
        let verdict = broker.publish_for((!self.needs_no_answer).then_some(HELD_FOR), &self.topic, payload).await?;
        let outcome = match verdict {
            Verdict::Taken if self.needs_no_answer => Outcome::Taken,
            Verdict::Taken => Outcome::Queued,
            Verdict::Unheard => Outcome::Down(Duration::ZERO),
            Verdict::TooLarge => Outcome::Refused,
            Verdict::Forbidden | Verdict::Refused(_) => Outcome::Down(REST_AFTER_REFUSAL),
        };
        Ok((outcome, (!verdict.is_taken()).then(|| format!("the broker refuses {}: {verdict}", self.topic))))
    }

    /// The broker's limit may have been raised.
    fn may_ask_again(&self) -> bool {
        let mut asked_at = self.asked_again_at.lock().expect("nothing panics while it is held");
        (asked_at.elapsed() >= REST_AFTER_REFUSAL).then(|| *asked_at = Instant::now()).is_some()
    }
}
