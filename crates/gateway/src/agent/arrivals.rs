//! What comes in: bundles from peers and other gateways, and messages from mesh applications.

use std::time::Duration;

use embermesh_bundle::{Class, NodeId, Wire};
use embermesh_node::api::Delivery;

use super::{Agent, Rejection, describe, expired, identity};
use crate::bp::custody::{CUSTODY_BLOCK, Claim, Signal};
use crate::bp::status::{Event, Subject};
use crate::bp::{
    Block, Bundle, CreationTimestamp, DTN_EPOCH_UNIX_MS, Eid, FragmentInfo, HopInfo, Id, ReasonCode, Type,
    Unacceptable, fragments,
};
use crate::routes::{Hop, PeerIndex, class_endpoint, node_and_class};
use crate::settings::Peer;
use crate::spool::{Digest, Lane, Origin};

const EXPORT_HOP_LIMIT: u64 = 64;
const EXPORT_FRAGMENT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub enum Sender {
    Peer(PeerIndex),
    /// Another gateway. The bundle spent `transit` in the mesh, which its age block does not show.
    Gateway {
        transit: Duration,
    },
}

enum Arrival {
    New,
    Copy,
}

impl Agent {
    /// Takes a bundle, or a copy of one already taken. Tell its sender so only once it is on disk.
    pub fn receive(&mut self, sender: Sender, bytes: &[u8]) -> Result<(), Rejection> {
        let bundle =
            Bundle::decode(bytes).inspect_err(|cause| tracing::warn!("refused a malformed bundle: {cause}"))?;
        let (subject, name) = (Subject::of(&bundle), describe(&bundle));
        let asks_about_a_block =
            bundle.extensions.iter().any(|block| is_unknown(block) && block.flags.report_on_failure);
        let claim = Claim::of(&bundle)?.map(|claim| (claim.counter(&bundle.primary.destination), claim));

        let outcome = self.admit(sender, bundle);
        match &outcome {
            Ok(Arrival::New) if asks_about_a_block => self.report(&subject, Event::ReceivedUnknownBlock),
            Ok(Arrival::New) => self.report(&subject, Event::Received),
            Ok(Arrival::Copy) => {}
            Err(Rejection::Full) => tracing::debug!("no room for {name}"),
            Err(Rejection::Unacceptable(cause)) => {
                tracing::warn!("refused {name}: {cause}");
                self.report(&subject, Event::Deleted(cause.reason));
            }
        }
        if let Some((counter, claim)) = claim {
            // The signal is spooled after the bundle, so it cannot leave before the bundle is on disk.
            self.unsent_signals.entry(claim.custodian).or_default().add(counter, claim.number, outcome.is_ok());
        }
        outcome.map(drop)
    }

    /// Whether what this mesh node sends are whole bundles.
    pub fn is_gateway(&self, node: NodeId) -> bool {
        self.settings.gateways.iter().any(|gateway| gateway.node == node)
    }

    pub fn has_room_for_the_mesh(&self) -> bool {
        self.spool.has_room_for(Origin::Mesh)
    }

    /// How much of a message to export at a time. Security and custody both need a whole bundle.
    pub fn export_step_bytes(&self, class: Class, len: u64) -> u64 {
        let needs_whole = self.export_peer(class).is_some_and(|peer| peer.custody || !peer.keys.is_empty());
        let limit = self.settings.max_bundle_bytes;
        if len <= limit || needs_whole { len } else { EXPORT_FRAGMENT_BYTES.min(limit) }
    }

    /// Expands a mesh message into a bundle, or the `part` of it at `offset` into a fragment.
    pub fn export(&mut self, message: &Delivery, offset: u64, part: Vec<u8>) -> Result<(), Rejection> {
        let flow = message.id.flow;
        // No clock enters the identity, so the same message always makes the same bundle.
        let first_number = (Digest::of(&flow.to_bytes()).bits() as u64) >> 2;
        let id = Id {
            source: class_endpoint(flow.source, flow.class),
            timestamp: CreationTimestamp::from_parts(None, first_number.wrapping_add(message.id.seq)),
            fragment_info: (part.len() as u64 != message.len)
                .then_some(FragmentInfo { offset, total_adu_length: message.len }),
        };
        let export = &self.settings.export;
        // However long the message took to get here, it has the whole export lifetime still to go.
        let lifetime = export.lifetime() + Duration::from_secs(message.age.as_secs());
        let mut bundle = Bundle::new(id, export.destination(flow.class).clone(), Eid::Null, lifetime, part);
        bundle.primary.flags.do_not_fragment = self.export_peer(flow.class).is_some_and(|peer| peer.custody);
        bundle.set(Type::HopCount, &HopInfo { limit: EXPORT_HOP_LIMIT, count: 0 });
        if self.spool.knows(&identity(&bundle)) {
            return Ok(());
        }
        self.require_room(Origin::Mesh)?;
        self.hold(Origin::Mesh, &bundle, message.age, None)
    }

