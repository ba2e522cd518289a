//! How numbers are stored, and how several are summed up.

use embermesh_bundle::{Malformed, Reader, Wire, wire_struct};

/// The count of decimals that stands for a number in full.
const IN_FULL: i64 = 7;

/// A number, stored exactly. One with a few decimals, as instruments give, takes two or three bytes.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Figure(pub f64);

impl Wire for Figure {
    fn encode(&self, out: &mut Vec<u8>) {
        let short = (0..IN_FULL).find_map(|decimals| {
            let scale = 10u32.pow(decimals as u32) as f64;
            let digits = (self.0 * scale).round();
            (digits.abs() < 1e15 && digits / scale == self.0).then_some((digits as i64) << 3 | decimals)
        });
        match short {
            Some(short) => short.encode(out),
            None => (IN_FULL, self.0.to_le_bytes()).encode(out),
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let short: i64 = input.get()?;
        Ok(Self(match short & 7 {
            IN_FULL => f64::from_le_bytes(input.get()?),
            decimals => (short >> 3) as f64 / 10u32.pow(decimals as u32) as f64,
        }))
    }
}

/// One field over one or more readings.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Summary {
    pub count: u64,
    pub least: Figure,
    pub most: Figure,
    sum: Figure,
}
wire_struct!(Summary { count, least, most, sum });

impl Summary {
    pub fn of(figure: Figure) -> Self {
        Self { count: 1, least: figure, most: figure, sum: figure }
    }

    pub fn add(&mut self, other: Self) {
        let sum = self.sum.0 + other.sum.0;
        // Without the error of binary fractions, a sum of short numbers is short too.
        let rounded = (sum * 1e6).round() / 1e6;
        self.sum.0 = if (rounded - sum).abs() <= sum.abs() * 1e-12 { rounded } else { sum.clamp(f64::MIN, f64::MAX) };
        (self.least.0, self.most.0) = (self.least.0.min(other.least.0), self.most.0.max(other.most.0));
        self.count += other.count;
    }

    pub fn mean(self) -> f64 {
        (self.sum.0 / self.count as f64).max(self.least.0).min(self.most.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_number_comes_back_exactly_and_a_usual_one_is_short() {
        for number in [0.0, -7.6, 773.5, 38.512345, 0.1 + 0.2, 1e-9, -1e300, 1_818_000_000_123.0, f64::MAX] {
            assert_eq!(Figure::from_bytes(&Figure(number).to_bytes()), Ok(Figure(number)));
        }
        assert_eq!(Figure(-41.5).to_bytes().len(), 2);
    }
}
