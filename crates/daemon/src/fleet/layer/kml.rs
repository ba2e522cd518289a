//! The placemarks of a KML file. Only their points and attributes are looked at, so nothing else in one can refuse it.

use quick_xml::Reader;
use quick_xml::escape::resolve_predefined_entity;
use quick_xml::events::{BytesStart, Event};

use super::{Feature, no_point, position};

const OTHER_GEOMETRIES: [&str; 6] = ["LineString", "LinearRing", "Polygon", "Model", "Track", "MultiTrack"];
const DEEPEST: usize = 256;
/// What ArcGIS writes in a cell that has no value.
const NULL: &str = "<Null>";

#[derive(Default)]
struct Placemark {
    name: Option<String>,
    description: String,
    data: Vec<(String, String)>,
    /// Each point's coordinates.
    points: Vec<String>,
    has_other_geometry: bool,
}

/// An element whose end has not come yet.
struct Open {
    tag: String,
    /// Its attribute of that name.
    name: String,
    text: String,
}

pub fn read(text: &str) -> Result<Vec<Feature>, String> {
    let mut reader = Reader::from_str(text);
    (reader.config_mut().expand_empty_elements, reader.config_mut().allow_dangling_amp) = (true, true);
    let mut walk = Walk::default();
    loop {
        let stepped = match reader.read_event() {
            Ok(Event::Eof) => break,
            Ok(Event::Start(start)) => walk.enter(&start),
            Ok(other) => {
                match (other, walk.open.last_mut()) {
                    (Event::End(_), _) => walk.leave(),
                    (other, Some(open)) => open.text += &text_of(&other),
                    (_, None) => {}
                }
                continue;
            }
            Err(cause) => Err(format!("this is no whole KML file: {cause}")),
        };
        let before = || text.bytes().take(reader.buffer_position() as usize);
        stepped.map_err(|cause| format!("line {}: {cause}", 1 + before().filter(|&byte| byte == b'\n').count()))?;
    }
    if let Some(Open { tag, .. }) = walk.open.last() {
        return Err(format!("it ends inside `<{tag}>`; was it cut short?"));
    } else if walk.placemarks.is_empty() {
        return Err("it has no placemarks; is it KML?".into());
    }
    walk.placemarks.into_iter().zip(1..).map(|(placemark, number)| placemark.into_feature(number)).collect()
}

#[derive(Default)]
struct Walk {
    open: Vec<Open>,
    placemarks: Vec<Placemark>,
    /// The last of them has not ended.
    is_in_placemark: bool,
}

impl Walk {
    fn enter(&mut self, start: &BytesStart) -> Result<(), String> {
        let tag = String::from_utf8_lossy(start.local_name().as_ref()).into_owned();
        let mut name = String::new();
        match (tag.as_str(), self.is_in_placemark) {
            _ if self.open.len() >= DEEPEST => return Err(format!("its elements are nested over {DEEPEST} deep")),
            ("Placemark", true) => return Err("a placemark begins inside another".into()),
            ("Placemark", false) => {
                self.placemarks.push(Placemark::default());
                self.is_in_placemark = true;
            }
            ("NetworkLink", _) => return Err("it links to another file of places; save them all in one".into()),
            ("Point", false) if self.open.last().is_none_or(|parent| parent.tag != "PhotoOverlay") => {
                return Err("this point is in no placemark".into());
            }
            ("Data" | "SimpleData", true) => {
                let given = start.try_get_attribute("name").map_err(|cause| cause.to_string())?;
                let given = given.map(|it| it.unescape_value()).transpose().map_err(|cause| cause.to_string())?;
                name = given.unwrap_or_default().into_owned();
            }
            _ => {}
        }
        self.open.push(Open { tag, name, text: String::new() });
        Ok(())
    }

