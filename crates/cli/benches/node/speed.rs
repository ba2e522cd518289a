//! Messages a second.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use embermesh_bundle::Role::{Post, Sensor, Truck};

use crate::load::{self, BODY_BYTES, FAST_RADIO_BPS, per_second};
use crate::rig::{Process, Rig};
use crate::row;

const BATCHED: usize = 500_000;
const ROUNDS: usize = 10;
const SINGLY_A_ROUND: usize = 500;

pub async fn accepts() {
    let rig = Rig::new(&[Post, Sensor]);
    let sensor = rig.start(2, "").await;
    // In turns, because a disk's speed drifts.
    let (mut disk, mut node) = (Vec::new(), Vec::new());
    for _ in 0..ROUNDS {
        disk.push(syncs_per_second(&rig.path(2, "probe")));
        let started = Instant::now();
        for _ in 0..SINGLY_A_ROUND {
            sensor.client.submit(load::message()).await.unwrap();
        }
        node.push(per_second(SINGLY_A_ROUND, started));
    }
    let (disk, node) = (median(disk), median(node));
    row("the disk's own appends with fdatasync, a second", format_args!("{disk:.0}"), "");
    row("accepts/s, one at a time", format_args!("{node:.0} ({:.2} of the disk's)", node / disk), "≥ 0.5");

    let (started, before) = (Instant::now(), cpu_us(&sensor.process));
    load::submit(&sensor.client, BATCHED).await;
    row("accepts/s, batched", format_args!("{:.0}", per_second(BATCHED, started)), "≥ 100,000");
    row("CPU time for each", format_args!("{:.1} µs", (cpu_us(&sensor.process) - before) / BATCHED as f64), "");

    let started = Instant::now();
    tokio::join!(load::submit(&sensor.client, BATCHED / 2), load::submit(&sensor.client, BATCHED / 2));
    row("accepts/s, with two batches in flight", format_args!("{:.0}", per_second(BATCHED, started)), "");

    let started = Instant::now();
    load::book_and_submit(&sensor.client, BATCHED).await;
    row("accepts/s, batched, with bookings for keys", format_args!("{:.0}", per_second(BATCHED, started)), "");
    let started = Instant::now();
    for _ in 0..SINGLY_A_ROUND {
        sensor.client.send(&mut load::message()).await.unwrap();
    }
    row("accepts/s, one at a time, booked", format_args!("{:.0}", per_second(SINGLY_A_ROUND, started)), "");
}

/// Every other reading of a day's backlog ends at once.
pub async fn expiry() {
    const HELD: u64 = 288_000;
    let rig = Rig::new(&[Post, Sensor]);
    let sensor = rig.start(2, "").await;
    let end = Instant::now() + Duration::from_secs(15);
    for _ in 0..HELD / 1000 {
        let mut batch = vec![crate::rig::reading(1, &[7; BODY_BYTES]); 1000];
        batch.iter_mut().step_by(2).for_each(|message| message.envelope.lifetime = end - Instant::now());
        assert!(sensor.client.submit_batch(batch).await.unwrap().iter().all(Result::is_ok));
    }
    let (mut longest, mut expired) = (Duration::ZERO, 0);
    while expired < HELD / 2 {
        tokio::time::sleep(Duration::from_millis(10)).await;
        let asked = Instant::now();
        expired = sensor.client.status().await.unwrap().reports_unread;
        longest = longest.max(asked.elapsed());
    }
    row("longest wait for a status while half of 288,000 readings expire", format_args!("{longest:.2?}"), "≤ 0.2 s");
}

pub async fn backlog() {
    let rig = Rig::new(&[Post, Truck, Sensor]);
    let post = rig.start(1, &rig.radio(1, FAST_RADIO_BPS, &[2])).await;
    let sensor = rig.start(3, &rig.radio(3, FAST_RADIO_BPS, &[2])).await;
    load::submit(&sensor.client, BATCHED).await;

    let (healed, before) = (Instant::now(), cpu_us(&sensor.process));
    let truck = rig.start(2, &rig.radio(2, FAST_RADIO_BPS, &[1, 3])).await;
    let first = load::receive(&post.client, BATCHED).await;
    let (rate, discovery) = (per_second(BATCHED, healed), first - healed);
    let measured = format_args!("{rate:.0} (from the relay's start; the first came after {discovery:.2?})");
    row("backlog through three nodes into the application, messages/s", measured, "≥ 100,000");
    let spent = [cpu_us(&sensor.process) - before, cpu_us(&truck.process), cpu_us(&post.process)];
    let [source, relay, destination] = spent.map(|total| total / BATCHED as f64);
    let measured = format_args!("{source:.1}, {relay:.1} and {destination:.1} µs");
    row("CPU time for each, at source, relay and destination", measured, "");
}

/// User and system time. Unlike a rate, it changes little when the machine is busy with something else.
fn cpu_us(process: &Process) -> f64 {
    const MICROS_PER_TICK: f64 = 10_000.0;
    let stat = fs::read_to_string(format!("/proc/{}/stat", process.0.id())).unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() * MICROS_PER_TICK
}

fn syncs_per_second(path: &Path) -> f64 {
    let mut file = File::create(path).unwrap();
    let started = Instant::now();
    for _ in 0..SINGLY_A_ROUND {
        file.write_all(&[7; BODY_BYTES]).and_then(|()| file.sync_data()).unwrap();
    }
    per_second(SINGLY_A_ROUND, started)
}

fn median(mut rates: Vec<f64>) -> f64 {
    rates.sort_by(f64::total_cmp);
    rates[rates.len() / 2]
}
