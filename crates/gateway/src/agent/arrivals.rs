//! What comes in from peers and from other gateways.

use std::time::Duration;

use embermesh_api::Delivery;
use embermesh_bundle::{Class, MessageId, NodeId};

use super::handover::Mark;
use super::labels::{class_of, is_marked, kind_of};
use super::reassembly::identity_of_whole;
use super::{Agent, Rejection, Taken, describe, expired, identity};
use crate::bp::custody::{CUSTODY_BLOCK, Claim, Signal};
use crate::bp::status::{Event, Subject};
use crate::bp::{Block, Bundle, DTN_EPOCH_UNIX_MS, ReasonCode, Type, Unacceptable, millis};
use crate::routes::{Hop, PeerIndex, node_and_class};
use crate::settings::Peer;
use crate::spool::{Digest, Kind, Origin, Parcel};

#[derive(Clone, Copy, Debug)]
pub enum Sender {
    Peer(PeerIndex),
    /// Another gateway. The bundle spent `transit` in the mesh, which its age block does not show.
    Gateway {
        transit: Duration,
        /// How long its message had still to live. The age block does not show a wait for the other gateway's node.
        left: Duration,
    },
}

/// Each but a record has the name under which its bundle is spooled, or will be once it is whole.
#[derive(Clone, Copy)]
pub(super) enum Arrival {
    Record,
    New(Digest),
    Copy(Digest),
    /// A fragment that waits for the rest.
    Part {
        whole: Digest,
        is_new: bool,
    },
}

impl Arrival {
    fn whole_bundle(self) -> Option<Digest> {
        if let Self::New(name) | Self::Copy(name) = self { Some(name) } else { None }
    }
}

impl Agent {
    /// Takes a bundle, or a copy of one already taken. Once it is on disk, ask [`Self::may_acknowledge`].
    pub fn receive(&mut self, sender: Sender, bytes: &[u8]) -> Result<Taken, Rejection> {
        let bundle =
            Bundle::decode(bytes).inspect_err(|cause| tracing::warn!("refused a malformed bundle: {cause}"))?;
        let may_rest_here = self.trusts_one_disk(sender) || self.claim_on(sender, &bundle)?.is_some();
        let name = match self.receive_decoded(sender, bundle)? {
            Arrival::Part { whole, .. } if !may_rest_here => Some(whole),
            arrival => arrival.whole_bundle(),
        };
        Ok(Taken { name, at_ms: self.clock_ms, may_rest_here })
    }

    /// Returns whether there was room, or `None` if the message's `body` is not a bundle.
    pub fn receive_from_gateway(&mut self, message: &Delivery, body: &[u8]) -> Option<bool> {
        let sender = Sender::Gateway { transit: message.age, left: message.lifetime.saturating_sub(message.age) };
        let bundle = Bundle::decode(body).ok()?;
        let was_message = is_marked(Origin::Mesh, &bundle);
        match self.receive_decoded(sender, bundle) {
            Ok(Arrival::New(name) | Arrival::Copy(name)) => self.cache(message, Some(name), message.len),
            Ok(Arrival::Part { whole, .. }) => {
                self.cache(message, Some(whole), message.len);
                // The fragment outlasts its message, and may yet be joined.
                self.cache.note_offered(message.id);
            }
            Err(Rejection::Full) => return Some(false),
            // Its source must not hear `delivered`, so it stays with the node until it ends.
            Err(Rejection::Unacceptable(_)) if was_message => {}
            Ok(Arrival::Record) | Err(Rejection::Unacceptable(_)) => self.cache(message, None, message.len),
        }
        Some(true)
    }

