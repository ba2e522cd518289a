//! From a part to symbols and back, by RaptorQ (RFC 6330).
//!
//! The first symbols are the part's own bytes. Any later one makes up for any that was lost, so one cast repairs
//! different losses at several neighbours. See journal/spreading-objects.md.

use std::collections::{BTreeMap, VecDeque};
use std::sync::LazyLock;

use embermesh_wire::object::{SYMBOL_BYTES, ShortName, Symbols};
use raptorq::{
    EncodingPacket, ObjectTransmissionInformation, PayloadId, SourceBlockDecoder, SourceBlockEncoder,
    SourceBlockEncodingPlan,
};

use crate::layout::{PART_BYTES, SYMBOLS_A_PART};

/// Repair symbols are numbered from a place below this, which keeps their numbers to two bytes.
pub const REPAIR_STARTS: u16 = 16_000;
/// With so many more than it needs, a part fails to decode once in 10^10 times.
const MOST_SURPLUS: usize = 4;

static PLAN: LazyLock<SourceBlockEncodingPlan> =
    LazyLock::new(|| SourceBlockEncodingPlan::generate(SYMBOLS_A_PART as u16));

fn parameters() -> ObjectTransmissionInformation {
    ObjectTransmissionInformation::new(PART_BYTES as u64, SYMBOL_BYTES as u16, 1, 1, 1)
}

/// How many symbols make a part of this length. The rest of a short one is zeros, which both ends know.
pub fn symbols_in(part_bytes: usize) -> usize {
    part_bytes.div_ceil(SYMBOL_BYTES)
}

/// Symbols of one part that are waiting to go.
#[derive(Debug)]
pub struct Volley {
    pub object: ShortName,
    pub part: u64,
    symbols: VecDeque<(u16, Vec<u8>)>,
}

impl Volley {
    /// The part's own symbols unless it `is_repair`, and then `repairs` others, numbered from `start`.
    pub fn new(object: ShortName, part: u64, mut bytes: Vec<u8>, is_repair: bool, start: u16, repairs: u8) -> Self {
        let own = if is_repair { 0 } else { symbols_in(bytes.len()) };
        bytes.resize(PART_BYTES, 0);
        let mut symbols: VecDeque<_> = (0..).zip(bytes.chunks(SYMBOL_BYTES).map(Vec::from)).take(own).collect();
        if repairs > 0 {
            let encoder = SourceBlockEncoder::with_encoding_plan(0, &parameters(), &bytes, &PLAN);
            let packets = encoder.repair_packets(start.into(), repairs.into()).into_iter().map(EncodingPacket::split);
            symbols.extend(packets.map(|(id, bytes)| (id.encoding_symbol_id() as u16, bytes)));
        }
        Self { object, part, symbols }
    }

    pub fn is_over(&self) -> bool {
        self.symbols.is_empty()
    }

    /// As many consecutive symbols as fit in `room`, and at least one.
    pub fn take(&mut self, room: usize) -> Option<Symbols> {
        let (first, mut bytes) = self.symbols.pop_front()?;
        while Symbols::MOST_HEADER_BYTES + bytes.len() + SYMBOL_BYTES <= room
            && let next = first + (bytes.len() / SYMBOL_BYTES) as u16
            && let Some((_, more)) = self.symbols.pop_front_if(|(number, _)| *number == next)
        {
            bytes.extend(more);
        }
        Some(Symbols { object: self.object, part: self.part, first, bytes })
    }
}

/// The symbols of one part that have come. Nothing in it has been checked.
#[derive(Debug, Default)]
pub struct Heap(BTreeMap<u32, Vec<u8>>);

impl Heap {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn has(&self, number: u16) -> bool {
        self.0.contains_key(&number.into())
    }

    /// Returns the part, once enough have come.
    pub fn add(&mut self, symbols: &Symbols, part_bytes: usize) -> Option<Vec<u8>> {
        let needed = symbols_in(part_bytes);
        let zeros = needed as u32..SYMBOLS_A_PART as u32;
        let numbered = (symbols.first.into()..).zip(symbols.bytes.chunks_exact(SYMBOL_BYTES).map(Vec::from));
        self.0.extend(numbered.filter(|(number, _)| !zeros.contains(number)));
        if self.len() < needed {
            return None;
        }
        let all = self.0.clone().into_iter().chain(zeros.map(|number| (number, vec![0; SYMBOL_BYTES])));
        let packets = all.map(|(number, bytes)| EncodingPacket::new(PayloadId::new(0, number), bytes));
        let mut part = SourceBlockDecoder::new(0, &parameters(), PART_BYTES as u64).decode(packets);
        if self.len() > needed + MOST_SURPLUS {
            self.0.clear();
        }
        part.iter_mut().for_each(|part| part.truncate(part_bytes));
        part
    }
}
