//! The leaf as a source: accepting messages, asking how they ended, and reporting that.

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

use crate::flow::{OUTCOMES, OVERDUE, OwnFlow};
use crate::log::Unwritten;
use crate::store::{Message, Store};
use crate::sweep::Warnings;
use crate::{Event, MAX_BODY_BYTES, Refusal};

/// With so many flows open, a new start goes on with those of an earlier one, so that resets cannot fill the memory.
const MANY_FLOWS: usize = 8;
const ALERTS_APART: Duration = Duration::from_secs(1);
const ALERT_BURST: u32 = 30;
const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(20, 640);
/// The revocation of a post's old keys can come before the announcement of its new ones.
const NEW_KEYS_AWAITED_FOR: Duration = Duration::from_secs(3600);
const MOST_SPANS: usize = 40;
/// No question joins so many control messages that wait for one post.
const MANY_CONTROLS: u64 = 16;

/// What a start knows of a flow beside its books.
pub struct Progress {
    pub id: FlowId,
    /// No copy of a piece from here on has ever left.
    pub unsent_from: Seq,
    /// By the upper bounds on their ages, no post would deliver these.
    pub too_old: Ranges,
    pub warnings: Warnings,
    /// When the next question about its awaited messages is due, how many have gone, and the last of them.
    ask_at: Instant,
    times_asked: u8,
    question: Option<MessageId>,
    /// Since when its destination has had no keys in force.
    orphaned_at: Option<Instant>,
}

impl Progress {
    pub fn ask_afresh(&mut self, now: Instant) {
        (self.ask_at, self.times_asked) = (now, 0);
    }
}

#[derive(Default)]
pub struct Outbox {
    progress: Vec<Progress>,
    pub sweep_at: Instant,
    alerts_paid_until: Instant,
    /// A message has been stored since this was last taken.
    pub has_news: bool,
}

