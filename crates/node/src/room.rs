//! Who may use how much of the store.
//!
//! Each kind of traffic stops at its own level, so that what matters more, or will leave sooner, still fits when
//! the rest has been refused. Above the highest level there is room only for bookkeeping, which is what lets a
//! full node record releases and recover.

mod memory;
mod objects;
mod own;
mod passage;
mod quarantine;
mod usage;

use std::collections::BTreeSet;

use embermesh_bundle::{Class, FlowId, NodeId, PIECE_BYTES, Ranges, Role};
use embermesh_clock::Clock;
use embermesh_routing::Router;
use embermesh_store::Full;
use embermesh_vault::{NoRoom, Permit, Vault};
use embermesh_wire::Purpose;

use crate::flow::{Flow, Flows, Proof, flows_to};
use crate::handles::{InboxRoom, OutboxRoom};
use crate::io::Io;

pub use objects::Tenure;
pub use own::PIECE_OVERHEAD;
pub use quarantine::Footprint;

/// Levels, in percent of the store.
const COPIES: u64 = 42;
/// Spares of what waits unread at a neighbour can stay for weeks, and a carrier must still have room to ferry copies.
const UNREAD_ON_A_CARRIER: u64 = 32;
const SPARES_EVICTED_TO: u64 = 45;
const SPARES_EVICTED_FROM: u64 = 50;
const IN_TRANSIT: u64 = 55;
const HALF_OF_THE_CAP: u64 = 63;
const MIRRORS: u64 = 68;
const FILE_MIRRORS: u64 = 73;
/// So that a neighbour's files cannot deny another's few readings their second disk.
const SMALL_MIRRORS: u64 = 77;
const OWN: u64 = 80;
const PASSING: u64 = 86;
/// So that posts can tell each other of a fire, whatever their readings have filled.
const SERVICES_ALERTS: u64 = 89;
const URGENT: u64 = 91;
/// A node's own unread reports, which a full store must not leave on one disk.
const OWN_REPORTS: u64 = 92;
/// For what lets other things leave: a piece that they wait for, or this node's control messages.
const FINISHING: u64 = 94;
/// A disk that gives out before the cap has the same levels, as shares of what the store holds, within these bounds.
const LEAST_GRADED_BYTES: u64 = 1 << 20;
const MOST_GRADED_BYTES: u64 = 64 << 20;
/// What is kept for watchers counts toward no level. It has this share while the store is under that level.
const WATCHERS_SHARE: u64 = 5;
const WATCHERS_UNDER: u64 = 75;
const MOST_FOR_WATCHERS_BYTES: u64 = 64 << 20;
/// A short reading that is kept takes four times as much in memory as in the store, so this leaves it a tenth of the memory.
const MEMORY_A_WATCHED_BYTE: u64 = 40;
/// What notices may take on their way to their sources. Each is verified at a start, hence the most.
const NOTICES_SHARE: u64 = 4;
const MOST_FOR_NOTICES_BYTES: u64 = 4 << 20;
/// What one node's unread reports may take at a neighbour, and again when they have come back.
const LODGED_SHARE: u64 = 25;
/// A node refuses messages from here, before its reports outgrow their share of a like neighbour.
const LODGED_REFUSING_FROM: u64 = 20;
/// What the messages on one port may take at their source or their destination, and at a relay for each destination.
const PORT_SHARE: u64 = 10;
/// In a large store, a share full of tiny messages would take the memory that the application's need.
const MOST_FOR_A_PORT_BYTES: u64 = 4 << 20;
/// What one reachable destination may have queued here when the store is otherwise full.
const PASSING_SHARE: u64 = 3;
/// In a small store that share is only a piece or two for each round trip. So this many more of a flow's pieces may
/// pass through the escape buffer.
const WINDOW_PIECES: u64 = 16;
/// What may wait ahead of a piece of a task that is taken to fill a gap.
const FRONT_SHARE: u64 = 20;
/// A task crosses a gap only as a spare. So many of those board a hub whatever else it holds, and stay there.
const URGENT_SPARES_SHARE: u64 = 10;
/// What another node's readings may take on their way, so that one noisy source leaves room for the rest. Mirrors have no
/// such share, since the source may have no other neighbour.
const ONE_FLOW_SHARE: u64 = 40;
/// What the placeholders of pieces in the escape buffer must leave for an entry, besides what any step asks for.
const ENTRY_NOTE_BYTES: usize = 640;

