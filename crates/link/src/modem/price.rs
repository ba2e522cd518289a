//! What a link on a modem costs. The price moves seldom and in large steps, since each change sets off adverts.

use embermesh_bundle::Instant;

use super::access::{Access, average_loss};
use super::wire::BARE_BYTES;

/// Above this load, losses are put down to collisions and do not raise the price.
pub const CLEAR: f32 = 0.15;
/// Collisions do not explain so many losses of one parcel, whose later tries are invited.
const TOO_MANY_TRIES: u8 = 8;
/// About how many tries the loss is averaged over.
const LOSS_MEMORY: f32 = 32.0;
/// The price doubles as the loss passes each of the first, and halves as it falls below each of the second.
const DEARER_FROM: [f32; 2] = [0.55, 0.75];
const CHEAPER_BELOW: [f32; 2] = [0.3, 0.55];
/// The price also doubles once a relay has been short of airtime for so many frames, so that those with another way take it.
const SHORT_FOR: f32 = 300.0;

#[derive(Default)]
pub struct Price {
    /// How many frames have borne the present parcel, and whether the channel was clear when the first went.
    pub tries: u8,
    was_clear: bool,
    /// How many more followed those in bursts.
    pub sequels: u8,
    /// The share of frames with data that are lost.
    pub loss: f32,
    doublings: usize,
    /// When a relay first and last said that it was short of airtime, in its present spell of that.
    shortage: Option<(Instant, Instant)>,
    is_overworked: bool,
}

impl Price {
    /// A frame that bears the parcel and asks for a reply goes at this load.
    pub fn tried(&mut self, load: f32) {
        if self.tries == 0 {
            self.was_clear = load < CLEAR;
        }
        self.tries = self.tries.saturating_add(1);
    }

    /// A reply has come, so the link is not cut. So many frames have `arrived`. Returns whether the price has changed.
    pub fn answered(&mut self, arrived: u8) -> bool {
        let (has_arrived, frames) = (arrived > 0, self.tries.saturating_add(self.sequels));
        let frames_each = frames.saturating_add(arrived / 2) / arrived.max(1);
        if has_arrived && self.tries > 0 && self.was_clear {
            self.loss = average_loss(self.loss, frames_each.max(1), LOSS_MEMORY);
        } else if frames_each >= TOO_MANY_TRIES {
            // The link passes short frames and fails long ones.
            self.loss += (1.0 - self.loss) / f32::from(TOO_MANY_TRIES);
        }
        if has_arrived {
            (self.tries, self.sequels) = (0, 0);
        }
        let least = DEARER_FROM.iter().filter(|from| self.loss > **from).count();
        let most = CHEAPER_BELOW.iter().filter(|below| self.loss >= **below).count();
        let doublings = self.doublings.clamp(least, most);
        std::mem::replace(&mut self.doublings, doublings) != doublings
    }

    /// A relay's reply has said whether it `is_short` of airtime. Returns whether the price has changed.
    pub fn heard_means(&mut self, now: Instant, is_short: bool, access: &Access) -> bool {
        let spell = access.frames(SHORT_FOR);
        self.shortage.take_if(|(_, last)| now - *last > 2 * spell);
        if is_short {
            self.shortage.get_or_insert((now, now)).1 = now;
        }
        let is_overworked = self.shortage.is_some_and(|(first, last)| last - first > spell);
        std::mem::replace(&mut self.is_overworked, is_overworked) != is_overworked
    }

    pub fn is_poor(&self) -> bool {
        self.doublings == DEARER_FROM.len()
    }

    pub fn cost(&self, access: &Access) -> u32 {
        clean_cost(access).saturating_mul(1 << self.doublings.max(self.is_overworked.into()))
    }
}

/// Microseconds of airtime to get 1,000 bytes across, if no frame is lost.
pub fn clean_cost(access: &Access) -> u32 {
    let exchange = access.frames(1.0) + access.airtime(BARE_BYTES);
    u32::try_from(exchange.as_micros() * 1000 / (access.channel.frame_bytes - BARE_BYTES) as u128).unwrap_or(u32::MAX)
}
