//! Nodes on plain UDP, with no emulator, used through the command line.

use std::fs;

use embermesh_bundle::Role::{Post, Sensor, Truck};

use crate::rig::{Rig, eventually};
use crate::shell::{fails, json, run};

const RATE_BPS: u64 = 20_000_000;

pub fn exchange_a_task_and_a_reading(rig: &Rig) {
    let (post, sensor) = (rig.path(1, ""), rig.path(2, ""));
    let reading = run(&sensor, "send --to 1 smoke=41");
    let task = run(&post, "send --to 2 --class task photograph-sector-7");
    assert_eq!(run(&post, "recv --wait 2m"), format!("{reading} \"smoke=41\""));
    assert_eq!(run(&sensor, "recv --wait 2m"), format!("{task} \"photograph-sector-7\""));
    assert_eq!(run(&post, "reports --wait 2m"), format!("{task} delivered"));

    run(&sensor, &format!("finish {task} --failed lens-fogged"));
    assert_eq!(run(&post, "reports --wait 2m"), format!("{task} failed: \"lens-fogged\""));
    assert_eq!(run(&post, "recv"), "", "an acknowledged entry was served again");
    assert_eq!(json(&post, "status")["neighbours"][0]["node"], 2);
}

#[tokio::test]
async fn two_nodes_meet_by_listed_addresses() {
    let rig = Rig::new(&[Post, Sensor]);
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let _sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    exchange_a_task_and_a_reading(&rig);
}

#[tokio::test]
async fn two_nodes_meet_by_broadcast() {
    let rig = Rig::new(&[Post, Sensor]);
    let settings = |node| format!("{}broadcast = \"127.255.255.255:{}\"", rig.radio(node, RATE_BPS, &[]), rig.port);
    let _post = rig.start(1, &settings(1)).await;
    let _sensor = rig.start(2, &settings(2)).await;
    exchange_a_task_and_a_reading(&rig);
}

#[tokio::test]
async fn a_node_with_new_keys_is_still_heard() {
    let rig = Rig::new(&[Post, Sensor]);
    assert!(run(rig.root(), "rotate . 2").contains("node 2 has new keys"));
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let _sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[])).await;
    exchange_a_task_and_a_reading(&rig);
}

#[tokio::test]
async fn a_cancelled_task_is_reported_expired_and_never_runs() {
    let rig = Rig::new(&[Post, Sensor]);
    let (post, sensor) = (rig.path(1, ""), rig.path(2, ""));
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let cancelled = run(&post, "send --to 2 --class task photograph");
    assert_eq!(json(&post, &format!("trace {cancelled}"))["state"], "accepted");
    run(&post, &format!("cancel {cancelled}"));
    let next = run(&post, "send --to 2 --class task land");
    run(&post, "recv");

    let _sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    let (mut received, mut reported) = (String::new(), String::new());
    eventually(async || {
        received += &run(&sensor, "recv --wait 200ms --position inbox.position");
        reported += &run(&post, "reports --position reports.position");
        reported.contains(&format!("{cancelled} expired")) && reported.contains(&format!("{next} delivered"))
    })
    .await;
    assert!(received.contains("land") && !received.contains("photograph"), "{received}");
}

#[tokio::test]
async fn a_file_crosses_a_relay_and_waits_in_the_inbox_until_it_is_saved() {
    let rig = Rig::new(&[Post, Truck, Sensor]);
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let _truck = rig.start(2, &rig.radio(2, RATE_BPS, &[1, 3])).await;
    let _sensor = rig.start(3, &rig.radio(3, RATE_BPS, &[2])).await;
    let photograph: Vec<u8> = rand::random_iter().take(3_000_001).collect();
    fs::write(rig.path(3, "photograph"), &photograph).unwrap();

    let id = run(&rig.path(3, ""), "send --to 1 --file photograph --key sector-7");
    assert_eq!(run(&rig.path(3, ""), "send --to 1 --file photograph --key sector-7"), id);
    assert!(run(&rig.path(1, ""), "recv --watch --wait 2m").ends_with("has 3000001 bytes, not saved"));
    fs::create_dir_all(rig.path(1, &format!("blocked/{id}"))).unwrap();
    fails(&rig.path(1, ""), "recv --save blocked", "Is a directory");
    let entry = json(&rig.path(1, ""), "recv --save files");
    assert_eq!((entry["id"].as_str(), entry["hops"].as_u64()), (Some(id.as_str()), Some(2)));
    assert!(fs::read(rig.path(1, &format!("files/{id}"))).unwrap() == photograph);
}

#[tokio::test]
async fn a_replaced_post_gets_what_waited_and_delivers_nothing_twice() {
    let rig = Rig::new(&[Post, Sensor]);
    let (post_settings, post_folder) = (rig.radio(1, RATE_BPS, &[2]), rig.path(1, ""));
    let _sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    let post = rig.start(1, &post_settings).await;
    run(&rig.path(2, ""), "send --to 1 before");
    fs::write(rig.root().join("record"), run(&post_folder, "recv --wait 2m")).unwrap();
    drop(post);
    fs::remove_dir_all(&post_folder).unwrap();

    let waiting = run(&rig.path(2, ""), "send --to 1 meanwhile");
    run(rig.root(), "enrol . --replace 1");
    let _successor = rig.start(1, &post_settings).await;
    let mut received = String::new();
    eventually(async || {
        run(&post_folder, "doubt settle --record ../../record");
        received += &run(&post_folder, "recv --wait 200ms");
        received.contains("meanwhile")
    })
    .await;
    assert_eq!(received, format!("{waiting} \"meanwhile\""));
}
