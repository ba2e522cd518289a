//! `embermesh survey`

use std::ops::RangeInclusive;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Result, anyhow, bail, ensure};
use embermesh_bundle::Role;
use embermesh_daemon::fleet::{Member, Position, read_list};
use embermesh_phy::{Driver, Frequency, Preset, Region, Waveform};
use embermesh_survey::{Degrees, Options, Plan, Site};
use serde::de::{DeserializeOwned, IntoDeserializer, value};

#[derive(clap::Args)]
pub struct Args {
    /// The posts, the sensors and any masts, as for `enrol --list`: CSV, GeoJSON or KML
    sites: PathBuf,
    /// The ground's elevation: HGT tiles, or GeoTIFFs in degrees
    #[arg(long, value_name = "FILE", required = true, num_args = 1..)]
    terrain: Vec<PathBuf>,
    /// The preset, such as lora-sf7-500
    #[arg(long, value_name = "PRESET", value_parser = named::<Preset>)]
    radio: Preset,
    /// US915, EU868 or AU915
    #[arg(long, value_parser = named::<Region>)]
    region: Region,
    /// The folder to write
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// rnode, meshcore or sx1262
    #[arg(long, default_value = "sx1262", value_parser = named::<Driver>)]
    driver: Driver,
    /// The channels to use [default: all that the region allows]
    #[arg(long, value_name = "MHZ,...", value_delimiter = ',', value_parser = frequency)]
    channels: Vec<Frequency>,
    /// A reading's size once it is packed
    #[arg(long, value_name = "BYTES", default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..))]
    reading_bytes: u16,
    /// The time between a sensor's readings
    #[arg(long, value_name = "SECONDS", default_value_t = 30.0, value_parser = within(1.0..=86_400.0))]
    every_s: f64,
    /// The height of a sensor's antenna above the ground
    #[arg(long, value_name = "METRES", default_value_t = 2.0, value_parser = within(0.5..=300.0))]
    sensor_height_m: f64,
    /// The same for a post's or a mast's
    #[arg(long, value_name = "METRES", default_value_t = 12.0, value_parser = within(0.5..=300.0))]
    mast_height_m: f64,
    /// The loss to trees and brush at each sensor
    #[arg(long, value_name = "DB", default_value_t = 10.0, value_parser = within(0.0..=60.0))]
    foliage_db: f64,
    /// What each planned link must have to spare
    #[arg(long, value_name = "DB", default_value_t = 10.0, value_parser = within(0.0..=60.0))]
    margin_db: f64,
    /// The most hops from a sensor to its hub
    #[arg(long, value_name = "COUNT", default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=8))]
    most_hops: u8,
    /// The most masts to add [default: no limit]
    #[arg(long, value_name = "COUNT")]
    most_masts: Option<usize>,
    /// Add a mast only if it serves so many sensors
    #[arg(long, value_name = "COUNT", default_value_t = 5)]
    least_sensors: usize,
    /// How far a drone flies in one round
    #[arg(long, value_name = "KM", default_value_t = 25.0, value_parser = within(0.0..=1000.0))]
    flight_km: f64,
}

fn named<T: DeserializeOwned>(name: &str) -> Result<T, value::Error> {
    T::deserialize(name.into_deserializer())
}

fn frequency(mhz: &str) -> Result<Frequency> {
    mhz.trim().parse::<f64>()?.try_into().map_err(anyhow::Error::msg)
}

fn within(range: RangeInclusive<f64>) -> impl Fn(&str) -> Result<f64> + Clone {
    move |text| {
        let number = text.parse()?;
        ensure!(range.contains(&number), "it must be from {} to {}", range.start(), range.end());
        Ok(number)
    }
}

pub fn run(args: Args) -> Result<ExitCode> {
    let members = read_list(&args.sites)?;
    let mut sites = Vec::new();
    for Member { node, role, is_leaf, issuer, position, name, .. } in members.iter().cloned() {
        match (role, position) {
            (Role::Drone, _) | (Role::Truck, None) => {}
            (_, None) => bail!("{}: {role} {node} has no latitude and longitude", args.sites.display()),
            (_, Some(Position { latitude, longitude })) => {
                sites.push(Site { node, role, is_leaf, name, issuer, at: Degrees { latitude, longitude } })
            }
        }
    }
    let last_node = members.iter().map(|member| member.node).max();
    let last_node = last_node.ok_or_else(|| anyhow!("{}: the list has no nodes", args.sites.display()))?;
    let options = Options {
        waveform: Waveform::new(args.driver, args.radio).map_err(anyhow::Error::msg)?,
        region: args.region,
        channels: args.channels,
        sensor_height_m: args.sensor_height_m,
        mast_height_m: args.mast_height_m,
        foliage_db: args.foliage_db,
        margin_db: args.margin_db,
        reading_bytes: args.reading_bytes.into(),
        every_s: args.every_s,
        most_hops: args.most_hops,
        most_masts: args.most_masts.unwrap_or(usize::MAX),
        least_sensors: args.least_sensors,
        flight_km: args.flight_km,
    };
    let plan = Plan::make(&sites, last_node, &args.terrain, options)?;
    plan.save(&args.out, &args.sites)?;
    plan.warnings.iter().chain(&plan.left_out()).for_each(|warning| eprintln!("warning: {warning}"));
    println!("{plan}The map: {}", args.out.join("survey.html").display());
    println!("To play it: embermesh sim {} --out DIR", args.out.join("scenario.toml").display());
    Ok(ExitCode::SUCCESS)
}
