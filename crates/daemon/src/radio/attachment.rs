//! Where on this machine a radio is now. Interfaces come and go, and their addresses change.

use std::io;
use std::net::{IpAddr, SocketAddr, UdpSocket};

use anyhow::{Result, bail};
use if_addrs::{IfAddr, Interface};

use crate::settings;

/// What a radio's sockets are bound to. They are opened again whenever it changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attachment {
    pub address: SocketAddr,
    /// The index of its interface, or 0 for any.
    pub index: u32,
}

pub struct Locator {
    bind: SocketAddr,
    interface: Option<String>,
    multicast: Option<SocketAddr>,
    /// Those that the settings give to any radio, which this one must not move to.
    spoken_for: Vec<IpAddr>,
    /// The interface that last had the `bind` address, and the other addresses that it had then.
    home: Option<(String, Vec<IpAddr>)>,
}

impl Locator {
    pub fn new(radio: &settings::Radio, spoken_for: Vec<IpAddr>) -> Self {
        let (bind, interface) = (radio.local_address(), radio.named_interface().map(Into::into));
        Self { bind, interface, multicast: radio.group().filter(|it| it.ip().is_multicast()), spoken_for, home: None }
    }

    /// Whether there is any point in looking more than once.
    pub fn can_move(&self) -> bool {
        let is_fixed = self.bind.ip().is_loopback() || (self.bind.ip().is_unspecified() && self.multicast.is_none());
        self.interface.is_some() || !is_fixed
    }

    /// The address from which the kernel would now send to the group. A membership ends with that one's interface.
    fn source_for_group(&self) -> Option<IpAddr> {
        let probe = UdpSocket::bind((self.bind.ip(), 0)).ok()?;
        probe.connect(self.multicast?).and_then(|()| probe.local_addr()).ok().map(|own| own.ip())
    }

    pub fn locate(&mut self) -> Result<Attachment> {
        let as_set = Attachment { address: self.bind, index: 0 };
        if !self.can_move() {
            return Ok(as_set);
        }
        let all = addresses_by_interface().ok();
        // A sandbox may hide the interfaces, and then the settings are all that there is to go by.
        let Some(mut all) = all.or(self.interface.as_ref().map(|_| Vec::new())) else { return Ok(as_set) };
        all.retain(|it| it.ip().is_ipv4() == self.bind.is_ipv4());
        all.retain(|it| self.interface.as_ref().is_none_or(|name| *name == it.name));
        if self.interface.is_none() && self.bind.ip().is_unspecified() {
            let source = self.source_for_group();
            all.retain(|it| Some(it.ip()) == source);
        }
        let found = if self.bind.ip().is_unspecified() || self.bind.ip().is_loopback() {
            all.first().map(|first| (first, self.bind.ip()))
        } else {
            self.choose(&all).map(|chosen| (chosen, chosen.ip()))
        };
        let Some((interface, ip)) = found else {
            let Some(name) = &self.interface else { return Ok(as_set) };
            bail!("there is no interface {name}, or it has no address for this radio");
        };
        let index = interface.index.unwrap_or(0);
        Ok(Attachment { address: on_link((ip, self.bind.port()).into(), index), index })
    }

    /// The `bind` address if it is there. If not, another on its network, or one that took its place on its interface.
    fn choose<'a>(&mut self, all: &'a [Interface]) -> Option<&'a Interface> {
        if let Some(own) = all.iter().find(|it| it.ip() == self.bind.ip()) {
            let beside = all.iter().filter(|it| it.name == own.name).map(Interface::ip);
            self.home = Some((own.name.clone(), beside.collect()));
            return Some(own);
        }
        let is_free = |it: &&Interface| !it.is_loopback() && !it.is_link_local() && !self.spoken_for.contains(&it.ip());
        let is_new =
            |it: &&Interface| self.home.as_ref().is_some_and(|(name, had)| *name == it.name && !had.contains(&it.ip()));
        let free = || all.iter().filter(is_free);
        free().find(is_new).or_else(|| free().find(|it| network_holds(it, self.bind.ip())))
    }
}

/// This machine's addresses. Linux lists one that has a label, such as `wlan0:avahi`, under that and not its interface.
pub fn addresses_by_interface() -> io::Result<Vec<Interface>> {
    let mut all = if_addrs::get_if_addrs()?;
    all.iter_mut().for_each(|it| it.name.truncate(it.name.find(':').unwrap_or(it.name.len())));
    Ok(all)
}

/// Gives an IPv6 address its interface, without which a link-local one means nothing.
pub fn on_link(mut address: SocketAddr, index: u32) -> SocketAddr {
    if let SocketAddr::V6(v6) = &mut address
        && v6.scope_id() == 0
        && (v6.ip().is_unicast_link_local() || v6.ip().is_multicast())
    {
        v6.set_scope_id(index);
    }
    address
}

fn network_holds(interface: &Interface, ip: IpAddr) -> bool {
    match (&interface.addr, ip) {
        (IfAddr::V4(own), IpAddr::V4(ip)) => own.ip & own.netmask == ip & own.netmask,
        (IfAddr::V6(own), IpAddr::V6(ip)) => own.ip & own.netmask == ip & own.netmask,
        _ => false,
    }
}
