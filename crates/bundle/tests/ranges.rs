use std::collections::BTreeSet;
use std::ops::Range;

use embermesh_bundle::{Ranges, Wire};
use proptest::prelude::*;

type Model = BTreeSet<u64>;

fn range() -> impl Strategy<Value = Range<u64>> {
    prop_oneof![(0..60u64, 0..12u64), (0..600u64, 0..4u64)].prop_map(|(start, len)| start..start + len)
}

/// A set after some insertions and removals, and a plain set after the same.
fn set() -> impl Strategy<Value = (Ranges, Model)> {
    prop::collection::vec((range(), prop::bool::weighted(0.7)), 0..100).prop_map(|changes| {
        let (mut set, mut model) = (Ranges::default(), Model::new());
        for (range, inserts) in changes {
            if inserts {
                set.insert(range.clone());
                model.extend(range);
            } else {
                set.remove(range.clone());
                model.retain(|seq| !range.contains(seq));
            }
        }
        (set, model)
    })
}

fn of<'a>(numbers: impl IntoIterator<Item = &'a u64>) -> Ranges {
    numbers.into_iter().copied().collect()
}

proptest! {
    #[test]
    fn a_set_holds_what_a_plain_set_would_in_ranges_that_never_touch((set, model) in set(), asked in range()) {
        prop_assert!(set.iter().flatten().eq(model.iter().copied()));
        prop_assert!(set.iter().all(|range| !range.is_empty() && !model.contains(&range.end)));
        prop_assert_eq!((set.count(), set.first(), set.last()), (model.len() as u64, model.first().copied(), model.last().copied()));
        prop_assert_eq!(set.contains(asked.start), model.contains(&asked.start));
        prop_assert_eq!(set.covers(asked.clone()), asked.into_iter().all(|seq| model.contains(&seq)));
    }

    #[test]
    fn set_algebra_agrees_with_a_plain_set((mut one, plain) in set(), (other, other_plain) in set()) {
        prop_assert_eq!(one.union(&other), of(plain.union(&other_plain)));
        prop_assert_eq!(one.without(&other), of(plain.difference(&other_plain)));
        prop_assert_eq!(one.intersection(&other), of(plain.intersection(&other_plain)));
        prop_assert_eq!(one.extract(&other), of(plain.intersection(&other_plain)));
        prop_assert_eq!(one, of(plain.difference(&other_plain)));
    }

    #[test]
    fn splitting_takes_the_lowest_ranges_and_loses_none((whole, _) in set(), most in 0..5usize) {
        let mut rest = whole.clone();
        let lowest = rest.split_lowest(most);
        prop_assert_eq!(lowest.iter().len(), most.min(whole.iter().len()));
        prop_assert!(lowest.iter().chain(rest.iter()).eq(whole.iter()));
    }

    #[test]
    fn a_set_survives_its_encoding((mut set, _) in set(), high in any::<u64>()) {
        set.insert(high..u64::MAX);
        prop_assert_eq!(Ranges::from_bytes(&set.to_bytes()), Ok(set));
    }
}

#[test]
fn an_encoding_that_runs_past_the_last_number_is_refused() {
    assert!(Ranges::from_bytes(&vec![(u64::MAX, 1u64)].to_bytes()).is_err());
}
