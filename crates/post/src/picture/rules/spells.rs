//! When one node was beyond one rule. Readings may be noted in any order, and give the same spells.
//!
//! A burst is readings that meet the rule, each within ten minutes of the next. A spell is one burst, or several that are
//! [joined](Joining), as a sensor gives that reports every hour.

use std::ops::RangeInclusive;
use std::time::Duration;

use embermesh_bundle::{MessageId, pieces_in};
use serde::{Deserialize, Serialize};

use super::rule::{MOST_CONDITIONS, Values};
use crate::clock::Moment;

/// A value that hovers at its threshold raises no new alert until it has stayed clear of it for this long.
pub const CLEAR_FOR: Duration = Duration::from_secs(600);
/// A sensor may say that all is well by sending nothing.
const LONGEST_GAP: Duration = Duration::from_secs(90 * 60);
/// Of each list. To forget a burst or a run can repeat an alert, but hides none.
const MOST_KEPT: usize = 32;
/// A backlog comes in any order and at several posts, so more bursts are kept while it may last.
const MOST_OF_A_BACKLOG: usize = 512;
const BACKLOG_LASTS: Duration = Duration::from_secs(3600);

/// When two bursts with no clear reading known between them are one spell.
#[derive(Clone, Copy)]
pub enum Joining {
    /// Another post may have that reading. Each post's readings have their own numbers, which show no gap for it.
    Never,
    /// If their readings' numbers are consecutive.
    ByNumber,
    /// If they are no further apart than the rule says.
    Within(Duration),
    /// The same, unless the numbers of readings for any post show one between them that may have gone to another.
    WithinUnlessMissing(Duration),
}

