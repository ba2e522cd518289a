//! What comes in from mesh applications, and leaves as bundles.

use std::time::Duration;

use embermesh_bundle::{Class, MessageId, Wire};
use embermesh_node::api::Delivery;
use hardy_bpv7::dtn_time::DtnTime;

use super::inherited::EXTRA_LIFETIME;
use super::labels::is_export;
use super::{Agent, Rejection, dating, identity};
use crate::bp::{Bundle, CreationTimestamp, Eid, FragmentInfo, HopInfo, Id, Type};
use crate::routes::{class_endpoint, node_and_class};
use crate::settings::Peer;
use crate::spool::{Digest, Kind, Origin, Parcel};

const EXPORT_HOP_LIMIT: u64 = 64;
/// An export whose source is further ahead is dated by the gateway's clock.
const SOURCE_MAY_BE_AHEAD: Duration = Duration::from_secs(10);
/// A creation time in the future would let a task run late at a peer that goes by the date. This covers every time zone.
const ISSUER_MAY_BE_AHEAD: Duration = Duration::from_secs(86_400);
const EXPORT_FRAGMENT_BYTES: u64 = 1 << 20;

impl Agent {
    pub fn has_room_for_exports(&self, class: Class) -> bool {
        self.require_room(Kind { origin: Origin::Mesh, class: Some(class), is_export: true }).is_ok()
    }

    pub fn has_room_for_other_gateways(&self) -> bool {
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

    /// Takes up what the spool already knows of `len` bytes of the message at `offset`. Returns false if it needs them.
    pub fn resume_export(&mut self, message: &Delivery, offset: u64, len: u64) -> bool {
        let name = self.export_name(message, offset, len);
        let is_known = self.spool.knows(&name);
        if is_known {
            self.cache(message, Some(name), offset + len);
        }
        is_known
    }

    /// Expands a mesh message into a bundle, or the `part` of it at `offset` into a fragment. Parts come in their order.
    pub fn export(&mut self, message: &Delivery, offset: u64, part: Vec<u8>) -> Result<(), Rejection> {
        let (class, len) = (message.id.flow.class, part.len() as u64);
        if self.resume_export(message, offset, len) {
            return Ok(());
        }
        self.has_room_for_exports(class).then_some(()).ok_or(Rejection::Full)?;
        let (is_fragment, task_date) = (len != message.len, (class == Class::Task).then(|| date_of_task(message)));
        let backdated = self.backdating_of(message, task_date);
        let (age, lifetime) = (message.age + backdated, message.lifetime + backdated);
        let created = task_date.or_else(|| is_fragment.then(|| self.date_fragments_of(message.id, age))?);
        let fragment = is_fragment.then_some(FragmentInfo { offset, total_adu_length: message.len });
        // ION keeps only 32 bits of a sequence number.
        let timestamp = CreationTimestamp::from_parts(created, (long_number(message.id) as u32).into());
        let id = Id { source: class_endpoint(message.id.flow.source, class), timestamp, fragment_info: fragment };
        let export = &self.settings.export;
        // It leaves while its message lives, so its first fragment outlives the wait for its last. No task may run late.
        let lifetime = lifetime + export.lifetime() * (class != Class::Task).into();
        let mut bundle = Bundle::new(id, export.destination(class).clone(), Eid::Null, lifetime, part);
        bundle.primary.flags.do_not_fragment = self.export_peer(class).is_some_and(|peer| peer.custody);
        bundle.set(Type::HopCount, &HopInfo { limit: EXPORT_HOP_LIMIT, count: 0 });
        let stays_undated = created.is_none() && (is_fragment || !self.trusts_its_date());
        let age = if stays_undated { dating::leave_undated(&mut bundle, age) } else { age };
        let name = self.export_name(message, offset, len);
        self.hold_as(name, Origin::Mesh, &bundle, age, None)?;
        self.cache(message, Some(name), offset + len);
        Ok(())
    }

    /// An export goes where the settings now say. One that another gateway made keeps its destination.
    pub(super) fn bring_up_to_date(&self, parcel: &Parcel, bundle: &mut Bundle) {
        let (is_own, is_kept) = (is_export(parcel.origin, bundle), self.is_kept_for_good(parcel, bundle));
        if is_own || is_kept {
            let primary = &mut bundle.primary;
            // Some of a cached message's other fragments may have left.
            let may_move = is_own && (is_kept || !primary.flags.is_fragment);
            let class = node_and_class(&primary.id.source).filter(|&(_, class)| may_move && class != Class::Task);
            let destination = class.map_or(&primary.destination, |(_, class)| self.settings.export.destination(class));
            primary.readdress(destination.clone(), primary.lifetime + EXTRA_LIFETIME * is_kept.into());
        }
    }

    /// What the spool calls an export. Fragments can be joined only with those of the same date and destination.
    fn export_name(&self, message: &Delivery, offset: u64, len: u64) -> Digest {
        let (id, flow) = (message.id, message.id.flow);
        if len != message.len {
            let destination = self.settings.export.destination(flow.class).to_string();
            return Digest::of(&((id, self.spool.date_of(id)), ((offset, len), destination)).to_bytes());
        }
        let timestamp = CreationTimestamp::from_parts(None, long_number(id));
        let id = Id { source: class_endpoint(flow.source, flow.class), timestamp, fragment_info: None };
        identity(&Bundle::new(id, Eid::Null, Eid::Null, Duration::ZERO, Vec::new()))
    }

    /// A peer knows a repeat by its creation time, and an old copy of the spool does not know which that was. So the
    /// time follows from the date that the source sealed. This is added to both age and lifetime to arrive at it.
    fn backdating_of(&self, message: &Delivery, task_date: Option<DtnTime>) -> Duration {
        let Some(own) = dating::created(self.wall_ms, message.age).filter(|_| self.trusts_its_date()) else {
            // A task keeps its date, and a peer that goes by that must not delete it early.
            return dating::CENTURY * task_date.is_some().into();
        };
        let date = task_date.or_else(|| sealed_date(message, SOURCE_MAY_BE_AHEAD));
        Duration::from_millis(date.map_or(0, |date| own.millisecs().saturating_sub(date.millisecs())))
    }

    fn date_fragments_of(&mut self, message: MessageId, age: Duration) -> Option<DtnTime> {
        let created = dating::created(self.wall_ms, age).filter(|_| self.trusts_its_date());
        self.spool.date_fragments(message, created.map(|it| it.millisecs())).map(DtnTime::new)
    }

    fn export_peer(&self, class: Class) -> Option<&Peer> {
        self.next_peer(self.routes.hop(self.settings.export.destination(class))?)
    }
}

fn sealed_date(message: &Delivery, earlier_by: Duration) -> Option<DtnTime> {
    dating::created(i64::from(message.source_date_s?) * 1000, earlier_by)
}

/// A task under a second creation time would run twice, so nothing but the message enters it. If its issuer had no
/// date, it is a time in January 2000 that holds the bits which the sequence number has no room for.
fn date_of_task(task: &Delivery) -> DtnTime {
    sealed_date(task, ISSUER_MAY_BE_AHEAD).unwrap_or(DtnTime::new(1 + (long_number(task.id) >> 32)))
}

/// Each flow counts from a place of its own, so that a source's starts and gateways do not share numbers.
fn long_number(message: MessageId) -> u64 {
    ((Digest::of(&message.flow.to_bytes()).bits() as u64) >> 2).wrapping_add(message.seq)
}
