//! The kinds of record in flash, and which of them still count.

use alloc::vec::Vec;

use embermesh_bundle::{Class, MessageId, Reader, Seq, Wire, wire_struct};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_keyring::Timing;

use crate::books::{Books, SLOTS};
use crate::decrees::Decrees;
use crate::errands::Batch;
use crate::flow::OwnFlow;
use crate::log::Tier;

pub const GENERAL: u8 = 0;
pub const CALENDAR: u8 = 1;
pub const MESSAGE: u8 = 2;
pub const DECREE: u8 = 3;
pub const MARK: u8 = 4;
pub const ERRANDS: u8 = 5;
/// The kinds of the first flow's note and of the first issuer's.
pub const FLOWS: u8 = 64;
pub const ISSUERS: u8 = FLOWS + SLOTS;
pub const REVOCATIONS: u8 = ISSUERS + SLOTS;
/// It begins each part of the books. Release 0.7.0 wrote a count there, so it takes these for none, and runs no old task.
pub const LAYOUT: [u8; 2] = [0xff, 0x7f];

/// One of the leaf's own messages. It is sealed as it is sent, under the keys that are then in force.
pub struct Message {
    pub id: MessageId,
    /// How far its flow's floor was below it.
    pub above_floor: Seq,
    /// The steady time of its acceptance.
    pub at: u64,
    pub lifetime_s: u32,
    /// An alert's.
    pub timing: Option<Timing>,
    pub body: Vec<u8>,
}
wire_struct!(Message { id, above_floor, at, lifetime_s, timing, body });

impl Message {
    pub fn stamp(&self) -> Stamp {
        Stamp::first_hand(self.at)
    }

    /// The age by which it is sent or held back.
    pub fn age(&self, clock: &Clock) -> Age {
        match self.id.flow.class {
            Class::Control => clock.age(self.stamp()),
            _ => clock.age_since_accepted(self.stamp(), self.lifetime_ms()),
        }
    }

    pub fn lifetime_ms(&self) -> u32 {
        self.lifetime_s.saturating_mul(1000)
    }

    /// The steady time by which its lifetime is over, even if the leaf was never off.
    pub fn ends_by(&self) -> u64 {
        self.at + u64::from(self.lifetime_ms()) + 1
    }

    /// Its tier, if its body is still kept.
    pub fn tier_in(&self, books: &Books) -> Option<Tier> {
        let flow = books.flow(self.id.flow)?;
        (flow.open.contains(self.id.seq) && flow.swept_at < self.ends_by()).then(|| tier_of(flow.id.class))
    }
}

/// It follows a message, and tells one that has decayed from one whose write was torn. It fits 16 bytes with its frame.
pub struct Mark {
    slot: u8,
    /// The low bytes of each.
    epoch: [u8; 4],
    seq: [u8; 4],
}
wire_struct!(Mark { slot, epoch, seq });

impl Mark {
    pub fn of(flow: &OwnFlow, seq: Seq) -> Self {
        Self { slot: flow.slot, epoch: (flow.id.epoch.bits() as u32).to_le_bytes(), seq: (seq as u32).to_le_bytes() }
    }

    /// The number of its message, if that is one of this flow's.
    pub fn seq_in(&self, flow: &OwnFlow) -> Option<Seq> {
        let ahead = u32::from_le_bytes(self.seq).wrapping_sub(flow.next as u32) as i32;
        let own = Self::of(flow, 0);
        flow.next.checked_add_signed(ahead.into()).filter(|_| (own.slot, own.epoch) == (self.slot, self.epoch))
    }
}

pub fn tier_of(class: Class) -> Tier {
    match class {
        Class::Control => Tier::Control,
        Class::Alert => Tier::Alert,
        _ => Tier::Reading,
    }
}

pub fn record(kind: u8, content: &impl Wire) -> Vec<u8> {
    let mut record = alloc::vec![kind];
    content.encode(&mut record);
    record
}

pub fn content<T: Wire>(kind: u8, record: &[u8]) -> Option<T> {
    Reader::new(record.strip_prefix(&[kind])?).get().ok()
}

/// All that decides whether cargo counts.
#[derive(Clone, Copy)]
pub struct Judge<'a> {
    pub books: &'a Books,
    pub decrees: &'a Decrees,
    pub clock: &'a Clock,
    pub last_batch: u32,
}

impl Judge<'_> {
    pub fn tier_of(&self, record: &[u8]) -> Option<Tier> {
        match record[0] {
            MESSAGE => content::<Message>(MESSAGE, record)?.tier_in(self.books),
            MARK => {
                let mark: Mark = content(MARK, record)?;
                // A later message or the flow's note shows any other.
                let is_last = |it: &&OwnFlow| it.is_ahead && mark.seq_in(it).is_some_and(|seq| seq + 1 == it.next);
                self.books.flows.iter().find(is_last).map(|flow| tier_of(flow.id.class))
            }
            DECREE => self.decrees.contains(&content(DECREE, record)?).then_some(Tier::Control),
            ERRANDS => {
                content::<Batch>(ERRANDS, record)?.is_of_use(self.last_batch, self.clock).then_some(Tier::Control)
            }
            _ => None,
        }
    }
}
