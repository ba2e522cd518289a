//! Sends datagrams to one host, a multicast group or a broadcast address.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result, ensure};
use if_addrs::{Interface, get_if_addrs};
use socket2::SockRef;
use tokio::net::{UdpSocket, lookup_host};

/// It suits the networks as they were when it was opened.
pub struct Outlet {
    to: SocketAddr,
    sockets: Vec<UdpSocket>,
}

impl Outlet {
    /// A field network often has no router, and so no route for a group. Each of its interfaces then gets a copy.
    pub async fn open(address: &str, interface: Option<&str>) -> Result<Self> {
        let to = lookup_host(address).await?.next().context("it has no address")?;
        let is_for_many = to.ip().is_multicast() || to.ip() == Ipv4Addr::BROADCAST;
        if interface.is_none() {
            let socket = open_socket(to, None).await?;
            let has_route = !matches!(socket.connect(to).await, Err(it) if it.kind() == ErrorKind::NetworkUnreachable);
            if has_route || !is_for_many {
                // A connected socket would fail whenever nobody listens.
                return Ok(Self { to, sockets: vec![open_socket(to, None).await?] });
            }
        }
        let is_wanted = |it: &Interface| interface.map_or(!it.is_loopback(), |name| it.name == name);
        let mut interfaces = get_if_addrs()?;
        interfaces.retain(|it| it.ip().is_ipv4() == to.is_ipv4() && is_wanted(it));
        interfaces.dedup_by_key(|it| it.index);
        ensure!(
            !interfaces.is_empty(),
            "{} has an address yet",
            interface.map_or("no interface".into(), |name| format!("no interface named {name}"))
        );
        let mut sockets = Vec::new();
        for interface in &interfaces {
            sockets.push(open_socket(to, Some(interface)).await?);
        }
        Ok(Self { to, sockets })
    }

    /// Fails only if the datagram left by no interface.
    pub async fn send(&self, datagram: &[u8]) -> Result<()> {
        let mut sent = Err(ErrorKind::NotConnected.into());
        for socket in &self.sockets {
            sent = sent.or(socket.send_to(datagram, self.to).await);
        }
        Ok(sent.map(drop)?)
    }
}

async fn open_socket(to: SocketAddr, interface: Option<&Interface>) -> Result<UdpSocket> {
    let from: IpAddr = match to {
        // Linux sends a datagram for many by the interface that has its source address.
        SocketAddr::V4(_) => interface.map_or(Ipv4Addr::UNSPECIFIED.into(), Interface::ip),
        SocketAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
    };
    let socket = UdpSocket::bind((from, 0)).await?;
    socket.set_broadcast(true)?;
    if let Some(index) = interface.and_then(|it| it.index).filter(|_| to.is_ipv6()) {
        SockRef::from(&socket).set_multicast_if_v6(index)?;
    }
    Ok(socket)
}
