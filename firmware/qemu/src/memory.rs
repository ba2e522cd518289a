//! The heap, and how much of it and of the stack has ever been used. Both are painted at the start.

use embedded_alloc::LlffHeap;
use embermesh_leaf::HEAP_BYTES;

use crate::host::print;

const PAINT: u32 = 0x5eed_1eaf;

#[global_allocator]
static HEAP: LlffHeap = LlffHeap::empty();

unsafe extern "C" {
    static _ram_start: u32;
    static _stack_start: u32;
}

/// The most heap and stack that have been printed.
pub struct Peaks([usize; 2]);

/// Call it first.
pub fn watch() -> Peaks {
    let (start, end) = (cortex_m_rt::heap_start(), cortex_m::register::msp::read() as usize - 256);
    // SAFETY: nothing yet uses the memory between the statics and the stack.
    unsafe {
        (0..(end - start as usize) / 4).for_each(|word| start.add(word).write_volatile(PAINT));
        HEAP.init(start as usize, HEAP_BYTES);
    }
    Peaks([0; 2])
}

/// How many bytes in a row still have their paint.
fn painted(addresses: impl Iterator<Item = usize>) -> usize {
    // SAFETY: they are words of RAM.
    4 * addresses.take_while(|&at| unsafe { (at as *const u32).read_volatile() } == PAINT).count()
}

impl Peaks {
    /// The heap is filled from its lowest address, so its peak includes its gaps.
    pub fn print_if_higher(&mut self) {
        let (start, top) = (cortex_m_rt::heap_start() as usize, &raw const _stack_start as usize);
        let end = start + HEAP_BYTES;
        let peaks @ [heap, stack] =
            [HEAP_BYTES - painted((start..end).step_by(4).rev()), top - end - painted((end..top).step_by(4))];
        if stack == top - end {
            crate::host::fail("the stack has reached the heap");
        } else if core::mem::replace(&mut self.0, peaks) != peaks {
            print(format_args!("memory {} {heap} {stack}", start - &raw const _ram_start as usize));
        }
    }
}
