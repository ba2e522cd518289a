//! Drone routes from the posts, past the sensors that no hub reaches.

use embermesh_bundle::{NodeId, Role};

use crate::Plan;
use crate::map::{Place, distance};

/// A stop serves the sensors within this distance, which a drone above the ridges hears.
pub const STOP_RADIUS_M: f64 = 500.0;
pub const SPEED_MPS: f64 = 15.0;
pub const HOVER_S: f64 = 20.0;

/// One drone's round, from a post and back to it.
pub struct Flight {
    pub drone: NodeId,
    /// An index into [`Plan::hubs`].
    pub post: usize,
    pub(crate) stops: Vec<Place>,
    pub length_m: f64,
    pub(crate) channel: usize,
}

/// Each round begins with the furthest sensor that is left, and takes in others while their detours fit.
pub fn route(plan: &mut Plan, numbers: &mut impl Iterator<Item = NodeId>) {
    let most_m = 1000.0 * plan.options.flight_km;
    let home_of = |plan: &Plan, sensor: usize| {
        let posts = plan.hubs.iter().enumerate().filter(|(_, hub)| hub.site.role == Role::Post);
        let apart = posts.map(|(index, hub)| (distance(hub.place, plan.sensors[sensor].place), index));
        apart.min_by(|one, other| one.0.total_cmp(&other.0)).expect("a plan has a post")
    };
    let mut left = Vec::from_iter((0..plan.sensors.len()).filter(|&sensor| plan.sensors[sensor].service.is_none()));
    left.retain(|&sensor| 2.0 * home_of(plan, sensor).0 <= most_m);
    left.sort_by_cached_key(|&sensor| home_of(plan, sensor).0 as u32);
    while let Some(&furthest) = left.last() {
        let (home_m, post) = home_of(plan, furthest);
        let (mut round, mut length_m) = (vec![plan.hubs[post].place; 2], 0.0);
        let mut next = Some((2.0 * home_m, 0, furthest));
        while let Some((detour_m, leg, sensor)) = next.filter(|(detour_m, ..)| length_m + detour_m <= most_m) {
            let stop = plan.sensors[sensor].place;
            round.insert(leg + 1, stop);
            length_m += detour_m;
            let passed =
                Vec::from_iter(left.extract_if(.., |&mut it| distance(plan.sensors[it].place, stop) <= STOP_RADIUS_M));
            passed.into_iter().for_each(|sensor| plan.sensors[sensor].flight = Some(plan.flights.len()));
            let detours = left.iter().flat_map(|&sensor| {
                let place = plan.sensors[sensor].place;
                let detour_m =
                    move |leg: &[Place]| distance(leg[0], place) + distance(place, leg[1]) - distance(leg[0], leg[1]);
                round.windows(2).enumerate().map(move |(index, leg)| (detour_m(leg), index, sensor))
            });
            next = detours.min_by(|one, other| one.0.total_cmp(&other.0));
        }
        let (drone, stops) = (numbers.next().expect("the numbers were checked"), round[1..round.len() - 1].to_vec());
        plan.flights.push(Flight { drone, post, stops, length_m, channel: 0 });
    }
}

impl Flight {
    /// With its post at both ends.
    pub(crate) fn round(&self, plan: &Plan) -> Vec<Place> {
        let home = [plan.hubs[self.post].place];
        [&home, &self.stops[..], &home].concat()
    }
}
