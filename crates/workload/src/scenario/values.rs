//! The values of a scenario. Each checks itself as it is parsed, so that a mistake is blamed on its own line.

use std::f64::consts::TAU;
use std::fmt::{self, Display};
use std::str::FromStr;

use rand::Rng;
use serde::{Deserialize, Deserializer, de};

use super::spec::When;
use crate::Point;
use crate::geometry::{Bounds, distance};
use crate::gpx::Degrees;
use crate::limits::{Allowance, SECONDS};
use crate::span::{self, Span, to_millisecond};

const MOST_METRES: f64 = 1e8;

macro_rules! bounded {
    ($name:ident, $least:expr, $most:expr) => {
        #[derive(Clone, Copy, Default, Deserialize)]
        #[serde(try_from = "f64")]
        pub struct $name(pub f64);

        impl TryFrom<f64> for $name {
            type Error = String;

            fn try_from(value: f64) -> Result<Self, String> {
                let fits = ($least..=$most).contains(&value);
                fits.then_some(Self(value)).ok_or_else(|| format!("{value} is not from {} to {}", $least, $most))
            }
        }
    };
}

bounded!(Time, -SECONDS, SECONDS);
bounded!(Length, 0.0, MOST_METRES);
bounded!(Positive, 0.001, SECONDS);
bounded!(Loss, 0.0, 1.0);

/// One of a fixed set of names, in any letter case.
pub struct Named<T>(pub T);

impl<'de, T: FromStr<Err: Display>> Deserialize<'de> for Named<T> {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        String::deserialize(input)?.parse().map(Self).map_err(de::Error::custom)
    }
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a node's number, the name of a group, role or area, or a list of those")]
pub enum Selector {
    Number(u32),
    Name(String),
    List(Vec<Selector>),
}

impl Display for Selector {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Number(number) => write!(f, "node {number}"),
            Self::Name(name) => f.write_str(name),
            Self::List(parts) => f.write_str(&parts.iter().map(Self::to_string).collect::<Vec<_>>().join(", ")),
        }
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Place(pub Point);

impl TryFrom<Vec<f64>> for Place {
    type Error = String;

    fn try_from(numbers: Vec<f64>) -> Result<Self, String> {
        match numbers[..] {
            [x, y] if x.abs() <= MOST_METRES && y.abs() <= MOST_METRES => Ok(Self([x, y])),
            _ => Err(format!("a place is [east, north], in metres up to {MOST_METRES}")),
        }
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "Vec<f64>")]
pub struct Coordinates(pub Degrees);

impl TryFrom<Vec<f64>> for Coordinates {
    type Error = &'static str;

    fn try_from(numbers: Vec<f64>) -> Result<Self, Self::Error> {
        match numbers[..] {
            [latitude, longitude] if latitude.abs() <= 90.0 && longitude.abs() <= 180.0 => {
                Ok(Self([latitude, longitude]))
            }
            _ => Err("the origin is [latitude, longitude], in degrees"),
        }
    }
}

/// One place or more.
#[derive(Deserialize)]
#[serde(try_from = "Vec<Place>")]
pub struct Line(pub Vec<Point>);

impl TryFrom<Vec<Place>> for Line {
    type Error = &'static str;

    fn try_from(places: Vec<Place>) -> Result<Self, Self::Error> {
        if places.is_empty() {
            return Err("give at least one place, like [[0, 0], [500, 200]]");
        }
        Ok(Self(places.into_iter().map(|place| place.0).collect()))
    }
}

/// A number, or `[least, most]` to draw one afresh each time.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(try_from = "SpreadText")]
pub struct Spread {
    least: f64,
    most: f64,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a number, or [least, most]")]
enum SpreadText {
    One(f64),
    Two(f64, f64),
}

impl TryFrom<SpreadText> for Spread {
    type Error = &'static str;

    fn try_from(text: SpreadText) -> Result<Self, Self::Error> {
        let (SpreadText::One(least @ most) | SpreadText::Two(least, most)) = text;
        let in_order = 0.0 <= least && least <= most && most <= 1e12;
        in_order.then_some(Self { least, most }).ok_or("expected a number from 0, or [least, most] in that order")
    }
}

impl Spread {
    pub fn draw(self, random: &mut impl Rng) -> f64 {
        self.least + (self.most - self.least) * random.random::<f64>()
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(try_from = "AreaText")]
pub enum Area {
    Rectangle(Bounds),
    Circle { centre: Point, radius_m: f64 },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AreaText {
    from: Option<Place>,
    to: Option<Place>,
    centre: Option<Place>,
    radius_m: Option<Length>,
}

impl TryFrom<AreaText> for Area {
    type Error = &'static str;

