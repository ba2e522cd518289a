//! The charters that a node knows. Each goes to every node, and so does its end.

use std::collections::{BTreeMap, BTreeSet};

use embermesh_bundle::{MAX_MESSAGE_BYTES, Malformed, NodeId, Ranges, Wire, wire_enum, wire_struct};
use embermesh_clock::{Age, Stamp};
use embermesh_link::Lane;
use embermesh_vault::{HeldStub, Note, NoteSlot, Ticket};
use embermesh_wire::Record;
use embermesh_wire::object::{Charter, CharterName, CharterTalk, Content, EndSecret, SignedCharter};

use crate::common::Common;

/// The most that are known at once, ended ones included.
const MOST_CHARTERS: usize = 256;
const MOST_MEMBER_RANGES: usize = 256;
/// With so many charters, an object gets no more merely to list further members. Those fetch it once their stubs come.
const MOST_LISTS: usize = 2;
/// The charters of objects that are not kept here may take this part of the store. One that has no note is heard of
/// again after a restart.
const STORE_FOR_CHARTERS: u64 = 32;
/// A charter outlives its stubs by this much, since each node has its own bounds on their ages.
const LIFETIME_MARGIN_MS: u32 = 10_000;

/// What a charter is to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bond {
    Heard,
    /// Its issuer has been a neighbour.
    Guarded,
    Own(EndSecret),
    /// It is remembered for those who have not heard, until its lifetime is over.
    Ended(EndSecret),
}
wire_enum!(Bond { 0 => Heard, 1 => Guarded, 2 => Own(secret), 3 => Ended(secret) });

#[derive(Clone, Debug)]
pub struct CharterNote {
    pub signed: SignedCharter,
    /// Of the keys that signed it.
    generation: u16,
    pub stamp: Stamp,
    pub bond: Bond,
}
wire_struct!(CharterNote { signed, generation, stamp, bond });

impl Note for CharterNote {
    const TAG: u8 = 211;

    fn steady_ms(&self) -> Option<u64> {
        Some(self.stamp.at)
    }
}

impl CharterNote {
    pub fn charter(&self) -> &Charter {
        &self.signed.charter
    }

    pub fn text(&self, common: &Common) -> CharterTalk {
        let age_ms = self.charter().lifetime_ms - self.left_ms(common);
        CharterTalk::Text { signed: Box::new(self.signed.clone()), age_ms }
    }

    fn left_ms(&self, common: &Common) -> u32 {
        left_ms(self.stamp, self.charter().lifetime_ms, common)
    }

    fn has_ended(&self) -> bool {
        matches!(self.bond, Bond::Ended(_))
    }
}

fn left_ms(stamp: Stamp, lifetime_ms: u32, common: &Common) -> u32 {
    u64::from(lifetime_ms).saturating_sub(common.clock.age(stamp).least) as u32
}

#[derive(Debug)]
struct Filed {
    note: CharterNote,
    slot: NoteSlot,
    /// The neighbours hear of one of this node's own after this commit, so that a crash cannot leave it without an end.
    embargo: Option<Ticket>,
}

#[derive(Debug, Default)]
pub struct Charters {
    all: BTreeMap<CharterName, Filed>,
    issued: u32,
}