/// What a message is to its destination. One in doubt may stay for weeks, so all but a few stop below the node's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Arrival {
    InDoubt,
    Ordinary,
    Urgent,
}

/// Where a neighbour's piece can go.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    Store,
    /// It is not signed for, so its giver keeps custody.
    EscapeBuffer,
}

/// A look at everything that takes room or is waiting for it. It only answers questions.
#[derive(Clone, Copy)]
pub struct Room<'a> {
    pub me: NodeId,
    pub role: Role,
    pub memory_bytes: u64,
    pub clock: &'a Clock,
    pub vault: &'a Vault,
    pub router: &'a Router,
    pub flows: &'a Flows,
    pub inbox: &'a dyn InboxRoom,
    pub outbox: &'a dyn OutboxRoom,
}

impl<'a> Room<'a> {
    pub fn new(io: &'a Io, inbox: &'a dyn InboxRoom, outbox: &'a dyn OutboxRoom) -> Self {
        let Io { me, role, memory_bytes, clock, ref vault, ref flows, .. } = *io;
        Self { me, role, memory_bytes, clock, vault, router: io.mesh.router(), flows, inbox, outbox }
    }

    fn ends_here(&self, id: FlowId) -> bool {
        id.ends_at(self.me, self.role)
    }

    /// Whether to take `bytes` of a flow from a neighbour, starting at piece `first`.
    pub fn admit(&self, id: FlowId, purpose: Purpose, first: u64, bytes: u64) -> Result<Placement, Full> {
        if self.is_beyond_port_share(id, first) {
            return Err(Full::Cap);
        }
        match self.admit_to_store(id, purpose, first, bytes) {
            Ok(()) => Ok(Placement::Store),
            Err(_) if purpose == Purpose::Forward && self.may_pass_through(id, first, bytes) => {
                Ok(Placement::EscapeBuffer)
            }
            Err(_) if bytes < 2 * PIECE_BYTES as u64 && self.window(id, purpose, first) > 0 => {
                Ok(Placement::EscapeBuffer)
            }
            Err(full) => Err(full),
        }
    }

    /// How many more pieces from `first` on may pass through memory, wherever they stand in their flow. Those that have
    /// got stuck there count, or a blocked backlog would fill it.
    pub fn window(&self, id: FlowId, purpose: Purpose, first: u64) -> u64 {
        let pieces = WINDOW_PIECES.saturating_sub(self.vault.escape_buffer.pieces_of(id).count());
        let moves_on = || match self.ends_here(id) {
            true => self.passage(id) > 0,
            false => matches!(id.class, Class::Reading | Class::Task) && self.can_move_on(id, first),
        };
        let is_open = purpose == Purpose::Forward
            && id.source != self.me
            && moves_on()
            && !self.flows.get(&id).is_some_and(|flow| flow.held().contains(first))
            && self.vault.permit_to_note(ENTRY_NOTE_BYTES).is_ok()
            && self.vault.escape_buffer.has_room_for_followers(pieces * PIECE_BYTES as u64);
        if is_open { pieces } else { 0 }
    }

