//! The source's promises: a message is accepted once, kept until its outcome is known, and truthfully reported.

mod accept;
mod admission;
mod cancel;
mod cancellations;
mod canvass;
mod checkups;
mod controls;
mod devices;
mod exposure;
mod fate;
mod fates;
mod floors;
pub mod groups;
mod health;
pub mod holding;
mod holds;
mod holdups;
mod identity;
mod inquiries;
mod lineage;
mod lost_tasks;
mod numbering;
mod numbers;
mod object;
mod outcomes;
mod overdue;
mod packers;
pub mod part;
pub mod ports;
mod posts;
mod predecessors;
mod questions;
mod recover;
mod reporter;
mod reports;
mod reserving;
mod retries;
mod safekeeping;
mod secrecy;
mod siblings;
mod source;
mod spans;
#[cfg(test)]
mod tests;
mod underway;
mod unused;
mod upload;

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_api::{Report, RequestId};
use embermesh_bundle::{Class, Epoch, FlowId, Instant, MessageId, NodeId, Ranges, Seq};
use embermesh_vault::Vault;

use crate::flow::Flows;
use crate::handles::OutboxRoom;
use crate::keys::Keys;
use crate::log::Log;
use accept::Draft;
use checkups::Checkups;
use devices::Devices;
use exposure::Exposures;
pub use fate::{Awaited, Ending, Fate, Told};
use fates::Fates;
use health::Pulse;
use holds::HeldTasks;
use holdups::Holdups;
pub use holdups::MOST_BLOCKERS;
pub use identity::refill::DamagedNote;
use inquiries::Inquiries;
use lineage::Lineage;
pub use lineage::first_names;
use numbering::Numbering;
use numbers::Numbers;
use packers::Packers;
use part::CONCLUDED;
use posts::AlertLimit;
pub use recover::OutboxNote;
pub use reporter::Reporter;
use reports::Reports;
use reserving::Reserving;
use retries::GuessedRetries;
use siblings::Siblings;
pub use source::Source;
use underway::Underway;
pub use unused::Unused;
use unused::UnusedBookings;
use upload::{Gathering, Upload};

pub struct Outbox {
    /// While a batch is being accepted, no time passes. So each flow's open tasks are kept, with the number that they precede.
    listed_in_batch: Option<BTreeMap<FlowId, (u64, spans::OpenTasks)>>,
    numbers: Numbers,
    unused: UnusedBookings,
    keys: Keys,
    guessed_retries: GuessedRetries,
    has_noted_damage: bool,
    uploads: BTreeMap<MessageId, Upload>,
    gatherings: BTreeMap<MessageId, Gathering>,
    uploads_begun: u64,
    fates: Fates,
    reports: Reports,
    inquiries: Inquiries,
    underway: Underway,
    /// The outcomes that the last message about a floor said were known.
    floor_told: Option<(FlowId, Ranges)>,
    lineage: Lineage,
    devices: Devices,
    holds: HeldTasks,
    holdups: Holdups,
    /// Destinations with no route, for which a message was refused for want of room. They are sought until then.
    refused_until: BTreeMap<NodeId, Instant>,
    /// The control messages that were let into a full store.
    beyond_levels: Vec<MessageId>,
    exposures: Exposures,
    reserving: Reserving,
    packers: Packers,
    alert_limit: AlertLimit,
    siblings: Siblings,
    pulse: Pulse,
    checkups: Checkups,
}

impl Outbox {
    pub fn new(me: NodeId, epoch: Epoch) -> Self {
        Self {
            numbers: Numbers::new(epoch),
            unused: UnusedBookings::default(),
            keys: Keys::default(),
            guessed_retries: GuessedRetries::new(),
            has_noted_damage: false,
            uploads: BTreeMap::new(),
            gatherings: BTreeMap::new(),
            uploads_begun: 0,
            fates: Fates::default(),
            reports: Reports::new(me, epoch),
            inquiries: Inquiries::default(),
            underway: Underway::default(),
            floor_told: None,
            packers: Packers::default(),
            lineage: Lineage::new(epoch),
            devices: Devices::default(),
            holds: HeldTasks::default(),
            holdups: Holdups::default(),
            refused_until: BTreeMap::new(),
            listed_in_batch: None,
            beyond_levels: Vec::new(),
            exposures: Exposures::default(),
            reserving: Reserving::default(),
            alert_limit: AlertLimit::default(),
            siblings: Siblings::default(),
            pulse: Pulse::default(),
            checkups: Checkups::default(),
        }
    }

