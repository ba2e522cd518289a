//! What the chosen radio can do: its lawful channels, how far it reaches, and how many sensors one hub serves.

use anyhow::{Result, anyhow, ensure};
use embermesh_phy::load::{BYTES_AROUND_A_READING, PARENTS_BYTES_A_READING, RAREST_READINGS_S, USABLE_AIR};
use embermesh_phy::{Frequency, Modulation, Region, Waveform};

use crate::Options;
use crate::map::{Place, distance};
use crate::path_loss::Path;
use crate::terrain::Terrain;

/// A scenario has room for so many, beside its other radios.
const MOST_CHANNELS: usize = 60;
const RASTER_HZ: u32 = 25_000;
pub const HUB_GAIN_DBI: f64 = 5.0;
/// An SX1262's, which the other modems are built on.
const MOST_POWER_DBM: i8 = 22;
const NOISE_FIGURE_DB: f64 = 7.0;
/// Longer links are not looked for.
pub const HUB_RANGE_M: f64 = 8000.0;
const SENSOR_RANGE_M: f64 = 4000.0;

/// A plan takes this share of what a cell can carry, so that a backlog can drain.
const PLANNED: f64 = 2.0 / 3.0;
/// The share of a duty cycle that a node spends steadily.
const SUSTAINED: f64 = 0.88;

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Sensor,
    Hub,
}

pub struct Radio {
    pub channels: Vec<Frequency>,
    /// By [`End`].
    pub powers_dbm: [i8; 2],
    pub sensitivity_dbm: f64,
    /// How many sensors one hub serves directly.
    pub cell_size: usize,
    /// How many sensors' readings one sensor may send, with its own.
    pub relay_size: usize,
    heights_m: [f64; 2],
    foliage_db: f64,
}

impl Radio {
    pub fn new(options: &Options) -> Result<Self> {
        let Options { waveform, region, .. } = *options;
        let channels = if options.channels.is_empty() { lawful_channels(options)? } else { options.channels.clone() };
        ensure!(channels.len() <= MOST_CHANNELS, "a plan can have at most {MOST_CHANNELS} channels");
        let (mut duty_cycle, mut powers_dbm) = (1.0_f64, [MOST_POWER_DBM; 2]);
        for (index, &channel) in channels.iter().enumerate() {
            let overlaps = |other: &&Frequency| other.hz.abs_diff(channel.hz) < waveform.preset().width_hz();
            if let Some(other) = channels[..index].iter().find(overlaps) {
                return Err(anyhow!("the channels at {other} and {channel} MHz overlap"));
            }
            for (power_dbm, gain_dbi) in powers_dbm.iter_mut().zip([Region::USUAL_GAIN_DBI, HUB_GAIN_DBI]) {
                let allowance =
                    region.allowance(channel, waveform.preset(), gain_dbi).map_err(|cause| anyhow!(cause))?;
                duty_cycle = duty_cycle.min(allowance.most_duty_cycle);
                *power_dbm = allowance.most_power_dbm.min(*power_dbm);
            }
        }
        let (bytes, every_s) = (options.reading_bytes + BYTES_AROUND_A_READING, options.every_s.min(RAREST_READINGS_S));
        let frames = bytes.div_ceil(Waveform::USUAL_MTU) as u32;
        let sending_s = (waveform.airtime(bytes.div_ceil(frames as usize)) * frames).as_secs_f64();
        let answer_s = (8 * PARENTS_BYTES_A_READING) as f64 / f64::from(waveform.preset().rate_bps());
        let turn_s = sending_s + (waveform.jitter() * frames).as_secs_f64() + answer_s;
        let allowed_s = PLANNED * SUSTAINED * duty_cycle * every_s;
        let cell_size = (PLANNED * USABLE_AIR * every_s / turn_s).min(allowed_s / answer_s) as usize;
        let relay_size = (allowed_s / sending_s) as usize;
        ensure!(
            cell_size.min(relay_size) > 0,
            "{} cannot carry even one sensor's readings of {} bytes every {} s here; choose a faster preset, or fewer readings",
            waveform.preset(),
            options.reading_bytes,
            options.every_s
        );
        let (heights_m, foliage_db) = ([options.sensor_height_m, options.mast_height_m], options.foliage_db);
        let sensitivity_dbm = sensitivity_dbm(waveform);
        Ok(Self { channels, powers_dbm, sensitivity_dbm, cell_size, relay_size, heights_m, foliage_db })
    }

    /// What the link has to spare in its weaker direction. `None` if the two do not hear each other.
    pub fn margin_db(&self, terrain: &Terrain, ends: [(End, Place); 2]) -> Option<f64> {
        let (kinds, [from, to]) = (ends.map(|(kind, _)| kind), ends.map(|(_, place)| place));
        let apart_m = distance(from, to);
        if apart_m > if kinds.contains(&End::Hub) { HUB_RANGE_M } else { SENSOR_RANGE_M } {
            return None;
        }
        let path = Path {
            ground: &terrain.profile(from, to)?,
            km: apart_m.max(1.0) / 1000.0,
            antennas: kinds.map(|kind| self.heights_m[kind as usize]),
            ghz: f64::from(self.channels[self.channels.len() / 2]) / 1000.0,
        };
        let gain_db = |kind| if kind == End::Hub { HUB_GAIN_DBI } else { Region::USUAL_GAIN_DBI - self.foliage_db };
        let power_dbm = self.powers_dbm[kinds[0] as usize].min(self.powers_dbm[kinds[1] as usize]);
        let signal_dbm = f64::from(power_dbm) + gain_db(kinds[0]) + gain_db(kinds[1]) - path.loss_db();
        Some(signal_dbm - self.sensitivity_dbm).filter(|&margin_db| margin_db >= 0.0)
    }
}

/// The noise in the channel, and how far above it a signal must be.
fn sensitivity_dbm(waveform: Waveform) -> f64 {
    let above_noise_db = match waveform.preset().modulation() {
        Modulation::Lora { spreading_factor, .. } => 10.0 - 2.5 * f64::from(spreading_factor),
        Modulation::Fsk { .. } => 10.0,
    };
    -174.0 + 10.0 * f64::from(waveform.preset().width_hz()).log10() + NOISE_FIGURE_DB + above_noise_db
}

/// All that fit with a fifth of their width between them, of the duty cycle that most of them have.
fn lawful_channels(&Options { waveform, region, .. }: &Options) -> Result<Vec<Frequency>> {
    let allowance = |hz| region.allowance(Frequency { hz }, waveform.preset(), Region::USUAL_GAIN_DBI);
    let (mut all, spacing_hz) = (Vec::<(u32, f64)>::new(), waveform.preset().width_hz() / 5 * 6);
    for hz in (863_000_000..928_000_000).step_by(RASTER_HZ as usize) {
        if all.last().is_none_or(|&(last, _)| hz >= last + spacing_hz) {
            all.extend(allowance(hz).map(|allowance| (hz, allowance.most_duty_cycle)));
        }
    }
    let with_duty = |duty| all.iter().filter(move |&&(_, own)| own == duty).map(|&(hz, _)| Frequency { hz });
    let Some(&(_, commonest)) = all.iter().max_by_key(|&&(_, duty)| with_duty(duty).count()) else {
        return Err(anyhow!(allowance(915_000_000).err().unwrap_or_default()));
    };
    Ok(with_duty(commonest).take(MOST_CHANNELS).collect())
}
