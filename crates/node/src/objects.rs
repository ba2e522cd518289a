//! The node's side of *objects*: the bodies of groups' files, which travel once for all the members.
//!
//! The crate `spread` moves their parts. This decides which objects the node takes part in, and gives them room. It derives
//! that afresh from the charters and the stored stubs at each *review*. See docs/internals/objects.md.

mod charters;
mod demands;
mod on_disk;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use embermesh_bundle::{Backoff, Class, Instant, Malformed, NodeId, Ranges, Role, Wire};
use embermesh_link::{Air, Lane};
use embermesh_spread::{Contact, Interest, Layout, Output, PART_BYTES, PartStore, Spreader, Stance};
use embermesh_vault::{HeldStub, NoteSlot, ObjectIndex, Origin};
use embermesh_wire::Record;
use embermesh_wire::object::{Burden, Cast, CharterTalk, Content, KeepingTalk, PartTalk, ShortName, Symbols};

pub use self::charters::CharterNote;
use self::charters::{Bond, Charters};
pub use self::demands::DemandNote;
use self::demands::Demands;
pub use self::on_disk::ObjectsOnDisk;
use crate::common::Common;
use crate::flow::Flow;
use crate::handles::{InboxRoom, OutboxRoom};
use crate::io::LinkCall;
use crate::room::{Clearing, Room, Tenure};

/// A group's stubs come and go in their thousands, and each would otherwise have a review of its own.
const REVIEWS_APART: Duration = Duration::from_millis(250);
/// What storing a part adds to it.
const PART_OVERHEAD: u64 = 48;
const MOST_IN_MEMORY_BYTES: u64 = 256 << 10;
/// On a lane that is never idle, the objects have one record in so many.
const RECORDS_A_TURN: u32 = 16;
/// Whatever evicted an object may do so again, as soon as it has been fetched.
const BARS: Backoff = Backoff { first: Duration::from_secs(15), longest: Duration::from_secs(3600) };

/// The room that so many parts take.
pub fn room_for_parts(parts: u64) -> u64 {
    parts * (PART_BYTES as u64 + PART_OVERHEAD)
}

pub fn is_whole(index: &ObjectIndex, content: Content) -> bool {
    index.held(content) == Layout::of(content).all()
}

pub struct Objects {
    charters: Charters,
    spreader: Spreader,
    pub demands: Demands,
    tenures: BTreeMap<Content, Tenure>,
    /// The spare ones of which only some parts fit.
    ferried: BTreeSet<Content>,
    /// How often each has been evicted, and until when it is not fetched again.
    bars: BTreeMap<Content, (u8, Option<Instant>)>,
    /// Those whose stub has been here and gone, so that being a member is no reason to fetch them again.
    served: BTreeSet<Content>,
    is_review_due: bool,
    rests_until: Instant,
    /// By neighbour, how many other records have gone since the objects' last turn.
    passed_over: BTreeMap<NodeId, u32>,
}

impl Objects {
    pub fn new(me: NodeId, seed: u64) -> Self {
        Self {
            charters: Charters::default(),
            spreader: Spreader::new(me, seed),
            demands: Demands::default(),
            tenures: BTreeMap::new(),
            ferried: BTreeSet::new(),
            bars: BTreeMap::new(),
            served: BTreeSet::new(),
            is_review_due: false,
            rests_until: Instant::ZERO,
            passed_over: BTreeMap::new(),
        }
    }

    pub fn recover(&mut self, note: CharterNote, slot: NoteSlot, common: &mut Common) {
        self.charters.recover(note, slot, common);
        self.review_soon();
    }

    /// Lifetimes, keys or the free room may have changed.
    pub fn review_soon(&mut self) {
        self.is_review_due |= !(self.charters.is_empty() && self.tenures.is_empty());
    }

    pub fn sample(&mut self, air: Air, now: Instant) {
        self.spreader.sample(air, now);
    }

    /// A neighbour has said hello, or its link has changed. One that files may not reach is left out.
    pub fn meet(&mut self, peer: NodeId, common: &mut Common) {
        let Some((neighbour, air)) = common.neighbours.get(&peer).zip(common.talk.air_to(peer)) else { return };
        if neighbour.last_hello.as_ref().is_some() && neighbour.bar().admits(Class::Bulk) {
            let contact = Contact { air, is_poor: neighbour.is_poor, is_metered: neighbour.is_metered };
            if !self.spreader.is_met(peer) {
                self.charters.greet(peer, common);
                self.review_soon();
            }
            self.spreader.meet(peer, contact, common.now());
        }
    }

