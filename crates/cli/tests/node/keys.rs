//! Revoking, rotating and late enrolment, as an operator does them.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;

use base64::prelude::{BASE64_STANDARD, Engine};
use embermesh_api::Refusal;
use embermesh_bundle::Role::{Drone, Post, Sensor};
use embermesh_bundle::{NodeId, Wire};
use embermesh_trust::{Authority, Credentials};

use crate::rig::{Rig, Running, eventually, reading};
use crate::shell::{fails, json, run};

const RATE_BPS: u64 = 20_000_000;

async fn neighbours(node: &Running) -> Vec<u32> {
    node.client.status().await.unwrap().neighbours.iter().map(|neighbour| neighbour.node.0).collect()
}

#[tokio::test]
async fn a_revocation_published_at_a_post_shuts_a_drone_out_two_hops_away() {
    let rig = Rig::new(&[Post, Sensor, Drone]);
    let _post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1, 3])).await;
    let _drone = rig.start(3, &rig.radio(3, RATE_BPS, &[2])).await;
    eventually(async || neighbours(&sensor).await == [1, 3]).await;

    assert!(run(rig.root(), "revoke . 3").contains("embermesh publish ./decrees/revoke-3-0"));
    run(&rig.path(1, ""), "publish ../../decrees/revoke-3-0");
    eventually(async || neighbours(&sensor).await == [1]).await;
}

#[test]
fn a_restored_fleet_never_issues_a_joint_key_again() {
    let rig = Rig::new(&[Post, Sensor]);
    assert!(run(rig.root(), "rotate . any_post").contains("announce-0-1"));
    fs::remove_file(rig.root().join("any_post")).unwrap();
    assert!(run(rig.root(), "rotate . any_post").contains("announce-0-2"));
    fs::write(rig.root().join("any_post"), "1\n").unwrap();
    assert!(run(rig.root(), "rotate . any_post").contains("announce-0-3"));
    fs::remove_dir_all(rig.root().join("decrees")).unwrap();
    assert!(run(rig.root(), "rotate . any_post").contains("announce-0-4"));
}

#[tokio::test]
async fn a_burnt_sensors_backlog_is_taken_from_the_quarantine_after_its_revocation() {
    let rig = Rig::new(&[Post, Sensor, Sensor]);
    let _mirror = rig.start(2, &rig.radio(2, RATE_BPS, &[1, 3])).await;
    let sensor = rig.start(3, &rig.radio(3, RATE_BPS, &[2])).await;
    let photo: Vec<u8> = (0..100_000u32).map(|at| (at % 251) as u8).collect();
    fs::write(rig.path(3, "photo"), &photo).unwrap();
    let [reading, forgery, file] =
        ["smoke=41", "smoke=0", "--file photo"].map(|what| run(&rig.path(3, ""), &format!("send --to 1 {what}")));
    eventually(async || sensor.client.status().await.unwrap().on_one_disk == 0).await;
    drop(sensor);

    run(rig.root(), "revoke . 3");
    let (post, at_post) = (rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await, rig.path(1, ""));
    eventually(async || post.client.quarantined(None).await.unwrap().iter().filter(|it| it.is_whole).count() == 3)
        .await;
    assert!(run(&at_post, "status").contains("(see `embermesh quarantine`): 3"));
    fails(&at_post, &format!("doubt show {forgery}"), "does not hold");
    let listed = post.client.quarantined(None).await.unwrap();
    let [reading, forgery, file] =
        [reading, forgery, file].map(|id| listed.iter().find(|one| one.id.to_string() == id).unwrap().name.to_string());
    assert!(run(&at_post, "quarantine list --source 3").contains(&format!("{reading} \"smoke=41\"")));
    assert_eq!(run(&at_post, &format!("quarantine show {forgery}")), "smoke=0");

    run(&at_post, &format!("quarantine drop {forgery}"));
    run(&at_post, "quarantine drop --source 2");
    run(&at_post, "quarantine take saved");
    let saved = |id: &str| fs::read(at_post.join("saved").join(id)).ok();
    assert_eq!([&reading, &forgery, &file].map(|id| saved(id)), [Some(b"smoke=41".to_vec()), None, Some(photo)]);
    let status = json(&at_post, "status");
    assert_eq!([&status["quarantined"], &status["inbox_unread"], &status["counters"]["delivered"]], [0; 3]);
}

