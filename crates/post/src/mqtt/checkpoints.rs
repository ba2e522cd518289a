//! What the broker has, of all that it has acknowledged. Mosquitto answers before it saves, so a kill takes it back.
//!
//! A [mark](super::marks) follows each wave of publications. At each connection, the broker has what came before the newest
//! mark that it can show, and is owed the rest again. A mark that is missing for any other reason only costs repeats.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::{MessageId, Ranges};
use tokio::time::Instant;

use super::marks::Marks;
use super::session::Broker;
use crate::Post;
use crate::picture::Log;
use crate::picture::marks::{Checkpoint, Marker};

/// By then a broker is taken to have saved. Mosquitto does so every half hour.
const SAVED_AFTER: Duration = Duration::from_secs(80 * 60);
/// Some brokers allow a client only 50 subscriptions.
const MOST_CHECKPOINTS: usize = 16;
/// These are never thinned out, so that a few lost answers cost few repeats.
const NEWEST: usize = 3;
const CLOSEST: Duration = Duration::from_secs(1);
/// The gaps between checkpoints widen with their age, up to this.
const EVEN_FROM: Duration = Duration::from_secs(600);

pub struct Checkpoints {
    post: Post,
    log: Log,
    marks: Marks,
    /// When this start began, and how long the bridge had run by then.
    began: (Instant, u64),
    /// The numbers of the copies that the broker has had, or is not to have.
    pub had: Ranges,
    /// How much it has had of each message that goes in parts.
    pub offsets: HashMap<MessageId, u64>,
}

impl Checkpoints {
    /// Also returns whether this is another broker or topic than before, which is owed nothing.
    pub fn new(post: Post, log: Log, prefix: &str) -> (Self, bool) {
        let (marks, is_new) = Marks::new(post.clone(), Marker::Publisher(log), prefix);
        let (began, had, offsets) = ((Instant::now(), 0), Ranges::default(), HashMap::new());
        let mut this = Self { post, log, marks, began, had, offsets };
        this.keys().into_iter().filter(|_| is_new).for_each(|key| this.forget(key));
        this.began.1 = this.keys().last().map_or(0, |&key| this.read(key, |newest| newest.at_ms));
        (this, is_new)
    }

    /// Every number that a checkpoint names. None may be given to another copy.
    pub fn named(&self) -> Ranges {
        self.keys().into_iter().flat_map(|key| self.read(key, |it| it.had.clone())).collect()
    }

    /// Goes back to the newest checkpoint that the broker has.
    pub async fn rewind(&mut self, broker: &Broker) -> Result<()> {
        (self.had, self.offsets) = Default::default();
        for key in self.keys().into_iter().rev() {
            let Checkpoint { mark, had, offsets, .. } = self.read(key, Clone::clone);
            if let Some(mark) = mark {
                if !self.marks.take(broker, mark).await? {
                    self.forget(key);
                    continue;
                }
                drop(self.marks.put(broker, mark));
            }
            (self.had, self.offsets) = (had.into_iter().collect(), offsets);
            break;
        }
        // This one makes up for any that a lost answer has cost.
        let mark = self.send_mark(broker).await?;
        self.add(mark);
        Ok(())
    }

    /// Sends a mark behind all that has been sent, and removes those that no checkpoint needs.
    pub fn send_mark(&self, broker: &Broker) -> impl Future<Output = Result<Option<u64>>> + use<> {
        let needed: Vec<_> = self.keys().into_iter().filter_map(|key| self.read(key, |it| it.mark)).collect();
        let spent = self.marks.all().into_iter().filter(|mark| !needed.contains(mark)).collect();
        let removed = self.marks.remove(broker, spent);
        let added = self.marks.add(broker);
        async { removed.await.and(added.await) }
    }

