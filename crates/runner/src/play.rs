//! One share's part in a run, from the backlog to the stopped nodes' disks.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use embermesh_bundle::NodeId;
use embermesh_client::Client;
use embermesh_lab::faults::{self, Step};
use embermesh_lab::{Event, Log, Script};
use embermesh_workload::FaultKind;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::runtime::Runtime;
use tokio::sync::oneshot::error::TryRecvError;
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;

use crate::application::{self, Stage};
use crate::clock::Clock;
use crate::figures::ShareFigures;
use crate::fleet::{Fleet, Host, Monitor};
use crate::seat::Seat;

const TICK: Duration = Duration::from_millis(100);
const BACKLOG_STALLED_AFTER: Duration = Duration::from_secs(120);
const APPLICATION_THREADS: usize = 2;
const FAULT_THREADS: usize = 32;

/// Is shown a run as it goes.
pub trait Watcher {
    /// `t_s` is negative while the backlog loads. `fresh` is what this share's applications saw since the last call.
    fn show(&mut self, t_s: f64, fresh: &[Event]);
}

struct Play<'a> {
    fleet: &'a Fleet,
    seat: &'a Seat,
    watcher: &'a mut dyn Watcher,
    events_shown: usize,
    stage: Stage,
    steps: FxHashMap<NodeId, Vec<Step>>,
    runtime: Runtime,
}

pub fn play(
    script: &Arc<Script>,
    fleet: &Fleet,
    seat: &Seat,
    watcher: &mut dyn Watcher,
) -> Result<(Log, ShareFigures)> {
    let workload = &script.workload;
    let mut steps: FxHashMap<_, Vec<_>> = FxHashMap::default();
    for step in faults::steps(&workload.faults).into_iter().filter(|step| step.at_s < workload.duration_s) {
        steps.entry(step.node).or_default().push(step);
    }
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(APPLICATION_THREADS)
        .max_blocking_threads(FAULT_THREADS)
        .enable_all()
        .build()?;
    let (announce_zero, zero) = watch::channel(None);
    let (clock, log, failed_call) = (Clock::from(Instant::now()), Arc::default(), Arc::default());
    let stage = Stage { script: Arc::clone(script), clock, log, failed_call, zero };
    let mut play = Play { fleet, seat, watcher, events_shown: 0, stage, steps, runtime };

    play.load_backlog()?;
    let zero = seat.await_start()?;
    play.stage.log.lock().start_clock(clock.at(zero));
    announce_zero.send_replace(Some(clock.at(zero)));
    let paused = workload.faults.iter().filter(|fault| fault.kind == FaultKind::Pause).map(|fault| fault.node);
    thread::sleep(zero.saturating_duration_since(Instant::now()));
    let monitor = Monitor::start(fleet.clone(), paused.collect());
    let fault_lag = play.follow_clock(zero)?;

    let Play { runtime, stage, .. } = play;
    drop(runtime);
    let failed_call = stage.failed_call.get().cloned();
    let mut figures = ShareFigures { fault_lag_s: fault_lag.as_secs_f64(), failed_call, ..monitor.finish() };
    let mut log = std::mem::take(&mut *stage.log.lock());
    let ended_at = clock.now();
    for (host, holdings) in fleet.hosts.iter().zip(fleet.stop()?) {
        let mut host = host.lock();
        log.note_holdings(ended_at, host.node, &holdings);
        log.note_disk(ended_at, host.node, host.peak_disk_bytes);
        figures.crashes.append(&mut host.crashes);
        figures.power_cuts += host.power_cuts;
    }
    Ok((log, figures))
}

impl Play<'_> {
    /// Starts the applications, and returns when every node has taken as much of its backlog as it will.
    fn load_backlog(&mut self) -> Result<()> {
        let mut loading = Vec::new();
        for host in &self.fleet.hosts {
            let host = host.lock();
            let (loaded, is_loaded) = oneshot::channel();
            let (client, steps) =
                (Client::unix(host.socket()), self.steps.get(&host.node).cloned().unwrap_or_default());
            self.runtime.spawn(application::play(self.stage.clone(), host.node, client, steps, loaded));
            loading.push((host.node, is_loaded));
        }
        let mut last_progress = Instant::now();
        while let Some(&(node, _)) = loading.first() {
            if last_progress.elapsed() > BACKLOG_STALLED_AFTER {
                let cause = self.stage.failed_call.get().map_or("it does not answer", String::as_str);
                bail!("node {node} neither accepts nor refuses its backlog: {cause}");
            }
            thread::sleep(TICK);
            self.fleet.check()?;
            self.seat.check()?;
            loading.retain_mut(|(_, is_loaded)| is_loaded.try_recv() == Err(TryRecvError::Empty));
            if self.show(f64::NEG_INFINITY) > 0 {
                last_progress = Instant::now();
            }
        }
        Ok(())
    }

    /// Carries out the faults until the workload's time is up. Returns the most by which a step was late.
    fn follow_clock(&mut self, zero: Instant) -> Result<Duration> {
        let mut faults = JoinSet::new();
        for host in &self.fleet.hosts {
            if let Some(steps) = self.steps.remove(&host.lock().node) {
                faults.spawn_on(inflict(Arc::clone(host), steps, zero), self.runtime.handle());
            }
        }
        let end = zero + Duration::from_secs_f64(self.stage.script.workload.duration_s);
        let mut lag = Duration::ZERO;
        while let Some(left) = end.checked_duration_since(Instant::now()) {
            thread::sleep(left.min(TICK));
            self.seat.check()?;
            while let Some(done) = faults.try_join_next() {
                lag = lag.max(done??);
            }
            self.show(zero.elapsed().as_secs_f64());
        }
        while let Some(done) = self.runtime.block_on(faults.join_next()) {
            lag = lag.max(done??);
        }
        Ok(lag)
    }

    /// Returns how many events were new. They are copied, so that a slow terminal cannot hold up the applications.
    fn show(&mut self, t_s: f64) -> usize {
        let fresh = self.stage.log.lock().events()[self.events_shown..].to_vec();
        self.events_shown += fresh.len();
        self.watcher.show(t_s, &fresh);
        fresh.len()
    }
}

/// One node's steps are done in order, and never wait for another node's.
async fn inflict(host: Arc<Mutex<Host>>, steps: Vec<Step>, zero: Instant) -> Result<Duration> {
    let mut lag = Duration::ZERO;
    for Step { at_s, action, .. } in steps {
        let (due, host) = (zero + Duration::from_secs_f64(at_s), Arc::clone(&host));
        tokio::time::sleep_until(due.into()).await;
        tokio::task::spawn_blocking(move || host.lock().apply(action)).await??;
        lag = lag.max(due.elapsed());
    }
    Ok(lag)
}
