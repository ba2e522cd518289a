//! What a parent brings for the leaf itself: tasks, control messages, and offers and queries about those.

use alloc::sync::Arc;
use alloc::vec::Vec;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Class, FlowId, Malformed, MessageId, NodeId, Ranges, Seq};
use embermesh_clock::Stamp;
use embermesh_keyring::plain_body;
use embermesh_wire::control::Control;
use embermesh_wire::piece::Piece;
use embermesh_wire::{
    Answer, Errand, Notice, Offer, Pending, Query, Reason, Record, RunHeader, RunReader, SharedNotice, Tally,
};

use crate::MAX_BODY_BYTES;
use crate::inbox::Inbox;
use crate::issuer::Issuer;
use crate::outbox::{Outbox, vouch};
use crate::store::Store;
use crate::turns::{Task, Word};

const MOST_CONTROL_FLOWS: usize = 12;
/// With three sets of this many ranges, a notice still fits a leaf's own message.
const MOST_RANGES: usize = 24;

/// The control messages that this start has obeyed. Each can be obeyed twice, so this is not written.
#[derive(Default)]
pub struct Obeyed(Vec<(FlowId, Tally)>);

pub struct Taker<'a, F> {
    pub store: &'a mut Store<F>,
    pub inbox: &'a mut Inbox,
    pub outbox: &'a mut Outbox,
    pub obeyed: &'a mut Obeyed,
}

