//! Passes the nodes' datagrams through the radio model in real time.

use std::net::SocketAddr;
use std::sync::OnceLock;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use embermesh_bundle::{Instant as ModelTime, NodeId};
use embermesh_daemon::emulated::Envelope;
use embermesh_lab::{AirRow, Airspace, Landing};
use embermesh_workload::Workload;
use rustc_hash::FxHashMap;

use super::courier::{Couriers, Parcel, Tally};
use super::intake::Intake;
use super::sleepers::Sleepers;
use super::socket::Received;
use crate::clock::Clock;
use crate::figures::EmulatorFigures;
use crate::gauges;

/// The least time between passes. Datagrams carry their time of arrival, so gathering them costs the model nothing.
const GATHER: Duration = Duration::from_micros(200);
/// Every node waits for this thread and its couriers, so they should not wait for a core behind the nodes.
const NICENESS: i32 = -15;
const LOOK_FOR_START_EVERY: Duration = Duration::from_millis(20);

type Radio = (NodeId, usize);

pub struct Switchboard {
    intake: Intake,
    airspace: Airspace,
    sleepers: Sleepers,
    directory: Directory,
    nodes: usize,
    duration: Duration,
    /// The model's time, which never goes back.
    reached: ModelTime,
    figures: EmulatorFigures,
}

impl Switchboard {
    pub fn new(workload: &Workload, intake: Intake) -> Self {
        Self {
            intake,
            airspace: Airspace::new(workload),
            sleepers: Sleepers::new(workload),
            directory: Directory::default(),
            nodes: workload.nodes.len(),
            duration: Duration::from_secs_f64(workload.duration_s),
            reached: ModelTime::ZERO,
            figures: EmulatorFigures::default(),
        }
    }

    /// Runs until the workload's time is up. Before `zero` no contact is up and nothing is counted.
    pub fn run(mut self, zero: &OnceLock<Instant>) -> Result<(Vec<AirRow>, EmulatorFigures)> {
        // Only a privileged user may do this. For others, the run's figures say how late the emulator was.
        rustix::process::setpriority_process(None, NICENESS).ok();
        let zero = self.await_start(zero)?;
        let (clock, end) = (Clock::from(zero), zero + self.duration);
        let (cpu_before, overflows_before) = (gauges::own_cpu(), self.intake.overflows());
        let mut couriers = Couriers::start(&self.intake, self.nodes)?;
        loop {
            let now = Instant::now().min(end);
            self.take_in(clock, now)?;
            self.reached = self.reached.max(clock.at(now));
            self.hand_out(clock, &mut couriers);
            if now == end {
                break;
            }
            thread::sleep(GATHER.saturating_sub(now.elapsed()));
            let deadline = self.airspace.poll_deadline().map_or(end, |at| clock.real(at).min(end));
            self.intake.wait(deadline.saturating_duration_since(Instant::now()))?;
        }
        for Tally { lateness, failed } in couriers.finish() {
            self.figures.lateness.merge(&lateness);
            self.figures.kernel_drops += failed;
        }
        self.figures.cores = (gauges::own_cpu() - cpu_before).as_secs_f64() / self.duration.as_secs_f64();
        self.figures.kernel_drops += self.intake.overflows() - overflows_before;
        Ok((self.sleepers.finish(self.reached, self.airspace), self.figures))
    }

    fn await_start(&mut self, zero: &OnceLock<Instant>) -> Result<Instant> {
        loop {
            let left = zero.get().map_or(Duration::MAX, |zero| zero.saturating_duration_since(Instant::now()));
            if left.is_zero() {
                return Ok(*zero.wait());
            }
            for (Received { from, .. }, bytes) in self.intake.take(Instant::now())? {
                self.open(&bytes, from);
            }
            self.intake.wait(left.min(LOOK_FOR_START_EVERY))?;
        }
    }

    /// Gives the model everything that arrived by `until`.
    fn take_in(&mut self, clock: Clock, until: Instant) -> Result<()> {
        for (Received { from, at, .. }, bytes) in self.intake.take(until)? {
            self.reached = self.reached.max(clock.at(at.min(until)));
            if let Some((envelope @ Envelope { channel, from, to }, datagram)) = self.open(&bytes, from) {
                if let Some(span) = envelope.sleeps_for(datagram) {
                    self.sleepers.hear(from, channel.into(), self.reached, span, &mut self.airspace);
                    continue;
                }
                self.figures.taken_in += 1;
                let sent = self.airspace.send(self.reached, channel.into(), from, to, datagram);
                self.figures.rejected += u64::from(sent.is_err());
            }
        }
        Ok(())
    }

    /// Learns where the sending radio listens. An empty envelope says only that, and does not go on air.
    fn open<'a>(&mut self, bytes: &'a [u8], address: SocketAddr) -> Option<(Envelope, &'a [u8])> {
        let opened = Envelope::split(bytes).filter(|(one, _)| self.airspace.has_radio(one.from, one.channel.into()));
        self.figures.rejected += u64::from(opened.is_none());
        let (envelope, datagram) = opened?;
        self.directory.learn((envelope.from, envelope.channel.into()), address);
        (!datagram.is_empty()).then_some((envelope, datagram))
    }

    fn hand_out(&mut self, clock: Clock, couriers: &mut Couriers) {
        let mut datagram = Vec::new();
        while let Some(landing @ Landing { at, channel, from, to }) =
            self.airspace.poll_landing(self.reached, &mut datagram)
        {
            if !self.sleepers.is_heard(landing, datagram.len()) {
                continue;
            }
            let Some(&address) = self.directory.addresses.get(&(to, channel)) else { continue };
            let mut bytes = Vec::with_capacity(Envelope::BYTES + datagram.len());
            Envelope { channel: channel as u16, from, to: Some(to) }.write(&mut bytes);
            bytes.extend_from_slice(&datagram);
            couriers.add(Parcel { to: address, bytes, due: clock.real(at) });
        }
        couriers.dispatch();
    }
}

#[derive(Default)]
struct Directory {
    addresses: FxHashMap<Radio, SocketAddr>,
    radios: FxHashMap<SocketAddr, Radio>,
}

impl Directory {
    fn learn(&mut self, radio: Radio, address: SocketAddr) {
        let former_address = self.addresses.insert(radio, address);
        if former_address == Some(address) {
            return;
        }
        former_address.and_then(|former| self.radios.remove(&former));
        // A node that starts may be given a dead node's port. It must not hear that node's neighbours.
        self.radios.insert(address, radio).and_then(|dead| self.addresses.remove(&dead));
    }
}
