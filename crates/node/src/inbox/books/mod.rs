//! What the inbox remembers. The books are only state: a step that must keep several in accord is the [clerk](super::clerk)'s.

pub mod ahead;
pub mod arrivals;
pub mod entry;
pub mod fresh;
pub mod glimpses;
pub mod handed_files;
pub mod issuers;
pub mod ledger;
pub mod ledgers;
pub mod milestone;
pub mod ports;
pub mod record;
pub mod served;
pub mod stalled;
pub mod vouching;
pub mod watched;

use embermesh_bundle::wire_struct;
use embermesh_clock::{Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Permit, Vault};

use arrivals::Arrivals;
use std::collections::BTreeMap;

use embermesh_bundle::{Epoch, FlowId, NodeId, Ranges, Seq};

use crate::flow::Flows;
use crate::handles::{InboxHandle, InboxRoom};
use crate::log::Log;
use crate::notes::FORMAT_VERSION;
use ahead::Ahead;
use entry::EntryRange;
use fresh::FreshFiles;
use glimpses::Glimpses;
use handed_files::HandedFiles;
use issuers::Issuers;
use ledgers::Ledgers;
use record::{Keeper, Recall};
use served::Served;
use watched::{Doubts, Retained};

/// The owner's name, and the pieces that may have been served before its first read in this start.
pub type Inherited = (String, BTreeMap<FlowId, Ranges>);

/// What the disk has of each ledger's `lacked`.
pub type Lacks = BTreeMap<FlowId, (Ranges, NoteSlot)>;

/// Written at enrolment, so that an empty folder shows as a loss.
#[derive(Clone, Debug)]
pub struct EnrolmentNote {
    pub version: u16,
    pub lost_at: Option<Stamp>,
}
wire_struct!(EnrolmentNote { version, lost_at });

impl Note for EnrolmentNote {
    const TAG: u8 = 1;

    fn steady_ms(&self) -> Option<u64> {
        self.lost_at.map(|stamp| stamp.at)
    }
}

pub struct Books {
    pub log: Log<EntryRange>,
    pub ledgers: Ledgers,
    pub issuers: Issuers,
    pub lacks: Lacks,
    pub recall: Recall,
    pub keeper: Keeper,
    /// When this node last found that its disk was empty or old.
    lost_at: Option<Stamp>,
    /// The note that marks the folder as enrolled, and holds `lost_at`.
    enrolment_slot: NoteSlot,
    pub served: Served,
    pub ahead: Ahead,
    pub inherited: Option<Inherited>,
    pub retained: Retained,
    pub doubts: Doubts,
    pub arrivals: Arrivals,
    pub glimpses: Glimpses,
    pub fresh_files: FreshFiles,
    pub handed_files: HandedFiles,
}

impl InboxRoom for Books {
    fn is_arriving(&self, id: FlowId, seq: Seq) -> bool {
        self.arrivals.is_arriving(id, seq)
    }

    fn bytes_still_to_come(&self, flows: &Flows) -> u64 {
        self.arrivals.bytes_still_to_come(flows)
    }

    fn has_waiting_reader(&self) -> bool {
        self.log.waiter.is_some()
    }

    fn retains_any(&self) -> bool {
        self.log.retained_from() < self.log.acknowledged() || self.retained_bytes() > 0
    }

    fn retained_bytes(&self) -> u64 {
        self.retained.bytes() + self.log.retained_bytes()
    }

    /// Gives up the oldest of what is kept for watchers, until the rest is within `most_bytes`.
    fn trim_retained(&mut self, most_bytes: u64, vault: &mut Vault) {
        let most_bytes = if self.log.watchers.are_expected() { most_bytes } else { 0 };
        while self.retained_bytes() > most_bytes
            && let Some((run, item)) = self.log.forget_oldest(vault)
        {
            self.retained.give_up(run.flow, run.pieces(item..item + 1), vault);
        }
        // What is left was acknowledged by id, and lies beyond an entry that waits.
        while self.retained.bytes() > most_bytes {
            self.retained.give_up_older_half(vault);
        }
    }
}

impl InboxHandle for Books {
    fn lost_at(&self) -> Option<Stamp> {
        self.lost_at()
    }

    fn may_predate_loss(&self, stamp: Stamp, clock: &Clock) -> bool {
        self.may_predate_loss(stamp, 0, clock)
    }
}

impl Books {
    pub fn new(me: NodeId, epoch: Epoch) -> Self {
        let (ledgers, issuers, lacks, recall, keeper, lost_at, enrolment_slot) = Default::default();
        let (served, ahead, inherited, retained, doubts, arrivals) = Default::default();
        Self {
            log: Log::new(me, epoch),
            ledgers,
            issuers,
            lacks,
            recall,
            keeper,
            lost_at,
            enrolment_slot,
            served,
            ahead,
            inherited,
            retained,
            doubts,
            arrivals,
            glimpses: Glimpses::default(),
            fresh_files: FreshFiles::default(),
            handed_files: HandedFiles::default(),
        }
    }

    pub fn lost_at(&self) -> Option<Stamp> {
        self.lost_at
    }

    pub fn set_lost_at(&mut self, stamp: Stamp, permit: &Permit, vault: &mut Vault) {
        self.lost_at = Some(stamp);
        self.save_enrolment(permit, vault);
    }

    pub fn is_enrolled(&self) -> bool {
        self.enrolment_slot.is_written()
    }

    pub fn recover_enrolment(&mut self, note: EnrolmentNote, slot: NoteSlot) {
        self.lost_at = note.lost_at.into_iter().chain(self.lost_at).max_by_key(|stamp| stamp.at);
        self.enrolment_slot = slot;
    }

    /// Whether a former self may have seen what was accepted `earlier_s` before the message with this stamp.
    pub fn may_predate_loss(&self, stamp: Stamp, earlier_s: u32, clock: &Clock) -> bool {
        self.lost_at.is_some_and(|lost_at| {
            let (loss, message) = clock.ages_together(lost_at, stamp);
            !loss.is_surely_older_than(message.plus(u64::from(earlier_s) * 1000))
        })
    }

    pub fn save_enrolment(&mut self, permit: &Permit, vault: &mut Vault) {
        vault.rewrite_note(
            permit,
            &mut self.enrolment_slot,
            &EnrolmentNote { version: FORMAT_VERSION, lost_at: self.lost_at },
        );
    }

    /// Takes back what the disk says may have been served, and was not. Until that is synced, a crash leaves it in doubt.
    pub fn settle_served(&mut self, vault: &mut Vault) {
        if self.served.allowed().min(self.log.end()) > self.served.settled_end() {
            vault.sync();
        }
        self.served.settle(vault);
    }
}
