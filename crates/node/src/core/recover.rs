//! Opening a node on whatever its disk holds.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_api::position::Kind;
use embermesh_api::status::Holding;
use embermesh_bundle::{Class, Epoch, FlowId, Malformed, NodeId, Now, Ranges, Seq, Wire};
use embermesh_clock::{Clock, Dates, Past};
use embermesh_store::{Failed, Full, RecordId, Store};
use embermesh_vault::{
    Checksum, FormerSummary, HeldStub, Note, NoteKinds, NoteSlot, OUTLINE_BYTES, ObjectIndex, Origin, Outline,
    PartNote, SharedNote, Shelf, StoredPiece, Vault, fingerprint,
};
use embermesh_wire::Purpose;
use embermesh_wire::control::Control;
use embermesh_wire::piece::NO_SHARE;

use super::Core;
use super::parts::Parts;
use crate::common::{CalendarNote, Common};
use crate::config::Config;
use crate::decrees::{
    DecreeNote, Decrees, FirstKeysNote, GenerationNote, PublishedNote, RevocationPageNote, TurnedAwayNote,
};
use crate::flight_plan::Itinerary;
use crate::flow::{Flow, Held, Proof};
use crate::heard_alerts;
use crate::inbox::{AlertsServedNote, EnrolmentNote, Inbox, InboxRunNote, ServedNote};
use crate::log::Batch;
use crate::notes::start::{EnrolledNote, MergedStartsNote, OwnerNote};
use crate::notes::version::Survey;
use crate::notes::{AnyNote, FORMAT_VERSION, v1};
use crate::objects::{Objects, ObjectsOnDisk};
use crate::outbox::{DamagedNote, Outbox, OutboxNote};
use crate::relay::{CarriedNote, KeepingNote, Relay, mirrors_for};

const OUTLINED_AT_ONCE: usize = 256;
const VERSION_OF_0_4_0: u16 = 3;
const VERSION_OF_0_6_0: u16 = 5;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("the data folder has format {found}, and this release reads 1 to {FORMAT_VERSION}; use a newer release")]
    Version { found: u16 },
    #[error("the data folder belongs to node {owner}; give this node its own")]
    WrongOwner { owner: NodeId },
    #[error("the data folder is in use already; enrol a node only on an empty one")]
    NotEmpty,
    #[error("a stored record cannot be understood: {0}")]
    Unreadable(Malformed),
    #[error(
        "the data folder has the format of release 0.1.0, and this one reads only those of 0.2.0 and later; let 0.1.0 deliver what it holds, and enrol the node again"
    )]
    TooOld,
    #[error("there is no room in the data folder even to start")]
    NoRoom,
    #[error(transparent)]
    Store(#[from] Failed),
}

pub fn enrol(store: &mut dyn Store) -> Result<(), OpenError> {
    if store.used_bytes() > 0 {
        return Err(OpenError::NotEmpty);
    }
    let mark = EnrolmentNote { version: FORMAT_VERSION, lost_at: None }.to_record();
    // With no checksum, any damage before the first start would count as a lost disk.
    let checksum = Checksum(0).to_record();
    for note in [&mark, &checksum, &mark, &checksum] {
        store.put(note).map_err(|_: Full| OpenError::NoRoom)?;
    }
    let commit = store.begin_commit();
    Ok(store.end_commit(commit.run())?)
}

/// What a stopped node holds. It will owe all of it when it starts again.
#[derive(Clone, Debug, Default)]
pub struct OnDisk {
    pub flows: Vec<Holding>,
    pub objects: ObjectsOnDisk,
    /// What its control messages cancel.
    pub cancelled: BTreeMap<FlowId, Ranges>,
}

