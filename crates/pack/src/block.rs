//! One compressed block of Zstandard (RFC 8878), without the nine bytes that would make it a frame.

use std::cell::RefCell;

use embermesh_bundle::Malformed;
use zstd_safe::{CCtx, CParameter, DCtx};

use crate::MAX_BODY_BYTES;

/// The magic number, a descriptor that says nothing is stated, and a window of 4 KiB.
const FRAME_HEADER: [u8; 6] = [0x28, 0xb5, 0x2f, 0xfd, 0, 2 << 3];
const LEVEL: i32 = 3;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// `None` if the block would be no shorter.
pub fn compress(plain: &[u8]) -> Option<Vec<u8>> {
    if plain.len() > MAX_BODY_BYTES {
        return None;
    }
    let mut frame = Vec::with_capacity(zstd_safe::compress_bound(plain.len()));
    COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_parameter(CParameter::CompressionLevel(LEVEL)).ok()?;
        compressor.set_parameter(CParameter::ContentSizeFlag(false)).ok()?;
        compressor.compress2(&mut frame, plain).ok()
    })?;
    let (header, block) = frame.get(FRAME_HEADER.len()..)?.split_first_chunk()?;
    let is_one_block = frame.starts_with(&FRAME_HEADER[..5]) && *header == block_header(block);
    (is_one_block && block.len() < plain.len()).then(|| block.to_vec())
}

pub fn decompress(block: &[u8]) -> Result<Vec<u8>, Malformed> {
    let (frame, mut plain) = ([&FRAME_HEADER[..], &block_header(block), block].concat(), [0; MAX_BODY_BYTES]);
    let len = DECOMPRESSOR.with_borrow_mut(|decompressor| decompressor.decompress(&mut plain[..], &frame));
    len.map(|len| plain[..len].to_vec()).map_err(|_| Malformed("a compressed block is damaged or too long"))
}

/// Says that the block is compressed, and is its frame's last.
fn block_header(block: &[u8]) -> [u8; 3] {
    let [low, middle, high, ..] = (block.len() << 3 | 0b101).to_le_bytes();
    [low, middle, high]
}
