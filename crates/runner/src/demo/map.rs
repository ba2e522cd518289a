//! Draws a scene in characters.

use console::Style;
use embermesh_bundle::{Class, NodeId, Role};
use embermesh_lab::Script;
use embermesh_workload::{FaultKind, Point, Scene, Track};

use super::story::Story;

/// A message in flight on a live path is not shown as waiting.
const WAITING_AFTER_S: f64 = 1.0;
/// A character is about twice as tall as it is wide.
const CELL_ASPECT: f64 = 2.0;

#[derive(Clone, Copy)]
enum Mark {
    Ground,
    Ridge,
    Jamming,
    Node(Role),
    Burnt,
    /// A sensor with this many of its messages undelivered.
    Backlog(u32),
    /// A sensor for which a task is on its way.
    Tasked,
}

impl Mark {
    fn text(self) -> String {
        let (glyph, style) = match self {
            Self::Ground => (' ', Style::new()),
            Self::Ridge => ('^', Style::new().dim()),
            Self::Jamming => ('░', Style::new().red()),
            Self::Node(Role::Sensor) => ('o', Style::new().green()),
            Self::Node(Role::Drone) => ('D', Style::new().cyan().bold()),
            Self::Node(Role::Truck) => ('T', Style::new().cyan().bold()),
            Self::Node(Role::Post) => ('P', Style::new().reverse().bold()),
            Self::Burnt => ('X', Style::new().red().reverse().bold()),
            Self::Backlog(count) => (char::from_digit(count, 10).unwrap_or('+'), Style::new().yellow().bold()),
            Self::Tasked => ('!', Style::new().magenta().bold()),
        };
        style.apply_to(glyph).to_string()
    }
}

pub fn legend() -> String {
    let entries = [
        (Mark::Node(Role::Post), "post"),
        (Mark::Node(Role::Drone), "drone"),
        (Mark::Node(Role::Truck), "truck"),
        (Mark::Node(Role::Sensor), "sensor"),
        (Mark::Backlog(3), "readings"),
        (Mark::Tasked, "task"),
        (Mark::Jamming, "jamming"),
        (Mark::Burnt, "burnt"),
    ];
    entries.map(|(mark, meaning)| format!("{} {meaning}", mark.text())).join("  ")
}

/// Fits the whole scene in at most `rows` by `columns`.
pub fn draw(scene: &Scene, script: &Script, story: &Story, t_s: f64, rows: usize, columns: usize) -> Vec<String> {
    let mut canvas = Canvas::around(scene, rows, columns);
    let active =
        scene.jammers.iter().filter(|jammer| jammer.bursts.iter().any(|&[from, to]| (from..to).contains(&t_s)));
    active.for_each(|jammer| canvas.disc(jammer.centre, jammer.radius_m, Mark::Jamming));
    scene.ridges.iter().flat_map(|ridge| ridge.windows(2)).for_each(|ends| canvas.line(ends[0], ends[1], Mark::Ridge));

    let waiting: Vec<_> = story.waiting_since(t_s - WAITING_AFTER_S).collect();
    let mark = |node: NodeId, role| {
        let tasked = waiting.iter().any(|sent| sent.to == node && sent.kind == Class::Task);
        let mut past = script.workload.faults.iter().filter(|fault| fault.node == node && fault.at_s <= t_s);
        if past.any(|fault| fault.kind == FaultKind::Destroy) {
            return Mark::Burnt;
        }
        match (role, waiting.iter().filter(|sent| sent.from == node).count()) {
            (Role::Sensor, _) if tasked => Mark::Tasked,
            (Role::Sensor, count @ 1..) => Mark::Backlog(count as u32),
            _ => Mark::Node(role),
        }
    };
    let locate = |track: &Track| Some((script.node(track.node)?, track.place_at(t_s)?));
    let mut nodes: Vec<_> = scene.tracks.iter().filter_map(locate).collect();
    // Carriers and posts are drawn over sensors.
    nodes.sort_by_key(|(node, _)| node.role);
    for (node, place) in nodes {
        canvas.put(place, mark(node.id, node.role));
    }
    canvas.cells.iter().map(|row| row.iter().map(|mark| mark.text()).collect()).collect()
}

struct Canvas {
    north_west: Point,
    /// The width of a cell.
    cell_m: f64,
    cells: Vec<Vec<Mark>>,
}

impl Canvas {
    fn around(scene: &Scene, rows: usize, columns: usize) -> Self {
        let fixes = scene.tracks.iter().flat_map(|track| &track.fixes).map(|fix| fix.place);
        let places: Vec<_> = fixes.chain(scene.ridges.iter().flatten().copied()).collect();
        let extreme = |axis: usize, pick| places.iter().map(|place| place[axis]).reduce(pick).unwrap_or(0.0);
        let [west, east, south, north] = [(0, f64::min as fn(_, _) -> _), (0, f64::max), (1, f64::min), (1, f64::max)]
            .map(|(axis, pick)| extreme(axis, pick));
        let height_m = (north - south) / CELL_ASPECT;
        let cell_m = ((east - west) / (columns.max(2) - 1) as f64).max(height_m / (rows - 1) as f64).max(1.0);
        let rows = (height_m / cell_m).round() as usize + 1;
        Self { north_west: [west, north], cell_m, cells: vec![vec![Mark::Ground; columns]; rows] }
    }

    /// In cells from the top left.
    fn locate(&self, [east, north]: Point) -> [f64; 2] {
        [(east - self.north_west[0]) / self.cell_m, (self.north_west[1] - north) / self.cell_m / CELL_ASPECT]
    }

    fn put(&mut self, place: Point, mark: Mark) {
        let [column, row] = self.locate(place).map(|cells| cells.round() as usize);
        if let Some(cell) = self.cells.get_mut(row).and_then(|row| row.get_mut(column)) {
            *cell = mark;
        }
    }

    fn line(&mut self, from: Point, to: Point, mark: Mark) {
        let steps = ((to[0] - from[0]).hypot(to[1] - from[1]) / self.cell_m).ceil().max(1.0);
        for step in 0..=steps as u32 {
            self.put([0, 1].map(|axis| from[axis] + (to[axis] - from[axis]) * f64::from(step) / steps), mark);
        }
    }

    fn disc(&mut self, centre: Point, radius_m: f64, mark: Mark) {
        let ([centre_column, centre_row], radius) = (self.locate(centre), radius_m / self.cell_m);
        for (row, cells) in self.cells.iter_mut().enumerate() {
            for (column, cell) in cells.iter_mut().enumerate() {
                if (column as f64 - centre_column).hypot((row as f64 - centre_row) * CELL_ASPECT) <= radius {
                    *cell = mark;
                }
            }
        }
    }
}
