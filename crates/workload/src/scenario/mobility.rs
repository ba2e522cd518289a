//! Turns each group's moves into tracks.

use std::f64::consts::TAU;
use std::iter;
use std::path::Path;

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use toml::Spanned;

use super::fleet::{Fleet, Member};
use super::spec::{Move, Rounds};
use super::values::{Selector, Spread};
use super::{Scenario, Stream};
use crate::geometry::{distance, place_at, point_along};
use crate::limits::{self, Allowance};
use crate::source::Source;
use crate::{Error, Fix, Point, gpx};

/// The places that one node goes to, in order, perhaps without end.
type Stops<'a> = Box<dyn Iterator<Item = Point> + 'a>;

pub fn set_in_motion(scenario: &Scenario, fleet: &mut Fleet) -> Result<(), Error> {
    let mut allowance = limits::FIXES;
    for (index, group) in scenario.spec.nodes.iter().enumerate() {
        let (moves, members) = (&group.get_ref().moves, fleet.groups[index].clone());
        let mut random = scenario.random(Stream::Moves, index);
        for (number, entry) in moves.iter().enumerate() {
            let at_entry = |cause: String| scenario.error(entry, cause);
            let Move { from_s, speed_mps, pause_s, waypoints, patrol, roam, rounds, gpx } = entry.get_ref();
            let until_s = moves.get(number + 1).map_or(scenario.duration_s, |next| next.get_ref().from_s.0);
            if from_s.0 >= until_s {
                return Err(at_entry("this move must start before the next one, and before the run ends".into()));
            }
            let count = members.len();
            let share = |member: usize| member as f64 / count as f64;
            let itineraries: Vec<Stops> = match (waypoints, patrol, roam, rounds, gpx) {
                (Some(line), None, None, None, None) => {
                    (0..count).map(|_| Box::new(line.0.iter().copied()) as _).collect()
                }
                (None, Some(line), None, None, None) => {
                    (0..count).map(|member| laps(&line.0[..], share(member))).collect()
                }
                (None, None, Some(area), None, None) => {
                    let area = scenario.area(area)?;
                    let wander = |mut own: ChaCha8Rng| Box::new(iter::repeat_with(move || area.draw(&mut own))) as _;
                    (0..count).map(|_| wander(ChaCha8Rng::from_rng(&mut random))).collect()
                }
                (None, None, None, Some(rounds), None) => {
                    let routes = deal_rounds(scenario, fleet, rounds, count, &mut random)?;
                    routes.into_iter().map(|route| laps(route, random.random())).collect()
                }
                (None, None, None, None, Some(file)) if moves.len() == 1 => {
                    follow_recording(scenario, entry, file, &mut fleet.members[members.clone()], &mut allowance)?;
                    continue;
                }
                _ => {
                    return Err(at_entry(
                        "give one of `waypoints`, `patrol`, `roam` and `rounds`, or `gpx` as the only move".into(),
                    ));
                }
            };
            let speed_mps = speed_mps.ok_or_else(|| at_entry("this move needs `speed_mps`".into()))?.0;
            let journey = Journey { from_s: from_s.0, until_s, speed_mps, pause_s: *pause_s };
            for (member, stops) in fleet.members[members.clone()].iter_mut().zip(itineraries) {
                journey.travel(&mut member.fixes, stops, &mut random, &mut allowance).map_err(at_entry)?;
            }
        }
    }
    Ok(())
}

struct Journey {
    from_s: f64,
    until_s: f64,
    speed_mps: f64,
    pause_s: Spread,
}

impl Journey {
    /// A node that has no place yet starts at its first stop. Any other has to get there.
    fn travel(
        &self,
        fixes: &mut Vec<Fix>,
        mut stops: Stops,
        random: &mut impl Rng,
        allowance: &mut Allowance,
    ) -> Result<(), String> {
        let Some(place) = fixes.last().map(|fix| fix.place).or_else(|| stops.next()) else { return Ok(()) };
        let mut here = Fix { at_s: self.from_s, place };
        let mut go = |here: &mut Fix, next: Fix| {
            let at_s = next.at_s.min(self.until_s);
            *here = Fix { at_s, place: place_at(&[*here, next], at_s) };
            if fixes.last().is_none_or(|last| last.at_s < at_s) {
                fixes.push(*here);
            }
        };
        go(&mut here, Fix { at_s: self.from_s, place });
        for place in stops {
            allowance.spend(2)?;
            let arrival_s = here.at_s + distance(here.place, place) / self.speed_mps;
            go(&mut here, Fix { at_s: arrival_s, place });
            if here.at_s < self.until_s {
                go(&mut here, Fix { at_s: arrival_s + self.pause_s.draw(random), place });
            }
            if here.at_s >= self.until_s {
                break;
            }
        }
        Ok(())
    }
}

