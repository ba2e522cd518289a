//! Fragments that wait in the spool for the rest of their bundle.

use std::ops::Range;
use std::time::Duration;

use embermesh_api::MAX_LIFETIME;
use embermesh_bundle::{Ranges, Wire};

use super::arrivals::{Arrival, origin_of};
use super::labels::kind_of;
use super::{Agent, Rejection, Sender, identity};
use crate::bp::{Bundle, Eid, Id, ReasonCode, Type, Unacceptable, fragments, millis};
use crate::routes::Hop;
use crate::spool::{Digest, Lane, Origin, Slot, Ticket};

/// A repeat that ends less than this much later is not worth writing.
const OUTLIVED_BY_MS: u64 = 1_000;

impl Agent {
    /// Keeps a fragment, or with the last one accepts the whole bundle.
    pub(super) fn gather(
        &mut self,
        sender: Sender,
        hop: Option<Hop>,
        fragment: Bundle,
        age: Duration,
    ) -> Result<Arrival, Rejection> {
        let (span, total) = fragment.span()?;
        let limit = self.settings.max_bundle_bytes;
        // Another gateway could not keep what is refused.
        if total > limit && self.peer(sender).is_some() {
            let why = format!("its whole payload is over {limit} bytes");
            return Err(Unacceptable::new(ReasonCode::DepletedStorage, why).into());
        }
        let origin = self.origin(sender);
        let set = self.set_of(origin, &fragment);
        self.drop_lost_fragments(set, &span);
        let mut arrived = self.joining.get(&set).cloned().unwrap_or_default();
        let whole = identity_of_whole(&fragment);
        if self.spool.knows(&whole) && self.placeholder_for(&whole).is_none() {
            return Ok(Arrival::Copy(whole));
        } else if total > 0 && arrived.covers(span.clone()) {
            self.refresh_fragment(origin, set, &fragment, age);
            return Ok(Arrival::Part { whole, is_new: false });
        }
        arrived.insert(span.clone());
        if !arrived.covers(0..total) {
            let room = self.require_room(kind_of(&self.routes, origin, &fragment));
            room.or_else(|full| (self.is_awaited(&whole) || self.may_overrun(origin, set)).then_some(()).ok_or(full))?;
            self.hold(origin, &fragment, age, Some(set))?;
            self.joining.insert(set, arrived);
            return Ok(Arrival::Part { whole, is_new: true });
        }

        let others: Vec<_> = self.queues.ready_in(Lane::Joining(set)).collect();
        let (before, after) = others.split_at(others.partition_point(|&(offset, _)| offset < span.start));
        let stored = |&(_, ticket): &(u64, _)| Some(ticket);
        // The sender may have signed it under a mended key since the first fragment came.
        let latest_signature = fragment.payload.is_signed().then(|| fragment.clone());
        let mut last = Some(fragment);
        let in_order = before.iter().map(stored).chain([None]).chain(after.iter().map(stored));
        let joined =
            fragments::join(in_order.filter_map(|it| it.map_or_else(|| last.take(), |it| Some(self.load(it)?.1))));
        let Some(mut whole) = joined else {
            self.recount_fragments(set);
            let why = "some of its fragments have expired or are damaged";
            return Err(Unacceptable::new(ReasonCode::DepletedStorage, why).into());
        };
        latest_signature.into_iter().for_each(|fragment| whole.take_blocks_of(fragment));
        // After a refusal the others stay, since their sender has let them go and offers only this one again.
        let arrival = self.accept(sender, hop, whole, age, !others.is_empty())?;
        others.into_iter().for_each(|(_, ticket)| self.discard(ticket));
        Ok(arrival)
    }

    /// A sender that begins again counts on its repeat to last, so that replaces a fragment which would end sooner.
    fn refresh_fragment(&mut self, origin: Origin, set: Digest, repeat: &Bundle, age: Duration) {
        let (Ok((span, _)), digest) = (repeat.span(), identity(repeat)) else { return };
        let same_start = self.queues.ready_in(Lane::Joining(set)).filter(|&(offset, _)| offset == span.start);
        let mut earlier = same_start.map(|(_, ticket)| ticket).collect::<Vec<_>>();
        let left = repeat.primary.lifetime.saturating_sub(age).min(MAX_LIFETIME);
        let ends_ms = self.clock_ms + millis(left);
        let is_outlived = |slot: Slot| slot.expires_ms + OUTLIVED_BY_MS < ends_ms;
        earlier.retain(|&it| self.queues.slot(it).is_some_and(is_outlived));
        earlier.retain(|&it| self.load(it).is_some_and(|(parcel, _)| parcel.digest == digest));
        if !earlier.is_empty() && self.hold(origin, repeat, age, Some(set)).is_ok() {
            earlier.into_iter().for_each(|ticket| self.discard(ticket));
        }
    }

    /// Before `span` is taken for a repeat, the fragments that brought it must still be there, and sound.
    fn drop_lost_fragments(&mut self, set: Digest, span: &Range<u64>) {
        if !self.joining.get(&set).is_some_and(|arrived| arrived.covers(span.clone())) {
            return;
        }
        let before_end: Vec<_> = self.queues.ready_in(Lane::Joining(set)).take_while(|it| it.0 < span.end).collect();
        let first = before_end.partition_point(|&(offset, _)| offset <= span.start).saturating_sub(1);
        if !self.spans_of(&before_end[first..]).covers(span.clone()) {
            self.recount_fragments(set);
        }
    }

    /// What has expired or is damaged can be sent again only if it is known to be missing.
    fn recount_fragments(&mut self, set: Digest) {
        let kept = self.spans_of(&self.queues.ready_in(Lane::Joining(set)).collect::<Vec<_>>());
        self.joining.entry(set).and_modify(|arrived| *arrived = kept);
    }

    fn spans_of(&mut self, fragments: &[(u64, Ticket)]) -> Ranges {
        fragments.iter().filter_map(|&(_, ticket)| Some(self.load_or_drop(ticket)?.1.span().ok()?.0)).collect()
    }

    /// A peer adds only to a bundle that it could have sent whole: by the same route, and under the same keys. The
    /// fragments of two encryptions do not mix.
    pub(super) fn set_of(&self, origin: Origin, fragment: &Bundle) -> Digest {
        let is_keyed = self.settings.peers.iter().any(|peer| !peer.keys.is_empty() && origin_of(peer) == origin);
        let total = fragment.span().map_or(0, |(_, total)| total);
        let route = (fragment.primary.destination.to_string(), is_keyed.then_some(origin));
        let mut name = ((identity_of_whole(fragment), total), route).to_bytes();
        let seals = fragment.extensions.iter().filter(|it| it.kind == Type::BlockSecurity && it.flags.must_replicate);
        seals.for_each(|seal| name.extend(&seal.data));
        Digest::of(&name)
    }

    fn may_overrun(&mut self, origin: Origin, set: Digest) -> bool {
        self.overrunning.retain(|_, set| self.joining.contains_key(set));
        self.joining.contains_key(&set) && *self.overrunning.entry(origin).or_insert(set) == set
    }
}

pub(super) fn identity_of_whole(fragment: &Bundle) -> Digest {
    let id = Id { fragment_info: None, ..fragment.primary.id.clone() };
    identity(&Bundle::new(id, Eid::Null, Eid::Null, Duration::ZERO, Vec::new()))
}
