//! A place on the ground, as it goes on air.

use crate::wire_struct;

const STEPS_A_DEGREE: f64 = 100_000.0;

/// It is true to about a metre, and takes 8 bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    /// Each is in steps from -180 degrees.
    north: u32,
    east: u32,
}
wire_struct!(Location { north, east });

impl Location {
    pub fn new(latitude: f64, longitude: f64) -> Self {
        let [north, east] = [latitude, longitude].map(|degrees| ((degrees + 180.0) * STEPS_A_DEGREE + 0.5) as u32);
        Self { north, east }
    }

    /// The latitude and the longitude.
    pub fn degrees(self) -> (f64, f64) {
        [self.north, self.east].map(|steps| (f64::from(steps) - 180.0 * STEPS_A_DEGREE) / STEPS_A_DEGREE).into()
    }
}
