//! The lookups that this node has heard, by name. This is what ends a flood, however slowly it travels.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::gossip::Name;
use crate::lookups::MOST_PENDING;

/// A lookup may come in parts, each with some of its destinations. Parts that come later than this are ignored.
const OPEN_FOR: Duration = Duration::from_secs(30);
/// Far longer than a record can wait in a link. An echo that is later still has used up some of its life on each hop.
const REMEMBERED_FOR: Duration = Duration::from_secs(600);
const MOST_NAMES: usize = 2048;

#[derive(Debug)]
struct Heard {
    at: Instant,
    /// In rising order. Emptied once the name is closed.
    destinations: Vec<NodeId>,
}

#[derive(Debug, Default)]
pub(crate) struct Names(BTreeMap<Name, Heard>);

impl Names {
    /// Returns true only once for each name and destination.
    pub fn admit(&mut self, name: Name, destination: NodeId, now: Instant) -> bool {
        if self.0.len() >= MOST_NAMES && !self.0.contains_key(&name) {
            // A name that is still open may still be echoing.
            self.0.retain(|_, heard| now - heard.at < OPEN_FOR);
            if self.0.len() >= MOST_NAMES {
                return false;
            }
        }
        let heard = self.0.entry(name).or_insert(Heard { at: now, destinations: Vec::new() });
        let is_open = now - heard.at < OPEN_FOR && heard.destinations.len() < MOST_PENDING;
        let place = heard.destinations.binary_search(&destination).err().filter(|_| is_open);
        place.map(|place| heard.destinations.insert(place, destination)).is_some()
    }

    pub fn forget_old(&mut self, now: Instant) {
        self.0.retain(|_, heard| {
            if now - heard.at >= OPEN_FOR {
                heard.destinations = Vec::new();
            }
            now - heard.at < REMEMBERED_FOR
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lookup_is_not_admitted_twice_however_many_others_come_between() {
        let (mut names, destination) = (Names::default(), NodeId(1));
        let admitted = (0..5000).filter(|&name| names.admit(Name(name), destination, Instant::ZERO)).count();
        assert_eq!(admitted, MOST_NAMES);
        assert!(!names.admit(Name(0), destination, Instant::ZERO));
        assert!(names.admit(Name(4999), destination, Instant::ZERO + OPEN_FOR));
    }

    #[test]
    fn an_echo_is_known_minutes_later() {
        let (mut names, later) = (Names::default(), Instant::ZERO + Duration::from_secs(590));
        assert!(names.admit(Name(7), NodeId(1), Instant::ZERO) && names.admit(Name(7), NodeId(2), Instant::ZERO));
        names.forget_old(later);
        assert!(!names.admit(Name(7), NodeId(1), later));
    }
}
