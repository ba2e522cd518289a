//! What the nodes of each role take of memory, disk, air and processor, as a run goes on.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, LineWriter, Write};
use std::path::Path;

use embermesh_bundle::Role;

const COLUMNS: &str = "t_s,role,nodes,memory_mean,memory_max,disk_mean,disk_max,sent_mean,control_mean,work_max";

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
    /// Not bytes, but the most visits to flows that one event has cost since it started.
    pub most_work: u64,
}

/// `footprint.csv`, which can be read while a long run goes on.
pub struct Footprint(LineWriter<File>);

impl Footprint {
    pub fn create(folder: &Path) -> io::Result<Self> {
        let mut file = LineWriter::new(File::create(folder.join("footprint.csv"))?);
        writeln!(file, "{COLUMNS}")?;
        Ok(Self(file))
    }

    pub(super) fn add(&mut self, t_s: f64, nodes: impl Iterator<Item = Use>) -> io::Result<()> {
        let mut by_role = BTreeMap::<Role, Vec<Use>>::new();
        nodes.for_each(|node| by_role.entry(node.role).or_default().push(node));
        for (role, nodes) in by_role {
            let count = nodes.len() as u64;
            let mean = |bytes: fn(&Use) -> u64| nodes.iter().map(bytes).sum::<u64>() / count;
            let spread = |bytes| format!("{},{}", mean(bytes), nodes.iter().map(bytes).max().unwrap_or(0));
            let (memory, disk) = (spread(|node| node.memory), spread(|node| node.disk));
            let (sent, control) = (mean(|node| node.sent), mean(|node| node.control));
            let work = nodes.iter().map(|node| node.most_work).max().unwrap_or(0);
            writeln!(self.0, "{t_s:.0},{role},{count},{memory},{disk},{sent},{control},{work}")?;
        }
        Ok(())
    }
}
