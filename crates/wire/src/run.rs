//! The pieces of a run, each written as its difference from the one before. Their patterns come first.

use alloc::vec::Vec;

use embermesh_bundle::{MAX_SEQ, Malformed, PIECE_BYTES, Reader, Seq, Wire};
use embermesh_clock::Age;

use crate::piece::{Head, Piece, Travel};
use crate::{Coding, Pattern};

const SKIPS: u8 = 1;
const NEW_HEAD: u8 = 2;
const NEW_TRAVEL: u8 = 4;
const NEW_AGE: u8 = 8;
/// The head is the last one with another date.
const NEW_DATE: u8 = 16;
/// The head is the last one with another length, and both are of lone pieces.
const NEW_LEN: u8 = 32;
/// The coding's flags follow, and then its pattern's place among those of the run.
const NEW_CODING: u8 = 64;
/// In place of a piece's flags: a pattern follows.
pub(crate) const PATTERN: u8 = 128;

/// What the next piece of a run shares with the last, unless its flags say otherwise.
#[derive(Default)]
struct Previous {
    next_seq: Seq,
    head: Option<Head>,
    /// Its flags and its pattern.
    coding: (u8, Option<usize>),
    travel: (Travel, u32),
    least_age: u64,
}

impl Previous {
    /// Reads how the next piece differs, and returns its number and head.
    fn advance(&mut self, input: &mut Reader) -> Result<(Seq, Head), Malformed> {
        let flags: u8 = input.get()?;
        let skipped: u64 = if flags & SKIPS != 0 { input.get()? } else { 0 };
        let seq = self.next_seq + skipped.min(MAX_SEQ);
        if flags & NEW_HEAD != 0 {
            self.head = Some(input.get()?);
        }
        if flags & NEW_DATE != 0 {
            let date_s = self.head.as_mut().and_then(|head| head.accepted_s.as_mut());
            let date_s = date_s.ok_or(Malformed("a run steps from no date"))?;
            *date_s = date_s.wrapping_add(input.get::<i64>()? as u32);
        }
        if flags & NEW_LEN != 0 {
            let len = input.get()?;
            let lone = self.head.as_mut().filter(|head| head.first.is_none() && len <= PIECE_BYTES as u64);
            lone.ok_or(Malformed("a run changes the length of what is no lone piece"))?.len = len;
        }
        if flags & NEW_CODING != 0 {
            let flags = input.get()?;
            self.coding = (flags, Coding::has_pattern(flags).then(|| input.get()).transpose()?);
        }
        if flags & NEW_TRAVEL != 0 {
            self.travel = input.get()?;
        }
        if flags & NEW_AGE != 0 {
            self.least_age = self.least_age.wrapping_add_signed(input.get()?);
        }
        Ok((seq, self.head.clone().ok_or(Malformed("a run starts without a head"))?))
    }
}

/// All that a run says of its first piece, up to the bytes that are that piece's alone.
#[derive(Clone, PartialEq)]
pub(crate) struct FirstPiece {
    pub seq: Seq,
    pub head: Head,
    coding: (u8, Option<usize>),
    /// With the slack of its age.
    pub travel: (Travel, u32),
    pub least_age: u64,
}

impl Wire for FirstPiece {
    fn encode(&self, out: &mut Vec<u8>) {
        (SKIPS | NEW_HEAD | NEW_CODING | NEW_TRAVEL | NEW_AGE, self.seq).encode(out);
        self.head.encode_short(out);
        out.push(self.coding.0);
        self.coding.1.iter().for_each(|place| place.encode(out));
        (self.travel, self.least_age.cast_signed()).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        if take_pattern(input)?.is_some() {
            return Err(Malformed("a pattern stands in place of a piece"));
        }
        let mut read = Previous::default();
        let (seq, head) = read.advance(input)?;
        Ok(Self { seq, head, coding: read.coding, travel: read.travel, least_age: read.least_age })
    }
}

/// Packs pieces in rising order. In a backlog each costs its body, its seal, its coding's own part and one to seven bytes.
#[derive(Default)]
pub struct RunWriter {
    last: Previous,
    patterns: Vec<Pattern>,
    /// Where in the output the first piece starts.
    pieces_at: Option<usize>,
}

