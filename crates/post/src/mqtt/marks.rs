//! Shows when the broker or the post's folder has gone back to an older state.
//!
//! A *mark* is a subscription to a topic on which nobody publishes. The broker saves it along with its queues, no other
//! client sees it, and the answer to an unsubscription says whether it was there.

use std::hash::{BuildHasher, RandomState};
use std::time::Duration;

use anyhow::Result;
use embermesh_node::api::Vantage;
use futures_util::future::try_join_all;

use super::packets::Verdict;
use super::session::Broker;
use crate::Post;
use crate::picture::marks::{Marker, Milestone, Trail};

const MILESTONE_EVERY: Duration = Duration::from_secs(300);
/// They reach back well beyond mosquitto's half hour between saves. Some brokers allow a client only 50 subscriptions.
const MOST_MILESTONES: usize = 16;

#[derive(Clone)]
pub struct Marks {
    post: Post,
    marker: Marker,
}

impl Marks {
    /// Marks with another `prefix` were left elsewhere, and show nothing.
    pub fn new(post: Post, marker: Marker, prefix: &str) -> Self {
        post.with(|picture, _| {
            if picture.trails.get(&marker).is_none_or(|trail| trail.prefix != prefix) {
                picture.trails.insert(marker, Trail { prefix: prefix.into(), ..Trail::default() });
            }
        });
        Self { post, marker }
    }

    /// Whether the broker lacks the latest mark. Asking uses the mark up, so an answer that is lost counts as no.
    pub async fn have_parted(&self, broker: &Broker) -> Result<bool> {
        let Some(latest) = self.edit(|trail| trail.latest.take()) else { return Ok(false) };
        self.edit(|trail| trail.spent.push(latest));
        let _ = self.post.save().await;
        Ok(!self.remove(broker, latest).await?)
    }

    /// Replaces the latest mark. The broker gets the new one before whatever is sent after this call.
    pub fn step(&self, broker: &Broker) -> impl Future<Output = Result<()>> {
        let added = self.add(broker);
        async move {
            let mark = added.await?;
            let spent = self.edit(|trail| {
                trail.spent.extend(std::mem::replace(&mut trail.latest, mark));
                trail.spent.clone()
            });
            // A folder that cannot be saved is as good as an old one, and is to be taken for that.
            let _ = self.post.save().await;
            try_join_all(spent.into_iter().map(|mark| self.remove(broker, mark))).await.map(drop)
        }
    }

    pub fn is_milestone_due(&self) -> bool {
        let now = self.post.now();
        self.read(|trail| {
            trail.milestones.last().is_none_or(|last| now.0.abs_diff(last.at.0) >= MILESTONE_EVERY.as_millis() as u64)
        })
    }

    /// The broker has taken all before `acknowledged`, but for what is to be replayed.
    pub async fn add_milestone(&self, broker: &Broker, acknowledged: Vantage) -> Result<()> {
        // One that is refused only spaces out the tries, since a broker that refuses marks shows nothing.
        let (mark, at) = (self.add(broker).await?.unwrap_or_default(), self.post.now());
        self.edit(|trail| {
            trail.milestones.push(Milestone { mark, vantage: trail.replay_from.unwrap_or(acknowledged), at });
            let excess = trail.milestones.len().saturating_sub(MOST_MILESTONES);
            trail.spent.extend(trail.milestones.drain(..excess).map(|oldest| oldest.mark));
        });
        Ok(())
    }

    /// Has the replay begin at the last milestone that the broker still has, or else at the first.
    pub async fn rewind(&self, broker: &Broker) -> Result<()> {
        let milestones = self.read(|trail| trail.milestones.clone());
        self.replay_from(milestones.first().map(|first| first.vantage));
        let _ = self.post.save().await;
        let found = try_join_all(milestones.iter().map(|it| self.remove(broker, it.mark))).await?;
        let Some(&last) = milestones.get(found.iter().rposition(|&is_there| is_there).unwrap_or(0)) else {
            return Ok(());
        };
        self.edit(|trail| (trail.replay_from, trail.milestones) = (Some(last.vantage), vec![last]));
        Ok(())
    }

    pub fn replay(&self) -> Option<Vantage> {
        self.read(|trail| trail.replay_from)
    }

    pub fn replay_from(&self, vantage: Option<Vantage>) {
        self.edit(|trail| trail.replay_from = vantage);
    }

    fn add(&self, broker: &Broker) -> impl Future<Output = Result<Option<u64>>> {
        let mark = RandomState::new().hash_one(());
        let subscribed = broker.subscribe(&self.topic_of(mark));
        self.edit(|trail| trail.spent.push(mark));
        async move {
            let is_taken = subscribed.await?.is_taken();
            self.edit(|trail| trail.spent.retain(|&spent| spent != mark));
            Ok(is_taken.then_some(mark))
        }
    }

    /// Returns whether the broker had it.
    async fn remove(&self, broker: &Broker, mark: u64) -> Result<bool> {
        let verdict = broker.unsubscribe(&self.topic_of(mark)).await?;
        self.edit(|trail| trail.spent.retain(|&spent| spent != mark));
        Ok(verdict != Verdict::Unheard)
    }

    fn topic_of(&self, mark: u64) -> String {
        self.read(|trail| format!("{}{mark:x}", trail.prefix))
    }

    fn read<T>(&self, work: impl FnOnce(&Trail) -> T) -> T {
        self.post.with(|picture, _| work(&picture.trails[&self.marker]))
    }

    fn edit<T>(&self, work: impl FnOnce(&mut Trail) -> T) -> T {
        self.post.with(|picture, _| work(picture.trails.edit_or_default(self.marker)))
    }
}
