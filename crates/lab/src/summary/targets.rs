//! Judges what the scenario asks of the waits.

use std::fmt;

use embermesh_workload::{Target, Traffic};
use serde::Serialize;

use crate::Script;
use crate::check::Life;

#[derive(Clone, Debug, Serialize)]
pub struct TargetVerdict {
    pub statement: String,
    /// False too if the run was too short to judge any message.
    pub met: bool,
    pub judged: u64,
    pub in_time: u64,
    /// How many of the judged the floor would have brought in time, had each been accepted when it was.
    pub floor_in_time: u64,
    /// Due too near the end of the run to be judged.
    pub left_out: u64,
}

#[derive(Clone, Copy, Default)]
struct Count {
    all: u64,
    in_time: u64,
    floor_in_time: u64,
}

impl TargetVerdict {
    /// Those whose time outlasts the run count only if they have all arrived. To count just the ones that had would flatter it.
    pub(super) fn of(target: &Target, script: &Script, lives: &[Life]) -> Self {
        let (workload, mut rest) = (&script.workload, lives);
        let (mut early, mut whole) = (Count::default(), Count::default());
        for rows in workload.traffic.chunk_by(Traffic::is_same_alert) {
            let each = rows[0].count as usize;
            let lives = rest.split_off(..rows.len() * each).expect("each message has a life");
            let covered: Vec<usize> = (0..rows.len()).filter(|&row| target.covers(&rows[row])).collect();
            for index in (0..each).take_while(|_| !covered.is_empty()) {
                // An alert for all posts counts once, and is in time if any post that the target covers had it.
                let first = |when: fn(&Life) -> f64| {
                    covered.iter().map(|row| when(&lives[row * each + index])).fold(f64::INFINITY, f64::min)
                };
                let (delivered_s, floor_s) = (first(|life| life.delivered_s), first(|life| life.floor_s));
                let due_s = rows[0].message(index as u64).at_s.max(0.0);
                let limit_s = due_s + target.within_s;
                for (count, counts) in
                    [(&mut early, limit_s <= workload.duration_s), (&mut whole, due_s < workload.duration_s)]
                {
                    count.all += u64::from(counts);
                    count.in_time += u64::from(counts && delivered_s <= limit_s);
                    count.floor_in_time += u64::from(counts && floor_s.min(delivered_s) <= limit_s);
                }
            }
        }
        let judged = if whole.all - early.all == whole.in_time - early.in_time { whole } else { early };
        let Target { name, kind, percent, within_s, .. } = target;
        let name = if name.is_empty() { String::new() } else { format!(" ({name})") };
        Self {
            statement: format!("{percent}% of {kind} messages within {within_s} s{name}"),
            met: judged.all > 0 && 100.0 * judged.in_time as f64 / judged.all as f64 + 1e-9 >= *percent,
            judged: judged.all,
            in_time: judged.in_time,
            floor_in_time: judged.floor_in_time,
            left_out: whole.all - judged.all,
        }
    }

    pub fn evidence(&self) -> String {
        if self.judged == 0 {
            return "the run ends too soon to judge any".to_owned();
        }
        // Rounded down, so that a miss never reads as the target itself.
        let percent = |count: u64| (10_000 * count / self.judged) as f64 / 100.0;
        let (share, floor) = (percent(self.in_time), percent(self.floor_in_time));
        let mut text = format!("{share}% were in time, {} of {}; the floor gives {floor}%", self.in_time, self.judged);
        if self.left_out > 0 {
            text += &format!("; {} were due too near the end to judge", self.left_out);
        }
        text
    }
}

impl fmt::Display for TargetVerdict {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{:8}{}\n{:10}{}", if self.met { "met" } else { "MISSED" }, self.statement, "", self.evidence())
    }
}
