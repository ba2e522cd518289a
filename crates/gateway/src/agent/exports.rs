//! What comes in from mesh applications, and leaves as bundles.

use std::time::Duration;

use embermesh_api::Delivery;
use embermesh_bundle::{Class, MessageId, Wire};
use hardy_bpv7::dtn_time::DtnTime;

use super::inherited::EXTRA_LIFETIME;
use super::labels::is_export;
use super::{Agent, Rejection, dating, identity};
use crate::bp::{Bundle, CreationTimestamp, Eid, FragmentInfo, HopInfo, Id, Type};
use crate::routes::{class_endpoint, node_and_class};
use crate::settings::Peer;
use crate::spool::{Digest, Kind, Origin, Parcel};

const EXPORT_HOP_LIMIT: u64 = 64;
/// Keeps a creation time out of the future when clocks differ a little.
const SOURCE_MAY_BE_AHEAD_MS: u64 = 10_000;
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
        let later = |agent: &Self| {
            let offsets = (offset + len..message.len).step_by(len.max(1) as usize);
            offsets.map(|offset| agent.export_name(message, offset, len.min(message.len - offset))).collect()
        };
        is_known || self.pass_over(message, (name, offset + len), later)
    }

    /// Expands a mesh message into a bundle, or the `part` of it at `offset` into a fragment. Parts come in their order.
    pub fn export(&mut self, message: &Delivery, offset: u64, part: Vec<u8>) -> Result<(), Rejection> {
        let (class, len) = (message.id.flow.class, part.len() as u64);
        if self.resume_export(message, offset, len) {
            return Ok(());
        }
        self.has_room_for_exports(class).then_some(()).ok_or(Rejection::Full)?;
        let is_fragment = len != message.len;
        // A file that 0.4.0 began goes on under the creation time of its first fragments.
        let begun = self.spool.date_of(message.id).filter(|_| is_fragment);
        let created = begun.map_or(Some(creation_time(message)), |created_ms| created_ms.map(DtnTime::new));
        let backdated = created.and_then(|created| self.backdating(created, message.age)).unwrap_or(dating::CENTURY);
        let (age, lifetime) = (message.age + backdated, message.lifetime + backdated);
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
        bundle.set_added_age(backdated);
        message.may_be_older.then(|| bundle.set_unmeasured_age(Duration::ZERO));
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
        name_of_whole(id)
    }

    /// What to add to both age and lifetime, so that a peer finds as much time left by the date as by the age.
    /// It is unknown while no other clock bears the gateway's out.
    fn backdating(&self, created: DtnTime, age: Duration) -> Option<Duration> {
        dating::excess_by_date(created, age, self.wall_ms).filter(|_| self.trusts_its_date())
    }

    fn export_peer(&self, class: Class) -> Option<&Peer> {
        self.next_peer(self.routes.hop(self.settings.export.destination(class))?)
    }
}

/// Whether a peer's bundle may be another mesh's export, whose age may have been raised to match its date.
pub(super) fn looks_exported(bundle: &Bundle) -> bool {
    bundle.primary.report_to == Eid::Null && bundle.hops().is_some_and(|hops| hops.limit == EXPORT_HOP_LIMIT)
}

/// What the spool calls the export of a message that is not split.
pub(super) fn name_of_whole(message: MessageId) -> Digest {
    let timestamp = CreationTimestamp::from_parts(None, long_number(message));
    let id = Id { source: class_endpoint(message.flow.source, message.flow.class), timestamp, fragment_info: None };
    identity(&Bundle::new(id, Eid::Null, Eid::Null, Duration::ZERO, Vec::new()))
}

/// A peer knows a repeat by its creation time, and a spool can be lost, so nothing but the message enters it. It also
/// holds bits that the sequence number has no room for.
///
/// With no date it is in January 2000. So is a task's, which would be kept too long if its issuer's clock were ahead.
fn creation_time(message: &Delivery) -> DtnTime {
    let more_bits = long_number(message.id) >> 32;
    let earlier_by = Duration::from_millis(SOURCE_MAY_BE_AHEAD_MS + more_bits % 1000);
    let date_s = message.source_date_s.filter(|_| message.id.flow.class != Class::Task);
    let dated = date_s.and_then(|date_s| dating::created(i64::from(date_s) * 1000, earlier_by));
    dated.unwrap_or(DtnTime::new(1 + more_bits))
}

/// Each flow counts from a place of its own, so that a source's starts and gateways do not share numbers.
fn long_number(message: MessageId) -> u64 {
    ((Digest::of(&message.flow.to_bytes()).bits() as u64) >> 2).wrapping_add(message.seq)
}
