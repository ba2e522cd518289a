//! Disks that go away, come back, are lost, or run out of inodes.

use std::fs::{self, File};
use std::path::Path;
use std::process::Command;

use embermesh_api::{Entry, Read, Submission};
use embermesh_bundle::Role::{Post, Sensor};
use embermesh_bundle::{Class, MessageId};
use embermesh_client::Client;

use crate::life::{assert_arrive, keyed};
use crate::namespace::{is_inside, sh};
use crate::rig::{BINARY, PATIENCE, Process, Rig, Running, envelope, eventually};
use crate::shell::run;

const RATE_BPS: u64 = 20_000_000;
const MOUNT: &str = "mount --bind card data";

/// Moves a node's store to a file system of its own, which is not yet mounted on the data folder.
fn move_to_card(rig: &Rig, node: u32) {
    sh(&rig.path(node, ""), "mkdir card; mount -t tmpfs -o nr_inodes=200 card card; mv data/* card");
}

async fn start_logged(rig: &Rig, node: u32, settings: &str) -> Running {
    let log = File::create(rig.path(node, "log")).unwrap();
    rig.start_with(node, rig.command(node, settings).env("EMBERMESH_LOG", "info").stderr(log)).await
}

async fn failing_parts(node: &Client) -> Vec<String> {
    node.status().await.unwrap().faults.into_iter().map(|fault| fault.part).collect()
}

async fn submit_when_able(node: &Client, accepted: &mut Vec<MessageId>) {
    eventually(async || node.submit(keyed(accepted.len())).await.map(|one| accepted.push(one.id)).is_ok()).await;
}