    /// What can move on needs no room in the store. So whatever has filled that, and whatever it is waiting for, the
    /// front of a flow still moves.
    fn may_pass_through(&self, id: FlowId, first: u64, bytes: u64) -> bool {
        let (flow, escape_buffer, piece_bytes) = (self.flows.get(&id), &self.vault.escape_buffer, PIECE_BYTES as u64);
        let can_move_on = if self.ends_here(id) {
            // Only a store that refuses even urgent pieces uses the buffer here. Until then the inbox places each
            // message whole.
            let is_full = self.fits(URGENT, bytes.min(piece_bytes)).is_err() && !self.inbox.is_arriving(id, first);
            is_full && self.is_taken_out_at_once(id)
        } else if matches!(id.class, Class::Task | Class::Bulk) {
            // A full destination takes a task or file into its own buffer, and signals no custody until it is whole. So
            // the last relay must be able to hold all of it.
            self.router.route_of(id).is_some()
        } else {
            self.may_trickle(id, first)
        };
        let is_the_front = || {
            let lowest = flow.and_then(|flow| self.queued(flow).first());
            bytes < 2 * piece_bytes && lowest.is_none_or(|lowest| first < lowest)
        };
        // Pieces behind the front may use the buffer too. With the store this full it takes only the lowest missing
        // piece, so a gap of 30 pieces would otherwise take 30 round trips.
        let may_follow = || {
            (!self.ends_here(id) && self.is_near_the_front(id, first)) || self.fits(FINISHING, 2 * piece_bytes).is_err()
        };
        can_move_on
            && id.source != self.me
            && !flow.is_some_and(|flow| flow.held().contains(first))
            && self.has_room_for_placeholder(id)
            && ((escape_buffer.has_room_for_front(bytes) && is_the_front())
                || (escape_buffer.has_room_for_followers(bytes) && may_follow()))
    }

    /// The flows that have lost their route, if `refused` has not and they may be taking its room in the escape buffer.
    pub fn stranded_in_the_way_of(&self, refused: FlowId) -> BTreeSet<FlowId> {
        let can_move = |id: &FlowId| self.ends_here(*id) || self.router.route_of(*id).is_some();
        let buffer = &self.vault.escape_buffer;
        if !can_move(&refused) || buffer.has_room_for_followers(WINDOW_PIECES * PIECE_BYTES as u64) {
            return BTreeSet::new();
        }
        buffer.flows().filter(|id| !can_move(id)).collect()
    }

    /// The node itself reads its control messages. Any other needs a reader that is waiting.
    fn is_taken_out_at_once(&self, id: FlowId) -> bool {
        id.class == Class::Control || self.inbox.has_waiting_reader()
    }

    /// A control message for this node may be the answer that empties it.
    fn has_room_for_placeholder(&self, id: FlowId) -> bool {
        match (id.class, self.ends_here(id)) {
            (Class::Control, true) => self.vault.permit_to_settle(ENTRY_NOTE_BYTES).is_ok(),
            _ => self.vault.permit_to_note(ENTRY_NOTE_BYTES).is_ok(),
        }
    }

    fn admit_to_store(&self, id: FlowId, purpose: Purpose, first: u64, bytes: u64) -> Result<(), Full> {
        let ends_here = self.ends_here(id);
        if ends_here && self.vault.escape_buffer.pieces_of(id).contains(first) {
            return if self.vault.permit_to_note(0).is_ok() || self.has_room_for_placeholder(id) {
                Ok(())
            } else {
                Err(self.vault.store().limit())
            };
        }
        if ends_here && self.inbox.is_arriving(id, first) {
            return self.admit_rest(bytes);
        }
        let level = self.level_for(id, purpose, first);
        self.fits(level, bytes).or_else(|full| {
            let is_on_its_way = purpose == Purpose::Forward && self.router.route_of(id).is_some();
            if self.may_unblock(id, first, is_on_its_way) || self.is_soon_read(id, bytes) {
                self.fits(FINISHING, bytes)
            } else if is_on_its_way && self.may_trickle(id, first) {
                self.fits(level.max(PASSING), bytes)
            } else if is_on_its_way && self.is_near_the_front(id, first) {
                self.fits(MIRRORS, bytes)
            } else if purpose == Purpose::Copy && id.class.is_urgent() && self.is_within_urgent_share(bytes) {
                self.fits(OWN, bytes)
            } else {
                Err(full)
            }
        })
    }