pub fn holdings_on(store: &mut dyn Store) -> OnDisk {
    let holding = |(flow, pieces): (FlowId, Vec<Held>)| {
        let held: Ranges = pieces.iter().map(|held| held.seq).collect();
        Holding { flow, owed: held.clone(), held, copies: Ranges::default() }
    };
    let DiskContents { pieces, objects, .. } = DiskContents::read(store);
    let mut cancelled: BTreeMap<FlowId, Ranges> = BTreeMap::new();
    for held in pieces.iter().filter(|(id, _)| id.class == Class::Control).flat_map(|(_, pieces)| pieces) {
        let mut record = Vec::new();
        if store.get(held.record, &mut record).is_ok()
            && let Ok(stored) = StoredPiece::decode(&record)
            && let Ok(Control::Close { flow, spans, .. }) = Control::read(stored.piece.body())
        {
            let early = spans.iter().filter(|span| span.ends_in_s > 0);
            early.for_each(|span| cancelled.entry(flow).or_default().insert(span.pieces()));
        }
    }
    OnDisk { flows: pieces.into_iter().map(holding).collect(), objects: ObjectsOnDisk::of(&objects), cancelled }
}

/// The pieces that a stopped node holds, and by its disk may have served.
pub fn served_on(store: &mut dyn Store) -> Vec<(FlowId, Ranges)> {
    let contents = DiskContents::read(store);
    let mark = contents.notes.keys().filter_map(|record| Some(ServedNote::from_record(record).ok()?.0)).max();
    let for_alerts = contents.notes.keys().filter_map(|it| Some(AlertsServedNote::from_record(it).ok()?.0)).max();
    let served = |record: &Vec<u8>| {
        let InboxRunNote { index, run } = InboxRunNote::from_record(record).ok()?;
        let mark = mark.max(for_alerts.filter(|_| run.flow.class == Class::Alert));
        let pieces = run.pieces(0..mark?.saturating_sub(index).min(run.len()));
        let held = contents.pieces.get(&run.flow)?.iter().map(|held| held.seq);
        Some((run.flow, held.filter(|seq| pieces.contains(seq)).collect()))
    };
    contents.notes.keys().filter_map(served).collect()
}

#[derive(Default)]
struct DiskContents {
    pieces: BTreeMap<FlowId, Vec<Held>>,
    quarantined: Vec<(FlowId, Held)>,
    /// By their bytes, which is how the two copies of each find one another.
    notes: BTreeMap<Vec<u8>, NoteSlot>,
    /// Third and later copies.
    surplus: Vec<RecordId>,
    /// The records of pieces, each with that of its outline.
    outlined: Vec<(RecordId, RecordId)>,
    /// The pieces of which only an outline is left.
    damaged: Vec<(FlowId, Seq)>,
    shelf: Shelf,
    objects: ObjectIndex,
    dates: Dates,
    survey: Survey,
    summary: FormerSummary,
}

impl DiskContents {
    fn read(store: &mut dyn Store) -> Self {
        let (mut contents, mut outlines, mut naming) = (Self::default(), Vec::new(), Vec::new());
        let mut stubs = Vec::new();
        store.scan(&mut |record, bytes| {
            if !StoredPiece::is_one(bytes) {
                if let Some(outline) = Outline::recover(bytes, &mut contents.dates) {
                    return outlines.push((outline.flow, outline.stand_in(record)));
                }
                if let Ok(PartNote { content, part, .. }) = PartNote::from_record(bytes) {
                    contents.objects.has_news = true;
                    contents.surplus.extend(contents.objects.add_part(content, part, record, bytes.len()));
                    return;
                }
                if let Ok(pattern) = SharedNote::from_record(bytes) {
                    return contents.shelf.recover_note(record, &pattern);
                }
                return contents.surplus.extend(contents.notes.entry(bytes.to_vec()).or_default().adopt(record));
            }
            if let Some(stored) = contents.survey.note(bytes, StoredPiece::decode(bytes)) {
                StoredPiece::date_s(bytes).into_iter().for_each(|unix_s| contents.dates.note(stored.stamp.at, unix_s));
                stubs.extend(HeldStub::of(&stored).map(|stub| (record, stub)));
                match Held::new(&stored, record, bytes.len()) {
                    held if contents.shelf.recover_piece(record, bytes) => naming.push(held),
                    held if held.origin == Origin::Quarantined => contents.quarantined.push((stored.flow, held)),
                    held => contents.pieces.entry(stored.flow).or_default().push(held),
                }
            }
        });
        for (record, stub) in stubs {
            let flow = contents.shelf.flow_of(record).unwrap_or(stub.flow);
            contents.objects.add_piece(record, Some(HeldStub { flow, ..stub }));
        }
        for held in naming {
            match contents.shelf.flow_of(held.record) {
                Some(flow) => contents.pieces.entry(flow).or_default().push(held),
                None => contents.surplus.push(held.record),
            }
        }
        contents.pieces.values_mut().for_each(|pieces| pieces.sort_unstable_by_key(|held| held.seq));
        for (id, stand_in) in outlines {
            let pieces = contents.pieces.entry(id).or_default();
            match pieces.binary_search_by_key(&stand_in.seq, |held| held.seq) {
                Ok(at) => contents.outlined.push((pieces[at].record, stand_in.record)),
                Err(at) => {
                    pieces.insert(at, stand_in);
                    contents.damaged.push((id, stand_in.seq));
                }
            }
        }
        contents
    }

