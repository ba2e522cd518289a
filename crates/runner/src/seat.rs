//! A share's connection to the emulator.

use std::io::{BufReader, ErrorKind};
use std::net::{SocketAddr, TcpStream};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use embermesh_lab::Log;

use crate::control::{self, Join, ToEmulator, ToShare, Whole};
use crate::figures::ShareFigures;

/// The commands on several machines may be started in any order, within this long.
const CONNECT_WITHIN: Duration = Duration::from_secs(60);
const CLOCK_SAMPLES: usize = 16;

pub struct Seat {
    stream: TcpStream,
    incoming: Receiver<Result<ToShare>>,
}

pub struct Welcome {
    pub authority_seed: [u8; 32],
    /// Where nodes send their datagrams.
    pub emulator: SocketAddr,
}

impl Seat {
    pub fn join(address: &str, join: &Join) -> Result<(Self, Welcome)> {
        let stream = connect(address)?;
        stream.set_nodelay(true)?;
        let mut input = BufReader::new(stream.try_clone()?);
        let (forward, incoming) = mpsc::channel();
        thread::spawn(move || {
            loop {
                let message = control::receive(&mut input, u64::MAX);
                let broken = message.is_err();
                if forward.send(message).is_err() || broken {
                    break;
                }
            }
        });
        let seat = Self { stream, incoming };
        control::send(&seat.stream, join)?;
        let Some(ToShare::Welcome { authority_seed, datagram_port }) = seat.receive_within(CONNECT_WITHIN)? else {
            bail!("{address} does not answer as an emulator");
        };
        let emulator = SocketAddr::new(seat.stream.peer_addr()?.ip(), datagram_port);
        Ok((seat, Welcome { authority_seed, emulator }))
    }

    /// Fails if the run is off.
    pub fn check(&self) -> Result<()> {
        self.receive_within(Duration::ZERO)?.map_or(Ok(()), |_| Err(out_of_turn()))
    }

    /// Waits until every share is ready, and returns time 0 on this machine's clock.
    pub fn await_start(&self) -> Result<Instant> {
        let samples: Vec<_> = (0..CLOCK_SAMPLES).map(|_| self.sample_clock()).collect::<Result<_>>()?;
        // The quickest round trip leaves the least doubt about when the emulator read its clock.
        let (_, here, there) = samples.into_iter().min().expect("there are samples");
        let ToShare::Start { zero } = self.ask(&ToEmulator::Ready)? else { return Err(out_of_turn()) };
        Ok(here + zero.saturating_sub(there))
    }

    /// Waits for every other share's part.
    pub fn hand_in(self, log: Log, figures: ShareFigures) -> Result<Whole> {
        match self.ask(&ToEmulator::Finished(Box::new((log, figures))))? {
            ToShare::Whole(whole) => Ok(*whole),
            _ => Err(out_of_turn()),
        }
    }

    fn sample_clock(&self) -> Result<(Duration, Instant, Duration)> {
        let asked_at = Instant::now();
        let ToShare::Time(there) = self.ask(&ToEmulator::AskTime)? else { return Err(out_of_turn()) };
        let round_trip = asked_at.elapsed();
        Ok((round_trip, asked_at + round_trip / 2, there))
    }

    fn ask(&self, message: &ToEmulator) -> Result<ToShare> {
        self.check()?;
        control::send(&self.stream, message).context("lost the emulator")?;
        self.receive_within(Duration::MAX)?.ok_or_else(out_of_turn)
    }

    fn receive_within(&self, limit: Duration) -> Result<Option<ToShare>> {
        match self.incoming.recv_timeout(limit) {
            Ok(Ok(ToShare::Error(reason))) => bail!("the emulator says: {reason}"),
            Ok(message) => message.map(Some).context("lost the emulator"),
            Err(RecvTimeoutError::Timeout) => Ok(None),
            Err(RecvTimeoutError::Disconnected) => bail!("lost the emulator"),
        }
    }
}

fn connect(address: &str) -> Result<TcpStream> {
    let began = Instant::now();
    let mut said_so = false;
    loop {
        match TcpStream::connect(address) {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused && began.elapsed() < CONNECT_WITHIN => {
                if !std::mem::replace(&mut said_so, true) {
                    eprintln!("waiting for `embermesh emulator` to listen on {address}");
                }
                thread::sleep(Duration::from_millis(200));
            }
            outcome => return outcome.with_context(|| format!("cannot reach an emulator at {address}")),
        }
    }
}

fn out_of_turn() -> anyhow::Error {
    anyhow!("the emulator spoke out of turn")
}
