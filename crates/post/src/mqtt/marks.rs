//! Shows when the broker or the post's folder has gone back to an older state.
//!
//! A *mark* is a subscription to a topic on which nobody publishes. The broker saves it along with its queues, no other
//! client sees it, and the answer to an unsubscription says whether it was there. So asking uses a mark up, and one whose
//! answer was lost looks the next time like one that the broker has lost.
//!
//! A broker that goes back has old marks again, which would vouch for an old copy of the folder. So a post that notices it
//! leaves a *scar*: a mark with the next number, which stays.

use std::hash::{BuildHasher, RandomState};

use anyhow::Result;
use futures_util::future::try_join_all;

use super::packets::Verdict;
use super::session::Broker;
use crate::Post;
use crate::picture::marks::{Marker, Trail};

/// So many answers in a row must be lost before a sound broker is taken to have gone back.
const TWINS: usize = 3;

#[derive(Clone, Copy, PartialEq)]
pub enum Standing {
    /// This folder has left the broker's latest marks.
    InStep,
    /// One of the two has gone back.
    Parted,
    Unknown,
}

#[derive(Clone)]
pub struct Marks {
    post: Post,
}

impl Marks {
    /// Marks with another `prefix` were left elsewhere, and show nothing.
    pub fn new(post: Post, prefix: &str) -> Self {
        post.with(|picture, _| {
            if picture.trails.get(&Marker::Intake).is_none_or(|trail| trail.prefix != prefix) {
                picture.trails.insert(Marker::Intake, Trail { prefix: prefix.into(), ..Trail::default() });
            }
        });
        Self { post }
    }

    pub async fn check(&self, broker: &Broker) -> Result<Standing> {
        let (has_marks, have_parted) = (!self.all().is_empty(), self.have_parted(broker).await?);
        let scar = self.read(|trail| trail.scar.wrapping_add(1));
        // This also finds out a broker that says yes to every unsubscription.
        let is_scarred = self.take(broker, scar.into()).await?;
        if have_parted || is_scarred {
            tokio::try_join!(self.put(broker, scar.into()), self.take(broker, scar.wrapping_add(1).into()))?;
            self.edit(|trail| trail.scar = scar);
        }
        Ok(if have_parted {
            Standing::Parted
        } else if has_marks && !is_scarred {
            Standing::InStep
        } else {
            Standing::Unknown
        })
    }

    /// Whether the broker lacks every mark that [`Self::renew`] has left.
    async fn have_parted(&self, broker: &Broker) -> Result<bool> {
        let marks = self.all();
        for &mark in marks.iter().rev() {
            if self.take(broker, mark).await? {
                return Ok(false);
            }
        }
        Ok(!marks.is_empty())
    }

    /// Replaces all marks. From then on, a broker that lacks anything from before this call shows it.
    pub async fn renew(&self, broker: &Broker) -> Result<()> {
        let (old, new) = (self.all(), try_join_all((0..TWINS).map(|_| self.add(broker))));
        // If this fails, a later start takes the broker to have gone back, which only costs repeats.
        let _ = self.post.save().await;
        tokio::try_join!(new, self.remove(broker, old)).map(drop)
    }

    fn all(&self) -> Vec<u64> {
        self.read(|trail| trail.marks.clone())
    }

    /// The broker gets it after all that was sent before this call. `None` if it refuses.
    fn add(&self, broker: &Broker) -> impl Future<Output = Result<Option<u64>>> + use<> {
        let (mark, marks) = (RandomState::new().hash_one(()), self.clone());
        let subscribed = self.put(broker, mark);
        self.edit(|trail| trail.marks.push(mark));
        async move {
            let is_taken = subscribed.await?.is_taken();
            (!is_taken).then(|| marks.forget(mark));
            Ok(is_taken.then_some(mark))
        }
    }

    fn remove(&self, broker: &Broker, spent: Vec<u64>) -> impl Future<Output = Result<()>> + use<> {
        let (marks, taken) = (self.clone(), try_join_all(spent.iter().map(|&mark| self.take(broker, mark))));
        async move { taken.await.map(|_| spent.into_iter().for_each(|mark| marks.forget(mark))) }
    }

    fn put(&self, broker: &Broker, mark: u64) -> impl Future<Output = Result<Verdict>> + use<> {
        broker.subscribe(&self.topic_of(mark))
    }

    /// Returns whether the broker had it.
    fn take(&self, broker: &Broker, mark: u64) -> impl Future<Output = Result<bool>> + use<> {
        let answered = broker.unsubscribe(&self.topic_of(mark));
        async { Ok(answered.await? != Verdict::Unheard) }
    }

    fn forget(&self, mark: u64) {
        self.edit(|trail| trail.marks.retain(|&other| other != mark));
    }

    fn topic_of(&self, mark: u64) -> String {
        self.read(|trail| format!("{}{mark:x}", trail.prefix))
    }

    fn read<T>(&self, work: impl FnOnce(&Trail) -> T) -> T {
        self.post.with(|picture, _| work(&picture.trails[&Marker::Intake]))
    }

    fn edit<T>(&self, work: impl FnOnce(&mut Trail) -> T) -> T {
        self.post.with(|picture, _| work(picture.trails.edit_or_default(Marker::Intake)))
    }
}