    fn admit(&mut self, sender: Sender, bundle: Bundle) -> Result<Arrival, Rejection> {
        let hop = self.route(sender, &bundle)?;
        let age = self.age_on_arrival(sender, &bundle);
        if age >= bundle.primary.lifetime {
            return Err(expired().into());
        }
        if bundle.hops().is_some_and(|hops| hops.count > hops.limit) {
            return Err(Unacceptable::new(ReasonCode::HopLimitExceeded, "it has passed its hop limit").into());
        }
        let has_keys = |peer: Option<&Peer>| peer.is_some_and(|peer| !peer.keys.is_empty());
        let needs_whole =
            matches!(hop, Hop::Own | Hop::Application) || has_keys(self.peer(sender)) || has_keys(self.next_peer(hop));
        bundle.span()?;
        if bundle.primary.flags.is_fragment && needs_whole {
            return self.gather(sender, hop, bundle, age);
        }
        self.accept(sender, hop, bundle, age, false)
    }

    /// `replaces_fragments` lets it pass a full share, because it frees as much as it takes.
    fn accept(
        &mut self,
        sender: Sender,
        hop: Hop,
        mut bundle: Bundle,
        age: Duration,
        replaces_fragments: bool,
    ) -> Result<Arrival, Rejection> {
        if let Some(peer) = self.peer(sender) {
            bundle = peer.keys.open(bundle)?;
        }
        if hop == Hop::Own {
            self.consume(sender, &bundle.payload.data)?;
            return Ok(Arrival::New);
        }
        if self.spool.knows(&identity(&bundle)) {
            return Ok(Arrival::Copy);
        }
        let sealed = |why| Unacceptable::new(ReasonCode::UnexpectedSecurityOperation, why);
        if hop == Hop::Application && bundle.payload.is_encrypted() {
            return Err(sealed("its payload is encrypted, and the gateway has no key").into());
        }
        if bundle.block(CUSTODY_BLOCK).is_some_and(Block::is_protected) {
            return Err(sealed("its custody block is protected, and so cannot be replaced").into());
        }
        let is_dispensable =
            |block: &Block| is_unknown(block) && block.flags.delete_block_on_failure && !block.is_protected();
        bundle.extensions.retain(|block| block.kind != CUSTODY_BLOCK && !is_dispensable(block));
        let origin = self.origin(sender);
        if !replaces_fragments {
            self.require_room(origin)?;
        }
        self.hold(origin, &bundle, age, None).map(|()| Arrival::New)
    }

    /// Keeps a fragment, or with the last one accepts the whole bundle.
    fn gather(&mut self, sender: Sender, hop: Hop, fragment: Bundle, age: Duration) -> Result<Arrival, Rejection> {
        let (span, total) = fragment.span()?;
        let limit = self.settings.max_bundle_bytes;
        if total > limit {
            let why = format!("its whole payload is over {limit} bytes");
            return Err(Unacceptable::new(ReasonCode::DepletedStorage, why).into());
        }
        let Id { source, timestamp, .. } = fragment.primary.id.clone();
        let empty_whole =
            Bundle::new(Id { source, timestamp, fragment_info: None }, Eid::Null, Eid::Null, age, Vec::new());
        let (whole, origin) = (identity(&empty_whole), self.origin(sender));
        // What a peer with keys sends is never joined with what another sends.
        let keyed_origin = self.peer(sender).filter(|peer| !peer.keys.is_empty()).map(|_| origin);
        let set = Digest::of(&((whole, total), keyed_origin).to_bytes());
        let mut arrived = self.joining.get(&set).cloned().unwrap_or_default();
        if self.spool.knows(&whole) || (total > 0 && arrived.covers(span.clone())) {
            return Ok(Arrival::Copy);
        }
        arrived.insert(span.clone());
        if !arrived.covers(0..total) {
            self.require_room(origin)?;
            self.hold(origin, &fragment, age, Some(set))?;
            self.joining.insert(set, arrived);
            return Ok(Arrival::New);
        }

        let others: Vec<_> = self.queues.ready_in(Lane::Joining(set)).collect();
        let (before, after) = others.split_at(others.partition_point(|&(offset, _)| offset < span.start));
        let stored = |&(_, ticket): &(u64, _)| Some(ticket);
        let mut last = Some(fragment);
        let in_order = before.iter().map(stored).chain([None]).chain(after.iter().map(stored));
        let joined =
            fragments::join(in_order.filter_map(|it| it.map_or_else(|| last.take(), |it| Some(self.load(it)?.1))));
        let lost = Unacceptable::new(ReasonCode::DepletedStorage, "some of its fragments have expired or are damaged");
        let outcome = joined.ok_or(lost.into()).and_then(|whole| {
            // The whole takes its primary block from the first fragment, which need not agree with the last.
            let hop = if self.route(sender, &whole)? == hop {
                hop
            } else {
                return Err(no_route("its fragments disagree").into());
            };
            self.accept(sender, hop, whole, age, !others.is_empty())
        });
        if !matches!(outcome, Err(Rejection::Full)) {
            others.into_iter().for_each(|(_, ticket)| self.discard(ticket));
        }
        outcome
    }

