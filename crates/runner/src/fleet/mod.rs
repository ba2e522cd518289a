//! The node processes of one share.

mod enrol;
mod folder;
mod host;
mod monitor;
mod site;
#[cfg(test)]
mod tests;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use embermesh_lab::faults::Action;
use embermesh_node::OnDisk;
use embermesh_workload::Node;
use parking_lot::Mutex;

pub use self::enrol::Enroller;
pub use self::host::Host;
pub use self::monitor::Monitor;
pub use self::site::Site;

/// Enrolling and reading stores wait on the disk, so more threads than cores still help.
const THREADS: usize = 16;
const LISTEN_WITHIN: Duration = Duration::from_secs(120);

#[derive(Clone)]
pub struct Fleet {
    pub hosts: Vec<Arc<Mutex<Host>>>,
}

impl Fleet {
    /// Returns when every node answers on its socket.
    pub fn start(enroller: &Enroller, nodes: &[&Node]) -> Result<Self> {
        let hosts = in_parallel(nodes, |node| {
            let host = enroller.enrol(node).with_context(|| format!("cannot enrol node {}", node.id))?;
            Ok(Arc::new(Mutex::new(host)))
        })?;
        in_parallel(&hosts, |host| host.lock().apply(Action::Start))?;
        for host in &hosts {
            await_listening(&mut host.lock())?;
        }
        Ok(Self { hosts })
    }

    /// Fails if a node has ended by itself.
    pub fn check(&self) -> Result<()> {
        self.hosts.iter().try_for_each(|host| check_alive(&mut host.lock()))
    }

    /// Kills every node, so that no orderly stop can flatter its disk, and returns what each holds.
    pub fn stop(&self) -> Result<Vec<OnDisk>> {
        in_parallel(&self.hosts, |host| host.lock().apply(Action::Kill))?;
        in_parallel(&self.hosts, |host| host.lock().holdings())
    }

    /// Gathers what the nodes wrote to standard error in one file.
    pub fn save_logs(&self, path: &Path) -> Result<()> {
        let save = || {
            let mut out = BufWriter::new(File::create(path)?);
            for host in &self.hosts {
                let host = host.lock();
                host.log().lines().try_for_each(|line| writeln!(out, "node {}: {line}", host.node))?;
            }
            out.flush()
        };
        save().with_context(|| format!("cannot write {}", path.display()))
    }
}

fn await_listening(host: &mut Host) -> Result<()> {
    let began = Instant::now();
    while !host.is_listening() {
        check_alive(host)?;
        ensure!(began.elapsed() < LISTEN_WITHIN, "node {} did not open its socket within {LISTEN_WITHIN:?}", host.node);
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}

fn check_alive(host: &mut Host) -> Result<()> {
    host.look_for_crash();
    host.crashes.first().map_or(Ok(()), |crash| bail!("{crash}"))
}

/// The results are in the order of the items.
fn in_parallel<I: Sync, O: Send>(items: &[I], work: impl Fn(&I) -> Result<O> + Sync) -> Result<Vec<O>> {
    thread::scope(|scope| {
        let chunks = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads: Vec<_> = chunks.map(|chunk| scope.spawn(|| chunk.iter().map(&work).collect::<Vec<_>>())).collect();
        threads
            .into_iter()
            .flat_map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)))
            .collect()
    })
}
