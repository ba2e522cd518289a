//! A service on real sockets and disks, with release 0.4.0 as its relay and at first as its destination.
//!
//! `EMBERMESH_RELEASED` names that release's binary. Without it this build stands in. The daemons here take over the
//! signals of their process, so this is a test program of its own.

#[allow(dead_code)]
#[path = "node/rig.rs"]
mod rig;

use std::process::Command;

use embermesh_api::{Entry, PortSubmission, Read, Refusal};
use embermesh_bundle::{Class, NodeId, Port};
use embermesh_client::Client;
use embermesh_daemon::settings::SettingsFile;
use embermesh_daemon::{Daemon, PortError, PortHandle};
use tokio::time::timeout;

use rig::{BINARY, PATIENCE, Rig, Running, eventually, reading};

const PORT: Port = Port::new(200).unwrap();

fn write_settings(rig: &Rig, node: u32, peers: &[u32]) {
    std::fs::write(rig.path(node, "node.toml"), rig.radio(node, 10_000_000, peers)).unwrap();
}

fn released() -> Command {
    Command::new(std::env::var_os("EMBERMESH_RELEASED").unwrap_or(BINARY.into()))
}

fn enrol_released() -> Rig {
    let rig = Rig::empty();
    let run = |args: &[&str]| assert!(released().args(args).current_dir(rig.root()).output().unwrap().status.success());
    run(&["init", "."]);
    std::fs::write(rig.root().join("list.csv"), "node,role\n1,post\n2,sensor\n3,sensor\n").unwrap();
    run(&["enrol", ".", "--list", "list.csv"]);
    rig
}

async fn start_released(rig: &Rig, node: u32) -> Running {
    let mut command = released();
    command.args(["node", "--settings"]).arg(rig.path(node, "node.toml")).env("EMBERMESH_LOG", "error");
    rig.start_with(node, &mut command).await
}

fn start_here(rig: &Rig, node: u32) -> PortHandle {
    let daemon = Daemon::open(SettingsFile::read(&rig.path(node, "node.toml")).unwrap().settings().unwrap()).unwrap();
    let port = daemon.handle().port(PORT);
    tokio::task::spawn_local(daemon.run());
    port
}

async fn upgrade_under_a_service() {
    let rig = enrol_released();
    [(1, &[2][..]), (2, &[1, 3]), (3, &[2])].into_iter().for_each(|(node, peers)| write_settings(&rig, node, peers));
    let (post, _relay, sender) = (start_released(&rig, 1).await, start_released(&rig, 2).await, start_here(&rig, 3));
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
async fn a_services_messages_cross_an_old_relay_and_wait_for_their_destination_to_be_upgraded() {
    tokio::task::LocalSet::new().run_until(upgrade_under_a_service()).await;
}
