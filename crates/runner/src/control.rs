//! What the emulator and the shares of a run say to each other: lines of JSON over TCP.
//!
//! A share joins, starts its nodes, loads their backlog, learns the emulator's clock and says that it is ready.
//! When all are, the emulator names time 0. At the end each share hands in its part, and gets back the whole.

use std::io::{BufRead, BufReader, BufWriter, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use embermesh_lab::{AirRow, Log};
use embermesh_node::Tuning;
use embermesh_workload::{Contact, Workload};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Share;
use crate::figures::{Figures, ShareFigures};

#[derive(Serialize, Deserialize)]
pub struct Join {
    pub share: Share,
    pub fingerprint: String,
    pub tuning: Tuning,
}

#[derive(Serialize, Deserialize)]
pub enum ToEmulator {
    AskTime,
    Ready,
    Finished(Box<(Log, ShareFigures)>),
}

/// Times count from when the emulator started.
#[derive(Serialize, Deserialize)]
pub enum ToShare {
    /// Every share enrols its own nodes under this authority, which lasts for one run.
    Welcome {
        authority_seed: [u8; 32],
        datagram_port: u16,
    },
    Time(Duration),
    Start {
        zero: Duration,
    },
    Whole(Box<Whole>),
    /// The share may not join, or the run is off.
    Error(String),
}

#[derive(Serialize, Deserialize)]
pub struct Whole {
    pub log: Log,
    pub air: Vec<AirRow>,
    pub figures: Figures,
}

/// Tells apart the workloads, and the versions of this program, that must not meet in one run.
pub fn fingerprint(workload: &Workload) -> String {
    let Workload { duration_s, seed, capacity_bound, radios, nodes, traffic, faults, plans, contacts, .. } = workload;
    let facts = (env!("CARGO_PKG_VERSION"), duration_s, seed, capacity_bound, radios, nodes, traffic, faults, plans);
    let mut hasher = blake3::Hasher::new();
    hasher.update(format!("{facts:?} {} {:?}", workload.is_for_any_post, workload.wake_every_s).as_bytes());
    // There can be millions of these, which would be slow to write as text.
    for &Contact { start_s, end_s, a, b, radio, loss } in contacts {
        let words = [start_s.to_bits(), end_s.to_bits(), a.0.into(), b.0.into(), radio as u64, loss.to_bits()];
        hasher.update(words.map(u64::to_le_bytes).as_flattened());
    }
    for (msg, body) in workload.bodies.iter() {
        hasher.update([msg as u64, body.len() as u64].map(u64::to_le_bytes).as_flattened()).update(body);
    }
    hasher.finalize().to_string()
}

pub fn send(stream: &TcpStream, message: &impl Serialize) -> Result<()> {
    let mut out = BufWriter::new(stream);
    serde_json::to_writer(&mut out, message)?;
    out.write_all(b"\n")?;
    Ok(out.flush()?)
}

pub fn receive<T: DeserializeOwned>(input: &mut BufReader<TcpStream>, max_bytes: u64) -> Result<T> {
    let mut line = Vec::new();
    ensure!(input.take(max_bytes).read_until(b'\n', &mut line)? > 0, "the connection closed");
    serde_json::from_slice(&line).context("what came is not part of a run of this version")
}
