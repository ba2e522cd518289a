//! `recv` keeps a record beside its position, from which a node on an empty disk settles its doubts.

use std::fs;

use embermesh_bundle::Role::{Post, Sensor};

use crate::rig::{Rig, eventually};
use crate::shell::{json, run};

/// Device 2 is handed one task through `reader`, whose receipt never leaves. Another is issued, and it loses its disk.
/// Returns the two ids, and what `recv` then prints until the second is served or listed, and how many are then in doubt.
async fn after_a_loss(prepare: &[&str], reader: &str, recv: &str) -> (Vec<String>, String, u64) {
    let rig = Rig::new(&[Post, Sensor]);
    let settings = [rig.radio(1, 10_000_000, &[2]), rig.radio(2, 10_000_000, &[1])];
    let (post, device) = (rig.path(1, ""), rig.path(2, ""));
    let (issuer, former) = (rig.start(1, &settings[0]).await, rig.start(2, &settings[1]).await);
    prepare.iter().for_each(|line| _ = run(&device, line));
    let had = run(&post, "send --to 2 --class task climb");
    eventually(async || former.client.status().await.unwrap().inbox_unread == 1).await;
    drop(issuer);
    assert!(run(&device, reader).contains(&had));
    drop(former);
    let _issuer = rig.start(1, &settings[0]).await;
    let lacks = run(&post, "send --to 2 --class task drop");
    fs::read_dir(rig.path(2, "data")).unwrap().for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());

    let _successor = rig.start(2, &settings[1]).await;
    let mut printed = String::new();
    eventually(async || {
        printed += &run(&device, recv);
        printed.contains(&lacks) || run(&device, "doubt list").contains(&lacks) && recv == "recv"
    })
    .await;
    (vec![had, lacks], printed, json(&device, "status")["in_doubt"].as_u64().unwrap())
}

#[tokio::test]
async fn an_application_gets_what_it_lacks_and_nothing_twice_with_nobody_settling_anything() {
    let recv = "recv --position mine";
    let (ids, printed, in_doubt) = after_a_loss(&[recv], recv, recv).await;
    assert_eq!((printed, in_doubt), (format!("{} \"drop\"", ids[1]), 0));
}

#[tokio::test]
async fn an_operator_who_once_looked_is_not_handed_what_the_application_has_had_since() {
    let (_, printed, in_doubt) = after_a_loss(&["recv", "recv --position mine"], "recv --position mine", "recv").await;
    assert_eq!((printed.as_str(), in_doubt), ("", 2));
}

#[tokio::test]
#[should_panic(expected = "it stays in doubt")]
async fn a_device_that_is_only_ever_read_with_a_plain_recv_gets_what_it_lacks() {
    let (ids, printed, _) = after_a_loss(&["recv"], "recv", "recv").await;
    assert_eq!(printed, format!("{} \"drop\"", ids[1]), "it stays in doubt");
}
