//! How the agent names a bundle, and where it files it.

use embermesh_bundle::{Class, Wire};
use embermesh_node::api::{MAX_INLINE_BYTES, MAX_LIFETIME};

use crate::bp::{Bundle, Id, millis};
use crate::routes::{Hop, Routes, node_and_class};
use crate::spool::{Digest, Lane, Origin, Parcel, Slot};

/// Where a bundle waits. It follows from the settings, so a restart with new ones reroutes the spool.
pub fn slot(routes: &Routes, parcel: &Parcel, bundle: &Bundle) -> Slot {
    let primary = &bundle.primary;
    let block_bytes: usize = bundle.extensions.iter().chain([&bundle.payload]).map(|block| block.data.len()).sum();
    let small = (block_bytes as u64) < MAX_INLINE_BYTES / 2;
    let (lane, rank) = match (parcel.joins, routes.hop(&primary.destination)) {
        (Some(set), _) => (Lane::Joining(set), bundle.span().map_or(0, |(span, _)| span.start)),
        (_, Some(Hop::Peer(peer))) => {
            let exported_class = node_and_class(&primary.id.source).filter(|_| primary.report_to.is_null());
            let urgent = parcel.origin == Origin::Gateway
                || (parcel.origin == Origin::Mesh && exported_class.is_some_and(|(_, class)| class.is_urgent()));
            (Lane::Peer(peer), if urgent { 0 } else { 1 + u64::from(!small) })
        }
        (_, Some(Hop::Gateway(node))) => (Lane::Mesh(node, if small { Class::Reading } else { Class::Bulk }), 0),
        (_, Some(Hop::Application)) if !primary.flags.is_fragment && !bundle.payload.is_encrypted() => {
            (node_and_class(&primary.destination).map_or(Lane::Stranded, |(node, class)| Lane::Mesh(node, class)), 0)
        }
        _ => (Lane::Stranded, 0),
    };
    let left_ms = millis(primary.lifetime).saturating_sub(parcel.age_on_arrival_ms).min(millis(MAX_LIFETIME));
    Slot { lane, rank, expires_ms: parcel.arrived_ms + left_ms }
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
