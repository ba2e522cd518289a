//! Notices that a radio has stopped hearing its crowd, as under a jammer.
//!
//! The neighbours then probe it, and their probes take its time though few of them arrive. In a large crowd missing beacons
//! show that soonest, and in a small one missing answers. A crowd that started together beacons in waves, so frames that
//! arrive without loss overrule both.

use std::time::Duration;

use embermesh_bundle::Instant;

use crate::channel::{Channel, Nanos};

/// With no loss, a silence of this many usual gaps between beacons takes 2% of the time. At 90% loss it takes 67%.
const SILENT_GAPS: u32 = 4;
/// About how many beacons the usual interval spans.
const MEMORY: u32 = 16;
/// This many frames in a row, each without a loss before it, show that the air is clear.
const CLEAR_RUN: u8 = 4;

#[derive(Default)]
pub struct Hearing {
    /// The mean of what beacons have promised. Divided by the crowd it is the gap between them, whatever is lost.
    interval: Option<Duration>,
    beacon_at: Instant,
    run: u8,
    /// The airtime of data sent since a frame was last heard.
    unanswered: Nanos,
    clear_until: Instant,
}

impl Hearing {
    pub fn heard_beacon(&mut self, now: Instant, interval: Duration) {
        let mean = self.interval.map_or(interval, |mean| (mean * (MEMORY - 1) + interval) / MEMORY);
        (self.interval, self.beacon_at) = (Some(mean), now);
    }

    pub fn heard_frame(&mut self, now: Instant, follows_loss: bool, channel: &Channel) {
        self.unanswered = 0;
        self.run = if follows_loss { 0 } else { self.run.saturating_add(1) };
        if self.run >= CLEAR_RUN {
            // A radio that only sends still hears a grant for each batch.
            self.clear_until = now + Duration::from_nanos(3 * channel.batch_airtime());
        }
    }

    pub fn sent_data(&mut self, airtime: Nanos) {
        self.unanswered += airtime;
    }

    pub fn is_deaf(&self, now: Instant, crowd: u32, channel: &Channel) -> bool {
        let misses_beacons = self.interval.is_some_and(|mean| (now - self.beacon_at) * crowd > mean * SILENT_GAPS);
        // On a faster radio a small crowd's credit is soon spent.
        let misses_answers = channel.is_slow() && self.unanswered > 2 * channel.batch_airtime();
        now > self.clear_until && (misses_beacons || misses_answers)
    }
}
