//! What each link of a radio has delivered: the price of the link, and the longest frame that is worth sending on it.
//!
//! Short frames cross links that long ones cannot, so only frames with data set the price. Beacons, probes and
//! acknowledgements show how much is lost at any length. When data fares far worse than they do, the link's frames are
//! halved, and longer ones are tried now and then. A link that loses much of everything is *patchy*, and is priced as
//! poor without waiting for data. All of it outlives the meeting.

use std::collections::BTreeMap;
use std::time::Duration;

use embermesh_bundle::{Instant, NodeId};

use crate::channel::Channel;

/// Frames up to this long pass wherever any does.
const SHORT_BYTES: usize = 96;
/// The log-likelihood ratio at which length is blamed for losses. On a clean link that is four in a row.
const PROOF: f32 = 6.0;
/// Frames between trials of a longer one. Each failure doubles it.
const TRIALS_APART: std::ops::RangeInclusive<u16> = 8..=512;
/// A length is trusted when this many frames of it have arrived in a row.
const PASSES: u8 = 3;
/// A link that fails long frames costs this many times a clean one, which is more than most ways round it.
const POOR: f32 = 8.0;
/// Where links have failed, one that is untried is expected to cost this many times a clean one.
const HOPE: u32 = 3;
/// Above this share of frames lost, it pays to spend airtime on not stalling.
pub const HEAVY_LOSS: f32 = 0.1;
const HEAVY_SHORT_LOSS: f32 = 0.15;
/// A link is patchy once this share of its frames follow a loss, and until so many in a row do not.
const PATCHY_FROM: f32 = 0.45;
const WHOLE_AFTER: u8 = 12;
const UNHEARD: Loss = Loss { share: 0.1, frames: 6.0 };
/// One that is not in use is expected to cost this many times a clean one, if it loses this share of short datagrams.
const UNPROMISING: (u32, f32) = (4, 0.3);
/// Weather changes, so a poor link that has carried nothing for this long is untried again. So is any that was not heard.
const MEMORY: Duration = Duration::from_secs(1800);

/// A link that costs more than this many times a clean one is failing, and another radio may be better.
const FAILING: u32 = 3;
/// So is one on which this many answers in a row tell only of lost data. A cut explains one, however much it took.
const FRUITLESS: u8 = 8;
/// A radio that was left for another is tried again after this long. Only data can show that it works again.
const RETRY_AFTER: Duration = Duration::from_secs(60);

/// A share of frames lost. It starts as a guess that counts for a few frames, and spans the last `memory`.
#[derive(Clone, Copy)]
struct Loss {
    share: f32,
    frames: f32,
}

impl Loss {
    fn note(&mut self, lost: bool, weight: f32, memory: f32) {
        self.frames = (self.frames + weight).min(memory);
        self.share += (f32::from(lost) - self.share) * weight / self.frames;
    }
}

pub struct Quality {
    data: Loss,
    /// The same with no first guess, for the operator.
    measured: Loss,
    short: Loss,
    /// How many of the peer's frames follow a loss. A cut or a full queue counts once, however many frames it takes.
    gaps: Loss,
    /// While it is patchy, how many frames in a row have followed no loss.
    patchy: Option<u8>,
    /// The longest frame to send, if the link has failed longer ones.
    limit: Option<u16>,
    /// A cumulative sum that data frames are lost for their length, and the length of the last that was.
    evidence: f32,
    lost_bytes: u16,
    /// Frames that have arrived of the length that is on trial: full ones, or with a limit, longer ones.
    passes: u8,
    /// Padded frames sent. A survey that settles nothing ends all the same.
    tries: u8,
    /// It passed its survey before the radio grew wary.
    is_priced: bool,
    until_trial: u16,
    trials_apart: u16,
    used_at: Instant,
    /// When an answer last told of data, and how many in a row have told only of its loss.
    tried_at: Instant,
    fruitless: u8,
}

