//! The keys of other gateways' nodes. A task must not cross the mesh plain, even from a node that was given no roster.
//! Such a node asks the other for a receipt, which encloses its certificate.

use embermesh_bundle::{FlowId, NodeId};
use embermesh_trust::{Certificate, FlowKey};

use crate::{Keyring, Verified};

impl Keyring {
    /// Returns whether a private body for `node` can be encrypted. If not, that node's next notice brings the key.
    pub fn seek_key(&mut self, node: NodeId) -> bool {
        self.knows(node) || {
            self.sought.entry(node).or_default();
            self.found(node).is_some()
        }
    }

    pub fn take_sought_key(&mut self, verified: &Verified) {
        if let Some(enclosed) = &verified.notice().0.certificate
            && self.found(enclosed.node).is_none()
        {
            self.sought.entry(enclosed.node).and_modify(|found| *found = Some(enclosed.clone()));
        }
    }

    pub(crate) fn found_key(&self, flow: &FlowId) -> Option<FlowKey> {
        Some(self.credentials.pair_keys(self.found(flow.destination)?).next()?.flow_key(flow))
    }

    fn found(&self, node: NodeId) -> Option<&Certificate> {
        self.sought.get(&node)?.as_deref().filter(|one| !self.is_revoked(node, one.generation))
    }
}
