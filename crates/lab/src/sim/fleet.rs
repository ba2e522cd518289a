//! The authority of a simulated fleet, and who has which keys.

use embermesh_bundle::NodeId;
use embermesh_trust::{Authority, Certificate, Credentials, Decree, RevocationPage, Revocations, Roster, Ruling};
use embermesh_workload::Node;

use super::Options;
use crate::Script;

pub struct Fleet {
    authority: Authority,
    /// What credentials list. A node learns of all other keys from decrees.
    founders: Roster,
    /// With the joint key, once that has been changed.
    all: Roster,
    newcomer: Option<NodeId>,
}

impl Fleet {
    pub(super) fn found(script: &Script, options: Options, seed: [u8; 32]) -> Self {
        let authority = Authority::from_seed(seed);
        let authority = if options.admits_old_releases { authority.admitting_old_releases() } else { authority };
        let nodes = script.workload.nodes.iter();
        let certify = |node: &Node| match script.workload.is_leaf(node.id) {
            true => authority.certify_leaf(node.id, 0),
            false => authority.certify(node.id, node.role, script.is_issuer(node.id), 0),
        };
        let all: Roster = nodes.map(certify).collect();
        let founders = all.iter().filter(|one| Some(one.node) != options.newcomer).cloned().collect();
        Self { authority, founders, all, newcomer: options.newcomer }
    }

    /// Its first certificate.
    pub fn newcomer(&self) -> Option<Certificate> {
        self.all.generations(self.newcomer?).last().cloned()
    }

    /// The node's newest.
    pub fn certificate(&self, node: NodeId) -> Certificate {
        self.all.get(node).cloned().unwrap_or_else(|| self.authority.certify_joint_key(0))
    }

    pub fn decree(&self, ruling: Ruling) -> Decree {
        self.authority.decree(ruling)
    }

    pub fn list(&self, all: Revocations) -> Vec<RevocationPage> {
        self.authority.list(all)
    }

    pub(super) fn rotate(&mut self, node: NodeId) {
        self.all.insert(self.authority.certify_successor(&self.certificate(node)));
    }

    pub(super) fn credentials(&self, node: NodeId) -> Credentials {
        let own @ Certificate { role, issuer, generation, .. } = self.certificate(node);
        let mut roster = self.founders.clone();
        if roster.get(node) != Some(&own) {
            roster.insert(own);
        }
        let credentials = self.authority.enrol(node, role, issuer, generation, &roster);
        match self.all.get(NodeId::ANY_POST) {
            Some(joint) => self.authority.give_joint_key(&credentials, joint.generation),
            None => credentials,
        }
    }
}