    /// Damage that has taken a message and its outline leaves only the summary to tell of it.
    fn outline_from_summary(mut self, store: &mut dyn Store) -> Self {
        self.summary = FormerSummary::take_from(store);
        if store.damaged_records() == 0 && !self.notes.contains_key(&DamagedNote.to_record()) {
            return self;
        }
        for outline in self.summary.missing_from(&self.pieces, &mut self.dates) {
            let Some(stand_in) = outline.put_again(store) else { break };
            self.pieces.entry(outline.flow).or_default().push(stand_in);
            self.damaged.push((outline.flow, stand_in.seq));
        }
        self.pieces.values_mut().for_each(|pieces| pieces.sort_by_key(|held| held.seq));
        self
    }
}

fn past_of(
    pieces: &BTreeMap<FlowId, Vec<Held>>,
    quarantined: &[(FlowId, Held)],
    notes: &[(AnyNote, NoteSlot)],
) -> Past {
    let mut past = Past::default();
    past.stamps.extend(quarantined.iter().map(|(_, held)| held.stamp.at));
    for (id, pieces) in pieces {
        past.stamps.extend(pieces.iter().map(|held| held.stamp.at));
        past.precious.extend(pieces.iter().filter(|_| id.class == Class::Task).map(|held| held.stamp.at));
    }
    for (note, _) in notes {
        match note {
            AnyNote::Calendar(CalendarNote(calendar)) => _ = past.calendar.get_or_insert_with(|| calendar.clone()),
            AnyNote::MergedStarts(MergedStartsNote(totals)) => past.totals.push(totals.clone()),
            AnyNote::Charter(charter) => _ = past.stamps.insert(charter.stamp.at),
            AnyNote::Outbox(OutboxNote::Fold(fold)) => _ = past.stamps.insert(fold.oldest.at),
            AnyNote::Meter(meter) => _ = past.stamps.insert(meter.began.at),
            AnyNote::Outbox(OutboxNote::Awaited(awaited)) => _ = past.stamps.insert(awaited.stamp.at),
            _ => {}
        }
    }
    let noted = notes.iter().filter_map(|(note, _)| note.latest_ms());
    past.latest_stamp = noted.chain(past.stamps.last().copied()).max().unwrap_or(0);
    past
}

fn random_of(seed: &[u8; 32]) -> u64 {
    blake3::derive_key("embermesh 1 epoch", seed)[..8].iter().fold(0, |bits, &byte| bits << 8 | u64::from(byte))
}

