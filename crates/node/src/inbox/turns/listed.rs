//! Tasks that a device has seen listed, and has not had. The task that listed them may end first, and an issuer that has
//! lost its disk lists them no more. So the device remembers them, and new tasks wait as if they had listed them.

use embermesh_bundle::wire_struct;
use embermesh_clock::{Age, Stamp};
use embermesh_vault::{Note, NoteSlot};
use embermesh_wire::piece::{Order, Span};
use embermesh_wire::rules::first_starts;

use std::collections::BTreeMap;

use embermesh_bundle::{Epoch, FlowId, NodeId, Ranges, Seq, Wire};

use super::precedence::Candidate;
use crate::flow::Held;
use crate::inbox::books::issuers::Descent;
use crate::inbox::clerk::Clerk;

/// Of one issuer. The first to be noted hold a new task up, whatever is missing after them.
const MOST_LISTINGS: usize = 32;
/// Time for a task that waits to pass them as `skipped`.
const KEPT_PAST_THE_END_MS: u64 = 60_000;

/// Some missing tasks, as a later one described them.
#[derive(Clone, Debug)]
pub struct Listing {
    /// The flow of that later task.
    by: FlowId,
    /// The starts that its issuer knew of.
    knew: Vec<Epoch>,
    pub stamp: Stamp,
    issued_s: u32,
    span: Span,
}
wire_struct!(Listing { by, knew, stamp, issued_s, span });

impl Listing {
    fn flow(&self) -> FlowId {
        self.span.flow(self.by)
    }
}

/// One issuer's tasks that have been listed, and have not come.
#[derive(Clone, Debug)]
pub struct ListedNote(pub Vec<Listing>);
wire_struct!(ListedNote { 0 });

impl Note for ListedNote {
    const TAG: u8 = 83;

    fn steady_ms(&self) -> Option<u64> {
        self.0.iter().map(|one| one.stamp.at).max()
    }
}

#[derive(Default)]
pub struct Listings {
    by_issuer: BTreeMap<NodeId, (Vec<Listing>, NoteSlot)>,
}

/// The messages of `span` that begin with one of `pieces`.
fn cut(span: Span, pieces: &Ranges) -> impl Iterator<Item = Span> {
    let (start, each) = (span.pieces().start, u64::from(span.pieces_each.max(1)));
    let parts = pieces.iter().map(move |range| {
        let [from, to] = [range.start, range.end].map(|seq| (seq - start).div_ceil(each));
        Span { first: start + from * each, messages: (to - from) as u16, ..span }
    });
    parts.filter(|part| part.messages > 0)
}

impl Listings {
    /// Notes the live tasks that are missing of those that an arriving one lists.
    pub fn note_listed(&mut self, clerk: &mut Clerk, by: FlowId, order: &Order, age: Age) {
        let (known, stamp) = (self.listings_of(by.source), clerk.io.clock.stamp(age));
        let mut new = Vec::new();
        for span in order.after.iter().filter(|span| u64::from(span.ends_in_s) * 1000 > age.least) {
            let noted = known.iter().filter(|one| one.flow() == span.flow(by)).map(|one| one.span.pieces());
            let missing = clerk.missing_among(span.flow(by), span).without(&noted.collect());
            new.extend(cut(*span, &missing).take(MOST_LISTINGS.saturating_sub(known.len() + new.len())));
        }
        if !new.is_empty() {
            // The tasks of a start that was left out would wait for later ones.
            let knew = first_starts(Descent::of(by, order, false).earlier.into_iter(), usize::MAX);
            let listing = |span| Listing { by, knew: knew.clone(), stamp, issued_s: order.issued_s, span };
            self.save_listings(clerk, by.source, known.iter().cloned().chain(new.into_iter().map(listing)).collect());
        }
    }

