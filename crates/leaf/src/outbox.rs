//! The leaf as a source: accepting messages, ending their lifetimes, asking how they ended, and reporting that.

use alloc::vec;
use alloc::vec::Vec;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Backoff, Class, FlowId, Instant, MAX_LIFETIME, MessageId, NodeId, Ranges, Seq, Wire};
use embermesh_clock::Stamp;
use embermesh_hop::timing::NEVER;
use embermesh_keyring::{Timing, Verified};
use embermesh_wire::control::{Control, QUESTION_LIFETIME, Query, Trailing, Voucher};
use embermesh_wire::piece::{Head, SealKind, Span};

use crate::books::{DELIVERED, EXPIRED, IN_DOUBT, OUTCOMES, OVERDUE, OwnFlow};
use crate::log::Unwritten;
use crate::store::{Message, Store};
use crate::{Event, MAX_BODY_BYTES, Refusal};

/// With so many flows open, a new start goes on with those of an earlier one, so that resets cannot fill the memory.
const MANY_FLOWS: usize = 8;
const ALERTS_APART: Duration = Duration::from_secs(1);
const ALERT_BURST: u32 = 30;
/// A sweep reads all that is stored.
const SWEEPS_APART: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(20, 640);
const MOST_SPANS: usize = 16;
/// No question joins so many control messages that wait for one post.
const MANY_CONTROLS: u64 = 16;

/// What a start knows of a flow beside its books.
pub struct Progress {
    pub id: FlowId,
    /// No copy of a piece from here on has ever left.
    pub unsent_from: Seq,
    /// By the upper bounds on their ages, no post would deliver these.
    pub too_old: Ranges,
    /// When the next question about its awaited messages is due, how many have gone, and the last of them.
    ask_at: Instant,
    times_asked: u8,
    question: Option<MessageId>,
}

#[derive(Default)]
pub struct Outbox {
    progress: Vec<Progress>,
    sweep_at: Instant,
    alerts_paid_until: Instant,
    /// A message has been stored since this was last taken.
    pub has_news: bool,
}

impl Outbox {
    pub fn progress(&mut self, flow: &OwnFlow) -> &mut Progress {
        let index = self.progress.iter().position(|it| it.id == flow.id).unwrap_or_else(|| {
            let (too_old, ask_at, times_asked, question) = Default::default();
            self.progress.push(Progress {
                id: flow.id,
                unsent_from: flow.next,
                too_old,
                ask_at,
                times_asked,
                question,
            });
            self.progress.len() - 1
        });
        &mut self.progress[index]
    }

