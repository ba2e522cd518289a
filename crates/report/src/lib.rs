//! One self-contained web page about a run: its waits and their causes, a replay, and the verdict on each target and promise.
//!
//! The figures and charts are plain HTML and SVG. Only the map needs a script.

mod awake;
mod chart;
mod figures;
mod frames;
mod layout;
mod page;
mod places;
mod power;
mod replay;
mod stage;
mod stories;
mod units;

use std::path::{Path, PathBuf};

use embermesh_lab::sim::Whereabouts;
use embermesh_lab::{Record, Script, Summary};
use embermesh_workload::Error;

/// A finished run.
#[derive(Clone, Copy)]
pub struct Run<'a> {
    /// The workload's folder or scenario file, which gives the page its title.
    pub source: &'a Path,
    pub played: Played<'a>,
    pub script: &'a Script,
    pub record: &'a Record,
    pub summary: &'a Summary,
}

#[derive(Clone, Copy)]
pub enum Played<'a> {
    InSimulation(&'a Whereabouts),
    OnRealProcesses,
}

impl Run<'_> {
    /// Writes `report.html` in the folder, and returns its path. A workload that gives a board also gets `power.csv`.
    pub fn write_report(&self, folder: &Path) -> Result<PathBuf, Error> {
        let path = folder.join("report.html");
        let page = page::render(&Run { script: &self.script.as_played(self.record), ..*self });
        std::fs::write(&path, page.into_string()).map_err(|cause| Error::in_file(&path, cause))?;
        if self.script.workload.power.is_some() {
            let (path, table) = (folder.join("power.csv"), power::table(&power::supplies(self)));
            std::fs::write(&path, table).map_err(|cause| Error::in_file(&path, cause))?;
        }
        Ok(path)
    }
}
