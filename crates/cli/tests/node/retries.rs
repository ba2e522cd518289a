//! Repeating `send` after the node has lost its disk.

use std::fs;

use embermesh_bundle::Class;
use embermesh_bundle::Role::{Post, Sensor};

use crate::rig::{Rig, eventually};
use crate::shell::{fails, run};

#[tokio::test]
async fn a_retry_under_a_booking_arrives_once_after_a_lost_disk_and_a_key_makes_a_new_message() {
    let rig = Rig::new(&[Post, Sensor]);
    let (home, settings, device_home) = (rig.path(1, ""), rig.radio(1, 20_000_000, &[2]), rig.path(2, ""));
    let (post, device) = (rig.start(1, &settings).await, rig.start(2, &rig.radio(2, 20_000_000, &[1])).await);
    fs::write(rig.path(1, "map"), vec![7; 20_000]).unwrap();
    let booked = ["--class task climb", "--class alert fire", "smoke", "--file map"].map(|message| {
        let booking = run(&home, &format!("send --to 2 --book {message}"));
        format!("send --to 2 --receipt --booking {} {message}", booking.trim())
    });
    let mut received = String::new();
    let mut send_all = async |post: &embermesh_client::Client| {
        let mut ids = Vec::from(booked.each_ref().map(|command| run(&home, command)));
        ids.push(run(&home, "send --to 2 --key t-1 --class task land"));
        eventually(async || {
            received.extend(run(&device_home, "recv --save .").lines().map(|line| format!("{line}\n")));
            // Reports that lie unread for a second are lodged with the device, and those control messages stay owed.
            let owed = post.status().await.unwrap().owed;
            owed.iter().all(|backlog| backlog.messages == 0 || backlog.class == Class::Control)
        })
        .await;
        ids
    };
    let first = send_all(&post.client).await;
    drop(post);
    fs::read_dir(rig.path(1, "data")).unwrap().for_each(|file| fs::remove_file(file.unwrap().path()).unwrap());
    let post = rig.start(1, &settings).await;
    let second = send_all(&post.client).await;

    assert!(first[..4] == second[..4] && first[4] != second[4]);
    let times = |id: &String| received.lines().filter(|line| line.starts_with(id.trim())).count();
    assert!(first.iter().chain(&second).all(|id| times(id) == 1) && received.lines().count() == 6, "{received}");
    fails(&home, &booked[0].replace("climb", "dive!"), "booking was made for another");
    fails(&home, "send --to 2 --key t-1 --class task dive", "that key belongs to message");
    drop(device);
}
