//! Drivers for modems. Each sets up its radio, watches it, and starts afresh after any failure.
//!
//! A driver runs as a task of its own, so nothing that a modem does holds the node up.

mod framing;
mod host;
mod kiss;
mod line;
mod meshcore;
mod rnode;
mod sx1262;
mod watch;

use std::sync::Arc;
use std::task::{Context, Poll};

use embermesh_phy::{Frequency, Waveform};
use tokio::sync::{Notify, mpsc};
use tokio::time::Instant;

use self::host::Host;
pub use self::line::Address;
pub use self::sx1262::{Board, Pins, TcxoVolts};

/// The link hands over a burst at once, and a modem may take one frame at a time.
const QUEUED_TO_SEND: usize = 16;
const QUEUED_TO_READ: usize = 128;

/// What a driver sets its radio to.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    pub waveform: Waveform,
    pub frequency: Frequency,
    pub power_dbm: i8,
}

#[derive(Clone, Debug)]
pub enum Device {
    /// Any modem that has been set up by other means.
    Kiss {
        address: Address,
        baud: u32,
    },
    Rnode {
        address: Address,
        baud: u32,
        tuning: Tuning,
    },
    Meshcore {
        address: Address,
        baud: u32,
        tuning: Tuning,
    },
    Sx1262 {
        board: Board,
        tuning: Tuning,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Signal {
    pub rssi_dbm: f32,
    /// FSK has none.
    pub snr_db: Option<f32>,
}

#[derive(Debug, PartialEq)]
pub enum News {
    Works,
    Fails(String),
    Heard(Vec<u8>),
    /// Of the last datagram that was heard.
    Signal(Signal),
    NoiseDbm(f32),
}

/// Dropping it ends its driver.
pub struct Modem {
    to_send: mpsc::Sender<(Instant, Vec<u8>)>,
    news: mpsc::Receiver<News>,
    retry: Arc<Notify>,
}

impl Modem {
    /// Call it within a tokio runtime.
    pub fn open(device: Device) -> std::io::Result<Self> {
        let ((to_send, datagrams), (tell, news)) = (mpsc::channel(QUEUED_TO_SEND), mpsc::channel(QUEUED_TO_READ));
        let retry = Arc::new(Notify::new());
        let host = |place: &dyn ToString| Host::new(place.to_string(), datagrams, tell, retry.clone());
        match device {
            Device::Kiss { address, baud } => drop(tokio::spawn(host(&address).attend(kiss::Kiss { address, baud }))),
            Device::Rnode { address, baud, tuning } => {
                tokio::spawn(host(&address).attend(rnode::Rnode::new(address, baud, tuning)));
            }
            Device::Meshcore { address, baud, tuning } => {
                tokio::spawn(host(&address).attend(meshcore::Meshcore { address, baud, tuning }));
            }
            // Transfers on SPI block, and a busy node must not delay a frame.
            Device::Sx1262 { board, tuning } => {
                let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
                let host = host(&board.spi.display());
                let attend = move || runtime.block_on(host.attend(sx1262::Sx1262 { board, tuning }));
                std::thread::Builder::new().name("sx1262".into()).spawn(attend)?;
            }
        }
        Ok(Self { to_send, news, retry })
    }

    /// A datagram that cannot be sent soon is lost, as it might have been on air.
    pub fn send(&self, datagram: &[u8]) {
        _ = self.to_send.try_send((Instant::now(), datagram.to_vec()));
    }

    /// Cuts short the pause after a failure.
    pub fn retry_now(&self) {
        self.retry.notify_one();
    }

    /// If there is none, the task is woken when there is.
    pub fn poll_news(&mut self, cx: &mut Context) -> Option<News> {
        match self.news.poll_recv(cx) {
            Poll::Ready(news) => news,
            Poll::Pending => None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_missing_port_is_tried_again_at_once_when_asked() {
        let address = Address::Serial("/nonexistent/ttyUSB0".into());
        let mut modem = Modem::open(Device::Kiss { address, baud: 9600 }).unwrap();
        let began = Instant::now();
        for _ in 0..2 {
            assert!(matches!(modem.news.recv().await, Some(News::Fails(_))));
            modem.retry_now();
        }
        assert!(began.elapsed() < host::TICK);
    }
}