    /// An administrative record for the gateway. It asks for no status reports, so only custody signals matter.
    fn consume(&mut self, sender: Sender, record: &[u8]) -> Result<(), Unacceptable> {
        if let (Some(signal), Sender::Peer(peer)) = (Signal::decode(record)?, sender) {
            self.custodians[peer].relieved_by(&signal).into_iter().for_each(|ticket| self.complete(ticket, None));
        }
        Ok(())
    }

    /// Where the bundle goes next, if this sender may send it there.
    fn route(&self, sender: Sender, bundle: &Bundle) -> Result<Hop, Unacceptable> {
        let is_record = bundle.primary.flags.is_admin_record;
        let unavailable = |why: String| Err(Unacceptable::new(ReasonCode::DestinationEndpointIDUnavailable, why));
        let hop =
            self.routes.hop(&bundle.primary.destination).ok_or_else(|| no_route("the settings give it no route"))?;
        match (sender, hop) {
            (_, Hop::Own) if !is_record => unavailable("the gateway itself takes only administrative records".into()),
            (Sender::Peer(from), Hop::Peer(to)) if from == to => Err(no_route("its route leads back to its sender")),
            (Sender::Gateway { .. }, Hop::Gateway(_) | Hop::Application) => {
                Err(no_route("its route leads back into the mesh"))
            }
            (Sender::Peer(from), Hop::Application) => match node_and_class(&bundle.primary.destination) {
                Some((_, class)) if !is_record && self.settings.peers[from].classes.contains(&class) => Ok(hop),
                Some((_, class)) if !is_record => unavailable(format!("{class} is not among this peer's classes")),
                _ => unavailable("a mesh node takes only application data, on services 1 to 4".into()),
            },
            _ => Ok(hop),
        }
    }

    /// The age block is believed before the date, which is wrong when GPS is jammed.
    fn age_on_arrival(&self, sender: Sender, bundle: &Bundle) -> Duration {
        let transit = if let Sender::Gateway { transit } = sender { transit } else { Duration::ZERO };
        let by_date = || {
            let created_ms = bundle.primary.id.timestamp.creation_time()?.millisecs();
            let now_ms = u64::try_from(self.wall_ms - DTN_EPOCH_UNIX_MS).ok()?;
            Some(Duration::from_millis(now_ms.saturating_sub(created_ms)))
        };
        bundle.age().map(|age| age + transit).or_else(by_date).unwrap_or(transit)
    }

    fn require_room(&self, origin: Origin) -> Result<(), Rejection> {
        self.spool.has_room_for(origin).then_some(()).ok_or(Rejection::Full)
    }

    fn origin(&self, sender: Sender) -> Origin {
        self.peer(sender).map_or(Origin::Mesh, |peer| Origin::Peer(Digest::of(peer.id.to_string().as_bytes())))
    }

    fn peer(&self, sender: Sender) -> Option<&Peer> {
        if let Sender::Peer(peer) = sender { self.settings.peers.get(peer) } else { None }
    }

    fn next_peer(&self, hop: Hop) -> Option<&Peer> {
        if let Hop::Peer(peer) = hop { self.settings.peers.get(peer) } else { None }
    }

    fn export_peer(&self, class: Class) -> Option<&Peer> {
        self.next_peer(self.routes.hop(self.settings.export.destination(class))?)
    }
}

fn is_unknown(block: &Block) -> bool {
    matches!(block.kind, Type::Unrecognised(_)) && block.kind != CUSTODY_BLOCK
}

fn no_route(why: &str) -> Unacceptable {
    Unacceptable::new(ReasonCode::NoKnownRouteToDestinationFromHere, why)
}
