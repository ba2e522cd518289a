//! Where a node that is no carrier has stood. A crew can move a sensor while one of its alerts is on its way.

use embermesh_bundle::NodeId;

use super::{Known, Nodes, Place};
use crate::clock::Moment;

const MOST_STAYS: usize = 8;
/// At most about 100 m, which is more than a receiver's fixes wander.
const SAME_PLACE_DEGREES: f64 = 0.001;

fn is_near(one: Place, other: Place) -> bool {
    (one.latitude - other.latitude).abs().max((one.longitude - other.longitude).abs()) < SAME_PLACE_DEGREES
}

impl Nodes {
    /// Call it before the fix can take the place of the node's latest.
    pub(super) fn note_stay(&mut self, node: NodeId, fix: Place) {
        if self.get(node).is_some_and(|known| known.moves()) {
            return;
        }
        let sighting = self.sightings.edit_or_default(node);
        let stays = &mut sighting.stays;
        stays.extend(sighting.place.into_iter().chain([fix]));
        stays.sort_by_key(|stay| stay.reported);
        stays.dedup_by(|later, earlier| is_near(*later, *earlier));
        stays.drain(..stays.len().saturating_sub(MOST_STAYS));
        stays.shrink_to_fit();
    }

    /// A later fix is taken only if nothing is known from before.
    pub(super) fn stay_at(&self, known: Known, at: Moment) -> Option<Place> {
        let stays = self.sightings.get(&known.node).map_or(&[][..], |seen| &seen.stays);
        let enrolled = self.enrolled.get(&known.node).and_then(|enrolled| enrolled.place);
        let mut latest_first = known.place.into_iter().chain(stays.iter().rev().copied()).chain(enrolled);
        latest_first.find(|place| place.may_precede(at)).or(stays.first().copied()).or(known.place)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use embermesh_api::Delivery;
    use embermesh_bundle::Role;
    use embermesh_daemon::fleet::{Member, Position};

    use super::*;
    use crate::picture::Picture;
    use crate::picture::testing::{Dice, NOW, reading};
    use crate::shelf::Which;

    #[test]
    fn a_sensors_alert_is_where_it_stood_then_whatever_the_order_of_arrival_and_through_restarts() {
        let position = Some(Position { latitude: 9.0, longitude: 5.0 });
        let members = [Member { position, ..Member::new(NodeId(2), Role::Sensor) }];
        let message = |seq, age_s, body: &str| reading(NodeId(1), seq, Duration::from_secs(age_s), body);
        let fix = |seq, age_s, latitude| message(seq, age_s, &format!(r#"{{"lat": {latitude}, "lon": 5}}"#));
        for seed in 0..200 {
            let mut dice = Dice::new(seed);
            let (age_s, latitude) = dice.pick(&[(900, 9.0), (700, 1.0), (500, 2.0), (100, 3.0)]);
            let alert = Delivery { id: "2-1-alert-00c0ffee1234-0".parse().unwrap(), ..message(0, age_s, "fire") };
            let mut messages = vec![fix(0, 800, 1), fix(1, 600, 2), fix(2, 400, 2), fix(3, 200, 3), alert];
            dice.shuffle(&mut messages);
            let mut picture = Picture::load([].into_iter(), &members, &[]).unwrap();
            for message in &messages {
                picture.hear(message, false, NOW);
                if dice.below(3) == 0 {
                    picture = Picture::load([].into_iter(), &members, &picture.take_rows(Which::All)).unwrap();
                }
            }
            let (_, alert) = picture.alerts.newest_first().next().unwrap();
            assert_eq!(alert.heard.place.unwrap().latitude, latitude, "seed {seed}");
        }
    }
}
