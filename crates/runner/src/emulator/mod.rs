//! The link emulator: a process between the nodes' UDP sockets, which also keeps the shares of a run in step.

mod courier;
mod intake;
mod sleepers;
mod socket;
mod switchboard;
#[cfg(test)]
mod tests;

use std::io::BufReader;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Sender};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use embermesh_lab::Log;
use embermesh_node::Tuning;
use embermesh_workload::Workload;
use parking_lot::Mutex;

use self::intake::Intake;
use self::switchboard::Switchboard;
use crate::Share;
use crate::control::{self, Join, ToEmulator, ToShare, Whole};
use crate::figures::{Figures, ShareFigures};

/// Time for word of the start to reach every share.
const START_NOTICE: Duration = Duration::from_millis(500);
const JOIN_WITHIN: Duration = Duration::from_secs(30);
const MAX_JOIN_BYTES: u64 = 4096;

pub struct Emulator {
    listener: TcpListener,
    switchboard: Switchboard,
    lobby: Lobby,
}

/// What the threads that serve the shares have in common.
struct Lobby {
    origin: Instant,
    fingerprint: String,
    authority_seed: [u8; 32],
    datagram_port: u16,
    members: Mutex<Vec<Member>>,
}

struct Member {
    share: Share,
    tuning: Tuning,
    stream: TcpStream,
}

enum News {
    Ready(Share),
    Finished(Box<(Log, ShareFigures)>),
    Lost(anyhow::Error),
}

impl Emulator {
    /// Listens on `address` for shares, over TCP, and for nodes, over UDP.
    pub fn bind(workload: &Workload, address: SocketAddr) -> Result<Self> {
        let cannot = || format!("cannot listen on {address}");
        let listener = TcpListener::bind(address).with_context(cannot)?;
        let intake = Intake::bind(address, workload.nodes.len()).with_context(cannot)?;
        let lobby = Lobby {
            origin: Instant::now(),
            fingerprint: control::fingerprint(workload),
            authority_seed: rand::random(),
            datagram_port: intake.address()?.port(),
            members: Mutex::default(),
        };
        Ok(Self { listener, switchboard: Switchboard::new(workload, intake), lobby })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Serves one run. It fails, and tells the other shares why, if one of them goes away.
    pub fn serve(self) -> Result<Figures> {
        let Self { listener, switchboard, lobby } = self;
        let lobby = Arc::new(lobby);
        let outcome = conduct(listener, switchboard, &lobby);
        if let Err(error) = &outcome {
            lobby.tell_all(&ToShare::Error(format!("{error:#}")));
        }
        outcome
    }
}

fn conduct(listener: TcpListener, switchboard: Switchboard, lobby: &Arc<Lobby>) -> Result<Figures> {
    let zero = Arc::new(OnceLock::new());
    let switchboard = thread::spawn({
        let zero = Arc::clone(&zero);
        move || switchboard.run(&zero)
    });
    let (report, news) = mpsc::channel();
    thread::spawn({
        let lobby = Arc::clone(lobby);
        move || {
            for stream in listener.incoming().flatten() {
                let (lobby, report) = (Arc::clone(&lobby), report.clone());
                thread::spawn(move || lobby.attend(stream, &report));
            }
        }
    });

    let (mut ready, mut log, mut shares) = (0, Log::default(), Vec::new());
    while zero.get().is_none() || shares.len() < ready {
        match news.recv()? {
            News::Ready(share) => {
                ready += 1;
                if ready == share.count {
                    let at = *zero.get_or_init(|| Instant::now() + START_NOTICE);
                    lobby.tell_all(&ToShare::Start { zero: at - lobby.origin });
                }
            }
            News::Finished(part) => {
                log.merge(part.0);
                shares.push(part.1);
            }
            News::Lost(error) => return Err(error),
        }
    }
    let (air, emulator) = switchboard.join().map_err(|_| anyhow!("the radio model panicked"))??;
    let figures = Figures { emulator, shares };
    lobby.tell_all(&ToShare::Whole(Box::new(Whole { log, air, figures: figures.clone() })));
    Ok(figures)
}

impl Lobby {
    /// A caller that is turned away does not disturb the run.
    fn attend(&self, stream: TcpStream, report: &Sender<News>) {
        let mut input = BufReader::new(stream);
        match self.admit(&mut input) {
            Ok(share) => {
                let last = self.follow(share, &mut input, report);
                let last = last.unwrap_or_else(|error| News::Lost(error.context(format!("lost share {share}"))));
                report.send(last).ok();
            }
            Err(error) => drop(control::send(input.get_ref(), &ToShare::Error(format!("{error:#}")))),
        }
    }

    fn admit(&self, input: &mut BufReader<TcpStream>) -> Result<Share> {
        input.get_ref().set_nodelay(true)?;
        input.get_ref().set_read_timeout(Some(JOIN_WITHIN))?;
        let Join { share, fingerprint, tuning } = control::receive(input, MAX_JOIN_BYTES)?;
        input.get_ref().set_read_timeout(None)?;
        ensure!(fingerprint == self.fingerprint, "it was started with another workload, or is of another version");
        let mut members = self.members.lock();
        for other in members.iter() {
            ensure!(other.share.count == share.count, "share {share} does not fit with share {}", other.share);
            ensure!(other.share != share, "share {share} has already joined");
            ensure!(other.tuning == tuning, "share {} has other routing or custody options", other.share);
        }
        members.push(Member { share, tuning, stream: input.get_ref().try_clone()? });
        Ok(share)
    }

    fn follow(&self, share: Share, input: &mut BufReader<TcpStream>, report: &Sender<News>) -> Result<News> {
        let Self { authority_seed, datagram_port, .. } = *self;
        control::send(input.get_ref(), &ToShare::Welcome { authority_seed, datagram_port })?;
        loop {
            match control::receive(input, u64::MAX)? {
                ToEmulator::AskTime => control::send(input.get_ref(), &ToShare::Time(self.origin.elapsed()))?,
                ToEmulator::Ready => drop(report.send(News::Ready(share))),
                ToEmulator::Finished(part) => return Ok(News::Finished(part)),
            }
        }
    }

    /// A share that has gone is noticed by the thread that reads from it.
    fn tell_all(&self, message: &ToShare) {
        for member in self.members.lock().iter() {
            control::send(&member.stream, message).ok();
        }
    }
}
