//! GPX recordings, as tracks on a flat map.

use std::fmt::Display;

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};

use crate::source::Source;
use crate::{Error, Fix};

const METRES_PER_DEGREE: f64 = 111_195.0;

/// Latitude and longitude.
pub type Degrees = [f64; 2];

#[derive(Clone, Copy)]
pub struct Reading {
    pub unix_s: f64,
    pub degrees: Degrees,
}

/// The points of each `<trk>` that has any, in order of time. There is at least one such track.
pub fn read(source: &Source) -> Result<Vec<Vec<Reading>>, Error> {
    let mut xml = Reader::from_str(&source.text);
    xml.config_mut().expand_empty_elements = true;
    let (mut tracks, mut track) = (Vec::new(), Vec::<Reading>::new());
    let (mut degrees, mut unix_s) = (None, None);
    loop {
        let offset = xml.buffer_position() as usize;
        let here = |cause: &dyn Display| source.error_at(offset, cause);
        match xml.read_event().map_err(|cause| here(&cause))? {
            Event::Start(tag) => match tag.local_name().as_ref() {
                b"trkpt" => {
                    let angle = |name, most| angle(&tag, name, most).map_err(|cause| here(&cause));
                    (degrees, unix_s) = (Some([angle("lat", 90.0)?, angle("lon", 180.0)?]), None);
                }
                b"time" if degrees.is_some() => {
                    let text = xml.read_text(tag.name()).map_err(|cause| here(&cause))?;
                    let cause = || here(&format!("{text:?} is not a time like 2026-08-01T14:30:00Z"));
                    unix_s = Some(unix_seconds(text.trim()).ok_or_else(cause)?);
                }
                _ => {}
            },
            Event::End(tag) => match tag.local_name().as_ref() {
                b"trkpt" => match degrees.take().zip(unix_s) {
                    Some((degrees, unix_s)) => track.push(Reading { unix_s, degrees }),
                    None => return Err(here(&"this track point has no <time>; export a recording, not a route")),
                },
                b"trk" if !track.is_empty() => {
                    track.sort_by(|a, b| a.unix_s.total_cmp(&b.unix_s));
                    track.dedup_by_key(|reading| reading.unix_s);
                    tracks.push(std::mem::take(&mut track));
                }
                _ => {}
            },
            Event::Eof if !track.is_empty() => return Err(here(&"the file ends inside a <trk>; was it cut short?")),
            Event::Eof if tracks.is_empty() => return Err(Error::in_file(&source.path, "has no <trk> with points")),
            Event::Eof => return Ok(tracks),
            _ => {}
        }
    }
}

/// Puts the tracks on one clock, from the earliest point, and on one map about the origin.
pub fn flatten(tracks: &[Vec<Reading>], origin: Degrees) -> Vec<Vec<Fix>> {
    let first_s = tracks.iter().flatten().map(|reading| reading.unix_s).fold(f64::INFINITY, f64::min);
    let fix = |&Reading { unix_s, degrees: [latitude, longitude] }: &Reading| {
        let east = (longitude - origin[1] + 180.0).rem_euclid(360.0) - 180.0;
        let place = [east * origin[0].to_radians().cos(), latitude - origin[0]].map(|angle| angle * METRES_PER_DEGREE);
        Fix { at_s: unix_s - first_s, place }
    };
    tracks.iter().map(|track| track.iter().map(fix).collect()).collect()
}

fn angle(tag: &BytesStart, name: &str, most: f64) -> Result<f64, String> {
    let attribute = tag.try_get_attribute(name).map_err(|cause| cause.to_string())?;
    let value = attribute.ok_or_else(|| format!("this track point has no `{name}`"))?.value;
    let text = String::from_utf8_lossy(&value);
    let angle = text.trim().parse().ok().filter(|angle: &f64| angle.abs() <= most);
    angle.ok_or_else(|| format!("`{name}` is {text:?}; it must be from -{most} to {most}"))
}

/// GPX times are UTC unless they say otherwise.
fn unix_seconds(text: &str) -> Option<f64> {
    let in_utc = |_| TimeZone::UTC.to_timestamp(text.parse::<DateTime>()?);
    text.parse::<Timestamp>().or_else(in_utc).ok().map(|time| time.as_millisecond() as f64 / 1e3)
}
