//! An SX1262 on SPI under Linux. The driver does what a modem's firmware would: it listens first, and sends one frame
//! at a time.

mod bus;
mod chip;

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use embermesh_phy::Waveform;
use tokio::time::{Instant, sleep_until, timeout};

use self::bus::Bus;
pub use self::bus::{Board, Pins, TcxoVolts};
use self::chip::{Chip, irq};
use crate::Tuning;
use crate::host::{Attendant, Host, PATIENCE_TICKS, TICK, ticks};

/// How often the level is read in the time of the longest frame, while it shows the channel busy.
const LOOKS_IN_A_FRAME: u32 = 32;
/// The range of the random pause after a busy channel, which the link counts on. It is longer where a symbol is, since
/// a faint preamble is noticed only after several.
const LONGEST_PAUSE: Duration = Duration::from_millis(16);
const PAUSE_SYMBOLS: u32 = 32;
/// From the start of a preamble's last symbol to the end of the header, with room to spare.
const SYMBOLS_TO_A_HEADER: u32 = 48;

pub struct Sx1262 {
    pub board: Board,
    pub tuning: Tuning,
}

struct Session<'a> {
    chip: Chip,
    host: &'a mut Host,
    waveform: Waveform,
    /// A frame seems to be arriving, and will have ended by then.
    busy_until: Instant,
}

impl Attendant for Sx1262 {
    async fn serve(&mut self, host: &mut Host) -> Result<()> {
        let chip = Chip::start(Bus::open(&self.board)?, self.board.tcxo_volts, self.tuning)?;
        host.works().await;
        let mut session = Session { chip, host, waveform: self.tuning.waveform, busy_until: Instant::now() };
        let mut ticks = ticks();
        loop {
            tokio::select! {
                biased;
                edge = session.chip.bus.interrupt() => {
                    edge?;
                    session.receive().await?;
                }
                _ = ticks.tick() => {
                    session.receive().await?;
                    let level_dbm = session.chip.level_dbm()?;
                    session.host.measured_level(level_dbm).await;
                }
                datagram = session.host.next_datagram() => {
                    session.await_clear_channel().await?;
                    session.send(&datagram).await?;
                }
            }
        }
    }
}

impl Session<'_> {
    /// The interrupt line rises again only once every flag has been cleared.
    async fn receive(&mut self) -> Result<()> {
        loop {
            let (is_listening, flags) = self.chip.take_flags()?;
            ensure!(is_listening, "it has stopped listening, as after a dip in its power");
            if flags == 0 {
                return Ok(());
            }
            let rest = match flags {
                _ if flags & (irq::RECEIVED | irq::BAD_HEADER) != 0 => Duration::ZERO,
                _ if flags & (irq::HEADER | irq::SYNC_WORD) != 0 => self.longest_frame(),
                _ => self.waveform.symbol() * (u32::from(self.chip.longest_preamble()) + SYMBOLS_TO_A_HEADER),
            };
            self.busy_until = Instant::now() + rest;
            if flags & (irq::RECEIVED | irq::BAD_CRC) == irq::RECEIVED {
                let (frame, signal) = self.chip.frame()?;
                self.host.heard(frame.get(Waveform::HEADER.len()..).unwrap_or_default()).await;
                self.host.measured_signal(signal).await;
            }
        }
    }

    /// What outlasts any frame is no neighbour's, and the node's frames may well be heard beyond its reach.
    async fn await_clear_channel(&mut self) -> Result<()> {
        let (mut give_up_at, mut was_busy) = (Instant::now() + self.longest_frame() * 3 / 2, false);
        let last_chance = give_up_at + TICK;
        loop {
            self.receive().await?;
            let now = Instant::now();
            // The level shows a frame whose preamble came while this radio was sending.
            let look_at = if now >= give_up_at {
                return Ok(());
            } else if now < self.busy_until || self.host.stands_out(self.chip.level_dbm()?) {
                was_busy = true;
                self.busy_until.max(now + self.longest_frame() / LOOKS_IN_A_FRAME).min(give_up_at)
            } else if std::mem::take(&mut was_busy) {
                // All who have waited find the channel clear at the same moment.
                give_up_at = give_up_at.max(now + self.longest_frame() * 3 / 2).min(last_chance);
                now + LONGEST_PAUSE.max(self.waveform.symbol() * PAUSE_SYMBOLS).mul_f32(rand::random())
            } else {
                return Ok(());
            };
            tokio::select! {
                edge = self.chip.bus.interrupt() => edge?,
                () = sleep_until(look_at) => {}
            }
        }
    }

    async fn send(&mut self, datagram: &[u8]) -> Result<()> {
        self.chip.send(&[&Waveform::HEADER[..], datagram].concat())?;
        for _ in 0..PATIENCE_TICKS {
            let has_risen = timeout(TICK, self.chip.bus.interrupt()).await.ok().transpose()?.is_some();
            let (_, flags) = self.chip.take_flags()?;
            if flags & irq::SENT != 0 {
                ensure!(has_risen || self.chip.bus.take_edges()?, "its interrupt does not arrive; check `pins.dio1`");
                self.busy_until = Instant::now();
                return self.chip.listen();
            }
            ensure!(flags & irq::TIMED_OUT == 0 && (has_risen || self.chip.is_sending()?), "it fails to send");
        }
        bail!("it never finishes sending");
    }

    fn longest_frame(&self) -> Duration {
        self.waveform.airtime(Waveform::LONGEST_DATAGRAM)
    }
}
