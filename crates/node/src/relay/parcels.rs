//! Granting another hub's [wish](super::wishes).
//!
//! A parcel retraces the way that the wish came. The sensors between pass it along without storing it, so they
//! need no room and no notice, and a parcel that is lost costs only a copy.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, Malformed, NodeId, Ranges, Reader, Role, wire_enum, wire_struct};
use embermesh_link::Lane;

use super::summary::Key;
use super::wishes::{RENEW_AFTER, Wish};
use crate::core::Core;
use crate::flow::Flow;
use crate::wire::{Purpose, Record, RunReader, SharedNotice, Terms};

/// A search on a connected mesh takes about this long, and makes copies needless.
const SEARCH_TAKES: Duration = Duration::from_secs(2);
/// The airtime that one wish may be granted, which matters on slow radios.
const ALLOWANCE: Duration = Duration::from_secs(3);
/// Watermarks are soon out of date, since the wisher collects readings all the time.
const READINGS_GRANTED_FOR: Duration = Duration::from_secs(10);
/// How long a notice chases the copies of an urgent piece from hub to hub, and so also toward its source.
pub(super) const CHASE_FOR: Duration = Duration::from_secs(1500);
const NOTICE_BYTES: u64 = 200;
const PARCEL_BYTES: u64 = 4 << 10;
const MOST_STANDING: usize = 16;
const MOST_HOPS: usize = 12;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parcel {
    /// The nodes still to pass, the next one last.
    way: Vec<NodeId>,
    contents: Contents,
}
wire_struct!(Parcel { way, contents });

#[derive(Clone, Debug, PartialEq, Eq)]
enum Contents {
    /// `takers_ms` is as in a [`crate::wire::RunHeader`], and `transit_ms` bounds the hops before this one.
    Pieces {
        flow: FlowId,
        takers_ms: u64,
        transit_ms: u64,
        run: Vec<u8>,
    },
    Notice {
        notice: SharedNotice,
        chase_s: u16,
    },
}
wire_enum!(Contents { 0 => Pieces { flow, takers_ms, transit_ms, run }, 1 => Notice { notice, chase_s } });

/// A wish that has arrived. It stands for a while, so that a task which turns up later follows at once.
pub struct Standing {
    wish: Wish,
    made_at: Instant,
    bytes_left: u64,
    granted: BTreeMap<FlowId, Ranges>,
}

impl Standing {
    fn lacks(&self, id: FlowId, flow: &Flow) -> Ranges {
        let mut pieces = flow.sendable().without(&flow.spent.0);
        self.granted.get(&id).inspect(|granted| pieces.subtract(granted));
        self.wish.lacks(id, pieces)
    }
}

impl Core {
    /// The first hub that a wish reaches takes it, since that hub has its own dealings with the rest.
    pub(super) fn hear_wish(&mut self, from: NodeId, mut wish: Wish) -> Option<()> {
        let now = self.now();
        wish.way.push(from);
        if wish.way.len() > MOST_HOPS || wish.way.contains(&self.me) {
            return None;
        }
        if self.role == Role::Sensor {
            self.tell(self.router.route(wish.to)?.via, Lane::Normal, Record::Wish(wish));
            return Some(());
        }
        let bytes_left = self.neighbours.get(&from)?.bytes_in(ALLOWANCE);
        self.relay.standing.retain(|old| old.wish.way[0] != wish.way[0] && now - old.made_at < RENEW_AFTER);
        self.relay.standing.truncate(MOST_STANDING - 1);
        let new = Standing { wish, made_at: now, bytes_left, granted: BTreeMap::new() };
        let is_wished = |id: FlowId, flow| self.wished_from(&new, id).is_some() && !new.lacks(id, flow).is_empty();
        let lacked = self.flows.iter().filter(|(id, flow)| is_wished(**id, flow)).map(|(&id, _)| id);
        let (urgent, readings): (Vec<FlowId>, Vec<FlowId>) = lacked.partition(|id| id.class.is_urgent());
        self.relay.standing.insert(0, new);
        // In order of worth, in case the allowance runs out.
        urgent.into_iter().for_each(|id| self.plan(id));
        self.grant_notices();
        readings.into_iter().for_each(|id| self.plan(id));
        Some(())
    }

    /// Sends each standing wish what it lacks of a flow that has no route. Returns when more will be old enough.
    pub(super) fn grant_wishes(&mut self, id: FlowId) -> Option<Instant> {
        let wishes = if self.router.route(id.destination).is_none() { self.relay.standing.len() } else { 0 };
        (0..wishes).filter_map(|index| self.grant_pieces(id, index)).min()
    }

    pub(super) fn hear_parcel(&mut self, from: NodeId, mut parcel: Parcel) -> Result<(), Malformed> {
        if parcel.way.len() > MOST_HOPS {
            return Err(Malformed("a parcel has too far to go"));
        }
        if let Contents::Pieces { takers_ms, transit_ms, .. } = &mut parcel.contents {
            *transit_ms = transit_ms.saturating_add(self.bound_transit(from, *takers_ms));
        }
        match parcel.contents {
            _ if !parcel.way.is_empty() => _ = self.pass_parcel(parcel),
            Contents::Pieces { flow, transit_ms, run, .. } => self.unpack(flow, transit_ms, &run)?,
            Contents::Notice { notice, chase_s } => {
                self.hear_notice(from, notice, Some(Duration::from_secs(chase_s.into()).min(CHASE_FOR)));
            }
        }
        Ok(())
    }

