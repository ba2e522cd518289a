//! A whole run, as one machine sees it.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result};
use embermesh_lab::{Script, Summary};
use embermesh_node::Tuning;
use embermesh_report::{Played, Run};

use crate::control::{self, Join, Whole};
use crate::demo::Console;
use crate::fleet::{Enroller, Fleet, Site};
use crate::play::play;
use crate::seat::Seat;
use crate::{Figures, Share, Watcher};

pub struct Options {
    /// The `embermesh` binary, for the nodes and the emulator.
    pub program: PathBuf,
    /// Where the workload was loaded from, for an emulator that this run starts.
    pub workload: PathBuf,
    pub out: PathBuf,
    pub tuning: Tuning,
    pub share: Share,
    /// The `host:port` of an emulator that is started by hand. Without it, the run starts its own.
    pub emulator: Option<String>,
    /// Leave the nodes' folders in `out`.
    pub keep_nodes: bool,
    pub console: Option<Console>,
}

/// Of the whole run, whichever share this machine had.
pub struct Outcome {
    pub summary: Summary,
    pub figures: Figures,
    /// The web page that replays it.
    pub report: PathBuf,
}

/// Writes the record, the summary, the figures, the report and the nodes' logs in `options.out`.
///
/// Raises this process's limit on open files. SIGINT and SIGTERM end the process once the nodes are gone.
pub fn run(script: &Arc<Script>, options: &Options, watcher: &mut dyn Watcher) -> Result<Outcome> {
    let Options { out, share, tuning, .. } = options;
    let nodes: Vec<_> = share.nodes(&script.workload).collect();
    let site = Site::new(&options.program, out, nodes.len(), options.keep_nodes)?;
    let emulator = options.emulator.clone().map_or_else(|| start_emulator(&site, &options.workload), Ok)?;
    let join = Join { share: *share, fingerprint: control::fingerprint(&script.workload), tuning: *tuning };
    let (seat, welcome) = Seat::join(&emulator, &join)?;

    let fleet = Fleet::start(&Enroller::new(script, &site, &welcome, options), &nodes)?;
    let played = play(script, &fleet, &seat, watcher);
    fleet.save_logs(&out.join("nodes.log"))?;
    let (log, figures) = played?;
    let Whole { log, air, figures } = seat.hand_in(log, figures)?;
    drop(site);

    let record = log.into_record(script, air);
    record.save(script, out)?;
    let figures_file = out.join("run.json");
    fs::write(&figures_file, serde_json::to_vec(&figures)?)
        .with_context(|| format!("cannot write {}", figures_file.display()))?;
    let summary = Summary::new(script, &record, None);
    summary.save(out)?;
    let page =
        Run { source: &options.workload, played: Played::OnRealProcesses, script, record: &record, summary: &summary };
    Ok(Outcome { report: page.write_report(out)?, summary, figures })
}

/// Returns its address, which is the last word of the first line that it prints.
fn start_emulator(site: &Site, workload: &Path) -> Result<String> {
    let mut command = Command::new(&site.program);
    command.args(["emulator", "--listen", "127.0.0.1:0", "--quiet", "--"]).arg(workload);
    let mut emulator = site.brood.nest().spawn(command.stdout(Stdio::piped()))?;
    let mut line = String::new();
    BufReader::new(emulator.stdout.take().expect("it is piped")).read_line(&mut line)?;
    line.split_whitespace().last().map(Into::into).context("the emulator did not start")
}
