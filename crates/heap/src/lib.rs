//! The allocator of a binary that is both a node, which must be small, and the simulator, which must be fast.
//!
//! [`Heap`] is the system's allocator until [`prefer_speed`] is called, and mimalloc from then on.
#![expect(unsafe_code, reason = "an allocator")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;

/// A thread that is handed one of mimalloc's blocks sees this set, since it was set before the block was made.
static FAST: AtomicBool = AtomicBool::new(false);

/// For `#[global_allocator]`.
pub struct Heap;

/// Trades some megabytes for speed, for the rest of the process's life.
pub fn prefer_speed() {
    FAST.store(true, Relaxed);
}

fn is_mimallocs(block: *mut u8) -> bool {
    // SAFETY: it looks the address up in a table, and takes any.
    FAST.load(Relaxed) && unsafe { libmimalloc_sys::mi_any_heap_contains(block.cast()) }
}

// SAFETY: each call is passed on unchanged, and a block goes back to the allocator that made it.
unsafe impl GlobalAlloc for Heap {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        unsafe { if FAST.load(Relaxed) { MiMalloc.alloc(layout) } else { System.alloc(layout) } }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { if FAST.load(Relaxed) { MiMalloc.alloc_zeroed(layout) } else { System.alloc_zeroed(layout) } }
    }

    unsafe fn realloc(&self, block: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        unsafe {
            if is_mimallocs(block) {
                MiMalloc.realloc(block, layout, size)
            } else {
                System.realloc(block, layout, size)
            }
        }
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { if is_mimallocs(block) { MiMalloc.dealloc(block, layout) } else { System.dealloc(block, layout) } }
    }
}