impl Core {
    pub fn open(config: Config, mut store: Box<dyn Store>, now: Now, seed: &[u8; 32]) -> Result<Self, OpenError> {
        let DiskContents {
            pieces,
            quarantined,
            notes,
            surplus,
            outlined,
            damaged,
            shelf,
            objects,
            dates,
            mut survey,
            summary,
        } = DiskContents::read(&mut *store).outline_from_summary(&mut *store);
        let decode = |(bytes, mut slot): (Vec<u8>, NoteSlot)| {
            let note = survey.note(&bytes, v1::read(&bytes))?;
            slot.fingerprint = if note.is_vital() { fingerprint(&bytes) } else { 0 };
            slot.mend(&bytes, &mut *store);
            Some((note, slot))
        };
        let notes: Vec<_> = notes.into_iter().filter_map(decode).collect();
        let version = survey.verdict()?;
        if version < VERSION_OF_0_4_0 {
            // Releases up to 0.3.0 wrote copies side by side, and each tombstone once.
            store.renew();
        }
        let past = past_of(&pieces, &quarantined, &notes);
        // Credentials are written anew as the fleet changes, so only those of the first start can show it to be too early.
        let enrolled = notes
            .iter()
            .find_map(|(note, _)| if let AnyNote::Enrolled(EnrolledNote(ms)) = note { Some(*ms) } else { None });
        let began_ms = past.calendar.as_ref().filter(|_| version >= VERSION_OF_0_4_0).map(|one| one.offset_ms);
        let enrolled_ms = enrolled.or(began_ms).unwrap_or(i64::MAX).min(config.enrolled_ms);
        let past = Past { dates, enrolled_ms, lacks_battery: !config.has_battery_clock, ..past };
        let is_spent = |note: &AnyNote| matches!(note, AnyNote::MergedStarts(MergedStartsNote(totals)) if !totals.holds_any(&past.stamps));
        let (spent, notes): (Vec<_>, Vec<_>) = notes.into_iter().partition(|(note, _)| is_spent(note));
        let notes_checksum = notes.iter().fold(0, |sum: u32, (_, slot)| sum.wrapping_add(slot.fingerprint));
        let mut recorded = notes
            .iter()
            .filter_map(|(note, _)| if let AnyNote::Checksum(Checksum(sum)) = note { Some(*sum) } else { None })
            .peekable();
        let notes_are_whole = if recorded.peek().is_some() {
            recorded.any(|sum| sum == notes_checksum)
        } else {
            store.damaged_records() == 0
        };
        let (clock, totals) = Clock::start(past, Epoch::new(random_of(seed)), now);
        let expiry_reports = config.expiry_reports;
        let mut core = Self::new(config, Vault::new(store, notes_checksum), clock, seed);
        core.common.vault.recover_shelf(shelf);
        core.common.vault.objects = objects;
        core.common.vault.resume_summary(summary, |id| pieces.get(&id).map_or(&[], Vec::as_slice));
        spent.into_iter().for_each(|(_, slot)| core.common.vault.erase(slot));
        surplus.into_iter().for_each(|record| core.common.vault.remove(record));
        outlined.into_iter().for_each(|(piece, outline)| core.common.vault.attach_outline(piece, outline));
        for (id, pieces) in pieces {
            core.recover_flow(id, pieces);
        }
        quarantined
            .into_iter()
            .for_each(|(id, held)| core.parts.decrees.quarantine.recover(id, held, &mut core.common.vault));
        core.parts.decrees.quarantine.recover_shared(&core.common.flows, &mut core.common.vault);
        damaged.into_iter().for_each(|(id, seq)| core.common.io().lose_to_damage(id, &(seq..seq + 1).into()));
        let is_owned = notes.iter().any(|(note, _)| matches!(note, AnyNote::Owner(_)));
        if !notes.iter().any(|(note, _)| matches!(note, AnyNote::FirstKeys(_))) {
            core.registrar().settle_first_keys(is_owned && notes_are_whole && version >= VERSION_OF_0_6_0);
        }
        let (notices, notes): (Vec<_>, Vec<_>) =
            notes.into_iter().partition(|(note, _)| matches!(note, AnyNote::Carried(CarriedNote { .. })));
        notes.into_iter().try_for_each(|(note, slot)| core.recover_note(note, slot))?;
        core.destination().finish_recovery();
        core.source().finish_recovery();
        let has_lost = !core.parts.inbox.is_enrolled() || !notes_are_whole;
        // Only a commit wins back room under the cap, and the first must have these few notes. So they may go beyond it.
        let permit = if (!is_owned || has_lost) && core.common.vault.store().limit() == Full::Disk {
            core.common.vault.permit_to_note(0).map_err(|_| OpenError::NoRoom)?
        } else {
            core.common.vault.overdraft()
        };
        if !is_owned {
            core.common.vault.write_note(&permit, &OwnerNote(core.common.me));
        }
        if has_lost {
            core.destination().recover_from_loss(&permit);
            if !is_owned && core.common.flows.is_empty() {
                core.source().note_empty_disk(&permit);
            }
        } else if version < FORMAT_VERSION
            && let Ok(permit) = core.common.vault.permit_to_free(32)
        {
            // A store with no room even for this must still open, since that is how it empties.
            core.parts.inbox.save_enrolment(&permit, &mut core.common.vault);
        }
        core.common.save_calendar();
        if enrolled.is_none()
            && core.common.clock.began_too_early()
            && let Ok(permit) = core.common.vault.permit_to_note(size_of::<i64>())
        {
            core.common.vault.write_note(&permit, &EnrolledNote(enrolled_ms));
        }
        // Without room for these, the bounds on some ages are only wider.
        if let Some(totals) = totals
            && let Ok(permit) = core.common.vault.permit_to_note(totals.to_bytes().len())
        {
            core.common.vault.write_note(&permit, &MergedStartsNote(totals));
        }
        core.parts.outbox.note_past(is_owned || has_lost);
        core.registrar().finish_recovering_decrees();
        core.common.meters.finish_recovery(&core.common.clock, &mut core.common.vault);
        core.write_missing_outlines();
        notices.into_iter().try_for_each(|(note, slot)| core.recover_note(note, slot))?;
        core.common.vault.sync();
        core.parts.outbox.set_expiry_reports(expiry_reports);
        Ok(core)
    }

