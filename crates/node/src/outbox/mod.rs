//! The source's promises: a message is accepted once, kept until its outcome is known, and truthfully reported.

mod accept;
mod awaited;
mod cancel;
mod checkups;
mod controls;
mod devices;
mod ended;
mod exposure;
mod floors;
mod folded;
mod health;
mod holdups;
mod identity;
mod lineage;
mod numbering;
mod outcomes;
mod overdue;
pub mod part;
mod posts;
mod predecessors;
mod recover;
mod refused;
mod reports;
mod retries;
mod safekeeping;
mod unsent;
mod unused;
mod upload;

use std::collections::BTreeMap;

use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Ranges, Seq};
use embermesh_wire::control::Control;

use crate::api::{Outcome, Refusal, Report, RequestId};
use crate::handles::{InboxHandle, OutboxHandle, OutboxRoom};
use crate::io::Io;
use crate::keys::Keys;
use crate::log::Log;
use crate::piece::messages_of;
use crate::room::{Clearing, Room};
use crate::tally::Tally;
use crate::vault::{NoteSlot, Vault};
pub use accept::{Draft, PIECE_OVERHEAD};
use awaited::Inquiry;
pub use awaited::{Awaited, Told};
use checkups::Checkups;
use devices::Devices;
pub use devices::Tasked;
pub use ended::Ended;
use ended::EndedFlows;
pub use folded::Fold;
use folded::Folds;
use health::Pulse;
use holdups::Holdups;
pub use holdups::MOST_BLOCKERS;
use lineage::Lineage;
pub use lineage::first_names;
use numbering::Numbering;
use part::CONCLUDED;
use posts::AlertLimit;
pub use retries::Guessed;
use retries::GuessedRetries;
use safekeeping::Safekeeping;
pub use unsent::Unsent;
use unsent::UnsentFlows;
pub use unused::Unused;
use unused::UnusedBookings;
use upload::{Gathering, Upload};

/// Reports that have been read stay up to this and for a minute of running, so that a retry after a restart learns its outcome.
const RECENT_REPORTS_BYTES: u64 = 64 << 10;

/// A flow that this start of the node is numbering.
#[derive(Debug, Default)]
struct Outflow {
    numbering: Numbering,
    /// When the present allowance of fresh bytes began, and how much of it is used.
    fresh: (Instant, u64),
    exposure: exposure::Exposure,
}

pub struct Outbox {
    outflows: BTreeMap<FlowId, Outflow>,
    keys: Keys,
    /// The outcomes that the last message about a floor said were known.
    floor_told: Option<(FlowId, Ranges)>,
    /// There was a start before this one, of which the disk may have lost all or part.
    has_a_past: bool,
    lineage: Lineage,
    devices: Devices,
    holdups: Holdups,
    guessed_retries: GuessedRetries,
    uploads: BTreeMap<MessageId, Upload>,
    gatherings: BTreeMap<MessageId, Gathering>,
    uploads_begun: u64,
    /// Messages whose lifetime is over and whose outcome is not yet known.
    awaited: BTreeMap<MessageId, (Awaited, NoteSlot)>,
    /// More of those, once there are many.
    folds: Folds,
    inquiries: BTreeMap<FlowId, Inquiry>,
    close_at: Option<Instant>,
    /// How recent messages ended, for a trace or a repeat.
    remembered: BTreeMap<FlowId, Tally>,
    /// How far the reports had been acknowledged at the last two rounds of chores.
    read_at_chores: [u64; 2],
    unsent: UnsentFlows,
    unused: UnusedBookings,
    ended: EndedFlows,
    reports: Log<Vec<Report>>,
    /// The indexes in that log at which a warning may be outdated.
    marked: Ranges,
    safekeeping: Safekeeping,
    /// The starts whose messages a lost disk may already have reported, or issued tasks past.
    outdated: (Vec<Epoch>, NoteSlot),
    /// The steady time of the first start since reports were last served, until they are again.
    unread_since: Option<(u64, NoteSlot)>,
    /// Where the flows' `overdue` pieces are noted.
    warned: BTreeMap<FlowId, NoteSlot>,
    /// The pieces still held whose messages have been reported `in_doubt`.
    doubted: BTreeMap<FlowId, (Ranges, NoteSlot)>,
    /// Destinations with no route, for which a message was refused for want of room. They are sought until then.
    refused_until: BTreeMap<NodeId, Instant>,
    /// The control messages that were let into a full store.
    pub beyond_levels: Vec<MessageId>,
    alert_limit: AlertLimit,
    pulse: Pulse,
    checkups: Checkups,
}

