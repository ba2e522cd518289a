//! An operator's procedures, when they are interrupted, repeated or given the wrong files.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use embermesh_api::Submission;
use embermesh_bundle::Class::{Alert, Task};
use embermesh_bundle::Role::{Post, Sensor};

use crate::namespace::{is_inside, sh};
use crate::rig::{BINARY, Rig, envelope, eventually, reading};
use crate::shell::{attempt, fails, run};

const CHECK: &str = "check --settings node.toml";
const PACKAGING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging");

#[test]
fn an_enrolment_that_could_not_write_a_mark_leaves_no_unmarked_folder() {
    if !is_inside("procedures::an_enrolment_that_could_not_write_a_mark_leaves_no_unmarked_folder") {
        return;
    }
    let rig = Rig::empty();
    // Each file that the disk has room for lets the enrolment get one step further.
    let script = format!(
        "for inodes in 4 5 6 7 8 9 10; do
            mount -t tmpfs -o nr_inodes=100 disk .; cd $PWD
            {BINARY} init .; mount -o remount,nr_inodes=$inodes .
            {BINARY} enrol . --node 2 --role sensor || true
            mount -o remount,nr_inodes=100 .; {BINARY} enrol . --node 2 --role sensor
            [ -n \"$(cat nodes/2/data/*.log | tr -d '\\0')\" ]; [ \"$(ls nodes/2 | xargs)\" = 'credentials data node.toml' ]
            umount --lazy $PWD; cd $PWD
        done"
    );
    sh(rig.root(), &script);
}

#[tokio::test]
async fn credentials_from_after_a_revocation_carry_it_and_no_successor_until_there_is_one() {
    let rig = Rig::new(&[Post, Post, Sensor]);
    for node in [1, 3, 3] {
        assert!(run(rig.root(), &format!("revoke . {node}")).contains(&format!("revoke-{node}-0")));
    }
    fails(rig.root(), "rotate . 3", "node 3 is revoked");
    run(rig.root(), "enrol . --node 4 --role sensor");
    let _newcomer = rig.start(4, "").await;
    assert!(run(&rig.path(4, ""), "send --to best_post smoke").starts_with("4-2-"));
    let task = || Submission { envelope: envelope(3, Task), body: b"go".to_vec() };
    let refusal = rig.start(2, "").await.client.submit(task()).await.unwrap_err();
    assert!(refusal.to_string().contains("revoked"), "{refusal}");

    // The second stands for the repeat of one that was cut short once it had saved the list.
    for _ in 0..2 {
        fs::remove_dir_all(rig.path(3, "")).unwrap();
        assert!(run(rig.root(), "enrol . --replace 3").contains("announce-3-1"));
    }
    rig.start(2, "").await.client.submit(task()).await.unwrap();
}

#[tokio::test]
async fn a_revocation_from_an_old_backup_does_not_pass_for_a_shutting_out() {
    let rig = Rig::new(&[Post, Sensor]);
    let backup = fs::read(rig.root().join("members.csv")).unwrap();
    assert!(run(rig.root(), "rotate . 2").contains("Back up ./members.csv"));
    let (_post, home) = (rig.start(1, "").await, rig.path(1, ""));
    fs::write(rig.root().join("members.csv"), backup).unwrap();

    assert!(!run(rig.root(), "revoke . 2").contains("shut out"));
    assert!(run(&home, "publish ../../decrees/revoke-2-0").contains("is not shut out"));
    run(rig.root(), "revoke . 2 --generation 5");
    assert!(run(&home, "publish ../../decrees/revoke-2-5").ends_with("are revoked"));
}

#[test]
fn a_node_list_loses_no_row_in_silence() {
    let rig = Rig::new(&[]);
    let list = |text| fs::write(rig.root().join("list.csv"), text).unwrap();
    list("node,role\n1,post\n#2,sensor\n");
    fails(rig.root(), "enrol . --list list.csv", "list.csv:3: `node`");
    list("node,role,name\n1,post,\"North\n2,sensor,Ridge\n");
    fails(rig.root(), "enrol . --list list.csv", "list.csv:2: a cell runs on");
    for several in ["node,role\n\"101,102,103\",sensor\n", "node,role\n301 302,drone\n"] {
        list(several);
        fails(rig.root(), "enrol . --list list.csv", "may be several nodes");
    }
    list(
        "name,node,role,Issuer?\nHQ,1,post,no\n# the ridge, from north, to south\n#1 Ridge,2,sensor\n\"# 2\",3,sensor\n",
    );
    assert!(run(rig.root(), "enrol . --list list.csv").starts_with("enrolled nodes 1, 2, 3\n"));
    assert!(run(&rig.path(1, ""), CHECK).contains("may not issue tasks"));
}

#[test]
fn settings_that_would_pass_over_the_marked_folder_enrol_nobody() {
    let (rig, line) = (Rig::new(&[Post]), "enrol . --node 2 --role sensor --settings template.toml");
    fs::write(rig.root().join("template.toml"), "data = \"store\"").unwrap();
    fails(rig.root(), line, "leave `data` out");
    fs::write(rig.root().join("template.toml"), "data = \"data\"").unwrap();
    assert!(run(rig.root(), line).starts_with("enrolled node 2"));
}

#[tokio::test]
async fn an_announced_newcomer_can_join_a_group_before_it_is_heard() {
    let rig = Rig::new(&[Post]);
    let (_post, home) = (rig.start(1, "[post]").await, rig.path(1, ""));
    run(rig.root(), "enrol . --node 2 --role drone");
    run(&home, "publish ../../decrees/announce-2-0");
    eventually(async || attempt(&home, "group set north 2").status.success()).await;
}

#[test]
fn an_authority_that_every_user_can_read_is_refused() {
    let rig = Rig::new(&[Post]);
    fs::set_permissions(rig.root().join("authority"), Permissions::from_mode(0o644)).unwrap();
    fails(rig.root(), "rotate . 1", "chmod 600");
}

#[test]
fn plain_text_beyond_loopback_must_be_asked_for() {
    let (rig, tcp) = (Rig::new(&[Post]), "[api.tcp]\nlisten = \"0.0.0.0:7400\"\ntoken_file = \"token\"\n");
    let home = rig.path(1, "");
    sh(&home, "umask 077; echo 0123456789abcdef0123456789abcdef >token");
    fs::write(home.join("node.toml"), tcp).unwrap();
    fails(&home, CHECK, "set `tls`, or `plaintext = true`");
    fs::write(home.join("node.toml"), format!("{tcp}plaintext = true")).unwrap();
    run(&home, CHECK);
}

#[tokio::test]
async fn check_fails_another_nodes_folder_and_one_that_is_away() {
    let rig = Rig::new(&[Post, Sensor]);
    let (post, home) = (rig.start(1, "[post]").await, rig.path(1, ""));
    post.client.submit(reading(2, b"once this is synced, the store is its own")).await.unwrap();
    run(&home, CHECK);
    fails(&home, &format!("{CHECK} --credentials ../2/credentials"), "belongs to node 1");
    for folder in ["post", "data"] {
        sh(&home, &format!("mv {folder} {folder}-card; mkdir {folder}"));
        fails(&home, CHECK, &format!("{folder}: it holds no store"));
    }
}

#[tokio::test]
async fn a_post_with_a_console_starts_on_a_blank_card() {
    if !is_inside("procedures::a_post_with_a_console_starts_on_a_blank_card") {
        return;
    }
    let (rig, settings) = (Rig::new(&[Post, Sensor]), "data = \"card/data\"\n[post]");
    let home = rig.path(1, "");
    sh(&home, "mkdir card; mount -t tmpfs card card; mv data card");
    drop(rig.start(1, settings).await);
    sh(&home, "umount card; mount -t tmpfs blank card; mkdir card/data");
    let post = rig.start(1, settings).await;
    eventually(async || post.client.submit(reading(2, b"back")).await.is_ok()).await;
    sh(&home, "umount --lazy card");
}

#[tokio::test]
async fn a_node_waits_for_the_card_that_its_data_folder_is_in() {
    if !is_inside("procedures::a_node_waits_for_the_card_that_its_data_folder_is_in") {
        return;
    }
    let (rig, settings) = (Rig::new(&[Post, Sensor]), "data = \"slot/data\"");
    let home = rig.path(1, "");
    sh(&home, "mkdir card slot; mount -t tmpfs flash card; mv data card; mount --bind card slot");
    drop(rig.start(1, settings).await);
    sh(&home, "umount slot");
    let post = rig.start(1, settings).await;
    assert!(run(&home, "status").contains("nothing is mounted"));
    sh(&home, "mount --bind card slot");
    eventually(async || post.client.submit(reading(2, b"back")).await.is_ok()).await;
    sh(&home, "umount --lazy slot card");
}

#[tokio::test]
async fn the_status_goes_on_counting_while_the_disk_is_away() {
    let rig = Rig::new(&[Post, Sensor]);
    let sensor = rig.start(2, &rig.radio(2, 1_000_000, &[1])).await;
    let submit = async || sensor.client.submit(reading(1, b"smoke")).await;
    submit().await.unwrap();
    fs::rename(rig.path(2, "data"), rig.path(2, "away")).unwrap();
    eventually(async || submit().await.is_err()).await;
    let before = sensor.client.status().await.unwrap();
    submit().await.unwrap_err();
    eventually(async || sensor.client.status().await.unwrap().oldest_owed_s > before.oldest_owed_s).await;
    let after = sensor.client.status().await.unwrap();
    assert_eq!(after.counters.submissions_refused, before.counters.submissions_refused + 1);
    assert_eq!(after.radios[0].name, "field");
}

pub fn on_a_machine(folder: &Path, script: &str) {
    sh(folder, &machine_script(script));
}

/// Runs `script` on a machine of its own that has the package's settings and user.
fn machine_script(script: &str) -> String {
    format!(
        "ln -s {BINARY} embermesh; export PATH=$PWD:{PACKAGING}:$PATH
        mount -t tmpfs etc /etc; mount -t tmpfs lib /var/lib
        echo embermesh:x:0:0::/: >/etc/passwd; echo embermesh:x:0: >/etc/group
        mkdir /etc/embermesh; cp {PACKAGING}/node.toml /etc/embermesh
        {script}"
    )
}

#[tokio::test]
async fn adopting_the_wrong_folder_leaves_the_credentials_alone() {
    if !is_inside("procedures::adopting_the_wrong_folder_leaves_the_credentials_alone") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    // A node answers `status` before the commit that makes the store its own is synced.
    rig.start(1, "").await.client.submit(reading(2, b"kept")).await.unwrap();
    let script = "sed -i 's,/var/lib/embermesh/data,/var/lib/card,' /etc/embermesh/node.toml
        cp nodes/1/credentials own; embermesh-adopt nodes/1; ls /var/lib/card/v1-*.log
        rm -r nodes/2/data
        for folder in /etc/embermesh nodes/2; do
            embermesh-adopt $folder && exit 1
            cmp own /etc/embermesh/credentials
        done
        [ -e nodes/2/credentials ]";
    on_a_machine(rig.root(), script);
}

#[tokio::test]
async fn an_adoption_that_was_cut_short_is_not_resumed_over_a_store_that_has_run_since() {
    if !is_inside("procedures::an_adoption_that_was_cut_short_is_not_resumed_over_a_store_that_has_run_since") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    sh(rig.root(), "cp -a nodes/2 original; touch nodes/2/data/adopting");
    rig.start(2, "").await.client.submit(reading(1, b"kept")).await.unwrap();
    let script = "mkdir -p /var/lib/embermesh; cp -a nodes/2/data /var/lib/embermesh
        embermesh-adopt original && exit 1
        diff -r nodes/2/data /var/lib/embermesh/data";
    on_a_machine(rig.root(), script);
}

#[tokio::test]
async fn a_folder_that_is_adopted_before_its_card_is_mounted_stays_whole() {
    if !is_inside("procedures::a_folder_that_is_adopted_before_its_card_is_mounted_stays_whole") {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    // An alert is not encrypted, so the script can find it.
    let alert = Submission { envelope: envelope(1, Alert), body: b"kept".to_vec() };
    rig.start(2, "").await.client.submit(alert).await.unwrap();
    let script = "sed -i 's,/var/lib/embermesh/data,/var/lib/card,' /etc/embermesh/node.toml
        echo 'LABEL=card /var/lib/card ext4 nofail 0 2' >/etc/fstab
        embermesh-adopt nodes/2 && exit 1
        [ -z \"$(ls -A /var/lib/card)\" ]
        mount -t tmpfs card /var/lib/card
        embermesh-adopt nodes/2
        grep -l kept /var/lib/card/*.log; [ ! -e nodes/2/data ]
        sed -i s,/run/embermesh/,/run/embermsh/, /etc/embermesh/node.toml
        embermesh check 2>&1 | grep 'cannot write in /run/embermsh'";
    on_a_machine(rig.root(), script);
}

/// Only a real root has a second user to become.
#[test]
fn check_fails_files_that_root_has_left_closed_to_the_service() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let rig = Rig::new(&[Post, Sensor]);
    let script = "echo embermesh:x:4556:4556::/: >/etc/passwd; echo embermesh:x:4556: >/etc/group
        embermesh-adopt nodes/1; embermesh check
        for file in /etc/embermesh/credentials /var/lib/embermesh/data/v1-*.log /var/lib/embermesh/data; do
            chmod 755 /var/lib/embermesh/data; chown 0 $file
            embermesh check 2>said && exit 1
            grep 'as the user embermesh' said
            chown 4556 $file; embermesh check
        done";
    fs::write(rig.root().join("script"), machine_script(script)).unwrap();
    sh(rig.root(), "unshare --mount sh -e script");
}

#[test]
fn a_purge_leaves_the_settings_that_an_earlier_package_listed_as_its_own() {
    if !is_inside("procedures::a_purge_leaves_the_settings_that_an_earlier_package_listed_as_its_own") {
        return;
    }
    let rig = Rig::empty();
    let script = format!(
        "mkdir -p /var/lib/dpkg/info /var/lib/dpkg/updates; touch /var/lib/dpkg/status; mount -t tmpfs run /run
        echo root:x:0:0::/: >>/etc/passwd; echo root:x:0: >>/etc/group; ln -s /bin/true adduser
        for version in 1 2; do
            mkdir -p $version/DEBIAN $version/etc/embermesh
            printf 'Package: embermesh\\nVersion: %s\\nArchitecture: all\\n' $version >$version/DEBIAN/control
        done
        mv /etc/embermesh/node.toml 1/etc/embermesh; echo /etc/embermesh/node.toml >1/DEBIAN/conffiles
        install {PACKAGING}/debian/* 2/DEBIAN
        dpkg-deb --build 1; dpkg-deb --build 2
        dpkg -i 1.deb; echo '# my radio' >>/etc/embermesh/node.toml
        dpkg -i 2.deb; dpkg --purge embermesh; grep 'my radio' /etc/embermesh/node.toml"
    );
    on_a_machine(rig.root(), &script);
}
