//! What has been heard from each node, and where it is.

use std::collections::BTreeMap;

use anyhow::Result;
use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_daemon::fleet::Member;
use embermesh_node::api::Delivery;
use serde::{Deserialize, Serialize};

use super::Excerpt;
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

const MOST_ALERTS: usize = 1000;

pub struct Nodes {
    enrolled: BTreeMap<NodeId, (Role, Option<Place>)>,
    /// Only a certified node can be heard, so the fleet bounds this.
    sightings: Table<NodeId, Sighting>,
    /// Numbered as they were first seen.
    pub alerts: Table<u64, Heard>,
}

#[derive(Default, Serialize, Deserialize)]
struct Sighting {
    alive: Option<Moment>,
    reading: Option<Heard>,
    place: Option<Place>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Heard {
    pub id: MessageId,
    /// When its source accepted it, and not when it arrived.
    pub at: Moment,
    pub hops: u8,
    pub body: Excerpt,
    /// The position that it gave, if any.
    pub place: Option<Place>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub latitude: f64,
    pub longitude: f64,
    /// When the node reported it. Absent if it was given at enrolment.
    pub reported: Option<Moment>,
}

/// All that is known of one node.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    pub node: NodeId,
    pub role: Option<Role>,
    /// The latest moment at which it is known to have been running.
    pub alive: Option<Moment>,
    pub reading: Option<&'a Heard>,
    pub place: Option<Place>,
}

impl Nodes {
    pub fn load(roles: impl Iterator<Item = (NodeId, Role)>, members: &[Member], saved: &[Row]) -> Result<Self> {
        let listed = members.iter().map(|member| {
            let place =
                member.position.map(|at| Place { latitude: at.latitude, longitude: at.longitude, reported: None });
            (member.node, (member.role, place))
        });
        let enrolled = roles.map(|(node, role)| (node, (role, None))).chain(listed).collect();
        Ok(Self { enrolled, sightings: Table::load("nodes", saved)?, alerts: Table::load("alerts", saved)? })
    }

    pub fn take_rows(&mut self, which: Which, with_sightings: bool, out: &mut Vec<Row>) {
        self.alerts.take_rows(which, out);
        if with_sightings {
            self.sightings.take_rows(which, out);
        }
    }

    pub fn get(&self, node: NodeId) -> Option<Known<'_>> {
        let (enrolled, seen) = (self.enrolled.get(&node), self.sightings.get(&node));
        (enrolled.is_some() || seen.is_some()).then(|| Known {
            node,
            role: enrolled.map(|&(role, _)| role),
            alive: seen.and_then(|seen| seen.alive),
            reading: seen.and_then(|seen| seen.reading.as_ref()),
            place: seen.and_then(|seen| seen.place).or(enrolled.and_then(|&(_, place)| place)),
        })
    }

    pub fn all(&self) -> impl Iterator<Item = Known<'_>> {
        let unlisted = self.sightings.keys().filter(|node| !self.enrolled.contains_key(node));
        self.enrolled.keys().chain(unlisted).filter_map(|&node| self.get(node))
    }

    pub fn note_alive(&mut self, node: NodeId, at: Moment) {
        let sighting = self.sightings.edit_or_default(node);
        sighting.alive = sighting.alive.max(Some(at));
    }

    /// Messages come out of order, and again when the application repeats a read. Neither changes the outcome.
    pub fn hear(&mut self, message: &Delivery, now: Moment) {
        let (id, at) = (message.id, now.minus(message.age));
        let sighting = self.sightings.edit_or_default(id.flow.source);
        sighting.alive = sighting.alive.max(Some(at));
        let is_newer_place = sighting.place.is_none_or(|known| known.reported < Some(at));
        let wants_place = id.flow.class == Class::Alert || (id.flow.class == Class::Reading && is_newer_place);
        let place = message.body.as_deref().filter(|_| wants_place).and_then(|body| place_in(body, at));
        if is_newer_place && place.is_some() {
            sighting.place = place;
        }
        let heard = || {
            let body = message.body.as_deref().map_or(Excerpt { bytes: message.len, text: None }, Excerpt::of);
            Heard { id, at, hops: message.hops, body, place }
        };
        // Within one flow the numbers are exact, where ages are only bounds.
        let is_after = |old: &Heard| if old.id.flow == id.flow { old.id.seq < id.seq } else { old.at < at };
        match id.flow.class {
            Class::Reading if sighting.reading.as_ref().is_none_or(is_after) => sighting.reading = Some(heard()),
            Class::Alert if self.alerts.values().all(|alert| alert.id != id) => {
                let number = self.alerts.last_key_value().map_or(0, |(last, _)| last + 1);
                self.alerts.insert(number, heard());
                self.alerts.remove(&number.wrapping_sub(MOST_ALERTS as u64));
            }
            _ => {}
        }
    }
}

