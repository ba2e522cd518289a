//! What has been heard from each node, and where it is.

mod fixes;
mod order;
mod paths;
mod shared;
mod stays;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use embermesh_api::{Delivery, Health, Revocation};
use embermesh_bundle::{Class, MessageId, NodeId, Role};
use embermesh_daemon::fleet::{Member, Position};
use serde::{Deserialize, Serialize};

pub use self::order::Taken;
use super::Excerpt;
use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

/// A carrier's trail is this long, so that an alert which comes late can still be placed.
const MOST_FIXES: usize = 256;
/// Ages leave out the wait in a link's queue, so a fix that was sent before an alert can seem this much later.
const SAME_MOMENT: Duration = Duration::from_secs(3);
/// A neighbour is alive all the time, which is not worth a write each time.
const SAVE_ALIVE_EVERY_MS: u64 = 60_000;

pub struct Nodes {
    enrolled: BTreeMap<NodeId, Enrolled>,
    /// Those that are revoked too, since a node may still send to one.
    posts: BTreeSet<NodeId>,
    /// Only a certified node can be heard, so the fleet bounds this.
    sightings: Table<NodeId, Sighting>,
    /// The highest generation of keys that each has been announced with.
    announced: BTreeMap<NodeId, u16>,
    /// Those that an operator has written off.
    pub retired: Table<NodeId, ()>,
    trails: BTreeMap<NodeId, BTreeMap<(Moment, MessageId), Place>>,
}

struct Enrolled {
    role: Role,
    place: Option<Place>,
    name: Option<String>,
}

#[derive(Default, Serialize, Deserialize)]
struct Sighting {
    alive: Option<Moment>,
    reading: Option<Heard>,
    place: Option<Place>,
    /// Unless it is a carrier, the first fix from each place where it has stood, oldest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stays: Vec<Place>,
    health: Option<Checkup>,
    revoked: Option<Revoked>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Revoked {
    up_to_generation: u16,
    has_successor: bool,
    /// When the post learnt of it. Any later sign of life is a successor's.
    at: Moment,
}

/// A node's health, and what brought it.
#[derive(Serialize, Deserialize)]
pub struct Checkup {
    pub id: MessageId,
    pub at: Moment,
    pub health: Health,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Heard {
    pub id: MessageId,
    /// When its source took it, and not when it arrived.
    pub at: Moment,
    /// See [`Taken`].
    pub prior_age_s: Option<u64>,
    /// Its source did not know how old it already was, so `at` is only the latest that it can have been made.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_older: bool,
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
    /// The message that gave it. Releases before 0.4.0 did not keep that.
    pub given_by: Option<MessageId>,
    /// That message's. See [`Taken`].
    pub prior_age_s: Option<u64>,
}

/// All that is known of one node.
#[derive(Clone, Copy)]
pub struct Known<'a> {
    pub node: NodeId,
    pub name: Option<&'a str>,
    pub role: Option<Role>,
    /// The latest moment at which it is known to have been running.
    pub alive: Option<Moment>,
    pub reading: Option<&'a Heard>,
    pub place: Option<Place>,
    pub health: Option<&'a Checkup>,
    /// Its keys are revoked, and no successor has been heard since.
    pub is_revoked: bool,
    /// It has keys that are not revoked, whether or not it has been heard to use them.
    pub has_keys: bool,
    pub is_retired: bool,
}

impl Place {
    pub fn enrolled(latitude: f64, longitude: f64) -> Self {
        Self { latitude, longitude, reported: None, given_by: None, prior_age_s: None }
    }

    fn taken(self) -> Option<Taken> {
        Some(Taken { id: self.given_by?, at: self.reported?, prior_age_s: self.prior_age_s })
    }

    fn is_after(self, old: Self) -> bool {
        match (self.taken(), old.taken()) {
            (Some(new), Some(old)) => new.is_after(old),
            _ => old.reported < self.reported,
        }
    }

    /// Whether it tells better than `old` where the node was at `at`. One from just before beats any that seems later.
    pub fn suits_better(self, old: Self, at: Moment) -> bool {
        let is_just_before =
            |place: Self| place.reported.is_some_and(|when| when <= at && at.since(when) <= SAME_MOMENT);
        self.may_precede(at)
            && if is_just_before(self) == is_just_before(old) { self.is_after(old) } else { is_just_before(self) }
    }

