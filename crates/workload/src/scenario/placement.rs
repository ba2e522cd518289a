//! Where the nodes of a group start.

use std::f64::consts::TAU;

use rand::Rng;
use toml::Spanned;

use super::Scenario;
use super::spec::{Clusters, Group};
use super::values::Area;
use crate::geometry::point_along;
use crate::{Error, Point};

impl Scenario<'_> {
    pub(super) fn area(&self, name: &Spanned<String>) -> Result<Area, Error> {
        let unknown = || self.error(name, format!("there is no area {:?} under [areas]", name.get_ref()));
        self.spec.areas.get(name.get_ref()).copied().ok_or_else(unknown)
    }
}

/// A place for each node of the group, or none at all.
pub fn places(
    scenario: &Scenario,
    entry: &Spanned<Group>,
    count: usize,
    random: &mut impl Rng,
) -> Result<Vec<Point>, Error> {
    let Group { at, along, grid, scatter, clusters, .. } = entry.get_ref();
    Ok(match (at, along, grid, scatter, clusters) {
        (None, None, None, None, None) => Vec::new(),
        (Some(at), None, None, None, None) => vec![at.0; count],
        (None, Some(line), None, None, None) => {
            (0..count).map(|index| point_along(&line.0, index as f64 / (count.max(2) - 1) as f64).1).collect()
        }
        (None, None, Some(area), None, None) => scenario.area(area)?.grid(count),
        (None, None, None, Some(area), None) => {
            let area = scenario.area(area)?;
            (0..count).map(|_| area.draw(random)).collect()
        }
        (None, None, None, Some(area), Some(clusters)) => islands(scenario.area(area)?, clusters, count, random),
        _ => {
            let cause = "give only one of `at`, `along`, `grid` and `scatter`; `clusters` goes with `scatter`";
            return Err(scenario.error(entry, cause));
        }
    })
}

/// Each island grows from a random spot, every node a fixed step from an earlier one, so that it is connected.
fn islands(area: Area, clusters: &Clusters, count: usize, random: &mut impl Rng) -> Vec<Point> {
    let mut places: Vec<Point> = Vec::new();
    while places.len() < count {
        let first = places.len();
        let end = count.min(first + clusters.size.draw(random).round() as usize);
        places.push(area.draw(random));
        while places.len() < end {
            let [x, y] = places[random.random_range(first..places.len())];
            let (sin, cos) = random.random_range(0.0..TAU).sin_cos();
            places.push([x + clusters.spacing_m.0 * cos, y + clusters.spacing_m.0 * sin]);
        }
    }
    places
}
