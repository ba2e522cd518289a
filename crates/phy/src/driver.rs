//! What each kind of modem adds to a datagram, and how promptly it sends one.

use alloc::string::String;
use alloc::{fmt, format};
use core::ops::RangeInclusive;
use core::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Modulation, Preset};

pub const FSK_PREAMBLE_BYTES: usize = 8;
pub const FSK_SYNC_WORD: [u8; 4] = [0x93, 0x0b, 0x51, 0xde];

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Driver {
    Rnode,
    /// MeshCore's KISS modem.
    Meshcore,
    /// The bare chip, on SPI.
    Sx1262,
}

impl Driver {
    pub const ALL: [Self; 3] = [Self::Rnode, Self::Meshcore, Self::Sx1262];

    /// An RNode may have an amplifier, and reports what it makes of the setting.
    pub fn powers_dbm(self) -> RangeInclusive<i8> {
        match self {
            Self::Rnode => 0..=30,
            Self::Meshcore | Self::Sx1262 => -9..=22,
        }
    }
}

impl fmt::Display for Driver {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Rnode => "rnode",
            Self::Meshcore => "meshcore",
            Self::Sx1262 => "sx1262",
        })
    }
}

/// A preset as one kind of modem sends it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Waveform {
    driver: Driver,
    preset: Preset,
}

impl Waveform {
    /// An RNode puts a byte of its own before each datagram. The other drivers do too, so that all three hear each other.
    pub const HEADER: [u8; 1] = [0];
    pub const LONGEST_DATAGRAM: usize = 255 - Self::HEADER.len();

    pub const USUAL_MTU: usize = 240;
    /// What the link and the simulator add to each datagram when they count its airtime.
    pub const FRAMING_BYTES: usize = 16;

    pub fn check_mtu(mtu: usize) -> Result<(), String> {
        let most = Self::LONGEST_DATAGRAM;
        if mtu <= most { Ok(()) } else { Err(format!("with a `preset`, `mtu` can be at most {most}")) }
    }

    pub fn new(driver: Driver, preset: Preset) -> Result<Self, String> {
        match preset.modulation() {
            Modulation::Fsk { .. } if driver != Driver::Sx1262 => Err(format!(
                "the driver {driver} has only LoRa, so {preset} needs `driver = \"sx1262\"`, or else a LoRa preset"
            )),
            _ => Ok(Self { driver, preset }),
        }
    }

    pub fn driver(self) -> Driver {
        self.driver
    }

    pub fn preset(self) -> Preset {
        self.preset
    }

    /// A bit, in FSK.
    pub fn symbol(self) -> Duration {
        match self.preset.modulation() {
            Modulation::Lora { spreading_factor, bandwidth_hz } => {
                Duration::from_secs(1 << spreading_factor) / bandwidth_hz
            }
            Modulation::Fsk { rate_bps, .. } => Duration::from_secs(1) / rate_bps,
        }
    }

    /// The two firmwares choose their own.
    pub fn preamble_symbols(self) -> u16 {
        let Modulation::Lora { spreading_factor, .. } = self.preset.modulation() else {
            return 8 * FSK_PREAMBLE_BYTES as u16;
        };
        match self.driver {
            Driver::Rnode => self.rnode_least().as_nanos().div_ceil(self.symbol().as_nanos()).max(18) as u16,
            Driver::Meshcore if spreading_factor <= 8 => 32,
            Driver::Meshcore => 16,
            Driver::Sx1262 => 12,
        }
    }

    /// The least that an RNode takes for its preamble, and for a slot of its random wait.
    fn rnode_least(self) -> Duration {
        Duration::from_millis(if self.preset.rate_bps() > 30_000 { 6 } else { 24 })
    }

    fn rnode_slot(self) -> Duration {
        let slot = (12 * self.symbol()).min(Duration::from_millis(100));
        if slot < Duration::from_millis(24) { self.rnode_least() } else { slot }
    }

    /// The exact time on air of a datagram, with all that the driver and the modem add.
    pub fn airtime(self, datagram_bytes: usize) -> Duration {
        let (bytes, preamble) = ((Self::HEADER.len() + datagram_bytes) as u32, u32::from(self.preamble_symbols()));
        let Modulation::Lora { spreading_factor, .. } = self.preset.modulation() else {
            // The sync word, the length and the CRC.
            return self.symbol() * (preamble + 8 * (FSK_SYNC_WORD.len() as u32 + 1 + bytes + 2));
        };
        // The first eight symbols hold the header of 20 bits, and what else fits. The rest go in blocks of five.
        let block_bits = 4 * u32::from(spreading_factor);
        let (sync_quarters, first_bits) = if spreading_factor < 7 { (25, block_bits) } else { (17, block_bits - 8) };
        let blocks = (20 + 8 * bytes + 16).saturating_sub(first_bits).div_ceil(block_bits);
        self.symbol() * (4 * (preamble + 8 + 5 * blocks) + sync_quarters) / 4
    }

