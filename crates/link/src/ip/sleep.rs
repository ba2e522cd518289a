//! What IP radios do for the [rota](crate::rota). A meeting stands still while its peer sleeps.

use embermesh_bundle::{Instant, NodeId};

use super::IpLink;
use super::peer::Peer;
use crate::rota::{Errand, Hours, reach};

impl IpLink {
    pub fn set_hours(&mut self, id: NodeId, hours: Option<Hours>) {
        if let Some(peer) = self.peers.get_mut(&id) {
            peer.hours = hours;
            self.plan(id);
        }
    }

    /// Moves a beacon that nobody would hear into this node's next window.
    pub fn set_own_hours(&mut self, hours: Option<Hours>, now: Instant) {
        self.advance(now);
        if let Some(hours) = hours {
            self.radios.iter_mut().for_each(|radio| radio.beacons.keep_hours(&hours, self.now));
        }
    }

    pub fn beacon_soon(&mut self, radio: usize) {
        let radio = &mut self.radios[radio];
        radio.beacons.answer(self.now, &radio.channel, radio.crowd);
    }

    pub fn reveille_gate(&self, radio: usize) -> Instant {
        self.radios[radio].airtime.urgent_gate()
    }

    /// What falls due `by` then, in no order.
    pub fn errands(&self, by: Instant) -> impl Iterator<Item = Errand> {
        let has_work = move |peer: &Peer| {
            peer.meeting.as_ref().is_some_and(|meeting| meeting.has_work(by))
                || peer.greeting.as_ref().is_some_and(|it| it.send_due || it.deadline().is_some_and(|at| at <= by))
        };
        let busy = self.peers.iter().filter(move |(_, peer)| has_work(peer));
        busy.map(|(&id, peer)| Errand { peer: id, asked_at: peer.asked_at() })
    }
}

impl Peer {
    /// When it next listens, if it does not now.
    pub fn asleep_until(&self, now: Instant) -> Option<Instant> {
        Some(reach(Some(self.hours.as_ref()?), now, now, self.asked_at())).filter(|at| *at > now)
    }

    fn asked_at(&self) -> Option<Instant> {
        self.meeting.as_ref()?.liveness.asked_at()
    }
}
