//! What a radio that stays on one channel may do without a licence. journal/radio-rules.md gives the sources.

use alloc::string::String;
use alloc::vec::Vec;
use alloc::{fmt, format};
use core::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use crate::Preset;

/// The middle of a channel. Settings give it in MHz.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct Frequency {
    pub hz: u32,
}

impl TryFrom<f64> for Frequency {
    type Error = &'static str;

    fn try_from(mhz: f64) -> Result<Self, Self::Error> {
        let hz = (1.0..4000.0).contains(&mhz).then_some((mhz * 1e6 + 0.5) as u32);
        hz.map(|hz| Self { hz }).ok_or("`frequency` is in MHz, such as 915.0 or 869.525")
    }
}

impl From<Frequency> for f64 {
    fn from(frequency: Frequency) -> Self {
        f64::from(frequency.hz) / 1e6
    }
}

impl fmt::Display for Frequency {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f64::from(*self).fmt(f)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Region {
    #[serde(alias = "us915")]
    Us915,
    #[serde(alias = "eu868")]
    Eu868,
    #[serde(alias = "au915")]
    Au915,
}

/// What the rules allow on one channel.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Allowance {
    rule: &'static str,
    /// A share of any hour. 1 is no limit.
    pub most_duty_cycle: f64,
    /// At the antenna's socket.
    pub most_power_dbm: i8,
    /// The same, if all of the antenna's gain may be an amplifier's.
    most_unsure_dbm: i8,
}

impl Allowance {
    /// The one that is `set`, or else the most.
    pub fn duty_cycle(self, set: Option<f64>) -> Result<f64, String> {
        let Self { rule, most_duty_cycle: most, .. } = self;
        match set {
            Some(share) if share > most && most < 1.0 => {
                Err(format!("{rule} allows a `duty_cycle` of at most {most} on this frequency; leave the key out"))
            }
            _ => Ok(set.unwrap_or(most)),
        }
    }

    /// `amplifier_db` lies between the radio and the socket. If it is not known, the antenna's gain may include it.
    pub fn check_power(self, dbm: i8, amplifier_db: Option<f64>) -> Result<(), String> {
        let Self { rule, most_power_dbm, most_unsure_dbm, .. } = self;
        let most = rounded_down(f64::from(most_power_dbm) - amplifier_db.unwrap_or(0.0));
        if amplifier_db.is_none() && most_unsure_dbm < most && most_unsure_dbm < dbm {
            return Err(format!(
                "{rule} limits the power at the antenna's socket, and `antenna_gain_dbi` may include an amplifier; give \
                 that as `amplifier_db`, which is 0 if there is none, or set `tx_power_dbm = {most_unsure_dbm}`"
            ));
        }
        if dbm <= most {
            return Ok(());
        }
        Err(format!(
            "{rule} allows at most {most_power_dbm} dBm into this antenna on this frequency; set `tx_power_dbm = {most}`"
        ))
    }
}

/// A cast rounds toward zero, and a limit must round down.
fn rounded_down(dbm: f64) -> i8 {
    ((dbm + 100.0) as i16 - 100) as i8
}

struct Band {
    edges_khz: RangeInclusive<u32>,
    /// As its region measures power.
    power_dbm: f64,
    duty_cycle: f64,
}

/// The rule also asks for 20 dB less outside 902 to 928 MHz, so the signal keeps clear of those edges.
const US: [Band; 1] = [Band { edges_khz: 902_250..=927_750, power_dbm: 30.0, duty_cycle: 1.0 }];
const EU: [Band; 4] = [
    Band { edges_khz: 869_400..=869_650, power_dbm: 27.0, duty_cycle: 0.1 },
    Band { edges_khz: 868_000..=868_600, power_dbm: 14.0, duty_cycle: 0.01 },
    Band { edges_khz: 865_000..=868_000, power_dbm: 14.0, duty_cycle: 0.01 },
    Band { edges_khz: 868_700..=869_200, power_dbm: 14.0, duty_cycle: 0.001 },
];
const AU: [Band; 1] = [Band { edges_khz: 915_000..=928_000, power_dbm: 30.0, duty_cycle: 1.0 }];
const US_LEAST_WIDTH_HZ: u32 = 500_000;
/// LoRa of that width reaches the limit of 8 dBm in any 3 kHz at about this power, since its spectrum is not flat.
const US_BY_DENSITY_DBM: f64 = 26.0;
const DIPOLE_DBI: f64 = 2.15;

