//! The moments at which the replay looks at a run.

use std::ops::Range;

/// `count` evenly spaced moments, the first at 0 and the last one step before the end.
#[derive(Clone, Copy)]
pub struct Frames {
    pub count: usize,
    pub step_s: f64,
}

impl Frames {
    pub fn new(duration_s: f64, count: usize) -> Self {
        Self { count, step_s: duration_s / count as f64 }
    }

    pub fn times(self) -> impl Iterator<Item = f64> {
        (0..self.count).map(move |frame| frame as f64 * self.step_s)
    }

    /// The frames from `start_s` until just before `end_s`. Either may be infinite.
    pub fn during(self, start_s: f64, end_s: f64) -> Range<usize> {
        let first_from = |at_s: f64| ((at_s / self.step_s).ceil() as usize).min(self.count);
        first_from(start_s)..first_from(end_s)
    }
}

/// How many of some ranges of frames hold each frame, at a constant cost for each range.
#[derive(Clone)]
pub struct Tally(Vec<i32>);

impl Tally {
    pub fn new(frames: Frames) -> Self {
        Self(vec![0; frames.count + 1])
    }

    pub fn add(&mut self, frames: Range<usize>) {
        if !frames.is_empty() {
            self.0[frames.start] += 1;
            self.0[frames.end] -= 1;
        }
    }

    pub fn counts(&self) -> impl Iterator<Item = u32> + '_ {
        self.0[..self.0.len() - 1].iter().scan(0, |open, change| {
            *open += change;
            Some(*open as u32)
        })
    }
}
