//! The board's clock and serial port. No interrupt is ever taken: they only end a doze.

use embermesh_leaf::Instant;

const TICKS_A_MICROSECOND: u64 = 25;

struct Register(usize);

const TIMER_CONTROL: Register = Register(0x4000_0000);
const TIMER_VALUE: Register = Register(0x4000_0004);
const TIMER_RELOAD: Register = Register(0x4000_0008);
const UART_DATA: Register = Register(0x4000_4000);
const UART_STATE: Register = Register(0x4000_4004);
const UART_CONTROL: Register = Register(0x4000_4008);
const UART_CLEAR: Register = Register(0x4000_400c);
const UART_DIVIDER: Register = Register(0x4000_4010);
const SYSTICK_CONTROL: Register = Register(0xe000_e010);
const SYSTICK_RELOAD: Register = Register(0xe000_e014);
const ENABLE_INTERRUPTS: Register = Register(0xe000_e100);
const CLEAR_INTERRUPTS: Register = Register(0xe000_e280);

const SENDING: u32 = 1;
const RECEIVED: u32 = 2;
const UART_INTERRUPT: u32 = 1;

impl Register {
    fn get(&self) -> u32 {
        // SAFETY: each is a register of the board.
        unsafe { (self.0 as *const u32).read_volatile() }
    }

    fn set(&self, value: u32) {
        // SAFETY: the same.
        unsafe { (self.0 as *mut u32).write_volatile(value) }
    }
}

pub struct Board {
    ticks: u64,
    last_value: u32,
}

impl Board {
    pub fn start() -> Self {
        cortex_m::interrupt::disable();
        TIMER_RELOAD.set(u32::MAX);
        TIMER_CONTROL.set(1);
        UART_DIVIDER.set(16);
        // Send, receive, and signal what is received.
        UART_CONTROL.set(0b1011);
        ENABLE_INTERRUPTS.set(UART_INTERRUPT);
        SYSTICK_RELOAD.set(2000 * TICKS_A_MICROSECOND as u32);
        SYSTICK_CONTROL.set(0b111);
        Self { ticks: 0, last_value: TIMER_VALUE.get() }
    }

    pub fn now(&mut self) -> Instant {
        let value = TIMER_VALUE.get();
        self.ticks += u64::from(core::mem::replace(&mut self.last_value, value).wrapping_sub(value));
        Instant::from_micros(self.ticks / TICKS_A_MICROSECOND)
    }

    pub fn read(&mut self) -> Option<u8> {
        (UART_STATE.get() & RECEIVED != 0).then(|| UART_DATA.get() as u8)
    }

    pub fn write(&mut self, byte: u8) {
        while UART_STATE.get() & SENDING != 0 {}
        UART_DATA.set(byte.into());
    }

    /// Until a byte comes, or for 2 ms at most.
    pub fn doze(&mut self) {
        cortex_m::asm::wfi();
        UART_CLEAR.set(RECEIVED);
        CLEAR_INTERRUPTS.set(UART_INTERRUPT);
        cortex_m::peripheral::SCB::clear_pendst();
    }
}