    pub fn submit<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        (to, class): (Option<NodeId>, Class),
        lifetime: Duration,
        body: &[u8],
    ) -> Result<MessageId, Refusal> {
        let (now, posts) = (store.now(), store.keyring.other_posts());
        let nearest = store.books.post.filter(|post| posts.contains(post)).or(posts.first().copied());
        let post = to.or(nearest).filter(|post| posts.contains(post)).ok_or(Refusal::NoSuchPost)?;
        if body.len() > MAX_BODY_BYTES {
            return Err(Refusal::TooLarge);
        } else if !(Duration::from_secs(1)..=MAX_LIFETIME).contains(&lifetime) {
            return Err(Refusal::BadLifetime);
        } else if class == Class::Alert && self.alerts_paid_until - now >= ALERTS_APART * ALERT_BURST {
            return Err(Refusal::RateLimited);
        }
        let id = self.store(store, (post, class), lifetime, body)?;
        if class == Class::Alert {
            self.alerts_paid_until = self.alerts_paid_until.max(now) + ALERTS_APART;
        }
        Ok(id)
    }

    pub fn send_control<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        to: NodeId,
        control: &Control,
    ) -> Result<MessageId, Unwritten> {
        let body = control.to_bytes();
        let lifetime = if Control::is_secret(&body) { MAX_LIFETIME } else { QUESTION_LIFETIME };
        self.store(store, (to, Class::Control), lifetime, &body)
    }

    /// Sends a question, unless the `last` of its kind has yet to arrive, or many others wait.
    pub fn ask<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        to: NodeId,
        last: Option<MessageId>,
        question: &Control,
    ) -> Option<MessageId> {
        let controls = store.books.flows.iter().filter(|it| (it.id.destination, it.id.class) == (to, Class::Control));
        let is_under_way =
            last.is_some_and(|id| controls.clone().any(|it| it.id == id.flow && it.stored.contains(id.seq)));
        let may_ask = !is_under_way && controls.map(|it| it.stored.count()).sum::<u64>() < MANY_CONTROLS;
        may_ask.then(|| self.send_control(store, to, question).ok())?
    }

    fn store<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        (destination, class): (NodeId, Class),
        lifetime: Duration,
        body: &[u8],
    ) -> Result<MessageId, Unwritten> {
        let new = FlowId { destination, source: store.me(), class, epoch: store.epoch };
        let is_alike = |it: &&OwnFlow| it.id == FlowId { epoch: it.id.epoch, ..new };
        let latest = store.books.flows.iter().rfind(is_alike).map(|it| it.id);
        let busy = store.books.flows.iter().filter(|it| !it.is_over()).count();
        let flow = match latest.filter(|&id| id == new || busy >= MANY_FLOWS) {
            Some(id) => id,
            None => {
                store.amend(|books, _| {
                    // This start's own stay, since they have its next numbers.
                    books.flows.retain(|it| !it.is_over() || it.id.epoch == new.epoch);
                    books.flows.push(OwnFlow::new(new));
                })?;
                self.progress.retain(|it| store.books.flow(it.id).is_some());
                new
            }
        };
        let own = store.books.flow(flow).ok_or(Unwritten::Broken)?;
        self.progress(own);
        let (id, floor) = (MessageId { flow, seq: own.next }, own.open().first().unwrap_or(own.next));
        let lifetime_s = lifetime.as_millis().div_ceil(1000) as u32;
        let timing = (class == Class::Alert).then(|| Timing::new(&head(0, 0), store.clock.uptime(), false));
        let at = store.clock.steady_ms();
        store.put(&Message { id, above_floor: id.seq - floor, at, lifetime_s, timing, body: body.to_vec() })?;
        (self.sweep_at, self.has_news) = (self.sweep_at.min(store.now() + lifetime), true);
        Ok(id)
    }

    /// The clock has learnt something of the time for which the leaf was off.
    pub fn review_ages(&mut self) {
        self.sweep_at = Instant::ZERO;
    }

    /// Warns of the messages whose lifetimes seem to be over, and lets go of those whose surely are. Returns when to look again.
    pub fn sweep<F: NorFlash>(&mut self, store: &mut Store<F>) -> Instant {
        let now = store.now();
        if now < self.sweep_at {
            return self.sweep_at;
        }
        #[derive(Default)]
        struct Ends {
            too_old: Ranges,
            overdue: Ranges,
            over: Ranges,
            oldest: Option<u64>,
        }
        let mut all = Vec::from_iter(store.books.flows.iter().map(|flow| (flow.id, Ends::default())));
        let mut soonest_ms = u64::MAX;
        store.each_message(&mut |message, clock| {
            let Some((_, ends)) = all.iter_mut().find(|(id, _)| *id == message.id.flow) else { return true };
            let (seq, age, lifetime_ms) =
                (message.id.seq, clock.age(message.stamp()), u64::from(message.lifetime_ms()));
            let waits = [
                (&mut ends.too_old, if age.guessed { u64::MAX } else { lifetime_ms.saturating_sub(age.most) }),
                (&mut ends.overdue, clock.until_overdue_ms(message.stamp(), message.lifetime_ms())),
                (&mut ends.over, lifetime_ms.saturating_sub(age.least)),
            ];
            for (set, wait_ms) in waits {
                if wait_ms == 0 { set.insert_one(seq) } else { soonest_ms = soonest_ms.min(wait_ms) }
            }
            if ends.over.contains(seq) {
                ends.oldest = Some(ends.oldest.map_or(message.at, |oldest| oldest.min(message.at)));
            }
            true
        });
        let is_saved = store.amend(|books, _| {
            for (flow, (_, ends)) in books.flows.iter_mut().zip(&all) {
                if flow.id.class == Class::Control {
                    flow.close(&ends.over);
                } else {
                    flow.warn(&ends.overdue);
                    ends.oldest.into_iter().for_each(|since| flow.give_up(&ends.over, since));
                }
            }
        });
        for (flow, (_, ends)) in store.books.flows.iter().zip(all) {
            let progress = self.progress(flow);
            if ends.oldest.is_some() {
                (progress.ask_at, progress.times_asked) = (now, 0);
            }
            let is_changed = progress.too_old != ends.too_old;
            progress.too_old = ends.too_old;
            self.has_news |= is_changed;
        }
        let wait = Duration::from_millis(if is_saved.is_ok() { soonest_ms } else { 0 });
        self.sweep_at = now + wait.max(SWEEPS_APART);
        self.sweep_at
    }

    /// Has destinations close the awaited messages. Call it only in a meeting, since that is where a leaf learns their ages.
    pub fn ask_for_outcomes<F: NorFlash>(&mut self, store: &mut Store<F>) -> Instant {
        let (now, mut deadline) = (store.now(), NEVER);
        let awaiting = Vec::from_iter(store.books.flows.iter().filter(|it| !it.awaited.is_empty()).map(|it| it.id));
        for id in awaiting {
            let Some(flow) = store.books.flow(id) else { continue };
            let &mut Progress { mut ask_at, mut times_asked, question, .. } = self.progress(flow);
            if ask_at <= now {
                let age = store.clock.age(Stamp::first_hand(flow.awaited_since));
                let oldest_s = u32::try_from(age.most.div_ceil(1000)).ok().filter(|_| !age.guessed).unwrap_or(u32::MAX);
                let spans = flow.awaited.iter().take(MOST_SPANS).map(|range| {
                    let messages = u16::try_from(range.end - range.start).unwrap_or(u16::MAX);
                    Span { epoch: None, first: range.start, messages, pieces_each: 1, ends_in_s: 0, oldest_s }
                });
                let asked = self.ask(store, id.destination, question, &Control::close(id, spans.collect()));
                ask_at = now + ASK_AGAIN_AFTER.wait(times_asked) / if asked.is_some() { 1 } else { 4 };
                times_asked = times_asked.saturating_add(asked.is_some().into());
                for it in self.progress.iter_mut().filter(|it| it.id == id) {
                    (it.ask_at, it.times_asked, it.question) = (ask_at, times_asked, asked.or(question));
                }
            }
            deadline = deadline.min(ask_at);
        }
        deadline
    }
}

