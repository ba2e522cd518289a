//! From sites and elevation to a plan: which hub serves each sensor, where to add masts, their channels, and drone routes.
//!
//! docs/survey.md describes the method and its assumptions.

mod cells;
mod channels;
mod flights;
mod map;
mod path_loss;
mod radio;
mod terrain;
mod write;

use std::path::PathBuf;

use anyhow::{Result, ensure};
use embermesh_bundle::{LEAFS_BODY_BYTES, NodeId, Role};
use embermesh_phy::{Frequency, Region, Waveform};
use embermesh_workload::Kind;

pub use self::cells::{Hub, Service};
pub use self::flights::Flight;
pub use self::map::Degrees;
use self::map::{Map, Place};
use self::radio::Radio;
use self::terrain::Terrain;

/// A truck that has a position stands for a mast that exists.
#[derive(Clone, Debug)]
pub struct Site {
    pub node: NodeId,
    pub role: Role,
    /// A sensor that relays nothing.
    pub is_leaf: bool,
    pub name: Option<String>,
    pub issuer: bool,
    pub at: Degrees,
}

impl Site {
    fn kind(&self) -> Kind {
        Kind { role: self.role, is_leaf: self.is_leaf }
    }
}

#[derive(Clone, Debug)]
pub struct Options {
    pub waveform: Waveform,
    pub region: Region,
    /// If it is empty, the region's rules give them.
    pub channels: Vec<Frequency>,
    pub sensor_height_m: f64,
    pub mast_height_m: f64,
    /// Lost at each sensor's antenna.
    pub foliage_db: f64,
    /// What a planned link must have to spare.
    pub margin_db: f64,
    pub reading_bytes: usize,
    pub every_s: f64,
    pub most_hops: u8,
    pub most_masts: usize,
    /// A mast is added only if it serves so many.
    pub least_sensors: usize,
    pub flight_km: f64,
}

pub struct Sensor {
    pub site: Site,
    place: Place,
    /// `None` if it is out of every hub's reach.
    pub service: Option<Service>,
    /// An index into [`Plan::flights`].
    pub flight: Option<usize>,
}

pub struct Plan {
    options: Options,
    radio: Radio,
    terrain: Terrain,
    pub sensors: Vec<Sensor>,
    pub hubs: Vec<Hub>,
    pub flights: Vec<Flight>,
    /// What the plan could not know, in whole sentences.
    pub warnings: Vec<String>,
}

impl Plan {
    /// New masts and drones get numbers above `last_node`.
    pub fn make(sites: &[Site], last_node: NodeId, tiles: &[PathBuf], options: Options) -> Result<Self> {
        let of_role = |role| sites.iter().filter(move |site| site.role == role);
        ensure!(of_role(Role::Post).next().is_some(), "the list has no post with a position");
        ensure!(of_role(Role::Sensor).next().is_some(), "the list has no sensor with a position");
        ensure!(last_node.0 < u32::MAX - sites.len() as u32, "no numbers are left above {last_node} for new masts");
        ensure!(
            options.reading_bytes <= LEAFS_BODY_BYTES || !sites.iter().any(|site| site.is_leaf),
            "the list has a leaf, whose readings are at most {LEAFS_BODY_BYTES} bytes"
        );
        let radio = Radio::new(&options)?;
        let terrain = Terrain::read(tiles, Map::around(sites)?, sites)?;
        let place = |site: &Site| terrain.map.place(site.at);
        let sensor = |site: &Site| Sensor { site: site.clone(), place: place(site), service: None, flight: None };
        let sensors = of_role(Role::Sensor).map(sensor).collect();
        let hubs = of_role(Role::Post).chain(of_role(Role::Truck)).map(|site| Hub::at(site.clone(), place(site)));
        let (hubs, flights, warnings) = (hubs.collect(), Vec::new(), Vec::new());
        let mut plan = Self { options, radio, sensors, hubs, flights, warnings, terrain };
        let mut numbers = (last_node.0 + 1..).map(NodeId);
        cells::form(&mut plan, &mut numbers);
        flights::route(&mut plan, &mut numbers);
        channels::assign(&mut plan);
        plan.warnings = plan.terrain.warnings();
        Ok(plan)
    }

    /// Which sensors the scenario's verdict does not cover, if there are any.
    pub fn left_out(&self) -> Option<String> {
        let named = |is_visited: bool, what: &str| {
            let unserved = self.sensors.iter().filter(|it| it.service.is_none() && it.flight.is_some() == is_visited);
            let nodes = Vec::from_iter(unserved.map(|sensor| sensor.site.node.to_string()));
            (!nodes.is_empty())
                .then(|| format!("{what}, {} of {}: {}.", nodes.len(), self.sensors.len(), nodes.join(", ")))
        };
        let sentences = [
            named(false, "The scenario leaves out the sensors that nothing reaches"),
            named(true, "The scenario has no alerts or tasks for the sensors that only a drone visits"),
        ];
        sentences.into_iter().flatten().reduce(|one, other| format!("{one} {other}"))
    }

    /// An index into the radio's channels. A sensor that nothing reaches has none.
    fn channel_of(&self, sensor: &Sensor) -> Option<usize> {
        let of_flight = sensor.flight.map(|flight| self.flights[flight].channel);
        sensor.service.map(|service| self.hubs[service.hub].channel).or(of_flight)
    }
}
