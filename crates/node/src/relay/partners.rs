//! Whom a node swaps copies with. A hub's partners are the sensors that it hears, and the hubs that it reaches
//! directly or through sensors alone. A sensor's are the hubs that it hears.

use std::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, wire_struct};
use embermesh_routing::{Encounter, Profile};

use super::ROUTES_SETTLE;
use super::wishes::{STANDS_FOR, Standing};
use crate::core::Core;

const CARD_LASTS: Duration = Duration::from_secs(600);
const MOST_PARTNERS: usize = 256;

/// What a node says of itself, in a hello or a wish.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Card {
    pub profile: Profile,
    /// The posts whose bulletins it has, and how many seconds old those are.
    pub bulletins: Vec<(NodeId, u16)>,
    /// From a sensor to a hub: the lowest number on its island.
    pub island: Option<NodeId>,
}
wire_struct!(Card { profile, bulletins, island });

pub(super) struct Partner {
    role: Role,
    profile: Profile,
    heard_at: Instant,
    /// A hub itself, or the island of a sensor. An island needs only one copy, whichever of its sensors takes it.
    pub place: NodeId,
    /// From this node to the partner, both included.
    pub way: Vec<NodeId>,
    /// The last parcel that called for an answer had none, so the way has probably broken.
    pub is_silent: bool,
    pub wish: Option<Standing>,
}

impl Partner {
    pub fn encounter(&self, peer: NodeId) -> Encounter<'_> {
        Encounter { peer, role: self.role, profile: &self.profile }
    }

    /// Waits drift, so a card that has not been renewed stops being worth acting on.
    pub fn is_current(&self, now: Instant) -> bool {
        now - self.heard_at < CARD_LASTS
    }

    pub fn is_direct(&self) -> bool {
        self.way.len() == 2
    }

    pub fn follow(&mut self, way: Vec<NodeId>) {
        (self.way, self.is_silent) = (way, false);
    }
}

impl Core {
    pub(super) fn card_for(&mut self, listener: Role) -> Card {
        let profile = self.scheme.profile(listener, self.clock.now());
        if listener == Role::Sensor && self.role == Role::Sensor {
            return Card { profile, ..Card::default() };
        }
        let island = (self.role == Role::Sensor).then(|| self.router.island().fold(self.me, NodeId::min));
        Card { bulletins: self.bulletins_at_hand(&profile), profile, island }
    }

    /// A card has come from the node at the end of `way`.
    pub(super) fn hear_card(&mut self, way: Vec<NodeId>, role: Role, card: Card) -> Option<&mut Partner> {
        let (peer, now, Card { profile, bulletins, island }) = (*way.last()?, self.now(), card);
        self.scheme.hear(Encounter { peer, role, profile: &profile }, now);
        let wish = self.relay.partners.remove(&peer).and_then(|old| old.wish);
        if (role == Role::Sensor && self.role == Role::Sensor) || self.relay.partners.len() >= MOST_PARTNERS {
            return None;
        }
        let place = island.unwrap_or(peer);
        self.relay.partners.insert(peer, Partner { role, profile, heard_at: now, place, way, is_silent: false, wish });
        self.ask_for_bulletins(peer, &bulletins);
        self.review_swaps_within(ROUTES_SETTLE);
        self.relay.partners.get_mut(&peer)
    }

    /// The route to a hub has come or changed.
    pub(super) fn follow_hub(&mut self, hub: NodeId, via: NodeId) {
        let Some(partner) = self.relay.partners.get_mut(&hub) else { return };
        if partner.is_silent {
            // The sensors fill in the rest.
            partner.follow([self.me, via].into_iter().chain((via != hub).then_some(hub)).collect());
        }
        self.review_swaps_within(ROUTES_SETTLE);
    }

    /// A hub that is out of earshot stays a partner of other hubs for as long as it keeps wishing.
    pub(super) fn forget_old_partners(&mut self) {
        let now = self.now();
        self.relay.partners.retain(|node, partner| {
            let among_hubs = self.role != Role::Sensor && partner.role != Role::Sensor;
            self.neighbours.contains_key(node) || (among_hubs && now - partner.heard_at < STANDS_FOR)
        });
    }
}
