use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use embermesh_bundle::Role::{Post, Sensor};

use crate::rig::{Rig, reading};
use crate::shell::{fails, run};

const CHECK: &str = "check --settings node.toml";
const RADIO: &str = "[radios.a]\nrate_bps = 9600\nmtu = 240\nbind = \"127.0.0.1:4556\"\n";
const MODEM: &str = "[radios.a]\nrate_bps = 5470\nmtu = 240\nkiss = \"tcp://127.0.0.1:8001\"\noverhead_us = 20000\n";
const DRIVEN: &str = "[radios.a]\ndriver = 'rnode'\ndevice = '/dev/ttyUSB0'\nregion = 'US915'\nfrequency = 920\n\
                      preset = 'lora-sf9-500'\ntx_power_dbm = 22\n";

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
fn a_driver_takes_only_lawful_settings_and_says_what_they_come_to() {
    let rig = Rig::new(&[Sensor]);
    let europe = DRIVEN.replace("US915", "EU868").replace("920", "869.525").replace("sf9-500", "sf7-125");
    let chip = DRIVEN.replace("rnode", "sx1262");
    for (settings, expected) in [
        (DRIVEN.replace("sf9-500", "sf7-125"), "node.toml:1: 47 CFR 15.247(a)(2) lets a signal stay"),
        (DRIVEN.replace("920", "868.1"), "set `frequency` to between 902.5 and 927.5"),
        (DRIVEN.replace("920", "920000000"), "node.toml:5: `frequency` is in MHz"),
        (DRIVEN.replace("920", "nan"), "`frequency` is in MHz"),
        (format!("{DRIVEN}antenna_gain_dbi = 15"), "set `tx_power_dbm = 17`"),
        (format!("{DRIVEN}amplifier_db = 20"), "set `tx_power_dbm = 6`"),
        (format!("{DRIVEN}amplifier_db = -3"), "`amplifier_db` must be from 0"),
        (format!("{chip}antenna_gain_dbi = 22.15"), "give that as `amplifier_db`"),
        (format!("{DRIVEN}antenna_gain_dbi = nan"), "`antenna_gain_dbi` must be from"),
        (europe.replace("869.525", "868.1"), "Decision 2006/771/EC allows at most 14 dBm"),
        (format!("{europe}duty_cycle = 1"), "a `duty_cycle` of at most 0.1"),
        (format!("{europe}duty_cycle = -1"), "such as 0.1 for 10%"),
        (europe.replace("869.525", "869").replace("= 22", "= 14"), "too small for frames as slow"),
        (europe.replace("lora-sf7-125", "fsk-50"), "has only LoRa"),
        (DRIVEN.replace("US915", "AS923"), "expected one of `"),
        (DRIVEN.replace("lora-sf9-500", "fast"), "the presets are lora-sf5-500, "),
        (DRIVEN.replace("region", "#"), "needs `region`"),
        (DRIVEN.replace("device", "kiss"), "has `device` in place of `kiss`"),
        (DRIVEN.replace("driver", "#"), "`device` needs a `driver`"),
        (format!("{DRIVEN}rate_bps = 5470"), "leave those out"),
        (format!("{DRIVEN}mtu = 255"), "at most 254"),
        (format!("{DRIVEN}metered = true"), "only an IP radio"),
        (format!("{DRIVEN}interface = 'lo'"), "a radio with `driver` takes no `interface`"),
        (format!("{DRIVEN}tcxo_volts = 1.8"), "only for `driver = \"sx1262\"`"),
        (chip.replace("= 22", "= 31"), "must be from -9 to 22"),
        (chip.clone(), "needs `pins`"),
        (format!("{chip}pins = {{ reset = 1, busy = 2, dio1 = 1 }}"), "the same number"),
        (format!("{chip}tcxo_volts = 5"), "`tcxo_volts` is one of"),
        (RADIO.replace("rate_bps", "#"), "a radio needs `rate_bps`"),
    ] {
        fs::write(rig.path(1, "node.toml"), settings).unwrap();
        fails(&rig.path(1, ""), CHECK, expected);
    }
    fs::write(rig.path(1, "node.toml"), europe).unwrap();
    let said = run(&rig.path(1, ""), CHECK);
    assert!(said.contains("radio a: 5468 bit/s, 395 ms for a full frame, and a duty cycle of 10%"), "{said}");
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
