//! Decides when a flow's bodies are worth a new pattern.
//!
//! A pattern must cross every link and lie on every disk that its bodies do. So a new one is first only tried beside the
//! one in use, on bodies that it was not made from, and takes over once it looks like repaying its own length.

use std::sync::Arc;

use crate::difference::{self, Difference};
use crate::learn::{Example, learn};
use crate::noise::Noise;
use crate::pattern::Pattern;
use crate::symbols::{BYTE, cost_of, encode};
use crate::{MAX_BODY_BYTES, pack_alone};

const MOST_EXAMPLES: usize = 16;
const MOST_EXAMPLE_BYTES: usize = 12 << 10;
/// Examples are spread over about as many bodies as a pattern serves.
const OLDEST_EXAMPLE: u64 = 128;
/// What carrying a pattern adds to its length: its cipher's tag, and the bytes that name it.
const PATTERN_OVERHEAD_BYTES: usize = 20;
/// A new pattern must repay its length so many times, since a long message holds up others on a narrow radio. A flow's
/// first need repay only half of that, as its messages are long without one.
const REPAID_TIMES: usize = 3;
const LONGEST_TRIAL: usize = 12;
/// At most so many bodies pass between two tries at a new pattern.
const LONGEST_PAUSE: usize = 128;
/// The most bodies over which a pattern is expected to repay itself.
const LONGEST_HORIZON: usize = 512;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Packed {
    /// The same allocation for as long as the pattern is in use. With `bytes`, it leaves room for its own overhead
    /// within [`MAX_BODY_BYTES`].
    pub pattern: Option<Arc<[u8]>>,
    pub bytes: Vec<u8>,
}

/// Packs the bodies of one flow. Losing it loses nothing but what it has learnt.
#[derive(Default)]
pub struct Packer {
    is_series: bool,
    lot: u8,
    noise: Noise,
    /// The oldest first.
    examples: Vec<Example>,
    in_use: Option<Known>,
    on_trial: Option<Known>,
    /// How many bodies there have been since the pattern in use took over, and since one was last made.
    served: usize,
    since_learning: usize,
    /// What they have lately packed to, and how far the latest have been beyond twice that.
    usual_bytes: usize,
    excess_bytes: usize,
}

struct Known {
    pattern: Pattern,
    bytes: Arc<[u8]>,
    /// What it would have saved in its trial.
    saved_bytes: isize,
}

impl Packer {
    /// For a flow that is expected to go on. Its first body then brings a pattern, which is little longer than that body
    /// compressed, and which the second would otherwise have to bring.
    pub fn for_series() -> Self {
        Self { is_series: true, ..Self::default() }
    }

    /// Has it wait up to twice as long between tries at a new pattern, by its `lot`.
    pub fn staggered(self, lot: u8) -> Self {
        Self { lot, ..self }
    }

    /// `None` if the body is best left as it is. Counters and times pack best if `number` rises by one for each body.
    pub fn pack(&mut self, body: &[u8], number: u64) -> Option<Packed> {
        if !(1..=MAX_BODY_BYTES).contains(&body.len()) || self.noise.passes_over(body) {
            return None;
        }
        let mut packed = self.pack_as_now(body, number);
        if std::mem::take(&mut self.is_series)
            && let Some(first) = packed.as_ref().and_then(|alone| self.begin_series(body, number, alone.bytes.len()))
        {
            return Some(first);
        }
        let len_of = |packed: &Option<Packed>| packed.as_ref().map_or(body.len(), |packed| packed.bytes.len());
        (self.served, self.since_learning) = (self.served + 1, self.since_learning + 1);
        if self.wins_its_trial(body, number, len_of(&packed)) {
            (self.in_use, self.served) = (self.on_trial.take(), self.served.min(self.examples.len()));
            packed = self.pack_as_now(body, number);
            (self.usual_bytes, self.excess_bytes) = (len_of(&packed), 0);
        }
        self.excess_bytes = (self.excess_bytes + len_of(&packed)).saturating_sub(2 * self.usual_bytes + 4);
        self.usual_bytes = (self.usual_bytes + 1).min(len_of(&packed).max(self.usual_bytes.saturating_sub(1)));
        self.remember(body, number);
        if self.is_time_to_learn() {
            self.on_trial = Known::learnt_from(&self.examples);
            (self.since_learning, self.excess_bytes) = (0, 0);
        }
        packed.inspect(|_| self.noise = Noise::default())
    }

