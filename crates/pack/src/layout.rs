//! A pattern's text with its fields in place, and the search for the stretches of it that a body repeats.

use std::cell::OnceCell;
use std::ops::Range;

use crate::symbols::BIT;

/// About what a byte costs if it is not copied.
const LITERAL_COST: i32 = 8 * BIT as i32;
/// About what it costs to name one end of a copy.
const END_COST: i32 = 9 * BIT as i32;
/// A copy that has lost this much since its best end is given up.
const HOPELESS: i32 = 96 * BIT as i32;
const MOST_CANDIDATES: usize = 12;
const BUCKETS: usize = 512;
const NONE: u16 = u16::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Item {
    Byte(u8),
    /// An index into the pattern's fields.
    Field(u8),
    /// The end of a sample. No copy passes one.
    Stop,
}

#[derive(Clone, Debug, Default)]
pub struct Layout {
    /// They end with a stop.
    items: Vec<Item>,
    /// Only packing needs it.
    index: OnceCell<Index>,
}

/// Chains of the places whose first three bytes hash alike.
#[derive(Clone, Debug)]
struct Index {
    first: Vec<u16>,
    next: Vec<u16>,
    sample_starts: Vec<usize>,
}

/// Some bytes of a body as they are, and then a stretch of the layout. Either may be empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub literal: Range<usize>,
    pub copied: Range<usize>,
}

/// The length and the cost of what stands in a field's place, given the field and the rest of the body.
pub trait Measure: Fn(usize, &[u8]) -> Option<(usize, u32)> {}
impl<F: Fn(usize, &[u8]) -> Option<(usize, u32)>> Measure for F {}

#[derive(Default)]
struct Copy {
    items: Range<usize>,
    len: usize,
    gain: i32,
}

impl Layout {
    pub fn new(items: Vec<Item>) -> Self {
        Self { items, index: OnceCell::new() }
    }

    pub fn items(&self) -> &[Item] {
        &self.items
    }

    /// The first stop from `start` on.
    pub fn stop_after(&self, start: usize) -> usize {
        start + self.items.iter().skip(start).take_while(|&&item| item != Item::Stop).count()
    }

    /// Covers `body`, taking at each place the copy that gains most.
    pub fn cover(&self, body: &[u8], measure: &impl Measure) -> Vec<Part> {
        let (mut parts, mut literal, mut last_end) = (Vec::new(), 0..0, 0);
        while let Some(rest) = body.get(literal.end..).filter(|rest| !rest.is_empty()) {
            // The layout most often goes on where it left off, or after what the literal replaced.
            let mut best = self.extend(last_end, rest, END_COST / 2, measure);
            if best.len < rest.len() {
                let near = [last_end + 1, last_end + literal.len().max(2)].map(|start| (start, END_COST / 2));
                for (start, cost) in near.into_iter().chain(self.likely_starts(rest).map(|start| (start, END_COST))) {
                    best = std::cmp::max_by_key(self.extend(start, rest, cost, measure), best, |copy| copy.gain);
                }
            }
            if best.gain <= 0 {
                literal.end += 1;
                continue;
            }
            let next = literal.end + best.len;
            last_end = best.items.end;
            parts.push(Part { literal: std::mem::replace(&mut literal, next..next), copied: best.items });
        }
        parts.extend((!literal.is_empty()).then_some(Part { literal, copied: 0..0 }));
        parts
    }

    /// Calls `visit` with each field that `part` copies and the rest of the body from there. It returns the field's length.
    pub fn visit_fields<'a>(&self, part: &Part, body: &'a [u8], mut visit: impl FnMut(usize, &'a [u8]) -> usize) {
        self.items[part.copied.clone()].iter().fold(part.literal.end, |at, &item| match item {
            Item::Field(field) => at + visit(field.into(), &body[at..]),
            _ => at + 1,
        });
    }

    /// The best copy that begins at item `start`, whose beginning costs `cost` to name.
    fn extend(&self, start: usize, rest: &[u8], cost: i32, measure: &impl Measure) -> Copy {
        let (mut best, mut len, mut gain) = (Copy::default(), 0, -cost - END_COST);
        for (at, &item) in self.items.iter().enumerate().skip(start) {
            let (more, cost) = match item {
                Item::Byte(byte) if rest.get(len) == Some(&byte) => (1, 0),
                Item::Field(field) => {
                    let Some(measured) = measure(field.into(), &rest[len..]) else { break };
                    measured
                }
                // A copy to the end of a sample need not name its end, nor a whole body begin a literal.
                Item::Stop if len > 0 => {
                    let gain = gain + END_COST * if len == rest.len() { 2 } else { 1 };
                    return std::cmp::max_by_key(best, Copy { items: start..at, len, gain }, |copy| copy.gain);
                }
                _ => break,
            };
            (len, gain) = (len + more, gain + more as i32 * LITERAL_COST - cost as i32);
            if gain > best.gain {
                best = Copy { items: start..at + 1, len, gain };
            } else if gain < best.gain - HOPELESS {
                break;
            }
        }
        best
    }

    fn likely_starts(&self, rest: &[u8]) -> impl Iterator<Item = usize> {
        let index = self.index.get_or_init(|| Index::new(&self.items));
        let place = |at: u16| (at != NONE).then_some(usize::from(at));
        let first = rest.first_chunk().and_then(|&bytes| place(index.first[bucket(bytes)]));
        let alike = std::iter::successors(first, move |&at| place(index.next[at]));
        alike.take(MOST_CANDIDATES).chain(index.sample_starts.iter().copied())
    }
}

impl Index {
    fn new(items: &[Item]) -> Self {
        let (mut first, mut next, mut sample_starts) = (vec![NONE; BUCKETS], vec![NONE; items.len()], Vec::new());
        for at in (0..items.len()).rev() {
            if let [Item::Byte(a), Item::Byte(b), Item::Byte(c), ..] = items[at..] {
                next[at] = std::mem::replace(&mut first[bucket([a, b, c])], at as u16);
            } else if at == 0 || items[at - 1] == Item::Stop {
                sample_starts.push(at);
            }
        }
        Self { first, next, sample_starts }
    }
}

fn bucket([a, b, c]: [u8; 3]) -> usize {
    (u32::from_le_bytes([a, b, c, 0]).wrapping_mul(0x9e37_79b1) >> (32 - BUCKETS.ilog2())) as usize
}
