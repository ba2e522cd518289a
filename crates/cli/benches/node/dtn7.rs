//! The yardstick: dtn7, on the same machine and disk. It neither syncs before it answers nor encrypts.

use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use crate::load::{BODY_BYTES, per_second};
use crate::memory::{SETTLE, mean_pss_mb};
use crate::rig::{PATIENCE, Process};
use crate::row;

/// It slows as its store grows, so a small backlog shows it at its best.
const BACKLOG: usize = 3000;
/// Each starts a thread for every core, so a thousand would not fit on many machines.
const IDLE_NODES: u16 = 100;
const FIRST_PORT: u16 = 31_000;

pub fn measure() {
    if Command::new("dtnd").arg("--version").output().is_err() {
        return row("dtn7", format_args!("`dtnd` is not on the PATH"), "");
    }
    for store in ["sled", "mem"] {
        backlog(store);
    }
    let folder = tempfile::tempdir().unwrap();
    let nodes: Vec<_> = (1..=IDLE_NODES).map(|node| start(folder.path(), "sled", node, None)).collect();
    thread::sleep(SETTLE);
    row("dtn7 (sled): idle PSS a node, among 100", format_args!("{:.2} MB", mean_pss_mb(nodes.iter())), "");
}

fn backlog(store: &str) {
    let (folder, http) = (tempfile::tempdir().unwrap(), ureq::Agent::config_builder().proxy(None).build().new_agent());
    let _ends = [start(folder.path(), store, 1, None), start(folder.path(), store, 3, Some(2))];
    let started = Instant::now();
    for _ in 0..BACKLOG {
        let reply = http.post(url(3, "send?dst=ipn:1.1&lifetime=3600s")).send(&rand::random::<[u8; BODY_BYTES]>());
        reply.unwrap().body_mut().read_to_vec().unwrap();
    }
    row(&format!("dtn7 ({store}): accepts/s, one at a time"), format_args!("{:.0}", per_second(BACKLOG, started)), "");

    let healed = Instant::now();
    let _relay = start(folder.path(), store, 2, Some(1));
    let (mut received, mut first) = (0, None);
    while received < BACKLOG && healed.elapsed() < PATIENCE {
        if http.get(url(1, "endpoint?ipn:1.1")).call().unwrap().body_mut().read_to_vec().unwrap().len() > BODY_BYTES {
            first.get_or_insert_with(Instant::now);
            received += 1;
        } else {
            thread::sleep(Duration::from_millis(1));
        }
    }
    let rate = per_second(received, first.unwrap_or(healed));
    let measured = format_args!("{rate:.0} (from the first delivery; {received} of {BACKLOG} came)");
    row(&format!("dtn7 ({store}): backlog through three nodes, messages/s"), measured, "");
}

fn start(root: &Path, store: &str, node: u16, next_hop: Option<u16>) -> Process {
    let folder = root.join(node.to_string());
    fs::create_dir(&folder).unwrap();
    // `-6` keeps its web port on the loopback address.
    let (web, link) = (web_port(node), web_port(node) + 1);
    let options = format!(
        "-n {node} -6 --disable_nd -i 0 -w {web} -D {store} -C tcp:port={link}:bind=127.0.0.1 -e 1 -r epidemic -j 1s"
    );
    let mut command = Command::new("dtnd");
    command.args(options.split(' ')).arg("-W").arg(folder).stdout(Stdio::null()).stderr(Stdio::null());
    if let Some(peer) = next_hop {
        command.arg("-s").arg(format!("tcp://127.0.0.1:{}/{peer}", web_port(peer) + 1));
    }
    let mut process = Process(command.spawn().unwrap());
    while std::net::TcpStream::connect(("::1", web)).is_err() {
        assert_eq!(process.0.try_wait().unwrap(), None, "dtnd did not start");
        thread::sleep(Duration::from_millis(5));
    }
    process
}

fn web_port(node: u16) -> u16 {
    FIRST_PORT + 2 * node
}

fn url(node: u16, call: &str) -> String {
    format!("http://[::1]:{}/{call}", web_port(node))
}
