//! `recv` and `reports`, beside an application and alone.

use std::fs;
use std::process::Command;
use std::time::Duration;

use embermesh_api::Read;
use embermesh_bundle::Role::{Post, Sensor};

use crate::rig::{Rig, eventually};
use crate::shell::{attempt, fails, json, run};

const RATE_BPS: u64 = 10_000_000;

#[tokio::test]
async fn a_plain_recv_only_watches_an_applications_messages() {
    let rig = Rig::new(&[Post, Sensor]);
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    let (post, device) = (rig.path(1, ""), rig.path(2, ""));
    run(&device, "recv");
    run(&device, "recv --position mine");
    let id = run(&post, "send --to 2 --class task drop");

    let look = attempt(&device, "recv --wait 2m");
    assert!(String::from_utf8_lossy(&look.stdout).contains(&id));
    assert!(String::from_utf8_lossy(&look.stderr).contains("only watches"));
    fails(&device, "recv --position another", "--take-over");
    let nameless = sensor.client.inbox(Read { from: None, max_entries: 1, wait: Duration::ZERO }).await;
    assert_eq!(nameless.unwrap_err().problem().cause, "not_owner");
    assert_eq!(run(&post, "reports"), "");

    assert!(run(&device, "recv --position mine").contains(&id));
    assert!(run(&post, "reports --wait 2m").ends_with("delivered"));
    let id = run(&post, "send --to 2 --class task climb");
    assert!(run(&device, "recv --position another --take-over --wait 2m").contains(&id));
    fails(&device, "recv --position mine", "--take-over");
    assert_eq!(json(&device, "recv")["id"], id);
}

#[tokio::test]
async fn a_plain_recv_runs_no_task_twice_on_a_restored_disk() {
    let rig = Rig::new(&[Post, Sensor]);
    let (settings, device) = (rig.radio(2, RATE_BPS, &[1]), rig.path(2, ""));
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let sensor = rig.start(2, &settings).await;
    run(&device, "recv");
    let id = run(&rig.path(1, ""), "send --to 2 --class task drop");
    assert!(run(&device, "recv --watch --wait 2m").contains(&id));
    drop(sensor);
    assert!(Command::new("cp").args(["-a", "data", "old"]).current_dir(&device).status().unwrap().success());

    let sensor = rig.start(2, &settings).await;
    assert!(run(&device, "recv --wait 2m").contains(&id));
    drop(sensor);
    fs::remove_dir_all(device.join("data")).unwrap();
    fs::rename(device.join("old"), device.join("data")).unwrap();
    let _sensor = rig.start(2, &settings).await;
    assert!(!run(&device, "recv --wait 3s").contains("drop"));
}

#[tokio::test]
async fn a_plain_recv_keeps_a_file_before_it_acknowledges_it() {
    let rig = Rig::new(&[Post, Sensor]);
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let _sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    fs::write(rig.path(2, "photograph"), [7; 100_000]).unwrap();
    run(&rig.path(2, ""), "send --to 1 --file photograph");
    let entry = json(&rig.path(1, ""), "recv --wait 2m");
    assert!(fs::read(entry["file"].as_str().unwrap()).unwrap() == [7; 100_000]);
}

#[tokio::test]
async fn a_task_that_comes_after_its_reader_has_gone_was_never_served() {
    let rig = Rig::new(&[Post, Sensor]);
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    let read = sensor.client.inbox(Read { from: None, max_entries: 10, wait: Duration::from_secs(600) });
    let is_waiting = eventually(async || sensor.client.status().await.unwrap().inbox_owner.is_some());
    tokio::select! {
        page = read => panic!("{page:?}"),
        () = is_waiting => {}
    }
    let post = rig.path(1, "");
    // The node has noticed the closed connection by the time that it answers on another.
    sensor.client.status().await.unwrap();
    run(&post, "send --to 2 --class task --lifetime 5s drop");
    eventually(async || run(&post, "reports").contains("expired")).await;
}
