//! A position among named values, such as a row of a node list or the fields of a reading.

use std::str::FromStr;

use embermesh_workload::number::{self, Axis};

/// Words that a name may have beside its axis, and still mean where the node is, in degrees on WGS 84.
const PLAIN_WORDS: &str = "gps gnss geo pos position loc location coord coords coordinate coordinates node sensor \
    device site station in deg degree degrees dec decimal dd dm ddm dms wgs 84 1984 nad 83 epsg 4326 x y";
/// In a drone's message, a place under one of these is where it flew from.
const BASE_WORDS: &str = "site station";
const HEMISPHERE_WORDS: &str = "hemisphere hemi hem hemisferio hemisfério hémisphère hemisphäre emisfero";
const AXES: [Axis; 2] = [Axis::Latitude, Axis::Longitude];
/// Two spellings of one angle may differ by this much, which is about 100 m.
const ROUNDING_DEGREES: f64 = 0.001;
/// These name a hemisphere only beside an axis, as in EXIF's `GPSLatitudeRef`.
const SIDE_WORDS: &str = "dir direction ref ns ew indicator";
/// The names of positions that are not in degrees, or do not say which number comes first.
const OTHER_SYSTEMS: &str = "easting northing utm mgrs usng wkt geometry";
/// What receivers, databases and spreadsheets write where they have no number.
const BLANKS: &str = "nan -nan inf -inf infinity -infinity null none nil na n/a #n/a - -- ? \\n unknown tbd";

/// In degrees, on WGS 84.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Position {
    pub latitude: f64,
    pub longitude: f64,
}

impl FromStr for Position {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Self::unless_zero(number::position(text)?)
            .ok_or_else(|| "zero for both is what a receiver says when it has no fix; leave the position out".into())
    }
}

impl Position {
    /// `None` if the values give no position, or blanks or zeros for one. An error if they give one that might be misread.
    pub fn among<'a>(values: impl IntoIterator<Item = (&'a str, &'a str)>) -> Result<Option<Self>, String> {
        let fields: Vec<_> = values.into_iter().map(|(name, value)| Field::new(name, value)).collect();
        let (north, east) = match (angle_among(&fields, Axis::Latitude)?, angle_among(&fields, Axis::Longitude)?) {
            (Some(north), Some(east)) => (north, east),
            (None, None) => return in_one_field(&fields),
            _ => return Err(unclear(&fields).unwrap_or("a position needs both `latitude` and `longitude`".into())),
        };
        let after = |angle: &Field| fields.iter().skip_while(|field| !std::ptr::eq(*field, angle)).nth(1);
        let (Ok(latitude), Ok(longitude)) = (Axis::Latitude.degrees(north.value), Axis::Longitude.degrees(east.value))
        else {
            let (north, east) = (north.value, east.value);
            return Err(format!("{north}, {east} is not a latitude from -90 to 90 and a longitude from -180 to 180"));
        };
        if Self::unless_zero([latitude, longitude]).is_none() {
            return Ok(None);
        }
        if let Some(denial) = fields.iter().find(|field| field.denies_a_fix()) {
            return Err(format!(
                "`{}` says that there was no fix; leave out the position, or that column",
                denial.name
            ));
        }
        // Minutes go by many names, and have none under a heading that was merged across three columns.
        let is_minutes = |field: &Field| {
            let is_named_so = field.words.iter().all(|it| axis_of(it).is_some() || is_in("m min mins minutes", it));
            let has_its_place = field.axis.is_some() && field.has("m min mins minutes")
                || after(north).is_some_and(|next| std::ptr::eq(next, field));
            is_named_so && has_its_place && field.axis != Some(Axis::Longitude) && field.has_digits()
        };
        if latitude.fract() == 0.0 && longitude.fract() == 0.0 && fields.iter().any(is_minutes) {
            return Err(format!("`{}` seems to have only the degrees; put each angle whole in one column", north.name));
        }
        // NMEA puts each hemisphere just after its angle, and such columns go by any name or none.
        let side_after = |angle, axis| after(angle).filter(|next| next.side(axis).is_some() || next.is_letter_o(axis));
        let sides = side_after(north, Axis::Latitude).zip(side_after(east, Axis::Longitude));
        // A row that has a minus leaves the columns for hemispheres empty.
        let has_minus = [north, east].iter().any(|angle| angle.is_signed() && !angle.is_lettered());
        let given = || fields.iter().filter(|field| field.has_value() || !has_minus);
        let side = |axis| given().filter(|field| field.is_side(axis)).max_by_key(|it| it.side(axis).is_some());
        for (axis, angle) in AXES.into_iter().zip([north, east]) {
            let lacks_side = side(axis).is_none() && !angle.is_signed();
            let would_flip = |field: &&Field| lacks_side && field.offers_sides(axis) && field.side(axis) == Some(-1.0);
            if let Some(Field { name, .. }) = fields.iter().find(would_flip) {
                return Err(format!("`{name}` may be the hemisphere of `{}`; put a letter in the angle", angle.name));
            }
        }
        Ok(Some(Self {
            latitude: north.signed(Axis::Latitude, latitude, side(Axis::Latitude).or(sides.unzip().0))?,
            longitude: east.signed(Axis::Longitude, longitude, side(Axis::Longitude).or(sides.unzip().1))?,
        }))
    }

    /// Whether any name in `text` can be that of an angle, as [`axis_of`] knows them. It is far quicker than [`Self::among`].
    pub fn may_be_named_in(text: &[u8]) -> bool {
        // JSON can spell any letter with a backslash.
        let lower = |three: &[u8]| [three[0] | 0x20, three[1] | 0x20, three[2] | 0x20];
        text.contains(&b'\\') || text.windows(3).any(|three| matches!(&lower(three), b"lat" | b"lon" | b"lng" | b"gra"))
    }

    /// A receiver with no fix says zero for both.
    pub(super) fn unless_zero([latitude, longitude]: [f64; 2]) -> Option<Self> {
        ((latitude, longitude) != (0.0, 0.0)).then_some(Self { latitude, longitude })
    }
}

