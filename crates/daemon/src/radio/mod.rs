//! One radio: UDP on an IP radio's network, a modem, or one socket to the link emulator.
//!
//! A radio that is missing is a fault of that radio alone. It is taken up whenever it appears.

mod attachment;
mod audience;
mod modem;
mod sockets;

pub use attachment::addresses_by_interface;

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::task::Context;
use std::time::Duration;

use anyhow::{Context as _, Result};
use embermesh_api::status::{FaultStatus, Status};
use embermesh_bundle::{Instant, NodeId};
use embermesh_node::Copies;
use tokio::time::{Interval, MissedTickBehavior, interval};
use tracing::warn;

use self::attachment::{Attachment, Locator, on_link};
use self::audience::Audience;
use self::modem::ModemRadio;
use self::sockets::Sockets;
use crate::Fault;
use crate::emulated::{self, Envelope};
use crate::settings::{self, Settings};

/// Holds the largest datagram with an emulator's envelope.
pub const BUFFER_BYTES: usize = 2048;
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub enum Radio {
    Real(Box<RealRadio>),
    Modem(ModemRadio),
    Emulated(EmulatedRadio),
}

impl Radio {
    pub fn open_all(settings: &Settings, node: NodeId) -> Result<Vec<Self>> {
        let spoken_for: Vec<_> = settings.radios.values().map(|radio| radio.local_address().ip()).collect();
        let open = |(name, radio): (&String, &settings::Radio)| match (radio.device(), radio.emulator) {
            (Some(device), _) => ModemRadio::open(name, device).map(Self::Modem),
            (None, None) => Ok(Self::Real(RealRadio::open(name, radio, spoken_for.clone()).into())),
            (None, Some(emulator)) => EmulatedRadio::open(radio.local_address(), emulator, node).map(Self::Emulated),
        };
        settings.radios.iter().map(open).collect()
    }

    /// `None` broadcasts. A datagram that cannot be sent is lost, as it might have been on air.
    pub fn send(&mut self, now: Instant, to: Option<SocketAddr>, datagram: &[u8]) -> Option<Copies> {
        match (self, to) {
            (Self::Modem(radio), _) => radio.modem.send(datagram),
            (Self::Emulated(radio), _) => radio.send(to, datagram),
            (Self::Real(radio), Some(to)) => radio.send(to, datagram),
            (Self::Real(radio), None) => return radio.beacon(now, datagram),
        }
        None
    }

    /// Says that the machine sleeps for `span`, or has woken if that is zero. Only the emulator needs to know.
    pub fn sleep_for(&mut self, span: Duration) {
        if let Self::Emulated(radio) = self {
            radio.send(Some(emulated::address_of(radio.node)), &(span.as_micros() as u32).to_be_bytes());
        }
    }

    /// Takes up at once a radio that the sleep command may have switched off, since a waking is soon over.
    pub fn look_again(&mut self) {
        match self {
            Self::Real(radio) => radio.look(),
            Self::Modem(radio) => radio.modem.retry_now(),
            Self::Emulated(_) => {}
        }
    }

    /// Passes on the datagrams that wait. Returns whether there were any; if not, the task is woken when there are.
    /// `each` returns who sent the datagram.
    pub fn receive(
        &mut self,
        cx: &mut Context,
        now: Instant,
        buffer: &mut [u8; BUFFER_BYTES],
        mut each: impl FnMut(SocketAddr, &mut [u8]) -> Option<NodeId>,
    ) -> io::Result<bool> {
        match self {
            Self::Real(radio) => radio.receive(cx, now, buffer, each),
            // A modem has no addresses.
            Self::Modem(radio) => Ok(radio.receive(cx, now, |datagram| each(([0; 4], 0).into(), datagram))),
            Self::Emulated(radio) => radio.sockets.receive(cx, buffer, |_, bytes| {
                if let Some((envelope, _)) = Envelope::split(bytes) {
                    each(emulated::address_of(envelope.from), &mut bytes[Envelope::BYTES..]);
                }
            }),
        }
    }

    /// Adds what only a driver knows to a status in which the radio has that `place`.
    pub fn describe(&self, place: usize, now: Instant, status: &mut Status) {
        if let Self::Modem(radio) = self {
            radio.describe(place, now, status);
        }
    }

    pub fn fault(&self) -> Option<FaultStatus> {
        match self {
            Self::Real(radio) => radio.fault.status(),
            Self::Modem(radio) => radio.fault.status(),
            Self::Emulated(_) => None,
        }
    }
}