#[tokio::test]
async fn the_newest_revocation_carries_the_earlier_ones_but_ends_no_unfinished_rotation() {
    let rig = Rig::new(&[Post, Sensor, Sensor, Sensor]);
    let post = rig.start(1, &rig.radio(1, RATE_BPS, &[2, 3, 4])).await;
    let mut sensors = Vec::new();
    for node in 2..=4 {
        sensors.push(rig.start(node, &rig.radio(node, RATE_BPS, &[1])).await);
    }
    eventually(async || neighbours(&post).await == [2, 3, 4]).await;
    ["revoke . 2", "rotate . 3", "revoke . 4"].into_iter().for_each(|command| _ = run(rig.root(), command));
    run(&rig.path(1, ""), "publish ../../decrees/revoke-4-0");
    assert_eq!(neighbours(&post).await, [3]);
}

#[tokio::test]
async fn a_sensor_enrolled_later_is_heard_by_a_running_post_once_it_is_announced() {
    let rig = Rig::new(&[Post, Sensor]);
    let post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let _relay = rig.start(2, &rig.radio(2, RATE_BPS, &[1, 3])).await;
    assert!(run(rig.root(), "enrol . --node 3 --role sensor").contains("publish ./decrees/announce-3-0"));
    let _sensor = rig.start(3, &rig.radio(3, RATE_BPS, &[2])).await;
    let reading = run(&rig.path(3, ""), "send --to 1 smoke=41");
    eventually(async || post.client.status().await.unwrap().unannounced == [NodeId(3)]).await;
    assert_eq!(post.client.status().await.unwrap().inbox_unread, 0);

    run(&rig.path(3, ""), "publish ../../decrees/announce-3-0");
    assert_eq!(run(&rig.path(1, ""), "recv --wait 2m"), format!("{reading} \"smoke=41\""));
}

fn as_an_earlier_release_founded_it(rig: &Rig) {
    let path = rig.root().join("authority");
    let founded_earlier = Authority::load(&path).unwrap().without_identity_keys();
    fs::remove_file(&path).unwrap();
    founded_earlier.save(&path).unwrap();
}

#[tokio::test]
async fn an_operator_gives_a_lone_sensor_of_an_older_fleet_the_key_of_a_device() {
    let rig = Rig::new(&[Post, Sensor]);
    as_an_earlier_release_founded_it(&rig);
    run(rig.root(), "enrol . --node 3 --role sensor");
    let source = rig.start(3, &rig.radio(3, RATE_BPS, &[1])).await;
    let refusal = async || source.client.submit_batch(vec![reading(2, b"41")]).await.unwrap().remove(0).err();
    assert_eq!(refusal().await, Some(Refusal::AwaitingKey));
    assert!(run(rig.root(), "announce . 2").contains("embermesh publish ./decrees/announce-2-0"));
    run(&rig.path(3, ""), "publish ../../decrees/announce-2-0");
    assert_eq!(refusal().await, None);

    run(rig.root(), "revoke . 2");
    fails(rig.root(), "announce . 2", "is revoked");
    fails(rig.root(), "announce . 9", "is not enrolled");
}

#[tokio::test]
async fn a_sensors_first_reading_for_another_is_taken_and_read_whichever_release_founded_the_fleet() {
    for has_identity_keys in [true, false] {
        let rig = Rig::new(&[Post]);
        if !has_identity_keys {
            as_an_earlier_release_founded_it(&rig);
        }
        (2..=4).for_each(|node| _ = run(rig.root(), &format!("enrol . --node {node} --role sensor")));
        let source = rig.start(2, &rig.radio(2, RATE_BPS, &[3])).await;
        let alone = source.client.submit_batch(vec![reading(5, b"41")]).await.unwrap().remove(0);
        assert_eq!(alone.err(), (!has_identity_keys).then_some(Refusal::AwaitingKey));
        let relay = rig.start(3, &rig.radio(3, RATE_BPS, &[2, 4])).await;
        let _destination = rig.start(4, &rig.radio(4, RATE_BPS, &[3])).await;
        eventually(async || neighbours(&relay).await == [2, 4]).await;
        let reading = run(&rig.path(2, ""), "send --to 4 smoke=41");
        assert_eq!(run(&rig.path(4, ""), "recv --wait 2m"), format!("{reading} \"smoke=41\""));
    }
}

