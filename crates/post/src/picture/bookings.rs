//! The ids that the post has booked, by key. A node forgets its keys with its disk, and the post's folder may outlive that.

use std::time::Duration;

use anyhow::Result;
use embermesh_api::Booking;

use crate::clock::Moment;
use crate::shelf::{Row, Table, Which};

const MOST_BOOKINGS: usize = 50_000;
const RENEWED_FOR: Duration = Duration::from_secs(600);

pub struct Bookings {
    /// Each with the moment at which its key is free again.
    table: Table<String, (Booking, Moment)>,
    /// The first bookings of tasks that are not accepted yet, and that a copy of the folder would send by itself.
    firsts: Table<String, (Booking, Moment)>,
}

impl Bookings {
    pub fn load(saved: &[Row]) -> Result<Self> {
        Ok(Self { table: Table::load("bookings", saved)?, firsts: Table::load("first_bookings", saved)? })
    }

    pub fn take_rows(&mut self, which: Which, out: &mut Vec<Row>) {
        self.table.take_rows(which, out);
        self.firsts.take_rows(which, out);
    }

    pub fn get(&self, key: &str, now: Moment) -> Option<Booking> {
        self.table.get(key).filter(|(_, until)| now < *until).map(|&(booking, _)| booking)
    }

    pub fn has_any_under(&self, prefix: &str) -> bool {
        self.table.range(prefix.to_owned()..).next().is_some_and(|(key, _)| key.starts_with(prefix))
    }

    /// For a repeat that could not come sooner. Returns whether the key was in use at any time from `since`.
    pub fn renew(&mut self, key: &String, since: Moment, now: Moment) -> bool {
        let was_in_use = self.table.get(key).is_some_and(|&(_, until)| until > since);
        if let Some((_, until)) = was_in_use.then(|| self.table.edit(key)).flatten() {
            *until = now.plus(RENEWED_FOR).max(*until);
        }
        was_in_use
    }

    /// For when repeats cannot be told from new messages.
    pub fn renew_all(&mut self, since: Moment, now: Moment) {
        let ending = self.table.iter().filter(|&(_, &(_, until))| until < now.plus(RENEWED_FOR));
        for key in ending.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.renew(&key, since, now);
        }
    }

    pub fn keep(&mut self, key: String, booking: Booking, until: Moment) {
        if self.table.len() >= MOST_BOOKINGS {
            self.sweep();
        }
        self.table.insert(key, (booking, until));
    }

    pub fn forget(&mut self, key: &String) {
        self.table.remove(key);
    }

    /// Remembers the present bookings of these keys for `memory`, unless the same tasks have had earlier ones.
    pub fn note_firsts(&mut self, keys: &[String], now: Moment, memory: Duration) {
        let ended = self.firsts.iter().filter(|(_, (_, until))| *until <= now).map(|(key, _)| key.clone());
        self.forget_firsts(&Vec::from_iter(ended));
        for key in keys {
            if let Some(booking) = self.get(key, now) {
                let first = self.first_of(key, booking).unwrap_or(booking);
                self.firsts.insert(key.clone(), (first, now.plus(memory)));
            }
        }
    }

    pub fn first(&self, key: &str) -> Option<Booking> {
        self.firsts.get(key).map(|&(first, _)| first)
    }

    pub fn forget_firsts(&mut self, keys: &[String]) {
        keys.iter().for_each(|key| _ = self.firsts.remove(key));
    }

    /// A task names its first booking, so that its device can tell it from the one that a copy or a new disk sends.
    pub fn to_submit(&self, key: &str, booking: Booking) -> Booking {
        self.first_of(key, booking).map_or(booking, |first| booking.on_errand(first.id()))
    }

    /// The key of a task that was refused can be given to another.
    fn first_of(&self, key: &str, booking: Booking) -> Option<Booking> {
        let task = |it: &Booking| (it.id().flow.destination, it.id().flow.class, it.body);
        self.first(key).filter(|first| task(first) == task(&booking))
    }

    /// Over the bound, those that would go soonest go now. The node's own keys still cover them on its present disk.
    fn sweep(&mut self) {
        let mut ends: Vec<_> = self.table.iter().map(|(key, &(_, until))| (until, key.clone())).collect();
        ends.sort_unstable();
        ends[..MOST_BOOKINGS / 2].iter().for_each(|(_, key)| self.forget(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_finds_a_key_that_lapsed_while_it_could_not_come_and_no_older_one() {
        let booking = "41-1-reading-00c0ffee1234-7.5.04d588cb41b8022d6b49d20069a0e02d".parse().unwrap();
        let (mut bookings, cut_off, back) = (Bookings::load(&[]).unwrap(), Moment(1000), Moment(9_000_000));
        for (key, until, is_found) in [("old", Moment(999), false), ("open", Moment(1001), true)] {
            bookings.keep(key.into(), booking, until);
            assert_eq!(bookings.renew(&key.into(), cut_off, back), is_found);
            assert_eq!(bookings.get(key, back).is_some(), is_found);
        }
    }
}
