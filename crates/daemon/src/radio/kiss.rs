//! A KISS modem, on a serial port or over TCP. A task keeps the line open, so nothing that the modem does holds the node up.

mod framing;

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use rustix::fs::{FlockOperation, Mode, OFlags, flock};
use serial2_tokio::SerialPort;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};

use crate::Fault;
use crate::settings::KissLine;

const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A line that takes nothing for this long is opened anew.
const PATIENCE: Duration = Duration::from_secs(5);
/// Datagrams that waited longer would be stale, and would go on air in a burst that no duty cycle had allowed for.
const QUEUED_TO_SEND: usize = 4;
const QUEUED_TO_READ: usize = 64;

pub struct KissRadio {
    to_send: mpsc::Sender<Vec<u8>>,
    news: mpsc::Receiver<News>,
    retry: Arc<Notify>,
    pub fault: Fault,
}

enum News {
    Opened,
    Heard(Vec<u8>),
    Failed(String),
}

impl KissRadio {
    pub fn open(name: &str, line: KissLine, baud: u32) -> Self {
        let ((to_send, frames), (tell, news)) = (mpsc::channel(QUEUED_TO_SEND), mpsc::channel(QUEUED_TO_READ));
        let retry = Arc::new(Notify::new());
        tokio::spawn(Attendant { frames, tell, retry: retry.clone() }.run(line, baud));
        Self { to_send, news, retry, fault: Fault::new(format!("radio {name}")) }
    }

    pub fn send(&self, datagram: &[u8]) {
        _ = self.to_send.try_send(framing::encode(datagram));
    }

    pub fn retry_now(&self) {
        self.retry.notify_one();
    }

    pub fn receive(&mut self, cx: &mut Context, mut each: impl FnMut(&mut [u8])) -> bool {
        let mut any = false;
        while let Poll::Ready(Some(news)) = self.news.poll_recv(cx) {
            match news {
                News::Opened => self.fault.clear(),
                News::Failed(cause) => self.fault.fail(cause),
                News::Heard(mut datagram) => {
                    each(&mut datagram);
                    any = true;
                }
            }
        }
        any
    }
}

struct Attendant {
    frames: mpsc::Receiver<Vec<u8>>,
    tell: mpsc::Sender<News>,
    retry: Arc<Notify>,
}

impl Attendant {
    /// Ends once its radio has been dropped.
    async fn run(mut self, line: KissLine, baud: u32) {
        while !self.tell.is_closed() {
            let Err(cause) = self.open_and_serve(&line, baud).await;
            _ = self.tell.send(News::Failed(format!("the modem at {line}: {cause}"))).await;
            _ = timeout(RETRY_AFTER, self.retry.notified()).await;
            while self.frames.try_recv().is_ok() {}
        }
    }

    async fn open_and_serve(&mut self, line: &KissLine, baud: u32) -> io::Result<Infallible> {
        match line {
            KissLine::Serial(path) => {
                // The lock comes first, so that a port which another program uses keeps its settings.
                let locked =
                    rustix::fs::open(path, OFlags::NOCTTY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
                flock(&locked, FlockOperation::NonBlockingLockExclusive)
                    .map_err(|_| io::Error::other("another program has locked the port"))?;
                let mut port = SerialPort::open(path, baud)?;
                let watched = port.try_clone()?;
                let failure = tokio::select! {
                    failure = self.serve(&mut port) => failure,
                    failure = watch_speed(&watched) => failure,
                };
                // Closing a port blocks until its output has drained, which a stuck one's never does.
                _ = port.discard_buffers();
                failure
            }
            KissLine::Tcp(address) => {
                let stream = timeout(PATIENCE, TcpStream::connect(address.as_str())).await??;
                stream.set_nodelay(true)?;
                // A modem that loses its power closes nothing.
                let socket = SockRef::from(&stream);
                socket.set_tcp_keepalive(&TcpKeepalive::new().with_time(PATIENCE).with_interval(RETRY_AFTER))?;
                socket.set_tcp_user_timeout(Some(2 * PATIENCE))?;
                self.serve(stream).await
            }
        }
    }

    async fn serve(&mut self, line: impl AsyncRead + AsyncWrite) -> io::Result<Infallible> {
        let (reader, mut writer) = tokio::io::split(line);
        let mut reader = BufReader::new(reader);
        _ = self.tell.send(News::Opened).await;
        let reading = async {
            loop {
                _ = self.tell.send(News::Heard(framing::read_datagram(&mut reader).await?)).await;
            }
        };
        let writing = async {
            loop {
                let frame = self.frames.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
                timeout(PATIENCE, writer.write_all(&frame)).await??;
            }
        };
        tokio::select! {
            failure = reading => failure,
            failure = writing => failure,
        }
    }
}

/// A program that ignores the lock can still set the port, and a wrong speed gives no error.
async fn watch_speed(port: &SerialPort) -> io::Result<Infallible> {
    let own = port.get_configuration()?.get_baud_rate()?;
    while port.get_configuration()?.get_baud_rate()? == own {
        sleep(PATIENCE).await;
    }
    Err(io::Error::other("another program has changed the port's speed"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_missing_port_is_tried_again_at_once_when_asked() {
        let mut radio = KissRadio::open("lora", KissLine::Serial("/nonexistent/ttyUSB0".into()), 9600);
        let began = tokio::time::Instant::now();
        for _ in 0..2 {
            assert!(matches!(radio.news.recv().await, Some(News::Failed(_))));
            radio.retry_now();
        }
        assert!(began.elapsed() < RETRY_AFTER);
    }
}