    /// The least fixed price with which no datagram takes longer than its bytes and the framing do at the preset's rate.
    pub fn overhead(self) -> Duration {
        let at_rate =
            |bytes: usize| Duration::from_secs(8 * (bytes + Self::FRAMING_BYTES) as u64) / self.preset.rate_bps();
        let excess = (0..=Self::LONGEST_DATAGRAM).map(|bytes| self.airtime(bytes).saturating_sub(at_rate(bytes)));
        Duration::from_micros(excess.max().unwrap_or_default().as_nanos().div_ceil(1000) as u64)
    }

    /// The least time that a short datagram spends in two such modems, off the air.
    pub fn delay(self) -> Duration {
        const SERIAL_LINES: Duration = Duration::from_millis(6);
        match self.driver {
            Driver::Rnode => 2 * self.rnode_slot() + SERIAL_LINES,
            Driver::Meshcore => SERIAL_LINES,
            Driver::Sx1262 => Duration::from_millis(1),
        }
    }

    /// By how much the time from handing over a datagram to its sending can vary on a clear channel.
    pub fn jitter(self) -> Duration {
        // The longest frame takes 23 ms on a line of 115,200 baud.
        const SERIAL_LINE: Duration = Duration::from_millis(25);
        match self.driver {
            Driver::Rnode => 15 * self.rnode_slot() + SERIAL_LINE,
            Driver::Meshcore => SERIAL_LINE,
            Driver::Sx1262 => Duration::from_millis(5),
        }
    }
}

#[cfg(test)]
mod tests {
    use lora_modulation::{Bandwidth, BaseBandModulationParams, CodingRate, SpreadingFactor as Factor};

    use super::*;

    fn all() -> impl Iterator<Item = Waveform> {
        Driver::ALL.into_iter().flat_map(|driver| Preset::ALL.map(|preset| Waveform::new(driver, preset))).flatten()
    }

    fn named(driver: Driver, name: &str) -> Waveform {
        Waveform::new(driver, name.to_owned().try_into().unwrap()).unwrap()
    }

    #[test]
    fn airtime_agrees_with_another_library_wherever_that_has_the_right_formula() {
        for waveform in all() {
            let Modulation::Lora { spreading_factor: factor @ 7.., bandwidth_hz } = waveform.preset.modulation() else {
                continue;
            };
            let factor = [Factor::_7, Factor::_8, Factor::_9, Factor::_10][usize::from(factor) - 7];
            let width = [Bandwidth::_125KHz, Bandwidth::_250KHz, Bandwidth::_500KHz][bandwidth_hz as usize / 250_000];
            let other = BaseBandModulationParams::new(factor, width, CodingRate::_4_5);
            for bytes in 0..=Waveform::LONGEST_DATAGRAM {
                let us = other.time_on_air_us(Some(waveform.preamble_symbols() as u8), true, bytes as u8 + 1);
                assert_eq!(waveform.airtime(bytes).as_micros(), us.into(), "{waveform:?}, {bytes} bytes");
            }
        }
    }

    #[test]
    fn airtime_is_what_the_formulas_give_when_worked_by_hand() {
        // 94 + 6.25 + 8 + 5 × 98 symbols of 64 µs, and 256 bytes of 160 µs.
        assert_eq!(named(Driver::Rnode, "lora-sf5-500").airtime(240), Duration::from_micros(38_288));
        assert_eq!(named(Driver::Sx1262, "fsk-50").airtime(240), Duration::from_micros(40_960));
        assert_eq!(named(Driver::Rnode, "lora-sf7-125").airtime(240).as_millis(), 395);
    }

    #[test]
    fn the_link_never_counts_less_than_the_airtime_nor_much_more() {
        for waveform in all() {
            let (rate_bps, overhead) = (waveform.preset.rate_bps(), waveform.overhead());
            for bytes in 1..=Waveform::LONGEST_DATAGRAM {
                let counted = overhead + Duration::from_secs(8 * (bytes as u64 + 16)) / rate_bps;
                let excess = counted.checked_sub(waveform.airtime(bytes)).expect("a duty cycle would be exceeded");
                assert!(excess <= 6 * waveform.symbol(), "{waveform:?}, {bytes} bytes: {excess:?}");
            }
        }
    }
}
