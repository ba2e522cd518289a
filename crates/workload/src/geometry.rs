//! When moving nodes are in range and in sight of each other.
//!
//! Tracks are straight between fixes, so the moments of coming into range and leaving it are the
//! roots of a quadratic. No pass is missed, however brief, and a long day costs only its turns.

use crate::span::{self, Span, to_millisecond};
use crate::{Fix, Point};

/// How often the line of sight between moving nodes is tested against the ridges.
const SIGHT_STEP_S: f64 = 1.0;
const MOST_SIGHT_STEPS: f64 = 1e5;

pub fn distance(a: Point, b: Point) -> f64 {
    let apart = minus(a, b);
    dot(apart, apart).sqrt()
}

fn between(a: Point, b: Point, share: f64) -> Point {
    [a[0] + (b[0] - a[0]) * share, a[1] + (b[1] - a[1]) * share]
}

/// The place at a share of a line's length, and the index of the line's next point.
pub fn point_along(line: &[Point], share: f64) -> (usize, Point) {
    let legs = || line.windows(2).map(|leg| distance(leg[0], leg[1]));
    let mut left = share * legs().sum::<f64>();
    for (index, length) in legs().enumerate() {
        if left < length {
            return (index + 1, between(line[index], line[index + 1], left / length));
        }
        left -= length;
    }
    (line.len(), line[line.len() - 1])
}

/// The fixes are in order of time, and there is at least one.
pub fn place_at(fixes: &[Fix], at_s: f64) -> Point {
    place_before(fixes, fixes.partition_point(|fix| fix.at_s <= at_s), at_s)
}

/// The place at a time whose next fix is known.
fn place_before(fixes: &[Fix], next: usize, at_s: f64) -> Point {
    let from = fixes[next.saturating_sub(1)];
    match fixes.get(next) {
        Some(to) if next > 0 => between(from.place, to.place, (at_s - from.at_s) / (to.at_s - from.at_s)),
        _ => from.place,
    }
}

/// When, from 0 until `until_s`, two tracks are within range of each other.
pub fn in_range(a: &[Fix], b: &[Fix], range_m: f64, until_s: f64) -> Vec<Span> {
    let mut spans = Vec::new();
    let (mut start, mut next_a, mut next_b) = (0.0, 0, 0);
    while start < until_s {
        next_a += a[next_a..].iter().take_while(|fix| fix.at_s <= start).count();
        next_b += b[next_b..].iter().take_while(|fix| fix.at_s <= start).count();
        let end = [a.get(next_a), b.get(next_b)].into_iter().flatten().fold(until_s, |end, fix| end.min(fix.at_s));
        let offset = |at_s| minus(place_before(a, next_a, at_s), place_before(b, next_b, at_s));
        if let Some(shares) = within_circle(offset(start), offset(end), range_m) {
            span::extend(&mut spans, shares.map(|share| to_millisecond(start * (1.0 - share) + end * share)));
        }
        start = end;
    }
    spans
}

/// The shares of the way from one point to another between which a line is within a circle about the origin.
fn within_circle(from: Point, to: Point, radius: f64) -> Option<[f64; 2]> {
    let step = minus(to, from);
    let (a, half_b, c) = (dot(step, step), dot(from, step), dot(from, from) - radius * radius);
    if a < 1e-12 {
        return (c <= 0.0).then_some([0.0, 1.0]);
    }
    let discriminant = half_b * half_b - a * c;
    (discriminant > 0.0).then(|| [-1.0, 1.0].map(|sign| ((sign * discriminant.sqrt() - half_b) / a).clamp(0.0, 1.0)))
}