    fn receive_decoded(&mut self, sender: Sender, mut bundle: Bundle) -> Result<Arrival, Rejection> {
        if let Sender::Peer(_) = sender {
            Mark::take_from(&mut bundle);
        }
        let (subject, name) = (Subject::of(&bundle), describe(&bundle));
        let asks_about_a_block =
            bundle.extensions.iter().any(|block| is_unknown(block) && block.flags.report_on_failure);
        let received = if asks_about_a_block { Event::ReceivedUnknownBlock } else { Event::Received };
        let claim = self.claim_on(sender, &bundle)?.map(|claim| (claim.counter(&bundle.primary.destination), claim));

        if let Sender::Peer(_) = sender {
            self.witnesses.hear_peer(&bundle, self.now());
        }
        let has_room = self.can_report(&subject, received) || self.spool.knows(&identity(&bundle));
        let outcome = self
            .admit(sender, bundle, claim.is_some(), has_room)
            .map_err(|it| if has_room { it } else { Rejection::Full });
        match &outcome {
            Ok(Arrival::Copy(_) | Arrival::Part { is_new: false, .. }) => {}
            Ok(_) => _ = self.report(&subject, received),
            Err(Rejection::Full) => tracing::debug!("no room for {name}"),
            Err(Rejection::Unacceptable(cause)) => {
                tracing::warn!("refused {name}: {cause}");
                if !self.report(&subject, Event::Deleted(cause.reason)) && self.peer(sender).is_none() {
                    return Err(Rejection::Full);
                }
            }
        }
        match (claim, &outcome) {
            (None, _) | (_, Ok(Arrival::Part { .. })) => {}
            (Some((counter, claim)), Ok(arrival)) => {
                self.accept_custody(arrival.whole_bundle(), self.trusts_one_disk(sender), counter, claim)
            }
            (Some((counter, claim)), Err(_)) => {
                self.unsent_signals.entry(claim.custodian).or_default().add(counter, claim.number, false);
            }
        }
        outcome
    }

    /// A custodian that cuts a bundle itself sends all of it this way. Other fragments may never all come.
    fn claim_on(&self, sender: Sender, bundle: &Bundle) -> Result<Option<Claim>, Unacceptable> {
        let is_from_custodian = |claim: &Claim| {
            self.peer(sender).is_some_and(|peer| claim.custodian.to_node_id().is_ok_and(|node| node == peer.id))
        };
        Ok(Claim::of(bundle)?.filter(|claim| !bundle.primary.flags.is_fragment || is_from_custodian(claim)))
    }

    /// What another gateway sends stays in the node's inbox too.
    fn trusts_one_disk(&self, sender: Sender) -> bool {
        self.peer(sender).is_none_or(|peer| peer.one_disk)
    }

    /// Whether it comes from another gateway's node, in a class that gateways use.
    pub fn may_be_a_bundle(&self, message: MessageId) -> bool {
        self.is_gateway(message.flow.source) && message.flow.class != Class::Task
    }

    pub(super) fn is_gateway(&self, node: NodeId) -> bool {
        self.settings.gateways.iter().any(|gateway| gateway.node == node)
    }

    fn admit(
        &mut self,
        sender: Sender,
        mut bundle: Bundle,
        is_claimed: bool,
        can_report: bool,
    ) -> Result<Arrival, Rejection> {
        let hop = match (self.route(sender, &bundle), sender) {
            // The mesh cannot take it back, so it waits here for settings that give it a route.
            (Err(cause), Sender::Gateway { .. }) => {
                tracing::warn!("{} waits: {cause}", describe(&bundle));
                None
            }
            (hop, _) => Some(hop?),
        };
        let age = self.age_on_arrival(sender, hop, &bundle)?;
        let (origin, primary) = (self.origin(sender), &bundle.primary);
        if let Sender::Gateway { left, .. } = sender
            && is_marked(origin, &bundle)
            && class_of(&self.routes, origin, &bundle) != Some(Class::Task)
        {
            // An export may wait here for as long as its message lives.
            let lifetime = primary.lifetime.max(age + left + self.settings.export.lifetime());
            bundle.primary.readdress(primary.destination.clone(), lifetime);
        }
        if age >= bundle.primary.lifetime {
            return Err(expired().into());
        }
        if bundle.hops().is_some_and(|hops| hops.count > hops.limit) {
            return Err(Unacceptable::new(ReasonCode::HopLimitExceeded, "it has passed its hop limit").into());
        }
        let has_keys = |peer: Option<&Peer>| peer.is_some_and(|peer| !peer.keys.is_empty());
        let next = hop.and_then(|hop| self.next_peer(hop));
        let needs_whole = matches!(hop, Some(Hop::Own | Hop::Application))
            || is_claimed
            || has_keys(self.peer(sender))
            || has_keys(next)
            || (matches!(sender, Sender::Gateway { .. }) && next.is_some_and(|peer| peer.custody));
        bundle.span()?;
        let is_task = class_of(&self.routes, origin, &bundle) == Some(Class::Task);
        let is_part = bundle.primary.flags.is_fragment && needs_whole;
        let peers_task = (is_task && self.peer(sender).is_some()).then(|| bundle.clone());
        // Only a date could say whether it lay in the socket, and that may be wrong. Its sender will offer it again.
        let outcome = if !can_report || (peers_task.is_some() && self.recent_pause().is_some()) {
            Err(Rejection::Full)
        } else if is_part {
            self.gather(sender, hop, bundle, age)
        } else {
            self.accept(sender, hop, bundle, age, false)
        };
        if let (Some(task), Err(rejection)) = (peers_task, &outcome) {
            let name = if is_part { identity_of_whole(&task) } else { identity(&task) };
            match rejection {
                Rejection::Full => self.keep_place(sender, name, task, age),
                Rejection::Unacceptable(_) => self.give_up_place(&name),
            }
        }
        outcome
    }

