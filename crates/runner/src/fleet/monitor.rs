//! Samples the nodes from outside while the clock runs: disk, memory, CPU, socket overflows and crashes.

use std::sync::mpsc::{self, RecvTimeoutError, Sender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use embermesh_bundle::NodeId;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Fleet;
use crate::figures::ShareFigures;
use crate::gauges;

const SAMPLE_DISKS_EVERY: Duration = Duration::from_millis(100);
/// Large fleets are sampled less often, so that each kind of sampling takes about a fiftieth of a core.
const REST_PER_WORK: u32 = 50;
const SAMPLE_PROCESSES_EVERY: Duration = Duration::from_secs(2);

pub struct Monitor {
    stop: Sender<()>,
    thread: JoinHandle<ShareFigures>,
}

struct Samples {
    fleet: Fleet,
    pss_bytes: FxHashMap<NodeId, u64>,
    /// By the socket's inode.
    overflows: FxHashMap<u64, u64>,
    /// A paused node's socket is bound to overflow.
    may_overflow: FxHashSet<NodeId>,
}

impl Monitor {
    pub fn start(fleet: Fleet, may_overflow: FxHashSet<NodeId>) -> Self {
        let (stop, stopped) = mpsc::channel();
        let thread = thread::spawn(move || {
            let mut samples =
                Samples { fleet, may_overflow, pss_bytes: FxHashMap::default(), overflows: FxHashMap::default() };
            let (began, nodes_before, own_before) = (Instant::now(), samples.node_cpu(), gauges::own_cpu());
            let mut processes_due = began;
            loop {
                let rest = rest_after(SAMPLE_DISKS_EVERY, || samples.sample_disks());
                if Instant::now() >= processes_due {
                    processes_due = Instant::now() + rest_after(SAMPLE_PROCESSES_EVERY, || samples.sample_processes());
                }
                if stopped.recv_timeout(rest) != Err(RecvTimeoutError::Timeout) {
                    break;
                }
            }
            let cores =
                |before: Duration, after: Duration| after.saturating_sub(before).div_duration_f64(began.elapsed());
            let (node_cores, runner_cores) =
                (cores(nodes_before, samples.node_cpu()), cores(own_before, gauges::own_cpu()));
            samples.sample_processes();
            let mut pss_bytes = Vec::from_iter(samples.pss_bytes);
            pss_bytes.sort_unstable();
            let kernel_drops = samples.overflows.values().sum();
            ShareFigures { node_cores, runner_cores, pss_bytes, kernel_drops, ..ShareFigures::default() }
        });
        Self { stop, thread }
    }

    /// Fills in only the figures that it samples.
    pub fn finish(self) -> ShareFigures {
        drop(self.stop);
        self.thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

fn rest_after(least: Duration, work: impl FnOnce()) -> Duration {
    let before = gauges::thread_cpu();
    work();
    least.max((gauges::thread_cpu() - before) * REST_PER_WORK)
}

impl Samples {
    fn sample_disks(&self) {
        for host in &self.fleet.hosts {
            let mut host = host.lock();
            host.look_for_crash();
            host.measure_disk();
        }
    }

    fn sample_processes(&mut self) {
        let overflows = gauges::udp_overflows();
        for (node, pid) in self.processes() {
            if let Some(bytes) = gauges::pss_bytes(pid) {
                self.pss_bytes.entry(node).and_modify(|most| *most = bytes.max(*most)).or_insert(bytes);
            }
            if !overflows.is_empty() && !self.may_overflow.contains(&node) {
                let own = gauges::socket_inodes(pid).into_iter().filter_map(|inode| overflows.get_key_value(&inode));
                self.overflows.extend(own.map(|(&inode, &count)| (inode, count)));
            }
        }
    }

    /// Counts the processes that faults have killed, too.
    fn node_cpu(&self) -> Duration {
        self.processes().into_iter().map(|(_, pid)| gauges::process_cpu(pid)).sum::<Duration>() + gauges::reaped_cpu()
    }

    fn processes(&self) -> Vec<(NodeId, i32)> {
        self.fleet.hosts.iter().map(|host| host.lock()).filter_map(|host| Some((host.node, host.pid()?))).collect()
    }
}
