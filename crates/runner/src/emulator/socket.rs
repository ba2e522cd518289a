//! A UDP socket that says when each datagram really arrived.
//!
//! The kernel stamps a datagram as it queues it. If the emulator is kept off the CPU for a moment, the radio model
//! still sees the sender's own pacing, instead of a burst that would overflow the radio's queue.

use std::io::{self, IoSliceMut};
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::time::{Duration, Instant, SystemTime};

use nix::errno::Errno;
use nix::sys::socket::{ControlMessageOwned, MsgFlags, SockaddrStorage, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeSpec;
use socket2::{Domain, Socket, Type};

/// The kernel grants at most `net.core.rmem_max`.
const BUFFER_BYTES: usize = 64 << 20;

pub struct StampedSocket {
    socket: UdpSocket,
    control: Vec<u8>,
    overflows: u32,
    latest: Instant,
}

#[derive(Clone, Copy)]
pub struct Received {
    pub len: usize,
    pub from: SocketAddr,
    pub at: Instant,
}

impl StampedSocket {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        Self::stamp(UdpSocket::bind(address)?)
    }

    /// Another socket on the same port. The first was bound alone, so that it could not join a stranger's.
    pub fn sibling(&self) -> io::Result<Self> {
        let sibling = Socket::new(Domain::for_address(self.address()?), Type::DGRAM, None)?;
        setsockopt(&self.socket, sockopt::ReusePort, &true)?;
        setsockopt(&sibling, sockopt::ReusePort, &true)?;
        sibling.bind(&self.address()?.into())?;
        Self::stamp(sibling.into())
    }

    fn stamp(socket: UdpSocket) -> io::Result<Self> {
        setsockopt(&socket, sockopt::ReceiveTimestampns, &true)?;
        setsockopt(&socket, sockopt::RxqOvfl, &1)?;
        setsockopt(&socket, sockopt::RcvBuf, &BUFFER_BYTES)?;
        setsockopt(&socket, sockopt::SndBuf, &BUFFER_BYTES)?;
        Ok(Self { socket, control: nix::cmsg_space!(TimeSpec, u32), overflows: 0, latest: Instant::now() })
    }

    pub fn address(&self) -> io::Result<SocketAddr> {
        self.socket.local_addr()
    }

    /// Another handle, to send on.
    pub fn sender(&self) -> io::Result<UdpSocket> {
        self.socket.try_clone()
    }

    /// Does not wait.
    pub fn receive(&mut self, buffer: &mut [u8]) -> io::Result<Option<Received>> {
        let (fd, mut parts) = (self.socket.as_raw_fd(), [IoSliceMut::new(buffer)]);
        let message = match recvmsg::<SockaddrStorage>(fd, &mut parts, Some(&mut self.control), MsgFlags::MSG_DONTWAIT)
        {
            Err(Errno::EAGAIN) => return Ok(None),
            other => other?,
        };
        let mut age = Duration::ZERO;
        for control in message.cmsgs()? {
            match control {
                // The stamp is on the wall clock, so only its age is of use.
                ControlMessageOwned::ScmTimestampns(stamp) => {
                    age = (SystemTime::UNIX_EPOCH + stamp.into()).elapsed().unwrap_or_default();
                }
                ControlMessageOwned::RxqOvfl(count) => self.overflows = count,
                _ => {}
            }
        }
        let from = message.address.as_ref().and_then(socket_address).ok_or(Errno::EAFNOSUPPORT)?;
        // Two clocks are read for the age, and the jitter between them must not reorder a sender's datagrams.
        self.latest = self.latest.max(Instant::now() - age);
        Ok(Some(Received { len: message.bytes, from, at: self.latest }))
    }

    /// How many datagrams the kernel had dropped for want of room, when it queued the last one received.
    pub fn overflows(&self) -> u64 {
        self.overflows.into()
    }
}

impl AsFd for StampedSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

fn socket_address(address: &SockaddrStorage) -> Option<SocketAddr> {
    let v4 = address.as_sockaddr_in().map(|&v4| v4.into());
    v4.or_else(|| address.as_sockaddr_in6().map(|&v6| v6.into()))
}

#[cfg(test)]
mod tests {
    use nix::poll::{PollFd, PollFlags, poll};

    use super::*;

    fn pair() -> (StampedSocket, UdpSocket) {
        let socket = StampedSocket::bind(([127, 0, 0, 1], 0).into()).unwrap();
        let sender = UdpSocket::bind("127.0.0.1:0").unwrap();
        sender.connect(socket.address().unwrap()).unwrap();
        (socket, sender)
    }

    #[test]
    fn a_datagram_that_is_read_late_keeps_its_time_of_arrival() {
        let (mut socket, sender) = pair();
        // The kernel turns stamping on in the background.
        std::thread::sleep(Duration::from_millis(500));
        sender.send(b"early").unwrap();
        std::thread::sleep(Duration::from_millis(300));
        let received = socket.receive(&mut [0; 16]).unwrap().unwrap();
        assert_eq!((received.len, received.from), (5, sender.local_addr().unwrap()));
        assert!(received.at.elapsed() >= Duration::from_millis(200));
    }

    #[test]
    fn every_datagram_is_either_received_or_counted_as_an_overflow() {
        let (mut socket, sender) = pair();
        setsockopt(&socket.socket, sockopt::RcvBuf, &4096).unwrap();
        (0..100).for_each(|_| drop(sender.send(&[0; 1000])));
        std::thread::sleep(Duration::from_millis(100));
        let received = std::iter::from_fn(|| socket.receive(&mut [0; 1000]).unwrap()).count() as u64;
        assert!(received < 100);
        sender.send(b"brings the count").unwrap();
        poll(&mut [PollFd::new(socket.as_fd(), PollFlags::POLLIN)], 60_000_u16).unwrap();
        socket.receive(&mut [0; 1000]).unwrap().unwrap();
        assert_eq!(received + socket.overflows(), 100);
    }
}
