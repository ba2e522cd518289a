//! What a node holds of one flow, and where each piece stands with each neighbour.
//!
//! A piece is *active* when it is up to this node to move it. It stops being so while a neighbour in earshot
//! answers for it, and becomes so again when that neighbour is lost. So each connected chain of holders has
//! exactly one that acts, and a break is mended by the node next to it.

mod aside;
mod exchange;
mod holdings;
mod refusals;

use std::collections::BTreeMap;
use std::ops::{Deref, Range};
use std::time::Duration;

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Seq};
use embermesh_store::RecordId;

use crate::clock::Stamp;
use crate::expiring::ExpiringRanges;
use crate::invariants::{Broken, require, require_within};
use crate::notes::{Origin, StoredPiece};
use crate::piece::{NO_SHARE, Retried};
use crate::relay::{OpenQuestion, QueryTimers, Stall};
use crate::vault::{NoteSlot, Ticket, Vault};
use crate::wire::Purpose;

pub use exchange::{Answered, Exchange};
pub use holdings::{Holdings, Proof};

pub type Flows = BTreeMap<FlowId, Box<Flow>>;

/// The index entry of one stored piece.
#[derive(Clone, Copy, Debug)]
pub struct Held {
    pub seq: Seq,
    pub stamp: Stamp,
    pub record: RecordId,
    pub lifetime_ms: u32,
    /// See [`Head::date_s`](crate::piece::Head::date_s).
    pub date_s: u32,
    /// Pieces from this one to the end of its message.
    pub to_end: u32,
    pub bytes: u16,
    pub is_first: bool,
    pub retried: Retried,
    pub origin: Origin,
    pub depth: u8,
    pub mirrors: u8,
}

impl Held {
    pub fn new(stored: &StoredPiece, record: RecordId, bytes: usize) -> Self {
        let piece = &stored.piece;
        let message = piece.head.message(piece.seq);
        Self {
            seq: piece.seq,
            stamp: stored.stamp,
            record,
            lifetime_ms: piece.head.lifetime_ms,
            date_s: piece.head.date_s(),
            to_end: (message.end - piece.seq) as u32,
            bytes: bytes as u16,
            is_first: piece.seq == message.start,
            retried: Retried::of(piece.head.retry),
            origin: stored.origin,
            depth: piece.travel.depth,
            mirrors: piece.travel.mirrors,
        }
    }

    /// This piece and the rest of its message.
    pub fn onward(&self) -> Range<Seq> {
        self.seq..self.seq + u64::from(self.to_end)
    }
}

/// Pieces of which something was found to be true, and when.
#[derive(Debug, Default)]
pub struct DatedRanges {
    pub pieces: Ranges,
    pub at: Instant,
}

/// A mirror partner that is out of earshot.
#[derive(Debug)]
pub struct Absence {
    pub peer: NodeId,
    pub pieces: Ranges,
    /// When to stop waiting for it and find another.
    pub until: Instant,
}

#[derive(Debug, Default)]
pub struct Flow {
    pub holdings: Holdings,
    /// The part of `kept`, or at their destination of `alone`, that may still be given a new mirror.
    pub repairable: Ranges,
    /// They wait at their destination, and at the last chores no neighbour in earshot had them.
    pub alone: Ranges,
    /// Their destination has them in doubt.
    pub in_doubt: Ranges,
    /// Their source has raised `overdue`.
    pub overdue: Ranges,
    /// Too old by the wall clocks, which may yet be put right. They are kept, but their chain is not checked.
    pub too_old: Ranges,
    /// Theirs is the only copy in motion: it has gone nowhere since it was accepted, or since a sole copy brought it.
    pub sole_copy: Ranges,
    /// Young readings, which go ahead of any backlog.
    pub fresh: Ranges,
    /// These copies have just made way for others, so they are no longer to count as seen.
    pub evicted: Ranges,
    /// A hub left these on this sensor, for another to collect.
    pub cached: Ranges,
    /// Known to be still wanted since the present route appeared.
    pub still_wanted: Ranges,
    /// A go-ahead for these has just passed, so nobody else is sending them.
    pub cleared: ExpiringRanges,
    pub asked: Option<OpenQuestion>,
    /// At the depth limit, which rises with age.
    pub spent: DatedRanges,
    /// The part of `spent` that has no share of the copies at all.
    pub no_share: Ranges,
    /// The destination signed for these, unread or refused.
    pub attested: DatedRanges,
    /// The part of a file that is attested, and so is sent nowhere unless a query shows that it is wanted.
    pub at_destination: Ranges,
    pub stall: Option<Stall>,
    pub query_timers: QueryTimers,
    /// Since when offers have been put off for another neighbour's, with nothing arriving.
    pub put_off_since: Option<Instant>,
    /// This node's seals have been refused, so it seals each piece afresh with the keys that it has now.
    pub reseals: bool,
    /// When its seals were last refused, unless the destination has taken a piece from this node since.
    pub seals_refused_at: Option<Instant>,
    /// Their seals may be of no use. A relay takes a copy with another seal in their place, and a source expects a refusal.
    pub outdated: Ranges,
    /// Their seals were refused at that time, so they rest.
    pub disowned: DatedRanges,
    /// How many such rests have ended since the last news of either end's keys.
    pub rests: u8,
    pub exchanges: Vec<Exchange>,
    pub absences: Vec<Absence>,
    pub keeping: NoteSlot,
    /// Covers everything stored for this flow so far.
    pub written: Ticket,
    pub sweep_at: Option<Instant>,
    /// The last sweep had to leave expired entries, because the inbox had not been read.
    pub has_lapsed_entries: bool,
    pub lingers_until: Option<Instant>,
    pub alarm: Option<Instant>,
}

