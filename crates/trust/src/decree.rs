//! Changes to the fleet that the authority signs and the mesh spreads.

use alloc::vec::Vec;

use embermesh_bundle::{Malformed, NodeId, Reader, Wire, wire_enum, wire_struct};

use crate::keys::{Signature, derive};
use crate::{Certificate, RevocationPage};

/// Rulings only ever raise a node's generation, so they can arrive in any order, any number of times.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Ruling {
    /// No key of this node up to and including this generation is to be trusted.
    Revoke { node: NodeId, up_to_generation: u16 },
    /// A node has joined, or has a new key.
    Announce(Certificate),
}
wire_enum!(Ruling { 0 => Revoke { node, up_to_generation }, 1 => Announce(certificate) });

impl Ruling {
    /// The node that the ruling is about.
    pub fn node(&self) -> NodeId {
        match self {
            Self::Revoke { node, .. } => *node,
            Self::Announce(certificate) => certificate.node,
        }
    }

    /// The same, and whether it is an announcement. Of two rulings with one subject, a leaf keeps the later generation's.
    pub fn subject(&self) -> (NodeId, bool) {
        (self.node(), matches!(self, Self::Announce(_)))
    }

    pub fn generation(&self) -> u16 {
        match self {
            Self::Revoke { up_to_generation, .. } => *up_to_generation,
            Self::Announce(certificate) => certificate.generation,
        }
    }

    /// Hellos give the exclusive or of these.
    pub fn hash(&self) -> u64 {
        let hash = blake3::hash(&self.to_bytes());
        u64::from_be_bytes(core::array::from_fn(|index| hash.as_bytes()[index]))
    }

    pub(crate) fn digest(&self) -> [u8; 32] {
        derive("embermesh 1 decree", &self.to_bytes())
    }
}

/// A signed ruling. It counts only once [`crate::Credentials::obeys`] it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decree {
    pub ruling: Ruling,
    pub(crate) signature: Signature,
}
wire_struct!(Decree { ruling, signature });

/// What is published from one file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DecreeFile {
    pub decree: Decree,
    /// With a revocation, the list of all that had been signed by then. Releases up to 0.4.0 wrote none.
    pub list: Vec<RevocationPage>,
}

impl Wire for DecreeFile {
    fn encode(&self, out: &mut Vec<u8>) {
        self.decree.encode(out);
        self.list.iter().for_each(|page| page.encode(out));
    }

    fn decode(input: &mut Reader) -> Result<Self, Malformed> {
        let decree = input.get()?;
        let list = core::iter::from_fn(|| (!input.is_empty()).then(|| input.get())).collect::<Result<_, _>>()?;
        Ok(Self { decree, list })
    }
}
