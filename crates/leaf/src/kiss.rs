//! Datagrams on a serial line to a KISS modem, padded as a node's driver pads them.

use alloc::vec::Vec;

const END: u8 = 0xc0;
const ESCAPE: u8 = 0xdb;
const ESCAPED_END: u8 = 0xdc;
const ESCAPED_ESCAPE: u8 = 0xdd;
const DATA: u8 = 0;
/// A packet-radio TNC drops anything shorter. Padding is `n` bytes of the value `n`.
const SHORTEST: usize = 15;
const LEAST_PADDING: usize = 3;

/// Gives `write` the bytes of a datagram's frame.
pub fn encode(datagram: &[u8], mut write: impl FnMut(u8)) {
    let padding = if datagram.len() < SHORTEST { (SHORTEST - datagram.len()).max(LEAST_PADDING) } else { 0 };
    [END, DATA].into_iter().for_each(&mut write);
    for byte in datagram.iter().copied().chain(core::iter::repeat_n(padding as u8, padding)) {
        match byte {
            END => [ESCAPE, ESCAPED_END].into_iter().for_each(&mut write),
            ESCAPE => [ESCAPE, ESCAPED_ESCAPE].into_iter().for_each(&mut write),
            _ => write(byte),
        }
    }
    write(END);
}

pub struct Decoder {
    frame: Vec<u8>,
    mtu: usize,
    is_escaped: bool,
}

impl Decoder {
    pub fn new(mtu: usize) -> Self {
        Self { frame: Vec::new(), mtu, is_escaped: false }
    }

    /// Returns the datagram that this byte ends. One that is garbled passes, and fails its tag in the leaf.
    pub fn push(&mut self, byte: u8) -> Option<Vec<u8>> {
        let byte = match (core::mem::replace(&mut self.is_escaped, byte == ESCAPE), byte) {
            (_, END) => return Some(without_padding(core::mem::take(&mut self.frame).strip_prefix(&[DATA])?).to_vec()),
            (_, ESCAPE) => return None,
            (true, ESCAPED_END) => END,
            (true, ESCAPED_ESCAPE) => ESCAPE,
            _ => byte,
        };
        self.frame.extend((self.frame.len() <= self.mtu).then_some(byte));
        None
    }
}

fn without_padding(padded: &[u8]) -> &[u8] {
    let padding = padded.last().map_or(0, |&last| usize::from(last));
    let (datagram, rest) = padded.split_at(padded.len().saturating_sub(padding));
    let is_padding = rest.len() >= padding.max(LEAST_PADDING) && rest.iter().all(|&byte| usize::from(byte) == padding);
    if is_padding && datagram.len() < SHORTEST { datagram } else { padded }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_datagram_of_any_length_follows_noise_whole() {
        let mut decoder = Decoder::new(240);
        for len in 1..=240 {
            let datagram = Vec::from_iter([END, ESCAPE, 3].into_iter().cycle().take(len));
            let mut line = [&[7; 300][..], &[ESCAPE]].concat();
            encode(&datagram, |byte| line.push(byte));
            assert_eq!(Vec::from_iter(line.into_iter().filter_map(|byte| decoder.push(byte))), [datagram]);
        }
    }
}