/// Anyone may read a flow's holdings as its own.
impl Deref for Flow {
    type Target = Holdings;

    fn deref(&self) -> &Holdings {
        &self.holdings
    }
}

impl Flow {
    /// A flow of `pieces`, which are in order, all owed, and all at their depth limit.
    pub fn recovered(pieces: Vec<Held>, now: Instant) -> Self {
        let holdings = Holdings::recovered(pieces);
        Self {
            no_share: holdings.all().filter(|held| held.depth == NO_SHARE).map(|held| held.seq).collect(),
            spent: DatedRanges { pieces: holdings.held().clone(), at: Instant::ZERO },
            holdings,
            sweep_at: Some(now),
            ..Self::default()
        }
    }

    /// Becomes a keeper of everything here. Each piece may be given at least one new mirror.
    pub fn keep_all(&mut self) {
        self.repairable = self.held().clone();
        self.holdings.keep(&self.repairable);
    }

    /// Deletes pieces, but remembers what neighbours have to do with them.
    pub fn discard(&mut self, pieces: &Ranges, proof: Proof, vault: &mut Vault) {
        self.discard_with(pieces, proof, vault, |held, vault| vault.remove(held.record));
    }

    /// The same, but each piece's record is left to `dispose`.
    pub fn discard_with(
        &mut self,
        pieces: &Ranges,
        proof: Proof,
        vault: &mut Vault,
        mut dispose: impl FnMut(Held, &mut Vault),
    ) {
        let removed = self.holdings.remove(pieces, proof, |held| dispose(held, vault));
        let marks = [&mut self.repairable, &mut self.alone, &mut self.overdue, &mut self.in_doubt, &mut self.too_old];
        let hints = [
            &mut self.sole_copy,
            &mut self.fresh,
            &mut self.cached,
            &mut self.still_wanted,
            &mut self.at_destination,
            &mut self.spent.pieces,
            &mut self.no_share,
            &mut self.outdated,
            &mut self.disowned.pieces,
        ];
        marks.into_iter().chain(hints).for_each(|set| set.subtract(&removed));
        for exchange in &mut self.exchanges {
            // What was on its way may have arrived, and then the neighbour needs the notice.
            exchange.has.add(&exchange.open(|_| true).intersection(&removed));
            exchange.withdraw(&removed);
        }
        self.absences.retain_mut(|absence| {
            absence.pieces.subtract(&removed);
            !absence.pieces.is_empty()
        });
        if self.kept().is_empty() {
            vault.erase(std::mem::take(&mut self.keeping));
        }
    }

    /// Deletes pieces that nobody needs any more, and all memory of them.
    pub fn release(&mut self, pieces: &Ranges, proof: Proof, vault: &mut Vault) {
        let is_receipt = matches!(proof, Proof::Notice(notice) if notice.notice().0.flow.class == Class::Task);
        if is_receipt {
            // A full device takes only the task whose turn it is, and now that is the next.
            self.exchanges.iter_mut().for_each(|exchange| exchange.refusals.resume(Purpose::Forward));
        }
        self.discard(pieces, proof, vault);
        self.exchanges.iter_mut().for_each(|exchange| exchange.forget(pieces));
    }