impl Charters {
    pub fn recover(&mut self, note: CharterNote, slot: NoteSlot, common: &mut Common) {
        let displaced = self.all.insert(note.charter().name(), Filed { note, slot, embargo: None });
        displaced.into_iter().for_each(|filed| common.vault.erase(filed.slot));
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn in_force(&self) -> impl Iterator<Item = &CharterNote> {
        self.all.values().map(|filed| &filed.note).filter(|note| !note.has_ended())
    }

    /// The objects that some charter vouches for, though it may have ended.
    pub fn contents(&self) -> impl Iterator<Item = Content> {
        self.all.values().map(|filed| filed.note.charter().content)
    }

    pub fn awaits_a_sync(&self) -> bool {
        self.all.values().any(|filed| filed.embargo.is_some())
    }

    pub fn greet(&self, peer: NodeId, common: &mut Common) {
        let public = self.all.iter().filter(|(_, filed)| !filed.note.has_ended() && filed.embargo.is_none());
        let names: Vec<_> = public.map(|(&name, _)| name).collect();
        if !names.is_empty() {
            tell(peer, CharterTalk::Known(names), common);
        }
    }

    /// `peers` are the neighbours that know what a charter is.
    pub fn hear(
        &mut self,
        from: NodeId,
        talk: CharterTalk,
        peers: &[NodeId],
        common: &mut Common,
    ) -> Result<(), Malformed> {
        let news = match talk {
            CharterTalk::Known(names) => {
                for name in names.into_iter().take(MOST_CHARTERS) {
                    match self.all.get(&name).map(|filed| filed.note.bond) {
                        None => tell(from, CharterTalk::Ask(name), common),
                        Some(Bond::Ended(secret)) => tell(from, CharterTalk::End { name, secret }, common),
                        Some(Bond::Heard | Bond::Guarded | Bond::Own(_)) => {}
                    }
                }
                None
            }
            CharterTalk::Ask(name) => {
                let note = self.all.get(&name).map(|filed| &filed.note).filter(|note| !note.has_ended());
                note.into_iter().for_each(|note| tell(from, note.text(common), common));
                None
            }
            CharterTalk::Text { signed, age_ms } => {
                self.admit(*signed, age_ms, common)?.map(|name| CharterTalk::Known(vec![name]))
            }
            CharterTalk::End { name, secret } => self.end(name, secret, common)?,
        };
        for (&peer, news) in peers.iter().filter(|&&peer| peer != from).filter_map(|it| Some((it, news.clone()?))) {
            tell(peer, news, common);
        }
        Ok(())
    }

    /// Forgets those that are outlived or revoked, takes on those of neighbours, and announces its own once they are synced.
    pub fn tend(&mut self, peers: &[NodeId], common: &mut Common) {
        let is_void = |note: &CharterNote| {
            note.left_ms(common) == 0 || common.keyring.revoked_up_to(note.charter().issuer) >= Some(note.generation)
        };
        let void: Vec<_> = self.all.extract_if(.., |_, filed| is_void(&filed.note)).collect();
        void.into_iter().for_each(|(_, filed)| common.vault.erase(filed.slot));
        for name in self.all.keys().copied().collect::<Vec<_>>() {
            let Some(filed) = self.all.get_mut(&name) else { continue };
            if filed.embargo.take_if(|ticket| common.vault.is_synced(*ticket)).is_some() {
                peers.iter().for_each(|&peer| tell(peer, CharterTalk::Known(vec![name]), common));
            }
            if filed.note.bond == Bond::Heard && peers.contains(&filed.note.charter().issuer) {
                filed.note.bond = Bond::Guarded;
                self.save(name, common);
            }
        }
    }

    /// Ends this node's own charters of that object.
    pub fn end_own(&mut self, content: Content, peers: &[NodeId], common: &mut Common) {
        let own = self.all.iter().filter_map(|(&name, filed)| match filed.note.bond {
            Bond::Own(secret) if filed.note.charter().content == content => Some(CharterTalk::End { name, secret }),
            _ => None,
        });
        for end in own.collect::<Vec<_>>() {
            _ = self.hear(common.me, end, peers, common);
        }
    }

    /// Whether this node's own charters serve the stub for all its life.
    pub fn covers(&self, stub: &HeldStub, common: &Common) -> bool {
        let has_enough = self.own(stub.content).count() >= MOST_LISTS;
        self.own(stub.content).any(|note| {
            (has_enough || note.charter().members.contains(stub.flow.destination.0.into()))
                && note.left_ms(common) >= left_ms(stub.stamp, stub.lifetime_ms, common)
        })
    }

    fn own(&self, content: Content) -> impl Iterator<Item = &CharterNote> {
        self.in_force().filter(move |note| matches!(note.bond, Bond::Own(_)) && note.charter().content == content)
    }

    /// Saves the charter of each of these objects, whatever the others take. It may be the last, and no part moves without it.
    pub fn keep_those_of(&mut self, contents: &BTreeSet<Content>, common: &mut Common) {
        for content in contents {
            let all = self.all.values_mut().filter(|it| it.note.charter().content == *content);
            let longest = all.max_by_key(|filed| (!filed.note.has_ended(), filed.note.left_ms(common)));
            if longest.is_some_and(|filed| !filed.slot.is_written() && filed.write(common)) {
                common.vault.sync();
            }
        }
    }

    /// Signs a charter for stubs of one object. Without room for it, it does nothing.
    pub fn issue(&mut self, content: Content, stubs: &[HeldStub], common: &mut Common) {
        let generation = common.keyring.me().generation;
        let longest_ms = stubs.iter().map(|stub| left_ms(stub.stamp, stub.lifetime_ms, common)).max().unwrap_or(0);
        let members = coarsened(stubs.iter().map(|stub| u64::from(stub.flow.destination.0)).collect());
        let has_room = common.vault.permit_to_note(members.to_bytes().len()).is_ok() && self.make_room(common);
        if !has_room || longest_ms == 0 || common.keyring.revoked_up_to(common.me) >= Some(generation) {
            return;
        }
        // A file that is sent again and again would otherwise need a charter each time.
        let longest_ms = longest_ms.saturating_mul(if self.own(content).next().is_some() { 2 } else { 1 });
        self.issued += 1;
        let secret = common.keyring.object_secret(&(common.epoch, self.issued).to_bytes());
        let (lifetime_ms, lock) = (longest_ms.saturating_add(LIFETIME_MARGIN_MS), Charter::lock_of(&secret));
        let signed = common.keyring.sign_charter(Charter { issuer: common.me, content, members, lifetime_ms, lock });
        let note =
            CharterNote { signed, generation, stamp: common.clock.stamp(Age::default()), bond: Bond::Own(secret) };
        let name = note.charter().name();
        self.all.insert(name, Filed { note, slot: NoteSlot::default(), embargo: Some(common.vault.sync()) });
        self.save(name, common);
    }

    /// Returns its name if it is news.
    fn admit(
        &mut self,
        signed: SignedCharter,
        age_ms: u32,
        common: &mut Common,
    ) -> Result<Option<CharterName>, Malformed> {
        let (charter, name) = (&signed.charter, signed.charter.name());
        if self.all.contains_key(&name) || age_ms >= charter.lifetime_ms {
            return Ok(None);
        }
        let is_sound = charter.members.iter().len() <= MOST_MEMBER_RANGES && charter.content.len <= MAX_MESSAGE_BYTES;
        let generation = common.keyring.charter_generation(&signed).filter(|_| is_sound);
        let generation = generation.ok_or(Malformed("a charter is not genuine"))?;
        let is_needless =
            self.all.len() >= MOST_CHARTERS && self.outlast(charter, charter.lifetime_ms - age_ms, common);
        if is_needless || !self.make_room(common) {
            return Ok(None);
        }
        let stamp = common.clock.stamp(Age::with_slack(age_ms.into(), 0));
        let note = CharterNote { signed, generation, stamp, bond: Bond::Heard };
        self.all.insert(name, Filed { note, slot: NoteSlot::default(), embargo: None });
        self.save(name, common);
        Ok(Some(name))
    }

    /// Returns what to pass on, if it is news.
    fn end(
        &mut self,
        name: CharterName,
        secret: EndSecret,
        common: &mut Common,
    ) -> Result<Option<CharterTalk>, Malformed> {
        let Some(filed) = self.all.get_mut(&name).filter(|filed| !filed.note.has_ended()) else { return Ok(None) };
        if Charter::lock_of(&secret) != filed.note.charter().lock {
            return Err(Malformed("the end of a charter is not its issuer's"));
        }
        (filed.note.bond, filed.embargo) = (Bond::Ended(secret), None);
        self.save(name, common);
        Ok(Some(CharterTalk::End { name, secret }))
    }

    /// Whether its issuer has another charter for the same object, with more than `left_ms` to live.
    fn outlast(&self, charter: &Charter, left_ms: u32, common: &Common) -> bool {
        let is_alike = |other: &Charter| (other.issuer, other.content) == (charter.issuer, charter.content);
        self.in_force().any(|note| is_alike(note.charter()) && note.left_ms(common) > left_ms)
    }

    /// Returns whether there is room for one more. An issuer of release 0.5.0 can fill the table with one object's.
    fn make_room(&mut self, common: &mut Common) -> bool {
        let is_needless = |note: &CharterNote| match note.bond {
            Bond::Ended(_) => true,
            Bond::Heard | Bond::Guarded | Bond::Own(_) => self.outlast(note.charter(), note.left_ms(common), common),
        };
        let needless = self.all.iter().filter(|(_, it)| self.all.len() >= MOST_CHARTERS && is_needless(&it.note));
        let oldest = needless.min_by_key(|(_, it)| (!it.note.has_ended(), it.note.stamp.at)).map(|(&name, _)| name);
        oldest.and_then(|name| self.all.remove(&name)).into_iter().for_each(|filed| common.vault.erase(filed.slot));
        self.all.len() < MOST_CHARTERS
    }

    fn save(&mut self, name: CharterName, common: &mut Common) {
        let bytes_of = |filed: &Filed| 2 * filed.note.to_record().len() as u64;
        let share = common.vault.store().capacity_bytes() / STORE_FOR_CHARTERS;
        let is_within_share = |all: &BTreeMap<CharterName, Filed>| {
            all.iter()
                .filter(|&(&one, it)| one == name || it.slot.is_written())
                .map(|(_, it)| bytes_of(it))
                .sum::<u64>()
                <= share
        };
        if !is_within_share(&self.all) {
            let ended = self.all.values_mut().filter(|filed| filed.note.has_ended());
            ended.for_each(|filed| common.vault.erase(std::mem::take(&mut filed.slot)));
        }
        let fits = is_within_share(&self.all);
        let Some(filed) = self.all.get_mut(&name) else { return };
        let was_written = filed.slot.is_written();
        common.vault.erase(std::mem::take(&mut filed.slot));
        if fits || was_written || matches!(filed.note.bond, Bond::Own(_)) {
            filed.write(common);
        }
    }
}

impl Filed {
    /// Returns whether there was room.
    fn write(&mut self, common: &mut Common) -> bool {
        let permit = common.vault.permit_to_note(self.note.charter().members.to_bytes().len());
        permit.map(|permit| self.slot = common.vault.write_note(&permit, &self.note)).is_ok()
    }
}

fn tell(peer: NodeId, talk: CharterTalk, common: &mut Common) {
    common.tell(peer, Lane::Normal, Record::Charter(talk));
}

/// Fills the narrowest gaps until few enough ranges are left. A node in such a gap fetches an object that it cannot read.
fn coarsened(mut members: Ranges) -> Ranges {
    let mut gaps: Vec<_> = members.iter().zip(members.iter().skip(1)).map(|(one, next)| one.end..next.start).collect();
    gaps.sort_by_key(|gap| gap.end - gap.start);
    gaps.truncate(members.iter().len().saturating_sub(MOST_MEMBER_RANGES));
    members.add(&gaps.into_iter().collect());
    members
}
