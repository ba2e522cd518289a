//! What a node does toward its children. It calls, and each call answers one round and lays out the next.
//!
//! | module | job |
//! | --- | --- |
//! | `member` | one child, and what it has coming |
//! | `leaf` | a child that listens only after it has spoken |
//! | `hear` | frames and joins |
//! | `due`, `pace` | when it calls, and the gaps that it leaves |
//! | `jitter` | widening the guards for modems that are less prompt than was stated |
//! | `intake` | holding turns back while this node has a backlog |
//! | `reply` | answering at once, where it takes no bookings |
//! | `schedule` | who gets what |
//! | `roll` | asking all for their alerts |
//! | `thrift` | what a duty cycle changes in that |
//! | `call` | writing that down |
//! | `close` | how a round ends |
//! | `sides` | changing sides within a meeting |
//! | `backlog`, `tail` | bursts of frames, and of calls that hold only data |

mod backlog;
mod call;
mod close;
mod due;
mod hear;
mod intake;
mod jitter;
mod leaf;
mod member;
mod pace;
mod reply;
mod roll;
mod schedule;
mod sides;
mod tail;
mod thrift;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};
use embermesh_hop::floor::Ticket;
use embermesh_hop::station::Station;
use embermesh_hop::vigil::Vigil;
use embermesh_hop::wire::{Call, Handle, Note, Rank, Seat, ShortTag};

use self::backlog::Bursts;
pub use self::call::{Heading, Lent};
pub use self::due::LEAST_CALL_BYTES;
use self::intake::Intake;
use self::jitter::Jitter;
use self::member::{Member, Owed, Reply};
use self::pace::Pace;
pub use self::pace::ROUND;
use crate::{Lane, MAX_PEERS};

/// A seat goes to another node only once its last holder has been silent for this long, and cannot still be using it.
const SEAT_KEPT_FOR: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Parent {
    /// By seat.
    members: Vec<Member>,
    seats: BTreeMap<NodeId, Seat>,
    handles: BTreeSet<(Handle, Seat)>,
    counter: u8,
    round: Option<Round>,
    /// When the next call of the round's tail is due, and the head of the last.
    tail: Option<(Instant, Call)>,
    /// Its latest call, or the one that is being written, ends a tail, and gives the turns that acknowledge it.
    is_closing: bool,
    pace: Pace,
    /// The child that has spoken last and has had no call since, and when that was.
    speaker: Option<(Seat, Instant)>,
    /// No roll call begins before then.
    roll_from: Instant,
    /// With the lane that it was drawn for, unless that was for a beacon.
    ticket: Option<(Ticket, Option<Lane>)>,
    /// Somebody who is joining lacks its certificate.
    shows_certificate: bool,
    /// When the last call with that had left.
    shown_by: Instant,
    disowned: Disowned,
    intake: Intake,
    jitter: Jitter,
    bursts: Bursts,
    pub work: thrift::Work,
    /// While it is hushed, the least window of its calls.
    hushed: Option<u32>,
}

struct Round {
    /// When its turns end, in terms of when frames arrive here.
    ends_at: Instant,
    /// The head of its call, if a tail follows them.
    tail: Option<Call>,
    /// A frame has shown when the call went, which the modem may have held back.
    is_timed: bool,
    /// It is held inside a turn.
    is_lent: bool,
    /// In the order of their turns.
    seats: Vec<Seat>,
    began_at: Instant,
    /// The length of its last turn, if it ends with the frames of that. It does where nobody has booked.
    last_turn: Option<Duration>,
}

/// The frames that were for this node and belong to no meeting. Some are for another with the same handle.
#[derive(Default)]
struct Disowned {
    names: Vec<ShortTag>,
    /// They are worth a call of their own from then, and after so many such calls in a row.
    due: Instant,
    calls: u32,
}

impl Parent {
    /// How many have a seat.
    pub fn crowd(&self) -> u32 {
        self.members.iter().filter(|member| member.is_seated()).count() as u32
    }

    /// Whether it had a crowd and few savings at its last call.
    pub fn is_frugal(&self) -> bool {
        self.pace.was_frugal
    }

    pub fn turn_within(&self, now: Instant) -> Duration {
        self.pace.longest_wait(now)
    }

    /// Whether it takes bookings, and has given a seat to a node with this handle.
    pub fn books_for(&self, handle: Handle) -> bool {
        self.handles.range((handle, 0)..=(handle, Seat::MAX)).next().is_some() && self.pace.books
    }

    /// Whether its next call has room for a beacon.
    pub fn can_beacon(&self) -> bool {
        !self.shows_certificate && !self.has_tail()
    }

    pub fn is_joining(&self, node: NodeId) -> bool {
        self.member(node).is_some_and(|member| member.joining.is_some())
    }

    pub fn vigil(&self, node: NodeId) -> Option<&Vigil> {
        self.member(node).filter(|member| member.is_seated()).map(|member| &member.vigil)
    }

