//! A post on a hill hears a whole crowd, in which each hears few others. What those say to one another is an *aside*. It
//! gets through, so no back-off slows it, and yet it can drown the post. So each keeps to its share of the post's time.

use embermesh_bundle::{Instant, NodeId};

use super::Modem;
use crate::ip::FEW;

/// A datagram is paid for by so many times its airtime, for each that the neighbour hears beyond what is usual here.
const STRETCH_FOR_EACH: f32 = 6.0;
/// So many frames may go before they are paid for. Replies never wait, and run up a debt of twice that at most.
const MOST_OWED: f32 = 2.0;

impl Modem {
    /// It is zero unless a neighbour hears far more than either end does.
    fn aside_stretch(&self, id: NodeId) -> f32 {
        let around = self.crowd.max(self.peers.get(&id).map_or(0, |peer| peer.crowd));
        STRETCH_FOR_EACH * self.largest_crowd.saturating_sub(2 * around + FEW) as f32
    }

    /// When it may next ask anything of this peer.
    pub(super) fn aside_gate(&self, id: NodeId) -> Instant {
        let stretch = self.aside_stretch(id);
        if stretch == 0.0 {
            return Instant::ZERO;
        }
        Instant::ZERO + (self.asides_paid_at - Instant::ZERO).saturating_sub(self.access.frames(stretch * MOST_OWED))
    }

    pub(super) fn pay_for_aside(&mut self, id: NodeId, bytes: usize) {
        let stretch = self.aside_stretch(id);
        let paid_at = self.asides_paid_at.max(self.now) + self.access.airtime(bytes).mul_f32(stretch);
        let latest = self.now + self.access.frames(stretch * 2.0 * MOST_OWED);
        self.asides_paid_at = paid_at.min(self.asides_paid_at.max(latest));
    }
}