    /// Whether the node may have been here by `at`.
    pub fn may_precede(self, at: Moment) -> bool {
        self.reported.is_none_or(|reported| reported.since(at) <= SAME_MOMENT)
    }
}

impl Heard {
    pub fn of(message: &Delivery, now: Moment) -> Self {
        let (Taken { id, at, prior_age_s }, body) = (Taken::of(message, now), message.body.as_deref());
        let gives_place = matches!(id.flow.class, Class::Reading | Class::Alert);
        let fix = |Position { latitude, longitude }| Place {
            latitude,
            longitude,
            reported: Some(at),
            given_by: Some(id),
            prior_age_s,
        };
        let place = body.filter(|_| gives_place).and_then(fixes::position_in).map(fix);
        Self {
            id,
            at,
            prior_age_s,
            may_be_older: message.may_be_older,
            hops: message.hops,
            body: body.map_or(Excerpt { bytes: message.len, text: None }, Excerpt::of),
            place,
        }
    }

    /// Whether its source's position may stand for one that it does not give. A carrier may by now be far from its last
    /// fix, and a mark there would contradict a place that a person can read in the message.
    pub fn may_borrow_place(&self, source_moves: bool) -> bool {
        !source_moves || !self.body.text.as_deref().is_some_and(fixes::speaks_of_a_place)
    }

    /// When its source was running, which can be long after it was taken.
    pub fn sent(&self) -> Moment {
        self.at.plus(Duration::from_secs(self.prior_age_s.unwrap_or(0)))
    }

    pub fn taken(&self) -> Taken {
        Taken { id: self.id, at: self.at, prior_age_s: self.prior_age_s }
    }

    pub fn is_after(&self, other: &Self) -> bool {
        self.taken().is_after(other.taken())
    }
}

impl Known<'_> {
    pub fn moves(&self) -> bool {
        self.role.is_some_and(Role::is_carrier)
    }

    /// Where a carrier was enrolled says nothing of where it is.
    pub fn sure_place(&self) -> Option<Place> {
        self.place.filter(|place| !self.moves() || place.reported.is_some())
    }
}

impl Nodes {
    pub fn load(roles: impl Iterator<Item = (NodeId, Role)>, members: &[Member], saved: &[Row]) -> Result<Self> {
        let listed = members.iter().map(|member| {
            let place = member.position.map(|at| Place::enrolled(at.latitude, at.longitude));
            (member.node, Enrolled { role: member.role, place, name: member.name.clone() })
        });
        let enrolled: BTreeMap<_, _> =
            roles.map(|(node, role)| (node, Enrolled { role, place: None, name: None })).chain(listed).collect();
        Ok(Self {
            posts: enrolled.iter().filter(|(_, it)| it.role == Role::Post).map(|(&node, _)| node).collect(),
            enrolled,
            sightings: Table::load("nodes", saved)?,
            announced: BTreeMap::new(),
            retired: Table::load("retired", saved)?,
            trails: BTreeMap::new(),
        })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.sightings.take_rows(which, out);
        self.retired.take_rows(which, out);
    }

