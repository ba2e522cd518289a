//! Which neighbours are faint, judged by all that is overheard of them, before anything is routed their way.
//!
//! A faint link passes short frames and loses long ones, so it looks sound until it is given a backlog. But calls and frames
//! are numbered, and the gaps show how many were missed. A link's *fade* is that loss for each full frame's worth of airtime,
//! as an exponent: at a fade of 2, one full frame in e² arrives. Collisions and sleep take the frames of all neighbours, so only the fade
//! beyond that of the clearer ones counts.

use embermesh_bundle::NodeId;
use smallvec::SmallVec;

use super::Modem;
use super::price::CLEAR;
use super::wire::{Handle, Header, NUMBERS};
use crate::Event;

/// The price doubles as the fade passes each of the first, and halves as it falls below each of the second.
const FAINTER_FROM: [f32; 2] = [0.9, 1.6];
const CLEARER_BELOW: [f32; 2] = [0.4, 1.0];
/// It must be past them by so many standard errors.
const DOUBT: f32 = 0.5;
/// A streak is put down to luck unless its chance was below e to the minus this.
const LUCK: f32 = 1.5;
/// A longer gap was a cut or a new meeting, which say nothing of the link.
const LONGEST_GAP: u32 = 8;
/// About how many datagrams the counts cover.
const MEMORY: f32 = 256.0;
/// A link that has stayed clear for so many is not judged on a busy channel, where new routes would only add to the load.
const KNOWN_AFTER: f32 = 96.0;
/// Frames are numbered for each receiver, and so many of a neighbour's latest receivers are followed.
const RECEIVERS: usize = 4;

#[derive(Default)]
pub struct Reception {
    last_call: Option<u32>,
    last_frames: SmallVec<[(Handle, u8); RECEIVERS]>,
    heard: f32,
    missed: f32,
    /// Of those that were heard, in full frames.
    airtime: f32,
    /// The same since the last gap, and the most that that has lately been.
    streak: f32,
    longest_streak: f32,
    doublings: usize,
}

/// What places a datagram among its sender's.
#[derive(Clone, Copy)]
pub enum Serial {
    Call(u32),
    Frame(Header),
}

impl Reception {
    /// How many clear hops the link is as dear as.
    pub fn hops(&self) -> u8 {
        1 << self.doublings
    }

    /// Returns how many were missed before this one, if that is known.
    fn count(&mut self, serial: Serial, airtime: f32, load: f32) -> Option<u32> {
        let gap = self.step(serial)?.checked_sub(1).filter(|gap| *gap <= LONGEST_GAP)?;
        if load > CLEAR && self.doublings == 0 && self.heard > KNOWN_AFTER {
            return None;
        }
        let kept = 1.0 - (1 + gap) as f32 / MEMORY;
        self.heard = self.heard * kept + 1.0;
        self.missed = self.missed * kept + gap as f32;
        self.airtime = self.airtime * kept + airtime;
        self.streak = airtime + if gap == 0 { self.streak } else { 0.0 };
        self.longest_streak = self.streak.max(self.longest_streak * (1.0 - gap as f32 / MEMORY));
        Some(gap)
    }

    fn step(&mut self, serial: Serial) -> Option<u32> {
        match serial {
            Serial::Call(counter) => Some(counter.wrapping_sub(self.last_call.replace(counter)?)),
            Serial::Frame(Header { to, number, .. }) => {
                let place = self.last_frames.iter().position(|(receiver, _)| *receiver == to);
                let last = place.map(|place| self.last_frames.remove(place).1);
                self.last_frames.truncate(RECEIVERS - 1);
                self.last_frames.insert(0, (to, number));
                Some(u32::from(number.wrapping_sub(last?)) % NUMBERS as u32)
            }
        }
    }

    /// The most fade that could have let the longest streak through. Collisions come and go, but a faint link stays so.
    fn ceiling(&self) -> f32 {
        (self.missed.ln_1p() + LUCK) / self.longest_streak
    }

    /// The least and the most that the fade is likely to be.
    fn fade(&self) -> Option<[f32; 2]> {
        let doubt = DOUBT * (self.missed + 1.0).sqrt();
        let fade = |missed: f32| (missed.max(0.0) / self.heard).ln_1p() * self.heard / self.airtime;
        (self.heard > 0.0).then(|| [self.missed - doubt, self.missed + doubt].map(fade))
    }
}

impl Modem {
    /// A datagram of this length has come from the peer, whoever it was for.
    pub(super) fn rate_reception(&mut self, id: NodeId, serial: Serial, bytes: usize) -> Option<()> {
        // Where an end moves, the past says little of the link.
        let peer = self.peers.get_mut(&id).filter(|peer| !peer.role.is_carrier() && !self.role.is_carrier())?;
        let gap = peer.reception.count(
            serial,
            self.access.airtime(bytes).div_duration_f32(self.access.frames(1.0)),
            self.access.load.peak(self.now),
        )?;
        let former = peer.reception.doublings;
        let fade = peer.reception.fade().filter(|_| gap > 0 || former > 0)?;
        let (ceiling, common) = (peer.reception.ceiling(), self.common_fade());
        let [low, high] = fade.map(|fade| (fade - common).min(ceiling));
        let least = FAINTER_FROM.iter().filter(|from| low > **from).count();
        let most = CLEARER_BELOW.iter().filter(|below| high >= **below).count();
        let (doublings, cost) = (former.clamp(least, most), self.cost_to(id));
        self.peers.get_mut(&id)?.reception.doublings = doublings;
        if self.cost_to(id) != cost {
            self.has_heard_news = true;
            self.events
                .extend(self.meetings.contains_key(&id).then(|| Event::Cost { peer: id, cost: self.cost_to(id) }));
        }
        Some(())
    }

    /// What a third of the neighbours stay within.
    fn common_fade(&self) -> f32 {
        let present = self.peers.values().filter(|peer| peer.is_present);
        let mut fades: Vec<_> =
            present.filter_map(|peer| peer.reception.fade()).map(|[low, high]| low.midpoint(high)).collect();
        let third = fades.len().saturating_sub(1) / 3;
        if fades.is_empty() { 0.0 } else { *fades.select_nth_unstable_by(third, f32::total_cmp).1 }
    }
}
