//! Broadcast records, which ride in beacons and are never acknowledged.
//!
//! ```text
//! a beacon's tail:  banner
//!              or:  banner | 0xff | records, each after its length | the banner's length | 0xff
//! ```
//!
//! Release 0.4.0 takes the whole tail for the banner. It ignores what follows a banner, and reads one that starts with
//! 0xff as empty. None of its own ends with 0xff.

use std::collections::VecDeque;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::channel::Channel;
use crate::{Broadcast, MAX_BANNER_BYTES, MAX_BROADCAST_BYTES, MIN_MTU, Outbound};

const FENCE: u8 = 0xff;
const FENCE_BYTES: usize = 3;
/// The most that a beacon takes before its tail.
const HEAD_BYTES: usize = 22;
/// If all in earshot broadcast as fast as they may, they take a quarter of the air.
const CROWD_STRETCH: u32 = 4;
/// Records that the caller has not taken. Further ones are dropped.
const MOST_UNREAD: usize = 256;

pub struct Tail<'a> {
    pub banner: &'a [u8],
    pub records: &'a [u8],
}

impl<'a> Tail<'a> {
    pub fn parse(tail: &'a [u8]) -> Option<Self> {
        let (banner, records) = match tail {
            [fenced @ .., len, FENCE] => (fenced.get(..usize::from(*len))?, fenced.get(usize::from(*len) + 1..)?),
            banner => (banner, &[][..]),
        };
        (banner.len() <= MAX_BANNER_BYTES).then_some(Self { banner, records })
    }
}

/// The broadcast records of one radio, both ways.
pub struct Bulletin {
    /// Its place among the node's radios.
    radio: usize,
    /// When the caller's next record must go, if it may have one.
    due: Option<Instant>,
    rests_until: Instant,
    /// A record that has been pulled, and has yet to find room.
    next: Vec<u8>,
    pub heard: VecDeque<Broadcast>,
}

impl Bulletin {
    pub fn new(radio: usize) -> Self {
        Self { radio, due: None, rests_until: Instant::ZERO, next: Vec::new(), heard: VecDeque::new() }
    }

    pub fn wake_by(&mut self, by: Instant) {
        by.bring_forward(&mut self.due);
    }

    /// When a beacon should go for the records' sake.
    pub fn due(&self) -> Option<Instant> {
        self.due.map(|due| due.max(self.rests_until))
    }

    pub fn has_record(&mut self, source: &mut impl Outbound) -> bool {
        while self.due.is_some() && self.next.is_empty() {
            source.pull_broadcast(self.radio, &mut self.next);
            if self.next.is_empty() {
                self.due = None;
            } else if self.next.len() > MAX_BROADCAST_BYTES {
                tracing::error!(len = self.next.len(), "a record is too long to broadcast, and is left out");
                self.next.clear();
            }
        }
        !self.next.is_empty()
    }

    /// The end of a beacon, with as many records as fit, on a channel that `crowd` others share.
    pub fn write_tail(
        &mut self,
        now: Instant,
        (channel, crowd): (&Channel, u32),
        mut banner: Vec<u8>,
        source: &mut impl Outbound,
    ) -> Vec<u8> {
        let room = MIN_MTU - HEAD_BYTES - FENCE_BYTES;
        let may_ride = self.rests_until <= now && self.has_record(source);
        if banner.len() > MAX_BANNER_BYTES || may_ride && banner.len() + self.next.len() >= room {
            banner.clear();
        }
        let mut records = Vec::new();
        while may_ride && self.has_record(source) && banner.len() + records.len() + self.next.len() < room {
            records.push(self.next.len() as u8);
            records.append(&mut self.next);
        }
        if may_ride {
            let airtime = Duration::from_nanos(channel.airtime(HEAD_BYTES + records.len()));
            self.rests_until = now + airtime * CROWD_STRETCH * (crowd + 1);
        } else if banner.last() != Some(&FENCE) {
            return banner;
        }
        [&banner[..], &[FENCE], &records, &[banner.len() as u8, FENCE]].concat()
    }

    pub fn hear(&mut self, from: NodeId, mut records: &[u8]) {
        while let Some((&len, rest)) = records.split_first().filter(|(len, _)| **len > 0)
            && let Some((record, rest)) = rest.split_at_checked(len.into())
            && self.heard.len() < MOST_UNREAD
        {
            self.heard.push_back(Broadcast { from, radio: self.radio, bytes: record.to_vec() });
            records = rest;
        }
    }
}
