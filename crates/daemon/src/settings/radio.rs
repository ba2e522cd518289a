//! The settings of one radio.

use std::collections::BTreeMap;
use std::net::{SocketAddr, SocketAddrV4};
use std::ops::RangeInclusive;

use embermesh_link::{MIN_MTU, RadioSpec};
use serde::{Deserialize, Deserializer, Serialize};

/// The most is what an Ethernet frame holds after the IPv4 and UDP headers.
const MTUS: RangeInclusive<usize> = MIN_MTU..=1472;
const RATES_BPS: RangeInclusive<u64> = 1_000..=100_000_000_000;

/// Either `bind`, with `broadcast` or `peers` or both, or `emulator`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Radio {
    pub rate_bps: u64,
    pub mtu: usize,
    /// The address that this radio sends from and listens on.
    pub bind: Option<SocketAddr>,
    /// Where beacons go on a network that has broadcast.
    pub broadcast: Option<SocketAddrV4>,
    /// Where beacons go on one that has not.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub peers: Vec<SocketAddr>,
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
        let RadioSpec { rate_bps, mtu } = spec;
        Self { rate_bps, mtu, bind: None, broadcast: None, peers: Vec::new(), emulator: Some(emulator) }
    }

    pub fn spec(&self) -> RadioSpec {
        RadioSpec { rate_bps: self.rate_bps, mtu: self.mtu }
    }

    pub(crate) fn beacon_addresses(&self) -> impl Iterator<Item = SocketAddr> {
        self.broadcast.map(SocketAddr::V4).into_iter().chain(self.peers.iter().copied())
    }

    fn check(&self) -> Result<(), String> {
        if !RATES_BPS.contains(&self.rate_bps) {
            return Err(format!("`rate_bps` must be from {} to {}", RATES_BPS.start(), RATES_BPS.end()));
        }
        if !MTUS.contains(&self.mtu) {
            return Err(format!("`mtu` must be from {} to {}", MTUS.start(), MTUS.end()));
        }
        let mut beacons = self.beacon_addresses();
        match (self.bind, self.emulator) {
            (None, None) => Err("a radio needs `bind`, such as \"192.168.7.2:4556\"".into()),
            (None, Some(_)) if beacons.next().is_none() => Ok(()),
            (_, Some(_)) => Err("a radio with `emulator` takes no `bind`, `broadcast` or `peers`".into()),
            (Some(bind), None) => match beacons.find(|to| to.is_ipv4() != bind.is_ipv4() || to.port() == 0) {
                Some(to) => Err(format!("nothing can be sent from {bind} to {to}")),
                None => Ok(()),
            },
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
