//! Alerts pass a backlog. A page begins with those that its turn would not reach, and its positions name them.

use embermesh_api::position::Stretch;
use embermesh_api::{Entry, MAX_INLINE_BYTES, Position};
use embermesh_bundle::MessageId;
use embermesh_vault::NoRoom;

use super::Desk;
use super::bodies::MOST_PAGE_BYTES;
use super::serve::EntryState;
use crate::inbox::books::ahead::pieces_of;
use crate::inbox::clerk::Clerk;

impl Desk {
    /// What a page of `most` entries begins with, from the log before `end`. `None` if the page must wait for a sync.
    ///
    /// A position says the same of every alert in its stretch, so they end before one that is open and cannot be served.
    pub(super) fn alerts_ahead(&mut self, clerk: &mut Clerk, most: usize, end: u64) -> Option<Vec<(Entry, Position)>> {
        let head = clerk.books.log.acknowledged();
        let page_end = clerk.books.ahead.end_of_page(head, most as u64);
        if most == 0
            || !clerk.books.recall.takes_alerts_ahead()
            || clerk.books.waiting_alerts(page_end..end).next().is_none()
        {
            return Some(Vec::new());
        }
        let allowed = clerk.books.served.alerts_allowed();
        let (mut items, mut alerts, mut bytes) = (Vec::new(), Stretch::default(), 0);
        for (index, id, pieces) in clerk.books.waiting_alerts(head..end).collect::<Vec<_>>() {
            // Each newcomer would otherwise put off the page by another prelude.
            if index >= allowed && alerts.end > page_end.max(self.alerts_shown_end) && alerts.end <= allowed {
                break;
            }
            let message = MessageId { flow: id, seq: pieces.start };
            let is_open = clerk.books.ledgers.get(&id).is_some_and(|ledger| ledger.queued.contains(message.seq));
            let start = if items.is_empty() { index } else { alerts.start };
            let next = Position { alerts: Stretch { start, end: index + 1 }, ..clerk.books.log.position(head) };
            match self.standing(clerk, index, id, pieces.clone()) {
                EntryState::Ready(alert) => {
                    (alerts, bytes) = (next.alerts, bytes + alert.len.min(MAX_INLINE_BYTES));
                    items.push((Entry::Message(alert), next));
                }
                EntryState::Passed => {}
                // The mark of what may have been served must not pass it, or it would end in doubt and not expired.
                state @ (EntryState::Stale | EntryState::Damaged) if !clerk.books.served.has(index, id.class) => {
                    let is_gone = match state {
                        EntryState::Stale => self.withdraw_stale(clerk, id),
                        _ => self.withdraw(clerk, id, pieces.into()),
                    };
                    if is_gone {
                        return None;
                    }
                    break;
                }
                _ if items.is_empty() => {}
                EntryState::Skipped if !is_open => items.push((Entry::Skipped(message), next)),
                // Those before it would pass nothing, and have their turn on this page.
                _ if alerts.end <= page_end => (items, alerts, bytes) = Default::default(),
                _ => break,
            }
            if items.len() == most || bytes >= MOST_PAGE_BYTES {
                break;
            }
        }
        items.retain(|(_, next)| next.alerts.end <= alerts.end);
        if alerts.end <= page_end {
            Some(Vec::new())
        } else if alerts.end <= allowed {
            Some(items)
        } else {
            // Reading is what frees a full store, so with no room they wait for their turn.
            clerk.allow_alerts(alerts.end).is_err().then(Vec::new)
        }
    }

    /// The owner has presented a position of this disk that names these.
    pub(super) fn acknowledge_alerts(&mut self, clerk: &mut Clerk, alerts: Stretch) -> Result<(), NoRoom> {
        let entries: Vec<_> = clerk.books.waiting_alerts(alerts.indexes()).collect();
        if entries.is_empty() {
            return Ok(());
        }
        let indexes = entries.iter().map(|&(index, ..)| index).collect();
        self.settle_entries(clerk, &pieces_of(entries), Self::mark_delivered)?;
        // Later positions do not name them, so they must show a disk from before this to be old.
        let permit = clerk.io.vault.permit_to_free(0)?;
        clerk.books.log.revise(&permit, clerk.io.vault);
        clerk.books.ahead.note_acknowledged(&indexes, clerk.books.log.revision(), clerk.io.vault);
        Ok(())
    }
}
