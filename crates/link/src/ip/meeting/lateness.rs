//! Tells a path's own delay from a queue.
//!
//! Each late answer cuts the radio's pace, so a queue that a few have built soon drains. One that a crowd has built can
//! stand for minutes, but its length varies widely. So lateness that outlasts the cuts belongs to the path if it is
//! steady, or if there is no crowd: the radio below has rerouted, or its delay is uneven.

use std::time::Duration;

use embermesh_bundle::Instant;

/// The cuts have had their chance after this time, and this many round trips.
const LONGEST_QUEUE: Duration = Duration::from_secs(10);
const FLIGHTS: u32 = 3;
/// A steady delay varies by less than this part of its rise.
const STEADINESS: u32 = 5;
/// The allowance for an uneven delay is reviewed after so many round trips.
const REVIEW_FLIGHTS: u32 = 32;

/// Round trips in a row.
#[derive(Clone, Copy)]
struct Run {
    began: Instant,
    flights: u32,
    shortest: Duration,
    longest: Duration,
}

impl Run {
    fn extend(run: Option<Self>, now: Instant, round_trip: Duration) -> Self {
        let run = run.unwrap_or(Self { began: now, flights: 0, shortest: round_trip, longest: round_trip });
        let (shortest, longest) = (run.shortest.min(round_trip), run.longest.max(round_trip));
        Self { flights: run.flights + 1, shortest, longest, ..run }
    }

    fn spread(self) -> Duration {
        self.longest - self.shortest
    }

    /// A few samples show only the middle of a range. And where order is kept, a backlog's frames wait for the slowest.
    fn longest_likely(self) -> Duration {
        self.longest + self.spread()
    }
}

pub struct Sample {
    pub sent_at: Instant,
    pub round_trip: Duration,
    /// The link's shortest so far.
    pub min: Duration,
    /// No path's own round trip is longer.
    pub longest_path: Duration,
    pub is_late: bool,
    /// Both ends hear so few that no crowd can be filling their channel.
    pub is_secluded: bool,
}

#[derive(Clone, Copy, Default)]
pub struct Lateness {
    /// The longest round trip that the path explains.
    pub usual: Duration,
    timed_at: Instant,
    late: Option<Run>,
    unreviewed: Option<Run>,
}

impl Lateness {
    /// If the path has turned out to be longer than was thought, returns its new shortest round trip.
    pub fn note(&mut self, now: Instant, sample: Sample) -> Option<Duration> {
        let Sample { sent_at, round_trip, min, longest_path, is_late, is_secluded } = sample;
        self.late = self.late.filter(|_| is_late);
        if !is_secluded && round_trip < self.usual / 2 {
            self.usual = Duration::ZERO;
        }
        // Frames that were in flight together met the same queue, so only one of them counts.
        if sent_at < self.timed_at {
            return None;
        }
        self.timed_at = now;
        self.unreviewed = Some(Run::extend(self.unreviewed, now, round_trip));
        if let Some(run) = self.unreviewed.take_if(|run| run.flights == REVIEW_FLIGHTS) {
            self.usual = self.usual.min(run.longest_likely());
        }
        if is_late {
            let run = Run::extend(self.late, now, round_trip);
            let may_be_path = is_secluded || run.spread() < run.shortest.saturating_sub(min) / STEADINESS;
            let may_be_path = may_be_path && run.shortest <= longest_path;
            self.late = Some(if may_be_path { run } else { Run::extend(None, now, round_trip) });
        }
        let run = self.late.take_if(|run| run.flights >= FLIGHTS && now >= run.began + LONGEST_QUEUE)?;
        (self.usual, self.unreviewed) = (run.longest_likely(), None);
        Some(run.shortest)
    }
}
