//! The Noise handshake: an offer and an answer, each within the smallest MTU. Each carries its sender's certificate, and
//! the versions and features that it speaks.
//!
//! The fleet key comes first in it (`psk0`), so an outsider learns no identity and costs no Diffie-Hellman.

use std::collections::BTreeMap;

use embermesh_bundle::{NodeId, Reader, Wire, wire_struct};
use embermesh_trust::{Certificate, Credentials};
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha20Rng;
use snow::HandshakeState;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};

use crate::session::Session;
use crate::wire::{HANDSHAKE_ANSWER, HANDSHAKE_OFFER, Incarnation, VERSION};
use crate::{Dialect, MIN_MTU};

const PATTERN: &str = "Noise_IXpsk0_25519_ChaChaPoly_SHA256";

/// The usual length of an offer or an answer.
pub const HANDSHAKE_BYTES: usize = 204;

/// What one build speaks.
#[derive(Clone, Copy)]
struct Repertoire {
    oldest: u8,
    newest: u8,
    features: u64,
}
wire_struct!(Repertoire { oldest, newest, features });

impl Repertoire {
    const OWN: Self = Self { oldest: VERSION, newest: VERSION, features: Dialect::POLLING };

    fn agree(self, other: Self) -> Option<Dialect> {
        let version = self.newest.min(other.newest);
        (version >= self.oldest.max(other.oldest))
            .then_some(Dialect { version, features: self.features & other.features })
    }
}

/// One start of one node. A handshake is bound to both, so none can be replayed after a restart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Party {
    pub node: NodeId,
    pub incarnation: Incarnation,
}

/// This node's side of every handshake.
pub struct Identity {
    pub credentials: Credentials,
    pub party: Party,
    repertoire: Repertoire,
    secrets: ChaCha20Rng,
    /// The highest generation of each node that is revoked.
    banned: BTreeMap<NodeId, u16>,
}

/// An offer that awaits its answer.
pub struct Offer {
    pub datagram: Vec<u8>,
    noise: HandshakeState,
}

/// An answer, and the session that it yields once a frame shows that the offer was no replay.
pub struct Answer {
    pub datagram: Vec<u8>,
    pub session: Session,
    /// Tells a repeat of the offer from a new one.
    pub offer: blake3::Hash,
}

impl Identity {
    pub fn new(credentials: Credentials, mut secrets: ChaCha20Rng) -> Self {
        let party = Party { node: credentials.certificate().node, incarnation: secrets.random() };
        // A revoked post still has the posts' joint key, and must not come back under that.
        let banned = BTreeMap::from([(NodeId::ANY_POST, u16::MAX)]);
        Self { credentials, party, repertoire: Repertoire::OWN, secrets, banned }
    }

    /// The same start of the same node, for another radio.
    pub fn twin(&self, secrets: ChaCha20Rng) -> Self {
        Self { party: self.party, ..Self::new(self.credentials.clone(), secrets) }
    }

    pub fn ban(&mut self, node: NodeId, up_to_generation: u16) {
        let banned = self.banned.entry(node).or_default();
        *banned = up_to_generation.max(*banned);
    }

    pub fn refuses(&self, session: &Session) -> bool {
        self.banned.get(&session.certificate.node).is_some_and(|up_to| session.certificate.generation <= *up_to)
    }

    pub fn offer(&mut self, peer: Party) -> Offer {
        let mut noise = self.begin(peer, true);
        Offer { datagram: self.write(HANDSHAKE_OFFER, &mut noise), noise }
    }

    pub fn answer(&mut self, peer: Party, offer: &[u8]) -> Option<Answer> {
        let mut noise = self.begin(peer, false);
        let terms = self.read(peer, offer, &mut noise)?;
        let datagram = self.write(HANDSHAKE_ANSWER, &mut noise);
        let (receive_key, send_key) = noise.dangerously_get_raw_split();
        let session = Session::new(terms, peer.incarnation, send_key, receive_key);
        Some(Answer { datagram, session, offer: blake3::hash(offer) })
    }

    /// A datagram that is not the answer leaves the offer standing.
    pub fn conclude(&self, peer: Party, offer: &mut Offer, answer: &[u8]) -> Option<Session> {
        let terms = self.read(peer, answer, &mut offer.noise)?;
        let (send_key, receive_key) = offer.noise.dangerously_get_raw_split();
        Some(Session::new(terms, peer.incarnation, send_key, receive_key))
    }

