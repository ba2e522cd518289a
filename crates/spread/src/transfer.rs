//! One object at one node: which parts it wants, and what becomes of those that arrive.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{Instant, NodeId, Ranges};
use embermesh_wire::object::{Content, KeepingTalk, PartTalk, Stock, Symbols};

use crate::customers::Customers;
use crate::ferry::{self, Ferry};
use crate::guards::Guards;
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
    ferry: Ferry,
    /// The parts that it ferries, as of the last planning.
    load: Ranges,
    pub guards: Guards,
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
            ferry: Ferry::default(),
            load: Ranges::default(),
            guards: Guards::default(),
            customers: Customers::default(),
        }
    }

    pub fn part(&mut self, peer: NodeId) {
        self.shunned.remove(&peer);
        self.way.part(peer);
        self.intake.part(peer);
        self.customers.part(peer);
        self.ferry.part(peer);
        self.guards.part(peer);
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
                    self.ferry.tell_again(from);
                    self.guards.tell_again(from);
                }
                if matches!(stock, Stock::Supplied { remoteness, .. } if remoteness.hops == 0) {
                    self.ferry.hear_is_whole(from);
                    self.customers.part(from);
                }
                self.way.hear(from, stock, asks);
            }
            PartTalk::Unknown => {
                self.way.hear_unknown(from);
                self.ferry.part(from);
                self.guards.part(from);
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

    pub fn hear_keeping(&mut self, from: NodeId, talk: KeepingTalk) {
        match talk {
            KeepingTalk::Burden(burden) => self.guards.hear_burden(from, burden),
            KeepingTalk::Relieved(is_relieved) => self.guards.relieved_by = is_relieved.then_some(from),
            KeepingTalk::Ferries(shortfall) => self.ferry.hear_ferries(from, shortfall),
            KeepingTalk::HasRoom => self.ferry.hear_has_room(from),
        }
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
                if !self.keep(part, &bytes, store) {
                    self.passing.insert(part, bytes);
                }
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

    /// Returns whether the part was stored.
    fn keep(&mut self, part: u64, bytes: &[u8], store: &mut impl PartStore) -> bool {
        let content = self.layout.content;
        if !self.stance.has_room {
            if !self.load.contains(part) {
                return false;
            }
            // The last load may yet serve somebody else, so it makes way only as the next comes.
            let held = store.held(content);
            let excess = (held.count() + 1).saturating_sub(self.stance.load_parts);
            store.discard(content, &held.without(&self.load).iter().flatten().take(excess as usize).collect());
        }
        let is_stored = store.keep(content, part, bytes);
        if !is_stored {
            (self.stance.has_room, self.stance.load_parts, self.load) = (false, 0, Ranges::default());
        }
        is_stored
    }

    pub fn read(&self, part: u64, store: &mut impl PartStore) -> Option<Vec<u8>> {
        self.passing.get(&part).cloned().or_else(|| store.read(self.layout.content, part))
    }

    /// The neighbours that have all of it, and will not evict it.
    pub fn keepers(&self) -> impl Iterator<Item = NodeId> {
        self.way.keepers().filter(|peer| !self.guards.relieved.contains(peer))
    }

    /// A neighbour has needed it, and no whole copy is in reach.
    pub fn is_sought(&self) -> bool {
        self.is_in_demand && self.way.remoteness.is_none()
    }

    pub fn load_from(&self) -> Option<u64> {
        self.ferry.first_part().or(self.stance.load_from).filter(|_| self.stance.load_parts > 0)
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
        self.held = store.held(self.layout.content);
        let (missing, parts) = (self.layout.all().without(&self.held), self.held.count() as u32);
        self.choose_load();
        // To those for whom it ferries, it is as good as a node that also has all that they have.
        let of_use = missing.without(&(0..self.load_from().unwrap_or(0)).into());
        let first_missing = of_use.first().unwrap_or(self.layout.parts()) as u32;
        let mut choose_at = None;
        match missing.is_empty() {
            true => self.way.hold_whole(self.stance.is_lasting),
            false => choose_at = self.way.choose(now, (first_missing, parts), contacts),
        }
        self.speak_of_keeping(contacts, |peer, talk| out.push(Output::TellOfKeeping(peer, name, talk)));
        let mut tell = |peer, talk| out.push(Output::Tell(peer, name, talk));
        self.leader = self.way.supplier.or(self.leader);
        let is_in_need = self.is_in_demand || self.stance.interest == Interest::Needed;
        let is_free = self.way.supplier.is_some_and(|peer| !contacts[&peer].is_metered);
        let is_offered = self.stance.interest == Interest::Offered && is_free && self.way.is_supplier_filling();
        let is_filling = missing.is_empty() || self.stance.has_room && (is_in_need || is_offered);
        let passing = if is_filling { Ranges::default() } else { self.to_pass_on() };
        self.passing.retain(|&part, _| passing.contains(part));
        let in_stock = self.in_stock();
        let wanted = if is_filling { missing } else { passing.union(&self.load).without(&in_stock) };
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

    fn choose_load(&mut self) {
        let is_customer = |peer| self.customers.wants().any(|(customer, _)| customer == peer);
        self.ferry.follow(self.way.stocks().filter_map(|(peer, stock)| match stock {
            Stock::CutOff { first_missing, is_in_need, .. } if is_in_need || is_customer(peer) => {
                Some((peer, first_missing))
            }
            _ => None,
        }));
        self.load =
            self.load_from().map(|first| ferry::load(first, self.stance.load_parts, &self.layout)).unwrap_or_default();
    }

    fn speak_of_keeping(&mut self, contacts: &Contacts, mut tell: impl FnMut(NodeId, KeepingTalk)) {
        if let Some((issuer, burden)) = self.stance.guards_for.filter(|(issuer, _)| contacts.contains_key(issuer)) {
            self.guards.report(issuer, burden, &mut tell);
        }
        self.guards.relieve(self.way.keepers(), &mut tell);
        if self.stance.has_room {
            self.ferry.retire(tell);
        } else if self.way.remoteness.is_none() {
            self.ferry.announce(contacts, tell);
        }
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
