//! What a post's history costs: `cargo bench -p embermesh-post --bench history`.
//!
//! The picture and the database are real, and one thread does all the work. tests/post/intake.py times a whole node.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use embermesh_api::Delivery;
use embermesh_bundle::NodeId;
use embermesh_post::archive::database::{Database, HOUR_MS, Question, Reading};
use embermesh_post::clock::Moment;
use embermesh_post::picture::Picture;
use embermesh_post::picture::fields::fields_in;
use embermesh_post::shelf::{Shelf, Which};

const SENSORS: u64 = 4000;
const FIELDS: u64 = 13;
const RATE: u64 = 1330;
const TIMED_S: u64 = 600;
const HOUR: u64 = HOUR_MS as u64;
const WEEK: u64 = 168 * HOUR;

fn main() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let path = folder.path().join("readings.sqlite");
    let mut database = Database::open(&path)?;
    // A week in which sensor 0 reads every 30 s. The others read once an hour, which gives each of their hours its row.
    for hour in 0..WEEK / HOUR {
        let others = (1..SENSORS).map(|sensor| (sensor, hour * HOUR));
        let all = others.chain((0..120).map(|index| (0, hour * HOUR + index * 30_000)));
        let readings = Vec::from_iter(all.map(|(sensor, at)| reading(&message(sensor, at), Moment(at))));
        database.write(&readings, None, u64::MAX, Moment(hour * HOUR))?;
        (0..SENSORS / 200).try_for_each(|_| database.write(&[], None, u64::MAX, Moment(hour * HOUR)))?;
    }
    let now = time_intake(&mut database, folder.path())?;
    for (name, field, span, step_ms) in [
        ("an hour of all fields", None, HOUR, 20_000),
        ("a day of all fields", None, 24 * HOUR, 480_000),
        ("a week of all fields", None, WEEK, HOUR_MS),
        ("a week of single readings", Some("field_0"), WEEK, 0),
    ] {
        let time = |_| {
            let started = Instant::now();
            let series = Database::open_to_read(&path)?
                .series(
                    &Question {
                        node: NodeId(100),
                        field: field.map(Into::into),
                        span: Moment(now.0 - span)..now,
                        step_ms,
                    },
                    None,
                )?
                .fields;
            anyhow::Ok((started.elapsed(), series["field_0"].len()))
        };
        let mut times: Vec<_> = (0..9).map(time).collect::<Result<_>>()?;
        times.sort();
        println!("{name}: {} points in {:.1?}, at worst {:.1?}", times[4].1, times[4].0, times[8].0);
    }
    Ok(())
}

/// It spans the end of an hour, which must then be summed up.
fn time_intake(database: &mut Database, folder: &Path) -> Result<Moment> {
    let (mut picture, mut shelf) = (Picture::load(std::iter::empty(), &[], &[])?, Shelf::open(&folder.join("post"))?.0);
    let (mut now, mut busy, before) = (Moment(WEEK - 500 * TIMED_S), [Duration::ZERO; 2], database.bytes()?);
    picture.begin_sharing(NodeId(1), [0; 4], now);
    picture.rules.add("field_0 > 1000".parse().expect("it is a rule"));
    for first in (0..RATE * TIMED_S).step_by(2 * RATE as usize) {
        now.0 += 2000;
        let messages = Vec::from_iter((first..first + 2 * RATE).map(|count| message(count * 1237 % SENSORS, now.0)));
        let started = Instant::now();
        messages.iter().for_each(|message| picture.hear(message, false, now));
        picture.publish(now);
        shelf = shelf.write(picture.take_rows(Which::Changed))?;
        busy[0] += started.elapsed();
        let started = Instant::now();
        database.write(&Vec::from_iter(messages.iter().map(|message| reading(message, now))), None, u64::MAX, now)?;
        busy[1] += started.elapsed();
    }
    let [picture, history] = busy.map(|busy| 100.0 * busy.as_secs_f64() / TIMED_S as f64);
    println!("{RATE} readings a second: the picture takes {picture:.1}% of a core, and the history {history:.1}%");
    println!("a reading of {FIELDS} fields takes {} bytes", (database.bytes()? - before) / (RATE * TIMED_S));
    Ok(now)
}

fn reading(message: &Delivery, at: Moment) -> Reading {
    Reading { id: message.id, at, fields: fields_in(message.body.as_deref().unwrap_or_default()) }
}

fn message(sensor: u64, at_ms: u64) -> Delivery {
    let noise = blake3::hash(format!("{sensor} {at_ms}").as_bytes());
    let field = |index| {
        format!(r#""field_{index}":{:.1}"#, (40 * index) as f32 + f32::from(noise.as_bytes()[index as usize]) / 10.0)
    };
    let body = format!("{{{}}}", Vec::from_iter((0..FIELDS).map(field)).join(","));
    let id = format!("{}-1-reading-00c0ffee1234-{at_ms}", 100 + sensor).parse().expect("it is an id");
    let (hops, age, lifetime, later_start, source_date_s, health, name) = Default::default();
    Delivery {
        id,
        len: body.len() as u64,
        body: Some(body.into()),
        hops,
        age,
        lifetime,
        later_start,
        source_date_s,
        prior_age: None,
        health,
        name,
        may_be_older: false,
    }
}
