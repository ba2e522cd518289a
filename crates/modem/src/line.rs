//! The serial port or TCP connection to a modem that speaks in KISS frames.

use std::fmt;
use std::os::fd::OwnedFd;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use rustix::fs::{FlockOperation, Mode, OFlags, flock};
use serde::{Deserialize, Serialize};
use serial2_tokio::SerialPort;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::framing;
use crate::host::{PATIENCE_TICKS, TICK};

/// A line that takes nothing for this long is opened anew.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Address {
    /// A host and a port.
    Tcp(String),
    /// The path of a device.
    Serial(String),
}

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let is_whole = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<std::num::NonZeroU16>().is_ok();
        match text.strip_prefix("tcp://") {
            Some(address) if address.rsplit_once(':').is_some_and(is_whole) => Ok(Self::Tcp(address.to_owned())),
            None if text.starts_with('/') => Ok(Self::Serial(text)),
            _ => Err("`kiss` is a serial port, such as \"/dev/ttyUSB0\", or a host and port, as in \
                      \"tcp://127.0.0.1:8001\", and so is `device`"),
        }
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Tcp(address) => write!(f, "tcp://{address}"),
            Self::Serial(path) => f.write_str(path),
        }
    }
}

impl From<Address> for String {
    fn from(address: Address) -> Self {
        address.to_string()
    }
}

pub struct Line {
    wire: Wire,
    unread: Vec<u8>,
}

enum Wire {
    Serial { port: SerialPort, baud: u32, _lock: OwnedFd },
    Tcp(TcpStream),
}

impl Line {
    pub async fn open(address: &Address, baud: u32) -> Result<Self> {
        let wire = match address {
            Address::Serial(path) => {
                // The lock comes first, so that a port which another program uses keeps its settings.
                let lock = rustix::fs::open(path, OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
                flock(&lock, FlockOperation::NonBlockingLockExclusive)
                    .map_err(|_| anyhow!("another program has locked the port"))?;
                let port = SerialPort::open(path, baud)?;
                Wire::Serial { baud: port.get_configuration()?.get_baud_rate()?, port, _lock: lock }
            }
            Address::Tcp(address) => {
                let stream = timeout(PATIENCE, TcpStream::connect(address.as_str())).await??;
                stream.set_nodelay(true)?;
                // A modem that loses its power closes nothing.
                let socket = SockRef::from(&stream);
                socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PATIENCE).with_interval(TICK))?;
                socket.set_tcp_user_timeout(Some(2 * PATIENCE))?;
                Wire::Tcp(stream)
            }
        };
        Ok(Self { wire, unread: Vec::new() })
    }

    /// A command byte and its data. It may be cancelled, and then loses nothing.
    pub async fn read(&mut self) -> Result<Vec<u8>> {
        loop {
            if let Some(frame) = framing::take_frame(&mut self.unread) {
                return Ok(frame);
            }
            self.unread.reserve(1024);
            let bytes = match &mut self.wire {
                Wire::Serial { port, .. } => port.read_buf(&mut self.unread).await?,
                Wire::Tcp(stream) => stream.read_buf(&mut self.unread).await?,
            };
            ensure!(bytes > 0, "it has hung up");
        }
    }

    pub async fn write(&mut self, command: u8, data: &[u8]) -> Result<()> {
        let frame = framing::encode(command, data);
        let written = match &mut self.wire {
            Wire::Serial { port, .. } => timeout(PATIENCE, port.write_all(&frame)).await,
            Wire::Tcp(stream) => timeout(PATIENCE, stream.write_all(&frame)).await,
        };
        Ok(written.context("it takes no more bytes")??)
    }

    /// Repeats a question each second until a frame begins with `answer`, and returns the rest of that frame.
    pub async fn ask(&mut self, command: u8, data: &[u8], answer: &[u8]) -> Result<Option<Vec<u8>>> {
        for _ in 0..PATIENCE_TICKS {
            self.write(command, data).await?;
            let answered = async {
                loop {
                    if let Some(rest) = self.read().await?.strip_prefix(answer) {
                        return Ok(Some(rest.to_vec()));
                    }
                }
            };
            if let Ok(outcome) = timeout(TICK, answered).await {
                return outcome;
            }
        }
        Ok(None)
    }

    /// A program that ignores the lock can still set the port, and a wrong speed gives no error.
    pub fn check_speed(&self) -> Result<()> {
        if let Wire::Serial { port, baud, .. } = &self.wire {
            ensure!(
                port.get_configuration()?.get_baud_rate()? == *baud,
                "another program has changed the port's speed"
            );
        }
        Ok(())
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        // Closing a port blocks until its output has drained, which a stuck one's never does.
        if let Wire::Serial { port, .. } = &self.wire {
            _ = port.discard_buffers();
        }
    }
}