/// A node reports where it is by sending a JSON object with `lat` and `lon` among its fields.
fn place_in(body: &[u8], at: Moment) -> Option<Place> {
    #[derive(Deserialize)]
    struct Fix {
        #[serde(alias = "latitude")]
        lat: f64,
        #[serde(alias = "longitude")]
        lon: f64,
    }
    // Serde would also take a bare array of two numbers, which could be anything.
    let object = Some(body).filter(|body| body.trim_ascii_start().starts_with(b"{"))?;
    let Fix { lat, lon } = serde_json::from_slice(object).ok()?;
    (lat.abs() <= 90.0 && lon.abs() <= 180.0).then_some(Place { latitude: lat, longitude: lon, reported: Some(at) })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const NOW: Moment = Moment(1_000_000);
    const DRONE: NodeId = NodeId(7);

    fn message(class: &str, seq: u64, age_s: u64, body: &str) -> Delivery {
        let id = format!("7-1-{class}-00c0ffee1234-{seq}").parse().unwrap();
        Delivery { id, len: body.len() as u64, body: Some(body.into()), hops: 2, age: Duration::from_secs(age_s) }
    }

    fn after(messages: &[Delivery]) -> Nodes {
        let mut nodes = Nodes::load([(DRONE, Role::Drone)].into_iter(), &[], &[]).unwrap();
        messages.iter().for_each(|message| nodes.hear(message, NOW));
        nodes
    }

    #[test]
    fn a_carried_reading_shows_life_when_it_was_taken_and_not_when_it_came() {
        assert_eq!(after(&[]).get(DRONE).unwrap().alive, None);
        assert_eq!(after(&[message("reading", 0, 600, "")]).get(DRONE).unwrap().alive, Some(Moment(400_000)));
    }

    #[test]
    fn backlog_that_arrives_late_moves_neither_the_node_nor_its_latest_reading() {
        let fresh = message("reading", 9, 1, "smoke=4");
        let placed = message("reading", 8, 30, r#"{"smoke": 3, "lat": 38.5, "lon": -122.7}"#);
        let old = message("reading", 1, 900, r#"{"latitude": 1, "longitude": 2}"#);
        for order in [[&fresh, &placed, &old], [&old, &placed, &fresh], [&placed, &fresh, &old]] {
            let nodes = after(&order.map(Clone::clone));
            let known = nodes.get(DRONE).unwrap();
            assert_eq!(known.reading.unwrap().id, fresh.id);
            assert_eq!(known.place, Some(Place { latitude: 38.5, longitude: -122.7, reported: Some(Moment(970_000)) }));
        }
    }

    #[test]
    fn only_an_object_with_a_true_latitude_and_longitude_is_a_position() {
        for body in
            ["[38.5, -122.7]", r#"{"lat": 95, "lon": 0}"#, r#"{"lat": 38.5}"#, r#"{"fire": {"lat": 1, "lon": 2}}"#]
        {
            assert_eq!(after(&[message("reading", 0, 0, body)]).get(DRONE).unwrap().place, None, "{body}");
        }
    }

    #[test]
    fn an_alert_is_listed_once_and_the_list_is_bounded() {
        assert_eq!(after(&[message("alert", 0, 0, "fire"), message("alert", 0, 5, "fire")]).alerts.len(), 1);
        let many: Vec<_> = (0..1500).map(|seq| message("alert", seq, 0, "fire")).collect();
        assert_eq!(after(&many).alerts.len(), MOST_ALERTS);
    }
}
