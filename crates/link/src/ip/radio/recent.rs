//! A maximum that forgets.

use embermesh_bundle::Instant;

#[derive(Default)]
pub struct RecentMax<T> {
    value: T,
    until: Instant,
}

impl<T: Copy + Default + Ord> RecentMax<T> {
    pub fn raise(&mut self, now: Instant, value: T, until: Instant) {
        if value >= self.get(now) {
            *self = Self { value, until };
        }
    }

    pub fn get(&self, now: Instant) -> T {
        if now < self.until { self.value } else { T::default() }
    }
}