    fn begin_series(&mut self, body: &[u8], number: u64, len_alone: usize) -> Option<Packed> {
        let known = Known::learnt_from(&[Example { number, body: body.into() }])?;
        let packed = known.pack(body, number).filter(|_| !known.pattern.fields.is_empty())?;
        let len = known.bytes.len() + PATTERN_OVERHEAD_BYTES + packed.bytes.len();
        if len >= body.len() || len > len_alone + len_alone / 4 + PATTERN_OVERHEAD_BYTES {
            return None;
        }
        self.remember(body, number);
        (self.in_use, self.served, self.usual_bytes) = (Some(known), 1, 2 * packed.bytes.len());
        Some(packed)
    }

    fn pack_as_now(&self, body: &[u8], number: u64) -> Option<Packed> {
        let by_pattern = self.in_use.as_ref().and_then(|known| known.pack(body, number));
        if by_pattern.as_ref().is_some_and(|packed| 3 * packed.bytes.len() <= body.len() + 32) {
            return by_pattern;
        }
        pack_alone(body).into_iter().chain(by_pattern).min_by_key(|packed| packed.bytes.len())
    }

    /// A flow is expected to go on as it is for as long again as it has.
    fn wins_its_trial(&mut self, body: &[u8], number: u64, len_now: usize) -> bool {
        let Some(known) = &mut self.on_trial else { return false };
        let difference = Difference::find(&known.pattern, body, number);
        let len = cost_of(|cost| difference.write(cost)).div_ceil(BYTE) as usize;
        known.saved_bytes +=
            len_now as isize - if known.has_room_for(len) { len.min(body.len()) } else { body.len() } as isize;
        let (tried, price) = (self.since_learning, known.bytes.len() + PATTERN_OVERHEAD_BYTES);
        let saved = usize::try_from(known.saved_bytes).unwrap_or(0);
        let repaid_halves = if self.in_use.is_some() { 2 * REPAID_TIMES } else { REPAID_TIMES };
        let has_won =
            8 * saved >= price && saved * self.served.clamp(4, LONGEST_HORIZON) >= price * tried * repaid_halves / 2;
        self.on_trial.take_if(|_| !has_won && tried >= LONGEST_TRIAL);
        has_won
    }

    /// The tries grow rarer while the pattern in use does as well as it did.
    fn is_time_to_learn(&self) -> bool {
        let has_gone_stale = self.in_use.as_ref().is_some_and(|known| 2 * self.excess_bytes >= known.bytes.len());
        (has_gone_stale && self.on_trial.as_ref().is_none_or(|known| known.saved_bytes <= 0) && self.since_learning > 1)
            || self.since_learning >= (self.served * (256 + usize::from(self.lot)) / 512).min(LONGEST_PAUSE)
    }

    /// Keeps the latest bodies, and ever fewer of the older ones.
    fn remember(&mut self, body: &[u8], number: u64) {
        let all = &mut self.examples;
        all.retain(|example| example.number.abs_diff(number) <= OLDEST_EXAMPLE);
        all.push(Example { number, body: body.into() });
        while all.len() > MOST_EXAMPLES || all.iter().map(|one| one.body.len()).sum::<usize>() > MOST_EXAMPLE_BYTES {
            let gap_for_its_age = |&at: &usize| {
                256 * all[at + 1].number.abs_diff(all[at - 1].number) / (all[at].number.abs_diff(number) + 8)
            };
            let least_missed = (1..all.len() - 1).min_by_key(gap_for_its_age);
            all.remove(least_missed.unwrap_or(0));
        }
    }
}

impl Known {
    fn learnt_from(examples: &[Example]) -> Option<Self> {
        let pattern = learn(examples);
        pattern.to_bytes().map(|bytes| Self { pattern, bytes: bytes.into(), saved_bytes: 0 })
    }

    fn has_room_for(&self, len: usize) -> bool {
        self.bytes.len() + PATTERN_OVERHEAD_BYTES + len <= MAX_BODY_BYTES
    }

    /// It unpacks what it has packed, since a mistake here could not be mended later.
    fn pack(&self, body: &[u8], number: u64) -> Option<Packed> {
        let difference = Difference::find(&self.pattern, body, number);
        let bytes = encode(|sink| difference.write(sink));
        if bytes.len() >= body.len() || !self.has_room_for(bytes.len()) {
            return None;
        }
        let is_faithful = difference::read(&self.pattern, &bytes, number).is_ok_and(|read| read == body);
        debug_assert!(is_faithful, "{body:?} does not unpack as it was");
        is_faithful.then(|| Packed { pattern: Some(Arc::clone(&self.bytes)), bytes })
    }
}
