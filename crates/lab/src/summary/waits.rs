//! How long messages waited.

use embermesh_workload::{Message, Traffic, Workload};
use serde::Serialize;

use crate::check::Life;

#[derive(Clone, Debug, Serialize)]
pub struct Waits {
    pub due: usize,
    pub accepted: usize,
    pub delivered: usize,
    /// The links allowed it to arrive in time, and it did not.
    pub missed: usize,
    pub real: RealWaits,
    /// These three are from acceptance, and only of the messages that could have arrived in time.
    /// A missed one waits until it or the run ends.
    pub wait_s: Spread,
    pub floor_s: Spread,
    pub over_floor_s: Spread,
}

/// All zero if there was nothing to measure.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    pub mean: f64,
    pub p50: f64,
    pub p99: f64,
    pub max: f64,
}

/// From when each message was due until it was delivered. None is left out, whatever the links allowed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct RealWaits {
    pub due: usize,
    pub delivered: usize,
    pub p50: Wait,
    pub p99: Wait,
    pub max: Wait,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Wait {
    pub seconds: f64,
    /// It depends on messages that had not arrived when the run ended, so the truth may be longer.
    pub at_least: bool,
}

impl Wait {
    /// A backlog waits from time 0.
    pub fn of(sent: &Message, life: &Life, duration_s: f64) -> Self {
        let at_least = life.delivered_s.is_infinite();
        let done_s = if at_least { duration_s } else { life.delivered_s };
        Self { seconds: (done_s - sent.at_s.max(0.0)).max(0.0), at_least }
    }
}

impl RealWaits {
    /// `None` if no alert goes to several posts.
    pub(super) fn to_first_post(workload: &Workload, mut lives: &[Life]) -> Option<Self> {
        let mut waits = Vec::new();
        for rows in workload.traffic.chunk_by(Traffic::is_same_alert) {
            let count = rows[0].count as usize;
            let lives = lives.split_off(..rows.len() * count).expect("each message has a life");
            for index in (0..count).take_while(|_| rows.len() > 1) {
                let (sent, copies) = (rows[0].message(index as u64), lives[index..].iter().step_by(count));
                let first = copies.min_by(|one, other| one.delivered_s.total_cmp(&other.delivered_s));
                waits.extend(
                    first
                        .filter(|_| sent.at_s < workload.duration_s)
                        .map(|life| Wait::of(&sent, life, workload.duration_s)),
                );
            }
        }
        (!waits.is_empty()).then(|| Self::of(waits))
    }

    pub fn of(mut waits: Vec<Wait>) -> Self {
        waits.sort_unstable_by(|one, other| one.seconds.total_cmp(&other.seconds));
        let Some(last) = waits.len().checked_sub(1) else { return Self::default() };
        let arrived = || waits.iter().filter(|wait| !wait.at_least);
        // The figure is exact if it would be the same even if the others never arrived.
        let quantile = |share| {
            let (seconds, most) = (waits[rank(share, last)].seconds, arrived().nth(rank(share, last)));
            Wait { seconds, at_least: most.is_none_or(|most| most.seconds > seconds) }
        };
        let [p50, p99, max] = [0.5, 0.99, 1.0].map(quantile);
        Self { due: waits.len(), delivered: arrived().count(), p50, p99, max }
    }
}

impl Waits {
    pub(super) fn of<'a>(messages: impl Iterator<Item = (Message, &'a Life)>, duration_s: f64) -> Self {
        let (mut accepted, mut missed) = (0, 0);
        let (mut real, mut waits, mut floors, mut over_floors) = (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        for (sent, life) in messages {
            let arrived = life.delivered_s.is_finite();
            real.push(Wait::of(&sent, life, duration_s));
            accepted += usize::from(life.accepted_s.is_finite());
            let end_s = life.accepted_s + sent.lifetime_s;
            if life.floor_s < end_s {
                missed += usize::from(!arrived);
                let done_s = if arrived { life.delivered_s } else { end_s.min(duration_s) };
                waits.push((done_s - life.accepted_s.max(0.0)).max(0.0));
                floors.push(life.floor_s - life.accepted_s.max(0.0));
                over_floors.push((done_s - life.floor_s).max(0.0));
            }
        }
        let real = RealWaits::of(real);
        let [wait_s, floor_s, over_floor_s] = [waits, floors, over_floors].map(Spread::of);
        Self { due: real.due, accepted, delivered: real.delivered, missed, real, wait_s, floor_s, over_floor_s }
    }
}

impl Spread {
    fn of(mut values: Vec<f64>) -> Self {
        values.sort_unstable_by(f64::total_cmp);
        let Some(&max) = values.last() else { return Self::default() };
        let [p50, p99] = [0.5, 0.99].map(|share| values[rank(share, values.len() - 1)]);
        Self { mean: values.iter().sum::<f64>() / values.len() as f64, p50, p99, max }
    }
}

fn rank(share: f64, last: usize) -> usize {
    (share * last as f64).ceil() as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_under_way_makes_bounds_only_of_the_figures_that_it_could_change() {
        let wait = |seconds, at_least| Wait { seconds, at_least };
        let real = RealWaits::of(vec![
            wait(1.0, false),
            wait(2.0, false),
            wait(3.0, false),
            wait(9.0, true),
            wait(20.0, false),
        ]);
        assert_eq!((real.delivered, real.p50, real.max), (4, wait(3.0, false), wait(20.0, true)));
    }
}