/// The field with the plainest name. An error if another is as plain, and gives another angle.
fn angle_among<'a>(fields: &'a [Field<'a>], axis: Axis) -> Result<Option<&'a Field<'a>>, String> {
    let named = || fields.iter().filter(move |field| field.is_angle(axis));
    let has_own = named().any(|field| !field.has(BASE_WORDS));
    let given = || named().filter(|field| field.has_value() && !(has_own && field.has(BASE_WORDS)));
    let Some(best) = given().min_by_key(|field| field.words.len()) else { return Ok(None) };
    let size = |field: &Field| axis.degrees(field.value).map_or(f64::NAN, f64::abs);
    let best_size = size(best);
    match given().find(|it| it.words.len() == best.words.len() && (size(it) - best_size).abs() > ROUNDING_DEGREES) {
        Some(rival) => Err(format!("`{}` and `{}` give different places; keep one", best.name, rival.name)),
        None => Ok(Some(best)),
    }
}

/// Both angles in one value, as a map copies them.
fn in_one_field(fields: &[Field]) -> Result<Option<Position>, String> {
    let Some(pair) = fields.iter().find(|field| field.is_pair()) else { return unclear(fields).map_or(Ok(None), Err) };
    if pair.words.iter().find_map(|word| axis_of(word)) == Some(Axis::Longitude) {
        return Err(format!("`{}` has the longitude first; give each angle a column of its own", pair.name));
    }
    let is_qualified = pair.has("dms dm ddm")
        || AXES.into_iter().any(|axis| pair.has(sides_of(axis)[1]) || fields.iter().any(|it| it.is_side(axis)));
    if is_qualified && !pair.value.contains(char::is_alphabetic) {
        return Err(format!("`{}` may not be in signed degrees; give each angle a column of its own", pair.name));
    }
    number::position(pair.value).map(Position::unless_zero).map_err(|cause| format!("`{}`: {cause}", pair.name))
}

