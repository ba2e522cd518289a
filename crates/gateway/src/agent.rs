//! The bundle protocol agent: every decision that the gateway makes, free of sockets and clocks.
//!
//! The caller sets the time, hands in what arrived, and asks for what is to go out. Nothing goes out before it is on
//! disk, and the caller acknowledges nothing before [`Agent::commits_needed`] commits have ended. It acknowledges a
//! message to the node only once that has been [passed on](Agent::passed_on), and a bundle to a peer only once it
//! [may](Agent::may_acknowledge).

mod ages;
mod answers;
mod arrivals;
mod cache;
mod custodian;
mod dating;
mod exports;
mod handover;
mod inherited;
mod labels;
mod offers;
mod pace;
mod parts;
mod placeholders;
mod reassembly;
mod reboots;
mod records;
mod refusals;
mod to_mesh;
mod to_peers;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt::Display;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use embermesh_api::Position;
use embermesh_bundle::{Class, Instant, MessageId, NodeId, Now, Ranges};
use embermesh_store::{Commit, Committed, Failed, Store};

pub use self::answers::Taken;
pub use self::arrivals::Sender;
use self::cache::Cache;
use self::custodian::Custodian;
use self::labels::{describe, identity, is_export, is_marked, kind_of, slot};
use self::pace::Pace;
pub use self::pace::SHORT_TRANSFER_BYTES;
use self::placeholders::{Placeholder, UNKNOWN_AGE};
pub use self::to_mesh::{BATCH_BYTES, Batch};
pub use self::to_peers::{Outgoing, Transferred, Waiting};
use crate::Settings;
use crate::bp::custody::{Claim, Counter, Signal};
use crate::bp::status::{Event, Subject};
use crate::bp::{Bundle, Eid, ReasonCode, Unacceptable, millis};
use crate::routes::{Routes, node_endpoint};
pub use crate::spool::Ticket;
use crate::spool::{Digest, Lane, Moment, Origin, Parcel, Queues, Seen, Slot, Spool};

/// A crash can cost the bundles in the spool this much of their age.
const CLOCK_SAVED_EVERY_MS: u64 = 10_000;
/// How long a bundle waits that only new settings, here or at the next hop, can let go. It doubles with each try.
const FIRST_RETRY_MS: u64 = 2_000;
const SLOWEST_RETRY_MS: u64 = 60_000;
const DATE_AWAITED_MS: u64 = 1_000;
const ROOM_AWAITED_MS: u64 = 1_000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    /// The sender should keep the bundle and try later.
    #[error("its sender's share of the spool is full")]
    Full,
    #[error(transparent)]
    Unacceptable(#[from] Unacceptable),
}

/// The two logs that the gateway reads from its node.
#[derive(Clone, Copy, Debug)]
pub enum Log {
    Inbox,
    Reports,
}

pub struct Agent {
    settings: Arc<Settings>,
    routes: Routes,
    own: Eid,
    spool: Spool,
    queues: Queues,
    /// What has arrived of each bundle that is being joined.
    joining: HashMap<Digest, Ranges>,
    /// The one set of each origin that may pass its share, so that half-joined bundles cannot block each other.
    overrunning: HashMap<Origin, Digest>,
    /// One for each peer.
    custodians: Vec<Custodian>,
    paces: Vec<Pace>,
    sessions: Vec<usize>,
    unsent_signals: BTreeMap<Eid, Signal>,
    cache: Cache,
    /// Bundles that the node has accepted, and that stay for a receipt or a report.
    with_the_node: HashSet<Ticket>,
    unanswered_claims: HashMap<Ticket, (Counter, Claim)>,
    placeholders: HashMap<Digest, Placeholder>,
    node_is_away: bool,
    /// Bundles that have been passed on, and stay until their status reports have room. Each has its mesh message.
    unreported: BTreeMap<Ticket, Option<MessageId>>,
    /// How long each bundle that was set aside last waited.
    set_aside_ms: HashMap<Ticket, u64>,
    /// How many transfers of each bundle the next node may have taken.
    offers: HashMap<Ticket, u32>,
    last_reports_due_ms: HashMap<Ticket, u64>,
    /// Bundles before this one have been through a time when the gateway was off.
    first_ticket: Ticket,
    last_mesh_lane: Option<Lane>,
    batch_made_ms: u64,
    alerts_paid_by_ms: u64,
    /// As of when each bundle was stamped, in the batch that is with the node.
    stamped: HashMap<Ticket, Moment>,
    /// ION keeps only 32 bits.
    next_sequence_number: u32,
    /// Stored since the last commit began, and stored before it.
    uncommitted: Vec<Ticket>,
    committing: Vec<Ticket>,
    commits_begun: u64,
    commits_ended: u64,
    boot: Option<Digest>,
    earlier_boots: HashMap<Digest, reboots::Began>,
    /// When the gateway will have read what gathered while it last stood still.
    caught_up_ms: u64,
    paused_ms: u64,
    opened: (Instant, u64),
    clock_ms: u64,
    wall_ms: i64,
    witnesses: dating::Witnesses,
}

