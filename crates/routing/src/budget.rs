//! The share of a node's airtime that lookups may take, however many there are.

use std::time::Duration;

use embermesh_bundle::Instant;

/// Lookups get one part in this many. Without a limit, a mesh that they slow down loses routes and looks up more.
const SHARE: u32 = 10;
/// How much of that share may be used ahead.
const BURST: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(crate) struct Budget {
    paid_at: Instant,
}

impl Budget {
    pub fn charge(&mut self, airtime: Duration, now: Instant) {
        self.paid_at = self.paid_at.max(now) + airtime * SHARE;
    }

    pub fn overdrawn_until(&self, now: Instant) -> Option<Instant> {
        (self.paid_at > now + BURST).then(|| now + (self.paid_at - (now + BURST)))
    }
}
