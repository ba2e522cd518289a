//! What [`Link`](crate::Link) asks of the engine that runs one modem.
//!
//! A method that has a namesake on `Link` does the same, for that one radio.

use std::any::Any;
use std::net::SocketAddr;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::channel::Channel;
use crate::duty::Duty;
use crate::rota::{Errand, Hearing, Hours};
use crate::strangers::Strangers;
use crate::{CastingTurns, Dialect, Event, Heard, Lane, LinkReport, Outbound, RadioReport};

/// How the radio on which a peer is met compares with this modem.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Elsewhere {
    Better,
    Worse,
    /// The same, but it is a modem, which bars nothing and costs no money.
    Slower,
}

pub trait ModemEngine: Any + Send {
    /// Its place among the node's radios.
    fn radio(&self) -> usize;
    fn channel(&self) -> &Channel;
    fn advance(&mut self, now: Instant);
    fn handle_datagram(&mut self, now: Instant, from: SocketAddr, datagram: &mut [u8]);
    fn handle_timeout(&mut self, now: Instant);
    /// Lets an only copy draw on the urgent lane's reserve. The caller is asked only while that makes a difference.
    fn follow_only_copies(&mut self, now: Instant, duty: &mut Duty, source: &mut dyn Outbound);
    /// Returns whether it has left a datagram in `out`. The caller charges that to `duty`.
    fn poll_transmit(&mut self, now: Instant, duty: &Duty, source: &mut dyn Outbound, out: &mut Vec<u8>) -> bool;
    fn poll_deadline(&self, duty: &Duty) -> Option<Instant>;
    fn poll_event(&mut self) -> Option<Event>;

    fn wake_by(&mut self, peer: NodeId, lane: Lane, by: Instant);
    fn watch(&mut self, peer: NodeId, watched: bool);
    fn check(&mut self, peer: NodeId, silence: Duration);
    fn want(&mut self, peer: NodeId, wanted: bool);
    fn abandon(&mut self, peer: NodeId);
    fn close(&mut self, peer: NodeId);
    fn ban(&mut self, node: NodeId, up_to_generation: u16);
    fn opened_at(&self, peer: NodeId) -> Option<Instant>;
    fn dialect(&self, peer: NodeId) -> Option<Dialect>;
    fn link_report(&self, peer: NodeId) -> Option<LinkReport>;

    fn earshot(&self) -> Box<dyn Iterator<Item = Heard<'_>> + '_>;
    fn hears_a_crowd(&self) -> bool;
    fn contenders(&self) -> u32;
    fn take_news(&mut self) -> bool;
    fn heard_since(&self, peer: NodeId) -> Option<Instant>;
    fn take_for_resident(&mut self, peer: NodeId);
    fn last_beacon(&self, peer: NodeId) -> Option<Instant>;
    fn strangers(&self) -> &Strangers;
    fn report(&self, now: Instant) -> RadioReport;
    /// Its share of a crowded channel, if it has overdrawn that.
    fn rationed_to(&self, now: Instant) -> Option<f32>;
    /// See [`Air::turn_within`](crate::Air::turn_within).
    fn turn_within(&self, now: Instant) -> Duration;

    /// Says where else the peer is met. `link/choice.rs` has the rule that this and the next four serve.
    fn set_elsewhere(&mut self, peer: NodeId, elsewhere: Option<Elsewhere>);
    /// One that is met on a better radio, and has just called on this one.
    fn take_turned_away(&mut self) -> Option<NodeId>;
    /// The meeting ends unless the peer answers one of a few probes.
    fn challenge(&mut self, peer: NodeId);
    /// Those for whom another radio would be better, if there is one.
    fn unanswering(&self) -> Vec<NodeId>;
    fn has_made_way_in_vain(&self, peer: NodeId) -> bool;

    /// When a cast may go.
    fn cast_gate(&self) -> Instant;
    fn sent_cast(&mut self, bytes: usize);
    fn expect_casts(&mut self, turns: CastingTurns);

    /// Who sent the last datagram. This and the rest serve the [rota](crate::rota).
    fn take_speaker(&mut self) -> Option<NodeId>;
    /// How long the modems take to hand over a datagram.
    fn delay(&self) -> Duration;
    fn set_hours(&mut self, peer: NodeId, hours: Option<Hours>);
    fn set_own_hours(&mut self, hours: Option<Hours>, now: Instant);
    fn hear_reveille(&mut self, hearing: &Hearing);
    /// Call it before each poll. Returns how many share the air for reveilles, if it knows better than the rota.
    fn plan_reveille(&mut self, is_due: bool) -> Option<u32>;
    /// When a reveille may go, where the rota hears so many `fellows`.
    fn reveille_gate(&self, fellows: u32) -> Instant;
    fn sent_reveille(&mut self, bytes: usize, fellows: u32);
    /// What falls due `by` then, in the lanes that its duty cycle `can_pay` for. A node with errands stays awake.
    fn errands(&self, by: Instant, can_pay: [bool; 2]) -> Vec<Errand>;
    /// Whether it must stay awake whatever its neighbours' hours, since one of them counts on that.
    fn is_engaged(&self, by: Instant, can_pay: [bool; 2]) -> bool;
}
