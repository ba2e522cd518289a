//! Which alerts a full table forgets. It grows beyond its usual size before it gives up one that somebody must still see.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use super::{Alerts, MOST_ALERTS};

/// For a fire front that outruns the operators: ten for each node of a fleet.
pub const MOST_WAITING_ALERTS: usize = 40_000;
/// A node's older alerts add little to so many later ones.
const PLENTY_OF_ONE_NODE: usize = 100;

impl Alerts {
    pub fn given_up(&self) -> u64 {
        self.given_up.get(&()).copied().unwrap_or(0)
    }

    pub(super) fn is_full(&self) -> bool {
        self.table.len() >= MOST_ALERTS || self.text_bytes > self.most_text_bytes
    }

    fn is_at_its_limit(&self) -> bool {
        self.table.len() >= self.most_waiting || self.text_bytes / 2 > self.most_text_bytes
    }

    pub(super) fn make_room(&mut self) {
        while let Some(number) = self.is_full().then(|| self.least_needed()).flatten() {
            let print = self.remove(number);
            self.forgotten.extend(print);
        }
    }

    /// An acknowledged one goes first, though a node's latest stays on the map if it can. Then the node with the most loses
    /// its oldest, so one noisy sensor cannot push out another's fire.
    fn least_needed(&mut self) -> Option<u64> {
        let is_latest = |number| self.by_node[&self.table[number].heard.id.flow.source].last() == Some(number);
        let is_paged = |number: &&u64| self.unpaged.as_ref().is_none_or(|unpaged| !unpaged.contains(number));
        if let Some(&number) = self.acknowledged.iter().find(|number| !is_latest(number) && is_paged(number)) {
            return Some(number);
        }
        let by_load = |numbers: &&BTreeSet<u64>| (numbers.len(), Reverse(numbers.first().copied()));
        let noisiest = self.by_node.values().max_by_key(by_load)?;
        let its_oldest_paged = noisiest.iter().take(PLENTY_OF_ONE_NODE).find(is_paged).copied();
        if noisiest.len() > PLENTY_OF_ONE_NODE && its_oldest_paged.is_some() {
            return its_oldest_paged;
        }
        if !self.is_at_its_limit() {
            return None;
        }
        self.acknowledged.first().copied().or_else(|| {
            *self.given_up.edit_or_default(()) += 1;
            its_oldest_paged.or(noisiest.first().copied())
        })
    }
}
