//! Numbers in CBOR (RFC 8949), whose width can depend on their value.

use ciborium_ll::{Decoder, Encoder, Header};
use embermesh_bundle::Malformed;

use super::{Found, Rounded, magnitude_of, with_sign};
use crate::symbols::{Reader, Sink};

const SINGLE: u8 = 0xfa;
const DOUBLE: u8 = 0xfb;
const MOST_BYTES: usize = 9;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cbor {
    Integer,
    Float {
        /// Otherwise it counts as the integer that has its bits.
        rounded: Option<Rounded>,
        is_single: bool,
        /// Its encoder writes it in fewer bytes whenever that loses nothing.
        shrinks: bool,
    },
}

/// The header with which `bytes` start, and its length.
pub fn header_of(bytes: &[u8]) -> Option<(Header, usize)> {
    let mut decoder = Decoder::from(bytes);
    Some((decoder.pull().ok()?, decoder.offset()))
}

impl Cbor {
    pub(super) fn find(self, bytes: &[u8]) -> Option<Found> {
        let value = match (self, header_of(bytes)?.0) {
            (Self::Integer, Header::Positive(magnitude)) => magnitude.try_into().ok()?,
            (Self::Integer, Header::Negative(magnitude)) => with_sign(true, magnitude.try_into().ok()?),
            // Machines differ in how they convert what is not a number.
            (Self::Float { rounded, is_single, .. }, Header::Float(float)) if !float.is_nan() => match rounded {
                Some(rounded) => rounded.nearest_value(float),
                None if is_single => (float as f32).to_bits().into(),
                None => float.to_bits().cast_signed(),
            },
            _ => return None,
        };
        let (item, len) = self.item(value);
        bytes.starts_with(&item[..len]).then_some(Found::new(value, len))
    }

    pub(super) fn write(self, value: i64, out: &mut Vec<u8>) {
        let (item, len) = self.item(value);
        out.extend_from_slice(&item[..len]);
    }

    fn item(self, value: i64) -> ([u8; MOST_BYTES], usize) {
        let mut item = [0; MOST_BYTES];
        let header = match self {
            Self::Integer if value < 0 => Header::Negative(magnitude_of(value).cast_unsigned()),
            Self::Integer => Header::Positive(value.cast_unsigned()),
            Self::Float { rounded, is_single, shrinks } => {
                let float = match rounded {
                    Some(rounded) => rounded.float(value),
                    None if is_single => f32::from_bits(value as u32).into(),
                    None => f64::from_bits(value.cast_unsigned()),
                };
                if !shrinks {
                    let (single, double) = ((float as f32).to_be_bytes(), float.to_be_bytes());
                    let (first, rest) = if is_single { (SINGLE, &single[..]) } else { (DOUBLE, &double[..]) };
                    item[0] = first;
                    item[1..=rest.len()].copy_from_slice(rest);
                    return (item, 1 + rest.len());
                }
                Header::Float(if is_single { (float as f32).into() } else { float })
            }
        };
        let mut unused = &mut item[..];
        Encoder::from(&mut unused).push(header).expect("no header is longer");
        let len = MOST_BYTES - unused.len();
        (item, len)
    }

    pub(super) fn describe(self, sink: &mut impl Sink) {
        sink.bits(1, (self != Self::Integer).into());
        if let Self::Float { rounded, is_single, shrinks } = self {
            Rounded::describe(rounded, sink);
            sink.bits(1, is_single.into());
            sink.bits(1, shrinks.into());
        }
    }

    pub(super) fn from_description(input: &mut Reader) -> Result<Self, Malformed> {
        if input.bits(1)? == 0 {
            return Ok(Self::Integer);
        }
        let rounded = Rounded::from_description(input)?;
        Ok(Self::Float { rounded, is_single: input.bits(1)? == 1, shrinks: input.bits(1)? == 1 })
    }
}
