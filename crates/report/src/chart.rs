//! Line charts, as SVG.

use maud::{Markup, html};

use crate::units;

const WIDTH: f64 = 520.0;
const HEIGHT: f64 = 230.0;
const LEFT: f64 = 58.0;
const RIGHT: f64 = WIDTH - 22.0;
const TOP: f64 = 10.0;
const BOTTOM: f64 = HEIGHT - 26.0;

pub struct Axis {
    least: f64,
    most: f64,
    logarithmic: bool,
    ticks: Vec<(f64, String)>,
}

pub struct Line {
    pub name: &'static str,
    /// A class of the style sheet.
    pub style: &'static str,
    pub points: Vec<[f64; 2]>,
}

pub struct Chart {
    pub title: String,
    pub x: Axis,
    pub y: Axis,
    pub lines: Vec<Line>,
    /// The x axis is the run's clock, so the replay's moment is marked on it.
    pub follows_replay: bool,
}

impl Axis {
    /// From 0 to the first round number at or above `most`.
    pub fn from_zero(most: f64, label: impl Fn(f64) -> String) -> Self {
        let step = round_step(most);
        Self::stepped(step * (most / step).ceil().max(1.0), step, label)
    }

    pub fn clock(duration_s: f64) -> Self {
        let (unit_s, unit) = match duration_s {
            ..1200.0 => (1.0, "s"),
            ..14_400.0 => (60.0, "min"),
            _ => (3600.0, "h"),
        };
        let label = |at_s| format!("{} {unit}", units::short(at_s / unit_s));
        Self::stepped(duration_s, unit_s * round_step(duration_s / unit_s), label)
    }

    /// Logarithmic, since one run's waits range from milliseconds to hours.
    pub fn waits(most_s: f64) -> Self {
        const MARKS_S: [f64; 10] = [0.01, 0.1, 1.0, 10.0, 60.0, 600.0, 3600.0, 21_600.0, 172_800.0, 2_592_000.0];
        let marks = &MARKS_S[..=MARKS_S.partition_point(|&mark| mark < most_s).clamp(2, MARKS_S.len() - 1)];
        let ticks = marks.iter().map(|&mark| (mark, units::seconds(mark))).collect();
        Self { least: marks[0], most: marks[marks.len() - 1], logarithmic: true, ticks }
    }

    fn stepped(most: f64, step: f64, label: impl Fn(f64) -> String) -> Self {
        let marks = (0..).map(|index| f64::from(index) * step).take_while(|&mark| mark <= most * 1.000_001);
        Self { least: 0.0, most, logarithmic: false, ticks: marks.map(|mark| (mark, label(mark))).collect() }
    }

    /// Where a value lies between two coordinates, to a tenth of a pixel.
    fn place(&self, value: f64, from: f64, to: f64) -> f64 {
        let scaled = |value: f64| if self.logarithmic { value.ln() } else { value };
        let share = (scaled(value.clamp(self.least, self.most)) - scaled(self.least))
            / (scaled(self.most) - scaled(self.least));
        ((from + (to - from) * share) * 10.0).round() / 10.0
    }
}

/// 1, 2 or 5 times a power of ten, which divides the range into at most six parts.
fn round_step(range: f64) -> f64 {
    let least = range.max(1e-6) / 6.0;
    let power = 10f64.powf(least.log10().floor());
    [1.0, 2.0, 5.0].into_iter().map(|times| times * power).find(|&step| step >= least).unwrap_or(10.0 * power)
}

impl Chart {
    pub fn render(&self) -> Markup {
        let across = |x| self.x.place(x, LEFT, RIGHT);
        let up = |y| self.y.place(y, BOTTOM, TOP);
        html! {
            figure.card {
                figcaption {
                    h3 { (self.title) }
                    ul.legend { @for line in &self.lines { li { i.dash.(line.style) {} (line.name) } } }
                }
                svg viewBox={ "0 0 " (WIDTH) " " (HEIGHT) } role="img" aria-label=(self.title) {
                    @for (y, label) in &self.y.ticks {
                        line.grid x1=(LEFT) x2=(RIGHT) y1=(up(*y)) y2=(up(*y)) {}
                        text x=(LEFT - 8.0) y=(up(*y) + 4.0) text-anchor="end" { (label) }
                    }
                    @for (x, label) in &self.x.ticks {
                        text x=(across(*x)) y=(HEIGHT - 6.0) text-anchor="middle" { (label) }
                    }
                    @for line in self.lines.iter().rev() {
                        polyline.(line.style) points={ @for &[x, y] in &line.points { (across(x)) "," (up(y)) " " } } {}
                    }
                    @if self.follows_replay {
                        line.now x1=(LEFT) x2=(LEFT) y1=(TOP) y2=(BOTTOM) data-width=(RIGHT - LEFT) {}
                    }
                }
            }
        }
    }
}
