//! Numbers of a fixed width, as in a packed struct.

use embermesh_bundle::Malformed;

use super::{Found, magnitude_of, with_sign};
use crate::symbols::{Reader, Sink};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Binary {
    /// 1, 2, 4 or 8 bytes.
    pub width: u8,
    pub order: Order,
    /// Any other float counts as the integer that has its bits.
    pub float: Option<Rounded>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    LittleEndian,
    BigEndian,
}

/// A float that was rounded to this many decimals. Its bits look random, and its digits do not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Rounded(u8);

impl Rounded {
    const COUNT: u8 = 8;

    pub fn all() -> impl Iterator<Item = Self> {
        (0..Self::COUNT).map(Self)
    }

    fn units(self) -> f64 {
        10u32.pow(self.0.into()).into()
    }

    pub(super) fn nearest_value(self, float: f64) -> i64 {
        with_sign(float.is_sign_negative(), (float.abs() * self.units() + 0.5) as i64)
    }

    /// IEEE 754 fixes the result of a division, so every machine gets the same bits.
    pub(super) fn float(self, value: i64) -> f64 {
        (magnitude_of(value) as f64 / self.units()).copysign(value as f64)
    }

    pub(super) fn describe(float: Option<Self>, sink: &mut impl Sink) {
        sink.bits(1, float.is_some().into());
        float.into_iter().for_each(|Self(decimals)| sink.one_of(Self::COUNT.into(), decimals.into()));
    }

    pub(super) fn from_description(input: &mut Reader) -> Result<Option<Self>, Malformed> {
        (input.bits(1)? == 1).then(|| Ok(Self(input.one_of(Self::COUNT.into())? as u8))).transpose()
    }
}

impl Binary {
    pub(super) fn find(self, bytes: &[u8]) -> Option<Found> {
        let (word, append) = (bytes.get(..self.width.into())?, |bits: u64, &byte: &u8| bits << 8 | u64::from(byte));
        let bits = match self.order {
            Order::LittleEndian => word.iter().rev().fold(0, append),
            Order::BigEndian => word.iter().fold(0, append),
        };
        let value = match self.float {
            Some(rounded) if self.width == 8 => rounded.nearest_value(f64::from_bits(bits)),
            Some(rounded) => rounded.nearest_value(f32::from_bits(bits as u32).into()),
            None => self.wrap(bits.cast_signed()),
        };
        (self.float.is_none() || self.bits(value) == bits).then_some(Found::new(value, word.len()))
    }

    /// The number nearest to zero that is written as `value` is.
    pub(super) fn wrap(self, value: i64) -> i64 {
        let unused_bits = if self.float.is_some() { 0 } else { 64 - 8 * self.width };
        value << unused_bits >> unused_bits
    }

    fn bits(self, value: i64) -> u64 {
        match self.float {
            Some(rounded) if self.width == 8 => rounded.float(value).to_bits(),
            Some(rounded) => (rounded.float(value) as f32).to_bits().into(),
            None => value.cast_unsigned(),
        }
    }

    pub(super) fn write(self, value: i64, out: &mut Vec<u8>) {
        let lowest_first = self.bits(value).to_le_bytes().into_iter().take(self.width.into());
        match self.order {
            Order::LittleEndian => out.extend(lowest_first),
            Order::BigEndian => out.extend(lowest_first.rev()),
        }
    }

    pub(super) fn describe(self, sink: &mut impl Sink) {
        sink.bits(2, self.width.ilog2().into());
        sink.bits(1, (self.order == Order::BigEndian).into());
        Rounded::describe(self.float, sink);
    }

    pub(super) fn from_description(input: &mut Reader) -> Result<Self, Malformed> {
        let width = 1 << input.bits(2)?;
        let order = if input.bits(1)? == 1 { Order::BigEndian } else { Order::LittleEndian };
        Ok(Self { width, order, float: Rounded::from_description(input)? })
    }
}
