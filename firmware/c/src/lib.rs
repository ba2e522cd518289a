//! What `embermesh_leaf.h` declares. Each pointer must be as that file says.

#![no_std]
#![allow(clippy::missing_safety_doc)]

extern crate alloc;

use alloc::boxed::Box;
use alloc::vec::Vec;
use core::alloc::{GlobalAlloc, Layout};
use core::ffi::{CStr, c_char, c_void};
use core::slice;
use core::time::Duration;

use embedded_storage::nor_flash::{ErrorType, NorFlash, NorFlashErrorKind, ReadNorFlash};
use embermesh_leaf::{
    Config, Event, Image, Instant, Leaf, MessageId, NodeId, OpenError, Outcome, Radio, Refusal, TaskResult, kiss,
};

#[repr(i32)]
pub enum Status {
    Ok,
    Full,
    RateLimited,
    TooLarge,
    BadLifetime,
    NoSuchPost,
    NotRunning,
    FlashFailed,
    BadImage,
    BadConfig,
    FlashTooSmall,
}

#[repr(u32)]
pub enum What {
    Task,
    Interrupted,
    Skipped,
    Delivered,
    Expired,
    Overdue,
    InDoubt,
}

#[repr(C)]
#[derive(Clone, Copy)]
pub struct Flash {
    context: *mut c_void,
    bytes: usize,
    read: extern "C" fn(*mut c_void, u32, *mut u8, usize) -> bool,
    write: extern "C" fn(*mut c_void, u32, *const u8, usize) -> bool,
    erase: extern "C" fn(*mut c_void, u32) -> bool,
}

#[repr(C)]
pub struct RawConfig {
    image: *const u8,
    image_bytes: usize,
    seed: [u8; 32],
    rate_bps: u32,
    mtu: u32,
    overhead_us: u32,
    jitter_us: u32,
    duty_cycle_ppm: u32,
    period_s: u32,
    flash: Flash,
}

#[repr(C)]
pub struct Id {
    epoch: u64,
    seq: u64,
    source: u32,
    destination: u32,
    kind: u32,
}

#[repr(C)]
pub struct RawEvent {
    id: Id,
    count: u64,
    what: What,
    body: *const u8,
    body_bytes: usize,
}

pub struct Handle {
    leaf: Leaf<Flash>,
    decoder: kiss::Decoder,
    /// The last that was given out, and the body of the last event.
    task: Option<MessageId>,
    body: Vec<u8>,
}

impl From<MessageId> for Id {
    fn from(MessageId { flow, seq }: MessageId) -> Self {
        Self {
            epoch: flow.epoch.bits(),
            seq,
            source: flow.source.0,
            destination: flow.destination.0,
            kind: flow.class as u32,
        }
    }
}

impl From<Result<(), Refusal>> for Status {
    fn from(result: Result<(), Refusal>) -> Self {
        match result {
            Ok(()) => Self::Ok,
            Err(Refusal::Full) => Self::Full,
            Err(Refusal::RateLimited) => Self::RateLimited,
            Err(Refusal::TooLarge) => Self::TooLarge,
            Err(Refusal::BadLifetime) => Self::BadLifetime,
            Err(Refusal::NoSuchPost) => Self::NoSuchPost,
            Err(Refusal::NotRunning) => Self::NotRunning,
            Err(Refusal::Flash) => Self::FlashFailed,
        }
    }
}

