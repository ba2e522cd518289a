//! What nodes take of the machine's memory.

use std::fs;
use std::time::{Duration, Instant};

use embermesh_api::{Entry, MAX_MESSAGE_BYTES, Read};
use embermesh_bundle::Class;
use embermesh_bundle::Role::{Post, Sensor, Truck};
use tokio::io::AsyncReadExt;
use tokio::time::sleep;

use crate::load::{self, FAST_RADIO_BPS};
use crate::rig::{PATIENCE, Process, Rig, envelope, eventually};
use crate::row;

const IDLE_NODES: u32 = 1000;
pub const SETTLE: Duration = Duration::from_secs(20);
const HELD: usize = 1_000_000;
const FIRST_PAGE: Read = Read { from: None, max_entries: 1000, wait: PATIENCE };

/// A tree of sensors under one post. Each has met its neighbours and sent a reading, and its application waits on
/// the inbox and the reports.
pub async fn idle() {
    let mut roles = vec![Sensor; IDLE_NODES as usize];
    roles[0] = Post;
    let rig = Rig::new(&roles);
    let mut nodes = Vec::new();
    for node in 1..=IDLE_NODES {
        let peers: Vec<u32> =
            [node / 2, node * 2, node * 2 + 1].into_iter().filter(|it| (1..=IDLE_NODES).contains(it)).collect();
        nodes.push(rig.start(node, &rig.radio(node, 1_000_000, &peers)).await);
    }
    for sensor in &nodes[1..] {
        sensor.client.submit(load::message()).await.unwrap();
        let client = sensor.client.clone();
        tokio::spawn(async move { tokio::join!(client.inbox(FIRST_PAGE), client.reports(FIRST_PAGE)) });
    }
    load::receive(&nodes[0].client, nodes.len() - 1).await;
    sleep(SETTLE).await;
    let pss = mean_pss_mb(nodes.iter().map(|node| &node.process));
    row("idle PSS a node, among 1,000", format_args!("{pss:.2} MB"), "≤ 1.4 MB");
}

/// The post's application reads nothing, so the post holds all that arrives.
pub async fn restart() {
    let rig = Rig::new(&[Post, Sensor]);
    let settings = rig.radio(1, FAST_RADIO_BPS, &[2]);
    let post = rig.start(1, &settings).await;
    post.client.inbox(Read { wait: Duration::ZERO, ..FIRST_PAGE }).await.unwrap();
    let sensor = rig.start(2, &rig.radio(2, FAST_RADIO_BPS, &[1])).await;
    load::submit(&sensor.client, HELD).await;
    eventually(async || post.client.status().await.unwrap().inbox_unread == HELD as u64).await;
    sleep(Duration::from_secs(2)).await;
    let filling = peak_mb(&post.process);
    drop((post, sensor));

    let started = Instant::now();
    let post = rig.start(1, &settings).await;
    assert!(!post.client.inbox(FIRST_PAGE).await.unwrap().items.is_empty());
    row(
        "a post with a million messages: SIGKILL to first inbox page",
        format_args!("{:.2?}", started.elapsed()),
        "≤ 2 s",
    );
    load::receive(&post.client, HELD).await;
    let measured = format_args!("{filling:.0} MB; {:.0} MB", peak_mb(&post.process));
    row("its peak RSS: filling; restarting and serving them all", measured, "≤ 100 MB");
}

pub async fn file() {
    let rig = Rig::new(&[Post, Truck, Sensor]);
    let post = rig.start(1, &rig.radio(1, FAST_RADIO_BPS, &[2])).await;
    let truck = rig.start(2, &rig.radio(2, FAST_RADIO_BPS, &[1, 3])).await;
    let sensor = rig.start(3, &rig.radio(3, FAST_RADIO_BPS, &[2])).await;

    let started = Instant::now();
    let content = tokio::io::repeat(7).take(MAX_MESSAGE_BYTES);
    let id = sensor.client.upload(envelope(1, Class::Bulk), MAX_MESSAGE_BYTES, content).await.unwrap().id;
    let page = post.client.inbox(FIRST_PAGE).await.unwrap();
    assert!(matches!(&page.items[..], [(Entry::Message(message), _)] if message.id == id));
    assert_eq!(post.client.download(id, &mut tokio::io::sink()).await.unwrap(), MAX_MESSAGE_BYTES);
    let [source, relay, destination] = [&sensor, &truck, &post].map(|node| peak_mb(&node.process));
    let measured = format_args!("{source:.0}, {relay:.0} and {destination:.0} MB, in {:.1?}", started.elapsed());
    row("a 256 MiB file: peak RSS of source, relay and destination", measured, "≤ 32 MB");
}

pub fn mean_pss_mb<'a>(processes: impl ExactSizeIterator<Item = &'a Process>) -> f64 {
    let count = processes.len() as f64;
    processes.map(|process| megabytes(process, "smaps_rollup", "Pss:")).sum::<f64>() / count
}

fn peak_mb(process: &Process) -> f64 {
    megabytes(process, "status", "VmHWM:")
}

fn megabytes(process: &Process, file: &str, field: &str) -> f64 {
    let text = fs::read_to_string(format!("/proc/{}/{file}", process.0.id())).unwrap();
    let kibibytes = text.lines().find_map(|line| line.strip_prefix(field)?.strip_suffix("kB")).unwrap();
    kibibytes.trim().parse::<f64>().unwrap() * 1024.0 / 1e6
}
