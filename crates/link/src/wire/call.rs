//! Calls: the datagrams that need only the fleet key. They find neighbours and open meetings.
//!
//! Three things are frozen, so that any version can name a neighbour of any other: the first byte of a call is four
//! times its version, the rest is sealed as by [`CallSeal`], and it starts with the caller's node number.

use std::time::Duration;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire, wire_struct};
use subtle::ConstantTimeEq;

use super::TAG_BYTES;
use crate::MIN_MTU;

/// The usual length of a beacon without a banner.
pub const CALL_BYTES: usize = 14;
/// The largest [`Level`] that fits in six bits, 960. A crowd slows its neighbours' beacons, so that bounds a lie too.
const LARGEST_CROWD: u8 = 0x3f;
const SEAL_BYTES: usize = 4;
/// How long a call's counter shuts out lower ones. Any holder of the fleet key can forge one, so not for ever.
pub const COUNTER_LIFE: Duration = Duration::from_secs(60);

/// Names one start of a node. Sessions do not outlive it.
pub type Incarnation = [u8; 3];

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

pub const ROLES: [Role; 4] = [Role::Sensor, Role::Drone, Role::Truck, Role::Post];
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

/// A count in seven bits: exact up to 16, then rounded up by an eighth at most, as far as [`Level::MAX`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Level(u8);
wire_struct!(Level { 0 });

impl Level {
    const MAX: u32 = 15 << 14;

    pub fn at_least(count: u32) -> Self {
        let count = count.min(Self::MAX);
        let shift = (count | 8).ilog2() - 3;
        Self((8 * shift + count.div_ceil(1 << shift)) as u8)
    }

    pub fn tenths(span: Duration) -> Self {
        Self::at_least(u32::try_from(span.as_millis().div_ceil(100)).unwrap_or(u32::MAX))
    }

    pub fn get(self) -> u32 {
        match u32::from(self.0 & 0x7f) {
            exact @ ..8 => exact,
            code => (8 + code % 8) << (code / 8 - 1),
        }
    }
}

/// Encrypts and authenticates calls in the SIV manner: the tag of the plaintext is also the nonce.
///
/// A cipher with a nonce and a full tag would more than double a beacon. A forged call can only cause a greeting.
pub struct CallSeal {
    first: u8,
    longest_bytes: usize,
    fleet_key: [u8; 32],
    tag_key: [u8; 32],
    mask_key: [u8; 32],
}

impl CallSeal {
    /// What it adds to a body.
    pub const OVERHEAD: usize = 1 + SEAL_BYTES;

    pub fn new(fleet_key: &[u8; 32], version: u8) -> Self {
        Self::of_kind(fleet_key, version << 2, MIN_MTU)
    }

    /// For datagrams that begin with `first`, and whose bodies are shorter than `longest_bytes`.
    pub fn of_kind(fleet_key: &[u8; 32], first: u8, longest_bytes: usize) -> Self {
        let derive = |context| blake3::derive_key(context, &[&fleet_key[..], &[first]].concat());
        Self {
            first,
            longest_bytes,
            fleet_key: *fleet_key,
            tag_key: derive("embermesh link call tag"),
            mask_key: derive("embermesh link call mask"),
        }
    }

    pub fn version(&self) -> u8 {
        self.first >> 2
    }

    pub fn with_version(&self, version: u8) -> Self {
        Self::new(&self.fleet_key, version)
    }

    pub fn seal(&self, body: &[u8]) -> Vec<u8> {
        let tag = self.tag(body);
        let mut datagram = [&[self.first], body, &tag].concat();
        self.mask(&tag, &mut datagram[1..=body.len()]);
        datagram
    }

    /// Returns the body of a call that was sealed with this key and version.
    pub fn open<'a>(&self, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (body, tag) =
            datagram.get_mut(1..)?.split_last_chunk_mut().filter(|(body, _)| body.len() < self.longest_bytes)?;
        self.mask(tag, body);
        bool::from(self.tag(body).ct_eq(tag)).then_some(body)
    }

    fn tag(&self, body: &[u8]) -> [u8; SEAL_BYTES] {
        let hash = blake3::keyed_hash(&self.tag_key, body);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    fn mask(&self, tag: &[u8; SEAL_BYTES], body: &mut [u8]) {
        for (chunk, index) in body.chunks_mut(blake3::OUT_LEN).zip(0..) {
            let mut input = [index; SEAL_BYTES + 1];
            input[..SEAL_BYTES].copy_from_slice(tag);
            let mask = blake3::keyed_hash(&self.mask_key, &input);
            chunk.iter_mut().zip(mask.as_bytes()).for_each(|(byte, mask)| *byte ^= mask);
        }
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