impl Band {
    /// Empty if the preset is wider than the band.
    fn middles_hz(&self, preset: Preset) -> RangeInclusive<u32> {
        1000 * self.edges_khz.start() + preset.width_hz() / 2..=1000 * self.edges_khz.end() - preset.width_hz() / 2
    }
}

impl Region {
    /// A whip's, which is what a radio comes with.
    pub const USUAL_GAIN_DBI: f64 = DIPOLE_DBI;

    pub fn rule(self) -> &'static str {
        match self {
            Self::Us915 => "47 CFR 15.247",
            Self::Eu868 => "Decision 2006/771/EC",
            Self::Au915 => "the LIPD class licence",
        }
    }

    fn bands(self) -> &'static [Band] {
        match self {
            Self::Us915 => &US,
            Self::Eu868 => &EU,
            Self::Au915 => &AU,
        }
    }

    /// A refusal names the rule, and a setting that keeps it.
    pub fn allowance(self, frequency: Frequency, preset: Preset, antenna_gain_dbi: f64) -> Result<Allowance, String> {
        if self == Self::Us915
            && preset.width_hz() < US_LEAST_WIDTH_HZ
            && let Some(lawful) = preset.nearest(|other| other.width_hz() >= US_LEAST_WIDTH_HZ)
        {
            return Err(format!(
                "{}(a)(2) lets a signal stay on one channel only if it is at least 500 kHz wide, and {preset} is {} kHz \
                 wide; use `preset = \"{lawful}\"`",
                self.rule(),
                preset.width_hz() / 1000,
            ));
        }
        let Some(band) = self.bands().iter().find(|band| band.middles_hz(preset).contains(&frequency.hz)) else {
            return Err(format!(
                "at {frequency} MHz, {preset} does not lie within a band of {} that this release knows; set `frequency` \
                 to {}",
                self.rule(),
                self.places_for(preset),
            ));
        };
        let most_dbm = match self {
            Self::Us915 => US_BY_DENSITY_DBM - (antenna_gain_dbi - 6.0).max(0.0),
            Self::Eu868 => band.power_dbm - (antenna_gain_dbi - DIPOLE_DBI),
            // At most 25 mW in any 3 kHz. Each doubling of the width allows 3 dB more.
            Self::Au915 => {
                let by_density_dbm = 14.0 + f64::from((preset.flat_width_hz() / 3000).pow(4).ilog2()) * 3.0 / 4.0;
                band.power_dbm.min(by_density_dbm) - antenna_gain_dbi
            }
        };
        // The others limit what is radiated, so it is all one to them where the gain is.
        let unsure_dbm = if self == Self::Us915 { band.power_dbm - antenna_gain_dbi } else { most_dbm };
        let [most_power_dbm, most_unsure_dbm] = [most_dbm, unsure_dbm].map(rounded_down);
        Ok(Allowance { rule: self.rule(), most_duty_cycle: band.duty_cycle, most_power_dbm, most_unsure_dbm })
    }

    fn places_for(self, preset: Preset) -> String {
        let place = |band: &Band| {
            let (low, high) = band.middles_hz(preset).into_inner();
            let middles = match (Frequency { hz: low }, Frequency { hz: high }) {
                _ if low > high => return None,
                (only, _) if low == high => format!("{only}"),
                (low, high) => format!("between {low} and {high}"),
            };
            Some(match band.duty_cycle {
                ..1.0 => format!("{middles} (for a duty cycle of {}%)", 100.0 * band.duty_cycle),
                _ => middles,
            })
        };
        self.bands().iter().filter_map(place).collect::<Vec<_>>().join(", or ")
    }
}

