//! Publishes each alarm until a consumer acknowledges it. No alarm waits for the inbox, or holds it up.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use tokio::time::sleep;

use super::packets::Verdict;
use super::session::Broker;
use crate::Post;
use crate::alarm::{REST_AFTER_FAILURE, next};
use crate::picture::alarms::{Outcome, Outlet, Turn};
use crate::picture::alerts::MOST_ALERTS;
use crate::troubles::Part;

const MOST_AT_ONCE: usize = 64;
/// The inbox shares the connection, and must get its turn at a broker that hangs up on what it refuses.
const REST_AFTER_REFUSAL: Duration = Duration::from_secs(30);
/// So that repeats do not fill an absent consumer's queue at the broker.
const HELD_FOR: Duration = Duration::from_secs(300);

pub struct Alarms {
    post: Post,
    topic: String,
    needs_no_answer: bool,
    /// By their ids.
    unanswered: Mutex<HashMap<String, Turn>>,
    /// The broker has refused the topic, and may have hung up for that.
    was_refused: AtomicBool,
}

impl Alarms {
    pub fn new(post: Post, root: &str, needs_no_answer: bool) -> Self {
        // `TOPIC/+/+` is for the inbox and the reports, whose consumers would take these for messages.
        Self {
            post,
            topic: format!("{root}/alarms"),
            needs_no_answer,
            unanswered: Mutex::default(),
            was_refused: false.into(),
        }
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
        let turn = self.with_unanswered(|all| all.remove(&id));
        turn.into_iter().for_each(|turn| self.note(turn, Outcome::Taken));
        id.starts_with(&*self.post.fleet)
    }

    pub async fn publish_to(&self, broker: &Broker) -> Result<Infallible> {
        self.post.with(|picture, _| picture.alarms.try_afresh(Outlet::Mqtt));
        // One goes first, since a broker may hang up on a topic that it refuses.
        let mut most = 1;
        loop {
            if self.was_refused.swap(false, Relaxed) {
                sleep(REST_AFTER_REFUSAL).await;
            }
            let due = next(&self.post, Outlet::Mqtt, most).await;
            self.with_unanswered(|all| {
                // Those that are still due are noted again with their next try.
                (all.len() > MOST_ALERTS).then(|| all.clear());
                all.extend(due.iter().map(|(turn, alarm)| (alarm.id.clone(), *turn)));
            });
            let publish = |alarm: Vec<u8>| broker.publish_for(Some(HELD_FOR), &self.topic, alarm);
            let wave = Vec::from_iter(due.iter().map(|(turn, alarm)| (*turn, publish(alarm.to_json()))));
            let mut is_failing = false;
            for (turn, sent) in wave {
                let verdict = sent.await?;
                is_failing = verdict != Verdict::Taken;
                self.was_refused.store(!verdict.is_taken() && verdict != Verdict::TooLarge, Relaxed);
                let outcome = match verdict {
                    Verdict::Taken if self.needs_no_answer => Outcome::Taken,
                    Verdict::Taken => Outcome::Unanswered,
                    _ => Outcome::Failed,
                };
                self.note(turn, outcome);
                match verdict.is_taken() {
                    true => self.post.troubles.end(Part::Alarms),
                    false => {
                        self.post.troubles.begin(Part::Alarms, format!("the broker refuses {}: {verdict}", self.topic))
                    }
                }
            }
            most = if is_failing { 1 } else { MOST_AT_ONCE };
            sleep(if is_failing { REST_AFTER_FAILURE } else { Duration::ZERO }).await;
        }
    }

    fn note(&self, turn: Turn, outcome: Outcome) {
        self.post.with(|picture, now| picture.alarms.handle_outcome(Outlet::Mqtt, turn, outcome, now));
    }

    fn with_unanswered<T>(&self, work: impl FnOnce(&mut HashMap<String, Turn>) -> T) -> T {
        work(&mut self.unanswered.lock().expect("nothing panics while it is held"))
    }
}
