//! What comes in from mesh applications, and leaves as bundles.

use std::time::Duration;

use embermesh_bundle::{Class, MessageId, Wire};
use embermesh_node::api::Delivery;
use hardy_bpv7::dtn_time::DtnTime;

use super::labels::{class_of, is_export};
use super::{Agent, Rejection, dating, identity};
use crate::bp::{Bundle, CreationTimestamp, Eid, FragmentInfo, HopInfo, Id, Type, millis};
use crate::routes::{class_endpoint, node_and_class};
use crate::settings::Peer;
use crate::spool::{Digest, Origin, Parcel};

const EXPORT_HOP_LIMIT: u64 = 64;
const EXPORT_FRAGMENT_BYTES: u64 = 1 << 20;

impl Agent {
    pub fn has_room_for_the_mesh(&self) -> bool {
        self.spool.has_room_for(Origin::Mesh)
    }

    /// How much of a message to export at a time. Security and custody both need a whole bundle.
    pub fn export_step_bytes(&self, class: Class, len: u64) -> u64 {
        let needs_whole = self.export_peer(class).is_some_and(|peer| peer.custody || !peer.keys.is_empty());
        let limit = self.settings.max_bundle_bytes;
        if len <= limit || needs_whole { len } else { EXPORT_FRAGMENT_BYTES.min(limit) }
    }

    pub fn has_room_to_export(&self, len: u64) -> bool {
        self.spool.fits(Origin::Mesh, len)
    }

    /// Exports a whole message before its turn, and remembers not to do so again then. Returns whether it did.
    pub fn export_ahead(&mut self, message: &Delivery) -> bool {
        let has_room = self.spool.has_room_ahead(message.id.flow.class == Class::Alert);
        let spooled = message.body.clone().filter(|_| has_room).map(|body| self.spool_export(message, 0, body));
        if let Some(Ok((digest, true))) = spooled {
            self.spool.remember_ahead(digest);
        }
        matches!(spooled, Some(Ok(_)))
    }

    /// Expands a mesh message into a bundle, or the `part` of it at `offset` into a fragment.
    pub fn export(&mut self, message: &Delivery, offset: u64, part: Vec<u8>) -> Result<(), Rejection> {
        self.spool_export(message, offset, part).map(|(digest, _)| self.spool.handle_turn(digest))
    }

    /// No turn is still to come. A node that has lost its disk does not serve again what went ahead.
    pub fn handle_empty_inbox(&mut self) {
        self.spool.exports_ahead().into_iter().for_each(|digest| self.spool.handle_turn(digest));
    }

    /// Returns the bundle's name, and whether it is new to the spool.
    fn spool_export(&mut self, message: &Delivery, offset: u64, part: Vec<u8>) -> Result<(Digest, bool), Rejection> {
        let flow = message.id.flow;
        let is_fragment = part.len() as u64 != message.len;
        let created = if is_fragment { self.date_fragments_of(message) } else { None };
        let first_number = (Digest::of(&flow.to_bytes()).bits() as u64) >> 2;
        let id = Id {
            source: class_endpoint(flow.source, flow.class),
            timestamp: CreationTimestamp::from_parts(created, first_number.wrapping_add(message.id.seq)),
            fragment_info: is_fragment.then_some(FragmentInfo { offset, total_adu_length: message.len }),
        };
        let export = &self.settings.export;
        // However long the message took to get here, it has the whole export lifetime still to go. But no task may run late.
        let lifetime = export.lifetime() + Duration::from_secs(message.age.as_secs());
        let lifetime = if flow.class == Class::Task { lifetime.min(message.lifetime) } else { lifetime };
        let mut bundle = Bundle::new(id, export.destination(flow.class).clone(), Eid::Null, lifetime, part);
        bundle.primary.flags.do_not_fragment = self.export_peer(flow.class).is_some_and(|peer| peer.custody);
        bundle.set(Type::HopCount, &HopInfo { limit: EXPORT_HOP_LIMIT, count: 0 });
        let digest = identity(&bundle);
        if self.spool.knows(&digest) {
            return Ok((digest, false));
        }
        self.require_room(Origin::Mesh, Some(flow.class))?;
        let stays_undated = if is_fragment { created.is_none() } else { !self.trusts_its_date() };
        let age = if stays_undated { dating::leave_undated(&mut bundle, message.age) } else { message.age };
        let ticket = self.hold(Origin::Mesh, &bundle, age, None)?;
        if flow.class == Class::Task {
            self.spool.put_task(ticket, message.id).inspect_err(|_| self.discard(ticket)).or(Err(Rejection::Full))?;
        }
        Ok((digest, true))
    }

    /// The exported tasks that were given up. Their issuers have heard `delivered`, and are owed a result.
    pub fn abandoned_tasks(&self) -> Vec<MessageId> {
        self.spool.abandoned().collect()
    }

    pub fn handle_issuer_told(&mut self, task: MessageId) {
        self.spool.forget_abandoned(task);
    }

    /// An export's source has heard `delivered`, so the export waits however long its peer is away. Only a task must end.
    pub(super) fn is_renewable(&self, parcel: &Parcel, bundle: &Bundle) -> bool {
        is_export(parcel, bundle) && class_of(&self.routes, parcel.origin, bundle) != Some(Class::Task)
    }

    /// What the next node has refused for a whole lifetime must not keep out what it would take.
    pub(super) fn must_make_room(&self, parcel: &Parcel) -> bool {
        self.refused.contains(&parcel.ticket)
            && self.clock_ms.saturating_sub(parcel.arrived_ms) >= 2 * self.renewal_step_ms()
            && self.spool.is_half_full(Origin::Mesh)
    }

    /// Each time half of its lifetime has passed in the spool, an export gets the lifetime and the destination of a new one.
    pub(super) fn renew(&self, parcel: &Parcel, bundle: &mut Bundle) {
        let Some(next_ms) = self.next_renewal_ms(parcel, bundle) else { return };
        let (export, primary) = (&self.settings.export, &mut bundle.primary);
        let held_ms = next_ms - self.renewal_step_ms() - parcel.arrived_ms;
        let lifetime = Duration::from_millis(parcel.age_on_arrival_ms + held_ms) + export.lifetime();
        let class = node_and_class(&primary.id.source).filter(|_| held_ms > 0);
        let destination = class.map_or(&primary.destination, |(_, class)| export.destination(class)).clone();
        primary.readdress(destination, primary.lifetime.max(lifetime));
    }

    pub(super) fn next_renewal_ms(&self, parcel: &Parcel, bundle: &Bundle) -> Option<u64> {
        let held_ms = self.clock_ms.saturating_sub(parcel.arrived_ms);
        let next_ms = parcel.arrived_ms + (held_ms + 1).next_multiple_of(self.renewal_step_ms());
        self.is_renewable(parcel, bundle).then_some(next_ms)
    }

    fn renewal_step_ms(&self) -> u64 {
        millis(self.settings.export.lifetime()) / 2
    }

    fn date_fragments_of(&mut self, message: &Delivery) -> Option<DtnTime> {
        self.exporting.take_if(|(id, _)| *id != message.id);
        let created = dating::created(self.wall_ms, message.age).filter(|_| self.trusts_its_date());
        self.exporting.get_or_insert((message.id, created)).1
    }

    fn export_peer(&self, class: Class) -> Option<&Peer> {
        self.next_peer(self.routes.hop(self.settings.export.destination(class))?)
    }
}
