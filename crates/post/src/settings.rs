//! The `[post]` table of a node's settings. docs/console.md and docs/bridges.md describe each key.

use std::net::SocketAddr;
use std::num::{NonZeroU16, NonZeroU32};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use embermesh_client::json::Seconds;
use embermesh_client::tls::{self, Authorities, Identity};
use embermesh_daemon::fleet::{Member, read_members};
use embermesh_daemon::settings::{Settings as NodeSettings, SettingsError, SettingsFile};
use embermesh_store::{Site, Snapshot};
use rumqttc::v5::mqttbytes::v5::Login;
use serde::{Deserialize, Deserializer, de};
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::ServerName;

use crate::shelf::Shelf;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// By default, `post` beside the node's data folder.
    folder: Option<PathBuf>,
    /// Leaves the forms and the Cancel buttons out of the console. The token still opens every call.
    ///
    /// It prevents stray clicks, which was not measured, and is off because a post is there to send tasks. Turn it on for
    /// a wall display. journal/post-watching.md has the console's design.
    #[serde(default)]
    pub(crate) hide_controls: bool,
    /// How much of the disk the copies of pictures may take.
    pub(crate) picture_bytes: Option<u64>,
    /// How much of the disk the history of readings may take.
    pub(crate) history_bytes: Option<u64>,
    /// After how long without a sign of life a node is called silent.
    pub(crate) silent_after_s: Option<Seconds>,
    /// After how long an alert that no operator has acknowledged is first sent again. Zero means never.
    pub(crate) remind_after_s: Option<Seconds>,
    pub(crate) mqtt: Option<Mqtt>,
    pub(crate) webhook: Option<Webhook>,
    pub(crate) cot: Option<Cot>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Webhook {
    pub url: String,
    #[serde(default)]
    pub format: Format,
    /// It has the value of the `Authorization` header.
    pub authorization_file: Option<PathBuf>,
    /// A PEM file. By default, the system's.
    pub authorities: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    #[default]
    Json,
    Cap,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mqtt {
    #[serde(deserialize_with = "host_and_port")]
    pub broker: String,
    /// What every topic begins with. By default, `embermesh/` and this node's number.
    #[serde(default, deserialize_with = "topic")]
    pub topic: Option<String>,
    /// By default, one that no other fleet's post has.
    pub client_id: Option<String>,
    pub username: Option<String>,
    pub password_file: Option<PathBuf>,
    /// Whether whoever can publish to the broker may send messages, tasks included, in this node's name.
    ///
    /// It saves such programs the HTTP interface, and is off because they could task the fleet. Turn it on only if the
    /// broker limits who may publish. Nothing was measured against HTTP. See journal/post-mqtt.md.
    #[serde(default)]
    pub may_send: bool,
    /// What is published once, whether or not anybody has it. Anything else waits for a consumer's acknowledgement.
    ///
    /// It keeps unwanted messages from filling the store, which was not measured. It is empty because their sources hear
    /// `delivered` though nobody had them. List only what may be lost. See journal/post-mqtt.md.
    #[serde(default)]
    pub may_drop: Vec<crate::mqtt::Kind>,
    tls: Option<Tls>,
}

/// Each is a PEM file. The last two are for a broker that asks who its client is.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct Tls {
    /// By default, the system's.
    authorities: Option<PathBuf>,
    certificate: Option<PathBuf>,
    key: Option<PathBuf>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cot {
    #[serde(deserialize_with = "host_and_port")]
    pub address: String,
    #[serde(default)]
    pub transport: Transport,
    /// The network interface by which multicast or broadcast leaves.
    pub interface: Option<String>,
    #[serde(default = "constant::<20, _>")]
    pub events_per_s: NonZeroU16,
    /// The least time between two events about one node.
    #[serde(default = "constant::<30, _>")]
    pub node_every_s: NonZeroU32,
    #[serde(default = "constant::<3600, _>")]
    pub stale_after_s: NonZeroU32,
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
        let of_webhook = settings.webhook.iter_mut().flat_map(|it| [&mut it.authorization_file, &mut it.authorities]);
        let of_mqtt = settings.mqtt.iter_mut().flat_map(Mqtt::paths);
        for path in settings.folder.iter_mut().chain(of_mqtt).chain(of_webhook.flatten()) {
            *path = file.folder().join(&path);
        }
        Ok(Some(settings))
    }

    /// Reads every file that the post will need, and is safe beside a running node.
    pub fn check(&self, node: &NodeSettings) -> Result<()> {
        self.check_all_but_the_folder(node)?;
        let folder = self.folder(node);
        let found = self.site(node)?.check().map_err(Into::into).and_then(|()| Shelf::check(&folder));
        found.with_context(|| format!("cannot open the post's folder {}", folder.display()))
    }

    /// As [`Self::check`], but it also refuses a folder that lacks a segment, on which a post would start.
    pub fn check_strictly(&self, node: &NodeSettings) -> Result<()> {
        self.check(node)?;
        let folder = self.folder(node);
        Snapshot::ensure_whole(&folder).with_context(|| format!("cannot use the post's folder {}", folder.display()))
    }

    pub(crate) fn check_all_but_the_folder(&self, node: &NodeSettings) -> Result<()> {
        ensure!(!self.folder(node).starts_with(&node.data), "`post.folder` must be outside the data folder");
        ensure!(
            self.history_bytes.is_none_or(|bytes| bytes >= 1 << 20),
            "`post.history_bytes` must be at least 1048576"
        );
        members(&node.members)?;
        self.webhook.as_ref().map(crate::alarm::webhook::Webhook::new).transpose()?;
        self.mqtt.iter().try_for_each(|mqtt| mqtt.login().and(mqtt.tls()).map(drop))
    }

    /// The folder follows `data` by default. A node's socket tells it from any other on its machine.
    pub(crate) fn site(&self, node: &NodeSettings) -> std::io::Result<Site> {
        Site::new(&self.folder(node), &node.credentials)?.volatile(node.volatile).followed_for(&node.api.socket)
    }

    pub fn folder(&self, node: &NodeSettings) -> PathBuf {
        self.folder.clone().unwrap_or_else(|| node.data.with_file_name("post"))
    }
}