    fn leave(&mut self) {
        let Some(Open { tag, name, text }) = self.open.pop() else { return };
        let Some(placemark) = self.placemarks.last_mut().filter(|_| self.is_in_placemark) else { return };
        match (self.open.last().map_or(("", ""), |parent| (&parent.tag, &parent.name)), tag.as_str()) {
            (_, "Placemark") => self.is_in_placemark = false,
            (("Placemark", _), "name") => placemark.name = Some(text),
            (("Placemark", _), "description") => placemark.description = text,
            (("Data", name), "value") => placemark.data.push((name.into(), text)),
            (_, "SimpleData") => placemark.data.push((name, text)),
            // It may hold the name in several languages, so the placemark's own comes first.
            (("ExtendedData", _), "name") => _ = placemark.name.get_or_insert(text),
            // KML lets extended data be in a namespace of its own.
            (("ExtendedData", _), tag) if !["Data", "SchemaData"].contains(&tag) => {
                placemark.data.push((tag.into(), text))
            }
            (("Point", _), "coordinates") => placemark.points.push(text),
            (_, tag) if OTHER_GEOMETRIES.contains(&tag) => placemark.has_other_geometry = true,
            // Markup within a value, such as `<b>`, leaves its text to the value.
            _ => self.open.last_mut().into_iter().for_each(|parent| parent.text += &text),
        }
    }
}

impl Placemark {
    fn into_feature(self, number: usize) -> Result<Feature, String> {
        let position = match &self.points[..] {
            _ if self.has_other_geometry => return Err(no_point(number)),
            [] => None,
            [text] if text.trim().is_empty() => None,
            [text] => {
                let numbers = text.trim().trim_end_matches(',').split(',').map(|part| part.trim().parse().ok());
                let numbers = numbers.collect::<Option<Vec<f64>>>().filter(|numbers| numbers.len() <= 3);
                let unread = || format!("feature {number}: {:?} is not one longitude and latitude", text.trim());
                position(number, &numbers.ok_or_else(unread)?)?
            }
            _ => return Err(no_point(number)),
        };
        let mut feature = Feature { attributes: self.data, position };
        if feature.attribute("node").is_none() {
            feature.attributes.extend(pairs_in_table(&self.description));
        }
        if feature.attribute("node").is_none() {
            return Err(format!(
                "feature {number}: it has no attribute `node` in its extended data, or in a table in its description"
            ));
        }
        feature.attributes.extend(self.name.map(|name| ("name".into(), name)));
        Ok(feature)
    }
}

/// ArcGIS writes a feature's attributes only as a table of HTML, in rows of two cells. A table that is broken gives none.
fn pairs_in_table(html: &str) -> Vec<(String, String)> {
    let mut reader = Reader::from_str(html);
    let config = reader.config_mut();
    (config.check_end_names, config.allow_unmatched_ends, config.allow_dangling_amp) = (false, true, true);
    config.expand_empty_elements = true;
    let (mut pairs, mut cells) = (Vec::new(), Vec::<String>::new());
    let is = |tag: &[u8], names: &[&str]| names.iter().any(|name| tag.eq_ignore_ascii_case(name.as_bytes()));
    loop {
        match reader.read_event() {
            Ok(Event::Eof) => return pairs,
            Err(_) => return Vec::new(),
            Ok(Event::Start(start)) if is(start.name().as_ref(), &["td", "th"]) => cells.push(String::new()),
            Ok(Event::Start(start)) if is(start.name().as_ref(), &["tr"]) => end_row(&mut cells, &mut pairs),
            Ok(Event::End(end)) if is(end.name().as_ref(), &["tr", "table"]) => end_row(&mut cells, &mut pairs),
            Ok(other) => cells.last_mut().into_iter().for_each(|cell| *cell += &text_of(&other)),
        }
    }
}

fn end_row(cells: &mut Vec<String>, pairs: &mut Vec<(String, String)>) {
    let pair = <[String; 2]>::try_from(std::mem::take(cells)).ok();
    pairs.extend(pair.filter(|[_, value]| value.trim() != NULL).map(<(String, String)>::from));
}

/// An entity that XML does not know stays as it is written.
fn text_of(event: &Event) -> String {
    match event {
        Event::Text(text) => text.xml10_content().unwrap_or_default().into_owned(),
        Event::CData(text) => text.xml10_content().unwrap_or_default().into_owned(),
        Event::GeneralRef(entity) => match (entity.resolve_char_ref(), entity.decode().unwrap_or_default()) {
            (Ok(Some(letter)), _) => letter.into(),
            (_, name) if name == "nbsp" => " ".into(),
            (_, name) => resolve_predefined_entity(&name).map_or_else(|| format!("&{name};"), Into::into),
        },
        _ => String::new(),
    }
}