impl Quality {
    fn untried(now: Instant, short_loss: f32) -> Self {
        Self {
            data: Loss { share: 0.1, frames: 16.0 },
            measured: Loss { share: 0.0, frames: 0.0 },
            short: Loss { share: short_loss, frames: 8.0 },
            gaps: UNHEARD,
            patchy: None,
            limit: None,
            evidence: 0.0,
            lost_bytes: 0,
            passes: 0,
            tries: 0,
            is_priced: false,
            until_trial: 0,
            trials_apart: *TRIALS_APART.start(),
            used_at: now,
            tried_at: now,
            fruitless: 0,
        }
    }

    /// A link with a carrier at either end is soon over, and not worth a survey.
    pub fn take_on_trust(&mut self) {
        self.passes = if self.limit.is_none() { PASSES } else { self.passes };
    }

    pub fn heard_frame(&mut self, follows_loss: bool) {
        self.gaps.note(follows_loss, 1.0, 128.0);
        let run = self.patchy.map(|run| if follows_loss { 0 } else { run + 1 });
        if run == Some(WHOLE_AFTER) {
            (self.gaps, self.patchy) = (UNHEARD, None);
        } else {
            self.patchy = run.or((self.gaps.share > PATCHY_FROM).then_some(0));
        }
    }

    pub fn loss(&self) -> f32 {
        self.measured.share
    }

    pub fn limit(&self) -> Option<usize> {
        self.limit.map(usize::from)
    }

    fn frame_bytes(&self, channel: &Channel) -> usize {
        self.limit.map_or(channel.frame_bytes, |limit| channel.frame_bytes.min(limit.into()))
    }

    /// How long the next frame may be, which for a trial is longer than [`Self::frame_bytes`].
    pub fn next_frame_bytes(&self, channel: &Channel) -> usize {
        if self.until_trial == 0 { self.trial_bytes(channel) } else { self.frame_bytes(channel) }
    }

    pub fn sent_padding(&mut self) {
        self.tries = self.tries.saturating_add(1);
    }

    pub fn sent(&mut self, bytes: usize) {
        let is_trial = self.limit.is_some_and(|limit| bytes > limit.into());
        self.until_trial = if is_trial { self.trials_apart } else { self.until_trial.saturating_sub(1) };
    }

    fn trial_bytes(&self, channel: &Channel) -> usize {
        (self.frame_bytes(channel) * 3 / 2).min(channel.frame_bytes)
    }

    /// The price of a poor link is flat, since each change of it is told to the whole mesh.
    fn cost(&self, channel: &Channel) -> u32 {
        let shortfall = channel.frame_bytes as f32 / self.frame_bytes(channel) as f32;
        let times = if self.patchy.is_some() { POOR } else { (shortfall * shortfall * shortfall).min(POOR) };
        let poor = channel.cost(0.0) as f32 * times;
        channel.cost(self.data.share).max(poor as u32)
    }

    /// An answer has told of frames with data or padding, and whether any of them arrived.
    pub fn tried(&mut self, now: Instant, any_arrived: bool) {
        (self.tried_at, self.fruitless) = (now, if any_arrived { 0 } else { self.fruitless.saturating_add(1) });
    }

    fn is_failing(&self, channel: &Channel) -> bool {
        self.fruitless >= FRUITLESS || self.cost(channel) > FAILING * channel.cost(0.0)
    }

    fn is_untried(&self, passes: u8) -> bool {
        self.limit.is_none() && self.passes < passes && self.tries < 2 * PASSES
    }

    fn note(&mut self, bytes: usize, lost: bool, proof: f32, channel: &Channel) {
        let usual = self.frame_bytes(channel);
        if self.limit.is_some() && bytes > usual {
            return self.note_trial(bytes, lost, channel);
        }
        self.data.note(lost, (2.0 * bytes as f32 / usual as f32).min(1.0), 128.0);
        self.measured.note(lost, 1.0, 128.0);
        if bytes <= SHORT_BYTES {
            return;
        }
        // The rival guesses are that data is lost about as usual, and that half of the rest is lost too.
        let by_chance = (1.5 * self.usual_loss() + 0.05).min(1.0);
        if lost {
            self.evidence += ((1.0 + by_chance) / (2.0 * by_chance)).ln();
            self.lost_bytes = bytes as u16;
        } else {
            let weight = (bytes as f32 / f32::from(self.lost_bytes)).min(1.0);
            self.evidence = (self.evidence - weight * std::f32::consts::LN_2).max(0.0);
        }
        if self.evidence > proof {
            self.resize(Some((bytes / 2).max(SHORT_BYTES) as u16));
            // Half as long a frame is lost about half as often.
            self.data.share /= 2.0;
            self.put_off_trials();
        } else if self.is_untried(PASSES) && !lost && self.evidence == 0.0 && bytes > usual * 3 / 4 {
            self.passes += 1;
        }
    }

