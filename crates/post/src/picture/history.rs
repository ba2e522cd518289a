//! The node's backlog and counters over time: closely for a quarter of an hour, and by the minute for a day.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_api::status::Status;
use serde::Serialize;

use crate::clock::Moment;

pub const SAMPLE_EVERY: Duration = Duration::from_secs(2);
const RECENT: Duration = Duration::from_secs(900);
const DAY_SAMPLE_EVERY: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

#[derive(Default)]
pub struct History {
    pub latest: Option<Status>,
    recent: VecDeque<(Moment, Sample)>,
    day: VecDeque<(Moment, Sample)>,
}

/// The last two are totals since the node started.
#[derive(Clone, Copy, Serialize)]
pub struct Sample {
    owed: u64,
    unread: u64,
    delivered: u64,
    accepted: u64,
}

impl History {
    pub fn record(&mut self, status: Status, now: Moment) {
        let sample = Sample {
            owed: status.owed.iter().map(|backlog| backlog.messages).sum(),
            unread: status.inbox_unread,
            delivered: status.counters.delivered,
            accepted: status.counters.accepted,
        };
        self.latest = Some(status);
        self.recent.push_back((now, sample));
        if self.day.back().is_none_or(|&(last, _)| now.since(last) >= DAY_SAMPLE_EVERY) {
            self.day.push_back((now, sample));
        }
        for (samples, span) in [(&mut self.recent, RECENT), (&mut self.day, DAY)] {
            while samples.pop_front_if(|(at, _)| now.since(*at) > span).is_some() {}
        }
    }

    /// When the node last gave its status.
    pub fn sampled(&self) -> Option<Moment> {
        self.recent.back().map(|&(at, _)| at)
    }

    /// Oldest first, each with its age in seconds.
    pub fn over(&self, span: Duration, now: Moment) -> Vec<(f64, Sample)> {
        let samples = if span <= RECENT { &self.recent } else { &self.day };
        let within = samples.iter().filter(|(at, _)| now.since(*at) <= span);
        within.map(|&(at, sample)| (now.seconds_since(at), sample)).collect()
    }
}
