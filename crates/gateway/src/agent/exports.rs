//! What comes in from mesh applications, and leaves as bundles.

use std::time::Duration;

use embermesh_bundle::{Class, MessageId, Wire};
use embermesh_node::api::Delivery;
use hardy_bpv7::dtn_time::DtnTime;

use super::labels::{class_of, is_adopted, is_export};
use super::parts::JOINING_TIME;
use super::{Agent, Rejection, dating, identity};
use crate::bp::{Bundle, CreationTimestamp, DTN_EPOCH_UNIX_MS, Eid, FragmentInfo, HopInfo, Id, Type, millis};
use crate::routes::{class_endpoint, node_and_class};
use crate::settings::Peer;
use crate::spool::{Digest, Kind, Moment, Origin, Parcel};

const EXPORT_HOP_LIMIT: u64 = 64;
const EXPORT_FRAGMENT_BYTES: u64 = 1 << 20;

impl Agent {
    pub fn has_room_for_exports(&self, class: Class) -> bool {
        self.require_room(Kind { origin: Origin::Mesh, class: Some(class), is_export: true }).is_ok()
    }

    pub fn has_room_for_other_gateways_files(&self) -> bool {
        self.require_room(Kind { origin: Origin::Mesh, class: Some(Class::Bulk), is_export: false }).is_ok()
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

    /// The node has taken the acknowledgement of a message that went ahead, and so will not serve it.
    pub fn handle_acknowledged_ahead(&mut self, message: MessageId) {
        self.spool.handle_turn(name_of(message));
    }

    /// This message is wholly in the spool, and is to be acknowledged by its id.
    pub fn handle_taken_ahead(&mut self, message: MessageId) {
        if !self.has_taken(message) {
            self.spool.remember_ahead(name_of(message));
        }
    }

    /// It answers only for messages that the stored position has not passed.
    pub fn has_taken(&self, message: MessageId) -> bool {
        self.spool.knows(&name_of(message))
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
        let fragment = is_fragment.then_some(FragmentInfo { offset, total_adu_length: message.len });
        let id = export_id(message.id, created, fragment);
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
        self.has_room_for_exports(flow.class).then_some(()).ok_or(Rejection::Full)?;
        let stays_undated = if is_fragment { created.is_none() } else { !self.trusts_its_date() };
        let age = if stays_undated { dating::leave_undated(&mut bundle, message.age) } else { message.age };
        self.hold_export(Origin::Mesh, &bundle, age, (flow.class == Class::Task).then_some(message.id))?;
        Ok((digest, true))
    }

    /// Spools a bundle together with the mesh task that it was made of, if any.
    pub(super) fn hold_export(
        &mut self,
        origin: Origin,
        bundle: &Bundle,
        age: Duration,
        task: Option<MessageId>,
    ) -> Result<(), Rejection> {
        let ticket = self.hold(origin, bundle, age, None)?;
        let stored = task.map_or(Ok(()), |task| self.spool.put_task(ticket, task));
        stored.inspect_err(|_| self.discard(ticket)).or(Err(Rejection::Full))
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
        let origin = parcel.origin;
        (is_export(origin, bundle) || is_adopted(origin, bundle))
            && parcel.joins.is_none()
            && class_of(&self.routes, origin, bundle) != Some(Class::Task)
    }

    /// Each time half of its lifetime has passed in the spool, an export gets the lifetime and the destination of a new one.
    /// One that is adopted keeps its destination.
    pub(super) fn renew(&self, parcel: &Parcel, bundle: &mut Bundle, at: Moment) {
        if !self.is_renewable(parcel, bundle) {
            return;
        }
        let (is_own, export, primary) = (is_export(parcel.origin, bundle), &self.settings.export, &mut bundle.primary);
        let held_ms = self.renewed_after_ms(parcel, at);
        // Only its own gateway can give it a new date, and some peers go by that.
        let created = primary.id.timestamp.creation_time().filter(|_| !is_own);
        let today_ms = u64::try_from(self.witnesses.date_ms(at).end() - DTN_EPOCH_UNIX_MS).unwrap_or(0);
        let by_date_ms = created.map_or(0, |created| today_ms.saturating_sub(created.millisecs()));
        let age = Duration::from_millis(parcel.age_on_arrival_ms.saturating_add(held_ms).max(by_date_ms));
        let lifetime = age + export.lifetime() + JOINING_TIME * primary.flags.is_fragment.into();
        let class = node_and_class(&primary.id.source).filter(|_| is_own && held_ms > 0);
        let destination = class.map_or(&primary.destination, |(_, class)| export.destination(class)).clone();
        primary.readdress(destination, primary.lifetime.max(lifetime));
    }

    pub(super) fn next_renewal_ms(&self, parcel: &Parcel, bundle: &Bundle) -> Option<u64> {
        let next_ms = parcel.arrived_ms + self.renewed_after_ms(parcel, self.now()) + self.renewal_step_ms();
        self.is_renewable(parcel, bundle).then_some(next_ms)
    }

    /// How long the export had been held when it was last renewed.
    fn renewed_after_ms(&self, parcel: &Parcel, at: Moment) -> u64 {
        at.clock_ms.saturating_sub(parcel.arrived_ms) / self.renewal_step_ms() * self.renewal_step_ms()
    }

    fn renewal_step_ms(&self) -> u64 {
        millis(self.settings.export.lifetime()) / 2
    }

    fn date_fragments_of(&mut self, message: &Delivery) -> Option<DtnTime> {
        let created = dating::created(self.wall_ms, message.age).filter(|_| self.trusts_its_date());
        self.spool.date_fragments(message.id, created.map(|it| it.millisecs())).map(DtnTime::new)
    }

    fn export_peer(&self, class: Class) -> Option<&Peer> {
        self.next_peer(self.routes.hop(self.settings.export.destination(class))?)
    }
}

/// The name of the message's export, unless that goes in fragments.
fn name_of(message: MessageId) -> Digest {
    identity(&Bundle::new(export_id(message, None, None), Eid::Null, Eid::Null, Duration::ZERO, Vec::new()))
}

fn export_id(message: MessageId, created: Option<DtnTime>, fragment_info: Option<FragmentInfo>) -> Id {
    let first_number = (Digest::of(&message.flow.to_bytes()).bits() as u64) >> 2;
    Id {
        source: class_endpoint(message.flow.source, message.flow.class),
        timestamp: CreationTimestamp::from_parts(created, first_number.wrapping_add(message.seq)),
        fragment_info,
    }
}