impl Outbox {
    pub fn new(me: NodeId, epoch: Epoch) -> Self {
        Self {
            outflows: BTreeMap::new(),
            keys: Keys::default(),
            floor_told: None,
            has_a_past: false,
            lineage: Lineage::new(epoch),
            devices: Devices::default(),
            holdups: Holdups::new(),
            guessed_retries: GuessedRetries::new(),
            uploads: BTreeMap::new(),
            gatherings: BTreeMap::new(),
            uploads_begun: 0,
            awaited: BTreeMap::new(),
            folds: Folds::default(),
            inquiries: BTreeMap::new(),
            close_at: None,
            remembered: BTreeMap::new(),
            read_at_chores: [0; 2],
            unsent: UnsentFlows::default(),
            unused: UnusedBookings::default(),
            ended: EndedFlows::default(),
            reports: Log::new(me, epoch),
            safekeeping: Safekeeping::default(),
            marked: Ranges::default(),
            outdated: Default::default(),
            unread_since: None,
            warned: BTreeMap::new(),
            doubted: BTreeMap::new(),
            refused_until: BTreeMap::new(),
            beyond_levels: Vec::new(),
            alert_limit: AlertLimit::default(),
            pulse: Pulse::default(),
            checkups: Checkups::default(),
        }
    }

    /// One awaited message, folded or not.
    pub fn awaiting(&self, id: MessageId) -> Option<Awaited> {
        self.awaited.get(&id).map(|(one, _)| one.clone()).or_else(|| self.folds.get(id))
    }

    fn lowest_awaited(&self, flow: FlowId) -> Option<Seq> {
        self.awaited_in(flow).next().map(|one| one.id.seq).into_iter().chain(self.folds.lowest(flow)).min()
    }

    /// Those that are not folded, which include all tasks and all whose lifetime may not be over.
    pub fn awaited_in(&self, flow: FlowId) -> impl Iterator<Item = &Awaited> {
        self.awaited.range(messages_of(flow)).map(|(_, (one, _))| one)
    }

    /// An application may repeat a message that has had its final report, and that must not send it again.
    pub fn remember_reported_outcomes(&mut self) {
        for Report { id, outcome } in self.reports.items_from(0).flat_map(|(stored, _)| &stored.batch) {
            match outcome {
                Outcome::Delivered => self.remembered.entry(id.flow).or_default().delivered.insert_one(id.seq),
                Outcome::Expired => self.remembered.entry(id.flow).or_default().expired.insert_one(id.seq),
                _ => {}
            }
        }
    }

    pub fn next_seq(&self, flow: FlowId) -> Seq {
        self.outflows.get(&flow).map_or(0, |outflow| outflow.numbering.next())
    }

    /// The numbers that a message of this start may still use.
    fn yet_to_send(&self, flow: FlowId) -> Ranges {
        let drafts = self.uploads.values().filter_map(|upload| upload.draft.as_ref());
        let uploading: Ranges = drafts.filter(|draft| draft.id.flow == flow).map(Draft::pieces).collect();
        self.outflows.get(&flow).map(|outflow| outflow.numbering.open()).unwrap_or_default().union(&uploading)
    }

    /// The lowest piece of a flow whose outcome is still open, given the pieces that are `held`.
    fn floor(&self, flow: FlowId, held: Option<&Ranges>) -> Seq {
        let uploading = self.uploads.values().filter_map(|upload| upload.draft.as_ref().map(|draft| draft.id));
        let uploading = uploading.filter(|id| id.flow == flow).map(|id| id.seq).min();
        let lowest_open = self.outflows.get(&flow).map_or(0, |outflow| outflow.numbering.lowest_open());
        let awaited = self.lowest_awaited(flow);
        [held.and_then(Ranges::first), uploading, awaited].into_iter().flatten().fold(lowest_open, Seq::min)
    }

    pub fn remembered(&self) -> &BTreeMap<FlowId, Tally> {
        &self.remembered
    }

    /// Whether a control message is to stay with its sender for now, as the second copy of unread reports.
    pub fn leaves_unanswered(&self, message: MessageId) -> bool {
        self.safekeeping.is_unanswered(message)
    }

    pub fn is_lodging_reports(&self) -> bool {
        self.safekeeping.is_in_use()
    }

    pub fn note_past(&mut self, has_a_past: bool) {
        self.has_a_past = has_a_past;
    }

