//! Gives each sensor a hub: one that exists, a new mast, or a way to either through other sensors.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use embermesh_bundle::{NodeId, Role};
use indicatif::{ProgressBar, ProgressStyle};
use rayon::prelude::*;

use crate::map::{Place, distance};
use crate::radio::End;
use crate::terrain::STEP_M;
use crate::{Plan, Site};

/// The highest point of each square of this side may take a mast, if a sensor is near enough. Squares grow on a wide map.
const SQUARE_M: f64 = 400.0;
const MOST_SQUARES: f64 = 8000.0;
const NEAR_A_SENSOR_M: f64 = 2500.0;
/// A relayed reading takes as much of its cell as so many direct ones, for each hop beyond the first.
const RELAYED_HOP: usize = 3;
/// One place in so many of a cell is left for relayed sensors.
const LEFT_FOR_RELAYS: usize = 10;

/// A post or a mast.
pub struct Hub {
    pub site: Site,
    pub(crate) place: Place,
    pub is_new: bool,
    pub sensors: usize,
    /// In sensors that it hears directly.
    pub(crate) load: usize,
    /// An index into the radio's channels.
    pub(crate) channel: usize,
    /// Another cell in its earshot has the same channel.
    pub shares_channel: bool,
    /// Each sensor that it hears, by index, with the link's margin.
    pub(crate) hears: Vec<(usize, f64)>,
}

impl Hub {
    pub(crate) fn at(site: Site, place: Place) -> Self {
        Self { site, place, is_new: false, sensors: 0, load: 0, channel: 0, shares_channel: false, hears: Vec::new() }
    }
}

/// How a sensor reaches its hub.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Service {
    /// An index into [`Plan::hubs`].
    pub hub: usize,
    /// The next sensor on the way, as an index into [`Plan::sensors`].
    pub via: Option<usize>,
    pub hops: u8,
    /// That of the weakest link on the way.
    pub margin_db: f64,
}

pub fn form(plan: &mut Plan, numbers: &mut impl Iterator<Item = NodeId>) {
    let heard = Vec::from_par_iter(plan.hubs.par_iter().map(|hub| heard_from(plan, hub.place)));
    plan.hubs.iter_mut().zip(heard).for_each(|(hub, hears)| hub.hears = hears);
    let places = if plan.options.most_masts > 0 { hilltops(plan) } else { Vec::new() };
    let style = ProgressStyle::with_template("[{bar:30}] {pos} of {len} places for masts").expect("it is well formed");
    let bar = ProgressBar::new(places.len() as u64).with_style(style.progress_chars("#-"));
    let reach = |&place: &Place| {
        let sound = heard_from(plan, place).into_iter().filter(|&(_, db)| db >= plan.options.margin_db);
        sound.map(|(sensor, _)| sensor as u32).collect()
    };
    let reaches: Vec<Vec<u32>> = places.par_iter().inspect(|_| bar.inc(1)).map(reach).collect();
    bar.finish_and_clear();

    // A hub that cannot take all that it hears leaves those that the most other places could serve.
    let mut chances = vec![0; plan.sensors.len()];
    let in_reach = plan.hubs.iter().flat_map(|hub| &hub.hears).filter(|&&(_, db)| db >= plan.options.margin_db);
    let in_reach = in_reach.map(|&(sensor, _)| sensor);
    in_reach.chain(reaches.iter().flatten().map(|&sensor| sensor as usize)).for_each(|sensor| chances[sensor] += 1);
    let room = plan.radio.cell_size - plan.radio.cell_size / LEFT_FOR_RELAYS;
    serve_directly(plan, 0, room, &chances);

    let gain = |plan: &Plan, place: usize| {
        reaches[place].iter().filter(|&&sensor| plan.sensors[sensor as usize].service.is_none()).count()
    };
    // Gains only fall, so a place whose old gain still stands is the best.
    let mut best = BinaryHeap::from_iter((0..places.len()).map(|place| (gain(plan, place), place)));
    let most_hubs = plan.hubs.len().saturating_add(plan.options.most_masts);
    while let Some((old_gain, place)) = best.pop()
        && old_gain >= plan.options.least_sensors.clamp(1, room)
        && plan.hubs.len() < most_hubs
    {
        match gain(plan, place) {
            gain if gain < old_gain => best.push((gain, place)),
            _ => {
                add_mast(plan, places[place], numbers.next().expect("the numbers were checked"));
                serve_directly(plan, plan.hubs.len() - 1, room, &chances);
            }
        }
    }
    move_to_better_hubs(plan, room);
    serve_directly(plan, 0, plan.radio.cell_size, &chances);
    (2..=plan.options.most_hops).for_each(|hops| serve_through_relays(plan, hops));
}

fn heard_from(plan: &Plan, hub: Place) -> Vec<(usize, f64)> {
    let margin_db = |sensor| plan.radio.margin_db(&plan.terrain, [(End::Hub, hub), (End::Sensor, sensor)]);
    plan.sensors.iter().enumerate().filter_map(|(index, sensor)| Some((index, margin_db(sensor.place)?))).collect()
}