impl Agent {
    /// `seed` must be fresh for each start. It keeps this start's numbers apart from those of a lost spool.
    pub fn open(settings: Arc<Settings>, node: NodeId, store: Box<dyn Store>, now: Now, seed: u64) -> Self {
        let spool = Spool::open(store, settings.spool_shares());
        let mut agent = Self {
            routes: settings.routes(Some(node)),
            custodians: (0..settings.peers.len() as u64).map(|peer| Custodian::new((seed >> 33) + peer + 1)).collect(),
            paces: vec![Pace::default(); settings.peers.len()],
            sessions: vec![0; settings.peers.len()],
            settings,
            own: node_endpoint(node),
            queues: Queues::default(),
            joining: HashMap::new(),
            unsent_signals: BTreeMap::new(),
            cache: Cache::default(),
            with_the_node: HashSet::new(),
            unanswered_claims: HashMap::new(),
            placeholders: HashMap::new(),
            node_is_away: false,
            unreported: BTreeMap::new(),
            overrunning: HashMap::new(),
            set_aside_ms: HashMap::new(),
            offers: HashMap::new(),
            last_reports_due_ms: HashMap::new(),
            first_ticket: spool.next_ticket(),
            last_mesh_lane: None,
            batch_made_ms: 0,
            alerts_paid_by_ms: 0,
            stamped: HashMap::new(),
            next_sequence_number: (seed ^ seed >> 32) as u32,
            uncommitted: Vec::new(),
            committing: Vec::new(),
            commits_begun: 0,
            commits_ended: 0,
            boot: None,
            earlier_boots: HashMap::new(),
            caught_up_ms: 0,
            paused_ms: 0,
            opened: (now.mono, spool.state.clock_ms),
            clock_ms: spool.state.clock_ms,
            wall_ms: now.wall_ms,
            witnesses: Default::default(),
            spool,
        };
        for ticket in agent.spool.tickets() {
            let Some((mut parcel, bundle)) = agent.load_or_drop(ticket) else { continue };
            if parcel.origin == Origin::Parts {
                // Damage may have taken one of the others.
                let part = agent.spool.part(ticket).filter(|_| !agent.spool.is_damaged());
                if !part.is_some_and(|part| agent.resume_part(parcel, part, &bundle)) {
                    agent.discard(ticket);
                }
                continue;
            } else if parcel.age_on_arrival_ms == millis(UNKNOWN_AGE) {
                agent.resume_place(&parcel, &bundle);
                continue;
            }
            parcel.joins = parcel.joins.map(|_| agent.set_of(parcel.origin, &bundle));
            agent.spool.count_as(ticket, kind_of(&agent.routes, parcel.origin, &bundle));
            agent.queues.insert(ticket, agent.slot(&parcel, &bundle));
            agent.resume_turn(ticket);
            if let (Some(set), Ok((span, _))) = (parcel.joins, bundle.span()) {
                agent.joining.entry(set).or_default().insert(span);
            } else if agent.spool.is_cached(ticket) {
                agent.cache.make_dormant(ticket);
            }
        }
        agent
    }

    pub fn set_time(&mut self, now: Now) {
        let (mono, clock_ms) = self.opened;
        self.clock_ms = clock_ms + millis(now.mono - mono);
        self.wall_ms = now.wall_ms;
    }

