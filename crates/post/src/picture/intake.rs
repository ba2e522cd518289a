//! What the MQTT bridge must remember of the publications that it has taken, since a broker repeats them.

use std::collections::{BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Result;
use embermesh_bundle::NodeId;
use embermesh_client::json::Base64;
use serde::{Deserialize, Serialize};

use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

const MOST_FIRST_GIVEN: usize = 100_000;

pub struct Intake {
    /// Its one row says when the broker last had nothing more to repeat. It is `None` until that has happened.
    caught_up: Table<(), Option<Moment>>,
    /// The digests and packet ids of what the broker has given as new in this start, until this start has caught up.
    first_given: Option<HashMap<blake3::Hash, Given>>,
    /// It has a row unless the folder may be an old copy that has not caught up since.
    is_latest: Table<(), ()>,
    /// Whether this start has asked the broker about that.
    is_checked: bool,
    /// The keys of requests that an earlier start may have sent, and whose lifetimes were over before a later one could.
    outlived: Table<String, ()>,
    /// The requests that the broker has been told to let go of before their answers, in order.
    pub early: Table<u64, Vec<u8>>,
    /// The tasks that are booked and have not had their turn, in order.
    pub ahead: Table<u64, Ahead>,
    /// For each topic, whether the last claim to come through the broker's queue was another post's.
    pub is_ceded: Table<String, bool>,
    /// The topics that are ceded only because no claim has come through the queue yet.
    pub unclaimed: Table<String, ()>,
    /// The keys of what came on those, and has had no reply so far, with when it came.
    pub left: Table<String, Moment>,
    /// The latest reply under each key, unless that was a refusal.
    pub acceptances: Table<String, Acceptance>,
}

struct Given {
    packet_id: u16,
    /// The broker has given it as new twice, so its word counts for nothing.
    is_suspect: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Acceptance {
    /// An order's is in its short form.
    pub payload: String,
    pub at: Moment,
    /// A broker that has any of the present marks has had it.
    pub is_marked: bool,
}

#[derive(Serialize, Deserialize)]
pub struct Ahead {
    /// The request's.
    pub key: String,
    /// The keys of its bookings. An order has one for each member.
    pub booked: Vec<String>,
    pub body: Base64,
    pub age: Duration,
    #[serde(default)]
    pub may_be_older: bool,
    pub until: Moment,
    /// As [`crate::clock::Clock::wall_lead_ms`] was when it was booked.
    pub wall_lead_ms: i64,
    pub order: Option<Planned>,
    /// Release 0.6.0 sent a first try with no errand, so its device would not know that under another id.
    #[serde(default)]
    pub names_its_errand: bool,
}

/// An order as it was booked. Its group may change before it is sent.
#[derive(Clone, Serialize, Deserialize)]
pub struct Planned {
    pub group: String,
    pub members: BTreeSet<NodeId>,
    pub lifetime: Duration,
}

impl Intake {
    pub fn load(saved: &[Row]) -> Result<Self> {
        Ok(Self {
            caught_up: Table::load("caught_up", saved)?,
            first_given: Some(HashMap::new()),
            is_latest: Table::load("is_latest", saved)?,
            is_checked: false,
            outlived: Table::load("outlived", saved)?,
            early: Table::load("early", saved)?,
            ahead: Table::load("ahead", saved)?,
            is_ceded: Table::load("is_ceded", saved)?,
            unclaimed: Table::load("unclaimed", saved)?,
            left: Table::load("left", saved)?,
            acceptances: Table::load("acceptances", saved)?,
        })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.caught_up.take_rows(which, out);
        self.is_latest.take_rows(which, out);
        self.early.take_rows(which, out);
        self.ahead.take_rows(which, out);
        self.outlived.take_rows(which, out);
        self.is_ceded.take_rows(which, out);
        self.unclaimed.take_rows(which, out);
        self.left.take_rows(which, out);
        self.acceptances.take_rows(which, out);
    }

    /// Releases before 0.4.0 kept no row. If one `has_bridged` from this folder, it is taken to have caught up.
    pub fn begin(&mut self, has_bridged: bool, now: Moment) {
        if self.caught_up.is_empty() {
            self.caught_up.insert((), has_bridged.then_some(now));
        }
    }

    /// Whatever the broker repeats was first given after this moment.
    pub fn caught_up(&self) -> Option<Moment> {
        *self.caught_up.get(&())?
    }

    /// Returns whether it is a repeat that the broker has failed to mark.
    pub fn note_given_as_new(&mut self, payload: &[u8], packet_id: u16) -> bool {
        let Some(all) = self.first_given.as_mut().filter(|all| all.len() < MOST_FIRST_GIVEN) else { return false };
        let known = all.entry(blake3::hash(payload)).and_modify(|it| it.is_suspect |= it.packet_id == packet_id);
        let given = known.or_insert(Given { packet_id, is_suspect: false });
        given.is_suspect && given.packet_id == packet_id
    }

    /// The broker has or has not shown that no post has sent more than this folder knows of.
    pub fn note_check(&mut self, is_latest: bool) {
        self.is_checked = true;
        if !is_latest && self.first_given.is_some() {
            self.is_latest.remove(&());
        }
    }

    /// Whether [`Self::may_have_been_sent`] can hold for any request.
    pub fn has_doubts(&self) -> bool {
        self.first_given.is_some() && (self.may_be_a_copy() || !self.outlived.is_empty())
    }

    /// Whether an earlier start may have sent a repeat whose key has no booking here.
    pub fn may_have_been_sent(&self, key: Option<&String>, payload: &[u8]) -> bool {
        self.first_given.as_ref().is_some_and(|all| all.get(&blake3::hash(payload)).is_none_or(|it| it.is_suspect))
            && (self.may_be_a_copy() || key.is_some_and(|key| self.is_outlived(key)))
    }

    fn may_be_a_copy(&self) -> bool {
        !self.is_checked || self.is_latest.is_empty()
    }

    pub fn keep_early(&mut self, payload: &[u8]) {
        if self.early.values().all(|kept| kept != payload) {
            self.early.insert(self.early.last_key_value().map_or(0, |(last, _)| last + 1), payload.into());
        }
    }

    pub fn forget_early(&mut self, payload: &[u8]) {
        let number = self.early.iter().find(|(_, kept)| *kept == payload).map(|(&number, _)| number);
        number.and_then(|number| self.early.remove(&number));
    }

    pub fn keep_ahead(&mut self, task: Ahead) {
        self.ahead.insert(self.ahead.last_key_value().map_or(0, |(last, _)| last + 1), task);
    }

    /// Returns the keys of the bookings of those whose own key `is_meant`.
    pub fn forget_ahead(&mut self, is_meant: impl Fn(&String) -> bool) -> Vec<String> {
        let numbers: Vec<_> =
            self.ahead.iter().filter(|(_, it)| is_meant(&it.key)).map(|(&number, _)| number).collect();
        numbers.iter().filter_map(|number| self.ahead.remove(number)).flat_map(|it| it.booked).collect()
    }

    pub fn is_outlived(&self, key: &String) -> bool {
        self.outlived.contains_key(key)
    }

    pub fn note_outlived(&mut self, key: String) {
        self.outlived.insert(key, ());
    }

    pub fn catch_up(&mut self, moment: Moment) {
        self.caught_up.insert((), Some(moment));
        self.first_given = None;
        self.is_latest.insert((), ());
        Vec::from_iter(self.outlived.keys().cloned()).iter().for_each(|key| _ = self.outlived.remove(key));
    }
}
