//! MeshCore's KISS modem. It holds one frame, says when that has left, and waits only briefly for a clear channel.
//!
//! After a restart it is on the channel that it was built with, and says nothing of that. So the driver asks for its
//! settings each second and behind each frame. A restarted modem waits 500 ms before it sends, which is time enough to
//! put it right.

use anyhow::{Context, Result, bail, ensure};
use embermesh_phy::{Modulation, Waveform};
use tracing::info;

use crate::framing::DATA;
use crate::host::{Attendant, Host, PATIENCE_TICKS, ticks};
use crate::line::{Address, Line};
use crate::{Signal, Tuning};

const TX_DELAY: u8 = 1;
const PERSISTENCE: u8 = 2;
const SLOT_TIME: u8 = 3;
const FULL_DUPLEX: u8 = 5;
/// The byte that follows it is one of those below.
const HARDWARE: u8 = 6;

const SET_RADIO: u8 = 0x09;
const SET_POWER: u8 = 0x0a;
const GET_RADIO: u8 = 0x0b;
const GET_POWER: u8 = 0x0c;
const GET_LEVEL: u8 = 0x0d;
const IS_BUSY: u8 = 0x0e;
const PING: u8 = 0x17;
const REBOOT: u8 = 0x18;
const SET_SIGNAL_REPORTS: u8 = 0x19;
const ANSWER: u8 = 0x80;
const RADIO: u8 = GET_RADIO | ANSWER;
const LEVEL: u8 = GET_LEVEL | ANSWER;
const BUSY: u8 = IS_BUSY | ANSWER;
const DONE: u8 = 0xf0;
const SENT: u8 = 0xf8;
const SIGNAL: u8 = 0xf9;

const FOUR_FIFTHS: u8 = 5;
/// Its chances in 256 of sending in each clear slot of 10 ms, less one.
const AT_ONCE: u8 = 255;
const ONE_IN_FOUR: u8 = 63;
const FAILURES_BEFORE_A_REBOOT: u32 = 3;
/// After so long, the notice that a frame has left is taken to be lost.
const TICKS_FOR_A_NOTICE: u32 = 4;
const SILENT: &str = "it is silent, or is not MeshCore's KISS modem";

pub struct Meshcore {
    pub address: Address,
    pub baud: u32,
    pub tuning: Tuning,
}

impl Meshcore {
    /// The settings as the modem takes and returns them.
    fn radio(&self) -> Result<Vec<u8>> {
        let Modulation::Lora { spreading_factor, bandwidth_hz } = self.tuning.waveform.preset().modulation() else {
            bail!("it has only LoRa");
        };
        let numbers = [self.tuning.frequency.hz, bandwidth_hz].map(u32::to_le_bytes).concat();
        Ok([&numbers[..], &[spreading_factor, FOUR_FIFTHS]].concat())
    }

    /// The delay goes last, since a frame may be waiting it out.
    async fn set_up(&self, line: &mut Line, radio: &[u8]) -> Result<()> {
        let power = [self.tuning.power_dbm as u8];
        line.write(HARDWARE, &[&[SET_RADIO], radio].concat()).await?;
        // This also passes over the answers to earlier questions.
        line.ask(HARDWARE, &[SET_POWER, power[0]], &[HARDWARE, DONE]).await?.context(SILENT)?;
        for (question, wanted) in [(GET_RADIO, radio), (GET_POWER, &power)] {
            let answer = line.ask(HARDWARE, &[question], &[HARDWARE, question | ANSWER]).await?.context(SILENT)?;
            ensure!(answer == wanted, "it does not take its settings");
        }
        line.write(HARDWARE, &[SET_SIGNAL_REPORTS, 1]).await?;
        for (command, value) in [(FULL_DUPLEX, 0), (SLOT_TIME, 1), (TX_DELAY, 0)] {
            line.write(command, &[value]).await?;
        }
        Ok(())
    }
}

impl Attendant for Meshcore {
    async fn serve(&mut self, host: &mut Host) -> Result<()> {
        let (mut line, radio) = (Line::open(&self.address, self.baud).await?, self.radio()?);
        line.ask(HARDWARE, &[PING], &[HARDWARE, PING | ANSWER]).await?.context(SILENT)?;
        self.set_up(&mut line, &radio).await?;
        host.works().await;
        let (mut ticks, mut ticks_unanswered, mut failures) = (ticks(), 0, 0);
        // While a frame is in the modem, the ticks since it was handed over.
        let (mut sending, mut is_sample_due) = (None, false);
        loop {
            tokio::select! {
                frame = line.read() => match frame?[..] {
                    [DATA, _header, ref datagram @ ..] => host.heard(datagram).await,
                    [HARDWARE, SIGNAL, quarters, level] => {
                        let snr_db = Some(f32::from(quarters as i8) / 4.0);
                        host.measured_signal(Signal { rssi_dbm: dbm(level), snr_db }).await;
                    }
                    // A frame goes at once on a clear channel, but all who wait for a busy one must not start together.
                    [HARDWARE, BUSY, 1] => line.write(PERSISTENCE, &[ONE_IN_FOUR]).await?,
                    [HARDWARE, LEVEL, level] => host.measured_level(dbm(level)).await,
                    [HARDWARE, RADIO, ref settings @ ..] => {
                        ticks_unanswered = 0;
                        if settings != radio {
                            info!("the modem at {} has restarted, and is set up again", self.address);
                            self.set_up(&mut line, &radio).await?;
                            sending = None;
                        }
                    }
                    [HARDWARE, SENT, has_left] => {
                        (sending, failures) = (None, if has_left == 0 { failures + 1 } else { 0 });
                        if failures == FAILURES_BEFORE_A_REBOOT {
                            line.ask(HARDWARE, &[REBOOT], &[HARDWARE, DONE]).await?;
                            bail!("its radio fails to send, so it is restarted");
                        }
                    }
                    _ => {}
                },
                datagram = host.next_datagram(), if sending.is_none() => {
                    line.write(PERSISTENCE, &[AT_ONCE]).await?;
                    line.write(DATA, &[&Waveform::HEADER[..], &datagram].concat()).await?;
                    line.write(HARDWARE, &[IS_BUSY]).await?;
                    // A modem could restart between a question and the frame that followed it.
                    line.write(HARDWARE, &[GET_RADIO]).await?;
                    sending = Some(0);
                }
                _ = ticks.tick() => {
                    (ticks_unanswered, is_sample_due) = (ticks_unanswered + 1, true);
                    ensure!(ticks_unanswered <= PATIENCE_TICKS, "it has fallen silent");
                    sending = sending.map(|ticks| ticks + 1).filter(|&ticks| ticks <= TICKS_FOR_A_NOTICE);
                    line.check_speed()?;
                    line.write(HARDWARE, &[GET_RADIO]).await?;
                }
            }
            // A radio that is sending measures nothing.
            if sending.is_none() && std::mem::take(&mut is_sample_due) {
                line.write(HARDWARE, &[GET_LEVEL]).await?;
            }
        }
    }
}

/// A level below -128 dBm wraps round in the modem's signed byte.
fn dbm(level: u8) -> f32 {
    f32::from(level) - if level > 64 { 256.0 } else { 0.0 }
}
