//! The flows that this start of the node is numbering.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_bundle::{Epoch, FlowId, MessageId, Seq};

use super::fates::Fates;
use super::numbering::{BookingState, Numbering};

pub struct Numbers {
    this_start: Epoch,
    flows: BTreeMap<FlowId, Numbering>,
}

impl Numbers {
    pub fn new(this_start: Epoch) -> Self {
        Self { this_start, flows: BTreeMap::new() }
    }

    pub fn get(&self, flow: FlowId) -> Option<&Numbering> {
        self.flows.get(&flow)
    }

    pub fn get_mut(&mut self, flow: FlowId) -> Option<&mut Numbering> {
        self.flows.get_mut(&flow)
    }

    /// Begins the flow if need be.
    pub fn of(&mut self, flow: FlowId) -> &mut Numbering {
        self.flows.entry(flow).or_default()
    }

    pub fn next_seq(&self, flow: FlowId) -> Seq {
        self.get(flow).map_or(0, Numbering::next)
    }

    pub fn standing(&self, flow: FlowId, pieces: Range<Seq>, fates: &Fates) -> BookingState {
        let standing = match self.get(flow) {
            _ if flow.epoch != self.this_start => BookingState::Forgotten,
            Some(numbering) => numbering.standing(pieces.clone()),
            None => BookingState::NeverGiven,
        };
        match standing {
            BookingState::Forgotten if fates.ended.has_lapsed(MessageId { flow, seq: pieces.start }) => {
                BookingState::Lapsed
            }
            _ => standing,
        }
    }
}