    /// Whether a whole message for this node fits beside the others that have begun to arrive.
    pub fn admit_whole(&self, arrival: Arrival, bytes: u64) -> Result<(), Full> {
        let level = match arrival {
            Arrival::InDoubt if self.bytes_in_doubt() + bytes < self.share(PASSING_SHARE) => URGENT,
            Arrival::InDoubt => MIRRORS,
            Arrival::Ordinary => PASSING,
            Arrival::Urgent => URGENT,
        };
        self.fits(level, bytes)
    }

    /// Whether more of a message that has begun to arrive fits.
    pub fn admit_rest(&self, bytes: u64) -> Result<(), Full> {
        self.fits_beside(0, FINISHING, bytes)
    }

    /// Whether more of the unread reports of `owner` may wait here on their way to `node`.
    pub fn has_room_to_lodge(&self, owner: NodeId, node: NodeId) -> bool {
        let level = if owner == self.me { OWN_REPORTS } else { MIRRORS };
        let controls = self.flows.range(flows_to(node)).filter(|(id, _)| id.class == Class::Control);
        let bytes: u64 = controls.map(|(_, flow)| flow.bytes()).sum();
        let returned_bytes = if owner == self.me { self.outbox.lodged_bytes() } else { 0 };
        bytes.max(returned_bytes) < self.share(LODGED_SHARE) && self.fits(level, 0).is_ok()
    }

    /// How many more bytes may be held as spares of what waits unread at a neighbour.
    pub fn room_for_unread_spares(&self) -> u64 {
        let level = if self.role.is_carrier() { UNREAD_ON_A_CARRIER } else { COPIES };
        (self.share(level) + self.retained_bytes()).saturating_sub(self.vault.store().used_bytes())
    }

    /// Whether a service's message fits. It leaves the last room for the application's tasks and alerts.
    pub fn fits_on_port(&self, class: Class, bytes: u64) -> Result<(), Full> {
        self.fits(if class == Class::Alert { SERVICES_ALERTS } else { OWN }, bytes)
    }

    /// Whether a port that holds so much must take no further message. The last that it took may have gone beyond.
    pub fn fills_port_share(&self, bytes: u64) -> bool {
        bytes >= self.share(PORT_SHARE).min(MOST_FOR_A_PORT_BYTES)
    }

    /// Whether piece `first` begins another message on a port for whose destination this node owes enough. The front
    /// message of each flow always passes, since its destination may be waiting for the rest of it.
    fn is_beyond_port_share(&self, id: FlowId, first: u64) -> bool {
        let Some(flow) = self.flows.get(&id).filter(|flow| flow.port().is_some()) else { return false };
        let on_port = self.flows.range(flows_to(id.destination)).filter(|(_, other)| other.port() == flow.port());
        flow.whole_messages(&flow.owed()).next().is_some_and(|front| front.onward().end <= first)
            && !is_mid_message(flow, first)
            && self.fills_port_share(on_port.map(|(_, other)| other.bytes_of(&other.owed())).sum())
    }

    pub fn room_for_notices(&self) -> u64 {
        self.share(NOTICES_SHARE).min(MOST_FOR_NOTICES_BYTES)
    }

    /// A notice can be fetched again, so it leaves the room that is kept for tasks and for bookkeeping.
    pub fn permit_for_notice(&self, stored_bytes: u64) -> Result<Permit, NoRoom> {
        self.fits(OWN, stored_bytes).map_err(NoRoom)?;
        self.vault.permit_to_note(stored_bytes as usize)
    }

