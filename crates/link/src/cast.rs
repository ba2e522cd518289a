//! *Casts*: whole datagrams for all in earshot, which take only the air that meetings and beacons leave.
//!
//! A cast names neither a sender nor a receiver. It is never acknowledged, anybody can replay one, and any holder of the
//! fleet key can read or forge one. The caller paces them.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::wire::{CAST, CallSeal};
use crate::{Outbound, RadioSpec};

/// No network splits a datagram of this length.
const LONGEST_BYTES: usize = 1400;
/// Casts that the caller has not taken. Further ones are dropped.
const MOST_UNREAD: usize = 64;
/// About how long a modem pauses after each datagram, and how late it hands over one that it has heard.
const MODEM_PAUSE: Duration = Duration::from_millis(8);
const MODEM_DELAY: Duration = Duration::from_millis(20);

/// The turns in which a neighbour on a modem casts. Those who would drown a frame for it, or its reply, are silent then.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CastingTurns {
    pub peer: NodeId,
    /// When one of them began.
    pub began_at: Instant,
    pub length: Duration,
    pub every: Duration,
    pub until: Instant,
}

pub struct Casts {
    seal: CallSeal,
    /// By radio, whether the caller may have one to send.
    pub is_awake: Vec<bool>,
    /// By radio, when its last cast should have left. One that queued in a modem would hold up replies.
    pub clear_at: Vec<Instant>,
    pub heard: VecDeque<Vec<u8>>,
}

impl Casts {
    pub fn new(fleet_key: &[u8; 32], radios: usize) -> Self {
        Self {
            seal: CallSeal::of_kind(fleet_key, CAST, LONGEST_BYTES),
            is_awake: vec![false; radios],
            clear_at: vec![Instant::ZERO; radios],
            heard: VecDeque::new(),
        }
    }

    /// Replaces `out` with the radio's next cast, and returns whether it has one.
    pub fn write(&mut self, radio: usize, spec: &RadioSpec, source: &mut impl Outbound, out: &mut Vec<u8>) -> bool {
        out.clear();
        source.pull_cast(radio, spec.mtu.min(LONGEST_BYTES) - CallSeal::OVERHEAD, out);
        self.is_awake[radio] = !out.is_empty();
        if self.is_awake[radio] {
            *out = self.seal.seal(out);
        }
        self.is_awake[radio]
    }

    pub fn handle_sent_on_modem(&mut self, radio: usize, airtime: Duration, now: Instant) {
        self.clear_at[radio] = now + airtime + MODEM_PAUSE;
    }

    /// The last cast may have had to wait for the datagram that the modem has just heard.
    pub fn handle_heard_on_modem(&mut self, radio: usize, airtime: Duration, now: Instant) {
        if now < self.clear_at[radio] + airtime + MODEM_DELAY {
            self.clear_at[radio] += airtime;
        }
    }

    pub fn hear(&mut self, datagram: &mut [u8]) {
        if datagram.first() == Some(&CAST) && self.heard.len() < MOST_UNREAD {
            self.heard.extend(self.seal.open(datagram).map(<[u8]>::to_vec));
        }
    }
}
