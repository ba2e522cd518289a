//! The end of a lifetime. A piece is deleted only once the lower bound on its age has passed it.

use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Ranges};

use crate::core::{Core, STALL};

/// A sweep reads the whole flow, so sweeps of a large one are spaced out.
const PIECES_SWEPT_A_SECOND: u64 = 200_000;

impl Core {
    pub fn sweep(&mut self, id: FlowId) {
        let now = self.now();
        let Some(flow) = self.flows.get_mut(&id) else { return };
        let is_own = id.source == self.me && id.class != Class::Control;
        let (mut over, mut maybe_over, mut next_ms) = (Ranges::default(), Ranges::default(), None);
        for held in flow.all() {
            let (age, lifetime_ms) = (self.clock.age(held.stamp), u64::from(held.lifetime_ms));
            let warning_in_ms = if is_own { self.clock.until_overdue_ms(held.stamp, held.lifetime_ms) } else { 0 };
            let warns = warning_in_ms > 0;
            if age.least >= lifetime_ms {
                over.insert_one(held.seq);
            } else {
                let left_ms = if warns { warning_in_ms } else { lifetime_ms - age.least };
                next_ms = Some(left_ms.min(next_ms.unwrap_or(u64::MAX)));
                if is_own && !warns {
                    maybe_over.insert_one(held.seq);
                }
            }
        }
        let pause_ms = (flow.held.count() * 1000 / PIECES_SWEPT_A_SECOND).max(100);
        flow.sweep_at = next_ms.map(|ms| now + Duration::from_millis(ms.max(pause_ms)));
        // A message that is still being accepted has no lifetime to speak of yet.
        let mut finished = over.extract(&flow.embargoed).union(&maybe_over.extract(&flow.embargoed)).is_empty();
        if is_own {
            finished &= self.raise_overdue(id, &maybe_over) & self.expire_own(id, &over);
        } else if id.destination == self.me {
            finished &= self.expire_arrivals(id, &over);
        } else {
            self.release(id, &over);
        }
        if let Some(flow) = self.flows.get_mut(&id).filter(|_| !finished) {
            flow.sweep_by(now + STALL + Duration::from_millis(pause_ms));
        }
    }
}
