//! A leaf on an nRF52840 DK with a KISS modem. It has been compiled, but has never run on a board.
//!
//! It sends the chip's temperature every minute, and the tasks `on` and `off` switch LED 1. The modem's RX goes to P1.02 and its
//! TX to P1.01, at 115,200 baud. P1.03 is high while the modem must be awake.

#![no_std]
#![no_main]

extern crate alloc;

use alloc::collections::VecDeque;
use alloc::format;
use core::cell::RefCell;
use core::time::Duration;

use cortex_m::interrupt::{Mutex, free};
use cortex_m::peripheral::{NVIC, SCB};
use embedded_alloc::LlffHeap;
use embermesh_leaf::{Config, Event, Image, Instant, Leaf, Radio, TaskResult, USUAL_PERIOD, kiss};
use nrf52840_hal::gpio::{Level, p0, p1};
use nrf52840_hal::nvmc::Nvmc;
use nrf52840_hal::pac::{self, Interrupt, interrupt};
use nrf52840_hal::{Clocks, Rng, Temp};

const IMAGE: *const [u8; Image::MOST_BYTES] = 0xb_f000 as _;
const STORE: *mut [u8; 256 << 10] = 0xc_0000 as _;
/// The same as the nodes on its channel have in their settings.
const RADIO: Radio = Radio {
    rate_bps: 50_000,
    mtu: 240,
    overhead: Duration::from_millis(2),
    jitter: Duration::from_millis(20),
    duty_cycle: 1.0,
};
const READINGS_APART: Duration = Duration::from_secs(60);
const LIFETIME: Duration = Duration::from_secs(86_400);
const TICKS_A_SECOND: u64 = 32_768;
/// The clock's counter has 24 bits, and so wraps in 512 s.
const COUNTER_MASK: u32 = 0xff_ffff;
const LED: u32 = 1 << 13;
const MODEM_AWAKE: u32 = 1 << 3;

#[global_allocator]
static HEAP: LlffHeap = LlffHeap::empty();
static RECEIVED: Mutex<RefCell<VecDeque<u8>>> = Mutex::new(RefCell::new(VecDeque::new()));

#[cortex_m_rt::entry]
fn main() -> ! {
    // SAFETY: nothing has allocated yet, and nothing else uses the memory after the statics.
    unsafe { HEAP.init(cortex_m_rt::heap_start() as usize, embermesh_leaf::HEAP_BYTES) };
    let chip = pac::Peripherals::take().unwrap();
    Clocks::new(chip.CLOCK)
        .set_lfclk_src_external(nrf52840_hal::clocks::LfOscConfiguration::NoExternalNoBypass)
        .start_lfclk();
    let (port_0, port_1) = (p0::Parts::new(chip.P0), p1::Parts::new(chip.P1));
    port_0.p0_13.into_push_pull_output(Level::High);
    port_1.p1_03.into_push_pull_output(Level::High);
    let pins = [
        port_1.p1_01.into_floating_input().degrade().psel_bits(),
        port_1.p1_02.into_push_pull_output(Level::High).degrade().psel_bits(),
    ];
    let (mut modem, mut clock, mut thermometer) =
        (Modem::start(chip.UART0, pins), Clock::start(chip.RTC0), Temp::new(chip.TEMP));

    let mut seed = [0; 32];
    Rng::new(chip.RNG).random(&mut seed);
    // SAFETY: `memory.x` keeps the program out of both.
    let (image, store) = unsafe { (Image::read(&*IMAGE).unwrap(), &mut *STORE) };
    let config = Config { image, radio: RADIO, period: USUAL_PERIOD };
    let mut leaf = Leaf::open(config, Nvmc::new(chip.NVMC, store), seed, clock.now()).unwrap();

    let (mut decoder, mut reading_at) = (kiss::Decoder::new(RADIO.mtu), clock.now());
    loop {
        while let Some(byte) = free(|lock| RECEIVED.borrow(lock).borrow_mut().pop_front()) {
            if let Some(mut datagram) = decoder.push(byte) {
                leaf.handle_datagram(clock.now(), &mut datagram);
            }
        }
        let now = clock.now();
        if reading_at <= now {
            // A full store refuses it, and keeps the older ones.
            _ = leaf.send_reading(
                now,
                None,
                LIFETIME,
                format!("{} C", thermometer.measure().to_num::<i32>()).as_bytes(),
            );
            reading_at = now + READINGS_APART;
        }
        if leaf.poll_deadline() <= now {
            while let Some(event) = leaf.poll_event(now) {
                match event {
                    Event::Task { id, body } => {
                        leaf.finish(now, id, Some(run(&body))).or_else(|_| leaf.finish(now, id, None)).unwrap()
                    }
                    // To switch a light twice does no harm.
                    Event::Interrupted { id } => leaf.disclaim(now, id).unwrap(),
                    Event::Skipped { .. } | Event::Report { .. } => {}
                }
            }
            while let Some(datagram) = leaf.poll_transmit(clock.now()) {
                modem.set_awake(true);
                kiss::encode(&datagram, |byte| modem.write(byte));
            }
            modem.set_awake(leaf.is_listening());
            assert!(!leaf.is_broken());
        }
        clock.sleep_until(leaf.poll_deadline().min(reading_at));
    }
}

