//! Starting, stopping, crashing, and disk errors.

use std::fs;
use std::process::Command;

use embermesh_api::{Entry, Read, Submission};
use embermesh_bundle::MessageId;
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_client::Client;
use rustix::process::{Pid, Resource, Rlimit, prlimit};

use crate::rig::{BINARY, PATIENCE, Rig, eventually, reading};
use crate::shell::{attempt, fails, run};

pub fn keyed(number: usize) -> Submission {
    let mut submission = reading(1, format!("{number:0300}").as_bytes());
    submission.envelope.key = Some(number.to_string());
    submission
}

/// Asserts that the post gets exactly these messages, each with the body that was submitted.
pub async fn assert_arrive(post: &Client, accepted: &[MessageId]) {
    let (mut from, mut arrived) = (None, Vec::new());
    while arrived.len() < accepted.len() {
        let page = post.inbox(Read { from, max_entries: 1000, wait: PATIENCE }).await.unwrap();
        assert!(Some(page.next) != from, "only {} of {} arrived", arrived.len(), accepted.len());
        from = Some(page.next);
        arrived.extend(page.items.into_iter().map(|(entry, _)| match entry {
            Entry::Message(message) => (message.body.unwrap(), message.id),
            Entry::Skipped(id) => panic!("{id} was skipped"),
        }));
    }
    arrived.sort();
    let expected: Vec<_> = accepted.iter().enumerate().map(|(number, &id)| (keyed(number).body, id)).collect();
    assert!(arrived == expected, "what arrived is not what was accepted");
}

#[tokio::test]
async fn sigterm_ends_a_waiting_read_and_removes_the_socket() {
    let rig = Rig::new(&[Post]);
    let post = rig.start(1, "").await;
    let client = post.client.clone();
    let waiting = tokio::spawn(async move { client.inbox(Read { from: None, max_entries: 1, wait: PATIENCE }).await });
    post.client.status().await.unwrap();

    assert!(post.process.terminate().success());
    assert!(waiting.await.unwrap().unwrap_err().is_temporary());
    assert!(!rig.path(1, "api.sock").exists());
    assert_eq!(attempt(&rig.path(1, ""), "status").status.code(), Some(75));
}

#[tokio::test]
async fn a_second_process_cannot_take_a_nodes_folder_or_socket() {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, "").await;
    fails(&rig.path(1, ""), "node --settings node.toml", "cannot open the data folder");
    fs::write(rig.path(2, "node.toml"), "api.socket = \"../1/api.sock\"").unwrap();
    fails(&rig.path(2, ""), "node --settings node.toml", "another process is listening");
    assert!(run(&rig.path(1, ""), "status").starts_with("node 1 (post)"));
    drop(post);
}

#[tokio::test]
async fn kills_in_mid_submission_lose_nothing_and_repeat_nothing() {
    let rig = Rig::new(&[Post, Sensor]);
    let settings = rig.radio(2, 20_000_000, &[1]);
    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    let mut accepted = Vec::new();
    for round in 1..=5 {
        let sensor = rig.start(2, &settings).await;
        while accepted.len() < round * 400 {
            let batch = (accepted.len()..accepted.len() + 50).map(keyed).collect();
            accepted.extend(sensor.client.submit_batch(batch).await.unwrap().into_iter().map(|one| one.unwrap().id));
        }
        // Its reply is never seen, so the next round repeats it under the same key.
        let (client, next) = (sensor.client.clone(), keyed(accepted.len()));
        let cut_short = tokio::spawn(async move { client.submit(next).await });
        sensor.client.status().await.unwrap();
        drop(sensor);
        let _ = cut_short.await;
    }
    let sensor = rig.start(2, &settings).await;
    accepted.push(sensor.client.submit(keyed(accepted.len())).await.unwrap().id);
    assert_arrive(&post.client, &accepted).await;
}

#[tokio::test]
async fn a_failed_write_is_not_accepted_and_the_node_recovers_unaided() {
    let rig = Rig::new(&[Post, Sensor]);
    fs::write(rig.path(2, "node.toml"), rig.radio(2, 20_000_000, &[1])).unwrap();
    // With SIGXFSZ ignored, a write past the limit on file size fails instead of killing the process.
    let mut command = Command::new("sh");
    command.args(["-c", "trap '' XFSZ; exec \"$0\" node --settings node.toml 2>/dev/null", BINARY]);
    let sensor = rig.start_with(2, command.current_dir(rig.path(2, ""))).await;
    let limit_files_to = |current| {
        prlimit(Some(Pid::from_child(&sensor.process.0)), Resource::Fsize, Rlimit { current, maximum: None }).unwrap()
    };
    let mut accepted = vec![sensor.client.submit(keyed(0)).await.unwrap().id];

    limit_files_to(Some(0));
    let problem = sensor.client.submit(keyed(1)).await.unwrap_err().problem();
    assert_eq!((problem.cause.as_str(), problem.retry), ("unavailable", true));
    limit_files_to(None);
    eventually(async || sensor.client.submit(keyed(1)).await.map(|one| accepted.push(one.id)).is_ok()).await;

    let post = rig.start(1, &rig.radio(1, 20_000_000, &[2])).await;
    assert_arrive(&post.client, &accepted).await;
}
