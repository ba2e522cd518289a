//! What the board lacks, borrowed from QEMU's host by semihosting: flash that outlasts it, randomness and a console.

use alloc::format;
use core::ffi::CStr;
use core::fmt::Arguments;

use embedded_storage::nor_flash::{ErrorType, NorFlash, NorFlashErrorKind, ReadNorFlash};

const OPEN: usize = 0x01;
const WRITE: usize = 0x05;
const READ: usize = 0x06;
const SEEK: usize = 0x0a;
const LENGTH: usize = 0x0c;
const EXIT: usize = 0x20;

fn call(operation: usize, arguments: &[usize]) -> usize {
    let result;
    // SAFETY: the host touches only the memory that the arguments name.
    unsafe { core::arch::asm!("bkpt 0xab", inout("r0") operation => result, in("r1") arguments.as_ptr()) };
    result
}

fn write_line(line: &[u8]) {
    static CONSOLE: core::sync::atomic::AtomicUsize = core::sync::atomic::AtomicUsize::new(0);
    use core::sync::atomic::Ordering::Relaxed;
    if CONSOLE.load(Relaxed) == 0 {
        // This name and mode open the host's standard output.
        CONSOLE.store(call(OPEN, &[c":tt".as_ptr() as usize, 4, 3]), Relaxed);
    }
    call(WRITE, &[CONSOLE.load(Relaxed), line.as_ptr() as usize, line.len()]);
}

pub fn print(line: Arguments) {
    write_line(format!("{line}\n").as_bytes());
}

pub fn fail(why: &str) -> ! {
    [b"failed ", why.as_bytes(), b"\n"].into_iter().for_each(write_line);
    loop {
        call(EXIT, &[0x20026, 1]);
    }
}

pub fn seed() -> [u8; 32] {
    let mut seed = [0; 32];
    let unread = call(READ, &[File::open(c"/dev/urandom", false).0, seed.as_mut_ptr() as usize, seed.len()]);
    if unread == 0 { seed } else { fail("no randomness") }
}

/// As flash, it is written a word at a time, so that killing QEMU can tear a write as a power cut would.
pub struct File(usize);

impl File {
    pub fn open(name: &CStr, is_writable: bool) -> Self {
        Self(call(OPEN, &[name.as_ptr() as usize, if is_writable { 3 } else { 1 }, name.count_bytes()]))
    }

    fn transfer(&self, operation: usize, at: u32, address: usize, len: usize) -> Result<(), NorFlashErrorKind> {
        let is_whole = call(SEEK, &[self.0, at as usize]) == 0 && call(operation, &[self.0, address, len]) == 0;
        is_whole.then_some(()).ok_or(NorFlashErrorKind::Other)
    }
}

impl ErrorType for File {
    type Error = NorFlashErrorKind;
}

impl ReadNorFlash for File {
    const READ_SIZE: usize = 1;

    fn read(&mut self, at: u32, bytes: &mut [u8]) -> Result<(), Self::Error> {
        self.transfer(READ, at, bytes.as_mut_ptr() as usize, bytes.len())
    }

    fn capacity(&self) -> usize {
        call(LENGTH, &[self.0]).cast_signed().max(0).cast_unsigned()
    }
}

impl NorFlash for File {
    const WRITE_SIZE: usize = 8;
    const ERASE_SIZE: usize = 4096;

    fn erase(&mut self, from: u32, to: u32) -> Result<(), Self::Error> {
        (from..to).step_by(64).try_for_each(|at| self.write(at, &[0xff; 64]))
    }

    fn write(&mut self, at: u32, bytes: &[u8]) -> Result<(), Self::Error> {
        let mut words = bytes.chunks(Self::WRITE_SIZE).zip((at..).step_by(Self::WRITE_SIZE));
        words.try_for_each(|(word, at)| self.transfer(WRITE, at, word.as_ptr() as usize, word.len()))
    }
}
