//! The plan for other programs: a GIS, a flight planner, and `embermesh enrol`.

use anyhow::Result;
use embermesh_bundle::Role;
use maud::{PreEscaped, html};
use serde_json::{Value, json};

use crate::{Degrees, Plan, Site};

fn tenths(value: f64) -> f64 {
    (value * 10.0).round() / 10.0
}

/// To about a centimetre.
fn rounded(Degrees { latitude, longitude }: Degrees) -> [f64; 2] {
    [latitude, longitude].map(|angle| (angle * 1e7).round() / 1e7)
}

fn feature(site: &Site, mut properties: Value) -> Value {
    let [latitude, longitude] = rounded(site.at);
    (properties["node"], properties["role"], properties["name"]) =
        (json!(site.node), json!(site.kind().to_string()), json!(site.name));
    json!({"type": "Feature", "geometry": {"type": "Point", "coordinates": [longitude, latitude]}, "properties": properties})
}

fn collection(features: impl Iterator<Item = Value>) -> Value {
    json!({"type": "FeatureCollection", "features": Vec::from_iter(features)})
}

pub fn sensors(plan: &Plan) -> Value {
    collection(plan.sensors.iter().map(|sensor| {
        let properties = json!({
            "hub": sensor.service.map(|it| plan.hubs[it.hub].site.node),
            "via": sensor.service.and_then(|it| Some(plan.sensors[it.via?].site.node)),
            "hops": sensor.service.map(|it| it.hops),
            "margin_db": sensor.service.map(|it| tenths(it.margin_db)),
            "drone": sensor.flight.map(|flight| plan.flights[flight].drone),
            "frequency": plan.channel_of(sensor).map(|channel| plan.radio.channels[channel]),
        });
        feature(&sensor.site, properties)
    }))
}

pub fn hubs(plan: &Plan) -> Value {
    collection(plan.hubs.iter().map(|hub| {
        let properties = json!({
            "new": hub.is_new,
            "ground_m": plan.terrain.height(hub.place).map(tenths),
            "sensors": hub.sensors,
            "load_percent": 100 * hub.load / plan.radio.cell_size,
            "frequency": plan.radio.channels[hub.channel],
            "shares_channel": hub.shares_channel,
        });
        feature(&hub.site, properties)
    }))
}

pub fn routes(plan: &Plan) -> String {
    html! {
        (PreEscaped("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n"))
        gpx version="1.1" creator="embermesh" xmlns="http://www.topografix.com/GPX/1/1" {
            @for flight in &plan.flights {
                rte {
                    name { "drone " (flight.drone) " from post " (plan.hubs[flight.post].site.node) }
                    @for place in flight.round(plan) {
                        @let [latitude, longitude] = rounded(plan.terrain.map.degrees(place));
                        rtept lat=(latitude) lon=(longitude) {}
                    }
                }
            }
        }
    }
    .into_string()
}

pub fn nodes(plan: &Plan) -> Result<Vec<u8>> {
    let mut table = csv::Writer::from_writer(Vec::new());
    table.write_record(["node", "role", "issuer", "name", "latitude", "longitude", "frequency"])?;
    let hubs = plan.hubs.iter().map(|hub| (&hub.site, Some(hub.channel)));
    for (site, channel) in hubs.chain(plan.sensors.iter().map(|sensor| (&sensor.site, plan.channel_of(sensor)))) {
        let ([latitude, longitude], frequency) = (rounded(site.at), channel.map(|it| plan.radio.channels[it]));
        table.serialize((
            site.node,
            site.kind().to_string(),
            site.issuer,
            &site.name,
            latitude,
            longitude,
            frequency,
        ))?;
    }
    for flight in &plan.flights {
        table.serialize((flight.drone, Role::Drone, false, "", "", "", plan.radio.channels[flight.channel]))?;
    }
    Ok(table.into_inner()?)
}
