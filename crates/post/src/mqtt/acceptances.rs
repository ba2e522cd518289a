//! The replies that say a publication was accepted. Each is kept while its key lasts, and goes again if the broker cannot
//! show a [mark](super::marks) from after it.
//!
//! A refusal is not kept. It could pass for the answer to a later try that was accepted.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use serde_json::Value;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::inward::KEY_MEMORY;
use super::marks::Marks;
use super::packets::Verdict;
use super::session::Broker;
use crate::Post;
use crate::picture::Picture;
use crate::picture::intake::Acceptance;
use crate::troubles::Part;

const MOST_KEPT: usize = 20_000;
/// The broker may have lost the publisher's subscription too.
const UNHEARD_REST: Duration = Duration::from_secs(1);

/// Call it before each reply. An acceptance replaces the last under its key, and a refusal removes that.
pub fn note_reply(post: &Post, reply: &Value) {
    let key = reply["key"].as_str().unwrap_or_default().to_owned();
    // A broker may refuse a long one and hang up, and yet have taken the acknowledgement behind it.
    let payload = reply.get("refused").is_none().then(|| short_form(reply).as_ref().unwrap_or(reply).to_string());
    post.with(|Picture { intake, .. }, at| {
        intake.acceptances.remove(&key);
        if intake.acceptances.len() >= MOST_KEPT {
            let mut by_age: Vec<_> = intake.acceptances.iter().map(|(key, it)| (it.at, key.clone())).collect();
            by_age.sort_unstable();
            by_age[..MOST_KEPT / 2].iter().for_each(|(_, key)| _ = intake.acceptances.remove(key));
        }
        if let Some(payload) = payload {
            intake.acceptances.insert(key, Acceptance { payload, at, is_marked: false });
        }
    });
}

/// An order's reply without its members. `None` for any other reply.
pub fn short_form(reply: &Value) -> Option<Value> {
    let mut order = reply.as_object()?.clone();
    order.remove("members").map(|_| order.into())
}

/// It lasts for one connection.
pub struct Acceptances {
    post: Post,
    topic: String,
    /// The keys of those that the broker has taken since the marks were last renewed.
    taken: Mutex<Vec<String>>,
    /// A reply has gone, so the marks are due to be renewed.
    pub news: Notify,
}

impl Acceptances {
    pub fn new(post: Post, topic: String) -> Self {
        Self { post, topic, taken: Mutex::default(), news: Notify::new() }
    }

    fn forget(&self, key: &String) {
        self.post.with(|picture, _| picture.intake.acceptances.remove(key));
    }

    /// The broker's last word on a reply.
    pub fn handle_verdict(&self, key: &String, verdict: Verdict) {
        self.show_in_status(verdict);
        if verdict != Verdict::Taken {
            self.forget(key);
        } else if self.payload_for(key).is_some() {
            self.taken().push(key.clone());
        }
        self.news.notify_one();
    }

    pub fn show_in_status(&self, verdict: Verdict) {
        if verdict.is_taken() {
            self.post.troubles.end(Part::Replies);
        } else {
            self.post.troubles.begin(Part::Replies, format!("the broker refuses {}: {verdict}", self.topic));
        }
    }

    /// The keys of those that the broker may lack, the oldest first.
    pub fn owed(&self, has_gone_back: bool) -> Vec<String> {
        let mut owed: Vec<_> = self.post.with(|picture, _| {
            let owed = picture.intake.acceptances.iter().filter(|(_, it)| has_gone_back || !it.is_marked);
            owed.map(|(key, it)| (it.at, key.clone())).collect()
        });
        owed.retain(|(_, key)| !self.taken().contains(key));
        owed.sort_unstable();
        let owed: Vec<_> = owed.into_iter().map(|(_, key)| key).collect();
        self.set_marked(&owed, false);
        owed
    }

    pub async fn send_again(&self, broker: &Broker, keys: &[String]) -> Result<()> {
        for (index, key) in keys.iter().enumerate() {
            while let Some(payload) = self.payload_for(key) {
                let verdict = broker.publish(&self.topic, payload.into()).await?;
                if verdict == Verdict::Unheard {
                    sleep(UNHEARD_REST).await;
                    continue;
                }
                self.handle_verdict(key, verdict);
                // It might hang up on each.
                if verdict == Verdict::Forbidden {
                    keys[index..].iter().for_each(|key| self.forget(key));
                }
                break;
            }
        }
        Ok(())
    }

    pub async fn renew(&self, broker: &Broker, marks: &Marks) -> Result<()> {
        let taken = std::mem::take(&mut *self.taken());
        marks.renew(broker).await?;
        self.set_marked(&taken, true);
        if !taken.is_empty() {
            // Otherwise a crash would have them sent again.
            drop(self.post.save_soon());
        }
        self.post.with(|Picture { intake, .. }, now| {
            let old = intake.acceptances.iter().filter(|(_, it)| now.since(it.at) > KEY_MEMORY);
            let old: Vec<_> = old.map(|(key, _)| key.clone()).collect();
            old.iter().for_each(|key| _ = intake.acceptances.remove(key));
        });
        Ok(())
    }

    /// `None` once the key is free for another message.
    fn payload_for(&self, key: &str) -> Option<String> {
        self.post.with(|picture, now| {
            let is_in_use = picture.bookings.get(key, now).is_some() || picture.groups.orders.contains_key(key);
            picture.intake.acceptances.get(key).filter(|_| is_in_use).map(|it| it.payload.clone())
        })
    }

    fn set_marked(&self, keys: &[String], is_marked: bool) {
        self.post.with(|picture, _| {
            for key in keys {
                picture.intake.acceptances.edit(key).into_iter().for_each(|it| it.is_marked = is_marked);
            }
        });
    }

    fn taken(&self) -> MutexGuard<'_, Vec<String>> {
        self.taken.lock().expect("nothing panics while it is held")
    }
}
