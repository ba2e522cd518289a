//! What has become of a flow, as its destination knows it.

use embermesh_bundle::{Ranges, Seq, wire_struct};

/// A source that returns on an old disk may have lost its latest reports unread.
const RANGES_KEPT_BELOW_THE_FLOOR: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// The source already knows every outcome below this, so all but the latest have been forgotten.
    pub floor: Seq,
    pub delivered: Ranges,
    pub expired: Ranges,
    /// A disk that is now lost may have delivered these.
    pub in_doubt: Ranges,
}
wire_struct!(Tally { floor, delivered, expired, in_doubt });

impl Tally {
    /// The pieces whose outcome is final.
    pub fn closed(&self) -> Ranges {
        let mut closed = self.delivered.union(&self.expired);
        closed.insert(0..self.floor);
        closed
    }

    /// The pieces that need not travel any further.
    pub fn arrived(&self) -> Ranges {
        self.closed().union(&self.in_doubt)
    }

    pub fn is_closed(&self, seq: Seq) -> bool {
        seq < self.floor || self.delivered.contains(seq) || self.expired.contains(seq)
    }

    pub fn tells_more_than(&self, other: &Self) -> bool {
        !self.closed().without(&other.closed()).is_empty() || !self.in_doubt.without(&other.arrived()).is_empty()
    }

    pub fn raise_floor(&mut self, floor: Seq) {
        self.floor = self.floor.max(floor);
        self.in_doubt.remove(0..floor);
        for set in [&mut self.delivered, &mut self.expired] {
            let below = set.iter().take_while(|range| range.end <= floor).count();
            set.split_lowest(below.saturating_sub(RANGES_KEPT_BELOW_THE_FLOOR));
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
        Self { floor: self.floor, delivered, expired, in_doubt }
    }
}
