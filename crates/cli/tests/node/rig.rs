//! A fleet in a temporary folder, whose nodes run as real processes on loopback.

use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};
use std::time::{Duration, Instant};

use embermesh_api::{Envelope, Submission};
use embermesh_bundle::{Class, NodeId, Role};
use embermesh_client::Client;
use embermesh_daemon::fleet::{Fleet, Member};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_embermesh");
/// Long enough for anything on a loaded machine. It only turns a hang into a failure.
pub const PATIENCE: Duration = Duration::from_secs(120);

pub struct Rig {
    folder: TempDir,
    /// Each rig has its own 127.x.0.0/16 and its own port, so that rigs can run side by side.
    network: u8,
    pub port: u16,
}

impl Rig {
    /// Enrols the roles as nodes 1, 2, 3 and so on.
    pub fn new(roles: &[Role]) -> Self {
        let rig = Self::empty();
        let members: Vec<_> = (1..).zip(roles).map(|(node, &role)| Member::new(NodeId(node), role)).collect();
        Fleet::create(rig.root()).unwrap().enrol(&members).unwrap();
        rig
    }

    pub fn empty() -> Self {
        let folder = tempfile::tempdir().unwrap();
        Self { folder, network: rand::random_range(1..255), port: rand::random_range(10_000..30_000) }
    }

    pub fn root(&self) -> &Path {
        self.folder.path()
    }

    pub fn path(&self, node: u32, file: &str) -> PathBuf {
        self.root().join(format!("nodes/{node}/{file}"))
    }

    pub fn address(&self, node: u32) -> SocketAddr {
        (Ipv4Addr::from_bits(127 << 24 | u32::from(self.network) << 16 | node), self.port).into()
    }

    /// The settings of a radio that beacons to the listed nodes.
    pub fn radio(&self, node: u32, rate_bps: u64, peers: &[u32]) -> String {
        let peers: Vec<_> = peers.iter().map(|&peer| self.address(peer).to_string()).collect();
        let bind = self.address(node);
        format!("[radios.field]\nrate_bps = {rate_bps}\nmtu = 1400\nbind = \"{bind}\"\npeers = {peers:?}\n")
    }

    pub fn command(&self, node: u32, settings: &str) -> Command {
        fs::write(self.path(node, "node.toml"), settings).unwrap();
        let mut command = Command::new(BINARY);
        command.arg("node").arg("--settings").arg(self.path(node, "node.toml")).env("EMBERMESH_LOG", "error");
        command
    }

    /// Returns once the node answers.
    pub async fn start(&self, node: u32, settings: &str) -> Running {
        self.start_with(node, &mut self.command(node, settings)).await
    }

    pub async fn start_with(&self, node: u32, command: &mut Command) -> Running {
        let mut process = Process(command.spawn().unwrap());
        let client = Client::unix(self.path(node, "api.sock"));
        eventually(async || {
            assert_eq!(process.0.try_wait().unwrap(), None, "node {node} did not start");
            client.status().await.is_ok()
        })
        .await;
        Running { process, client }
    }
}

pub struct Running {
    pub process: Process,
    pub client: Client,
}

/// Killed when dropped.
pub struct Process(pub Child);

impl Process {
    pub fn terminate(mut self) -> ExitStatus {
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !holds().await {
        assert!(started.elapsed() < PATIENCE, "it never happened");
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

pub fn envelope(to: u32, class: Class) -> Envelope {
    Envelope {
        to: NodeId(to).into(),
        class,
        lifetime: Duration::from_secs(3600),
        key: None,
        booking: None,
        receipt: false,
        age: Duration::ZERO,
        may_be_older: false,
    }
}

pub fn reading(to: u32, body: &[u8]) -> Submission {
    Submission { envelope: envelope(to, Class::Reading), body: body.to_vec() }
}
