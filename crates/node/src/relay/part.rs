//! The relay's part of a flow: where each piece stands with each neighbour.
//!
//! A piece is *active* when it is up to this node to move it. It stops being so while a neighbour in earshot
//! answers for it, and becomes so again when that neighbour is lost. So each connected chain of holders has
//! exactly one that acts, and a break is mended by the node next to it.

use embermesh_bundle::{Class, FlowId, Instant, NodeId, Ranges, Seq};
use embermesh_store::RecordId;
use embermesh_vault::{NoteSlot, Vault};
use embermesh_wire::piece::NO_SHARE;
use embermesh_wire::{Purpose, SharedNotice};

use super::exchange::Exchange;
use super::patience::NextReceipt;
use super::queries::{OpenQuestion, QueryTimers};
use super::rush::RushPart;
use crate::expiring::{DatedRanges, ExpiringRanges};
use crate::flow::{Flow, Held, Holdings, Proof};
use crate::invariants::{Broken, require, require_within};
use crate::neighbour::Stall;

/// A mirror partner that is out of earshot.
#[derive(Debug)]
pub struct Absence {
    pub peer: NodeId,
    pub pieces: Ranges,
    /// When to stop waiting for it and find another.
    pub until: Instant,
}

/// What a source tells its relay of a piece that it has just accepted.
pub struct OwnPiece {
    pub may_split: bool,
    pub may_be_mirrored: bool,
    pub is_fresh: bool,
    /// An earlier try may have left copies abroad.
    pub is_retry: bool,
}

#[derive(Debug, Default)]
pub struct RelayPart {
    /// The part of `kept`, or at their destination of `alone`, that may still be given a new mirror.
    pub(super) repairable: Ranges,
    /// They wait at their destination, and at the last chores no neighbour in earshot had them.
    pub(super) alone: Ranges,
    /// This node keeps them, and a notice has said that their destination has them in doubt.
    pub(super) in_doubt: Ranges,
    /// Theirs is the only copy in motion: it has gone nowhere since it was accepted, or since a sole copy brought it.
    pub(super) sole_copy: Ranges,
    /// Young readings, which go ahead of any backlog.
    pub(super) fresh: Ranges,
    /// These copies have just made way for others, so they are no longer to count as seen.
    pub(super) evicted: Ranges,
    /// A hub left these on this sensor, for another to collect.
    pub(super) cached: Ranges,
    /// Carriers have had these readings from this sensor over a narrow link, the last of them at that time.
    pub(super) lifted: DatedRanges,
    /// Known to be still wanted since the present route appeared.
    pub(super) still_wanted: Ranges,
    pub(super) rush: Option<Box<RushPart>>,
    /// A go-ahead for these has just passed, so nobody else is sending them.
    pub(super) cleared: ExpiringRanges,
    pub(super) asked: Option<OpenQuestion>,
    /// At the depth limit, which rises with age.
    pub(super) spent: DatedRanges,
    /// The part of `spent` that has no share of the copies at all.
    pub(super) no_share: Ranges,
    /// The destination signed for these, unread or refused.
    pub(super) attested: DatedRanges,
    /// The part of a file that is attested, and so is sent nowhere unless a query shows that it is wanted.
    pub(super) at_destination: Ranges,
    /// Another post's, for bodies that this one keeps for its application.
    pub(super) others_receipt: Option<SharedNotice>,
    pub(super) receipt: NextReceipt,
    pub(super) stall: Option<Stall>,
    pub(super) query_timers: QueryTimers,
    /// Since when offers have been put off for another neighbour's, with nothing arriving.
    pub(super) put_off_since: Option<Instant>,
    /// This node's seals have been refused, so it seals each piece afresh with the keys that it has now.
    pub(super) reseals: bool,
    /// When its seals were last refused, unless the destination has taken a piece from this node since.
    pub(super) seals_refused_at: Option<Instant>,
    /// Their seals may be of no use. A relay takes a copy with another seal in their place, and a source expects a refusal.
    pub(super) outdated: Ranges,
    /// Their seals were refused at that time, so they rest.
    pub(super) disowned: DatedRanges,
    /// How many such rests have ended since the last news of either end's keys.
    pub(super) rests: u8,
    pub(super) exchanges: Vec<Exchange>,
    pub(super) absences: Vec<Absence>,
    /// A next hop in rounds had custody of these when it was lost. No more of them get a mirror before that time.
    pub(super) left_behind: DatedRanges,
    pub(super) keeping: NoteSlot,
    pub(super) lingers_until: Option<Instant>,
    pub(super) alarm: Option<Instant>,
}

