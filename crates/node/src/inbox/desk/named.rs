//! Acknowledging by id. The call only names messages, and the owner's next position acknowledges them. As with any other
//! acknowledgement, no receipt then leaves before the owner holds a position that shows an earlier disk to be old.

use embermesh_api::{Read, Reader, Refusal};
use embermesh_bundle::wire_struct;
use embermesh_vault::{Note, NoteSlot};

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, MessageId, Ranges, Wire};
use embermesh_store::RECORD_OVERHEAD;

use super::Desk;
use crate::flow::Held;
use crate::inbox::books::ahead::{Listed, pieces_of};
use crate::inbox::books::entry::by_flow;
use crate::inbox::clerk::Clerk;

/// In one flow, whose ledger must fit in one record.
const MOST_GAPS: usize = 50_000;

/// The owner has named these by id. They are acknowledged by its first position that has this revision.
#[derive(Clone, Debug)]
pub struct NamedNote {
    pub revision: u64,
    pub flow: FlowId,
    pub pieces: Ranges,
    /// The owner says that a page showed them as skipped, or may mean that.
    pub are_skipped: bool,
}
wire_struct!(NamedNote { revision, flow, pieces, are_skipped });

impl Note for NamedNote {
    const TAG: u8 = 126;
    const IS_VITAL: bool = true;
}

/// What one call has named in one flow.
#[derive(Debug)]
struct Call {
    pieces: Ranges,
    are_skipped: bool,
    slot: NoteSlot,
}

/// Each call, by its flow and the log's revision after it.
#[derive(Debug, Default)]
pub struct Named {
    calls: BTreeMap<(FlowId, u64), Call>,
    /// The revision of the last call before this start.
    inherited: u64,
}

impl Named {
    pub fn recover(&mut self, NamedNote { revision, flow, pieces, are_skipped }: NamedNote, slot: NoteSlot) {
        self.calls.insert((flow, revision), Call { pieces, are_skipped, slot });
        self.inherited = self.inherited.max(revision);
    }

    pub fn in_flow(&self, id: FlowId) -> Ranges {
        self.calls.range((id, 0)..=(id, u64::MAX)).flat_map(|(_, call)| call.pieces.iter()).collect()
    }

    fn up_to(&self, revision: u64, is_meant: impl Fn(&Call) -> bool) -> BTreeMap<FlowId, Ranges> {
        let calls = self.calls.iter().filter(|((_, at), call)| *at <= revision && is_meant(call));
        by_flow(calls.flat_map(|(&(id, _), call)| call.pieces.iter().map(move |some| (id, some))))
    }
}

impl Desk {
    pub fn acknowledge_ahead(
        &mut self,
        clerk: &mut Clerk,
        reader: &Reader,
        messages: &[MessageId],
        are_skipped: Option<bool>,
    ) -> Result<(), Refusal> {
        let (read, now) = (Read { from: None, max_entries: 0, wait: Duration::ZERO }, clerk.io.now());
        clerk.books.log.admit(reader, &read, now, clerk.io.vault)?;
        let mut named = by_flow(messages.iter().map(|id| (id.flow, id.seq..id.seq.saturating_add(1))));
        named.iter_mut().for_each(|(&id, pieces)| pieces.subtract(&self.named.in_flow(id)));
        let entries = self.entries_named(clerk, &named);
        let mut open = pieces_of(entries.clone());
        for (&id, pieces) in &named {
            open.entry(id).or_default().add(&self.served_and_withdrawn(clerk, id, pieces));
        }
        open.retain(|_, pieces| !pieces.is_empty());
        if open.is_empty() {
            return Ok(());
        }
        let leaves_too_many_gaps = |(id, pieces): (&FlowId, &Ranges)| {
            let arrived = clerk.books.ledgers.get(id).map(|ledger| ledger.tally.arrived()).unwrap_or_default();
            let before = arrived.union(&self.named.in_flow(*id));
            before.union(pieces).iter().len() > before.iter().len().max(MOST_GAPS)
        };
        if open.iter().any(leaves_too_many_gaps) {
            return Err(Refusal::StoreFull);
        }
        let revision = clerk.books.log.revision() + 1;
        let (mut outcome, mut last_permit) = (Ok(()), None);
        // Only the read that acknowledges these frees any room, so they leave enough for its largest step.
        let flows: BTreeSet<_> = open.keys().chain(self.named.calls.keys().map(|(flow, _)| flow)).collect();
        let ledger_bytes = flows.into_iter().map(|&flow| clerk.ledger_bytes(flow, usize::MAX)).max().unwrap_or(0);
        let step_bytes = 2 * ledger_bytes + clerk.books.log.marks_bytes();
        // The owner may have watched what lies beyond its page. No lost disk can have shown what is newer than this start.
        let is_new = |id: &FlowId, seq| {
            let held = clerk.io.flows.get(id).and_then(|flow| flow.get(seq));
            held.is_some_and(|held| {
                Duration::from_millis(clerk.io.clock.age(held.stamp).most) < clerk.io.clock.uptime()
            })
        };
        let is_unshown = |(index, id, pieces): &&Listed| {
            let is_alert = id.class == Class::Alert;
            *index >= self.shown_end && !(is_alert && *index < self.alerts_shown_end) && !is_new(id, pieces.start)
        };
        let unshown: BTreeSet<_> = entries.iter().filter(is_unshown).map(|entry| entry.1).collect();
        for (flow, pieces) in open {
            let are_skipped =
                are_skipped.unwrap_or(self.shown_end.max(self.alerts_shown_end) == 0 || unshown.contains(&flow));
            let bytes = pieces.to_bytes().len() + 2 * RECORD_OVERHEAD as usize;
            let permit = match clerk.io.vault.permit_to_settle(bytes + step_bytes) {
                Ok(permit) => permit,
                Err(no_room) => {
                    outcome = Err(no_room.into());
                    break;
                }
            };
            let slot =
                clerk.io.vault.write_note(&permit, &NamedNote { revision, flow, pieces: pieces.clone(), are_skipped });
            self.named.calls.insert((flow, revision), Call { pieces, are_skipped, slot });
            last_permit = Some(permit);
        }
        if let Some(permit) = last_permit {
            clerk.books.log.revise(&permit, clerk.io.vault);
            // The owner may only have watched them, and they must not expire meanwhile.
            let unserved = entries.iter().rfind(|(index, id, _)| !clerk.books.served.has(*index, id.class));
            let end = unserved.map_or(0, |(index, ..)| index + 1);
            clerk.books.served.handle_page_in_hand(end, clerk.io.vault);
        }
        outcome
    }

