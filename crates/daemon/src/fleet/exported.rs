//! A site's position among its named values, which a GIS may have exported with no word of their unit.

use embermesh_workload::column_name;
use embermesh_workload::number::Axis;

use super::Position;

const AXES: [[&str; 2]; 2] = [["x", "y"], ["point_x", "point_y"]];
const TEXTS: [&str; 2] = ["wkt", "geometry"];

type Cells<'a> = [(&'a str, &'a str)];

/// `is_in_degrees` says whether any site of the list [`shows_degrees`].
pub fn position_in(cells: &Cells, is_in_degrees: bool) -> Result<Option<Position>, String> {
    let is_exported = |name: &str| AXES.iter().flatten().chain(&TEXTS).any(|own| *own == column_name(name));
    if let Some(point) = point(cells).filter(|_| is_in_degrees).and_then(in_degrees) {
        return Ok(Position::among(cells.iter().copied().filter(|(name, _)| !is_exported(name)))?.or(Some(point)));
    }
    let position = Position::among(cells.iter().copied())?;
    let has_number = |name: &&str| cell(cells, name).is_some_and(|value| value.contains(|c| matches!(c, '1'..='9')));
    if position.is_none() && AXES[1].iter().any(has_number) {
        let [x, y] = AXES[1].map(|name| cell(cells, name).unwrap_or_default());
        return Err(format!(
            "`POINT_X` and `POINT_Y`, {x:?} and {y:?}, may not be in degrees; give the position on WGS 84 under \
             `latitude` and `longitude`"
        ));
    }
    Ok(position)
}

/// Exported points may be in metres, which seldom have so many decimals. One site tells, since a GIS drops trailing zeros.
pub fn shows_degrees(cells: &Cells) -> bool {
    let is_fine = |text: &&str| {
        text.split_once(['.', ',']).is_some_and(|(_, rest)| rest.bytes().take_while(u8::is_ascii_digit).count() > 3)
    };
    point(cells).is_some_and(|point| point.iter().any(is_fine) && in_degrees(point).is_some())
}

fn cell<'a>(cells: &Cells<'a>, name: &str) -> Option<&'a str> {
    let named = cells.iter().filter(|(own, _)| column_name(own) == name);
    named.map(|(_, value)| value.trim()).find(|value| !value.is_empty())
}

/// A GIS names its columns `X` and `Y`, or writes `POINT (X Y)` or `MULTIPOINT ((X Y))`.
fn point<'a>(cells: &Cells<'a>) -> Option<[&'a str; 2]> {
    AXES.into_iter().find_map(|[x, y]| Some([cell(cells, x)?, cell(cells, y)?])).or_else(|| {
        let (kind, numbers) = TEXTS.iter().find_map(|name| cell(cells, name))?.strip_suffix(')')?.split_once('(')?;
        let is_one_point =
            kind.to_uppercase().trim_start_matches("MULTI").starts_with("POINT") && !numbers.contains(',');
        let mut numbers = numbers.trim_matches(['(', ')']).split_whitespace();
        Some([numbers.next()?, numbers.next()?]).filter(|_| is_one_point)
    })
}

fn in_degrees([x, y]: [&str; 2]) -> Option<Position> {
    Position::unless_zero([Axis::Latitude.degrees(y).ok()?, Axis::Longitude.degrees(x).ok()?])
}
