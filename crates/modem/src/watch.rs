//! Tells the noise on a channel, a jam and a deaf receiver from one sample of the level each second.

use std::collections::VecDeque;

const SAMPLES_KEPT: usize = 600;
/// A busy channel is quiet in at least one of so many.
const SAMPLES_FOR_NOISE: usize = 30;
const SAMPLES_FOR_A_JAM: usize = 5;
/// About 25 dB above a receiver's own noise, which leaves a link a small part of its range.
const JAM_DBM: f32 = -85.0;
const STANDS_OUT_DB: f32 = 12.0;
const SAMPLES_FOR_DEAFNESS: usize = 30;
const BURSTS_FOR_DEAFNESS: usize = 5;

#[derive(Default)]
pub struct Watch {
    /// The newest is first.
    levels_dbm: VecDeque<f32>,
    /// How many of them were taken since a frame was heard.
    barren: usize,
}

impl Watch {
    pub fn sample(&mut self, dbm: f32) {
        self.levels_dbm.push_front(dbm);
        self.levels_dbm.truncate(SAMPLES_KEPT);
        self.barren += 1;
    }

    pub fn heard_frame(&mut self) {
        self.barren = 0;
    }

    pub fn noise_dbm(&self) -> Option<f32> {
        self.jam_dbm().or(self.least_of(SAMPLES_FOR_NOISE))
    }

    pub fn stands_out(&self, dbm: f32) -> bool {
        self.noise_dbm().is_some_and(|noise_dbm| dbm >= noise_dbm + STANDS_OUT_DB)
    }

    pub fn trouble(&self) -> Option<String> {
        if self.jam_dbm().is_some() {
            return Some(format!("it is jammed: the channel stays above {JAM_DBM} dBm, and no frame comes through"));
        }
        let is_deaf = self.barren >= SAMPLES_FOR_DEAFNESS && self.barren_bursts() >= BURSTS_FOR_DEAFNESS;
        is_deaf.then(|| {
            "it is deaf: it picks up signals, but makes out no frame; check that all nodes have the same `preset` and \
             `frequency`, and that no other network uses the channel"
                .into()
        })
    }

    fn least_of(&self, samples: usize) -> Option<f32> {
        self.levels_dbm.iter().take(samples).copied().reduce(f32::min)
    }

    fn jam_dbm(&self) -> Option<f32> {
        self.least_of(SAMPLES_FOR_A_JAM).filter(|&dbm| dbm > JAM_DBM && self.barren >= SAMPLES_FOR_A_JAM)
    }

    fn barren_bursts(&self) -> usize {
        let barren = || self.levels_dbm.iter().take(self.barren).map(|&dbm| self.stands_out(dbm));
        barren().zip(barren().skip(1)).filter(|&(now, before)| now && !before).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUIET: f32 = -112.0;
    const LOUD: f32 = -60.0;

    /// The first words of each trouble that it names, once for each spell.
    fn troubles(seconds: impl IntoIterator<Item = (f32, bool)>) -> Vec<String> {
        let mut watch = Watch::default();
        let mut named = Vec::from_iter(seconds.into_iter().map(|(dbm, hears)| {
            watch.sample(dbm);
            if hears {
                watch.heard_frame();
            }
            watch.trouble().map(|trouble| trouble.split(':').next().unwrap().to_owned())
        }));
        named.dedup();
        named.into_iter().flatten().collect()
    }

    #[test]
    fn neither_an_empty_valley_nor_a_full_channel_is_a_fault() {
        assert!(troubles((0..2000).map(|second| (QUIET + (second % 7) as f32, false))).is_empty());
        assert!(troubles((0..2000).map(|second| (if second % 20 == 0 { QUIET } else { LOUD }, true))).is_empty());
    }

    #[test]
    fn a_jam_is_named_once_and_is_not_taken_for_deafness_afterwards() {
        let level = |second| if (50..150).contains(&second) { LOUD } else { QUIET };
        assert_eq!(troubles((0..2000).map(|second| (level(second), false))), ["it is jammed"]);
    }

    #[test]
    fn signals_that_never_become_frames_are_deafness() {
        let level = |second| if second % 40 == 0 { LOUD } else { QUIET };
        assert_eq!(troubles((0..2000).map(|second| (level(second), second < 100))), ["it is deaf"]);
    }
}
