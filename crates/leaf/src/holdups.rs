//! What a leaf asks and tells the issuers whose tasks it holds back. Each issuer has its own, so none waits for another.

use alloc::vec::Vec;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Backoff, Epoch, FlowId, Instant, MessageId, NodeId, Ranges};
use embermesh_hop::timing::NEVER;
use embermesh_wire::control::{Control, Holdup, Query, Trailing};
use embermesh_wire::piece::Span;

use crate::outbox::Outbox;
use crate::store::Store;
use crate::turns::Word;

const ASK_AGAIN_AFTER: Backoff = Backoff::from_secs(20, 640);
/// A task that has waited so long has its issuer told what for.
const NAMED_AFTER: Duration = Duration::from_secs(8);
/// An issuer forgets that after a day, or with its disk.
const NAMED_AGAIN_AFTER: Backoff = Backoff::from_secs(60, 3600);
/// What has found no room is tried again after this long.
pub const STALL: Duration = Duration::from_secs(5);

/// A task that waits for those that are `blocking`, which are from that `start`.
pub struct Held {
    pub task: MessageId,
    pub start: Epoch,
    pub blocking: Ranges,
    pub needs_word: bool,
}

/// The question about the first task that needs its issuer's word.
struct Asking {
    query: Query,
    message: Option<MessageId>,
    times: u8,
    again_at: Instant,
}

/// What the issuer has been told of the first task that is held up.
struct Naming {
    told: Holdup,
    /// When it was last told, or else when the wait began.
    since: Instant,
    message: Option<MessageId>,
    repeats: u8,
}

struct Dealings {
    issuer: NodeId,
    asking: Option<Asking>,
    word: Option<Word>,
    naming: Option<Naming>,
    /// When a task of this issuer was last held back.
    held_at: Instant,
}

#[derive(Default)]
pub struct Holdups(Vec<Dealings>);

impl Holdups {
    pub fn word_of(&self, issuer: NodeId) -> Option<&Word> {
        self.0.iter().find(|it| it.issuer == issuer)?.word.as_ref()
    }

    pub fn hear_word(&mut self, word: Word) {
        // A word that was given to an earlier start may be older than an erasure.
        let answers = |it: &Asking| (it.query.flow, it.query.start) == (word.query.flow, word.query.start);
        if let Some(dealings) = self.0.iter_mut().find(|it| it.asking.as_ref().is_some_and(answers)) {
            dealings.word = Some(word);
        }
    }

    /// `held` has all the tasks that wait, with each flow's in order. Returns when to call it again.
    pub fn review<F: NorFlash>(&mut self, store: &mut Store<F>, outbox: &mut Outbox, held: &[Held]) -> Instant {
        let (now, mut deadline) = (store.now(), NEVER);
        for issuer in held.iter().map(|it| it.task.flow.source) {
            if self.0.iter().all(|it| it.issuer != issuer) {
                self.0.reserve_exact(1);
                self.0.push(Dealings { issuer, asking: None, word: None, naming: None, held_at: now });
            }
        }
        for dealings in &mut self.0 {
            let issuer = dealings.issuer;
            let mut own = held.iter().filter(|it| it.task.flow.source == issuer);
            let here = |flow| Ranges::from_iter(held.iter().filter(|it| it.task.flow == flow).map(|it| it.task.seq));
            let first = own.clone().next();
            // All that are in doubt are named at once, or an operator would find them one by one.
            let doubted = own.clone().filter(|it| it.needs_word && first.is_some_and(|first| first.start == it.start));
            let doubted = Ranges::from_iter(doubted.flat_map(|it| it.blocking.iter()));
            if let Some(flow) = own.find(|it| it.needs_word).map(|it| it.task.flow) {
                deadline = deadline.min(dealings.ask(store, outbox, flow, here(flow)));
            }
            if let Some(first) = first {
                dealings.held_at = now;
                deadline = deadline.min(dealings.name(store, outbox, (first, &doubted), here(first.task.flow)));
            } else if dealings.naming.take().is_some_and(|it| !it.told.is_empty()) {
                outbox.ask(store, issuer, None, &Control::HeldUp(Holdup::default()));
            }
        }
        // A task that was given back for want of memory may come again, and need the same word.
        self.0.retain(|it| now - it.held_at < NAMED_AGAIN_AFTER.wait(u8::MAX));
        deadline
    }
}

impl Dealings {
    fn ask<F: NorFlash>(&mut self, store: &mut Store<F>, outbox: &mut Outbox, flow: FlowId, tasks: Ranges) -> Instant {
        let (now, issuer) = (store.now(), store.books.issuer(flow.source));
        let ago_ms = |then| store.clock.ages_together(then, store.clock.stamp(Default::default())).0.least;
        let loss = issuer.horizon_of(flow.epoch).map(|it| (it.at, ago_ms(it)));
        let query = Query { flow, tasks, start: store.epoch, last_run: issuer.last_run, loss };
        let subject = |it: &Query| (it.flow, it.last_run, it.loss.map(|(at, _)| at));
        let is_same =
            |it: &Asking| subject(&it.query) == subject(&query) && it.query.tasks.first() >= query.tasks.first();
        let last = self.asking.take();
        let message = last.as_ref().and_then(|it| it.message);
        let (mut times, mut again_at) = last.filter(is_same).map_or((0, now), |it| (it.times, it.again_at));
        let mut asked = None;
        if again_at <= now {
            let question =
                Control::Vouch { query: query.clone(), can_wait: Trailing(Some(true)), runs: Trailing(None) };
            asked = outbox.ask(store, flow.source, message, &question);
            again_at = now + if asked.is_some() { ASK_AGAIN_AFTER.wait(times) } else { STALL };
            times = times.saturating_add(asked.is_some().into());
        }
        self.asking = Some(Asking { query, message: asked.or(message), times, again_at });
        again_at
    }

    /// Tells the issuer which tasks hold up its others, so that an operator can cancel them.
    fn name<F: NorFlash>(
        &mut self,
        store: &mut Store<F>,
        outbox: &mut Outbox,
        (held, doubted): (&Held, &Ranges),
        here: Ranges,
    ) -> Instant {
        let (now, issuer) = (store.now(), self.issuer);
        let span = |range: core::ops::Range<u64>| {
            let messages = u16::try_from(range.end - range.start).unwrap_or(u16::MAX);
            Span { epoch: Some(held.start), first: range.start, messages, pieces_each: 1, ends_in_s: 0, oldest_s: 0 }
        };
        let holdup = Holdup {
            blocking: held.blocking.union(doubted).iter().take(8).map(span).collect(),
            waiting: [(held.task.flow.epoch, here.last().unwrap_or(held.task.seq))].into(),
        };
        let naming =
            self.naming.get_or_insert(Naming { told: Holdup::default(), since: now, message: None, repeats: 0 });
        let due =
            |it: &Naming| it.since + if it.told == holdup { NAMED_AGAIN_AFTER.wait(it.repeats) } else { NAMED_AFTER };
        if due(naming) <= now {
            let is_repeat = naming.told == holdup;
            let last = naming.message.filter(|_| is_repeat);
            naming.since = now;
            if let Some(message) = outbox.ask(store, issuer, last, &Control::HeldUp(holdup.clone())) {
                naming.repeats = if is_repeat { naming.repeats.saturating_add(1) } else { 0 };
                (naming.told, naming.message) = (holdup.clone(), Some(message));
            }
        }
        due(naming)
    }
}