impl Mqtt {
    fn paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        let tls =
            self.tls.iter_mut().flat_map(|tls| [tls.authorities.as_mut(), tls.certificate.as_mut(), tls.key.as_mut()]);
        tls.flatten().chain(&mut self.password_file)
    }

    /// With the name that the broker's certificate must bear.
    pub fn tls(&self) -> Result<Option<(TlsConnector, ServerName<'static>)>> {
        let Some(Tls { authorities, certificate, key }) = &self.tls else { return Ok(None) };
        let authorities = authorities.as_deref().map_or_else(|| Ok(Authorities::of_system()), Authorities::load)?;
        let identity = match (certificate, key) {
            (None, None) => None,
            (Some(certificate), Some(key)) => Some(Identity::load(certificate, key)?),
            _ => bail!("`post.mqtt.tls` needs both `certificate` and `key`, or neither"),
        };
        let host = self.broker.rsplit_once(':').map_or("", |(host, _)| host.trim_matches(['[', ']']));
        let name =
            ServerName::try_from(host.to_owned()).with_context(|| format!("no certificate can name {host:?}"))?;
        Ok(Some((tls::connector(authorities, identity), name)))
    }

    pub fn login(&self) -> Result<Option<Login>> {
        let password = self.password_file.as_deref().map(embermesh_trust::read_secret).transpose()?;
        ensure!(password.is_none() || self.username.is_some(), "`post.mqtt.password_file` needs a `username`");
        let password =
            password.as_deref().unwrap_or_default().trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        Ok(self.username.as_deref().map(|username| Login::new(username, password)))
    }
}

/// Only posts are given the list at enrolment, and any node may have a console.
pub fn members(path: &Path) -> Result<Vec<Member>> {
    Ok(if path.try_exists()? { read_members(path)? } else { Vec::new() })
}

fn constant<const N: u16, T: From<NonZeroU16>>() -> T {
    const { NonZeroU16::new(N).unwrap() }.into()
}

fn host_and_port<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    let text = String::deserialize(deserializer)?;
    // Without brackets, the end of an IPv6 address would pass for a port.
    let is_name = |host: &str| !host.is_empty() && !host.contains(['/', ':', '@', ' ']);
    let is_host = |host| is_name(host) || text.trim().parse::<SocketAddr>().is_ok();
    match text.trim().rsplit_once(':') {
        Some((host, port)) if is_host(host) && port.parse::<NonZeroU16>().is_ok() => Ok(text.trim().to_owned()),
        _ => Err(de::Error::custom(format!(
            "{text:?} is not a host and a port, such as \"127.0.0.1:1883\" or \"[::1]:1883\""
        ))),
    }
}

fn topic<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<String>, D::Error> {
    let text = String::deserialize(deserializer)?.trim_end_matches('/').to_owned();
    if !(1..=200).contains(&text.len()) || text.contains(['+', '#', '$']) || text.contains(char::is_control) {
        return Err(de::Error::custom("`topic` must have from 1 to 200 bytes, and no `+`, `#` or `$`"));
    }
    Ok(Some(text))
}