    /// The broker has answered `mark`, and all before it has been noted.
    pub fn add(&mut self, mark: Option<u64>) {
        let (at_ms, mut keys) = (self.now_ms(), self.keys());
        let key = keys.last().map_or(0, |last| last + 1);
        let checkpoint = Checkpoint { mark, at_ms, had: self.had.iter().collect(), offsets: self.offsets.clone() };
        self.post.with(|picture, _| picture.checkpoints.insert((self.log, key), checkpoint));
        keys.push(key);
        while let Some(index) = self.post.with(|picture, _| {
            least_useful(&keys.iter().map(|&key| &picture.checkpoints[&(self.log, key)]).collect::<Vec<_>>())
        }) {
            self.forget(keys.remove(index));
        }
    }

    /// The copies that the broker has had for so long that it has saved them.
    pub fn saved(&self) -> Ranges {
        let now_ms = self.now_ms();
        let had = |it: &Checkpoint| is_saved(it, now_ms).then(|| it.had.iter().cloned().collect());
        // Until the broker has shown that checkpoint, its age proves nothing.
        self.keys()
            .first()
            .and_then(|&key| self.read(key, had))
            .map_or_else(Ranges::default, |had| self.had.intersection(&had))
    }

    fn now_ms(&self) -> u64 {
        self.began.1 + self.began.0.elapsed().as_millis() as u64
    }

    /// The oldest first.
    fn keys(&self) -> Vec<u64> {
        let own = (self.log, 0)..=(self.log, u64::MAX);
        self.post.with(|picture, _| picture.checkpoints.range(own).map(|(&(_, key), _)| key).collect())
    }

    fn read<T>(&self, key: u64, work: impl FnOnce(&Checkpoint) -> T) -> T {
        self.post.with(|picture, _| work(&picture.checkpoints[&(self.log, key)]))
    }

    fn forget(&self, key: u64) {
        self.post.with(|picture, _| picture.checkpoints.remove(&(self.log, key)));
    }
}

fn is_saved(checkpoint: &Checkpoint, now_ms: u64) -> bool {
    Duration::from_millis(now_ms.saturating_sub(checkpoint.at_ms)) >= SAVED_AFTER
}

/// Which checkpoint to drop, if any. A broker that has gone back to it is then sent all since the one before.
fn least_useful(all: &[&Checkpoint]) -> Option<usize> {
    let (now_ms, older) = (all.last()?.at_ms, 1..all.len().checked_sub(NEWEST).filter(|&count| count > 0)?);
    if is_saved(all[1], now_ms) {
        return Some(0);
    }
    let gap = |index: usize| Duration::from_millis(all[index + 1].at_ms - all[index - 1].at_ms);
    let is_needless = |&index: &usize| all[index].had == all[index - 1].had || gap(index) < CLOSEST;
    let worth = |index: &usize| {
        let age = Duration::from_millis(now_ms - all[*index].at_ms);
        gap(*index).div_duration_f64(age.clamp(CLOSEST, EVEN_FROM))
    };
    let cheapest = || older.clone().min_by(|one, other| worth(one).total_cmp(&worth(other)));
    older.clone().find(is_needless).or_else(|| cheapest().filter(|_| all.len() > MOST_CHECKPOINTS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_day_leaves_few_checkpoints_that_reach_back_far_enough_and_lie_closer_towards_the_newest() {
        let mut all: Vec<Checkpoint> = Vec::new();
        for wave in 0..200_000 {
            let had = std::iter::once(0..wave).collect();
            all.push(Checkpoint { mark: Some(wave), at_ms: wave * 400, had, offsets: HashMap::new() });
            while let Some(index) = least_useful(&all.iter().collect::<Vec<_>>()) {
                all.remove(index);
            }
            let ages_s: Vec<_> = all.iter().map(|it| (wave * 400 - it.at_ms) / 1000).collect();
            assert!(all.len() <= MOST_CHECKPOINTS);
            assert!(all[0].at_ms == 0 || (4800..6300).contains(&ages_s[0]), "{ages_s:?}");
            assert!(ages_s.windows(2).all(|pair| pair[0] - pair[1] <= (10 * pair[1] + 15).min(1500)), "{ages_s:?}");
        }
    }
}
