//! The modulations that can be chosen by name.

use alloc::string::String;
use alloc::vec::Vec;
use alloc::{fmt, format};

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Modulation {
    /// With a coding rate of 4/5, an explicit header and a CRC.
    Lora { spreading_factor: u8, bandwidth_hz: u32 },
    /// Gaussian, and whitened.
    Fsk { rate_bps: u32, deviation_hz: u32 },
}

/// Its name is like `lora-sf9-500` or `fsk-50`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Preset(Modulation);

impl Preset {
    /// Slower ones are left out, since the link needs 3 kbit/s.
    pub const ALL: [Self; 14] = [
        Self::lora(5, 500),
        Self::lora(6, 500),
        Self::lora(7, 500),
        Self::lora(8, 500),
        Self::lora(9, 500),
        Self::lora(10, 500),
        Self::lora(7, 250),
        Self::lora(8, 250),
        Self::lora(9, 250),
        Self::lora(7, 125),
        Self::lora(8, 125),
        Self(Modulation::Fsk { rate_bps: 50_000, deviation_hz: 25_000 }),
        Self(Modulation::Fsk { rate_bps: 100_000, deviation_hz: 50_000 }),
        Self(Modulation::Fsk { rate_bps: 250_000, deviation_hz: 62_500 }),
    ];

    const fn lora(spreading_factor: u8, bandwidth_khz: u32) -> Self {
        Self(Modulation::Lora { spreading_factor, bandwidth_hz: 1000 * bandwidth_khz })
    }

    pub fn modulation(self) -> Modulation {
        self.0
    }

    /// After error correction, and rounded down.
    pub fn rate_bps(self) -> u32 {
        match self.0 {
            Modulation::Lora { spreading_factor, bandwidth_hz } => {
                (u32::from(spreading_factor) * bandwidth_hz / 5 * 4) >> spreading_factor
            }
            Modulation::Fsk { rate_bps, .. } => rate_bps,
        }
    }

    /// For FSK, by Carson's rule.
    pub fn width_hz(self) -> u32 {
        match self.0 {
            Modulation::Lora { bandwidth_hz, .. } => bandwidth_hz,
            Modulation::Fsk { rate_bps, deviation_hz } => rate_bps + 2 * deviation_hz,
        }
    }

    /// The band over which its power is about even.
    pub(crate) fn flat_width_hz(self) -> u32 {
        match self.0 {
            Modulation::Lora { bandwidth_hz, .. } => bandwidth_hz,
            Modulation::Fsk { rate_bps, .. } => rate_bps,
        }
    }

    /// Of those that pass, the one whose rate is closest to this one's.
    pub(crate) fn nearest(self, passes: impl Fn(Self) -> bool) -> Option<Self> {
        let ratio = |other: &Self| 100 * self.rate_bps().max(other.rate_bps()) / self.rate_bps().min(other.rate_bps());
        Self::ALL.into_iter().filter(|&other| passes(other)).min_by_key(ratio)
    }
}

impl fmt::Display for Preset {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Modulation::Lora { spreading_factor, bandwidth_hz } => {
                write!(f, "lora-sf{spreading_factor}-{}", bandwidth_hz / 1000)
            }
            Modulation::Fsk { rate_bps, .. } => write!(f, "fsk-{}", rate_bps / 1000),
        }
    }
}

impl TryFrom<String> for Preset {
    type Error = String;

    fn try_from(name: String) -> Result<Self, String> {
        Self::ALL.into_iter().find(|&preset| name.eq_ignore_ascii_case(&String::from(preset))).ok_or_else(|| {
            let names: Vec<String> = Self::ALL.into_iter().map(Into::into).collect();
            format!("there is no preset {name:?}; the presets are {}", names.join(", "))
        })
    }
}

impl From<Preset> for String {
    fn from(preset: Preset) -> Self {
        format!("{preset}")
    }
}