impl RelayPart {
    /// Every piece is taken to be at its depth limit.
    pub fn recovered(holdings: &Holdings) -> Self {
        Self {
            no_share: holdings.all().filter(|held| held.depth == NO_SHARE).map(|held| held.seq).collect(),
            spent: DatedRanges { pieces: holdings.held().clone(), at: Instant::ZERO },
            ..Self::default()
        }
    }

    pub fn in_doubt(&self) -> &Ranges {
        &self.in_doubt
    }

    pub fn receipt(&self) -> NextReceipt {
        self.receipt
    }

    pub fn sole_copy(&self) -> &Ranges {
        &self.sole_copy
    }

    pub fn no_share(&self) -> &Ranges {
        &self.no_share
    }

    /// Whether the destination has lately signed for that piece of a file.
    pub fn is_at_destination(&self, seq: u64) -> bool {
        self.at_destination.contains(seq)
    }

    pub fn exchanges(&self) -> &[Exchange] {
        &self.exchanges
    }

    pub fn absences(&self) -> &[Absence] {
        &self.absences
    }

    pub fn seals_refused_at(&self) -> Option<Instant> {
        self.seals_refused_at
    }

    pub fn handle_evicted(&mut self, pieces: &Ranges) {
        self.evicted.add(pieces);
    }

    /// These copies were of no use, so a go-ahead that they had does not pass to those that replace them.
    pub fn void_go_ahead(&mut self, pieces: &Ranges) {
        self.cleared.subtract(pieces);
    }

    /// `holdings` no longer has the pieces that are `removed`.
    pub fn handle_removed(&mut self, removed: &Ranges, holdings: &Holdings, vault: &mut Vault) {
        let marks = [&mut self.repairable, &mut self.alone, &mut self.in_doubt];
        let hints = [
            &mut self.sole_copy,
            &mut self.fresh,
            &mut self.cached,
            &mut self.lifted.pieces,
            &mut self.still_wanted,
            &mut self.at_destination,
            &mut self.spent.pieces,
            &mut self.no_share,
            &mut self.outdated,
            &mut self.left_behind.pieces,
            &mut self.disowned.pieces,
        ];
        marks.into_iter().chain(hints).for_each(|set| set.subtract(removed));
        for exchange in &mut self.exchanges {
            // What was on its way may have arrived, and then the neighbour needs the notice.
            exchange.has.add(&exchange.open(|_| true).intersection(removed));
            exchange.withdraw(removed);
        }
        self.absences.retain_mut(|absence| {
            absence.pieces.subtract(removed);
            !absence.pieces.is_empty()
        });
        if holdings.kept().is_empty() {
            vault.erase(std::mem::take(&mut self.keeping));
        }
    }

    pub fn check(&self, id: FlowId, me: NodeId, ends_here: bool, holdings: &Holdings) -> Result<(), Broken> {
        let (held, kept, spent) = (("held", holdings.held()), ("kept", holdings.kept()), ("spent", &self.spent.pieces));
        let of_held = [
            ("sole_copy", &self.sole_copy),
            ("fresh", &self.fresh),
            ("cached", &self.cached),
            ("lifted", &self.lifted.pieces),
            ("in_doubt", &self.in_doubt),
            ("at_destination", &self.at_destination),
            ("outdated", &self.outdated),
            ("disowned", &self.disowned.pieces),
            spent,
        ];
        of_held.into_iter().try_for_each(|set| require_within(set, held))?;
        require_within(("no_share", &self.no_share), spent)?;
        require_within(("alone", &self.alone), held)?;
        let in_need = if ends_here { ("alone", &self.alone) } else { kept };
        require_within(("repairable", &self.repairable), in_need)?;
        self.absences.iter().try_for_each(|absence| require_within(("absence", &absence.pieces), kept))?;
        if id.source != me {
            require(self.keeping.is_written() != holdings.kept().is_empty(), "the disk says whether this is a mirror")?;
        }
        for exchange in &self.exchanges {
            require_within(("succeeds", &exchange.succeeds), ("has", &exchange.has))?;
            require(
                exchange.succeeds.intersection(holdings.custody()).is_empty(),
                "custody is here or with a successor",
            )?;
            for transfer in &exchange.transfers {
                require_within(("wanted", &transfer.wanted), ("open", &transfer.open))?;
                require_within(("open", &transfer.open), held)?;
                require(
                    transfer.open.intersection(holdings.embargoed()).is_empty(),
                    "nothing leaves before it is synced",
                )?;
            }
        }
        Ok(())
    }
}

