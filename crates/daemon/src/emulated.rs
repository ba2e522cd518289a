//! How a node and the link emulator wrap the datagrams that pass between them.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

use embermesh_bundle::NodeId;

/// Precedes each datagram, in both directions, so the emulator forwards what it receives unchanged.
///
/// An envelope with nothing after it is not a transmission. A radio sends one at each start, to give its address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Envelope {
    /// Which of the emulator's radios.
    pub channel: u16,
    pub from: NodeId,
    /// `None` is a broadcast.
    pub to: Option<NodeId>,
}

impl Envelope {
    pub const BYTES: usize = 10;

    pub fn write(self, out: &mut Vec<u8>) {
        out.extend(self.channel.to_be_bytes());
        out.extend(self.from.0.to_be_bytes());
        out.extend(self.to.map_or(0, |node| node.0).to_be_bytes());
    }

    /// What a node addresses to itself is no transmission either. It says for how many microseconds the node sleeps from now.
    pub fn sleeps_for(self, datagram: &[u8]) -> Option<Duration> {
        let micros = datagram.try_into().ok().filter(|_| self.to == Some(self.from))?;
        Some(Duration::from_micros(u32::from_be_bytes(micros).into()))
    }

    /// The envelope, and the datagram that follows it.
    pub fn split(bytes: &[u8]) -> Option<(Self, &[u8])> {
        let (channel, rest) = bytes.split_first_chunk()?;
        let (from, rest) = rest.split_first_chunk()?;
        let (to, datagram) = rest.split_first_chunk()?;
        let to = Some(NodeId(u32::from_be_bytes(*to))).filter(|node| node.0 != 0);
        Some((Self { channel: u16::from_be_bytes(*channel), from: NodeId(u32::from_be_bytes(*from)), to }, datagram))
    }
}

/// The link layer knows its neighbours by socket address, so an emulated one gets its number as an address.
pub(crate) fn address_of(node: NodeId) -> SocketAddr {
    (Ipv4Addr::from_bits(node.0), 0).into()
}

pub(crate) fn node_at(address: SocketAddr) -> Option<NodeId> {
    match address {
        SocketAddr::V4(address) => Some(NodeId(address.ip().to_bits())),
        SocketAddr::V6(_) => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_envelope_comes_off_as_it_went_on() {
        for to in [None, Some(NodeId(u32::MAX))] {
            let envelope = Envelope { channel: 3, from: NodeId(70_000), to };
            let mut bytes = Vec::new();
            envelope.write(&mut bytes);
            assert_eq!(bytes.len(), Envelope::BYTES);
            assert_eq!(Envelope::split(&bytes[1..]), None);
            bytes.extend(b"frame");
            assert_eq!(Envelope::split(&bytes), Some((envelope, &b"frame"[..])));
        }
    }
}
