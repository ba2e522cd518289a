//! All the objects at one node, which take turns on its lanes and radios.

use std::collections::BTreeMap;

use embermesh_bundle::{Instant, NodeId};
use embermesh_link::Air;
use embermesh_wire::object::{Cast, Content, KeepingTalk, PartTalk, ShortName, Symbols};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::code::{REPAIR_STARTS, Volley};
use crate::customers::Consignment;
use crate::pace::Pace;
use crate::transfer::Transfer;
use crate::view::{Contact, Output, PartStore, Stance};
use crate::way::Contacts;

/// A record of symbols fills about so many frames, so that a reading does not wait long behind it.
const FRAMES_A_RECORD: usize = 4;
/// A part that lacks so many symbols has lost most of a turn.
const LOST_IN_A_CLASH: u8 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Outlet {
    Lane(NodeId),
    Casts(usize),
}

/// After any call that changes it, call [`Spreader::plan`] at [`Spreader::deadline`].
#[derive(Debug)]
pub struct Spreader {
    transfers: BTreeMap<ShortName, Transfer>,
    contacts: Contacts,
    /// By radio.
    paces: BTreeMap<usize, Pace>,
    under_way: BTreeMap<Outlet, (Volley, Consignment)>,
    /// The object whose part each outlet began last, so that the others come first.
    last_served: BTreeMap<Outlet, ShortName>,
    me: NodeId,
    dice: Box<ChaCha8Rng>,
    out: Vec<Output>,
    deadline: Option<Instant>,
}

impl Spreader {
    pub fn new(me: NodeId, seed: u64) -> Self {
        Self {
            transfers: BTreeMap::new(),
            contacts: Contacts::new(),
            paces: BTreeMap::new(),
            under_way: BTreeMap::new(),
            last_served: BTreeMap::new(),
            me,
            dice: Box::new(ChaCha8Rng::seed_from_u64(seed)),
            out: Vec::new(),
            deadline: None,
        }
    }

    /// Takes part in the spreading of these objects, and of no others.
    pub fn follow(&mut self, objects: &BTreeMap<Content, Stance>) {
        for (name, transfer) in self.transfers.extract_if(.., |_, one| !objects.contains_key(&one.layout.content)) {
            self.under_way.retain(|_, (volley, _)| volley.object != name);
            self.out.extend(transfer.partners().map(|peer| Output::Tell(peer, name, PartTalk::Unknown)));
        }
        for (&content, &stance) in objects {
            self.transfers.entry(content.short_name()).or_insert_with(|| Transfer::new(content, stance)).stance =
                stance;
        }
        self.plan_soon();
    }

    /// A meeting has begun, or its link has changed.
    pub fn meet(&mut self, peer: NodeId, contact: Contact, now: Instant) {
        self.sample(contact.air, now);
        self.contacts.insert(peer, contact);
        self.plan_soon();
    }

    pub fn part(&mut self, peer: NodeId) {
        self.contacts.remove(&peer);
        self.under_way.remove(&Outlet::Lane(peer));
        self.last_served.remove(&Outlet::Lane(peer));
        self.transfers.values_mut().for_each(|transfer| transfer.part(peer));
        self.plan_soon();
    }

    pub fn is_met(&self, peer: NodeId) -> bool {
        self.contacts.contains_key(&peer)
    }

    pub fn met(&self) -> impl Iterator<Item = NodeId> {
        self.contacts.keys().copied()
    }

    /// The neighbours that have said that they keep every part.
    pub fn keepers_of(&self, content: Content) -> impl Iterator<Item = NodeId> {
        self.transfers.get(&content.short_name()).into_iter().flat_map(Transfer::keepers)
    }

    /// The objects that a neighbour has needed, and of which no whole copy was in reach at the last planning. One that is
    /// ferried comes with the first part of its next load.
    pub fn sought(&self) -> impl Iterator<Item = (Content, Option<u64>)> {
        self.transfers.values().filter(|one| one.is_sought()).map(|one| (one.layout.content, one.load_from()))
    }

    /// The neighbour that has said that it has another second disk.
    pub fn relieved_by(&self, content: Content) -> Option<NodeId> {
        self.transfers.get(&content.short_name())?.guards.relieved_by
    }

    pub fn lacks_room_for(&self, content: Content) -> bool {
        self.transfers.get(&content.short_name()).is_some_and(|transfer| !transfer.stance.has_room)
    }

    /// Takes a radio's present state.
    pub fn sample(&mut self, air: Air, now: Instant) {
        self.paces.entry(air.radio).or_insert_with(|| Pace::new(air, now)).sample(air, now);
    }

