//! Sends datagrams to a host, a multicast group or a broadcast address.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Result, ensure};
use embermesh_client::net::look_up;
use embermesh_daemon::addresses_by_interface;
use if_addrs::Interface;
use socket2::SockRef;
use tokio::net::UdpSocket;

/// It suits the networks as they were when it was opened.
pub struct Outlet(Vec<(UdpSocket, SocketAddr)>);

impl Outlet {
    /// Nothing shows which address of a name works, so each gets a copy. TAK takes the others for repeats.
    pub async fn open(address: &str, interface: Option<&str>) -> Result<Self> {
        let (mut ways, mut failure) = (Vec::new(), None);
        for to in look_up(address).await? {
            match sockets_for(to, interface).await {
                Ok(sockets) => ways.extend(sockets.into_iter().map(|socket| (socket, to))),
                Err(error) => failure = Some(error),
            }
        }
        failure.filter(|_| ways.is_empty()).map_or(Ok(Self(ways)), Err)
    }

    /// Fails only if the datagram left by no way.
    pub async fn send(&self, datagram: &[u8]) -> Result<()> {
        let mut sent = Err(ErrorKind::NotConnected.into());
        for (socket, to) in &self.0 {
            sent = sent.or(socket.send_to(datagram, to).await);
        }
        Ok(sent.map(drop)?)
    }
}

/// A field network often has no router, and so no route for a group. Each of its interfaces then gets a copy.
async fn sockets_for(to: SocketAddr, interface: Option<&str>) -> Result<Vec<UdpSocket>> {
    let is_for_many = to.ip().is_multicast() || to.ip() == Ipv4Addr::BROADCAST;
    if interface.is_none() {
        let socket = open_socket(to, None).await?;
        let has_route = !matches!(socket.connect(to).await, Err(it) if it.kind() == ErrorKind::NetworkUnreachable);
        if has_route || !is_for_many {
            // A connected socket would fail whenever nobody listens.
            return Ok(vec![open_socket(to, None).await?]);
        }
    }
    let is_wanted = |it: &Interface| interface.map_or(!it.is_loopback(), |name| it.name == name);
    let mut interfaces = addresses_by_interface()?;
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
    Ok(sockets)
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