    pub fn fate(&self, id: MessageId, flows: &Flows) -> Fate {
        self.fates.of(id, flows)
    }

    pub fn awaited_in(&self, flow: FlowId) -> impl Iterator<Item = &Awaited> {
        self.fates.awaited_in(flow)
    }

    /// How many cancellations have yet to become a message.
    pub fn untold_cancellations(&self) -> u64 {
        self.inquiries.flows.values().map(|inquiry| inquiry.cancelled.count()).sum()
    }

    pub fn blocking_tasks(&self, me: NodeId) -> Vec<MessageId> {
        self.holdups.blocking_tasks(me, &self.fates)
    }

    pub fn blocking(&self, task: MessageId) -> Vec<MessageId> {
        self.holdups.blocking(task, &self.fates)
    }

    pub fn as_blocker(&self, task: MessageId) -> Option<Range<Seq>> {
        self.holdups.as_blocker(task, &self.fates)
    }

    pub fn awaits_a_blocker_among(&self, flow: FlowId, pieces: &Ranges) -> bool {
        self.holdups.awaits_a_blocker_among(flow, pieces, &self.fates)
    }

    /// Whether a route is wanted for a message that was refused.
    pub fn seeks(&self, destination: NodeId, now: Instant) -> bool {
        self.refused_until.get(&destination).is_some_and(|&until| until > now)
    }

    pub fn set_expiry_reports(&mut self, are_wanted: bool) {
        self.reports.forgoes_expiry_reports = !are_wanted;
    }

    /// The numbers that a message of this start may still use.
    fn yet_to_send(&self, flow: FlowId) -> Ranges {
        let drafts = self.uploads.values().filter_map(|upload| upload.draft.as_ref());
        let uploading: Ranges = drafts.filter(|draft| draft.id.flow == flow).map(Draft::pieces).collect();
        self.numbers.get(flow).map(Numbering::open).unwrap_or_default().union(&uploading)
    }

    /// The lowest piece of a flow of this start whose outcome is open, or that may yet be sent.
    fn floor(&self, flow: FlowId, flows: &Flows) -> Seq {
        let uploading = self.uploads.values().filter_map(|upload| upload.draft.as_ref().map(|draft| draft.id));
        let uploading = uploading.filter(|id| id.flow == flow).map(|id| id.seq).min();
        let lowest_open = self.numbers.get(flow).map_or(0, Numbering::lowest_open);
        let awaited = self.fates.lowest_awaited(flow);
        let held = flows.get(&flow).and_then(|flow| flow.held().first());
        [held, uploading, awaited].into_iter().flatten().fold(lowest_open, Seq::min)
    }

    /// Whether a control message is to stay with its sender for now, as the second copy of unread reports.
    pub fn leaves_unanswered(&self, message: MessageId) -> bool {
        self.reports.safekeeping.is_unanswered(message)
    }

    /// Whether this node has run before, on this disk or on one that is lost.
    pub fn has_a_past(&self) -> bool {
        self.reports.has_a_past
    }

    pub fn note_past(&mut self, has_a_past: bool) {
        self.reports.has_a_past = has_a_past;
    }

    pub fn handle_resignation(&mut self, reader: &str, vault: &mut Vault) {
        self.reports.log.ownership.resign(reader, vault);
    }

    /// Returns whether `request` was waiting here.
    pub fn handle_hang_up(&mut self, request: RequestId) -> bool {
        self.reports.log.hang_up(request)
    }

    pub fn poll_deadline(&self, vault: &Vault) -> Option<Instant> {
        [
            self.inquiries.due,
            self.reserving.deadline(),
            self.reports.safekeeping.deadline(),
            self.reports.log.deadline(vault),
        ]
        .into_iter()
        .flatten()
        .min()
    }
}

impl OutboxRoom for Outbox {
    fn bytes_reserved(&self) -> u64 {
        self.uploads.values().map(Upload::bytes_to_come).sum()
    }

    fn awaited_notes(&self) -> usize {
        self.fates.awaited_notes()
    }

    fn reports(&self) -> &Log<Vec<Report>> {
        &self.reports.log
    }

    fn keys(&self) -> &Keys {
        &self.keys
    }

    fn reports_expiry_of(&self, class: Class) -> bool {
        self.reports.tell_expiry_of(class)
    }

    fn lodged_bytes(&self) -> u64 {
        self.reports.safekeeping.lodged_bytes()
    }

    fn trim_retained(&mut self, most_bytes: u64, vault: &mut Vault) {
        self.reports.trim_retained(most_bytes, vault);
    }
}