/// Round and round a route, joining it at a share of its length.
fn laps<'a>(route: impl AsRef<[Point]> + 'a, share: f64) -> Stops<'a> {
    let points = route.as_ref();
    if points.iter().all(|&point| point == points[0]) {
        return Box::new(iter::once(points[0]));
    }
    let (next, joins_at) = point_along(&[points, &points[..1]].concat(), share);
    let length = points.len();
    Box::new(iter::once(joins_at).chain((next..).map(move |index| route.as_ref()[index % length])))
}

/// One closed route for each carrier, which together pass every node to be visited.
///
/// Carriers are dealt to homes at random, each node belongs to the nearest home that has a carrier,
/// and a home's carriers split its nodes by bearing. Dealing again gives everyone a new route.
fn deal_rounds(
    scenario: &Scenario,
    fleet: &Fleet,
    rounds: &Rounds,
    carriers: usize,
    random: &mut impl Rng,
) -> Result<Vec<Vec<Point>>, Error> {
    let places = |selector: &Spanned<Selector>| -> Result<Vec<Point>, Error> {
        let places: Option<_> = fleet.select(selector)?.into_iter().map(|index| fleet.members[index].start()).collect();
        places.ok_or_else(|| scenario.error(selector, "rounds need nodes that have places"))
    };
    let mut homes = places(&rounds.home)?;
    homes.shuffle(random);
    homes.truncate(carriers);
    let mut wards = vec![Vec::new(); homes.len()];
    for place in places(&rounds.visit)? {
        if let Some(home) = nearest(&homes, place) {
            wards[home].push(place);
        }
    }
    let mut routes = Vec::new();
    for (index, (&home, mut ward)) in homes.iter().zip(wards).enumerate() {
        let turn = random.random_range(0.0..TAU);
        let bearing = |[x, y]: &Point| ((y - home[1]).atan2(x - home[0]) + turn).rem_euclid(TAU);
        ward.sort_by(|a, b| bearing(a).total_cmp(&bearing(b)));
        let crew = (carriers - index).div_ceil(homes.len());
        let sector = |one: usize| ward[ward.len() * one / crew..ward.len() * (one + 1) / crew].to_vec();
        routes.extend((0..crew).map(|one| tour(home, sector(one), rounds.within_m.0)));
    }
    routes.shuffle(random);
    Ok(routes)
}

/// Goes on to the nearest place that no stop has yet come close to.
fn tour(home: Point, mut unvisited: Vec<Point>, within_m: f64) -> Vec<Point> {
    let (mut route, mut here) = (Vec::new(), home);
    loop {
        route.push(here);
        unvisited.retain(|&place| distance(here, place) > within_m);
        match nearest(&unvisited, here) {
            Some(next) => here = unvisited[next],
            None => return route,
        }
    }
}

fn nearest(places: &[Point], to: Point) -> Option<usize> {
    (0..places.len()).min_by(|&a, &b| distance(places[a], to).total_cmp(&distance(places[b], to)))
}

fn follow_recording(
    scenario: &Scenario,
    entry: &Spanned<Move>,
    file: &Path,
    members: &mut [Member],
    allowance: &mut Allowance,
) -> Result<(), Error> {
    let origin = scenario
        .spec
        .origin
        .ok_or_else(|| scenario.error(entry, "`gpx` needs `origin = [latitude, longitude]` at the top"))?;
    let path = scenario.source.path.with_file_name("").join(file);
    let recording = Source::read_lossy(&path).map_err(|cause| scenario.error(entry, cause))?;
    let tracks = gpx::flatten(&gpx::read(&recording)?.tracks, origin.0);
    if tracks.len() != members.len() {
        let cause = format!("{} has {} tracks, but `count` is {}", file.display(), tracks.len(), members.len());
        return Err(scenario.error(entry, cause));
    }
    for (member, track) in members.iter_mut().zip(tracks) {
        allowance.spend(track.len()).map_err(|cause| scenario.error(entry, cause))?;
        member.fixes = track.into_iter().map(|fix| Fix { at_s: fix.at_s + entry.get_ref().from_s.0, ..fix }).collect();
    }
    Ok(())
}
