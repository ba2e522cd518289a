//! `embermesh init`

use std::path::PathBuf;
use std::process::ExitCode;

use embermesh_daemon::fleet::Fleet;

#[derive(clap::Args)]
pub struct Args {
    /// The folder to keep the fleet's authority in
    fleet: PathBuf,
}

pub fn run(Args { fleet }: Args) -> anyhow::Result<ExitCode> {
    Fleet::create(&fleet)?;
    println!("created a fleet in {}", fleet.display());
    println!(
        "Back up `authority` and `members.csv`, and keep them off the mesh: whoever has the first can pass for any node."
    );
    Ok(ExitCode::SUCCESS)
}