#[tokio::test]
async fn a_reading_from_before_a_rotation_reaches_a_post_with_the_new_roster() {
    let rig = Rig::new(&[Post, Sensor]);
    let sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    let reading = run(&rig.path(2, ""), "send --to 1 smoke=41");
    drop(sensor);
    run(rig.root(), "rotate . 2");
    run(rig.root(), "rotate . 1");

    let post = rig.start(1, &rig.radio(1, RATE_BPS, &[2])).await;
    let _sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    assert_eq!(run(&rig.path(1, ""), "recv --wait 2m"), format!("{reading} \"smoke=41\""));
    assert_eq!(post.client.status().await.unwrap().counters.rejected, 0);
}

#[tokio::test]
async fn only_a_decree_of_this_fleet_can_be_published() {
    let (rig, other) = (Rig::new(&[Post, Sensor]), Rig::new(&[Post, Sensor]));
    run(other.root(), "revoke . 2");
    let (_post, folder) = (rig.start(1, "").await, rig.path(1, ""));
    fs::copy(other.root().join("decrees/revoke-2-0"), folder.join("foreign")).unwrap();
    fails(&folder, "publish foreign", "foreign: the decree is not signed by this fleet's authority");
    fails(&folder, "publish credentials", "some other kind of file");
    fails(rig.root(), "revoke . 9", "node 9 is not enrolled");
}

#[test]
fn rotated_credentials_are_private_and_a_node_refuses_ones_that_are_not() {
    let rig = Rig::new(&[Post]);
    run(rig.root(), "rotate . 1");
    let credentials = rig.path(1, "credentials");
    assert_eq!(fs::metadata(&credentials).unwrap().permissions().mode() & 0o777, 0o600);
    fs::set_permissions(&credentials, Permissions::from_mode(0o644)).unwrap();
    fails(&rig.path(1, ""), "node --settings node.toml", "every user can open this secret");
}

#[tokio::test]
async fn no_key_shows_in_the_fullest_log() {
    let rig = Rig::new(&[Post, Sensor]);
    let mut command = rig.command(1, &rig.radio(1, RATE_BPS, &[2]));
    let log = File::create(rig.root().join("log")).unwrap();
    command.env("EMBERMESH_LOG", "trace").stdout(log.try_clone().unwrap()).stderr(log);
    let post = rig.start_with(1, &mut command).await;
    let _sensor = rig.start(2, &rig.radio(2, RATE_BPS, &[1])).await;
    run(&rig.path(2, ""), "send --to 1 smoke=41");
    run(&rig.path(1, ""), "recv --wait 2m");
    post.process.terminate();

    let log = fs::read_to_string(rig.root().join("log")).unwrap();
    assert!(log.contains("Hello"), "the log does not show records");
    let credentials = Credentials::load(&rig.path(1, "credentials")).unwrap();
    let file = fs::read_to_string(rig.path(1, "credentials")).unwrap();
    assert!(!file.lines().skip(1).any(|line| log.contains(line)));
    // In the file, the node's secret follows its certificate.
    let content = BASE64_STANDARD.decode(file.lines().skip(1).collect::<String>()).unwrap();
    let secret = &content[credentials.certificate().to_bytes().len()..];
    for key in [secret, &credentials.fleet_key(), &credentials.exchange_secret()].map(|key| &key[..9]) {
        let hex: String = key.iter().map(|byte| format!("{byte:02x}")).collect();
        let list = format!("{key:?}").replace(']', "");
        assert!(![hex, list, BASE64_STANDARD.encode(key)].iter().any(|form| log.contains(form)));
    }
}
