//! The [errands](Errand) on which tasks have had their turn. None is forgotten while a repeat can come.
//!
//! An issuer's books have its latest. The others are set aside in flash, in batches that take no memory.

use alloc::vec::Vec;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{MAX_LIFETIME, MessageId, NodeId, Wire, wire_struct};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_wire::Errand;

use crate::issuer::Issuer;
use crate::log::Unwritten;
use crate::store::Store;
use crate::turns::may_have_run;

const IN_A_BATCH: usize = 8;
/// Tasks on one errand end apart by as long as their request waited for its broker.
const ENDS_WITHIN_MS: u64 = 3_600_000;
/// These stay however old they are, for an issuer that asks late how a repeat ended.
const LATEST_BATCHES: u32 = 4;

#[derive(Clone, Debug)]
pub struct SpentErrand {
    pub name: [u8; 8],
    /// The steady time of its turn, and the most that was then left of its task's lifetime.
    pub at: u64,
    pub left_ms: u64,
}
wire_struct!(SpentErrand { name, at, left_ms });

impl SpentErrand {
    pub fn is_over_by(&self, ms: u64, clock: &Clock) -> bool {
        clock.age(Stamp::first_hand(self.at)).least >= self.left_ms.saturating_add(ms)
    }
}

pub struct Batch {
    /// It counts from 1.
    pub number: u32,
    pub errands: Vec<SpentErrand>,
}
wire_struct!(Batch { number, errands });

impl Batch {
    pub fn is_of_use(&self, last_number: u32, clock: &Clock) -> bool {
        last_number.saturating_sub(self.number) < LATEST_BATCHES
            || self.errands.iter().any(|it| !it.is_over_by(ENDS_WITHIN_MS, clock))
    }
}

pub fn name_of(issuer: NodeId, errand: Errand) -> [u8; 8] {
    let bytes = match errand {
        Errand::Key { digest, .. } => (issuer, digest).to_bytes(),
        Errand::Booking { epoch, seq, .. } => (issuer, (epoch, seq)).to_bytes(),
    };
    let hash = blake3::hash(&bytes);
    core::array::from_fn(|index| hash.as_bytes()[index])
}

/// Makes room in an issuer's books for one more.
pub fn make_room<F: NorFlash>(store: &mut Store<F>, issuer: &Issuer) -> Result<(), Unwritten> {
    if issuer.errands.len() <= IN_A_BATCH {
        return Ok(());
    }
    store.set_aside(issuer.errands[..IN_A_BATCH].to_vec())?;
    store.amend_issuer(issuer.node, |issuer, _| _ = issuer.errands.drain(..IN_A_BATCH))
}

/// Whether another task than `task` may have had its turn on the errand, as of `ago_ms` ago.
pub fn is_repeat<F: NorFlash>(store: &mut Store<F>, task: MessageId, errand: Errand, ago_ms: u64) -> bool {
    let (issuer, name) = (store.books.issuer(task.flow.source), name_of(task.flow.source, errand));
    // An application may use a key again once its task is over.
    let lapses = matches!(errand, Errand::Key { is_order: false, .. });
    let bars = |it: &SpentErrand, clock: &Clock| it.name == name && !(lapses && it.is_over_by(ago_ms, clock));
    let mut in_books = issuer.running_errand.iter().chain(&issuer.errands).chain(&store.books.general.errands);
    if in_books.any(|it| bars(it, &store.clock)) || store.has_set_aside(&bars) {
        return true;
    }
    let Some(first) = errand.first_booking(task.flow).filter(|first| *first != task) else { return false };
    // A floor passes lapsed bookings and delivered tasks alike, so it says nothing of an errand.
    let has_had_turn = issuer.ledger(first.flow.epoch).is_some_and(|it| {
        let may_be_forgotten = first.seq < it.named_from.min(it.tally.floor) && !it.tally.expired.contains(first.seq);
        may_be_forgotten || it.tally.delivered.contains(first.seq) || it.tally.in_doubt.contains(first.seq)
    });
    let asked = store.clock.stamp(Age::default().plus(ago_ms));
    has_had_turn
        || matches!(errand, Errand::Booking { is_lost: true, .. })
            && may_have_run(store.books.general.horizon, &store.clock, asked, MAX_LIFETIME.as_secs() as u32)
}
