//! Calls: the datagrams that need only the fleet key. They find neighbours and open meetings.
//!
//! Three things are frozen, so that any version can name a neighbour of any other: the first byte of a call is four
//! times its version, the rest is sealed as by [`CallSeal`], and it starts with the caller's node number.

use std::time::Duration;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire};
pub use embermesh_hop::seal::CallSeal;
use embermesh_hop::wire::ROLES;
pub use embermesh_hop::wire::{Incarnation, Level};

use super::TAG_BYTES;

/// The usual length of a beacon without a banner.
pub const CALL_BYTES: usize = 14;
/// The largest [`Level`] that fits in six bits, 960. A crowd slows its neighbours' beacons, so that bounds a lie too.
const LARGEST_CROWD: u8 = 0x3f;
/// How long a call's counter shuts out lower ones. Any holder of the fleet key can forge one, so not for ever.
pub const COUNTER_LIFE: Duration = Duration::from_secs(60);

/// Shows that the caller holds a session's key.
pub type Proof = [u8; TAG_BYTES];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    pub node: NodeId,
    pub incarnation: Incarnation,
    /// Rises with each call, so that a replay shows.
    pub counter: u32,
    /// Tenths of a second until the caller's next beacon on this radio.
    pub interval: Level,
    /// How many neighbours the caller has on this radio.
    pub crowd: Level,
    pub purpose: Purpose,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// Broadcast. The caller's banner may follow.
    Beacon(Role),
    /// "I hear you, and we have no session."
    Hello,
    /// "Our earlier meetings are over, and this is the next of our session."
    Next { meeting: u32, proof: Proof, intent: Intent },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Intent {
    /// "Let us start it."
    Open,
    /// "I have no use for it. Say that you have heard."
    Close,
    /// "I have heard."
    Closed,
}

const HELLO: u16 = 4;
const INTENTS: [Intent; 3] = [Intent::Open, Intent::Close, Intent::Closed];

impl Wire for Call {
    fn encode(&self, out: &mut Vec<u8>) {
        let purpose = match self.purpose {
            Purpose::Beacon(role) => ROLES.iter().take_while(|one| **one != role).count() as u16,
            Purpose::Hello => HELLO,
            Purpose::Next { intent, .. } => HELLO + 1 + intent as u16,
        };
        let packed = u16::from(self.interval.0) << 9 | u16::from(self.crowd.0.min(LARGEST_CROWD)) << 3 | purpose;
        ((self.node, self.incarnation), (self.counter, packed.to_le_bytes())).encode(out);
        if let Purpose::Next { meeting, proof, .. } = self.purpose {
            (meeting, proof).encode(out);
        }
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((node, incarnation), (counter, packed)) = input.get()?;
        let packed = u16::from_le_bytes(packed);
        let purpose = match packed & 7 {
            role @ ..HELLO => Purpose::Beacon(ROLES[usize::from(role)]),
            HELLO => Purpose::Hello,
            code => {
                let intent = INTENTS[usize::from(code - HELLO - 1)];
                Purpose::Next { meeting: input.get()?, proof: input.get()?, intent }
            }
        };
        let (interval, crowd) = (Level((packed >> 9) as u8), Level((packed >> 3) as u8 & LARGEST_CROWD));
        Ok(Self { node, incarnation, counter, interval, crowd, purpose })
    }
}

impl Call {
    pub fn interval(&self) -> Duration {
        Duration::from_millis(100) * self.interval.get()
    }

    pub fn is_beacon(&self) -> bool {
        matches!(self.purpose, Purpose::Beacon(_))
    }

    pub fn crowd(&self) -> u32 {
        self.crowd.get()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::wire::VERSION;

    proptest! {
        #[test]
        fn a_call_opens_only_intact_and_with_its_key(node: u32, counter: u32, meeting: u32, flipped: prop::sample::Index) {
            let (interval, crowd) = (Level::at_least(50), Level::at_least(3));
            let purpose = Purpose::Next { meeting, proof: [7; 8], intent: Intent::Closed };
            let call = Call { node: NodeId(node), incarnation: [1; 3], counter, interval, crowd, purpose };
            let seal = CallSeal::new(&[1; 32], VERSION);
            let mut datagram = seal.seal(&call.to_bytes());

            prop_assert_eq!(seal.open(&mut datagram.clone()).map(Call::from_bytes), Some(Ok(call)));
            prop_assert!(CallSeal::new(&[2; 32], VERSION).open(&mut datagram.clone()).is_none());
            prop_assert!(CallSeal::new(&[1; 32], VERSION + 1).open(&mut datagram.clone()).is_none());
            *flipped.get_mut(&mut datagram[1..]) ^= 1;
            prop_assert_eq!(seal.open(&mut datagram), None);
        }
    }
}