    /// How much may be kept for watchers now.
    pub fn room_for_watchers(&self) -> u64 {
        let (store, retained_bytes) = (self.vault.store(), self.retained_bytes());
        let below_the_level = (self.share(WATCHERS_UNDER) + retained_bytes).saturating_sub(store.used_bytes());
        let share =
            self.share(WATCHERS_SHARE).min(MOST_FOR_WATCHERS_BYTES).min(self.memory_bytes / MEMORY_A_WATCHED_BYTE);
        // A disk can be short of room before the cap is.
        let on_the_disk = if store.limit() == Full::Disk { (store.free_bytes() + retained_bytes) / 4 } else { share };
        share.min(below_the_level).min(on_the_disk)
    }

    /// How full the store may be for a neighbour's pieces.
    fn level_for(&self, id: FlowId, purpose: Purpose, first: u64) -> u64 {
        // Spares make way, so they do not count against a flow that is at its share.
        let is_at_its_share = |flow: &Flow| {
            flow.bytes() >= self.share(ONE_FLOW_SHARE) && matches!(purpose, Purpose::Forward | Purpose::Mirror)
        };
        let counted = |flow: &Flow| if is_at_its_share(flow) { flow.bytes_of(&flow.owed()) } else { flow.bytes() };
        let flow_bytes = self.flows.get(&id).map_or(0, counted);
        let ends_here = self.ends_here(id);
        // One task can be more than the share of a small store, and half of it is no second copy.
        let is_within_share = || {
            flow_bytes < self.share(ONE_FLOW_SHARE)
                || self.flows.get(&id).is_some_and(|flow| is_mid_message(flow, first))
        };
        match purpose {
            Purpose::Copy if !ends_here => COPIES,
            Purpose::Mirror if !ends_here && id.class.is_urgent() && is_within_share() => OWN,
            _ if id.class.is_urgent() && (ends_here || flow_bytes < self.share(ONE_FLOW_SHARE)) => URGENT,
            _ if ends_here => PASSING,
            Purpose::Mirror if id.class == Class::Bulk => FILE_MIRRORS,
            Purpose::Mirror if flow_bytes < self.share(SMALL_MIRRORS - FILE_MIRRORS) => SMALL_MIRRORS,
            Purpose::Mirror => MIRRORS,
            _ if flow_bytes > self.share(ONE_FLOW_SHARE) && id.class != Class::Bulk => 0,
            _ => IN_TRANSIT,
        }
    }

    /// Whether what fills the store may be waiting for exactly piece `first`: later tasks, or another full node's
    /// messages.
    fn may_unblock(&self, id: FlowId, first: u64, is_on_its_way: bool) -> bool {
        let ends_here = self.ends_here(id);
        let Some(flow) = self.flows.get(&id) else { return ends_here };
        if ends_here {
            return is_mid_message(flow, first)
                || flow.held().without(flow.destination.in_doubt()).last().is_none_or(|last| first < last);
        }
        // The start of this message may be in its destination's escape buffer, with no custody signal until this piece
        // completes it.
        let completes = || {
            let oldest = flow.custody().first().and_then(|seq| flow.get(seq));
            is_mid_message(flow, first) && oldest.is_none_or(|held| first < held.onward().end)
        };
        is_on_its_way && unsent(flow).first().map_or_else(completes, |lowest| first < lowest)
    }

    /// Whether `bytes` are readings for this node that its waiting reader would take at once, with the few that are here.
    fn is_soon_read(&self, id: FlowId, bytes: u64) -> bool {
        let readings = self.flows.ending_here().filter(|(one, _)| one.class == Class::Reading);
        let unread = readings.map(|(_, flow)| flow.bytes_of(&flow.held().without(flow.destination.in_doubt())));
        self.ends_here(id)
            && id.class == Class::Reading
            && self.is_taken_out_at_once(id)
            && unread.sum::<u64>() + bytes <= self.graded_bytes() / 100 * PASSING_SHARE
    }

