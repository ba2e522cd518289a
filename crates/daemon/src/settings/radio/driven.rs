//! The settings of a modem that the node sets up itself, and whether they are lawful.

use std::ops::RangeInclusive;

use embermesh_modem::{Address as Line, Board, Device, Tuning};
use embermesh_phy::{Driver, Region, Waveform};

use super::Radio;

const GAINS_DBI: RangeInclusive<f64> = -20.0..=30.0;
const AMPLIFIERS_DB: RangeInclusive<f64> = 0.0..=40.0;

pub(super) struct Driven {
    pub device: Device,
    pub waveform: Waveform,
    pub duty_cycle: f64,
}

impl Radio {
    /// What the keys that go with a `driver` come to.
    pub fn summary(&self) -> Option<String> {
        let Driven { waveform, duty_cycle, .. } = self.driven().ok()??;
        let spec = self.spec();
        let limit =
            if duty_cycle < 1.0 { format!("a duty cycle of {}%", 100.0 * duty_cycle) } else { "no duty cycle".into() };
        Some(format!(
            "{} bit/s, {} ms for a full frame, and {limit}, under {}",
            spec.rate_bps,
            waveform.airtime(spec.mtu).as_millis(),
            self.region?.rule(),
        ))
    }

    /// `None` for a radio that has no `driver`.
    pub(super) fn driven(&self) -> Result<Option<Driven>, String> {
        let of_the_chip = [("pins", self.pins.is_some()), ("tcxo_volts", self.tcxo_volts.is_some())];
        if let Some(key) = first_given(of_the_chip).filter(|_| self.driver != Some(Driver::Sx1262)) {
            return Err(format!("`{key}` is only for `driver = \"sx1262\"`"));
        }
        let Some(driver) = self.driver else {
            let stray = first_given([
                ("device", self.device.is_some()),
                ("region", self.region.is_some()),
                ("frequency", self.frequency.is_some()),
                ("preset", self.preset.is_some()),
                ("tx_power_dbm", self.tx_power_dbm.is_some()),
                ("antenna_gain_dbi", self.antenna_gain_dbi.is_some()),
                ("amplifier_db", self.amplifier_db.is_some()),
            ]);
            return stray.map_or(Ok(None), |key| {
                Err(format!("`{key}` needs a `driver`, which is \"rnode\", \"meshcore\" or \"sx1262\""))
            });
        };
        if self.kiss.is_some() {
            return Err("a radio with a `driver` has `device` in place of `kiss`".into());
        }
        if self.rate_bps.is_some() || self.overhead_us.is_some() {
            return Err("the `preset` sets `rate_bps` and `overhead_us`, so leave those out".into());
        }
        let missing = |key: &str, example: &str| format!("a radio with a `driver` needs `{key}`, such as {example}");
        let address = self.device.clone().ok_or_else(|| missing("device", "\"/dev/ttyUSB0\" or \"/dev/spidev0.0\""))?;
        let region = self.region.ok_or_else(|| missing("region", "\"US915\", \"EU868\" or \"AU915\""))?;
        let frequency = self.frequency.ok_or_else(|| missing("frequency", "920.0 or 869.525"))?;
        let preset = self.preset.ok_or_else(|| missing("preset", "\"lora-sf9-500\" or \"lora-sf7-125\""))?;
        let power_dbm = self.tx_power_dbm.ok_or_else(|| missing("tx_power_dbm", "14"))?;
        let gain_dbi = self.antenna_gain_dbi.unwrap_or(Region::USUAL_GAIN_DBI);
        if !GAINS_DBI.contains(&gain_dbi) {
            return Err(format!("`antenna_gain_dbi` must be from {} to {}", GAINS_DBI.start(), GAINS_DBI.end()));
        }
        if self.amplifier_db.is_some_and(|db| !AMPLIFIERS_DB.contains(&db)) {
            return Err(format!("`amplifier_db` must be from {} to {}", AMPLIFIERS_DB.start(), AMPLIFIERS_DB.end()));
        }
        // An RNode's setting is the power behind its own amplifier.
        let amplifier_db = self.amplifier_db.or((driver == Driver::Rnode).then_some(0.0));

        let allowance = region.allowance(frequency, preset, gain_dbi)?;
        let waveform = Waveform::new(driver, preset)?;
        self.mtu.map_or(Ok(()), Waveform::check_mtu)?;
        // The lower limit is named, so that the advice passes both.
        let (least_dbm, most_dbm) = driver.powers_dbm().into_inner();
        allowance.check_power(power_dbm.min(most_dbm), amplifier_db)?;
        if !driver.powers_dbm().contains(&power_dbm) {
            return Err(format!("with the driver {driver}, `tx_power_dbm` must be from {least_dbm} to {most_dbm}"));
        }

        let (tuning, baud) = (Tuning { waveform, frequency, power_dbm }, self.baud());
        let device = match (driver, address) {
            (Driver::Rnode, address) => Device::Rnode { address, baud, tuning },
            (Driver::Meshcore, address) => Device::Meshcore { address, baud, tuning },
            (Driver::Sx1262, Line::Tcp(_)) => return Err("an SX1262's `device` is like \"/dev/spidev0.0\"".into()),
            (Driver::Sx1262, Line::Serial(path)) => {
                let pins =
                    self.pins.clone().ok_or("an SX1262 needs `pins`, such as { reset = 18, busy = 20, dio1 = 16 }")?;
                if !pins.are_distinct() {
                    return Err("two of the `pins` have the same number".into());
                }
                Device::Sx1262 { board: Board { spi: path.into(), pins, tcxo_volts: self.tcxo_volts }, tuning }
            }
        };
        Ok(Some(Driven { device, waveform, duty_cycle: allowance.duty_cycle(self.duty_cycle)? }))
    }
}

fn first_given<const KEYS: usize>(keys: [(&str, bool); KEYS]) -> Option<&str> {
    keys.into_iter().find_map(|(key, is_given)| is_given.then_some(key))
}