pub struct RealRadio {
    name: String,
    settings: settings::Radio,
    locator: Locator,
    /// `None` while the radio is missing.
    open: Option<(Attachment, Sockets)>,
    looking: Interval,
    audience: Audience,
    fault: Fault,
}

impl RealRadio {
    fn open(name: &str, settings: &settings::Radio, spoken_for: Vec<IpAddr>) -> Self {
        let mut looking = interval(LOOK_EVERY);
        looking.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let listed = settings.peers.iter().map(|peer| peer.socket);
        let mut radio = Self {
            name: name.to_owned(),
            settings: settings.clone(),
            locator: Locator::new(settings, spoken_for),
            open: None,
            looking,
            audience: Audience::new(listed, settings.group().is_none(), settings.spec().rate_bps),
            fault: Fault::new(format!("radio {name}")),
        };
        radio.look();
        radio
    }

    fn look(&mut self) {
        let place = self.locator.locate();
        if place.as_ref().is_ok_and(|place| self.open.as_ref().is_some_and(|(at, _)| at == place)) {
            return;
        }
        // The old sockets go first, since the new ones may need their port.
        self.open = None;
        let (device, group) = (self.settings.named_interface(), self.settings.group());
        self.open =
            self.fault.note(place.and_then(|at| Sockets::open(&at, device, group).map(|sockets| (at, sockets))));
        let wanted = self.settings.local_address().ip();
        if let Some((at, _)) = self.open.as_ref().filter(|(at, _)| at.address.ip() != wanted) {
            warn!("radio {} uses {} while this machine has no {wanted}", self.name, at.address.ip());
        }
    }

    fn send(&self, to: SocketAddr, datagram: &[u8]) {
        if let Some((_, sockets)) = &self.open {
            let _ = sockets.sender().send_to(datagram, to);
        }
    }

    /// The radio is at fault only if no copy leaves, since a single peer may just have no route.
    fn beacon(&mut self, now: Instant, datagram: &[u8]) -> Option<Copies> {
        let (at, sockets) = self.open.as_ref()?;
        let mut outcome: Option<io::Result<usize>> = None;
        let mut send = |to| {
            let sent = sockets.sender().send_to(datagram, on_link(to, at.index));
            outcome = outcome.take().filter(Result::is_ok).or(Some(sent));
        };
        let to_group = u32::from(self.settings.group().map(&mut send).is_some());
        let copies = self.audience.beacon(now, |to| sockets.have_room_to_spare().then(|| send(to)).is_some());
        if let Some(outcome) = outcome.filter(|it| !it.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock))
        {
            self.fault.note(outcome.context("cannot send beacons"));
        }
        Some(Copies { datagrams: copies.datagrams + to_group, sent: copies.sent + to_group, ..copies })
    }

    fn receive(
        &mut self,
        cx: &mut Context,
        now: Instant,
        buffer: &mut [u8; BUFFER_BYTES],
        mut each: impl FnMut(SocketAddr, &mut [u8]) -> Option<NodeId>,
    ) -> io::Result<bool> {
        while (self.open.is_none() || self.locator.can_move()) && self.looking.poll_tick(cx).is_ready() {
            self.look();
        }
        let Some((at, sockets)) = &self.open else { return Ok(false) };
        sockets.receive(cx, buffer, |from, datagram| {
            if from != at.address {
                self.audience.handle_datagram(now, from, each(from, datagram).is_some());
            }
        })
    }
}

pub struct EmulatedRadio {
    sockets: Sockets,
    channel: u16,
    node: NodeId,
    enveloped: Vec<u8>,
}

impl EmulatedRadio {
    fn open(address: SocketAddr, emulator: settings::Emulator, node: NodeId) -> Result<Self> {
        let sockets = Sockets::open(&Attachment { address, index: 0 }, None, None)?;
        // So that the kernel drops datagrams from anywhere else.
        sockets.sender().connect(emulator.address)?;
        let mut radio = Self { sockets, channel: emulator.channel, node, enveloped: Vec::new() };
        radio.send(None, &[]);
        Ok(radio)
    }

    fn send(&mut self, to: Option<SocketAddr>, datagram: &[u8]) {
        self.enveloped.clear();
        Envelope { channel: self.channel, from: self.node, to: to.and_then(emulated::node_at) }
            .write(&mut self.enveloped);
        self.enveloped.extend_from_slice(datagram);
        let _ = self.sockets.sender().send(&self.enveloped);
    }
}
