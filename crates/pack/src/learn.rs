//! Makes a pattern from recent bodies.
//!
//! The newest is cut into text and tokens, which might be numbers. The others are laid against it, which shows what each
//! token has been, and so which field suits it. What they have and it lacks is added as further samples.

mod columns;
mod fit;
mod tokens;

use std::ops::Range;

use self::fit::Sighting;
use self::tokens::Token;
use crate::layout::{Item, Layout, Part};
use crate::pattern::{MOST_FIELDS, MOST_SAMPLES, MOST_TEXT_BYTES, Pattern};
use crate::symbols::BIT;

/// A shorter stretch costs about as much to copy as to spell out.
const LEAST_SAMPLE_BYTES: usize = 6;
/// A body that takes one part for this many bytes, or more, has another layout.
const BYTES_A_PART: usize = 16;

pub struct Example {
    pub number: u64,
    pub body: Box<[u8]>,
}

/// A pattern whose fields are not yet chosen.
#[derive(Default)]
struct Draft<'a> {
    layout: Layout,
    /// The first sighting of each is in its own sample.
    tokens: Vec<(Token, Vec<Sighting<'a>>)>,
    /// The items of each sample, and how many items of it other bodies have copied.
    samples: Vec<(Range<usize>, usize)>,
}

/// There is at least one example, and the newest is last.
pub fn learn(examples: &[Example]) -> Pattern {
    let (number, mut draft) = (examples[examples.len() - 1].number, Draft::default());
    for Example { number: its_number, body } in examples.iter().rev() {
        let step = its_number.wrapping_sub(number).cast_signed();
        let parts = draft.cover(body);
        let literal_bytes: usize = parts.iter().map(|part| part.literal.len()).sum();
        let is_unlike = 2 * literal_bytes + BYTES_A_PART * parts.len().saturating_sub(3) > body.len();
        let tokens = std::cell::LazyCell::new(|| tokens::find(body, examples));
        if is_unlike && draft.has_room_for(body.len()) {
            draft.add_sample(body, 0..body.len(), &tokens, step);
            continue;
        }
        for part in parts {
            draft.note_copy(&part, body, step);
            if part.literal.len() >= LEAST_SAMPLE_BYTES && draft.has_room_for(part.literal.len()) {
                draft.add_sample(body, part.literal, &tokens, step);
            }
        }
    }
    draft.finish(number)
}

impl<'a> Draft<'a> {
    fn cover(&self, body: &[u8]) -> Vec<Part> {
        // A token fits almost anything, so only text may count as a sign that a copy is in its right place.
        self.layout.cover(body, &|token: usize, rest: &[u8]| {
            self.tokens[token].0.len_in(rest).map(|len| (len, len as u32 * 7 * BIT))
        })
    }

    fn has_room_for(&self, len: usize) -> bool {
        self.samples.len() < MOST_SAMPLES && self.layout.items().len() + len <= MOST_TEXT_BYTES
    }

    fn add_sample(&mut self, body: &'a [u8], within: Range<usize>, tokens: &[(Range<usize>, Token)], step: i64) {
        let (mut items, mut at) = (self.layout.items().to_vec(), within.start);
        let inside = tokens.iter().filter(|(place, _)| within.start <= place.start && place.end <= within.end);
        for (place, token) in inside.take(MOST_FIELDS - self.tokens.len()) {
            items.extend(body[at..place.start].iter().copied().map(Item::Byte));
            items.push(Item::Field(self.tokens.len() as u8));
            self.tokens.push((*token, vec![Sighting { step, bytes: &body[place.clone()] }]));
            at = place.end;
        }
        items.extend(body[at..within.end].iter().copied().map(Item::Byte).chain([Item::Stop]));
        self.samples.push((self.layout.items().len()..items.len(), 0));
        self.layout = Layout::new(items);
    }

    fn note_copy(&mut self, part: &Part, body: &'a [u8], step: i64) {
        self.layout.visit_fields(part, body, |token, rest| {
            let (token, sightings) = &mut self.tokens[token];
            let len = token.len_in(rest).expect("a token is copied only where it was found");
            sightings.push(Sighting { step, bytes: &rest[..len] });
            len
        });
        let sample = self.samples.iter_mut().find(|(items, _)| items.contains(&part.copied.start));
        sample.into_iter().for_each(|(_, copied)| *copied += part.copied.len());
    }

    fn finish(self, number: u64) -> Pattern {
        let (mut items, mut fields) = (Vec::new(), Vec::new());
        let useful = self.samples.iter().filter(|(sample, copied)| sample.start == 0 || 2 * copied >= sample.len());
        for &item in useful.flat_map(|(sample, _)| &self.layout.items()[sample.clone()]) {
            let Item::Field(token) = item else {
                items.push(item);
                continue;
            };
            let (token, sightings) = &self.tokens[usize::from(token)];
            match fit::best_field(*token, sightings) {
                Some((field, _)) => {
                    items.push(Item::Field(fields.len() as u8));
                    fields.push(field);
                }
                None => items.extend(sightings[0].bytes.iter().copied().map(Item::Byte)),
            }
        }
        Pattern::new(number, items, fields)
    }
}
