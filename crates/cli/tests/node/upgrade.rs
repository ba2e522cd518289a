//! Everything that earlier releases stored opens whole. fixtures/README.md says what is in it.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::UNIX_EPOCH;

use embermesh_bundle::Class;
use embermesh_store::{FolderDisk, LogStore, Store};
use serde_json::Value;

use crate::rig::{Rig, Running, eventually};
use crate::shell::{fails, json, run};

fn unpack(release: &str) -> Rig {
    let rig = Rig::empty();
    let archive = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../fixtures/{release}.tar.gz"));
    assert!(Command::new("tar").arg("-xzf").arg(archive).current_dir(rig.root()).status().unwrap().success());
    rig
}

/// The fleet of the fixture, running a minute after it was written.
struct Upgraded {
    release: &'static str,
    nodes: Vec<Running>,
    rig: Rig,
}

impl Upgraded {
    async fn start(release: &'static str, numbers: &[u32]) -> Self {
        let rig = unpack(release);
        let written_at: i64 = fs::read_to_string(rig.root().join("written-at")).unwrap().trim().parse().unwrap();
        let offset_s = written_at + 60 - UNIX_EPOCH.elapsed().unwrap().as_secs() as i64;
        fs::write(rig.root().join("offset"), offset_s.to_string()).unwrap();
        let mut nodes = Vec::new();
        for &node in numbers {
            let peers: Vec<u32> = numbers.iter().copied().filter(|&peer| peer != node).collect();
            let post = if node == 1 { "[post]" } else { "" };
            let more = format!("[faults]\nclock_offset_file = \"../../offset\"\n{post}");
            // The offset stands for a clock that has run since, whether or not this machine's has a battery.
            let settings = format!("battery_clock = true\n{}{more}", rig.radio(node, 10_000_000, &peers));
            nodes.push(rig.start(node, &settings).await);
        }
        Self { release, nodes, rig }
    }

    fn at(&self, node: u32) -> PathBuf {
        self.rig.path(node, "")
    }

    fn id(&self, name: &str) -> String {
        let ids = fs::read_to_string(self.rig.root().join("ids")).unwrap();
        ids.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')).unwrap().to_owned()
    }

    /// Goes on from a saved position until `count` items have come, and returns those and any that follow at once.
    async fn read(&self, node: u32, command: &str, count: usize) -> Vec<Value> {
        let (log, save) = if command == "recv" { ("inbox", " --save .") } else { ("reports", "") };
        let line = format!("{command} --json --wait 1s --reader app --position ../../positions/{node}.{log}{save}");
        let mut items = Vec::new();
        eventually(async || {
            let before = items.len();
            items.extend(run(&self.at(node), &line).lines().map(|line| serde_json::from_str::<Value>(line).unwrap()));
            before >= count && before == items.len()
        })
        .await;
        items
    }

    async fn receive(&self, node: u32, count: usize) -> Vec<String> {
        let saved = |entry: &Value| fs::read_to_string(self.at(node).join(entry["id"].as_str().unwrap()));
        let body = |entry: &Value| saved(entry).unwrap_or_else(|_| entry.to_string());
        self.read(node, "recv", count).await.iter().map(body).collect()
    }

    async fn outcomes(&self, node: u32, count: usize) -> Vec<(String, String)> {
        let text = |value: &Value| value.as_str().unwrap().to_owned();
        self.read(node, "reports", count).await.iter().map(|one| (text(&one["id"]), text(&one["outcome"]))).collect()
    }
}

#[tokio::test]
async fn all_that_0_2_0_accepted_is_delivered_after_the_upgrade_once_and_in_order() {
    deliver_all(&Upgraded::start("0.2.0", &[1, 2, 3, 4, 5]).await, &[]).await;
}

#[tokio::test]
async fn all_that_0_3_0_accepted_or_booked_is_delivered_after_the_upgrade_once_and_in_order() {
    deliver_all_and_the_booked("0.3.0").await;
}

#[tokio::test]
async fn all_that_0_4_0_accepted_or_booked_is_delivered_after_the_upgrade_once_and_in_order() {
    deliver_all_and_the_booked("0.4.0").await;
}

#[tokio::test]
async fn all_that_0_5_0_accepted_or_booked_is_delivered_after_the_upgrade_once_and_in_order() {
    deliver_all_and_the_booked("0.5.0").await;
}

#[tokio::test]
async fn all_that_0_6_0_accepted_or_booked_is_delivered_after_the_upgrade_once_and_in_order() {
    deliver_all_and_the_booked("0.6.0").await;
}

#[tokio::test]
async fn all_that_0_7_0_accepted_or_booked_is_delivered_after_the_upgrade_once_and_in_order() {
    deliver_all_and_the_booked("0.7.0").await;
}

/// That release did not note how far it had served its inbox, so no later one can say that the task never ran.
#[tokio::test]
async fn a_task_that_0_2_0_may_have_served_is_in_doubt_and_not_expired_once_it_is_given_up() {
    let fleet = Upgraded::start("0.2.0", &[1, 4]).await;
    let controls = async || fleet.nodes[1].client.status().await.unwrap().owed[Class::Control as usize].messages;
    let (task, before) = (fleet.id("task-2"), controls().await);
    run(&fleet.at(1), &format!("cancel {task}"));
    eventually(async || controls().await > before).await;
    assert_eq!(fleet.read(4, "recv", 1).await[0]["kind"], "skipped");
    eventually(async || json(&fleet.at(1), &format!("trace {task}"))["state"] == "in_doubt").await;
}