    fn note_trial(&mut self, bytes: usize, lost: bool, channel: &Channel) {
        if bytes > self.trial_bytes(channel) {
            // It was sent before the limit fell.
        } else if lost {
            self.put_off_trials();
        } else if self.passes + 1 < PASSES {
            (self.passes, self.until_trial) = (self.passes + 1, 0);
        } else {
            self.resize((bytes < channel.frame_bytes).then_some(bytes as u16));
            self.trials_apart = (self.trials_apart / 2).max(*TRIALS_APART.start());
        }
    }

    /// What is lost at any length. A moderate loss that has long been steady is taken to be so too.
    fn usual_loss(&self) -> f32 {
        let steady = if self.data.frames >= 48.0 { self.data.share.min(0.25) } else { 0.0 };
        self.short.share.max(steady)
    }

    fn resize(&mut self, limit: Option<u16>) {
        tracing::debug!(?limit, self.data.share, self.short.share, "a link's frames are resized");
        (self.limit, self.evidence, self.passes) = (limit, 0.0, if limit.is_none() { PASSES } else { 0 });
    }

    fn put_off_trials(&mut self) {
        // Chance loss fails trials too, and must not keep a link's frames short for long.
        let most =
            if self.usual_loss() > HEAVY_SHORT_LOSS / 2.0 { 4 * TRIALS_APART.start() } else { *TRIALS_APART.end() };
        self.trials_apart = (2 * self.trials_apart).min(most);
        (self.until_trial, self.passes) = (self.trials_apart, 0);
    }
}

/// The links of one radio, by neighbour.
///
/// A link between fixed nodes is *surveyed* with padded frames, and is priced as poor until they pass, so that routes
/// need not find out such links one by one. One frame will do, until some link has failed and made the radio wary.
pub struct Links {
    known: BTreeMap<NodeId, Quality>,
    /// Of all links together. It is the first guess for a new one.
    short: Loss,
    is_wary: bool,
    pruned_at: Instant,
}

impl Links {
    pub fn new(now: Instant) -> Self {
        Self { known: BTreeMap::new(), short: Loss { share: 0.1, frames: 4.0 }, is_wary: false, pruned_at: now }
    }

    pub fn get(&self, peer: NodeId) -> Option<&Quality> {
        self.known.get(&peer)
    }

    /// Without a backlog there is too little data to judge by, so beacons and other short datagrams count too.
    pub fn is_lossy(&self, peer: NodeId, has_backlog: bool) -> bool {
        let (data, short) = self.get(peer).map_or((0.0, self.short.share), |one| (one.data.share, one.short.share));
        data > HEAVY_LOSS || short > HEAVY_LOSS && !has_backlog
    }

    /// Microseconds of airtime to get 1,000 bytes across, repeats included, or more if the link is best avoided.
    pub fn cost(&self, peer: NodeId, channel: &Channel) -> u32 {
        let cost = self.get(peer).map_or(channel.cost(0.0), |quality| quality.cost(channel));
        let poor = channel.cost(0.0) as f32 * POOR;
        // A price that rises sets off far more adverts than one that falls, so one pass keeps it low.
        let is_unknown = self.needs_survey(peer, channel)
            && self.get(peer).is_none_or(|quality| quality.passes == 0 || !quality.is_priced);
        if is_unknown { cost.max(poor as u32) } else { cost }
    }

