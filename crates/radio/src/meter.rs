//! Counts each radio's airtime, bytes and drops in windows of ten seconds.

use std::time::Duration;

use crate::{Nanos, RadioId};

pub const WINDOW: Duration = Duration::from_secs(10);
const WINDOW_NS: Nanos = WINDOW.as_nanos() as Nanos;

/// What one radio did in one window: a row of `air.csv`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Usage {
    pub start_s: u64,
    pub radio: RadioId,
    /// Airtime spent sending or receiving.
    pub busy: Duration,
    /// The further time for which a shared channel silenced it.
    pub overheard: Duration,
    /// The part of `busy` in which it sent.
    pub sending: Duration,
    /// Every datagram put on air, without framing.
    pub sent_bytes: u64,
    pub sent_datagrams: u64,
    /// Datagrams that overflowed the queue.
    pub dropped: u64,
}

#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) struct Window {
    pub busy: Nanos,
    pub overheard: Nanos,
    pub sending: Nanos,
    pub sent_bytes: u64,
    pub sent_datagrams: u64,
    pub dropped: u64,
}

/// One radio's open windows. Airtime is booked ahead of the clock, so there can be several.
#[derive(Default)]
pub(crate) struct Meter {
    start: Nanos,
    first: Window,
    later: Vec<Window>,
}

impl Meter {
    /// `at` must not be in a window that was closed.
    pub fn window(&mut self, at: Nanos) -> &mut Window {
        let Some(index) = ((at.saturating_sub(self.start) / WINDOW_NS) as usize).checked_sub(1) else {
            return &mut self.first;
        };
        if index >= self.later.len() {
            self.later.resize(index + 1, Window::default());
        }
        &mut self.later[index]
    }

    pub fn book(&mut self, from: Nanos, until: Nanos, account: impl Fn(&mut Window) -> &mut Nanos) {
        self.share_out(from, until, |window, share| *account(window) += share);
    }

    pub fn take_back(&mut self, from: Nanos, until: Nanos, account: impl Fn(&mut Window) -> &mut Nanos) {
        self.share_out(from, until, |window, share| *account(window) -= share);
    }

    fn share_out(&mut self, mut from: Nanos, until: Nanos, enter: impl Fn(&mut Window, Nanos)) {
        while from < until {
            let edge = until.min(window_start(from) + WINDOW_NS);
            enter(self.window(from), edge - from);
            from = edge;
        }
    }

    /// Moves the windows that were over by `now`, and were used, to `closed`.
    #[inline]
    pub fn close(&mut self, now: Nanos, radio: RadioId, closed: &mut Vec<Usage>) {
        while now.saturating_sub(self.start) >= WINDOW_NS {
            let Window { busy, overheard, sending, sent_bytes, sent_datagrams, dropped } = self.first;
            if self.first != Window::default() {
                let (start_s, [busy, overheard, sending]) =
                    (self.start / 1_000_000_000, [busy, overheard, sending].map(Duration::from_nanos));
                closed.push(Usage { start_s, radio, busy, overheard, sending, sent_bytes, sent_datagrams, dropped });
            }
            (self.start, self.first) = if self.later.is_empty() {
                (window_start(now), Window::default())
            } else {
                (self.start + WINDOW_NS, self.later.remove(0))
            };
        }
    }
}

fn window_start(at: Nanos) -> Nanos {
    at - at % WINDOW_NS
}