    fn new(config: Config, vault: Vault, clock: Clock, seed: &[u8; 32]) -> Self {
        let common = Common::new(config, vault, clock, random_of(seed));
        let Common { me, epoch, .. } = common;
        Self {
            parts: Parts { inbox: Inbox::new(me, epoch), outbox: Outbox::new(me, epoch), decrees: Decrees::default() },
            relay: Relay::default(),
            objects: Objects::new(me, random_of(seed)),
            itinerary: Itinerary::default(),
            chores_at: common.now() + Duration::from_secs(20),
            common,
        }
    }

    /// Which pieces were spares, and how often each was split, was not written down. So every piece is now owed,
    /// and is as deep as it can have become.
    fn recover_flow(&mut self, id: FlowId, mut pieces: Vec<Held>) {
        // Damage to the record of a removal brings back what was removed.
        pieces.dedup_by(|one, other| (one.seq == other.seq).then(|| self.common.vault.remove(one.record)).is_some());
        for held in pieces.iter_mut().filter(|held| held.depth != NO_SHARE) {
            let age = Duration::from_millis(self.common.clock.age(held.stamp).most);
            held.depth = held.depth.max(self.common.tuning.policy.depth_limit(id.class, age).unwrap_or(0));
        }
        if self.common.keyring.is_for_me(id) {
            // Releases up to 0.3.0 stored no right to make mirrors there.
            pieces.iter_mut().for_each(|held| held.mirrors = mirrors_for(id.class));
        }
        let mut flow = Flow::recovered(id, pieces, self.common.now());
        if id.source == self.common.me {
            // An upload that a crash cut short was never accepted.
            let unfinished = flow
                .all()
                .filter(|held| held.origin != Origin::Received && !flow.held().contains(held.onward().end - 1));
            let unfinished: Ranges = unfinished.map(|held| held.seq).collect();
            flow.holdings.recover_embargo(&unfinished);
            flow.discard(&unfinished, Proof::NeverAccepted, &mut self.common.vault);
            flow.keep_all();
            for first in flow.all().filter(|held| held.is_first) {
                let last = flow.get(first.onward().end - 1);
                last.into_iter().for_each(|last| self.common.vault.list_again(id, first, last));
            }
        }
        *self.common.flows.open(id) = flow;
        self.common.dirty.insert(id);
        heard_alerts::note_stored(&mut self.common, id, &(0..u64::MAX).into());
    }

