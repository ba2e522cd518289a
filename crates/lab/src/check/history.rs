//! Regroups a record by message.

use embermesh_workload::Message;

use super::Case;
use crate::{EventKind, Msg, Record, Script};

const NEVER: f64 = f64::INFINITY;

/// When each thing first happened to one message, in seconds; infinite if it never did.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Life {
    /// When the first try that was not refused was sent.
    pub offered_s: f64,
    pub accepted_s: f64,
    pub delivered_s: f64,
    pub skipped_s: f64,
    pub receipt_s: f64,
    pub overdue_s: f64,
    pub expired_s: f64,
    pub cancelled_s: f64,
    /// When flooding with foresight and endless bandwidth would have delivered it.
    pub floor_s: f64,
    /// When the 30 s promise wanted it delivered, if it took long enough for that to be worked out.
    pub promised_s: f64,
    /// It was on some disk after the run.
    pub held: bool,
    /// Its source was told that the destination cannot tell whether it had delivered it.
    pub in_doubt: bool,
    pub hops: u8,
}

/// A message as the workload planned it, and what became of it.
#[derive(Clone, Copy)]
pub(super) struct Story<'a> {
    pub msg: Msg,
    pub sent: Message,
    pub life: &'a Life,
}

impl Story<'_> {
    pub fn delivered(&self) -> bool {
        self.life.delivered_s.is_finite()
    }

    /// The node accepted it at some moment between the offer and the reply, and its lifetime runs from then.
    pub fn earliest_end_s(&self) -> f64 {
        (self.life.offered_s + self.sent.lifetime_s).min(self.life.cancelled_s)
    }

    pub fn latest_end_s(&self) -> f64 {
        self.life.accepted_s + self.sent.lifetime_s
    }

    pub fn describe(&self) -> String {
        let (Message { from, to, kind, bytes, lifetime_s, at_s }, life) = (self.sent, self.life);
        let mut text = format!("message {} ({kind} {from} to {to}, {bytes} B, lifetime {lifetime_s} s):", self.msg);
        let steps = [
            ("due", at_s),
            ("accepted", life.accepted_s),
            ("cancelled", life.cancelled_s),
            ("delivered", life.delivered_s),
            ("skipped", life.skipped_s),
            ("receipt", life.receipt_s),
            ("overdue", life.overdue_s),
            ("expired", life.expired_s),
        ];
        text.extend(steps.iter().filter(|(_, at_s)| at_s.is_finite()).map(|(name, at_s)| format!(" {name} {at_s:.2}")));
        text
    }
}

impl Case<'_> {
    pub(super) fn story(&self, msg: Msg) -> Story<'_> {
        Story { msg, sent: self.script.message(msg), life: &self.lives[msg as usize] }
    }

    /// The story as each node that may deliver the message has it.
    pub(super) fn at_each_destination<'a>(&'a self, story: &Story<'a>) -> impl Iterator<Item = Story<'a>> + use<'a> {
        let story = *story;
        self.script
            .destinations_of(story.msg)
            .iter()
            .map(move |&to| Story { sent: Message { to, ..story.sent }, ..story })
    }

    pub(super) fn stories(&self) -> impl Iterator<Item = Story<'_>> {
        (0..self.lives.len() as Msg).map(|msg| self.story(msg))
    }

    pub(super) fn accepted(&self) -> impl Iterator<Item = Story<'_>> {
        self.stories().filter(|story| story.life.accepted_s.is_finite())
    }

    /// The messages of one kind of event, in the order of the record.
    pub(super) fn in_order_of(&self, kind: EventKind) -> impl Iterator<Item = Story<'_>> {
        let events = self.record.events.iter().filter(move |event| event.kind == kind);
        events.filter_map(|event| Some(self.story(event.msg?)))
    }
}

pub(super) fn lives(script: &Script, record: &Record) -> Vec<Life> {
    let unsent = Life {
        offered_s: NEVER,
        accepted_s: NEVER,
        delivered_s: NEVER,
        skipped_s: NEVER,
        receipt_s: NEVER,
        overdue_s: NEVER,
        expired_s: NEVER,
        cancelled_s: NEVER,
        floor_s: NEVER,
        promised_s: NEVER,
        held: false,
        in_doubt: false,
        hops: 0,
    };
    let mut lives = vec![unsent; script.message_count()];
    // Backwards, so that the first of each event is the one that stays.
    for event in record.events.iter().rev() {
        let Some(life) = event.msg.map(|msg| &mut lives[msg as usize]) else { continue };
        match event.kind {
            EventKind::Accepted => (life.accepted_s, life.offered_s) = (event.t_s, event.value),
            EventKind::Delivered => (life.delivered_s, life.hops) = (event.t_s, event.value as u8),
            EventKind::Skipped => life.skipped_s = event.t_s,
            EventKind::ReportDelivered => life.receipt_s = event.t_s,
            EventKind::ReportOverdue => life.overdue_s = event.t_s,
            EventKind::ReportExpired => life.expired_s = event.t_s,
            EventKind::Cancelled => life.cancelled_s = event.t_s,
            EventKind::ReportInDoubt => life.in_doubt = true,
            EventKind::Held => life.held = true,
            EventKind::Refused | EventKind::Disk | EventKind::Chosen => {}
        }
    }
    lives
}

pub(super) fn peak_disk_bytes(script: &Script, record: &Record) -> Vec<Option<u64>> {
    let mut peaks = vec![None; script.workload.nodes.len()];
    for event in record.events.iter().filter(|event| event.kind == EventKind::Disk) {
        let peak = &mut peaks[script.index_of(event.node)];
        *peak = Some(event.value as u64).max(*peak);
    }
    peaks
}