impl Flow {
    pub fn is_stalled(&self) -> bool {
        self.relay.stall.is_some()
    }

    pub fn note_own_piece(&mut self, seq: Seq, piece: OwnPiece) {
        self.note_share(seq, 0, piece.may_split);
        let optional = [
            (&mut self.relay.repairable, piece.may_be_mirrored),
            (&mut self.relay.fresh, piece.is_fresh),
            (&mut self.relay.sole_copy, !piece.is_retry),
        ];
        optional.into_iter().filter(|(_, applies)| *applies).for_each(|(set, _)| set.insert_one(seq));
    }

    /// Puts a piece that its source has written again in the place of a lost one. Returns the record that stood there.
    pub fn refill(&mut self, held: Held, may_split: bool) -> Option<RecordId> {
        let (old, piece) = (self.holdings.replace(held), Ranges::from(held.seq..held.seq + 1));
        if old.is_none() {
            self.holdings.insert_own(held);
        }
        if !self.relay.exchanges.iter().any(|exchange| exchange.succeeds.contains(held.seq)) {
            self.holdings.take_custody(&piece);
        }
        self.relay.repairable.add(&self.holdings.set_mirrors(&piece, |_| held.mirrors));
        self.relay.spent.pieces.subtract(&piece);
        self.set_share(held.seq, held.depth, may_split);
        old
    }

    /// Fresh readings go newest first. Once the air is short, that would leave the oldest on one disk until it is stale.
    pub fn send_oldest_first(&mut self) {
        self.relay.fresh = Ranges::default();
    }

    /// The note in `slot` says that this node is a mirror of the flow.
    pub fn recover_keeping(&mut self, slot: NoteSlot) {
        self.keep_all();
        self.relay.keeping = slot;
    }

    pub fn mark_outdated(&mut self, pieces: &Ranges) {
        self.relay.outdated.add(pieces);
    }

    /// One end has new keys, so the pieces whose seals were refused may now be taken.
    pub fn end_rests(&mut self) {
        (self.relay.disowned.pieces, self.relay.rests) = Default::default();
        self.relay.exchanges.iter_mut().for_each(|exchange| exchange.refusals.unproven = None);
    }

    /// These pieces are to be sent again, whatever their destination has said of them.
    pub(super) fn resume(&mut self, pieces: &Ranges) {
        self.relay.in_doubt.subtract(pieces);
    }

    /// Makes a source forget the copies that are abroad, and returns the pieces that it must take up again.
    pub(super) fn start_afresh(&mut self, id: FlowId) -> Ranges {
        self.resume(&self.in_doubt());
        self.relay.query_timers = QueryTimers::default();
        let pieces = self.sendable().without(&self.relay.at_destination);
        pieces.iter().flatten().for_each(|seq| self.holdings.set_depth(seq, 0));
        let RelayPart { spent, no_share, outdated, repairable, exchanges, .. } = &mut self.relay;
        [&mut spent.pieces, no_share].into_iter().for_each(|set| set.subtract(&pieces));
        [outdated, repairable].into_iter().for_each(|set| set.add(&pieces));
        exchanges.iter_mut().for_each(|exchange| exchange.refusals.unproven = None);
        for exchange in exchanges.iter_mut().filter(|one| !one.is_with_destination(id)) {
            let kept = exchange.mirroring().union(&exchange.keeps_old).intersection(&pieces);
            exchange.forget(&pieces);
            exchange.keeps_old.add(&kept);
        }
        pieces
    }

    /// Becomes a keeper of everything here. Each piece may be given at least one new mirror.
    pub fn keep_all(&mut self) {
        self.relay.repairable = self.held().clone();
        self.holdings.keep(&self.relay.repairable);
    }

    /// Deletes pieces that nobody needs any more, and all memory of them.
    pub fn release(&mut self, pieces: &Ranges, proof: Proof, vault: &mut Vault) {
        let is_receipt = matches!(proof, Proof::Notice(notice) if notice.notice().0.flow.class == Class::Task);
        if matches!(proof, Proof::Notice(_)) && !self.held().intersection(pieces).is_empty() {
            self.relay.receipt.handle_signed_word();
        }
        if is_receipt {
            // A full device takes only the task whose turn it is, and now that is the next.
            self.relay.exchanges.iter_mut().for_each(|exchange| exchange.refusals.resume(Purpose::Forward));
        }
        self.discard(pieces, proof, vault);
        self.relay.exchanges.iter_mut().for_each(|exchange| exchange.forget(pieces));
    }

