//! The SX1262's commands. journal/modem-drivers.md says why no crate supplies them.

use anyhow::{Result, ensure};
use embermesh_phy::{Driver, FSK_SYNC_WORD, Modulation, Waveform};

use super::bus::{Bus, TcxoVolts};
use crate::{Signal, Tuning};

mod command {
    pub const CLEAR_FLAGS: u8 = 0x02;
    pub const CLEAR_ERRORS: u8 = 0x07;
    pub const ROUTE_FLAGS: u8 = 0x08;
    pub const WRITE_REGISTER: u8 = 0x0d;
    pub const WRITE_BUFFER: u8 = 0x0e;
    pub const GET_FLAGS: u8 = 0x12;
    pub const GET_BUFFER_STATUS: u8 = 0x13;
    pub const GET_PACKET_STATUS: u8 = 0x14;
    pub const GET_LEVEL: u8 = 0x15;
    pub const GET_ERRORS: u8 = 0x17;
    pub const READ_REGISTER: u8 = 0x1d;
    pub const READ_BUFFER: u8 = 0x1e;
    pub const STAND_BY: u8 = 0x80;
    pub const RECEIVE: u8 = 0x82;
    pub const TRANSMIT: u8 = 0x83;
    pub const SET_FREQUENCY: u8 = 0x86;
    pub const CALIBRATE: u8 = 0x89;
    pub const SET_PACKET_TYPE: u8 = 0x8a;
    pub const SET_MODULATION: u8 = 0x8b;
    pub const SET_PACKET: u8 = 0x8c;
    pub const SET_POWER: u8 = 0x8e;
    pub const SET_BUFFER_BASES: u8 = 0x8f;
    pub const SET_FALLBACK: u8 = 0x93;
    pub const SET_AMPLIFIER: u8 = 0x95;
    pub const SUPPLY_TCXO: u8 = 0x97;
    pub const CALIBRATE_IMAGE: u8 = 0x98;
    pub const SWITCH_BY_DIO2: u8 = 0x9d;
}

mod register {
    pub const FSK_SYNC_WORD: u16 = 0x06c0;
    pub const IQ_POLARITY: u16 = 0x0736;
    pub const LORA_SYNC_WORD: u16 = 0x0740;
    pub const TX_MODULATION: u16 = 0x0889;
    pub const RX_GAIN: u16 = 0x08ac;
    pub const TX_CLAMP: u16 = 0x08d8;
}

pub mod irq {
    pub const SENT: u16 = 1 << 0;
    pub const RECEIVED: u16 = 1 << 1;
    pub const PREAMBLE: u16 = 1 << 2;
    pub const SYNC_WORD: u16 = 1 << 3;
    pub const HEADER: u16 = 1 << 4;
    pub const BAD_HEADER: u16 = 1 << 5;
    pub const BAD_CRC: u16 = 1 << 6;
    pub const TIMED_OUT: u16 = 1 << 9;
    pub(super) const ALL: u16 = SENT | RECEIVED | PREAMBLE | SYNC_WORD | HEADER | BAD_HEADER | BAD_CRC | TIMED_OUT;
}

const CRYSTAL_HZ: u64 = 32_000_000;
/// The chip counts time in steps of 15.625 µs.
const STEPS_A_MILLISECOND: u32 = 64;
const TCXO_START_MS: u32 = 10;
/// A limit for a transmitter that hangs. No preset's frame takes 1 s.
const LONGEST_SENDING_MS: u32 = 1500;
/// What a reset leaves in its register. The two firmwares use it too.
const PRIVATE_SYNC_WORD: [u8; 2] = [0x14, 0x24];
const MODE_RECEIVE: u8 = 5;
const MODE_TRANSMIT: u8 = 6;
const OSCILLATOR_ERROR: u16 = 1 << 5;

pub struct Chip {
    pub bus: Bus,
    waveform: Waveform,
}