    pub fn hear(&mut self, from: NodeId, name: ShortName, talk: PartTalk, now: Instant) {
        if let (PartTalk::Crowded, Some(contact)) = (&talk, self.contacts.get(&from)) {
            self.paces.entry(contact.air.radio).and_modify(|pace| pace.handle_complaint(now));
        }
        if let (PartTalk::Lack(lacks), Some(contact)) = (&talk, self.contacts.get(&from))
            && lacks.iter().any(|(_, symbols)| *symbols >= LOST_IN_A_CLASH)
            && let Some(rounds) = self.paces.get_mut(&contact.air.radio).and_then(|pace| pace.rounds.as_mut())
        {
            rounds.handle_clash(now, &mut self.dice);
        }
        let answer = match self.transfers.get_mut(&name) {
            _ if !self.contacts.contains_key(&from) => None,
            Some(transfer) => transfer.hear(from, talk),
            None => matches!(talk, PartTalk::Want(_) | PartTalk::Lack(_)).then_some(PartTalk::Unknown),
        };
        self.out.extend(answer.map(|answer| Output::Tell(from, name, answer)));
        self.plan_soon();
    }

    pub fn hear_keeping(&mut self, from: NodeId, name: ShortName, talk: KeepingTalk) {
        if let Some(transfer) = self.transfers.get_mut(&name).filter(|_| self.contacts.contains_key(&from)) {
            transfer.hear_keeping(from, talk);
            self.plan_soon();
        }
    }

    pub fn hear_cast(&mut self, radio: usize, cast: &Cast, now: Instant, store: &mut impl PartStore) {
        if self.paces.get_mut(&radio).is_some_and(|pace| pace.handle_heard(cast.symbols.bytes.len(), now)) {
            let near = self.contacts.iter().filter(|(_, contact)| contact.air.radio == radio);
            self.out.extend(near.map(|(&peer, _)| Output::Tell(peer, cast.symbols.object, PartTalk::Crowded)));
            self.plan_soon();
        }
        self.follow_cast(radio, cast, now);
        self.hear_symbols(None, &cast.symbols, store);
    }

    /// On a modem, a supplier's casts show when to cast, when to speak to it, and which of its parts are over.
    fn follow_cast(&mut self, radio: usize, cast: &Cast, now: Instant) -> Option<()> {
        let (name, rounds) = (cast.symbols.object, self.paces.get_mut(&radio)?.rounds.as_mut()?);
        let transfer = self.transfers.get_mut(&name)?;
        let leader = transfer.leader.filter(|&it| Cast::handle_of(it) == cast.sender)?;
        self.contacts.get(&leader).filter(|contact| contact.air.radio == radio)?;
        self.out.push(Output::ExpectCasts(radio, rounds.follow(leader, cast.beat, now)));
        self.out.extend(transfer.follow_casts(leader, &cast.symbols).map(|lack| Output::Tell(leader, name, lack)));
        self.plan_soon();
        Some(())
    }

    /// A cast is `from` nobody.
    pub fn hear_symbols(&mut self, from: Option<NodeId>, symbols: &Symbols, store: &mut impl PartStore) {
        let transfer = self.transfers.get_mut(&symbols.object);
        if transfer.is_some_and(|transfer| transfer.hear_symbols(from, symbols, store, &mut self.out)) {
            self.plan_soon();
        }
    }

    /// The next symbols for a neighbour's lane.
    pub fn pull(&mut self, peer: NodeId, now: Instant, store: &mut impl PartStore) -> Option<Symbols> {
        let room = self.contacts.get(&peer)?.air.frame_bytes * FRAMES_A_RECORD;
        self.next_symbols(Outlet::Lane(peer), room, now, store)
    }

    pub fn pull_cast(&mut self, radio: usize, room: usize, now: Instant, store: &mut impl PartStore) -> Option<Cast> {
        let symbols = self.next_symbols(Outlet::Casts(radio), room - Cast::HEADER_BYTES, now, store)?;
        let beat = self.paces.get_mut(&radio)?.rounds.as_mut().map(|rounds| rounds.beat(now)).unwrap_or_default();
        Some(Cast { sender: Cast::handle_of(self.me), beat, symbols })
    }

    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    pub fn plan(&mut self, now: Instant, store: &impl PartStore) -> Vec<Output> {
        let times = self.transfers.values_mut().filter_map(|one| one.plan(now, &self.contacts, store, &mut self.out));
        self.deadline = times.min();
        for outlet in self.outlets_with_work() {
            match (self.wait(outlet, now), outlet) {
                (Some(at), _) => at.bring_forward(&mut self.deadline),
                (None, Outlet::Lane(peer)) => self.out.push(Output::Wake(peer)),
                (None, Outlet::Casts(radio)) => self.out.push(Output::WakeCasts(radio)),
            }
        }
        std::mem::take(&mut self.out)
    }

