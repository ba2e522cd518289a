use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use embermesh_bundle::Role::{Post, Sensor};

use crate::rig::{Rig, reading};
use crate::shell::{fails, run};

const CHECK: &str = "check --settings node.toml";
const RADIO: &str = "[radios.a]\nrate_bps = 9600\nmtu = 240\nbind = \"127.0.0.1:4556\"\n";
const MODEM: &str = "[radios.a]\nrate_bps = 5470\nmtu = 240\nkiss = \"tcp://127.0.0.1:8001\"\noverhead_us = 20000\n";

#[tokio::test]
async fn the_largest_cap_means_no_limit() {
    let rig = Rig::new(&[Post, Sensor]);
    let node = rig.start(2, &format!("storage_bytes = {}", i64::MAX)).await;
    node.client.submit(reading(1, b"kept")).await.unwrap();
    assert!(node.client.status().await.unwrap().store_free_bytes > 0);
}

#[test]
fn a_mistake_is_named_by_file_line_and_cause() {
    let rig = Rig::new(&[Sensor]);
    for (settings, expected) in [
        ("\nstorage = 5".to_owned(), "node.toml:2: unknown field `storage`"),
        ("\n\nstorage_bytes = 5".to_owned(), "node.toml:3: `storage_bytes` must be at least"),
        ("\ndata = \"open".to_owned(), "node.toml:2: "),
        ("\n[api.tcp]\nlisten = \"127.0.0.1:7400\"".to_owned(), "node.toml:2: missing field `token_file`"),
        (RADIO.replace(":4556", ""), "node.toml:4: invalid socket address"),
        (format!("{RADIO}[radios.b]\nrate_bps = 9600\nmtu = 100"), "node.toml:5: `mtu` must be from 240"),
        (format!("{RADIO}peers = [\"[::1]:4556\"]"), "node.toml:1: nothing can be sent from"),
        (MODEM.replace(":8001", ""), "node.toml:4: `kiss` is a serial port"),
        (MODEM.replace("overhead_us", "#"), "node.toml:1: a modem needs `overhead_us`"),
        (format!("{RADIO}jitter_ms = 5"), "`jitter_ms` is only for a modem"),
        (format!("{MODEM}jitter_ms = 20000"), "`jitter_ms` must be at most"),
        (format!("{MODEM}baud = 9600"), "`baud` is only for a modem on a serial port"),
        (format!("{MODEM}interface = \"lo\""), "a radio with `kiss` takes no `interface`"),
        (format!("{MODEM}duty_cycle = 10"), "such as 0.1 for 10%"),
        (format!("{MODEM}duty_cycle = 0.001"), "too small for frames as slow"),
        (format!("{RADIO}duty_cycle = 0.1"), "needs broadcast"),
        (format!("{RADIO}bytes_a_day = 5000000"), "only for a radio with `metered = true`"),
        (format!("{RADIO}metered = true\nbytes_a_day = 5"), "`bytes_a_day` must be at least"),
        (format!("{RADIO}metered = true\nclasses = ['reading']"), "`classes` must list"),
        ("[power]\nwake_every = 10".to_owned(), "node.toml:2: `wake_every` must be a time from"),
        ("[power]\nwake_every = '10m'".to_owned(), "node.toml:2: `wake_every` must be a time from"),
        ("[power]\nsleep_command = ['nap', '{seconds}']".to_owned(), "node.toml:1: `sleep_command` needs `wake_every`"),
        ("[power]\nwake_every = '9s'\nsleep_command = ['nap {seconds}']".to_owned(), "a program and its arguments"),
        ("[power]\nwake_every = '9s'\nsleep_command = []".to_owned(), "a program and its arguments"),
        ("data = \"dtaa\"".to_owned(), "dtaa: there is no such data folder"),
    ] {
        fs::write(rig.path(1, "node.toml"), settings).unwrap();
        fails(&rig.path(1, ""), CHECK, expected);
    }
}

#[test]
fn a_file_saved_on_windows_is_read() {
    let rig = Rig::new(&[Sensor]);
    fs::write(rig.path(1, "node.toml"), format!("\u{feff}{}", RADIO.replace('\n', "\r\n"))).unwrap();
    assert!(run(&rig.path(1, ""), CHECK).contains("radios: a"));
}

#[test]
fn credentials_that_anyone_can_read_are_refused() {
    let rig = Rig::new(&[Sensor]);
    fs::set_permissions(rig.path(1, "credentials"), Permissions::from_mode(0o644)).unwrap();
    fails(&rig.path(1, ""), CHECK, "chmod 600");
}

#[test]
fn a_folder_named_as_a_secret_is_not_blamed_on_its_mode() {
    let rig = Rig::new(&[Sensor]);
    fs::write(rig.path(1, "node.toml"), "credentials = \".\"").unwrap();
    fails(&rig.path(1, ""), CHECK, "is a folder");
}
