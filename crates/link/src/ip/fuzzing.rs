//! Lets the fuzzer lie on IP radios.

use embermesh_bundle::NodeId;
use embermesh_bundle::fuzzing::Dice;

use super::IpLink;
use crate::wire::{Header, VERSION, call_version};

/// Spoils a call or a frame inside its encryption.
pub fn reseal(links: [&IpLink; 2], from: usize, mut datagram: Vec<u8>, dice: &mut Dice) -> Option<Vec<u8>> {
    let mut forged = Vec::new();
    if call_version(datagram[0]) == Some(VERSION) {
        let mut call = links[from].seal.open(&mut datagram)?.to_vec();
        dice.spoil(&mut call);
        return Some(links[from].seal.seal(&call));
    }
    let session = |end: usize| links[end].peers.get(&NodeId(1 - end as u32))?.session.as_ref();
    let numbered = |frame: &[u8]| Header::parse(frame).map(|header| (header.number.at_least(0), header.bytes()));
    let (number, header_bytes) = numbered(&datagram)?;
    forged.extend(&datagram[..header_bytes]);
    forged.extend(session(1 - from)?.open(number, header_bytes, &mut datagram)?);
    dice.spoil(&mut forged);
    let (number, header_bytes) = numbered(&forged)?;
    session(from)?.seal(number, header_bytes, &mut forged);
    Some(forged)
}