    fn try_from(AreaText { from, to, centre, radius_m }: AreaText) -> Result<Self, Self::Error> {
        match (from, to, centre, radius_m) {
            (Some(from), Some(to), None, None) => Ok(Self::Rectangle(Bounds::around([from.0, to.0]))),
            (None, None, Some(centre), Some(radius)) => Ok(Self::Circle { centre: centre.0, radius_m: radius.0 }),
            _ => Err("an area has either `from` and `to`, or `centre` and `radius_m`"),
        }
    }
}

impl Area {
    pub fn contains(self, place: Point) -> bool {
        match self {
            Self::Rectangle(bounds) => bounds.is_near(&Bounds::around([place]), 0.0),
            Self::Circle { centre, radius_m } => distance(centre, place) <= radius_m,
        }
    }

    pub fn outline(self) -> Vec<Point> {
        const CORNERS: u32 = 60;
        match self {
            Self::Rectangle(Bounds { least, most }) => vec![least, [most[0], least[1]], most, [least[0], most[1]]],
            Self::Circle { .. } => {
                let turns = (0..CORNERS).map(|corner| f64::from(corner) / f64::from(CORNERS));
                turns.map(|turn| self.point(1.0, turn).map(f64::round)).collect()
            }
        }
    }

    pub fn draw(self, random: &mut impl Rng) -> Point {
        self.point(random.random(), random.random())
    }

    /// Evenly spread places: rows and columns in a rectangle, a sunflower's seeds in a circle.
    pub fn grid(self, count: usize) -> Vec<Point> {
        const GOLDEN_TURN: f64 = 0.381_966_011_250_105;
        let middle = |index: usize, of: usize| (index as f64 + 0.5) / of as f64;
        let Self::Rectangle(Bounds { least, most }) = self else {
            return (0..count).map(|index| self.point(middle(index, count), index as f64 * GOLDEN_TURN)).collect();
        };
        let aspect = (most[0] - least[0]) / (most[1] - least[1]);
        let columns = ((count as f64 * aspect).sqrt().ceil() as usize).clamp(1, count.max(1));
        let rows = count.div_ceil(columns);
        (0..count).map(|index| self.point(middle(index % columns, columns), middle(index / columns, rows))).collect()
    }

    /// Maps the unit square onto the area, keeping an even spread even.
    fn point(self, u: f64, v: f64) -> Point {
        match self {
            Self::Rectangle(Bounds { least, most }) => {
                [least[0] + (most[0] - least[0]) * u, least[1] + (most[1] - least[1]) * v]
            }
            Self::Circle { centre: [x, y], radius_m } => {
                let (sin, cos) = (v * TAU).sin_cos();
                [x + radius_m * u.sqrt() * cos, y + radius_m * u.sqrt() * sin]
            }
        }
    }
}

impl When {
    pub fn spans(
        &self,
        duration_s: f64,
        random: &mut impl Rng,
        allowance: &mut Allowance,
    ) -> Result<Vec<Span>, String> {
        let (from_s, until_s) = (self.from_s.0, self.until_s.map_or(duration_s, |until| until.0.min(duration_s)));
        if from_s >= until_s {
            return Err(format!("`when` starts at {from_s} s, but it or the run ends at {until_s} s"));
        }
        let (on, off) = match (self.on_s, self.off_s) {
            (Some(on), Some(off)) if on.most > 0.0 => (on, off),
            (None, None) => return Ok(vec![[from_s, until_s]]),
            _ => return Err("bursts need both `on_s`, above 0, and `off_s`".to_owned()),
        };
        let (mut spans, mut start) = (Vec::new(), from_s);
        while start < until_s {
            allowance.spend(1)?;
            let end = until_s.min(start + on.draw(random));
            span::extend(&mut spans, [start, end].map(to_millisecond));
            start = end + off.draw(random);
        }
        Ok(spans)
    }
}
