//! What the link layer and its caller say to each other.

use std::net::SocketAddr;

use embermesh_bundle::NodeId;

/// The longest record that a lane carries.
pub const MAX_RECORD_BYTES: usize = 16 * 1024;

/// The smallest MTU that holds a handshake.
pub const MIN_MTU: usize = 240;

/// All that a node is told about one of its radios.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RadioSpec {
    pub rate_bps: u64,
    /// The largest datagram, at least [`MIN_MTU`].
    pub mtu: usize,
}

/// One of the two ordered streams of records in each direction of a meeting.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    Urgent,
    Normal,
}

impl Lane {
    pub const ALL: [Self; 2] = [Self::Urgent, Self::Normal];
}

/// Where to send the datagram that was left in the caller's buffer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Transmit {
    pub radio: usize,
    /// `None` is a broadcast.
    pub to: Option<SocketAddr>,
}

/// Supplies records at the last moment, so that the caller never has to take one back.
pub trait Outbound {
    /// Appends one record of at most [`MAX_RECORD_BYTES`] to `out`, or nothing: then the lane sleeps until woken.
    fn pull(&mut self, peer: NodeId, lane: Lane, out: &mut Vec<u8>);
}
