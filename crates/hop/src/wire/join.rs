//! What a child says to a parent with which it has no meeting.

use alloc::vec::Vec;

use embermesh_bundle::{Malformed, NodeId, Reader, Role, Wire};

use super::{Hold, Level, ROLES, pack, role_bits, unpack};
use crate::handshake::Party;

/// The longest join that holds neither a certificate nor an offer, and about what a certificate adds.
pub const JOIN_BYTES: usize = 25;
pub const CERTIFICATE_BYTES: usize = 108;

/// The beacons that answer a leaf's search come within so many slots.
pub const ANSWERS_SPREAD: u32 = 24;

/// A hash of a certificate, or 0 for none. It shows whether one has to be sent.
pub type CertificateName = u8;

pub fn certificate_name(certificate: &[u8]) -> CertificateName {
    blake3::hash(certificate).as_bytes()[0].max(1)
}

/// Without an offer it is a knock, which asks for a seat and a turn in which to make one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Join {
    pub from: Party,
    pub role: Role,
    pub to: NodeId,
    pub is_in_turn: bool,
    /// How many of its tries have failed, up to [`Join::MOST_FAILURES`].
    pub failures: u8,
    pub hold: Hold,
    /// Its modem's, in milliseconds.
    pub jitter: Level,
    /// The child's own certificate, and the one that it has for the parent.
    pub shows: CertificateName,
    pub knows: CertificateName,
    pub certificate: Option<Vec<u8>>,
    pub offer: Option<Vec<u8>>,
}

impl Join {
    pub const MOST_FAILURES: u8 = 7;

    /// How a leaf asks whoever hears it for a beacon. A call of its own would make it look like a parent.
    pub fn search(from: Party) -> Self {
        let (is_in_turn, failures, hold, jitter, shows, knows, certificate, offer) = Default::default();
        Self {
            from,
            role: Role::Sensor,
            to: NodeId::ANY_POST,
            is_in_turn,
            failures,
            hold,
            jitter,
            shows,
            knows,
            certificate,
            offer,
        }
    }

    pub fn is_search(&self) -> bool {
        self.to == NodeId::ANY_POST
    }
}

impl Wire for Join {
    fn encode(&self, out: &mut Vec<u8>) {
        let flags = role_bits(self.role)
            | pack(2, [self.is_in_turn, self.certificate.is_some(), self.offer.is_some()])
            | self.failures << 5;
        ((self.from, self.to), ([flags, self.hold, self.shows, self.knows], self.jitter)).encode(out);
        self.certificate.iter().chain(&self.offer).for_each(|bytes| bytes.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let ((from, to), ([flags, hold, shows, knows], jitter)): (_, ([u8; 4], _)) = input.get()?;
        let ([is_in_turn, has_certificate, has_offer], role) = (unpack(2, flags), ROLES[usize::from(flags & 3)]);
        let certificate = has_certificate.then(|| input.get()).transpose()?;
        let offer = has_offer.then(|| input.get()).transpose()?;
        Ok(Self { from, role, to, is_in_turn, failures: flags >> 5, hold, jitter, shows, knows, certificate, offer })
    }
}
