//! The gateway with a real node.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;

use embermesh_bundle::Class;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_node::api::Submission;

use crate::rig::{BINARY, PATIENCE, Process, Rig, envelope, eventually, reading};

/// Begins a TCPCL session as `ipn:8.0`, with no keepalives and segments and transfers of 64 KiB.
fn dial(address: SocketAddr) -> Option<TcpStream> {
    let (mut stream, limit) = (TcpStream::connect(address).ok()?, 65_536u64.to_be_bytes());
    stream.write_all(&[&b"dtn!\x04\0\x07\0\0"[..], &limit, &limit, b"\0\x07ipn:8.0\0\0\0\0"].concat()).unwrap();
    stream.set_read_timeout(Some(PATIENCE)).unwrap();
    Some(stream)
}

#[tokio::test]
async fn an_alert_passes_a_file_and_a_backlog_for_which_the_spool_has_no_room() {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, 20_000_000, &[1])).await;
    let file = Submission { envelope: envelope(1, Class::Bulk), body: vec![7; 600_000] };
    sensor.client.submit(file).await.unwrap();
    let peer = |node| format!("{{ id = 'ipn:{node}.0', accept_from = ['127.0.0.1'], plaintext = true }}");
    let settings = format!(
        "socket = 'api.sock'\nspool = 'spool'\nspool_bytes = 1000000\nmax_bundle_bytes = 20000\nlisten = '{}'\n\
         export = {{ to = 'ipn:7.3', alert = 'ipn:8.2' }}\npeers = [{}, {}]",
        rig.address(1),
        peer(7),
        peer(8)
    );
    fs::write(rig.path(1, "gateway.toml"), settings).unwrap();
    let mut command = Command::new(BINARY);
    let _gateway = Process(command.arg("gateway").arg("--settings").arg(rig.path(1, "gateway.toml")).spawn().unwrap());
    sensor.client.submit_batch(vec![reading(1, b"smoke=4"); 1000]).await.unwrap();
    eventually(async || post.client.status().await.unwrap().inbox_unread > 700).await;
    sensor.client.submit(Submission { envelope: envelope(1, Class::Alert), body: b"fire".to_vec() }).await.unwrap();

    let (mut stream, mut received) = (dial(rig.address(1)).unwrap(), Vec::new());
    while !received.ends_with(b"fire") {
        let mut byte = [0];
        stream.read_exact(&mut byte).unwrap();
        received.extend(byte);
    }
}
