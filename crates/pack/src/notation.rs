//! The ways in which a body writes a number. Each is read only if writing it again gives the same bytes.

mod binary;
mod cbor;
mod decimal;

use embermesh_bundle::Malformed;

pub use self::binary::{Binary, Order, Rounded};
pub use self::cbor::{Cbor, header_of};
pub use self::decimal::{Decimal, Digits};
use crate::symbols::{Reader, Sink, Spread};

pub const MOST_CHOICES: usize = 16;
pub const MOST_CHOICE_BYTES: usize = 32;
const DAY_S: i64 = 86_400;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Notation {
    Decimal(Decimal),
    /// A time of day, such as `14:05:30`.
    Clock,
    Binary(Binary),
    Cbor(Cbor),
    /// One of a few words, the commonest first. They count 0, -1, 1, -2 and so on.
    Choice(Box<[Box<[u8]>]>),
}

/// A number as it was found in a body.
#[derive(Clone, Copy, Debug)]
pub struct Found {
    pub value: i64,
    pub len: usize,
    /// How many digits follow its decimal point.
    pub decimals: u8,
}

impl Found {
    fn new(value: i64, len: usize) -> Self {
        Self { value, len, decimals: 0 }
    }
}

impl Notation {
    /// The number with which `bytes` start. It is never empty.
    pub fn find(&self, bytes: &[u8]) -> Option<Found> {
        match self {
            Self::Decimal(decimal) => decimal.find(bytes),
            Self::Clock => {
                let &[h0, h1, b':', m0, m1, b':', s0, s1] = bytes.first_chunk()? else { return None };
                let two_digits = |tens: u8, ones: u8, limit| {
                    let value = char::from(tens).to_digit(10)? * 10 + char::from(ones).to_digit(10)?;
                    (value < limit).then_some(i64::from(value))
                };
                Some(Found::new(
                    two_digits(h0, h1, 24)? * 3600 + two_digits(m0, m1, 60)? * 60 + two_digits(s0, s1, 60)?,
                    8,
                ))
            }
            Self::Binary(binary) => binary.find(bytes),
            Self::Cbor(cbor) => cbor.find(bytes),
            Self::Choice(words) => {
                let fitting = words.iter().zip(0i64..).filter(|(word, _)| bytes.starts_with(word));
                let (word, index) = fitting.max_by_key(|(word, _)| word.len())?;
                Some(Found::new((index >> 1) ^ -(index & 1), word.len()))
            }
        }
    }

    /// How far `value` is from what was `expected`, the short way round if the notation wraps.
    pub fn change(&self, expected: i64, value: i64) -> i64 {
        let change = value.wrapping_sub(expected);
        match self {
            Self::Clock => (value - expected.rem_euclid(DAY_S) + DAY_S / 2).rem_euclid(DAY_S) - DAY_S / 2,
            Self::Binary(binary) => binary.wrap(change),
            _ => change,
        }
    }

    /// Puts what its value does not say of how a number was written.
    pub fn put_spelling(&self, found: Found, sink: &mut impl Sink) {
        if let Self::Decimal(decimal) = self {
            decimal.put_decimals(found, sink);
        }
    }

    /// Appends at least one byte. It takes the spelling from `input`.
    pub fn write(&self, value: i64, input: &mut Reader, out: &mut Vec<u8>) -> Result<(), Malformed> {
        match self {
            Self::Decimal(decimal) => decimal.write(value, input, out)?,
            Self::Clock => {
                let digit = |unit_s: i64, count: i64| b'0' + (value.rem_euclid(DAY_S) / unit_s % count) as u8;
                let [hours, minutes, seconds] = [3600, 60, 1].map(|unit_s| [digit(10 * unit_s, 6), digit(unit_s, 10)]);
                out.extend([hours, minutes, seconds].join(&b':'));
            }
            Self::Binary(binary) => binary.write(value, out),
            Self::Cbor(cbor) => cbor.write(value, out),
            Self::Choice(words) => {
                let word = usize::try_from((value << 1) ^ (value >> 63)).ok().and_then(|index| words.get(index));
                out.extend_from_slice(word.ok_or(Malformed("a packed body names a word that its pattern lacks"))?);
            }
        }
        Ok(())
    }

    pub fn describe(&self, sink: &mut impl Sink) {
        match self {
            Self::Decimal(decimal) => {
                sink.bits(3, 0);
                decimal.describe(sink);
            }
            Self::Clock => sink.bits(3, 1),
            Self::Binary(binary) => {
                sink.bits(3, 2);
                binary.describe(sink);
            }
            Self::Cbor(cbor) => {
                sink.bits(3, 3);
                cbor.describe(sink);
            }
            Self::Choice(words) => {
                sink.bits(3, 4);
                sink.magnitude(words.len() as u64 - 1, Spread(2));
                for word in words {
                    sink.magnitude(word.len() as u64 - 1, Spread(3));
                    word.iter().for_each(|&byte| sink.bits(8, byte.into()));
                }
            }
        }
    }

    pub fn from_description(input: &mut Reader) -> Result<Self, Malformed> {
        let word = |input: &mut Reader| {
            (0..=input.count(Spread(3), MOST_CHOICE_BYTES - 1)?).map(|_| Ok(input.bits(8)? as u8)).collect()
        };
        Ok(match input.bits(3)? {
            0 => Self::Decimal(Decimal::from_description(input)?),
            1 => Self::Clock,
            2 => Self::Binary(Binary::from_description(input)?),
            3 => Self::Cbor(Cbor::from_description(input)?),
            4 => {
                Self::Choice((0..=input.count(Spread(2), MOST_CHOICES - 1)?).map(|_| word(input)).collect::<Result<
                    _,
                    Malformed,
                >>(
                )?)
            }
            _ => return Err(Malformed("a pattern has an unknown notation")),
        })
    }
}

/// Negative numbers count down from -1, so that `-0.0` has a value of its own.
fn with_sign(is_negative: bool, magnitude: i64) -> i64 {
    if is_negative { !magnitude } else { magnitude }
}

fn magnitude_of(value: i64) -> i64 {
    with_sign(value < 0, value)
}