    pub fn vigil_mut(&mut self, node: NodeId) -> Option<&mut Vigil> {
        self.member_mut(node).filter(|member| member.is_seated()).map(|member| &mut member.vigil)
    }

    pub fn frame_limit(&self, node: NodeId) -> Option<usize> {
        self.member(node)?.frame_limit()
    }

    pub fn vigils_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Vigil)> {
        self.members.iter_mut().map(|member| (member.node, &mut member.vigil))
    }

    /// The seated who have missed their last turn.
    pub fn failing(&self) -> impl Iterator<Item = (NodeId, &Vigil)> {
        let failing = self.members.iter().filter(|member| member.vigil.failures > 0 && member.is_seated());
        failing.map(|member| (member.node, &member.vigil))
    }

    /// Whether something urgent waits for a call.
    pub fn is_urgent(&self, now: Instant) -> bool {
        self.due()[Lane::Urgent as usize] <= now
    }

    /// Whether a round is going on, or somebody waits for the next.
    pub fn is_engaged(&self, by: Instant) -> bool {
        self.round.is_some() || self.members.iter().any(|member| member.is_waiting(by))
    }

    /// For each of the seated, by lane, from when there has been something to tell it, whether or not it listens.
    pub fn wants_at(&self) -> impl Iterator<Item = (NodeId, [Instant; 2], &Vigil)> {
        let seated = self.members.iter().filter(|member| member.is_seated());
        seated.map(|member| (member.node, member.own_due(), &member.vigil))
    }

    pub fn has_child(&self, handle: Handle) -> bool {
        let mut seats = self.handles.range((handle, 0)..=(handle, Seat::MAX));
        seats.any(|(_, seat)| self.members[usize::from(*seat)].meeting.is_some())
    }

    pub fn hear_sign_of_life(&mut self, from: Handle, now: Instant) {
        for (_, seat) in self.handles.range((from, 0)..=(from, Seat::MAX)) {
            let vigil = &mut self.members[usize::from(*seat)].vigil;
            (vigil.failures > 0).then(|| vigil.hear(now));
        }
    }

    pub fn wake(&mut self, node: NodeId, lane: Lane, by: Instant) {
        if let Some(meeting) = self.member_mut(node).and_then(|member| member.meeting.as_mut()) {
            meeting.wake(lane, by);
        }
    }

    /// With a window, it serves only the urgent lanes, and the answers that it owes.
    pub fn hush(&mut self, window: Option<u32>) {
        if std::mem::replace(&mut self.hushed, window).is_some() != window.is_some() {
            self.ticket = None;
        }
        self.members.iter_mut().filter_map(|member| member.meeting.as_mut()).for_each(|it| it.shut(window.is_some()));
    }

    /// Ends any meeting or handshake with a node.
    pub fn unseat(&mut self, node: NodeId) {
        self.member_mut(node).into_iter().for_each(Member::unseat);
    }

    /// The same, and tells it.
    pub fn dismiss(&mut self, node: NodeId, now: Instant) {
        let Some(member) = self.member_mut(node) else { return };
        let meeting = member.meeting.take();
        member.unseat();
        if let Some(mut meeting) = meeting {
            let cut = meeting.cut(0, &[], now);
            member.farewell = Some(meeting.seal(cut, 0, &[], Note { leaves: true, ..Note::default() }));
            member.owed = Some(Owed { since: now, rank: Rank::Normal, reply: Reply::Long });
        }
    }

    /// Ends a handshake that has come to nothing, and leaves any meeting as it was.
    pub fn drop_join(&mut self, node: NodeId, now: Instant) {
        if let Some(member) = self.member_mut(node) {
            (member.joining, member.owed, member.asked, member.given) = (None, None, None, None);
            member.vigil.handle_answer(now);
        }
    }

    fn member(&self, node: NodeId) -> Option<&Member> {
        Some(&self.members[usize::from(*self.seats.get(&node)?)])
    }

    fn member_mut(&mut self, node: NodeId) -> Option<&mut Member> {
        Some(&mut self.members[usize::from(*self.seats.get(&node)?)])
    }

    /// Finds the node's seat, or gives it one.
    fn seat(&mut self, node: NodeId, station: &Station) -> Option<Seat> {
        if let Some(&seat) = self.seats.get(&node) {
            return Some(seat);
        }
        let is_free = |member: &Member| !member.is_seated() && member.vigil.heard_at + SEAT_KEPT_FOR <= station.now;
        let index = self.members.iter().position(is_free).unwrap_or(self.members.len());
        let (seat, member) = ((index < MAX_PEERS).then_some(index as Seat)?, Member::new(node, station));
        if let Some(former) = self.members.get_mut(index) {
            let former = std::mem::replace(former, member).node;
            self.seats.remove(&former);
            self.handles.remove(&(station.handle_of(former), seat));
        } else {
            self.members.push(member);
        }
        self.seats.insert(node, seat);
        self.handles.insert((station.handle_of(node), seat));
        Some(seat)
    }
}
