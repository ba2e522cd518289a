//! One self-contained page: the plan on the shaded terrain, and what to buy. The templates escape all text.

use anyhow::Result;
use base64::prelude::*;
use embermesh_bundle::Role;
use maud::{DOCTYPE, Markup, PreEscaped, html};
use serde_json::json;

use crate::map::Place;
use crate::radio::{End, HUB_GAIN_DBI};
use crate::terrain::{STEP_M, Terrain};
use crate::{Options, Plan, Sensor, Site};

const STYLE: &str = include_str!("page.css");
const NO_NETWORK: &str = "default-src 'none'; style-src 'unsafe-inline'; img-src data:";
const MOST_PIXELS: usize = 1400;
/// The map's width in the units of its marks.
const WIDTH: f64 = 1000.0;

pub fn render(plan: &Plan) -> Result<Markup> {
    let Options { waveform, region, sensor_height_m, mast_height_m, foliage_db, margin_db, .. } = plan.options;
    let [sensors_dbm, hubs_dbm] = [End::Sensor, End::Hub].map(|end| plan.radio.powers_dbm[end as usize]);
    Ok(html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                meta http-equiv="Content-Security-Policy" content=(NO_NETWORK);
                title { "Survey · embermesh" }
                style { (PreEscaped(STYLE)) }
            }
            body {
                h1 { span.brand { "embermesh" } " survey" }
                p.note {
                    (waveform.preset()) " on " (waveform.driver()) " in " (json!(region).as_str().unwrap_or_default()) ". "
                    "Sensors send at " (sensors_dbm) " dBm from " (sensor_height_m) " m, and lose " (foliage_db) " dB to foliage. "
                    "Hubs send at " (hubs_dbm) " dBm from " (mast_height_m) " m, with an antenna of " (HUB_GAIN_DBI) " dBi. "
                    "Each link has " (margin_db) " dB to spare over " (plan.radio.sensitivity_dbm.round()) " dBm, "
                    "and a hub serves up to " (plan.radio.cell_size) " sensors."
                }
                dl { @for (label, count) in plan.totals() { div { dd { (count) } dt { (label) } } } }
                @for warning in &plan.warnings { p { strong { "Warning: " } (warning) } }
                (map(plan)?)
                p.note {
                    "◆ post, ■ mast that exists, ▲ mast to add. Each sensor has its hub's colour, and a line to its next hop. "
                    "Dashed lines are drone routes, and a red cross is a sensor that nothing reaches. Point at a mark for its figures."
                }
                (tables(plan))
            }
        }
    })
}

fn map(plan: &Plan) -> Result<Markup> {
    let corner = plan.terrain.map.corner;
    let scale = WIDTH / (2.0 * corner[0].max(corner[1]));
    let xy = |[east, north]: Place| [east + corner[0], corner[1] - north].map(|m| (m * scale * 10.0).round() / 10.0);
    let points =
        |places: &[Place]| Vec::from_iter(places.iter().map(|&it| format!("{},{}", xy(it)[0], xy(it)[1]))).join(" ");
    let shift = |place| format!("translate({})", points(&[place]));
    // The golden ratio keeps the hues of hubs that were added in turn apart. Red is left for those that nothing reaches.
    let colour = |hub: usize| format!("hsl({} 85% 62%)", 55 + hub * 89 % 233);
    let ([width, height], dot) =
        (xy([corner[0], -corner[1]]), (60.0 / (plan.sensors.len() as f64).sqrt()).clamp(1.8, 4.0));
    let bar_km = 10_f64.powf((corner[0] / 2000.0).log10().floor());
    Ok(html! {
        svg viewBox={ "0 0 " (width) " " (height) } role="img" aria-label="The plan on the shaded terrain" {
            image width=(width) height=(height) preserveAspectRatio="none"
                href={ "data:image/png;base64," (BASE64_STANDARD.encode(shading(&plan.terrain)?)) } {}
            @for sensor in &plan.sensors {
                @if let Some(service) = sensor.service {
                    @let next = service.via.map_or(plan.hubs[service.hub].place, |via| plan.sensors[via].place);
                    polyline.hop points=(points(&[sensor.place, next])) stroke=(colour(service.hub)) {}
                }
            }
            @for flight in &plan.flights { polyline.flight points=(points(&flight.round(plan))) {} }
            @for sensor in &plan.sensors {
                g transform=(shift(sensor.place)) {
                    title { (name(&sensor.site)) ": " (standing(plan, sensor)) }
                    @match (sensor.service, sensor.flight) {
                        (None, None) => path.lost d="M-3-3l6 6m0-6l-6 6" {},
                        (service, _) => circle r=(dot) fill=(service.map_or("white".into(), |it| colour(it.hub))) {},
                    }
                }
            }
            @for (index, hub) in plan.hubs.iter().enumerate() {
                @let shape = match hub.site.role {
                    Role::Post => "M0-10l10 10l-10 10l-10-10z",
                    _ if hub.is_new => "M0-8l7 13h-14z",
                    _ => "M-6-6h12v12h-12z",
                };
                path.hub d=(shape) transform=(shift(hub.place)) fill=(colour(index)) {
                    title { (name(&hub.site)) ": " (hub.sensors) " sensors on " (plan.radio.channels[hub.channel]) " MHz" }
                }
            }
            path.scale d={ "M14 " (height - 14.0) "h" (1000.0 * bar_km * scale) } {}
            text x="14" y=(height - 22.0) { (bar_km) " km" }
        }
    })
}

