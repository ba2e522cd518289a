//! The keys that this node lacks until an announcement brings them. What needs such a key must wait: it is neither false,
//! nor to be sent plain.

use embermesh_bundle::{Class, FlowId, NodeId, Wire};
use embermesh_trust::Certificate;
use embermesh_wire::piece::{Extension, Head, SealKind};

use crate::Keyring;
use crate::ends::{Pairing, misuses_joint_key};

/// The kind of extension that names the generations of the source's and the post's keys that made a tag.
const GENERATIONS_KIND: u16 = 6;

/// Why a destination has not found a piece genuine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unproven {
    /// No key could make it so.
    False,
    /// The keys that its source would have used are not announced here.
    Unannounced,
    /// It is for a key that this node's credentials do not have yet.
    ForLaterKeys,
    /// Its tag fits no known key. A forgery looks so, and so does a piece that release 0.5.0 sealed with unannounced keys.
    Unknown,
}

pub(crate) fn named_generations(head: &Head) -> Option<(u16, u16)> {
    Wire::from_bytes(&head.extensions.iter().find(|one| one.kind == GENERATIONS_KIND)?.value).ok()
}

impl Keyring {
    /// For a piece that [`Self::is_genuine`] has refused.
    pub fn why_unproven(&self, flow: &FlowId, head: &Head) -> Unproven {
        let own = self.pairing(flow).and_then(|pairing| self.own_half(pairing)).map(|own| own.certificate().generation);
        match &head.seal {
            _ if misuses_joint_key(flow, head) => Unproven::False,
            SealKind::Signature(enclosed) if self.can_check(flow.source, enclosed.as_deref()) => Unproven::False,
            SealKind::Signature(_) => Unproven::Unannounced,
            SealKind::Tag if flow.class == Class::Task => Unproven::False,
            SealKind::Tag if !self.knows(flow.source) => Unproven::Unannounced,
            SealKind::Tag if named_generations(head).is_none() && !self.can_check(flow.source, None) => {
                Unproven::Unannounced
            }
            SealKind::Tag if self.names_unannounced_keys(flow, head) => Unproven::Unannounced,
            SealKind::Tag if own < Some(named_generations(head).map_or(0, |(_, posts)| posts)) => {
                Unproven::ForLaterKeys
            }
            SealKind::Tag => Unproven::Unknown,
        }
    }

    /// Whether a signature in this node's name that fails is false. Only first keys sign with no certificate `enclosed`.
    pub fn can_check(&self, node: NodeId, enclosed: Option<&Certificate>) -> bool {
        enclosed.is_some() || self.certificates(node).any(|one| one.generation == 0) || self.is_revoked(node, 0)
    }

    /// Whether this destination can check no tag that the flow's source now makes. Nothing that a neighbour sends can make it so.
    pub fn lacks_keys_for_tags(&self, flow: &FlowId) -> bool {
        self.seal_kind(flow) == SealKind::Tag
            && (!self.knows(flow.source) || (flow.is_for_any_post() && self.lacks_joint_key()))
    }

    /// Whether the head names later keys of its source, whose announcement has not come here.
    pub fn names_unannounced_keys(&self, flow: &FlowId, head: &Head) -> bool {
        let Some((named @ 1.., _)) = named_generations(head) else { return false };
        let is_named = |one: &Certificate| one.generation == named;
        match flow.source == self.me().node {
            true => !self.announced.generations(flow.source).any(is_named),
            false => !self.certificates(flow.source).any(is_named),
        }
    }

    /// Whether this source can write nothing in the flow until it has its destination's key.
    pub fn awaits_key(&self, flow: &FlowId) -> bool {
        !self.can_encrypt_for(flow.destination)
            && ((flow.is_for_any_post() && !self.knows(flow.destination))
                || !matches!(flow.class, Class::Alert | Class::Control))
    }

    /// Has a new piece name the keys of its tag, unless they are the first of both ends. Its destination can then tell which it lacks.
    pub fn name_later_keys(&mut self, flow: &FlowId, head: &mut Head) {
        if self.me().generation > 0 || self.certificates(flow.destination).any(|one| one.generation > 0) {
            self.name_keys(flow, head);
        }
    }

    pub(crate) fn name_keys(&mut self, flow: &FlowId, head: &mut Head) {
        head.extensions.retain(|one| one.kind != GENERATIONS_KIND);
        if head.seal == SealKind::Tag {
            self.derive_keys(Pairing::with(flow.destination));
            let key = self.key_for_tags(flow.destination);
            let value = (key.own_generation, key.peers_generation).to_bytes();
            head.extensions.push(Extension { kind: GENERATIONS_KIND, value });
        }
    }
}
