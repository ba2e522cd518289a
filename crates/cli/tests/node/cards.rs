//! Stores that are kept elsewhere, or moved.

use std::path::Path;

use embermesh_bundle::Role::{Post, Sensor};

use crate::namespace::{is_inside, sh};
use crate::procedures::on_a_machine;
use crate::rig::{Rig, eventually};
use crate::shell::{attempt, fails, run};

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
    let script = "cp -R nodes/1/post before; echo '[post]' >>/etc/embermesh/node.toml
        embermesh-adopt nodes/1
        diff -r before /var/lib/embermesh/post; [ ! -e nodes/1/post ]";
    on_a_machine(rig.root(), script);
}

#[tokio::test]
async fn a_post_whose_folder_has_gone_read_only_runs_without_it_until_it_is_mended() {
    if !is_inside("cards::a_post_whose_folder_has_gone_read_only_runs_without_it_until_it_is_mended") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let (home, settings) = (rig.path(1, ""), "[post]\nfolder = 'card/post'");
    sh(&home, "mkdir card; mount -t tmpfs card card");
    let post = rig.start(1, settings).await;
    run(&home, "group set wing 2");
    drop(post);
    sh(&home, "mount -o remount,ro card");
    fails(&home, "check --settings node.toml", "cannot write in");
    let _post = rig.start(1, settings).await;
    assert!(run(&home, "status").contains("Read-only"));
    sh(&home, "mount -o remount,rw card");
    eventually(async || attempt(&home, "group list").status.success()).await;
    assert!(run(&home, "group list").contains("wing"));
}

#[tokio::test]
async fn a_post_whose_folder_is_restored_wrongly_fails_its_check_and_runs_without_it_until_it_is_mended() {
    let rig = Rig::new(&[Post, Sensor]);
    let home = rig.path(1, "");
    let post = rig.start(1, "[post]").await;
    run(&home, "group set wing 2");
    drop(post);
    sh(&home, "touch post/v99-0000000001.log");
    fails(&home, "check --settings node.toml", "store format 99");
    let _post = rig.start(1, "[post]").await;
    assert!(run(&home, "status").contains("store format 99"));
    sh(&home, "rm post/v99-0000000001.log");
    eventually(async || attempt(&home, "group list").status.success()).await;
    assert!(run(&home, "group list").contains("wing"));
}

#[tokio::test]
async fn a_running_nodes_store_is_not_adopted() {
    if !is_inside("cards::a_running_nodes_store_is_not_adopted") {
        return;
    }
    let rig = Rig::new(&[Post]);
    let _node = rig.start(1, "").await;
    on_a_machine(
        rig.root(),
        "embermesh-adopt nodes/1 2>&1 | grep 'stop it'; ls nodes/1/data/v1-*.log; [ ! -e /var/lib/embermesh ]",
    );
}