    /// The age from which a wish is granted the pieces of a flow, if it is at all.
    fn wished_from(&self, standing: &Standing, id: FlowId) -> Option<Duration> {
        let stood_for = self.now() - standing.made_at;
        match id.class {
            _ if id.destination == self.me || stood_for >= RENEW_AFTER => None,
            Class::Task | Class::Alert | Class::Control => Some(SEARCH_TAKES),
            Class::Reading if stood_for < READINGS_GRANTED_FOR => {
                self.scheme.bridges_from(&id, &standing.wish.profile, self.now())
            }
            Class::Reading | Class::Bulk => None,
        }
    }

    fn grant_pieces(&mut self, id: FlowId, index: usize) -> Option<Instant> {
        let (now, standing) = (self.now(), &self.relay.standing[index]);
        let is_open = self.neighbours.contains_key(standing.wish.way.last()?);
        let min_age = self.wished_from(standing, id).filter(|_| is_open)?;
        let flow = self.flows.get(&id)?;
        let lacked = standing.lacks(id, flow);
        let standing = &mut self.relay.standing[index];
        let (mut parcels, mut ripe_at): (Vec<(Ranges, u64)>, _) = (Vec::new(), None);
        for held in flow.among(&lacked) {
            let (age, bytes) = (Duration::from_millis(self.clock.age(held.stamp).least), u64::from(held.bytes));
            if age < min_age || standing.bytes_left < bytes {
                ripe_at = (age < min_age && id.class.is_urgent()).then(|| now + (min_age - age));
                break;
            }
            standing.bytes_left -= bytes;
            standing.granted.entry(id).or_default().insert_one(held.seq);
            match parcels.last_mut().filter(|(_, so_far)| so_far + bytes <= PARCEL_BYTES) {
                Some((pieces, so_far)) => {
                    pieces.insert_one(held.seq);
                    *so_far += bytes;
                }
                None => parcels.push((Ranges::from(held.seq..held.seq + 1), bytes)),
            }
        }
        for (pieces, _) in parcels {
            let (mut run, way) = (Vec::new(), self.relay.standing[index].wish.way.clone());
            self.pack(id, Purpose::Copy, &pieces, &mut run);
            self.pass_parcel(Parcel { way, contents: Contents::Pieces { flow: id, takers_ms: 0, transit_ms: 0, run } });
        }
        ripe_at
    }

    /// Answers the newest wish.
    fn grant_notices(&mut self) -> Option<()> {
        let (now, standing) = (self.now(), self.relay.standing.first_mut()?);
        let lacked = self
            .relay
            .wishing
            .chasing
            .values()
            .filter(|(notice, _)| !standing.wish.seen.has(Key::of_notice(&notice.0)));
        let parcels = lacked.take((standing.bytes_left / 2 / NOTICE_BYTES) as usize).map(|(notice, until)| Parcel {
            way: standing.wish.way.clone(),
            contents: Contents::Notice { notice: notice.clone(), chase_s: (*until - now).as_secs() as u16 },
        });
        let parcels: Vec<Parcel> = parcels.collect();
        standing.bytes_left -= parcels.len() as u64 * NOTICE_BYTES;
        parcels.into_iter().try_for_each(|parcel| self.pass_parcel(parcel))
    }

    fn pass_parcel(&mut self, mut parcel: Parcel) -> Option<()> {
        let next = parcel.way.pop()?;
        if let Contents::Pieces { takers_ms, .. } = &mut parcel.contents {
            *takers_ms = self.neighbours.get(&next)?.greeting.as_ref()?.clock_ms(self.now());
        }
        self.tell(next, Lane::Normal, Record::Parcel(parcel));
        Some(())
    }

    fn unpack(&mut self, id: FlowId, transit_ms: u64, run: &[u8]) -> Result<(), Malformed> {
        let (mut run, needless) =
            (RunReader::new(Reader::new(run)), self.known_outcomes(id).union(&self.already_here(id)));
        while let Some((mut piece, mut age)) = run.next_piece()? {
            age.most = age.most.saturating_add(transit_ms);
            piece.travel.mirrors = 0;
            if id.class.is_urgent() {
                let left = Duration::from_millis(u64::from(piece.head.lifetime_ms).saturating_sub(age.least));
                self.relay.wishing.note_seen(Key::new(&id, piece.seq), self.clock.now() + left.min(CHASE_FOR));
            }
            if !needless.contains(piece.seq) && id.source != self.me {
                // There is nobody to tell if it is refused, and no need: the giver has kept its own copy.
                _ = self.store_received(Terms { flow: id, purpose: Purpose::Copy, round: 0 }, piece, age);
                self.dirty.insert(id);
            }
        }
        Ok(())
    }
}
