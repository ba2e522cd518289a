//! A cancellation travels and is mirrored like a message. Whoever holds one drops its copies of what it cancels, so that
//! they do not race it to the destination when the source is gone.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, Ranges, Seq};
use embermesh_wire::control::Control;

use crate::core::{Core, every_epoch_of};
use crate::flow::{Held, Proof};
use crate::notes::Origin;
use crate::piece::{SealKind, Span};

/// What the control messages that are held here cancel, by their flow.
#[derive(Default)]
pub struct Cancellations(BTreeMap<FlowId, Parsed>);

#[derive(Default)]
struct Parsed {
    pieces: Ranges,
    /// By the piece that says so.
    cancelled: BTreeMap<Seq, (FlowId, Ranges)>,
}

impl Cancellations {
    /// Forgets the pieces of a control flow that are no longer `held`, and returns those that have yet to be read.
    fn review(&mut self, id: FlowId, held: Ranges) -> Ranges {
        if held.is_empty() {
            self.0.remove(&id);
            return held;
        }
        let read = self.0.entry(id).or_default();
        read.cancelled.retain(|&seq, _| held.contains(seq));
        let unread = held.without(&read.pieces);
        read.pieces = held;
        unread
    }

    fn of(&self, id: FlowId) -> Ranges {
        let all = self.0.range(every_epoch_of(FlowId { class: Class::Control, ..id }));
        let of_flow = all.flat_map(|(_, read)| read.cancelled.values()).filter(|(flow, _)| *flow == id);
        of_flow.flat_map(|(_, pieces)| pieces.iter()).collect()
    }
}

impl Core {
    pub(super) fn heed_cancellations(&mut self, id: FlowId) {
        if id.class != Class::Control {
            let cancelled = self.relay.cancellations.of(id);
            if self.flows.get(&id).is_some_and(|flow| !flow.held().intersection(&cancelled).is_empty()) {
                self.drop_cancelled(id, &cancelled);
            }
            return;
        }
        let held = self.flows.get(&id).map(|flow| flow.held().clone()).unwrap_or_default();
        let unread = self.relay.cancellations.review(id, held);
        let unread: Vec<Held> = self.flows.get(&id).into_iter().flat_map(|flow| flow.among(&unread)).copied().collect();
        for held in unread {
            let Some((flow, spans)) = self.read_cancellation(id, &held) else { continue };
            if id.source == self.me && held.origin == Origin::Received {
                self.source().resume_cancellation(flow, &spans, held.stamp);
            }
            let pieces = spans.iter().map(Span::pieces).collect();
            self.relay.cancellations.0.entry(id).or_default().cancelled.insert(held.seq, (flow, pieces));
            self.dirty.insert(flow);
        }
    }

    /// A source's own copies stay until it has noted that their outcomes are awaited.
    fn drop_cancelled(&mut self, id: FlowId, cancelled: &Ranges) {
        let own = self.flows[&id].among(cancelled).filter(|held| held.origin != Origin::Received);
        let own: Ranges = own.map(|held| held.seq).collect();
        if let Some(flow) = self.flows.get_mut(&id) {
            // The neighbours that have copies stay known, so that the destination's notice still finds them.
            flow.discard(&cancelled.without(&own), Proof::Cancellation(cancelled), &mut self.vault);
        }
    }

    /// The messages that this piece ends before their time, if it is a question that their source has signed.
    fn read_cancellation(&mut self, id: FlowId, held: &Held) -> Option<(FlowId, Vec<Span>)> {
        let piece = self.vault.get_piece(held.record)?.piece;
        let Ok(Control::Close { flow, mut spans }) = Control::read(piece.body()) else { return None };
        spans.retain(|span| span.ends_in_s > 0);
        let is_sound = !spans.is_empty()
            && (flow.source, flow.destination) == (id.source, id.destination)
            && flow.class != Class::Control
            && piece.head.seal != SealKind::Tag;
        let is_signed = is_sound
            && if id.source == self.me {
                self.keyring.is_own(&id, &piece)
            } else {
                self.keyring.is_genuine(&id, &piece)
            };
        is_signed.then_some((flow, spans))
    }
}
