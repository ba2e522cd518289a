//! `embermesh emulator`

use std::io::{Write, stdout};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use embermesh_runner::Emulator;
use embermesh_workload::Workload;

#[derive(clap::Args)]
pub struct Args {
    /// The workload folder or scenario file that the shares will run
    workload: PathBuf,
    /// For both TCP and UDP, such as 10.0.0.1:7400. Anyone who reaches it can join, so keep it on a trusted network
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Print only the address
    #[arg(long)]
    quiet: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let emulator = Emulator::bind(&Workload::load(&args.workload)?, args.listen)?;
    writeln!(stdout(), "listening on {}", emulator.address()?)?;
    let figures = emulator.serve()?;
    if !args.quiet {
        write!(stdout(), "{figures}")?;
    }
    Ok(ExitCode::SUCCESS)
}