impl RunWriter {
    /// `out` is the same for every piece of the run.
    pub fn push(&mut self, piece: Piece, age: Age, out: &mut Vec<u8>) {
        self.pieces_at.get_or_insert(out.len());
        let coding = (piece.coding.flags(), piece.coding.pattern.as_ref().map(|pattern| self.place_of(pattern, out)));
        let (last, flags_at) = (&mut self.last, out.len());
        out.push(0);
        if piece.seq != last.next_seq {
            out[flags_at] |= SKIPS;
            (piece.seq - last.next_seq).encode(out);
        }
        let last_date = last.head.as_mut().and_then(|head| head.accepted_s.as_mut());
        let dates = last_date.zip(piece.head.accepted_s);
        let step_s =
            dates.map_or(0, |(last_s, date_s)| i64::from(date_s) - i64::from(core::mem::replace(last_s, date_s)));
        let lone = last.head.as_mut().filter(|head| head.first.or(piece.head.first).is_none());
        let has_new_len = lone.is_some_and(|head| core::mem::replace(&mut head.len, piece.head.len) != piece.head.len);
        if last.head.as_ref() != Some(&piece.head) {
            out[flags_at] |= NEW_HEAD;
            piece.head.encode_short(out);
        } else {
            if step_s != 0 {
                out[flags_at] |= NEW_DATE;
                step_s.encode(out);
            }
            if has_new_len {
                out[flags_at] |= NEW_LEN;
                piece.head.len.encode(out);
            }
        }
        if coding != last.coding {
            out[flags_at] |= NEW_CODING;
            out.push(coding.0);
            coding.1.iter().for_each(|place| place.encode(out));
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
        piece.encode_rest(out);
        *last = Previous { next_seq: piece.seq + 1, head: Some(piece.head), coding, travel, least_age: age.least };
    }

    /// Adds the pattern to those that open the run, unless it is there.
    fn place_of(&mut self, pattern: &Pattern, out: &mut Vec<u8>) -> usize {
        self.patterns.iter().rposition(|known| known == pattern).unwrap_or_else(|| {
            let (end, pieces_at) = (out.len(), self.pieces_at.unwrap_or(out.len()));
            encode_pattern(pattern, out);
            let len = out.len() - end;
            out[pieces_at..].rotate_right(len);
            self.pieces_at = Some(pieces_at + len);
            self.patterns.push(pattern.clone());
            self.patterns.len() - 1
        })
    }
}

pub struct RunReader<'a> {
    input: Reader<'a>,
    last: Previous,
    patterns: Vec<Pattern>,
}

impl<'a> RunReader<'a> {
    pub fn new(input: Reader<'a>) -> Self {
        Self { input, last: Previous::default(), patterns: Vec::new() }
    }

    pub fn next_piece(&mut self) -> Result<Option<(Piece<'a>, Age)>, Malformed> {
        while let Some(pattern) = take_pattern(&mut self.input)? {
            self.patterns.push(pattern.into());
        }
        if self.input.is_empty() {
            return Ok(None);
        }
        let (input, last) = (&mut self.input, &mut self.last);
        let (seq, head) = last.advance(input)?;
        let coding = Coding::new(last.coding.0, last.coding.1.and_then(|place| self.patterns.get(place).cloned()))?;
        last.next_seq = seq + 1;
        let (travel, slack) = last.travel;
        Ok(Some((Piece::decode_rest(seq, head, travel, coding, input)?, Age::with_slack(last.least_age, slack))))
    }
}

pub(crate) fn encode_pattern(pattern: &[u8], out: &mut Vec<u8>) {
    (PATTERN, pattern.len()).encode(out);
    out.extend_from_slice(pattern);
}

/// `None` if the run does not go on with one.
pub(crate) fn take_pattern<'a>(run: &mut Reader<'a>) -> Result<Option<&'a [u8]>, Malformed> {
    match run.rest() {
        [PATTERN, ..] => run.get().and_then(|(_, len): (u8, _)| run.take(len)).map(Some),
        [PATTERN..=u8::MAX, ..] => Err(Malformed("a run names a pattern that it lacks")),
        _ => Ok(None),
    }
}
