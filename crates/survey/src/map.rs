//! A flat map of the surveyed ground, in metres east and north of its middle.

use anyhow::{Result, ensure};

use crate::Site;

const METRES_PER_DEGREE: f64 = 111_195.0;
/// A mast may stand this far outside the sites.
const BORDER_M: f64 = 1500.0;
/// Beyond this, distances on a flat map are over 1% out.
const WIDEST_M: f64 = 150_000.0;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Degrees {
    pub latitude: f64,
    pub longitude: f64,
}

pub type Place = [f64; 2];

pub fn distance([x, y]: Place, [other_x, other_y]: Place) -> f64 {
    ((x - other_x).powi(2) + (y - other_y).powi(2)).sqrt()
}

#[derive(Clone, Copy)]
pub struct Map {
    pub origin: Degrees,
    /// The north-east corner. The south-west one is opposite.
    pub corner: Place,
}

impl Map {
    pub fn around(sites: &[Site]) -> Result<Self> {
        let ends = |angle: fn(&Degrees) -> f64| {
            let by_angle = |one: &&Site, other: &&Site| angle(&one.at).total_cmp(&angle(&other.at));
            [sites.iter().min_by(by_angle), sites.iter().max_by(by_angle)].map(|site| site.expect("there are sites"))
        };
        let ([west, east], [south, north]) = (ends(|at| at.longitude), ends(|at| at.latitude));
        let origin = Degrees {
            latitude: south.at.latitude.midpoint(north.at.latitude),
            longitude: west.at.longitude.midpoint(east.at.longitude),
        };
        let far = Degrees { latitude: north.at.latitude, longitude: east.at.longitude };
        let corner = Self { origin, corner: [0.0; 2] }.place(far);
        for (half_m, [one, other]) in corner.into_iter().zip([[west, east], [south, north]]) {
            ensure!(
                2.0 * half_m <= WIDEST_M,
                "nodes {} and {} are over {} km apart; check their positions, or survey one district at a time",
                one.node,
                other.node,
                WIDEST_M / 1000.0
            );
        }
        Ok(Self { origin, corner: corner.map(|half_m| half_m + BORDER_M) })
    }

    pub fn place(&self, at: Degrees) -> Place {
        [
            (at.longitude - self.origin.longitude) * self.east_m(),
            (at.latitude - self.origin.latitude) * METRES_PER_DEGREE,
        ]
    }

    pub fn degrees(&self, [east, north]: Place) -> Degrees {
        Degrees {
            latitude: self.origin.latitude + north / METRES_PER_DEGREE,
            longitude: self.origin.longitude + east / self.east_m(),
        }
    }

    fn east_m(&self) -> f64 {
        METRES_PER_DEGREE * self.origin.latitude.to_radians().cos()
    }
}
