//! The custody numbers of what was offered to one peer.
//!
//! They are not on disk. Each start draws a new sequence id and offers everything again, so an old signal can
//! never release the wrong bundle.

use std::collections::{BTreeMap, HashMap};

use crate::bp::Eid;
use crate::bp::custody::{Claim, Counter, Signal};
use crate::spool::Ticket;

pub struct Custodian {
    sequence_id: u64,
    next_number: u64,
    tickets: BTreeMap<u64, Ticket>,
    numbers: HashMap<Ticket, u64>,
}

impl Custodian {
    pub fn new(sequence_id: u64) -> Self {
        Self { sequence_id, next_number: 0, tickets: BTreeMap::new(), numbers: HashMap::new() }
    }

    /// A bundle keeps its number when it is sent again, so a late signal still counts.
    pub fn claim(&mut self, ticket: Ticket, custodian: Eid) -> Claim {
        let number = *self.numbers.entry(ticket).or_insert_with(|| {
            self.tickets.insert(self.next_number, ticket);
            self.next_number += 1;
            self.next_number - 1
        });
        Claim { number, sequence_id: self.sequence_id, custodian }
    }

    pub fn has_claimed(&self, ticket: Ticket) -> bool {
        self.numbers.contains_key(&ticket)
    }

    pub fn forget(&mut self, ticket: Ticket) {
        self.numbers.remove(&ticket).and_then(|number| self.tickets.remove(&number));
    }

    /// A refusal changes nothing: the bundle is offered again when its time comes.
    pub fn relieved_by(&self, signal: &Signal) -> Vec<Ticket> {
        let accepted = signal.accepted.get(&Counter::Id(self.sequence_id)).into_iter().flat_map(|it| it.iter());
        accepted.flat_map(|numbers| self.tickets.range(numbers)).map(|(_, &ticket)| ticket).collect()
    }
}
