//! What a post has of a backlog of readings, so that their many holders send only the rest.

use alloc::vec::Vec;

use embermesh_bundle::{FlowId, NodeId, Ranges, Wire, wire_struct};

use crate::MOST_RANGES;

/// Some 300 flows. More would take too much of a channel that is already full.
const MOST_BYTES: usize = 6 << 10;

/// It is not signed, so it can only put off sending, and only at a node that has asked for it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inventory {
    pub post: NodeId,
    pub age_ms: u16,
    /// Whether the post has nothing of the flows that are not listed.
    pub is_whole: bool,
    flows: Vec<(FlowId, Ranges)>,
}
wire_struct!(Inventory { post, age_ms, is_whole, flows });

impl Inventory {
    /// Takes as many of the `flows` as fit.
    pub fn new(post: NodeId, flows: impl IntoIterator<Item = (FlowId, Ranges)>) -> Self {
        let (mut inventory, mut bytes) = (Self { post, age_ms: 0, is_whole: true, flows: Vec::new() }, 0);
        for (id, mut pieces) in flows {
            let entry = (id, pieces.split_lowest(MOST_RANGES));
            bytes += entry.to_bytes().len();
            if bytes > MOST_BYTES {
                inventory.is_whole = false;
                break;
            }
            inventory.flows.push(entry);
        }
        inventory
    }

    /// What the post has of a flow, if this says.
    pub fn of(&self, id: FlowId) -> Option<Ranges> {
        let listed = self.flows.iter().find(|(listed, _)| *listed == id);
        listed.map(|(_, pieces)| pieces.clone()).or_else(|| self.is_whole.then(Ranges::default))
    }

    pub(crate) fn most_ranges(&self) -> usize {
        self.flows.iter().map(|(_, pieces)| pieces.iter().len()).max().unwrap_or(0)
    }
}

#[cfg(test)]
#[test]
fn an_inventory_that_is_cut_short_says_nothing_of_the_rest() {
    let (post, class, epoch) = (NodeId(1), embermesh_bundle::Class::Reading, embermesh_bundle::Epoch::new(7));
    let flow = |source| FlowId { destination: post, source: NodeId(source), class, epoch };
    let listing = |count| Inventory::new(post, (0..count).map(|source| (flow(source), (3..9).into())));
    let (whole, cut_short) = (listing(100), listing(5000));
    assert_eq!([whole.of(flow(99)), whole.of(flow(100))], [Some((3..9).into()), Some(Ranges::default())]);
    assert_eq!([cut_short.of(flow(99)), cut_short.of(flow(4999))], [Some((3..9).into()), None]);
    assert!(cut_short.to_bytes().len() < MOST_BYTES + 20);
}