#[cfg(test)]
mod tests {
    use super::Region::*;
    use super::*;

    fn allowance(region: Region, mhz: f64, preset: &str, gain_dbi: f64) -> Result<(f64, i8), String> {
        let allowance = region.allowance(mhz.try_into()?, preset.to_owned().try_into()?, gain_dbi)?;
        Ok((allowance.most_duty_cycle, allowance.most_power_dbm))
    }

    #[test]
    fn each_band_has_its_duty_cycle_and_its_power_behind_an_antenna() {
        for (region, mhz, preset, gain_dbi, expected) in [
            (Us915, 902.5, "lora-sf9-500", 6.0, (1.0, 26)),
            (Us915, 927.5, "lora-sf5-500", 8.5, (1.0, 23)),
            (Eu868, 869.525, "lora-sf7-250", 2.15, (0.1, 27)),
            (Eu868, 869.525, "fsk-100", 8.0, (0.1, 21)),
            (Eu868, 868.3, "lora-sf7-500", 2.15, (0.01, 14)),
            (Eu868, 868.1, "lora-sf7-125", 17.0, (0.01, -1)),
            (Eu868, 869.0, "lora-sf7-125", 2.15, (0.001, 14)),
            (Au915, 920.0, "lora-sf7-500", 2.15, (1.0, 27)),
            (Au915, 920.0, "fsk-50", 0.0, (1.0, 26)),
        ] {
            assert_eq!(allowance(region, mhz, preset, gain_dbi), Ok(expected), "{region:?} {mhz} {preset}");
        }
    }

    #[test]
    fn an_amplifier_counts_in_full_wherever_it_is_entered() {
        let most = |region: Region, gain_dbi, amplifier_db| {
            let preset = "lora-sf9-500".to_owned().try_into().unwrap();
            let allowance = region.allowance(Frequency { hz: 920_000_000 }, preset, gain_dbi).unwrap();
            (-30..=30).rfind(|&dbm| allowance.check_power(dbm, amplifier_db).is_ok()).unwrap()
        };
        assert_eq!([most(Us915, 2.15, Some(19.5)), most(Us915, 22.15, None), most(Us915, 20.0, None)], [6, 7, 10]);
        assert_eq!([most(Us915, 8.0, None), most(Us915, 9.0, None), most(Us915, 9.0, Some(0.0))], [22, 21, 23]);
        assert_eq!([most(Au915, 2.15, Some(20.0)), most(Au915, 22.15, None)], [7, 7]);
    }

    #[test]
    fn a_refusal_names_the_rule_and_a_setting_that_keeps_it() {
        for (region, mhz, preset, words) in [
            (Us915, 915.0, "lora-sf7-125", ["15.247(a)(2)", "`preset = \"lora-sf9-500\"`"]),
            (Us915, 915.0, "fsk-250", ["15.247(a)(2)", "`preset = \"lora-sf5-500\"`"]),
            (Us915, 902.3, "lora-sf9-500", ["15.247", "between 902.5 and 927.5"]),
            (Eu868, 869.5, "lora-sf7-250", ["2006/771/EC", "to 869.525 (for a duty cycle of 10%)"]),
            (Eu868, 869.525, "lora-sf7-500", ["2006/771/EC", "to between 868.25 and 868.35"]),
            (Au915, 915.0, "lora-sf7-125", ["LIPD", "between 915.0625 and 927.9375"]),
            (Au915, 920e6, "lora-sf7-125", ["in MHz", "915.0"]),
        ] {
            let refusal = allowance(region, mhz, preset, 2.15).unwrap_err();
            assert!(words.iter().all(|word| refusal.contains(word)), "{refusal}");
        }
    }
}