    fn begin(&mut self, peer: Party, offering: bool) -> HandshakeState {
        let mut prologue = vec![VERSION];
        for party in if offering { [self.party, peer] } else { [peer, self.party] } {
            (party.node, party.incarnation).encode(&mut prologue);
        }
        let (secret, fleet_key) = (self.credentials.exchange_secret(), self.credentials.fleet_key());
        let resolver = Box::new(Seeded(ChaCha20Rng::from_rng(&mut self.secrets)));
        let build = || {
            let builder = snow::Builder::with_resolver(PATTERN.parse()?, resolver);
            let builder = builder.local_private_key(&secret)?.psk(0, &fleet_key)?.prologue(&prologue)?;
            if offering { builder.build_initiator() } else { builder.build_responder() }
        };
        build().expect("the pattern and the lengths of the keys are fixed")
    }

    fn write(&self, kind: u8, noise: &mut HandshakeState) -> Vec<u8> {
        let mut datagram = vec![kind; MIN_MTU];
        let len = noise
            .write_message(&(self.credentials.certificate().clone(), self.repertoire).to_bytes(), &mut datagram[1..]);
        datagram.truncate(1 + len.expect("a certificate fits the smallest MTU"));
        datagram
    }

    fn read(&self, peer: Party, datagram: &[u8], noise: &mut HandshakeState) -> Option<(Certificate, Dialect)> {
        let mut payload = [0; MIN_MTU];
        let len = noise.read_message(datagram.get(1..).filter(|rest| rest.len() < MIN_MTU)?, &mut payload).ok()?;
        // A later version may append fields.
        let (certificate, theirs): (Certificate, _) = Reader::new(&payload[..len]).get().ok()?;
        let genuine = certificate.node == peer.node
            && noise.get_remote_static()? == certificate.exchange_key()
            && self.credentials.vouches_for(&certificate);
        genuine.then_some(certificate).zip(self.repertoire.agree(theirs))
    }
}

/// Snow's own primitives, with randomness from the link's seed so that a simulation repeats.
#[derive(Clone)]
struct Seeded(ChaCha20Rng);

impl Random for Seeded {
    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(bytes);
        Ok(())
    }
}

impl CryptoResolver for Seeded {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(self.clone()))
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        DefaultResolver.resolve_dh(choice)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(choice)
    }
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::Role;
    use embermesh_trust::{Authority, Roster};

    use super::*;

    fn identity(node: u32) -> Identity {
        let credentials = Authority::from_seed([1; 32]).enrol(NodeId(node), Role::Sensor, false, 0, &Roster::default());
        Identity::new(credentials, ChaCha20Rng::seed_from_u64(node.into()))
    }

    #[test]
    fn the_largest_node_numbers_agree_on_keys_within_the_smallest_mtu() {
        let (mut a, mut b) = (identity(u32::MAX), identity(u32::MAX - 1));
        let mut offer = a.offer(b.party);
        let answer = b.answer(a.party, &offer.datagram).unwrap();
        assert!(offer.datagram.len().max(answer.datagram.len()) <= MIN_MTU);
        assert!(a.conclude(b.party, &mut offer, &[HANDSHAKE_ANSWER; HANDSHAKE_BYTES]).is_none());
        let session = a.conclude(b.party, &mut offer, &answer.datagram).unwrap();
        assert!(answer.session.accepts(0, session.prove()) && session.accepts(0, answer.session.prove()));
    }

    #[test]
    fn two_builds_agree_on_the_newest_version_and_the_features_that_both_have() {
        let agreed = |ours: (u8, u8, u64), theirs: (u8, u8, u64)| {
            let [mut a, mut b] = [(u32::MAX, ours), (2, theirs)].map(|(node, (oldest, newest, features))| Identity {
                repertoire: Repertoire { oldest, newest, features },
                ..identity(node)
            });
            let mut offer = a.offer(b.party);
            let answer = b.answer(a.party, &offer.datagram)?;
            assert_eq!(a.conclude(b.party, &mut offer, &answer.datagram)?.dialect, answer.session.dialect);
            Some(answer.session.dialect)
        };
        assert_eq!(agreed((2, 4, u64::MAX), (2, 2, 0)), Some(Dialect { version: 2, features: 0 }));
        assert_eq!(agreed((2, 4, 0b011), (3, 5, 0b110)), Some(Dialect { version: 4, features: 0b010 }));
        assert_eq!(agreed((2, 2, 0), (3, 4, 0)), None);
    }

    #[test]
    fn a_captured_node_cannot_pass_for_another() {
        let (mut captured, mut honest) = (identity(1), identity(2));
        captured.party.node = NodeId(3);
        assert!(honest.answer(captured.party, &captured.offer(honest.party).datagram).is_none());

        // Nor with the other's certificate, which is public.
        let mut noise = captured.begin(honest.party, true);
        let mut offer = [HANDSHAKE_OFFER; MIN_MTU];
        let payload = (identity(3).credentials.certificate().clone(), Repertoire::OWN).to_bytes();
        let len = noise.write_message(&payload, &mut offer[1..]).unwrap();
        assert!(honest.answer(captured.party, &offer[..=len]).is_none());
    }
}
