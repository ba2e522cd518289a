//! A run as root on the folder of a service. Only a real root has a second user, so others skip these.

use embermesh_bundle::Role::{Post, Sensor};

use crate::namespace::sh;
use crate::rig::{Process, Rig, eventually};

#[tokio::test]
async fn root_adds_no_file_to_another_users_store() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let home = rig.path(2, "");
    drop(rig.start(2, "").await);
    sh(&home, "chown -R 4556 data");
    let log = std::fs::File::create(home.join("log")).unwrap();
    let mut node = Process(rig.command(2, "").stderr(log).spawn().unwrap());
    eventually(async || node.0.try_wait().unwrap().is_some()).await;
    sh(&home, "grep 'belongs to user 4556' log; [ -z \"$(find data -user 0)\" ]");
}

#[tokio::test]
async fn a_node_that_has_been_running_as_root_in_another_users_folder_still_starts() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    drop(rig.start(2, "").await);
    sh(&rig.path(2, ""), "chown 4556 data");
    assert!(rig.start(2, "").await.client.status().await.unwrap().faults.is_empty());
}

/// As FAT does when it is mounted with `uid=`. There `chown` cannot give the folder to root.
#[tokio::test]
#[ignore = "needs root, /dev/fuse and bindfs"]
async fn root_may_use_a_file_system_that_gives_every_file_one_owner() {
    let rig = Rig::new(&[Post, Sensor]);
    let home = rig.path(2, "");
    sh(&home, "mv data card; mkdir data; bindfs --force-user=4556 --chown-ignore card data");
    let opened = embermesh_store::FolderDisk::open(home.join("data")).map(drop);
    sh(&home, "umount -l data");
    opened.unwrap();
}
