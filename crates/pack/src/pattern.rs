//! What many bodies share: samples of their text, and the fields in those.
//!
//! As bytes, a pattern is the length of its text, doubled and plus one if that is compressed; the text; and the
//! description of its number, fields and stops.

use std::cell::OnceCell;

use embermesh_bundle::{Malformed, Wire};

use crate::field::Field;
use crate::layout::{Item, Layout};
use crate::notation::Notation;
use crate::symbols::{Odds, Reader, Sink, Spread, encode};
use crate::{MAX_BODY_BYTES, MAX_PATTERN_BYTES, block};

pub const MOST_FIELDS: usize = 255;
pub const MOST_SAMPLES: usize = 16;
pub const MOST_TEXT_BYTES: usize = MAX_BODY_BYTES;
const PERCENT_STOPS: u32 = 8;
const PERCENT_AS_BEFORE: u32 = 60;
const PERCENT_SLOPED: u32 = 10;
const NUMBER: Spread = Spread(8);
const GAP: Spread = Spread(4);
const BASE: Spread = Spread(7);
const SLOPE: Spread = Spread(3);
const SPREAD: Spread = Spread(3);

#[derive(Clone, Debug)]
pub struct Pattern {
    /// The number in the flow for which the fields' bases hold.
    pub number: u64,
    pub layout: Layout,
    pub fields: Vec<Field>,
    literal_odds: OnceCell<Box<Odds<256>>>,
}

impl Pattern {
    pub fn new(number: u64, items: Vec<Item>, fields: Vec<Field>) -> Self {
        Self { number, layout: Layout::new(items), fields, literal_odds: OnceCell::new() }
    }

    pub fn step_of(&self, number: u64) -> i64 {
        number.wrapping_sub(self.number).cast_signed()
    }

    /// The bytes that a body does not copy are taken to be like the pattern's text.
    pub fn literal_odds(&self) -> &Odds<256> {
        self.literal_odds.get_or_init(|| {
            let text = self.text();
            let is_for_text =
                !self.fields.iter().any(|field| matches!(field.notation, Notation::Binary(_) | Notation::Cbor(_)));
            let is_text = is_for_text && is_text(&text);
            let usual = |byte: u8| match byte {
                _ if !is_text => 24,
                b'0'..=b'9' => 160,
                b'a'..=b'f' | b' ' | b'.' | b'-' => 80,
                b'g'..=b'z' => 32,
                b'!'..=b'~' => 8,
                _ => 1,
            };
            let mut weights = std::array::from_fn(|byte| usual(byte as u8) * (text.len() as u64 + 64));
            text.iter().for_each(|&byte| weights[usize::from(byte)] += 2048);
            Box::new(Odds::new(weights))
        })
    }

    /// `None` if it is too long, or would not be read as it is.
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        let (text, description) = (self.text(), encode(|sink| self.describe(sink)));
        let read = Self::from_parts(&text, &description).ok()?;
        let is_same =
            (read.number, read.layout.items(), &read.fields) == (self.number, self.layout.items(), &self.fields);
        let compressed = block::compress(&text);
        let stored = compressed.as_ref().unwrap_or(&text);
        let bytes =
            [&(2 * stored.len() + usize::from(compressed.is_some())).to_bytes()[..], stored, &description].concat();
        (is_same && bytes.len() <= MAX_PATTERN_BYTES).then_some(bytes)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        if bytes.len() > MAX_PATTERN_BYTES {
            return Err(Malformed("a pattern is too long"));
        }
        let mut input = embermesh_bundle::Reader::new(bytes);
        let len: usize = input.get()?;
        match input.take(len / 2)? {
            compressed if len % 2 == 1 => Self::from_parts(&block::decompress(compressed)?, input.rest()),
            text => Self::from_parts(text, input.rest()),
        }
    }

    fn text(&self) -> Vec<u8> {
        self.layout
            .items()
            .iter()
            .filter_map(|&item| if let Item::Byte(byte) = item { Some(byte) } else { None })
            .collect()
    }

    /// Each field or stop follows the count of the bytes before it.
    fn describe(&self, sink: &mut impl Sink) {
        let items = self.layout.items();
        sink.magnitude(self.number, NUMBER);
        sink.magnitude(items.iter().filter(|&&item| item == Item::Stop).count() as u64, Spread(2));
        let mut last_notation = None;
        for stretch in items.split_inclusive(|item| !matches!(item, Item::Byte(_))) {
            sink.magnitude(stretch.len() as u64 - 1, GAP);
            sink.flag(stretch.ends_with(&[Item::Stop]), PERCENT_STOPS);
            let [.., Item::Field(field)] = *stretch else { continue };
            let Field { notation, base, slope, spread } = &self.fields[usize::from(field)];
            let is_as_before = last_notation.replace(notation) == Some(notation);
            sink.flag(is_as_before, PERCENT_AS_BEFORE);
            if !is_as_before {
                notation.describe(sink);
            }
            sink.signed(*base, BASE);
            sink.flag(*slope != 0, PERCENT_SLOPED);
            if *slope != 0 {
                sink.signed(*slope, SLOPE);
            }
            sink.magnitude(spread.0.into(), SPREAD);
        }
    }

    fn from_parts(mut text: &[u8], description: &[u8]) -> Result<Self, Malformed> {
        let (input, mut items, mut fields) = (&mut Reader::new(description), Vec::new(), Vec::<Field>::new());
        let (number, mut samples) = (input.magnitude(NUMBER)?, input.count(Spread(2), MOST_SAMPLES)?);
        while samples > 0 {
            let gap;
            (gap, text) = text.split_at(input.count(GAP, text.len())?);
            items.extend(gap.iter().copied().map(Item::Byte));
            if input.flag(PERCENT_STOPS)? {
                items.push(Item::Stop);
                samples -= 1;
                continue;
            }
            let notation = match fields.last() {
                _ if fields.len() == MOST_FIELDS => return Err(Malformed("a pattern has too many fields")),
                _ if !input.flag(PERCENT_AS_BEFORE)? => Notation::from_description(input)?,
                last => last.ok_or(Malformed("a pattern's first field has no notation"))?.notation.clone(),
            };
            let base = input.signed(BASE)?;
            let slope = if input.flag(PERCENT_SLOPED)? { input.signed(SLOPE)? } else { 0 };
            let spread = Spread(input.count(SPREAD, Spread::COUNT - 1)? as u8);
            items.push(Item::Field(fields.len() as u8));
            fields.push(Field { notation, base, slope, spread });
        }
        Ok(Self::new(number, items, fields))
    }
}

pub fn is_text(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| !byte.is_ascii_control() || byte.is_ascii_whitespace())
        && bytes.utf8_chunks().filter(|chunk| !chunk.invalid().is_empty()).count() <= bytes.len() / 1000
}