/// Takes a destination's word of one of the leaf's flows.
pub fn conclude<F: NorFlash>(store: &mut Store<F>, word: &Verified, is_an_answer: bool) -> Result<(), Unwritten> {
    let (id, tally) = (word.notice().0.flow, word.tally());
    store.amend(|books, _| {
        let Some(flow) = books.flow_mut(id) else { return };
        let open = flow.open();
        let [delivered, expired, in_doubt] =
            [&tally.delivered, &tally.expired, &tally.in_doubt].map(|it| it.intersection(&open));
        if id.class != Class::Control {
            let unread = &mut flow.unread.0;
            unread[IN_DOUBT].add(&in_doubt.without(&flow.doubted));
            // No warning may follow a final report, even if a reset has them both read again.
            [OVERDUE, IN_DOUBT].into_iter().for_each(|kind| unread[kind].subtract(&delivered.union(&expired)));
            unread[DELIVERED].add(&delivered);
            unread[EXPIRED].add(&expired);
            flow.doubted.add(&in_doubt);
        }
        // What is in doubt can still be delivered, until its destination has been asked to close it.
        let given_up = if is_an_answer { in_doubt.intersection(&flow.awaited) } else { Ranges::default() };
        flow.close(&tally.closed().union(&given_up));
    })
}

/// The next report that the application has yet to read.
pub fn next_report<F: NorFlash>(store: &mut Store<F>) -> Option<Event> {
    let report = store.books.flows.iter_mut().find_map(|flow| {
        let (unread, outcome) = flow.unread.0.iter_mut().zip(OUTCOMES).find(|(unread, _)| !unread.is_empty())?;
        let range = unread.split_lowest(1).iter().next()?;
        Some(Event::Report {
            first: MessageId { flow: flow.id, seq: range.start },
            count: range.end - range.start,
            outcome,
        })
    })?;
    store.save_later();
    Some(report)
}

/// Tells a post that has lost its disk which of a flow's messages are surely newer than that loss.
pub fn vouch<F: NorFlash>(store: &mut Store<F>, query: Query, asked: Stamp) -> Control {
    let mut newer = Ranges::default();
    store.each_message(&mut |message, clock| {
        let (question, age) = clock.ages_together(asked, message.stamp());
        let is_newer = query.loss.is_some_and(|(_, ago_ms)| question.plus(ago_ms).is_surely_older_than(age));
        (message.id.flow == query.flow && is_newer).then(|| newer.insert_one(message.id.seq));
        true
    });
    let voucher =
        Voucher { since_loss: vec![(query.flow.epoch, newer.split_lowest(MOST_SPANS))], ..Voucher::default() };
    Control::Vouched { query, voucher, hindsight: Trailing(None) }
}

/// A leaf knows the date only from its parents, so it seals none.
pub fn head(lifetime_ms: u32, floor: Seq) -> Head {
    let (len, first, order, mark, retry, accepted_s, extensions) = Default::default();
    Head { lifetime_ms, floor, len, first, order, mark, retry, accepted_s, seal: SealKind::Tag, extensions }
}
