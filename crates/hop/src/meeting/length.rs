//! How long a meeting's datagrams may be. Some modems drop those over a length of their own, whatever the `mtu` says.

/// Every modem takes this.
pub const SHORT_BYTES: usize = 240;
/// A parcel with more lane bytes than this may be in a datagram that is longer.
const LONG_LOAD: usize = 200;
/// Datagrams are kept short after so many long ones in a row are lost.
const MOST_FAILURES: u8 = 4;
/// Long ones are tried again once so many short ones have arrived. Each trial that fails doubles that.
const TRIALS_APART: u16 = 32;
const MOST_DOUBLINGS: u8 = 4;

#[derive(Default)]
pub struct Length {
    failures: u8,
    until_trial: u16,
}

impl Length {
    pub fn limit(&self) -> Option<usize> {
        (self.until_trial > 0).then_some(SHORT_BYTES)
    }

    /// Says what has become of a parcel with so many lane bytes.
    pub fn settle(&mut self, load: usize, has_arrived: bool) {
        if has_arrived && load > SHORT_BYTES {
            *self = Self::default();
        } else if self.until_trial > 0 {
            self.until_trial -= u16::from(has_arrived);
        } else if !has_arrived && load > LONG_LOAD {
            self.failures = self.failures.saturating_add(1);
            let doublings = self.failures.checked_sub(MOST_FAILURES);
            self.until_trial = doublings.map_or(0, |doublings| TRIALS_APART << doublings.min(MOST_DOUBLINGS));
        }
    }
}
