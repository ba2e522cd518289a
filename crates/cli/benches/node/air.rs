//! Bytes on air, counted from outside the nodes.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use embermesh_bundle::Role::{Post, Sensor};
use tokio::net::UdpSocket;

use crate::rig::{Rig, eventually};
use crate::{load, row};

const MESSAGES: usize = 20_000;
const RATE_BPS: u64 = 10_000_000;
const TAP: u32 = 9;

/// Counts every datagram from the nodes' meeting until the source has been released.
pub async fn bytes_a_hop() {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, &rig.radio(1, RATE_BPS, &[TAP])).await;
    let sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[TAP])).await;
    load::submit(&sensor.client, MESSAGES).await;

    let bytes = Arc::new(AtomicUsize::new(0));
    let (socket, ends, counter) =
        (UdpSocket::bind(rig.address(TAP)).await.unwrap(), [1, 2].map(|it| rig.address(it)), bytes.clone());
    let tap = tokio::spawn(async move {
        let mut datagram = [0; 2048];
        while let Ok((len, from)) = socket.recv_from(&mut datagram).await {
            counter.fetch_add(len, Ordering::Relaxed);
            socket.send_to(&datagram[..len], ends[usize::from(from == ends[0])]).await.unwrap();
        }
    });
    load::receive(&post.client, MESSAGES).await;
    eventually(async || sensor.client.status().await.unwrap().owed.iter().all(|owed| owed.messages == 0)).await;
    tap.abort();
    let each = bytes.load(Ordering::Relaxed) as f64 / MESSAGES as f64;
    row("bytes a message a hop in a backlog, both directions, MTU 1400", format_args!("{each:.1}"), "≤ 330");
}