impl Chip {
    /// Leaves it listening.
    pub fn start(bus: Bus, tcxo: Option<TcxoVolts>, Tuning { waveform, frequency, power_dbm }: Tuning) -> Result<Self> {
        use command::*;
        let chip = Self { bus, waveform };
        chip.bus.reset()?;
        chip.write(STAND_BY, &[0])?;
        ensure!(
            chip.read_register(register::LORA_SYNC_WORD, 2)? == PRIVATE_SYNC_WORD,
            "it is silent, or is no SX1262; check `device`, `pins` and the wiring",
        );
        if let Some(TcxoVolts(code)) = tcxo {
            chip.write(SUPPLY_TCXO, &[&[code], &three_bytes(TCXO_START_MS * STEPS_A_MILLISECOND)[..]].concat())?;
        }
        // A TCXO had no supply when the chip first calibrated itself.
        chip.write(CLEAR_ERRORS, &[0, 0])?;
        chip.write(CALIBRATE, &[0x7f])?;
        chip.write(CALIBRATE_IMAGE, if frequency.hz < 900_000_000 { &[0xd7, 0xdb] } else { &[0xe1, 0xe9] })?;
        chip.write(SWITCH_BY_DIO2, &[1])?;

        chip.set_modulation()?;
        chip.write(SET_FREQUENCY, &steps_of(frequency.hz).to_be_bytes())?;
        // The amplifier is set for 22 dBm, and the power is turned down from there. It ramps in 40 µs.
        chip.write(SET_AMPLIFIER, &[4, 7, 0, 1])?;
        chip.write(SET_POWER, &[power_dbm as u8, 2])?;
        // The data sheet's remedy for an amplifier that holds back when an antenna is not quite matched.
        chip.change_register(register::TX_CLAMP, 0x1e, true)?;
        chip.write_register(register::RX_GAIN, &[0x96])?;
        chip.write(SET_BUFFER_BASES, &[0, 0])?;
        // The oscillator keeps running between sending and listening.
        chip.write(SET_FALLBACK, &[0x30])?;
        chip.write(ROUTE_FLAGS, &[irq::ALL, irq::ALL, 0, 0].map(u16::to_be_bytes).concat())?;
        chip.listen()?;

        let errors = u16::from_be_bytes(chip.read(GET_ERRORS)?.1);
        ensure!(errors & OSCILLATOR_ERROR == 0, "its oscillator does not start; check `tcxo_volts`");
        ensure!(errors == 0, "it reports the errors {errors:#06x}");
        Ok(chip)
    }

    fn set_modulation(&self) -> Result<()> {
        let preset = self.waveform.preset();
        let is_widest_lora = match preset.modulation() {
            Modulation::Lora { spreading_factor, bandwidth_hz } => {
                self.write(command::SET_PACKET_TYPE, &[1])?;
                // 4 is 125 kHz. The coding rate is 4/5, and no preset is slow enough for the low data rate mode.
                let width = 4 + (bandwidth_hz / 125_000).ilog2() as u8;
                self.write(command::SET_MODULATION, &[spreading_factor, width, 1, 0])?;
                self.change_register(register::IQ_POLARITY, 1 << 2, true)?;
                bandwidth_hz == 500_000
            }
            Modulation::Fsk { rate_bps, deviation_hz } => {
                self.write(command::SET_PACKET_TYPE, &[0])?;
                // Filters of 117, 234 and 467 kHz leave room for two crystals to differ.
                let filter = match preset.width_hz() {
                    ..=100_000 => 0x0b,
                    100_001..=200_000 => 0x0a,
                    _ => 0x09,
                };
                let (bit, gaussian_half) = (three_bytes((32 * CRYSTAL_HZ / u64::from(rate_bps)) as u32), 0x09);
                let deviation = three_bytes(steps_of(deviation_hz));
                self.write(command::SET_MODULATION, &[&bit[..], &[gaussian_half, filter], &deviation].concat())?;
                self.write_register(register::FSK_SYNC_WORD, &FSK_SYNC_WORD)?;
                false
            }
        };
        // The data sheet's remedy for a poor signal at 500 kHz.
        self.change_register(register::TX_MODULATION, 1 << 2, !is_widest_lora)
    }

    fn set_packet(&self, preamble_symbols: u16, bytes: u8) -> Result<()> {
        let rest: &[u8] = match self.waveform.preset().modulation() {
            // An explicit header, a CRC, and plain I and Q.
            Modulation::Lora { .. } => &[0, bytes, 1, 0],
            // 16 bits make a preamble. No address, a length, an inverted CRC of two bytes, and whitening.
            Modulation::Fsk { .. } => &[0x05, 8 * FSK_SYNC_WORD.len() as u8, 0, 1, bytes, 0x06, 1],
        };
        self.write(command::SET_PACKET, &[&preamble_symbols.to_be_bytes(), rest].concat())
    }

