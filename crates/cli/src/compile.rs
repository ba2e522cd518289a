//! `embermesh compile`: a scenario becomes a workload folder.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use embermesh_lab::Strain;
use embermesh_node::Engine;
use embermesh_workload::Workload;

#[derive(clap::Args)]
pub struct Args {
    /// A scenario file, or a workload folder to check and tidy
    scenario: PathBuf,
    /// The folder to write; without it, the input is only checked
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    /// Draw the ground, movement and traffic from this seed, not the scenario's own
    #[arg(long)]
    seed: Option<u64>,
    /// Warn of what this engine cannot carry: contention (the default) or rounds
    #[arg(long, env = "EMBERMESH_ENGINE")]
    engine: Option<Engine>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let workload = match args.seed {
        Some(seed) => {
            ensure!(!args.scenario.is_dir(), "--seed needs a scenario file; a workload has already been drawn");
            Workload::compile(&args.scenario, Some(seed))?
        }
        None => Workload::load(&args.scenario)?,
    };
    save_and_describe(&workload, args.out.as_deref(), args.engine.unwrap_or_default())
}

pub fn save_and_describe(workload: &Workload, out: Option<&Path>, engine: Engine) -> anyhow::Result<ExitCode> {
    if let Some(out) = out {
        workload.save(out)?;
    }
    println!(
        "{} s, {} nodes, {} contacts, {} messages, {} faults",
        workload.duration_s,
        workload.nodes.len(),
        workload.contacts.len(),
        workload.message_count(),
        workload.faults.len(),
    );
    warn_of_strain(workload, engine);
    Ok(ExitCode::SUCCESS)
}

pub fn warn_of_strain(workload: &Workload, engine: Engine) {
    Strain::find(workload, engine).iter().for_each(|strain| eprintln!("warning: {strain}"));
}
