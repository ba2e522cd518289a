//! What the neighbours have asked this node for, and whether each part goes in casts or over their lanes.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId, Ranges};
use embermesh_wire::object::PartTalk;

use crate::code::symbols_in;
use crate::intake::MOST_SENT;
use crate::layout::{Layout, SYMBOLS_A_PART};
use crate::view::Contact;
use crate::way::Contacts;

/// No honest customer's wants are more scattered than this.
const MOST_WANTED_RANGES: usize = 4096;
/// A customer that has lacked one in so many of the symbols cast to it, and so many in all, gets the rest over its lane.
const CAST_PER_LOST: u32 = 2;
const LOST_BY_THE_DEAF: u32 = 6 * SYMBOLS_A_PART as u32;
/// A customer's margin rises by this for each of the first few symbols that a part lacked, and falls by this with each part.
const MARGIN_RISE: f32 = 0.4;
const MOST_COUNTED_LACK: u8 = 4;
const MARGIN_FALL: f32 = 0.2;
const MOST_MARGIN: f32 = 8.0;
/// A customer is told within so many frames that a part was sent, and at once of its last few.
const ACCOUNT_FRAMES: u32 = 300;
const LAST_PARTS: u64 = 3;
/// On a modem it sees from the casts themselves that a part is over, and telling it takes an exchange.
const MODEM_ACCOUNT_FRAMES: u32 = 900;

#[derive(Debug, Default)]
struct Customer {
    wants: Ranges,
    /// Those of them that lack only so many symbols.
    lacks: BTreeMap<u64, u8>,
    /// Those that it missed altogether.
    by_lane: Ranges,
    /// What it has yet to be told was sent, and by when.
    sent: Ranges,
    tell_at: Option<Instant>,
    symbols_cast: u32,
    symbols_lost: u32,
    /// How many symbols more than a whole part it should be cast.
    margin: f32,
}

impl Customer {
    fn hears_casts(&self, contact: &Contact) -> bool {
        contact.suits_casts() && self.symbols_lost < LOST_BY_THE_DEAF.max(self.symbols_cast / CAST_PER_LOST)
    }
}

/// A part that is to go.
#[derive(Debug)]
pub struct Consignment {
    pub part: u64,
    pub to: Vec<NodeId>,
    /// The most symbols that any of them lacks, unless one lacks them all.
    pub lack: Option<u8>,
    /// How many more to cast, so that the one who loses most is likely to have enough.
    pub margin: u8,
}

#[derive(Debug, Default)]
pub struct Customers(BTreeMap<NodeId, Customer>);

impl Customers {
    pub fn hear_want(&mut self, from: NodeId, parts: &Ranges) {
        let wants = &mut self.0.entry(from).or_default().wants;
        wants.add(parts);
        if wants.iter().len() > MOST_WANTED_RANGES {
            *wants = wants.first().zip(wants.last()).map(|(first, last)| first..last + 1).into_iter().collect();
        }
    }

    pub fn hear_unwant(&mut self, from: NodeId, parts: &Ranges) {
        if let Some(customer) = self.0.get_mut(&from) {
            customer.wants.subtract(parts);
            customer.sent.subtract(parts);
            customer.lacks.retain(|&part, _| !parts.contains(part));
        }
    }

    pub fn hear_lack(&mut self, from: NodeId, lacks: &[(u64, u8)], layout: &Layout) {
        let customer = self.0.entry(from).or_default();
        for &(part, symbols) in lacks.iter().filter(|(part, _)| *part < layout.parts()) {
            if customer.wants.contains(part) {
                // It has overheard some that were for others, and has lost nothing.
                continue;
            }
            customer.wants.insert_one(part);
            customer.symbols_lost = customer.symbols_lost.saturating_add(symbols.into());
            if usize::from(symbols) < symbols_in(layout.part_bytes(part)) {
                customer.margin =
                    (customer.margin + MARGIN_RISE * f32::from(symbols.min(MOST_COUNTED_LACK))).min(MOST_MARGIN);
                customer.lacks.insert(part, symbols.max(1));
            } else {
                customer.by_lane.insert_one(part);
            }
        }
    }

    pub fn part(&mut self, peer: NodeId) {
        self.0.remove(&peer);
    }

    pub fn wants(&self) -> impl Iterator<Item = (NodeId, &Ranges)> {
        self.0.iter().map(|(&peer, customer)| (peer, &customer.wants)).filter(|(_, wants)| !wants.is_empty())
    }

    pub fn unfinished(&self) -> impl Iterator<Item = NodeId> {
        self.0.keys().copied()
    }

