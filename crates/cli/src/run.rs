//! `embermesh run`

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use embermesh_lab::{Event, EventKind, Progress, Script};
use embermesh_runner::{Options, Outcome, Share, Watcher};
use embermesh_workload::Workload;

#[derive(clap::Args)]
pub struct Args {
    /// A workload folder or a scenario file
    workload: PathBuf,
    /// Where the record goes. The nodes' disks are here too while they run
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    tuning: crate::tuning::Args,
    /// Run only this share of the nodes, such as 2/4; other machines run the rest
    #[arg(long, value_name = "I/N", requires = "emulator")]
    share: Option<Share>,
    /// Use the `embermesh emulator` that listens here, instead of starting one
    #[arg(long, value_name = "HOST:PORT")]
    emulator: Option<String>,
    /// Leave each node's settings and data folder in DIR
    #[arg(long)]
    keep_nodes: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let Args { workload, out, tuning, share, emulator, keep_nodes } = args;
    let script = Arc::new(Script::new(Workload::load(&workload)?));
    anyhow::ensure!(
        script.workload.leaves.is_empty(),
        "{}: leaves can be played only by `embermesh sim`",
        workload.display()
    );
    crate::compile::warn_of_strain(&script.workload);
    let (program, share) = (std::env::current_exe()?, share.unwrap_or(Share::WHOLE));
    let options = Options { program, workload, out, tuning: tuning.into(), share, emulator, keep_nodes, console: None };
    let mut line = ProgressLine { duration_s: script.workload.duration_s, ..ProgressLine::default() };
    let outcome = embermesh_runner::run(&script, &options, &mut line)?;
    drop(line);
    conclude(&outcome)
}

/// Prints the figures and then the verdict, which decides the exit code.
pub fn conclude(outcome: &Outcome) -> anyhow::Result<ExitCode> {
    let Outcome { figures, summary, report } = outcome;
    println!("{figures}replay    {}\n\n{summary}", report.display());
    if let Some(crash) = figures.crashes().next() {
        anyhow::bail!("{crash}");
    }
    Ok(if summary.passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

#[derive(Default)]
struct ProgressLine {
    progress: Progress,
    duration_s: f64,
    accepted: u64,
    delivered: u64,
}

impl Watcher for ProgressLine {
    fn show(&mut self, t_s: f64, fresh: &[Event]) {
        let count = |kind| fresh.iter().filter(|event| event.kind == kind).count() as u64;
        self.accepted += count(EventKind::Accepted);
        self.delivered += count(EventKind::Delivered);
        self.progress.show_run(t_s, self.duration_s, self.accepted, self.delivered);
    }
}
