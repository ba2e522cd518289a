//! Going on from a backup, and telling a post's services what their own backup may lack.

use std::time::Duration;

use embermesh_api::{Legacy, Recalled};
use embermesh_bundle::{Class, MessageId};
use embermesh_keyring::plain_body;

use super::Core;
use crate::flow::Held;
use crate::outbox::Fate;

impl Core {
    /// The disk is known to be an old copy, so nothing waits for a reader's position to show that.
    pub fn handle_restore(&mut self) {
        // A full store must remember this too, and it takes three notes that it has already or that are small.
        let permit = self.common.vault.overdraft();
        self.destination().recover_from_backup(&permit);
        self.source().recover_from_backup(&permit);
        self.common.clock.believe_long_gaps();
        self.common.save_calendar();
        self.common.vault.sync();
    }

    pub(super) fn legacy(&self) -> Legacy {
        let (common, outbox) = (&self.common, &self.parts.outbox);
        let is_earlier = |id: &MessageId| id.flow.epoch != common.epoch;
        let mut sending = Vec::new();
        for (&id, flow) in common.flows.iter().filter(|(id, _)| id.source == common.me && id.epoch != common.epoch) {
            if matches!(id.class, Class::Task | Class::Bulk) && flow.port().is_none() {
                let is_an_order =
                    |it: &&Held| id.class == Class::Task || common.vault.objects.stub_in(it.record).is_some();
                let firsts = flow.all().filter(|held| held.is_first && !flow.embargoed().contains(held.seq));
                sending.extend(firsts.filter(is_an_order).map(|held| MessageId { flow: id, seq: held.seq }));
            }
        }
        sending.retain(|&id| matches!(outbox.fate(id, &common.flows), Fate::Stored(_)));
        Legacy {
            sending,
            awaited: outbox.awaited_tasks_of_all().filter(is_earlier).collect(),
            since_loss: self.parts.inbox.lost_at().map(|at| common.clock.least_age(at)),
        }
    }

    pub(super) fn recall(&mut self, id: MessageId) -> Option<Recalled> {
        let common = &mut self.common;
        let flow = common.flows.get(&id.flow).filter(|_| id.flow.source == common.me)?;
        let first = flow.get(id.seq).filter(|held| held.is_first)?;
        let (age, lifetime) = (common.clock.least_age(first.stamp), Duration::from_millis(first.lifetime_ms.into()));
        if let Some(stub) = common.vault.objects.stub_in(first.record) {
            return Some(Recalled { age, lifetime, len: stub.content.len, body: None });
        }
        let mut body = Vec::new();
        for seq in Some(first.onward()).filter(|_| id.flow.class == Class::Task)? {
            let mut stored = common.vault.get_piece(flow.get(seq)?.record)?;
            common.keyring.find_key(&id.flow, &mut stored.piece);
            body.extend_from_slice(&plain_body(&stored.piece)?);
        }
        Some(Recalled { age, lifetime, len: body.len() as u64, body: Some(body) })
    }
}
