//! What a node has asked its supplier for, and the symbols that it has gathered.

use std::collections::BTreeMap;

use embermesh_bundle::{NodeId, Ranges};
use embermesh_wire::MOST_RANGES;
use embermesh_wire::object::{PartTalk, Symbols};

use crate::code::{Heap, symbols_in};
use crate::layout::Layout;

/// The most parts that are gathered at once.
const MOST_HEAPS: usize = 48;
/// The supplier is told once so many parts have come from others.
const OVERHEARD_WORTH_TELLING: u64 = 24;
/// The most parts that one `Sent` may name.
pub const MOST_SENT: u64 = 16;

#[derive(Debug, Default)]
pub struct Intake {
    /// Who has been asked, and for which parts that it has not called sent.
    asked: Option<(NodeId, Ranges)>,
    pub wanted: Ranges,
    heaps: BTreeMap<u64, Heap>,
    /// Parts that came out wrong. Anybody can forge a cast, so these are taken only from the supplier's lane.
    spoilt: Ranges,
    /// The part to which the supplier's last cast added.
    being_cast: Option<u64>,
}

impl Intake {
    /// Brings what `supplier` has been asked for into line with what is wanted.
    pub fn ask(&mut self, supplier: Option<NodeId>, mut tell: impl FnMut(NodeId, PartTalk)) {
        self.heaps.retain(|&part, _| self.wanted.contains(part));
        let mut tell_all = |peer, mut parts: Ranges, talk: fn(Ranges) -> PartTalk| {
            while !parts.is_empty() {
                tell(peer, talk(parts.split_lowest(MOST_RANGES)));
            }
        };
        if let Some((former, parts)) = self.asked.take_if(|(asked, _)| Some(*asked) != supplier) {
            tell_all(former, parts, PartTalk::Unwant);
        }
        let Some(supplier) = supplier else { return };
        if self.asked.is_none() {
            // A new supplier must not be blamed for the symbols of the last.
            self.heaps.retain(|&part, _| !self.spoilt.contains(part));
        }
        let (_, asked) = self.asked.get_or_insert((supplier, Ranges::default()));
        let needless = asked.without(&self.wanted);
        if needless.count() >= OVERHEARD_WORTH_TELLING {
            tell_all(supplier, asked.extract(&needless), PartTalk::Unwant);
        }
        tell_all(supplier, self.wanted.without(asked), PartTalk::Want);
        asked.add(&self.wanted);
    }

    /// The peer has forgotten what it was asked for.
    pub fn part(&mut self, peer: NodeId) {
        self.asked.take_if(|(asked, _)| *asked == peer);
    }

    /// Returns the answer, if any of those parts is still wanted.
    pub fn hear_sent(&mut self, from: NodeId, sent: &Ranges, layout: &Layout) -> Option<PartTalk> {
        let (_, asked) = self.asked.as_mut().filter(|(asked, _)| *asked == from)?;
        let lacking = asked.extract(sent).intersection(&self.wanted);
        let lack = |part| {
            asked.insert_one(part);
            let gathered = self.heaps.get(&part).map_or(0, Heap::len);
            (part, symbols_in(layout.part_bytes(part)).saturating_sub(gathered).max(1) as u8)
        };
        let lacks: Vec<_> = lacking.iter().flatten().take(4 * MOST_SENT as usize).map(lack).collect();
        (!lacks.is_empty()).then_some(PartTalk::Lack(lacks))
    }

    /// Returns the answer, if the supplier has gone on to these symbols from a part that is still wanted.
    pub fn follow_casts(&mut self, from: NodeId, symbols: &Symbols, layout: &Layout) -> Option<PartTalk> {
        let part = symbols.part;
        let over = self.being_cast.take_if(|last| *last != part);
        // A replayed cast adds nothing, and so draws no answer.
        if self.wanted.contains(part)
            && !self.heaps.get(&part).is_some_and(|heap| heap.has(symbols.first))
            && !self.spoilt.contains(part)
        {
            self.being_cast = Some(part);
        }
        self.hear_sent(from, &Ranges::from_iter([over?]), layout)
    }

    /// Returns the part that these symbols complete, which has yet to be checked. A cast is `from` nobody.
    pub fn gather(&mut self, from: Option<NodeId>, symbols: &Symbols, layout: &Layout) -> Option<Vec<u8>> {
        let (part, is_supplier) = (symbols.part, self.asked.as_ref().is_some_and(|(asked, _)| Some(*asked) == from));
        if !self.wanted.contains(part) || self.spoilt.contains(part) && !is_supplier {
            return None;
        }
        if self.heaps.len() >= MOST_HEAPS && !self.heaps.contains_key(&part) {
            let (_, poorest) = self.heaps.iter().map(|(&part, heap)| (heap.len(), part)).min()?;
            self.heaps.remove(&poorest);
        }
        let bytes = self.heaps.entry(part).or_default().add(symbols, layout.part_bytes(part))?;
        self.heaps.remove(&part);
        Some(bytes)
    }

    /// Returns whether it had been spoilt before, so that the supplier is to blame.
    pub fn spoil(&mut self, part: u64) -> bool {
        let again = self.spoilt.contains(part);
        self.spoilt.insert_one(part);
        again
    }
}
