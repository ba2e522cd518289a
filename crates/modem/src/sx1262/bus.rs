//! The wires to the chip, through Linux's devices for SPI and GPIO.

use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::PathBuf;
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail};
use gpiocdev_uapi::v2::{self, LineConfig, LineEdgeEvent, LineFlags, LineRequest, LineValues, Offsets};
use rustix::fs::{OFlags, fcntl_setfl};
use serde::{Deserialize, Serialize};
use spidev::{SpiModeFlags, Spidev, SpidevOptions, SpidevTransfer};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// The chip allows 16 MHz, and loose wires much less.
const SPI_HZ: u32 = 2_000_000;
const LOOK_EVERY: Duration = Duration::from_micros(100);
/// The slowest command takes about 15 ms.
const MOST_LOOKS: u32 = 5000;

#[derive(Clone, Debug)]
pub struct Board {
    pub spi: PathBuf,
    pub pins: Pins,
    pub tcxo_volts: Option<TcxoVolts>,
}

/// Lines of one GPIO chip.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pins {
    #[serde(default = "first_chip")]
    chip: PathBuf,
    reset: u32,
    busy: u32,
    dio1: u32,
    /// For an antenna switch that the chip's DIO2 does not drive alone. Each is high in its own direction.
    rx_enable: Option<u32>,
    tx_enable: Option<u32>,
}

fn first_chip() -> PathBuf {
    "/dev/gpiochip0".into()
}

impl Pins {
    pub fn are_distinct(&self) -> bool {
        let all = [Some(self.reset), Some(self.busy), Some(self.dio1), self.rx_enable, self.tx_enable];
        all.iter().enumerate().all(|(place, pin)| pin.is_none() || !all[..place].contains(pin))
    }
}

/// The supply that the chip gives its oscillator, as the chip's own code for it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "f64", into = "f64")]
pub struct TcxoVolts(pub(super) u8);

const TCXO_VOLTS: [f64; 8] = [1.6, 1.7, 1.8, 2.2, 2.4, 2.7, 3.0, 3.3];

impl TryFrom<f64> for TcxoVolts {
    type Error = String;

    fn try_from(volts: f64) -> Result<Self, String> {
        let code = TCXO_VOLTS.iter().position(|&it| it == volts);
        code.map(|code| Self(code as u8)).ok_or_else(|| format!("`tcxo_volts` is one of {TCXO_VOLTS:?}"))
    }
}

impl From<TcxoVolts> for f64 {
    fn from(volts: TcxoVolts) -> Self {
        TCXO_VOLTS[usize::from(volts.0)]
    }
}

pub struct Bus {
    spi: Spidev,
    reset: File,
    busy: File,
    dio1: AsyncFd<File>,
    rx_enable: Option<File>,
    tx_enable: Option<File>,
}

impl Bus {
    pub fn open(Board { spi, pins, .. }: &Board) -> Result<Self> {
        let mut spi = Spidev::open(spi)?;
        let chip = File::open(&pins.chip).with_context(|| format!("cannot open {}", pins.chip.display()))?;
        // Linux gives a line to one program at a time, so these also lock the chip.
        let line = |pin, flags| {
            let (offsets, config) = (Offsets::from_slice(&[pin]), LineConfig { flags, ..LineConfig::default() });
            let request =
                LineRequest { offsets, consumer: "embermesh".into(), config, num_lines: 1, ..Default::default() };
            v2::get_line(&chip, request).map_err(|error| anyhow!("cannot take pin {pin}: {error}"))
        };
        let (busy, dio1) =
            (line(pins.busy, LineFlags::INPUT)?, line(pins.dio1, LineFlags::INPUT | LineFlags::EDGE_RISING)?);
        fcntl_setfl(&dio1, OFlags::NONBLOCK)?;
        // SAFETY: a `File` keeps one descriptor open for as long as it lives.
        #[expect(unsafe_code)]
        let dio1 = unsafe { AsyncFd::register_with_interest(dio1, Interest::READABLE) }?;
        spi.configure(
            &SpidevOptions::new().mode(SpiModeFlags::SPI_MODE_0).bits_per_word(8).max_speed_hz(SPI_HZ).build(),
        )?;
        let output = |pin| line(pin, LineFlags::OUTPUT);
        let (rx_enable, tx_enable) = (pins.rx_enable.map(output).transpose()?, pins.tx_enable.map(output).transpose()?);
        Ok(Self { spi, reset: output(pins.reset)?, busy, dio1, rx_enable, tx_enable })
    }

    pub fn reset(&self) -> Result<()> {
        set(&self.reset, false)?;
        sleep(Duration::from_millis(1));
        set(&self.reset, true)?;
        // BUSY takes a moment to rise.
        sleep(Duration::from_millis(5));
        Ok(())
    }

    pub fn turn_antenna(&self, to_send: bool) -> Result<()> {
        self.rx_enable.iter().try_for_each(|line| set(line, !to_send))?;
        self.tx_enable.iter().try_for_each(|line| set(line, to_send))
    }

    /// Sends a command once the chip is ready for one, and returns as many bytes.
    pub fn exchange(&self, command: &[u8]) -> Result<Vec<u8>> {
        for _ in 0..MOST_LOOKS {
            let mut busy = LineValues { bits: 0, mask: 1 };
            v2::get_line_values(&self.busy, &mut busy)?;
            if busy.bits & 1 == 0 {
                let mut answer = vec![0; command.len()];
                self.spi.transfer(&mut SpidevTransfer::read_write(command, &mut answer))?;
                return Ok(answer);
            }
            sleep(LOOK_EVERY);
        }
        bail!("it is silent: it stays busy; check its power and `pins.busy`");
    }

    /// It may be cancelled, and then loses nothing.
    pub async fn interrupt(&self) -> Result<()> {
        loop {
            let mut readiness = self.dio1.readable().await?;
            if self.take_edges()? {
                return Ok(());
            }
            readiness.clear_ready();
        }
    }

    /// Whether the interrupt line has risen since this was last asked.
    pub fn take_edges(&self) -> Result<bool> {
        match self.dio1.get_ref().read(&mut [0; 16 * size_of::<LineEdgeEvent>()]) {
            Ok(0) => bail!("its pins are gone"),
            Ok(_) => Ok(true),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

fn set(line: &File, is_high: bool) -> Result<()> {
    Ok(v2::set_line_values(line, &LineValues::from_slice(&[is_high]))?)
}