    /// What a link that is not in use may turn out to cost.
    pub fn prospect(&self, peer: NodeId, channel: &Channel) -> u32 {
        let cost = self.get(peer).map_or(channel.cost(0.0), |quality| quality.cost(channel));
        let (times, from_loss) = UNPROMISING;
        let is_unpromising = self.get(peer).is_some_and(|quality| quality.short.share > from_loss);
        let cost = if is_unpromising { cost.max(channel.cost(0.0).saturating_mul(times)) } else { cost };
        if self.is_wary && self.needs_survey(peer, channel) { cost.saturating_mul(HOPE) } else { cost }
    }

    /// What the radio costs when it is clean, unless the link has lately been failing. Unlike a price it has no ceiling,
    /// so a link that passes nothing comes after the slowest that works.
    pub fn rank(&self, now: Instant, peer: NodeId, channel: &Channel) -> u32 {
        let failing = self.get(peer).filter(|one| one.is_failing(channel) && now < one.tried_at + RETRY_AFTER);
        failing.map_or(channel.cost(0.0), |quality| {
            // Where most frames are lost, the time goes to waiting for answers.
            let stalls = (0.6 / (1.0 - quality.data.share)).max(1.0);
            let rank = (quality.cost(channel) as f32 * (stalls * stalls) * (stalls * stalls)) as u32;
            if quality.fruitless >= FRUITLESS { u32::MAX } else { rank }
        })
    }

    /// A meeting moves to this radio. If the link failed it long ago, it starts afresh.
    pub fn take_up(&mut self, now: Instant, peer: NodeId, channel: &Channel) {
        if self.get(peer).is_some_and(|one| one.is_failing(channel) && now >= one.tried_at + RETRY_AFTER) {
            self.known.remove(&peer);
        }
    }

    /// On a slow radio a padded frame would hold up too much, so it takes a failure elsewhere to call for one.
    pub fn needs_survey(&self, peer: NodeId, channel: &Channel) -> bool {
        let passes = if self.is_wary { PASSES } else { u8::from(!channel.is_slow()) };
        // Where short frames are lost as well, a few long ones show nothing.
        self.short.share < HEAVY_SHORT_LOSS && self.get(peer).map_or(passes > 0, |quality| quality.is_untried(passes))
    }

    /// A beacon or a bare acknowledgement has come, after `missed` that did not.
    pub fn note_short(&mut self, now: Instant, peer: NodeId, missed: u64) {
        let quality = self.to(now, peer);
        quality.used_at = if quality.limit.is_none() { now } else { quality.used_at };
        for lost in (0..=missed).rev().map(|place| place > 0) {
            self.to(now, peer).short.note(lost, 1.0, 48.0);
            self.short.note(lost, 1.0, 128.0);
        }
    }

    /// A frame has arrived or been lost. If that has made the radio wary, returns the links to survey again.
    pub fn note(&mut self, now: Instant, peer: NodeId, bytes: usize, lost: bool, channel: &Channel) -> Vec<NodeId> {
        // An untried link has earned no trust, least of all where others have failed.
        let proof = match (self.needs_survey(peer, channel), self.is_wary) {
            (true, true) => PROOF / 2.4,
            (true, false) => PROOF / 1.5,
            (false, _) => PROOF,
        };
        if bytes <= SHORT_BYTES {
            self.to(now, peer).short.note(lost, 1.0, 48.0);
            self.short.note(lost, 1.0, 128.0);
        }
        let is_wary = self.is_wary;
        let quality = self.to(now, peer);
        quality.used_at = now;
        quality.note(bytes, lost, proof, channel);
        quality.is_priced |= !is_wary && quality.passes > 0;
        if quality.limit.is_none() || std::mem::replace(&mut self.is_wary, true) {
            return Vec::new();
        }
        self.known.iter().filter(|(_, quality)| quality.is_untried(PASSES)).map(|(peer, _)| *peer).collect()
    }

    pub fn to(&mut self, now: Instant, peer: NodeId) -> &mut Quality {
        if now > self.pruned_at + MEMORY / 8 {
            self.known.retain(|_, quality| now < quality.used_at + MEMORY);
            self.is_wary &= self.known.values().any(|quality| quality.limit.is_some());
            self.pruned_at = now;
        }
        self.known.entry(peer).or_insert_with(|| Quality::untried(now, self.short.share))
    }
}