    /// `replaces_fragments` lets it pass a full share, because it frees as much as it takes.
    pub(super) fn accept(
        &mut self,
        sender: Sender,
        hop: Option<Hop>,
        mut bundle: Bundle,
        age: Duration,
        replaces_fragments: bool,
    ) -> Result<Arrival, Rejection> {
        if let Some(peer) = self.peer(sender) {
            bundle = peer.keys.open(bundle)?;
            // Only now is its size exact.
            self.route(sender, &bundle)?;
        }
        if hop == Some(Hop::Own) {
            self.handle_notice(sender, &bundle);
            self.consume(sender, &bundle.payload.data)?;
            return Ok(Arrival::Record);
        }
        let name = identity(&bundle);
        let placeholder = self.placeholder_for(&name);
        if placeholder.is_none() && self.spool.knows(&name) {
            return Ok(Arrival::Copy(name));
        }
        let sealed = |why| Unacceptable::new(ReasonCode::UnexpectedSecurityOperation, why);
        if hop == Some(Hop::Application) && bundle.payload.is_encrypted() {
            return Err(sealed("its payload is encrypted, and the gateway has no key").into());
        }
        if bundle.block(CUSTODY_BLOCK).is_some_and(Block::is_protected) {
            return Err(sealed("its custody block is protected, and so cannot be replaced").into());
        }
        let is_dispensable =
            |block: &Block| is_unknown(block) && block.flags.delete_block_on_failure && !block.is_protected();
        let mark = Mark::of(&bundle).filter(|_| is_marked(self.origin(sender), &bundle));
        bundle.extensions.retain(|block| block.kind != CUSTODY_BLOCK && !is_dispensable(block));
        mark.into_iter().for_each(|mark| mark.put_on(&mut bundle));
        // A peer can keep what is refused now. Another gateway cannot, so its bundle waits here.
        let next = hop.and_then(|hop| self.next_peer(hop));
        if let (Sender::Peer(_), Some(next), true) = (sender, next, bundle.has_security_blocks()) {
            next.keys.protect(bundle.clone(), &self.own)?;
        }
        let origin = self.origin(sender);
        let class = class_of(&self.routes, origin, &bundle);
        if hop == Some(Hop::Application) && class == Some(Class::Task) && !self.spool.has_room_to_remember_a_task() {
            return Err(Rejection::Full);
        }
        if !replaces_fragments && !self.is_awaited(&name) {
            self.require_room(kind_of(&self.routes, origin, &bundle))?;
        }
        if let Some(ticket) = placeholder {
            let parcel = Parcel { ticket, ..self.parcel(name, origin, millis(age), None) };
            return self.take_place(parcel, &bundle).map(|()| Arrival::New(name));
        }
        self.hold(origin, &bundle, age, None).map(|_| Arrival::New(name))
    }