    pub fn handle_resignation(&mut self, reader: &str, vault: &mut Vault) {
        self.reports.ownership.resign(reader, vault);
    }

    /// Returns whether `request` was waiting here.
    pub fn handle_hang_up(&mut self, request: RequestId) -> bool {
        self.reports.hang_up(request)
    }

    pub fn poll_deadline(&self, vault: &Vault) -> Option<Instant> {
        [self.close_at, self.safekeeping.deadline(), self.reports.deadline(vault)].into_iter().flatten().min()
    }
}

/// The outbox at work, for one call.
pub struct Source<'a> {
    pub outbox: &'a mut Outbox,
    pub io: Io<'a>,
    inbox: &'a mut dyn InboxHandle,
}

impl<'a> Source<'a> {
    pub fn new(outbox: &'a mut Outbox, io: Io<'a>, inbox: &'a mut dyn InboxHandle) -> Self {
        Self { outbox, io, inbox }
    }

    pub fn room(&self) -> Room<'_> {
        Room::new(&self.io, self.inbox, self.outbox)
    }

    pub fn clearing(&mut self) -> Clearing<'_> {
        Clearing { io: self.io.reborrow(), inbox: self.inbox, outbox: self.outbox }
    }

    pub fn handle_timeout(&mut self) {
        let now = self.io.now();
        let is_due = |deadline: Option<Instant>| deadline.is_some_and(|at| at <= now);
        if is_due(self.outbox.close_at) {
            self.ask_for_outcomes();
        }
        if is_due(self.outbox.safekeeping.deadline()) {
            self.lodge_reports();
        }
        if is_due(self.outbox.reports.deadline(self.io.vault)) {
            self.show_reports();
            self.serve_reports();
        }
    }

    pub fn forget_old_keys(&mut self) {
        self.outbox.keys.forget_old(self.io.clock, self.io.vault);
        self.outbox.unsent.forget_old(self.io.clock, self.io.vault);
        self.outbox.ended.forget_old(self.io.clock, self.io.vault);
        self.forget_old_bookings();
        self.forget_ended_retries();
    }

    pub fn forget_gone_watchers(&mut self) {
        let end = self.outbox.reports.end();
        self.outbox.reports.watchers.forget_if_gone(end, self.io.clock.now(), self.io.vault);
        // Chores are half a minute apart.
        let [older, old] = self.outbox.read_at_chores;
        self.outbox.read_at_chores = [old, self.outbox.reports.acknowledged()];
        self.outbox.reports.forget_unwatched(older, self.io.vault);
    }
}

impl OutboxRoom for Outbox {
    fn bytes_reserved(&self) -> u64 {
        self.uploads.values().map(Upload::bytes_to_come).sum()
    }

    fn awaited_notes(&self) -> usize {
        self.awaited.len() + self.folds.len()
    }

    fn reports(&self) -> &Log<Vec<Report>> {
        &self.reports
    }

    fn keys(&self) -> &Keys {
        &self.keys
    }

    fn reports_expiry_of(&self, class: Class) -> bool {
        self.reports_expiry_of(class)
    }

    fn lodged_bytes(&self) -> u64 {
        self.lodged_bytes()
    }

    /// Gives up the oldest reports that are kept for watchers and retries, until the rest are within `most_bytes`.
    fn trim_retained(&mut self, most_bytes: u64, vault: &mut Vault) {
        let most_bytes =
            if self.reports.watchers.are_expected() { most_bytes } else { most_bytes.min(RECENT_REPORTS_BYTES) };
        while self.reports.retained_bytes() > most_bytes && self.reports.forget_oldest(vault).is_some() {}
    }
}

impl OutboxHandle for Outbox {
    fn send_control(
        &mut self,
        to: NodeId,
        control: &Control,
        io: &mut Io,
        inbox: &mut dyn InboxHandle,
    ) -> Result<MessageId, Refusal> {
        Source::new(self, io.reborrow(), inbox).send_control(to, control)
    }

    fn count_on_their_way(&mut self, to: NodeId, control: &Control, io: &mut Io, inbox: &mut dyn InboxHandle) -> usize {
        Source::new(self, io.reborrow(), inbox).count_on_their_way(to, control)
    }

    fn learn_of_start(&mut self, start: Epoch, is_old_disk: bool, vault: &mut Vault) {
        self.lineage.learn(start);
        if is_old_disk {
            self.lineage.handle_old_disk(&[], vault);
        }
    }
}