async fn deliver_all_and_the_booked(release: &'static str) {
    let fleet = Upgraded::start(release, &[1, 2, 3, 4, 5, 8]).await;
    for name in ["booked-sent", "booked-unsent"] {
        let sent = json(&fleet.at(3), &format!("send --to 1 --lifetime 30d --booking {} {name}", fleet.id(name)));
        assert!(fleet.id(name).starts_with(sent["id"].as_str().unwrap()));
        assert_eq!(sent["repeat"], name == "booked-sent");
    }
    deliver_all(&fleet, &["booked-sent", "booked-unsent"]).await;

    assert_eq!(fleet.receive(8, 0).await, [""; 0]);
    run(&fleet.at(8), &format!("doubt settle --lacks {}", fleet.id("maybe-ran")));
    assert_eq!(fleet.receive(8, 2).await, ["maybe-ran", "behind-doubt"]);
}

#[tokio::test]
async fn another_message_under_a_key_of_0_2_0_is_not_taken_for_a_retry() {
    let fleet = Upgraded::start("0.2.0", &[3]).await;
    fails(&fleet.at(3), "send --to 1 --lifetime 30d --key waiting-1 other", &fleet.id("waiting-1"));
}

#[tokio::test]
async fn another_message_under_a_key_of_0_2_0_is_not_taken_for_a_retry_of_one_that_was_delivered() {
    let fleet = Upgraded::start("0.2.0", &[3]).await;
    fails(&fleet.at(3), "send --to 1 --lifetime 30d --receipt --key read-1 other", &fleet.id("read-1"));
}

/// `booked` is what the post gets besides the messages of every fixture.
async fn deliver_all(fleet: &Upgraded, booked: &[&str]) {
    let retry = "send --to 1 --lifetime 30d --receipt --key waiting-1 waiting-1";
    assert_eq!(json(&fleet.at(3), retry)["id"], fleet.id("waiting-1"));
    assert_eq!(run(&fleet.at(4), &format!("doubt show {}", fleet.id("doubted"))), "doubted");

    assert_eq!(fleet.receive(4, 5).await, ["task-2", "task-3", "task-4", "task-5", "task-6"]);
    run(&fleet.at(4), &format!("doubt settle --lacks {}", fleet.id("doubted")));
    assert_eq!(fleet.receive(4, 1).await, ["doubted"]);
    assert_eq!(fleet.receive(3, 1).await, ["carried-3"]);
    // From 0.5.0, an export stays in the inbox until the gateway's peer has it.
    let exports = ["export-1", "export-2"].map(|name| format!("{} {name:?}", fleet.id(name))).join("\n");
    assert_eq!(run(&fleet.at(5), "recv --take-over --wait 1s"), if fleet.release < "0.5.0" { "" } else { &exports });
    let mut at_post = fleet.receive(1, 8 + booked.len()).await;
    at_post.sort();
    let file = &"a line of the file\n".repeat(6000)[..100_000];
    let others = ["carried-1", "carried-2", "unread-1", "unread-2", "waiting-1", "waiting-2"];
    assert_eq!(at_post, [&[file, file], booked, &others].concat());

    let delivered = |name| (fleet.id(name), "delivered".to_owned());
    let (at_post, at_sensor) =
        (fleet.outcomes(1, 5 + usize::from(!booked.is_empty())).await, fleet.outcomes(3, 3).await);
    assert_eq!(at_post[0], (fleet.id("task-1"), "finished".into()));
    assert!(["task-2", "task-4", "task-6"].iter().all(|name| at_post.contains(&delivered(name))));
    assert!(["unread-1", "waiting-1", "doubted"].iter().all(|name| at_sensor.contains(&delivered(name))));
    assert!(!at_sensor.contains(&delivered("read-1")), "its saved position is past that");

    assert_eq!(json(&fleet.at(1), "group state order-1")["state"], "delivered");
    let post = &fleet.nodes[0].client;
    let north: Value = post.json("GET", "/v1/post/groups/north", None::<&()>).await.unwrap();
    assert_eq!(north["members"], serde_json::json!([3, 5]));
    let tasks: Value = post.json("GET", "/v1/post/tasks?state=delivered", None::<&()>).await.unwrap();
    assert!(tasks["tasks"].as_array().unwrap().iter().any(|task| task["id"] == fleet.id("task-2")));
}

#[test]
fn check_and_node_name_a_format_that_they_cannot_read_and_change_nothing() {
    let refused = |rig: &Rig, why: &str| {
        let files = || {
            let paths = fs::read_dir(rig.path(3, "data")).unwrap().map(|file| file.unwrap().path());
            paths.map(|path| (path.clone(), fs::read(path).unwrap())).collect::<BTreeMap<_, _>>()
        };
        fs::write(rig.path(3, "node.toml"), "").unwrap();
        let before = files();
        fails(&rig.path(3, ""), "check --settings node.toml", why);
        assert!(files() == before);
        fails(&rig.path(3, ""), "node --settings node.toml", why);
    };
    let rig = unpack("0.1.0");
    refused(&rig, "the format of release 0.1.0");
    assert!(!rig.path(3, "data/v3-0000000000.log").exists(), "release 0.1.0 is locked out");

    let rig = unpack("0.2.0");
    fs::write(rig.path(3, "node.toml"), "").unwrap();
    run(&rig.path(3, ""), "check --settings node.toml");
    let mut store = LogStore::open(FolderDisk::open(rig.path(3, "data")).unwrap(), 1 << 30).unwrap();
    // The enrolment mark of version 99, which need have nothing else in common with today's.
    store.put(&[1, 99, 255, 255]).unwrap();
    let commit = store.begin_commit().run();
    store.end_commit(commit).unwrap();
    drop(store);
    refused(&rig, "has format 99");
    fs::write(rig.path(3, "data/v7-0000000001.log"), "").unwrap();
    refused(&rig, "store format 7");
}