    pub fn get(&self, node: NodeId) -> Option<Known<'_>> {
        let (enrolled, seen) = (self.enrolled.get(&node), self.sightings.get(&node));
        (enrolled.is_some() || seen.is_some()).then(|| Known {
            node,
            name: enrolled.and_then(|enrolled| enrolled.name.as_deref()),
            role: enrolled.map(|enrolled| enrolled.role),
            alive: seen.and_then(|seen| seen.alive),
            is_revoked: seen
                .is_some_and(|seen| seen.revoked.is_some_and(|it| !it.has_successor || seen.alive <= Some(it.at))),
            has_keys: seen.and_then(|seen| seen.revoked).is_none_or(|revoked| revoked.has_successor),
            is_retired: self.retired.contains_key(&node),
            health: seen.and_then(|seen| seen.health.as_ref()),
            reading: seen.and_then(|seen| seen.reading.as_ref()),
            place: seen.and_then(|seen| seen.place).or(enrolled.and_then(|enrolled| enrolled.place)),
        })
    }

    pub fn in_service<'a>(&'a self, nodes: &'a BTreeSet<NodeId>) -> impl Iterator<Item = NodeId> {
        nodes.iter().copied().filter(|node| !self.retired.contains_key(node))
    }

    pub fn set_retired(&mut self, node: NodeId, is_retired: bool) {
        if is_retired { self.retired.insert(node, ()) } else { _ = self.retired.remove(&node) }
    }

    pub fn has_several_posts(&self) -> bool {
        self.posts.iter().filter(|&&post| post != NodeId::ANY_POST).count() > 1
    }

    pub fn name(&self, node: NodeId) -> Option<&str> {
        self.get(node)?.name
    }

    /// The last place that a node is known to have been by then.
    pub fn place_at(&self, node: NodeId, at: Moment) -> Option<Place> {
        let known = self.get(node)?;
        if !known.moves() {
            return self.stay_at(known, at);
        }
        let trail = self.trails.get(&node).into_iter().flat_map(BTreeMap::values).copied();
        let fixes = trail.chain(known.sure_place()).filter(|fix| fix.may_precede(at));
        fixes.reduce(|best, fix| if fix.suits_better(best, at) { fix } else { best })
    }

    pub fn all(&self) -> impl Iterator<Item = Known<'_>> {
        let unlisted = self.sightings.keys().filter(|node| !self.enrolled.contains_key(node));
        self.enrolled.keys().chain(unlisted).filter_map(|&node| self.get(node))
    }

    pub fn note_alive(&mut self, node: NodeId, at: Moment) {
        let period = |at: Option<Moment>| at.map(|at| at.0 / SAVE_ALIVE_EVERY_MS);
        let sighting = match self.sightings.edit_unsaved(&node) {
            Some(sighting) if period(sighting.alive) >= period(Some(at)) => sighting,
            _ => self.sightings.edit_or_default(node),
        };
        sighting.alive = sighting.alive.max(Some(at));
    }

    pub fn note_announced(&mut self, node: NodeId, role: Role, generation: u16) {
        let highest = self.announced.entry(node).or_default();
        *highest = generation.max(*highest);
        self.posts.extend((role == Role::Post).then_some(node));
        self.enrolled.entry(node).or_insert(Enrolled { role, place: None, name: None });
    }

    pub fn note_revoked(&mut self, Revocation { node, up_to_generation, has_successor }: Revocation, now: Moment) {
        let known = self.sightings.get(&node).and_then(|seen| seen.revoked);
        let known = known.filter(|known| known.up_to_generation == up_to_generation);
        if known.is_none_or(|known| known.has_successor != has_successor) {
            // In a rotation the new keys come well before the old ones end, so any sign of life counts as theirs.
            let is_rotation = self.announced.get(&node).is_some_and(|&newest| newest > up_to_generation);
            let at = known.map_or(if is_rotation { Moment(0) } else { now }, |known| known.at);
            self.sightings.edit_or_default(node).revoked = Some(Revoked { up_to_generation, has_successor, at });
        }
    }

    pub fn hear_health(&mut self, id: MessageId, at: Moment, health: &Health) {
        let sighting = self.sightings.edit_or_default(id.flow.source);
        let is_after = |old: &Checkup| Taken::on_sending(id, at).is_after(Taken::on_sending(old.id, old.at));
        if sighting.health.as_ref().is_none_or(is_after) {
            // The way that a node had before it was cut off is what explains its silence.
            let via = health.via.or(sighting.health.as_ref().and_then(|old| old.health.via));
            sighting.health = Some(Checkup { id, at, health: Health { via, ..health.clone() } });
            sighting.alive = sighting.alive.max(Some(at));
        }
    }

    pub fn hear(&mut self, heard: &Heard) {
        let (source, at) = (heard.id.flow.source, heard.at);
        if let Some(fix) = heard.place.filter(|_| self.get(source).is_some_and(|known| known.moves())) {
            let trail = self.trails.entry(source).or_default();
            trail.insert((at, heard.id), fix);
            (trail.len() > MOST_FIXES).then(|| trail.pop_first());
        }
        heard.place.inspect(|&fix| self.note_stay(source, fix));
        let sighting = self.sightings.edit_or_default(source);
        sighting.alive = sighting.alive.max(Some(heard.sent()));
        if heard.id.flow.class == Class::Reading && sighting.reading.as_ref().is_none_or(|old| heard.is_after(old)) {
            sighting.reading = Some(heard.clone());
        }
        if heard.place.is_some_and(|place| sighting.place.is_none_or(|known| place.is_after(known))) {
            sighting.place = heard.place;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Moment = Moment(1_000_000);
    const DRONE: NodeId = NodeId(7);

    fn message(class: &str, seq: u64, age_s: u64, body: &str) -> Delivery {
        let id = format!("7-1-{class}-00c0ffee1234-{seq}").parse().unwrap();
        Delivery {
            id,
            len: body.len() as u64,
            body: Some(body.into()),
            hops: 2,
            lifetime: Duration::from_secs(600),
            later_start: None,
            source_date_s: None,
            prior_age: Some(Duration::ZERO),
            name: None,
            health: None,
            age: Duration::from_secs(age_s),
            may_be_older: false,
        }
    }

    fn after(messages: &[Delivery]) -> Nodes {
        let mut nodes = Nodes::load([(DRONE, Role::Drone)].into_iter(), &[], &[]).unwrap();
        messages.iter().for_each(|message| nodes.hear(&Heard::of(message, NOW)));
        nodes
    }

    #[test]
    fn a_carried_reading_shows_life_when_it_was_taken_and_not_when_it_came() {
        assert_eq!(after(&[]).get(DRONE).unwrap().alive, None);
        assert_eq!(after(&[message("reading", 0, 600, "")]).get(DRONE).unwrap().alive, Some(Moment(400_000)));
    }

    #[test]
    fn a_reading_that_is_dated_back_shows_life_when_it_was_sent_at_every_post() {
        let old = Delivery { prior_age: Some(Duration::from_secs(900)), ..message("reading", 0, 910, "") };
        let mut other = after(&[]);
        other.adopt_reading(DRONE, Heard::of(&old, NOW));
        for nodes in [after(&[old]), other] {
            assert_eq!(nodes.get(DRONE).unwrap().alive, Some(Moment(990_000)));
        }
    }

    #[test]
    #[should_panic(expected = "a crash makes it seem older")]
    fn a_neighbours_last_sign_of_life_outlasts_a_crash() {
        let (mut nodes, mut saved) = (after(&[]), Vec::new());
        for at in [60_000, 105_000] {
            nodes.note_alive(DRONE, Moment(at));
            nodes.take_rows(Which::Changed, &mut saved);
        }
        let restarted = Nodes::load([].into_iter(), &[], &saved).unwrap();
        assert_eq!(restarted.get(DRONE).unwrap().alive, Some(Moment(105_000)), "a crash makes it seem older");
    }

    #[test]
    fn a_node_is_revoked_until_a_successor_is_heard() {
        let mut nodes = after(&[message("reading", 0, 5, "")]);
        let mut is_revoked_after = |up_to_generation, has_successor, at_ms, alive_ms| {
            nodes.note_revoked(Revocation { node: DRONE, up_to_generation, has_successor }, Moment(NOW.0 + at_ms));
            nodes.note_alive(DRONE, Moment(NOW.0 + alive_ms));
            nodes.get(DRONE).unwrap().is_revoked
        };
        assert!(is_revoked_after(0, false, 0, 0) && is_revoked_after(0, true, 1, 0));
        assert!(!is_revoked_after(0, true, 3, 2));
        assert!(is_revoked_after(1, false, 4, 5));
        assert!(is_revoked_after(2, true, 7, 6), "revoked and announced at once");
        nodes.note_announced(DRONE, Role::Drone, 4);
        nodes.note_revoked(Revocation { node: DRONE, up_to_generation: 3, has_successor: true }, Moment(NOW.0 + 9));
        assert!(!nodes.get(DRONE).unwrap().is_revoked, "a rotation");
        nodes.note_revoked(Revocation { node: DRONE, up_to_generation: 4, has_successor: true }, Moment(NOW.0 + 9));
        assert!(nodes.get(DRONE).unwrap().is_revoked, "the keys of that rotation");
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
            assert_eq!(
                known.place,
                Some(Place {
                    latitude: 38.5,
                    longitude: -122.7,
                    reported: Some(Moment(970_000)),
                    given_by: Some(placed.id),
                    prior_age_s: Some(0)
                })
            );
        }
    }

    #[test]
    fn a_reading_that_is_dated_back_does_not_become_the_latest() {
        let (fresh, old) = (message("reading", 1, 0, "t=95"), message("reading", 2, 900, "t=22"));
        let old = Delivery { prior_age: Some(old.age), ..old };
        for order in [[&fresh, &old], [&old, &fresh]] {
            assert_eq!(after(&order.map(Clone::clone)).get(DRONE).unwrap().reading.unwrap().id, fresh.id);
        }
    }

    #[test]
    fn a_node_is_at_its_last_fix_though_an_earlier_one_seems_younger() {
        let (earlier, last) =
            (message("reading", 1, 0, r#"{"lat": 1, "lon": 5}"#), message("reading", 2, 2, r#"{"lat": 2, "lon": 5}"#));
        for order in [[&earlier, &last], [&last, &earlier]] {
            assert_eq!(after(&order.map(Clone::clone)).get(DRONE).unwrap().place.unwrap().latitude, 2.0);
        }
    }

    #[test]
    fn only_an_object_with_a_true_latitude_and_longitude_is_a_position() {
        for body in [
            "[38.5, -122.7]",
            r#"{"lat": 95, "lon": 0}"#,
            r#"{"lat": 0, "lon": 0.0}"#,
            r#"{"lat": "NaN", "lon": 1}"#,
            r#"{"lat": 38.5}"#,
            r#"{"fire": {"lat": 1, "lon": 2}}"#,
        ] {
            assert_eq!(after(&[message("reading", 0, 0, body)]).get(DRONE).unwrap().place, None, "{body}");
        }
    }

    #[test]
    fn a_position_is_read_as_devices_write_it() {
        for body in [
            r#"{"Lat": 38.5, "LON": -122.7}"#,
            r#"{"lat": "38.5", "lng": "-122.7"}"#,
            r#"{"latitude": 3.85e1, "lat": null, "long": -122.70}"#,
            "\u{feff} {\"lat\": 38.5, \"lon\": -122.7}\r\n",
        ] {
            let place = after(&[message("reading", 0, 0, body)]).get(DRONE).unwrap().place.expect(body);
            assert_eq!((place.latitude, place.longitude), (38.5, -122.7));
        }
    }
}
