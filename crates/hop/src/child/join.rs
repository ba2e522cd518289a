//! What a child says until it has a meeting.

use alloc::boxed::Box;

use embermesh_bundle::{Role, Wire};

use super::speak::{Opening, Said};
use super::{Child, Host};
use crate::lane::Lane;
use crate::seal::CallSeal;
use crate::station::Station;
use crate::wire::{CERTIFICATE_BYTES, Join, Level, Rank, certificate_name};

impl Child {
    /// It holds the offer if there is room for that, and is otherwise a knock.
    pub(super) fn write_join(&mut self, opening: Opening, station: &mut Station, host: &mut impl Host) -> Option<Said> {
        let (joining, known) = (self.joining.as_mut()?, host.parent(self.parent));
        let shows = certificate_name(&station.own.certificate);
        // Posts and trucks have the fleet's roster.
        let is_known =
            joining.parent_knows.map_or(matches!(self.parents_role, Role::Post | Role::Truck), |it| it == shows);
        let mut join = Join {
            from: station.own.party,
            role: station.role,
            to: self.parent.node,
            is_in_turn: opening.round_ends.is_some(),
            failures: self.vigil.failures.min(Join::MOST_FAILURES),
            hold: 0,
            jitter: Level::at_least(station.timing.jitter.as_millis() as u32),
            shows,
            knows: known.as_ref().map_or(0, |known| certificate_name(&known.certificate)),
            certificate: None,
            offer: None,
        };
        if let Some(known) = known.filter(|_| opening.bytes > 0) {
            joining.offer.take_if(|(_, certificate)| *certificate != known.certificate);
            let (offer, _) =
                joining.offer.get_or_insert_with(|| (Box::new(station.own.offer(&known)), known.certificate));
            let certificate = (!is_known).then(|| station.own.certificate.clone());
            let whole = Join { certificate, offer: Some(offer.message.clone()), ..join.clone() };
            let bytes = length_of(&whole);
            if bytes <= opening.bytes && host.affords_at(Lane::Urgent, station.timing.airtime(bytes)) <= station.now {
                join = whole;
            }
        }
        // The answer, or the turn after it, is about as long as a certificate.
        join.hold = self.hold(opening, length_of(&join), CERTIFICATE_BYTES, station);
        let datagram = station.join_seal.seal(&join.to_bytes());
        tracing::trace!(to = %self.parent.node, bytes = datagram.len(), join.is_in_turn, "join");
        self.note_sent(&datagram, join.hold, station);
        Some((datagram, Some((station.now, Rank::Normal))))
    }
}

fn length_of(join: &Join) -> usize {
    CallSeal::OVERHEAD + join.to_bytes().len()
}
