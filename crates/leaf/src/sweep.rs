//! Ending lifetimes. A sweep reads all that is stored, and takes no more memory for a full store than for an empty one.

use alloc::vec::Vec;
use core::time::Duration;

use embedded_storage::nor_flash::NorFlash;
use embermesh_bundle::{Class, Instant, Ranges, Seq};
use embermesh_clock::Clock;
use embermesh_wire::Tally;

use crate::flow::{OVERDUE, OwnFlow};
use crate::outbox::Outbox;
use crate::store::{Message, Store};

const SWEEPS_APART: Duration = Duration::from_secs(1);

/// How far a start has come with a flow's warnings.
#[derive(Clone, Copy, Default)]
pub struct Warnings {
    /// The clock has learnt nothing since the flow was last swept, so it can tell what was overdue then.
    pub are_in_step: bool,
    /// One sweep could not hold them all. What was overdue at that steady time is still to be reported from that number on.
    pub rest: Option<(u64, Seq)>,
}

/// What a sweep finds of one flow.
#[derive(Default)]
struct Findings {
    /// It warns of what was overdue at `until` and not at `swept_at`, among the numbers `from` one and `below` another.
    swept_at: u64,
    until: u64,
    from: Seq,
    below: Seq,
    is_in_step: bool,
    overdue: Ranges,
    stored: Ranges,
    is_rough: bool,
    too_old: Ranges,
    /// The first acceptance among those whose lifetimes are over, and whether a body may go.
    oldest_over: Option<u64>,
    frees: bool,
}

impl Findings {
    /// Returns how many milliseconds it is until something next changes for the message.
    fn add(&mut self, message: &Message, clock: &Clock, most: usize) -> u64 {
        let (seq, stamp, now_ms) = (message.id.seq, message.stamp(), clock.steady_ms());
        let (age, lifetime_ms) = (message.age(clock), u64::from(message.lifetime_ms()));
        let was_overdue = |at: u64| {
            let longer_ms = u32::try_from(lifetime_ms + now_ms.saturating_sub(at));
            message.ends_by() <= at || longer_ms.is_ok_and(|ms| clock.until_overdue_ms(stamp, ms) == 0)
        };
        let is_warned = self.is_in_step && was_overdue(self.swept_at);
        if was_overdue(self.until) && !is_warned && (self.from..self.below).contains(&seq) {
            self.overdue.insert_one(seq);
            self.below = cut_last(&mut self.overdue, most).unwrap_or(self.below);
        }
        let until_too_old_ms = if age.guessed { u64::MAX } else { lifetime_ms.saturating_sub(age.most) };
        let until_over_ms = lifetime_ms.saturating_sub(age.least);
        if until_over_ms == 0 {
            self.oldest_over = Some(self.oldest_over.map_or(message.at, |oldest| oldest.min(message.at)));
            self.frees |= message.ends_by() <= self.until;
        } else {
            self.stored.insert_one(seq);
            let end = self.stored.last().map_or(0, |last| last + 1);
            if cut_last(&mut self.stored, most).is_some() {
                self.stored.insert(self.stored.last().unwrap_or(0)..end);
                self.is_rough = true;
            }
            (until_too_old_ms == 0).then(|| self.too_old.insert_one(seq));
            cut_last(&mut self.too_old, most);
        }
        let until_overdue_ms = clock.until_overdue_ms(stamp, message.lifetime_ms());
        let waits = [until_too_old_ms, until_overdue_ms, until_over_ms, message.ends_by().saturating_sub(now_ms)];
        waits.into_iter().filter(|&ms| ms > 0).min().unwrap_or(u64::MAX)
    }

    /// Returns where the warnings go on, if they have not all found room.
    fn enter(&self, flow: &mut OwnFlow, most: usize) -> Option<(u64, Seq)> {
        if flow.id.class == Class::Control {
            flow.swept_at = self.until;
            flow.conclude(&Tally { expired: flow.awaited(), ..Tally::default() }, true, most);
            return None;
        }
        // Those that only damage has taken may be of any age.
        let since = flow.awaited_since.into_iter().chain(self.oldest_over).min();
        flow.awaited_since = since.or((!flow.awaited().is_empty()).then_some(0));
        let unread = flow.unread[OVERDUE].union(&self.overdue);
        if unread.iter().len() > most {
            return Some((self.until, self.from));
        }
        flow.unread[OVERDUE] = unread;
        (self.below == Seq::MAX).then(|| flow.swept_at = self.until).is_none().then_some((self.until, self.below))
    }
}

/// Drops the last range of a set that has more than `most`, and returns where that began.
fn cut_last(set: &mut Ranges, most: usize) -> Option<Seq> {
    let last = set.iter().nth(most)?;
    set.remove(last.start..Seq::MAX);
    Some(last.start)
}

impl Outbox {
    /// Warns of the messages whose lifetimes seem to be over, and lets go of those whose surely are. Returns when to look again.
    pub fn sweep<F: NorFlash>(&mut self, store: &mut Store<F>) -> Instant {
        let (now, most) = (store.now(), store.books.most_ranges());
        if now < self.sweep_at && !store.books.flows.iter().any(|flow| flow.needs_sweep) {
            return self.sweep_at;
        }
        let mut all = Vec::new();
        all.reserve_exact(store.books.flows.iter().filter(|flow| !flow.open.is_empty()).count());
        for flow in &mut store.books.flows {
            flow.needs_sweep = false;
            let warnings = &mut self.progress(flow).warnings;
            if flow.open.is_empty() {
                *warnings = Warnings::default();
                continue;
            }
            let ((until, from), swept_at) = (warnings.rest.unwrap_or((store.clock.steady_ms(), 0)), flow.swept_at);
            let is_in_step = warnings.are_in_step;
            all.push((flow.id, Findings { swept_at, until, from, below: Seq::MAX, is_in_step, ..Findings::default() }));
        }
        let mut soonest_ms = u64::MAX;
        store.each_message(&mut |message, clock| {
            for (_, findings) in all.iter_mut().filter(|(id, _)| *id == message.id.flow) {
                soonest_ms = soonest_ms.min(findings.add(&message, clock, most));
            }
            true
        });
        for (id, findings) in all {
            let Some(flow) = store.books.flow_mut(id) else { continue };
            let stored = findings.stored.intersection(&flow.open);
            let has_lapses = !flow.stored.without(&stored).is_empty();
            (flow.stored, flow.is_exact) = (stored, !findings.is_rough);
            let (mut rest, was_resumed) = (None, findings.until < store.clock.steady_ms());
            let is_saved = if has_lapses || findings.frees || was_resumed || !findings.overdue.is_empty() {
                store.amend_flow(id, |flow, most| rest = findings.enter(flow, most)).is_ok()
            } else {
                rest = findings.enter(flow, most);
                true
            };
            let Some(progress) = store.books.flow(id).map(|flow| self.progress(flow)) else { continue };
            if is_saved {
                progress.warnings = Warnings { are_in_step: findings.is_in_step || rest.is_none(), rest };
            }
            // What has ended since the warnings began is still to be found.
            soonest_ms *= u64::from(is_saved && !(was_resumed && rest.is_none()));
            has_lapses.then(|| progress.ask_afresh(now));
            let is_changed = progress.too_old != findings.too_old;
            progress.too_old = findings.too_old;
            self.has_news |= is_changed || findings.is_rough;
        }
        self.sweep_at = now + Duration::from_millis(soonest_ms).max(SWEEPS_APART);
        self.sweep_at
    }
}
