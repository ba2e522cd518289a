//! `embermesh import`: recorded contacts become a workload folder.

use std::path::PathBuf;
use std::process::ExitCode;

use embermesh_bundle::NodeId;
use embermesh_workload::Radio;
use embermesh_workload::import::{Input, Options, import};

use crate::compile::save_and_describe;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Format {
    /// An ION contact plan (.ionrc)
    Ion {
        plan: PathBuf,
        /// Cut longer light times to this; nodes are built for delays of up to 1 s
        #[arg(long, default_value_t = 1000.0)]
        max_delay_ms: f64,
        #[command(flatten)]
        common: Common,
    },
    /// A connection trace of the ONE simulator
    One {
        trace: PathBuf,
        /// How long a contact lasts that goes up and down in the same instant
        #[arg(long, default_value_t = 10.0)]
        sighting_s: f64,
        #[command(flatten)]
        common: Common,
    },
    /// A SocioPatterns list of `t i j` rows
    Sociopatterns {
        list: PathBuf,
        #[command(flatten)]
        common: Common,
    },
    /// GPX recordings, a node for each track
    Gpx {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// How close two nodes must be to hear each other
        #[arg(long, default_value_t = 500)]
        range_m: u32,
        #[command(flatten)]
        common: Common,
    },
}

#[derive(clap::Args)]
struct Common {
    /// The workload folder to write
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// The radio's rate (an ION plan has its own)
    #[arg(long, default_value_t = 1_000_000)]
    rate_bps: u64,
    /// The radio's delay (an ION plan has its own)
    #[arg(long, default_value_t = 5.0)]
    delay_ms: f64,
    /// The largest datagram
    #[arg(long, default_value_t = 1200)]
    mtu: usize,
    /// The share of datagrams lost, from 0 to 1
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// Make this node, by its number in the workload, a post; all others are trucks
    #[arg(long = "post", value_name = "NODE")]
    posts: Vec<u32>,
    /// How many readings to send between random pairs
    #[arg(long, default_value_t = 1000)]
    readings: usize,
    /// How many tasks to send between random pairs
    #[arg(long, default_value_t = 100)]
    tasks: usize,
    /// Keep only this much of the start
    #[arg(long)]
    duration_s: Option<f64>,
    /// Decides the traffic
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let (input, common) = match args.format {
        Format::Ion { plan, max_delay_ms, common } => (Input::Ion { plan, max_delay_ms }, common),
        Format::One { trace, sighting_s, common } => (Input::One { trace, sighting_s }, common),
        Format::Sociopatterns { list, common } => (Input::SocioPatterns { list }, common),
        Format::Gpx { files, range_m, common } => (Input::Gpx { files, range_m: range_m.into() }, common),
    };
    let Common { out, rate_bps, delay_ms, mtu, loss, posts, readings, tasks, duration_s, seed } = common;
    let radio = Radio::ideal("field", rate_bps, delay_ms, mtu);
    let posts = posts.into_iter().map(NodeId).collect();
    let imported = import(&input, &Options { radio, loss, posts, readings, tasks, duration_s, seed })?;
    for note in &imported.notes {
        eprintln!("note: {note}");
    }
    save_and_describe(&imported.workload, Some(&out))
}
