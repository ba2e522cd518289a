//! The median loss on a path over land: free space, and diffraction by the delta-Bullington method of ITU-R P.526 and P.452.
//!
//! Distances are in kilometres and heights in metres, as in the recommendations. Antennas are vertical.

use std::f64::consts::FRAC_PI_3;

/// The Earth's radius as radio sees it, in the standard atmosphere.
const USUAL_EARTH_KM: f64 = 6371.0 * 4.0 / 3.0;
const LAND_PERMITTIVITY: f64 = 22.0;
const LAND_SIEMENS_PER_M: f64 = 0.003;

#[derive(Clone, Copy)]
pub struct Path<'a> {
    /// The ground's heights at even steps, with both ends. There are at least three.
    pub ground: &'a [f64],
    pub km: f64,
    /// Above the ground.
    pub antennas: [f64; 2],
    pub ghz: f64,
}

pub fn free_space_db(km: f64, ghz: f64) -> f64 {
    92.45 + 20.0 * (km * ghz).log10()
}

impl Path<'_> {
    pub fn loss_db(self) -> f64 {
        free_space_db(self.km, self.ghz) + self.diffraction_db(USUAL_EARTH_KM)
    }

    fn diffraction_db(self, earth_km: f64) -> f64 {
        let ends = [self.ground[0], self.ground[self.ground.len() - 1]];
        let tips = [0, 1].map(|end| ends[end] + self.antennas[end]);
        let smooth = self.smooth_surface(tips);
        let over_smooth = [0, 1].map(|end| tips[end] - smooth[end].min(ends[end]));
        let actual = self.bullington_db(|step| self.ground[step], tips, earth_km);
        let flat = self.bullington_db(|_| 0.0, over_smooth, earth_km);
        actual + (self.sphere_db(over_smooth, earth_km) - flat).max(0.0)
    }

    fn wavelength_m(self) -> f64 {
        0.2998 / self.ghz
    }

    /// Each point between the ends, with its distance from the first.
    fn between(self) -> impl Iterator<Item = (usize, f64)> + Clone {
        let step_km = self.km / (self.ground.len() - 1) as f64;
        (1..self.ground.len() - 1).map(move |step| (step, step as f64 * step_km))
    }

    /// How far a height lies above the straight line between the antennas.
    fn excess(self, height: f64, at: f64, [first, last]: [f64; 2]) -> f64 {
        height - (first + (last - first) * at / self.km)
    }

    /// The steepest angles from the two antennas to such excesses.
    fn horizons(self, excesses: impl Iterator<Item = (f64, f64)>) -> [f64; 2] {
        excesses.fold([f64::MIN; 2], |[ahead, back], (excess, at)| {
            [ahead.max(excess / at), back.max(excess / (self.km - at))]
        })
    }

    /// All the ground counts as one knife's edge, where the two horizons cross.
    fn bullington_db(self, ground: impl Fn(usize) -> f64, tips: [f64; 2], earth_km: f64) -> f64 {
        let bulge = |at: f64| 500.0 * at * (self.km - at) / earth_km;
        let excesses = self.between().map(|(step, at)| (self.excess(ground(step) + bulge(at), at, tips), at));
        let in_zones =
            |(excess, at): (f64, f64)| excess * (0.002 * self.km / (self.wavelength_m() * at * (self.km - at))).sqrt();
        let obstruction = match self.horizons(excesses.clone()) {
            [ahead, back] if ahead > 0.0 => {
                let edge_at = self.km * back / (ahead + back);
                in_zones((ahead * edge_at, edge_at))
            }
            _ => excesses.map(in_zones).fold(f64::MIN, f64::max),
        };
        if obstruction <= -0.78 {
            return 0.0;
        }
        let edge_db = 6.9 + 20.0 * ((obstruction - 0.1).hypot(1.0) + obstruction - 0.1).log10();
        edge_db + (1.0 - (-edge_db / 6.0).exp()) * (10.0 + 0.02 * self.km)
    }

    /// The ends of the line that fits the ground best, lowered by as much as the ground obstructs the path.
    fn smooth_surface(self, tips: [f64; 2]) -> [f64; 2] {
        let steps = (self.ground.len() - 1) as f64;
        let (area, moment) = self.ground.windows(2).zip(0..).fold((0.0, 0.0), |(area, moment), (pair, step)| {
            let thirds = 3.0 * f64::from(step);
            (area + pair[0] + pair[1], moment + pair[0] * (thirds + 1.0) + pair[1] * (thirds + 2.0))
        });
        let fitted = [2.0 * area * steps - moment, moment - area * steps].map(|sum| sum / (steps * steps));
        let excesses = self.between().map(|(step, at)| (self.excess(self.ground[step], at, tips), at));
        let highest = excesses.clone().map(|(excess, _)| excess).fold(0.0, f64::max);
        if highest == 0.0 {
            return fitted;
        }
        let angles = self.horizons(excesses);
        [0, 1].map(|end| fitted[end] - highest * angles[end] / (angles[0] + angles[1]))
    }

    /// Over a smooth sphere.
    fn sphere_db(self, [first, last]: [f64; 2], earth_km: f64) -> f64 {
        // An Earth of this radius would put the antennas just at each other's horizon.
        let grazing_km = 500.0 * (self.km / (first.sqrt() + last.sqrt())).powi(2);
        if grazing_km >= earth_km {
            return self.first_term_db([first, last], earth_km);
        }
        let (lean, span) = ((first - last) / (first + last), 250.0 * self.km.powi(2) / (earth_km * (first + last)));
        let angle = FRAC_PI_3 + (1.5 * lean * (3.0 * span / (span + 1.0).powi(3)).sqrt()).acos() / 3.0;
        let near = self.km * (0.5 + ((span + 1.0) / (3.0 * span)).sqrt() * angle.cos());
        let far = self.km - near;
        let over = |height: f64, km: f64| height - 500.0 * km * km / earth_km;
        let clearance = (over(first, near) * far + over(last, far) * near) / self.km;
        let needed = 17.456 * (near * far * self.wavelength_m() / self.km).sqrt();
        (1.0 - clearance / needed).max(0.0) * self.first_term_db([first, last], grazing_km).max(0.0)
    }

    fn first_term_db(self, heights: [f64; 2], earth_km: f64) -> f64 {
        let conduction = 18.0 * LAND_SIEMENS_PER_M / self.ghz;
        let admittance = 0.036 / (earth_km * self.ghz).cbrt() / (LAND_PERMITTIVITY - 1.0).hypot(conduction).sqrt()
            * LAND_PERMITTIVITY.hypot(conduction);
        let squared = admittance * admittance;
        let beta = (1.0 + squared * (1.6 + 0.67 * squared)) / (1.0 + squared * (4.5 + 1.53 * squared));
        let distance_db = match 21.88 * beta * (self.ghz / (earth_km * earth_km)).cbrt() * self.km {
            x @ 1.6.. => 11.0 + 10.0 * x.log10() - 17.6 * x,
            x => -20.0 * x.log10() - 5.6488 * x.powf(1.425),
        };
        let height_db = |height: f64| {
            let gain = match 0.9575 * beta * beta * (self.ghz * self.ghz / earth_km).cbrt() * height {
                b @ ..=2.0 => 20.0 * (b + 0.1 * b.powi(3)).log10(),
                b => 17.6 * (b - 1.1).sqrt() - 5.0 * (b - 1.1).log10() - 8.0,
            };
            gain.max(2.0 + 20.0 * admittance.log10())
        };
        -distance_db - height_db(heights[0]) - height_db(heights[1])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The figures are those of ITU-R Study Group 3's validation examples for P.452, `flat_land_5km` and `flat_land_100km`.
    #[test]
    fn diffraction_over_flat_land_is_what_the_itu_publishes() {
        for (km, steps, earth_km, losses_db) in [
            (5.0, 500, 8738.167287, [20.02432, 12.69952, 7.30776, 4.11083, 1.75164]),
            (100.0, 100, 8735.511968, [67.30015, 70.36696, 76.11125, 81.15093, 85.58725]),
        ] {
            for (ghz, expected_db) in [0.1, 0.25, 0.5, 0.75, 1.0].into_iter().zip(losses_db) {
                let path = Path { ground: &vec![0.0; steps + 1], km, antennas: [10.0; 2], ghz };
                let db = path.diffraction_db(earth_km);
                assert!((db - expected_db).abs() < 0.001, "{km} km at {ghz} GHz: {db}");
            }
        }
    }

    #[test]
    fn a_sharp_ridge_costs_a_knifes_edge_and_the_methods_correction() {
        // Halfway along 2 km, with a wavelength of 0.3 m, 17.3 m above the line make a parameter of 2, which is 19.0 dB.
        let mut ground = [-500.0; 201];
        (ground[0], ground[100], ground[200]) = (0.0, 27.3, 0.0);
        let db = Path { ground: &ground, km: 2.0, antennas: [10.0; 2], ghz: 1.0 }.diffraction_db(f64::MAX.sqrt());
        assert!((db - (19.0 + 9.6)).abs() < 0.1, "{db}");
    }

    #[test]
    fn a_path_loses_the_same_both_ways() {
        let mut ground = Vec::from_iter((0..120).map(|step| 90.0 * (f64::from(step) / 9.0).sin() + f64::from(step)));
        let there = Path { ground: &ground, km: 3.6, antennas: [2.0, 12.0], ghz: 0.915 }.loss_db();
        ground.reverse();
        let back = Path { ground: &ground, km: 3.6, antennas: [12.0, 2.0], ghz: 0.915 }.loss_db();
        assert!(there > free_space_db(3.6, 0.915) + 20.0 && (there - back).abs() < 1e-6, "{there} and {back}");
    }
}