    /// Whether `first` would overtake pieces that wait here, with few ahead of it. Otherwise a gap would be filled
    /// one piece to the round trip, since each piece that comes is the lowest until it has been offered on.
    fn is_near_the_front(&self, id: FlowId, first: u64) -> bool {
        self.flows.get(&id).filter(|_| id.class == Class::Task).is_some_and(|flow| {
            let mut later = unsent(flow);
            let ahead = later.extract(&(0..first).into());
            !later.is_empty() && flow.bytes_of(&ahead) < self.share(FRONT_SHARE)
        })
    }

    /// Whether a hub's urgent spares, and `bytes` more, are within their share.
    fn is_within_urgent_share(&self, bytes: u64) -> bool {
        self.role != Role::Sensor && self.flows.census().urgent_spare_bytes + bytes <= self.share(URGENT_SPARES_SHARE)
    }

    pub fn spare_bytes(&self) -> u64 {
        let of_flow = |flow: &Flow| flow.bytes_of(&flow.held().without(&flow.owed()));
        self.flows.census().with_spares.iter().map(|id| of_flow(&self.flows[id])).sum()
    }

    fn bytes_in_doubt(&self) -> u64 {
        self.flows.ending_here().map(|(_, flow)| flow.bytes_of(flow.destination.in_doubt())).sum()
    }

    /// What waits here, and later pieces do not overtake.
    fn queued(&self, flow: &Flow) -> Ranges {
        unsent(flow).without(&flow.blocked(self.clock.now()))
    }

    /// Whether there is a route, and no word that the destination will refuse piece `first`.
    fn can_move_on(&self, id: FlowId, first: u64) -> bool {
        let is_blocked = self.flows.get(&id).is_some_and(|flow| flow.blocked(self.clock.now()).contains(first));
        self.router.route_of(id).is_some() && !is_blocked
    }

    /// Whether a neighbour's piece `first` would soon be gone again.
    fn may_trickle(&self, id: FlowId, first: u64) -> bool {
        self.can_move_on(id, first) && self.is_passing(id, |flow| flow.bytes_of(&self.queued(flow)))
    }

    /// The destination can be reached, and little is waiting here for it.
    fn is_passing(&self, id: FlowId, waiting_bytes: impl Fn(&Flow) -> u64) -> bool {
        // A queue of files is long by design, and tasks may be waiting for their turn. Neither shuts out other traffic.
        let rivals = self.flows.range(flows_to(id.destination)).filter(|(one, _)| {
            [Class::Bulk, one.class].contains(&id.class) || !matches!(one.class, Class::Bulk | Class::Task)
        });
        let owed = rivals.map(|(_, flow)| waiting_bytes(flow));
        self.router.route_of(id).is_some() && owed.sum::<u64>() < self.share(PASSING_SHARE)
    }

    /// Whether a whole message for this node may wait in memory. Only a reader that is waiting will soon take it out.
    pub fn escape_buffer_can_take(&self, bytes: u64) -> bool {
        self.inbox.has_waiting_reader() && self.vault.escape_buffer.has_room_for(bytes)
    }

    fn retained_bytes(&self) -> u64 {
        self.inbox.retained_bytes() + self.outbox.reports().retained_bytes()
    }

    fn share(&self, percent: u64) -> u64 {
        self.vault.store().capacity_bytes() / 100 * percent
    }

    fn graded_bytes(&self) -> u64 {
        self.share(100).min(self.vault.store().used_bytes().clamp(LEAST_GRADED_BYTES, MOST_GRADED_BYTES))
    }

    fn fits(&self, level: u64, bytes: u64) -> Result<(), Full> {
        self.fits_beside(self.inbox.bytes_still_to_come(self.flows), level, bytes)
    }