    /// Checks which combinations of a piece's sets are legal, beyond those that [`Holdings`] states.
    pub fn check(&self, id: FlowId, me: NodeId) -> Result<(), Broken> {
        self.holdings.check(id.destination == me)?;
        let (held, kept, spent) = (("held", self.held()), ("kept", self.kept()), ("spent", &self.spent.pieces));
        let of_held = [
            ("too_old", &self.too_old),
            ("sole_copy", &self.sole_copy),
            ("fresh", &self.fresh),
            ("cached", &self.cached),
            ("in_doubt", &self.in_doubt),
            ("at_destination", &self.at_destination),
            ("outdated", &self.outdated),
            ("disowned", &self.disowned.pieces),
            spent,
        ];
        of_held.into_iter().try_for_each(|set| require_within(set, held))?;
        require_within(("no_share", &self.no_share), spent)?;
        require_within(("alone", &self.alone), held)?;
        let in_need = if id.destination == me { ("alone", &self.alone) } else { kept };
        require_within(("repairable", &self.repairable), in_need)?;
        require_within(("overdue", &self.overdue), kept)?;
        self.absences.iter().try_for_each(|absence| require_within(("absence", &absence.pieces), kept))?;
        if id.source == me {
            require_within(held, kept)?;
        } else {
            require(self.keeping.is_written() != self.kept().is_empty(), "the disk says whether this is a mirror")?;
            require(self.embargoed().is_empty() && self.overdue.is_empty(), "only a source embargoes or warns")?;
        }
        for exchange in &self.exchanges {
            require_within(("succeeds", &exchange.succeeds), ("has", &exchange.has))?;
            require(exchange.succeeds.intersection(self.custody()).is_empty(), "custody is here or with a successor")?;
            for transfer in &exchange.transfers {
                require_within(("wanted", &transfer.wanted), ("open", &transfer.open))?;
                require_within(("open", &transfer.open), held)?;
                require(transfer.open.intersection(self.embargoed()).is_empty(), "nothing leaves before it is synced")?;
            }
        }
        Ok(())
    }

    /// Records how much of a share of the copies piece `seq` now has.
    pub fn note_share(&mut self, seq: Seq, depth: u8, may_split: bool) {
        if !may_split {
            self.spent.pieces.insert_one(seq);
        }
        if depth == NO_SHARE {
            self.no_share.insert_one(seq);
        }
    }

    pub fn sendable(&self) -> Ranges {
        self.mirrorable().without(&self.in_doubt)
    }

    /// What is in doubt goes no further, but needs its two disks for as long as the doubt lasts.
    pub fn mirrorable(&self) -> Ranges {
        self.sound().without(self.embargoed())
    }

    /// The pieces that are neither damaged nor resting.
    pub fn sound(&self) -> Ranges {
        self.held().without(self.damaged()).without(&self.disowned.pieces)
    }

    /// The pieces that no neighbour in earshot has promised to keep.
    pub fn on_one_disk(&self) -> Ranges {
        self.exchanges.iter().fold(self.sendable(), |alone, exchange| alone.without(&exchange.promised()))
    }

    pub fn active(&self) -> Ranges {
        let mut active = self.sendable().without(&self.at_destination);
        for exchange in &self.exchanges {
            active.subtract(&exchange.succeeds);
            active.subtract(&exchange.answers_for);
            for transfer in exchange.transfers.iter().filter(|one| one.purpose.moves_custody()) {
                active.subtract(&transfer.open);
            }
        }
        active
    }

    /// The cached pieces that nobody has since asked this node to answer for.
    pub fn only_cached(&self) -> Ranges {
        self.cached.without(self.custody()).without(self.kept())
    }

    /// Makes this node the custodian of `pieces`, whatever it had arranged for them before.
    ///
    /// A hand-off that is under way is void too. Otherwise two nodes that gave each other the same piece could
    /// both be released by the other's answer.
    pub fn take_custody(&mut self, pieces: &Ranges, mut new_round: impl FnMut() -> u32) {
        self.holdings.take_custody(pieces);
        for exchange in &mut self.exchanges {
            exchange.succeeds.subtract(pieces);
            exchange.answers_for.subtract(pieces);
            if !exchange.open(Purpose::moves_custody).intersection(pieces).is_empty() {
                exchange.transfers.retain(|transfer| !transfer.purpose.moves_custody());
                exchange.round = new_round();
            }
        }
    }

    pub fn exchange(&self, peer: NodeId) -> Option<&Exchange> {
        self.exchanges.iter().find(|exchange| exchange.peer == peer)
    }

    pub fn exchange_mut(&mut self, peer: NodeId) -> Option<&mut Exchange> {
        self.exchanges.iter_mut().find(|exchange| exchange.peer == peer)
    }

    /// The exchange with `peer`, begun in `round` if there is none.
    pub fn open_exchange(&mut self, peer: NodeId, round: u32) -> &mut Exchange {
        let index = self.exchanges.iter().position(|exchange| exchange.peer == peer).unwrap_or_else(|| {
            self.exchanges.reserve_exact(1);
            self.exchanges.push(Exchange::new(peer, round));
            self.exchanges.len() - 1
        });
        &mut self.exchanges[index]
    }

    pub fn sweep_by(&mut self, at: Instant) {
        // The lower bound on an age leaves out a millisecond.
        (at + Duration::from_millis(1)).bring_forward(&mut self.sweep_at);
    }
}
