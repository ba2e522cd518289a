//! An RNode, on USB or Wi-Fi.
//!
//! It queues up to 200 frames for as long as the channel is busy, and only a reset empties that queue. It gives no
//! notice that a frame has left either, but it reports its own airtime after each. So the driver hands it only a few
//! frames beyond those that its reports account for, and resets it if they stay.

use std::collections::VecDeque;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use embermesh_phy::{Modulation, Waveform};
use tokio::time::sleep;
use tracing::{info, warn};

use crate::framing::DATA;
use crate::host::{Attendant, Host, PATIENCE_TICKS, ticks};
use crate::line::{Address, Line};
use crate::{Signal, Tuning};

const FREQUENCY: u8 = 0x01;
const BANDWIDTH: u8 = 0x02;
const POWER: u8 = 0x03;
const SPREADING_FACTOR: u8 = 0x04;
const CODING_RATE: u8 = 0x05;
pub const RADIO_STATE: u8 = 0x06;
pub const DETECT: u8 = 0x08;
const RSSI: u8 = 0x23;
const SNR: u8 = 0x24;
const CHANNEL_REPORT: u8 = 0x25;
const RESET: u8 = 0x55;
const ERROR: u8 = 0x90;

pub const OFF: u8 = 0;
const ON: u8 = 1;
pub const ASK: u8 = 0xff;
pub const DETECT_QUESTION: u8 = 0x73;
pub const DETECT_ANSWER: u8 = 0x46;
const RESET_KEY: u8 = 0xf8;
const FOUR_FIFTHS: u8 = 5;
const NO_INTERFERENCE: u8 = 0xff;
const DBM_OFFSET: f32 = 157.0;
/// It reads the frequency back from its chip, whose steps can be 61 Hz.
const FREQUENCY_STEP_HZ: u32 = 100;

/// Reports give airtime in 10,000ths of 15 s.
const AIRTIME_UNIT: Duration = Duration::from_micros(1500);
const QUEUED_FULL_FRAMES: u32 = 4;
/// It reports each second, and its measure of the load covers 7.5 s.
const REPORTS_OF_A_STALL: u32 = 8;

const SILENT: &str = "it is silent, or is no RNode";

pub struct Rnode {
    address: Address,
    baud: u32,
    tuning: Tuning,
    /// `None` while the modem may hold anything, such as the frames of an earlier process.
    queue: Option<Queue>,
}

impl Rnode {
    pub fn new(address: Address, baud: u32, tuning: Tuning) -> Self {
        Self { address, baud, tuning, queue: None }
    }

    /// One that has a saved configuration takes new settings only as its radio starts, so the radio is stopped first.
    async fn set_up(&self, line: &mut Line) -> Result<()> {
        let Tuning { waveform, frequency, power_dbm } = self.tuning;
        let Modulation::Lora { spreading_factor, bandwidth_hz } = waveform.preset().modulation() else {
            bail!("an RNode has only LoRa");
        };
        line.write(RADIO_STATE, &[OFF]).await?;
        line.write(FREQUENCY, &frequency.hz.to_be_bytes()).await?;
        line.write(BANDWIDTH, &bandwidth_hz.to_be_bytes()).await?;
        line.write(POWER, &[power_dbm as u8]).await?;
        line.write(SPREADING_FACTOR, &[spreading_factor]).await?;
        line.write(CODING_RATE, &[FOUR_FIFTHS]).await?;
        line.ask(RADIO_STATE, &[ON], &[RADIO_STATE, ON])
            .await?
            .context("its radio does not start; check the board and its firmware with `rnodeconf --info`")?;

        // A question has zero for a number of four bytes.
        let mut read = async |command, question: &[u8]| {
            let answer = line.ask(command, question, &[command]).await?.context(SILENT)?;
            anyhow::Ok(answer.iter().fold(0u32, |number, &byte| number << 8 | u32::from(byte)))
        };
        let is_as_set = read(FREQUENCY, &[0; 4]).await?.abs_diff(frequency.hz) <= FREQUENCY_STEP_HZ
            && read(BANDWIDTH, &[0; 4]).await? == bandwidth_hz
            && read(SPREADING_FACTOR, &[ASK]).await? == u32::from(spreading_factor)
            && read(CODING_RATE, &[ASK]).await? == u32::from(FOUR_FIFTHS);
        ensure!(is_as_set, "it does not take this `frequency` and `preset`");
        let power = read(POWER, &[ASK]).await?;
        ensure!(power <= power_dbm as u32, "it would send at {power} dBm, which is above `tx_power_dbm`");
        if power < power_dbm as u32 {
            warn!("the modem at {} sends at {power} dBm, since it cannot reach `tx_power_dbm`", self.address);
        }
        Ok(())
    }

    async fn reset(&mut self, mut line: Line) -> Result<()> {
        line.write(RESET, &[RESET_KEY]).await?;
        // Closing the line would drop what has yet to leave it.
        sleep(Duration::from_millis(300)).await;
        self.queue = Some(Queue::default());
        Ok(())
    }
}

