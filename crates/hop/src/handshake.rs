//! How a child and its parent agree on a meeting's keys: `Noise_KKpsk0`, whose prologue covers both starts and both
//! certificates. The caller vouches for the other's certificate.
//!
//! Each meeting has a handshake of its own, so no count has to outlive one.

use alloc::vec::Vec;

use embermesh_bundle::{NodeId, Reader, Wire, wire_struct};
use rand_chacha::ChaCha20Rng;

use crate::meeting::Meeting;
use crate::noise::{Noise, Secrets};
use crate::wire::{Incarnation, VERSION};

/// The usual length of an offer or an answer.
pub const HANDSHAKE_BYTES: usize = 52;
/// The version of the records in the lanes.
pub const DIALECT: u8 = 2;

/// One start of one node. A handshake is bound to both, so none can be replayed after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Party {
    pub node: NodeId,
    pub incarnation: Incarnation,
}
wire_struct!(Party { node, incarnation });

/// What both ends of a session speak. It covers the records in their lanes too.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dialect {
    pub version: u8,
    /// A bit for each optional feature that both have. Version 2 began with none.
    pub features: u64,
}

impl Dialect {
    /// A grant of credit can say that it is a poll.
    pub const POLLING: u64 = 1;
    /// A modem is preferred to a metered radio. Only release 0.6.0 asks.
    pub const METERED_LAST: u64 = 1 << 6;

    pub fn has_polling(self) -> bool {
        self.features & Self::POLLING != 0
    }
}

/// What one build speaks.
#[derive(Clone, Copy)]
pub struct Repertoire {
    pub oldest: u8,
    pub newest: u8,
    pub features: u64,
}
wire_struct!(Repertoire { oldest, newest, features });

impl Repertoire {
    /// This release's, with no optional feature.
    pub const PLAIN: Self = Self { oldest: DIALECT, newest: DIALECT, features: 0 };

    pub fn agree(self, other: Self) -> Option<Dialect> {
        let version = self.newest.min(other.newest);
        (version >= self.oldest.max(other.oldest))
            .then_some(Dialect { version, features: self.features & other.features })
    }
}

/// What a leaf tells its parent. It listens only after it has spoken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leaf {
    /// It speaks at least this often.
    pub period_s: u16,
}
wire_struct!(Leaf { period_s });

/// This end of every handshake.
pub struct Own {
    pub party: Party,
    pub certificate: Vec<u8>,
    pub secrets: Secrets,
    pub repertoire: Repertoire,
    pub leaf: Option<Leaf>,
    /// Secret, and fresh for each start.
    pub dice: ChaCha20Rng,
}

/// The other end.
pub struct Known {
    pub party: Party,
    pub certificate: Vec<u8>,
    pub exchange_key: [u8; 32],
}

/// An offer that awaits its answer.
pub struct Offer {
    pub message: Vec<u8>,
    noise: Noise,
}

pub struct Agreement {
    pub meeting: Meeting,
    pub dialect: Dialect,
    pub leaf: Option<Leaf>,
}

impl Own {
    pub fn offer(&mut self, parent: &Known) -> Offer {
        let mut noise = self.begin(parent, true);
        Offer { message: noise.write(&(self.repertoire, self.leaf).to_bytes()), noise }
    }

    /// The offer may be a replay, until a frame opens under the agreement.
    pub fn answer(&mut self, child: &Known, offer: &[u8]) -> Option<(Vec<u8>, Agreement)> {
        let mut noise = self.begin(child, false);
        let payload = noise.read(offer)?;
        Some((noise.write(&(self.repertoire, self.leaf).to_bytes()), self.agree(&payload, &mut noise)?))
    }

    /// A message that is not the answer leaves the offer standing.
    pub fn conclude(&self, offer: &mut Offer, answer: &[u8]) -> Option<Agreement> {
        self.agree(&offer.noise.read(answer)?, &mut offer.noise)
    }

    fn agree(&self, payload: &[u8], noise: &mut Noise) -> Option<Agreement> {
        // A later version may append fields.
        let (repertoire, leaf) = Reader::new(payload).get().ok()?;
        Some(Agreement { dialect: self.repertoire.agree(repertoire)?, leaf, meeting: Meeting::new(noise.split()) })
    }

    fn begin(&mut self, other: &Known, is_offering: bool) -> Noise {
        let mut ends = [(self.party, &self.certificate), (other.party, &other.certificate)];
        ends.rotate_left((!is_offering).into());
        let mut prologue = Vec::from([VERSION]);
        for (party, certificate) in ends {
            party.encode(&mut prologue);
            // Noise binds only their keys, which certificates with different rights can share.
            certificate.encode(&mut prologue);
        }
        Noise::new(&self.secrets, Some(&other.exchange_key), &prologue, is_offering, &mut self.dice)
    }
}
