//! This node's control messages that have yet to arrive, from any start. Whoever might say something again looks here
//! first, so that nothing piles up for a node that is out of reach.
//!
//! The table is never stored. Each entry is read from its message when it is first wanted.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use embermesh_bundle::{Class, FlowId, MessageId, NodeId, Ranges, Seq, Wire};
use embermesh_clock::Stamp;
use embermesh_keyring::plain_body;
use embermesh_wire::control::{BRIEF_LIFETIME, Control};

use crate::flow::every_epoch_of;
use crate::io::Io;

/// What one control message says, in short.
pub struct Gist {
    tag: u8,
    pub sent: Stamp,
    /// The messages whose outcomes it asks for.
    pub asks_about: Option<(FlowId, Ranges)>,
    /// A cancellation asks too. But one that may stay for weeks must not keep other questions back, so it counts as none.
    pub is_question: bool,
}

impl Gist {
    /// `start` is the body of the first piece, which has all of a question.
    fn of(start: &[u8], sent: Stamp) -> Option<Self> {
        let mut gist = Self { tag: *start.first()?, sent, asks_about: None, is_question: false };
        if let Ok(close @ Control::Close { flow, spans, .. }) = &Control::read(start) {
            gist.asks_about = Some((*flow, spans.iter().map(|span| span.pieces()).collect()));
            gist.is_question = close.cancels_for() <= BRIEF_LIFETIME;
        }
        Some(gist)
    }
}

#[derive(Default)]
pub struct Underway(BTreeMap<MessageId, Gist>);

impl Underway {
    /// A message that damage has made unreadable is left out, since it will say nothing to its destination either.
    pub fn to(&mut self, destination: NodeId, io: &mut Io) -> impl Iterator<Item = (&MessageId, &Gist)> + use<'_> {
        let flows = every_epoch_of(FlowId { destination, source: io.me, class: Class::Control, epoch: io.epoch });
        let ids = MessageId { flow: *flows.start(), seq: 0 }..=MessageId { flow: *flows.end(), seq: Seq::MAX };
        self.0.extract_if(ids.clone(), |&id, _| !can_leave(id, io)).for_each(drop);
        for (&flow, pieces) in io.flows.range(flows) {
            for first in pieces.all().filter(|held| held.is_first) {
                if let Entry::Vacant(entry) = self.0.entry(MessageId { flow, seq: first.seq })
                    && let Some(stored) = io.vault.get_piece(first.record)
                    && let Some(gist) = plain_body(&stored.piece).and_then(|body| Gist::of(&body, first.stamp))
                {
                    entry.insert(gist);
                }
            }
        }
        self.0.range(ids)
    }

    /// The messages of the same kind as `control`.
    pub fn like(
        &mut self,
        control: &Control,
        destination: NodeId,
        io: &mut Io,
    ) -> impl Iterator<Item = MessageId> + use<'_> {
        let tag = control.to_bytes()[0];
        self.to(destination, io).filter(move |(_, gist)| gist.tag == tag).map(|(&id, _)| id)
    }

    pub fn forget_arrived(&mut self, io: &Io) {
        self.0.retain(|&id, _| can_leave(id, io));
    }
}

fn can_leave(id: MessageId, io: &Io) -> bool {
    io.flows.get(&id.flow).is_some_and(|flow| flow.held().contains(id.seq) && !flow.damaged().contains(id.seq))
}
