//! A carrier's pass over a narrow radio has time for little more than one copy of an island's readings.
//!
//! So only first copies cross the island with custody. What a carrier has had rests on the sensor that gave it, which
//! offers further copies to the carriers that it hears, and lists them in one [manifest](crate::relay::copies) for the others.

use std::time::Duration;

use embermesh_bundle::{Class, Ranges};
use embermesh_wire::Purpose;

use super::Outlook;
use crate::neighbour::Neighbour;

/// The carrier may have crashed, and no other may come within a parcel's reach. So in the end the readings move again.
const RESTS_FOR: Duration = Duration::from_secs(1200);

impl Outlook<'_> {
    /// The part of `pieces` that is to go to the `uplink` now.
    pub(super) fn next_to_lift(&self, uplink: &Neighbour, pieces: Ranges) -> Ranges {
        let lifted = &self.flow.relay.lifted;
        let first_copies = pieces.without(&lifted.pieces);
        let goes_again = || uplink.role.is_carrier() || self.has_come(lifted.at + RESTS_FOR);
        if first_copies.is_empty() && !pieces.is_empty() && goes_again() { pieces } else { first_copies }
    }

    /// The part of `pieces` that the `uplink` is too unlikely to have for an offer to be worth its round trip.
    pub(super) fn lifted_unasked(&self, uplink: &Neighbour, pieces: &Ranges) -> Ranges {
        let flow = self.flow;
        if self.id.class != Class::Reading || !self.view.is_swapped(self.id) || !uplink.spare_air.is_narrow() {
            return pieces.intersection(&flow.relay.sole_copy);
        }
        let mut first_copies = pieces.intersection(flow.custody()).without(&flow.relay.lifted.pieces);
        flow.exchange(uplink.node).into_iter().for_each(|exchange| first_copies.subtract(&exchange.has));
        first_copies
    }

    /// Whether a step only adds a holder to readings that are on their way, where the air is short for that.
    pub(super) fn is_further_copy(&self, neighbour: &Neighbour, purpose: Purpose, pieces: &Ranges) -> bool {
        let is_further = || match purpose {
            Purpose::Copy => true,
            Purpose::Lift => pieces.without(&self.flow.relay.lifted.pieces).is_empty(),
            Purpose::Forward | Purpose::Mirror | Purpose::Move => false,
        };
        self.id.class == Class::Reading
            && !self.view.keyring.is_for_me(self.id)
            && neighbour.spare_air.is_narrow()
            && is_further()
    }
}
