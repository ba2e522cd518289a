//! Numbers in text, such as `-12.50` or `007`.

use embermesh_bundle::Malformed;

use super::{Found, magnitude_of, with_sign};
use crate::symbols::{Reader, Sink, Spread};

/// As many as a value always has room for.
const MOST_DIGITS: u8 = 18;
const PERCENT_SPELT_AS_USUAL: u32 = 90;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decimal {
    /// A value counts in units of this decimal place.
    pub decimals: u8,
    /// Zeros at the end are usually left out, down to this place.
    pub least_decimals: u8,
    /// Zeros in front make up this many digits before the point.
    pub least_whole: u8,
}

/// The parts of a number in text.
pub struct Digits<'a> {
    pub is_negative: bool,
    pub whole: &'a [u8],
    pub fraction: &'a [u8],
}

impl<'a> Digits<'a> {
    /// Those with which `bytes` start. Longer runs of digits count as several numbers.
    pub fn find(bytes: &'a [u8]) -> Option<Self> {
        let run = |bytes: &'a [u8]| {
            bytes.split_at(bytes.iter().take(MOST_DIGITS.into()).take_while(|byte| byte.is_ascii_digit()).count())
        };
        let unsigned = bytes.strip_prefix(b"-");
        let (whole, rest) = run(unsigned.unwrap_or(bytes));
        let (fraction, _) = run(rest.strip_prefix(b".").unwrap_or_default());
        (!whole.is_empty()).then_some(Self { is_negative: unsigned.is_some(), whole, fraction })
    }

    pub fn len(&self) -> usize {
        usize::from(self.is_negative) + self.whole.len() + usize::from(!self.fraction.is_empty()) + self.fraction.len()
    }
}

impl Decimal {
    pub(super) fn find(self, bytes: &[u8]) -> Option<Found> {
        let digits @ Digits { is_negative, whole, fraction } = Digits::find(bytes)?;
        let (least_whole, decimals) = (usize::from(self.least_whole), fraction.len() as u8);
        if whole.len() < least_whole || (whole.len() > least_whole && whole[0] == b'0') {
            return None;
        }
        let append = |value: i64, digit: &u8| value.checked_mul(10)?.checked_add((digit - b'0').into());
        let written = whole.iter().chain(fraction).try_fold(0, append)?;
        let magnitude = written.checked_mul(10i64.pow(self.decimals.checked_sub(decimals)?.into()))?;
        Some(Found { value: with_sign(is_negative, magnitude), len: digits.len(), decimals })
    }

    /// The fewest decimals in which `value` can be written.
    fn needed_decimals(self, value: i64) -> u8 {
        let (mut rest, mut needed) = (magnitude_of(value), self.decimals);
        while needed > 0 && rest % 10 == 0 {
            (rest, needed) = (rest / 10, needed - 1);
        }
        needed
    }

    pub(super) fn put_decimals(self, found: Found, sink: &mut impl Sink) {
        let needed = self.needed_decimals(found.value);
        if needed < self.decimals {
            let is_usual = found.decimals == needed.max(self.least_decimals);
            sink.flag(is_usual, PERCENT_SPELT_AS_USUAL);
            if !is_usual {
                sink.one_of(usize::from(self.decimals - needed) + 1, usize::from(found.decimals - needed));
            }
        }
    }

    pub(super) fn write(self, value: i64, input: &mut Reader, out: &mut Vec<u8>) -> Result<(), Malformed> {
        let needed = self.needed_decimals(value);
        let decimals = match needed == self.decimals || input.flag(PERCENT_SPELT_AS_USUAL)? {
            true => needed.max(self.least_decimals),
            false => needed + input.one_of(usize::from(self.decimals - needed) + 1)? as u8,
        };
        let (start, mut rest) = (out.len(), magnitude_of(value) / 10i64.pow((self.decimals - decimals).into()));
        for place in 1.. {
            out.push(b'0' + (rest % 10) as u8);
            out.extend((place == decimals).then_some(b'.'));
            rest /= 10;
            if rest == 0 && place >= decimals + self.least_whole {
                break;
            }
        }
        out.extend((value < 0).then_some(b'-'));
        out[start..].reverse();
        Ok(())
    }

    pub(super) fn describe(self, sink: &mut impl Sink) {
        sink.magnitude(self.decimals.into(), Spread(2));
        sink.one_of(usize::from(self.decimals) + 1, self.least_decimals.into());
        sink.magnitude(u64::from(self.least_whole) - 1, Spread(1));
    }

    pub(super) fn from_description(input: &mut Reader) -> Result<Self, Malformed> {
        let decimals = input.count(Spread(2), MOST_DIGITS.into())?;
        let least_decimals = input.one_of(decimals + 1)? as u8;
        let least_whole = input.count(Spread(1), usize::from(MOST_DIGITS) - 1)? as u8 + 1;
        Ok(Self { decimals: decimals as u8, least_decimals, least_whole })
    }
}
