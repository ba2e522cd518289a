//! Folders in memory, which a reboot would empty with no sign of a loss.

use std::fs;
use std::path::Path;
use std::process::Command;

use embermesh_bundle::Role::{Post, Sensor};
use embermesh_client::Recorder;
use embermesh_store::VOLATILE_VARIABLE;

use crate::namespace::{is_inside, sh};
use crate::rig::{BINARY, Process, Rig, eventually, reading};

/// A command with the environment that a user has. It logs to the file `log`.
fn as_a_user(folder: &Path, line: &str) -> Process {
    let log = fs::File::create(folder.join("log")).unwrap();
    let mut command = Command::new(BINARY);
    command.args(line.split(' ')).current_dir(folder).env_remove(VOLATILE_VARIABLE).stderr(log);
    Process(command.spawn().unwrap())
}

async fn refusal(folder: &Path, line: &str) -> String {
    let mut process = as_a_user(folder, line);
    eventually(async || process.0.try_wait().unwrap().is_some()).await;
    assert!(!process.0.wait().unwrap().success(), "`{line}` was not refused");
    fs::read_to_string(folder.join("log")).unwrap()
}

#[tokio::test]
async fn a_data_folder_in_memory_is_refused_unless_the_settings_ask_for_it() {
    if !is_inside("volatile::a_data_folder_in_memory_is_refused_unless_the_settings_ask_for_it") {
        return;
    }
    // The upper layer is then out of reach, as it is under a Raspberry Pi's read-only root.
    let overlay = |upper| {
        format!(
            "mkdir memory; mount -t {upper} none memory; mkdir memory/upper memory/work
            mount -t overlay overlay -o lowerdir=card,upperdir=memory/upper,workdir=memory/work data; umount -l memory"
        )
    };
    for (mount, kind) in [
        ("mount -t tmpfs none data; cp card/* data".to_owned(), "a tmpfs"),
        ("mount -t ramfs none data; cp card/* data".to_owned(), "a ramfs"),
        (overlay("tmpfs"), "an overlay in memory"),
        (overlay("ramfs"), "an overlay in memory"),
    ] {
        let rig = Rig::new(&[Post, Sensor]);
        let home = rig.path(2, "");
        sh(&home, &format!("mv data card; mkdir data; : >node.toml; {mount}"));
        for line in ["check --settings node.toml", "node --settings node.toml"] {
            let said = refusal(&home, line).await;
            assert!(said.contains(kind) && said.contains("volatile = true"), "{said}");
        }
        let sensor = rig.start_with(2, rig.command(2, "volatile = true").env_remove(VOLATILE_VARIABLE)).await;
        sensor.client.submit(reading(1, b"may be lost")).await.unwrap();
        sh(&home, "umount --lazy data");
    }
}

#[tokio::test]
async fn a_posts_folder_in_memory_is_refused() {
    if !is_inside("volatile::a_posts_folder_in_memory_is_refused") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let home = rig.path(1, "");
    sh(&home, "mkdir memory; mount -t tmpfs none memory; printf '[post]\nfolder = \"memory/post\"' >node.toml");
    let said = refusal(&home, "check --settings node.toml").await;
    assert!(said.contains("it is on a tmpfs"), "{said}");
    sh(&home, "sed -i '1i volatile = true' node.toml");
    assert!(as_a_user(&home, "check --settings node.toml").0.wait().unwrap().success());
    sh(&home, "umount memory");
}

#[tokio::test]
async fn a_position_in_memory_is_refused() {
    if !is_inside("volatile::a_position_in_memory_is_refused") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let (home, _post) = (rig.path(1, ""), rig.start(1, "").await);
    sh(&home, "mkdir memory; mount -t tmpfs none memory");
    for verb in ["recv", "reports"] {
        let said = refusal(&home, &format!("{verb} -s api.sock --position memory/position")).await;
        assert!(said.contains("it is on a tmpfs") && said.contains(VOLATILE_VARIABLE), "{said}");
    }
    sh(&home, "umount memory");
}

#[test]
fn a_record_in_memory_is_refused() {
    const NAME: &str = "volatile::a_record_in_memory_is_refused";
    if !is_inside(NAME) {
        return;
    }
    if std::env::var_os(VOLATILE_VARIABLE).is_some() {
        let mut again = Command::new(std::env::current_exe().unwrap());
        let output = again.args([NAME, "--exact"]).env_remove(VOLATILE_VARIABLE).output().unwrap();
        return assert!(String::from_utf8_lossy(&output.stdout).contains("ok. 1 passed"));
    }
    let rig = Rig::empty();
    sh(rig.root(), "mkdir memory; mount -t tmpfs none memory");
    let refusal = Recorder::open(rig.root().join("memory/record")).err().expect("it is refused");
    assert!(refusal.to_string().contains("it is on a tmpfs"));
    sh(rig.root(), "umount memory");
}

#[tokio::test]
async fn a_spool_in_memory_is_not_used_unless_the_settings_ask_for_it() {
    if !is_inside("volatile::a_spool_in_memory_is_not_used_unless_the_settings_ask_for_it") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let (home, _node) = (rig.path(1, ""), rig.start(1, "").await);
    sh(&home, "mkdir memory; mount -t tmpfs none memory");
    let settings = "socket = 'api.sock'\nspool = 'memory/spool'\nexport.to = 'ipn:7.1'\nlisten = '127.0.0.1:4556'\n\
                    peers = [{ id = 'ipn:7.0', accept_from = ['127.0.0.1'], plaintext = true }]";
    for (more, words) in [("", "it is on a tmpfs"), ("volatile = true", "is open")] {
        assert!(!home.join("memory/spool").exists());
        fs::write(home.join("gateway.toml"), format!("{settings}\n{more}")).unwrap();
        let _gateway = as_a_user(&home, "gateway --settings gateway.toml");
        eventually(async || fs::read_to_string(home.join("log")).unwrap().contains(words)).await;
    }
    sh(&home, "umount --lazy memory");
}
