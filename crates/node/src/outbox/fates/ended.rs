//! What is final of this node's own messages: the reports that nothing may follow, and the bookings that have lapsed.
//!
//! It is written with each such report, so it holds through restarts and long after the report has been read. Only the
//! latest are kept. Of any other message it says nothing, and its destination is asked.

use std::collections::BTreeMap;
use std::ops::{Range, RangeBounds};

use embermesh_api::{Outcome, Report};
use embermesh_bundle::{FlowId, MessageId, Ranges, Seq, Wire, wire_struct};
use embermesh_clock::{Age, Clock, Stamp};
use embermesh_vault::{Note, NoteSlot, Vault};
use embermesh_wire::Tally;

use super::unsent::KEPT_FOR;
use crate::flow::every_epoch_of;

const MOST_RANGES: usize = 16;
/// For each destination and class.
const MOST_STARTS: u64 = 16;
const STORE_BYTES_A_FLOW: u64 = 8192;
const MOST_FLOWS: u64 = 16_384;

/// What is final in one flow.
#[derive(Clone, Debug)]
pub struct Ended {
    pub flow: FlowId,
    /// These have had a final report. Where all have, that is one range however their outcomes alternate.
    reported: Ranges,
    delivered: Ranges,
    expired: Ranges,
    /// These were booked and never used.
    lapsed: Ranges,
    pub noted: Stamp,
}
wire_struct!(Ended { flow, reported, delivered, expired, lapsed, noted });

impl Note for Ended {
    const TAG: u8 = 90;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.noted.at)
    }
}

impl Ended {
    fn sets(&mut self) -> [&mut Ranges; 4] {
        [&mut self.reported, &mut self.delivered, &mut self.expired, &mut self.lapsed]
    }

    pub fn tally(&self) -> Tally {
        Tally { delivered: self.delivered.clone(), expired: self.expired.clone(), ..Tally::default() }
    }
}

#[derive(Default)]
pub struct EndedFlows(BTreeMap<FlowId, (Ended, NoteSlot)>);

impl EndedFlows {
    /// Damage can bring an older version back.
    pub fn recover(&mut self, mut ended: Ended, slot: NoteSlot, vault: &mut Vault) {
        if let Some((mut other, slot)) = self.0.remove(&ended.flow) {
            ended.sets().into_iter().zip(other.sets()).for_each(|(set, more)| set.add(more));
            vault.erase(slot);
        }
        self.0.insert(ended.flow, (ended, slot));
    }

    pub fn has_reported(&self, id: MessageId) -> bool {
        self.has(id, |ended| &ended.reported)
    }

    /// The pieces of a flow that have had a final report, with those that a full note has dropped.
    pub fn reported_in(&self, flow: FlowId) -> Ranges {
        let Some((Ended { reported, .. }, _)) = self.0.get(&flow) else { return Ranges::default() };
        let dropped_below = reported.first().filter(|_| reported.iter().len() >= MOST_RANGES);
        reported.union(&(0..dropped_below.unwrap_or(0)).into())
    }

    /// Whether the flow has no note, and one may have made way for others.
    pub fn may_have_forgotten(&self, flow: FlowId, vault: &Vault) -> bool {
        !self.0.contains_key(&flow)
            && (self.0.range(every_epoch_of(flow)).count() as u64 >= MOST_STARTS
                || self.0.len() as u64 >= most_flows(vault))
    }

    pub fn has_lapsed(&self, id: MessageId) -> bool {
        self.has(id, |ended| &ended.lapsed)
    }

    /// Nothing follows a final report but the result of a task that was delivered.
    pub fn rules_out(&self, report: &Report) -> bool {
        match report.outcome {
            Outcome::Finished(_) => self.has(report.id, |ended| &ended.expired) || self.has_lapsed(report.id),
            _ => self.has_reported(report.id),
        }
    }

    /// Notes the final ones among some reports of one flow, each with the pieces of its message.
    pub fn note_reported(&mut self, flow: FlowId, ends: &[(&Report, Range<Seq>)], clock: &Clock, vault: &mut Vault) {
        let with = |outcome| ends.iter().filter(move |one| one.0.outcome == outcome).map(|one| one.1.clone());
        let [delivered, expired] = [Outcome::Delivered, Outcome::Expired].map(|one| with(one).collect::<Ranges>());
        if !(delivered.is_empty() && expired.is_empty()) {
            self.change(flow, clock, vault, |ended| {
                ended.reported.add(&delivered.union(&expired));
                ended.delivered.add(&delivered);
                ended.expired.add(&expired);
            });
        }
    }

    pub fn note_lapsed(&mut self, flow: FlowId, pieces: &Ranges, clock: &Clock, vault: &mut Vault) {
        if !pieces.is_empty() {
            self.change(flow, clock, vault, |ended| ended.lapsed.add(pieces));
        }
    }

    pub fn forget_old(&mut self, clock: &Clock, vault: &mut Vault) {
        let old = self.0.extract_if(.., |_, (ended, _)| clock.least_age(ended.noted) > KEPT_FOR);
        old.for_each(|(_, (_, slot))| vault.erase(slot));
    }

    fn has(&self, id: MessageId, set: impl Fn(&Ended) -> &Ranges) -> bool {
        self.0.get(&id.flow).is_some_and(|(ended, _)| set(ended).contains(id.seq))
    }

    /// Makes room for one more `among` some flows.
    fn forget_oldest(&mut self, among: impl RangeBounds<FlowId>, most: u64, vault: &mut Vault) {
        let all = self.0.range(among).map(|(&id, (ended, _))| (ended.noted.at, id));
        if all.clone().count() as u64 >= most
            && let Some((_, slot)) = all.min().and_then(|(_, id)| self.0.remove(&id))
        {
            vault.erase(slot);
        }
    }

    /// A report is what frees a full store, so it does not wait for room for this. The flow's next change writes it.
    fn change(&mut self, flow: FlowId, clock: &Clock, vault: &mut Vault, change: impl FnOnce(&mut Ended)) {
        if !self.0.contains_key(&flow) {
            self.forget_oldest(every_epoch_of(flow), MOST_STARTS, vault);
            self.forget_oldest(.., most_flows(vault), vault);
        }
        let (noted, [reported, delivered, expired, lapsed]) = (clock.stamp(Age::default()), Default::default());
        let none = Ended { flow, reported, delivered, expired, lapsed, noted };
        let (ended, slot) = self.0.entry(flow).or_insert((none, NoteSlot::default()));
        change(ended);
        ended.noted = noted;
        for set in ended.sets() {
            let excess = set.iter().len().saturating_sub(MOST_RANGES);
            set.split_lowest(excess);
        }
        if let Ok(permit) = vault.permit_to_note(ended.to_bytes().len()) {
            vault.rewrite_note(&permit, slot, &*ended);
        }
    }
}

fn most_flows(vault: &Vault) -> u64 {
    (vault.store().capacity_bytes() / STORE_BYTES_A_FLOW).min(MOST_FLOWS)
}
