//! A relay that missed a notice can bring part of a message that a lost disk had delivered. Every other holder has let
//! the rest go, and only the application may still know why. So a part that stops growing is listed as in doubt too.

use std::collections::BTreeMap;
use std::ops::Range;

use embermesh_api::Refusal;
use embermesh_bundle::{FlowId, MessageId, Ranges, Seq};

use super::books::ledgers::Ledgers;
use super::clerk::Clerk;
use super::clerk::doubt::parts_in;
use super::leftovers::Leftovers;
use crate::flow::{Flows, Held};

/// On a live path the next piece comes well within this.
const STRANDED_AFTER_MS: u64 = 20_000;

/// A message of which only part has come. A restart finds it again.
#[derive(Debug)]
struct Stranded {
    pieces: Range<Seq>,
    /// The application does not have it, so the rest is worth waiting for.
    is_lacked: bool,
}

#[derive(Default)]
pub struct Strays {
    messages: BTreeMap<MessageId, Stranded>,
    leftovers: Leftovers,
}

impl Strays {
    /// Those that the application has still to speak of.
    pub fn stranded<'a>(&'a self, ledgers: &'a Ledgers, flows: &'a Flows) -> impl Iterator<Item = MessageId> {
        let open = self.messages.iter().filter(|(_, one)| !one.is_lacked);
        open.filter_map(|(&id, _)| self.pieces_of_stranded(id, ledgers, flows).map(|_| id))
    }

    /// Its pieces, unless the message has since become whole or ended.
    fn pieces_of_stranded(&self, id: MessageId, ledgers: &Ledgers, flows: &Flows) -> Option<Ranges> {
        let (range, flow) = (self.messages.get(&id)?.pieces.clone(), flows.get(&id.flow)?);
        let pieces = Ranges::from(range.clone());
        let is_placed = ledgers.get(&id.flow).is_some_and(|ledger| ledger.placed().contains(id.seq));
        let is_begun = flow.among(&pieces).next().is_some();
        (is_begun && !is_placed && !flow.held().covers(range)).then_some(pieces)
    }

    pub fn review_stranded(&mut self, clerk: &mut Clerk) {
        self.leftovers.review(clerk);
        if clerk.books.lost_at().is_none() {
            return;
        }
        let (mut known, mut found) = (std::mem::take(&mut self.messages), BTreeMap::new());
        for id in clerk.io.flows.ending_here().map(|(&id, _)| id).collect::<Vec<_>>() {
            for (pieces, latest) in unfinished_messages(clerk, id) {
                let message = MessageId { flow: id, seq: pieces.start };
                let is_stranded = latest.stamp.at + STRANDED_AFTER_MS <= clerk.io.clock.steady_ms()
                    && clerk.is_doubtful(id, &Held { seq: pieces.start, ..latest });
                let new = is_stranded.then_some(Stranded { pieces, is_lacked: false });
                found.extend(known.remove(&message).or(new).map(|stranded| (message, stranded)));
            }
        }
        let had: Vec<_> = found.keys().copied().filter(|id| clerk.books.recall.had(id.flow).contains(id.seq)).collect();
        self.messages = found;
        // If this finds no room, the next review tries again.
        _ = self.settle_stranded(clerk, &had, &[]);
    }

    pub fn settle_stranded(
        &mut self,
        clerk: &mut Clerk,
        had: &[MessageId],
        lacks: &[MessageId],
    ) -> Result<(), Refusal> {
        for &id in had {
            let Some(pieces) = self.pieces_of_stranded(id, &clerk.books.ledgers, clerk.io.flows) else { continue };
            let permit = clerk.permit_to_amend(id.flow, 56)?;
            clerk.wake_other_epochs(id.flow);
            clerk.amend(&permit, id.flow, |tally| tally.delivered.add(&pieces));
        }
        for id in lacks {
            self.messages.entry(*id).and_modify(|one| one.is_lacked = true);
        }
        Ok(())
    }
}

/// The numbers of each message that is not whole, and the last of its pieces to have come.
pub(super) fn unfinished_messages(clerk: &mut Clerk, id: FlowId) -> Vec<(Range<Seq>, Held)> {
    let flow = &clerk.io.flows[&id];
    let mut latest_by_end: BTreeMap<Seq, Held> = BTreeMap::new();
    for held in flow.among(&parts_in(flow)) {
        let latest = latest_by_end.entry(held.onward().end).or_insert(*held);
        if held.stamp.at > latest.stamp.at {
            *latest = *held;
        }
    }
    let numbered = |held: Held| Some((clerk.io.vault.get_piece(held.record)?.piece.head.message(held.seq), held));
    latest_by_end.into_values().filter_map(numbered).collect()
}
