//! The allocator of a binary that is both a node, which must be small, and the simulator, which must be fast.
//!
//! [`Heap`] is the system's allocator until [`switch`] is called, and mimalloc from then on.
#![expect(unsafe_code, reason = "an allocator")]

mod account;

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::OnceLock;

use mimalloc::MiMalloc;

pub use self::account::Account;
use self::account::Metered;

static MODE: OnceLock<Mode> = OnceLock::new();

/// For `#[global_allocator]`.
pub struct Heap;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// Trades some megabytes for speed.
    Fast,
    /// Also keeps each [`Account`], at eight bytes a block.
    Metered,
}

/// It holds for the rest of the process's life, so only the first call counts.
pub fn switch(mode: Mode) {
    MODE.get_or_init(|| mode);
}

/// Gives the system's allocator's free pages back. Parsing the command line leaves more than an idle node uses.
pub fn trim() {
    #[cfg(target_env = "gnu")]
    {
        unsafe extern "C" {
            safe fn malloc_trim(pad: usize) -> std::ffi::c_int;
        }
        malloc_trim(0);
    }
}

/// The mode in which a block was made, if it was after the switch.
fn mode_of(block: *mut u8) -> Option<&'static Mode> {
    // SAFETY: it looks the address up in a table, and takes any.
    MODE.get().filter(|_| unsafe { libmimalloc_sys::mi_any_heap_contains(block.cast()) })
}

macro_rules! pass_on {
    ($mode:expr, $method:ident($($argument:expr),*)) => {
        match $mode {
            None => System.$method($($argument),*),
            Some(Mode::Fast) => MiMalloc.$method($($argument),*),
            Some(Mode::Metered) => Metered.$method($($argument),*),
        }
    };
}

// SAFETY: each call is passed on unchanged, and a block goes back to the allocator that made it.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { pass_on!(MODE.get(), alloc(layout)) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { pass_on!(MODE.get(), alloc_zeroed(layout)) }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe { pass_on!(mode_of(block), realloc(block, layout, size)) }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { pass_on!(mode_of(block), dealloc(block, layout)) }
    }
}
