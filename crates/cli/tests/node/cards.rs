//! Stores that are kept elsewhere, or moved.

use std::path::Path;

use embermesh_bundle::Role::{Post, Sensor};

use crate::namespace::{is_inside, sh};
use crate::rig::{BINARY, Rig};
use crate::shell::{fails, run};

async fn assert_check_misses_the_store(rig: &Rig, state: &Path, after_the_service: &str) {
    let (home, data) = (rig.path(2, ""), state.join("data").display().to_string());
    sh(&home, &format!("mkdir {}; mv data {data}", state.display()));
    drop(rig.start_with(2, rig.command(2, &format!("data = '{data}'")).env("STATE_DIRECTORY", state)).await);
    sh(&home, after_the_service);
    run(&home, "check --settings node.toml");
    sh(state, "mv data old; mkdir data");
    fails(&home, "check --settings node.toml", "it holds no store");
}

#[tokio::test]
async fn check_finds_the_record_in_a_services_state_folder() {
    let rig = Rig::new(&[Post, Sensor]);
    assert_check_misses_the_store(&rig, &rig.root().join("service"), "true").await;
}

#[tokio::test]
async fn check_finds_the_record_of_the_packaged_service_which_cannot_write_beside_its_credentials() {
    if !is_inside("cards::check_finds_the_record_of_the_packaged_service_which_cannot_write_beside_its_credentials") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    sh(rig.root(), "mount -t tmpfs lib /var/lib");
    assert_check_misses_the_store(&rig, Path::new("/var/lib/embermesh"), "rm -f store-*").await;
}

#[tokio::test]
async fn a_posts_folder_is_not_left_behind_when_its_data_moves() {
    let rig = Rig::new(&[Post, Sensor]);
    let (home, moved) = (rig.path(1, ""), "data = 'card/data'\n[post]");
    let post = rig.start(1, "[post]").await;
    run(&home, "group set wing 2");
    drop(post);
    sh(&home, "mkdir card; mv data card");
    let post = rig.start(1, moved).await;
    fails(&home, "check --settings node.toml", "move that here");
    assert!(run(&home, "status").contains("move that here"));
    drop(post);
    sh(&home, "mv post card");
    let _post = rig.start(1, moved).await;
    assert!(run(&home, "group list").contains("wing"));
}

#[tokio::test]
async fn adopting_a_post_that_has_run_takes_its_folder_too() {
    if !is_inside("cards::adopting_a_post_that_has_run_takes_its_folder_too") {
        return;
    }
    let rig = Rig::new(&[Post]);
    drop(rig.start(1, "[post]").await);
    let packaging = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging");
    let script = format!(
        "ln -s {BINARY} embermesh; export PATH=$PWD:$PATH; cp -R nodes/1/post before
        mount -t tmpfs etc /etc; mount -t tmpfs lib /var/lib; mkdir /etc/embermesh
        echo embermesh:x:0:0::/: >/etc/passwd; echo embermesh:x:0: >/etc/group
        cp {packaging}/node.toml /etc/embermesh; echo '[post]' >>/etc/embermesh/node.toml
        {packaging}/embermesh-adopt nodes/1
        diff -r before /var/lib/embermesh/post; [ ! -e nodes/1/post ]"
    );
    sh(rig.root(), &script);
}