    pub fn part(&mut self, peer: NodeId) {
        self.is_review_due |= self.tenures.keys().any(|&content| self.spreader.relieved_by(content) == Some(peer));
        self.spreader.part(peer);
        self.passed_over.remove(&peer);
    }

    pub fn hear_charter(&mut self, from: NodeId, talk: CharterTalk, common: &mut Common) -> Result<(), Malformed> {
        self.is_review_due |= matches!(talk, CharterTalk::Text { .. } | CharterTalk::End { .. });
        self.charters.hear(from, talk, &Vec::from_iter(self.spreader.met()), common)
    }

    pub fn hear_parts(&mut self, from: NodeId, object: ShortName, talk: PartTalk, now: Instant) {
        self.spreader.hear(from, object, talk, now);
    }

    pub fn hear_keeping(&mut self, from: NodeId, object: ShortName, talk: KeepingTalk) {
        self.is_review_due |= matches!(talk, KeepingTalk::Relieved(_));
        self.spreader.hear_keeping(from, object, talk);
    }

    /// Those of the flow's stubs whose object no neighbour keeps whole.
    pub fn on_one_disk(&self, flow: &Flow, common: &Common) -> Ranges {
        let is_alone = |stub: &HeldStub| self.keepers_of(stub.content).next().is_none();
        let pieces = if self.tenures.is_empty() { Ranges::default() } else { flow.sendable() };
        let stubs = flow.among(&pieces).filter(|held| common.vault.objects.stub_in(held.record).is_some_and(is_alone));
        stubs.map(|held| held.seq).collect()
    }

    /// The neighbours that keep the whole object.
    pub fn keepers_of(&self, content: Content) -> impl Iterator<Item = NodeId> {
        self.spreader.keepers_of(content)
    }

    pub fn lacks_room_for(&self, content: Content) -> bool {
        self.spreader.lacks_room_for(content)
    }

    /// Whether symbols go ahead of whatever else the neighbour's normal lane has.
    pub fn takes_a_turn(&mut self, peer: NodeId) -> bool {
        !self.tenures.is_empty() && {
            let passed_over = self.passed_over.entry(peer).or_default();
            *passed_over = (*passed_over + 1) % RECORDS_A_TURN;
            *passed_over == 0
        }
    }

    pub fn deadline(&self, common: &Common) -> Option<Instant> {
        self.review_at(common).into_iter().chain(self.spreader.deadline()).min()
    }

    fn review_at(&self, common: &Common) -> Option<Instant> {
        let due_at = (self.is_review_due || common.vault.objects.has_news).then_some(self.rests_until);
        self.bars.values().filter_map(|(_, until)| *until).chain(due_at).min()
    }
}

/// The objects, with what they are lent for one call.
pub struct Curator<'a> {
    pub objects: &'a mut Objects,
    pub premises: Premises<'a>,
}

/// The rest of the node, as far as the objects see it.
pub struct Premises<'a> {
    pub common: &'a mut Common,
    pub inbox: &'a mut dyn InboxRoom,
    pub outbox: &'a mut dyn OutboxRoom,
}

impl<'a> Curator<'a> {
    pub fn hear_cast(&mut self, radio: usize, cast: &Cast) {
        let (now, (spreader, mut store)) = (self.premises.common.now(), self.split());
        spreader.hear_cast(radio, cast, now, &mut store);
    }

    pub fn hear_symbols(&mut self, from: NodeId, symbols: &Symbols) {
        let (spreader, mut store) = self.split();
        spreader.hear_symbols(Some(from), symbols, &mut store);
    }

    pub fn pull(&mut self, peer: NodeId, out: &mut Vec<u8>) {
        if self.premises.common.neighbours.get(&peer).is_some_and(|one| !one.bar().admits(Class::Bulk)) {
            return;
        }
        let (now, (spreader, mut store)) = (self.premises.common.now(), self.split());
        spreader.pull(peer, now, &mut store).into_iter().for_each(|symbols| Record::Symbols(symbols).encode(out));
    }

    pub fn pull_cast(&mut self, radio: usize, room: usize, out: &mut Vec<u8>) {
        let (now, (spreader, mut store)) = (self.premises.common.now(), self.split());
        spreader.pull_cast(radio, room, now, &mut store).into_iter().for_each(|cast| cast.encode(out));
    }

