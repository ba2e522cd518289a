//! Turns on the web console of the demo's first post.

use std::fmt::Write as _;
use std::fs::{self, File};
use std::io::Write as _;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use anyhow::{Context, Result};
use embermesh_bundle::{NodeId, Role};
use embermesh_daemon::settings::{Settings, Tcp};
use embermesh_workload::Workload;

/// A scene is in metres from nowhere in particular, so it is put where the equator meets the prime meridian.
const METRES_PER_DEGREE: f64 = 111_195.0;

pub struct Console {
    pub(crate) post: NodeId,
    address: SocketAddr,
    token: String,
}

impl Console {
    pub fn new(workload: &Workload) -> Result<Self> {
        let post = workload.nodes.iter().find(|node| node.role == Role::Post).context("there is no post")?.id;
        let address = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?.local_addr()?;
        Ok(Self { post, address, token: format!("{:032x}", rand::random::<u128>()) })
    }

    pub fn url(&self) -> String {
        format!("http://{}/console#token={}", self.address, self.token)
    }

    /// Writes the files that the console needs, and returns the post's settings file.
    pub(crate) fn install(&self, workload: &Workload, home: &Path, mut settings: Settings) -> Result<String> {
        let token_file = home.join("token");
        File::options().write(true).create_new(true).mode(0o600).open(&token_file)?.write_all(self.token.as_bytes())?;
        settings.api.tcp = Some(Tcp { listen: self.address, token_file, tls: None, plaintext: false });
        fs::write(home.join(&settings.members), members(workload)?)?;
        // The checker would take a task sent or cancelled by hand for a broken promise.
        Ok(settings.to_toml()? + "\n[post]\nhide_controls = true\n")
    }
}

/// Carriers get no position, because a post would not know it.
fn members(workload: &Workload) -> Result<String> {
    let mut list = String::from("node,role,latitude,longitude\n");
    for node in workload.nodes.iter().filter(|node| !node.role.is_carrier()) {
        let track = workload.scene.iter().flat_map(|scene| &scene.tracks).find(|track| track.node == node.id);
        if let Some([east, north]) = track.and_then(|track| track.place_at(0.0)) {
            writeln!(
                list,
                "{},{},{:.6},{:.6}",
                node.id,
                node.role,
                north / METRES_PER_DEGREE,
                east / METRES_PER_DEGREE
            )?;
        }
    }
    Ok(list)
}