    /// An administrative record for the gateway. It asks for no status reports, so only custody signals matter.
    fn consume(&mut self, sender: Sender, record: &[u8]) -> Result<(), Unacceptable> {
        if let (Some(signal), Sender::Peer(peer)) = (Signal::decode(record)?, sender) {
            self.custodians[peer].relieved_by(&signal).into_iter().for_each(|ticket| _ = self.complete(ticket, None));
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
                Some((_, class)) if !is_record && self.settings.peers[from].classes.contains(&class) => {
                    match class_of(&self.routes, self.origin(sender), bundle) {
                        Some(_) => Ok(hop),
                        None => unavailable(format!("it is larger than any {class} may be")),
                    }
                }
                Some((_, class)) if !is_record => unavailable(format!("{class} is not among this peer's classes")),
                _ => unavailable("a mesh node takes only application data, on services 1 to 4".into()),
            },
            _ => Ok(hop),
        }
    }

    /// The age block is believed before the date, which is wrong when GPS is jammed. But a node may leave its time off out
    /// of the block, so a task must be alive by both.
    fn age_on_arrival(&self, sender: Sender, hop: Option<Hop>, bundle: &Bundle) -> Result<Duration, Rejection> {
        let is_any_task = class_of(&self.routes, self.origin(sender), bundle) == Some(Class::Task);
        if bundle.primary.id.timestamp.creation_time().is_none() && bundle.block(Type::BundleAge).is_none() {
            // RFC 9171, 4.4.2.
            let why = "its creation time is zero, and it has no age block";
            return Err(Unacceptable::new(ReasonCode::BlockUnintelligible, why).into());
        }
        let (transit, least) = match sender {
            Sender::Gateway { transit, left } if is_any_task => (transit, bundle.primary.lifetime.saturating_sub(left)),
            Sender::Gateway { transit, .. } => (transit, Duration::ZERO),
            Sender::Peer(_) => Default::default(),
        };
        let is_task = is_any_task && hop == Some(Hop::Application);
        let (earliest_ms, latest_ms) = self.witnesses.date_ms(self.now()).into_inner();
        let now_ms = u64::try_from(if is_task { latest_ms } else { earliest_ms } - DTN_EPOCH_UNIX_MS).ok();
        let by_date = (bundle.primary.id.timestamp.creation_time().zip(now_ms))
            .map(|(created, now_ms)| Duration::from_millis(now_ms.saturating_sub(created.millisecs())));
        let by_block = bundle.age().map(|age| age + transit);
        let needs_both = is_task && self.witnesses.settle_the_date(self.now());
        Ok(if needs_both { by_block.max(by_date) } else { by_block.or(by_date) }.unwrap_or(transit).max(least))
    }

    /// Exports may wait for days, so none may keep out another kind.
    pub(super) fn require_room(&self, kind: Kind) -> Result<(), Rejection> {
        let may_pass = kind.origin == Origin::Mesh || kind.class == Some(Class::Alert);
        let has_room = self.spool.has_room_for(kind.origin) || (may_pass && self.spool.has_room_of_its_own(kind));
        has_room.then_some(()).ok_or(Rejection::Full)
    }

    pub(super) fn origin(&self, sender: Sender) -> Origin {
        self.peer(sender).map_or(Origin::Mesh, origin_of)
    }

    pub(super) fn peer(&self, sender: Sender) -> Option<&Peer> {
        if let Sender::Peer(peer) = sender { self.settings.peers.get(peer) } else { None }
    }

    pub(super) fn next_peer(&self, hop: Hop) -> Option<&Peer> {
        if let Hop::Peer(peer) = hop { self.settings.peers.get(peer) } else { None }
    }
}

pub(super) fn origin_of(peer: &Peer) -> Origin {
    Origin::Peer(Digest::of(peer.id.to_string().as_bytes()))
}

fn is_unknown(block: &Block) -> bool {
    matches!(block.kind, Type::Unrecognised(_)) && block.kind != CUSTODY_BLOCK
}

fn no_route(why: &str) -> Unacceptable {
    Unacceptable::new(ReasonCode::NoKnownRouteToDestinationFromHere, why)
}
