//! How the agent names a bundle, and where it files it.

use embermesh_api::{MAX_INLINE_BYTES, MAX_LIFETIME};
use embermesh_bundle::{Class, PIECE_BYTES, Wire};

use super::handover::Mark;
use crate::bp::{Bundle, Id, Type, millis};
use crate::routes::{Hop, Routes, node_and_class};
use crate::spool::{Digest, Kind, Lane, Origin, Parcel, Slot};

/// The ranks in a peer's lane. They are odd, and a bundle's parts have the even rank before it.
const ALERT_RANK: u64 = 1;
pub const URGENT_RANK: u64 = 3;
pub const SMALL_RANK: u64 = 5;
const LARGE_RANK: u64 = 7;
/// What AES-GCM may add to a payload.
const CIPHER_TAG_BYTES: u64 = 16;

/// Where a bundle waits. It follows from the settings, so a restart with new ones reroutes the spool.
pub fn slot(routes: &Routes, parcel: &Parcel, bundle: &Bundle) -> Slot {
    let primary = &bundle.primary;
    let block_bytes: usize = bundle.extensions.iter().chain([&bundle.payload]).map(|block| block.data.len()).sum();
    let small = (block_bytes as u64) < MAX_INLINE_BYTES / 2;
    let class = class_of(routes, parcel.origin, bundle);
    let (lane, rank) = match (parcel.joins, routes.hop(&primary.destination)) {
        (Some(set), _) => (Lane::Joining(set), bundle.span().map_or(0, |(span, _)| span.start)),
        (_, Some(Hop::Peer(peer))) => {
            let rank = match class {
                Some(Class::Alert) => ALERT_RANK,
                _ if class == Some(Class::Task) || parcel.origin == Origin::Gateway => URGENT_RANK,
                _ if small => SMALL_RANK,
                _ => LARGE_RANK,
            };
            (Lane::Peer(peer), rank)
        }
        // What another gateway sent must not go back into the mesh.
        _ if parcel.origin == Origin::Mesh && !is_export(parcel.origin, bundle) => (Lane::Stranded, 0),
        (_, Some(Hop::Gateway(node))) if class.is_some_and(Class::is_urgent) && block_bytes < PIECE_BYTES => {
            (Lane::Mesh(node, Class::Alert), u64::from(class == Some(Class::Task)))
        }
        (_, Some(Hop::Gateway(node))) => (Lane::Mesh(node, if small { Class::Reading } else { Class::Bulk }), 0),
        (_, Some(Hop::Application))
            if matches!(parcel.origin, Origin::Peer(_))
                && !primary.flags.is_fragment
                && !bundle.payload.is_encrypted() =>
        {
            (node_and_class(&primary.destination).map_or(Lane::Stranded, |(node, class)| Lane::Mesh(node, class)), 0)
        }
        _ => (Lane::Stranded, 0),
    };
    let left_ms = millis(primary.lifetime).saturating_sub(parcel.age_on_arrival_ms).min(millis(MAX_LIFETIME));
    let is_task = class == Some(Class::Task);
    let line = (is_task && matches!(lane, Lane::Peer(_) | Lane::Mesh(..)))
        .then(|| Digest::of(&hardy_cbor::encode::emit(&(&primary.id.source, &primary.destination)).0));
    Slot {
        lane,
        rank,
        expires_ms: parcel.arrived_ms + left_ms,
        is_task,
        is_export: is_export(parcel.origin, bundle),
        line,
    }
}

/// An export's source names its class, and any other bundle's destination does. What is too large for that has none.
pub fn class_of(routes: &Routes, origin: Origin, bundle: &Bundle) -> Option<Class> {
    let primary = &bundle.primary;
    let is_from_beyond =
        bundle.block(Type::PreviousNode).is_some() && matches!(routes.hop(&primary.id.source), Some(Hop::Gateway(_)));
    let was_message =
        is_marked(origin, bundle) || (origin == Origin::Mesh && primary.report_to.is_null() && !is_from_beyond);
    let (_, class) = node_and_class(if was_message { &primary.id.source } else { &primary.destination })?;
    let (_, len) = bundle.span().ok()?;
    let most = largest_of(class) + if bundle.payload.is_encrypted() { CIPHER_TAG_BYTES } else { 0 };
    (!primary.flags.is_admin_record && len <= most).then_some(class)
}

/// Whether this gateway made it of a message. Another gateway names itself in all that it sends but its own records.
pub fn is_export(origin: Origin, bundle: &Bundle) -> bool {
    origin == Origin::Mesh && !bundle.primary.flags.is_admin_record && bundle.block(Type::PreviousNode).is_none()
}

/// Whether another gateway made it of a message.
pub fn is_marked(origin: Origin, bundle: &Bundle) -> bool {
    origin == Origin::Mesh && !bundle.primary.flags.is_admin_record && Mark::of(bundle).is_some()
}

pub fn kind_of(routes: &Routes, origin: Origin, bundle: &Bundle) -> Kind {
    Kind { origin, class: class_of(routes, origin, bundle), is_export: is_export(origin, bundle) }
}

fn largest_of(class: Class) -> u64 {
    match class {
        Class::Task => MAX_INLINE_BYTES,
        Class::Alert => PIECE_BYTES as u64,
        _ => embermesh_api::MAX_MESSAGE_BYTES,
    }
}

/// Two bundles are the same if their source and timestamp are, and for fragments their offset and length.
pub fn identity(bundle: &Bundle) -> Digest {
    let Id { source, timestamp, fragment_info } = &bundle.primary.id;
    let mut name = hardy_cbor::encode::emit(&(source, timestamp)).0;
    fragment_info.as_ref().map(|it| (it.offset, bundle.payload.data.len())).encode(&mut name);
    if source.is_null() {
        // Anonymous senders can share a timestamp.
        name.extend(hardy_cbor::encode::emit(&bundle.primary.destination).0);
        name.extend(blake3::hash(&bundle.payload.data).as_bytes());
    }
    Digest::of(&name)
}

pub fn describe(bundle: &Bundle) -> String {
    let (source, destination) = (bundle.primary.id.source.to_string(), bundle.primary.destination.to_string());
    let (time, number) = bundle.primary.id.timestamp.clone().into_parts();
    format!("bundle {}.{number} from {source:?} to {destination:?}", time.map_or(0, |time| time.millisecs()))
}
