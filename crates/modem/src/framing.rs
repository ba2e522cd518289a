//! KISS frames: SLIP (RFC 1055) around a command byte and its data.

use embermesh_link::Padding;
use slip_codec::{SlipDecoder, SlipEncoder};

const FRAME_END: u8 = 0xc0;
/// Data for the modem's first port.
pub const DATA: u8 = 0;
/// Holds the longest datagram, with every byte escaped.
const LONGEST_FRAME: usize = 4096;

pub fn encode(command: u8, data: &[u8]) -> Vec<u8> {
    let mut frame = Vec::new();
    SlipEncoder::new(true).encode(&[&[command], data].concat(), &mut frame).expect("a vector takes any bytes");
    frame
}

/// Takes the first whole frame from the bytes that have come, and skips noise. A datagram that is only garbled passes,
/// and fails its tag in the link.
pub fn take_frame(bytes: &mut Vec<u8>) -> Option<Vec<u8>> {
    while let Some(end) = bytes.iter().position(|&byte| byte == FRAME_END) {
        let mut contents = Vec::new();
        let is_whole = SlipDecoder::new().decode(&mut &bytes[..=end], &mut contents).is_ok();
        bytes.drain(..=end);
        if is_whole && !contents.is_empty() {
            return Some(contents);
        }
    }
    if bytes.len() > LONGEST_FRAME {
        bytes.clear();
    }
    None
}

/// Padding is `n` bytes of the value `n`. A datagram ends in a random tag, which looks like that once in 16 million.
pub fn with_padding(mut datagram: Vec<u8>) -> Vec<u8> {
    let padding = Padding::KISS.of(datagram.len());
    datagram.extend(std::iter::repeat_n(padding as u8, padding));
    datagram
}

pub fn without_padding(padded: &[u8]) -> &[u8] {
    let padding = padded.last().map_or(0, |&last| usize::from(last));
    let (datagram, rest) = padded.split_at(padded.len().saturating_sub(padding));
    let is_padded = datagram.len() < Padding::KISS.up_to
        && rest.len() >= padding.max(Padding::KISS.least)
        && rest.iter().all(|&byte| usize::from(byte) == padding);
    if is_padded { datagram } else { padded }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_frame_is_laid_out_as_the_kiss_paper_says() {
        let frame = encode(DATA, b"\xc0\xdb and thirteen");
        assert_eq!(frame, b"\xc0\x00\xdb\xdc\xdb\xdd and thirteen\xc0");
    }

    #[test]
    fn a_datagram_of_any_length_follows_noise_whole() {
        let noises: [&[u8]; 5] =
            [b"", b"booting\r\n", b"\xc0\x00cut at an escape\xdb", &[7; 9000], b"\xc0\x06rssi\xc0"];
        for (len, noise) in (1..=1472).zip(noises.into_iter().cycle()) {
            let datagram: Vec<u8> = [0xc0, 0xdb, 3].into_iter().cycle().take(len).collect();
            let frame = encode(DATA, &with_padding(datagram.clone()));
            assert!(frame.len() >= 15 + 3);
            let (mut waiting, mut heard) = (Vec::new(), Vec::new());
            for chunk in [noise, &frame].concat().chunks(100) {
                waiting.extend(chunk);
                heard.extend(std::iter::from_fn(|| take_frame(&mut waiting)).filter(|frame| frame[0] == DATA));
            }
            assert_eq!(Vec::from_iter(heard.iter().map(|frame| without_padding(&frame[1..]))), [datagram]);
        }
    }
}