    /// Call it at [`Objects::deadline`].
    pub fn handle_timeout(&mut self) {
        let now = self.premises.common.now();
        if self.objects.review_at(self.premises.common).is_some_and(|at| at <= now) {
            self.review_charters();
            self.review_tenures();
            self.premises.common.vault.objects.has_news = false;
            self.objects.is_review_due = self.objects.charters.awaits_a_sync();
            self.objects.rests_until = now + REVIEWS_APART;
        }
        let (spreader, store) = self.split();
        let (outputs, common) = (spreader.plan(now, &store), &mut *self.premises.common);
        self.objects
            .spreader
            .sought()
            .for_each(|(content, from)| self.objects.demands.note(content, from, &mut common.vault));
        for output in outputs {
            match output {
                Output::Tell(peer, object, talk) => {
                    let lane = if talk == PartTalk::Crowded { Lane::Urgent } else { Lane::Normal };
                    common.tell(peer, lane, Record::Parts { object, talk });
                }
                Output::TellOfKeeping(peer, object, talk) => {
                    common.tell(peer, Lane::Normal, Record::Keeping { object, talk })
                }
                Output::Wake(peer) => common.link_calls.push(LinkCall::Wake(peer, Lane::Normal)),
                Output::WakeCasts(radio) => common.link_calls.push(LinkCall::WakeCasts(radio)),
                Output::ExpectCasts(radio, turns) => common.link_calls.push(LinkCall::ExpectCasts(radio, turns)),
                Output::Rejected => common.counters.rejected += 1,
            }
        }
    }

    /// Sees to it that this node's charters are those that its own stubs need.
    fn review_charters(&mut self) {
        let (charters, common) = (&mut self.objects.charters, &mut *self.premises.common);
        let peers = Vec::from_iter(self.objects.spreader.met());
        charters.tend(&peers, common);

        let mut uncovered: BTreeMap<Content, Vec<HeldStub>> = BTreeMap::new();
        // A stub that came back after a lost disk counts once its object has too, which took a genuine charter.
        let is_own = |stub: &&HeldStub| {
            stub.origin != Origin::Received
                || stub.flow.source == common.me && is_whole(&common.vault.objects, stub.content)
        };
        for stub in common.vault.objects.stubs().filter(is_own) {
            if !charters.covers(stub, common) {
                uncovered.entry(stub.content).or_default().push(*stub);
            }
        }
        uncovered.into_iter().for_each(|(content, stubs)| charters.issue(content, &stubs, common));

        let own = charters.in_force().filter(|note| matches!(note.bond, Bond::Own(_)));
        let contents = own.map(|note| note.charter().content);
        let done: Vec<_> = contents.filter(|&content| !common.vault.objects.is_claimed(common.me, content)).collect();
        // What damage has taken may have been a stub, and will come back.
        let has_lost_a_file = || {
            common
                .flows
                .iter()
                .any(|(id, flow)| (id.source, id.class) == (common.me, Class::Bulk) && !flow.damaged().is_empty())
        };
        if !done.is_empty() && !has_lost_a_file() {
            done.into_iter().for_each(|content| charters.end_own(content, &peers, common));
        }
    }

