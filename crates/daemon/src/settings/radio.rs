//! The settings of one radio.

mod driven;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_bundle::{Bar, Class};
use embermesh_link::{MIN_MTU, Padding, RadioKind, RadioSpec, Tariff};
use embermesh_modem::{Address as Line, Device, Pins, TcxoVolts};
use embermesh_phy::{Driver, Frequency, Preset, Region, Waveform};
use serde::{Deserialize, Deserializer, Serialize};

use super::Address;

/// The most is what an Ethernet frame holds after the IPv4 and UDP headers.
const MTUS: RangeInclusive<usize> = MIN_MTU..=1472;
const RATES_BPS: RangeInclusive<u64> = 1_000..=100_000_000_000;
const DUTY_CYCLES: RangeInclusive<f64> = 0.001..=1.0;
const MOST_OVERHEAD_US: u64 = 10_000_000;
const MOST_JITTER_MS: u64 = 10_000;
/// A prompt serial modem's. A node finds out if it has more, and not if it has less.
/// See journal/rounds-on-real-processes.md.
const USUAL_JITTER: Duration = Duration::from_millis(20);
/// An idle link takes half of it.
const LEAST_BYTES_A_DAY: u64 = 200_000;
const USUAL_BAUD: u32 = 115_200;
const USUAL_PORT: u16 = 4556;
const ALL_NODES: Ipv6Addr = Ipv6Addr::new(0xff02, 0, 0, 0, 0, 0, 0, 1);

/// Either `interface` or `bind` or both, or `driver`, or `kiss`, or `emulator`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Radio {
    rate_bps: Option<u64>,
    mtu: Option<usize>,
    /// The airtime of each datagram's preamble and header. A radio that has it is a modem.
    overhead_us: Option<u64>,
    /// How much the time from handing a modem a datagram to its sending it can vary on a clear channel.
    jitter_ms: Option<u64>,
    /// The share of any hour for which it may send.
    duty_cycle: Option<f64>,
    /// Each byte is paid for. It cuts an idle link from about 220 MB a month to 3, and makes any free path win. It is off
    /// because a link that comes back then takes up to 80 s to be noticed. Turn it on for a satellite or cellular link.
    /// See journal/metered-radios.md.
    metered: Option<bool>,
    /// The only classes that a metered radio carries.
    classes: Option<Vec<Class>>,
    /// What a metered radio may send and receive.
    bytes_a_day: Option<u64>,
    kiss: Option<Line>,
    /// The kind of a modem that the node sets up itself. The keys up to `tcxo_volts` go with it.
    driver: Option<Driver>,
    device: Option<Line>,
    region: Option<Region>,
    frequency: Option<Frequency>,
    preset: Option<Preset>,
    tx_power_dbm: Option<i8>,
    antenna_gain_dbi: Option<f64>,
    amplifier_db: Option<f64>,
    pins: Option<Pins>,
    tcxo_volts: Option<TcxoVolts>,
    /// The speed of the serial port.
    baud: Option<u32>,
    /// The network interface, whatever addresses it has.
    interface: Option<String>,
    /// The address that this radio sends from and listens on.
    bind: Option<Address>,
    /// Where beacons go on a network that has broadcast or multicast.
    broadcast: Option<Address>,
    /// Where beacons go on one that has not.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<Address>,
    pub emulator: Option<Emulator>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Emulator {
    pub address: SocketAddr,
    pub channel: u16,
}

impl Radio {
    pub fn emulated(spec: RadioSpec, emulator: Emulator) -> Self {
        let RadioSpec { rate_bps, mtu, .. } = spec;
        let (overhead_us, jitter_ms) = match spec.kind {
            RadioKind::Ip => (None, None),
            RadioKind::Modem { overhead, jitter, .. } => {
                (Some(overhead.as_micros() as u64), Some(jitter.as_micros().div_ceil(1000) as u64))
            }
        };
        Self {
            rate_bps: Some(rate_bps),
            mtu: Some(mtu),
            overhead_us,
            jitter_ms,
            duty_cycle: Some(spec.duty_cycle).filter(|&share| share < 1.0),
            metered: spec.is_metered.then_some(true),
            emulator: Some(emulator),
            ..Self::default()
        }
    }

    /// Only for settings that have been checked.
    pub fn spec(&self) -> RadioSpec {
        let driven = self.driven().ok().flatten();
        let waveform = driven.as_ref().map(|it| it.waveform);
        let rate_bps = self.rate_bps.or(self.preset.map(|it| it.rate_bps().into())).unwrap_or_default();
        let mtu = self.mtu.unwrap_or(Waveform::USUAL_MTU);
        let jitter = self.jitter_ms.map(Duration::from_millis).or(waveform.map(Waveform::jitter));
        let spec = match self.overhead_us.map(Duration::from_micros).or(waveform.map(Waveform::overhead)) {
            Some(overhead) => RadioSpec::modem(rate_bps, mtu, overhead).with_jitter(jitter.unwrap_or(USUAL_JITTER)),
            None => RadioSpec::ip(rate_bps, mtu),
        };
        let padding = if self.kiss.is_some() { Padding::KISS } else { Padding::NONE };
        RadioSpec {
            duty_cycle: driven.map(|it| it.duty_cycle).or(self.duty_cycle).unwrap_or(1.0),
            is_metered: self.metered == Some(true),
            tariff: Tariff { bar: self.bar().unwrap_or_default(), bytes_a_day: self.bytes_a_day },
            padding,
            ..spec
        }
    }

