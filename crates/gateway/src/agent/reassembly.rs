//! Fragments that wait in the spool for the rest of their bundle.

use std::time::Duration;

use embermesh_bundle::Wire;

use super::arrivals::Arrival;
use super::{Agent, Rejection, Sender, identity};
use crate::bp::{Bundle, Eid, Id, ReasonCode, Unacceptable, fragments};
use crate::routes::Hop;
use crate::spool::{Digest, Lane};

impl Agent {
    /// Keeps a fragment, or with the last one accepts the whole bundle.
    pub(super) fn gather(
        &mut self,
        sender: Sender,
        hop: Hop,
        fragment: Bundle,
        age: Duration,
    ) -> Result<Arrival, Rejection> {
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
        // A peer adds only to a bundle that it could have sent whole: by the same route, and under the same keys.
        let keyed_origin = self.peer(sender).filter(|peer| !peer.keys.is_empty()).map(|_| origin);
        let set = Digest::of(&((whole, total), (fragment.primary.destination.to_string(), keyed_origin)).to_bytes());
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
        let outcome =
            joined.ok_or(lost.into()).and_then(|whole| self.accept(sender, hop, whole, age, !others.is_empty()));
        if !matches!(outcome, Err(Rejection::Full)) {
            others.into_iter().for_each(|(_, ticket)| self.discard(ticket));
        }
        outcome
    }
}