    /// Takes what the clocks of the node's neighbours read now.
    pub fn hear_clocks(&mut self, unix_ms: impl Iterator<Item = i64>) {
        self.witnesses.hear_mesh(unix_ms, self.now());
    }

    pub fn trusts_its_date(&self) -> bool {
        self.witnesses.bear_out(self.now())
    }

    /// Call it a few times a second. Custody signals gather between calls.
    pub fn handle_timeout(&mut self) {
        while let Some((&ticket, &message)) = self.unreported.first_key_value()
            && self.has_room_for_a_report()
            && self.complete(ticket, message)
        {}
        self.end_cached_messages();
        self.begin_rounds();
        self.end_placeholders();
        while let Some(ticket) = self.queues.first_expired(self.clock_ms) {
            self.delete(ticket, &expired());
        }
        self.queues.advance(self.clock_ms);
        self.send_signals();
        self.spool.forget_old(self.clock_ms);
        if !self.spool.is_empty() && self.clock_ms >= self.spool.state.clock_ms + CLOCK_SAVED_EVERY_MS {
            self.spool.touch();
        }
    }

    /// How many bundles made of mesh messages have ended in the spool.
    pub fn expired_exports(&self) -> u64 {
        self.spool.expired_exports()
    }

    pub fn position(&self, log: Log) -> Option<Position> {
        let state = &self.spool.state;
        match log {
            Log::Inbox => &state.inbox_position,
            Log::Reports => &state.reports_position,
        }
        .as_ref()
        .and_then(|text| text.parse().ok())
    }

    /// The position is committed together with whatever came before it.
    pub fn set_position(&mut self, log: Log, position: Position) {
        if self.position(log) != Some(position) {
            let state = &mut self.spool.state;
            *match log {
                Log::Inbox => &mut state.inbox_position,
                Log::Reports => &mut state.reports_position,
            } = Some(position.to_string());
            self.spool.touch();
        }
    }

    pub fn wants_commit(&self) -> bool {
        self.spool.wants_commit()
    }

    /// Everything so far is on disk once this many commits have ended.
    pub fn commits_needed(&self) -> u64 {
        self.commits_begun + u64::from(self.spool.is_dirty())
    }

    /// Returns how many commits must end to show that the disk takes writes.
    pub fn force_commit(&mut self) -> u64 {
        self.spool.touch();
        self.commits_needed()
    }

    pub fn begin_commit(&mut self) -> Commit {
        self.commits_begun += 1;
        self.committing = mem::take(&mut self.uncommitted);
        self.spool.state.clock_ms = self.clock_ms;
        self.spool.begin_commit()
    }

    pub fn end_commit(&mut self, done: Committed) -> Result<(), Failed> {
        self.spool.end_commit(done)?;
        self.commits_ended += 1;
        self.committing.drain(..).for_each(|ticket| self.queues.release(ticket));
        Ok(())
    }

    /// Spools a bundle. The caller has checked its origin's share.
    fn hold(
        &mut self,
        origin: Origin,
        bundle: &Bundle,
        age: Duration,
        joins: Option<Digest>,
    ) -> Result<Ticket, Rejection> {
        self.hold_as(identity(bundle), origin, bundle, age, joins)
    }

    fn hold_as(
        &mut self,
        name: Digest,
        origin: Origin,
        bundle: &Bundle,
        age: Duration,
        joins: Option<Digest>,
    ) -> Result<Ticket, Rejection> {
        let parcel = self.parcel(name, origin, millis(age), joins);
        self.spool.put(parcel, &bundle.encode()).map_err(|_| Rejection::Full)?;
        let slot = self.slot(&parcel, bundle);
        if slot.is_task && !self.spool.is_cached(parcel.ticket) {
            self.note_arrival(&parcel).map_err(|_| Rejection::Full)?;
        }
        self.spool.count_as(parcel.ticket, kind_of(&self.routes, origin, bundle));
        self.queues.insert(parcel.ticket, slot);
        // Fragments are only ever joined, so they need not wait for the disk.
        if joins.is_some() {
            self.queues.release(parcel.ticket)
        } else {
            self.uncommitted.push(parcel.ticket)
        }
        Ok(parcel.ticket)
    }

