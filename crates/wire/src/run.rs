//! The pieces of a run, each written as its difference from the one before.

use embermesh_bundle::{MAX_SEQ, Malformed, Reader, Seq, Wire};
use embermesh_clock::Age;

use crate::piece::{DateForm, Head, Piece, Travel};

const SKIPS: u8 = 1;
const NEW_HEAD: u8 = 2;
const NEW_TRAVEL: u8 = 4;
const NEW_AGE: u8 = 8;
/// The head is the last one with another date. Only in [`DateForm::Short`].
const NEW_DATE: u8 = 16;

/// What the next piece of a run shares with the last, unless its flags say otherwise.
#[derive(Default)]
struct Previous {
    next_seq: Seq,
    head: Option<Head>,
    travel: (Travel, u32),
    least_age: u64,
}

/// Packs pieces in rising order. In a backlog each costs its body, its seal and one to six bytes.
#[derive(Default)]
pub struct RunWriter(Previous, DateForm);

impl RunWriter {
    pub fn new(form: DateForm) -> Self {
        Self(Previous::default(), form)
    }

    pub fn push(&mut self, piece: Piece, age: Age, out: &mut Vec<u8>) {
        let (Self(last, form), flags_at) = (self, out.len());
        out.push(0);
        if piece.seq != last.next_seq {
            out[flags_at] |= SKIPS;
            (piece.seq - last.next_seq).encode(out);
        }
        let last_date = last.head.as_mut().and_then(|head| head.accepted_s.as_mut());
        let dates = last_date.zip(piece.head.accepted_s).filter(|_| *form == DateForm::Short);
        let step_s =
            dates.map_or(0, |(last_s, date_s)| i64::from(date_s) - i64::from(std::mem::replace(last_s, date_s)));
        if last.head.as_ref() != Some(&piece.head) {
            out[flags_at] |= NEW_HEAD;
            piece.head.encode_with(*form, out);
        } else if step_s != 0 {
            out[flags_at] |= NEW_DATE;
            step_s.encode(out);
        }
        let travel = (piece.travel, age.slack());
        if travel != last.travel {
            out[flags_at] |= NEW_TRAVEL;
            travel.encode(out);
        }
        if age.least != last.least_age {
            out[flags_at] |= NEW_AGE;
            age.least.wrapping_sub(last.least_age).cast_signed().encode(out);
        }
        out.extend_from_slice(piece.sealed);
        *last = Previous { next_seq: piece.seq + 1, head: Some(piece.head), travel, least_age: age.least };
    }
}

pub struct RunReader<'a> {
    input: Reader<'a>,
    last: Previous,
}

impl<'a> RunReader<'a> {
    pub fn new(input: Reader<'a>) -> Self {
        Self { input, last: Previous::default() }
    }

    pub fn next_piece(&mut self) -> Result<Option<(Piece<'a>, Age)>, Malformed> {
        if self.input.is_empty() {
            return Ok(None);
        }
        let (input, last) = (&mut self.input, &mut self.last);
        let flags: u8 = input.get()?;
        let skipped: u64 = if flags & SKIPS != 0 { input.get()? } else { 0 };
        let seq = last.next_seq + skipped.min(MAX_SEQ);
        if flags & NEW_HEAD != 0 {
            last.head = Some(input.get()?);
        }
        if flags & NEW_DATE != 0 {
            let date_s = last.head.as_mut().and_then(|head| head.accepted_s.as_mut());
            let date_s = date_s.ok_or(Malformed("a run steps from no date"))?;
            *date_s = date_s.wrapping_add(input.get::<i64>()? as u32);
        }
        if flags & NEW_TRAVEL != 0 {
            last.travel = input.get()?;
        }
        if flags & NEW_AGE != 0 {
            last.least_age = last.least_age.wrapping_add_signed(input.get()?);
        }
        let head = last.head.clone().ok_or(Malformed("a run starts without a head"))?;
        let sealed = input.take(head.sealed_len(seq)?)?;
        last.next_seq = seq + 1;
        let (travel, slack) = last.travel;
        Ok(Some((Piece { seq, head, travel, sealed }, Age::with_slack(last.least_age, slack))))
    }
}
