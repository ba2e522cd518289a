//! *Casts*: whole datagrams for all in earshot, which take only the air that meetings and beacons leave.
//!
//! A cast names neither a sender nor a receiver. It is never acknowledged, anybody can replay one, and any holder of the
//! fleet key can read or forge one. The caller paces them.

use std::collections::VecDeque;

use crate::wire::{CAST, CallSeal};
use crate::{Outbound, RadioSpec};

/// No network splits a datagram of this length.
const LONGEST_BYTES: usize = 1400;
/// Casts that the caller has not taken. Further ones are dropped.
const MOST_UNREAD: usize = 64;

pub struct Casts {
    seal: CallSeal,
    /// By radio, whether the caller may have one to send.
    pub is_awake: Vec<bool>,
    pub heard: VecDeque<Vec<u8>>,
}

impl Casts {
    pub fn new(fleet_key: &[u8; 32], radios: usize) -> Self {
        Self {
            seal: CallSeal::of_kind(fleet_key, CAST, LONGEST_BYTES),
            is_awake: vec![false; radios],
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

    pub fn hear(&mut self, datagram: &mut [u8]) {
        if datagram.first() == Some(&CAST) && self.heard.len() < MOST_UNREAD {
            self.heard.extend(self.seal.open(datagram).map(<[u8]>::to_vec));
        }
    }
}