impl<F: NorFlash> Taker<'_, F> {
    pub fn hear_offer(&mut self, offer: &Offer) -> Record {
        let (flow, mut answer) = (offer.terms.flow, Answer { offered_bytes: offer.bytes, ..Answer::new(offer.terms) });
        let mut missing = offer.pieces.without(&self.inbox.here(self.store, flow));
        let settled = self.take_settled(flow, &mut missing);
        answer.wanted = missing.iter().flatten().take(self.inbox.room(flow, missing.first())).collect();
        match missing.without(&answer.wanted) {
            rest if rest.is_empty() => answer.refuse(Reason::Needless, &settled),
            rest => answer.refuse(Reason::StoreFull, &rest),
        }
        Record::Answer(answer)
    }

    pub fn hear_query(
        &mut self,
        Query { flow, mut pieces, is_entrusted, .. }: Query,
    ) -> impl Iterator<Item = Record> + use<F> {
        self.take_settled(flow, &mut pieces);
        // What waits here is on no disk, so its holders must go on keeping it.
        let no_room = pieces.extract(&self.inbox.here(self.store, flow));
        let pending = (!no_room.is_empty()).then(|| {
            self.as_record(
                self.store
                    .keyring
                    .sign_pending(flow, Pending { stored: Ranges::default(), no_room, blocked_below: None }),
            )
        });
        let reply = (!pieces.is_empty())
            .then(|| if is_entrusted { Record::Returned { flow, pieces } } else { Record::GoAhead { flow, pieces } });
        pending.into_iter().chain(reply)
    }

    /// Returns the refusal, if there is one. Only a notice tells the giver of anything else.
    pub fn hear_run(&mut self, header: RunHeader, mut run: RunReader) -> Result<Option<Record>, Malformed> {
        let (flow, mut answer) = (header.terms.flow, Answer::new(header.terms));
        let transit_ms = self.store.now().as_millis().saturating_sub(header.takers_ms);
        while let Some((piece, mut age)) = run.next_piece()? {
            age.most = age.most.saturating_add(transit_ms);
            let mut new = Ranges::from(piece.seq..piece.seq + 1).without(&self.inbox.here(self.store, flow));
            self.take_settled(flow, &mut new);
            if !new.is_empty() && self.take(flow, piece, self.store.clock.stamp(age)).is_none() {
                // Its giver keeps what is refused so, and a better copy or a decree may come.
                answer.refuse(Reason::StoreFull, &new);
            }
        }
        Ok(answer.refused.is_some().then_some(Record::Answer(answer)))
    }

    /// One that cannot tell all tells of the tasks from `first` on, and of as many before them as fit.
    pub fn notice_of(&self, flow: FlowId, first: Seq) -> Record {
        let mut tally = self.tally(flow);
        for set in [&mut tally.delivered, &mut tally.expired, &mut tally.in_doubt] {
            let earlier = set.iter().take_while(|range| range.end <= first).count();
            let excess = set.iter().len().saturating_sub(MOST_RANGES);
            set.split_lowest(earlier.min(excess));
        }
        self.as_record(self.sign(flow, tally))
    }

    fn as_record(&self, notice: Notice) -> Record {
        Record::Notice(SharedNotice(Arc::new(notice)).sent_by(self.store.keyring.me()))
    }

    fn sign(&self, flow: FlowId, tally: Tally) -> Notice {
        let given_up_below = tally.in_doubt.last().map_or(0, |last| last + 1);
        self.store.keyring.sign_notice(flow, tally.truncated(MOST_RANGES), given_up_below)
    }

    fn tally(&self, flow: FlowId) -> Tally {
        match flow.class {
            Class::Task => self
                .store
                .books
                .issuer(flow.source)
                .ledgers
                .into_iter()
                .find(|it| it.start == flow.epoch)
                .map(|it| it.tally),
            _ => self.obeyed.0.iter().find(|(id, _)| *id == flow).map(|(_, tally)| tally.clone()),
        }
        .unwrap_or_default()
    }

    /// Takes out of `pieces` those that have an outcome, and has the parent told of it.
    fn take_settled(&mut self, flow: FlowId, pieces: &mut Ranges) -> Ranges {
        let settled = pieces.extract(&self.tally(flow).arrived());
        settled.first().into_iter().for_each(|first| self.inbox.news.add(flow, first));
        settled
    }

    fn take(&mut self, flow: FlowId, mut piece: Piece, stamp: Stamp) -> Option<()> {
        let Store { keyring, clock, .. } = &mut *self.store;
        keyring.find_key(&flow, &mut piece);
        let is_whole = piece.head.first.is_none() && piece.head.is_understood() && piece.head.port().is_none();
        (is_whole && keyring.is_genuine(&flow, &piece)).then_some(())?;
        let (id, body) = (MessageId { flow, seq: piece.seq }, plain_body(&piece)?.into_owned());
        let dated = clock.allow_for_date(stamp, piece.head.date_s(), false);
        if flow.class == Class::Control {
            self.obey(flow.source, &body, dated)?;
            self.note_obeyed(id, piece.head.floor);
            return Some(());
        }
        let is_in_time = clock.age(stamp).most < piece.head.lifetime_ms.into();
        (flow.class == Class::Task && keyring.is_post(flow.source) && is_in_time && body.len() <= MAX_BODY_BYTES)
            .then_some(())?;
        let (errand, head) = (Errand::of(id, &piece.head), piece.head);
        let (lifetime_ms, floor, retried_s) =
            (head.lifetime_ms, head.floor, head.retry.map(|retry| retry.booked_s_ago));
        self.inbox
            .hold(Task {
                id,
                stamp,
                dated,
                lifetime_ms,
                floor,
                order: head.order?,
                retried_s,
                errand,
                body: Some(body),
                is_held: false,
            })
            .then_some(())
    }

    fn note_obeyed(&mut self, MessageId { flow, seq }: MessageId, floor: u64) {
        let mut tally = self.tally(flow);
        tally.raise_floor(floor);
        tally.delivered.insert_one(seq);
        self.obeyed.0.retain(|(id, _)| *id != flow);
        self.obeyed.0.truncate(MOST_CONTROL_FLOWS - 1);
        self.obeyed.0.insert(0, (flow, tally.truncated(MOST_RANGES)));
        self.inbox.news.add(flow, seq);
    }

    /// `None` if it has to come again.
    fn obey(&mut self, sender: NodeId, body: &[u8], sent: Stamp) -> Option<()> {
        let me = self.store.me();
        let has_ledger = |flow: FlowId| flow.class == Class::Task && self.store.keyring.is_post(sender);
        let [is_from, is_to] =
            [(sender, me), (me, sender)].map(|ends| move |flow: FlowId| (flow.source, flow.destination) == ends);
        let answer = match Control::read(body) {
            Ok(Control::Close { flow, spans, errands }) if is_from(flow) => {
                let pieces: Ranges = spans.iter().map(|span| span.pieces()).collect();
                let tally = if has_ledger(flow) {
                    self.inbox.close(self.store, flow, (&spans, &errands.0.unwrap_or_default()), sent).ok()?;
                    self.tally(flow).about(&pieces)
                } else {
                    // A source with no roster cannot know that a leaf takes nothing else.
                    Tally { expired: pieces, ..Tally::default() }
                };
                Control::Outcomes(SharedNotice(Arc::new(self.sign(flow, tally))))
            }
            Ok(Control::NameTasks { flow, pieces }) if is_from(flow) => {
                let Tally { delivered, mut expired, mut in_doubt, .. } =
                    self.tally(flow).about(&pieces).truncated(MOST_RANGES / 2);
                let books = &self.store.books;
                if !books.issuer(sender).errands.is_empty() || !books.general.errands.is_empty() {
                    // Their errands went with the issuer's disk, so any of them may have been a repeat.
                    in_doubt.add(&core::mem::take(&mut expired));
                }
                Control::TasksNamed { flow, delivered, expired, in_doubt }
            }
            Ok(Control::Vouch { query, .. }) if is_to(query.flow) && query.tasks.iter().len() <= MOST_RANGES => {
                vouch(self.store, query, sent)
            }
            Ok(Control::Floor { flow, floor, .. })
                if is_from(flow)
                    && has_ledger(flow)
                    && self.store.books.issuer(sender).ledger(flow.epoch).is_some() =>
            {
                let raise = |issuer: &mut Issuer, now| issuer.ledger_mut(flow.epoch, now).tally.raise_floor(floor);
                return self.store.amend_issuer(sender, raise).ok();
            }
            Ok(Control::Vouched { query, voucher, hindsight }) if is_from(query.flow) => {
                self.inbox.holdups.hear_word(Word { query, voucher, hindsight: hindsight.0.unwrap_or_default() });
                return Some(());
            }
            Ok(Control::Outcomes(notice)) if is_to(notice.0.flow) => {
                let Some(word) = self.store.keyring.verify_notice(&notice) else { return Some(()) };
                return self.outbox.hear_outcomes(self.store, &word).ok();
            }
            _ => return (!Control::is_of_a_later_release(body)).then_some(()),
        };
        self.outbox.ask(self.store, sender, None, &answer).map(drop)
    }
}
