//! One object at one node: which parts it wants, and what becomes of those that arrive.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{Instant, NodeId, Ranges};
use embermesh_wire::object::{Content, PartTalk, Stock, Symbols};

use crate::customers::Customers;
use crate::intake::Intake;
use crate::layout::{Layout, lineage_of};
use crate::view::{Interest, Output, PartStore, Stance};
use crate::way::{Contacts, Way};

/// A node with no room for the object holds about so many parts in memory for its customers.
const PASSING_PARTS: usize = 8;

#[derive(Debug)]
pub struct Transfer {
    pub layout: Layout,
    pub stance: Stance,
    /// A neighbour has needed it. That one may be out of reach just now, so this is never taken back.
    is_in_demand: bool,
    /// What the store had at the last planning.
    held: Ranges,
    passing: BTreeMap<u64, Vec<u8>>,
    /// Suppliers that have sent a wrong part in this meeting.
    shunned: BTreeSet<NodeId>,
    /// The last supplier that it had, which may still be casting to others.
    pub leader: Option<NodeId>,
    way: Way,
    intake: Intake,
    pub customers: Customers,
}

impl Transfer {
    pub fn new(content: Content, stance: Stance) -> Self {
        Self {
            layout: Layout::of(content),
            stance,
            is_in_demand: false,
            held: Ranges::default(),
            passing: BTreeMap::new(),
            shunned: BTreeSet::new(),
            leader: None,
            way: Way::default(),
            intake: Intake::default(),
            customers: Customers::default(),
        }
    }

    pub fn part(&mut self, peer: NodeId) {
        self.shunned.remove(&peer);
        self.way.part(peer);
        self.intake.part(peer);
        self.customers.part(peer);
    }

    /// Those who count on this node, to send or to receive.
    pub fn partners(&self) -> impl Iterator<Item = NodeId> {
        self.customers.unfinished().chain(self.way.supplier.filter(|_| !self.intake.wanted.is_empty()))
    }

    /// Returns the answer, if it needs one.
    pub fn hear(&mut self, from: NodeId, talk: PartTalk) -> Option<PartTalk> {
        match talk {
            PartTalk::Stock { .. } if self.shunned.contains(&from) => {}
            PartTalk::Stock { stock, asks } => {
                self.is_in_demand |= matches!(stock, Stock::CutOff { is_in_need: true, .. });
                if asks {
                    // It has only just learnt of the object, so it knows of nothing that it was asked for.
                    self.intake.part(from);
                }
                if matches!(stock, Stock::Supplied { remoteness, .. } if remoteness.hops == 0) {
                    self.customers.part(from);
                }
                self.way.hear(from, stock, asks);
            }
            PartTalk::Unknown => {
                self.way.hear_unknown(from);
                self.intake.part(from);
                self.customers.part(from);
            }
            PartTalk::Want(parts) => {
                self.is_in_demand = true;
                self.customers.hear_want(from, &parts.intersection(&self.layout.all()));
            }
            PartTalk::Crowded => {}
            PartTalk::Unwant(parts) => self.customers.hear_unwant(from, &parts),
            PartTalk::Sent(parts) => return self.intake.hear_sent(from, &parts, &self.layout),
            PartTalk::Lack(lacks) => self.customers.hear_lack(from, &lacks, &self.layout),
        }
        None
    }

    /// Returns the answer to a cast that seems to be `from` that node, if it needs one.
    pub fn follow_casts(&mut self, from: NodeId, symbols: &Symbols) -> Option<PartTalk> {
        self.intake.follow_casts(from, symbols, &self.layout)
    }