    /// Release 0.3.0 outlined only tasks, and damage can take one. They may have the room that a spare copy could.
    fn write_missing_outlines(&mut self) {
        for id in self.common.flows.keys().copied().filter(|id| id.source == self.common.me).collect::<Vec<_>>() {
            let mut unseen = self.common.flows[&id].held().clone();
            while !unseen.is_empty()
                && self.room().admit(id, Purpose::Copy, 0, OUTLINED_AT_ONCE as u64 * OUTLINE_BYTES).is_ok()
            {
                let some: Vec<Held> = self.common.flows[&id].among(&unseen).take(OUTLINED_AT_ONCE).copied().collect();
                unseen.remove(0..some.last().map_or(Seq::MAX, |last| last.seq + 1));
                some.into_iter().for_each(|held| self.common.vault.outline(id, held));
            }
        }
    }

    fn recover_note(&mut self, note: AnyNote, slot: NoteSlot) -> Result<(), OpenError> {
        match note {
            AnyNote::Inbox(note) => self.destination().recover_note(note, slot),
            AnyNote::Outbox(note) => self.source().recover_note(note, slot),
            AnyNote::Log(note) => match note.log() {
                Kind::Inbox => self.destination().recover_log_note(note, slot),
                Kind::Reports => self.source().recover_log_note(note, slot),
            },
            AnyNote::Checksum(Checksum(sum)) => self.common.vault.recover_notes_checksum(sum, slot),
            AnyNote::Owner(OwnerNote(owner)) if owner != self.common.me => return Err(OpenError::WrongOwner { owner }),
            AnyNote::Owner(_) | AnyNote::MergedStarts(_) | AnyNote::Enrolled(_) => {}
            AnyNote::Calendar(_) => self.common.recover_calendar(slot),
            AnyNote::Keeping(KeepingNote(id)) => match self.common.flows.get_mut(&id) {
                Some(flow) => flow.recover_keeping(slot),
                None => self.common.vault.erase(slot),
            },
            AnyNote::FlightPlan(plan) => self.itinerary.follow_plan(&mut self.common, &plan, slot),
            AnyNote::Carried(CarriedNote { serial, notice }) => {
                self.relay.recover_notice(&mut self.common, serial, &notice, slot)
            }
            AnyNote::Placeholder(_) | AnyNote::Grace(_) => self.common.vault.erase(slot),
            AnyNote::Decree(DecreeNote(decree)) => self.registrar().recover_decree(*decree, slot, false),
            AnyNote::Published(PublishedNote(decree)) => self.registrar().recover_decree(*decree, slot, true),
            AnyNote::Generation(GenerationNote(generation)) => self.registrar().recover_generation(generation, slot),
            AnyNote::FirstKeys(FirstKeysNote(keys)) => self.common.keyring.keep_to(keys),
            AnyNote::Introduced(note) => crate::introductions::recover(&mut self.common.io(), note, slot),
            AnyNote::RevokedKeys(page) => self.registrar().recover_revoked_keys(page, slot),
            AnyNote::RevocationPage(RevocationPageNote(page)) => self.registrar().recover_page(*page, slot),
            AnyNote::Dropped(dropped) => {
                self.parts.decrees.quarantine.recover_dropped(dropped, slot, &mut self.common.vault)
            }
            AnyNote::TurnedAway(TurnedAwayNote(sources)) => {
                self.parts.decrees.quarantine.recover_turned_away(sources, slot, &mut self.common.vault)
            }
            AnyNote::Meter(note) => self.common.meters.recover(note, slot, &mut self.common.vault),
            AnyNote::Demand(note) => self.objects.demands.recover(note, slot, &mut self.common.vault),
            AnyNote::Charter(note) => self.objects.recover(note, slot, &mut self.common),
            AnyNote::Outline(_) | AnyNote::DatedOutline(_) | AnyNote::Shared(_) | AnyNote::Part(_) => {
                unreachable!("these are set apart as the disk is read")
            }
        }
        Ok(())
    }
}
