//! Commands in a shell judge a store's place as the service does.

use std::path::Path;

use embermesh_bundle::Role::{Post, Sensor};

use crate::namespace::{is_inside, sh};
use crate::rig::Rig;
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
