//! The ids that the post has booked, by key. A node forgets its keys with its disk, and the post's folder may outlive that.

use anyhow::Result;
use embermesh_node::api::Booking;

use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

const MOST_BOOKINGS: usize = 50_000;
const FIRST_SWEEP_AT: usize = 1024;

pub struct Bookings {
    /// Each with the moment at which it is forgotten.
    table: Table<String, (Booking, Moment)>,
    sweep_at: usize,
}

impl Bookings {
    pub fn load(saved: &[Row]) -> Result<Self> {
        Ok(Self { table: Table::load("bookings", saved)?, sweep_at: FIRST_SWEEP_AT })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.table.take_rows(which, out);
    }

    pub fn get(&self, key: &str, now: Moment) -> Option<Booking> {
        self.table.get(key).filter(|(_, until)| now < *until).map(|&(booking, _)| booking)
    }

    pub fn keep(&mut self, key: String, booking: Booking, until: Moment, now: Moment) {
        if self.table.len() >= self.sweep_at {
            self.sweep(now);
        }
        self.table.insert(key, (booking, until));
    }

    pub fn forget(&mut self, key: &String) {
        self.table.remove(key);
    }

    /// Over the bound, those that would go soonest go now. The node's own keys still cover them on its present disk.
    fn sweep(&mut self, now: Moment) {
        let mut ends: Vec<_> = self.table.iter().map(|(key, &(_, until))| (until, key.clone())).collect();
        ends.sort_unstable();
        let over = ends.partition_point(|&(until, _)| until <= now).max(ends.len().saturating_sub(MOST_BOOKINGS / 2));
        ends[..over].iter().for_each(|(_, key)| self.forget(key));
        self.sweep_at = FIRST_SWEEP_AT.max(2 * self.table.len());
    }
}
