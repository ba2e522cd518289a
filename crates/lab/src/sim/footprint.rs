//! What the nodes of each role take of memory, disk and air, as a run goes on.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;

use embermesh_bundle::Role;
use embermesh_workload::Error;

use crate::record::write_file;

const COLUMNS: &str = "t_s,role,nodes,memory_mean,memory_max,disk_mean,disk_max,sent_mean,control_mean";

/// One running node's use, in bytes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Use {
    pub role: Role,
    pub memory: u64,
    pub disk: u64,
    /// Since it started.
    pub sent: u64,
    /// The part of `sent` that is not the body of a piece.
    pub control: u64,
}

/// The rows of `footprint.csv`.
#[derive(Debug, Default)]
pub struct Footprint(Vec<String>);

impl Footprint {
    pub fn save(&self, folder: &Path) -> Result<(), Error> {
        write_file(folder, "footprint.csv", |out| writeln!(out, "{COLUMNS}\n{}", self.0.join("\n")))
    }

    pub(super) fn add(&mut self, t_s: f64, nodes: impl Iterator<Item = Use>) {
        let mut by_role = BTreeMap::<Role, Vec<Use>>::new();
        nodes.for_each(|node| by_role.entry(node.role).or_default().push(node));
        for (role, nodes) in by_role {
            let count = nodes.len() as u64;
            let mean = |bytes: fn(&Use) -> u64| nodes.iter().map(bytes).sum::<u64>() / count;
            let spread = |bytes| format!("{},{}", mean(bytes), nodes.iter().map(bytes).max().unwrap_or(0));
            let (memory, disk) = (spread(|node| node.memory), spread(|node| node.disk));
            let (sent, control) = (mean(|node| node.sent), mean(|node| node.control));
            self.0.push(format!("{t_s:.0},{role},{count},{memory},{disk},{sent},{control}"));
        }
    }
}