    /// The parts that enough customers on `radio` want for a cast to pay.
    pub fn worth_casting(&self, radio: usize, contacts: &Contacts) -> Ranges {
        let [mut once, mut twice, mut enough] = [(); 3].map(|()| Ranges::default());
        for (peer, wants) in self.audience(radio, contacts) {
            // A modem's lanes take no turns, so there even one is enough. An IP radio's are as quick as casts for two.
            enough.add(&if contacts[&peer].air.is_modem { wants.clone() } else { twice.intersection(&wants) });
            twice.add(&once.intersection(&wants));
            once.add(&wants);
        }
        enough
    }

    /// The first of the parts `in_stock` that `peer` should get over its lane, while those that are `cast` go otherwise.
    pub fn next_for_lane(
        &self,
        peer: NodeId,
        contact: &Contact,
        in_stock: &Ranges,
        cast: &Ranges,
    ) -> Option<Consignment> {
        let customer = self.0.get(&peer)?;
        let mut parts = customer.wants.intersection(in_stock);
        if customer.hears_casts(contact) {
            parts.subtract(&cast.without(&customer.by_lane));
        }
        Some(self.consign(parts.first()?, vec![peer]))
    }

    /// The next of `parts` to cast. The index and repairs go first, and then what most want, so that one who comes late
    /// joins in where the others are.
    pub fn next_to_cast(
        &self,
        radio: usize,
        contacts: &Contacts,
        parts: &Ranges,
        layout: &Layout,
    ) -> Option<Consignment> {
        let audience: Vec<_> = self.audience(radio, contacts).collect();
        let firsts: Ranges = audience.iter().filter_map(|(_, wants)| wants.intersection(parts).first()).collect();
        let wanting = |part| audience.iter().filter(|(_, wants)| wants.contains(part)).map(|(peer, _)| *peer).collect();
        let consignments = firsts.iter().flatten().rev().map(|part| self.consign(part, wanting(part)));
        consignments.max_by_key(|one| (layout.index().contains(one.part), one.lack.is_some(), one.to.len()))
    }

    /// Its first symbol is about to go.
    pub fn handle_begun(&mut self, consignment: &Consignment) {
        for peer in &consignment.to {
            self.hear_unwant(*peer, &(consignment.part..consignment.part + 1).into());
        }
    }

    /// Its last symbol has gone.
    pub fn handle_sent(&mut self, now: Instant, consignment: &Consignment, is_cast: bool, contacts: &Contacts) {
        for peer in &consignment.to {
            let Some((customer, contact)) = self.0.get_mut(peer).zip(contacts.get(peer)) else { continue };
            customer.sent.insert_one(consignment.part);
            customer.margin = (customer.margin - if consignment.lack.is_none() { MARGIN_FALL } else { 0.0 }).max(0.0);
            customer.symbols_cast +=
                if is_cast { consignment.lack.map_or(SYMBOLS_A_PART as u32, u32::from) } else { 0 };
            // Each hop that kept a loss to itself would hold up all those beyond it at the end.
            let is_pressing = customer.sent.count() >= MOST_SENT || customer.wants.count() < LAST_PARTS;
            let frames = if is_pressing {
                0
            } else if contact.air.is_modem && is_cast {
                MODEM_ACCOUNT_FRAMES
            } else {
                ACCOUNT_FRAMES
            };
            (now + contact.air.frame * frames).bring_forward(&mut customer.tell_at);
        }
    }

    /// Tells customers what has been sent, so that they can say what they lack. Returns when it has more to tell.
    pub fn account(&mut self, now: Instant, mut tell: impl FnMut(NodeId, PartTalk)) -> Option<Instant> {
        for (&peer, customer) in &mut self.0 {
            if customer.tell_at.take_if(|at| *at <= now).is_some() && !customer.sent.is_empty() {
                tell(peer, PartTalk::Sent(std::mem::take(&mut customer.sent)));
            }
        }
        self.0.values().filter_map(|customer| customer.tell_at).min()
    }

    /// Those who would hear a cast on `radio`, and what each may get in one.
    fn audience(&self, radio: usize, contacts: &Contacts) -> impl Iterator<Item = (NodeId, Ranges)> {
        self.0.iter().filter_map(move |(&peer, customer)| {
            let hears = contacts.get(&peer).is_some_and(|it| it.air.radio == radio && customer.hears_casts(it));
            hears.then(|| (peer, customer.wants.without(&customer.by_lane)))
        })
    }

    fn consign(&self, part: u64, to: Vec<NodeId>) -> Consignment {
        let mut lacks = to.iter().map(|peer| self.0[peer].lacks.get(&part));
        let lack = lacks.try_fold(0, |most, lack| Some(*lack?.max(&most)));
        let margin = to.iter().map(|peer| self.0[peer].margin).fold(0.0, f32::max);
        let share = lack.map_or(1.0, |lack| f32::from(lack) / SYMBOLS_A_PART as f32);
        Consignment { part, to, lack, margin: 1 + (margin * share.sqrt()).round() as u8 }
    }
}
