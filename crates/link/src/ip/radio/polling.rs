//! Keeps few of a hub's senders waiting for a shared channel.
//!
//! A hub books its own radio for each grant, but cannot see the time for which others silence it. It would grant far
//! more than can come, and its whole throng would queue for the air at once, ahead of every answer and task.
//! So there it *polls* its senders in turn: it makes the next grant only as the frames of the last ones arrive.
//! That bounds the queue, so a sender that is polled need not wait for its governor.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

/// A grant that has taken this many times as long as usual has been lost, or its last frame has.
const OVERDUE: u32 = 3;
const PATIENCE: RangeInclusive<Duration> = Duration::from_millis(100)..=Duration::from_secs(3);
/// About how many grants the means span.
const MEMORY: u32 = 8;

struct Awaited {
    peer: NodeId,
    frames: u64,
    since: Instant,
}

#[derive(Default)]
pub struct Polling {
    /// Oldest first.
    awaited: VecDeque<Awaited>,
    /// How long a grant usually takes to be used up.
    usual: Duration,
    /// When the last grant was made, if others were left waiting.
    contested_at: Option<Instant>,
    /// The usual time between grants while senders wait for them.
    spacing: Duration,
}

impl Polling {
    pub fn poll(&mut self, now: Instant, peer: NodeId, frames: u64, others_wait: bool) {
        let patience = self.patience();
        while self.awaited.pop_front_if(|oldest| oldest.since + patience <= now).is_some() {
            self.usual = mean(self.usual, patience);
        }
        if let Some(at) = std::mem::replace(&mut self.contested_at, others_wait.then_some(now)) {
            self.spacing = mean(self.spacing, (now - at).min(*PATIENCE.end()));
        }
        self.awaited.push_back(Awaited { peer, frames, since: now });
    }

    /// `peer` has only this much of its credit left.
    pub fn redeemed(&mut self, now: Instant, peer: NodeId, mut left: u64) {
        for one in self.awaited.iter_mut().rev().filter(|one| one.peer == peer) {
            one.frames = one.frames.min(left);
            left -= one.frames;
            if one.frames == 0 {
                self.usual = mean(self.usual, now - one.since);
            }
        }
        self.awaited.retain(|one| one.frames > 0);
    }

    /// When no more than `window` frames will be awaited, even if none of them comes.
    pub fn gate(&self, window: u64) -> Instant {
        let mut frames = 0;
        let excess = self.awaited.iter().rev().find(|one| {
            frames += one.frames;
            frames > window
        });
        excess.map_or(Instant::ZERO, |one| one.since + self.patience())
    }

    /// By when a grant can be expected with `turns` others ahead of it. A sender probes after that, so it errs on the late side.
    pub fn wait(&self, turns: usize) -> Duration {
        self.spacing * (turns as u32 + 1) * 3 / 2
    }

    fn patience(&self) -> Duration {
        (self.usual * OVERDUE).clamp(*PATIENCE.start(), *PATIENCE.end())
    }
}

fn mean(mean: Duration, sample: Duration) -> Duration {
    (mean * (MEMORY - 1) + sample) / MEMORY
}
