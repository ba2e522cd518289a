//! The gateway's settings file. `docs/gateway.md` describes every key.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::time::Duration;

use embermesh_api::{MAX_LIFETIME, MAX_MESSAGE_BYTES};
use embermesh_bundle::{Class, NodeId};
use embermesh_daemon::settings::Address;
use embermesh_store::MIN_CAP_BYTES;
use embermesh_trust::read_secret;
pub use embermesh_workload::Error as SettingsError;
use embermesh_workload::Source;
use hardy_bpv7::bpsec::key::Key;
use hardy_bpv7::eid;
use serde::Deserialize;

use crate::bp::security::Keys;
use crate::bp::{Bundle, Eid, Id};
use crate::routes::{Hop, Nodes, PeerIndex, Routes, node_endpoint};
use crate::tcpcl::tls::Tls;

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// The node's client socket.
    pub socket: PathBuf,
    pub spool: PathBuf,
    #[serde(default = "number::<{ 1 << 30 }>")]
    pub spool_bytes: u64,
    /// Allows a spool in memory, such as a tmpfs, which spares a trial the need for a disk. It is off
    /// because a reboot then loses accepted messages with no report. Turn it on only where they may be lost. See
    /// journal/disk-that-forgets.md.
    #[serde(default)]
    pub volatile: bool,
    #[serde(default = "number::<{ 16 << 20 }>")]
    pub max_bundle_bytes: u64,
    #[serde(default, deserialize_with = "Address::plain")]
    pub listen: Option<SocketAddr>,
    /// Tells a bundle's source what became of it, at a cost in traffic that was not measured. It is off because RFC 9171
    /// says so: a peer could multiply traffic with it. Turn it on for trusted peers that read reports.
    /// journal/gateway-design.md has the gateway's design.
    #[serde(default)]
    pub status_reports: bool,
    /// For tests: a file with the seconds by which the wall clock is to be wrong. It gains a deployment nothing. See
    /// journal/gateway-dates.md.
    pub clock_offset_file: Option<PathBuf>,
    /// The mesh nodes to whose applications peers may send.
    #[serde(default)]
    pub mesh: Vec<Nodes>,
    pub export: Export,
    #[serde(default)]
    pub peers: Vec<Peer>,
    #[serde(default)]
    pub gateways: Vec<OtherGateway>,
    #[serde(rename = "tls")]
    tls_files: Option<TlsFiles>,
    #[serde(skip)]
    pub(crate) tls: Option<Tls>,
    #[serde(skip)]
    pub(crate) file: PathBuf,
}

