//! `embermesh demo`

use std::fs;
use std::io::{Write, stdout};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use embermesh_lab::Script;
use embermesh_node::Tuning;
use embermesh_runner::demo::{Console, LiveView};
use embermesh_runner::{Options, Share};
use embermesh_workload::Workload;

const SCENARIO: &str = include_str!("../../../scenarios/demo.toml");
const READINGS: &str = include_str!("../../../scenarios/weather.jsonl");

#[derive(clap::Args)]
pub struct Args {
    /// Where the scenario and the record go; by default, a new temporary folder
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let out = match args.out {
        Some(out) => out,
        None => tempfile::Builder::new().prefix("embermesh-demo-").tempdir()?.keep(),
    };
    let folder = out.join("demo-scenario");
    let workload = folder.join("demo.toml");
    fs::create_dir_all(&folder)
        .and_then(|()| fs::write(&workload, SCENARIO))
        .and_then(|()| fs::write(folder.join("weather.jsonl"), READINGS))
        .with_context(|| format!("cannot write in {}", folder.display()))?;
    let script = Arc::new(Script::new(Workload::load(&workload)?));
    let (nodes, duration_s) = (script.workload.nodes.len(), script.workload.duration_s);
    let console = Console::new(&script.workload)?;
    writeln!(
        stdout(),
        "{nodes} nodes run for {duration_s} s, each a real process with its own disk.\n\
         Real weather readings cross modems of 50 kbit/s, and one order goes to the whole valley.\n\
         Then a jammer cuts the valley, and the forward post burns.\n\
         The record goes in {}\n\
         While it runs, the base's own console is at\n{}\n",
        out.display(),
        console.url()
    )?;
    let options = Options {
        program: std::env::current_exe()?,
        workload,
        out,
        tuning: Tuning::default(),
        share: Share::WHOLE,
        emulator: None,
        keep_nodes: false,
        console: Some(console),
    };
    let outcome = embermesh_runner::run(&script, &options, &mut LiveView::new(&script))?;
    writeln!(stdout())?;
    crate::run::conclude(&outcome)
}
