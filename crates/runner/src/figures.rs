//! What a run cost, and whether the machines kept up with it. A run's record says nothing of either.

use std::fmt;
use std::ops::AddAssign;
use std::time::Duration;

use embermesh_bundle::NodeId;
use serde::{Deserialize, Serialize};

/// The emulator has kept up if 99% of datagrams left it within this long of when they were due.
const ON_TIME: Duration = Duration::from_millis(10);
const FAULT_ON_TIME_S: f64 = 1.0;

/// Cores are averages from time 0 to the end, so they leave out start-up and the backlog.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Figures {
    pub emulator: EmulatorFigures,
    pub shares: Vec<ShareFigures>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct EmulatorFigures {
    pub cores: f64,
    pub taken_in: u64,
    /// Datagrams that were malformed, from no known radio, or larger than the radio's MTU.
    pub rejected: u64,
    /// Lost at the emulator's own socket, outside the radio model.
    pub kernel_drops: u64,
    pub lateness: Lateness,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ShareFigures {
    pub node_cores: f64,
    /// For the applications, the faults and these measurements.
    pub runner_cores: f64,
    /// The largest sample of each node.
    pub pss_bytes: Vec<(NodeId, u64)>,
    /// Lost at the sockets of nodes that no fault pauses.
    pub kernel_drops: u64,
    /// The longest that a step of a fault took to be done, from when it was due.
    pub fault_lag_s: f64,
    pub power_cuts: PowerCuts,
    pub crashes: Vec<Crash>,
    /// The first call to a node that failed in a way that no fault explains.
    pub failed_call: Option<String>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PowerCuts {
    pub count: usize,
    pub unsynced_writes: usize,
    /// Those of them that were lost or torn.
    pub lost_writes: usize,
}

impl AddAssign for PowerCuts {
    fn add_assign(&mut self, other: Self) {
        self.count += other.count;
        self.unsynced_writes += other.unsynced_writes;
        self.lost_writes += other.lost_writes;
    }
}

/// A node that ended when no fault told it to.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Crash {
    pub node: NodeId,
    pub status: String,
    pub last_words: String,
}

/// How long after they were due datagrams left the emulator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lateness {
    /// Entry `n` counts those that were at most `GROWTH` to the `n` microseconds late, and are in no earlier entry.
    counts: Vec<u64>,
    most_s: f64,
}

impl Lateness {
    const GROWTH: f64 = 1.03;

    pub(crate) fn note(&mut self, late: Duration) {
        let step = (late.as_secs_f64() * 1e6).log(Self::GROWTH).ceil() as usize;
        self.counts.resize(self.counts.len().max(step + 1), 0);
        self.counts[step] += 1;
        self.most_s = self.most_s.max(late.as_secs_f64());
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(mine, theirs)| *mine += theirs);
        self.most_s = self.most_s.max(other.most_s);
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Rounded up.
    pub fn percentile(&self, percent: u64) -> Duration {
        let mut left = (self.count() * percent).div_ceil(100);
        let step = self.counts.iter().position(|&count| {
            left = left.saturating_sub(count);
            left == 0
        });
        Duration::from_secs_f64(self.most_s.min(Self::GROWTH.powi(step.unwrap_or(0) as i32) / 1e6))
    }
}

impl Figures {
    pub fn crashes(&self) -> impl Iterator<Item = &Crash> {
        self.shares.iter().flat_map(|share| &share.crashes)
    }

    /// The ways in which the nodes met worse conditions than the workload describes.
    pub fn warnings(&self) -> Vec<String> {
        let EmulatorFigures { rejected, kernel_drops, lateness, .. } = &self.emulator;
        let node_drops: u64 = self.shares.iter().map(|share| share.kernel_drops).sum();
        let fault_lag_s = self.shares.iter().map(|share| share.fault_lag_s).fold(0.0, f64::max);
        let late = lateness.percentile(99);
        let warnings = [
            (late > ON_TIME).then(|| {
                format!("the emulator could not keep up: 1% of datagrams were {late:.0?} late or more; free some cores")
            }),
            (*kernel_drops > 0).then(|| {
                format!("the kernel dropped {kernel_drops} datagrams at the emulator; raise net.core.rmem_max")
            }),
            (node_drops > 0).then(|| format!("the kernel dropped {node_drops} datagrams that nodes were slow to read")),
            (*rejected > 0).then(|| format!("{rejected} datagrams were malformed or larger than their radio's MTU")),
            (fault_lag_s > FAULT_ON_TIME_S).then(|| format!("a fault was carried out {fault_lag_s:.1} s late")),
            self.shares.iter().find_map(|share| share.failed_call.clone()),
        ];
        warnings.into_iter().flatten().collect()
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let EmulatorFigures { cores: emulator, taken_in, lateness, .. } = &self.emulator;
        let nodes: f64 = self.shares.iter().map(|share| share.node_cores).sum();
        let runner: f64 = self.shares.iter().map(|share| share.runner_cores).sum();
        let all = nodes + emulator + runner;
        writeln!(f, "CPU       {all:.2} cores: nodes {nodes:.2}, emulator {emulator:.2}, applications {runner:.2}")?;

        let sizes = self.shares.iter().flat_map(|share| &share.pss_bytes);
        let mut sizes: Vec<_> = sizes.map(|&(node, bytes)| (bytes, node)).collect();
        sizes.sort_unstable();
        if let Some(&(most, node)) = sizes.last() {
            let [median, most] = [sizes[sizes.len() / 2].0, most].map(|bytes| bytes as f64 / 1e6);
            writeln!(f, "memory    peak PSS a node: median {median:.2} MB, most {most:.2} MB (node {node})")?;
        }

        let [median, p99, most] = [50, 99, 100].map(|percent| lateness.percentile(percent).as_secs_f64() * 1e3);
        writeln!(f, "emulator  {taken_in} datagrams in, {} out", lateness.count())?;
        writeln!(f, "          late by {median:.1} ms at the median, {p99:.1} ms at p99, {most:.1} ms at most")?;

        let mut cuts = PowerCuts::default();
        self.shares.iter().for_each(|share| cuts += share.power_cuts);
        if let PowerCuts { count: count @ 1.., unsynced_writes, lost_writes } = cuts {
            writeln!(
                f,
                "power     cut {count} times; of {unsynced_writes} unsynced writes, {lost_writes} were lost or torn"
            )?;
        }
        self.warnings().iter().try_for_each(|warning| writeln!(f, "warning: {warning}"))?;
        self.crashes().try_for_each(|crash| writeln!(f, "error: {crash}"))
    }
}

impl fmt::Display for Crash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "node {} ended by itself ({}): {}", self.node, self.status, self.last_words)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn warnings(late_in_a_thousand: usize) -> Vec<String> {
        let mut emulator = EmulatorFigures::default();
        for index in 0..1000 {
            emulator.lateness.note(Duration::from_micros(if index < late_in_a_thousand { 3_000_000 } else { 250 }));
        }
        Figures { emulator, shares: Vec::new() }.warnings()
    }

    #[test]
    fn the_emulator_owns_up_when_over_one_datagram_in_a_hundred_is_late() {
        assert_eq!(warnings(10), [""; 0]);
        assert!(warnings(11)[0].contains("could not keep up: 1% of datagrams were 3s late"));
    }
}