async fn assert_waits_for_its_disk(rig: &Rig, sensor: &Client, next: usize) {
    // Longer than two attempts to open it.
    for _ in 0..5 {
        assert!(sensor.submit(keyed(next)).await.unwrap_err().is_temporary());
        assert_eq!(failing_parts(sensor).await, ["disk"]);
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    assert!(run(&rig.path(2, ""), "status").contains("disk has been failing"));
    assert_eq!(fs::read_dir(rig.path(2, "data")).unwrap().count(), 0, "it wrote in the bare mount point");
}

#[tokio::test]
async fn nothing_is_accepted_while_the_card_is_away_and_nothing_is_lost() {
    if !is_inside("disks::nothing_is_accepted_while_the_card_is_away_and_nothing_is_lost") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let (home, settings, mut accepted) = (rig.path(2, ""), rig.radio(2, RATE_BPS, &[1]), Vec::new());
    move_to_card(&rig, 2);

    // It has no record yet of where its store was, like a node that has just been upgraded.
    let sensor = start_logged(&rig, 2, &settings).await;
    assert_waits_for_its_disk(&rig, &sensor.client, accepted.len()).await;
    sh(&home, MOUNT);
    submit_when_able(&sensor.client, &mut accepted).await;
    let logged = |words| fs::read_to_string(rig.path(2, "log")).unwrap().matches(words).count();
    eventually(async || logged("disk works again") == 1).await;

    sh(&home, "umount --lazy data");
    assert_waits_for_its_disk(&rig, &sensor.client, accepted.len()).await;
    sh(&home, MOUNT);
    submit_when_able(&sensor.client, &mut accepted).await;
    assert_eq!(failing_parts(&sensor.client).await, [""; 0]);
    eventually(async || logged("disk works again") == 2).await;
    assert_eq!(logged("disk is failing"), 3, "one line for each cause");
    drop(sensor);

    sh(&home, "umount data; touch data");
    let sensor = rig.start(2, &settings).await;
    assert_waits_for_its_disk(&rig, &sensor.client, accepted.len()).await;
    sh(&home, MOUNT);
    submit_when_able(&sensor.client, &mut accepted).await;

    let post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    assert_arrive(&post.client, &accepted).await;
    sh(&home, "umount --lazy data card");
}

#[tokio::test]
async fn a_folder_that_was_bound_from_the_same_disk_is_missed_too() {
    if !is_inside("disks::a_folder_that_was_bound_from_the_same_disk_is_missed_too") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    sh(&rig.path(2, ""), &format!("mv data card; mkdir data; {MOUNT}"));
    drop(rig.start(2, "").await);
    sh(&rig.path(2, ""), "umount data");
    assert_waits_for_its_disk(&rig, &rig.start(2, "").await.client, 0).await;
}

#[tokio::test]
async fn a_store_that_was_moved_while_its_node_was_stopped_is_waited_for() {
    if !is_inside("disks::a_store_that_was_moved_while_its_node_was_stopped_is_waited_for") {
        return;
    }
    // A device named `card` would be what `umount card` finds in the folder that has no such mount.
    let card = "mkdir card; mount -t tmpfs flash card";
    let moves = [
        format!("{card}; mv data/* card"),
        format!("{card}; tar -C data -c . | tar -C card -x; rm -r data; mkdir data"),
        "mv data card; mkdir data".into(),
    ];
    let try_move = async |moving: &String| {
        let rig = Rig::new(&[Post, Sensor]);
        let (home, settings, mut accepted) = (rig.path(2, ""), rig.radio(2, RATE_BPS, &[1]), Vec::new());
        submit_when_able(&rig.start(2, &settings).await.client, &mut accepted).await;
        sh(&home, moving);
        let sensor = rig.start(2, &settings).await;
        assert_waits_for_its_disk(&rig, &sensor.client, accepted.len()).await;
        sh(&home, MOUNT);
        submit_when_able(&sensor.client, &mut accepted).await;
        assert_arrive(&rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await.client, &accepted).await;
        sh(&home, "umount --lazy data; umount --lazy card || true");
    };
    tokio::join!(try_move(&moves[0]), try_move(&moves[1]), try_move(&moves[2]));
}

#[tokio::test]
async fn a_loss_that_cannot_be_proved_waits_for_a_late_mount_and_then_needs_nobody() {
    if !is_inside("disks::a_loss_that_cannot_be_proved_waits_for_a_late_mount_and_then_needs_nobody") {
        return;
    }
    let rig = Rig::empty();
    sh(Path::new("/"), &format!("mount -t tmpfs -o noatime flash {}", rig.root().display()));
    run(rig.root(), "init .");
    run(rig.root(), "enrol . --node 1 --role post");
    run(rig.root(), "enrol . --node 2 --role sensor");
    drop(rig.start(2, "").await);
    sh(&rig.path(2, ""), "rm data/*");
    let sensor = rig.start(2, "").await;
    assert_waits_for_its_disk(&rig, &sensor.client, 0).await;
    submit_when_able(&sensor.client, &mut Vec::new()).await;
    sh(Path::new("/"), &format!("umount --lazy {}", rig.root().display()));
}

#[tokio::test]
async fn a_task_that_is_sent_while_its_device_waits_for_a_lost_disk_is_not_in_doubt() {
    if !is_inside("disks::a_task_that_is_sent_while_its_device_waits_for_a_lost_disk_is_not_in_doubt") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    drop(rig.start(2, "").await);
    move_to_card(&rig, 2);
    let post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    assert_waits_for_its_disk(&rig, &sensor.client, 0).await;
    let task = post.client.submit(Submission { envelope: envelope(2, Class::Task), body: "climb".into() }).await;
    sh(&rig.path(2, ""), "touch data/lost");
    let (mut from, mut entries) = (None, Vec::new());
    eventually(async || {
        let page = sensor.client.inbox(Read { from, max_entries: 1, wait: std::time::Duration::ZERO }).await;
        page.into_iter().for_each(|page| (from, entries) = (Some(page.next), page.items));
        !entries.is_empty()
    })
    .await;
    assert!(matches!(&entries[0].0, Entry::Message(message) if message.id == task.unwrap().id));
    sh(&rig.path(2, ""), "umount --lazy card");
}

#[tokio::test]
async fn a_card_that_comes_after_its_store_was_given_up_hides_nothing_in_silence() {
    if !is_inside("disks::a_card_that_comes_after_its_store_was_given_up_hides_nothing_in_silence") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let (home, mut accepted) = (rig.path(2, ""), Vec::new());
    submit_when_able(&rig.start(2, "").await.client, &mut accepted).await;
    move_to_card(&rig, 2);
    submit_when_able(&rig.start(2, "").await.client, &mut accepted).await;
    sh(&home, MOUNT);
    let sensor = rig.start(2, "").await;
    assert!(sensor.client.submit(keyed(accepted.len())).await.unwrap_err().is_temporary());
    assert!(run(&home, "status").contains("under a mount"));

    // The two stores can still be emptied in turn.
    drop(sensor);
    sh(&home, "umount data");
    let sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    let post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let first = post.client.inbox(Read { from: None, max_entries: 1, wait: PATIENCE }).await.unwrap();
    assert_eq!(first.items.len(), 1);
    drop(sensor);
    sh(&home, &format!("{MOUNT}; touch data/lost"));
    let _sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    assert_arrive(&post.client, &accepted).await;
    sh(&home, "umount --lazy data card");
}

#[tokio::test]
#[should_panic(expected = "it waits for an operator")]
async fn a_card_that_comes_after_its_store_was_given_up_needs_no_operator() {
    // The run inside passes by panicking, so this one must panic too.
    let is_the_run = is_inside("disks::a_card_that_comes_after_its_store_was_given_up_needs_no_operator");
    assert!(is_the_run, "it waits for an operator");
    let rig = Rig::new(&[Post, Sensor]);
    let mut accepted = Vec::new();
    submit_when_able(&rig.start(2, "").await.client, &mut accepted).await;
    move_to_card(&rig, 2);
    submit_when_able(&rig.start(2, "").await.client, &mut accepted).await;
    sh(&rig.path(2, ""), MOUNT);
    let sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    let post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let is_refused = run(&rig.path(2, ""), "status").contains("under a mount");
    if !is_refused {
        assert_arrive(&post.client, &accepted).await;
    }
    drop(sensor);
    sh(&rig.path(2, ""), "umount --lazy data card");
    assert!(!is_refused, "it waits for an operator");
}

/// The store is copied to a card, the node runs once more without it, and then the card is mounted over the store.
#[tokio::test]
async fn an_older_copy_that_covers_the_store_is_not_used() {
    if !is_inside("disks::an_older_copy_that_covers_the_store_is_not_used") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let (home, settings, mut accepted) = (rig.path(2, ""), rig.radio(2, RATE_BPS, &[1]), Vec::new());
    submit_when_able(&rig.start(2, &settings).await.client, &mut accepted).await;
    sh(&home, "mkdir card; mount -t tmpfs card card; cp -a data/. card");
    submit_when_able(&rig.start(2, &settings).await.client, &mut accepted).await;
    sh(&home, MOUNT);
    let sensor = rig.start(2, &settings).await;
    assert!(sensor.client.submit(keyed(accepted.len())).await.unwrap_err().is_temporary());
    assert!(run(&home, "status").contains("under a mount"));
    sh(&home, "umount data card");
    submit_when_able(&sensor.client, &mut accepted).await;
    assert_arrive(&rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await.client, &accepted).await;
}

#[tokio::test]
async fn a_gateway_waits_for_a_spool_that_was_moved_to_a_card() {
    if !is_inside("disks::a_gateway_waits_for_a_spool_that_was_moved_to_a_card") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let (home, _node) = (rig.path(1, ""), rig.start(1, "").await);
    let settings = "socket = 'api.sock'\nspool = 'spool'\nexport.to = 'ipn:7.1'\n\
                    peers = [{ id = 'ipn:7.0', accept_from = ['127.0.0.1'], plaintext = true }]\nlisten = '127.0.0.1:4556'";
    fs::write(home.join("gateway.toml"), settings).unwrap();
    let start = || {
        let (mut command, log) = (Command::new(BINARY), File::create(home.join("log")).unwrap());
        Process(command.args(["gateway", "--settings", "gateway.toml"]).current_dir(&home).stderr(log).spawn().unwrap())
    };
    let logs = async |words| eventually(async || fs::read_to_string(home.join("log")).unwrap().contains(words)).await;
    let first = start();
    logs("is open").await;
    drop(first);
    sh(&home, "mkdir card; mount -t tmpfs card card; find spool -mindepth 1 -maxdepth 1 -exec mv -t card {} +");
    let _second = start();
    logs("it holds no store").await;
    assert_eq!(fs::read_dir(home.join("spool")).unwrap().count(), 0, "it wrote in the bare mount point");
    sh(&home, "mount --bind card spool");
    logs("is open").await;
    sh(&home, "umount --lazy spool card");
}

#[tokio::test]
async fn a_lost_disk_is_no_reason_to_wait() {
    if !is_inside("disks::a_lost_disk_is_no_reason_to_wait") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let losses = [
        "true",
        "rm -r data; mkdir data",
        "mv data old; mkdir data; touch data/lost",
        "rm -r data; mv old data",
        "rm data/*",
        "rm data/*; mount -t tmpfs blank data",
        "umount data; mount -t tmpfs blank data",
        "umount data; touch data/lost",
        "true",
    ];
    for (number, loss) in losses.into_iter().enumerate() {
        sh(&rig.path(2, ""), loss);
        let sensor = rig.start(2, "").await;
        assert!(sensor.client.submit(keyed(number)).await.is_ok(), "after `{loss}`");
    }
}

#[tokio::test]
async fn a_store_that_is_deleted_under_its_node_accepts_nothing_more() {
    let rig = Rig::new(&[Post, Sensor]);
    let sensor = rig.start(2, "").await;
    sensor.client.submit(keyed(0)).await.unwrap();
    sh(&rig.path(2, ""), "rm data/*");
    assert!(sensor.client.submit(keyed(1)).await.unwrap_err().is_temporary());
    submit_when_able(&sensor.client, &mut Vec::new()).await;
}

#[tokio::test]
async fn with_no_inodes_left_all_that_was_accepted_is_still_delivered() {
    if !is_inside("disks::with_no_inodes_left_all_that_was_accepted_is_still_delivered") {
        return;
    }
    for full in [2, 1] {
        let rig = Rig::new(&[Post, Sensor]);
        let (home, post_settings) = (rig.path(full, ""), rig.radio(1, RATE_BPS, &[2]));
        move_to_card(&rig, full);
        sh(&home, MOUNT);
        let sensor = start_logged(&rig, 2, &rig.radio(2, RATE_BPS, &[1])).await;
        let mut accepted = Vec::new();
        while accepted.len() < 2000 {
            let batch = (accepted.len()..accepted.len() + 100).map(keyed).collect();
            accepted.extend(sensor.client.submit_batch(batch).await.unwrap().into_iter().map(|one| one.unwrap().id));
        }
        // It goes on taking any inode that the store frees.
        let hog = rig.path(full, "card");
        let take_inodes = move || while File::create_new(hog.join(rand::random::<u64>().to_string())).is_ok() {};
        let post = if full == 1 {
            let post = start_logged(&rig, 1, &post_settings).await;
            eventually(async || sensor.client.status().await.unwrap().on_one_disk == 0).await;
            take_inodes();
            post
        } else {
            take_inodes();
            eventually(async || failing_parts(&sensor.client).await == ["disk space"]).await;
            assert!(sensor.client.submit(keyed(2000)).await.unwrap_err().is_temporary());
            rig.start(1, &post_settings).await
        };
        let hogging = tokio::spawn(async move {
            loop {
                take_inodes();
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
        });
        assert_arrive(&post.client, &accepted).await;
        run(&rig.path(1, ""), "recv --take-over");
        eventually(async || sensor.client.status().await.unwrap().owed.iter().all(|it| it.messages == 0)).await;
        hogging.abort();
        let log = fs::read_to_string(rig.path(full, "log")).unwrap();
        assert!(!log.contains("disk is failing") && log.matches("disk space is failing").count() == 1, "{log}");
        sh(&home, "umount --lazy data card");
    }
}

#[test]
fn adopting_keeps_each_original_until_its_copy_is_synced_and_can_be_resumed() {
    if !is_inside("disks::adopting_keeps_each_original_until_its_copy_is_synced_and_can_be_resumed") {
        return;
    }
    let rig = Rig::new(&[Post]);
    let packaging = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging");
    // This `sync` notes what the disk then holds, and the power fails at its call number $CUT.
    let sync = "#!/bin/sh\necho >>calls; [ $(wc -l <calls) != $CUT ] || exit 1\n\
                cp -R /var/lib/embermesh/data /etc/embermesh/credentials synced 2>/dev/null || true";
    fs::write(rig.root().join("sync"), sync).unwrap();
    let script = format!(
        "chmod +x sync; ln -s {BINARY} embermesh; export PATH=$PWD:$PATH
        mount -t tmpfs etc /etc; mount -t tmpfs lib /var/lib
        echo embermesh:x:0:0::/: >/etc/passwd; echo embermesh:x:0: >/etc/group
        for cut in 1 2 3 4 5 6 7 8 9; do
            rm -rf node synced calls /etc/embermesh /var/lib/embermesh; mkdir synced /etc/embermesh
            cp -R nodes/1 node; cp {packaging}/node.toml /etc/embermesh
            CUT=$cut {packaging}/embermesh-adopt node && exit 1
            for part in data credentials; do diff -r nodes/1/$part node/$part || diff -r -x adopting nodes/1/$part synced/$part; done
            [ ! -e node/credentials ] || CUT=0 {packaging}/embermesh-adopt node
            diff -r nodes/1/data /var/lib/embermesh/data; cmp nodes/1/credentials /etc/embermesh/credentials
            [ \"$(ls node | xargs)\" = 'members.csv node.toml' ]
        done"
    );
    sh(rig.root(), &script);
}