    fn slot(&self, parcel: &Parcel, bundle: &Bundle) -> Slot {
        let slot = slot(&self.routes, parcel, bundle);
        if self.is_kept_for_good(parcel, bundle) { Slot { expires_ms: u64::MAX, ..slot } } else { slot }
    }

    fn parcel(&self, digest: Digest, origin: Origin, age_on_arrival_ms: u64, joins: Option<Digest>) -> Parcel {
        let (ticket, arrived_wall_ms) = (self.spool.next_ticket(), *self.witnesses.date_ms(self.now()).end());
        Parcel { ticket, digest, origin, joins, age_on_arrival_ms, arrived_ms: self.clock_ms, arrived_wall_ms }
    }

    fn load(&mut self, ticket: Ticket) -> Option<(Parcel, Bundle)> {
        let (parcel, bytes) = self.spool.get(ticket)?;
        let mut bundle = Bundle::decode(&bytes).ok()?;
        self.bring_up_to_date(&parcel, &mut bundle);
        Some((parcel, bundle))
    }

    fn load_or_drop(&mut self, ticket: Ticket) -> Option<(Parcel, Bundle)> {
        self.load(ticket).or_else(|| {
            let whole = self.whole_of(ticket);
            if whole != ticket {
                self.discard_parts(whole);
                self.queues.release(whole);
            } else if self.spool.name_of(ticket).is_some() {
                if self.spool.is_cached(ticket) {
                    tracing::warn!("a bundle is damaged in the spool, and will be made again of the node's message");
                    self.hold_back_later_tasks(ticket);
                } else {
                    tracing::error!("a bundle is damaged in the spool, and is lost unless its sender still has it");
                }
                self.discard(ticket);
            }
            None
        })
    }

    /// The next bundle of a lane, which is busy until it is released or discarded.
    fn take(&mut self, lane: Lane) -> Option<(Parcel, Bundle)> {
        loop {
            let is_for_a_device = matches!(lane, Lane::Mesh(_, Class::Task));
            let ticket = if is_for_a_device { self.take_first_booked(lane) } else { self.queues.take(lane) }?;
            if self.cache.hold_back(self.whole_of(ticket), ticket) {
                self.queues.release_at(ticket, u64::MAX);
                continue;
            }
            let Some((parcel, bundle)) = self.load_or_drop(ticket) else { continue };
            if self.age(&parcel, self.now()) < bundle.primary.lifetime {
                return Some((parcel, bundle));
            }
            if self.is_task(ticket) && self.may_yet_be_alive(&parcel) {
                self.queues.release_at(ticket, self.clock_ms + DATE_AWAITED_MS);
            } else {
                self.delete(ticket, &expired());
            }
        }
    }

    fn is_task(&self, ticket: Ticket) -> bool {
        self.queues.slot(ticket).is_some_and(|slot| slot.is_task)
    }

    /// The gateway has answered for the bundle, so it keeps offering it until its lifetime ends.
    fn set_aside(&mut self, ticket: Ticket, why: impl Display) {
        let whole = self.whole_of(ticket);
        if !self.set_aside_ms.contains_key(&whole)
            && let Some((_, bundle)) = self.load(ticket)
        {
            tracing::warn!("{} waits: {why}", describe(&bundle));
            self.set_aside_ms.insert(whole, 0);
        }
        let wait_ms = self.set_aside_ms.entry(ticket).or_default();
        *wait_ms = (2 * *wait_ms).clamp(FIRST_RETRY_MS, SLOWEST_RETRY_MS);
        self.queues.put_back(ticket, self.clock_ms + *wait_ms);
    }

    fn now(&self) -> Moment {
        Moment { clock_ms: self.clock_ms, wall_ms: self.wall_ms }
    }

