//! What has become of a flow, as its destination knows it.

use alloc::vec::Vec;

use embermesh_bundle::{Malformed, Ranges, Reader, Seq, Wire};

/// A source that returns on an old disk may have lost its latest reports unread.
const RANGES_KEPT_BELOW_THE_FLOOR: usize = 4;
/// It must fit among the optional fields of a notice.
const MOST_FORGOTTEN_BYTES: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The source already knows every outcome below this, so all but the latest have been forgotten.
    pub floor: Seq,
    pub delivered: Ranges,
    pub expired: Ranges,
    /// A disk that is now lost may have delivered these.
    pub in_doubt: Ranges,
    /// Stretches above the floor of which the same is true as below it. One message can hold the floor down for a month.
    pub forgotten: Ranges,
}

/// The released layout has no `forgotten`, so a note or notice carries that beside it.
impl Wire for Tally {
    fn encode(&self, out: &mut Vec<u8>) {
        self.floor.encode(out);
        [&self.delivered, &self.expired, &self.in_doubt].iter().for_each(|set| set.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((floor, delivered), (expired, in_doubt)) = input.get()?;
        Ok(Self { floor, delivered, expired, in_doubt, forgotten: Ranges::default() })
    }
}

impl Tally {
    /// The pieces whose outcome is final.
    pub fn closed(&self) -> Ranges {
        self.delivered.union(&self.expired).union(&self.known_to_source())
    }

    /// The pieces whose outcomes need not be remembered.
    pub fn known_to_source(&self) -> Ranges {
        self.forgotten.union(&(0..self.floor).into())
    }

    /// The pieces that need not travel any further.
    pub fn arrived(&self) -> Ranges {
        self.closed().union(&self.in_doubt)
    }

    pub fn is_closed(&self, seq: Seq) -> bool {
        seq < self.floor || [&self.delivered, &self.expired, &self.forgotten].iter().any(|set| set.contains(seq))
    }

    pub fn tells_more_than(&self, other: &Self) -> bool {
        !self.closed().without(&other.closed()).is_empty() || !self.in_doubt.without(&other.arrived()).is_empty()
    }

    pub fn raise_floor(&mut self, floor: Seq) {
        self.floor = self.floor.max(floor);
        self.in_doubt.remove(0..floor);
        self.forgotten.remove(0..floor);
        for set in [&mut self.delivered, &mut self.expired] {
            let below = set.iter().take_while(|range| range.end <= floor).count();
            set.split_lowest(below.saturating_sub(RANGES_KEPT_BELOW_THE_FLOOR));
        }
    }

    /// Forgets the outcomes of as many of the `known` stretches as there is room to name.
    pub fn forget(&mut self, known: &Ranges) {
        for stretch in known.without(&(0..self.floor).into()).iter() {
            let forgotten = self.forgotten.union(&stretch.into());
            if forgotten.to_bytes().len() <= MOST_FORGOTTEN_BYTES {
                self.forgotten = forgotten;
            }
        }
        self.in_doubt.subtract(&self.forgotten);
        for set in [&mut self.delivered, &mut self.expired] {
            let mut needless = set.intersection(&self.forgotten);
            let count = needless.iter().len().saturating_sub(RANGES_KEPT_BELOW_THE_FLOOR);
            set.subtract(&needless.split_lowest(count));
        }
    }

    /// The number of ranges in its most fragmented set.
    pub fn most_ranges(&self) -> usize {
        self.delivered.iter().len().max(self.expired.iter().len()).max(self.in_doubt.iter().len())
    }

    /// Keeps the lowest ranges.
    #[must_use]
    pub fn truncated(mut self, most_ranges: usize) -> Self {
        for set in [&mut self.delivered, &mut self.expired, &mut self.in_doubt] {
            *set = set.split_lowest(most_ranges);
        }
        self
    }

    #[must_use]
    pub fn about(&self, pieces: &Ranges) -> Self {
        let [delivered, expired, in_doubt] =
            [&self.delivered, &self.expired, &self.in_doubt].map(|set| set.intersection(pieces));
        Self { floor: self.floor, delivered, expired, in_doubt, forgotten: self.forgotten.clone() }
    }
}
