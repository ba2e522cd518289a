//! What the MQTT bridge must remember of the publications that it has taken, since a broker repeats them.

use std::collections::HashSet;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

const MOST_FIRST_GIVEN: usize = 100_000;

pub struct Intake {
    /// Its one row says when the broker last had nothing more to repeat. It is `None` until that has happened.
    caught_up: Table<(), Option<Moment>>,
    /// The digests of what the broker has given for the first time in this start, until this start has caught up.
    first_given: Option<HashSet<blake3::Hash>>,
    /// For each topic, whether the last claim to come through the broker's queue was another post's.
    pub is_ceded: Table<String, bool>,
    /// The topics that are ceded only because no claim has come through the queue yet.
    pub unclaimed: Table<String, ()>,
    /// The keys of what came on those, and has had no reply so far, with when it came.
    pub left: Table<String, Moment>,
    /// The latest reply under each key, unless that was a refusal.
    pub acceptances: Table<String, Acceptance>,
}

#[derive(Serialize, Deserialize)]
pub struct Acceptance {
    /// An order's is in its short form.
    pub payload: String,
    pub at: Moment,
    /// A broker that has any of the present marks has had it.
    pub is_marked: bool,
}

impl Intake {
    pub fn load(saved: &[Row]) -> Result<Self> {
        Ok(Self {
            caught_up: Table::load("caught_up", saved)?,
            first_given: Some(HashSet::new()),
            is_ceded: Table::load("is_ceded", saved)?,
            unclaimed: Table::load("unclaimed", saved)?,
            left: Table::load("left", saved)?,
            acceptances: Table::load("acceptances", saved)?,
        })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.caught_up.take_rows(which, out);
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

    pub fn note_first_given(&mut self, payload: &[u8]) {
        let given = self.first_given.as_mut().filter(|given| given.len() < MOST_FIRST_GIVEN);
        given.map(|given| given.insert(blake3::hash(payload)));
    }

    /// Whether a repeat may first have been given to an earlier start. Nothing shows that this folder is that start's last.
    pub fn may_predate_start(&self, payload: &[u8]) -> bool {
        self.first_given.as_ref().is_some_and(|given| !given.contains(&blake3::hash(payload)))
    }

    pub fn catch_up(&mut self, moment: Moment) {
        self.caught_up.insert((), Some(moment));
        self.first_given = None;
    }
}