    fn plan_soon(&mut self) {
        if !self.transfers.is_empty() || !self.out.is_empty() {
            self.deadline = Some(Instant::ZERO);
        }
    }

    fn outlets_with_work(&self) -> Vec<Outlet> {
        let mut outlets: Vec<Outlet> = self.under_way.keys().copied().collect();
        for (transfer, &radio) in self.transfers.values().flat_map(|one| self.paces.keys().map(move |it| (one, it))) {
            let (in_stock, cast) = (transfer.in_stock(), transfer.cast_on(radio, &self.contacts));
            let is_for_lane = |&peer: &NodeId| {
                let contact = &self.contacts[&peer];
                contact.air.radio == radio
                    && transfer.customers.next_for_lane(peer, contact, &in_stock, &cast).is_some()
            };
            outlets.extend(transfer.customers.wants().map(|(peer, _)| peer).filter(is_for_lane).map(Outlet::Lane));
            outlets.extend((!cast.is_empty()).then_some(Outlet::Casts(radio)));
        }
        outlets
    }

    /// The radio whose pace binds an outlet. The link shares out an IP radio's lanes by itself.
    fn paced_radio(&self, outlet: Outlet) -> Option<usize> {
        match outlet {
            Outlet::Lane(peer) => self.contacts.get(&peer).filter(|it| it.air.is_modem).map(|it| it.air.radio),
            Outlet::Casts(radio) => Some(radio),
        }
    }

    fn wait(&self, outlet: Outlet, now: Instant) -> Option<Instant> {
        self.paces.get(&self.paced_radio(outlet)?)?.wait(matches!(outlet, Outlet::Casts(_)), now)
    }

    fn next_symbols(
        &mut self,
        outlet: Outlet,
        room: usize,
        now: Instant,
        store: &mut impl PartStore,
    ) -> Option<Symbols> {
        if let Some(at) = self.wait(outlet, now) {
            at.bring_forward(&mut self.deadline);
            return None;
        }
        let (mut volley, consignment) = self.under_way.remove(&outlet).or_else(|| self.begin(outlet, store))?;
        let symbols = volley.take(room)?;
        if let Some(pace) = self.paced_radio(outlet).and_then(|radio| self.paces.get_mut(&radio)) {
            pace.spend(matches!(outlet, Outlet::Casts(_)), symbols.bytes.len(), now);
        }
        if volley.is_over() {
            let customers = &mut self.transfers.get_mut(&volley.object)?.customers;
            customers.handle_sent(now, &consignment, matches!(outlet, Outlet::Casts(_)), &self.contacts);
            self.plan_soon();
        } else {
            self.under_way.insert(outlet, (volley, consignment));
        }
        Some(symbols)
    }

    fn begin(&mut self, outlet: Outlet, store: &mut impl PartStore) -> Option<(Volley, Consignment)> {
        let ready = self.transfers.iter().filter_map(|(&name, one)| Some((name, self.next_of(one, outlet)?)));
        let (name, consignment) = ready.min_by_key(|(name, _)| Some(name) <= self.last_served.get(&outlet))?;
        self.last_served.insert(outlet, name);
        // If the part turns out to be damaged, planning has it fetched again.
        self.plan_soon();
        let transfer = self.transfers.get_mut(&name)?;
        let bytes = transfer.read(consignment.part, store)?;
        transfer.customers.handle_begun(&consignment);
        let margin = match outlet {
            Outlet::Lane(_) => 0,
            Outlet::Casts(_) => consignment.margin,
        };
        let (start, repairs) = (self.dice.random_range(0..REPAIR_STARTS), consignment.lack.unwrap_or(0) + margin);
        Some((Volley::new(name, consignment.part, bytes, consignment.lack.is_some(), start, repairs), consignment))
    }

    fn next_of(&self, transfer: &Transfer, outlet: Outlet) -> Option<Consignment> {
        match outlet {
            Outlet::Lane(peer) => {
                let contact = self.contacts.get(&peer)?;
                let cast = transfer.cast_on(contact.air.radio, &self.contacts);
                transfer.customers.next_for_lane(peer, contact, &transfer.in_stock(), &cast)
            }
            Outlet::Casts(radio) => {
                let parts = transfer.cast_on(radio, &self.contacts);
                transfer.customers.next_to_cast(radio, &self.contacts, &parts, &transfer.layout)
            }
        }
    }
}
