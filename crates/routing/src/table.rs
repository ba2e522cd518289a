//! All the gradients that a node knows, by kind, and which of them it passes on.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId, Role};
use smallvec::SmallVec;

use crate::gradient::{Candidate, Gradient};

/// Of each kind, so that a hub's sensors never crowd out its posts.
const MOST_GRADIENTS: usize = 8192;

/// Destinations compete for a place only with their own kind.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Post,
    Carrier,
    Sensor,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::Post, Self::Carrier, Self::Sensor];

    pub fn of(role: Role) -> Self {
        match role {
            Role::Post => Self::Post,
            Role::Sensor => Self::Sensor,
            Role::Drone | Role::Truck => Self::Carrier,
        }
    }

    /// How many of the nearest a node passes on. This bounds a sensor's table whatever the size of the fleet.
    pub const fn places(self) -> usize {
        match self {
            Self::Post => 16,
            Self::Carrier => 2,
            Self::Sensor => 32,
        }
    }
}

#[derive(Debug, Default)]
pub(crate) struct Table([BTreeMap<NodeId, Box<Gradient>>; 3]);

impl Table {
    pub fn get(&self, destination: NodeId) -> Option<&Gradient> {
        self.0.iter().find_map(|kind| kind.get(&destination)).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, destination: NodeId) -> Option<&mut Gradient> {
        self.0.iter_mut().find_map(|kind| kind.get_mut(&destination)).map(Box::as_mut)
    }

    /// The gradient to `destination`, begun if need be and if there is room. A neighbour always has room.
    pub fn entry(
        &mut self,
        destination: NodeId,
        role: Role,
        is_neighbour: bool,
        now: Instant,
    ) -> Option<&mut Gradient> {
        let kind = Kind::of(role) as usize;
        if self.get(destination).is_none() && (is_neighbour || self.0[kind].len() < MOST_GRADIENTS) {
            self.0[kind].insert(destination, Box::new(Gradient::new(role, now)));
        }
        self.get_mut(destination)
    }

    pub fn of(&self, kind: Kind) -> impl Iterator<Item = (NodeId, &Gradient)> {
        self.0[kind as usize].iter().map(|(&destination, gradient)| (destination, &**gradient))
    }

    pub fn of_mut(&mut self, kind: Kind) -> impl Iterator<Item = (NodeId, &mut Gradient)> {
        self.0[kind as usize].iter_mut().map(|(&destination, gradient)| (destination, &mut **gradient))
    }

    /// The destinations of a kind that have a route, and that route.
    pub fn reachable(&self, kind: Kind) -> impl Iterator<Item = (NodeId, &Candidate)> {
        self.of(kind).filter_map(|(destination, gradient)| Some((destination, gradient.selected.as_ref()?)))
    }

    /// Whether all the places of a kind are taken.
    pub fn is_full(&self, kind: Kind) -> bool {
        self.of(kind).filter(|(_, gradient)| gradient.exported).count() == kind.places()
    }

    pub fn all(&self) -> impl Iterator<Item = (NodeId, &Gradient)> {
        Kind::ALL.into_iter().flat_map(|kind| self.of(kind))
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Gradient)> {
        self.0.iter_mut().flatten().map(|(&destination, gradient)| (destination, &mut **gradient))
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&Gradient) -> bool) {
        self.0.iter_mut().for_each(|kind| kind.retain(|_, gradient| keep(gradient)));
    }

    /// The destinations of a kind that have a place, the nearest first.
    pub fn nearest(&self, kind: Kind) -> SmallVec<[NodeId; 32]> {
        let mut ranked: SmallVec<[(u32, NodeId); 64]> = SmallVec::new();
        for (destination, gradient) in self.of(kind) {
            // A little loyalty keeps two carriers at the same distance from trading places.
            let loyalty = u32::from(gradient.exported) * 4;
            ranked.extend(gradient.cost().map(|cost| (cost.saturating_sub(loyalty), destination)));
        }
        ranked.sort_unstable();
        ranked.into_iter().take(kind.places()).map(|(_, destination)| destination).collect()
    }
}