/// Where the messages that mesh applications send to this node go.
#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Export {
    to: Eid,
    task: Option<Eid>,
    alert: Option<Eid>,
    reading: Option<Eid>,
    bulk: Option<Eid>,
    #[serde(default = "number::<86_400>")]
    lifetime_s: u64,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Peer {
    pub id: eid::NodeId,
    pub connect: Option<String>,
    #[serde(default)]
    pub accept_from: Vec<IpAddr>,
    #[serde(default)]
    pub reaches: Vec<Nodes>,
    /// What the peer may send to mesh applications.
    #[serde(default = "harmless_classes")]
    pub classes: Vec<Class>,
    /// Keeps each bundle until the peer signals custody, so one that it acknowledges and then loses is sent again. Its cost
    /// was not measured. It is off because dtn7 and Hardy never signal, and would be sent each bundle until it expires.
    /// Turn it on between two of these gateways. See journal/gateway-interoperation.md.
    #[serde(default)]
    pub custody: bool,
    #[serde(default = "number::<60>")]
    pub custody_retry_s: u64,
    /// Acknowledges this peer's fragments, and its bundles for other peers, once the spool has them. The peer then sends each
    /// only once, and need not keep it. It is off because a lost spool then loses them with no report. Turn it on if the spool
    /// is on mirrored disks, or if this peer does not offer again what is refused. See journal/gateway-on-one-disk.md.
    #[serde(default)]
    pub one_disk: bool,
    pub tls_name: Option<String>,
    /// Reaches a peer that has no TLS, such as dtn7; no gain in speed was measured. It is off because anyone on the way can
    /// then read bundles and pass for the peer. Turn it on only on a trusted network. See journal/gateway-interoperation.md.
    #[serde(default)]
    plaintext: bool,
    integrity_key: Option<PathBuf>,
    confidentiality_key: Option<PathBuf>,
    #[serde(skip)]
    pub keys: Keys,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OtherGateway {
    pub node: NodeId,
    #[serde(default)]
    pub reaches: Vec<Nodes>,
}

#[derive(Debug, Deserialize)]
#[serde(deny_unknown_fields)]
struct TlsFiles {
    certificate: PathBuf,
    key: PathBuf,
    authorities: PathBuf,
}

fn number<const N: u64>() -> u64 {
    N
}

fn harmless_classes() -> Vec<Class> {
    vec![Class::Reading, Class::Bulk]
}

impl Settings {
    /// Also loads the keys that the file names. Its paths are relative to its own folder.
    pub fn load(path: &Path) -> Result<Self, SettingsError> {
        let mut settings: Self = Source::read(path)?.parse_toml()?;
        settings.file = path.to_owned();
        settings.check().map_err(|problem| SettingsError::in_file(path, problem))?;

        let beside = |file: &Path| path.parent().unwrap_or(Path::new("")).join(file);
        settings.socket = beside(&settings.socket);
        settings.spool = beside(&settings.spool);
        settings.clock_offset_file = settings.clock_offset_file.as_deref().map(beside);
        if let Some(TlsFiles { certificate, key, authorities }) = &settings.tls_files {
            settings.tls = Some(
                Tls::load(&beside(certificate), &beside(key), &beside(authorities))
                    .map_err(|bad| SettingsError::in_file(&bad.path, bad.problem))?,
            );
        }
        for peer in &mut settings.peers {
            peer.accept_from.iter_mut().for_each(|address| *address = address.to_canonical());
            if let Some(file) = &peer.integrity_key {
                peer.keys.integrity = load_key(&beside(file), |key| Keys { integrity: key, ..Keys::default() })?;
            }
            if let Some(file) = &peer.confidentiality_key {
                let keys = |key| Keys { confidentiality: key, ..Keys::default() };
                peer.keys.confidentiality = load_key(&beside(file), keys)?;
            }
        }
        Ok(settings)
    }

    pub fn routes(&self, own: Option<NodeId>) -> Routes {
        let mut routes = Routes::default();
        own.into_iter().for_each(|own| routes.add(Nodes::mesh_node(own), Hop::Own));
        for (index, peer) in self.peers.iter().enumerate() {
            Nodes::only(&peer.id)
                .into_iter()
                .chain(peer.reaches.clone())
                .for_each(|it| routes.add(it, Hop::Peer(index)));
        }
        for OtherGateway { node, reaches } in &self.gateways {
            [Nodes::mesh_node(*node)].iter().chain(reaches).for_each(|it| routes.add(it.clone(), Hop::Gateway(*node)));
        }
        self.mesh.iter().for_each(|nodes| routes.add(nodes.clone(), Hop::Application));
        routes
    }

    /// The peers that may connect from `address`.
    pub fn peers_at(&self, address: IpAddr) -> impl Iterator<Item = (PeerIndex, &Peer)> {
        self.peers.iter().enumerate().filter(move |(_, peer)| peer.accept_from.contains(&address.to_canonical()))
    }

    fn check(&self) -> Result<(), String> {
        require(
            (1 << 10..=MAX_MESSAGE_BYTES).contains(&self.max_bundle_bytes),
            "max_bundle_bytes must be 1 KiB to 256 MiB",
        )?;
        let least_spool_bytes = MIN_CAP_BYTES.max(2 * self.spool_shares() * self.max_bundle_bytes);
        require(self.spool_bytes >= least_spool_bytes, format!("spool_bytes must be at least {least_spool_bytes}"))?;
        require((1..=MAX_LIFETIME.as_secs()).contains(&self.export.lifetime_s), "lifetime_s must be 1 s to 30 days")?;
        for (index, peer) in self.peers.iter().enumerate() {
            require(
                self.peers[..index].iter().all(|other| other.id != peer.id),
                format!("{} is listed twice", peer.id),
            )?;
            self.check_peer(peer).map_err(|problem| format!("peer {}: {problem}", peer.id))?;
        }
        self.check_exports(None)
    }

    /// Without this, a message could leave the node's inbox and then have nowhere to go.
    pub(crate) fn check_exports(&self, own: Option<NodeId>) -> Result<(), String> {
        let routes = self.routes(own);
        Class::ALL.iter().map(|&class| self.export.destination(class)).try_for_each(|to| {
            let leaves = matches!(routes.hop(to), Some(Hop::Peer(_) | Hop::Gateway(_)));
            require(leaves, format!("no peer or other gateway reaches {to}, to which messages are exported"))
        })
    }

    fn check_peer(&self, peer: &Peer) -> Result<(), String> {
        require(peer.connect.is_some() || !peer.accept_from.is_empty(), "set connect, accept_from or both")?;
        let is_name = |host: &str| !host.is_empty() && !host.contains(['/', ':', ' ']);
        let has_port = |address: &String| {
            let named = address.rsplit_once(':').filter(|(host, port)| is_name(host) && port.parse::<u16>().is_ok());
            named.is_some() || address.parse::<SocketAddr>().is_ok()
        };
        require(peer.connect.as_ref().is_none_or(has_port), "connect must be HOST:PORT, with IPv6 in brackets")?;
        require(peer.accept_from.is_empty() || self.listen.is_some(), "accept_from needs a listen address")?;
        require(peer.tls_name.is_some() != peer.plaintext, "set either tls_name or plaintext = true")?;
        require(peer.plaintext || self.tls_files.is_some(), "tls_name needs a [tls] table")?;
        require(peer.tls_name.as_deref().is_none_or(Tls::is_name), "tls_name must be a DNS name or an IP address")?;
        require((1..=MAX_LIFETIME.as_secs()).contains(&peer.custody_retry_s), "custody_retry_s must be 1 s to 30 days")
    }

    /// Each peer has a share of the spool, as do the mesh and the gateway's own reports. One more is spare.
    pub(crate) fn spool_shares(&self) -> u64 {
        self.peers.len() as u64 + 3
    }
}

impl Export {
    pub fn destination(&self, class: Class) -> &Eid {
        let special = match class {
            Class::Task => &self.task,
            Class::Alert => &self.alert,
            Class::Reading => &self.reading,
            Class::Bulk => &self.bulk,
            Class::Control => &None,
        };
        special.as_ref().unwrap_or(&self.to)
    }

    pub fn lifetime(&self) -> Duration {
        Duration::from_secs(self.lifetime_s)
    }
}

fn require(holds: bool, otherwise: impl Into<String>) -> Result<(), String> {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

/// Reads a JSON Web Key and tries it out, so that a bad one shows now and not with the first bundle.
fn load_key(path: &Path, in_its_role: impl Fn(Option<Key>) -> Keys) -> Result<Option<Key>, SettingsError> {
    let text = read_secret(path).map_err(|bad| SettingsError::in_file(path, bad.problem))?;
    // The parser's own message might quote the key.
    let key = serde_json::from_str(text.trim_start_matches('\u{feff}'))
        .map_err(|error| SettingsError::in_file(path, format!("line {}: not a JSON Web Key", error.line())))?;
    let keys = in_its_role(Some(key));
    let node = node_endpoint(NodeId(1));
    let id = Id { source: node.clone(), ..Id::default() };
    let sample = Bundle::new(id, node.clone(), node.clone(), MAX_LIFETIME, Vec::new());
    if keys.protect(sample, &node).and_then(|protected| keys.open(protected)).is_err() {
        let problem = "not a usable key: it needs \"kty\": \"oct\", a \"k\" of the right length, and \"alg\" such as \
                       \"HS384\" for integrity or \"enc\" such as \"A256GCM\" for confidentiality";
        return Err(SettingsError::in_file(path, problem));
    }
    Ok(keys.integrity.or(keys.confidentiality))
}
