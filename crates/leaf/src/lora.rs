//! Datagrams on a radio chip that the firmware drives itself, among nodes whose `driver` is `sx1262`, `rnode` or `meshcore`.

use alloc::vec::Vec;

/// Those drivers begin each frame with one byte, and pass over it in what they hear.
pub const HEADER: [u8; 1] = [0];

/// The frame to give the chip.
pub fn encode(datagram: &[u8]) -> Vec<u8> {
    [&HEADER[..], datagram].concat()
}

/// The datagram in a frame that the chip has received.
pub fn decode(frame: &mut [u8]) -> &mut [u8] {
    frame.get_mut(HEADER.len()..).unwrap_or_default()
}
