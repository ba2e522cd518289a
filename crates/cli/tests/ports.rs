//! A service on real sockets and disks. The daemons here take over the signals of their process, so this is a test program
//! of its own.

#[allow(dead_code)]
#[path = "node/rig.rs"]
mod rig;

use embermesh_api::{Entry, PortSubmission, Read, Refusal};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, NodeId, Port};
use embermesh_client::Client;
use embermesh_daemon::settings::SettingsFile;
use embermesh_daemon::{Daemon, PortError, PortHandle};
use tokio::time::timeout;

use rig::{PATIENCE, Rig, eventually, reading};

const PORT: Port = Port::new(200).unwrap();

fn write_settings(rig: &Rig, node: u32, peers: &[u32]) {
    std::fs::write(rig.path(node, "node.toml"), rig.radio(node, 10_000_000, peers)).unwrap();
}

fn start_here(rig: &Rig, node: u32) -> PortHandle {
    let daemon = Daemon::open(SettingsFile::read(&rig.path(node, "node.toml")).unwrap().settings().unwrap()).unwrap();
    let port = daemon.handle().port(PORT);
    tokio::task::spawn_local(daemon.run());
    port
}

async fn start_the_service_late() {
    let rig = Rig::new(&[Post, Sensor, Sensor]);
    let post = rig.start(1, &rig.radio(1, 10_000_000, &[2])).await;
    let _relay = rig.start(2, &rig.radio(2, 10_000_000, &[1, 3])).await;
    write_settings(&rig, 3, &[2]);
    let sender = start_here(&rig, 3);
    let bodies = [vec![1; 40], vec![2; 3000], vec![3; 60_000]];
    let message =
        |class, body| PortSubmission { to: NodeId(1), class, lifetime: 10 * PATIENCE, is_mirrored: true, body };
    for (class, body) in [Class::Alert, Class::Bulk, Class::Bulk].into_iter().zip(bodies.clone()) {
        sender.send(message(class, body)).await.unwrap();
    }
    assert_eq!(sender.send(message(Class::Task, Vec::new())).await, Err(PortError::Refused(Refusal::NotForPorts)));

    Client::unix(rig.path(3, "api.sock")).submit(reading(1, b"41 C")).await.unwrap();
    let page = post.client.inbox(Read { from: None, max_entries: 9, wait: PATIENCE }).await.unwrap();
    assert!(matches!(&page.items[..], [(Entry::Message(one), _)] if one.body.as_deref() == Some(b"41 C")));
    assert_eq!(sender.backlog().await.unwrap(), [(NodeId(1), 3)].into());

    post.process.terminate();
    let (receiver, mut received) = (start_here(&rig, 1), Vec::new());
    while received.len() < bodies.len() {
        let messages = timeout(PATIENCE, receiver.receive(2)).await.unwrap().unwrap();
        receiver.acknowledge(messages.iter().map(|one| one.id).collect()).await.unwrap();
        received.extend(messages.into_iter().map(|one| one.body));
    }
    received.sort();
    assert_eq!(received, bodies);
    eventually(async || sender.backlog().await.unwrap().is_empty()).await;
}

#[tokio::test]
async fn a_services_messages_cross_a_relay_and_wait_for_their_destination_to_start_the_service() {
    tokio::task::LocalSet::new().run_until(start_the_service_late()).await;
}