/// The parts of the spans in which no ridge stands between the two tracks.
pub fn in_sight(a: &[Fix], b: &[Fix], ridges: &[[Point; 2]], spans: Vec<Span>) -> Vec<Span> {
    if ridges.is_empty() {
        return spans;
    }
    let still = a.len() == 1 && b.len() == 1;
    let mut clear = Vec::new();
    for [start, end] in spans {
        let steps = if still { 1.0 } else { ((end - start) / SIGHT_STEP_S).ceil().min(MOST_SIGHT_STEPS) };
        let time = |step: f64| start + (end - start) * step / steps;
        for step in (0..steps as u32).map(f64::from) {
            let sight = [place_at(a, time(step + 0.5)), place_at(b, time(step + 0.5))];
            if !ridges.iter().any(|&ridge| cross(sight, ridge)) {
                span::extend(&mut clear, [step, step + 1.0].map(time).map(to_millisecond));
            }
        }
    }
    clear
}

fn cross(one: [Point; 2], other: [Point; 2]) -> bool {
    let left_of = |[from, to]: [Point; 2], point: Point| {
        let (along, across) = (minus(to, from), minus(point, from));
        along[0] * across[1] > along[1] * across[0]
    };
    left_of(one, other[0]) != left_of(one, other[1]) && left_of(other, one[0]) != left_of(other, one[1])
}

/// The upright box around some points.
#[derive(Clone, Copy)]
pub struct Bounds {
    pub least: Point,
    pub most: Point,
}

impl Bounds {
    pub fn around(points: impl IntoIterator<Item = Point>) -> Self {
        let nothing = Self { least: [f64::INFINITY; 2], most: [f64::NEG_INFINITY; 2] };
        points.into_iter().fold(nothing, |Self { least, most }, [x, y]| Self {
            least: [least[0].min(x), least[1].min(y)],
            most: [most[0].max(x), most[1].max(y)],
        })
    }

    pub fn of_track(fixes: &[Fix]) -> Self {
        Self::around(fixes.iter().map(|fix| fix.place))
    }

    /// False only if nothing in one box is within the range of anything in the other.
    pub fn is_near(&self, other: &Self, range_m: f64) -> bool {
        (0..2).all(|axis| {
            self.least[axis] - range_m <= other.most[axis] && other.least[axis] - range_m <= self.most[axis]
        })
    }
}

/// The pairs of boxes, by index, that may be within range, found by a sweep from west to east.
pub fn near_pairs(boxes: &[Bounds], range_m: f64) -> impl Iterator<Item = (usize, usize)> + '_ {
    let mut order: Vec<usize> = (0..boxes.len()).collect();
    order.sort_by(|&a, &b| boxes[a].least[0].total_cmp(&boxes[b].least[0]));
    (0..order.len()).flat_map(move |rank| {
        let a = order[rank];
        let eastward = order[rank + 1..].iter().take_while(|&&b| boxes[b].least[0] <= boxes[a].most[0] + range_m);
        eastward.filter(|&&b| boxes[a].is_near(&boxes[b], range_m)).map(|&b| (a.min(b), a.max(b))).collect::<Vec<_>>()
    })
}

fn minus(a: Point, b: Point) -> Point {
    [a[0] - b[0], a[1] - b[1]]
}

fn dot(a: Point, b: Point) -> f64 {
    a[0] * b[0] + a[1] * b[1]
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    fn track() -> impl Strategy<Value = Vec<Fix>> {
        prop::collection::vec((0.1..30.0, -500.0..500.0, -500.0..500.0), 1..8).prop_map(|legs: Vec<(f64, f64, f64)>| {
            let mut at_s = -10.0;
            let fix = |(after_s, x, y)| {
                at_s += after_s;
                Fix { at_s, place: [x, y] }
            };
            legs.into_iter().map(fix).collect()
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn solved_contacts_agree_with_measuring_the_distance(a in track(), b in track(), range_m in 50.0..600.0) {
            let spans = in_range(&a, &b, range_m, 100.0);
            for at_s in (0..1000).map(|tenth| f64::from(tenth) / 10.0 + 0.05) {
                let at_an_edge = spans.iter().flatten().any(|edge| (edge - at_s).abs() < 0.002);
                let solved = spans.iter().any(|&[start, end]| (start..end).contains(&at_s));
                let measured = distance(place_at(&a, at_s), place_at(&b, at_s)) <= range_m;
                prop_assert!(at_an_edge || solved == measured, "at {at_s} s");
            }
        }
    }
}