    /// The next node has the bundle; if that is in the mesh, as `message`. Returns false if it stays for its report.
    fn complete(&mut self, ticket: Ticket, message: Option<MessageId>) -> bool {
        if let (Some(slot), Some((parcel, bundle))) = (self.queues.slot(ticket), self.load(ticket)) {
            let subject = Subject::of(&bundle);
            self.handle_node_has(ticket);
            if !self.report(&subject, Event::Forwarded) {
                self.unreported.insert(ticket, message);
                self.note_offer(ticket);
                self.queues.hold_until(ticket, u64::MAX);
                return false;
            }
            if is_export(parcel.origin, &bundle) {
                // A crash must not make a new bundle of a message that the node has yet to let go.
                if self.spool.is_cached(ticket) || self.cache.message_of(&parcel.digest).is_some() {
                    self.spool.remember_left(parcel.digest);
                }
            } else if parcel.origin != Origin::Gateway {
                let awaits = message.filter(|_| self.settings.status_reports && subject.wants_outcome());
                let seen = Seen { digest: parcel.digest, until_ms: slot.expires_ms, awaits: awaits.zip(Some(subject)) };
                let is_in_transit = slot.is_task && self.spool.has_room_to_remember_a_task_in_transit();
                self.spool.remember(seen, is_in_transit || matches!(slot.lane, Lane::Mesh(_, Class::Task)));
            }
        }
        self.spool.name_of(ticket).into_iter().for_each(|name| self.handle_left(name));
        self.discard(ticket);
        true
    }

    /// Gives the bundle up, unless another gateway may have it, or only its parts are too old.
    fn delete(&mut self, ticket: Ticket, cause: &Unacceptable) {
        let whole = self.whole_of(ticket);
        let outlives = |slot: Slot| !slot.is_task && slot.expires_ms == u64::MAX;
        if whole != ticket && self.queues.slot(whole).is_some_and(outlives) {
            self.discard_parts(whole);
            self.queues.release(whole);
        } else if !self.await_last_report(whole) {
            self.give_up(whole, cause);
        }
    }

    fn give_up(&mut self, ticket: Ticket, cause: &Unacceptable) {
        if let Some((parcel, bundle)) = self.load(ticket).filter(|_| !self.unreported.contains_key(&ticket)) {
            // Another gateway that has it sends its own reports.
            let is_elsewhere = self.last_reports_due_ms.contains_key(&ticket) && self.spool.booked(ticket).is_some();
            if !is_elsewhere && !self.report(&Subject::of(&bundle), Event::Deleted(cause.reason)) {
                self.discard_parts(ticket);
                self.queues.leave_line(ticket);
                return self.queues.hold_until(ticket, self.clock_ms + ROOM_AWAITED_MS);
            }
            if is_export(parcel.origin, &bundle) || is_marked(parcel.origin, &bundle) {
                self.spool.count_expired_export();
            } else if cause.reason != ReasonCode::LifetimeExpired {
                // The gateway that sent it only waits to hear that it is dealt with.
                self.handle_left(parcel.digest);
            }
            let doubt = if self.may_have_left(ticket) { ", and the next node may have it" } else { "" };
            tracing::warn!("deleted {}: {cause}{doubt}", describe(&bundle));
        }
        if !self.unreported.contains_key(&ticket) {
            self.discard(ticket);
        }
    }

    fn discard(&mut self, ticket: Ticket) {
        let (name, may_have_left) = (self.spool.name_of(ticket), self.may_have_left(ticket));
        self.discard_parts(ticket);
        self.unqueue(ticket);
        self.spool.remove(ticket);
        self.offers.remove(&ticket);
        name.and_then(|name| self.placeholders.remove(&name));
        self.last_reports_due_ms.remove(&ticket);
        self.with_the_node.remove(&ticket);
        self.unanswered_claims.remove(&ticket);
        self.unreported.remove(&ticket);
        name.into_iter().for_each(|name| self.handle_removed(ticket, name, may_have_left));
    }

    fn unqueue(&mut self, ticket: Ticket) {
        let lane = self.queues.slot(ticket).map(|slot| slot.lane);
        self.queues.remove(ticket);
        self.set_aside_ms.remove(&ticket);
        match lane {
            // Parts that stay carry the claim of their whole.
            Some(Lane::Peer(peer)) if self.spool.parts_of(ticket).next().is_none() => {
                self.custodians[peer].forget(ticket)
            }
            Some(lane @ Lane::Joining(set)) if self.queues.ready_in(lane).next().is_none() => {
                drop(self.joining.remove(&set))
            }
            _ => {}
        }
    }
}

fn expired() -> Unacceptable {
    Unacceptable::new(ReasonCode::LifetimeExpired, "its lifetime is over")
}
