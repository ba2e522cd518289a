mod bodies;
mod folders;
mod groups;
mod imports;
mod mangled;
mod numbers;
mod scenarios;

use std::fs;
use std::path::PathBuf;

use embermesh_workload::Workload;
use tempfile::TempDir;

/// A temporary folder that holds the given files.
struct Files(TempDir);

impl Files {
    fn new<T: AsRef<[u8]>>(files: &[(&str, T)]) -> Self {
        let folder = Self(TempDir::new().unwrap());
        files.iter().for_each(|(name, content)| fs::write(folder.path(name), content).unwrap());
        folder
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }
}

/// Each contact as (a, b, start, end).
fn meetings(workload: &Workload) -> Vec<(u32, u32, f64, f64)> {
    workload.contacts.iter().map(|contact| (contact.a.0, contact.b.0, contact.start_s, contact.end_s)).collect()
}

fn saved_and_loaded(workload: &Workload) -> Workload {
    let folder = TempDir::new().unwrap();
    workload.save(folder.path()).unwrap();
    Workload::load(folder.path()).unwrap()
}