    /// Records how much of a share of the copies piece `seq` now has.
    pub(super) fn note_share(&mut self, seq: Seq, depth: u8, may_split: bool) {
        if !may_split {
            self.relay.spent.pieces.insert_one(seq);
        }
        if depth == NO_SHARE {
            self.relay.no_share.insert_one(seq);
        }
    }

    pub(super) fn rest(&mut self, pieces: &Ranges, now: Instant) {
        if !pieces.is_empty() {
            self.relay.disowned = DatedRanges { pieces: self.relay.disowned.pieces.union(pieces), at: now };
        }
    }

    pub(super) fn note_lifted(&mut self, pieces: &Ranges, now: Instant) {
        let pieces = pieces.intersection(self.held());
        if !pieces.is_empty() {
            self.relay.lifted.pieces.add(&pieces);
            self.relay.lifted.at = now;
        }
    }

    pub fn sendable(&self) -> Ranges {
        let mut sendable = self.mirrorable();
        for doubted in [&self.relay.in_doubt, self.destination.in_doubt()] {
            sendable.subtract(doubted);
        }
        sendable
    }

    /// What is in doubt goes no further, but needs its two disks for as long as the doubt lasts.
    pub(super) fn mirrorable(&self) -> Ranges {
        self.sound().without(self.embargoed())
    }

    /// The pieces that are neither damaged nor resting.
    pub(super) fn sound(&self) -> Ranges {
        self.held().without(self.damaged()).without(&self.relay.disowned.pieces)
    }

    /// The pieces that no neighbour in earshot has promised to keep.
    pub fn on_one_disk(&self) -> Ranges {
        self.relay.exchanges.iter().fold(self.sendable(), |alone, exchange| alone.without(&exchange.promised()))
    }

    pub fn active(&self) -> Ranges {
        let mut active = self.sendable().without(&self.relay.at_destination);
        self.listed_by_post().into_iter().for_each(|listed| active.subtract(listed));
        for exchange in &self.relay.exchanges {
            active.subtract(&exchange.succeeds);
            active.subtract(&exchange.answers_for);
            for transfer in exchange.transfers.iter().filter(|one| one.purpose.moves_custody()) {
                active.subtract(&transfer.open);
            }
        }
        active
    }

    pub(super) fn listed_by_post(&self) -> Option<&Ranges> {
        self.relay.rush.as_ref()?.listed.as_ref()
    }

    /// The cached pieces that nobody has since asked this node to answer for.
    pub(super) fn only_cached(&self) -> Ranges {
        self.relay.cached.without(self.custody()).without(self.kept())
    }

    /// Makes this node the custodian of `pieces`, whatever it had arranged for them before.
    ///
    /// A hand-off that is under way is void too. Otherwise two nodes that gave each other the same piece could
    /// both be released by the other's answer.
    pub(super) fn take_custody(&mut self, pieces: &Ranges, mut new_round: impl FnMut() -> u32) {
        self.holdings.take_custody(pieces);
        for exchange in &mut self.relay.exchanges {
            exchange.succeeds.subtract(pieces);
            exchange.answers_for.subtract(pieces);
            if !exchange.open(Purpose::moves_custody).intersection(pieces).is_empty() {
                exchange.transfers.retain(|transfer| !transfer.purpose.moves_custody());
                exchange.round = new_round();
            }
        }
    }

    pub fn exchange(&self, peer: NodeId) -> Option<&Exchange> {
        self.relay.exchanges.iter().find(|exchange| exchange.peer == peer)
    }

    pub(super) fn exchange_mut(&mut self, peer: NodeId) -> Option<&mut Exchange> {
        self.relay.exchanges.iter_mut().find(|exchange| exchange.peer == peer)
    }

    /// The exchange with `peer`, begun in `round` if there is none.
    pub fn open_exchange(&mut self, peer: NodeId, round: u32) -> &mut Exchange {
        let index = self.relay.exchanges.iter().position(|exchange| exchange.peer == peer).unwrap_or_else(|| {
            self.relay.exchanges.reserve_exact(1);
            self.relay.exchanges.push(Exchange::new(peer, round));
            self.relay.exchanges.len() - 1
        });
        &mut self.relay.exchanges[index]
    }
}
