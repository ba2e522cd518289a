//! The emulator's port: several sockets that are read as one, in order of arrival.
//!
//! The kernel caps each socket's buffer, and a fleet whose nodes all meet at once overflows one. It deals the senders
//! out among the sockets that share a port, so their buffers add up.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, ppoll};

use super::socket::{Received, StampedSocket};

const NODES_PER_SOCKET: usize = 128;
const MAX_SOCKETS: usize = 64;
/// Longer than any radio's datagram in its envelope, so that one that is too large shows.
const BUFFER_BYTES: usize = 2048;

pub struct Intake(Vec<StampedSocket>);

impl Intake {
    pub fn bind(address: SocketAddr, nodes: usize) -> io::Result<Self> {
        let mut sockets = vec![StampedSocket::bind(address)?];
        for _ in 1..nodes.div_ceil(NODES_PER_SOCKET).min(MAX_SOCKETS) {
            sockets.push(sockets[0].sibling()?);
        }
        Ok(Self(sockets))
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.0[0].address()
    }

    /// Handles to send on, without end. Threads that send on different sockets do not contend.
    pub fn senders(&self) -> impl Iterator<Item = io::Result<UdpSocket>> {
        self.0.iter().cycle().map(StampedSocket::sender)
    }

    /// Everything that arrived by `until`, and a little of what came since. It does not wait.
    pub fn take(&mut self, until: Instant) -> io::Result<Vec<(Received, Vec<u8>)>> {
        let (ready, mut all, mut buffer) = (self.wait(Duration::ZERO)?, Vec::new(), [0; BUFFER_BYTES]);
        for index in ready {
            while let Some(received) = self.0[index].receive(&mut buffer)? {
                all.push((received, buffer[..received.len].to_vec()));
                if received.at > until {
                    break;
                }
            }
        }
        all.sort_by_key(|(received, _)| received.at);
        Ok(all)
    }

    /// Waits up to `limit` for a datagram, and says which sockets have one.
    pub fn wait(&self, limit: Duration) -> io::Result<Vec<usize>> {
        let mut fds: Vec<_> = self.0.iter().map(|socket| PollFd::new(socket.as_fd(), PollFlags::POLLIN)).collect();
        match ppoll(&mut fds, Some(limit.into()), None) {
            Ok(_) | Err(Errno::EINTR) => Ok((0..fds.len()).filter(|&index| fds[index].any() == Some(true)).collect()),
            Err(error) => Err(error.into()),
        }
    }

    pub fn overflows(&self) -> u64 {
        self.0.iter().map(StampedSocket::overflows).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn senders_share_the_sockets_and_each_ones_datagrams_keep_their_order() {
        let mut intake = Intake::bind(([127, 0, 0, 1], 0).into(), 8 * NODES_PER_SOCKET).unwrap();
        let senders: Vec<_> = (0..40).map(|_| UdpSocket::bind("127.0.0.1:0").unwrap()).collect();
        for (number, sender) in (0..5).flat_map(|number| senders.iter().map(move |sender| (number, sender))) {
            sender.send_to(&[number], intake.address().unwrap()).unwrap();
        }
        std::thread::sleep(Duration::from_millis(200));
        assert!(intake.wait(Duration::ZERO).unwrap().len() > 1);
        let all = intake.take(Instant::now() + Duration::from_secs(60)).unwrap();
        assert!(all.is_sorted_by_key(|(received, _)| received.at));
        for sender in senders {
            let own = all.iter().filter(|(received, _)| received.from == sender.local_addr().unwrap());
            assert_eq!(own.map(|(_, bytes)| bytes[0]).collect::<Vec<_>>(), [0, 1, 2, 3, 4]);
        }
    }
}