    /// What `task` would have listed, had its issuer not lost it. One that is here speaks for itself.
    pub fn listed_before(&self, clerk: &Clerk, id: FlowId, task: &Held, claim: &Candidate) -> Vec<Span> {
        let order = &claim.order;
        let is_before = |start| clerk.books.ledgers.get(&id).is_some_and(|ledger| ledger.vouching.is_before(start));
        let may_be_earlier = |one: &&Listing| {
            let is_of_its_start = one.flow() == id || one.by == id;
            let was_unknown = !is_of_its_start && !one.knew.contains(&id.epoch) && !is_before(one.by.epoch);
            // A retry was sealed by a later start, so its list may lack what its own start knew.
            was_unknown || (claim.is_retry && (is_of_its_start || claim.descent.names(one.flow().epoch)))
        };
        let mut spans = Vec::new();
        for one in self.listings_of(id.source).iter().filter(may_be_earlier) {
            let mut others = claim.lists(id, one.flow());
            others.insert(if one.flow() == id { task.seq..Seq::MAX } else { 0..0 });
            // A span's times count from the acceptance of the task that has it.
            let ends_ms =
                u64::from(one.span.ends_in_s) * 1000 + clerk.io.proven_age_of(task.stamp, Some(order.issued_s));
            let ends_ms = ends_ms.saturating_sub(clerk.io.proven_age_of(one.stamp, Some(one.issued_s)));
            let (theirs, own) = clerk.io.clock.ages_together(one.stamp, task.stamp);
            let earlier_ms = if theirs.guessed { u64::MAX } else { theirs.most.saturating_sub(own.least) };
            let [ends_in_s, earlier_s] =
                [ends_ms, earlier_ms].map(|ms| u32::try_from(ms.div_ceil(1000)).unwrap_or(u32::MAX));
            let oldest_s = one.span.oldest_s.saturating_add(earlier_s);
            let span = Span { epoch: Some(one.flow().epoch), ends_in_s, oldest_s, ..one.span };
            spans.extend(cut(span, &clerk.missing_among(one.flow(), &span).without(&others)));
        }
        spans
    }

    pub fn tidy_all(&mut self, clerk: &mut Clerk) {
        for issuer in self.by_issuer.keys().copied().collect::<Vec<_>>() {
            self.tidy_listed(clerk, issuer);
        }
    }

    /// Forgets those that have had their turn, or are over.
    pub fn tidy_listed(&mut self, clerk: &mut Clerk, issuer: NodeId) {
        let is_awaited = |one: &&Listing| {
            let ends_ms = u64::from(one.span.ends_in_s) * 1000 + KEPT_PAST_THE_END_MS;
            !clerk.is_past(one.flow(), &one.span) && clerk.io.proven_age_of(one.stamp, Some(one.issued_s)) < ends_ms
        };
        let awaited: Vec<Listing> = self.listings_of(issuer).iter().filter(is_awaited).cloned().collect();
        if awaited.len() < self.listings_of(issuer).len() {
            self.save_listings(clerk, issuer, awaited);
        }
    }

    pub fn recover_listed(&mut self, clerk: &mut Clerk, listings: Vec<Listing>, slot: NoteSlot) {
        let needless = match listings.first() {
            Some(first) => self.by_issuer.insert(first.by.source, (listings, slot)).map(|(_, other)| other),
            None => Some(slot),
        };
        needless.into_iter().for_each(|slot| clerk.io.vault.erase(slot));
    }

    fn listings_of(&self, issuer: NodeId) -> &[Listing] {
        self.by_issuer.get(&issuer).map_or(&[], |(listings, _)| listings)
    }

    /// With no room for the note, they are remembered until this start ends.
    fn save_listings(&mut self, clerk: &mut Clerk, issuer: NodeId, listings: Vec<Listing>) {
        let (_, mut slot) = self.by_issuer.remove(&issuer).unwrap_or_default();
        if listings.is_empty() {
            return clerk.io.vault.erase(slot);
        }
        if let Ok(permit) = clerk.io.vault.permit_to_note(listings.to_bytes().len()) {
            clerk.io.vault.rewrite_note(&permit, &mut slot, &ListedNote(listings.clone()));
        }
        self.by_issuer.insert(issuer, (listings, slot));
    }
}