    /// The owner has presented a position of this revision, which acknowledges what it had named by then.
    pub fn acknowledge_named(&mut self, clerk: &mut Clerk, revision: u64) -> Result<(), Refusal> {
        let named = self.named.up_to(revision, |_| true);
        if named.is_empty() {
            return Ok(());
        }
        let entries = self.entries_named(clerk, &named);
        let skipped = self.named.up_to(revision, |call| call.are_skipped);
        // An id alone does not say which serving of its message is meant.
        let (late, had): (Vec<_>, Vec<_>) = entries.iter().cloned().partition(|(index, id, pieces)| {
            clerk.books.ahead.was_shown_as_skipped(*index)
                || skipped.get(id).is_some_and(|it| it.contains(pieces.start))
        });
        self.settle_entries(clerk, &pieces_of(late), Self::mark_late)?;
        self.settle_entries(clerk, &pieces_of(had), Self::mark_delivered)?;
        for (id, pieces) in named {
            let mut withdrawn = self.served_and_withdrawn(clerk, id, &pieces);
            let late = skipped.get(&id).map(|pieces| self.served_and_withdrawn(clerk, id, pieces)).unwrap_or_default();
            withdrawn.subtract(&late);
            self.mark_late(clerk, id, &late)?;
            self.mark_delivered(clerk, id, &withdrawn)?;
        }
        let mut latest = 0;
        for ((_, at), call) in self.named.calls.extract_if(.., |(_, at), _| *at <= revision) {
            latest = latest.max(at);
            clerk.io.vault.erase(call.slot);
        }
        clerk.books.ahead.note_acknowledged(
            &entries.iter().map(|&(index, ..)| index).collect(),
            latest,
            clerk.io.vault,
        );
        // The reply confirms it, as it does what a position has passed.
        clerk.books.log.hold_until_synced(clerk.io.vault);
        Ok(())
    }

    /// The disk is old. What was named before it was copied is acknowledged. What has been named since is left in doubt, since
    /// this disk cannot know whether a lost one had shown it as skipped.
    pub fn acknowledge_named_before_loss(&mut self, clerk: &mut Clerk) -> Result<(), Refusal> {
        self.acknowledge_named(clerk, self.named.inherited)?;
        std::mem::take(&mut self.named).calls.into_values().for_each(|call| clerk.io.vault.erase(call.slot));
        Ok(())
    }

    fn entries_named(&self, clerk: &Clerk, named: &BTreeMap<FlowId, Ranges>) -> Vec<Listed> {
        let is_named = |(_, id, pieces): &Listed| named.get(id).is_some_and(|seqs| seqs.contains(pieces.start));
        clerk.books.waiting().filter(is_named).collect()
    }

    /// The open messages that begin at `seqs`, and lost their entries after they were served.
    fn served_and_withdrawn(&mut self, clerk: &mut Clerk, id: FlowId, seqs: &Ranges) -> Ranges {
        let (Some(flow), Some(ledger)) = (clerk.io.flows.get(&id), clerk.books.ledgers.get(&id)) else {
            return Ranges::default();
        };
        let open = ledger.may_have_run().map(|served| served.without(&ledger.placed())).unwrap_or_default();
        let firsts: Vec<Held> = flow.among(&open.intersection(seqs)).filter(|held| held.is_first).copied().collect();
        // One that is too late may have been shown as skipped.
        firsts.iter().filter(|first| !clerk.is_too_late(id, first)).map(Held::onward).collect()
    }
}