impl Outbox {
    pub fn progress(&mut self, flow: &OwnFlow) -> &mut Progress {
        let index = self.progress.iter().position(|it| it.id == flow.id).unwrap_or_else(|| {
            let (too_old, warnings, ask_at, times_asked, question, orphaned_at) = Default::default();
            self.progress.reserve_exact(1);
            self.progress.push(Progress {
                id: flow.id,
                unsent_from: flow.next,
                too_old,
                warnings,
                ask_at,
                times_asked,
                question,
                orphaned_at,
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
        let (now, valid, known) = (store.now(), store.keyring.other_posts(), store.keyring.posts());
        let choose = |posts: &[NodeId]| {
            let nearest = store.books.general.post.filter(|post| posts.contains(post)).or(posts.first().copied());
            to.or(nearest).filter(|post| posts.contains(post))
        };
        // An alert is not encrypted, so it can wait for a revoked post's successor.
        let post = choose(&valid).or(choose(&known).filter(|_| class == Class::Alert)).ok_or(Refusal::NoSuchPost)?;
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
        let may_ask = !is_under_way
            && store.keyring.revoked_up_to(to).is_none_or(|_| store.keyring.has_valid_keys(to))
            && controls.map(|it| it.stored.count()).sum::<u64>() < MANY_CONTROLS;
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
                store.begin_flow(new)?;
                self.progress.retain(|it| store.books.flow(it.id).is_some());
                new
            }
        };
        let own = store.books.flow(flow).ok_or(Unwritten::Broken)?;
        self.progress(own);
        let (id, floor) = (MessageId { flow, seq: own.next }, own.open.first().unwrap_or(own.next));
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
        self.progress.iter_mut().for_each(|it| it.warnings = Warnings::default());
    }

    /// Has destinations close the awaited messages. Call it only in a meeting, since that is where a leaf learns their ages.
    pub fn ask_for_outcomes<F: NorFlash>(&mut self, store: &mut Store<F>) -> Instant {
        let (now, mut deadline) = (store.now(), NEVER);
        let awaiting = Vec::from_iter(store.books.flows.iter().filter(|it| !it.awaited().is_empty()).map(|it| it.id));
        for id in awaiting {
            let Some(flow) = store.books.flow(id) else { continue };
            let &mut Progress { mut ask_at, mut times_asked, question, .. } = self.progress(flow);
            let orphaned_at = &mut self.progress(flow).orphaned_at;
            *orphaned_at = store.keyring.has_revoked_end(&id).then(|| orphaned_at.unwrap_or(now));
            if let Some(at) = orphaned_at.map(|at| at + NEW_KEYS_AWAITED_FOR) {
                if now < at {
                    deadline = deadline.min(at);
                } else {
                    _ = store.amend_flow(id, OwnFlow::abandon);
                }
                continue;
            } else if ask_at <= now {
                let age = store.clock.age(Stamp::first_hand(flow.awaited_since.unwrap_or(0)));
                let oldest_s = u32::try_from(age.most.div_ceil(1000)).ok().filter(|_| !age.guessed).unwrap_or(u32::MAX);
                let awaited = flow.awaited();
                let spans = awaited.iter().take(MOST_SPANS).map(|range| {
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

    /// Takes a destination's answer to that.
    pub fn hear_outcomes<F: NorFlash>(&mut self, store: &mut Store<F>, word: &Verified) -> Result<(), Unwritten> {
        let id = word.notice().0.flow;
        let open = |store: &Store<F>| store.books.flow(id).map(|flow| flow.open.count());
        let before = open(store);
        store.amend_flow(id, |flow, most| flow.conclude(word.tally(), true, most))?;
        // The next gaps need not wait.
        for progress in self.progress.iter_mut().filter(|it| it.id == id && open(store) < before) {
            progress.ask_afresh(store.now());
            (progress.question, self.has_news) = (None, true);
        }
        Ok(())
    }

    /// The next report that the application has yet to read.
    pub fn next_report<F: NorFlash>(&mut self, store: &mut Store<F>) -> Option<Event> {
        let flow = store.books.flows.iter_mut().find(|flow| flow.unread.iter().any(|it| !it.is_empty()))?;
        let (unread, outcome) = flow.unread.iter_mut().zip(OUTCOMES).find(|(unread, _)| !unread.is_empty())?;
        let (range, id) = (unread.split_lowest(1).iter().next()?, flow.id);
        flow.is_unsaved = true;
        flow.needs_sweep |= flow.unread[OVERDUE].is_empty() && self.progress(flow).warnings.rest.is_some();
        store.save_later();
        Some(Event::Report { first: MessageId { flow: id, seq: range.start }, count: range.end - range.start, outcome })
    }
}

/// Tells a post that has lost its disk which of a flow's messages are surely newer than that loss.
pub fn vouch<F: NorFlash>(store: &mut Store<F>, query: Query, asked: Stamp) -> Control {
    let mut newer = Ranges::default();
    store.each_message(&mut |message, clock| {
        let (question, age) = clock.ages_together(asked, message.stamp());
        let is_newer = query.loss.is_some_and(|(_, ago_ms)| question.plus(ago_ms).is_surely_older_than(age));
        (message.id.flow == query.flow && is_newer).then(|| newer.insert_one(message.id.seq));
        newer = newer.split_lowest(MOST_SPANS);
        true
    });
    let voucher = Voucher { since_loss: vec![(query.flow.epoch, newer)], ..Voucher::default() };
    Control::Vouched { query, voucher, hindsight: Trailing(None) }
}

/// A leaf knows the date only from its parents, so it seals none.
pub fn head(lifetime_ms: u32, floor: Seq) -> Head {
    let (len, first, order, mark, retry, accepted_s, extensions) = Default::default();
    Head { lifetime_ms, floor, len, first, order, mark, retry, accepted_s, seal: SealKind::Tag, extensions }
}
