//! Timers for an application that keeps a task after acknowledging it. They count time off as a lifetime does.

use std::time::Duration;

use embermesh_api::{Elapsed, Timer};
use embermesh_clock::Timekeeping;

use super::border::Destination;

impl Destination<'_> {
    pub fn set_timer(&self) -> Timer {
        let (start, lost_at) = (self.clerk.io.clock.start_stamp().at, self.clerk.books.lost_at().map(|stamp| stamp.at));
        Timer { epoch: self.clerk.io.epoch, start, uptime_ms: self.clerk.io.clock.steady_ms() - start, lost_at }
    }

    pub fn read_timer(&self, timer: Timer) -> Elapsed {
        let clock = &self.clerk.io.clock;
        let mut start = clock.start_stamp();
        start.at = timer.start;
        let is_known = self.clerk.books.log.served_in().any(|epoch| epoch == timer.epoch);
        if !is_known || timer.lost_at != self.clerk.books.lost_at().map(|stamp| stamp.at) {
            Elapsed::Unknown
        } else if clock.timekeeping() != Timekeeping::Battery && clock.may_undercount(start) {
            Elapsed::Uncounted { may_learn: clock.is_unsure_of(start) }
        } else if clock.is_unsure_of(start) {
            Elapsed::Unconfirmed
        } else {
            let ms = clock.age(start).most.saturating_sub(timer.uptime_ms);
            Elapsed::AtMost(Duration::from_millis(ms))
        }
    }
}
