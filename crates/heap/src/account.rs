//! Counts the memory of one of the many nodes in a process.

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use mimalloc::MiMalloc;

use crate::{MODE, Mode};

thread_local! {
    static PAYING: Cell<Account> = const { Cell::new(Account(None)) };
}

/// A block counts against the account that it was made under until it is freed, wherever that happens.
#[derive(Clone, Copy, Debug)]
pub struct Account(Option<&'static Meter>);

#[derive(Debug, Default)]
struct Meter {
    bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
}

impl Account {
    /// The counter is never freed, since any block may outlive its owner.
    pub fn open() -> Self {
        Self((MODE.get() == Some(&Mode::Metered)).then(|| &*Box::leak(Box::default())))
    }

    /// What was asked for, without the allocator's overhead. `None` unless the heap is metered.
    pub fn bytes(self) -> Option<u64> {
        self.0.map(|meter| meter.bytes.load(Relaxed) as u64)
    }

    /// The most that it has ever been.
    pub fn peak_bytes(self) -> Option<u64> {
        self.0.map(|meter| meter.peak_bytes.load(Relaxed) as u64)
    }

    /// Pays for whatever this thread allocates during `work`.
    pub fn charge<T>(self, work: impl FnOnce() -> T) -> T {
        let before = PAYING.replace(self);
        let outcome = work();
        PAYING.set(before);
        outcome
    }
}

/// mimalloc, with each block's account written after its end.
pub(crate) struct Metered;

fn with_trailer(layout: Layout) -> Option<Layout> {
    Layout::from_size_align(layout.size() + size_of::<Account>(), layout.align()).ok()
}

// SAFETY: each block is mimalloc's, and longer than its caller knows by the trailer.
unsafe impl GlobalAlloc for Metered {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = with_trailer(layout).map_or(ptr::null_mut(), |longer| unsafe { MiMalloc.alloc(longer) });
        if !block.is_null() {
            let account = PAYING.get();
            if let Some(meter) = account.0 {
                meter.peak_bytes.fetch_max(meter.bytes.fetch_add(layout.size(), Relaxed) + layout.size(), Relaxed);
            }
            unsafe { block.add(layout.size()).cast::<Account>().write_unaligned(account) };
        }
        block
    }

    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let account = unsafe { block.add(layout.size()).cast::<Account>().read_unaligned() };
        account.0.map(|meter| meter.bytes.fetch_sub(layout.size(), Relaxed));
        unsafe { MiMalloc.dealloc(block, with_trailer(layout).expect("it was allocated so")) };
    }
}