/// Names a value that seems meant as a position, and would be passed over.
fn unclear(fields: &[Field]) -> Option<String> {
    let given = || fields.iter().filter(|field| field.has_value());
    let has_latitude = given().any(|field| field.axis == Some(Axis::Latitude));
    let has_y = given().any(|field| field.is_plain() && field.has("y"));
    let is_unclear = |field: &&Field| match field.axis {
        // A `long name` is no longitude.
        Some(axis) => {
            !field.is_angle(axis)
                && !field.is_side(axis)
                && field.has_digits()
                && (!field.has("long longitud") || has_latitude)
        }
        None => field.has(OTHER_SYSTEMS) || field.is_unlabelled_pair() || (field.is_plain() && field.has("x") && has_y),
    };
    let is_named = |axis| fields.iter().any(|field| field.is_angle(axis));
    let field = given().find(is_unclear).filter(|_| !is_named(Axis::Latitude) || !is_named(Axis::Longitude))?;
    Some(format!(
        "the column `{}` may be a position; if so, give it in degrees on WGS 84 under `latitude` and `longitude`, and if not, remove it",
        field.name
    ))
}

struct Field<'a> {
    name: &'a str,
    words: Vec<String>,
    value: &'a str,
    /// `None` if the name has neither axis, or both.
    axis: Option<Axis>,
    /// By axis, the sign of the hemisphere that the value names.
    sides: [Option<f64>; 2],
}

impl<'a> Field<'a> {
    fn new(name: &'a str, value: &'a str) -> Self {
        let (words, value) = (words_of(name), value.trim());
        let mut axes = words.iter().filter_map(|word| axis_of(word));
        let axis = axes.next().filter(|&first| axes.all(|other| other == first));
        Self { name: name.trim(), words, value, axis, sides: AXES.map(|axis| side_named(value, axis)) }
    }

    fn has(&self, list: &str) -> bool {
        self.words.iter().any(|word| is_in(list, word))
    }

    fn has_value(&self) -> bool {
        !self.value.is_empty() && !is_in(BLANKS, self.value)
    }

    fn has_digits(&self) -> bool {
        self.value.contains(|c: char| c.is_ascii_digit())
    }

    fn is_plain(&self) -> bool {
        self.words.iter().all(|word| axis_of(word).is_some() || is_plain_word(word))
    }

    fn is_lettered(&self) -> bool {
        [self.value.chars().next(), self.value.chars().last()].iter().flatten().any(char::is_ascii_alphabetic)
    }

    fn is_signed(&self) -> bool {
        self.is_lettered() || Axis::Longitude.degrees(self.value).is_ok_and(|degrees| degrees < 0.0)
    }

    fn is_angle(&self, axis: Axis) -> bool {
        // `Lon S` is the seconds.
        let other = if axis == Axis::Latitude { Axis::Longitude } else { Axis::Latitude };
        self.axis == Some(axis)
            && self.is_plain()
            && !sides_of(other).iter().any(|side| self.has(side))
            && !self.is_side(axis)
    }

    fn is_pair(&self) -> bool {
        self.has_value() && self.is_plain() && self.axis.is_none() && self.words.iter().any(|it| axis_of(it).is_some())
    }

    /// Some programs put the longitude first under such a name, and a `location` is as often an address.
    fn is_unlabelled_pair(&self) -> bool {
        self.has("gps position location coords coordinates")
            && self.value.matches(['.', '°']).count() >= 2
            && self.value.contains([',', ';', ' '])
            && !self.value.contains(|c: char| c.is_ascii_alphabetic() && !"NSEW".contains(c))
    }

    /// Whether it says in which hemisphere the angle of this axis lies.
    fn is_side(&self, axis: Axis) -> bool {
        let Some(named) = self.axis else {
            let is_given = self.side(axis).is_some();
            let is_unknown = || self.has_value() && AXES.into_iter().all(|axis| self.side(axis).is_none());
            let is_about_nothing_else = || {
                (self.words.iter()).all(|it| {
                    is_plain_word(it) || [HEMISPHERE_WORDS, SIDE_WORDS, "or o"].iter().any(|list| is_in(list, it))
                })
            };
            // `S/N` is more often a serial number, and `ns` a namespace.
            return match self.words.join(" ").as_str() {
                "s n" | "ns" => is_given,
                _ if self.offers_sides(axis) => is_about_nothing_else() && !self.has_digits(),
                _ => self.has(HEMISPHERE_WORDS) && (is_given || is_unknown()),
            };
        };
        let is_named_so = self.has(HEMISPHERE_WORDS) || self.has(SIDE_WORDS) && !self.has_digits();
        named == axis && (is_named_so || self.side(axis).is_some())
    }

