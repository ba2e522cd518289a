//! What all the meetings on one modem share.

use core::time::Duration;

use embermesh_bundle::{Instant, NodeId, Role, Wire};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::floor::{Floor, Ticket};
use crate::handshake::Own;
use crate::seal::CallSeal;
use crate::timing::{Timing, steps_in};
use crate::wire::{CALL, Handle, Hold, JOIN};

pub struct Station {
    pub own: Own,
    pub role: Role,
    pub handle: Handle,
    pub timing: Timing,
    pub floor: Floor,
    pub call_seal: CallSeal,
    pub join_seal: CallSeal,
    /// The latest time that the caller has given.
    pub now: Instant,
    /// For waits, and nothing secret.
    pub dice: ChaCha8Rng,
}

impl Station {
    pub fn new(mut own: Own, role: Role, timing: Timing, now: Instant) -> Self {
        let fleet_key = own.secrets.fleet_key;
        Self {
            role,
            handle: handle_of(&fleet_key, own.party.node),
            timing,
            floor: Floor::new(timing.slot(), now),
            call_seal: CallSeal::of_kind(&fleet_key, CALL, timing.frame_bytes),
            join_seal: CallSeal::of_kind(&fleet_key, JOIN, timing.frame_bytes),
            now,
            dice: ChaCha8Rng::from_rng(&mut own.dice),
            own,
        }
    }

    pub fn handle_of(&self, node: NodeId) -> Handle {
        handle_of(&self.own.secrets.fleet_key, node)
    }

    /// When something may go that has no turn. It draws a ticket within `window` slots if it has none.
    pub fn contend(&mut self, ticket: &mut Option<Ticket>, window: u32) -> Instant {
        let ticket = ticket.get_or_insert_with(|| self.floor.draw(self.now, window, &mut self.dice));
        self.floor.time_of(*ticket, self.now)
    }

    /// Keeps the floor for a datagram that is being handed over, and for what `follows` it.
    pub fn send(&mut self, bytes: usize, follows: Duration) {
        self.floor.reserve(self.now, self.now + self.timing.airtime(bytes) + follows);
    }

    pub fn hold_for(&self, span: Duration) -> Hold {
        let step = self.timing.hold_step();
        Hold::try_from(steps_in(span + step / 2, step)).unwrap_or(Hold::MAX)
    }

    /// When the hold of a frame that has just been heard is over.
    pub fn end_of(&self, hold: Hold) -> Instant {
        self.now + self.timing.hold_step() * hold.into()
    }
}

fn handle_of(fleet_key: &[u8; 32], node: NodeId) -> Handle {
    blake3::derive_key("embermesh rounds handle", &(*fleet_key, node).to_bytes())[0]
}
