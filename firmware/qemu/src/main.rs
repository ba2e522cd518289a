//! A leaf on QEMU's Cortex-M4 board `mps2-an386`, with a KISS modem on its first serial port.
//!
//! At each start it sends a few readings and an alert. It runs a task by printing it, and prints all else that happens.

#![no_std]
#![no_main]

extern crate alloc;

mod board;
mod host;
mod memory;

use alloc::format;
use alloc::string::String;
use core::time::Duration;

use embermesh_leaf::{Config, Event, Image, Instant, Leaf, Outcome, Radio, TaskResult, kiss};

use self::board::Board;
use self::host::{File, print};

/// Where QEMU is told to load `credentials.bin`.
const IMAGE: *const [u8; Image::MOST_BYTES] = 0x10_0000 as _;
const RADIO: Radio = Radio {
    rate_bps: 50_000,
    mtu: 240,
    overhead: Duration::from_millis(2),
    jitter: Duration::from_millis(50),
    duty_cycle: 1.0,
};
const PERIOD: Duration = Duration::from_secs(2);
const MESSAGES: usize = 12;
const MESSAGES_APART: Duration = Duration::from_millis(100);
const LIFETIME: Duration = Duration::from_secs(86_400);

#[cortex_m_rt::entry]
fn main() -> ! {
    let (mut peaks, mut board, mut decoder) = (memory::watch(), Board::start(), kiss::Decoder::new(RADIO.mtu));
    let mut leaf = open(board.now());
    let (mut sent, mut send_at) = (0, board.now());
    loop {
        while let Some(byte) = board.read() {
            // It never stops listening, since a busy host can make any answer late.
            if let Some(mut datagram) = decoder.push(byte) {
                leaf.handle_datagram(board.now(), &mut datagram);
            }
        }
        let now = board.now();
        if sent < MESSAGES && send_at <= now {
            send(&mut leaf, now, sent);
            (sent, send_at) = (sent + 1, now + MESSAGES_APART);
        }
        if leaf.poll_deadline() <= now {
            while let Some(event) = leaf.poll_event(now) {
                handle(&mut leaf, now, event);
            }
            while let Some(datagram) = leaf.poll_transmit(board.now()) {
                kiss::encode(&datagram, |byte| board.write(byte));
            }
            peaks.print_if_higher();
        }
        board.doze();
    }
}

#[inline(never)]
fn open(now: Instant) -> Leaf<File> {
    // SAFETY: the board has memory there, which nothing writes.
    let Ok(image) = Image::read(unsafe { &*IMAGE }) else { host::fail("no credentials") };
    let config = Config { image, radio: RADIO, period: PERIOD };
    Leaf::open(config, File::open(c"store.bin", true), host::seed(), now).unwrap_or_else(|_| host::fail("no leaf"))
}

/// The last is an alert, and the one before it is as long as any can be.
fn send(leaf: &mut Leaf<File>, now: Instant, number: usize) {
    let mut body = format!("{number} at {}", now.as_micros());
    body.extend((body.len()..if number + 2 == MESSAGES { embermesh_leaf::MAX_BODY_BYTES } else { 0 }).map(|_| '.'));
    let send = if number + 1 == MESSAGES { Leaf::send_alert } else { Leaf::send_reading };
    match send(leaf, now, None, LIFETIME, body.as_bytes()) {
        Ok(id) => print(format_args!("accepted {id} {body}")),
        Err(_) => print(format_args!("refused")),
    }
}

fn handle(leaf: &mut Leaf<File>, now: Instant, event: Event) {
    match event {
        Event::Task { id, body } => {
            print(format_args!("task {id} {}", String::from_utf8_lossy(&body)));
            let result = TaskResult { succeeded: true, text: format!("{} bytes", body.len()) };
            leaf.finish(now, id, Some(result)).unwrap_or_else(|_| host::fail("no room for a result"));
        }
        Event::Interrupted { id } => print(format_args!("interrupted {id}")),
        Event::Skipped { first, count } => print(format_args!("skipped {first} {count}")),
        Event::Report { first, count, outcome: Outcome::Delivered } => print(format_args!("delivered {first} {count}")),
        Event::Report { first, count, .. } => print(format_args!("undelivered {first} {count}")),
    }
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    host::fail("panic")
}