    /// Whether the name has both sides, like `N/S`. In Spanish, `Activo (S/N)` asks for yes or no.
    fn offers_sides(&self, axis: Axis) -> bool {
        let [positive, negative] = sides_of(axis).map(|side| self.words.iter().position(|word| is_in(side, word)));
        match axis {
            Axis::Latitude => self.has("ns") || positive.zip(negative).is_some_and(|(north, south)| north < south),
            Axis::Longitude => self.has("ew") || positive.and(negative).is_some() || self.has("o") && self.has("e w"),
        }
    }

    /// That is west in Spanish and French, and east in German.
    fn is_letter_o(&self, axis: Axis) -> bool {
        axis == Axis::Longitude && self.value.eq_ignore_ascii_case("o")
    }

    fn side(&self, axis: Axis) -> Option<f64> {
        self.sides[axis as usize]
    }

    /// Puts the angle in the hemisphere that its own name or `side` gives.
    fn signed(&self, axis: Axis, degrees: f64, side: Option<&Field>) -> Result<f64, String> {
        let Self { name, value, .. } = self;
        if self.has("dms dm ddm") && value.replace(',', ".").trim_matches(char::is_alphabetic).parse::<f64>().is_ok() {
            return Err(format!("`{name}`: {value:?} is one number; put spaces between degrees, minutes and seconds"));
        }
        let (is_lettered, is_signed) = (self.is_lettered(), self.is_signed());
        let [positive, negative] = sides_of(axis);
        match side.map(|side| (side, side.side(axis))) {
            Some((_, Some(sign))) if !is_signed || sign == degrees.signum() => Ok(sign * degrees.abs()),
            Some((side, None)) if is_signed && !side.has_value() => Ok(degrees),
            Some((side, _)) => {
                Err(format!("`{}`: {:?} is not the hemisphere of `{name}`, {value:?}", side.name, side.value))
            }
            None if is_lettered || self.has(positive) || !self.has(negative) => Ok(degrees),
            None if is_signed => {
                Err(format!("`{name}`: {value:?} may be in either hemisphere; leave that out of the column's name"))
            }
            None => Ok(-degrees),
        }
    }

    /// A receiver that has lost its fix often goes on giving the last position.
    fn denies_a_fix(&self) -> bool {
        let is_about_fix = (self.has("fix") || self.has("gps gnss") && self.has("valid lock"))
            && self.words.iter().all(|it| is_in("fix gps gnss has is type quality valid lock", it));
        is_about_fix && (is_in("0 false no none nofix no_fix", self.value) || self.value.eq_ignore_ascii_case("no fix"))
    }
}

fn axis_of(word: &str) -> Option<Axis> {
    let names =
        ["lat latitude latitud latitudine breitengrad", "lon long lng longitude longitud longitudine längengrad"];
    names.into_iter().zip(AXES).find_map(|(names, axis)| is_in(names, word).then_some(axis))
}

fn sides_of(axis: Axis) -> [&'static str; 2] {
    match axis {
        Axis::Latitude => ["n north northern norte nord", "s south southern sur sud sul süd"],
        Axis::Longitude => ["e east eastern este est ost", "w west western oeste ouest ovest"],
    }
}

/// The sign of the hemisphere that a value names, alone or as in `NW`.
fn side_named(value: &str, axis: Axis) -> Option<f64> {
    let letters = value.replace([' ', '/'], "");
    let of_both = is_in("ne nw se sw", &letters).then(|| &letters[axis as usize..][..1]);
    let mut signs = sides_of(axis).into_iter().zip([1.0, -1.0]);
    signs.find_map(|(names, sign)| is_in(names, of_both.unwrap_or(value)).then_some(sign))
}

fn is_plain_word(word: &str) -> bool {
    is_in(PLAIN_WORDS, word) || AXES.into_iter().flat_map(sides_of).any(|side| is_in(side, word))
}

fn is_in(list: &str, word: &str) -> bool {
    list.as_bytes().split(|&byte| byte == b' ').any(|listed| listed.eq_ignore_ascii_case(word.as_bytes()))
}

