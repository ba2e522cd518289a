//! The bundle protocol agent: every decision that the gateway makes, free of sockets and clocks.
//!
//! The caller sets the time, hands in what arrived, and asks for what is to go out. Nothing goes out before it is on
//! disk, and the caller acknowledges nothing before [`Agent::commits_needed`] commits have ended.

mod arrivals;
mod custodian;
mod dating;
mod exports;
mod labels;
mod reassembly;
mod to_mesh;
mod to_peers;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use embermesh_bundle::{Instant, MessageId, NodeId, Now, Ranges};
use embermesh_node::api::Position;
use embermesh_store::{Commit, Committed, Failed, Store};
use hardy_bpv7::dtn_time::DtnTime;

pub use self::arrivals::Sender;
use self::custodian::Custodian;
use self::labels::{describe, identity, slot};
pub use self::to_mesh::Batch;
pub use self::to_peers::{Outgoing, Transferred};
use crate::Settings;
use crate::bp::custody::Signal;
use crate::bp::status::{Event, Subject};
use crate::bp::{Bundle, CreationTimestamp, Eid, Id, ReasonCode, Unacceptable, millis};
use crate::routes::{Hop, Routes, node_endpoint};
pub use crate::spool::Ticket;
use crate::spool::{Digest, Lane, Moment, Origin, Parcel, Queues, Seen, Spool};