impl Joining {
    fn longest_gap(self) -> Duration {
        match self {
            Self::Never => Duration::ZERO,
            Self::ByNumber => LONGEST_GAP,
            Self::Within(gap) | Self::WithinUnlessMissing(gap) => gap,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Spells {
    /// The oldest first.
    bursts: Vec<Burst>,
    /// Of readings that are clear of the rule.
    lulls: Stretches,
    /// Of those that came to this post, under a rule with a gap.
    #[serde(default)]
    own_lulls: Stretches,
    /// Consecutive readings that are not clear, by the first and the number after the last. The `runs` that 0.6.0 saved
    /// are of no use, since they take in readings without the field.
    #[serde(default, rename = "met_runs")]
    runs: Vec<(MessageId, u64)>,
}

/// The first and last moments of some readings, the oldest first. No gap between bursts fits unseen within one.
#[derive(Default, Serialize, Deserialize)]
struct Stretches(Vec<(Moment, Moment)>);

impl Stretches {
    fn note(&mut self, at: Moment) {
        self.0.insert(self.0.partition_point(|stretch| stretch.0 <= at), (at, at));
        self.0.dedup_by(|next, stretch| {
            let is_near = next.0.since(stretch.1) <= CLEAR_FOR;
            if is_near {
                stretch.1 = stretch.1.max(next.1);
            }
            is_near
        });
        if self.0.len() > MOST_KEPT {
            self.0[0].1 = self.0.remove(1).1;
        }
    }

    fn any_between(&self, from: Moment, to: Moment) -> bool {
        self.0.iter().any(|stretch| stretch.0 < to && from < stretch.1)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Burst {
    first: (Moment, MessageId),
    last: (Moment, MessageId),
    /// It is of one spell with the burst before it.
    continues: bool,
    /// Absent if only other posts have judged its readings.
    peak: Option<Peak>,
    /// One burst of each spell has it.
    alert: Option<MessageId>,
    /// When the post last learnt of one of its readings.
    #[serde(default)]
    noted: Moment,
}

/// A reading that meets the rule, with what an alert needs of it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Peak {
    pub id: MessageId,
    pub at: Moment,
    value: f64,
    /// Those of the rule's later conditions.
    #[serde(default)]
    more: [f64; MOST_CONDITIONS - 1],
}

impl Peak {
    pub fn values(self) -> Values {
        std::array::from_fn(|index| index.checked_sub(1).map_or(self.value, |index| self.more[index]))
    }
}

impl Spells {
    pub fn is_empty(&self) -> bool {
        self.bursts.is_empty()
    }

    /// Notes a reading that meets the rule. It is merged with its neighbours by [`Self::settle`].
    pub fn note_met(
        &mut self,
        id: MessageId,
        at: Moment,
        values: Option<Values>,
        alert: Option<MessageId>,
        noted: Moment,
    ) {
        let peak = values.map(|[value, more @ ..]| Peak { id, at, value, more });
        let index = self.bursts.partition_point(|burst| burst.first <= (at, id));
        let continues = self.bursts.get(index).is_some_and(|next| next.continues);
        // Most lists stay short, and a post may have one for each node and rule.
        self.bursts.reserve_exact(1);
        self.bursts.insert(index, Burst { first: (at, id), last: (at, id), continues, peak, alert, noted });
    }

    /// Notes a reading that is not clear, and whose number shows which readings came before and after it.
    pub fn note_in_run(&mut self, id: MessageId, bytes: u64) {
        let (mut first, mut end) = (id, id.seq.saturating_add(pieces_in(bytes as _)));
        self.runs.retain(|&(its_first, its_end)| {
            let touches = its_first.flow == id.flow && its_first.seq <= end && first.seq <= its_end;
            if touches {
                (first, end) = (first.min(its_first), end.max(its_end));
            }
            !touches
        });
        self.runs.push((first, end));
        self.runs.drain(..self.runs.len().saturating_sub(MOST_KEPT));
    }

    /// Returns whether it may lie between two bursts of one spell.
    pub fn note_clear(&mut self, at: Moment, joining: Joining) -> bool {
        self.lulls.note(at);
        let next = self.bursts.partition_point(|burst| burst.first.0 <= at);
        if (1..self.bursts.len()).contains(&next) && self.bursts[next - 1].last.0 < at {
            self.bursts[next].continues = false;
        }
        self.may_go_on_to(at, joining)
    }

    pub fn may_go_on_to(&self, at: Moment, joining: Joining) -> bool {
        self.bursts.last().is_some_and(|burst| at.since(burst.last.0) <= joining.longest_gap())
    }

    /// Returns whether it is worth a save, as the first in its ten minutes.
    pub fn note_own_clear(&mut self, at: Moment) -> bool {
        let period = |at: Moment| u128::from(at.0) / CLEAR_FOR.as_millis();
        let is_news = !self.own_lulls.0.iter().any(|&(from, to)| (period(from)..=period(to)).contains(&period(at)));
        self.own_lulls.note(at);
        is_news
    }

    /// This post's clear readings that are nearest to each burst, each named by the burst's reading on that side.
    ///
    /// Another post may have bursts beyond them whose alerts it has held back or withdrawn. It then raises the nearest,
    /// and so is told of the next lull too.
    pub fn lulls_to_tell(&self) -> impl Iterator<Item = ((MessageId, bool), Moment)> {
        self.bursts.iter().enumerate().flat_map(|(index, &Burst { first, last, .. })| {
            let (lulls, earlier) = (&self.own_lulls.0, self.bursts[..index].last());
            // Within ten minutes of the burst, one may lie inside what another post knows of that.
            let before = lulls.iter().rfind(|it| it.0 < first.0).map(|it| first.0.minus(CLEAR_FOR).clamp(it.0, it.1));
            let after = lulls.iter().find(|it| last.0 < it.1).map(|it| last.0.plus(CLEAR_FOR).clamp(it.0, it.1));
            let before = before.filter(|&at| earlier.is_none_or(|earlier| earlier.last.0 < at));
            let after = after.filter(|&at| self.bursts.get(index + 1).is_none_or(|next| at < next.first.0));
            [before.map(|at| ((first.1, false), at)), after.map(|at| ((last.1, true), at))].into_iter().flatten()
        })
    }

    /// Leaves each spell with one alert. Returns the readings that must raise one, and sets `has_spare` if any had several.
    pub fn settle(&mut self, now: Moment, joining: Joining, has_spare: &mut bool) -> Vec<Peak> {
        self.bursts.dedup_by(|next, burst| {
            let is_near = next.first.0.since(burst.last.0) <= CLEAR_FOR;
            if is_near {
                *has_spare |= burst.alert.is_some() && next.alert.is_some();
                burst.alert = burst.alert.into_iter().chain(next.alert).min();
                (burst.last, burst.peak) = (burst.last.max(next.last), burst.peak.or(next.peak));
                burst.noted = burst.noted.max(next.noted);
            }
            is_near
        });
        for next in 1..self.bursts.len() {
            let ((from, one), (to, other)) = (self.bursts[next - 1].last, self.bursts[next].first);
            let needs_no_numbers = match joining {
                Joining::Within(_) => true,
                Joining::WithinUnlessMissing(_) => one.flow != other.flow || !one.flow.is_for_any_post(),
                Joining::Never | Joining::ByNumber => false,
            };
            self.bursts[next].continues |= to.since(from) <= joining.longest_gap()
                && (needs_no_numbers || self.are_in_one_run([one, other]))
                && !self.lulls.any_between(from, to);
        }
        let mut due = Vec::new();
        for spell in self.bursts.chunk_by_mut(|_, next| next.continues) {
            if let Some(least) = spell.iter().filter_map(|burst| burst.alert).min() {
                *has_spare |= spell.iter_mut().filter_map(|burst| burst.alert.take_if(|id| *id != least)).count() > 0;
            } else if let Some(burst) = spell.iter_mut().find(|burst| burst.peak.is_some()) {
                burst.alert = burst.peak.map(|peak| peak.id);
                due.extend(burst.peak);
            }
        }
        while let Some(index) = self.stalest(now) {
            self.forget(index);
        }
        due
    }

    fn are_in_one_run(&self, ids: [MessageId; 2]) -> bool {
        let has = |&(first, end): &(MessageId, u64), id: &MessageId| {
            id.flow == first.flow && (first.seq..end).contains(&id.seq)
        };
        self.runs.iter().any(|run| ids.iter().all(|id| has(run, id)))
    }

    /// The burst to forget, if there are too many.
    fn stalest(&self, now: Moment) -> Option<usize> {
        let (index, burst) = self.bursts.iter().enumerate().min_by_key(|(_, burst)| burst.noted)?;
        let most = if now.since(burst.noted) < BACKLOG_LASTS { MOST_OF_A_BACKLOG } else { MOST_KEPT };
        (self.bursts.len() > most).then_some(index)
    }

    fn forget(&mut self, index: usize) {
        let gone = self.bursts.remove(index);
        let is_continued = self.bursts.get_mut(index).is_some_and(|next| {
            let had_continued = next.continues;
            next.continues &= gone.continues;
            had_continued
        });
        if let Some(heir) = if gone.continues { index.checked_sub(1) } else { is_continued.then_some(index) } {
            self.bursts[heir].alert = self.bursts[heir].alert.or(gone.alert);
        }
    }

    /// Counts the spells before the one that has this moment.
    pub fn spell_at(&self, at: Moment) -> Option<usize> {
        self.bursts.chunk_by(|_, next| next.continues).position(|spell| spell.iter().any(|burst| burst.has(at)))
    }

    /// The first and last moments of the spell that has this one.
    pub fn span_at(&self, at: Moment) -> Option<RangeInclusive<Moment>> {
        let spells = self.bursts.chunk_by(|_, next| next.continues);
        spells.map(|spell| spell[0].first.0..=spell[spell.len() - 1].last.0).find(|span| span.contains(&at))
    }

    /// Makes this the alert of its spell, and of its own burst in that. So if the spell is parted, the other part raises one.
    pub fn give_alert(&mut self, id: MessageId, at: Moment) {
        let mut spells = self.bursts.chunk_by_mut(|_, next| next.continues);
        for burst in spells.find(|spell| spell.iter().any(|burst| burst.has(at))).into_iter().flatten() {
            burst.alert = burst.has(at).then_some(id);
        }
    }
}

impl Burst {
    fn has(&self, at: Moment) -> bool {
        (self.first.0..=self.last.0).contains(&at)
    }
}
