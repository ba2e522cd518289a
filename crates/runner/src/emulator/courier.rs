//! Threads that send landed datagrams to the nodes.
//!
//! Sending costs far more than the radio model does, since the sender pays for waking the receiver.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use super::intake::Intake;
use crate::figures::Lateness;

/// Couriers go by nodes, not by cores. A full machine is shared equally among threads, and one courier among hundreds
/// of busy nodes would get far less than the work they give it.
const NODES_PER_COURIER: usize = 32;
const MAX_COURIERS: usize = 32;
/// Bounds the memory of an emulator that cannot keep up.
const MAX_QUEUED_BATCHES: usize = 1024;

pub struct Parcel {
    pub to: SocketAddr,
    pub bytes: Vec<u8>,
    pub due: Instant,
}

#[derive(Default)]
pub struct Tally {
    pub lateness: Lateness,
    pub failed: u64,
}

pub struct Couriers(Vec<Courier>);

struct Courier {
    batch: Vec<Parcel>,
    queue: SyncSender<Vec<Parcel>>,
    thread: JoinHandle<Tally>,
}

impl Couriers {
    pub fn start(intake: &Intake, nodes: usize) -> io::Result<Self> {
        let start = |socket: io::Result<UdpSocket>| {
            let (socket, (queue, batches)) = (socket?, mpsc::sync_channel(MAX_QUEUED_BATCHES));
            Ok(Courier { batch: Vec::new(), queue, thread: thread::spawn(move || deliver(&socket, batches)) })
        };
        let count = nodes.div_ceil(NODES_PER_COURIER).clamp(1, MAX_COURIERS);
        intake.senders().take(count).map(start).collect::<io::Result<_>>().map(Self)
    }

    /// One address always gets the same courier, so its datagrams keep their order.
    pub fn add(&mut self, parcel: Parcel) {
        let index = usize::from(parcel.to.port()) % self.0.len();
        self.0[index].batch.push(parcel);
    }

    pub fn dispatch(&mut self) {
        for courier in self.0.iter_mut().filter(|courier| !courier.batch.is_empty()) {
            courier.queue.send(std::mem::take(&mut courier.batch)).expect("a courier outlives its queue");
        }
    }

    pub fn finish(self) -> impl Iterator<Item = Tally> {
        self.0.into_iter().map(|Courier { queue, thread, .. }| {
            drop(queue);
            thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

fn deliver(socket: &UdpSocket, batches: Receiver<Vec<Parcel>>) -> Tally {
    let mut tally = Tally::default();
    for Parcel { to, bytes, due } in batches.into_iter().flatten() {
        tally.failed += u64::from(socket.send_to(&bytes, to).is_err());
        tally.lateness.note(due.elapsed());
    }
    tally
}
