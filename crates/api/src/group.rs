//! One body for many nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Class, MessageId, NodeId};

use crate::{Booking, Envelope, Fingerprint};

pub const MAX_GROUP_MEMBERS: usize = 10_000;
/// A group's body is held in memory while it is submitted.
pub const MAX_GROUP_BYTES: u64 = 16 << 20;
pub const MAX_FILE_NAME_BYTES: usize = 100;

/// The envelope of one body for many nodes. Each member gets a message of its own, with its own id, order and reports.
#[derive(Clone, Debug)]
pub struct Group {
    pub members: BTreeSet<NodeId>,
    pub class: Class,
    pub lifetime: Duration,
    /// The message to each member takes a [key that is made from it](Self::key_of_member).
    pub key: Option<String>,
    /// One for each member, or none at all.
    pub bookings: Vec<Booking>,
    /// What a file is called. See [`is_file_name`].
    pub name: Option<String>,
    /// The members remember a task's key too, so that it runs once even if its issuer forgets having sent it.
    pub is_errand: bool,
    /// For a task, the file that each member must have read first. The task waits for it there, in its place in the order.
    pub after: BTreeMap<NodeId, AwaitedFile>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AwaitedFile {
    pub id: MessageId,
    /// It has been delivered or its lifetime is over, so a member that lacks it need not wait.
    pub has_ended: bool,
}

impl Group {
    pub fn new(members: impl IntoIterator<Item = NodeId>, class: Class, lifetime: Duration) -> Self {
        Self {
            members: members.into_iter().collect(),
            class,
            lifetime,
            key: None,
            bookings: Vec::new(),
            name: None,
            is_errand: false,
            after: BTreeMap::new(),
        }
    }

    /// One for each member, in order. Each asks for a receipt.
    pub fn envelopes(&self) -> Vec<Envelope> {
        let bookings: BTreeMap<_, _> = self.bookings.iter().map(|&one| (one.id().flow.destination, one)).collect();
        let envelope_to = |&to: &NodeId| Envelope {
            to: to.into(),
            class: self.class,
            lifetime: self.lifetime,
            key: self.key.as_ref().map(|key| Self::key_of_member(key, to)),
            booking: bookings.get(&to).copied(),
            receipt: true,
            age: Duration::ZERO,
            may_be_older: false,
        };
        self.members.iter().map(envelope_to).collect()
    }

    pub fn key_of_member(key: &str, member: NodeId) -> String {
        format!("{key} {member}")
    }

    /// What its keys and bookings are bound to. The same bytes under another name are another file.
    pub fn fingerprint(&self, body: Fingerprint) -> Fingerprint {
        self.name.as_ref().map_or(body, |name| Fingerprint::of(&[&body.0, name.as_bytes()].concat()))
    }

    /// See [`Booking::for_first_try`].
    pub fn set_first_try(&mut self, is_first_try: bool) {
        self.bookings.iter_mut().for_each(|booking| *booking = booking.for_first_try(is_first_try));
    }
}

/// Whether a receiver can use `name` within a folder as it is: it is one line, no path, and not hidden.
pub fn is_file_name(name: &str) -> bool {
    let is_barred = |c: char| c.is_control() || matches!(c, '/' | '\\');
    (1..=MAX_FILE_NAME_BYTES).contains(&name.len()) && !name.starts_with('.') && !name.contains(is_barred)
}

pub(crate) fn in_words(nodes: &[NodeId]) -> String {
    match nodes {
        [] => "no node".into(),
        [only] => format!("node {only}"),
        [first, others @ ..] => format!("node {first} and {} more", others.len()),
    }
}
