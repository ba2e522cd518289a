//! Suppliers that have been asked for parts and have sent none.
//!
//! A captured one looks like one that is short of air. So the way through it only counts as dearer, and it is still used
//! if there is no other. Each wait for the same supplier is twice the last, so a transfer that is stuck says ever less.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::view::Contact;
use crate::way::Contacts;

/// The first wait is the longer of these. Under a duty cycle, the frames must be earned too.
const LEAST_WAIT: Duration = Duration::from_secs(120);
const WAIT_FRAMES: f64 = 2000.0;
const RATIONED_FRAMES: f64 = 200.0;
/// A node waits once for each hop to a whole copy, up to so many, so that the nearest to a silent one acts first.
const MOST_WAITS: u8 = 3;
/// The first silence adds so many of the node's dearest hops to a way's cost, and each further one multiplies that. Nodes that then
/// take each other for suppliers count up to it, and on modems each step takes seconds.
const DETOUR_HOPS: u32 = 16;
const GROWTH: u32 = 8;
const MOST_SURCHARGE: u32 = 1 << 31;

#[derive(Debug, Default)]
struct Silence {
    /// How many waits have run out, and how much of the next has passed.
    count: u32,
    waited: Duration,
}

#[derive(Debug, Default)]
pub struct Silences {
    by_supplier: BTreeMap<NodeId, Silence>,
    /// Who is waited for, since when and until when.
    awaited: Option<(NodeId, Instant, Instant)>,
}

impl Silences {
    pub fn surcharge(&self, peer: NodeId, contacts: &Contacts) -> u32 {
        let Some(repeats) = self.by_supplier.get(&peer).and_then(|silence| silence.count.checked_sub(1)) else {
            return 0;
        };
        let hop = contacts.values().map(Contact::cost).max().unwrap_or(1);
        hop.saturating_mul(DETOUR_HOPS).saturating_mul(GROWTH.saturating_pow(repeats)).min(MOST_SURCHARGE)
    }

    /// It has sent a part, or its meeting is over.
    pub fn forget(&mut self, peer: NodeId) {
        self.by_supplier.remove(&peer);
        self.awaited.take_if(|(awaited, ..)| *awaited == peer);
    }

    /// Waits for `supplier`, until the time that it returns.
    pub fn begin_wait(&mut self, supplier: NodeId, contact: &Contact, hops: u8, now: Instant) -> Instant {
        let silence = self.by_supplier.entry(supplier).or_default();
        let share = contact.air.rationed_to.filter(|&share| share > 0.0).map_or(1.0, f64::from);
        let first = LEAST_WAIT.max(contact.air.frame.mul_f64(WAIT_FRAMES.max(RATIONED_FRAMES / share)));
        let wait = first * u32::from(hops.min(MOST_WAITS)) * 2u32.saturating_pow(silence.count);
        self.awaited.insert((supplier, now, now + wait.saturating_sub(silence.waited))).2
    }

    /// Counts the time since [`Self::begin_wait`], and returns whether that wait has run out.
    pub fn end_wait(&mut self, now: Instant) -> bool {
        let Some((supplier, since, until)) = self.awaited.take() else { return false };
        let silence = self.by_supplier.entry(supplier).or_default();
        silence.waited += now - since;
        if until <= now {
            *silence = Silence { count: silence.count + 1, waited: Duration::ZERO };
        }
        until <= now
    }
}