/// Splits `GPSLatitude (WGS84)` into `gps`, `latitude`, `wgs` and `84`.
fn words_of(name: &str) -> Vec<String> {
    let mut spaced = String::new();
    for (before, letter) in " ".chars().chain(name.chars()).zip(name.chars()) {
        if before.is_lowercase() && letter.is_uppercase() || before.is_ascii_digit() != letter.is_ascii_digit() {
            spaced.push(' ');
        }
        spaced.push(if letter.is_alphanumeric() && letter != 'º' { letter } else { ' ' });
    }
    let spaced = spaced.to_lowercase().replace("gps", "gps ").replace("latl", "lat l").replace("lonl", "lon l");
    spaced.split_whitespace().map(Into::into).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(names: &str, values: &str) -> Result<Option<Position>, String> {
        Position::among(names.split('|').zip(values.split('|')))
    }

    #[test]
    fn a_position_is_read_under_the_names_that_surveys_and_receivers_give_it() {
        for (names, values) in [
            ("Latitude (WGS 84)|Longitude (WGS 84)", "38.5|-122.75"),
            ("Latitude (N)|Longitude (W)", "38.5|122.75"),
            ("Lat °N|Lon °E", "38.5|-122.75"),
            ("Latitude (S)|Longitude (W)", "38.5 N|W122.75"),
            ("Latitude (DMS)|Longitude (DMS)", "38 30 00 N|122 45 00 W"),
            ("GPS Latitude|GPS Longitude", "38,5|-122,75"),
            ("GPSLatitudeRef|GPSLatitude|GPSLongitudeRef|GPSLongitude", "North|38.5|West|122.75"),
            ("decimalLatitude|decimalLongitude", "38.5|-122.75"),
            ("LAT_DD83|LONG_DD83", "38.5|-122.75"),
            ("Lat.|Long.|Long name|latency", "38.5|-122.75|Hut 4|12"),
            ("lat|N/S|lon|E/W", "38.5|N|122.75|W"),
            ("lat|lon|NS|EW", "38.5|-122.75|n|w"),
            ("lat|lon|Lat (N/S)|Lon (E/W)", "38.5|122.75|N|W"),
            ("lat||lon|", "38.5|N|122.75|W"),
            ("lat|lon|Hemisphere", "38.5|122.75|NW"),
            ("lat|lon|facing", "38.5|-122.75|E"),
            ("home lat|home lon|lat|lon|X|Y", "1|2|38.5|-122.75|526000|4261000"),
            ("Lat/Long", "38.5, -122.75"),
            ("lat|N/S|lon|E/W", "38.5||-122.75|"),
            ("Latitud Norte|Longitud Oeste", "38,5|122,75"),
            ("lat|lon|Hemisferio", "38.5|122.75|Oeste"),
            ("lat|lon|Hemisphere", "38.5|122.75|Western"),
            ("station lat|station lon|gps lat|gps lon", "10|20|38.5|-122.75"),
            ("station lat|station lon", "38.5|-122.75"),
            ("Lat (DMS)|Lon (DMS)|Lat (DD)|Lon (DD)", "38 30 00 N|122 45 00 W|38.50001|-122.75"),
        ] {
            assert_eq!(read(names, values), Ok(Some(Position { latitude: 38.5, longitude: -122.75 })), "{names}");
        }
        let south = read("lat|N/S|lon|E/W", "33.5|S|151|E");
        assert_eq!(south, Ok(Some(Position { latitude: -33.5, longitude: 151.0 })));
    }

    #[test]
    fn a_column_about_something_else_neither_moves_a_position_nor_refuses_it() {
        for (name, value) in [
            ("S/N", "A1234"),
            ("S/N", ""),
            ("Activo (S/N)", "S"),
            ("ns", "fire"),
            ("wind_n_s", "3.5"),
            ("Facing (E/W)", "E"),
            ("Elevation (m)", "120"),
            ("lat error", "0.5"),
            ("Lat ref", "38.4"),
        ] {
            let position = Position::among([("lon", "12"), ("lat", "38"), (name, value)]);
            assert_eq!(position, Ok(Some(Position { latitude: 38.0, longitude: 12.0 })), "{name}");
        }
        assert_eq!(read("Location", "10.0.0.1"), Ok(None));
    }

    #[test]
    #[should_panic(expected = "an unrelated column refuses it")]
    fn nor_does_one_that_looks_like_a_fix_or_a_hemisphere() {
        let positions = [read("lat|lon|Fix", "38|12|no"), read("lat|lon|Facing (E/W)", "38|12|W")];
        assert!(positions.iter().all(Result::is_ok), "an unrelated column refuses it: {positions:?}");
    }

    #[test]
    fn no_fix_is_no_position() {
        assert_eq!(read("lat|lon|station lat|station lon", "null|null|10|20"), Ok(None));
        for values in ["|", "0|0.000", "-0.0|0", "NaN|nan", "NULL|null", "#N/A|#N/A", "0|0|0"] {
            assert_eq!(read("lat|lon|fix", values), Ok(None), "{values}");
        }
        assert_eq!(read("lat|N/S|lon|E/W", "0||0|"), Ok(None));
        assert_eq!(read("Location|Long name", "St. Helena Rd.|Hut 4"), Ok(None));
        assert!("0,0".parse::<Position>().unwrap_err().contains("no fix"));
    }

    #[test]
    fn a_position_that_might_be_misread_or_passed_over_is_refused_by_name() {
        for (names, values, cause) in [
            ("Latitude (rad)|Longitude (rad)", "0.67|-2.14", "`Latitude (rad)` may be a position"),
            ("Lat NAD27|Lon NAD27", "38.5|-122.75", "`Lat NAD27` may be"),
            ("X|Y", "-122.75|38.5", "`X` may be"),
            ("Easting|Northing", "526000|4261000", "`Easting` may be"),
            ("Lat deg|Lat min|Lon deg|Lon min", "38|30|-122|45", "only the degrees"),
            ("Latitude|||Longitude||", "38|30|0|-122|45|0", "only the degrees"),
            ("Lat D|Lat M|Lat S|Lon D|Lon M|Lon S", "38|30|9|-122|45|9", "`Lat D` may be"),
            ("lat|lon|GPS fix", "38.5|-122.75|0", "there was no fix"),
            ("Latitude (DMS)|Longitude (DMS)", "38.3000|-122.4500", "is one number"),
            ("Latitude (N)|Longitude (W)", "38.5|-122.75", "either hemisphere"),
            ("lat|N/S|lon|E/W", "38.5|N|-122.75|E", "`E/W`: \"E\" is not the hemisphere"),
            ("lat|N/S|lon|E/W", "38.5|N|122.75|", "`E/W`: \"\" is not the hemisphere"),
            ("lat|N/S|lon|E/W", "38.5|N|122.75|O", "`E/W`: \"O\" is not the hemisphere"),
            ("lat|N/S|lon|E/O", "38.5|N|122.75|O", "`E/O`: \"O\" is not the hemisphere"),
            ("lat||lon|", "38.5|N|122.75|O", "\"O\" is not the hemisphere"),
            ("lat|lon|Hemisphere", "33.5|151|Södra", "is not the hemisphere"),
            ("lat|lon|Facing (E/W)", "48.1|11.5|W", "`Facing (E/W)` may be the hemisphere"),
            ("Lat (N)/Long (W)", "38.5, 122.75", "may not be in signed degrees"),
            ("Lat/Long|E/W", "38.5, 122.75|W", "may not be in signed degrees"),
            ("Lat/Long (DMS)", "38.3000, -122.4500", "may not be in signed degrees"),
            ("Lat deg|Lon deg|Lat min|Lon min", "38|-122|30|45", "only the degrees"),
            ("lat|lon|station lat|station lon", "38.5||10|20", "needs both"),
            ("location lat|location lon|gps lat|gps lon", "10|20|38.5|-122.75", "different places"),
            ("lat|lon|gps_valid", "38.5|-122.75|false", "there was no fix"),
            ("lon/lat", "-77.0, 38.9", "longitude first"),
            ("Coordinates", "-77.0, 38.9", "`Coordinates` may be"),
            ("lat|lon", "NaN|-122.75", "needs both"),
            ("lat|lon", "-999|-999", "is not a latitude"),
        ] {
            let refusal = read(names, values).expect_err(names);
            assert!(refusal.contains(cause), "{refusal}");
        }
    }
}