    /// Of any modem that a neighbour may have.
    pub fn longest_preamble(&self) -> u16 {
        let waveforms = Driver::ALL.into_iter().filter_map(|driver| Waveform::new(driver, self.waveform.preset()).ok());
        waveforms.map(Waveform::preamble_symbols).max().unwrap_or_default()
    }

    pub fn listen(&self) -> Result<()> {
        self.bus.turn_antenna(false)?;
        self.set_packet(self.longest_preamble(), u8::MAX)?;
        self.write(command::RECEIVE, &[0xff; 3])
    }

    pub fn send(&self, frame: &[u8]) -> Result<()> {
        self.write(command::STAND_BY, &[1])?;
        self.write(command::CLEAR_FLAGS, &irq::ALL.to_be_bytes())?;
        self.set_packet(self.waveform.preamble_symbols(), frame.len().try_into()?)?;
        self.write(command::WRITE_BUFFER, &[&[0], frame].concat())?;
        self.bus.turn_antenna(true)?;
        self.write(command::TRANSMIT, &three_bytes(LONGEST_SENDING_MS * STEPS_A_MILLISECOND))
    }

    /// Also says whether it is listening.
    pub fn take_flags(&self) -> Result<(bool, u16)> {
        let (mode, flags) = self.read(command::GET_FLAGS)?;
        if flags != [0, 0] {
            self.write(command::CLEAR_FLAGS, &flags)?;
        }
        Ok((mode == MODE_RECEIVE, u16::from_be_bytes(flags)))
    }

    pub fn is_sending(&self) -> Result<bool> {
        Ok(self.read::<2>(command::GET_FLAGS)?.0 == MODE_TRANSMIT)
    }

    pub fn frame(&self) -> Result<(Vec<u8>, Signal)> {
        let (_, [bytes, start]) = self.read(command::GET_BUFFER_STATUS)?;
        let frame = self.read_after(&[command::READ_BUFFER, start], bytes.into())?;
        let (_, [first, second, third]) = self.read(command::GET_PACKET_STATUS)?;
        let signal = match self.waveform.preset().modulation() {
            Modulation::Lora { .. } => Signal { rssi_dbm: dbm(first), snr_db: Some(f32::from(second as i8) / 4.0) },
            Modulation::Fsk { .. } => Signal { rssi_dbm: dbm(third), snr_db: None },
        };
        Ok((frame, signal))
    }

    pub fn level_dbm(&self) -> Result<f32> {
        self.read(command::GET_LEVEL).map(|(_, [level])| dbm(level))
    }

    fn write(&self, command: u8, data: &[u8]) -> Result<()> {
        self.bus.exchange(&[&[command], data].concat()).map(drop)
    }

    /// The chip's mode, and its answer.
    fn read<const BYTES: usize>(&self, command: u8) -> Result<(u8, [u8; BYTES])> {
        let answer = self.bus.exchange(&[&[command, 0], &[0; BYTES][..]].concat())?;
        Ok((answer[1] >> 4 & 7, answer[2..].try_into()?))
    }

    /// A byte of status comes between the command and the data.
    fn read_after(&self, command: &[u8], bytes: usize) -> Result<Vec<u8>> {
        Ok(self.bus.exchange(&[command, &vec![0; 1 + bytes]].concat())?.split_off(command.len() + 1))
    }

    fn read_register(&self, address: u16, bytes: usize) -> Result<Vec<u8>> {
        self.read_after(&[&[command::READ_REGISTER], &address.to_be_bytes()[..]].concat(), bytes)
    }

    fn write_register(&self, address: u16, data: &[u8]) -> Result<()> {
        self.write(command::WRITE_REGISTER, &[&address.to_be_bytes(), data].concat())
    }

    fn change_register(&self, address: u16, bits: u8, are_set: bool) -> Result<()> {
        let value = self.read_register(address, 1)?[0];
        self.write_register(address, &[if are_set { value | bits } else { value & !bits }])
    }
}

fn steps_of(hz: u32) -> u32 {
    ((u64::from(hz) << 25) / CRYSTAL_HZ) as u32
}

fn three_bytes(number: u32) -> [u8; 3] {
    let [_, bytes @ ..] = number.to_be_bytes();
    bytes
}

fn dbm(level: u8) -> f32 {
    -f32::from(level) / 2.0
}
