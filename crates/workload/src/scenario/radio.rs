//! A scenario's radio, which is given by its figures or by a preset.

use embermesh_phy::{Driver, Frequency, Preset, Region, Waveform};
use serde::Deserialize;

use super::values::{Length, Loss};
use crate::Radio;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RadioSpec {
    driver: Option<Driver>,
    preset: Option<Preset>,
    region: Option<Region>,
    frequency: Option<Frequency>,
    rate_bps: Option<u64>,
    delay_ms: Option<f64>,
    mtu: Option<usize>,
    shared: Option<bool>,
    overhead_us: Option<f64>,
    loss_by_length: Option<bool>,
    #[serde(default = "Radio::usual_queue_ms")]
    queue_ms: f64,
    told_bps: Option<u64>,
    collisions: Option<bool>,
    duty_cycle: Option<f64>,
    #[serde(default)]
    metered: bool,
    jitter_ms: Option<f64>,
    pub range_m: Option<Length>,
    #[serde(default)]
    pub loss: Loss,
}

impl RadioSpec {
    pub fn named(&self, name: &str) -> Result<Radio, String> {
        let waveform = self.waveform()?;
        let missing = |key| format!("a radio needs `{key}`, or else `driver` and `preset`");
        let is_modem = waveform.is_some();
        let radio = Radio {
            name: name.into(),
            rate_bps: self
                .rate_bps
                .or(self.preset.map(|it| it.rate_bps().into()))
                .ok_or_else(|| missing("rate_bps"))?,
            delay_ms: self
                .delay_ms
                .or(waveform.map(|it| it.delay().as_millis() as f64))
                .ok_or_else(|| missing("delay_ms"))?,
            mtu: self.mtu.or(is_modem.then_some(Waveform::USUAL_MTU)).ok_or_else(|| missing("mtu"))?,
            shared: self.shared.unwrap_or(is_modem),
            overhead_us: self.overhead_us.or(waveform.map(|it| it.overhead().as_micros() as f64)).unwrap_or(0.0),
            loss_by_length: self.loss_by_length.unwrap_or(is_modem),
            queue_ms: self.queue_ms,
            told_bps: self.told_bps,
            collisions: self.collisions.unwrap_or(is_modem),
            duty_cycle: self.duty_cycle()?,
            metered: self.metered,
            jitter_ms: self.jitter_ms.or(waveform.map(|it| it.jitter().as_millis() as f64)).unwrap_or(0.0),
        };
        radio.check().map(|()| radio)
    }

    fn waveform(&self) -> Result<Option<Waveform>, String> {
        match (self.driver, self.preset) {
            (None, None) => Ok(None),
            (Some(_), Some(_)) if self.rate_bps.is_some() || self.overhead_us.is_some() => {
                Err("the `preset` sets `rate_bps` and `overhead_us`, so leave those out".into())
            }
            (Some(driver), Some(preset)) => {
                self.mtu.map_or(Ok(()), Waveform::check_mtu)?;
                Waveform::new(driver, preset).map(Some)
            }
            _ => Err("`driver` and `preset` go together, since each kind of modem has its own timing".into()),
        }
    }

    fn duty_cycle(&self) -> Result<f64, String> {
        match (self.region, self.frequency, self.preset) {
            (None, None, _) => Ok(self.duty_cycle.unwrap_or(Radio::no_duty_cycle())),
            (Some(region), Some(frequency), Some(preset)) => {
                region.allowance(frequency, preset, Region::USUAL_GAIN_DBI)?.duty_cycle(self.duty_cycle)
            }
            _ => Err("`region` and `frequency` go together, and need a `preset`".into()),
        }
    }
}
