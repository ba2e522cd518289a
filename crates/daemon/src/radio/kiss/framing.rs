//! KISS frames: SLIP (RFC 1055) around a command byte and a datagram.

use std::io;

use embermesh_link::Padding;
use slip_codec::{SlipDecoder, SlipEncoder};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

const FRAME_END: u8 = 0xc0;
/// Data for the modem's first port.
const DATA: u8 = 0;
/// Holds the longest datagram, with every byte escaped.
const LONGEST_FRAME: u64 = 4096;

/// Padding is `n` bytes of the value `n`. A datagram ends in a random tag, which looks like that once in 16 million.
pub fn encode(datagram: &[u8]) -> Vec<u8> {
    let mut contents = [&[DATA], datagram].concat();
    let padding = Padding::KISS.of(datagram.len());
    contents.extend(std::iter::repeat_n(padding as u8, padding));
    let mut frame = Vec::new();
    SlipEncoder::new(true).encode(&contents, &mut frame).expect("a vector takes any bytes");
    frame
}

/// Skips noise and the modem's own remarks. A datagram that is only garbled passes, and fails its tag in the link.
pub async fn read_datagram(line: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Vec<u8>> {
    loop {
        let (mut frame, mut contents) = (Vec::new(), Vec::new());
        if line.take(LONGEST_FRAME).read_until(FRAME_END, &mut frame).await? == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "it has hung up"));
        }
        if SlipDecoder::new().decode(&mut &frame[..], &mut contents).is_ok()
            && let [DATA, datagram @ ..] = &contents[..]
        {
            return Ok(without_padding(datagram).to_vec());
        }
    }
}

fn without_padding(padded: &[u8]) -> &[u8] {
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
        let frame = encode(b"\xc0\xdb and thirteen");
        assert_eq!(frame, b"\xc0\x00\xdb\xdc\xdb\xdd and thirteen\xc0");
    }

    #[tokio::test]
    async fn a_datagram_of_any_length_follows_noise_whole() {
        let noises: [&[u8]; 5] =
            [b"", b"booting\r\n", b"\xc0\x00cut at an escape\xdb", &[7; 9000], b"\xc0\x06rssi\xc0"];
        for (len, noise) in (1..=1472).zip(noises.into_iter().cycle()) {
            let datagram: Vec<u8> = [0xc0, 0xdb, 3].into_iter().cycle().take(len).collect();
            let frame = encode(&datagram);
            assert!(frame.len() >= 15 + 3);
            assert_eq!(read_datagram(&mut &[noise, &frame].concat()[..]).await.unwrap(), datagram);
        }
    }
}