fn name(site: &Site) -> String {
    site.name
        .as_ref()
        .map_or_else(|| format!("{} {}", site.role, site.node), |name| format!("{name} (node {})", site.node))
}

fn standing(plan: &Plan, sensor: &Sensor) -> String {
    match (sensor.service, sensor.flight) {
        (Some(it), _) => {
            format!("hop {} from {}, {:.0} dB to spare", it.hops, name(&plan.hubs[it.hub].site), it.margin_db)
        }
        (_, Some(flight)) => format!("visited by drone {}", plan.flights[flight].drone),
        _ => "out of reach".into(),
    }
}

fn tables(plan: &Plan) -> Markup {
    let head = |names: &[&str]| html! { thead { tr { @for name in names { th { (name) } } } } };
    let unreached = Vec::from_iter(plan.sensors.iter().filter(|it| it.service.is_none() && it.flight.is_none()));
    html! {
        @if !unreached.is_empty() {
            h2 { "Sensors that nothing reaches" }
            p #unreached { (Vec::from_iter(unreached.iter().map(|it| name(&it.site))).join(", ")) }
        }
        h2 { "Hubs" }
        table {
            (head(&["", "latitude", "longitude", "ground", "sensors", "load", "channel"]))
            @for hub in &plan.hubs {
                tr {
                    th { (name(&hub.site)) @if hub.is_new { ", to add" } }
                    td { (format!("{:.5}", hub.site.at.latitude)) }
                    td { (format!("{:.5}", hub.site.at.longitude)) }
                    td { (plan.terrain.height(hub.place).unwrap_or_default().round()) " m" }
                    td { (hub.sensors) }
                    td { (100 * hub.load / plan.radio.cell_size) "%" }
                    td { (plan.radio.channels[hub.channel]) " MHz" @if hub.shares_channel { ", shared" } }
                }
            }
        }
        @if !plan.flights.is_empty() {
            h2 { "Drone routes" }
            table {
                (head(&["", "from", "stops", "length", "channel"]))
                @for flight in &plan.flights {
                    tr {
                        th { "drone " (flight.drone) }
                        td { (name(&plan.hubs[flight.post].site)) }
                        td { (flight.stops.len()) }
                        td { (format!("{:.1} km", flight.length_m / 1000.0)) }
                        td { (plan.radio.channels[flight.channel]) " MHz" }
                    }
                }
            }
        }
    }
}

/// A PNG of the ground, lit from the north-west. It is black where no height is known.
fn shading(terrain: &Terrain) -> Result<Vec<u8>> {
    let every = terrain.size().into_iter().max().unwrap_or(1).div_ceil(MOST_PIXELS);
    let ([width, height], step_m) = (terrain.size().map(|side| side.div_ceil(every)), every as f64 * STEP_M);
    let light = |index: usize| {
        let [east, north] = terrain.place_of([index % width * every, index / width * every]);
        let here = terrain.height([east, north])?;
        let slope = |place| (terrain.height(place).unwrap_or(here) - here) / step_m;
        let (eastward, northward) = (slope([east + step_m, north]), slope([east, north + step_m]));
        let lit = (0.5 * (eastward - northward) + 0.707) / (1.0 + eastward * eastward + northward * northward).sqrt();
        Some((10.0 + 125.0 * lit.max(0.0).powi(2)) as u8)
    };
    let (pixels, mut bytes) = (Vec::from_iter((0..width * height).map(|index| light(index).unwrap_or(0))), Vec::new());
    png::Encoder::new(&mut bytes, width as u32, height as u32).write_header()?.write_image_data(&pixels)?;
    Ok(bytes)
}