    fn fits_beside(&self, promised_bytes: u64, level: u64, bytes: u64) -> Result<(), Full> {
        let store = self.vault.store();
        // Files in mid-upload have their room already, and the disk may give out before the cap does.
        let bytes = bytes + promised_bytes + self.outbox.bytes_reserved();
        let kept_back = self.graded_bytes() / 100 * (100 - level.max(PASSING)) / 2;
        let evictable = self.vault.objects.spare_bytes();
        if store.used_bytes() + bytes > self.share(level) + self.retained_bytes() + evictable
            || !self.fits_in_memory(level, bytes)
        {
            Err(Full::Cap)
        } else if store.free_bytes() + evictable < bytes + kept_back {
            Err(store.limit())
        } else {
            Ok(())
        }
    }
}

/// What waits here to be passed on. To offer again what was refused does not mean that it is going.
fn unsent(flow: &Flow) -> Ranges {
    let refused_before =
        flow.relay.exchanges().iter().map(|one| one.open(Purpose::moves_custody).intersection(one.refusals.no_room()));
    refused_before.fold(flow.active(), |all, pieces| all.union(&pieces))
}

/// Whether `first` belongs to a message of which an earlier part is here.
fn is_mid_message(flow: &Flow, first: u64) -> bool {
    flow.among(&(0..first).into()).next_back().is_some_and(|held| held.onward().contains(&first))
}

/// Everything that can give up room.
pub struct Clearing<'a> {
    pub io: Io<'a>,
    pub inbox: &'a mut dyn InboxRoom,
    pub outbox: &'a mut dyn OutboxRoom,
}

impl Clearing<'_> {
    fn room(&self) -> Room<'_> {
        Room::new(&self.io, self.inbox, self.outbox)
    }

    /// Deletes copies that nobody was promised, if the store is getting full or `needed` bytes must fit.
    pub fn evict_spares(&mut self, needed: u64) {
        self.trim_retained();
        self.evict_objects(needed);
        let evictable = self.io.vault.objects.spare_bytes();
        let used = |core: &Self| (core.io.vault.store().used_bytes() + needed).saturating_sub(evictable);
        if used(self) <= self.room().share(SPARES_EVICTED_FROM) {
            return;
        }
        let mut spares: Vec<(bool, FlowId, Ranges)> = Vec::new();
        for &id in &self.io.flows.census().with_spares {
            let flow = &self.io.flows[&id];
            let mut spare = flow.held().without(&flow.owed());
            let leaving = flow.relay.exchanges().iter().filter(|_| id.class.is_urgent()).map(|one| one.open(|_| true));
            let still_useful = spare.extract(&leaving.fold(flow.active(), |all, pieces| all.union(&pieces)));
            spares.extend([(false, id, spare), (true, id, still_useful)].into_iter().filter(|one| !one.2.is_empty()));
        }
        spares.sort_by_key(|&(still_useful, id, _)| (still_useful, id.class.is_urgent()));
        for (still_useful, id, pieces) in spares {
            let may_stay =
                || needed == 0 && still_useful && id.class.is_urgent() && self.room().is_within_urgent_share(0);
            if used(self) <= self.room().share(SPARES_EVICTED_TO) || may_stay() {
                break;
            }
            self.io.counters.spares_evicted += pieces.count();
            let flow = self.io.flows.open(id);
            flow.discard(&pieces, Proof::Spare, self.io.vault);
            if still_useful && id.class.is_urgent() {
                flow.relay.handle_evicted(&pieces);
            }
            self.io.out.replan(id);
        }
    }

    /// Gives up the oldest of what is kept for watchers, until the rest is within its share.
    pub fn trim_retained(&mut self) {
        let reports = self.outbox.reports();
        if self.inbox.retains_any() || reports.retained_from() < reports.acknowledged() {
            let quarter = self.room().room_for_watchers() / 4;
            self.inbox.trim_retained(3 * quarter, self.io.vault);
            self.outbox.trim_retained(quarter, self.io.vault);
        }
    }
}
