//! A node's settings. docs/settings.md and docs/radios.md describe each.

mod address;
mod file;
mod power;
mod radio;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

pub use address::Address;
use embermesh_node::Tuning;
use embermesh_store::MIN_CAP_BYTES;
pub use file::{SettingsError, SettingsFile};
pub use power::Power;
pub(crate) use power::{MILLISECONDS, SECONDS};
pub use radio::{Emulator, Radio};
use serde::{Deserialize, Deserializer, Serialize, de};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    pub credentials: PathBuf,
    pub data: PathBuf,
    #[serde(deserialize_with = "storage_bytes")]
    pub storage_bytes: u64,
    /// Turn it off for an application that never reads its reports, or the node stops taking its messages in the end.
    pub expiry_reports: bool,
    /// Allows a data folder and a post's folder in memory, such as a tmpfs, which spares a trial the need for a disk. It is off
    /// because a reboot then loses accepted messages with no report. Turn it on only where they may be lost. See
    /// journal/disk-that-forgets.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub volatile: bool,
    /// The fleet's list of members with their positions, which enrolment gives to posts.
    pub members: PathBuf,
    /// Whether the wall clock runs while the machine is off. Left out, the node finds that out at each start.
    pub battery_clock: Option<bool>,
    pub api: Api,
    #[serde(deserialize_with = "radio::checked")]
    pub radios: BTreeMap<String, Radio>,
    #[serde(deserialize_with = "power::checked", skip_serializing_if = "Power::is_default")]
    pub power: Power,
    pub tuning: Tuning,
    pub faults: Faults,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            credentials: "credentials".into(),
            data: "data".into(),
            storage_bytes: 1 << 30,
            expiry_reports: true,
            volatile: false,
            members: "members.csv".into(),
            battery_clock: None,
            api: Api::default(),
            radios: BTreeMap::new(),
            power: Power::default(),
            tuning: Tuning::default(),
            faults: Faults::default(),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Api {
    pub socket: PathBuf,
    pub tcp: Option<Tcp>,
}

impl Default for Api {
    fn default() -> Self {
        Self { socket: "api.sock".into(), tcp: None }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tcp {
    #[serde(deserialize_with = "Address::plain")]
    pub listen: SocketAddr,
    pub token_file: PathBuf,
    pub tls: Option<Tls>,
    /// Allows an address beyond loopback with no `tls`, which saves a certificate; no gain in speed was measured. It is
    /// off because whoever reads the token can task the fleet. Turn it on only inside an encrypted tunnel. See
    /// journal/bugs/secrets-open-by-default.md.
    #[serde(default)]
    pub plaintext: bool,
}

/// PEM files.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

/// Lets a test harness break things that it cannot reach from outside the process.
///
/// They gain a deployment nothing, and are off because one falsifies the clock and the other adds writes, at a cost that
/// was not measured. Turn them on only in tests. See journal/run-processes.md.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Faults {
    /// Holds a number of seconds to add to the wall clock. It is read at the start and on SIGUSR1.
    pub clock_offset_file: Option<PathBuf>,
    /// Records how to undo each unsynced write, so that a harness can turn a kill into a loss of power.
    pub undo_journal: Option<PathBuf>,
}

impl Settings {
    pub fn to_toml(&self) -> Result<String, toml::ser::Error> {
        toml::to_string(self)
    }

    /// What is allowed, but probably not meant.
    pub fn warnings(&self) -> Vec<String> {
        let mute = self.radios.iter().filter(|(_, it)| it.lacks_broadcast() && it.peers.is_empty());
        let mut warnings: Vec<_> =
            mute.map(|(name, _)| format!("radio `{name}` has no `broadcast` or `peers`, so it only answers")).collect();
        if self.radios.is_empty() {
            warnings.push("there is no radio, so this node will meet no neighbour".into());
        }
        for (name, radio) in &self.radios {
            warnings.extend(radio.warnings().map(|warning| format!("radio `{name}` {warning}")));
        }
        let specs: Vec<_> = self.radios.values().map(Radio::spec).collect();
        warnings.extend(self.power.warnings(embermesh_link::least_window(&specs)));
        warnings
    }

    fn resolve_paths(&mut self, folder: &Path) {
        let mut paths = vec![&mut self.credentials, &mut self.data, &mut self.members, &mut self.api.socket];
        paths.extend(self.faults.clock_offset_file.iter_mut().chain(&mut self.faults.undo_journal));
        if let Some(Tcp { token_file, tls, .. }) = &mut self.api.tcp {
            paths.push(token_file);
            paths.extend(tls.iter_mut().flat_map(|tls| [&mut tls.certificate, &mut tls.key]));
        }
        for path in paths {
            *path = folder.join(&path);
        }
    }
}

fn storage_bytes<'de, D: Deserializer<'de>>(deserializer: D) -> Result<u64, D::Error> {
    match u64::deserialize(deserializer)? {
        ..MIN_CAP_BYTES => Err(de::Error::custom(format!("`storage_bytes` must be at least {MIN_CAP_BYTES}"))),
        // People type the largest number for "no limit". No disk is this large, and shares of it do not overflow.
        bytes => Ok(bytes.min(1 << 50)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_plain_modem_is_taken_to_be_prompt() {
        let radio = "[radios.field]\nkiss = '/dev/ttyUSB0'\nrate_bps = 50000\nmtu = 240\noverhead_us = 2000";
        let [unsaid, prompt] = ["", "jitter_ms = 20"]
            .map(|key| toml::from_str::<Settings>(&format!("{radio}\n{key}")).unwrap().radios["field"].spec().kind);
        assert_eq!(unsaid, prompt);
    }

    #[test]
    fn a_setting_that_cannot_do_what_it_seems_to_is_warned_of() {
        let radio = "[radios.lora]\nkiss = '/dev/ttyUSB0'\nrate_bps = 5470\nmtu = 240\noverhead_us = 20000";
        let power = "[power]\nsleep_command = ['rtcwake', '{seconds}']\n";
        for (table, key, bad, good) in
            [("", "duty_cycle", "1", "0.01"), ("", "baud", "4800", "9600"), (power, "wake_every", "'6s'", "'10s'")]
        {
            let [of_bad, of_good] = [bad, good].map(|value| {
                toml::from_str::<Settings>(&format!("{radio}\n{table}{key} = {value}")).unwrap().warnings()
            });
            assert!(of_bad.len() == 1 && of_bad[0].contains(key) && of_good.is_empty(), "{of_bad:?}, {of_good:?}");
        }
    }
}
