//! One radio: UDP sockets on an IP radio's network, or one socket to the link emulator.

use std::io;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket};
use std::task::{Context, Poll};

use anyhow::Context as _;
use embermesh_bundle::NodeId;
use socket2::{Domain, Socket, Type};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tracing::{info, warn};

use crate::emulated::{self, Envelope};
use crate::settings;

/// Holds the largest datagram with an emulator's envelope.
pub const BUFFER_BYTES: usize = 2048;
/// Bounds how long a flood can keep the node from its clients and its own transmissions.
const DATAGRAMS_PER_TURN: usize = 64;
/// Kernel memory, taken only while datagrams wait. The kernel lowers it to `net.core.rmem_max`.
const RECEIVE_QUEUE_BYTES: usize = 4 << 20;

pub struct Radio {
    name: String,
    settings: settings::Radio,
    node: NodeId,
    /// Everything is sent from the first. A second hears broadcasts, if the first's address keeps it from them.
    sockets: Vec<AsyncFd<UdpSocket>>,
    enveloped: Vec<u8>,
    beacons_fail: bool,
}

impl Radio {
    pub fn open(name: &str, settings: &settings::Radio, node: NodeId) -> anyhow::Result<Self> {
        let listen = |address, shared| {
            bind(address, shared).with_context(|| format!("radio `{name}` cannot listen on {address}"))
        };
        let address = settings.bind.unwrap_or(match settings.emulator.map(|emulator| emulator.address) {
            Some(local) if local.ip().is_loopback() => (local.ip(), 0).into(),
            Some(SocketAddr::V6(_)) => (Ipv6Addr::UNSPECIFIED, 0).into(),
            _ => (Ipv4Addr::UNSPECIFIED, 0).into(),
        });
        let mut sockets = vec![listen(address, false)?];
        if let Some(emulator) = settings.emulator {
            // So that the kernel drops datagrams from anywhere else.
            sockets[0].get_ref().connect(emulator.address)?;
        }
        if let Some(broadcast) = settings.broadcast {
            sockets[0].get_ref().set_broadcast(true)?;
            if !address.ip().is_unspecified() || address.port() != broadcast.port() {
                sockets.push(listen(broadcast.into(), true)?);
            }
        }
        let (name, settings) = (name.to_owned(), settings.clone());
        let mut radio = Self { name, settings, node, sockets, enveloped: Vec::new(), beacons_fail: false };
        if radio.settings.emulator.is_some() {
            radio.send(None, &[]);
        }
        Ok(radio)
    }

    /// `None` broadcasts. A datagram that cannot be sent is lost, as it might have been on air.
    pub fn send(&mut self, to: Option<SocketAddr>, datagram: &[u8]) {
        let socket = self.sockets[0].get_ref();
        if let Some(emulator) = self.settings.emulator {
            self.enveloped.clear();
            let envelope = Envelope { channel: emulator.channel, from: self.node, to: to.and_then(emulated::node_at) };
            envelope.write(&mut self.enveloped);
            self.enveloped.extend_from_slice(datagram);
            let _ = socket.send(&self.enveloped);
        } else if let Some(to) = to {
            let _ = socket.send_to(datagram, to);
        } else {
            let failure = self.settings.beacon_addresses().filter_map(|to| socket.send_to(datagram, to).err()).last();
            match (&failure, self.beacons_fail) {
                (Some(error), false) => warn!(radio = self.name, %error, "cannot send beacons"),
                (None, true) => info!(radio = self.name, "sending beacons again"),
                _ => {}
            }
            self.beacons_fail = failure.is_some();
        }
    }

    /// Passes on the datagrams that wait. Returns whether there were any; if not, the task is woken when there are.
    pub fn receive(
        &self,
        cx: &mut Context,
        buffer: &mut [u8; BUFFER_BYTES],
        mut each: impl FnMut(SocketAddr, &mut [u8]),
    ) -> io::Result<bool> {
        let mut heard = false;
        for socket in &self.sockets {
            let Poll::Ready(mut ready) = socket.poll_read_ready(cx)? else { continue };
            heard = true;
            for _ in 0..DATAGRAMS_PER_TURN {
                let Ok(received) = ready.try_io(|socket| socket.get_ref().recv_from(buffer)) else { break };
                if let Some((from, datagram)) =
                    received.ok().and_then(|(len, from)| self.unwrap(from, &mut buffer[..len]))
                {
                    each(from, datagram);
                }
            }
        }
        Ok(heard)
    }

    fn unwrap<'a>(&self, from: SocketAddr, bytes: &'a mut [u8]) -> Option<(SocketAddr, &'a mut [u8])> {
        if self.settings.emulator.is_none() {
            return (Some(from) != self.settings.bind).then_some((from, bytes));
        }
        let (envelope, _) = Envelope::split(bytes)?;
        Some((emulated::address_of(envelope.from), &mut bytes[Envelope::BYTES..]))
    }
}

/// Nodes on one machine share a broadcast address, but never their own.
fn bind(address: SocketAddr, shared: bool) -> io::Result<AsyncFd<UdpSocket>> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_address(shared)?;
    socket.set_recv_buffer_size(RECEIVE_QUEUE_BYTES)?;
    socket.set_nonblocking(true)?;
    socket.bind(&address.into())?;
    // With an interest in writing too, every datagram sent would wake the runtime.
    // SAFETY: a `UdpSocket` keeps one descriptor open for as long as it lives.
    #[expect(unsafe_code)]
    Ok(unsafe { AsyncFd::register_with_interest(socket.into(), Interest::READABLE) }?)
}