    /// Returns whether they completed a part, right or wrong.
    pub fn hear_symbols(
        &mut self,
        from: Option<NodeId>,
        symbols: &Symbols,
        store: &mut impl PartStore,
        out: &mut Vec<Output>,
    ) -> bool {
        let Some(bytes) = self.intake.gather(from, symbols, &self.layout) else { return false };
        let part = symbols.part;
        match self.layout.matches(part, &bytes, |parent| self.read(parent, store)) {
            Some(true) => {
                tracing::debug!(part, supplier = ?self.way.supplier, is_cast = from.is_none(), "a part has come");
                self.intake.wanted.remove(part..part + 1);
                self.way.handle_arrival();
                self.stance.has_room = self.stance.has_room && store.keep(self.layout.content, part, &bytes);
                self.passing.extend((!self.stance.has_room).then_some((part, bytes)));
            }
            Some(false) => {
                out.push(Output::Rejected);
                if let (true, Some(supplier)) = (self.intake.spoil(part), from) {
                    self.shunned.insert(supplier);
                    self.way.hear_unknown(supplier);
                }
            }
            None => {}
        }
        true
    }

    pub fn read(&self, part: u64, store: &mut impl PartStore) -> Option<Vec<u8>> {
        self.passing.get(&part).cloned().or_else(|| store.read(self.layout.content, part))
    }

    pub fn has_whole_neighbour(&self) -> bool {
        self.way.has_whole_neighbour()
    }

    /// A neighbour has needed it, and no whole copy is in reach.
    pub fn is_sought(&self) -> bool {
        self.is_in_demand && self.way.remoteness.is_none()
    }

    pub fn in_stock(&self) -> Ranges {
        self.held.union(&self.passing.keys().copied().collect())
    }

    /// What goes in casts on `radio`. A part in memory does not, since it would be gone before anybody lacked it.
    pub fn cast_on(&self, radio: usize, contacts: &Contacts) -> Ranges {
        self.customers.worth_casting(radio, contacts).intersection(&self.held)
    }

    /// Says what there is to say, and returns when to plan again.
    pub fn plan(
        &mut self,
        now: Instant,
        contacts: &Contacts,
        store: &impl PartStore,
        out: &mut Vec<Output>,
    ) -> Option<Instant> {
        let name = self.layout.content.short_name();
        let mut tell = |peer, talk| out.push(Output::Tell(peer, name, talk));
        self.held = store.held(self.layout.content);
        let (missing, parts) = (self.layout.all().without(&self.held), self.held.count() as u32);
        let first_missing = missing.first().unwrap_or_default() as u32;
        let mut choose_at = None;
        match missing.is_empty() {
            true => self.way.hold_whole(self.stance.is_lasting),
            false => choose_at = self.way.choose(now, (first_missing, parts), contacts),
        }
        self.leader = self.way.supplier.or(self.leader);
        let is_in_need = self.is_in_demand || self.stance.interest == Interest::Needed;
        let is_free = self.way.supplier.is_some_and(|peer| !contacts[&peer].is_metered);
        let is_offered = self.stance.interest == Interest::Offered && is_free && self.way.is_supplier_filling();
        let is_filling = missing.is_empty() || self.stance.has_room && (is_in_need || is_offered);
        let passing = if is_filling { Ranges::default() } else { self.to_pass_on() };
        self.passing.retain(|&part, _| passing.contains(part));
        let in_stock = self.in_stock();
        let wanted = if is_filling { missing } else { passing.without(&in_stock) };
        self.intake.wanted = wanted.intersection(&self.layout.checkable_with(&in_stock));

        let stock = match self.way.remoteness {
            Some(remoteness) => Stock::Supplied { remoteness, is_filling },
            None => Stock::CutOff { first_missing, parts, is_in_need: is_in_need && self.way.is_stranded(now) },
        };
        let advertise_at = self.way.advertise(now, stock, contacts, &mut tell);
        self.intake.ask(self.way.supplier, &mut tell);
        let silent_at = (!self.intake.wanted.is_empty()).then(|| self.way.await_parts(now, contacts)).flatten();
        [choose_at, advertise_at, silent_at, self.customers.account(now, tell)].into_iter().flatten().min()
    }

    /// The first few parts that each customer wants, and those with which they are checked.
    fn to_pass_on(&self) -> Ranges {
        let each = PASSING_PARTS.div_ceil(self.customers.wants().count().max(1));
        let mut parts = Ranges::default();
        for (_, wants) in self.customers.wants().take(PASSING_PARTS) {
            for part in wants.without(&self.held).iter().flatten().take(each) {
                lineage_of(part).for_each(|part| parts.insert_one(part));
            }
        }
        parts
    }
}