/// The lifetime of the gateway's own reports and signals, and how long it waits for the mesh to tell an outcome.
const REPORT_LIFETIME: Duration = Duration::from_secs(86_400);
/// A crash can cost the bundles in the spool this much of their age.
const CLOCK_SAVED_EVERY_MS: u64 = 10_000;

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
    /// One for each peer.
    custodians: Vec<Custodian>,
    unsent_signals: BTreeMap<Eid, Signal>,
    /// The bundles that their peer cannot be given as they are. The log names each once.
    unsuited: HashSet<Ticket>,
    last_mesh_lane: Option<Lane>,
    /// When the batch that is with the node was made up.
    batch_made: Moment,
    next_sequence_number: u64,
    /// The message that is being exported in fragments, and the creation time that they must all have.
    exporting: Option<(MessageId, Option<DtnTime>)>,
    /// Stored since the last commit began, and stored before it.
    uncommitted: Vec<Ticket>,
    committing: Vec<Ticket>,
    commits_begun: u64,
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
            settings,
            own: node_endpoint(node),
            queues: Queues::default(),
            joining: HashMap::new(),
            unsent_signals: BTreeMap::new(),
            unsuited: HashSet::new(),
            last_mesh_lane: None,
            batch_made: Moment::default(),
            next_sequence_number: seed >> 2,
            exporting: None,
            uncommitted: Vec::new(),
            committing: Vec::new(),
            commits_begun: 0,
            opened: (now.mono, spool.state.clock_ms),
            clock_ms: spool.state.clock_ms,
            wall_ms: now.wall_ms,
            witnesses: Default::default(),
            spool,
        };
        for ticket in agent.spool.tickets() {
            let Some((parcel, bundle)) = agent.load_or_drop(ticket) else { continue };
            agent.queues.insert(ticket, slot(&agent.routes, &parcel, &bundle));
            agent.queues.release(ticket);
            if let (Some(set), Ok((span, _))) = (parcel.joins, bundle.span()) {
                agent.joining.entry(set).or_default().insert(span);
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
        self.queues.advance(self.clock_ms);
        while let Some(ticket) = self.queues.first_expired(self.clock_ms) {
            self.delete(ticket, &expired());
        }
        for (custodian, signal) in mem::take(&mut self.unsent_signals) {
            self.originate(custodian, signal.encode());
        }
        self.spool.forget_old(self.clock_ms);
        if !self.spool.is_empty() && self.clock_ms >= self.spool.state.clock_ms + CLOCK_SAVED_EVERY_MS {
            self.spool.touch();
        }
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
        self.committing.drain(..).for_each(|ticket| self.queues.release(ticket));
        Ok(())
    }

    /// Spools a bundle. The caller has checked its origin's share.
    fn hold(&mut self, origin: Origin, bundle: &Bundle, age: Duration, joins: Option<Digest>) -> Result<(), Rejection> {
        let parcel = Parcel {
            ticket: self.spool.next_ticket(),
            digest: identity(bundle),
            origin,
            joins,
            age_on_arrival_ms: millis(age),
            arrived_ms: self.clock_ms,
            arrived_wall_ms: self.wall_ms,
        };
        self.spool.put(parcel, &bundle.encode()).map_err(|_| Rejection::Full)?;
        self.queues.insert(parcel.ticket, slot(&self.routes, &parcel, bundle));
        // Fragments are only ever joined, so they need not wait for the disk.
        if joins.is_some() {
            self.queues.release(parcel.ticket)
        } else {
            self.uncommitted.push(parcel.ticket)
        }
        Ok(())
    }

    fn load(&mut self, ticket: Ticket) -> Option<(Parcel, Bundle)> {
        let (parcel, bytes) = self.spool.get(ticket)?;
        Some((parcel, Bundle::decode(&bytes).ok()?))
    }

    fn load_or_drop(&mut self, ticket: Ticket) -> Option<(Parcel, Bundle)> {
        self.load(ticket).or_else(|| {
            tracing::error!("a bundle is damaged in the spool, and is lost");
            self.discard(ticket);
            None
        })
    }

    /// The next bundle of a lane, which is busy until it is released or discarded.
    fn take(&mut self, lane: Lane) -> Option<(Parcel, Bundle)> {
        loop {
            let ticket = self.queues.take(lane)?;
            if let Some(loaded) = self.load_or_drop(ticket) {
                return Some(loaded);
            }
        }
    }

    /// At least this old: the time that the gateway was off does not count.
    fn age(parcel: &Parcel, at: Moment) -> Duration {
        Duration::from_millis(parcel.age_on_arrival_ms.saturating_add(at.clock_ms.saturating_sub(parcel.arrived_ms)))
    }

    fn now(&self) -> Moment {
        Moment { clock_ms: self.clock_ms, wall_ms: self.wall_ms }
    }

    /// The next node has the bundle; if that is in the mesh, as `message`.
    fn complete(&mut self, ticket: Ticket, message: Option<MessageId>) {
        if let (Some(slot), Some((parcel, bundle))) = (self.queues.slot(ticket), self.load(ticket)) {
            let subject = Subject::of(&bundle);
            self.report(&subject, Event::Forwarded);
            // The mesh delivers once, so only peers send copies.
            if let Origin::Peer(_) = parcel.origin {
                let awaits = message.filter(|_| self.settings.status_reports && subject.wants_outcome());
                let until_ms = slot.expires_ms + awaits.map_or(0, |_| millis(REPORT_LIFETIME));
                self.spool.remember(Seen { digest: parcel.digest, until_ms, awaits: awaits.zip(Some(subject)) });
            }
        }
        self.discard(ticket);
    }

    fn delete(&mut self, ticket: Ticket, cause: &Unacceptable) {
        let loaded = self.load(ticket);
        self.discard(ticket);
        if let Some((_, bundle)) = loaded {
            tracing::warn!("deleted {}: {cause}", describe(&bundle));
            self.report(&Subject::of(&bundle), Event::Deleted(cause.reason));
        }
    }

    fn discard(&mut self, ticket: Ticket) {
        let lane = self.queues.slot(ticket).map(|slot| slot.lane);
        self.queues.remove(ticket);
        self.spool.remove(ticket);
        self.unsuited.remove(&ticket);
        match lane {
            Some(Lane::Peer(peer)) => self.custodians[peer].forget(ticket),
            Some(lane @ Lane::Joining(set)) if self.queues.ready_in(lane).next().is_none() => {
                drop(self.joining.remove(&set))
            }
            _ => {}
        }
    }

    fn report(&mut self, subject: &Subject, event: Event) {
        if self.settings.status_reports
            && let Some(record) = subject.report(event, self.wall_ms)
        {
            self.originate(subject.report_to.clone(), record);
        }
    }

    /// Sends an administrative record if there is room and a route. A custodian that hears nothing asks again.
    fn originate(&mut self, to: Eid, record: Vec<u8>) {
        if !matches!(self.routes.hop(&to), Some(Hop::Peer(_) | Hop::Gateway(_))) {
            return tracing::warn!("no peer or other gateway reaches {to}, so it gets no reports or custody signals");
        }
        self.next_sequence_number += 1;
        let timestamp = CreationTimestamp::from_parts(None, self.next_sequence_number);
        let id = Id { source: self.own.clone(), timestamp, fragment_info: None };
        let mut bundle = Bundle::new(id, to, Eid::Null, REPORT_LIFETIME, record);
        bundle.primary.flags.is_admin_record = true;
        let age =
            if self.trusts_its_date() { Duration::ZERO } else { dating::leave_undated(&mut bundle, Duration::ZERO) };
        if !self.spool.has_room_for(Origin::Gateway) || self.hold(Origin::Gateway, &bundle, age, None).is_err() {
            tracing::warn!("no room in the spool for {}", describe(&bundle));
        }
    }
}

fn expired() -> Unacceptable {
    Unacceptable::new(ReasonCode::LifetimeExpired, "its lifetime is over")
}
