//! A source reports `expired` on the word of every post that it knows of, or that their answers name. So a post that was added
//! to the fleet delivers a message for any post only once its source, or a founding post, is sure to know of it.
//!
//! Only a post is sent tags, so any tagged message shows that. The cheapest that every release will send is the time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Backoff, FlowId, Instant, NodeId, wire_struct};
use embermesh_keyring::Keyring;
use embermesh_vault::Note;
use embermesh_wire::control::Control;

use super::clerk::Clerk;
use crate::flow::flows_to;
use crate::io::Io;

/// The first question may overtake this post's announcement.
const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(5, 640);
/// A revocation can end the wait too.
const REVIEW_EVERY: Duration = Duration::from_secs(20);

/// This founding post knows of this one.
#[derive(Clone, Debug)]
pub struct KnownNote(pub NodeId);
wire_struct!(KnownNote { 0 });

impl Note for KnownNote {
    const TAG: u8 = 225;
}

#[derive(Default)]
pub struct Newcomer {
    is_known_to_a_founder: bool,
    is_saved: bool,
    known_to: BTreeSet<NodeId>,
    /// How often each node has been asked, and when it may be again.
    asked: BTreeMap<NodeId, (u32, Instant)>,
}

impl Newcomer {
    pub fn recover(&mut self) {
        (self.is_known_to_a_founder, self.is_saved) = (true, true);
    }

    /// Whether the flow's source might report `expired` without asking this post.
    pub fn withholds(&self, id: FlowId, keyring: &Keyring) -> bool {
        id.is_for_any_post()
            && !self.founders_to_ask(keyring).is_empty()
            && !self.known_to.contains(&id.source)
            && keyring.was_enrolled_after(id.source)
    }

    fn founders_to_ask(&self, keyring: &Keyring) -> Vec<NodeId> {
        if self.is_known_to_a_founder { Vec::new() } else { keyring.founders_before_me() }
    }

    /// `sender` has sealed something for this post's own number with a tag.
    pub(super) fn hear_from(&mut self, sender: NodeId, io: &mut Io) {
        let founders = if self.is_saved { Vec::new() } else { io.keyring.founders_before_me() };
        if founders.contains(&sender) {
            let saved = io.vault.permit_to_note(0).map(|permit| io.vault.write_note(&permit, &KnownNote(sender)));
            *self = Self { is_known_to_a_founder: true, is_saved: saved.is_ok(), ..Self::default() };
        } else if founders.is_empty() || !self.known_to.insert(sender) {
            return;
        }
        io.out.replan_all(io.flows.range(flows_to(NodeId::ANY_POST)).map(|(&id, _)| id));
    }

    pub(super) fn ask_founders(&mut self, clerk: &mut Clerk) {
        for post in self.founders_to_ask(clerk.io.keyring) {
            self.ask(post, clerk);
        }
    }

    /// Asks, if it is time, and returns when to look again.
    pub(super) fn ask(&mut self, node: NodeId, clerk: &mut Clerk) -> Instant {
        let (now, (times, due)) = (clerk.io.now(), self.asked.entry(node).or_default());
        if *due <= now {
            let is_sent = clerk.count_on_their_way(node, &Control::AskTime) == 0
                && clerk.send_control(node, &Control::AskTime).is_ok();
            *due = now + ASK_AGAIN_AFTER.wait(*times);
            *times += u32::from(is_sent);
        }
        (now + REVIEW_EVERY).min(*due)
    }
}