    /// Deletes the objects that nobody needs, and shares out the room among the rest.
    fn review_tenures(&mut self) {
        let (objects, premises) = (&mut *self.objects, &mut self.premises);
        let (me, index) = (premises.common.me, &premises.common.vault.objects);
        let mut rights: BTreeMap<Content, Tenure> = BTreeMap::new();
        let (mut listed, mut issuers) = (BTreeSet::new(), BTreeMap::new());
        for note in objects.charters.in_force() {
            let right = rights.entry(note.charter().content).or_insert(Tenure::Spare);
            *right = if note.bond == Bond::Heard { *right } else { Tenure::Guarded };
            issuers.insert(note.charter().content, note.charter().issuer);
            listed.extend(note.charter().members.contains(me.0.into()).then_some(note.charter().content));
        }
        // A stub outweighs the end of a charter, since an issuer on an old disk may not have known of that stub.
        let chartered: BTreeSet<_> = objects.charters.contents().collect();
        // Whoever has promised to keep a stub may be its last disk, and a stub is of no use without its object.
        let is_kept =
            |stub: &&HeldStub| premises.common.flows.get(&stub.flow).is_some_and(|flow| flow.kept().contains(stub.seq));
        let kept = index.stubs().filter(|stub| chartered.contains(&stub.content)).filter(is_kept);
        rights.extend(kept.map(|stub| (stub.content, Tenure::Guarded)));
        let claimed = index.stubs().filter(|stub| [stub.flow.source, stub.flow.destination].contains(&me));
        // A member that is too small for its file can still ferry it to the others.
        let (oversize, claimed): (BTreeSet<_>, _) =
            claimed.map(|stub| stub.content).partition(|&content| premises.can_never_hold(content));
        rights.extend(claimed.into_iter().map(|content| (content, Tenure::Claimed)));
        let cargo: BTreeSet<_> =
            index.stubs().filter(|_| premises.common.role.is_carrier()).map(|stub| stub.content).collect();
        issuers.retain(|content, _| rights[content] == Tenure::Guarded);
        let relieved =
            issuers.iter().filter(|&(&content, &issuer)| objects.spreader.relieved_by(content) == Some(issuer));
        rights.extend(relieved.map(|(&content, _)| (content, Tenure::Spare)));
        objects
            .served
            .extend(objects.tenures.iter().filter(|(_, tenure)| **tenure == Tenure::Claimed).map(|(it, _)| it));
        objects.served.retain(|content| rights.contains_key(content));
        // A revoked charter moves no more parts, so the quarantine has no use for an object that lacks some.
        let stays = |it: Content| rights.contains_key(&it) || index.is_quarantined(it) && is_whole(index, it);
        // A load would no longer be evicted once a stub has claimed it, though the rest may never fit.
        let is_stuck = |it: Content| {
            objects.ferried.contains(&it)
                && rights.get(&it) == Some(&Tenure::Claimed)
                && !is_whole(index, it)
                && !premises.fits(Tenure::Claimed, room_for_parts(Layout::of(it).parts()))
        };
        for content in index.contents().filter(|&content| !stays(content) || is_stuck(content)).collect::<Vec<_>>() {
            premises.common.vault.remove_object(content);
        }
        premises.common.vault.objects.oversize = oversize;
        objects.demands.retain(|content| rights.contains_key(content), &mut premises.common.vault);
        let in_hand = premises.common.vault.objects.contents().chain(objects.demands.contents()).collect();
        objects.charters.keep_those_of(&in_hand, premises.common);
        let now = premises.common.now();
        for content in std::mem::take(&mut premises.common.vault.objects.evicted) {
            let (times, until) = objects.bars.entry(content).or_default();
            (*times, *until) = (times.saturating_add(1), Some(now + BARS.wait(*times)));
        }
        objects.bars.retain(|content, _| rights.contains_key(content));
        objects.bars.values_mut().for_each(|(_, until)| _ = until.take_if(|until| *until <= now));

        // No room is set aside. A part is stored only while all the rest fits, so one of those under way can always finish.
        let mut queue: Vec<_> = rights.into_iter().map(|(it, right)| (right, premises.bytes_missing(it), it)).collect();
        queue.sort_unstable();
        let mut stances = BTreeMap::new();
        let former = std::mem::take(&mut objects.tenures);
        for &(right, _, content) in &queue {
            let stays = right == Tenure::Claimed || (right == Tenure::Guarded && former.get(&content) == Some(&right));
            premises.common.vault.objects.set_spare(content, !stays);
            if right != Tenure::Claimed {
                premises.common.vault.objects.drop_from_memory(content);
            }
        }
        objects.ferried.clear();
        let guarded_bytes = room_for_parts(issuers.keys().map(|&content| Layout::of(content).parts()).sum());
        let mut burden = premises.room().burden_of_guarding(guarded_bytes);
        for (right, missing, content) in queue {
            let has_made_room = right == Tenure::Claimed && missing > 0 && premises.make_room(missing);
            let was_guarded = former.get(&content) == Some(&Tenure::Guarded);
            let to_guard = if was_guarded { missing } else { room_for_parts(Layout::of(content).parts()) };
            let is_too_large = right == Tenure::Guarded && to_guard > 0 && !premises.fits(right, to_guard);
            let tenure = if is_too_large { Tenure::Spare } else { right };
            let is_barred =
                tenure != Tenure::Claimed && objects.bars.get(&content).is_some_and(|(_, until)| until.is_some());
            let has_room = missing == 0 || has_made_room || (!is_barred && premises.fits(tenure, missing));
            // The claimed ones come first.
            if right == Tenure::Claimed && !has_room {
                burden = Burden::Blocking;
            }
            let is_ferried = tenure == Tenure::Spare && !has_room && !is_barred;
            let load_parts = if is_ferried { premises.parts_to_ferry(content) } else { 0 };
            objects.ferried.extend(is_ferried.then_some(content));
            let interest = match right {
                Tenure::Claimed => Interest::Needed,
                _ if listed.contains(&content) && !objects.served.contains(&content) => Interest::Needed,
                _ if objects.demands.contains(content) => Interest::Needed,
                // A relieved guard may be the only one on the way to a member.
                Tenure::Spare if issuers.contains_key(&content) => Interest::Offered,
                Tenure::Spare if premises.common.role == Role::Sensor => Interest::None,
                Tenure::Guarded | Tenure::Spare => Interest::Offered,
            };
            premises.common.vault.objects.set_spare(content, tenure == Tenure::Spare);
            objects.tenures.insert(content, tenure);
            let is_lasting = tenure != Tenure::Spare && premises.common.vault.objects.is_all_on_disk(content);
            // A carrier that was relieved would evict it for later cargo, and bring its stubs alone.
            let is_cargo = burden != Burden::Blocking && cargo.contains(&content);
            let guards_for =
                issuers.get(&content).map(|&issuer| (issuer, if is_cargo { Burden::Light } else { burden }));
            let load_from = objects.demands.load_from(content);
            let stance = Stance { interest, has_room, load_parts, load_from, guards_for, is_lasting };
            stances.extend(chartered.contains(&content).then_some((content, stance)));
        }
        objects.spreader.follow(&stances);
    }

