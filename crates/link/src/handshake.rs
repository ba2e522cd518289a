//! The Noise handshake: an offer and an answer, each within the smallest MTU. Each carries its sender's certificate, and
//! the versions and features that it speaks.

use std::collections::BTreeMap;

use embermesh_bundle::{NodeId, Reader, Wire};
pub use embermesh_hop::handshake::Party;
use embermesh_hop::handshake::{Own, Repertoire};
use embermesh_hop::noise::{Noise, Secrets};
use embermesh_trust::{Certificate, Credentials};
use rand::Rng;
use rand_chacha::ChaCha20Rng;

use crate::Dialect;
use crate::session::Session;
use crate::wire::{HANDSHAKE_ANSWER, HANDSHAKE_OFFER, VERSION};

/// The usual length of an offer or an answer.
pub const HANDSHAKE_BYTES: usize = 204;

const REPERTOIRE: Repertoire =
    Repertoire { oldest: VERSION, newest: VERSION, features: Dialect::METERED_LAST | Dialect::POLLING };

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
    noise: Noise,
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
        Self { credentials, party, repertoire: REPERTOIRE, secrets, banned }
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
        self.has_banned(&session.certificate)
    }

    pub fn has_banned(&self, certificate: &Certificate) -> bool {
        self.banned.get(&certificate.node).is_some_and(|up_to| certificate.generation <= *up_to)
    }

    /// Its side of the handshakes of rounds.
    pub fn own(&self, dice: ChaCha20Rng) -> Own {
        let (certificate, secrets) = (self.credentials.certificate().to_bytes(), self.own_secrets());
        Own { party: self.party, certificate, secrets, repertoire: self.repertoire, leaf: None, dice }
    }

    pub fn offer(&mut self, peer: Party) -> Offer {
        let mut noise = self.begin(peer, true);
        Offer { datagram: self.write(HANDSHAKE_OFFER, &mut noise), noise }
    }

    pub fn answer(&mut self, peer: Party, offer: &[u8]) -> Option<Answer> {
        let mut noise = self.begin(peer, false);
        let terms = self.read(peer, offer, &mut noise)?;
        let datagram = self.write(HANDSHAKE_ANSWER, &mut noise);
        let session = Session::new(terms, peer.incarnation, noise.split());
        Some(Answer { datagram, session, offer: blake3::hash(offer) })
    }

    /// A datagram that is not the answer leaves the offer standing.
    pub fn conclude(&self, peer: Party, offer: &mut Offer, answer: &[u8]) -> Option<Session> {
        let terms = self.read(peer, answer, &mut offer.noise)?;
        Some(Session::new(terms, peer.incarnation, offer.noise.split()))
    }

    fn check(&self, peer: Party, certificate: Certificate) -> Option<Certificate> {
        (certificate.node == peer.node && self.credentials.vouches_for(&certificate)).then_some(certificate)
    }

    fn begin(&mut self, peer: Party, offering: bool) -> Noise {
        let mut prologue = vec![VERSION];
        for party in if offering { [self.party, peer] } else { [peer, self.party] } {
            (party.node, party.incarnation).encode(&mut prologue);
        }
        Noise::new(&self.own_secrets(), None, &prologue, offering, &mut self.secrets)
    }

    fn own_secrets(&self) -> Secrets {
        Secrets { exchange_secret: self.credentials.exchange_secret(), fleet_key: self.credentials.fleet_key() }
    }

    fn write(&self, kind: u8, noise: &mut Noise) -> Vec<u8> {
        let mut payload = self.credentials.certificate().to_bytes();
        self.repertoire.encode(&mut payload);
        [&[kind], &noise.write(&payload)[..]].concat()
    }

    fn read(&self, peer: Party, datagram: &[u8], noise: &mut Noise) -> Option<(Certificate, Dialect)> {
        let payload = noise.read(datagram.get(1..)?)?;
        let mut payload = Reader::new(&payload);
        let certificate = self.check(peer, payload.get().ok()?)?;
        let holds_its_key = noise.their_key()? == certificate.exchange_key();
        // A later version may append fields.
        holds_its_key.then_some(certificate).zip(self.repertoire.agree(payload.get().ok()?))
    }
}

#[cfg(test)]
mod tests {
    use embermesh_bundle::Role;
    use embermesh_trust::{Authority, Roster};

    use rand::SeedableRng;

    use super::*;
    use crate::MIN_MTU;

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
    fn no_meeting_is_held_under_the_posts_joint_key() {
        let post = Authority::from_seed([1; 32]).enrol(NodeId(1), Role::Post, true, 0, &Roster::default());
        let is_refused = [post.as_any_post().unwrap(), &post].map(|credentials| {
            let (mut a, mut b) = (Identity::new(credentials.clone(), ChaCha20Rng::seed_from_u64(1)), identity(2));
            let answer = b.answer(a.party, &a.offer(b.party).datagram).unwrap();
            b.refuses(&answer.session)
        });
        assert_eq!(is_refused, [true, false]);
    }

    #[test]
    fn a_captured_node_cannot_pass_for_another() {
        let (mut captured, mut honest) = (identity(1), identity(2));
        captured.party.node = NodeId(3);
        assert!(honest.answer(captured.party, &captured.offer(honest.party).datagram).is_none());

        // Nor with the other's certificate, which is public.
        let mut noise = captured.begin(honest.party, true);
        let payload = (identity(3).credentials.certificate().clone(), REPERTOIRE).to_bytes();
        let offer = [&[HANDSHAKE_OFFER], &noise.write(&payload)[..]].concat();
        assert!(honest.answer(captured.party, &offer).is_none());
    }
}
