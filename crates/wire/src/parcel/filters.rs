//! Short summaries of what a hub or a post has. They may be a little wrong, which costs a copy too many or too few.

use alloc::vec;
use alloc::vec::Vec;

use embermesh_bundle::{FlowId, Malformed, Reader, Seq, Wire, wire_struct};

use crate::Notice;

const BITS_EACH: usize = 14;
const PROBES: u64 = 8;
const MOST_WATERMARKS: usize = 1200;
const NAME_BITS: u32 = 21;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(u64);

impl Key {
    pub fn of_notice(notice: &Notice) -> Self {
        Self::new(&notice.flow, !notice.tally.arrived().count())
    }

    pub fn new(id: &FlowId, seq: Seq) -> Self {
        let ends = u64::from(id.source.0) << 32 | u64::from(id.destination.0);
        Self(mix(mix(mix(ends) ^ id.epoch.bits() ^ (id.class as u64) << 56) ^ seq))
    }
}

/// A Bloom filter of pieces, wrong for about one in 800. Each mistake costs a task a hand-off.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Bloom {
    /// Differs from filter to filter, so that a false match does not last.
    salt: u8,
    bytes: Vec<u8>,
}
wire_struct!(Bloom { salt, bytes });

impl Bloom {
    pub fn of(keys: impl ExactSizeIterator<Item = Key>, salt: u8) -> Self {
        let mut filter = Self { salt, bytes: vec![0; keys.len() * BITS_EACH / 8 + 1] };
        keys.for_each(|key| filter.insert(key));
        filter
    }

    fn insert(&mut self, key: Key) {
        self.bits(key).for_each(|(byte, mask)| self.bytes[byte] |= mask);
    }

    pub fn has(&self, key: Key) -> bool {
        self.bits(key).all(|(byte, mask)| self.bytes[byte] & mask != 0)
    }

    fn bits(&self, key: Key) -> impl Iterator<Item = (usize, u8)> + use<> {
        let (mixed, bits) = (mix(key.0 ^ u64::from(self.salt)), self.bytes.len() as u64 * 8);
        let probe = move |number| mixed.wrapping_add(number * (mixed >> 32 | 1)).checked_rem(bits);
        (0..PROBES).filter_map(probe).map(|bit| ((bit / 8) as usize, 1 << (bit % 8)))
    }
}

/// How far each of many flows has come without a gap, in about four bytes a flow.
///
/// Flows go by a short hash of their name. Of two that share one, the lower mark stands.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Watermarks {
    /// Differs from list to list. Otherwise a new flow that shared a name with an old one would look delivered for
    /// ever, and no carrier would take it.
    salt: u8,
    by_name: Vec<(u32, Seq)>,
}

impl Watermarks {
    /// Takes as many as fit in a record.
    pub fn new(marks: impl Iterator<Item = (FlowId, Seq)>, salt: u8) -> Self {
        let mut by_name: Vec<_> = marks.take(MOST_WATERMARKS).map(|(id, mark)| (Self::name(&id, salt), mark)).collect();
        by_name.sort_unstable();
        by_name.dedup_by_key(|&mut (name, _)| name);
        Self { salt, by_name }
    }

    pub fn of(&self, id: &FlowId) -> Seq {
        let found = self.by_name.binary_search_by_key(&Self::name(id, self.salt), |&(name, _)| name);
        found.map_or(0, |index| self.by_name[index].1)
    }

    fn name(id: &FlowId, salt: u8) -> u32 {
        (Key::new(id, salt.into()).0 >> (64 - NAME_BITS)) as u32
    }
}

impl Wire for Watermarks {
    fn encode(&self, out: &mut Vec<u8>) {
        let mut last = 0;
        let step = |&(name, mark): &(u32, Seq)| (name.wrapping_sub(core::mem::replace(&mut last, name)), mark);
        (self.salt, self.by_name.iter().map(step).collect::<Vec<_>>()).encode(out);
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let (salt, steps): (u8, Vec<(u32, Seq)>) = input.get()?;
        let by_name = steps.into_iter().scan(0_u32, |name, (step, mark)| {
            *name = name.wrapping_add(step);
            Some((*name, mark))
        });
        Ok(Self { salt, by_name: by_name.collect() })
    }
}

/// The finaliser of SplitMix64. Nothing here needs a hash that resists an attacker.
fn mix(bits: u64) -> u64 {
    let bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::{Class, Epoch, NodeId};

    use super::*;

    fn flow(source: u32) -> FlowId {
        let epoch = Epoch::new(u64::from(source) * 7919);
        FlowId { destination: NodeId(1), source: NodeId(source), class: Class::Reading, epoch }
    }

    fn marks(salt: u8) -> Watermarks {
        Watermarks::new((2..402).map(|source| (flow(source), source.into())), salt)
    }

    #[test]
    fn a_flow_that_one_list_mistakes_for_another_is_not_mistaken_by_the_next() {
        let first = marks(0);
        let unlisted = (402..).map(flow).find(|id| first.of(id) > 0).unwrap();
        assert_eq!(Watermarks::from_bytes(&marks(1).to_bytes()).unwrap().of(&unlisted), 0);
    }

    #[test]
    fn a_filter_has_all_its_keys_and_seldom_seems_to_have_another() {
        let key = |source| Key::new(&flow(source), 0);
        let filter = Bloom::of((0..200).map(key), 7);
        assert!((0..200).all(|source| filter.has(key(source))));
        let mistakes = (200..100_200).filter(|&source| filter.has(key(source))).count();
        assert!(mistakes < 300, "{mistakes}");
    }

    #[test]
    fn marks_survive_the_air_in_a_few_bytes_each() {
        let bytes = marks(0).to_bytes();
        let marks = Watermarks::from_bytes(&bytes).unwrap();
        assert!((2..402).all(|source| marks.of(&flow(source)) == u64::from(source)));
        assert_eq!(marks.of(&FlowId { epoch: Epoch::new(1), ..flow(2) }), 0);
        assert!(bytes.len() <= 400 * 4, "{}", bytes.len());
    }
}