/// C may give no pointer for no bytes.
unsafe fn bytes<'a>(start: *const u8, len: usize) -> &'a [u8] {
    if len == 0 { &[] } else { unsafe { slice::from_raw_parts(start, len) } }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn embermesh_open(handle: *mut *mut Handle, raw: &RawConfig, now_us: u64) -> Status {
    let Ok(image) = Image::read(unsafe { bytes(raw.image, raw.image_bytes) }) else { return Status::BadImage };
    let [overhead, jitter] = [raw.overhead_us, raw.jitter_us].map(|us| Duration::from_micros(us.into()));
    let (mtu, duty_cycle) = (raw.mtu as usize, f64::from(raw.duty_cycle_ppm) / 1e6);
    let radio = Radio { rate_bps: raw.rate_bps.into(), mtu, overhead, jitter, duty_cycle };
    let config = Config { image, radio, period: Duration::from_secs(raw.period_s.into()) };
    match Leaf::open(config, raw.flash, raw.seed, Instant::from_micros(now_us)) {
        Ok(leaf) => {
            let opened = Box::new(Handle { leaf, decoder: kiss::Decoder::new(mtu), task: None, body: Vec::new() });
            unsafe { handle.write(Box::into_raw(opened)) };
            Status::Ok
        }
        Err(OpenError::NotALeaf) => Status::BadImage,
        Err(OpenError::BadConfig) => Status::BadConfig,
        Err(OpenError::FlashTooSmall) => Status::FlashTooSmall,
        Err(OpenError::Flash) => Status::FlashFailed,
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn embermesh_close(_: Option<Box<Handle>>) {}

macro_rules! sender {
    ($name:ident, $method:ident) => {
        #[unsafe(no_mangle)]
        pub unsafe extern "C" fn $name(
            it: &mut Handle,
            now_us: u64,
            post: u32,
            lifetime_s: u32,
            body: *const u8,
            len: usize,
            id: *mut Id,
        ) -> Status {
            let (post, lifetime) = ((post != 0).then_some(NodeId(post)), Duration::from_secs(lifetime_s.into()));
            let sent = it.leaf.$method(Instant::from_micros(now_us), post, lifetime, unsafe { bytes(body, len) });
            if let (Ok(sent), false) = (sent, id.is_null()) {
                unsafe { id.write(sent.into()) };
            }
            sent.map(drop).into()
        }
    };
}
sender!(embermesh_send_reading, send_reading);
sender!(embermesh_send_alert, send_alert);

#[unsafe(no_mangle)]
pub unsafe extern "C" fn embermesh_finish(
    it: &mut Handle,
    now_us: u64,
    succeeded: bool,
    result: *const c_char,
) -> Status {
    let text = (!result.is_null()).then(|| unsafe { CStr::from_ptr(result) }.to_string_lossy().into_owned());
    let result = text.map(|text| TaskResult { succeeded, text });
    it.task.map_or(Status::NotRunning, |task| it.leaf.finish(Instant::from_micros(now_us), task, result).into())
}

#[unsafe(no_mangle)]
pub extern "C" fn embermesh_disclaim(it: &mut Handle, now_us: u64) -> Status {
    it.task.map_or(Status::NotRunning, |task| it.leaf.disclaim(Instant::from_micros(now_us), task).into())
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn embermesh_handle_datagram(it: &mut Handle, now_us: u64, datagram: *mut u8, len: usize) {
    if len > 0 {
        it.leaf.handle_datagram(Instant::from_micros(now_us), unsafe { slice::from_raw_parts_mut(datagram, len) });
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn embermesh_poll_event(it: &mut Handle, now_us: u64, event: *mut RawEvent) -> bool {
    it.body = Vec::new();
    let (what, id, count) = match it.leaf.poll_event(Instant::from_micros(now_us)) {
        None => return false,
        Some(Event::Task { id, body }) => {
            it.body = body;
            (What::Task, *it.task.insert(id), 1)
        }
        Some(Event::Interrupted { id }) => (What::Interrupted, *it.task.insert(id), 1),
        Some(Event::Skipped { first, count }) => (What::Skipped, first, count),
        Some(Event::Report { first, count, outcome: Outcome::Delivered }) => (What::Delivered, first, count),
        Some(Event::Report { first, count, outcome: Outcome::Expired }) => (What::Expired, first, count),
        Some(Event::Report { first, count, outcome: Outcome::Overdue }) => (What::Overdue, first, count),
        Some(Event::Report { first, count, .. }) => (What::InDoubt, first, count),
    };
    unsafe { event.write(RawEvent { id: id.into(), count, what, body: it.body.as_ptr(), body_bytes: it.body.len() }) };
    true
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn embermesh_poll_transmit(it: &mut Handle, now_us: u64, out: *mut u8) -> usize {
    let datagram = it.leaf.poll_transmit(Instant::from_micros(now_us)).unwrap_or_default();
    unsafe { out.copy_from_nonoverlapping(datagram.as_ptr(), datagram.len()) };
    datagram.len()
}

#[unsafe(no_mangle)]
pub extern "C" fn embermesh_poll_deadline_us(it: &Handle) -> u64 {
    it.leaf.poll_deadline().as_micros()
}

#[unsafe(no_mangle)]
pub extern "C" fn embermesh_is_listening(it: &Handle) -> bool {
    it.leaf.is_listening()
}

#[unsafe(no_mangle)]
pub extern "C" fn embermesh_is_broken(it: &Handle) -> bool {
    it.leaf.is_broken()
}

#[unsafe(no_mangle)]
pub extern "C" fn embermesh_kiss_receive(it: &mut Handle, now_us: u64, byte: u8) {
    if let Some(mut datagram) = it.decoder.push(byte) {
        it.leaf.handle_datagram(Instant::from_micros(now_us), &mut datagram);
    }
}

#[unsafe(no_mangle)]
pub extern "C" fn embermesh_kiss_transmit(
    it: &mut Handle,
    now_us: u64,
    write: extern "C" fn(*mut c_void, u8),
    context: *mut c_void,
) -> bool {
    let datagram = it.leaf.poll_transmit(Instant::from_micros(now_us));
    datagram.map(|datagram| kiss::encode(&datagram, |byte| write(context, byte))).is_some()
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn embermesh_lora_receive(it: &mut Handle, now_us: u64, frame: *mut u8, len: usize) {
    if len > 0 {
        let datagram = embermesh_leaf::lora::decode(unsafe { slice::from_raw_parts_mut(frame, len) });
        unsafe { embermesh_handle_datagram(it, now_us, datagram.as_mut_ptr(), datagram.len()) };
    }
}

#[unsafe(no_mangle)]
pub unsafe extern "C" fn embermesh_lora_transmit(it: &mut Handle, now_us: u64, out: *mut u8) -> usize {
    let datagram = it.leaf.poll_transmit(Instant::from_micros(now_us));
    let frame = datagram.map(|datagram| embermesh_leaf::lora::encode(&datagram)).unwrap_or_default();
    unsafe { out.copy_from_nonoverlapping(frame.as_ptr(), frame.len()) };
    frame.len()
}

fn checked(has_succeeded: bool) -> Result<(), NorFlashErrorKind> {
    has_succeeded.then_some(()).ok_or(NorFlashErrorKind::Other)
}

impl ErrorType for Flash {
    type Error = NorFlashErrorKind;
}

impl ReadNorFlash for Flash {
    const READ_SIZE: usize = 1;

    fn read(&mut self, at: u32, bytes: &mut [u8]) -> Result<(), Self::Error> {
        checked((self.read)(self.context, at, bytes.as_mut_ptr(), bytes.len()))
    }

    fn capacity(&self) -> usize {
        self.bytes
    }
}

impl NorFlash for Flash {
    const WRITE_SIZE: usize = 16;
    const ERASE_SIZE: usize = 4096;

    fn erase(&mut self, from: u32, to: u32) -> Result<(), Self::Error> {
        checked((from..to).step_by(Self::ERASE_SIZE).all(|at| (self.erase)(self.context, at)))
    }

    fn write(&mut self, at: u32, bytes: &[u8]) -> Result<(), Self::Error> {
        checked((self.write)(self.context, at, bytes.as_ptr(), bytes.len()))
    }
}

unsafe extern "C" {
    fn malloc(bytes: usize) -> *mut u8;
    fn free(memory: *mut u8);
    fn abort() -> !;
}

struct Malloc;

#[global_allocator]
static HEAP: Malloc = Malloc;

// SAFETY: memory that is not aligned as it must be is refused.
unsafe impl GlobalAlloc for Malloc {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let memory = unsafe { malloc(layout.size().max(layout.align())) };
        if memory.addr().is_multiple_of(layout.align()) { memory } else { core::ptr::null_mut() }
    }

    unsafe fn dealloc(&self, memory: *mut u8, _: Layout) {
        unsafe { free(memory) }
    }
}

#[panic_handler]
fn panic(_: &core::panic::PanicInfo) -> ! {
    unsafe { abort() }
}
