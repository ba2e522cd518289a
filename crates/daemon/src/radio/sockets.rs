//! The UDP sockets of one radio.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};
use std::task::{Context, Poll};

use anyhow::{Context as _, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use socket2::{Domain, InterfaceIndexOrAddress, SockRef, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::BUFFER_BYTES;
use super::attachment::{Attachment, on_link};

/// Bounds how long a flood can keep the node from its clients and its own transmissions.
const DATAGRAMS_PER_TURN: usize = 64;
/// Kernel memory, taken only while datagrams wait. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_QUEUE_BYTES: usize = 4 << 20;

/// Everything is sent from the first. A second hears broadcasts, if the first's address keeps it from them.
pub struct Sockets(Vec<AsyncFd<UdpSocket>>);

impl Sockets {
    /// `device` keeps them to one interface. `group` is a broadcast or multicast address to hear.
    pub fn open(at: &Attachment, device: Option<&str>, group: Option<SocketAddr>) -> Result<Self> {
        let listen =
            |address, shared| bind(address, device, shared).with_context(|| format!("cannot listen on {address}"));
        let mut sockets = vec![listen(at.address, false)?];
        if let Some(group) = group {
            if !at.address.ip().is_unspecified() || at.address.port() != group.port() {
                sockets.push(listen(on_link(group, at.index), true)?);
            }
            let [sender, hearer] = [0, sockets.len() - 1].map(|index| SockRef::from(sockets[index].get_ref()));
            join(&sender, &hearer, at, group).with_context(|| format!("cannot join {group}; set `interface`"))?;
        }
        Ok(Self(sockets))
    }

    pub fn sender(&self) -> &UdpSocket {
        self.0[0].get_ref()
    }

    /// Whether less than half of the send buffer is in use.
    pub fn have_room_to_spare(&self) -> bool {
        poll(&mut [PollFd::new(self.sender(), PollFlags::OUT)], Some(&Timespec::default())) != Ok(0)
    }

    /// Passes on the datagrams that wait. Returns whether there were any; if not, the task is woken when there are.
    pub fn receive(
        &self,
        cx: &mut Context,
        buffer: &mut [u8; BUFFER_BYTES],
        mut each: impl FnMut(SocketAddr, &mut [u8]),
    ) -> io::Result<bool> {
        let mut heard = false;
        for socket in &self.0 {
            let Poll::Ready(mut ready) = socket.poll_read_ready(cx)? else { continue };
            heard = true;
            for _ in 0..DATAGRAMS_PER_TURN {
                let Ok(received) = ready.try_io(|socket| socket.get_ref().recv_from(buffer)) else { break };
                if let Ok((len, from)) = received {
                    each(from, &mut buffer[..len]);
                }
            }
        }
        Ok(heard)
    }
}

/// Nodes on one machine share a broadcast address, but never their own.
fn bind(address: SocketAddr, device: Option<&str>, shared: bool) -> io::Result<AsyncFd<UdpSocket>> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_address(shared)?;
    socket.set_recv_buffer_size(RECEIVE_QUEUE_BYTES)?;
    socket.set_nonblocking(true)?;
    device.map_or(Ok(()), |name| socket.bind_device(Some(name.as_bytes())))?;
    socket.bind(&address.into())?;
    // With an interest in writing too, every datagram sent would wake the runtime.
    // SAFETY: a `UdpSocket` keeps one descriptor open for as long as it lives.
    #[expect(unsafe_code)]
    Ok(unsafe { AsyncFd::register_with_interest(socket.into(), Interest::READABLE) }?)
}

/// A socket would otherwise hear a group on every interface on which any socket has joined it.
fn join(sender: &Socket, hearer: &Socket, at: &Attachment, group: SocketAddr) -> io::Result<()> {
    match (on_link(group, at.index), at.address.ip()) {
        (SocketAddr::V6(group), _) => {
            hearer.set_multicast_all_v6(false)?;
            hearer.join_multicast_v6(group.ip(), group.scope_id())?;
            sender.set_multicast_if_v6(group.scope_id())
        }
        (SocketAddr::V4(group), IpAddr::V4(own)) if group.ip().is_multicast() => {
            let interface = match at.index {
                0 => InterfaceIndexOrAddress::Address(own),
                index => InterfaceIndexOrAddress::Index(index),
            };
            hearer.set_multicast_all_v4(false)?;
            hearer.join_multicast_v4_n(group.ip(), &interface)?;
            sender.set_multicast_if_v4(&own)
        }
        _ => sender.set_broadcast(true),
    }
}
