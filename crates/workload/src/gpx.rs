//! GPX recordings, as tracks on a flat map.

use std::fmt::Display;

use jiff::Timestamp;
use jiff::civil::DateTime;
use jiff::tz::TimeZone;
use quick_xml::Reader;
use quick_xml::events::{BytesStart, Event};

use crate::number::Axis;
use crate::source::Source;
use crate::{Error, Fix};

const METRES_PER_DEGREE: f64 = 111_195.0;
/// The start of 1991. A receiver that does not know the date counts from 1970, 1980 or 1990.
const EARLIEST_UNIX_S: f64 = 662_688_000.0;
const CUT_SHORT: &str = "the file ends inside a <trk>; was it cut short?";

/// Latitude and longitude.
pub type Degrees = [f64; 2];

#[derive(Clone, Copy)]
pub struct Reading {
    pub unix_s: f64,
    pub degrees: Degrees,
}

pub struct Recording {
    /// The points of each `<trk>` that has any, in order of time. There is at least one such track.
    pub tracks: Vec<Vec<Reading>>,
    /// Points with no time or no fix, which receivers write while they look for satellites.
    pub points_left_out: usize,
}

pub fn read(source: &Source) -> Result<Recording, Error> {
    let mut xml = Reader::from_str(&source.text);
    xml.config_mut().expand_empty_elements = true;
    let (mut tracks, mut track) = (Vec::new(), None::<Vec<Reading>>);
    let (mut left_out, mut zeros) = (Vec::new(), 0);
    loop {
        let offset = xml.buffer_position() as usize;
        let here = |cause: &dyn Display| source.error_at(offset, cause);
        match (xml.read_event().map_err(|cause| here(&cause))?, &mut track) {
            (Event::Start(tag), _) if tag.local_name().as_ref() == b"trk" => track = Some(Vec::new()),
            (Event::Start(tag), Some(track)) if tag.local_name().as_ref() == b"trkpt" => {
                match point(&mut xml, &tag).map_err(|cause| here(&cause))? {
                    Some(reading) => track.push(reading),
                    None => left_out.push(offset),
                }
            }
            (Event::End(tag), _) if tag.local_name().as_ref() == b"trk" => {
                tracks.extend(track.take().filter(|track| !track.is_empty()));
            }
            (Event::Eof, Some(_)) => return Err(here(&CUT_SHORT)),
            (Event::Eof, None) => break,
            _ => {}
        }
    }
    for track in &mut tracks {
        // A receiver without a fix writes zeros. A true point there has others near it.
        let is_near_zero = |reading: &Reading| reading.degrees.iter().all(|angle| angle.abs() < 1.0);
        if !track.iter().all(is_near_zero) {
            zeros += track.extract_if(.., |reading| reading.degrees == [0.0; 2]).count();
        }
        track.sort_by(|a, b| a.unix_s.total_cmp(&b.unix_s));
        track.dedup_by_key(|reading| reading.unix_s);
    }
    match (tracks.is_empty(), left_out.first()) {
        (false, _) => Ok(Recording { tracks, points_left_out: left_out.len() + zeros }),
        (true, Some(&first)) => {
            Err(source
                .error_at(first, "its track points have no <time>, or no real one; export a recording, not a route"))
        }
        (true, None) => Err(Error::in_file(&source.path, "has no <trk> with points; export a recording")),
    }
}

/// Reads to the end of a `<trkpt>`. Only its own children count, since an extension may have a `<time>` too.
fn point(xml: &mut Reader<&[u8]>, tag: &BytesStart) -> Result<Option<Reading>, String> {
    let degrees = [angle(tag, "lat", Axis::Latitude)?, angle(tag, "lon", Axis::Longitude)?];
    let (mut unix_s, mut has_fix) = (None, true);
    loop {
        let child = match xml.read_event().map_err(|cause| cause.to_string())? {
            Event::Start(child) => child,
            Event::End(_) => return Ok(unix_s.filter(|_| has_fix).map(|unix_s| Reading { unix_s, degrees })),
            Event::Eof => return Err(CUT_SHORT.to_owned()),
            _ => continue,
        };
        let text = xml.read_text(child.name()).map_err(|cause| format!("{cause}; was the file cut short?"))?;
        let text = text.trim().trim_start_matches("<![CDATA[").trim_end_matches("]]>").trim();
        match child.local_name().as_ref() {
            b"time" if !text.is_empty() => {
                let cause = || format!("{text:?} is not a time like 2026-08-01T14:30:00Z");
                unix_s = Some(unix_seconds(text).ok_or_else(cause)?).filter(|&at_s| at_s >= EARLIEST_UNIX_S);
            }
            b"fix" => has_fix = text != "none",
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

fn angle(tag: &BytesStart, name: &str, axis: Axis) -> Result<f64, String> {
    let attribute = tag.try_get_attribute(name).map_err(|cause| cause.to_string())?;
    let value = attribute.ok_or_else(|| format!("this track point has no `{name}`"))?.value;
    axis.degrees(&String::from_utf8_lossy(&value)).map_err(|cause| format!("`{name}`: {cause}"))
}

/// GPX times are UTC unless they say otherwise.
fn unix_seconds(text: &str) -> Option<f64> {
    let in_utc = |_| TimeZone::UTC.to_timestamp(text.parse::<DateTime>()?);
    text.parse::<Timestamp>().or_else(in_utc).ok().map(|time| time.as_millisecond() as f64 / 1e3)
}
