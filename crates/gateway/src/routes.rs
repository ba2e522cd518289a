//! Which way a bundle goes, and how mesh nodes and classes are written as endpoints.

use std::ops::RangeInclusive;
use std::str::FromStr;

use embermesh_bundle::{BadName, Class, NodeId};
use hardy_bpv7::eid::{self, IpnNodeId};
use serde::Deserialize;

use crate::bp::Eid;

/// The service number of a mesh node's endpoint names the class.
const SERVICES: [(u32, Class); 4] = [(1, Class::Task), (2, Class::Alert), (3, Class::Reading), (4, Class::Bulk)];

pub fn node_endpoint(node: NodeId) -> Eid {
    IpnNodeId { allocator_id: 0, node_number: node.0 }.into()
}

pub fn class_endpoint(node: NodeId, class: Class) -> Eid {
    let service_number = SERVICES.iter().find(|(_, it)| *it == class).map_or(0, |&(service, _)| service);
    Eid::Ipn { fqnn: IpnNodeId { allocator_id: 0, node_number: node.0 }, service_number }
}

/// The inverse of [`class_endpoint`].
pub fn node_and_class(endpoint: &Eid) -> Option<(NodeId, Class)> {
    let (Eid::Ipn { fqnn, service_number } | Eid::LegacyIpn { fqnn, service_number }) = endpoint else { return None };
    let &(_, class) = SERVICES.iter().find(|(service, _)| service == service_number)?;
    // No node has the number 0, which the mesh would take to mean the best post.
    (fqnn.allocator_id == 0 && fqnn.node_number != 0).then_some((NodeId(fqnn.node_number), class))
}

/// A set of bundle nodes: `ipn:9`, `ipn:100-199`, `ipn:977000.1-5` with an allocator, `dtn://name`, or `*`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub enum Nodes {
    Ipn { allocator: u32, numbers: RangeInclusive<u32> },
    Dtn(String),
    All,
}

impl Nodes {
    pub fn only(node: &eid::NodeId) -> Option<Self> {
        match node {
            eid::NodeId::Ipn(it) => {
                Some(Self::Ipn { allocator: it.allocator_id, numbers: it.node_number..=it.node_number })
            }
            eid::NodeId::Dtn(it) => Some(Self::Dtn(it.node_name.to_string())),
            eid::NodeId::LocalNode => None,
        }
    }

    pub fn mesh_node(node: NodeId) -> Self {
        Self::Ipn { allocator: 0, numbers: node.0..=node.0 }
    }

    fn contains(&self, node: &eid::NodeId) -> bool {
        match (self, node) {
            (Self::Ipn { allocator, numbers }, eid::NodeId::Ipn(node)) => {
                *allocator == node.allocator_id && numbers.contains(&node.node_number)
            }
            (Self::Dtn(name), eid::NodeId::Dtn(node)) => *name == *node.node_name,
            (Self::All, eid::NodeId::Ipn(_) | eid::NodeId::Dtn(_)) => true,
            _ => false,
        }
    }

    fn count(&self) -> u64 {
        match self {
            Self::Ipn { numbers, .. } => u64::from(numbers.end() - numbers.start()) + 1,
            Self::Dtn(_) => 1,
            Self::All => u64::MAX,
        }
    }
}

impl FromStr for Nodes {
    type Err = BadName;

    fn from_str(text: &str) -> Result<Self, BadName> {
        let ipn = || {
            let rest = text.strip_prefix("ipn:")?;
            let (allocator, numbers) = rest.split_once('.').unwrap_or(("0", rest));
            let (first, last) = numbers.split_once('-').unwrap_or((numbers, numbers));
            // No node has the number 0, so "ipn:9.0" is a node id written where a set belongs.
            let numbers =
                Some(first.parse().ok()?..=last.parse().ok()?).filter(|it| !it.is_empty() && *it.start() > 0)?;
            Some(Self::Ipn { allocator: allocator.parse().ok()?, numbers })
        };
        let dtn = || {
            let name = text.strip_prefix("dtn://")?.trim_end_matches('/');
            (!name.is_empty() && !name.contains('/')).then(|| Self::Dtn(name.to_owned()))
        };
        let expected = "a set of nodes, such as ipn:9, ipn:100-199, dtn://name or *";
        let nodes = (text == "*").then_some(Self::All).or_else(ipn).or_else(dtn);
        nodes.ok_or_else(|| BadName { found: text.to_owned(), expected })
    }
}

impl TryFrom<String> for Nodes {
    type Error = BadName;

    fn try_from(text: String) -> Result<Self, BadName> {
        text.parse()
    }
}

/// A peer's place in the settings.
pub type PeerIndex = usize;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hop {
    /// The gateway itself.
    Own,
    Peer(PeerIndex),
    /// Another gateway, which gets the whole bundle as the body of a mesh message.
    Gateway(NodeId),
    /// The application of a mesh node, which gets only the payload.
    Application,
}

#[derive(Clone, Debug, Default)]
pub struct Routes(Vec<(Nodes, Hop)>);

impl Routes {
    pub fn add(&mut self, nodes: Nodes, hop: Hop) {
        self.0.push((nodes, hop));
    }

    /// The smallest set that holds the endpoint's node decides. Among equals, the first added does.
    pub fn hop(&self, endpoint: &Eid) -> Option<Hop> {
        let node = endpoint.to_node_id().ok()?;
        let matching = self.0.iter().filter(|(nodes, _)| nodes.contains(&node));
        matching.min_by_key(|(nodes, _)| nodes.count()).map(|&(_, hop)| hop)
    }
}