fn hilltops(Plan { terrain, sensors, .. }: &Plan) -> Vec<Place> {
    let [columns, rows] = terrain.size();
    let side = (SQUARE_M / STEP_M).max(((columns * rows) as f64 / MOST_SQUARES).sqrt()) as usize;
    let squares = (0..rows).step_by(side).flat_map(|top| (0..columns).step_by(side).map(move |left| [left, top]));
    let highest = |[left, top]: [usize; 2]| {
        let points = (0..side * side).map(|index| terrain.place_of([left + index % side, top + index / side]));
        let known = points.filter_map(|place| Some((place, terrain.height(place)?)));
        known.max_by(|one, other| one.1.total_cmp(&other.1)).map(|(place, _)| place)
    };
    let is_near = |&place: &Place| sensors.iter().any(|sensor| distance(sensor.place, place) < NEAR_A_SENSOR_M);
    Vec::from_iter(squares).into_par_iter().filter_map(highest).filter(is_near).collect()
}

/// A mast is enrolled as a truck that never moves.
fn add_mast(plan: &mut Plan, place: Place, node: NodeId) {
    let name = format!("mast {}", plan.hubs.iter().filter(|hub| hub.is_new).count() + 1);
    let at = plan.terrain.map.degrees(place);
    let site = Site { node, role: Role::Truck, is_leaf: false, name: Some(name), issuer: false, at };
    plan.hubs.push(Hub { is_new: true, hears: heard_from(plan, place), ..Hub::at(site, place) });
}

/// The sound links of the hubs from `first` on, as the sensor's index and the service that it would have.
fn offers(plan: &Plan, first: usize) -> Vec<(usize, Service)> {
    let links = (first..plan.hubs.len()).flat_map(|hub| plan.hubs[hub].hears.iter().map(move |&link| (hub, link)));
    let sound = links.filter(|&(_, (_, db))| db >= plan.options.margin_db);
    let mut offers = Vec::from_iter(
        sound.map(|(hub, (sensor, margin_db))| (sensor, Service { hub, via: None, hops: 1, margin_db })),
    );
    offers.sort_by(|one, other| other.1.margin_db.total_cmp(&one.1.margin_db));
    offers
}

fn serve_directly(plan: &mut Plan, first_hub: usize, room: usize, chances: &[u32]) {
    let mut offers = offers(plan, first_hub);
    offers.sort_by_key(|&(sensor, _)| chances[sensor]);
    for (sensor, service) in offers {
        if plan.sensors[sensor].service.is_none() && plan.hubs[service.hub].load < room {
            serve(plan, sensor, service);
        }
    }
}

/// Later masts have room, and are nearer to some of those that earlier ones took.
fn move_to_better_hubs(plan: &mut Plan, room: usize) {
    for (sensor, offer) in offers(plan, 0) {
        if let Some(Service { hub, margin_db, .. }) = plan.sensors[sensor].service
            && offer.margin_db > margin_db
            && plan.hubs[offer.hub].load < room.min(plan.hubs[hub].load)
        {
            plan.hubs[hub].sensors -= 1;
            plan.hubs[hub].load -= 1;
            serve(plan, sensor, offer);
        }
    }
}

fn serve(plan: &mut Plan, sensor: usize, service: Service) {
    let hub = &mut plan.hubs[service.hub];
    (hub.sensors, hub.load) = (hub.sensors + 1, hub.load + load_of(service.hops));
    plan.sensors[sensor].service = Some(service);
}

fn load_of(hops: u8) -> usize {
    1 + RELAYED_HOP * usize::from(hops - 1)
}

fn serve_through_relays(plan: &mut Plan, hops: u8) {
    let sensors = &plan.sensors;
    let relays = sensors.iter().enumerate().filter_map(|(index, sensor)| Some((index, sensor.service?)));
    let relays =
        Vec::from_iter(relays.filter(|&(relay, service)| service.hops == hops - 1 && !sensors[relay].site.is_leaf));
    let offer = |sensor: usize, &(relay, onward): &(usize, Service)| {
        let ends = [sensor, relay].map(|end| (End::Sensor, sensors[end].place));
        let margin_db = plan.radio.margin_db(&plan.terrain, ends).filter(|&db| db >= plan.options.margin_db)?;
        Some((sensor, Service { via: Some(relay), hops, margin_db: margin_db.min(onward.margin_db), ..onward }))
    };
    let unserved = (0..sensors.len()).into_par_iter().filter(|&sensor| sensors[sensor].service.is_none());
    let mut offers: Vec<_> =
        unserved.flat_map_iter(|sensor| relays.iter().filter_map(move |relay| offer(sensor, relay))).collect();
    offers.sort_by_key(|(_, service)| Reverse(service.margin_db as u32));

    let relays_on = |plan: &Plan, first: Option<usize>| {
        Vec::from_iter(std::iter::successors(first, |&relay| plan.sensors[relay].service?.via))
    };
    let mut sends_for = vec![1; sensors.len()];
    for sensor in sensors {
        relays_on(plan, sensor.service.and_then(|it| it.via)).into_iter().for_each(|relay| sends_for[relay] += 1);
    }
    for (sensor, service) in offers {
        let relays = relays_on(plan, service.via);
        if plan.sensors[sensor].service.is_none()
            && plan.hubs[service.hub].load + load_of(hops) <= plan.radio.cell_size
            && relays.iter().all(|&relay| sends_for[relay] < plan.radio.relay_size)
        {
            relays.into_iter().for_each(|relay| sends_for[relay] += 1);
            serve(plan, sensor, service);
        }
    }
}
