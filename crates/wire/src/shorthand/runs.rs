//! The *opening* of a run is all that comes before its first body. In shorthand, only the numbers in it that differ from a
//! forecast are written, so that a reading's takes about 6 bytes in place of 37.

use alloc::boxed::Box;
use alloc::vec::Vec;

use embermesh_bundle::{Malformed, Reader, Wire};

use crate::patterns::take_kept_patterns;
use crate::run::FirstPiece;
use crate::{Record, RunHeader};

/// A longer one has a certificate or a task's list in it, and is not kept.
const MOST_OPENING_BYTES: usize = 80;
/// The flag that says that the head's mark and extensions follow the numbers. No two heads share those.
const HAS_EXTRAS: u8 = 1;

/// The numbers of an opening, in the order in which they are written. A forecast may use those before it.
#[derive(Clone, Copy)]
enum Number {
    Age,
    /// When the piece was accepted, on the taker's clock. It stands for the header's `takers_ms`.
    Birth,
    Date,
    Seq,
    Floor,
    Len,
    Slack,
}

/// Each with the flag that says that it differs from its forecast. Those that have none are always written.
const NUMBERS: [(Number, u8); 7] = [
    (Number::Age, 0),
    (Number::Birth, 0),
    (Number::Date, 2),
    (Number::Seq, 4),
    (Number::Floor, 8),
    (Number::Len, 16),
    (Number::Slack, 32),
];

#[derive(Clone, PartialEq)]
struct Opening<'a> {
    header: RunHeader,
    patterns: &'a [u8],
    first: FirstPiece,
}

impl<'a> Opening<'a> {
    /// With the rest of the record.
    fn read(record: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let mut input = Reader::new(record);
        let (header, patterns) = (input.get::<Record>().ok()?.run_header()?, take_kept_patterns(&mut input).ok()?);
        Some((Self { header, patterns, first: input.get().ok()? }, input.rest()))
    }

    fn to_bytes(&self) -> Vec<u8> {
        let mut out = Record::from(self.header).to_bytes();
        out.extend_from_slice(self.patterns);
        self.first.encode(&mut out);
        out
    }

    fn get(&self, number: Number) -> u64 {
        let first = &self.first;
        match number {
            Number::Age => first.least_age,
            Number::Birth => self.header.takers_ms.wrapping_sub(first.least_age),
            Number::Date => first.head.accepted_s.unwrap_or(0).into(),
            Number::Seq => first.seq,
            Number::Floor => first.head.floor,
            Number::Len => first.head.len,
            Number::Slack => first.travel.1.into(),
        }
    }

    fn set(&mut self, number: Number, value: u64) {
        let first = &mut self.first;
        match number {
            Number::Age => first.least_age = value,
            Number::Birth => self.header.takers_ms = value.wrapping_add(first.least_age),
            Number::Date => first.head.accepted_s = first.head.accepted_s.and(Some(value as u32)),
            Number::Seq => first.seq = value,
            Number::Floor => first.head.floor = value,
            Number::Len => first.head.len = value,
            Number::Slack => first.travel.1 = value as u32,
        }
    }

    fn ms_after(&self, last: &Self) -> u64 {
        self.get(Number::Birth).wrapping_sub(last.get(Number::Birth))
    }
}

/// What both ends keep of a flow's last run.
#[derive(Debug)]
pub struct LastRun {
    /// Without its extras.
    opening: Box<[u8]>,
    rest_bytes: usize,
    /// How long after the run before it its first piece was accepted.
    period_ms: u64,
}

impl LastRun {
    pub fn of(record: &[u8], before: Option<&Self>) -> Option<Self> {
        let (mut opening, rest) = Opening::read(record)?;
        (opening.first.head.mark, opening.first.head.extensions) = Default::default();
        let period_ms = before.and_then(Self::opening).map_or(0, |before| opening.ms_after(&before));
        let opening = Some(opening.to_bytes()).filter(|bytes| bytes.len() <= MOST_OPENING_BYTES)?.into();
        Some(Self { opening, rest_bytes: rest.len(), period_ms })
    }

    /// Writes the opening of `record`, if it is a run like the last. Returns its flags, and the rest of the record.
    pub fn shorten<'a>(&self, record: &'a [u8], out: &mut Vec<u8>) -> Option<(u8, &'a [u8])> {
        let ((mut new, rest), last) = (Opening::read(record)?, self.opening()?);
        let extras = (new.first.head.mark.take(), core::mem::take(&mut new.first.head.extensions));
        let (mut restored, mut flags, start) = (last.clone(), 0, out.len());
        for (number, flag) in NUMBERS {
            let error = new.get(number).wrapping_sub(self.forecast(number, &last, &restored, rest.len()));
            if error != 0 || flag == 0 {
                flags |= flag;
                error.cast_signed().encode(out);
            }
            restored.set(number, new.get(number));
        }
        if restored != new {
            out.truncate(start);
            return None;
        }
        if extras != Default::default() {
            flags |= HAS_EXTRAS;
            extras.encode(out);
        }
        Some((flags, rest))
    }

    pub fn restore(&self, flags: u8, mut input: Reader) -> Result<Vec<u8>, Malformed> {
        let last = self.opening().ok_or(Malformed("a short run follows one that cannot be read"))?;
        let (mut restored, mut errors) = (last.clone(), [0i64; NUMBERS.len()]);
        for (error, _) in errors.iter_mut().zip(NUMBERS).filter(|(_, (_, flag))| flags & flag == *flag) {
            *error = input.get()?;
        }
        if flags & HAS_EXTRAS != 0 {
            (restored.first.head.mark, restored.first.head.extensions) = input.get()?;
        }
        for (error, (number, _)) in errors.into_iter().zip(NUMBERS) {
            restored
                .set(number, self.forecast(number, &last, &restored, input.rest().len()).wrapping_add_signed(error));
        }
        Ok([&restored.to_bytes(), input.rest()].concat())
    }

    fn opening(&self) -> Option<Opening<'_>> {
        Some(Opening::read(&self.opening)?.0)
    }

    /// Most runs are a steady sensor's next reading, alone.
    fn forecast(&self, number: Number, last: &Opening, so_far: &Opening, rest_bytes: usize) -> u64 {
        last.get(number).wrapping_add(match number {
            Number::Birth => self.period_ms,
            Number::Date if last.first.head.accepted_s.is_some() => {
                so_far.ms_after(last).wrapping_add(500).cast_signed().div_euclid(1000).cast_unsigned()
            }
            Number::Seq => 1,
            Number::Len => (rest_bytes as u64).wrapping_sub(self.rest_bytes as u64),
            _ => 0,
        })
    }
}