    pub fn spec_named(&self, name: &str) -> RadioSpec {
        let [a, b, c, d, ..] = *blake3::hash(name.as_bytes()).as_bytes();
        RadioSpec { name_hash: Some(u32::from_le_bytes([a, b, c, d])), ..self.spec() }
    }

    /// `None` if no bar lets just the listed classes pass.
    fn bar(&self) -> Option<Bar> {
        let Some(listed) = &self.classes else { return Some(Bar::Nothing) };
        let fits = |bar: Bar, class| listed.contains(&class) == (bar.admits(class) && class != Class::Control);
        [Bar::Nothing, Bar::Files, Bar::Readings].into_iter().find(|&bar| Class::ALL.iter().all(|&it| fits(bar, it)))
    }

    /// `None` for a radio on a network.
    pub(crate) fn device(&self) -> Option<Device> {
        let plain = self.kiss.clone().map(|address| Device::Kiss { address, baud: self.baud() });
        plain.or(self.driven().ok()?.map(|it| it.device))
    }

    fn line(&self) -> Option<&Line> {
        self.kiss.as_ref().or(self.device.as_ref())
    }

    fn has_serial_port(&self) -> bool {
        matches!(self.line(), Some(Line::Serial(_))) && self.driver != Some(Driver::Sx1262)
    }

    fn baud(&self) -> u32 {
        self.baud.unwrap_or(USUAL_BAUD)
    }

    pub(crate) fn lacks_broadcast(&self) -> bool {
        self.line().is_none() && self.emulator.is_none() && self.group().is_none()
    }

    pub(crate) fn named_interface(&self) -> Option<&str> {
        self.interface_names().next()
    }

