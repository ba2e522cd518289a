//! The `[post]` table of a node's settings. docs/console.md and docs/bridges.md describe each key.

use std::num::NonZeroU16;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use embermesh_daemon::fleet::{Member, read_members};
use embermesh_daemon::settings::{Settings as NodeSettings, SettingsError, SettingsFile};
use serde::{Deserialize, Deserializer, de};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// By default, `post` beside the node's data folder.
    folder: Option<PathBuf>,
    /// Leaves the forms and the Cancel buttons out of the console. The token still opens every call.
    #[serde(default)]
    pub(crate) hide_controls: bool,
    pub(crate) mqtt: Option<Mqtt>,
    pub(crate) cot: Option<Cot>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mqtt {
    #[serde(deserialize_with = "host_and_port")]
    pub broker: String,
    /// What every topic begins with. By default, `embermesh/` and this node's number.
    #[serde(default, deserialize_with = "topic")]
    pub topic: Option<String>,
    pub username: Option<String>,
    pub password_file: Option<PathBuf>,
    /// Whether whoever can publish to the broker may send messages, tasks included, in this node's name.
    #[serde(default)]
    pub may_send: bool,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cot {
    #[serde(deserialize_with = "host_and_port")]
    pub address: String,
    #[serde(default)]
    pub transport: Transport,
    #[serde(default = "constant::<20>")]
    pub events_per_s: NonZeroU16,
    /// The least time between two events about one node.
    #[serde(default = "constant::<30>")]
    pub node_every_s: NonZeroU16,
    #[serde(default = "constant::<3600>")]
    pub stale_after_s: NonZeroU16,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Transport {
    #[default]
    Udp,
    Tcp,
}

impl Settings {
    /// Takes the `[post]` table, if there is one.
    pub fn take_from(file: &mut SettingsFile) -> Result<Option<Self>, SettingsError> {
        let Some(mut settings) = file.section::<Self>("post")? else { return Ok(None) };
        let password_file = settings.mqtt.as_mut().and_then(|mqtt| mqtt.password_file.as_mut());
        for path in settings.folder.iter_mut().chain(password_file) {
            *path = file.folder().join(&path);
        }
        Ok(Some(settings))
    }

    /// Reads every file that the post will need, and is safe beside a running node.
    pub fn check(&self, node: &NodeSettings) -> Result<()> {
        ensure!(!self.folder(node).starts_with(&node.data), "`post.folder` must be outside the data folder");
        members(&node.members)?;
        self.mqtt.iter().try_for_each(|mqtt| mqtt.login().map(drop))
    }

    pub(crate) fn folder(&self, node: &NodeSettings) -> PathBuf {
        self.folder.clone().unwrap_or_else(|| node.data.with_file_name("post"))
    }
}

impl Mqtt {
    pub fn login(&self) -> Result<Option<rumqttc::Login>> {
        let password = self.password_file.as_deref().map(embermesh_trust::read_secret).transpose()?;
        ensure!(password.is_none() || self.username.is_some(), "`post.mqtt.password_file` needs a `username`");
        let password = password.as_deref().unwrap_or_default().trim_end_matches(['\r', '\n']);
        Ok(self.username.as_deref().map(|username| rumqttc::Login::new(username, password)))
    }
}

/// Only posts are given the list at enrolment, and any node may have a console.
pub fn members(path: &Path) -> Result<Vec<Member>> {
    Ok(if path.try_exists()? { read_members(path)? } else { Vec::new() })
}

fn constant<const VALUE: u16>() -> NonZeroU16 {
    const { NonZeroU16::new(VALUE).unwrap() }
}

fn host_and_port<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let text = String::deserialize(deserializer)?;
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<NonZeroU16>().is_ok() => Ok(text),
        _ => Err(de::Error::custom(format!("{text:?} is not a host and a port, such as \"127.0.0.1:1883\""))),
    }
}

fn topic<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    let text = String::deserialize(deserializer)?;
    if !(1..=200).contains(&text.len()) || text.contains(['+', '#', '$']) || text.contains(char::is_control) {
        return Err(de::Error::custom("`topic` must have from 1 to 200 bytes, and no `+`, `#` or `$`"));
    }
    Ok(Some(text.trim_end_matches('/').to_owned()))
}
