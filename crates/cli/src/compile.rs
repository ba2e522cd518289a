//! `embermesh compile`: a scenario becomes a workload folder.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::ensure;
use embermesh_lab::Strain;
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
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let workload = match args.seed {
        Some(seed) => {
            ensure!(!args.scenario.is_dir(), "--seed needs a scenario file; a workload has already been drawn");
            Workload::compile(&args.scenario, Some(seed))?
        }
        None => Workload::load(&args.scenario)?,
    };
    save_and_describe(&workload, args.out.as_deref())
}

pub fn save_and_describe(workload: &Workload, out: Option<&Path>) -> anyhow::Result<ExitCode> {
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
    warn_of_strain(workload);
    Ok(ExitCode::SUCCESS)
}

pub fn warn_of_strain(workload: &Workload) {
    Strain::find(workload).iter().for_each(|strain| eprintln!("warning: {strain}"));
}
