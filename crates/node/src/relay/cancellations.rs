//! A cancellation travels and is mirrored like a message. Whoever holds one drops its copies of what it cancels, so that
//! they do not race it to the destination when the source is gone.

use std::collections::BTreeMap;

use embermesh_bundle::{Class, FlowId, Ranges, Seq};
use embermesh_vault::Origin;
use embermesh_wire::control::Control;
use embermesh_wire::piece::{SealKind, Span};

use super::ends::Ends;
use crate::common::Common;
use crate::flow::{Held, Proof, every_epoch_of};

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
    pub(super) fn heed(&mut self, common: &mut Common, ends: &mut dyn Ends, id: FlowId) {
        if id.class != Class::Control {
            let cancelled = self.of(id, common);
            if common.flows.get(&id).is_some_and(|flow| !flow.held().intersection(&cancelled).is_empty()) {
                drop_cancelled(common, id, &cancelled);
            }
            return;
        }
        let held = common.flows.get(&id).map(|flow| flow.held().clone()).unwrap_or_default();
        let unread = self.review(id, held);
        let unread: Vec<Held> =
            common.flows.get(&id).into_iter().flat_map(|flow| flow.among(&unread)).copied().collect();
        for held in unread {
            let Some((flow, spans)) = read_cancellation(common, id, &held) else { continue };
            if id.source == common.me && held.origin == Origin::Received {
                ends.resume_cancellation(common, flow, &spans, held.stamp);
            }
            let pieces = spans.iter().map(Span::pieces).collect();
            self.0.entry(id).or_default().cancelled.insert(held.seq, (flow, pieces));
            common.dirty.insert(flow);
        }
    }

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

    fn of(&self, id: FlowId, common: &Common) -> Ranges {
        let told = if self.0.is_empty() { Vec::new() } else { common.keyring.destinations_of(id) };
        let controls = told.into_iter().map(|destination| FlowId { destination, class: Class::Control, ..id });
        let all = controls.flat_map(|control| self.0.range(every_epoch_of(control)));
        let of_flow = all.flat_map(|(_, read)| read.cancelled.values()).filter(|(flow, _)| *flow == id);
        of_flow.flat_map(|(_, pieces)| pieces.iter()).collect()
    }
}

/// A source's own copies stay until it has noted that their outcomes are awaited.
fn drop_cancelled(common: &mut Common, id: FlowId, cancelled: &Ranges) {
    let own = common.flows[&id].among(cancelled).filter(|held| held.origin != Origin::Received);
    let own: Ranges = own.map(|held| held.seq).collect();
    if let Some(flow) = common.flows.get_mut(&id) {
        // The neighbours that have copies stay known, so that the destination's notice still finds them.
        flow.discard(&cancelled.without(&own), Proof::Cancellation(cancelled), &mut common.vault);
    }
}

/// The messages that this piece ends before their time, if it is a question that their source has signed.
fn read_cancellation(common: &mut Common, id: FlowId, held: &Held) -> Option<(FlowId, Vec<Span>)> {
    let piece = Some(common.vault.get_piece(held.record)?.piece).filter(|piece| piece.coding.is_plain())?;
    let Ok(Control::Close { flow, mut spans, .. }) = Control::read(piece.body()) else { return None };
    spans.retain(|span| span.ends_in_s > 0);
    let is_sound = !spans.is_empty()
        && flow.source == id.source
        && common.keyring.ends_at(flow, id.destination)
        && flow.class != Class::Control
        && piece.head.seal != SealKind::Tag;
    let is_signed = is_sound
        && if id.source == common.me {
            // Its own recall cancels nothing.
            piece.head.is_understood() && common.keyring.is_own(&id, &piece)
        } else {
            common.keyring.is_genuine(&id, &piece)
        };
    is_signed.then_some((flow, spans))
}