    fn split(&mut self) -> (&mut Spreader, Stockroom<'_, 'a>) {
        (
            &mut self.objects.spreader,
            Stockroom { premises: &mut self.premises, tenures: &self.objects.tenures, ferried: &self.objects.ferried },
        )
    }
}

impl Premises<'_> {
    fn bytes_missing(&self, content: Content) -> u64 {
        room_for_parts(Layout::of(content).parts().saturating_sub(self.common.vault.objects.held(content).count()))
    }

    fn room(&self) -> Room<'_> {
        self.common.room(self.inbox, self.outbox)
    }

    fn can_never_hold(&self, content: Content) -> bool {
        let bytes = room_for_parts(Layout::of(content).parts());
        bytes > MOST_IN_MEMORY_BYTES
            && self.room().is_too_small_for(bytes)
            && !is_whole(&self.common.vault.objects, content)
    }

    fn parts_to_ferry(&self, content: Content) -> u64 {
        self.room().room_to_ferry(room_for_parts(self.common.vault.objects.held(content).count())) / room_for_parts(1)
    }

    fn fits(&self, tenure: Tenure, bytes: u64) -> bool {
        self.room().fits_object(tenure, bytes)
    }

    /// Returns whether they fit, or will after the next commit.
    fn make_room(&mut self, bytes: u64) -> bool {
        let fits = self.fits(Tenure::Claimed, bytes);
        let mut clearing = Clearing { io: self.common.io(), inbox: self.inbox, outbox: self.outbox };
        if fits {
            clearing.evict_objects(bytes)
        } else {
            clearing.evict_spares(bytes)
        }
        fits || self.fits_in_memory(bytes)
    }

    /// As with any small file, a full store does not keep one from its destination.
    fn fits_in_memory(&self, bytes: u64) -> bool {
        room_for_parts(self.common.vault.objects.parts_in_memory()) + bytes <= MOST_IN_MEMORY_BYTES
    }
}

struct Stockroom<'a, 'b> {
    premises: &'a mut Premises<'b>,
    tenures: &'a BTreeMap<Content, Tenure>,
    ferried: &'a BTreeSet<Content>,
}

impl PartStore for Stockroom<'_, '_> {
    fn held(&self, content: Content) -> Ranges {
        self.premises.common.vault.objects.held(content)
    }

    fn read(&mut self, content: Content, part: u64) -> Option<Vec<u8>> {
        self.premises.common.vault.get_part(content, part)
    }

    fn discard(&mut self, content: Content, parts: &Ranges) {
        self.premises.common.vault.remove_parts(content, parts);
    }

    fn keep(&mut self, content: Content, part: u64, bytes: &[u8]) -> bool {
        let (tenure, missing) =
            (self.tenures.get(&content).copied().unwrap_or(Tenure::Spare), self.premises.bytes_missing(content));
        let fits =
            self.premises.fits(tenure, if self.ferried.contains(&content) { room_for_parts(1) } else { missing });
        let fits_in_memory = tenure == Tenure::Claimed && self.premises.fits_in_memory(missing);
        let common = &mut *self.premises.common;
        // The first part needs its charter saved, and the last makes this a second disk.
        common.vault.objects.has_news |= common.vault.objects.held(content).is_empty() || missing == room_for_parts(1);
        let is_stored = fits && common.vault.put_part(content, part, bytes).is_ok();
        if !is_stored && fits_in_memory {
            common.vault.objects.keep_in_memory(content, part, bytes);
        } else if !is_stored {
            common.vault.objects.has_news = true;
            return false;
        }
        common.vault.objects.set_spare(content, tenure == Tenure::Spare);
        if missing == room_for_parts(1) {
            common.vault.sync();
            let waiting = common.vault.objects.stubs().filter(|stub| stub.flow.destination == common.me);
            common.dirty.extend(waiting.map(|stub| stub.flow));
        }
        true
    }
}