fn run(task: &[u8]) -> TaskResult {
    // SAFETY: these registers change only the pins whose bits are set.
    let port = unsafe { &*pac::P0::ptr() };
    match task {
        b"on" => port.outclr.write(|pins| unsafe { pins.bits(LED) }),
        b"off" => port.outset.write(|pins| unsafe { pins.bits(LED) }),
        _ => return TaskResult { succeeded: false, text: "say on or off".into() },
    }
    TaskResult { succeeded: true, text: "done".into() }
}

struct Modem(pac::UART0);

impl Modem {
    fn start(uart: pac::UART0, [rx, tx]: [u32; 2]) -> Self {
        uart.baudrate.write(|rate| rate.baudrate().baud115200());
        uart.intenset.write(|on| on.rxdrdy().set());
        // SAFETY: both are pins, and the handler shares only `RECEIVED`.
        unsafe {
            uart.psel.rxd.write(|pin| pin.bits(rx));
            uart.psel.txd.write(|pin| pin.bits(tx));
            NVIC::unmask(Interrupt::UARTE0_UART0);
        }
        Self(uart)
    }

    /// The serial port is off with the modem, since it keeps the fast clock running.
    fn set_awake(&mut self, is_awake: bool) {
        // SAFETY: these registers change only the pins whose bits are set, and 1 starts a task.
        unsafe {
            let port = &*pac::P1::ptr();
            if !is_awake {
                port.outclr.write(|pins| pins.bits(MODEM_AWAKE));
                self.0.enable.write(|uart| uart.enable().disabled());
            } else if self.0.enable.read().enable().is_disabled() {
                port.outset.write(|pins| pins.bits(MODEM_AWAKE));
                self.0.enable.write(|uart| uart.enable().enabled());
                self.0.tasks_startrx.write(|task| task.bits(1));
                self.0.tasks_starttx.write(|task| task.bits(1));
            }
        }
    }

    fn write(&mut self, byte: u8) {
        self.0.events_txdrdy.reset();
        // SAFETY: any byte may be sent.
        self.0.txd.write(|data| unsafe { data.bits(byte.into()) });
        while self.0.events_txdrdy.read().bits() == 0 {}
    }
}

#[interrupt]
fn UARTE0_UART0() {
    // SAFETY: only this handler receives.
    let uart = unsafe { &*pac::UART0::ptr() };
    uart.events_rxdrdy.reset();
    let byte = uart.rxd.read().bits() as u8;
    free(|lock| {
        let mut received = RECEIVED.borrow(lock).borrow_mut();
        if received.len() < 4 * RADIO.mtu {
            received.push_back(byte);
        }
    });
}

struct Clock {
    rtc: pac::RTC0,
    ticks: u64,
}

impl Clock {
    fn start(rtc: pac::RTC0) -> Self {
        rtc.intenset.write(|on| on.compare0().set());
        // SAFETY: 1 starts a task, and the handler shares nothing.
        unsafe {
            rtc.tasks_start.write(|task| task.bits(1));
            NVIC::unmask(Interrupt::RTC0);
        }
        Self { rtc, ticks: 0 }
    }

    fn now(&mut self) -> Instant {
        self.ticks += u64::from(self.rtc.counter.read().bits().wrapping_sub(self.ticks as u32) & COUNTER_MASK);
        Instant::from_micros(self.ticks * 15_625 / (TICKS_A_SECOND / 64))
    }

    /// Or until a byte comes. The next reading is always due before the counter wraps.
    fn sleep_until(&mut self, deadline: Instant) {
        free(|lock| {
            let ticks = (deadline - self.now()).as_micros() as u64 * TICKS_A_SECOND / 1_000_000;
            // The counter can miss a mark that is fewer ticks ahead.
            if ticks > 3 && RECEIVED.borrow(lock).borrow().is_empty() {
                // SAFETY: any value of 24 bits is a mark.
                self.rtc.cc[0].write(|mark| unsafe { mark.bits((self.ticks + ticks) as u32 & COUNTER_MASK) });
                cortex_m::asm::wfi();
            }
        });
    }
}

#[interrupt]
fn RTC0() {
    // SAFETY: only this handler clears the event.
    unsafe { &*pac::RTC0::ptr() }.events_compare[0].reset();
}

/// All that matters is in flash.
#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    SCB::sys_reset()
}
