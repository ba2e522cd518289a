//! A workload, indexed for playing it.

use std::time::Duration;

use embermesh_bundle::{Class, Instant, NodeId};
use embermesh_workload::{Message, Node, Workload};
use rustc_hash::FxHashMap;

/// A message's number in the run record.
pub type Msg = u32;

pub struct Script {
    pub workload: Workload,
    node_indices: FxHashMap<NodeId, usize>,
    /// For each row of traffic, the number of its first message.
    first_of_row: Vec<Msg>,
    row_of_message: Vec<u32>,
    /// For each node, the rows of traffic that it sends.
    rows_of_node: Vec<Vec<usize>>,
}

impl Script {
    pub fn new(workload: Workload) -> Self {
        let node_indices: FxHashMap<_, _> = workload.nodes.iter().map(|node| node.id).zip(0..).collect();
        let mut rows_of_node = vec![Vec::new(); workload.nodes.len()];
        let (mut first_of_row, mut row_of_message) = (Vec::new(), Vec::new());
        for (index, row) in workload.traffic.iter().enumerate() {
            rows_of_node[node_indices[&row.from]].push(index);
            first_of_row.push(row_of_message.len() as Msg);
            row_of_message.extend(std::iter::repeat_n(index as u32, row.count as usize));
        }
        Self { workload, node_indices, first_of_row, row_of_message, rows_of_node }
    }

    /// Where one of the workload's nodes stands in its list.
    pub fn index_of(&self, node: NodeId) -> usize {
        self.node_indices[&node]
    }

    pub fn node(&self, node: NodeId) -> Option<&Node> {
        self.node_indices.get(&node).map(|&index| &self.workload.nodes[index])
    }

    /// A workload's task senders and planners are certified as issuers.
    pub fn is_issuer(&self, node: NodeId) -> bool {
        self.rows_of_node[self.index_of(node)].iter().any(|&row| self.workload.traffic[row].kind == Class::Task)
            || self.workload.plans.iter().any(|row| row.by == node)
    }

    pub fn message_count(&self) -> usize {
        self.row_of_message.len()
    }

    pub fn message(&self, msg: Msg) -> Message {
        let row = self.row_of_message[msg as usize] as usize;
        self.workload.traffic[row].message(u64::from(msg - self.first_of_row[row]))
    }

    /// The first message of each row that `node` sends.
    pub(crate) fn first_messages(&self, node: NodeId) -> impl Iterator<Item = Msg> {
        let rows = self.rows_of_node[self.index_of(node)].iter();
        rows.filter(|&&row| self.workload.traffic[row].count > 0).map(|&row| self.first_of_row[row])
    }

    pub(crate) fn next_in_row(&self, msg: Msg) -> Option<Msg> {
        (self.row_of_message.get(msg as usize + 1) == Some(&self.row_of_message[msg as usize])).then_some(msg + 1)
    }
}

/// The moment of a workload's time, in a run whose clock started at `zero`. Earlier times give `zero`.
pub fn after(zero: Instant, at_s: f64) -> Instant {
    zero + Duration::from_micros((at_s * 1e6).round() as u64)
}
