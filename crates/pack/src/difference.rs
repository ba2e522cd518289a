//! A body as its difference from a pattern: literal bytes, and copies of the layout with the change in each field.
//!
//! Most bodies are one copy of the whole first sample, which one flag says.

use std::ops::Range;

use embermesh_bundle::Malformed;

use crate::MAX_BODY_BYTES;
use crate::layout::{Item, Part};
use crate::pattern::Pattern;
use crate::symbols::{Reader, Sink, Spread, cost_of};

const PERCENT_WHOLE: u32 = 80;
const PERCENT_LAST: u32 = 30;
const PERCENT_WITH_LITERAL: u32 = 50;
const PERCENT_WITH_COPY: u32 = 90;
const PERCENT_NEAR: u32 = 60;
const PERCENT_TO_STOP: u32 = 40;
const LITERAL_LEN: Spread = Spread(2);
const SKIPPED: Spread = Spread(1);
/// A copy that starts no further than this past the end of the last says how far.
const MOST_SKIPPED: usize = 15;

/// A body, and the parts in which it is to be written.
pub struct Difference<'a> {
    pattern: &'a Pattern,
    body: &'a [u8],
    step: i64,
    parts: Vec<Part>,
}

impl<'a> Difference<'a> {
    /// `body` is not empty.
    pub fn find(pattern: &'a Pattern, body: &'a [u8], number: u64) -> Self {
        let step = pattern.step_of(number);
        let parts = pattern.layout.cover(body, &|field: usize, rest: &[u8]| {
            let field = &pattern.fields[field];
            let found = field.notation.find(rest)?;
            Some((found.len, cost_of(|cost| field.put(found, step, cost))))
        });
        Self { pattern, body, step, parts }
    }

    pub fn write(&self, sink: &mut impl Sink) {
        let layout = &self.pattern.layout;
        let is_whole = self.parts == [Part { literal: 0..0, copied: 0..layout.stop_after(0) }];
        sink.flag(is_whole, PERCENT_WHOLE);
        if is_whole {
            return self.write_fields(&self.parts[0], sink);
        }
        let mut last_end = 0;
        for (part @ Part { literal, copied }, count) in self.parts.iter().zip(1..) {
            sink.flag(!literal.is_empty(), PERCENT_WITH_LITERAL);
            if !literal.is_empty() {
                sink.magnitude(literal.len() as u64 - 1, LITERAL_LEN);
                self.body[literal.clone()]
                    .iter()
                    .for_each(|&byte| sink.symbol(byte.into(), self.pattern.literal_odds()));
                sink.flag(!copied.is_empty(), PERCENT_WITH_COPY);
            }
            if copied.is_empty() {
                return;
            }
            let skipped = copied.start.checked_sub(last_end).filter(|&skipped| skipped <= MOST_SKIPPED);
            sink.flag(skipped.is_some(), PERCENT_NEAR);
            match skipped {
                Some(skipped) => sink.magnitude(skipped as u64, SKIPPED),
                None => sink.one_of(layout.items().len(), copied.start),
            }
            let stop = layout.stop_after(copied.start);
            sink.flag(copied.end == stop, PERCENT_TO_STOP);
            if copied.end < stop {
                sink.one_of(stop - copied.start - 1, copied.len() - 1);
            }
            self.write_fields(part, sink);
            sink.flag(count == self.parts.len(), PERCENT_LAST);
            last_end = copied.end;
        }
    }

    fn write_fields(&self, part: &Part, sink: &mut impl Sink) {
        self.pattern.layout.visit_fields(part, self.body, |field, rest| {
            let field = &self.pattern.fields[field];
            let found = field.notation.find(rest).expect("a field is copied only where it was found");
            field.put(found, self.step, sink);
            found.len
        });
    }
}

/// Every item that is copied adds a byte, so the limit on the body's length also bounds the time.
pub fn read(pattern: &Pattern, packed: &[u8], number: u64) -> Result<Vec<u8>, Malformed> {
    let (input, layout, mut body) = (&mut Reader::new(packed), &pattern.layout, Vec::with_capacity(512));
    let copy = |items: Range<usize>, input: &mut Reader, body: &mut Vec<u8>| {
        let items = layout.items().get(items).filter(|items| !items.is_empty());
        for &item in items.ok_or(Malformed("a packed body copies what its pattern lacks"))? {
            match item {
                Item::Byte(byte) => body.push(byte),
                Item::Field(field) => {
                    pattern.fields[usize::from(field)].restore(pattern.step_of(number), input, body)?
                }
                Item::Stop => unreachable!("a copy ends at the first stop"),
            }
        }
        if body.len() <= MAX_BODY_BYTES { Ok(()) } else { Err(Malformed("a body unpacks to too much")) }
    };
    if input.flag(PERCENT_WHOLE)? {
        copy(0..layout.stop_after(0), input, &mut body)?;
        return Ok(body);
    }
    let mut end = 0;
    loop {
        if input.flag(PERCENT_WITH_LITERAL)? {
            let room = (MAX_BODY_BYTES - 1).checked_sub(body.len()).ok_or(Malformed("a body unpacks to too much"))?;
            for _ in 0..=input.count(LITERAL_LEN, room)? {
                body.push(input.symbol(pattern.literal_odds())? as u8);
            }
            if !input.flag(PERCENT_WITH_COPY)? {
                return Ok(body);
            }
        }
        let start = match input.flag(PERCENT_NEAR)? {
            true => end + input.count(SKIPPED, MOST_SKIPPED)?,
            false => input.one_of(layout.items().len())?,
        };
        let stop = layout.stop_after(start);
        end = if input.flag(PERCENT_TO_STOP)? {
            stop
        } else {
            start + 1 + input.one_of((stop - start).saturating_sub(1))?
        };
        copy(start..end, input, &mut body)?;
        if input.flag(PERCENT_LAST)? {
            return Ok(body);
        }
    }
}