impl Attendant for Rnode {
    async fn serve(&mut self, host: &mut Host) -> Result<()> {
        let mut line = Line::open(&self.address, self.baud).await?;
        line.ask(DETECT, &[DETECT_QUESTION], &[DETECT, DETECT_ANSWER]).await?.context(SILENT)?;
        if self.queue.as_ref().is_none_or(|queue| !queue.frames.is_empty()) {
            return self.reset(line).await;
        }
        self.set_up(&mut line).await?;
        host.works().await;
        let (queue, waveform) = (self.queue.insert(Queue::default()), self.tuning.waveform);
        let room = QUEUED_FULL_FRAMES * waveform.airtime(Waveform::LONGEST_DATAGRAM);
        let (mut ticks, mut ticks_unanswered, mut is_sample_due) = (ticks(), 0, true);
        let (mut rssi_dbm, mut signal) = (None, None);
        loop {
            tokio::select! {
                frame = line.read() => match frame?[..] {
                    [RSSI, level] => rssi_dbm = Some(f32::from(level) - DBM_OFFSET),
                    [SNR, quarters] => {
                        let snr_db = Some(f32::from(quarters as i8) / 4.0);
                        signal = rssi_dbm.take().map(|rssi_dbm| Signal { rssi_dbm, snr_db });
                    }
                    [DATA, ref datagram @ ..] => {
                        host.heard(datagram).await;
                        if let Some(signal) = signal.take() {
                            host.measured_signal(signal).await;
                        }
                    }
                    [CHANNEL_REPORT, a, b, _, _, c, d, _, _, level, _, interference, ..] => {
                        ticks_unanswered = 0;
                        if std::mem::take(&mut is_sample_due) {
                            host.measured_level(f32::from(level) - DBM_OFFSET).await;
                        }
                        let (airtime, load) = (u16::from_be_bytes([a, b]), u16::from_be_bytes([c, d]));
                        if queue.is_stuck_after(Report { airtime, load, interference: interference != NO_INTERFERENCE }) {
                            info!("the modem at {} is reset, to drop the frames that it cannot send", self.address);
                            return self.reset(line).await;
                        }
                    }
                    [RESET, RESET_KEY] => bail!("it has restarted"),
                    [RADIO_STATE, OFF] => bail!("its radio has stopped"),
                    [ERROR, code] => bail!("it reports {}", error_named(code)),
                    _ => {}
                },
                datagram = host.next_datagram(), if queue.frames.iter().sum::<Duration>() < room => {
                    queue.frames.push_back(waveform.airtime(datagram.len()));
                    line.write(DATA, &datagram).await?;
                }
                _ = ticks.tick() => {
                    (ticks_unanswered, is_sample_due) = (ticks_unanswered + 1, true);
                    ensure!(
                        ticks_unanswered <= PATIENCE_TICKS,
                        "it is silent: no report on the channel comes, as from firmware that is hung or too old",
                    );
                    line.check_speed()?;
                    // On Wi-Fi, it stops its radio if its host says nothing for 6.5 s.
                    line.write(RADIO_STATE, &[ASK]).await?;
                }
            }
        }
    }
}

fn error_named(code: u8) -> String {
    match code {
        1 => "that its radio does not start".into(),
        2 | 6 => "that its radio has failed to send".into(),
        5 => "that it is out of memory".into(),
        _ => format!("error {code}"),
    }
}

#[derive(Clone, Copy)]
struct Report {
    /// Its own, over the last 7.5 to 15 s.
    airtime: u16,
    /// That, and the share of the time in which it heard others.
    load: u16,
    interference: bool,
}

/// What the modem is thought to hold.
#[derive(Default)]
struct Queue {
    /// The airtime of each.
    frames: VecDeque<Duration>,
    reported_airtime: u16,
    /// The reports since a frame last left, while some have waited.
    stalled_for: u32,
    was_held: bool,
}

impl Queue {
    fn is_stuck_after(&mut self, Report { airtime, load, interference }: Report) -> bool {
        let before = std::mem::replace(&mut self.reported_airtime, airtime);
        if airtime > before {
            // Its sums are a little short.
            let mut sent = (AIRTIME_UNIT * u32::from(airtime - before))
                .saturating_sub(self.frames.pop_front().unwrap_or_default());
            while let Some(frame) = self.frames.pop_front_if(|frame| sent > *frame / 2) {
                sent = sent.saturating_sub(frame);
            }
        } else if airtime < before && !interference {
            // Older airtime has dropped out of the sum, which hides whatever was sent.
            self.frames.clear();
        }
        if airtime > before || self.frames.is_empty() {
            (self.stalled_for, self.was_held) = (0, false);
            return false;
        }
        self.stalled_for += 1;
        self.was_held |= interference;
        if self.stalled_for < REPORTS_OF_A_STALL {
            return false;
        }
        // On a clear channel they must have left, as the same airtime dropped out of the sum.
        if !self.was_held && load.saturating_sub(airtime) < 5000 {
            self.frames.clear();
        }
        !self.frames.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// With two frames of 60 ms waiting: after which report it is stuck, and how many frames are left.
    fn after(reports: impl IntoIterator<Item = (u16, u16, bool)>) -> (Option<usize>, usize) {
        let mut queue = Queue { frames: [40 * AIRTIME_UNIT; 2].into(), reported_airtime: 100, ..Queue::default() };
        let mut reports =
            reports.into_iter().map(|(airtime, load, interference)| Report { airtime, load, interference });
        (reports.position(|report| queue.is_stuck_after(report)), queue.frames.len())
    }

    #[test]
    fn a_rise_in_airtime_accounts_for_as_many_frames_as_it_covers() {
        assert_eq!(after([(137, 137, false)]), (None, 1));
        assert_eq!(after([(174, 174, false)]), (None, 0));
    }

    #[test]
    fn frames_are_stuck_in_noise_or_under_a_carrier_but_not_on_a_clear_channel() {
        assert_eq!(after([(100, 100, true), (60, 60, true)].into_iter().chain([(0, 0, true); 20])), (Some(7), 2));
        assert_eq!(after([(100, 10_000, false); 20]), (Some(7), 2));
        assert_eq!(after([(100, 900, false); 20]), (None, 0));
    }
}
