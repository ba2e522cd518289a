//! Numbers and angles, as people and their spreadsheets write them.

const MARKS: [char; 2] = ['.', ','];
/// These only ever group thousands.
const SPACERS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '\u{2019}'];
const MINUSES: [char; 3] = ['-', '\u{2212}', '\u{2013}'];

/// What a text comes to under each decimal mark. `1,234` is one thing in Berlin and another in Boston.
pub struct Readings {
    pub by_point: Option<f64>,
    pub by_comma: Option<f64>,
}

impl Readings {
    pub fn of(text: &str) -> Self {
        let [by_point, by_comma] = MARKS.map(|mark| read(text, mark));
        Self { by_point, by_comma }
    }

    /// The decimal mark that the text's writer must have been using.
    pub fn shown_mark(&self) -> Option<char> {
        match (self.by_point, self.by_comma) {
            (Some(_), None) => Some('.'),
            (None, Some(_)) => Some(','),
            _ => None,
        }
    }
}

fn read(text: &str, decimal_mark: char) -> Option<f64> {
    let (is_negative, text) = split_sign(text.trim());
    let (whole, rest) = text.split_at(text.find([decimal_mark, 'e', 'E']).unwrap_or(text.len()));
    let groups_thousands = |c: char| c != decimal_mark && (MARKS.contains(&c) || SPACERS.contains(&c));
    let groups: Vec<&str> = whole.split(groups_thousands).collect();
    let is_grouped_well = match &groups[..] {
        // In India, all groups but the last have two digits.
        [first, middle @ .., last] => {
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && [2, 3]
                    .iter()
                    .any(|&digits| middle.iter().all(|group| group.len() == digits) && first.len() <= digits)
                && last.len() == 3
        }
        _ => true,
    };
    let digits = groups.concat();
    if !is_grouped_well || !digits.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let number: f64 = (digits + &rest.replacen(decimal_mark, ".", 1)).parse().ok()?;
    number.is_finite().then_some(if is_negative { -number } else { number })
}

fn split_sign(text: &str) -> (bool, &str) {
    // Accountants' formats put a negative number in brackets.
    let bracketed = text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')'));
    bracketed
        .or(text.strip_prefix(MINUSES))
        .map_or((false, text.strip_prefix('+').unwrap_or(text)), |rest| (true, rest))
}

#[derive(Clone, Copy, PartialEq)]
pub enum Axis {
    Latitude,
    Longitude,
}

impl Axis {
    /// Reads `-122.7`, `122,7° W`, `W122 42.0` or `122°42'00"W`.
    pub fn degrees(self, text: &str) -> Result<f64, String> {
        let (name, [positive, negative], most) = match self {
            Self::Latitude => ("latitude", ['N', 'S'], 90.0),
            Self::Longitude => ("longitude", ['E', 'W'], 180.0),
        };
        let upper = text.trim().to_uppercase();
        let without = |letter: char| upper.strip_prefix(letter).or(upper.strip_suffix(letter)).map(str::trim);
        let (is_negative, size) = match (without(positive), without(negative), upper.strip_prefix(MINUSES)) {
            (Some(size), ..) => (false, size),
            (_, Some(size), _) | (.., Some(size)) => (true, size),
            _ => (false, upper.trim_start_matches('+')),
        };
        let degrees = sexagesimal(size).filter(|&degrees| degrees <= most);
        let cause = || format!("{text:?} is not a {name} from -{most} to {most}, such as -38.5 or 38°30'{negative}");
        degrees.map(|degrees| if is_negative { -degrees } else { degrees }).ok_or_else(cause)
    }
}

/// Degrees, with or without minutes and seconds. Only the last may have a fraction.
fn sexagesimal(text: &str) -> Option<f64> {
    let parts = text.split(|c: char| c.is_whitespace() || "°º˚:'′’\"″”".contains(c)).filter(|part| !part.is_empty());
    let number = |part: &str| part.replacen(',', ".", 1).parse().ok().filter(|_| !part.starts_with(['-', '+']));
    match parts.map(number).collect::<Option<Vec<f64>>>()?[..] {
        [degrees] => Some(degrees),
        [degrees, minutes] if degrees.fract() == 0.0 && minutes < 60.0 => Some(degrees + minutes / 60.0),
        [degrees, minutes, seconds] if degrees.fract() + minutes.fract() == 0.0 && minutes.max(seconds) < 60.0 => {
            Some(degrees + minutes / 60.0 + seconds / 3600.0)
        }
        _ => None,
    }
}

/// A latitude and a longitude in one text, as a map copies them. Only one way to split it may make sense.
pub fn position(text: &str) -> Result<[f64; 2], String> {
    let inner = text.trim().trim_start_matches(['(', '[']).trim_end_matches([')', ']']);
    let split_at = |separator: &str| {
        let both = |(at, _): (usize, &str)| {
            let (latitude, longitude) = (&inner[..at], &inner[at + separator.len()..]);
            Some([Axis::Latitude.degrees(latitude).ok()?, Axis::Longitude.degrees(longitude).ok()?])
        };
        // No latitude has more parts than this, and each try reads the whole text.
        let mut ways: Vec<_> = inner.match_indices(separator).take(32).filter_map(both).collect();
        ways.dedup();
        ways
    };
    match [";", ", ", " ", ","].into_iter().map(split_at).find(|ways| !ways.is_empty()).as_deref() {
        Some(&[only]) => Ok(only),
        _ => Err("a position is a latitude from -90 to 90 and a longitude, such as 38.5,-122.7".to_owned()),
    }
}