    /// What it binds. With no `bind`, that is any address, of the kind and on the port of its beacons.
    pub(crate) fn local_address(&self) -> SocketAddr {
        let any_like = |other: SocketAddr, port| match other {
            SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, port).into(),
            SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, port).into(),
        };
        match (&self.bind, self.emulator, self.beacon_addresses().next()) {
            (Some(bind), ..) => bind.socket,
            (_, Some(emulator), _) if emulator.address.ip().is_loopback() => (emulator.address.ip(), 0).into(),
            (_, Some(emulator), _) => any_like(emulator.address, 0),
            (.., Some(to)) => any_like(to.socket, to.socket.port()),
            _ => (Ipv4Addr::UNSPECIFIED, USUAL_PORT).into(),
        }
    }

    /// Where one datagram reaches everybody. An interface with no other word on beacons is taken to have such a place.
    pub(crate) fn group(&self) -> Option<SocketAddr> {
        let everybody = match self.local_address() {
            SocketAddr::V4(own) => (Ipv4Addr::BROADCAST, own.port()).into(),
            SocketAddr::V6(own) => (ALL_NODES, own.port()).into(),
        };
        let implied = (self.interface.is_some() && self.peers.is_empty()).then_some(everybody);
        self.broadcast.as_ref().map(|group| group.socket).or(implied)
    }

    fn beacon_addresses(&self) -> impl Iterator<Item = &Address> {
        self.broadcast.iter().chain(&self.peers)
    }

    fn interface_names(&self) -> impl Iterator<Item = &str> {
        let zones = self.bind.iter().chain(self.beacon_addresses()).filter_map(|address| address.zone.as_deref());
        self.interface.as_deref().into_iter().chain(zones)
    }

    /// Each goes on from the radio's name.
    pub(super) fn warnings(&self) -> impl Iterator<Item = String> {
        // A serial line takes ten bits for a byte.
        let line_bps = u64::from(self.baud()) * 8 / 10;
        let is_choked = self.has_serial_port() && line_bps < self.spec().rate_bps;
        let choked = is_choked.then(|| {
            format!(
                "has a serial line that carries only {line_bps} bit/s, so frames will queue and be sent again; \
                 raise `baud`, or set `rate_bps` below that"
            )
        });
        let unlimited = "has `duty_cycle = 1`, which is no limit at all; 1% is written 0.01";
        choked.into_iter().chain((self.duty_cycle == Some(1.0)).then(|| unlimited.into()))
    }

    fn check(&self) -> Result<(), String> {
        if let (None, Some(key)) =
            (self.driven()?, self.rate_bps.map_or(Some("rate_bps"), |_| self.mtu.is_none().then_some("mtu")))
        {
            return Err(format!("a radio needs `{key}`, unless it has a `driver`"));
        }
        if self.rate_bps.is_some_and(|rate| !RATES_BPS.contains(&rate)) {
            return Err(format!("`rate_bps` must be from {} to {}", RATES_BPS.start(), RATES_BPS.end()));
        }
        if self.mtu.is_some_and(|mtu| !MTUS.contains(&mtu)) {
            return Err(format!("`mtu` must be from {} to {}", MTUS.start(), MTUS.end()));
        }
        let is_placed = self.bind.is_some() || self.named_interface().is_some();
        let is_on_a_network = is_placed || self.beacon_addresses().next().is_some();
        if self.line().is_some() && (is_on_a_network || self.emulator.is_some()) {
            let key = if self.kiss.is_some() { "kiss" } else { "driver" };
            return Err(format!(
                "a radio with `{key}` takes no `interface`, `bind`, `broadcast`, `peers` or `emulator`"
            ));
        }
        if self.emulator.is_some() && is_on_a_network {
            return Err("a radio with `emulator` takes no `interface`, `bind`, `broadcast` or `peers`".into());
        }
        if self.emulator.is_none() && self.line().is_none() && !is_placed {
            return Err(
                "a radio needs `bind`, such as \"192.168.7.2:4556\", or `interface`, such as \"wlan0\", or `driver` or `kiss`"
                    .into(),
            );
        }
        self.check_modem()?;
        self.check_duty_cycle()?;
        self.check_tariff()?;
        if self.interface_names().any(|name| Some(name) != self.named_interface()) {
            return Err("a radio has one interface, and these settings name two".into());
        }
        if self.broadcast.as_ref().is_some_and(|group| group.socket.is_ipv6() && !group.socket.ip().is_multicast()) {
            return Err("on IPv6, `broadcast` is a multicast address, such as \"[ff02::1]:4556\"".into());
        }
        let own = self.local_address();
        match self.beacon_addresses().find(|to| to.socket.is_ipv4() != own.is_ipv4() || to.socket.port() == 0) {
            Some(to) => Err(format!("nothing can be sent from {own} to {to}")),
            None => Ok(()),
        }
    }

    fn check_modem(&self) -> Result<(), String> {
        if self.kiss.is_some() && self.overhead_us.is_none() {
            return Err(
                "a modem needs `overhead_us`, the airtime of a frame's preamble and header, such as 20000".into()
            );
        }
        if self.spec().is_modem() && self.metered == Some(true) {
            return Err("only an IP radio can be `metered`".into());
        }
        if self.overhead_us > Some(MOST_OVERHEAD_US) {
            return Err(format!("`overhead_us` must be at most {MOST_OVERHEAD_US}"));
        }
        if self.jitter_ms.is_some() && !self.spec().is_modem() {
            return Err("`jitter_ms` is only for a modem, which has `driver` or `overhead_us`".into());
        }
        if self.jitter_ms > Some(MOST_JITTER_MS) {
            return Err(format!("`jitter_ms` must be at most {MOST_JITTER_MS}"));
        }
        match self.baud {
            Some(_) if !self.has_serial_port() => Err("`baud` is only for a modem on a serial port".into()),
            Some(baud) if u64::from(baud) < *RATES_BPS.start() => {
                Err(format!("`baud` must be at least {}", RATES_BPS.start()))
            }
            _ => Ok(()),
        }
    }

    fn check_tariff(&self) -> Result<(), String> {
        if (self.classes.is_some() || self.bytes_a_day.is_some()) && self.metered != Some(true) {
            return Err("`classes` and `bytes_a_day` are only for a radio with `metered = true`".into());
        }
        if self.bar().is_none() {
            return Err(
                r#"`classes` must list "task" and "alert", and may add "reading", or both that and "bulk""#.into()
            );
        }
        if self.bytes_a_day.is_some_and(|bytes| bytes < LEAST_BYTES_A_DAY) {
            return Err(format!(
                "`bytes_a_day` must be at least {LEAST_BYTES_A_DAY}, since an idle link takes half of that"
            ));
        }
        Ok(())
    }

    fn check_duty_cycle(&self) -> Result<(), &'static str> {
        match self.duty_cycle {
            Some(share) if !DUTY_CYCLES.contains(&share) => {
                Err("`duty_cycle` is a share of the hour from 0.001 to 1, such as 0.1 for 10%")
            }
            Some(..1.0) if !self.peers.is_empty() || self.lacks_broadcast() => {
                Err("a radio with a `duty_cycle` needs broadcast, and no `peers`: a beacon for each could exceed it")
            }
            None if !self.spec().can_send() => {
                Err("the duty cycle on this `frequency` is too small for frames as slow as this `preset`'s")
            }
            _ if !self.spec().can_send() => Err("this `duty_cycle` is too small for frames as slow as this radio's"),
            _ => Ok(()),
        }
    }
}

/// Checking while parsing gives the error the line of the radio's table.
#[derive(Deserialize)]
#[serde(try_from = "Radio")]
struct Checked(Radio);

impl TryFrom<Radio> for Checked {
    type Error = String;

    fn try_from(radio: Radio) -> Result<Self, String> {
        radio.check().map(|()| Self(radio))
    }
}

pub(super) fn checked<'de, D: Deserializer<'de>>(deserializer: D) -> Result<BTreeMap<String, Radio>, D::Error> {
    let radios = BTreeMap::<String, Checked>::deserialize(deserializer)?;
    Ok(radios.into_iter().map(|(name, Checked(radio))| (name, radio)).collect())
}
